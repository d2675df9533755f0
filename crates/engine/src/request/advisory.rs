//! The statements that take and release advisory locks.

use std::rc::Rc;

use tenure_protocol::statement::Execution;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::AdvisoryCall;

use super::scope::TransactionScope;
use crate::connection::Plan;
use crate::transaction::Portal;

pub async fn run_advisory_call(
    _scope: &mut TransactionScope<'_>,
    _call: AdvisoryCall,
    _plan: Rc<Plan>,
    _execution: &Execution,
) -> Result<Portal, SqlError> {
    Err(SqlError::new(
        SqlState::FEATURE_NOT_SUPPORTED,
        "advisory locks",
    ))
}

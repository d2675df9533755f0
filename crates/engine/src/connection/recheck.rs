//! The statement that selects one row of a locking clause by its keys.

use std::rc::Rc;

use tenure_protocol::statement::Execution;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::Value;

use super::Plan;
use crate::sqlite::{Handle, Statement, StepResult, SystemEnvironment};

pub struct RecheckStatement<'a> {
    statement: Statement,
    plan: &'a Plan,
    execution: &'a Execution,
}

impl Plan {
    /// Runs on a coroutine.
    pub fn prepare_recheck<'a>(
        &'a self,
        handle: &Rc<Handle>,
        execution: &'a Execution,
    ) -> Result<RecheckStatement<'a>, SqlError> {
        let sql = self
            .translation
            .locks
            .clauses
            .iter()
            .find_map(|it| it.recheck_query.as_deref());
        let (statement, _) = handle.prepare_client_statement(sql.unwrap_or_default(), false)?;
        let statement = statement.ok_or_else(create_recheck_error)?;
        Ok(RecheckStatement {
            statement,
            plan: self,
            execution,
        })
    }
}

impl RecheckStatement<'_> {
    /// Fails if the keys do not determine the row, as in a join with a function.
    pub fn select_row(&mut self) -> Result<Option<Vec<Value<'static>>>, SqlError> {
        let parameter_count = self.statement.get_parameter_count();
        self.plan.decode_parameters(
            self.execution,
            parameter_count,
            &SystemEnvironment,
            |index, value| self.statement.bind_parameter(index, value),
        )?;
        let mut row = None;
        while self.statement.step()? == StepResult::Row {
            let values = (0..self.plan.columns.len())
                .map(|index| self.statement.get_value(index).map(Value::into_owned));
            let values = values.collect::<Result<Vec<_>, _>>()?;
            if *row.get_or_insert_with(|| values.clone()) != values {
                return Err(create_recheck_error());
            }
        }
        self.statement.reset();
        Ok(row)
    }
}

fn create_recheck_error() -> SqlError {
    let message = "the cursor cannot select a row again that another transaction has changed";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Retry the transaction.")
}

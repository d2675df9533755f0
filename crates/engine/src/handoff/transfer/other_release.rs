//! A moved cursor runs again and skips the rows that it has produced, which needs the same order from both writers.

use tenure_protocol::{SessionId, SqlError, SqlState};

use super::TransferFormat;
use crate::Database;
use crate::connection::{Connection, Plan};
use crate::state::SessionSlot;

impl Database {
    /// Precedes [`Self::install_transactions`].
    pub fn set_predecessor_format(&self, format: TransferFormat) {
        (self.shared.has_other_predecessor).set(format == TransferFormat::OtherRelease);
    }

    /// Returns the sessions that postpone a handoff in [`TransferFormat::OtherRelease`].
    pub fn list_sessions_with_started_cursors(&self) -> Vec<SessionId> {
        let sessions = self.shared.sessions.borrow();
        let blockers =
            (sessions.iter()).filter(|(_, slot)| slot.get_transfer_readiness().has_started_cursor);
        blockers.map(|(session, _)| *session).collect()
    }

    /// Follows the import of all transactions.
    pub(super) fn mark_imported_cursors(&self) {
        for (_, slot) in self.shared.sessions.borrow_mut().iter_mut() {
            let SessionSlot::Idle(session) = slot else {
                continue;
            };
            let portals = session
                .transaction
                .iter_mut()
                .flat_map(|it| &mut it.portals);
            for query in portals.flat_map(|it| &mut it.query) {
                query.definition.is_from_other_release = self.shared.has_other_predecessor.get()
                    && query.definition.produced_row_count > 0;
            }
        }
    }
}

/// Returns whether `481-subquery-order.patch` can change the order of the rows of `plan`. It does that for a subquery with
/// an automatic index or a set-returning function, which the statements of a routine can have too.
fn may_have_new_order(connection: &Connection, plan: &Plan) -> Result<bool, SqlError> {
    let [sql] = &plan.translation.statements[..] else {
        return Ok(false);
    };
    if plan.calls_set_routine() {
        return Ok(true);
    } else if plan.table_use.nested_names.is_empty()
        && !sql.contains("(SELECT")
        && !sql.contains("(WITH")
    {
        return Ok(false);
    }
    let steps = connection.handle.list_plan_steps(sql)?;
    Ok((steps.iter()).any(|it| it.contains(" USING AUTOMATIC ") || it.starts_with("SCAN rows")))
}

/// Fails if the last release may give the rows of `plan` in another order. Runs on a coroutine.
pub fn check_released_row_order(connection: &Connection, plan: &Plan) -> Result<(), SqlError> {
    if !may_have_new_order(connection, plan)? {
        return Ok(());
    }
    let message = "this cursor has moved from a writer of another release, which may give its rows in another order";
    Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_hint("Run the transaction again."))
}

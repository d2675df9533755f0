//! Applies the `LISTEN`, `UNLISTEN` and `NOTIFY` of a transaction at its commit.

use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::statement::SessionState;
use tenure_protocol::{SqlError, SqlState};
use tenure_transaction::MAX_CHANNEL_COUNT;

use crate::statement::scope::TransactionScope;

pub fn check_channel_actions(scope: &TransactionScope<'_>) -> Result<(), SqlError> {
    let (shared, actions) = (scope.context.shared, &scope.transaction.channel_actions);
    if shared
        .notifications
        .borrow()
        .count_channels(scope.context.session, actions)
        > MAX_CHANNEL_COUNT
    {
        let message = format!("a session may listen to at most {MAX_CHANNEL_COUNT} channels");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    match actions.estimate_channels_size() {
        0 => Ok(()),
        size => shared.task_context.memory_account.check_growth(size),
    }
}

/// Directly follows the commit.
pub fn publish_channel_actions(scope: &mut TransactionScope<'_>) {
    let (shared, state) = (scope.context.shared, &scope.context.task.environment.state);
    // After a failed handoff, a record of the successor keeps the predecessor from resuming with its outdated queue.
    // Another session's staged record does that too.
    match scope.context.task.record_origin.take() {
        // The commit's own record has taken it.
        RecordOrigin::Unknown => {}
        _ if shared.store.is_head_staged() => shared.store.storage.report_unlogged_commit(),
        origin => shared.store.append_empty_record(origin),
    }
    let listener = shared.notifications.borrow_mut().commit_actions(
        scope.context.session,
        std::mem::take(&mut scope.transaction.channel_actions),
        state.get().listener,
        || shared.create_state_id(),
    );
    state.update(|state| SessionState { listener, ..state });
    shared.send_notifications();
}

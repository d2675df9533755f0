//! Lends a lock waiter's transaction to a handoff, which sends it ahead of the freeze.
//!
//! The step is undone as in a freeze, but stays in this request. Its wait and its timeouts continue.

use tenure_protocol::statement::Step;

use crate::locks::LockWaiter;
use crate::state::Session;
use crate::statement::scope::RequestContext;

/// Returns the transaction to its session, also if the request is dropped.
struct Loan<'a>(&'a RequestContext<'a>, &'a mut Session);

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let mut transactions = self.0.shared.paused_transactions.borrow_mut();
        self.1.transaction = transactions.remove(&self.0.session);
    }
}

/// Follows the suspension of a step. Returns whether it must run again, because no freeze has caused that.
pub async fn finish_pause(
    context: &mut RequestContext<'_>,
    session: &mut Session,
    step: &Step,
    lock_timeout_ms: u32,
) -> bool {
    let is_frozen = context.shared.is_frozen.get();
    let Some(pause_end) = (context.task.control.pause_end.take()).filter(|_| !is_frozen) else {
        return false;
    };
    context.task.control.revoke_suspension();
    context.waiter = LockWaiter::new(
        context.get_locks(),
        context.session,
        lock_timeout_ms,
        Some(step),
    );
    let transaction = session.transaction.take();
    (context.shared.paused_transactions.borrow_mut())
        .extend(transaction.map(|it| (context.session, it)));
    let _loan = Loan(context, session);
    context
        .waiter
        .wait_during_pause(&context.task, pause_end)
        .await;
    true
}

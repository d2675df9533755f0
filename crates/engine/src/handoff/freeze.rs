//! Stops a database between steps, so that its transactions can move to another writer.
//!
//! A freeze waits for no client. It undoes each step that waits for a lock or has barely started, and
//! lets a long read finish. It is refused while any other long step runs, and while a step has an effect that
//! cannot be undone. So a suspended step has had no effect, and any other one keeps its effects and its locks.

use std::time::Duration;

use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::{IsolationLevel, Lsn, SessionId};
use tenure_runtime::task::Interrupt;
use tokio::sync::oneshot;

use crate::Database;
use crate::state::{Session, SessionSlot};
use crate::task::{BlockReason, Task, TransferReadiness};
use crate::transaction::Transaction;

/// The successor starts the query of each unfinished cursor again, at its next fetch.
const MAX_REOPEN_TIME: Duration = Duration::from_secs(1);
/// Those queries share its one thread, so each may take as long as all of them.
const MAX_TOTAL_REOPEN_TIME: Duration = Duration::from_secs(2);
/// The final part names every private page.
const MAX_PRIVATE_PAGE_COUNT: usize = 16 << 10;
/// Deferred checks, notifications, the scans of `SKIP LOCKED` and the statements of cursors are not sent ahead.
const MAX_UNSTAGED_SIZE: usize = 4 << 20;
/// The candidate must receive and install those of all transactions before its election times out.
const MAX_TOTAL_UNSTAGED_SIZE: usize = 16 << 20;

/// A step that has waited more often is too long to run again.
const MAX_REPEATED_WAIT_COUNT: u32 = 256;
/// So is one that first slept longer ago.
const MAX_REPEATED_SLEEP_TIME: Duration = Duration::from_millis(100);

/// A session that postpones a handoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blocker {
    pub session: SessionId,
    pub reason: BlockReason,
}

enum FreezeAction {
    Move,
    FinishHere,
    Postpone(BlockReason),
}

impl Transaction {
    /// Returns the memory of all that can be sent ahead of a freeze.
    pub(crate) fn get_transfer_size(&self) -> usize {
        self.buffer.get_size()
            + self.read_set.get_size()
            + self.get_unsent_size()
            + self.count_private_pages() * PAGE_SIZE
    }

    fn count_private_pages(&self) -> usize {
        self.snapshot.as_ref().map_or(0, |snapshot| {
            snapshot.get_private_pages().count_resident_versions()
        })
    }

    fn get_transfer_readiness(&self) -> TransferReadiness {
        let queries = self.iter_queries();
        let reopen_time = queries.clone().map(|query| query.definition.run_time).sum();
        let query_size: usize = queries.map(|query| query.get_size()).sum();
        let unstaged_size = self.deferred_checks.get_size()
            + self.deferred_checks.copy_parts.get_resident_size()
            + self.channel_actions.get_size()
            + query_size
            + self.get_skipping_scans_size();
        let is_large = reopen_time > MAX_REOPEN_TIME
            || self.has_immovable_portal()
            || self.count_private_pages() > MAX_PRIVATE_PAGE_COUNT
            || (self.snapshot.as_ref()).is_some_and(|it| it.get_private_pages().is_spilled())
            || self.deferred_checks.copy_parts.has_file()
            || unstaged_size > MAX_UNSTAGED_SIZE;
        TransferReadiness {
            block_reason: is_large.then_some(BlockReason::LargeTransaction),
            transaction: Some(self.id),
            snapshot_version: self.snapshot.as_ref().map(|it| it.get_version()),
            size: self.get_transfer_size(),
            reopen_time,
            unstaged_size,
            needs_recent_commits: !self.is_read_only
                && self.isolation != IsolationLevel::ReadCommitted,
            is_tied_to_connection: !self.portals.is_empty(),
            has_started_cursor: self
                .iter_queries()
                .any(|query| query.definition.produced_row_count > 0),
        }
    }
}

impl Session {
    pub(crate) fn get_transfer_readiness(&self) -> TransferReadiness {
        let mut transfer_readiness = self
            .transaction
            .as_ref()
            .map(|it| it.get_transfer_readiness())
            .unwrap_or_default();
        if self.transaction.is_some() && self.has_uncommitted_temp_writes() {
            transfer_readiness.block_reason = Some(BlockReason::TempWrites);
        }
        transfer_readiness.is_tied_to_connection |=
            self.temp_objects.is_some() || !self.advisory_locks.is_empty();
        transfer_readiness
    }
}

impl SessionSlot {
    pub(crate) fn get_transfer_readiness(&self) -> TransferReadiness {
        match self {
            Self::Idle(session) => session.get_transfer_readiness(),
            Self::Running(task) => task.progress.transfer_readiness.get(),
        }
    }
}

impl Database {
    pub fn list_blockers(&self) -> Vec<Blocker> {
        self.preempt_migration();
        let (mut blockers, mut movable_sessions) = (Vec::new(), Vec::new());
        for (&session, slot) in self.shared.sessions.borrow().iter() {
            match self.choose_freeze_action(session, slot) {
                FreezeAction::Postpone(reason) => blockers.push(Blocker { session, reason }),
                _ => movable_sessions.extend(
                    Some((session, slot.get_transfer_readiness()))
                        .filter(|(_, it)| it.unstaged_size > 0),
                ),
            }
        }
        let mut add_largest = |measure: fn(&TransferReadiness) -> u128, max_total| {
            movable_sessions.sort_unstable_by_key(|(session, it)| (measure(it), *session));
            let (mut total, reason) = (0, BlockReason::LargeTransaction);
            let excess_sessions = movable_sessions.extract_if(.., |(_, it)| {
                total += measure(it);
                total > max_total
            });
            blockers.extend(excess_sessions.map(|(session, _)| Blocker { session, reason }));
        };
        add_largest(
            |it| it.reopen_time.as_nanos(),
            MAX_TOTAL_REOPEN_TIME.as_nanos(),
        );
        add_largest(
            |it| it.unstaged_size as u128,
            MAX_TOTAL_UNSTAGED_SIZE as u128,
        );
        blockers
    }

    /// Suspends every request, except those of the returned sessions, which first finish a long read.
    /// Nothing commits afterwards, and new requests are suspended at once. An error changes nothing.
    pub fn try_freeze(&self) -> Result<Vec<SessionId>, Vec<Blocker>> {
        let blockers = self.list_blockers();
        if !blockers.is_empty() {
            return Err(blockers);
        }
        self.shared.is_frozen.set(true);
        self.shared.commit_queue.refuse_all();
        self.shared.executors.record_stop();
        self.shared.get_locks().set_frozen(true);
        self.shared.frozen_head.set(self.shared.store.get_head());
        let mut late_readers = Vec::new();
        for (&session, slot) in self.shared.sessions.borrow().iter() {
            match (self.choose_freeze_action(session, slot), slot) {
                (FreezeAction::FinishHere, SessionSlot::Running(task)) => {
                    task.progress.is_late.set(true);
                    late_readers.push(session);
                    if slot.get_transfer_readiness().needs_recent_commits {
                        self.record_transit(session);
                    }
                }
                (_, SessionSlot::Running(task)) => task.control.interrupt(Interrupt::Suspend),
                (_, SessionSlot::Idle(_)) => {}
            }
        }
        self.shared.late_readers.replace(late_readers.clone());
        Ok(late_readers)
    }

    /// The transaction's snapshot is not in the session table, and is no older than any other.
    fn record_transit(&self, session: SessionId) {
        let cache = self.shared.store.cache.borrow();
        let lsn = cache
            .get_oldest_snapshot_lsn()
            .unwrap_or(cache.get_head().lsn);
        self.shared
            .transit_snapshots
            .borrow_mut()
            .insert(session, lsn);
    }

    /// Serves requests again, from this writer's copies of the transactions.
    pub fn thaw(&self) {
        self.shared.is_frozen.set(false);
        self.shared.get_locks().set_frozen(false);
        self.shared.late_readers.take();
    }

    /// Returns the oldest LSN at which pages may still be fetched, unless that is the head.
    pub fn get_oldest_snapshot_lsn(&self) -> Option<Lsn> {
        (self.shared.pool.get_scan_cache())
            .remove_expired_scans(self.shared.store.get_head().schema_lsn);
        self.shared.store.cache.borrow().get_oldest_snapshot_lsn()
    }

    /// Asks a request that waits for a lock to put its transaction into `paused_transactions`, until the
    /// result is dropped. Returns `None` unless `slot` has such a request, and a freeze could undo its step.
    pub(crate) fn pause_lock_waiter(
        &self,
        session: SessionId,
        slot: &SessionSlot,
    ) -> Option<oneshot::Sender<()>> {
        let SessionSlot::Running(task) = slot else {
            return None;
        };
        let can_pause = task.progress.is_waiting_for_lock.get()
            && !task.progress.is_late.get()
            && task.control.get_interrupt().is_none()
            && self.is_waiting_for_lock(session)
            && matches!(self.choose_freeze_action(session, slot), FreezeAction::Move);
        can_pause.then(|| {
            let (sender, receiver) = oneshot::channel();
            task.control.pause_end.set(Some(receiver));
            task.control.interrupt(Interrupt::Suspend);
            sender
        })
    }

    fn choose_freeze_action(&self, session: SessionId, slot: &SessionSlot) -> FreezeAction {
        match slot {
            SessionSlot::Idle(_) => (slot.get_transfer_readiness().block_reason)
                .map_or(FreezeAction::Move, FreezeAction::Postpone),
            SessionSlot::Running(_)
                if self.shared.store.is_staging.get()
                    && self.shared.get_locks().write_lock.get_holder() == Some(session) =>
            {
                FreezeAction::Postpone(BlockReason::LargeTransaction)
            }
            SessionSlot::Running(task) => choose_request_action(
                task,
                (self
                    .shared
                    .get_locks()
                    .get_table()
                    .iter_transaction_locks(session)
                    .next())
                .is_some(),
                self.shared.config.max_repeated_cpu_time,
            ),
        }
    }
}

fn choose_request_action(task: &Task, has_locks: bool, max_cpu_time: Duration) -> FreezeAction {
    let progress = &task.progress;
    let (transfer_readiness, is_writing) =
        (progress.transfer_readiness.get(), progress.is_writing.get());
    let is_long = progress.work_time.get() > max_cpu_time
        || progress.wait_count.get() > MAX_REPEATED_WAIT_COUNT;
    let has_slept_long =
        (progress.first_sleep_time.get()).is_some_and(|it| it.elapsed() > MAX_REPEATED_SLEEP_TIME);
    let can_repeat = !progress.has_sent_partial.get()
        && !has_slept_long
        && (!is_long || progress.is_waiting_for_lock.get());
    match transfer_readiness.block_reason {
        Some(reason) => FreezeAction::Postpone(reason),
        None if progress.has_irreversible_effect.get() => {
            FreezeAction::Postpone(BlockReason::LongStatement)
        }
        None if can_repeat => FreezeAction::Move,
        None if has_locks || is_writing || transfer_readiness.is_tied_to_connection => {
            FreezeAction::Postpone(BlockReason::LongStatement)
        }
        None => FreezeAction::FinishHere,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DatabaseConfig;
    use crate::task::TaskContext;

    #[test]
    fn stall_of_the_thread_makes_no_step_long() {
        let config = DatabaseConfig::default();
        let task = Task::new(TaskContext::new(&config).into(), Default::default());
        let run_checks = |count, duration_us| {
            (0..count).for_each(|_| {
                task.progress
                    .add_work_time(Duration::from_micros(duration_us))
            });
            choose_request_action(&task, true, config.max_repeated_cpu_time)
        };
        run_checks(1, 1_000_000);
        assert!(matches!(run_checks(200, 10), FreezeAction::Move));
        assert!(matches!(run_checks(2000, 10), FreezeAction::Postpone(_)));
    }
}

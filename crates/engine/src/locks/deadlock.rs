//! Finds cycles of waits, and ends each at the waiter that loses least by it.
//!
//! A session that is granted a lock is running, so only a new wait can close a cycle.

use rustc_hash::FxHashMap;
use tenure_protocol::SessionId;

use super::queue::{Lock, Waiter};
use super::table::TableState;
use super::{LockMode, LockPurpose, LockTarget, WaitOutcome};

/// An edge of the graph of waits.
#[derive(Clone, Copy)]
struct Wait {
    waiter: SessionId,
    holder: SessionId,
    /// `None` if nothing is lost by ending it: only the order of the queue delays the waiter, or the
    /// holder has merely reserved the rows for its commit.
    purpose: Option<LockPurpose>,
}

impl TableState {
    /// Ends every deadlock that the new wait of `session` has caused.
    pub(super) fn resolve_deadlocks(&mut self, session: SessionId) {
        while let Some(cycle) = self.find_cycle(session) {
            // Transactions become exclusive in the order of their first locks, as under a single lock.
            // Otherwise the session that closed the cycle goes first.
            let get_rank = |wait: &&Wait| match wait.purpose {
                Some(LockPurpose::Exclusion) => (wait.purpose, self.owners[&wait.waiter].number),
                _ => (wait.purpose, u64::from(wait.waiter != session)),
            };
            let wait = cycle.iter().min_by_key(get_rank);
            self.remove_wait(*wait.expect("a cycle has at least two waits"));
        }
    }

    fn find_cycle(&self, start: SessionId) -> Option<Vec<Wait>> {
        // The wait through which the search first reached each holder.
        let mut incoming_waits = FxHashMap::<SessionId, Wait>::default();
        let mut pending_sessions = vec![start];
        while let Some(session) = pending_sessions.pop() {
            let Some((lock, waiter)) = self.find_waiter(session) else {
                continue;
            };
            for holder in lock.iter_awaited_holders(waiter) {
                let is_reservation = holder.mode == LockMode::Write
                    && self.owners[&session].awaited_target != Some(LockTarget::Schema);
                let is_conflict = holder.mode.conflicts_with(waiter.mode) && !is_reservation;
                let wait = Wait {
                    waiter: session,
                    holder: holder.session,
                    purpose: is_conflict.then_some(waiter.purpose),
                };
                match incoming_waits.get_mut(&holder.session) {
                    // The holder has the lock in several modes.
                    Some(other) if other.waiter == session => {
                        other.purpose = other.purpose.max(wait.purpose)
                    }
                    Some(_) => {}
                    None => {
                        incoming_waits.insert(holder.session, wait);
                        pending_sessions.push(holder.session);
                    }
                }
            }
            if let Some(last_wait) = incoming_waits.remove(&start) {
                let get_previous = |wait: &Wait| incoming_waits.get(&wait.waiter).copied();
                return Some(std::iter::successors(Some(last_wait), get_previous).collect());
            }
        }
        None
    }

    fn find_waiter(&self, session: SessionId) -> Option<(&Lock, &Waiter)> {
        let lock = &self.locks[self.owners.get(&session)?.awaited_target.as_ref()?];
        Some((lock, &lock.waiters[lock.find_waiter_index(session)?]))
    }

    fn remove_wait(&mut self, wait: Wait) {
        match wait.purpose {
            Some(LockPurpose::Prediction) => {
                return self.cancel_wait(wait.waiter, WaitOutcome::Abandoned);
            }
            Some(LockPurpose::LockingClause) => {
                return self.cancel_wait(wait.waiter, WaitOutcome::Deadlock);
            }
            _ => {}
        }
        for session in [wait.waiter, wait.holder] {
            self.get_owner(session).was_deadlocked |= wait.purpose.is_some();
        }
        let target = self.get_owner(wait.waiter).awaited_target.clone();
        let target = target.expect("a waiter awaits a target");
        self.update_lock(&target, |lock| {
            if target != LockTarget::Schema
                && wait.purpose.is_none()
                && lock.holders.contains_entry(wait.holder, LockMode::Write)
            {
                // The holder checks its rows again before it commits.
                (lock.holders).remove_entries(wait.holder, |it| it.mode == LockMode::Write);
            } else {
                lock.ignore_holder(wait.waiter, wait.holder);
            }
        });
    }
}

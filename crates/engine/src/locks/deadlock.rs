//! Finds cycles of waits, and ends each at the waiter that loses least by it.
//!
//! A session that is granted a lock is running, so only a new wait can close a cycle.

use rustc_hash::FxHashMap;
use tenure_protocol::SessionId;

use super::queue::{Lock, Waiter};
use super::table::TableState;
use super::{LockMode, LockPurpose, WaitOutcome};

/// An edge of the graph of waits.
#[derive(Clone, Copy)]
struct Wait {
    waiter: SessionId,
    holder: SessionId,
    /// `None` if their modes are compatible, so that only the order of the queue delays the waiter.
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
                let wait = Wait {
                    waiter: session,
                    holder: holder.session,
                    purpose: (holder.mode.conflicts_with(waiter.mode)).then_some(waiter.purpose),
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
        let waiter = lock.waiters.iter().rfind(|it| it.session == session)?;
        Some((lock, waiter))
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
        self.update_lock(&target.expect("a waiter awaits a target"), |lock| {
            let waiter = (lock.waiters.iter_mut()).rfind(|waiter| waiter.session == wait.waiter);
            let waiter = waiter.expect("a waiter is in the queue of its target");
            waiter.ignored_holders.push(wait.holder);
            if waiter.purpose == LockPurpose::Read {
                waiter.mode = LockMode::Shared;
            }
        });
    }
}

//! Finds cycles of waits, and breaks each at the edge that costs least.
//!
//! A session that is granted a lock is running, so only a new wait can close a cycle. An earlier waiter in
//! the same queue leads only to that lock's holders, so every edge goes directly to a holder.

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_protocol::SessionId;

use super::lock::{Holder, Lock, Waiter};
use super::owner::Acquisition;
use super::{LockKind, LockMode, LockTable, LockTarget, WaitOutcome};

/// A way to remove an edge, in ascending order of cost.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Resolution {
    /// Only earlier waiters conflict with the holder, so the waiter passes them.
    BypassQueue,
    /// The holder's statement took the lock and has been undone, so it can start again without its locks.
    ReleaseStatementLocks {
        lock_count: usize,
    },
    /// The waiter for the whole database does not wait for the holder.
    OvertakeHolder,
    /// A read goes on without its optional lock.
    AbandonRead,
    /// The holder loses its optional lock.
    RevokeLock,
    /// A write ignores the holder's read lock, which may fail the holder's validation.
    IgnoreReadLock,
    FailWaiter,
    /// A large transaction meets a deadlock at most of its attempts to become exclusive, so it must win.
    FailExclusiveWaiter,
}

#[derive(Clone, Copy)]
struct Edge<'a> {
    target: &'a LockTarget,
    waiter: &'a Waiter,
    holder: &'a Holder,
}

impl LockTable {
    /// Ends every deadlock that the new wait of `session` has caused.
    pub(super) fn resolve_deadlocks(&mut self, session: SessionId) {
        while let Some((resolution, _, waiter, holder)) = (self.find_cycle(session).into_iter())
            .map(|edge| {
                let (waiter, holder) = (edge.waiter.session, edge.holder.session);
                (
                    self.choose_resolution(edge),
                    waiter != session,
                    waiter,
                    holder,
                )
            })
            .min()
            && let Some((target, _)) = self.find_awaited_lock(waiter)
        {
            let target = target.clone();
            match resolution {
                Resolution::BypassQueue => self.update_lock(&target, |lock| {
                    let waiters = lock.waiters.iter_mut().filter(|it| it.session == waiter);
                    waiters.for_each(|waiter| waiter.bypasses_queue = true);
                }),
                Resolution::ReleaseStatementLocks { .. } => self.release_statement_locks(holder),
                Resolution::AbandonRead | Resolution::IgnoreReadLock => self.abandon_wait(waiter),
                Resolution::RevokeLock => {
                    self.update_lock(&target, |lock| lock.revoke_optional_modes(holder))
                }
                Resolution::OvertakeHolder => self.overtake_holders(waiter, &[holder]),
                Resolution::FailWaiter | Resolution::FailExclusiveWaiter => {
                    self.end_wait(waiter, WaitOutcome::Deadlock)
                }
            }
        }
    }

    /// Returns the edges of a cycle through `start`, or none.
    fn find_cycle(&self, start: SessionId) -> Vec<Edge<'_>> {
        // The edge through which the search first reached each waiting holder.
        let mut incoming_edges = FxHashMap::<SessionId, Edge<'_>>::default();
        let mut pending_sessions = vec![start];
        // The search has reached every holder of these, so their other waiters lead to no further session.
        let mut exhausted_locks = FxHashSet::<*const Lock>::default();
        while let Some(session) = pending_sessions.pop() {
            let Some((target, lock)) = (self.find_awaited_lock(session))
                .filter(|(_, lock)| !exhausted_locks.contains(&std::ptr::from_ref(*lock)))
            else {
                continue;
            };
            let Some(waiter) = lock.find_waiter_index(session).map(|it| &lock.waiters[it]) else {
                continue;
            };
            if !waiter.bypasses_queue && lock.find_holder(session).is_none() {
                exhausted_locks.insert(lock);
            }
            for edge in
                iter_edges(target, lock, waiter).filter(|edge| self.is_waiting(edge.holder.session))
            {
                if edge.holder.session == start {
                    let get_previous =
                        |edge: &Edge<'_>| incoming_edges.get(&edge.waiter.session).copied();
                    return std::iter::successors(Some(edge), get_previous).collect();
                }
                incoming_edges
                    .entry(edge.holder.session)
                    .or_insert_with(|| {
                        pending_sessions.push(edge.holder.session);
                        edge
                    });
            }
        }
        Vec::new()
    }

    fn choose_resolution(&self, edge: Edge<'_>) -> Resolution {
        let Edge {
            target,
            waiter,
            holder,
        } = edge;
        if !waiter.waits_for(holder) {
            Resolution::BypassQueue
        } else if let Some(lock_count) = self.count_releasable_locks(edge) {
            Resolution::ReleaseStatementLocks { lock_count }
        } else if *target == LockTarget::Database
            && !holder.get_all_modes().contains(LockMode::Exclusive)
        {
            Resolution::OvertakeHolder
        } else if !waiter.kind.is_required() && waiter.mode == LockMode::Write {
            Resolution::IgnoreReadLock
        } else if !waiter.kind.is_required() {
            Resolution::AbandonRead
        } else if !holder.get_required_modes().conflicts_with(waiter.mode) {
            Resolution::RevokeLock
        } else if (target, waiter.mode) == (&LockTarget::Database, LockMode::Exclusive) {
            Resolution::FailExclusiveWaiter
        } else {
            Resolution::FailWaiter
        }
    }

    /// Returns the number of locks of the holder's statement, if releasing them is allowed and leaves
    /// it no required lock that conflicts with the waiter.
    fn count_releasable_locks(
        &self,
        Edge {
            target,
            waiter,
            holder,
        }: Edge<'_>,
    ) -> Option<usize> {
        let owner = self.owners.get(&holder.session)?;
        let acquisitions = owner.get_statement_acquisitions();
        let mut modes = holder.get_modes(LockKind::Transaction);
        if !owner.wait.as_ref()?.is_statement_undone || !modes.conflicts_with(waiter.mode) {
            return None;
        }
        for acquisition in acquisitions {
            match acquisition {
                // Only the end of the transaction releases it.
                Acquisition::Lock(LockTarget::Database, LockMode::Exclusive, _) => return None,
                Acquisition::Lock(other, mode, LockKind::Transaction) if other == target => {
                    modes.remove(*mode)
                }
                _ => {}
            }
        }
        let remaining_modes = modes | holder.get_modes(LockKind::Session);
        (!remaining_modes.conflicts_with(waiter.mode)).then_some(acquisitions.len())
    }
}

/// Includes the holders that only other waiters conflict with, unless `waiter` bypasses the queue.
fn iter_edges<'a>(
    target: &'a LockTarget,
    lock: &'a Lock,
    waiter: &'a Waiter,
) -> impl Iterator<Item = Edge<'a>> {
    let holders = lock.holders.iter().filter(move |holder| {
        holder.session != waiter.session && (!waiter.bypasses_queue || waiter.waits_for(holder))
    });
    holders.map(move |holder| Edge {
        target,
        waiter,
        holder,
    })
}

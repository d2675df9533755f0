//! Gives progress to a worker that keeps failing for the jobs that its query with `SKIP LOCKED` misses.
//!
//! After consecutive failures of the same statement or for the same row, the next transaction *locks its scans*: a
//! commit that it would miss waits for it. Nothing here affects serializability, so no handoff transfers it.

use std::hash::BuildHasher;
use std::time::Duration;

use hashlink::LinkedHashMap;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tenure_protocol::SessionId;
use tenure_transaction::{
    Key, LockKind, LockMode, LockRequest, LockTarget, RowWrite, SkippingScans, TreeId,
};
use tokio::time::Instant;

use super::predictions::Fingerprint;
use super::{Locks, ReadContext};

/// A single failure locks nothing, since the next attempt usually claims the missed job.
const MIN_FAILURE_COUNT: u32 = 2;
const MAX_RECORDED_FAILURE_COUNT: usize = 1024;
/// A lock lasts this much longer than twice the failed attempts. The job may itself wait for a delayed commit.
const EXTRA_LOCK_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Failures {
    count: u32,
    max_duration: Duration,
}

/// A transaction from its first claimed row on.
struct Attempt {
    started_at: Instant,
    /// The hashes of that statement and of that row.
    hashes: [u64; 2],
    earlier_failures: Failures,
}

#[derive(Default)]
pub struct ScanLocks {
    /// By the hash of a statement or a row. The next attempt with that hash removes the entry.
    failures: LinkedHashMap<u64, Failures, FxBuildHasher>,
    attempts: FxHashMap<SessionId, Attempt>,
    /// Each with the time at which it expires.
    locked_scans: FxHashMap<SessionId, (SkippingScans, Instant)>,
}

impl Failures {
    fn merge_failures(self, other: Self) -> Self {
        Self {
            count: self.count.max(other.count),
            max_duration: self.max_duration.max(other.max_duration),
        }
    }
}

impl ScanLocks {
    /// Follows the statement `sql`, which has claimed `row`.
    pub fn record_claim(&mut self, session: SessionId, sql: &[u8], row: &(TreeId, Key)) {
        self.attempts.entry(session).or_insert_with(|| {
            let statement = Fingerprint::new(sql, ReadContext::NoWrite);
            let hashes = [
                FxBuildHasher.hash_one(statement),
                FxBuildHasher.hash_one(row),
            ];
            let failures = hashes.iter().filter_map(|it| self.failures.remove(it));
            Attempt {
                started_at: Instant::now(),
                hashes,
                earlier_failures: failures.fold(Failures::default(), Failures::merge_failures),
            }
        });
    }

    /// Follows each change of the `scans` of `session`.
    pub fn update_lock(&mut self, session: SessionId, scans: &SkippingScans) {
        if let Some(attempt) = self.attempts.get(&session)
            && attempt.earlier_failures.count >= MIN_FAILURE_COUNT
        {
            let duration = 2 * attempt.earlier_failures.max_duration + EXTRA_LOCK_TIME;
            (self.locked_scans).insert(session, (scans.clone(), attempt.started_at + duration));
        }
    }

    /// Precedes the `40001` of a transaction that has missed a commit. If its lock has not helped, the count starts again.
    pub fn record_failure(&mut self, session: SessionId) {
        let Some(attempt) =
            (self.attempts.remove(&session)).filter(|_| !self.locked_scans.contains_key(&session))
        else {
            return;
        };
        let failures = attempt.earlier_failures.merge_failures(Failures {
            count: attempt.earlier_failures.count + 1,
            max_duration: attempt.started_at.elapsed(),
        });
        for hash in attempt.hashes {
            let known = self.failures.remove(&hash).unwrap_or_default();
            self.failures.insert(hash, known.merge_failures(failures));
            if self.failures.len() > MAX_RECORDED_FAILURE_COUNT {
                self.failures.pop_front();
            }
        }
    }

    pub(super) fn end_transaction(&mut self, session: SessionId) {
        if !self.attempts.is_empty() || !self.locked_scans.is_empty() {
            self.attempts.remove(&session);
            self.locked_scans.remove(&session);
        }
    }
}

impl Locks {
    /// Returns what `session` should wait for before it commits `writes`, and until when. The wait can be abandoned
    /// like that of a read, so it causes no error. The holder of such a lock waits for no other one.
    pub fn find_scan_lock(
        &self,
        session: SessionId,
        writes: &[RowWrite],
    ) -> Option<(LockRequest, Instant)> {
        let locked_scans = &self.scan_locks.borrow().locked_scans;
        locked_scans.iter().find_map(|(holder, (scans, deadline))| {
            let request = LockRequest::new(
                LockTarget::Release(*holder),
                LockMode::Share,
                LockKind::Optional,
            );
            (!locked_scans.contains_key(&session)
                && *deadline > Instant::now()
                && !self.is_available(session, &request)
                // The holder's commit compares its scans with truncated records.
                && scans.may_miss_writes(&self.commits.borrow().copy_writes(writes.iter())))
            .then_some((request, *deadline))
        })
    }
}

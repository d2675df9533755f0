//! Locks what a serializable statement has read, and learns which reads precede a write.
//!
//! Nothing here affects serializability. It only chooses between waiting and the risk of `40001`.
//!
//! A read lock makes writers wait. A lock on one of the read's *queue keys* also makes the reader wait:
//! that key is the row itself, or a key that all readers of a range have in common. A read that a write
//! will probably follow locks it exclusively, since two such transactions could not both commit.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tenure_protocol::{ConcurrencyControl, Lsn, SessionId};
use tenure_transaction::{
    Key, LockKind, LockMode, LockRequest, LockTable, LockTarget, Read, ReadSet, RowWrite,
};

use super::Locks;
use super::predictions::{Fingerprint, ReadContext};

const MAX_OBSERVED_STATEMENT_COUNT: usize = 16;
/// An observed statement with more reads keeps only that many.
const MAX_OBSERVED_READ_COUNT: usize = 16;

/// An attempt of a statement that has run, and whose output has not left.
pub struct ReadingStatement<'a> {
    pub sql: &'a [u8],
    pub reads: &'a ReadSet,
    pub is_query: bool,
    /// It waits to lock every row that it selects for an update, and so also queues for absent ones.
    pub is_for_update: bool,
    /// Includes the statement's own writes and locking clauses.
    pub context: ReadContext,
    pub mode: ConcurrencyControl,
    /// It may wait for any lock. Otherwise a deadlock has ended such a wait, or it cannot restart.
    pub can_wait: bool,
    pub can_restart: bool,
}

pub enum ReadLockOutcome {
    Unlocked,
    /// The statement should run again if its reads have changed since its snapshot.
    Locked,
    Wait(LockRequest),
}

#[derive(Clone, Serialize, Deserialize)]
struct ObservedStatement {
    fingerprint: Fingerprint,
    reads: Vec<Read>,
    is_query: bool,
    is_followed_by_write: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ObservedReads {
    statements: Vec<ObservedStatement>,
    has_written: bool,
}

impl ObservedStatement {
    fn new(statement: &ReadingStatement<'_>) -> Self {
        // The ranges of a large statement matter more than the rows to which they have led.
        let ranges = statement.reads.iter().filter(|read| !is_row_read(read));
        let reads = ranges.chain(statement.reads.iter().filter(|read| is_row_read(read)));
        Self {
            fingerprint: Fingerprint::new(statement.sql, statement.context),
            reads: reads.take(MAX_OBSERVED_READ_COUNT).cloned().collect(),
            is_query: statement.is_query,
            is_followed_by_write: false,
        }
    }

    /// Returns whether it looks up one key, directly or through an index.
    fn is_lookup(&self) -> bool {
        self.reads.len() <= 2
            && self
                .reads
                .iter()
                .all(|read| read.range.get_prefix().is_some())
    }

    /// Returns the request for the first queue key that is not available.
    fn lock_queue_keys(
        &self,
        table: &mut LockTable,
        session: SessionId,
        mode: LockMode,
        kind: LockKind,
    ) -> Option<LockRequest> {
        (self.reads.iter())
            .map(|read| {
                LockRequest::new(
                    LockTarget::Key(read.tree, create_queue_key(read)),
                    mode,
                    kind,
                )
            })
            .find(|request| {
                !table.excludes_mode(session, &request.target, LockMode::Write)
                    && !table.try_acquire(session, request)
            })
    }
}

/// The rows to which a range has led are either locked or not selected.
fn lock_clause_ranges(
    table: &mut LockTable,
    session: SessionId,
    statement: &ReadingStatement<'_>,
) -> Option<LockRequest> {
    let mut observed = ObservedStatement::new(statement);
    observed
        .reads
        .retain(|read| statement.reads.len() == 1 || !is_row_read(read));
    observed.lock_queue_keys(table, session, LockMode::NoKeyExclusive, LockKind::Optional)
}

fn is_row_read(read: &Read) -> bool {
    read.range.get_prefix().and_then(Key::to_rowid).is_some()
}

fn create_queue_key(read: &Read) -> Key {
    read.range.get_prefix().cloned().unwrap_or_else(|| {
        let hash = FxBuildHasher.hash_one(&read.filter.conditions);
        Key::from(
            &[
                read.range.get_common_prefix(),
                &[u8::MAX],
                &hash.to_be_bytes(),
            ]
            .concat()[..],
        )
    })
}

impl Locks {
    pub fn lock_reads(
        &self,
        session: SessionId,
        statement: &ReadingStatement<'_>,
    ) -> ReadLockOutcome {
        let has_written = statement.context != ReadContext::NoWrite;
        let locks_all_reads = has_written && statement.mode == ConcurrencyControl::Hybrid;
        let kind = if has_written {
            LockKind::Optional
        } else {
            LockKind::Predicted
        };
        let mut observed =
            (statement.is_query || !locks_all_reads).then(|| ObservedStatement::new(statement));
        self.update_state(|state| {
            // A query of the transaction's own rows needs no lock, and shows nothing about one that does.
            observed.take_if(|observed| {
                if observed.is_query {
                    (observed.reads).retain(|read| !state.table.has_locked_key(session, read));
                }
                observed.reads.is_empty()
            });
            let mut queue_mode = locks_all_reads.then_some(LockMode::Share);
            if let Some(observed) = &observed {
                let (predictions, fingerprint) = (self.predictions.borrow(), observed.fingerprint);
                let known = &mut state.observed_reads.entry(session).or_default().statements;
                // This replaces an earlier attempt.
                known.pop_if(|it| {
                    it.fingerprint == fingerprint && it.reads.first() == observed.reads.first()
                });
                let is_observed = known.len() < MAX_OBSERVED_STATEMENT_COUNT;
                known.extend(is_observed.then(|| observed.clone()));
                if has_written && predictions.is_penalized(fingerprint) {
                    queue_mode = Some(LockMode::Share);
                }
                let can_predict = match has_written {
                    true => queue_mode.is_some(),
                    false => is_observed && !state.timeouts.has_expired_prediction(session),
                };
                if can_predict
                    && predictions.predicts_write(fingerprint, observed.is_lookup(), session)
                {
                    queue_mode = Some(LockMode::NoKeyExclusive);
                }
            }
            let Some(queue_mode) = queue_mode else {
                return ReadLockOutcome::Unlocked;
            };
            if kind == LockKind::Predicted {
                state.timeouts.start_prediction(session);
            }
            let table = &mut state.table;
            let awaited = (observed.filter(|it| it.is_query))
                .and_then(|observed| observed.lock_queue_keys(table, session, queue_mode, kind))
                .or_else(|| {
                    statement
                        .is_for_update
                        .then(|| lock_clause_ranges(table, session, statement))
                        .flatten()
                })
                .or_else(|| table.find_delayed_write(session, statement.reads, kind));
            // A running commit waits for no lock, so this wait cannot close the deadlock again.
            let find_commit = || self.find_running_commit(table, session, statement.reads, kind);
            match awaited {
                Some(request) if statement.can_wait => return ReadLockOutcome::Wait(request),
                Some(_) if !has_written => return ReadLockOutcome::Unlocked,
                _ => match find_commit() {
                    Some(request) if statement.can_wait || statement.can_restart && has_written => {
                        return ReadLockOutcome::Wait(request);
                    }
                    Some(_) if !has_written => return ReadLockOutcome::Unlocked,
                    _ => (statement.reads.iter()).for_each(|it| table.lock_read(session, it, kind)),
                },
            }
            ReadLockOutcome::Locked
        })
    }

    /// A commit that is being applied has already checked its writes against the read locks.
    fn find_running_commit(
        &self,
        table: &LockTable,
        session: SessionId,
        reads: &ReadSet,
        kind: LockKind,
    ) -> Option<LockRequest> {
        let committer = self.write_lock.find_running_commit(reads)?;
        let request = LockRequest::new(LockTarget::Release(committer), LockMode::Share, kind);
        (!table.is_available(session, &request)).then_some(request)
    }

    /// For `reads` that the locks of `session` have protected until now.
    pub fn restore_read_locks(&self, session: SessionId, reads: &[Read]) {
        self.update_state(|state| {
            (reads.iter()).for_each(|read| state.table.lock_read(session, read, LockKind::Optional))
        });
    }

    pub fn release_predicted_locks(&self, session: SessionId) {
        self.update_state(|state| state.table.release_predicted_locks(session));
    }

    /// Returns what `session` must wait for before it buffers `write`. It follows the lock on the key.
    pub fn find_read_lock_conflict(
        &self,
        session: SessionId,
        write: &RowWrite,
    ) -> Option<LockRequest> {
        self.update_state(|state| {
            if let Some(observed) = state.observed_reads.get_mut(&session) {
                let mut predictions = self.predictions.borrow_mut();
                if !std::mem::replace(&mut observed.has_written, true) {
                    predictions.mark_writing_session(session);
                    state.timeouts.record_first_write(session);
                }
                for statement in observed
                    .statements
                    .iter_mut()
                    .filter(|it| it.is_query && !it.is_followed_by_write)
                {
                    if statement
                        .reads
                        .iter()
                        .any(|read| read.is_affected_by(write))
                    {
                        statement.is_followed_by_write = true;
                        predictions.record_read(statement.fingerprint, statement.is_lookup(), true);
                        // A predicted lock whose write has come no longer expires.
                        let (table, kind) = (&mut state.table, LockKind::Optional);
                        statement.lock_queue_keys(table, session, LockMode::NoKeyExclusive, kind);
                        statement
                            .reads
                            .iter()
                            .for_each(|read| table.lock_read(session, read, kind));
                    }
                }
            }
            state.table.delay_write(session, write)
        })
    }

    /// Returns what `session` must wait for before it commits `writes`.
    pub fn find_commit_conflict(
        &self,
        session: SessionId,
        writes: &[RowWrite],
    ) -> Option<LockRequest> {
        self.update_state(|state| {
            let conflict =
                (writes.iter()).find_map(|write| state.table.delay_write(session, write));
            if conflict.is_none() {
                state.table.remove_exemptions_from(session);
            }
            conflict
        })
    }

    /// Precedes the `40001` of a transaction whose reads have changed since `snapshot_lsn`.
    pub fn learn_from_conflict(&self, session: SessionId, snapshot_lsn: Lsn) {
        let observed = self.state.borrow_mut().observed_reads.remove(&session);
        let mut predictions = self.predictions.borrow_mut();
        predictions.mark_writing_session(session);
        for statement in observed.unwrap_or_default().statements {
            let mut reads = ReadSet::default();
            statement
                .reads
                .iter()
                .for_each(|read| reads.add_read(read.clone()));
            if self.commits.borrow().has_changed(&reads, snapshot_lsn) {
                predictions.record_read(statement.fingerprint, statement.is_lookup(), true);
                predictions.penalize_statement(statement.fingerprint);
            }
        }
    }

    pub(super) fn learn_from_unwritten_reads(&self, session: SessionId) {
        let Some(observed) = self.state.borrow_mut().observed_reads.remove(&session) else {
            return;
        };
        // The writes of an exclusive transaction are not observed.
        let (is_exclusive, mut predictions) = (
            self.holds_database_lock(session, true),
            self.predictions.borrow_mut(),
        );
        for statement in &observed.statements {
            predictions.reduce_penalty(statement.fingerprint);
            if statement.is_query && !statement.is_followed_by_write {
                predictions.record_read(statement.fingerprint, statement.is_lookup(), is_exclusive);
            }
        }
        if !self.holds_database_lock(session, false)
            && self.state.borrow().timeouts.has_expired_prediction(session)
        {
            predictions.mark_reading_session(session);
        }
    }
}

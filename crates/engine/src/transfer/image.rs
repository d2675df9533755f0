//! A transaction in the form in which it moves.

use std::borrow::Cow;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tenure_protocol::statement::{SessionState, StateId};
use tenure_protocol::{ConcurrencyControl, SessionId};

use crate::EngineError;
use crate::database::Shared;
use crate::locks::HeldLock;
use crate::pages::{ReadSet, Snapshot, UndoPosition, Version};
use crate::trace::DigestKey;
use crate::transaction::{
    LoggedStep, ObservedRead, Phase, Residence, Savepoint, StepLog, Transaction, Workspace,
};

/// The steps of a log from `first_index` on. They replace any that the candidate has from there.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct LogSuffix<'a> {
    pub first_index: usize,
    pub steps: Cow<'a, [LoggedStep]>,
}

#[derive(Serialize, Deserialize)]
struct LogImage<'a> {
    initial_state: SessionState,
    digest_key: DigestKey,
    suffix: LogSuffix<'a>,
    cpu_time: Duration,
    query_cpu_time: Duration,
    refresh_step_count: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct TransactionImage<'a> {
    pub session: SessionId,
    pub id: StateId,
    pub locks: Vec<HeldLock>,
    pub was_deadlocked: bool,
    pub has_expired_prediction: bool,
    has_locking_clause: bool,
    mode: ConcurrencyControl,
    phase: Phase,
    step_count: u32,
    log: Option<LogImage<'a>>,
    snapshot: Option<(Version, ReadSet)>,
    observed_reads: Vec<ObservedRead>,
    needs_rebuild: bool,
    may_have_writes: bool,
    /// Without writes or cursors, these two are the whole workspace.
    savepoint_names: Vec<String>,
    defers_foreign_keys: bool,
}

impl<'a> LogSuffix<'a> {
    pub fn new(log: &'a StepLog, first_index: usize) -> Self {
        let steps = Cow::Borrowed(&log.steps[first_index..]);
        Self { first_index, steps }
    }

    pub fn append_to(self, steps: &mut Vec<LoggedStep>) -> Result<(), EngineError> {
        let (first_index, staged_count) = (self.first_index, steps.len());
        if first_index > staged_count {
            let message = format!("a log of {staged_count} steps continues at step {first_index}");
            return Err(EngineError::InvalidTransfer(message));
        }
        steps.truncate(first_index);
        steps.extend(self.steps.into_owned());
        Ok(())
    }
}

impl<'a> TransactionImage<'a> {
    /// The image has no locks yet, and lacks the first `sent_step_count` steps.
    pub fn new(session: SessionId, transaction: &'a Transaction, sent_step_count: usize) -> Self {
        let workspace = &transaction.workspace;
        Self {
            session,
            id: transaction.id,
            locks: Vec::new(),
            was_deadlocked: false,
            has_expired_prediction: transaction.has_expired_prediction,
            has_locking_clause: transaction.has_locking_clause,
            mode: transaction.mode,
            phase: transaction.phase,
            step_count: transaction.step_count,
            log: transaction.log.as_ref().map(|log| LogImage {
                initial_state: log.initial_state,
                digest_key: log.digest_key,
                suffix: LogSuffix::new(log, sent_step_count),
                cpu_time: log.cpu_time,
                query_cpu_time: log.query_cpu_time,
                refresh_step_count: log.refresh_step_count,
            }),
            snapshot: (workspace.snapshot.as_ref())
                .map(|it| (it.get_version(), it.copy_read_set())),
            observed_reads: transaction.observed_reads.clone(),
            may_have_writes: workspace.may_have_writes(),
            needs_rebuild: transaction.needs_rebuild_after_move(),
            savepoint_names: (workspace.savepoints.iter())
                .map(|it| it.name.clone())
                .collect(),
            defers_foreign_keys: workspace.defers_foreign_keys,
        }
    }

    /// `exporter_head` is the head of the writer that made the image, which is at most this one's.
    pub fn into_transaction(
        self,
        shared: &Shared,
        exporter_head: Version,
        mut staged_steps: Vec<LoggedStep>,
    ) -> Result<Transaction, EngineError> {
        let create_log = |image: LogImage<'_>| {
            image.suffix.append_to(&mut staged_steps)?;
            let mut log = StepLog::new(image.initial_state, image.digest_key);
            log.cpu_time = image.cpu_time;
            log.query_cpu_time = image.query_cpu_time.min(image.cpu_time);
            log.refresh_step_count = image.refresh_step_count;
            log.replace_steps(staged_steps, &shared.task_context.memory_account);
            Ok::<_, EngineError>(log)
        };
        let open_snapshot = |(mut version, read_set): (Version, ReadSet)| {
            // A writer that has seen no schema change knows the schema by the LSN at which it started.
            let schema_lsn = shared.store.get_head().schema_lsn;
            if version.schema_lsn == exporter_head.schema_lsn && schema_lsn <= exporter_head.lsn {
                version.schema_lsn = schema_lsn;
            }
            Snapshot::open(&shared.store, version, read_set)
        };
        let create_savepoint = |name| Savepoint {
            name,
            undo_position: UndoPosition::default(),
        };
        Ok(Transaction {
            id: self.id,
            has_locking_clause: self.has_locking_clause,
            mode: self.mode,
            phase: self.phase,
            step_count: self.step_count,
            log: self.log.map(create_log).transpose()?,
            workspace: Workspace {
                residence: match self.needs_rebuild {
                    true => Residence::Unbuilt,
                    false => Residence::Detached,
                },
                snapshot: self.snapshot.map(open_snapshot),
                savepoints: (self.savepoint_names.into_iter())
                    .map(create_savepoint)
                    .collect(),
                has_moved_without_writes: !self.may_have_writes,
                defers_foreign_keys: self.defers_foreign_keys,
                ..Workspace::default()
            },
            observed_reads: self.observed_reads,
            has_expired_prediction: self.has_expired_prediction,
        })
    }
}

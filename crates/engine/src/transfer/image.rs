//! A transaction in the form in which it moves.

use std::borrow::Cow;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tenure_protocol::statement::{SessionState, StateId};
use tenure_protocol::version::FieldSince;
use tenure_protocol::{ConcurrencyControl, SessionId};

use super::workspace::{StagedWorkspace, WorkspaceImage};
use crate::EngineError;
use crate::connection::InsertForm;
use crate::database::Shared;
use crate::locks::{HeldLock, LockMode, LockTarget};
use crate::pages::{ReadSet, Snapshot, UndoPosition, Version};
use crate::trace::DigestKey;
use crate::transaction::{
    Cost, CursorCheck, LoggedStep, ObservedRead, Phase, Residence, Savepoint, StepLog, Transaction,
    Workspace,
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
    /// Of all steps, and of those that a rebuild skips. They supersede the two CPU times.
    #[serde(with = "FieldSince::<4>")]
    costs: Option<[Cost; 2]>,
    #[serde(with = "FieldSince::<4>")]
    peak_memory_size: usize,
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
    /// Makes the rebuild needless.
    #[serde(with = "FieldSince::<4>")]
    pub workspace: Option<WorkspaceImage<'a>>,
    #[serde(with = "FieldSince::<4>")]
    insert_form: InsertForm,
    #[serde(with = "FieldSince::<4>")]
    cursor_checks: Vec<CursorCheck>,
    #[serde(with = "FieldSince::<4>")]
    declared_locks: Vec<(LockTarget, LockMode)>,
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
            cursor_checks: transaction.cursor_checks.clone(),
            declared_locks: transaction.declared_locks.clone().into_iter().collect(),
            insert_form: transaction.insert_form,
            step_count: transaction.step_count,
            log: transaction.log.as_ref().map(|log| LogImage {
                initial_state: log.initial_state,
                digest_key: log.digest_key,
                suffix: LogSuffix::new(log, sent_step_count),
                cpu_time: log.cost.cpu_time,
                query_cpu_time: log.skipped_cost.cpu_time,
                costs: Some([log.cost, log.skipped_cost]),
                peak_memory_size: log.peak_memory_size,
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
            workspace: None,
        }
    }

    /// Returns the memory that the successor needs to rebuild the workspace.
    pub fn get_rebuild_size(&self) -> usize {
        let log = (self.log.as_ref()).filter(|_| self.needs_rebuild && self.workspace.is_none());
        log.map_or(0, |log| log.peak_memory_size)
    }

    /// `exporter_head` is the head of the writer that made the image, which is at most this one's.
    pub fn into_transaction(
        self,
        shared: &Shared,
        exporter_head: Version,
        mut staged_steps: Vec<LoggedStep>,
        staged_workspace: StagedWorkspace,
    ) -> Result<Transaction, EngineError> {
        let (account, rebuild_size) =
            (&shared.task_context.memory_account, self.get_rebuild_size());
        // A writer that has seen no schema change knows the schema by the LSN at which it started.
        let convert_version = |version: &mut Version| {
            let schema_lsn = shared.store.get_head().schema_lsn;
            if version.schema_lsn == exporter_head.schema_lsn && schema_lsn <= exporter_head.lsn {
                version.schema_lsn = schema_lsn;
            }
        };
        let create_log = |image: LogImage<'_>| {
            image.suffix.append_to(&mut staged_steps)?;
            let mut log = StepLog::new(image.initial_state, image.digest_key);
            let create_cost = |cpu_time| Cost {
                cpu_time,
                ..Cost::default()
            };
            [log.cost, log.skipped_cost] =
                (image.costs).unwrap_or([image.cpu_time, image.query_cpu_time].map(create_cost));
            log.peak_memory_size = image.peak_memory_size;
            for pages in staged_steps.iter_mut().flat_map(|logged| &mut logged.pages) {
                convert_version(&mut pages.version);
            }
            log.refresh_step_count = image.refresh_step_count;
            log.replace_steps(staged_steps, account);
            Ok::<_, EngineError>(log)
        };
        let open_snapshot = |(mut version, read_set): (Version, ReadSet)| {
            convert_version(&mut version);
            Snapshot::open(&shared.store, version, read_set)
        };
        let create_savepoint = |name| Savepoint {
            name,
            undo_position: UndoPosition::default(),
            write_count: 0,
        };
        let mut transaction = Transaction {
            id: self.id,
            has_locking_clause: self.has_locking_clause,
            mode: self.mode,
            phase: self.phase,
            cursor_checks: self.cursor_checks,
            declared_locks: self.declared_locks.into_iter().collect(),
            insert_form: self.insert_form,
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
        };
        for check in &mut transaction.cursor_checks {
            (check.random_query_pages.iter_mut())
                .for_each(|pages| convert_version(&mut pages.version));
            if let Some(base) = &mut check.deferred_base {
                convert_version(&mut base.version);
                base.snapshot = Some(Snapshot::open(
                    &shared.store,
                    base.version,
                    ReadSet::default(),
                ));
            }
        }
        match self.workspace {
            Some(image) => {
                staged_workspace.install_image(image, &mut transaction.workspace, account)?
            }
            None => transaction.workspace.reserve_memory(rebuild_size, account),
        }
        Ok(transaction)
    }
}

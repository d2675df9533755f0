//! The steps of a transaction, with a digest of everything that its client saw of them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_protocol::SqlError;
use tenure_protocol::statement::{Execution, SessionState, Step};
use tenure_protocol::version::FieldSince;

use super::Cost;
use crate::memory::{MIN_RESERVED_SIZE, MemoryAccount, Reservation};
use crate::pages::QueryPages;
use crate::trace::{DigestKey, Inputs};

const MAX_SIZE: usize = 16 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct LoggedStep {
    pub step: Step,
    pub inputs: Inputs,
    pub digest: u64,
    pub result: Result<(), SqlError>,
    /// It left nothing for later steps.
    pub is_query: bool,
    /// Present for an expensive query, which a validation skips while these are unchanged.
    #[serde(with = "FieldSince::<4>")]
    pub pages: Option<Box<QueryPages>>,
}

pub struct StepLog {
    /// The session's state at `BEGIN`.
    pub initial_state: SessionState,
    pub digest_key: DigestKey,
    pub steps: Vec<LoggedStep>,
    /// Counts the replays that changed the inputs or pages of a step.
    pub revision: u32,
    /// Of the first executions of all steps, and of those that a rebuild skips.
    pub cost: Cost,
    pub skipped_cost: Cost,
    /// The most memory that the effects of the steps have held.
    pub peak_memory_size: usize,
    /// The work of all moves to a newer snapshot.
    pub refresh_step_count: usize,
    pub refresh_cpu_time: Duration,
    size: usize,
    reservation: Option<Reservation>,
}

impl LoggedStep {
    pub fn get_size(&self) -> usize {
        let error = self.result.as_ref().err();
        get_step_size(&self.step)
            + self.inputs.get_heap_size()
            + self.pages.as_deref().map_or(0, QueryPages::get_size)
            + error.map_or(0, |error| error.message.len())
    }
}

impl StepLog {
    pub fn new(initial_state: SessionState, digest_key: DigestKey) -> Self {
        Self {
            initial_state,
            digest_key,
            steps: Vec::new(),
            revision: 0,
            cost: Cost::default(),
            skipped_cost: Cost::default(),
            peak_memory_size: 0,
            refresh_step_count: 0,
            refresh_cpu_time: Duration::ZERO,
            size: 0,
            reservation: None,
        }
    }

    pub fn has_expensive_query(&self) -> bool {
        self.steps.iter().any(|logged| logged.pages.is_some())
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn has_space_for(&self, step: &Step) -> bool {
        self.size + get_step_size(step) <= MAX_SIZE
    }

    pub(crate) fn append_step(&mut self, logged: LoggedStep, account: &Arc<MemoryAccount>) {
        self.resize(self.size + logged.get_size(), account);
        self.steps.push(logged);
    }

    pub(crate) fn replace_steps(&mut self, steps: Vec<LoggedStep>, account: &Arc<MemoryAccount>) {
        self.resize(steps.iter().map(LoggedStep::get_size).sum(), account);
        self.steps = steps;
    }

    fn resize(&mut self, size: usize, account: &Arc<MemoryAccount>) {
        self.size = size;
        self.reservation = (size >= MIN_RESERVED_SIZE).then(|| Reservation::new(account, size));
    }

    /// A clone could hold on to a whole network buffer.
    pub fn copy_step(step: &Step) -> Step {
        let mut step = step.clone();
        let copy_bytes = |bytes: &mut Bytes| *bytes = Bytes::copy_from_slice(bytes);
        match &mut step {
            Step::Execute(Execution {
                sql,
                parameters,
                settings,
                ..
            }) => {
                copy_bytes(&mut settings.0);
                copy_bytes(sql);
                parameters.iter_mut().flatten().for_each(copy_bytes);
            }
            Step::Describe { sql, settings, .. } => {
                [sql, &mut settings.0].into_iter().for_each(copy_bytes)
            }
            _ => {}
        }
        step
    }
}

fn get_step_size(step: &Step) -> usize {
    size_of::<LoggedStep>()
        + match step {
            Step::Execute(execution) => {
                let values = execution.parameters.iter().flatten();
                execution.sql.len()
                    + size_of_val(&*execution.parameters)
                    + values.map(Bytes::len).sum::<usize>()
            }
            Step::Describe { sql, .. } => sql.len(),
            Step::Savepoint(name)
            | Step::ReleaseSavepoint(name)
            | Step::RollbackToSavepoint(name) => name.len(),
            _ => 0,
        }
}

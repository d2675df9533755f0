//! Hands a database from one writer to the next, and resumes its suspended requests like a gateway.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use tenure_engine::{
    Completion, Database, OutputSink, TempExporter, TempImporter, TransactionExporter,
};
use tenure_protocol::SessionId;
use tenure_protocol::statement::{Request, StateId};
use tokio::sync::Notify;

use super::execute_directly;

const AHEAD_PART_SIZE: usize = 3000;

pub struct Router {
    writer: RefCell<Database>,
    is_frozen: Cell<bool>,
    /// Excludes the late readers.
    running_sessions: RefCell<BTreeSet<SessionId>>,
    temp_objects: RefCell<BTreeMap<SessionId, Option<StateId>>>,
    changed: Notify,
    pub handoff_count: Cell<u32>,
    pub suspension_count: Cell<u32>,
}

impl Router {
    pub fn new(writer: Database) -> Self {
        Self {
            writer: RefCell::new(writer),
            is_frozen: Cell::new(false),
            running_sessions: RefCell::default(),
            temp_objects: RefCell::default(),
            changed: Notify::new(),
            handoff_count: Cell::new(0),
            suspension_count: Cell::new(0),
        }
    }

    pub fn get_writer(&self) -> Database {
        self.writer.borrow().clone()
    }

    /// Runs `request` to its end, on as many writers as that takes.
    pub async fn execute(
        &self,
        session: SessionId,
        mut request: Request,
        sink: &mut impl OutputSink,
    ) -> Completion {
        loop {
            self.wait_until(|| !self.is_frozen.get()).await;
            let writer = self.get_writer();
            self.running_sessions.borrow_mut().insert(session);
            // Half of the sessions try a batch first, as a compute node does under load.
            let mut batch =
                Vec::from_iter((session.sequence % 2 == 1).then(|| (session, request.clone())));
            let batched_completion = match writer.try_start_queued_batch(&mut batch) {
                Some(queued_batch) => queued_batch.await.completions.pop().map(|it| it.1),
                None => writer.execute_batch(&batch).pop().flatten(),
            };
            let completion = match batched_completion {
                Some(completion) => completion,
                None => execute_directly(&writer, session, request.clone(), sink).await,
            };
            let is_late = !self.running_sessions.borrow_mut().remove(&session);
            request.state = completion.reply.state;
            (self.temp_objects.borrow_mut()).insert(session, request.state.temp_objects);
            self.changed.notify_waiters();
            if let Some(part) = is_late
                .then(|| writer.export_late_transaction(session))
                .flatten()
            {
                writer.abort_transaction(session);
                self.wait_until(|| !self.is_frozen.get()).await;
                self.get_writer().install_late_transaction(&part).unwrap();
            }
            let Some(index) = completion.resume_step else {
                return completion;
            };
            self.suspension_count.update(|count| count + 1);
            request.steps.drain(..index);
            let gate_lsn = completion.gate_lsn.unwrap_or_default();
            sink.send_partial(completion.reply.outputs, gate_lsn).await;
        }
    }

    /// Returns false if a session postpones the handoff.
    pub async fn try_freeze(&self) -> bool {
        let Ok(late_readers) = self.get_writer().try_freeze() else {
            return false;
        };
        let final_lsn = self.get_writer().get_head_lsn();
        self.is_frozen.set(true);
        (self.running_sessions.borrow_mut()).retain(|session| !late_readers.contains(session));
        self.wait_until(|| self.running_sessions.borrow().is_empty())
            .await;
        assert_eq!(self.get_writer().get_head_lsn(), final_lsn);
        true
    }

    pub fn thaw(&self) {
        self.get_writer().thaw();
        self.is_frozen.set(false);
        self.changed.notify_waiters();
    }

    /// Gives the frozen writer's sessions to `candidate`, which must have reached its head.
    pub fn copy_sessions(&self, candidate: &Database, exporter: &mut TransactionExporter) {
        let writer = self.get_writer();
        let sessions: Vec<_> = (self.temp_objects.borrow().iter())
            .filter_map(|(session, id)| Some((*session, (*id)?)))
            .collect();
        copy_temp_objects(&writer, candidate, &sessions);
        candidate
            .install_transactions(&exporter.export_final())
            .unwrap();
    }

    pub fn switch_to(&self, candidate: Database, exporter: &mut TransactionExporter) {
        self.copy_sessions(&candidate, exporter);
        self.writer.replace(candidate);
        self.handoff_count.update(|count| count + 1);
        self.thaw();
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.changed.notified().await;
        }
    }
}

pub fn copy_temp_objects(
    writer: &Database,
    candidate: &Database,
    sessions: &[(SessionId, StateId)],
) {
    for part in TempExporter::new(writer.clone())
        .export_final(sessions)
        .unwrap()
    {
        let mut importer = TempImporter::default();
        importer
            .import_part(candidate, part)
            .now_or_never()
            .unwrap()
            .unwrap();
    }
}

/// Returns the total size of the parts.
pub fn send_ahead(
    exporter: &mut TransactionExporter,
    candidate: &Database,
    max_part_count: usize,
) -> usize {
    let parts = std::iter::from_fn(|| exporter.export_ahead(AHEAD_PART_SIZE)).take(max_part_count);
    let stage_part = |part: bytes::Bytes| {
        assert!(part.len() <= AHEAD_PART_SIZE + 16);
        candidate.stage_transactions(&part).unwrap();
        part.len()
    };
    parts.map(stage_part).sum()
}

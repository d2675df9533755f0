//! Cuts the old writer's state into the parts that its feed sends.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_consensus::feed::FeedSource;
use tenure_consensus::writer::Timestamp;
use tenure_engine::{Database, TransactionExporter};
use tenure_protocol::messages::handoff::{FinalState, StatePart};
use tenure_protocol::statement::StateId;
use tenure_protocol::{Lsn, SessionId, SqlError};

use super::page_copy::PageCopy;
use crate::storage::WriterStorage;

const MAX_HOT_STATEMENT_COUNT: usize = 256;
const MAX_PART_SIZE: usize = 256 << 10;

pub struct EngineSource {
    storage: Rc<WriterStorage>,
    /// Outlives the writer, for the deferred pages.
    engine: Database,
    pages: PageCopy,
    transactions: TransactionExporter,
    are_statements_sent: bool,
    /// The temp objects to send ahead.
    pending_temp_objects: Vec<(SessionId, StateId)>,
    sent_temp_objects: FxHashMap<SessionId, StateId>,
}

impl EngineSource {
    pub fn new(storage: &Rc<WriterStorage>, engine: Database) -> Self {
        Self {
            storage: Rc::clone(storage),
            transactions: engine.create_exporter(),
            engine,
            pages: PageCopy::default(),
            are_statements_sent: false,
            pending_temp_objects: Vec::new(),
            sent_temp_objects: FxHashMap::default(),
        }
    }

    fn take_statements(&mut self) -> Option<StatePart> {
        (!std::mem::replace(&mut self.are_statements_sent, true)).then(|| {
            let statements = self.engine.list_hot_statements(MAX_HOT_STATEMENT_COUNT);
            let statements = statements
                .into_iter()
                .map(|it| (it.sql, it.parameter_types));
            StatePart::Statements(statements.collect())
        })
    }

    /// The freeze repeats any copy that fails or is out of date, as its `id` will show.
    fn take_temp_objects(&mut self) -> Option<StatePart> {
        loop {
            let (session, id) = self.pending_temp_objects.pop()?;
            if let Ok(part) = self.export_temp_objects(session, id) {
                return Some(part);
            }
        }
    }

    fn export_temp_objects(
        &mut self,
        session: SessionId,
        id: StateId,
    ) -> Result<StatePart, SqlError> {
        let image = self.engine.export_temp_objects(session)?.contents;
        self.sent_temp_objects.insert(session, id);
        Ok(StatePart::TempObjects { session, id, image })
    }
}

impl FeedSource for EngineSource {
    fn get_head(&self) -> (Lsn, u32) {
        (self.engine.get_head_lsn(), self.engine.get_page_count())
    }

    fn start_copy(&mut self, cache_page_capacity: usize, now: Timestamp) {
        self.pages = PageCopy::start(&self.engine, cache_page_capacity, now);
        self.pending_temp_objects = (self.storage.writer.get_machine()).list_movable_temp_objects();
    }

    fn take_part(&mut self, now: Timestamp) -> Option<StatePart> {
        (self.pages.take_early_part(&self.engine, now))
            .or_else(|| self.take_statements())
            .or_else(|| self.take_temp_objects())
            .or_else(|| {
                self.transactions
                    .export_ahead(MAX_PART_SIZE)
                    .map(StatePart::StagedTransactions)
            })
    }

    fn take_final_parts(&mut self, state: &FinalState) -> Result<Vec<StatePart>, SqlError> {
        let mut parts = Vec::new();
        for lease in &state.leases {
            if let Some(id) = lease.temp_objects
                && self.sent_temp_objects.get(&lease.session) != Some(&id)
            {
                parts.push(self.export_temp_objects(lease.session, id)?);
            }
        }
        parts.push(StatePart::Transactions(self.transactions.export_final()));
        Ok(parts)
    }

    fn take_deferred_part(&mut self) -> Option<StatePart> {
        self.pages.take_deferred_part(&self.engine)
    }
}

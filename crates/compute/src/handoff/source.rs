//! Cuts the old writer's state into the parts that its feed sends.

use std::rc::Rc;

use tenure_consensus::feed::FeedSource;
use tenure_consensus::writer::Timestamp;
use tenure_engine::{Database, TempExporter, TempPart, TransactionExporter};
use tenure_protocol::messages::handoff::{FinalState, StatePart};
use tenure_protocol::{Lsn, SessionId, SqlError};

use super::page_copy::PageCopy;
use crate::storage::WriterStorage;

const MAX_HOT_STATEMENT_COUNT: usize = 2048;
const MAX_PART_SIZE: usize = 256 << 10;

/// What the source sends next. The candidate prepares the statements while the pages arrive.
#[derive(Clone, Copy)]
enum Stage {
    SchemaPages,
    /// The sooner the candidate knows them, the more of their page versions it keeps.
    Snapshots,
    OtherPages,
    Sessions,
    /// Transactions keep changing, so each round of the feed sends their changes only once.
    RoundEnd,
}

pub struct EngineSource {
    storage: Rc<WriterStorage>,
    /// Outlives the writer, for the deferred pages.
    engine: Database,
    pages: PageCopy,
    /// Page servers then warm the candidate sooner than this writer could.
    is_link_slow: bool,
    transactions: TransactionExporter,
    stage: Stage,
    temp_objects: TempExporter,
}

impl EngineSource {
    pub fn new(storage: &Rc<WriterStorage>, engine: Database, is_link_slow: bool) -> Self {
        Self {
            storage: Rc::clone(storage),
            transactions: engine.create_exporter(),
            temp_objects: TempExporter::new(engine.clone()),
            engine,
            pages: PageCopy::default(),
            is_link_slow,
            stage: Stage::SchemaPages,
        }
    }

    fn list_statements(&self) -> StatePart {
        let statements = self.engine.list_hot_statements(MAX_HOT_STATEMENT_COUNT);
        let statements = (statements.into_iter()).map(|it| (it.sql, it.parameter_types));
        StatePart::Statements {
            statements: statements.collect(),
            connection_count: self.engine.count_connections() as u32,
        }
    }

    fn finish_stage(&mut self, now: Timestamp) -> Option<StatePart> {
        match self.stage {
            Stage::SchemaPages => {
                self.stage = Stage::Snapshots;
                Some(self.list_statements())
            }
            Stage::Snapshots => {
                self.stage = Stage::OtherPages;
                self.take_part(now)
            }
            Stage::OtherPages => {
                self.stage = Stage::Sessions;
                Some(StatePart::AwaitStatements)
            }
            Stage::Sessions | Stage::RoundEnd => {
                self.stage = Stage::Sessions;
                None
            }
        }
    }

    fn take_transactions(&mut self) -> Option<StatePart> {
        (self.transactions.export_ahead(MAX_PART_SIZE)).map(StatePart::StagedTransactions)
    }

    fn take_temp_objects(&mut self) -> Option<StatePart> {
        let sessions = (self.storage.writer.get_machine()).list_movable_temp_objects();
        self.temp_objects
            .export_ahead(&sessions)
            .map(convert_temp_part)
    }

    /// Returns the sessions whose state the candidate lacks, if that is too much for a freeze.
    pub fn list_blockers(&mut self) -> Vec<SessionId> {
        let sessions = (self.storage.writer.get_machine()).list_movable_temp_objects();
        self.temp_objects.list_blockers(&sessions)
    }
}

fn convert_temp_part(part: TempPart) -> StatePart {
    match part.completed_copy {
        Some((session, id)) => StatePart::TempObjects {
            session,
            id,
            image: part.contents,
        },
        None => StatePart::StagedTempObjects(part.contents),
    }
}

impl FeedSource for EngineSource {
    fn get_head(&self) -> (Lsn, u32) {
        (self.engine.get_head_lsn(), self.engine.get_page_count())
    }

    fn start_copy(&mut self, cache_page_capacity: usize, now: Timestamp) {
        self.pages = PageCopy::start(&self.engine, cache_page_capacity, now);
        if self.is_link_slow {
            self.pages.defer_all_pages();
        }
    }

    fn take_part(&mut self, now: Timestamp) -> Option<StatePart> {
        let part = match self.stage {
            Stage::SchemaPages => self.pages.take_schema_part(&self.engine, now),
            Stage::Snapshots if !self.transactions.is_caught_up() => self.take_transactions(),
            Stage::OtherPages => self.pages.take_early_part(&self.engine, now),
            Stage::Sessions => self.take_temp_objects().or_else(|| {
                let part = self.take_transactions()?;
                if self.transactions.is_caught_up() {
                    self.stage = Stage::RoundEnd;
                }
                Some(part)
            }),
            Stage::Snapshots | Stage::RoundEnd => None,
        };
        part.or_else(|| self.finish_stage(now))
    }

    fn take_final_parts(&mut self, state: &FinalState) -> Result<Vec<StatePart>, SqlError> {
        let sessions: Vec<_> = (state.leases.iter())
            .filter_map(|lease| Some((lease.session, lease.temp_objects?)))
            .collect();
        let temp_parts = self.temp_objects.export_final(&sessions)?;
        let mut parts: Vec<_> = temp_parts.into_iter().map(convert_temp_part).collect();
        parts.push(StatePart::Transactions(self.transactions.export_final()));
        Ok(parts)
    }

    fn take_deferred_part(&mut self) -> Option<StatePart> {
        self.pages.take_deferred_part(&self.engine)
    }
}

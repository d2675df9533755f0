//! Cuts the old writer's state into the parts that its feed sends.

use std::rc::Rc;

use tenure_consensus::feed::FeedSource;
use tenure_consensus::writer::Timestamp;
use tenure_engine::{Database, TempExporter, TempPart, TransactionExporter, TransferFormat};
use tenure_protocol::messages::compute_control::Blocker;
use tenure_protocol::messages::handoff::{FinalState, StatePart};
use tenure_protocol::messages::session::PinReason;
use tenure_protocol::{Lsn, SqlError};

use super::page_copy::PageCopy;
use crate::storage::WriterStorage;

const MAX_HOT_STATEMENT_COUNT: usize = 4096;
const MAX_PART_SIZE: usize = 256 << 10;

/// The order of the first copy. The candidate prepares the statements while the pages arrive, and
/// keeps page versions once it knows the snapshots. Listing either stalls this thread for about a
/// millisecond, so pages go between them.
const STAGES: &[Stage] = &[
    Stage::SchemaPages,
    Stage::Pages { end_count: 256 },
    Stage::Statements,
    Stage::Pages { end_count: 768 },
    Stage::Snapshots,
    Stage::Pages {
        end_count: usize::MAX,
    },
    Stage::AwaitExecutors,
    Stage::AwaitStatements,
];

#[derive(Clone, Copy)]
enum Stage {
    SchemaPages,
    Pages { end_count: usize },
    Statements,
    Snapshots,
    AwaitExecutors,
    AwaitStatements,
}

pub struct EngineSource {
    storage: Rc<WriterStorage>,
    /// Outlives the writer, for the deferred pages.
    engine: Database,
    format: TransferFormat,
    pages: PageCopy,
    /// Page servers then warm the candidate sooner than this writer could.
    is_link_slow: bool,
    transactions: TransactionExporter,
    remaining_stages: &'static [Stage],
    /// Transactions keep changing, so each round of the feed sends their changes only once.
    is_round_complete: bool,
    temp_objects: TempExporter,
    sent_scan_result_count: usize,
    sent_statistics_generation: Option<u64>,
    has_sent_counters: bool,
}

impl EngineSource {
    pub fn new(
        storage: &Rc<WriterStorage>,
        engine: Database,
        format: TransferFormat,
        is_link_slow: bool,
    ) -> Self {
        Self {
            storage: Rc::clone(storage),
            transactions: engine.create_exporter().with_format(format),
            temp_objects: TempExporter::new(engine.clone()),
            engine,
            format,
            pages: PageCopy::default(),
            is_link_slow,
            remaining_stages: STAGES,
            is_round_complete: false,
            sent_scan_result_count: 0,
            sent_statistics_generation: None,
            has_sent_counters: false,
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

    fn take_initial_part(&mut self, now: Timestamp) -> Option<StatePart> {
        loop {
            let (&stage, later_stages) = self.remaining_stages.split_first()?;
            let part = match stage {
                Stage::SchemaPages => self.pages.take_schema_part(&self.engine, now),
                Stage::Pages { end_count } if self.pages.sent_count >= end_count => None,
                Stage::Pages { .. } => self.pages.take_early_part(&self.engine, now),
                Stage::Statements => Some(self.list_statements()),
                Stage::Snapshots if self.transactions.is_caught_up() => None,
                Stage::Snapshots => self.take_transactions(),
                Stage::AwaitExecutors => (self.format == TransferFormat::Current
                    && self.engine.has_active_executors())
                .then_some(StatePart::AwaitExecutors(())),
                Stage::AwaitStatements => Some(StatePart::AwaitStatements),
            };
            if part.is_none()
                || matches!(
                    stage,
                    Stage::Statements | Stage::AwaitExecutors | Stage::AwaitStatements
                )
            {
                self.remaining_stages = later_stages;
            }
            if part.is_some() {
                return part;
            }
        }
    }

    fn take_changes(&mut self) -> Option<StatePart> {
        if std::mem::take(&mut self.is_round_complete) {
            return None;
        }
        self.take_temp_objects().or_else(|| {
            let part = self.take_transactions()?;
            self.is_round_complete = self.transactions.is_caught_up();
            Some(part)
        })
    }

    fn take_scan_results(&mut self) -> Option<StatePart> {
        let results = self.engine.list_scan_results(self.sent_scan_result_count);
        self.sent_scan_result_count += results.len();
        (!results.is_empty()).then_some(StatePart::ScanResults(results))
    }

    fn take_statistics(&mut self) -> Option<StatePart> {
        (self
            .engine
            .export_statistics(&mut self.sent_statistics_generation))
        .map(StatePart::Statistics)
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
    pub fn list_blockers(&mut self) -> Vec<Blocker> {
        let sessions = (self.storage.writer.get_machine()).list_movable_temp_objects();
        let reason = match self.temp_objects.has_reached_limit() {
            true => PinReason::TempObject,
            false => PinReason::TempCopy,
        };
        let sessions = self.temp_objects.list_blockers(&sessions).into_iter();
        let transactions = match self.format {
            TransferFormat::OtherRelease => {
                let mut sessions = self.transactions.list_blockers();
                sessions.extend(self.engine.list_sessions_with_started_cursors());
                sessions.sort_unstable();
                sessions.dedup();
                sessions
            }
            TransferFormat::Current => self.transactions.list_blockers(),
        };
        (sessions.map(|session| (session, reason)))
            .chain(
                transactions
                    .into_iter()
                    .map(|session| (session, PinReason::OpenTransaction)),
            )
            .map(|(session, reason)| Blocker { session, reason })
            .collect()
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
        self.take_scan_results()
            .or_else(|| self.take_statistics())
            .or_else(|| self.take_initial_part(now))
            .or_else(|| self.take_changes())
    }

    fn take_final_parts(&mut self, state: &FinalState) -> Result<Vec<StatePart>, SqlError> {
        let sessions: Vec<_> = (state.leases.iter())
            .filter_map(|lease| Some((lease.session, lease.temp_objects?)))
            .collect();
        let temp_parts = self.temp_objects.export_final(&sessions)?;
        let mut parts: Vec<_> = temp_parts.into_iter().map(convert_temp_part).collect();
        parts.extend(self.take_scan_results());
        parts.push(StatePart::Transactions(self.transactions.export_final()));
        Ok(parts)
    }

    fn take_deferred_part(&mut self) -> Option<StatePart> {
        let is_first = !std::mem::replace(&mut self.has_sent_counters, true);
        let counters = is_first.then(|| self.engine.export_counters()).flatten();
        (counters.map(StatePart::Counters)).or_else(|| self.pages.take_deferred_part(&self.engine))
    }
}

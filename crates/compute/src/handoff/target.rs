//! Installs the parts of a feed in the candidate's engine.

use std::rc::Rc;

use bytes::Bytes;
use tenure_consensus::feed::FeedTarget;
use tenure_engine::{Database, EngineError, HotStatement, TempImporter, TempPart};
use tenure_protocol::messages::handoff::StatePart;
use tenure_protocol::page::{PAGE_SIZE, PageNumber, StartupImage};
use tenure_protocol::{Lsn, SessionId, SqlError};
use tokio::task::JoinSet;

use super::final_part::{MAX_POSTPONED_SIZE, PostponedPart};
use crate::storage::WriterStorage;

#[derive(Debug, thiserror::Error)]
pub enum TargetError {
    #[error("the candidate's engine is closed")]
    Closed,
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error("cannot import temp objects: {0}")]
    TempObjects(#[from] SqlError),
}

pub struct EngineTarget {
    storage: Rc<WriterStorage>,
    final_part: Rc<PostponedPart>,
    temp_objects: TempImporter,
    /// The task that prepares statements. It ends with the feed.
    preparation: JoinSet<()>,
}

impl EngineTarget {
    pub fn new(storage: &Rc<WriterStorage>, final_part: Rc<PostponedPart>) -> Self {
        Self {
            storage: Rc::clone(storage),
            final_part,
            temp_objects: TempImporter::default(),
            preparation: JoinSet::new(),
        }
    }

    fn get_engine(&self) -> Result<Database, TargetError> {
        self.storage.writer.get_engine().ok_or(TargetError::Closed)
    }
}

impl FeedTarget for EngineTarget {
    type Error = TargetError;

    fn open_engine(&mut self, lsn: Lsn, page_count: u32) -> Result<(), TargetError> {
        let image = StartupImage {
            lsn,
            page_count,
            ..StartupImage::default()
        };
        Ok(self.storage.open_engine(image, None)?)
    }

    fn get_head_lsn(&self) -> Result<Lsn, TargetError> {
        Ok(self.get_engine()?.get_head_lsn())
    }

    fn get_cache_page_capacity(&self) -> u32 {
        (self.storage.context.resources.cache_size_bytes / PAGE_SIZE) as u32
    }

    fn apply_record(&mut self, record: Bytes) -> Result<(), TargetError> {
        Ok(self.get_engine()?.apply_record(&record)?)
    }

    fn skip_records(
        &mut self,
        lsn: Lsn,
        page_count: u32,
        changed_pages: &[PageNumber],
    ) -> Result<(), TargetError> {
        Ok(self.get_engine()?.skip_to(lsn, page_count, changed_pages)?)
    }

    async fn install_part(&mut self, part: StatePart) -> Result<(), TargetError> {
        let engine = self.get_engine()?;
        match part {
            StatePart::Pages(pages) => engine.install_pages(pages)?,
            StatePart::Statements {
                statements,
                connection_count,
            } => {
                let convert = |(sql, parameter_types)| HotStatement {
                    sql,
                    parameter_types,
                };
                let statements = statements.into_iter().map(convert).collect();
                self.preparation.spawn_local(async move {
                    (engine.prepare_statements(statements, connection_count as usize)).await
                });
            }
            StatePart::AwaitExecutors(()) => {
                self.preparation.join_next().await;
                engine.prepare_executors().await;
            }
            StatePart::AwaitStatements => {
                self.preparation.join_next().await;
                engine.wait_for_staged_commits().await;
            }
            StatePart::StagedTempObjects(contents) => {
                let part = TempPart {
                    contents,
                    completed_copy: None,
                };
                self.temp_objects.import_part(&engine, part).await?
            }
            StatePart::TempObjects { session, id, image } => {
                let part = TempPart {
                    contents: image,
                    completed_copy: Some((session, id)),
                };
                self.temp_objects.import_part(&engine, part).await?
            }
            StatePart::StagedTransactions(part) => engine.stage_transactions(&part)?,
            StatePart::Transactions(part) if part.len() <= MAX_POSTPONED_SIZE => {
                self.final_part.set_part(part)
            }
            StatePart::Transactions(part) => engine.install_transactions(&part)?,
            StatePart::ScanResults(results) => engine.install_scan_results(results),
            StatePart::Statistics(statistics) => engine.install_statistics(&statistics),
            StatePart::Counters(counters) => engine.add_counters(&counters),
            StatePart::DeferredPages { lsn, pages } => {
                metrics::counter!("tenure_compute_handoff_deferred_pages_total")
                    .increment(pages.len() as u64);
                engine.install_unchanged_pages(pages, lsn);
            }
        }
        Ok(())
    }

    fn discard_temp_objects(&mut self, session: SessionId) -> Result<(), TargetError> {
        self.get_engine()?.close_session(session);
        Ok(())
    }
}

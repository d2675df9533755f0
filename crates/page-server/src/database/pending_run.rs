//! Finds the outcome of the run that an index's pending layers belong to.
//!
//! Those layers may have filled the store. Their deletion must then wait neither for the upload of the
//! run's other records, nor for the memory to ingest them.

use std::time::Duration;

use tenure_protocol::Lsn;
use tenure_protocol::record::Record;

use super::Database;
use crate::context::Context;
use crate::index::Index;
use crate::layer::Commit;
use crate::log_tail::LogReader;

const READ_RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Committed,
    Discarded,
}

#[derive(Debug)]
pub struct PendingRun {
    first_lsn: Lsn,
    /// The last staged record that is known.
    end: (Lsn, Commit),
    outcome: Option<Outcome>,
}

impl PendingRun {
    /// Returns the run at the end of `index`, with the progress of `previous` if that is the same run.
    pub fn from_index(index: &Index, previous: Option<Self>) -> Option<Self> {
        let last_layer = index.get_pending_layers().last()?;
        let first_lsn = index.get_visible_lsn().next();
        let is_current = |run: &Self| run.first_lsn == first_lsn && run.end.0 >= last_layer.end_lsn;
        Some(previous.filter(is_current).unwrap_or(Self {
            first_lsn,
            end: (last_layer.end_lsn, last_layer.end_commit),
            outcome: None,
        }))
    }

    /// Returns the run's last record, if a committed record has discarded it.
    pub fn get_discarded_end(&self) -> Option<(Lsn, Commit)> {
        (self.outcome == Some(Outcome::Discarded)).then_some(self.end)
    }

    pub fn scan_memory(&mut self, database: &Database) {
        while self.outcome.is_none()
            && let state = database.state.lock()
            && let Some(record) = state.memory.find_record(self.end.0.next())
        {
            self.add_record(&record);
        }
    }

    /// Reads ahead on the acceptors while ingest is paused. A cancellation keeps the progress.
    pub async fn wait_for_outcome(&mut self, context: &Context, database: &Database) {
        loop {
            self.scan_memory(database);
            if self.outcome.is_some() {
                return;
            }
            let get_source = || {
                let state = database.state.lock();
                (state.is_ingest_paused).then(|| state.subscription.get_source())
            };
            let Some(source) = get_source() else {
                database.work_ready.notified().await;
                continue;
            };
            let (reader, first_lsn) = (LogReader::new(context, &source), self.end.0.next());
            let add_record = |record: Record<'_>| {
                self.add_record(&record);
                self.outcome.is_none()
            };
            // It fails at the end of the log.
            if reader.visit_while(first_lsn, add_record).await.is_err() {
                tokio::time::sleep(READ_RETRY_DELAY).await;
            }
        }
    }

    /// `record` follows `end`.
    fn add_record(&mut self, record: &Record<'_>) {
        let lsn = self.end.0.next();
        if record.kind.get_first_lsn(lsn) != self.first_lsn {
            self.outcome = Some(Outcome::Discarded);
        } else if record.kind.is_staged() {
            self.end = (lsn, Commit::from(record));
        } else {
            self.outcome = Some(Outcome::Committed);
        }
    }
}

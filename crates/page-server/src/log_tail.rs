//! Reads the committed records that the memory limit keeps a page server from ingesting.
//!
//! No acceptor trims them, so a read streams them from one and keeps only its own pages. That needs
//! neither memory nor a disk, which may be as full as the object store.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_protocol::messages::log_feed::{FeedMessage, FeedRequest, LogFeedService};
use tenure_protocol::messages::page_server::LogSource;
use tenure_protocol::page::{PAGE_SIZE, PageNumber};
use tenure_protocol::record::Record;
use tenure_protocol::staging::StagedRuns;
use tenure_protocol::{Epoch, Lsn, Peer};
use tenure_rpc::ClusterSecret;
use tokio::time::timeout;

use crate::StorageError;
use crate::context::Context;
use crate::layer::Commit;
use crate::storage::Storage;

/// A read moves to the next acceptor once no byte has arrived for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

/// An index of the records after `start_lsn` through `end_lsn`.
#[derive(Clone, Debug)]
pub struct LogTail {
    reader: Arc<LogReader>,
    start_lsn: Lsn,
    end_lsn: Lsn,
    end_commit: Commit,
    /// The first and the last record that changes each page.
    page_ranges: FxHashMap<PageNumber, RangeInclusive<Lsn>>,
    staged_runs: StagedRuns,
}

impl LogTail {
    pub fn new(context: &Context, source: &LogSource, start_lsn: Lsn) -> Self {
        Self {
            reader: Arc::new(LogReader::new(context, source)),
            start_lsn,
            end_lsn: start_lsn,
            end_commit: Commit::default(),
            page_ranges: FxHashMap::default(),
            staged_runs: StagedRuns::default(),
        }
    }

    /// Returns whether it can serve the reads of `source` after `ingested_lsn`.
    pub fn can_continue(&self, source: &LogSource, ingested_lsn: Lsn) -> bool {
        self.reader.source == *source && (self.start_lsn..=self.end_lsn).contains(&ingested_lsn)
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    pub fn get_staged_runs(&self) -> &StagedRuns {
        &self.staged_runs
    }

    /// A cancellation keeps the progress.
    pub async fn extend_index(&mut self, end_lsn: Lsn) -> Result<(), StorageError> {
        let (reader, lsns) = (Arc::clone(&self.reader), self.end_lsn.next()..=end_lsn);
        let index_record = |lsn, record: Record<'_>| {
            for delta in record.iter_deltas() {
                let range = self
                    .page_ranges
                    .entry(delta?.page_number)
                    .or_insert(lsn..=lsn);
                *range = *range.start()..=lsn;
            }
            self.staged_runs.add_record(lsn, record.kind);
            (self.end_lsn, self.end_commit) = (lsn, Commit::from(&record));
            Ok(())
        };
        reader.visit_records(lsns, index_record).await
    }

    pub async fn read_commit(&self, lsn: Lsn) -> Result<Commit, StorageError> {
        let mut commit = self.end_commit;
        if lsn != self.end_lsn {
            let save_commit = |_, record: Record<'_>| {
                commit = Commit::from(&record);
                Ok(())
            };
            self.reader.visit_records(lsn..=lsn, save_commit).await?;
        }
        Ok(commit)
    }

    pub fn may_change_page(&self, page_number: PageNumber, lsns: &RangeInclusive<Lsn>) -> bool {
        (self.page_ranges.get(&page_number))
            .is_some_and(|range| range.start() <= lsns.end() && lsns.start() <= range.end())
    }

    /// Applies the records of `lsns` to `pages`, which have the ascending `page_numbers`.
    pub async fn apply_records(
        &self,
        lsns: RangeInclusive<Lsn>,
        page_numbers: &[PageNumber],
        pages: &mut [Box<[u8; PAGE_SIZE]>],
    ) -> Result<(), StorageError> {
        let ranges = page_numbers
            .iter()
            .filter_map(|number| self.page_ranges.get(number));
        let first_lsn = ranges.clone().map(|range| *range.start()).min();
        let Some((first_lsn, last_lsn)) = first_lsn.zip(ranges.map(|range| *range.end()).max())
        else {
            return Ok(());
        };
        let read_lsn = *lsns.end();
        let apply_record = |lsn, record: Record<'_>| {
            if record.kind.is_staged() && !self.staged_runs.is_committed(lsn, read_lsn) {
                return Ok(());
            }
            for delta in record.iter_deltas() {
                let delta = delta?;
                if let Ok(index) = page_numbers.binary_search(&delta.page_number) {
                    delta.apply(&mut pages[index])?;
                    delta.verify(&pages[index])?;
                }
            }
            Ok(())
        };
        let lsns = first_lsn.max(*lsns.start())..=last_lsn.min(*lsns.end());
        self.reader.visit_records(lsns, apply_record).await
    }
}

#[derive(Debug)]
pub struct LogReader {
    source: LogSource,
    epoch: Epoch,
    secret: ClusterSecret,
    storage: Arc<Storage>,
    /// Selects the first acceptor to try, modulo their count.
    acceptor_index: AtomicUsize,
}

impl LogReader {
    pub fn new(context: &Context, source: &LogSource) -> Self {
        Self {
            source: source.clone(),
            epoch: context.owner.catalog.epoch,
            secret: context.node.get_secret().clone(),
            storage: Arc::clone(&context.storage),
            acceptor_index: AtomicUsize::new(rand::random::<u16>().into()),
        }
    }

    /// Visits the records from `first_lsn` on, until `visit` returns false.
    pub async fn visit_while(
        &self,
        first_lsn: Lsn,
        mut visit: impl FnMut(Record<'_>) -> bool,
    ) -> Result<(), StorageError> {
        let visit = |_, record: Record<'_>| match visit(record) {
            true => Ok(()),
            false => Err(StorageError::Cancelled),
        };
        match self.visit_records(first_lsn..=Lsn(u64::MAX), visit).await {
            Err(StorageError::Cancelled) => Ok(()),
            result => result,
        }
    }

    async fn visit_records(
        &self,
        mut lsns: RangeInclusive<Lsn>,
        mut visit: impl FnMut(Lsn, Record<'_>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let (acceptors, first_index) = (
            &self.source.acceptors,
            self.acceptor_index.load(Ordering::Relaxed),
        );
        let mut indexes = first_index..first_index + acceptors.len();
        while !lsns.is_empty() {
            let index = indexes
                .next()
                .ok_or(StorageError::MissingRecord(*lsns.start()))?;
            self.acceptor_index.store(index, Ordering::Relaxed);
            self.read_from_acceptor(&acceptors[index % acceptors.len()], &mut lsns, &mut visit)
                .await?;
        }
        Ok(())
    }

    /// Removes the visited records from `lsns`, until it is empty or `acceptor` fails.
    async fn read_from_acceptor(
        &self,
        acceptor: &Peer,
        lsns: &mut RangeInclusive<Lsn>,
        visit: &mut impl FnMut(Lsn, Record<'_>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let Ok((sender, mut receiver)) =
            tenure_rpc::connect::<LogFeedService>(&acceptor.into(), &self.secret).await
        else {
            return Ok(());
        };
        let (after_lsn, epoch) = (Lsn(lsns.start().0 - 1), self.epoch);
        sender.send(&(
            self.source.database,
            FeedRequest::Subscribe { after_lsn, epoch },
        ));
        loop {
            let records = match timeout(SILENCE_TIMEOUT, receiver.receive()).await {
                Ok(Ok((_, FeedMessage::Records { after_lsn, records })))
                    if after_lsn.next() == *lsns.start() =>
                {
                    records
                }
                Err(_) if sender.take_transfer_progress() => continue,
                _ => return Ok(()),
            };
            for record in records {
                self.storage.count_received_bytes(&record);
                visit(*lsns.start(), Record::decode(&record)?)?;
                *lsns = lsns.start().next()..=*lsns.end();
                if RangeInclusive::is_empty(lsns) {
                    return Ok(());
                }
            }
        }
    }
}

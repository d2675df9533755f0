//! The old writer's side of a transfer.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tenure_protocol::page::{PAGE_SIZE, PageNumber};
use tenure_protocol::{ClusterVersion, Lsn, SessionId};
use tenure_transaction::LockExporter;
use tokio::sync::oneshot;

use super::TransferFormat;
use super::delta::SentTransaction;
use super::image::TransactionImage;
use super::parts::{AheadPart, Batch, FinalPart, LatePart, encode_with_version, get_part_version};
use super::recent_commits::CommitExporter;
use crate::Database;
use crate::state::{SessionSlot, SessionTable};
use crate::transaction::Transaction;

/// Encoding a batch cannot yield, so it takes only about this many bytes of the writer's memory.
const MAX_BATCH_SIZE: usize = 256 << 10;
/// Less of a transaction is left for the final part, since most end before the freeze.
const MIN_AHEAD_SIZE: usize = 16 << 10;
/// Fewer locks of a session are left for the final part.
const MIN_AHEAD_KEY_COUNT: usize = 64;
/// If the transactions have more than this to send, they postpone the freeze.
const MAX_FINAL_SIZE: usize = 4 << 20;
/// The candidate keeps the page versions of a younger snapshot without being told of it.
const MIN_AHEAD_SNAPSHOT_AGE: u64 = 128;
/// The successor fetches any others from a page server.
const MAX_SUPERSEDED_PAGE_COUNT: usize = 1024;

/// Tracks what one candidate has been sent. The candidate must get all parts, in order.
pub struct TransactionExporter {
    database: Database,
    /// The cluster version in whose format the parts are encoded.
    version: ClusterVersion,
    transactions: FxHashMap<SessionId, SentTransaction>,
    /// Each keeps a lock waiter paused.
    pauses: FxHashMap<SessionId, oneshot::Sender<()>>,
    locks: LockExporter,
    commits: CommitExporter,
    /// The head at the first part.
    start_lsn: Option<Lsn>,
    snapshot_lsns: Vec<Lsn>,
    /// The page versions that were superseded before the first part, each with an LSN at which it was current.
    unsent_versions: Vec<(PageNumber, Lsn)>,
    was_batch_full: bool,
    /// The rest of the encoded batch that is being sent.
    unsent_data: Bytes,
}

impl Database {
    pub fn create_exporter(&self) -> TransactionExporter {
        TransactionExporter {
            database: self.clone(),
            version: get_part_version(&self.shared),
            transactions: FxHashMap::default(),
            pauses: FxHashMap::default(),
            locks: LockExporter::default(),
            commits: CommitExporter::default(),
            start_lsn: None,
            snapshot_lsns: Vec::new(),
            unsent_versions: Vec::new(),
            was_batch_full: false,
            unsent_data: Bytes::new(),
        }
    }

    /// Returns the transaction of a session that has finished a read after the freeze, if it has one.
    pub fn export_late_transaction(&self, session: SessionId) -> Option<Bytes> {
        let mut sessions = self.shared.sessions.borrow_mut();
        let transaction = sessions.get_mut(&session)?.get_idle_transaction()?;
        let mut head = self.shared.frozen_head.get();
        // After a thaw, a read that restarts can take a newer snapshot.
        if (transaction.snapshot.as_ref()).is_some_and(|it| it.get_version().lsn > head.lsn) {
            head = self.shared.store.get_head();
        }
        // Any later writer may get it.
        let version = get_part_version(&self.shared);
        let part = LatePart {
            head,
            transaction: TransactionImage::new(session, transaction, None),
        };
        Some(encode_with_version(version, &part))
    }
}

impl TransactionExporter {
    /// A candidate of the same release gets the state that the cluster version's encoding would omit.
    #[must_use]
    pub fn with_format(mut self, format: TransferFormat) -> Self {
        if format == TransferFormat::Current {
            self.version = ClusterVersion::NEWEST;
        }
        self
    }

    /// Returns about `max_size` bytes of what the candidate lacks, or `None` if that is little enough
    /// for the final part.
    pub fn export_ahead(&mut self, max_size: usize) -> Option<Bytes> {
        // The candidate installs the final part during its election, but an earlier one before that.
        if self.database.shared.is_frozen.get() && self.is_caught_up() {
            return None;
        } else if self.unsent_data.is_empty() {
            let batch = Some(self.create_ahead_batch()).filter(|batch| !batch.is_empty())?;
            self.unsent_data = encode_with_version(self.version, &batch);
        }
        let part = self.take_ahead_part(max_size);
        Some(encode_with_version(self.version, &part))
    }

    /// Returns whether only changes since the last part are left to send.
    pub fn is_caught_up(&self) -> bool {
        self.start_lsn.is_some() && self.unsent_data.is_empty() && !self.was_batch_full
    }

    /// Returns the sessions whose transactions the candidate lacks, if that is too much for a freeze.
    pub fn list_blockers(&self) -> Vec<SessionId> {
        let (mut blockers, mut total_size) = (Vec::new(), 0);
        let mut paused_transactions = self.database.shared.paused_transactions.borrow_mut();
        for (&session, slot) in self.database.shared.sessions.borrow_mut().iter_mut() {
            let paused_transaction = paused_transactions.get_mut(&session).map(Box::as_mut);
            let size = match slot.get_idle_transaction().or(paused_transaction) {
                Some(transaction) => self.measure_unsent(session, transaction, MAX_FINAL_SIZE),
                None => self.estimate_unsent(session, slot),
            };
            if size >= MIN_AHEAD_SIZE
                || !self.unsent_data.is_empty() && self.transactions.contains_key(&session)
            {
                blockers.push(session);
                total_size += size;
            }
        }
        if total_size + self.unsent_data.len() < MAX_FINAL_SIZE {
            blockers.clear();
        }
        blockers
    }

    /// Returns all that the candidate still lacks. The database must be frozen, and only its late
    /// readers may have a request.
    pub fn export_final(&mut self) -> Bytes {
        let shared = self.database.shared.clone();
        let (mut sessions, locks) = (shared.sessions.borrow_mut(), shared.get_locks());
        let (batch, late_readers) = (
            self.start_batch(&sessions),
            shared.late_readers.borrow().clone(),
        );
        let (mut transactions, mut advisory_locks) = (Vec::new(), Vec::new());
        for (&session, slot) in sessions.iter_mut() {
            if let SessionSlot::Idle(state) = slot
                && !state.advisory_locks.is_empty()
            {
                advisory_locks.push((session, state.advisory_locks.clone()));
            }
            if let Some(transaction) = slot.get_idle_transaction()
                && !late_readers.contains(&session)
            {
                transactions.push(TransactionImage::new(
                    session,
                    transaction,
                    self.transactions.remove(&session),
                ));
            }
        }
        if !late_readers.is_empty() {
            (locks.read_recorder.log.borrow_mut())
                .record_unknown_reads(shared.store.get_head().lsn);
        }
        let commits = (self.commits).take_final(&locks.commits.borrow(), self.version);
        let part = FinalPart {
            remainder: (!self.unsent_data.is_empty()).then(|| self.take_ahead_part(usize::MAX)),
            head: shared.store.get_head(),
            schema: shared.get_schema_id(shared.store.get_head().schema_lsn),
            batch: Batch { commits, ..batch },
            transactions,
            // This changes the table.
            locks: locks.export(),
            lock_table: self.locks.export_image(&locks.get_table()),
            advisory_locks,
            late_readers,
            sequences: shared.get_sequences().export_state(),
            notifications: shared.notifications.borrow().clone(),
            transit_snapshots: shared
                .transit_snapshots
                .borrow()
                .clone()
                .into_iter()
                .collect(),
        };
        encode_with_version(self.version, &part)
    }

    /// Returns what precedes the transactions, both ahead and in the final part.
    fn start_batch(&mut self, sessions: &SessionTable) -> Batch {
        let has_ended = |session: &_, sent: &mut SentTransaction| {
            sessions
                .get(session)
                .and_then(|slot| slot.get_transfer_readiness().transaction)
                != Some(sent.id)
        };
        let mut batch = Batch {
            ended_transactions: self
                .transactions
                .extract_if(has_ended)
                .map(|(session, _)| session)
                .collect(),
            ..Batch::default()
        };
        // The candidate records the later writes itself.
        if self.start_lsn.is_none() {
            let cache = self.database.shared.store.cache.borrow();
            let lsn = *self.start_lsn.insert(cache.get_head().lsn);
            batch.recent_writes = Some((cache.get_recent_writes().clone(), lsn));
        }
        batch
    }

    fn create_ahead_batch(&mut self) -> Batch {
        let shared = self.database.shared.clone();
        let (mut sessions, locks) = (shared.sessions.borrow_mut(), shared.get_locks());
        let (mut batch, mut remaining_size) = (self.start_batch(&sessions), MAX_BATCH_SIZE);
        self.add_snapshots(&mut batch, &mut remaining_size);
        let commits = (self.commits).take_ahead(&locks.commits.borrow(), self.version);
        remaining_size = remaining_size.saturating_sub(commits.as_ref().map_or(0, Bytes::len));
        batch.commits.extend(commits);
        batch.locks =
            (self.locks).export_delta(&locks.get_table(), MIN_AHEAD_KEY_COUNT, &mut remaining_size);
        let mut paused_transactions = shared.paused_transactions.borrow_mut();
        self.pauses.retain(|_, pause| !pause.is_closed());
        for (&session, slot) in sessions.iter_mut() {
            let paused_transaction = paused_transactions.get_mut(&session).map(Box::as_mut);
            let Some(transaction) = slot.get_idle_transaction().or(paused_transaction) else {
                if self.estimate_unsent(session, slot) >= MIN_AHEAD_SIZE {
                    let pause = self.database.pause_lock_waiter(session, slot);
                    self.pauses.extend(pause.map(|pause| (session, pause)));
                }
                continue;
            };
            if self.measure_unsent(session, transaction, MIN_AHEAD_SIZE) < MIN_AHEAD_SIZE {
                self.pauses.remove(&session);
                if let Some(sent) = self.transactions.get_mut(&session) {
                    sent.size = transaction.get_transfer_size();
                }
            } else if remaining_size > 0 {
                let sent = (self.transactions.entry(session))
                    .or_insert_with(|| SentTransaction::new(transaction.id));
                batch
                    .transactions
                    .push((session, sent.take_delta(transaction, &mut remaining_size)));
            }
        }
        self.was_batch_full = remaining_size == 0 || self.commits.has_queued_deltas();
        batch
    }

    /// Lets the successor serve old snapshots from its cache.
    fn add_snapshots(&mut self, batch: &mut Batch, remaining_size: &mut usize) {
        let cache = self.database.shared.store.cache.borrow();
        let is_old = |lsn: &Lsn| {
            Some(*lsn) <= self.start_lsn || lsn.0 + MIN_AHEAD_SNAPSHOT_AGE <= cache.get_head().lsn.0
        };
        let lsns = Vec::from_iter(cache.iter_snapshot_lsns().take_while(is_old));
        if lsns != self.snapshot_lsns {
            self.snapshot_lsns = batch.snapshot_lsns.insert(lsns).clone();
        }
        if batch.recent_writes.is_some() {
            self.unsent_versions = cache.list_superseded_pages(MAX_SUPERSEDED_PAGE_COUNT);
        }
        while *remaining_size > 0
            && let Some((number, lsn)) = self.unsent_versions.pop()
        {
            if let Some(page) = cache.copy_superseded_page(number, lsn) {
                batch.superseded_pages.push(page);
                *remaining_size = remaining_size.saturating_sub(PAGE_SIZE);
            }
        }
    }

    /// For a transaction that a request owns. The size is as of the start of its step.
    fn estimate_unsent(&self, session: SessionId, slot: &SessionSlot) -> usize {
        let sent_size = self.transactions.get(&session).map_or(0, |it| it.size);
        slot.get_transfer_readiness().size.saturating_sub(sent_size)
    }

    fn measure_unsent(
        &self,
        session: SessionId,
        transaction: &mut Transaction,
        max_size: usize,
    ) -> usize {
        match self
            .transactions
            .get(&session)
            .filter(|sent| sent.id == transaction.id)
        {
            Some(sent) => sent.measure_unsent(transaction, max_size),
            None => transaction.get_transfer_size(),
        }
    }

    fn take_ahead_part(&mut self, max_size: usize) -> AheadPart {
        let size = self.unsent_data.len().min(max_size.max(1));
        AheadPart {
            data: self.unsent_data.split_to(size),
            is_last: self.unsent_data.is_empty(),
        }
    }
}

//! The old writer's side of a transfer.

use std::rc::{Rc, Weak};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tenure_protocol::statement::StateId;
use tenure_protocol::{Lsn, SessionId};

use super::image::{LogSuffix, TransactionImage};
use super::method::MAX_REBUILD_TIME;
use super::workspace::SentWorkspace;
use super::{AheadBatch, AheadPart, FinalPart, LatePart, TransferMethod, encode};
use crate::Database;
use crate::pages::{LastWrittenLsns, Snapshot};
use crate::session::SessionSlot;
use crate::transaction::{LoggedStep, Transaction};

/// Less of a log is left for the final part, since most transactions end before the freeze.
const MIN_AHEAD_LOG_SIZE: usize = 4 << 10;
/// The candidate keeps the page versions of a younger snapshot without being told of it.
const MIN_AHEAD_SNAPSHOT_AGE: u64 = 128;
/// For each transaction. The successor fetches any others from a page server.
const MAX_SUPERSEDED_PAGE_COUNT: usize = 32;
/// Less of a workspace is left for the final part.
const MIN_AHEAD_WORKSPACE_SIZE: usize = 16 << 10;
/// A batch takes no further workspace once it has this much, since encoding it cannot yield.
const MAX_BATCH_WORKSPACE_SIZE: usize = 4 << 20;
/// Larger changes to workspaces postpone the freeze until they have been sent ahead.
const MAX_FINAL_WORKSPACE_SIZE: usize = 4 << 20;

/// What the candidate has of a session's transaction.
#[derive(Clone, Copy)]
struct SentTransaction {
    id: StateId,
    log_revision: u32,
    step_count: usize,
    snapshot_lsn: Option<Lsn>,
}

/// Tracks what one candidate has been sent. The candidate must get all parts, in order.
pub struct TransactionExporter {
    database: Database,
    sent_transactions: FxHashMap<SessionId, SentTransaction>,
    sent_workspaces: FxHashMap<SessionId, SentWorkspace>,
    /// Their workspaces could not be sent ahead, and are too large for the final part.
    rebuilt_sessions: Vec<SessionId>,
    has_sent_recent_writes: bool,
    /// The snapshots from before the candidate's start whose page versions it still lacks.
    unsent_snapshots: Vec<Weak<Snapshot>>,
    /// The rest of the encoded batch that is being sent.
    unsent_data: Bytes,
}

impl Database {
    pub fn create_exporter(&self) -> TransactionExporter {
        TransactionExporter {
            database: self.clone(),
            sent_transactions: FxHashMap::default(),
            sent_workspaces: FxHashMap::default(),
            rebuilt_sessions: Vec::new(),
            has_sent_recent_writes: false,
            unsent_snapshots: Vec::new(),
            unsent_data: Bytes::new(),
        }
    }

    /// Returns the transaction of a session that has finished a read after the freeze, if it has one.
    pub fn export_late_transaction(&self, session: SessionId) -> Option<Bytes> {
        let sessions = self.shared.sessions.borrow();
        let transaction = sessions.get(&session)?.get_idle_transaction()?;
        Some(encode(
            &self.shared,
            &LatePart {
                head: self.shared.frozen_head.get(),
                transaction: TransactionImage::new(session, transaction, 0),
            },
        ))
    }
}

impl TransactionExporter {
    /// Returns about `max_size` bytes of what the candidate lacks, or `None` if that is little enough
    /// for the final part.
    pub fn export_ahead(&mut self, max_size: usize) -> Option<Bytes> {
        if self.unsent_data.is_empty() {
            self.unsent_data = self.encode_batch()?;
        }
        let part = self.take_ahead_part(max_size);
        Some(encode(&self.database.shared, &part))
    }

    /// Notes that the candidate's cache holds `page_capacity` pages, so that a rebuild may miss more.
    pub fn set_cache_capacity(&self, page_capacity: usize) {
        let shared = &self.database.shared;
        let page_count = shared.store.cache.borrow().get_cached_page_count().max(1);
        let excess_count = page_count.saturating_sub(page_capacity);
        (shared.candidate_miss_ratio).set(excess_count as f64 / page_count as f64);
    }

    /// Returns the sessions whose workspaces the candidate lacks, if that is too much for a freeze.
    pub fn list_blockers(&mut self) -> Vec<SessionId> {
        let (shared, nothing) = (&self.database.shared, SentWorkspace::default());
        let (mut sessions, mut total_size) = (Vec::new(), self.unsent_data.len());
        for (session, slot) in shared.sessions.borrow().iter() {
            let TransferMethod::Copy {
                size,
                estimated_time,
            } = slot.get_mobility(shared).method
            else {
                continue;
            };
            let sent = self.sent_workspaces.get(session).unwrap_or(&nothing);
            let unsent_size = match slot.get_idle_transaction() {
                Some(transaction) => sent.measure_delta(&transaction.workspace),
                None => size.saturating_sub(sent.size),
            };
            if unsent_size >= MIN_AHEAD_WORKSPACE_SIZE || !self.unsent_data.is_empty() {
                sessions.push((
                    *session,
                    unsent_size,
                    matches!(slot, SessionSlot::Running(_)).then_some(estimated_time),
                ));
                total_size += unsent_size;
            }
        }
        // Nothing is sent ahead while a request runs, and it may wait for a lock for long.
        self.rebuilt_sessions.clear();
        let mut remaining_time = MAX_REBUILD_TIME;
        for &(session, size, rebuild_time) in &sessions {
            if let Some(time) = rebuild_time.filter(|time| *time <= remaining_time)
                && total_size > MAX_FINAL_WORKSPACE_SIZE
            {
                (remaining_time, total_size) = (remaining_time - time, total_size - size);
                self.rebuilt_sessions.push(session);
            }
        }
        sessions.retain(|_| total_size > MAX_FINAL_WORKSPACE_SIZE);
        sessions.into_iter().map(|(session, ..)| session).collect()
    }

    /// Returns whether only changes since the last part are left to send.
    pub fn is_caught_up(&self) -> bool {
        self.has_sent_recent_writes
            && self.unsent_data.is_empty()
            && self.unsent_snapshots.is_empty()
    }

    /// Returns all that the candidate still lacks. The database must be frozen, and only its late
    /// readers may have a request.
    pub fn export_final(&mut self) -> Bytes {
        let shared = self.database.shared.clone();
        let (sessions, locks) = (shared.sessions.borrow(), shared.get_locks());
        let (mut transactions, mut advisory_locks) = (Vec::new(), Vec::new());
        let mut rolled_back_temp_ids = Vec::new();
        let nothing = SentWorkspace::default();
        for (&session, slot) in sessions.iter() {
            if let SessionSlot::Idle(state) = slot
                && let Some(ids) = state.rolled_back_temp_ids.as_deref()
            {
                rolled_back_temp_ids.push((session, ids.clone()));
            }
            if let SessionSlot::Idle(state) = slot
                && !state.advisory_locks.is_empty()
            {
                advisory_locks.push((session, state.advisory_locks.clone()));
            }
            if let Some(transaction) = slot.get_idle_transaction()
                && !shared.late_readers.borrow().contains(&session)
            {
                let sent_step_count = self.count_sent_steps(session, transaction);
                let mut image = TransactionImage::new(session, transaction, sent_step_count);
                image.locks = locks.export_locks(session);
                image.was_deadlocked = locks.was_deadlocked(session);
                image.has_expired_prediction |= locks.has_expired_prediction(session);
                if let TransferMethod::Copy { .. } = slot.get_mobility(&shared).method
                    && !self.rebuilt_sessions.contains(&session)
                {
                    let sent = self.sent_workspaces.get(&session).unwrap_or(&nothing);
                    image.workspace = Some(sent.create_image(&transaction.workspace));
                }
                transactions.push(image);
            }
        }
        transactions.sort_by_cached_key(|image| locks.get_owner_number(image.session));
        encode(
            &shared,
            &FinalPart {
                remainder: (!self.unsent_data.is_empty()).then(|| self.take_ahead_part(usize::MAX)),
                head: shared.store.get_head(),
                recent_writes: self.take_recent_writes(),
                transactions,
                advisory_locks,
                rolled_back_temp_ids,
                tickets: shared.tickets.borrow().clone(),
                suspended_waits: shared.suspended_waits.borrow().clone(),
                id_floors: shared.task_context.id_floors.borrow().clone(),
                rowid_sequences: shared.rowid_sequences.clone(),
                predictions: shared.predictions.borrow().clone(),
                advisory_releases: Some(shared.advisory_releases.borrow().clone()),
            },
        )
    }

    fn encode_batch(&mut self) -> Option<Bytes> {
        let shared = self.database.shared.clone();
        let (sessions, head) = (shared.sessions.borrow(), shared.store.get_head());
        let has_ended = |session: &_, sent: &mut SentTransaction| match sessions.get(session) {
            Some(SessionSlot::Running(_)) => false,
            slot => {
                (slot.and_then(SessionSlot::get_idle_transaction)).is_none_or(|it| it.id != sent.id)
            }
        };
        let ended_transactions = self.sent_transactions.extract_if(has_ended);
        let mut batch = AheadBatch {
            head,
            ended_transactions: ended_transactions.map(|(_, sent)| sent.id).collect(),
            recent_writes: self.take_recent_writes(),
            transactions: Vec::new(),
            superseded_pages: Vec::new(),
            workspaces: Vec::new(),
        };
        (self.sent_workspaces).retain(|session, _| self.sent_transactions.contains_key(session));
        let mut workspace_size = 0;
        for (&session, slot) in sessions.iter() {
            if let Some(transaction) = slot.get_idle_transaction() {
                let is_copied = matches!(
                    slot.get_mobility(&shared).method,
                    TransferMethod::Copy { .. }
                );
                if is_copied && workspace_size < MAX_BATCH_WORKSPACE_SIZE {
                    workspace_size += self.add_workspace(&mut batch, session, transaction);
                }
                self.add_transaction(&mut batch, session, transaction);
            }
        }
        while batch.superseded_pages.len() < MAX_SUPERSEDED_PAGE_COUNT
            && let Some(snapshot) = self.unsent_snapshots.pop()
        {
            let copy_pages = |it: Rc<Snapshot>| it.copy_superseded_pages(MAX_SUPERSEDED_PAGE_COUNT);
            (batch.superseded_pages).extend(snapshot.upgrade().into_iter().flat_map(copy_pages));
        }
        let is_empty = batch.recent_writes.is_none()
            && batch.superseded_pages.is_empty()
            && batch.ended_transactions.is_empty()
            && batch.transactions.is_empty();
        (!is_empty).then(|| encode(&shared, &batch))
    }

    /// Returns the size that it has added.
    fn add_workspace<'a>(
        &mut self,
        batch: &mut AheadBatch<'a>,
        session: SessionId,
        transaction: &'a Transaction,
    ) -> usize {
        let (sent, workspace) = (
            self.sent_workspaces.entry(session).or_default(),
            &transaction.workspace,
        );
        let size = sent.measure_delta(workspace);
        if size < MIN_AHEAD_WORKSPACE_SIZE {
            return 0;
        }
        batch
            .workspaces
            .push((transaction.id, sent.create_delta(workspace)));
        *sent = SentWorkspace::new(workspace);
        size
    }

    fn add_transaction<'a>(
        &mut self,
        batch: &mut AheadBatch<'a>,
        session: SessionId,
        transaction: &'a Transaction,
    ) {
        let (log, snapshot) = (
            transaction.log.as_ref(),
            transaction.workspace.snapshot.as_ref(),
        );
        let sent_step_count = self.count_sent_steps(session, transaction);
        let suffix = (log.map(|log| LogSuffix::new(log, sent_step_count))).unwrap_or_default();
        let version = snapshot.map(|snapshot| snapshot.get_version());
        let snapshot_lsn = version.map(|version| version.lsn);
        let sent = self.sent_transactions.get(&session);
        let is_new_snapshot = snapshot_lsn != sent.and_then(|sent| sent.snapshot_lsn);
        let is_old = |lsn: Lsn| lsn.0 + MIN_AHEAD_SNAPSHOT_AGE <= batch.head.lsn.0;
        // The first batch also has the snapshots that precede the candidate's start.
        let needs_snapshot =
            is_new_snapshot && (batch.recent_writes.is_some() || snapshot_lsn.is_some_and(is_old));
        let unsent_size: usize = suffix.steps.iter().map(LoggedStep::get_size).sum();
        let has_workspace = batch
            .workspaces
            .last()
            .is_some_and(|(id, _)| *id == transaction.id);
        if !needs_snapshot && !has_workspace && unsent_size < MIN_AHEAD_LOG_SIZE {
            return;
        }
        if let Some(snapshot) =
            snapshot.filter(|_| is_new_snapshot && batch.recent_writes.is_some())
        {
            self.unsent_snapshots.push(Rc::downgrade(snapshot));
        }
        let sent = SentTransaction {
            id: transaction.id,
            log_revision: log.map_or(0, |log| log.revision),
            step_count: log.map_or(0, |log| log.steps.len()),
            snapshot_lsn,
        };
        self.sent_transactions.insert(session, sent);
        batch.transactions.push((transaction.id, version, suffix));
    }

    fn count_sent_steps(&self, session: SessionId, transaction: &Transaction) -> usize {
        let revision = transaction.log.as_ref().map(|log| log.revision);
        (self.sent_transactions.get(&session))
            .filter(|sent| sent.id == transaction.id && Some(sent.log_revision) == revision)
            .map_or(0, |sent| sent.step_count)
    }

    /// The candidate records the later writes itself.
    fn take_recent_writes(&mut self) -> Option<LastWrittenLsns> {
        let cache = self.database.shared.store.cache.borrow();
        let was_sent = std::mem::replace(&mut self.has_sent_recent_writes, true);
        (!was_sent).then(|| cache.get_recent_writes().clone())
    }

    fn take_ahead_part(&mut self, max_size: usize) -> AheadPart {
        let size = self.unsent_data.len().min(max_size.max(1));
        AheadPart {
            data: self.unsent_data.split_to(size),
            is_last: self.unsent_data.is_empty(),
        }
    }
}

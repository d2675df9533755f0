//! The candidate's side of a transfer.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_protocol::SessionId;
use tenure_protocol::statement::StateId;

use super::image::TransactionImage;
use super::workspace::StagedWorkspace;
use super::{AheadBatch, AheadPart, FinalPart, LatePart, decode};
use crate::locks::ReleaseHistory;
use crate::pages::{ReadSet, Snapshot, Version};
use crate::session::{Session, SessionSlot, SessionTable};
use crate::transaction::{LoggedStep, Phase};
use crate::{Database, EngineError};

/// Rebuilds that need less memory together are no reason to refuse a handoff.
const MIN_CHECKED_REBUILD_SIZE: usize = 1 << 20;

/// What was sent ahead. No request uses it.
#[derive(Default)]
pub(crate) struct StagedTransactions {
    incomplete_batch: Vec<u8>,
    transactions: FxHashMap<StateId, StagedTransaction>,
}

#[derive(Default)]
struct StagedTransaction {
    steps: Vec<LoggedStep>,
    workspace: StagedWorkspace,
    /// Makes the cache keep the page versions that the transaction reads.
    _snapshot: Option<Rc<Snapshot>>,
}

impl Database {
    /// Takes a part from [`export_ahead`](crate::TransactionExporter::export_ahead).
    pub fn stage_transactions(&self, part: &[u8]) -> Result<(), EngineError> {
        self.stage_part(decode(part)?)
    }

    /// Takes the part from [`export_final`](crate::TransactionExporter::export_final), after all records
    /// and temp objects and before any request. After an error, the database must not serve.
    pub fn install_transactions(&self, part: &[u8]) -> Result<(), EngineError> {
        let (part, shared): (FinalPart<'_>, _) = (decode(part)?, &self.shared);
        let (final_lsn, head_lsn) = (part.head.lsn, self.get_head_lsn());
        if final_lsn != head_lsn {
            let message = format!("they are at LSN {final_lsn}, but the head is at LSN {head_lsn}");
            return Err(EngineError::InvalidTransfer(message));
        }
        if let Some(remainder) = part.remainder {
            self.stage_part(remainder)?;
        }
        if let Some(writes) = part.recent_writes {
            (shared.store.cache.borrow_mut()).add_older_writes(writes, final_lsn);
        }
        let rebuild_size = part
            .transactions
            .iter()
            .map(TransactionImage::get_rebuild_size)
            .sum();
        if rebuild_size >= MIN_CHECKED_REBUILD_SIZE {
            (shared
                .task_context
                .memory_account
                .check_growth(rebuild_size))
            .map_err(EngineError::TransferMemory)?;
        }
        for image in part.transactions {
            let staged = shared
                .staged_transactions
                .borrow_mut()
                .transactions
                .remove(&image.id);
            self.install_image(image, part.head, staged.unwrap_or_default())?;
        }
        for (id, locks) in part.advisory_locks {
            let mut sessions = shared.sessions.borrow_mut();
            let session = get_idle_session(&mut sessions, id)?;
            locks.install_locks(shared.get_locks(), id);
            session.advisory_locks = locks;
        }
        for (id, ids) in part.rolled_back_temp_ids {
            if let Some(SessionSlot::Idle(session)) = shared.sessions.borrow_mut().get_mut(&id) {
                session.rolled_back_temp_ids = Some(ids.into());
            }
        }
        shared.tickets.replace(part.tickets);
        shared.suspended_waits.replace(part.suspended_waits);
        shared.task_context.id_floors.replace(part.id_floors);
        shared
            .rowid_sequences
            .replace_sequences(part.rowid_sequences);
        shared.predictions.replace(part.predictions);
        let releases =
            (part.advisory_releases).unwrap_or(ReleaseHistory::start_at(part.head.content_lsn));
        shared.advisory_releases.replace(releases);
        self.discard_staged_transactions();
        // A moved snapshot can precede writes from before this candidate's start.
        self.record_later_write();
        Ok(())
    }

    /// For a candidate that starts to serve without a final part.
    pub fn discard_staged_transactions(&self) {
        self.shared.staged_transactions.take();
        self.shared.store.cache.borrow_mut().stop_following();
    }

    /// Takes the result of [`Self::export_late_transaction`] of any earlier writer, or of this one.
    pub fn install_late_transaction(&self, part: &[u8]) -> Result<(), EngineError> {
        let part: LatePart<'_> = decode(part)?;
        let (export_lsn, head_lsn) = (part.head.lsn, self.get_head_lsn());
        if export_lsn > head_lsn {
            let message =
                format!("one is from LSN {export_lsn}, but the head is at LSN {head_lsn}");
            return Err(EngineError::InvalidTransfer(message));
        }
        self.install_image(part.transaction, part.head, StagedTransaction::default())
    }

    fn stage_part(&self, part: AheadPart) -> Result<(), EngineError> {
        let (mut staged, store) = (
            self.shared.staged_transactions.borrow_mut(),
            &self.shared.store,
        );
        staged.incomplete_batch.extend_from_slice(&part.data);
        if !part.is_last {
            return Ok(());
        }
        let batch: AheadBatch<'_> = decode(&std::mem::take(&mut staged.incomplete_batch))?;
        for id in &batch.ended_transactions {
            staged.transactions.remove(id);
        }
        for (id, version, suffix) in batch.transactions {
            let transaction = staged.transactions.entry(id).or_default();
            suffix.append_to(&mut transaction.steps)?;
            transaction._snapshot = version.map(|it| Snapshot::open(store, it, ReadSet::default()));
        }
        for (id, delta) in batch.workspaces {
            let workspace = &mut staged.transactions.entry(id).or_default().workspace;
            workspace.apply_delta(delta, &self.shared.task_context.memory_account)?;
        }
        let mut cache = store.cache.borrow_mut();
        if let Some(writes) = batch.recent_writes {
            cache.add_older_writes(writes, batch.head.lsn);
        }
        for page in batch.superseded_pages {
            cache.install_superseded_page(page);
        }
        Ok(())
    }

    fn install_image(
        &self,
        mut image: TransactionImage<'_>,
        exporter_head: Version,
        staged: StagedTransaction,
    ) -> Result<(), EngineError> {
        let (shared, id, was_deadlocked) = (&self.shared, image.session, image.was_deadlocked);
        let create_error =
            |problem| EngineError::InvalidTransfer(format!("session {id} {problem}"));
        let locks = std::mem::take(&mut image.locks);
        let transaction =
            image.into_transaction(shared, exporter_head, staged.steps, staged.workspace)?;
        let mut sessions = shared.sessions.borrow_mut();
        let session = get_idle_session(&mut sessions, id)?;
        session.end_transaction(shared, id);
        if transaction.phase == Phase::Exclusive {
            let guard = shared.write_lock.try_acquire(id);
            session.write_guard =
                Some(guard.ok_or_else(|| create_error("cannot get the write lock"))?);
        }
        shared.get_locks().import_locks(id, locks, was_deadlocked);
        session.transaction = Some(Box::new(transaction));
        Ok(())
    }
}

fn get_idle_session(
    sessions: &mut SessionTable,
    id: SessionId,
) -> Result<&mut Session, EngineError> {
    match (sessions.entry(id)).or_insert_with(|| SessionSlot::Idle(Session::default())) {
        SessionSlot::Idle(session) => Ok(session),
        SessionSlot::Running(_) => {
            let message = format!("session {id} has a request in progress");
            Err(EngineError::InvalidTransfer(message))
        }
    }
}

//! The candidate's side of a transfer.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_pages::{Snapshot, Version};
use tenure_protocol::SessionId;
use tenure_runtime::memory::free_memory;
use tenure_transaction::LockTable;

use super::delta::StagedTransaction;
use super::image::TransactionImage;
use super::parts::{AheadPart, Batch, FinalPart, LatePart, decode_part};
use super::recent_commits::{CommitImporter, check_staged_size};
use crate::Database;
use crate::interface::{EngineError, create_transfer_error};
use crate::locks::AdvisoryLocks;
use crate::state::{Session, SessionSlot, SessionTable};

/// Above the largest row together with the most rows that a portal can hold.
const MAX_ENCODED_BATCH_SIZE: usize = 256 << 20;

/// What was sent ahead. No request uses it.
#[derive(Default)]
pub(crate) struct StagedTransactions {
    incomplete_batch: Vec<u8>,
    transactions: FxHashMap<SessionId, StagedTransaction>,
    lock_table: LockTable,
    commits: CommitImporter,
    /// They make the cache keep the page versions that the transactions read.
    snapshots: Vec<Rc<Snapshot>>,
}

impl Database {
    /// Takes a part from [`export_ahead`](crate::TransactionExporter::export_ahead).
    pub fn stage_transactions(&self, part: &[u8]) -> Result<(), EngineError> {
        self.stage_part(
            &mut self.staged_transactions.borrow_mut(),
            decode_part(part)?,
        )
    }

    /// Waits for the thread that indexes the staged commits, for which the final part would otherwise block.
    pub async fn wait_for_staged_commits(&self) {
        let exit = self.staged_transactions.borrow_mut().commits.stop_indexer();
        if let Some(mut exit) = exit {
            let _ = exit.changed().await;
        }
    }

    /// Takes the part from [`export_final`](crate::TransactionExporter::export_final), after all records
    /// and temp objects and before any request. After an error, the database must not serve.
    pub fn install_transactions(&self, part: &[u8]) -> Result<(), EngineError> {
        let (part, shared): (FinalPart, _) = (decode_part(part)?, &self.shared);
        self.check_final_head(part.head)?;
        if !part.notifications.is_consistent() {
            return Err(create_transfer_error(
                "the notification queue has a wrong size or position",
            ));
        }
        let mut staged = self.staged_transactions.take();
        if let Some(remainder) = part.remainder {
            self.stage_part(&mut staged, remainder)?;
        }
        self.stage_batch(&mut staged, part.batch)?;
        let commits = std::mem::take(staged.commits.join_indexer()?);
        shared.get_locks().commits.replace(commits);
        (shared.inherited_schema).set(Some((shared.store.get_head().schema_lsn, part.schema)));
        (staged.lock_table.import_image(part.lock_table))
            .and_then(|()| shared.get_locks().import(part.locks, staged.lock_table))
            .map_err(create_transfer_error)?;
        // Their transactions follow without locks. They have only those of plain reads.
        for session in part.late_readers {
            shared.get_locks().release_transaction_locks(session);
        }
        *shared.get_sequences() = part.sequences;
        shared.notifications.replace(part.notifications);
        shared.send_notifications();
        for image in part.transactions {
            let transaction = staged.transactions.remove(&image.session);
            self.install_image(image, part.head, transaction.unwrap_or_default())?;
        }
        shared
            .transit_snapshots
            .borrow_mut()
            .extend(part.transit_snapshots);
        self.finish_import(part.advisory_locks)
    }

    /// Takes the result of [`Self::export_late_transaction`] of any earlier writer, or of this one.
    pub fn install_late_transaction(&self, part: &[u8]) -> Result<(), EngineError> {
        let part: LatePart = decode_part(part)?;
        let (export_lsn, head_lsn) = (part.head.lsn, self.get_head_lsn());
        if export_lsn > head_lsn {
            return Err(create_transfer_error(format!(
                "one is from LSN {export_lsn}, but the head is at LSN {head_lsn}"
            )));
        }
        let id = part.transaction.session;
        self.shared.end_transaction(
            get_idle_session(&mut self.shared.sessions.borrow_mut(), id)?,
            id,
        );
        self.install_image(part.transaction, part.head, StagedTransaction::default())
    }

    pub(super) fn check_final_head(&self, head: Version) -> Result<(), EngineError> {
        match (head.lsn, self.get_head_lsn()) {
            (final_lsn, head_lsn) if final_lsn == head_lsn => Ok(()),
            (final_lsn, head_lsn) => Err(create_transfer_error(format!(
                "they are at LSN {final_lsn}, but the head is at LSN {head_lsn}"
            ))),
        }
    }

    pub(super) fn finish_import(
        &self,
        advisory_locks: Vec<(SessionId, AdvisoryLocks)>,
    ) -> Result<(), EngineError> {
        let shared = &self.shared;
        for (id, locks) in advisory_locks {
            locks.install_locks(shared.get_locks(), id);
            get_idle_session(&mut shared.sessions.borrow_mut(), id)?.advisory_locks = locks;
        }
        shared.store.cache.borrow_mut().stop_following();
        Ok(())
    }

    fn stage_part(
        &self,
        staged: &mut StagedTransactions,
        part: AheadPart,
    ) -> Result<(), EngineError> {
        if staged.incomplete_batch.len() + part.data.len() > MAX_ENCODED_BATCH_SIZE {
            return Err(create_transfer_error(format!(
                "a batch exceeds {MAX_ENCODED_BATCH_SIZE} bytes"
            )));
        }
        staged.incomplete_batch.extend_from_slice(&part.data);
        if !part.is_last {
            return Ok(());
        }
        let batch = decode_part(&std::mem::take(&mut staged.incomplete_batch))?;
        self.stage_batch(staged, batch)
    }

    fn stage_batch(
        &self,
        staged: &mut StagedTransactions,
        batch: Batch,
    ) -> Result<(), EngineError> {
        let (store, account) = (&self.shared.store, &self.shared.task_context.memory_account);
        for ended in batch
            .ended_transactions
            .iter()
            .filter_map(|it| staged.transactions.remove(it))
        {
            let block_count = ended.buffer.len() + ended.read_set.len();
            free_memory((ended.buffer, ended.read_set), block_count);
        }
        for (session, delta) in batch.transactions {
            staged
                .transactions
                .entry(session)
                .or_default()
                .apply_delta(delta, account)?;
        }
        for delta in batch.commits {
            staged.commits.add_delta(delta, account)?;
        }
        (staged.lock_table.import_delta(batch.locks)).map_err(create_transfer_error)?;
        check_staged_size(
            account,
            staged.lock_table.get_size() + staged.commits.get_size(),
        )?;
        if let Some(lsns) = batch.snapshot_lsns {
            let open_snapshot = |lsn| {
                Snapshot::open(
                    store,
                    Version {
                        lsn,
                        ..Version::default()
                    },
                )
            };
            staged.snapshots = lsns.into_iter().map(open_snapshot).collect();
        }
        let mut cache = store.cache.borrow_mut();
        if let Some((writes, lsn)) = batch.recent_writes {
            cache.add_older_writes(writes, lsn);
        }
        for page in batch.superseded_pages {
            cache.install_superseded_page(page);
        }
        Ok(())
    }

    fn install_image(
        &self,
        image: TransactionImage,
        exporter_head: Version,
        staged: StagedTransaction,
    ) -> Result<(), EngineError> {
        let mut sessions = self.shared.sessions.borrow_mut();
        let session = get_idle_session(&mut sessions, image.session)?;
        let mut transaction = image.into_transaction(&self.shared, exporter_head, staged)?;
        // The exporter's connection can also have been private for an SQLite transaction without changes.
        let has_private_state = transaction.page_writes.is_some()
            || (session.connection.as_ref()).is_some_and(|it| it.has_private_state());
        for query in transaction.iter_queries_mut() {
            query.definition.is_private &= has_private_state;
        }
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
        SessionSlot::Running(_) => Err(create_transfer_error(format!(
            "session {id} has a request in progress"
        ))),
    }
}

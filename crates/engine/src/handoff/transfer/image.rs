//! A transaction in the form in which it moves.

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tenure_pages::{PrivatePages, Snapshot, Version};
use tenure_protocol::statement::{CursorId, StateId};
use tenure_protocol::version::FieldSince;
use tenure_protocol::{ConcurrencyControl, IsolationLevel, Lsn, SessionId};
use tenure_transaction::{ChannelActions, Read, SkippingScans};

use super::delta::{SentTransaction, StagedTransaction, TransactionDelta};
use super::page_delta::list_stamps;
use crate::foreign_keys::DeferredChecks;
use crate::interface::{EngineError, create_transfer_error};
use crate::state::DatabaseState;
use crate::transaction::{
    CursorState, PageChanges, PageWrites, Portal, PortalQuery, QueryDefinition, Savepoint,
    SkippingState, TableReads, Transaction,
};

#[derive(Serialize, Deserialize)]
pub(super) struct TransactionImage {
    pub session: SessionId,
    id: StateId,
    isolation: IsolationLevel,
    mode: ConcurrencyControl,
    is_read_only: bool,
    step_count: u32,
    snapshot: Option<Version>,
    key_reuse_index: Option<usize>,
    delta: TransactionDelta,
    deferred_checks: DeferredChecks,
    channel_actions: ChannelActions,
    /// With the stamps of the private pages.
    page_writes: Option<(PageChanges, PrivatePages<u64>)>,
    savepoints: Vec<Savepoint>,
    portals: Vec<PortalImage>,
    /// Before that version, the read set of a `READ COMMITTED` transaction names its outdated tables instead.
    read_tables: Option<TableReads>,
    /// Before that version, the read set has the scans that returned no row.
    skipping_scans: Option<(SkippingScans, Version)>,
    /// Before that version, the read set has them.
    check_reads: Vec<Read>,
}

#[derive(Serialize, Deserialize)]
struct PortalImage {
    id: CursorId,
    /// Its rows are this many of the last bytes that the deltas have for it.
    row_size: usize,
    change_count: Option<u64>,
    settings_checksum: Option<u32>,
    /// Without a version, it shares the snapshot and the private pages of its transaction.
    query: Option<(QueryDefinition, Option<Version>)>,
    /// The next `CloseCursor` closes it, although it is declared.
    #[serde(with = "FieldSince::<7>")]
    is_declaration_complete: bool,
}

impl TransactionImage {
    pub fn new(
        session: SessionId,
        transaction: &mut Transaction,
        sent: Option<SentTransaction>,
    ) -> Self {
        let mut sent = sent.unwrap_or_else(|| SentTransaction::new(transaction.id));
        let delta = sent.take_delta(transaction, &mut { usize::MAX });
        // A new field does not compile until it is transferred too.
        let Transaction {
            id,
            isolation,
            mode,
            is_read_only,
            is_autocommit: _,
            step_count,
            ref portals,
            // They postpone the handoff.
            unfetched_writes: _,
            ref snapshot,
            original_snapshot: _,
            key_reuse_index,
            buffer: _,
            read_set: _,
            ref read_tables,
            ref skipping_scans,
            ref check_reads,
            ref deferred_checks,
            ref channel_actions,
            ref page_writes,
            // A portal that needs it postpones the handoff.
            page_rows: _,
            ref savepoints,
            reservation: _,
        } = *transaction;
        let copy_portal = |portal: &Portal| PortalImage {
            id: portal.id,
            row_size: portal.rows.len(),
            change_count: portal.change_count,
            settings_checksum: portal.settings_checksum,
            is_declaration_complete: !portal.awaits_declaring_close,
            query: portal.state.get_query().map(|query| {
                let is_shared = snapshot
                    .as_ref()
                    .is_some_and(|it| Rc::ptr_eq(it, &query.snapshot));
                (
                    QueryDefinition {
                        is_declared: portal.state.is_declared(),
                        ..query.definition.clone()
                    },
                    (!is_shared).then(|| query.snapshot.get_version()),
                )
            }),
        };
        Self {
            session,
            id,
            isolation,
            mode,
            is_read_only,
            step_count,
            snapshot: snapshot.as_ref().map(|snapshot| snapshot.get_version()),
            key_reuse_index,
            delta,
            deferred_checks: deferred_checks.clone(),
            channel_actions: channel_actions.clone(),
            page_writes: (page_writes.as_ref().zip(snapshot.as_ref())).map(|(writes, snapshot)| {
                (
                    writes.changes.clone(),
                    list_stamps(&snapshot.get_private_pages()),
                )
            }),
            savepoints: savepoints.clone(),
            portals: portals.iter().map(copy_portal).collect(),
            read_tables: Some(read_tables.clone()),
            check_reads: check_reads.clone(),
            skipping_scans: (skipping_scans.as_ref())
                .map(|it| (it.scans.clone(), it.snapshot.get_version())),
        }
    }

    /// `exporter_head` is the head of the writer that made the image, which is at most this one's.
    pub fn into_transaction(
        self,
        shared: &DatabaseState,
        exporter_head: Version,
        mut staged: StagedTransaction,
    ) -> Result<Transaction, EngineError> {
        let (account, session) = (&shared.task_context.memory_account, self.session);
        let create_error = |problem| {
            create_transfer_error(format!("the transaction of session {session} {problem}"))
        };
        if !self.channel_actions.is_consistent() {
            return Err(create_error("has a wrong size for its notifications"));
        }
        staged.apply_delta(self.delta, account)?;
        let snapshot = (self
            .snapshot
            .map(|version| open_snapshot(shared, version, exporter_head)))
        .transpose()?;
        let mut page_writes = None;
        if let Some((changes, stamps)) = self.page_writes {
            let head_lsn = shared.store.get_head().lsn;
            let was_bypassed = !shared.get_sequences().mark_pages.is_empty();
            (snapshot
                .as_ref()
                .filter(|it| it.get_version().lsn == head_lsn || was_bypassed))
            .ok_or_else(|| create_error("has private pages of an earlier version"))?
            .replace_private_pages(staged.pages.into_pages(&stamps)?);
            let guard = shared
                .get_locks()
                .write_lock
                .try_acquire(session)
                .inspect(|it| it.allow_bypass());
            page_writes = Some(PageWrites {
                changes,
                _write_guard: guard.ok_or_else(|| create_error("cannot get the write lock"))?,
            });
        }
        let mut portals = Vec::new();
        for image in self.portals {
            let rows = staged.portal_rows.remove(&image.id).unwrap_or_default();
            let offset = (rows.len().checked_sub(image.row_size))
                .filter(|offset| has_whole_messages(&rows[*offset..]))
                .ok_or_else(|| create_error("lacks a portal's rows"))?;
            let open_query = |(mut definition, version): (QueryDefinition, Option<Version>)| {
                let snapshot = match version {
                    Some(version) => open_snapshot(shared, version, exporter_head)?,
                    None => snapshot
                        .clone()
                        .ok_or_else(|| create_error("lacks a portal's snapshot"))?,
                };
                let create_state = match std::mem::take(&mut definition.is_declared) {
                    true => CursorState::DeclaredQuery,
                    false => CursorState::Streaming,
                };
                Ok::<_, EngineError>(create_state(PortalQuery::new(definition, snapshot)))
            };
            let state = image.query.map(open_query).transpose()?.unwrap_or_default();
            portals.push(Portal {
                id: image.id,
                settings_checksum: image.settings_checksum,
                awaits_declaring_close: state.is_declared() && !image.is_declaration_complete,
                state,
                ..Portal::with_rows(rows.slice(offset..), image.change_count)
            });
        }
        let mut page_positions = self.savepoints.iter().flat_map(|it| it.page_position);
        if !page_positions.all(|position| {
            snapshot
                .as_ref()
                .is_some_and(|it| it.get_private_pages().has_position(position))
        }) {
            return Err(create_error("has a savepoint past the end of its undo log"));
        }
        let read_tables = match self.read_tables {
            None if self.isolation == IsolationLevel::ReadCommitted => TableReads::create_unknown(
                &shared.get_locks().table_changes,
                exporter_head.lsn,
                staged.read_set.iter().map(|read| read.tree),
            ),
            read_tables => read_tables.unwrap_or_default(),
        };
        let open_scans = |(mut scans, version): (SkippingScans, Version)| {
            let locks = shared.get_locks();
            scans.update_valid_lsns(&locks.commits.borrow(), shared.store.get_head().lsn);
            Ok::<_, EngineError>(Box::new(SkippingState {
                scans,
                snapshot: open_snapshot(shared, version, exporter_head)?,
                // The previous writer has recorded the earlier reads.
                _recording_guard: locks.read_recorder.start_recording(Lsn::ZERO),
            }))
        };
        let mut transaction = Transaction {
            read_tables,
            skipping_scans: self.skipping_scans.map(open_scans).transpose()?,
            is_read_only: self.is_read_only,
            step_count: self.step_count,
            portals,
            snapshot,
            key_reuse_index: self.key_reuse_index,
            buffer: staged.buffer,
            read_set: staged.read_set,
            check_reads: self.check_reads,
            deferred_checks: self.deferred_checks,
            channel_actions: self.channel_actions,
            page_writes,
            savepoints: self.savepoints,
            ..Transaction::new(self.id, self.isolation, self.mode)
        };
        transaction.reserve_memory(account);
        Ok(transaction)
    }
}

/// Each message has a type byte, and then a length that includes itself.
fn has_whole_messages(mut rows: &[u8]) -> bool {
    while let Some(&[_, ref length @ ..]) = rows.first_chunk::<5>()
        && let Some(rest) = rows.get(1 + u32::from_be_bytes(*length) as usize..)
    {
        rows = rest;
    }
    rows.is_empty()
}

/// A writer that has seen no change of the contents or the schema knows them by the LSN at which it
/// started. So a version that was current on the exporter must get this writer's LSNs to stay current.
fn open_snapshot(
    shared: &DatabaseState,
    mut version: Version,
    exporter_head: Version,
) -> Result<Rc<Snapshot>, EngineError> {
    let head = shared.store.get_head();
    if version.lsn > exporter_head.lsn {
        let (lsn, head_lsn) = (version.lsn, exporter_head.lsn);
        return Err(create_transfer_error(format!(
            "a snapshot at LSN {lsn} is past the head at LSN {head_lsn}"
        )));
    }
    let has_later_commit = shared
        .get_locks()
        .commits
        .borrow()
        .count_keys_since(version.lsn)
        > 0;
    if !has_later_commit
        && exporter_head.content_lsn <= version.lsn
        && head.content_lsn <= exporter_head.lsn
    {
        version = head;
    } else if version.schema_lsn == exporter_head.schema_lsn && head.schema_lsn <= exporter_head.lsn
    {
        version.schema_lsn = head.schema_lsn;
    }
    Ok(Snapshot::open(&shared.store, version))
}

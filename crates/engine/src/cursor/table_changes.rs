//! Keeps a cursor from returning rows that show a change of its tables since its `DECLARE`.
//!
//! Most cursors read a snapshot and a prefix of the write buffer. These checks are for those that cannot.

use std::collections::BTreeSet;
use std::rc::Rc;

use tenure_pages::Snapshot;
use tenure_protocol::statement::CursorId;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::routines::create_unsupported_error;
use tenure_transaction::{Key, KeyRange, ReadSet, TreeId};

use crate::sqlite::VIEW_AND_TRIGGER_TREE;
use crate::statement::scope::TransactionScope;
use crate::transaction::{Continuation, CursorState, Portal, PostponedStart};

/// In the transaction's log of page rows, its keys are the cursors whose tables have been written. A rollback to a
/// savepoint thus removes them. No database has this many pages.
const CURSOR_TREE: TreeId = TreeId(u32::MAX - 1);

pub fn create_cursor_entry(id: CursorId) -> (TreeId, Option<Key>) {
    (CURSOR_TREE, Some(id.0.to_be_bytes()[..].into()))
}

pub fn has_postponed_start(portal: &Portal) -> bool {
    matches!(portal.state, CursorState::Declared(Continuation::Start(_)))
}

/// Follows a statement that has written the pages of `written_trees`, and the buffer from `buffer_start` on.
pub fn record_table_writes(
    scope: &mut TransactionScope<'_>,
    buffer_start: usize,
    written_trees: &BTreeSet<TreeId>,
) {
    let transaction = &mut *scope.transaction;
    for portal in transaction
        .portals
        .iter()
        .filter(|it| has_postponed_start(it))
    {
        let mut trees = (transaction.buffer.get_writes()[buffer_start..]
            .iter()
            .map(|it| it.tree))
        .chain(written_trees.iter().copied());
        // Without the names of its temp tables, any write may be to one.
        if (portal.tables.as_ref())
            .is_none_or(|tables| trees.any(|tree| tables.may_read_tree(tree)))
        {
            transaction.page_rows.push(create_cursor_entry(portal.id));
        }
    }
}

/// Fails if a schema change, which has written the pages of `written_trees`, has dropped, emptied or rewritten a table of
/// a declared cursor.
pub fn check_cursor_tables(
    scope: &TransactionScope<'_>,
    written_trees: &BTreeSet<TreeId>,
) -> Result<(), SqlError> {
    let tables = scope.transaction.portals.iter().flat_map(|it| &it.tables);
    if !(tables.flat_map(|it| &it.user_tables)).any(|tree| written_trees.contains(tree)) {
        return Ok(());
    }
    let message = "cannot drop, truncate or rewrite a table because it is being used by active queries in this session";
    Err(SqlError::new(SqlState::OBJECT_IN_USE, message).with_hint("Close the cursor first."))
}

/// Precedes the first fetch of the cursor `id`. Fails if its transaction has written its tables since `start`.
pub fn check_own_writes(
    scope: &TransactionScope<'_>,
    id: CursorId,
    start: &PostponedStart,
) -> Result<(), SqlError> {
    if !(scope.transaction.page_rows)
        .has_write(&create_cursor_entry(id), start.position.page_row_position)
    {
        return Ok(());
    }
    Err(create_unsupported_error(
        "the first fetch from a cursor that could not start at its DECLARE, after a function has written its tables,",
        "Fetch its first row before that function runs.",
    ))
}

/// Returns the snapshot of `start`, if the first fetch can run at it.
///
/// Its routines must still see the head. If that has changed the query's tables, the attempt fails as stale once they use a table.
pub fn find_declared_snapshot(
    scope: &TransactionScope<'_>,
    start: &PostponedStart,
) -> Option<Rc<Snapshot>> {
    let (snapshot, head) = (
        start.snapshot.clone()?,
        scope.context.shared.store.get_head(),
    );
    let is_usable = !start.needs_newest_rows
        && snapshot.get_version().schema_lsn == head.schema_lsn
        && scope.transaction.buffer.len() == start.position.buffer_length
        && scope.transaction.page_writes.is_none()
        && !(scope.connection.as_ref()).is_some_and(|it| it.has_private_state());
    is_usable.then(|| {
        (scope.context.task.environment.nested.borrow_mut()).required_lsn = head.content_lsn;
        snapshot
    })
}

/// Returns whether the first fetch runs at a newer snapshot than that of `start`, and so needs [`check_later_commits`].
pub fn has_newer_snapshot(scope: &mut TransactionScope<'_>, start: &PostponedStart) -> bool {
    (start.snapshot.as_ref())
        .is_some_and(|it| it.get_version().lsn < scope.get_snapshot().get_version().content_lsn)
}

/// Fails if a commit since `start` has changed what the query reads. `reads` are those of its statement and of its routines that are not volatile,
/// or `None` if they are unknown.
pub fn check_later_commits(
    scope: &TransactionScope<'_>,
    start: &PostponedStart,
    reads: Option<&ReadSet>,
) -> Result<(), SqlError> {
    let (Some(snapshot), tables) = (&start.snapshot, start.tables.as_deref()) else {
        return Ok(());
    };
    let mut query_reads = ReadSet::default();
    if tables.is_none_or(|it| !it.table_use.nested_names.is_empty()) {
        query_reads.add_range(VIEW_AND_TRIGGER_TREE, KeyRange::all());
    }
    let known_trees = tables
        .filter(|it| !it.has_reading_call)
        .and_then(|it| it.trees.as_ref());
    match (reads, known_trees) {
        (Some(reads), _) => reads
            .iter()
            .for_each(|read| query_reads.add_read(read.clone())),
        (None, Some(trees)) => trees
            .iter()
            .for_each(|tree| query_reads.add_range(*tree, KeyRange::all())),
        (None, None) => return Err(create_declaration_conflict_error()),
    }
    match (scope.context.get_locks().commits.borrow())
        .has_changed(&query_reads, snapshot.get_version().lsn)
    {
        true => Err(create_declaration_conflict_error()),
        false => Ok(()),
    }
}

fn create_declaration_conflict_error() -> SqlError {
    let message = "could not serialize access: another transaction has changed the cursor's rows between its DECLARE and its first fetch";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_hint("Retry the transaction, or move the volatile call to the select list.")
}

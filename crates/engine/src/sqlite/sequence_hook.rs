//! Connects SQLite's inserts to [`crate::sequences`]. `patches/210-generated-ids.patch` has the calls.

use std::ffi::{CStr, c_char, c_int};

use tenure_protocol::SessionId;
use tenure_runtime::coroutine::{record_work, report_failure};
use tenure_sql::schema::Namespace;
use tenure_transaction::{Key, LockMode, LockRequest, TreeId};

use crate::sequences::{SequenceRow, StatementSequences, find_free_rowid};
use crate::task::{IdDemand, IdSupply, PreparedIds, Task, with_current_task};

/// The cost of one id and of SQLite's search for it, in the unit of [`record_work`].
const ID_COST: usize = 256;

/// Calls `function` unless SQLite must act by itself: outside a client's write, in a redefinition, and in `VACUUM`.
fn with_statement<T>(
    database_index: c_int,
    function: impl FnOnce(&Task, &mut StatementSequences, Namespace) -> T,
) -> Option<T> {
    let namespace =
        *[Namespace::Main, Namespace::Temp].get(usize::try_from(database_index).ok()?)?;
    with_current_task(|task| {
        let mut statement = task.environment.sequences.borrow_mut();
        let statement =
            (statement.as_mut()).filter(|it| !it.redefined_namespaces.contains(&namespace))?;
        Some(function(task, statement, namespace))
    })?
}

/// Returns `None` unless the statement runs on an executor, where it has only the main database.
fn with_id_supply<T>(function: impl FnOnce(&Task, &mut IdSupply) -> T) -> Option<T> {
    with_current_task(|task| {
        Some(function(
            task,
            task.environment.id_supply.borrow_mut().as_mut()?,
        ))
    })?
}

/// Takes the ids of a statement that will run on an executor. Returns `None` if only its run could tell them.
pub fn prepare_ids(task: &Task, demand: &IdDemand) -> Option<PreparedIds> {
    let (tree, namespace) = (demand.table, Namespace::Main);
    let mut statement = task.environment.sequences.borrow_mut();
    let statement =
        (statement.as_mut()).filter(|it| !is_table_outdated(task, it, namespace, tree))?;
    let is_taken = create_rowid_probe(task, statement, namespace, tree);
    let (mut ids, mut follows_taken_rowid) = (Vec::with_capacity(demand.count), false);
    if let Some(table) = &demand.counter {
        let sequences = &mut task.context.sequences.borrow_mut();
        let row = SequenceRow {
            namespace,
            table,
            stored_value: 0,
        };
        statement.has_counter(sequences, row).then_some(())?;
        for _ in 0..demand.count {
            ids.push(statement.take_value(sequences, row, (0, i64::MAX), &is_taken)?);
        }
    } else {
        let mut rowid = *task.context.last_rowids.borrow().get(&tree)?;
        for _ in 0..demand.count {
            rowid = find_free_rowid(rowid.checked_add(1)?, &is_taken);
            reserve_rowid(task, statement.session, tree, rowid);
            ids.push(rowid);
        }
        follows_taken_rowid = is_taken(ids.first()?.checked_sub(1)?);
    }
    Some(PreparedIds {
        table: tree,
        ids,
        follows_taken_rowid,
    })
}

/// Follows the choice of `rowid` in a table of the main database without a sequence.
fn reserve_rowid(task: &Task, session: SessionId, tree: TreeId, rowid: i64) {
    let locks = &task.context.locks;
    task.context.last_rowids.borrow_mut().insert(tree, rowid);
    // Otherwise a yield before the write would let another statement choose the same rowid.
    if task.usage.can_yield && !locks.holds_database_lock(session, true) {
        let request = LockRequest::for_key(tree, tree, Key::from_rowid(rowid), LockMode::Write);
        locks.try_acquire(session, &request);
    }
}

/// Returns whether the table has been rewritten since the snapshot. The insert is then about to be undone, and
/// must not move a sequence by the old rows.
fn is_table_outdated(
    task: &Task,
    statement: &StatementSequences,
    namespace: Namespace,
    tree: TreeId,
) -> bool {
    namespace == Namespace::Main
        && (task.context.locks.commits.borrow()).has_tree_changed(tree, statement.snapshot_lsn)
}

fn has_serial_key(task: &Task, namespace: Namespace, table: &str) -> bool {
    (task.environment.handle.borrow().upgrade())
        .is_some_and(|it| it.has_serial_key(namespace, table))
}

/// Returns a function that tells whether the insert of a rowid into `tree` would wait or be stale.
fn create_rowid_probe<'a>(
    task: &'a Task,
    statement: &StatementSequences,
    namespace: Namespace,
    tree: TreeId,
) -> impl Fn(i64) -> bool + use<'a> {
    let (locks, session, lsn) = (
        &task.context.locks,
        statement.session,
        statement.snapshot_lsn,
    );
    move |rowid| {
        let (key, mode) = (Key::from_rowid(rowid), LockMode::Write);
        namespace == Namespace::Main
            && (locks.commits.borrow().is_stale(tree, &key, mode, lsn)
                || !locks.is_available(session, &LockRequest::for_key(tree, tree, key, mode)))
    }
}

/// Returns the rowid to use instead of SQLite's `next_rowid`, in a table without a sequence.
#[unsafe(no_mangle)]
extern "C" fn tenure_choose_rowid(database_index: c_int, root_page: u32, next_rowid: i64) -> i64 {
    let tree = TreeId(root_page);
    let rowid = with_statement(database_index, |task, statement, namespace| {
        let rowid = find_free_rowid(
            next_rowid,
            create_rowid_probe(task, statement, namespace, tree),
        );
        if namespace == Namespace::Main {
            reserve_rowid(task, statement.session, tree, rowid);
        }
        rowid
    });
    (rowid.or_else(|| with_id_supply(|_, it| it.take_rowid(tree, next_rowid))))
        .unwrap_or(next_rowid)
}

/// Returns whether SQLite need not read the row of `table` in `sqlite_sequence`, and can pass 0 as its value.
///
/// # Safety
///
/// `table` must be a C string.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_has_counter(database_index: c_int, table: *const c_char) -> c_int {
    let table = &*unsafe { CStr::from_ptr(table) }.to_string_lossy();
    let has_counter = with_statement(database_index, |task, statement, namespace| {
        let row = SequenceRow {
            namespace,
            table,
            stored_value: 0,
        };
        namespace == Namespace::Main
            && statement.has_counter(&mut task.context.sequences.borrow_mut(), row)
    });
    // The writer's thread prepares ids only from a counter.
    (has_counter.or_else(|| with_id_supply(|_, _| true)) == Some(true)).into()
}

/// Returns the next id of a table with a sequence, 0 if SQLite must generate it, or -1 for a failure.
/// `is_repeated` is set if a row has the previous result.
///
/// # Safety
///
/// `table` must be a C string.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_generate_id(
    database_index: c_int,
    root_page: u32,
    table: *const c_char,
    stored_value: i64,
    largest_id: i64,
    is_repeated: c_int,
) -> i64 {
    if let Err(error) = record_work(ID_COST) {
        report_failure(error);
        return -1;
    }
    let (tree, table) = (
        TreeId(root_page),
        &*unsafe { CStr::from_ptr(table) }.to_string_lossy(),
    );
    let id = with_statement(database_index, |task, statement, namespace| {
        if is_table_outdated(task, statement, namespace, tree) {
            return largest_id.max(0).checked_add(1);
        }
        let is_taken = create_rowid_probe(task, statement, namespace, tree);
        let (row, sequences) = (
            SequenceRow {
                namespace,
                table,
                stored_value,
            },
            &mut task.context.sequences.borrow_mut(),
        );
        // A serial key ignores the stored ids until it meets one, where PostgreSQL would fail.
        let ignores_rows =
            is_repeated == 0 && largest_id > 0 && has_serial_key(task, namespace, table);
        let largest_id = if ignores_rows { 0 } else { largest_id };
        statement.take_value(sequences, row, (largest_id, i64::MAX), is_taken)
    });
    let take_prepared_id = |task: &Task, supply: &mut IdSupply| {
        let ignores_rows = is_repeated == 0 && has_serial_key(task, Namespace::Main, table);
        (supply.take_value(tree, table, (!ignores_rows).then_some(largest_id)))
            .or(largest_id.max(0).checked_add(1))
    };
    (id.or_else(|| with_id_supply(take_prepared_id))).map_or(0, |id| id.unwrap_or(-1))
}

/// Reports the `id` of a row that has passed its constraints. Returns whether SQLite must store it in
/// `sqlite_sequence`. A temp table has no mark, and its row is kept exact so that a schema change need not write it.
/// A running schema change would take that write for a restart.
///
/// # Safety
///
/// `table` must be a C string.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_record_id(
    database_index: c_int,
    root_page: u32,
    table: *const c_char,
    stored_value: i64,
    id: i64,
) -> c_int {
    let table = &*unsafe { CStr::from_ptr(table) }.to_string_lossy();
    let is_stored = with_statement(database_index, |task, statement, namespace| {
        let row = SequenceRow {
            namespace,
            table,
            stored_value,
        };
        if !has_serial_key(task, namespace, table)
            && !is_table_outdated(task, statement, namespace, TreeId(root_page))
        {
            statement.record_id(&mut task.context.sequences.borrow_mut(), row, id);
        }
        namespace == Namespace::Temp && statement.recorded_tables.strong_count() == 0
    });
    let check_id = |task: &Task, supply: &mut IdSupply| {
        if !has_serial_key(task, Namespace::Main, table) {
            supply.check_inserted_id(TreeId(root_page), id);
        }
        false
    };
    (is_stored.or_else(|| with_id_supply(check_id)) != Some(false)).into()
}

//! The SQL functions to which `tenure_sql` translates locking clauses, and others that take the key of a row.

use std::rc::Rc;

use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::ValueRef;
use tenure_protocol::SqlError;
use tenure_sql::routines::EARLIER_CHANGE_FUNCTION;
use tenure_sql::schema::Namespace;
use tenure_sql::{
    ClauseTable, IS_RECHECKED_FUNCTION, LOCK_ROWS_FUNCTION, LockingClause, RECHECK_VALUE_FUNCTION,
    RowLock, START_CLAIM_FUNCTION, Value,
};
use tenure_transaction::{Key, KeyValue, RecordFields, RowLocation, TreeSchema, encode_field};

use super::claims::{count_claimed_row, start_claim};
use super::cte_write_conflicts::{create_row_key, find_earlier_change};
use super::hook::TreeHook;
use crate::row_state::clause_state::{ClauseState, LockedRow};
use crate::sqlite::Handle;
use crate::sqlite::allocator::load_arguments;
use crate::sqlite::functions::{convert_result, convert_value, encode_error};
use crate::task::with_current_task;

/// One table's part of a row that a locking clause is about to return.
pub struct ClauseRow<'a> {
    pub table_name: &'a str,
    pub tree: Rc<TreeSchema>,
    pub key: Key,
    pub lock: RowLock,
    /// The clause has a recheck query.
    pub can_recheck: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClauseOutcome {
    Locked,
    /// It is locked, and must be rechecked at a newer snapshot.
    Changed,
    Skipped,
}

#[derive(Clone, Copy)]
struct HookPointer(*const TreeHook);

// SAFETY: the connection that owns the function is not `Send`.
unsafe impl Send for HookPointer {}

impl HookPointer {
    fn get_hook(&self) -> &TreeHook {
        // SAFETY: by the contract of `register_lock_functions`.
        unsafe { &*self.0 }
    }
}

/// # Safety
///
/// `hook` must outlive every statement of `connection`, which must stay on this thread.
pub unsafe fn register_lock_functions(
    connection: &Connection,
    hook: &TreeHook,
) -> rusqlite::Result<()> {
    let (flags, hook) = (
        FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY,
        HookPointer(hook),
    );
    connection.create_scalar_function(LOCK_ROWS_FUNCTION, -1, flags, move |context| {
        load_arguments(context)?;
        let (hook, clause_index) = (hook.get_hook(), context.get::<u32>(0)? as usize);
        let is_passed = decide_row(hook, clause_index, context).map_err(encode_error)?;
        if is_passed {
            record_locked_rows(hook, clause_index, context).map_err(encode_error)?;
            count_claimed_row(hook, clause_index, context);
        }
        Ok(is_passed)
    })?;
    connection.create_scalar_function(START_CLAIM_FUNCTION, 2, flags, move |context| {
        start_claim(
            hook.get_hook(),
            context.get::<u32>(0)? as usize,
            context.get(1).ok(),
        );
        Ok(0)
    })?;
    connection.create_scalar_function(EARLIER_CHANGE_FUNCTION, -1, flags, move |context| {
        load_arguments(context)?;
        if context.len() < 3 {
            return Err(rusqlite::Error::InvalidParameterCount(context.len(), 3));
        }
        let namespace = match context.get::<i64>(0)? {
            0 => Namespace::Main,
            _ => Namespace::Temp,
        };
        let table = (namespace, context.get_raw(1).as_str()?);
        let change = find_earlier_change(hook.get_hook(), table, context).map_err(encode_error)?;
        Ok(change as i64)
    })?;
    connection.create_scalar_function(IS_RECHECKED_FUNCTION, 0, flags, |_| {
        Ok(with_clause_state(|state| {
            state.get_recheck_values().is_some()
        }))
    })?;
    connection.create_scalar_function(RECHECK_VALUE_FUNCTION, 1, flags, |context| {
        let index = context.get::<u32>(0)? as usize;
        let value = with_clause_state(|state| state.get_recheck_values()?.get(index).cloned());
        Ok(value.flatten().map(convert_result))
    })
}

pub(super) fn with_clause_state<T>(function: impl FnOnce(&mut ClauseState) -> T) -> Option<T> {
    with_current_task(|task| {
        task.environment
            .inputs
            .borrow_mut()
            .clause_state
            .as_deref_mut()
            .map(function)
    })
    .flatten()
}

/// Returns whether the row passes. A statement of a schema change has no clause state, and needs no lock.
fn decide_row(
    hook: &TreeHook,
    clause_index: usize,
    context: &Context<'_>,
) -> Result<bool, SqlError> {
    let clauses = match with_clause_state(|state| (state.start_row(), state.clauses.clone())) {
        Some((None, clauses)) if clause_index < clauses.len() => clauses,
        Some((Some(decision), _)) => return Ok(decision),
        _ => return Ok(true),
    };
    let keys = Vec::from_iter((1..context.len()).map(|index| context.get_raw(index)));
    let outcome = lock_rows(hook, &clauses[clause_index], &keys)?;
    match outcome {
        ClauseOutcome::Locked => None,
        ClauseOutcome::Skipped => with_clause_state(ClauseState::skip_row),
        ClauseOutcome::Changed => {
            let keys = list_current_keys(hook, &clauses[clause_index], &keys)?;
            with_clause_state(|state| state.mark_row_changed(keys))
        }
    };
    Ok(outcome != ClauseOutcome::Skipped)
}

/// Extends [`ClauseState::locked_rows`], also for a decision of an earlier run.
fn record_locked_rows(
    hook: &TreeHook,
    clause_index: usize,
    context: &Context<'_>,
) -> Result<(), SqlError> {
    let Some(Some((clauses, is_rechecked))) = with_clause_state(|state| {
        (state.locked_rows.is_some() && clause_index < state.clauses.len())
            .then(|| (state.clauses.clone(), state.get_recheck_values().is_some()))
    }) else {
        return Ok(());
    };
    let mut arguments = (1..context.len()).map(|index| context.get_raw(index));
    for (table_index, table) in clauses[clause_index].tables.iter().enumerate() {
        let values = Vec::from_iter(arguments.by_ref().take(table.key_count));
        if table.is_temp
            && clause_index == 0
            && !values.contains(&ValueRef::Null)
            && let Some(tree) = hook.find_temp_tree(&table.name)
        {
            let key = create_row_key(values.into_iter())?;
            with_clause_state(|state| {
                state
                    .temp_keys
                    .push((state.result_locks.len(), table_index, (tree, key)))
            });
        } else if let Some(lock) = table.lock.filter(|_| !values.contains(&ValueRef::Null))
            && let Some(tree) = hook.find_table_tree(&table.name)
        {
            let schema = hook.get_tree_schema(tree)?;
            let mut key = encode_key(&schema, &values);
            if is_rechecked
                && let Some(RowLocation::Moved { key: new_key, .. }) =
                    hook.with_access(|it| it.locate_row(&schema, &key))
            {
                key = new_key;
            }
            let row = LockedRow {
                table: tree,
                table_index,
                key,
                lock,
            };
            with_clause_state(|state| state.locked_rows.get_or_insert_default().push(row));
        }
    }
    Ok(())
}

fn lock_rows(
    hook: &TreeHook,
    clause: &LockingClause,
    mut keys: &[ValueRef<'_>],
) -> Result<ClauseOutcome, SqlError> {
    let mut outcome = ClauseOutcome::Locked;
    for ClauseTable {
        name,
        key_count,
        lock,
        ..
    } in &clause.tables
    {
        let values = keys
            .split_off(..*key_count)
            .filter(|values| !values.contains(&ValueRef::Null));
        if outcome != ClauseOutcome::Skipped
            && let (Some(values), Some(lock)) = (values, *lock)
            && let Some(tree) = hook.find_table_tree(name)
        {
            let tree = hook.get_tree_schema(tree)?;
            let (key, can_recheck) = (encode_key(&tree, values), clause.recheck_query.is_some());
            let row = ClauseRow {
                table_name: name,
                tree,
                key,
                lock,
                can_recheck,
            };
            let table_outcome = hook
                .with_access(|access| access.lock_clause_row(row))
                .transpose()?;
            outcome = outcome.max(table_outcome.unwrap_or(outcome));
        }
    }
    Ok(outcome)
}

impl Handle {
    /// Locks `row`, which has passed `clause` under [`ClauseState::defers_locks`]. Returns false if it is skipped.
    pub fn lock_deferred_row(
        &self,
        clause: &LockingClause,
        row: &LockedRow,
    ) -> Result<bool, SqlError> {
        let hook = self.get_tree_hook();
        let row = ClauseRow {
            table_name: &clause.tables[row.table_index].name,
            tree: hook.get_tree_schema(row.table)?,
            key: row.key.clone(),
            lock: row.lock,
            can_recheck: false,
        };
        let outcome = hook.with_access(|it| it.lock_clause_row(row)).transpose()?;
        Ok(outcome != Some(ClauseOutcome::Skipped))
    }
}

/// Returns `keys`, with the new key of each row that a commit after the snapshot has moved.
fn list_current_keys(
    hook: &TreeHook,
    clause: &LockingClause,
    mut keys: &[ValueRef<'_>],
) -> Result<Vec<Value<'static>>, SqlError> {
    let mut current_keys = Vec::new();
    for table in &clause.tables {
        let values = keys.split_off(..table.key_count).unwrap_or_default();
        let mut location = None;
        if let Some(tree) = hook.find_table_tree(&table.name).filter(|_| !table.is_temp) {
            let tree = hook.get_tree_schema(tree)?;
            location = hook.with_access(|it| it.locate_row(&tree, &encode_key(&tree, values)));
        }
        let values = match &location {
            Some(RowLocation::Moved { key_record, .. }) => {
                RecordFields::new(key_record).map(convert_field).collect()
            }
            _ => values.to_vec(),
        };
        for value in values {
            current_keys.push(convert_value(value)?.into_owned());
        }
    }
    Ok(current_keys)
}

fn convert_field(field: KeyValue<'_>) -> ValueRef<'_> {
    match field {
        KeyValue::Null => ValueRef::Null,
        KeyValue::Integer(integer) => ValueRef::Integer(integer),
        KeyValue::Real(real) => ValueRef::Real(real),
        KeyValue::Text(text) => ValueRef::Text(text),
        KeyValue::Blob(blob) => ValueRef::Blob(blob),
    }
}

pub(super) fn convert_key_value(value: ValueRef<'_>) -> KeyValue<'_> {
    match value {
        ValueRef::Null => KeyValue::Null,
        ValueRef::Integer(integer) => KeyValue::Integer(integer),
        ValueRef::Real(real) => KeyValue::Real(real),
        ValueRef::Text(text) => KeyValue::Text(text),
        ValueRef::Blob(blob) => KeyValue::Blob(blob),
    }
}

fn encode_key(tree: &TreeSchema, values: &[ValueRef<'_>]) -> Key {
    if let (&[ValueRef::Integer(rowid)], true) = (values, tree.has_rowid_keys()) {
        return Key::from_rowid(rowid);
    }
    let mut key = Vec::new();
    for (value, format) in values.iter().zip(&tree.key_fields) {
        encode_field(&mut key, convert_key_value(*value), *format);
    }
    key[..].into()
}

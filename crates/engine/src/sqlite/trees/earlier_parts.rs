//! Implements [`tenure_sql::procedural::EARLIER_CHANGE_FUNCTION`], from the positions of a statement's writes in the transaction's buffer.

use std::ops::Range;

use rusqlite::functions::Context;
use tenure_protocol::SqlError;
use tenure_sql::procedural::{EarlierChange, create_unsupported_error};
use tenure_sql::schema::Namespace;

use super::hook::TreeHook;
use super::lock_functions::encode_key;
use crate::sqlite::Handle;

/// What the finished parts of a statement with writes inside `WITH` have written.
#[derive(Default)]
pub(super) struct EarlierParts {
    /// Their positions in the buffer, or `None` if the transaction writes pages.
    writes: Option<Range<usize>>,
    /// The positions of the writes of functions and triggers, in ascending order.
    routine_writes: Vec<Range<usize>>,
    tables: Vec<(Namespace, String)>,
}

impl Handle {
    /// Runs the parts of one statement. [`Self::start_statement_part`] must precede each.
    pub fn track_statement_parts<T>(&self, run_parts: impl FnOnce() -> T) -> T {
        let slot = &self.get_tree_hook().earlier_parts;
        slot.replace(Some(Box::new(EarlierParts {
            writes: self.find_buffer_length().map(|length| length..length),
            ..EarlierParts::default()
        })));
        let output = run_parts();
        slot.take();
        output
    }

    /// `previous_table` is the target of the part before this one.
    pub fn start_statement_part(&self, previous_table: Option<(Namespace, String)>) {
        if let Some(parts) = &mut *self.get_tree_hook().earlier_parts.borrow_mut() {
            parts.tables.extend(previous_table);
            if let (Some(writes), Some(length)) = (&mut parts.writes, self.find_buffer_length()) {
                writes.end = length;
            }
        }
    }

    /// Runs a function or trigger, whose statements are no parts of the running one.
    pub fn track_routine_writes<T>(&self, run_routine: impl FnOnce() -> T) -> T {
        let slot = &self.get_tree_hook().earlier_parts;
        let Some(mut parts) = slot.take() else {
            return run_routine();
        };
        let start = self.find_buffer_length().unwrap_or(0);
        let output = run_routine();
        let writes = start..self.find_buffer_length().unwrap_or(0);
        (parts.routine_writes).extend(Some(writes).filter(|it| !it.is_empty()));
        slot.replace(Some(parts));
        output
    }
}

/// The arguments of `context` after the first two are the key of a row of `table`.
pub(super) fn find_earlier_change(
    hook: &TreeHook,
    (namespace, table): (Namespace, &str),
    context: &Context<'_>,
) -> Result<EarlierChange, SqlError> {
    let Some(parts) = &*hook.earlier_parts.borrow() else {
        return Ok(EarlierChange::None);
    };
    let Some(writes) = (parts.writes.as_ref()).filter(|_| namespace == Namespace::Main) else {
        return match (parts.tables.iter()).any(|it| (it.0, &*it.1) == (namespace, table)) {
            true => Err(create_unsupported_error(
                &format!(
                    "updating a row of \"{table}\" after another part of the statement has written to that table, \
                     if it is a temp table or the transaction is exclusive,"
                ),
                "Use separate statements.",
            )),
            false => Ok(EarlierChange::None),
        };
    };
    let Some(tree) = (!writes.is_empty())
        .then(|| hook.find_table_tree(table))
        .flatten()
    else {
        return Ok(EarlierChange::None);
    };
    let values = Vec::from_iter((2..context.len()).map(|index| context.get_raw(index)));
    let key = encode_key(&*hook.get_tree_schema(tree)?, &values);
    let position = hook.with_access(|access| {
        let buffer = access.get_buffer().borrow();
        buffer.view_tree(tree, writes.end).find_write_position(&key)
    });
    let Some(position) = position.flatten().filter(|it| writes.contains(it)) else {
        return Ok(EarlierChange::None);
    };
    let index = parts
        .routine_writes
        .partition_point(|it| it.end <= position);
    Ok(match parts.routine_writes.get(index) {
        Some(range) if range.contains(&position) => EarlierChange::ByRoutine,
        _ => EarlierChange::ByPart,
    })
}

//! Implements the functions of [`tenure_sql::sequence_calls`].

use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::{Null, ValueRef};
use rusqlite::{Connection, Error};
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::task::create_stop_error;
use tenure_sql::schema::Namespace;
use tenure_sql::sequence_calls::{
    BUFFER_ROWS_FUNCTION, COUNTER_NAME_PREFIX, CURRENT_VALUE_FUNCTION, DEFAULT_VALUE_FUNCTION,
    DEFER_ID_FUNCTION, NEXT_VALUE_FUNCTION, SET_VALUE_FUNCTION, SequenceTarget,
};

use super::encode_error;
use crate::sequences::{SequenceRow, Sequences, StatementSequences};
use crate::sqlite::allocator::load_arguments;
use crate::sqlite::sequence_table::read_sequence_tables;
use crate::task::{Task, with_current_task};

type Function = fn(&Context<'_>, &SequenceTarget, SequenceRow<'_>) -> rusqlite::Result<i64>;

pub fn register_sequence_functions(connection: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY;
    for (name, argument_count, function) in [
        (NEXT_VALUE_FUNCTION, 1, take_next_value as Function),
        (DEFAULT_VALUE_FUNCTION, 1, take_next_value),
        (SET_VALUE_FUNCTION, 3, set_value),
        (CURRENT_VALUE_FUNCTION, 1, |_, target, row| {
            find_current_value(
                Some(row),
                &format!("currval of sequence \"{}\"", target.name),
            )
        }),
    ] {
        let flags = match name {
            DEFAULT_VALUE_FUNCTION => FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS,
            _ => flags,
        };
        connection.create_scalar_function(name, argument_count, flags, move |context| {
            load_arguments(context)?;
            if (0..context.len()).any(|index| context.get_raw(index) == ValueRef::Null) {
                return Ok(None);
            }
            record_call(name)?;
            let target = SequenceTarget::decode_argument(context.get_raw(0).as_bytes()?)
                .map_err(encode_error)?;
            match target.largest_id {
                Some(id) => confirm_value(context, &target, id),
                None => function(context, &target, find_row(context, &target)?),
            }
            .map(Some)
        })?;
    }
    connection.create_scalar_function(DEFER_ID_FUNCTION, 1, flags, |context| {
        load_arguments(context)?;
        let table = context.get_raw(0).as_str()?;
        with_sequences(|statement, _| statement.read_order.defer_id(table)).map(|()| Null)
    })?;
    connection.create_scalar_function(BUFFER_ROWS_FUNCTION, 1, flags, |context| {
        if context.get::<i64>(0)? > 1 {
            with_sequences(|statement, _| statement.read_order.record_buffered_rows())?;
        }
        Ok(true)
    })?;
    connection.create_scalar_function(CURRENT_VALUE_FUNCTION, 0, flags, |_| {
        find_current_value(None, "lastval")
    })
}

/// Lets a cursor find the calls that it makes ahead of their fetch.
fn record_call(name: &str) -> rusqlite::Result<()> {
    let result = with_current_task(|task| {
        let mut record = task.environment.nested.borrow_mut();
        record.next_value_count += u64::from(name == NEXT_VALUE_FUNCTION);
        match name {
            SET_VALUE_FUNCTION => record.record_assignment(),
            _ => Ok(()),
        }
    });
    result.unwrap_or(Ok(())).map_err(encode_error)
}

fn create_error(state: SqlState, message: String) -> Error {
    encode_error(SqlError::new(state, message))
}

fn check_write_access() -> rusqlite::Result<()> {
    with_current_task(|task| task.check_write_access().map_err(encode_error)).unwrap_or(Ok(()))
}

fn with_sequences<T>(
    function: impl FnOnce(&mut StatementSequences, &mut Sequences) -> T,
) -> rusqlite::Result<T> {
    let output = with_current_task(|task| {
        Some(function(
            task.environment.sequences.borrow_mut().as_mut()?,
            &mut task.context.sequences.borrow_mut(),
        ))
    });
    (output.flatten()).ok_or_else(|| {
        create_error(
            SqlState::FEATURE_NOT_SUPPORTED,
            "this statement cannot use a sequence".into(),
        )
    })
}

/// Reads `sqlite_sequence` only at the first use of the sequence.
fn find_row<'a>(
    context: &Context<'_>,
    target: &'a SequenceTarget,
) -> rusqlite::Result<SequenceRow<'a>> {
    let (name, table) = (&target.name, &*target.table);
    let namespace = if target.is_temp {
        Namespace::Temp
    } else {
        Namespace::Main
    };
    let mut row = SequenceRow {
        namespace,
        table,
        stored_value: 0,
    };
    if with_sequences(|statement, sequences| statement.has_counter(sequences, row))? {
        return Ok(row);
    }
    // SAFETY: the connection is used only on this thread, and only during this call.
    let tables = read_sequence_tables(&*unsafe { context.get_connection() }?, namespace)?;
    let Some(stored_table) = tables.get(table) else {
        return Err(create_error(
            SqlState::UNDEFINED_TABLE,
            format!("sequence \"{name}\" does not exist"),
        ));
    };
    // Its counter may now have another name, under which it has given the values above this snapshot's mark.
    if !target.is_temp
        && with_sequences(|statement, sequences| statement.snapshot_lsn < sequences.removal_lsn)?
    {
        return Err(create_conflict_error(target));
    }
    row.stored_value = stored_table.value;
    Ok(row)
}

fn create_conflict_error(target: &SequenceTarget) -> Error {
    let message = format!(
        "could not serialize access to sequence \"{}\" due to a concurrent schema change",
        target.name
    );
    create_error(SqlState::SERIALIZATION_FAILURE, message)
}

/// Fails if another transaction is replacing the counter of `target`, or may have changed its options after the snapshot.
fn check_definition(target: &SequenceTarget) -> rusqlite::Result<()> {
    let table = &target.table;
    let has_conflict = !target.is_temp
        && with_sequences(|statement, sequences| {
            statement.awaited_counter = (sequences
                .has_pending_replacement(statement.session, table))
            .then(|| table.clone());
            // A sequence of rowids has no options.
            statement.awaited_counter.is_some()
                || table.starts_with(COUNTER_NAME_PREFIX)
                    && sequences.has_restarted_after(table, statement.snapshot_lsn)
        })?;
    match has_conflict {
        true => Err(create_conflict_error(target)),
        false => Ok(()),
    }
}

fn take_next_value(
    _: &Context<'_>,
    target: &SequenceTarget,
    row: SequenceRow<'_>,
) -> rusqlite::Result<i64> {
    check_write_access()?;
    check_definition(target)?;
    let (first_value, _) = target.get_limits();
    let value = with_sequences(|statement, sequences| {
        let take_count = |statement: &mut StatementSequences, sequences: &mut Sequences| {
            statement.take_value_with_step(
                sequences,
                row,
                (0, target.get_max_count()),
                target.get_step(),
                |_| false,
            )
        };
        let count = take_count(statement, sequences).or_else(|| {
            let count = target
                .convert_to_count(first_value, false)
                .ok()
                .filter(|_| target.cycles)?;
            statement.assign_value(sequences, row, count + 1, false);
            take_count(statement, sequences)
        })?;
        let value = target.convert_to_value(count);
        if value != count {
            statement.set_current_value(sequences, row, value);
        }
        Some(value)
    })?;
    value
        .filter(|it| (target.min_value..=target.max_value).contains(it))
        .ok_or_else(|| encode_error(target.create_limit_error()))
}

fn set_value(
    context: &Context<'_>,
    target: &SequenceTarget,
    row: SequenceRow<'_>,
) -> rusqlite::Result<i64> {
    check_write_access()?;
    check_definition(target)?;
    let SequenceTarget {
        name,
        min_value,
        max_value,
        ..
    } = target;
    let (value, is_called) = (context.get(1)?, context.get(2)?);
    if !(*min_value..=*max_value).contains(&value) {
        let message = format!(
            "setval: value {value} is out of bounds for sequence \"{name}\" ({min_value}..{max_value})"
        );
        return Err(create_error(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    let count = target
        .convert_to_count(value, is_called)
        .map_err(encode_error)?;
    // No undo takes the assignment back, since other sessions may take later values at once.
    let begin_assignment = |task: &Task| match task.progress.is_attempt_stale.get() {
        true => Err(create_stop_error()),
        false => task.record_irreversible_effect(),
    };
    with_current_task(|task| begin_assignment(task).map_err(encode_error)).transpose()?;
    with_sequences(|statement, sequences| {
        statement.assign_value(sequences, row, count + i64::from(!is_called), is_called);
        if is_called {
            statement.set_current_value(sequences, row, value);
        }
    })?;
    Ok(value)
}

/// A key without a counter continues above `largest_id`, so it supports only a `setval` that asks for no more.
fn confirm_value(
    context: &Context<'_>,
    target: &SequenceTarget,
    largest_id: i64,
) -> rusqlite::Result<i64> {
    if context.len() == 3 {
        check_write_access()?;
        let (value, is_called): (i64, bool) = (context.get(1)?, context.get(2)?);
        if value >= 1 && value - i64::from(!is_called) <= largest_id {
            return Ok(value);
        }
    }
    let message = format!(
        "sequence \"{}\" always continues above the largest id of its table",
        target.name
    );
    let error = SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message);
    Err(encode_error(error.with_hint(
        "Insert the row without an id, or with an explicit one.",
    )))
}

fn find_current_value(row: Option<SequenceRow<'_>>, description: &str) -> rusqlite::Result<i64> {
    let use_count =
        with_current_task(|task| task.environment.state.get().sequence_use_count).unwrap_or(0);
    with_sequences(|statement, sequences| {
        statement.check_read(sequences, row)?;
        Ok(statement.find_current_value(sequences, row, use_count))
    })?
    .map_err(encode_error)?
    .ok_or_else(|| {
        create_error(
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
            format!("{description} is not yet defined in this session"),
        )
    })
}

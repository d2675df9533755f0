//! The virtual table through which SQLite reads catalog tables and set-returning functions.
//!
//! Its arguments are either a catalog table's name, or one or more calls: each a function's name, its number of
//! columns and its arguments. Several calls are read side by side, as in `ROWS FROM`. The first column is the
//! row's number, and the values follow it. [`END_ROW_OPTION`] can precede the calls.

use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_sql_core::codec::format_value;
use tenure_sql_core::environment::{Environment, SystemCatalog};
use tenure_sql_core::errors::{abbreviate_text, create_argument_error};
use tenure_sql_core::functions::{Rows, SET_FUNCTIONS};
use tenure_sql_core::routines::calls::{ROUTINE_ROWS, start_routine_rows};
use tenure_sql_core::value::{Row, Value};

use crate::catalog::find_system_table;
use crate::routines::MemoryMeter;

/// Stored views contain this name. Its prefix keeps a client from creating a table with it.
pub const ROW_SOURCE_TABLE: &str = "sqlite_tenure_rows";
/// Includes the row's number.
pub const ROW_SOURCE_COLUMN_COUNT: usize = 40;
const ARGUMENT_COUNT: usize = 48;
/// The most that any name of the table takes.
pub const ROW_SOURCE_ARGUMENT_COUNT: usize = 160;
/// Cluster version 7 has added this name.
pub(crate) const MANY_CALLS_TABLE: &str = "sqlite_tenure_many_calls";
/// A call passes at most this many arguments besides its own.
pub(crate) const MAX_ADDED_ARGUMENT_COUNT: usize = 3;
/// The name that the set-returning calls of a select list get in `FROM`.
pub(crate) const SELECT_LIST_SOURCE: &str = "rows";
/// Adds a last row, in which the values and the ordinality are NULL. No stored text has it.
pub(crate) const END_ROW_OPTION: &str = "end_row";
/// Like [`END_ROW_OPTION`], for a query whose own condition fails at that row.
pub(crate) const CHECKED_END_ROW_OPTION: &str = "checked_end_row";
const ESTIMATED_FUNCTION_ROW_COUNT: usize = 10;

const WIDE_COLUMN_COUNT: usize = 512;

/// Each name of the table with its numbers of columns and arguments. Declaring one takes a connection time linear in those.
pub const ROW_SOURCE_TABLES: [(&str, usize, usize); 3] = [
    (ROW_SOURCE_TABLE, ROW_SOURCE_COLUMN_COUNT, ARGUMENT_COUNT),
    ("sqlite_tenure_wide_rows", WIDE_COLUMN_COUNT, ARGUMENT_COUNT),
    (
        MANY_CALLS_TABLE,
        ROW_SOURCE_COLUMN_COUNT,
        ROW_SOURCE_ARGUMENT_COUNT,
    ),
];

/// `value_count` has passed [`check_column_count`].
pub(crate) fn choose_row_source(value_count: usize, argument_count: usize) -> &'static str {
    let tables = ROW_SOURCE_TABLES.iter();
    (tables.filter(|it| value_count < it.1))
        .min_by_key(|it| argument_count > it.2)
        .map_or(MANY_CALLS_TABLE, |it| it.0)
}

pub(crate) fn check_column_count(value_count: usize) -> Result<(), SqlError> {
    if value_count < WIDE_COLUMN_COUNT {
        return Ok(());
    }
    let message = format!(
        "the result of a function or a write has {value_count} columns, and the limit is {}",
        WIDE_COLUMN_COUNT - 1
    );
    Err(SqlError::new(
        tenure_protocol::SqlState::PROGRAM_LIMIT_EXCEEDED,
        message,
    ))
}

/// Returns the text for `sqlite3_declare_vtab`.
pub fn declare_row_source(column_count: usize, argument_count: usize) -> String {
    let columns = (0..column_count).map(|index| format!("column{index}"));
    let arguments = (0..argument_count).map(|index| format!("argument{index} HIDDEN"));
    format!(
        "CREATE TABLE rows ({})",
        Vec::from_iter(columns.chain(arguments)).join(", ")
    )
}

/// How to read a row source.
pub struct RowSourcePlan {
    /// The column whose value [`RowCursor::open`] should look up.
    pub key_column: Option<usize>,
    pub row_count: usize,
}

/// `name` is the first argument. The statement compares each of `key_columns` with a value that it knows.
pub fn plan_row_source(name: &str, key_columns: impl Iterator<Item = usize>) -> RowSourcePlan {
    let Some(table) = find_system_table(name) else {
        return RowSourcePlan {
            key_column: None,
            row_count: ESTIMATED_FUNCTION_ROW_COUNT,
        };
    };
    let lookups = key_columns
        .filter_map(|column| Some((table.estimate_lookup(column.checked_sub(1)?)?, Some(column))));
    let (row_count, key_column) = lookups.min().unwrap_or((table.estimated_row_count, None));
    RowSourcePlan {
        key_column,
        row_count,
    }
}

pub struct RowCursor {
    /// Identifies the current row among those of the same arguments, whatever the key.
    row_number: i64,
    source: Source,
    /// The row of [`END_ROW_OPTION`] is still to come.
    has_end_row: bool,
}

enum Source {
    Table {
        catalog: Arc<dyn SystemCatalog>,
        table_index: usize,
        row_indexes: std::vec::IntoIter<u32>,
    },
    /// The rows of each call with their number of columns, and the current values.
    Calls(Vec<(Rows, usize)>, Row),
}

impl RowCursor {
    /// `key` is a column and a value. The cursor may also return rows with another value.
    pub fn open(
        arguments: &[Value<'_>],
        key: Option<(usize, &Value<'_>)>,
        environment: &dyn Environment,
    ) -> Result<Self, SqlError> {
        let has_end_row = matches!(arguments, [Value::Text(name), ..] if [END_ROW_OPTION, CHECKED_END_ROW_OPTION].contains(&&**name));
        let arguments = &arguments[usize::from(has_end_row)..];
        let source = match arguments {
            [Value::Text(name)] if let Some(table) = find_system_table(name) => {
                let catalog = environment.get_catalog()?;
                let key = key.map(|(column, value)| (column - 1, value));
                let row_indexes = catalog
                    .find_rows(table.index, key, environment)?
                    .into_iter();
                Source::Table {
                    catalog,
                    table_index: table.index,
                    row_indexes,
                }
            }
            _ => Source::Calls(start_calls(arguments, environment)?, Vec::new()),
        };
        Ok(Self {
            row_number: 0,
            source,
            has_end_row,
        })
    }

    /// Moves to the next row, or returns false.
    pub fn advance(&mut self) -> bool {
        match &mut self.source {
            Source::Table { row_indexes, .. } => row_indexes
                .next()
                .map(|index| self.row_number = index.into())
                .is_some(),
            Source::Calls(calls, values) => {
                let mut has_row = false;
                values.clear();
                for (rows, column_count) in calls.iter_mut() {
                    let (row, end) = (rows.next(), values.len() + *column_count);
                    has_row |= row.is_some();
                    values.extend(row.into_iter().flatten());
                    values.resize(end, Value::Null);
                }
                self.row_number += 1;
                if !has_row {
                    calls.clear();
                    return std::mem::take(&mut self.has_end_row);
                }
                values.push(self.row_number.into());
                true
            }
        }
    }

    pub fn get_row_number(&self) -> i64 {
        self.row_number
    }

    /// The column after the values of the last call is the row's number again, for `WITH ORDINALITY`.
    pub fn read_value(&self, column: usize, environment: &dyn Environment) -> Value<'_> {
        match (&self.source, column.checked_sub(1)) {
            (_, None) => self.row_number.into(),
            (
                Source::Table {
                    catalog,
                    table_index,
                    ..
                },
                Some(index),
            ) => catalog.read_value(*table_index, self.row_number as u32, index, environment),
            (Source::Calls(_, values), Some(index)) => {
                values.get(index).map_or(Value::Null, Value::as_borrowed)
            }
        }
    }
}

fn start_calls(
    mut arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> Result<Vec<(Rows, usize)>, SqlError> {
    let mut calls = Vec::new();
    while let [name, column_count, rest @ ..] = arguments {
        let name = format_value(name);
        let column_count = (column_count.get_integer()? as usize).min(WIDE_COLUMN_COUNT);
        if name == ROUTINE_ROWS {
            arguments = rest;
            calls.push((
                start_routine_rows(&mut arguments, environment)?,
                column_count,
            ));
            continue;
        }
        let function = (SET_FUNCTIONS.iter())
            .find(|it| it.name == name && it.argument_count <= rest.len())
            .ok_or_else(|| {
                create_argument_error(format!("unknown row source \"{}\"", abbreviate_text(&name)))
            })?;
        let own_arguments;
        (own_arguments, arguments) = rest.split_at(function.argument_count);
        let rows: Rows = match own_arguments.contains(&Value::Null) {
            true => Box::new(std::iter::empty()),
            false if function.is_lazy => {
                Box::new((function.call)(own_arguments, environment)?.fuse())
            }
            false => reserve_rows(
                (function.call)(own_arguments, environment)?,
                column_count,
                environment,
            )?,
        };
        calls.push((rows, column_count));
    }
    Ok(calls)
}

/// Counts `rows` against the database's memory until the result is dropped.
fn reserve_rows(
    rows: Rows,
    column_count: usize,
    environment: &dyn Environment,
) -> Result<Rows, SqlError> {
    let (mut values, mut memory) = (Vec::new(), MemoryMeter::default());
    for mut row in rows {
        row.resize(column_count, Value::Null);
        let size = size_of_val(&row[..]) + row.iter().map(Value::get_size).sum::<usize>();
        memory.replace_size(0, size, environment)?;
        environment.record_work(size)?;
        values.append(&mut row);
    }
    let mut values = values.into_iter();
    Ok(Box::new(std::iter::from_fn(move || {
        let _ = &memory;
        (values.len() > 0).then(|| values.by_ref().take(column_count).collect())
    })))
}

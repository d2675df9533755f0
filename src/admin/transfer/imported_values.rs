//! Brings the values of an imported table into the stored forms of their columns' types.
//!
//! Queries compare stored forms, so they would not find `2024-05-06T07:08:09Z` in a timestamp column.

use std::collections::BTreeSet;

use anyhow::{Context, anyhow, bail};
use rusqlite::functions::FunctionFlags;
use rusqlite::types::{Value as SqliteValue, ValueRef};
use rusqlite::{Connection, OptionalExtension};
use tenure_engine::{Limits, convert_result, convert_value, load_file_types};
use tenure_sql::{Type, Value};
use tenure_sql_portable::{TypedColumn, TypedTable, convert_imported_value};

use super::schema_edit::{SchemaObject, quote_name};

pub struct TableConversion {
    pub table_name: String,
    /// Present if a default is converted.
    pub default_change: Option<DefaultChange>,
    /// The SQL expression that describes a row.
    row_label: String,
    /// The columns that have a value in another form.
    columns: Vec<TypedColumn>,
    /// The columns for which the file's definitions may expect another form than Tenure stores.
    pub reformatted_columns: Vec<TypedColumn>,
    /// See [`TypedTable::find_stale_row_condition`]. Present if SQLite may have computed a stored column.
    stale_rows: Option<(String, BTreeSet<String>)>,
}

/// A row from before `ADD COLUMN` stores no value for that column, and reads its current default.
pub struct DefaultChange {
    /// The table before its conversion.
    pub original: SchemaObject,
    column_name: String,
}

impl DefaultChange {
    /// Makes every row store all of its values. The table must have its original defaults.
    pub fn rewrite_rows(&self, connection: &Connection) -> anyhow::Result<()> {
        let (table, column) = (
            quote_name(&self.original.name),
            quote_name(&self.column_name),
        );
        let sql = format!(
            "PRAGMA ignore_check_constraints = ON; UPDATE OR ABORT {table} SET {column} = {column}; \
             PRAGMA ignore_check_constraints = OFF"
        );
        (connection.execute_batch(&sql))
            .with_context(|| format!("cannot rewrite the rows of {}", self.original))
    }
}

/// The context of an error about one value.
#[derive(Debug)]
pub struct ValueLocation(String);

impl std::fmt::Display for ValueLocation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl TableConversion {
    /// Converts the defaults and generated columns in the definition of `object`. Returns `None` for a virtual table.
    pub fn plan(
        connection: &Connection,
        object: &mut SchemaObject,
        keeps_legacy_values: bool,
        is_unchanged_export: bool,
    ) -> anyhow::Result<Option<Self>> {
        let table = TypedTable::parse(&object.sql)
            .map_err(|error| anyhow!("{object}: {}", error.message))?;
        let Some(mut table) = table else {
            return Ok(None);
        };
        let mut conversion = Self {
            table_name: object.name.clone(),
            default_change: None,
            row_label: table.render_row_label(),
            columns: table.list_columns(),
            reformatted_columns: Vec::new(),
            stale_rows: table
                .find_stale_row_condition()
                .filter(|_| !is_unchanged_export),
        };
        for column in &mut conversion.columns {
            column.user_types = load_file_types(connection, column.data_type)
                .map_err(|error| anyhow!("{object}: {}", error.message))?;
        }
        conversion
            .columns
            .retain(|it| !(keeps_legacy_values && it.is_legacy));
        let flags = conversion.find_changed_columns(connection)?;
        for (column, flag) in std::mem::take(&mut conversion.columns)
            .into_iter()
            .zip(flags)
        {
            // Without a value, nothing shows which form the application writes.
            let mut is_reformatted =
                flag.unwrap_or(matches!(column.data_type, Type::Bool | Type::Uuid));
            let mut stored_default = None;
            if let Some(value) = evaluate_default(connection, &column) {
                stored_default = convert_stored_value((&value).into(), &column)
                    .with_context(|| conversion.describe_value(&column, "default"))?;
                is_reformatted |= match (&value, &stored_default) {
                    // Whether the clock's fraction ends in a zero is chance.
                    (SqliteValue::Text(text), Some(Value::Text(stored))) => {
                        !text.starts_with(&**stored)
                    }
                    (_, stored) => stored.is_some(),
                };
            }
            if table.convert_expression(&column.name, stored_default.as_ref(), flag == Some(true)) {
                if !column.is_generated {
                    (conversion.default_change).get_or_insert_with(|| DefaultChange {
                        original: object.clone(),
                        column_name: column.name.clone(),
                    });
                }
                object.sql = table.render_definition();
            }
            conversion
                .reformatted_columns
                .extend(is_reformatted.then(|| column.clone()));
            conversion
                .columns
                .extend((flag == Some(true)).then_some(column));
        }
        Ok(Some(conversion))
    }

    pub fn changes_rows(&self) -> bool {
        !self.columns.is_empty() || self.stale_rows.is_some()
    }

    pub fn changes_column(&self, table_name: &str, name: &str) -> bool {
        self.table_name.eq_ignore_ascii_case(table_name)
            && self
                .columns
                .iter()
                .any(|it| it.name.eq_ignore_ascii_case(name))
    }

    /// Returns whether each column has a value to convert, or `None` if it has only NULLs.
    fn find_changed_columns(&self, connection: &Connection) -> anyhow::Result<Vec<Option<bool>>> {
        let mut flags = vec![None; self.columns.len()];
        if flags.is_empty() {
            return Ok(flags);
        }
        let names = Vec::from_iter(self.columns.iter().map(|column| quote_name(&column.name)));
        let table = quote_name(&self.table_name);
        let mut statement = connection.prepare(&format!(
            "SELECT {}, {} FROM {table}",
            names.join(", "),
            self.row_label
        ))?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            for (index, column) in self.columns.iter().enumerate() {
                let describe = || {
                    self.describe_value(
                        column,
                        &row.get::<_, String>(names.len()).unwrap_or_default(),
                    )
                };
                let value = row.get_ref(index)?;
                if value != ValueRef::Null {
                    *flags[index].get_or_insert(false) |= convert_stored_value(value, column)
                        .with_context(describe)?
                        .is_some();
                }
            }
        }
        Ok(flags)
    }

    fn describe_value(&self, column: &TypedColumn, row_label: &str) -> ValueLocation {
        ValueLocation(format!(
            "table {:?}, column {:?}, {row_label}",
            self.table_name, column.name
        ))
    }

    /// Converts all columns of a row together, because a check may compare them.
    pub fn apply_to(self, connection: &Connection) -> anyhow::Result<()> {
        let names = Vec::from_iter(self.columns.iter().map(|column| quote_name(&column.name)));
        let assign = |name: &String| {
            let quoted_name = quote_name(name);
            match self.columns.iter().position(|it| it.name == *name) {
                Some(index) => Some(format!(
                    "{quoted_name} = convert_value({index}, {quoted_name}, {})",
                    self.row_label
                )),
                // SQLite updates the indexes on a generated column only if one of its operands is assigned.
                None => (self.columns.iter().any(|it| it.is_generated)
                    || (self.stale_rows.iter())
                        .any(|(_, names)| names.contains(&name.to_ascii_lowercase())))
                .then(|| format!("{quoted_name} = {quoted_name}")),
            }
        };
        let ordinary_names: Vec<String> = (connection
            .prepare("SELECT name FROM pragma_table_info(?1)")?)
        .query_map([&self.table_name], |row| row.get(0))?
        .collect::<Result<_, _>>()?;
        let assignments = Vec::from_iter(ordinary_names.iter().filter_map(assign));
        let sql = format!(
            "UPDATE OR ABORT {} SET {}",
            quote_name(&self.table_name),
            assignments.join(", ")
        );
        if let Some((condition, _)) = self.stale_rows.filter(|_| self.columns.is_empty()) {
            // The caller verifies the checks that still hold for old rows.
            let sql = format!(
                "PRAGMA ignore_check_constraints = ON; {sql} WHERE {condition}; PRAGMA ignore_check_constraints = OFF"
            );
            return match assignments.is_empty() {
                true => Ok(()),
                false => connection.execute_batch(&sql).with_context(|| {
                    format!(
                        "cannot compute the generated columns of table {:?}",
                        self.table_name
                    )
                }),
            };
        }
        let (columns, (label_sender, last_label)) =
            (self.columns, tokio::sync::watch::channel(String::new()));
        connection.create_scalar_function(
            "convert_value",
            3,
            FunctionFlags::SQLITE_DIRECTONLY,
            move |context| {
                label_sender.send_replace(context.get(2)?);
                match convert_stored_value(
                    context.get_raw(1),
                    &columns[usize::from(context.get::<u16>(0)?)],
                ) {
                    Ok(value) => {
                        value.map_or_else(|| context.get(1), |value| Ok(convert_result(value)))
                    }
                    Err(error) => Err(rusqlite::Error::UserFunctionError(error.into())),
                }
            },
        )?;
        connection.execute(&sql, []).map(drop).map_err(|error| {
            let (table, columns, row) = (self.table_name, names.join(", "), last_label.borrow());
            anyhow!("table {table:?}, column {columns}, {}: after conversion to the stored form, {error}", *row)
        })
    }
}

/// Returns what the default of `column` stores. One that fails here also fails in an `INSERT`.
fn evaluate_default(connection: &Connection, column: &TypedColumn) -> Option<SqliteValue> {
    evaluate_with_affinity(connection, column.default_sql.as_ref()?, column.affinity)
}

/// Returns the value of the constant `sql` in a column with `affinity`, or `None` if it fails.
pub fn evaluate_with_affinity(
    connection: &Connection,
    sql: &str,
    affinity: &str,
) -> Option<SqliteValue> {
    // A comparison with a cast applies that affinity to the other operand, as storing it would.
    let value = match affinity {
        "BLOB" => "value",
        "TEXT" => "iif(typeof(value) = 'blob', value, CAST(value AS TEXT))",
        "REAL" => "CASE value WHEN CAST(value AS REAL) THEN CAST(value AS REAL) ELSE value END",
        _ => {
            "CASE value WHEN CAST(value AS INTEGER) THEN CAST(value AS INTEGER) \
              WHEN CAST(value AS REAL) THEN CAST(value AS REAL) ELSE value END"
        }
    };
    let sql =
        format!("WITH sample (value) AS MATERIALIZED (SELECT {sql}) SELECT {value} FROM sample");
    connection.query_row(&sql, [], |row| row.get(0)).ok()
}

/// Fails if `table` has a row that the engine could neither read in full nor update.
pub fn check_row_sizes(connection: &Connection, table: &SchemaObject) -> anyhow::Result<()> {
    let Ok(Some(definition)) = TypedTable::parse(&table.sql) else {
        return Ok(());
    };
    let max_size = Limits::default().max_value_size_bytes;
    let query = definition.render_large_row_query(max_size);
    match connection
        .query_row(&query, [], |row| row.get::<_, String>(0))
        .optional()?
    {
        Some(row_label) => {
            bail!("{table}, {row_label}: the row exceeds the limit of {max_size} bytes")
        }
        None => Ok(()),
    }
}

pub fn convert_stored_value(
    value: ValueRef<'_>,
    column: &TypedColumn,
) -> anyhow::Result<Option<Value<'static>>> {
    let result = convert_value(value).and_then(|value| convert_imported_value(&value, column));
    result.map_err(|error| {
        anyhow!(
            "{}; change the value, or the column's declared type",
            error.message
        )
    })
}

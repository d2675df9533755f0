//! Converts the values of one column in a range of rows, and verifies the result.
//!
//! SQLite checks the unique keys, and fails if an index lacks a row's entry.

use tenure_protocol::{SqlError, SqlState};

use super::UpdateRows;
use super::blockers::create_blocker_error;
use super::ranges::list_identity_names;
use crate::ddl::render_conversion;
use crate::functions::{CLASSIFY_FORM_FUNCTION, convert_losslessly};
use crate::quoting::quote_name;
use crate::schema::definition::{TableDefinition, join_items};
use crate::schema::{Schema, StoredColumn};
use crate::value::Value;

/// A range exceeds its planned size if many rows have one value.
const MAX_ROW_COUNT: usize = 20_000;
/// Of a larger value in another column, only the size is compared.
const MAX_COMPARED_SIZE: usize = 256;

/// Returns whether any row that satisfies `condition` had another form. Fails unless each such row then has the lossless
/// conversion of its value, that equals what queries read before, and its other columns are unchanged.
pub(super) fn convert_rows(
    schema: Schema<'_>,
    table: &TableDefinition,
    column: &StoredColumn,
    condition: &str,
    update_rows: UpdateRows<'_>,
) -> Result<bool, SqlError> {
    let (table_name, name) = (quote_name(&table.name), quote_name(&column.name));
    let condition = format!(
        "{condition} AND {CLASSIFY_FORM_FUNCTION}({name}, {})",
        column.data_type.get_code()
    );
    let identity_names = list_identity_names(table)?;
    let names = Vec::from_iter(
        identity_names
            .iter()
            .copied()
            .chain(table.columns.iter().map(|it| &*it.name)),
    );
    let is_converted = |name: &str| name.eq_ignore_ascii_case(&column.name);
    let outputs = join_items(names.iter().map(|name| {
        let value = format!("t.{}", quote_name(name));
        match identity_names.contains(name) || is_converted(name) {
            true => value,
            false => format!(
                "iif(octet_length({value}) > {MAX_COMPARED_SIZE}, octet_length({value}), {value})"
            ),
        }
    }));
    let query = format!(
        "SELECT {outputs} FROM main.{table_name} AS t WHERE {condition} LIMIT {MAX_ROW_COUNT} + 1"
    );
    let mut expected_rows = schema.query_rows(&query, &[])?;
    if expected_rows.is_empty() {
        return Ok(false);
    } else if expected_rows.len() > MAX_ROW_COUNT {
        return Err(create_blocker_error(format!(
            "over {MAX_ROW_COUNT} rows of table {table_name} must change together"
        )));
    }
    for (value, _) in (expected_rows.iter_mut())
        .flat_map(|row| row.iter_mut().zip(&names))
        .filter(|(_, name)| is_converted(name))
    {
        *value = convert_text(value, column).ok_or_else(|| {
            create_blocker_error(format!("a value in column {name} of table {table_name} is binary, or would lose information"))
        })?;
    }
    // `OR ABORT` overrides a key's `ON CONFLICT REPLACE`, which would delete a row.
    let read_value = render_conversion(&name, column.data_type);
    update_rows(&format!(
        "UPDATE OR ABORT main.{table_name} SET {name} = {read_value} WHERE {condition}"
    ))?;

    let identities = join_items(expected_rows.iter().map(|row| {
        format!(
            "({})",
            join_items(
                row[..identity_names.len()]
                    .iter()
                    .map(Value::to_sql_literal)
            )
        )
    }));
    let equalities = identity_names
        .iter()
        .zip(1..)
        .map(|(name, number)| format!("t.{} = k.column{number}", quote_name(name)));
    let query = format!(
        "SELECT {outputs} FROM (VALUES {identities}) AS k CROSS JOIN main.{table_name} AS t ON {}",
        Vec::from_iter(equalities).join(" AND ")
    );
    if schema.query_rows(&query, &[])? != expected_rows {
        let message = format!("converting column {name} would change a row of table {table_name}");
        return Err(SqlError::new(SqlState::INTERNAL_ERROR, message));
    }
    Ok(true)
}

/// Returns `None` for a binary `value`, which SQLite's own functions treat unlike text.
fn convert_text(value: &Value<'_>, column: &StoredColumn) -> Option<Value<'static>> {
    match value {
        Value::Text(_) => convert_losslessly(value, column.data_type, true).ok()?,
        _ => None,
    }
}

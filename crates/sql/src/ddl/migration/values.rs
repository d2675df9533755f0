//! Plans the conversion of legacy columns to the stored forms of their types.
//!
//! SQLite matches foreign keys by form, so the columns that keys link are converted together or not at all.
//! Queries still convert the values of a column that is skipped.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashSet};

use tenure_protocol::SqlError;

use super::blockers::is_conversion_blocked;
use crate::ddl::script::SCHEMA_EDIT_PREFIX;
use crate::ddl::table::list_linked_columns;
use crate::functions::{CLASSIFY_FORM_FUNCTION, CONVERT_FORM_FUNCTION, Forms, convert_form};
use crate::portable::{TypedColumn, TypedTable};
use crate::quoting::quote_name;
use crate::schema::definition::{TableDefinition, join_items};
use crate::schema::{Namespace, Schema, StoredColumn, StoredObject};
use crate::value::Value;

/// Of all converted tables together. It bounds the time for which the migration excludes other writers.
const MAX_ROW_COUNT: i64 = 250_000;

/// A column with other forms, and the index of its table.
type Target = (usize, TypedColumn);

/// Converts the defaults in `tables`, and returns the statements that convert their rows, by table name.
pub(super) fn plan_conversion(
    schema: Schema<'_>,
    tables: &mut [TableDefinition],
) -> Result<BTreeMap<String, String>, SqlError> {
    let objects = schema.list_objects("true", &[])?;
    let mut visited = HashSet::new();
    let mut row_counts = BTreeMap::new();
    let mut columns_by_table = BTreeMap::<_, Vec<_>>::new();
    for column in tables.iter().flat_map(StoredColumn::list_for_table) {
        let start = (column.relation_name.clone(), column.name.clone());
        if visited.contains(&start) {
            continue;
        }
        let mut names = list_linked_columns(tables, start.clone());
        names.push(start);
        visited.extend(names.clone());
        let Some(mut targets) = find_targets(&objects, tables, &names, &column) else {
            continue;
        };
        for (index, _) in &targets {
            if let Entry::Vacant(entry) = row_counts.entry(*index) {
                entry.insert(count_rows(schema, &tables[*index])?);
            }
        }
        if targets
            .iter()
            .any(|(index, _)| row_counts[index] > MAX_ROW_COUNT)
        {
            continue;
        }
        for index in (0..targets.len()).rev() {
            let (table_index, target) = &targets[index];
            if !has_other_forms(schema, &tables[*table_index], target)? {
                targets.remove(index);
            }
        }
        let indexes = BTreeSet::from_iter(
            targets
                .iter()
                .map(|(index, _)| index)
                .chain(columns_by_table.keys()),
        );
        let mut is_safe = indexes
            .into_iter()
            .map(|index| row_counts[index])
            .sum::<i64>()
            <= MAX_ROW_COUNT;
        for (index, target) in &targets {
            is_safe = is_safe && can_convert_rows(schema, &tables[*index], target)?;
        }
        if is_safe {
            for (index, target) in targets {
                columns_by_table.entry(index).or_default().push(target);
            }
        }
    }
    let mut updates = BTreeMap::new();
    for (index, columns) in columns_by_table {
        let mut table = TypedTable(tables[index].clone());
        for column in &columns {
            convert_default(schema, &mut table, column)?;
        }
        tables[index] = table.0;
        updates.insert(
            tables[index].name.clone(),
            render_update(&tables[index], &columns),
        );
    }
    Ok(updates)
}

/// Returns the legacy ones among the columns `names`, which are linked with `start`, unless one must keep its forms.
fn find_targets(
    objects: &[StoredObject],
    tables: &[TableDefinition],
    names: &[(String, String)],
    start: &StoredColumn,
) -> Option<Vec<Target>> {
    let mut targets = Vec::new();
    for (table_name, name) in names {
        let index = tables
            .iter()
            .position(|it| it.name.eq_ignore_ascii_case(table_name))?;
        let mut columns = TypedTable(tables[index].clone()).list_columns().into_iter();
        let column = columns.find(|it| it.name.eq_ignore_ascii_case(name))?;
        if column.data_type.without_modifier() != start.data_type
            || column.is_legacy && is_conversion_blocked(objects, &tables[index], &column)
        {
            return None;
        }
        targets.extend(column.is_legacy.then_some((index, column)));
    }
    Some(targets)
}

fn has_other_forms(
    schema: Schema<'_>,
    table: &TableDefinition,
    column: &TypedColumn,
) -> Result<bool, SqlError> {
    StoredColumn::new(Namespace::Main, &table.name, &column.name, column.data_type)
        .map_or(Ok(false), |it| Ok(schema.find_forms(&it)? != Forms::Stored))
}

/// Stops counting above [`MAX_ROW_COUNT`].
fn count_rows(schema: Schema<'_>, table: &TableDefinition) -> Result<i64, SqlError> {
    let name = quote_name(&table.name);
    let sql = format!("SELECT count(*) FROM (SELECT 1 FROM main.{name} LIMIT {MAX_ROW_COUNT} + 1)");
    schema.query_rows(&sql, &[])?[0][0].get_integer()
}

/// Returns false if a value would lose information, or two rows would get the same unique key.
fn can_convert_rows(
    schema: Schema<'_>,
    table: &TableDefinition,
    column: &TypedColumn,
) -> Result<bool, SqlError> {
    let mut clauses = vec![format!(
        "WHERE {} IS NOT NULL AND {} IS NULL",
        quote_name(&column.name),
        render_call(CONVERT_FORM_FUNCTION, &column.name, column.data_type)
    )];
    let Some(relation) = schema.find_sqlite_relation(&table.name)? else {
        return Ok(false);
    };
    for key in &relation.unique_keys {
        let columns = key
            .plain_column_indexes
            .iter()
            .map(|it| &relation.columns[*it]);
        if columns.clone().any(|it| it.name == column.name) {
            let keys = Vec::from_iter(columns.map(|it| match it.origin {
                Some(_) => render_call(CONVERT_FORM_FUNCTION, &it.name, it.data_type),
                None => quote_name(&it.name),
            }));
            clauses.push(format!(
                "WHERE ({}\n) AND {} IS NOT NULL GROUP BY {} HAVING count(*) > 1",
                key.predicate_sql.as_deref().unwrap_or("1"),
                keys.join(" IS NOT NULL AND "),
                keys.join(", ")
            ));
        }
    }
    for clause in clauses {
        let sql = format!(
            "SELECT 1 FROM main.{} {clause} LIMIT 1",
            quote_name(&table.name)
        );
        if !schema.query_rows(&sql, &[])?.is_empty() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Leaves a default that fails, or that yields a number, as it is.
fn convert_default(
    schema: Schema<'_>,
    table: &mut TypedTable,
    column: &TypedColumn,
) -> Result<(), SqlError> {
    let is_translated = (table.0.columns.iter()).any(|it| {
        it.name == column.name && it.default.as_ref().is_some_and(|it| it.source.is_some())
    });
    let Some(query) = column.render_default_query().filter(|_| !is_translated) else {
        return Ok(());
    };
    let rows = match schema.query_rows(&query, &[]) {
        Err(error) if matches!(&error.state.as_str()[..2], "22" | "42") => return Ok(()),
        result => result?,
    };
    if let sample @ (Value::Text(_) | Value::Blob(_)) = &rows[0][0]
        && let Some(stored) = convert_form(sample, column.data_type)
    {
        table.convert_expression(&column.name, Some(&stored).filter(|it| *it != sample), true);
    }
    Ok(())
}

fn render_call(function: &str, column_name: &str, data_type: crate::Type) -> String {
    format!(
        "{function}({}, {})",
        quote_name(column_name),
        data_type.get_code()
    )
}

/// Converts all `columns` of a row together, because a check may compare them. `OR ABORT` overrides a key's
/// `ON CONFLICT REPLACE`, which would delete a row.
fn render_update(table: &TableDefinition, columns: &[TypedColumn]) -> String {
    let assignments = join_items(columns.iter().map(|it| {
        let (name, value) = (
            quote_name(&it.name),
            render_call(CONVERT_FORM_FUNCTION, &it.name, it.data_type),
        );
        format!("{name} = ifnull({value}, {name})")
    }));
    let conditions = Vec::from_iter(
        columns
            .iter()
            .map(|it| render_call(CLASSIFY_FORM_FUNCTION, &it.name, it.data_type)),
    );
    format!(
        "{SCHEMA_EDIT_PREFIX}UPDATE OR ABORT main.{} SET {assignments} WHERE {}",
        quote_name(&table.name),
        conditions.join(" OR ")
    )
}

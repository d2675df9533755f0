//! What the engine needs to enforce foreign keys in a database that may have orphans.
//!
//! SQLite keeps one count of violations for all keys, so removing an old orphan hides a new one. That
//! count is exact while every key has the marker that calls it validated.

use std::collections::HashMap;
use std::sync::Arc;

use tenure_protocol::SqlError;

use super::definition::{ColumnDefinition, ConstraintKind, ForeignKey, Marker, TableDefinition};
use super::{Namespace, Schema};
use crate::quoting::quote_name;

/// One foreign key.
pub struct KeyCheck {
    pub name: String,
    pub namespace: Namespace,
    pub child: KeyEnd,
    pub parent: KeyEnd,
    pub is_deferrable: bool,
    pub is_deferred: bool,
    pub has_restrict_action: bool,
    /// Has a row if an orphan has the key in the parameters. A virtual column's values are unknown to
    /// the engine, so with one of those the query has no parameters and finds any orphan.
    pub orphan_query: String,
}

pub struct KeyEnd {
    pub table_name: String,
    /// The columns whose values are the parameters of [`KeyCheck::orphan_query`].
    pub column_indexes: Vec<usize>,
}

impl Schema<'_> {
    pub fn has_validated_foreign_key(&self) -> Result<bool, SqlError> {
        let condition = "type = 'table' AND instr(sql, ?1)";
        let tables = self.list_objects(condition, &[&render_validated_reference()])?;
        Ok(!tables.is_empty())
    }

    /// Returns every foreign key, or with `is_optional` none if all are validated.
    pub fn list_key_checks(&self, is_optional: bool) -> Result<Vec<Arc<KeyCheck>>, SqlError> {
        let condition = "type = 'table' AND instr(lower(replace(sql, ?1, '')), 'references')";
        let candidates = self.list_objects(condition, &[&render_validated_reference()])?;
        let is_validated = |table: TableDefinition| {
            let mut keys = table
                .constraints
                .iter()
                .filter_map(|it| it.get_foreign_key());
            keys.all(|key| key.is_validated == Some(true))
        };
        if is_optional
            && (candidates.iter())
                .filter_map(|object| TableDefinition::parse_stored(&object.sql).ok()?)
                .all(is_validated)
        {
            return Ok(Vec::new());
        }
        let mut tables = Vec::new();
        for object in self.list_objects("type = 'table'", &[])? {
            match TableDefinition::parse_stored(&object.sql) {
                Ok(table) => tables.extend(table.map(|table| (object.namespace, table))),
                // Only SQLite can enforce the keys of a table that the grammar does not cover.
                Err(_) if candidates.contains(&object) => return Ok(Vec::new()),
                Err(_) => {}
            }
        }
        let tables_by_name: HashMap<_, _> = (tables.iter())
            .map(|(namespace, table)| ((*namespace, table.name.to_ascii_lowercase()), table))
            .collect();
        let mut checks = Vec::new();
        for (namespace, child) in &tables {
            // SQLite refuses every write that needs a missing parent or column.
            checks.extend(child.constraints.iter().filter_map(|constraint| {
                let key = constraint.get_foreign_key()?;
                let parent = tables_by_name.get(&(*namespace, key.parent.to_ascii_lowercase()))?;
                build_check(&constraint.name, key, *namespace, [child, parent]).map(Arc::new)
            }));
        }
        Ok(checks)
    }
}

/// Returns the table definition `sql` without its claims that a foreign key has no orphans, or `None`
/// if it has none.
pub fn invalidate_foreign_keys(sql: &str) -> Option<String> {
    if !sql.contains(&render_validated_reference()) {
        return None;
    }
    let mut table = TableDefinition::parse_stored(sql).ok()??;
    for constraint in &mut table.constraints {
        if let ConstraintKind::Foreign(key) = &mut constraint.kind {
            key.is_validated.take_if(|is_validated| *is_validated);
        }
    }
    Some(table.render_statement(""))
}

fn render_validated_reference() -> String {
    format!("{} REFERENCES", Marker::for_constraint(true))
}

fn build_check(
    name: &str,
    key: &ForeignKey,
    namespace: Namespace,
    [child, parent]: [&TableDefinition; 2],
) -> Option<KeyCheck> {
    let parent_keys: Vec<_> = match &key.parent_columns[..] {
        [] => (parent.get_primary_key()?.columns.iter())
            .filter_map(|key| Some((key.get_column_name()?, key.collation.as_deref())))
            .collect(),
        names => names.iter().map(|name| (name, None)).collect(),
    };
    let mut pairs = Vec::new();
    for (name, (parent_name, collation)) in key.columns.iter().zip(parent_keys) {
        let parent_index = parent.find_stored_column(parent_name)?;
        pairs.push((child.find_stored_column(name)?, parent_index, collation));
    }
    let is_virtual = |column: &ColumnDefinition| column.generated.is_some() && !column.is_stored;
    let has_parameters = !pairs.iter().any(|(index, parent_index, _)| {
        is_virtual(&child.columns[*index]) || is_virtual(&parent.columns[*parent_index])
    });
    let [mut child_end, mut parent_end] = [child, parent].map(|table| KeyEnd {
        table_name: table.name.clone(),
        column_indexes: Vec::new(),
    });
    let (mut child_terms, mut parent_terms) = (Vec::new(), Vec::new());
    for ((index, parent_index, key_collation), number) in pairs.into_iter().zip(1..) {
        let (column, parent_column) = (&child.columns[index], &parent.columns[parent_index]);
        let collation = quote_name(key_collation.unwrap_or(get_collation(parent_column)));
        let mut value = format!("c.{}", quote_name(&column.name));
        if has_parameters {
            let affinities = [
                get_affinity(child, column),
                get_affinity(parent, parent_column),
            ];
            let operand = format!("{value} COLLATE {collation}");
            value = format!("?{number}");
            child_terms.push(render_child_match(&operand, &value, affinities));
            child_end.column_indexes.push(index);
            parent_end.column_indexes.push(parent_index);
        } else {
            child_terms.push(format!("{value} IS NOT NULL"));
        }
        let parent_name = quote_name(&parent_column.name);
        parent_terms.push(format!("p.{parent_name} = +{value} COLLATE {collation}"));
    }
    let render_query = |table: &TableDefinition, alias, terms: Vec<String>| {
        let (schema, name) = (namespace.get_sqlite_name(), quote_name(&table.name));
        format!(
            "SELECT 1 FROM {schema}.{name} AS {alias} WHERE {}",
            terms.join(" AND ")
        )
    };
    let child_query = render_query(child, "c", child_terms);
    let parent_query = render_query(parent, "p", parent_terms);
    Some(KeyCheck {
        name: name.to_owned(),
        namespace,
        child: child_end,
        parent: parent_end,
        is_deferrable: key.is_deferrable,
        is_deferred: key.is_deferred,
        has_restrict_action: [key.on_update, key.on_delete].contains(&"RESTRICT"),
        orphan_query: match has_parameters {
            // The child may lack an index, so the limit keeps it unread while the parent exists.
            true => format!("{child_query} LIMIT NOT EXISTS ({parent_query})"),
            false => format!("{child_query} AND NOT EXISTS ({parent_query})"),
        },
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Affinity {
    None,
    Text,
    Numeric,
}

fn get_affinity(table: &TableDefinition, column: &ColumnDefinition) -> Affinity {
    let declaration = column.type_name.to_string();
    match column.type_name.get_affinity() {
        _ if table.is_strict && declaration.eq_ignore_ascii_case("any") => Affinity::None,
        "BLOB" => Affinity::None,
        "TEXT" => Affinity::Text,
        _ => Affinity::Numeric,
    }
}

fn get_collation(column: &ColumnDefinition) -> &str {
    let type_collation = column
        .data_type
        .get_collation()
        .filter(|_| !column.is_legacy);
    (column.collation.as_deref().or(type_collation)).unwrap_or("BINARY")
}

/// A foreign key applies only the parent's affinity, while `operand = value` applies the child's.
fn render_child_match(operand: &str, value: &str, [child, parent]: [Affinity; 2]) -> String {
    match parent {
        _ if child == parent => format!("{operand} = {value}"),
        Affinity::None => format!("{operand} = {value} AND +{operand} = {value}"),
        Affinity::Text => format!("(+{operand} = {value} OR +{operand} = CAST({value} AS TEXT))"),
        Affinity::Numeric => format!(
            "({operand} = {value} OR typeof({value}) IN ('integer', 'real') AND {operand} = CAST({value} AS NUMERIC))"
        ),
    }
}

//! A read-only emulation of the parts of `pg_catalog` and `information_schema` that psql and drivers
//! query.
//!
//! Each catalog relation is a common table expression over `sqlite_schema` and the schema PRAGMAs,
//! defined in `relations.sql`. A statement that names one gets its definition as a prefix, so the
//! catalog is never stale and needs no state in the engine.

use std::sync::LazyLock;

use crate::cursor::Cursor;
use crate::lexer::Lexer;
use crate::split::split_statements;
use crate::types::TYPES;

pub(crate) const INFORMATION_SCHEMA_PREFIX: &str = "information_schema_";
/// Returns its first argument, which drops the formatting options of the `pg_get_*` functions.
pub(crate) const FIRST_ARGUMENT_FUNCTION: &str = "tenure_first";

/// A function that reads the catalog, as a query that its key completes.
#[derive(Clone, Copy)]
pub(crate) struct Lookup {
    pub relation: &'static str,
    pub query: &'static str,
}

pub(crate) const RELATION_NAME_LOOKUP: Lookup = Lookup {
    relation: "tenure_names",
    query: "SELECT tenure_name FROM tenure_names WHERE tenure_oid =",
};
pub(crate) const RELATION_OID_LOOKUP: Lookup = Lookup {
    relation: "tenure_references",
    query: "SELECT tenure_oid FROM tenure_references WHERE tenure_reference =",
};
const DEFINITION_LOOKUP: Lookup = Lookup {
    relation: "tenure_definitions",
    query: "SELECT tenure_sql FROM tenure_definitions WHERE tenure_oid =",
};

pub(crate) fn find_function_lookup(name: &str) -> Option<Lookup> {
    let definition_functions = [
        "pg_get_indexdef",
        "pg_get_constraintdef",
        "pg_get_triggerdef",
        "pg_get_viewdef",
    ];
    if definition_functions
        .iter()
        .any(|function| function.eq_ignore_ascii_case(name))
    {
        return Some(DEFINITION_LOOKUP);
    }
    name.eq_ignore_ascii_case("to_regclass")
        .then_some(RELATION_OID_LOOKUP)
}

struct CatalogRelation {
    name: String,
    /// `name AS (SELECT ...)`.
    definition: String,
    /// The relation itself and all that it depends on.
    usage: CatalogUsage,
}

/// In dependency order.
static RELATIONS: LazyLock<Vec<CatalogRelation>> = LazyLock::new(|| {
    let type_rows = TYPES.iter().map(|info| {
        format!(
            "({}, '{}', {}, {})",
            info.oid.0,
            info.get_catalog_name(),
            info.size,
            info.array_oid.0
        )
    });
    let types = format!(
        "tenure_types(oid, name, size, array_oid) AS (VALUES {})",
        type_rows.collect::<Vec<_>>().join(", ")
    );
    let mut relations: Vec<CatalogRelation> = Vec::new();
    for definition in
        std::iter::once(types.as_str()).chain(split_statements(include_str!("old_relations.sql")))
    {
        let names: Vec<&str> = Lexer::new(definition).map(|token| token.text).collect();
        let dependencies = relations
            .iter()
            .filter(|relation| names.contains(&relation.name.as_str()));
        let bits = dependencies.fold(1 << relations.len(), |bits, relation| {
            bits | relation.usage.0
        });
        relations.push(CatalogRelation {
            name: names[0].to_owned(),
            definition: definition.to_owned(),
            usage: CatalogUsage(bits),
        });
    }
    relations
});

/// The catalog relations that a statement needs: one bit for each index of [`RELATIONS`].
#[derive(Clone, Copy, Default)]
pub(crate) struct CatalogUsage(u64);

impl CatalogUsage {
    /// Adds the relation `name`, and returns whether the catalog has it.
    pub fn add_relation(&mut self, name: &str) -> bool {
        let relation = RELATIONS
            .iter()
            .find(|relation| relation.name.eq_ignore_ascii_case(name));
        relation
            .inspect(|relation| self.0 |= relation.usage.0)
            .is_some()
    }

    /// Returns `statement` with the definitions at the start of its WITH clause.
    pub fn add_definitions(self, statement: String) -> String {
        if self.0 == 0 {
            return statement;
        }
        let used = RELATIONS
            .iter()
            .enumerate()
            .filter(|(index, _)| self.0 >> index & 1 == 1);
        let definitions = used
            .map(|(_, relation)| relation.definition.as_str())
            .collect::<Vec<_>>()
            .join(",\n");
        let mut cursor = Cursor::new(&statement);
        cursor.accept_any(&["EXPLAIN QUERY PLAN", "EXPLAIN"]);
        let (keyword, separator) = if cursor.accept_any(&["WITH RECURSIVE", "WITH"]) {
            ("", ",")
        } else {
            ("WITH", "")
        };
        let (head, tail) = statement.split_at(cursor.get_consumed_end());
        format!("{head} {keyword} {definitions}{separator} {tail}")
    }
}

/// Returns a JSON array with a `[name, definition]` pair for each CHECK of a CREATE TABLE statement.
pub(crate) fn list_check_constraints(create_table_sql: &str) -> String {
    let mut cursor = Cursor::new(create_table_sql);
    let mut constraints = Vec::new();
    while cursor.peek().is_some() {
        let name = if cursor.accept("CONSTRAINT") {
            cursor.take_name().ok()
        } else {
            None
        };
        if cursor.accept("CHECK (")
            && let Ok(condition) = cursor.take_until(&[")"])
        {
            constraints.push(serde_json::json!([name, format!("CHECK ({condition})")]));
        }
        cursor.advance();
    }
    serde_json::Value::Array(constraints).to_string()
}

/// Returns a JSON object with the `keys` of a CREATE INDEX statement, and its `predicate`.
pub(crate) fn describe_index(create_index_sql: &str) -> String {
    let mut cursor = Cursor::new(create_index_sql);
    let _ = cursor.take_until(&["("]);
    let keys = cursor.take_optional_list(|cursor| {
        let key = cursor.take_until(&["ASC", "DESC", ",", ")"]);
        cursor.accept_any(&["ASC", "DESC"]);
        key
    });
    let predicate = cursor.accept("WHERE").then(|| cursor.take_until(&[]).ok());
    serde_json::json!({ "keys": keys.ok(), "predicate": predicate }).to_string()
}

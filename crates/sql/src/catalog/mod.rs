//! A read-only emulation of the parts of `pg_catalog` and `information_schema` that psql and drivers
//! query.
//!
//! Each catalog relation is a query over `sqlite_schema`, defined in `relations.sql`. A statement that
//! names one gets that query in its place, so the catalog is never stale.

mod client_queries;
mod describe;
mod description_cache;

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use tenure_protocol::SqlError;

pub(crate) use self::client_queries::adapt_client_query;
pub(crate) use self::describe::{
    describe_constraints, describe_indexes, describe_relation, fold_name,
};
pub(crate) use self::description_cache::describe_once;
use crate::errors::create_unsupported_error;
use crate::lexer::Lexer;
use crate::schema::definition::{Parser, join_items, join_names};
use crate::schema::{Column, Namespace, Relation, RelationKind};
use crate::split::split_statements;
use crate::types::{Type, iter_type_infos};
use crate::value::Value;

/// The one role, which owns every object.
pub(crate) const OWNER_NAME: &str = "tenure";

/// The functions that read the catalog, each with its result type, its relation and its key. The relation
/// has the columns `tenure_key` and `tenure_value`, which cannot hide a column of the calling query.
#[rustfmt::skip]
const LOOKUP_FUNCTIONS: [(&str, Type, &str, &str); 10] = [
    ("tenure_verbose_constraintdef", Type::Text, "tenure_verbose_definitions", "$1"),
    ("pg_get_constraintdef", Type::Text, "tenure_definitions", "$1"),
    ("pg_get_indexdef", Type::Text, "tenure_definitions", "$1"),
    ("pg_get_triggerdef", Type::Text, "tenure_definitions", "$1"),
    ("pg_get_viewdef", Type::Text, "tenure_definitions", "$1"),
    ("pg_get_serial_sequence", Type::Text, "tenure_serial_columns", "$1"),
    ("to_regclass", Type::REGCLASS, "tenure_references", "tenure_fold_name($1)"),
    ("regclass", Type::REGCLASS, "tenure_references", "tenure_fold_name($1)"),
    ("regclassout", Type::Text, "tenure_names", "$1"),
    ("tenure_named_regclass", Type::REGCLASS, "tenure_names", "$1"),
];

/// Returns whether the result of the function `name` depends on whether `public` is in the `search_path`.
pub(crate) fn depends_on_search_path(name: &str, constant_argument: Option<&Value<'_>>) -> bool {
    match name {
        "current_schema" | "current_schemas" | "pg_table_is_visible" | "pg_get_expr" => true,
        "regclass" | "to_regclass" | "pg_get_serial_sequence" => {
            !matches!(constant_argument, Some(Value::Text(text)) if text.contains('.'))
        }
        _ => LOOKUP_FUNCTIONS.iter().any(|it| it.0 == name),
    }
}

pub(crate) struct CatalogRelation {
    pub relation: Arc<Relation>,
    /// A query in SQLite's dialect.
    pub sql: String,
}

pub(crate) struct CatalogFunction {
    pub result_type: Type,
    /// An operand in SQLite's dialect, with `$1` for the first argument. The others are ignored.
    pub sql: String,
}

struct Definition {
    name: String,
    /// Empty for a relation that only other definitions read.
    columns: Vec<Column>,
    /// The common table expression.
    sql: String,
    /// The indexes in [`DEFINITIONS`] of this one and of all that it depends on.
    required_indexes: BTreeSet<usize>,
}

/// In dependency order.
static DEFINITIONS: LazyLock<Vec<Definition>> = LazyLock::new(|| {
    let type_rows = iter_type_infos().map(|info| {
        let name = info.get_catalog_name();
        format!(
            "({}, '{name}', {}, {})",
            info.oid.0, info.size, info.array_oid.0
        )
    });
    let types = format!(
        "tenure_types(oid oid, name name, size int2, array_oid oid) AS (VALUES {})",
        join_items(type_rows)
    );
    let mut definitions = Vec::new();
    for text in std::iter::once(&*types).chain(split_statements(include_str!("relations.sql"))) {
        definitions.push(parse_definition(text, &definitions).expect("relations.sql is valid"));
    }
    definitions
});

fn parse_definition(
    text: &str,
    earlier_definitions: &[Definition],
) -> Result<Definition, SqlError> {
    let mut parser = Parser::for_stored(text);
    let name = parser.take_name()?.text;
    let columns = parser.take_optional_list(|cursor| {
        let name = cursor.take_name()?;
        let type_name = cursor.take_until(&[",", ")"])?;
        let data_type = Type::from_catalog_name(type_name)
            .map_or_else(|| Type::from_name(type_name, &[]), Ok)?;
        Ok(Column::new(name, data_type))
    })?;
    parser.expect("AS")?;
    let query = parser.take_until(&[])?;
    let words = BTreeSet::from_iter(Lexer::new(query).map(|token| token.text));
    let dependencies = earlier_definitions
        .iter()
        .filter(|other| words.contains(&*other.name));
    let indexes = dependencies.flat_map(|dependency| dependency.required_indexes.iter().copied());
    let column_list = match columns.is_empty() {
        true => String::new(),
        false => format!(
            "({})",
            join_names(columns.iter().map(|column| &column.name))
        ),
    };
    Ok(Definition {
        sql: format!("{name}{column_list} AS MATERIALIZED {query}"),
        required_indexes: indexes.chain([earlier_definitions.len()]).collect(),
        name,
        columns,
    })
}

/// Returns the definition of `name`, and the `WITH` clause that defines it.
fn find_definition(name: &str) -> Option<(&'static Definition, String)> {
    let definition = DEFINITIONS
        .iter()
        .find(|definition| definition.name == name)?;
    let tables = definition
        .required_indexes
        .iter()
        .map(|index| &DEFINITIONS[*index].sql);
    Some((definition, format!("WITH {}", join_items(tables))))
}

pub(crate) fn find_relation(schema_name: Option<&str>, name: &str) -> Option<CatalogRelation> {
    let (definition, with_clause) = match schema_name {
        None | Some("pg_catalog") if name.starts_with("pg_") => find_definition(name)?,
        Some("information_schema") => find_definition(&format!("information_schema_{name}"))?,
        _ => return None,
    };
    let sql = format!("{with_clause} SELECT * FROM {}", definition.name);
    let kind = RelationKind::View {
        source_sql: None,
        query_sql: sql.clone(),
    };
    let relation = Arc::new(Relation::new(
        Namespace::Main,
        name,
        kind,
        definition.columns.clone(),
    ));
    Some(CatalogRelation { relation, sql })
}

pub(crate) fn find_function(name: &str) -> Option<CatalogFunction> {
    let (_, result_type, relation, key) = LOOKUP_FUNCTIONS
        .into_iter()
        .find(|(other, ..)| *other == name)?;
    let (_, with_clause) = find_definition(relation)?;
    let sql =
        format!("({with_clause} SELECT tenure_value FROM {relation} WHERE tenure_key = {key})");
    let add_default = |sql| format!("coalesce({sql}, iif($1 = 0, '-', CAST($1 AS TEXT)))");
    let sql = match name {
        "regclassout" => add_default(sql),
        "tenure_named_regclass" => format!("($1 || ' ' || {})", add_default(sql)),
        _ => sql,
    };
    Some(CatalogFunction { result_type, sql })
}

/// Fails unless `sql`, which reads `pg_settings`, asks for one of its rows. The gateway holds the other parameters.
pub(crate) fn check_settings_query(sql: &str) -> Result<(), SqlError> {
    let tokens = Vec::from_iter(Lexer::new(sql));
    let is_known = tokens.array_windows().any(|[operator, name]| {
        operator.text == "="
            && name.is_any(&["'max_index_keys'", "'default_transaction_isolation'"])
    });
    match is_known {
        true => Ok(()),
        false => Err(create_unsupported_error(
            "this query on pg_settings",
            "Use SHOW.",
        )),
    }
}

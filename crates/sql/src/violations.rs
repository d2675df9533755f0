//! Gives a constraint violation PostgreSQL's message and fields. `patches/310-violations.patch` in the engine
//! writes the SQLite messages that this reads.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::codec::{format_text, format_value, parse_untyped};
use tenure_sql_core::environment::Environment;
use tenure_sql_core::lexer::Kind;
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::value::Value;
use tenure_sql_core::violation_messages::{create_error, take_names, take_text};

use crate::catalog::format_index_keys;
use crate::schema::definition::{
    IndexDefinition, KeyKind, RECHECK_PREFIX, TableDefinition, join_items,
};
use crate::schema::{Namespace, ObjectKind, Schema, SchemaCache, SchemaSource, split_stored_name};

/// Returns any other `error` unchanged, and also one whose constraint the schema of `source` lacks.
pub fn describe_violation(
    error: SqlError,
    source: &dyn SchemaSource,
    environment: &dyn Environment,
) -> SqlError {
    if ![
        SqlState::UNIQUE_VIOLATION,
        SqlState::CHECK_VIOLATION,
        SqlState::NOT_NULL_VIOLATION,
        SqlState::FOREIGN_KEY_VIOLATION,
    ]
    .contains(&error.state)
    {
        return error;
    }
    let cache = SchemaCache::default();
    let schema = Schema::new(source, &cache);
    let Some(parts) = error.message.split_once(" constraint failed: ") else {
        return add_domain_fields(error, schema);
    };
    let description = match (error.state, parts) {
        (SqlState::UNIQUE_VIOLATION, ("UNIQUE", text)) => {
            describe_duplicate(text, schema, environment)
        }
        (SqlState::CHECK_VIOLATION, ("CHECK", text)) => describe_check(text),
        (SqlState::NOT_NULL_VIOLATION, ("NOT NULL", text)) => describe_null(text, schema),
        (SqlState::FOREIGN_KEY_VIOLATION, ("FOREIGN KEY", text)) => describe_foreign_key(text),
        _ => None,
    };
    description.unwrap_or(error)
}

/// A stored definition has only the message of a domain's violation.
fn add_domain_fields(mut error: SqlError, schema: Schema<'_>) -> SqlError {
    if error.diagnostics.schema.is_some() || !error.message.contains("domain ") {
        return error;
    }
    let types = schema.list_declared_types().unwrap_or_default().iter();
    let violations = types.flat_map(|it| it.list_violations());
    let matches = Vec::from_iter(violations.filter(|(_, it)| it.message == error.message));
    if let Some((_, first)) = matches.first() {
        error.diagnostics = first.diagnostics.clone();
        // The message does not tell which schema's domain it is.
        error.diagnostics.schema.take_if(|_| matches.len() > 1);
    }
    error
}

fn take_value(cursor: &mut TokenCursor<'_>) -> Option<Value<'static>> {
    cursor.accept_any(&["=", ","]).then_some(())?;
    let (kind, text) = (cursor.peek()?.kind, cursor.take_until(&[","]).ok()?);
    Some(match kind {
        Kind::String => unquote_text(text).into_owned().into(),
        Kind::Blob => Value::Blob(hex::decode(&text[2..text.len() - 1]).ok()?.into()),
        _ if text.contains('.') => Value::Real(text.parse().ok()?),
        _ => parse_untyped(text).into_owned(),
    })
}

fn describe_duplicate(
    text: &str,
    schema: Schema<'_>,
    environment: &dyn Environment,
) -> Option<SqlError> {
    let mut cursor = TokenCursor::for_stored(text);
    let (namespace, table_name, index_name) = take_names(&mut cursor)?;
    // Only an index build lists no key.
    let is_index_build = cursor.peek().is_none() && !index_name.is_empty();
    let column_indexes = Vec::from_iter(
        std::iter::from_fn(|| take_text(&mut cursor)).flat_map(|it| it.parse::<usize>()),
    );
    if is_index_build {
        let name = split_stored_name(&index_name).1;
        let mut error = create_error(SqlState::UNIQUE_VIOLATION, namespace, &table_name).1;
        error.message = format!("could not create unique index \"{name}\"");
        return Some(error.with_constraint(name));
    }
    let objects = schema
        .list_objects_in(namespace, "name IN (?1, ?2)", &[&table_name, &index_name])
        .ok()?;
    let find_sql = |kind| {
        objects
            .iter()
            .find(|object| object.kind == kind)
            .map(|object| &object.sql)
    };
    let table = TableDefinition::parse_stored(find_sql(ObjectKind::Table)?).ok()??;
    let index =
        match find_sql(ObjectKind::Index) {
            Some(sql) => IndexDefinition::parse_stored(sql).ok()?,
            // A rowid has no index.
            None => table.list_constraint_indexes().into_iter().find(|key| {
                match index_name.is_empty() {
                    true => {
                        key.constraint == Some(KeyKind::Primary)
                            && table.find_rowid_column().is_some()
                    }
                    false => key.find_key_columns(&table).as_ref() == Some(&column_indexes),
                }
            })?,
        };
    let mut error = create_error(SqlState::UNIQUE_VIOLATION, namespace, &table_name)
        .1
        .with_constraint(&index.name);
    error.message = format!(
        "duplicate key value violates unique constraint \"{}\"",
        index.name
    );
    let (keys, types): (Vec<_>, Vec<_>) = format_index_keys(&index, &table, environment)
        .into_iter()
        .unzip();
    let values = types.into_iter().enumerate().map(|(position, data_type)| {
        let value = take_value(&mut cursor)?;
        if (index.options.find_null_substitute(position)).is_some_and(|it| it.matches_value(&value))
        {
            return Some("null".to_owned());
        }
        Some(
            format_text(&value, data_type, environment)
                .unwrap_or_else(|_| format_value(&value).into_owned()),
        )
    });
    let values = Option::<Vec<_>>::from_iter(values).map(join_items);
    error.diagnostics.detail =
        values.map(|values| format!("Key ({})=({values}) already exists.", join_items(keys)));
    Some(error)
}

fn describe_check(text: &str) -> Option<SqlError> {
    let (namespace, table_name, name) = take_names(&mut TokenCursor::for_stored(text))?;
    let (name, (table, mut error)) = (
        name.trim_start_matches(RECHECK_PREFIX),
        create_error(SqlState::CHECK_VIOLATION, namespace, &table_name),
    );
    error.message =
        format!("new row for relation \"{table}\" violates check constraint \"{name}\"");
    Some(error.with_constraint(name))
}

/// `text` is a table, a dot and a column. Both names may have dots too.
fn describe_null(text: &str, schema: Schema<'_>) -> Option<SqlError> {
    text.rmatch_indices('.').find_map(|(offset, _)| {
        let column = &text[offset + 1..];
        let relation = schema
            .find_sqlite_relation(&text[..offset])
            .ok()?
            .filter(|it| it.find_column(column).is_some())?;
        let (table, mut error) = create_error(
            SqlState::NOT_NULL_VIOLATION,
            relation.namespace,
            &relation.name,
        );
        error.message = format!(
            "null value in column \"{column}\" of relation \"{table}\" violates not-null constraint"
        );
        error.diagnostics.column = Some(column.to_owned());
        Some(error)
    })
}

fn describe_foreign_key(text: &str) -> Option<SqlError> {
    let mut cursor = TokenCursor::for_stored(text);
    let name = take_text(&mut cursor).filter(|_| cursor.accept("of table"))?;
    let table_name = take_text(&mut cursor)?;
    let (table, mut error) = create_error(
        SqlState::FOREIGN_KEY_VIOLATION,
        Namespace::Main,
        &table_name,
    );
    error.message =
        format!("the write violates foreign key constraint \"{name}\" on table \"{table}\"");
    Some(error.with_constraint(&name))
}

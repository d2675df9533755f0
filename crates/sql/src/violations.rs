//! Gives a constraint violation PostgreSQL's message and fields. `patches/310-violations.patch` in the engine
//! writes the SQLite messages that this reads.

use tenure_protocol::{SqlError, SqlState};

use crate::catalog::format_index_keys;
use crate::codec::{format_text, format_value, parse_untyped};
use crate::cursor::Cursor;
use crate::environment::Environment;
use crate::lexer::Kind;
use crate::quoting::{quote_string, unquote_text};
use crate::schema::definition::{
    IndexDefinition, KeyKind, RECHECK_PREFIX, TableDefinition, join_items,
};
use crate::schema::{
    Namespace, ObjectKind, Schema, SchemaCache, SchemaSource, StoredObject, split_stored_name,
};
use crate::search_path::PUBLIC_SCHEMA;
use crate::value::Value;

/// Follows the name of a table in that of the copy into which `ALTER TABLE` writes its rows.
pub(crate) const REBUILT_TABLE_SUFFIX: &str = " (altered)";
const EXISTING_ROW_PREFIX: &str = "a row violates the new constraint ";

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

/// Returns the message for a row of `table` that violates the new constraint, or the `NOT NULL` of the column, `name`.
pub(crate) fn format_existing_violation(table: &StoredObject, name: &str) -> String {
    let names = [table.namespace.get_sqlite_name(), &table.name, name].map(quote_string);
    [EXISTING_ROW_PREFIX, &names.join(" ")].concat()
}

/// Returns `None` unless `message` is a result of [`format_existing_violation`].
pub(crate) fn describe_existing_violation(state: SqlState, message: &str) -> Option<SqlError> {
    let text = message.strip_prefix(EXISTING_ROW_PREFIX)?;
    let (namespace, table_name, name) = take_names(&mut Cursor::for_stored(text))?;
    let (table, mut error) = create_error(state, namespace, &table_name);
    if state == SqlState::NOT_NULL_VIOLATION {
        error.message = format!("column \"{name}\" of relation \"{table}\" contains null values");
        error.diagnostics.column = Some(name);
        return Some(error);
    }
    error.message =
        format!("constraint \"{name}\" of relation \"{table}\" is violated by some row");
    Some(error.with_constraint(&name))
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

/// Returns the table's own name, and an error with its fields and without a message.
fn create_error(state: SqlState, namespace: Namespace, stored_name: &str) -> (&str, SqlError) {
    let (schema, table) = split_stored_name(stored_name);
    let table = table.strip_suffix(REBUILT_TABLE_SUFFIX).unwrap_or(table);
    let default_schema = if namespace == Namespace::Temp {
        "pg_temp"
    } else {
        PUBLIC_SCHEMA
    };
    (
        table,
        SqlError::new(state, "").with_table(schema.unwrap_or(default_schema), table),
    )
}

fn take_text(cursor: &mut Cursor<'_>) -> Option<String> {
    let token = cursor
        .take_if(|token| matches!(token.kind, Kind::String | Kind::QuotedName))
        .ok()?;
    Some(unquote_text(token.text).into_owned())
}

/// Consumes the names of a database, a table, and a check or an index.
fn take_names(cursor: &mut Cursor<'_>) -> Option<(Namespace, String, String)> {
    Some((
        Namespace::from_name(&take_text(cursor)?)?,
        take_text(cursor)?,
        take_text(cursor)?,
    ))
}

fn take_value(cursor: &mut Cursor<'_>) -> Option<Value<'static>> {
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
    let mut cursor = Cursor::for_stored(text);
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
    let values = types.into_iter().map(|data_type| {
        let value = take_value(&mut cursor)?;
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
    let (namespace, table_name, name) = take_names(&mut Cursor::for_stored(text))?;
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
    let mut cursor = Cursor::for_stored(text);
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

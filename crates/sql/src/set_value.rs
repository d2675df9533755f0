//! Translates `SELECT setval(...)`, with which dumps and fixture loaders move a sequence.
//!
//! A query cannot write in SQLite, so the statement becomes an `INSERT` into `sqlite_sequence`.

use tenure_protocol::statement::{Column, TypeOid};
use tenure_protocol::{SqlError, SqlState};

use crate::ddl::{create_sequence_error, find_object, render_error};
use crate::quoting::quote_string;
use crate::schema::definition::Parser;
use crate::schema::{ObjectKind, Schema, StoredSequence};
use crate::translate::{ResultShape, Translation, translate_data_statement};
use crate::types::oid;

pub(crate) const SET_VALUE_FUNCTION: &str = "setval";

/// `sql` starts with `SELECT setval(`.
pub(crate) fn translate_set_value(
    sql: &str,
    declared_types: &[TypeOid],
    schema: Schema<'_>,
) -> Result<Translation, SqlError> {
    let parser = &mut Parser::for_session(sql, schema);
    parser.expect("SELECT")?;
    parser.accept_call(SET_VALUE_FUNCTION);
    let Some(StoredSequence {
        object,
        column: Some(column),
        ..
    }) = take_sequence(parser, schema)?
    else {
        return Err(create_sequence_error("setval on this sequence"));
    };
    parser.expect(",")?;
    let value = parser.take_until(&[",", ")"])?;
    let is_called = match parser.accept(",") {
        true => parser.take_until(&[",", ")"])?,
        false => "true",
    };
    parser.expect(")")?;
    let name = match parser.accept("AS") {
        true => parser.take_new_name()?.text,
        false => SET_VALUE_FUNCTION.to_owned(),
    };
    if !column.uses_sequence()
        || parser
            .peek()
            .is_some_and(|it| !it.is_any(&["FROM", "WHERE", ";"]))
    {
        return Err(create_sequence_error("this use of setval"));
    }
    let clauses = &sql[parser.get_consumed_end()..];
    let query =
        format!("SELECT CAST(({value}) AS bigint), CAST(({is_called}) AS boolean) {clauses}");
    let mut translation = translate_data_statement(&query, declared_types, schema)?;

    let (query, max_id) = (&translation.statements[0], column.get_max_id());
    let sequences = format!("{}.sqlite_sequence", object.namespace.get_sqlite_name());
    let table = quote_string(&object.name);
    let range_error = render_error(
        SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
        &format!("setval: the value is out of bounds (1..{max_id})"),
    );
    let count_error = render_error(
        SqlState::FEATURE_NOT_SUPPORTED,
        "setval in a query with several rows is not supported",
    );
    translation.statements[0] = format!(
        "WITH tenure_arguments (value, is_called) AS MATERIALIZED ({query}) \
         INSERT OR REPLACE INTO {sequences} (rowid, name, seq) SELECT s.rowid, {table}, CASE \
         WHEN count(*) OVER () > 1 THEN {count_error} WHEN value + is_called IS NULL THEN ifnull(s.seq, 0) \
         WHEN value BETWEEN 1 AND {max_id} THEN value - 1 + is_called ELSE {range_error} END \
         FROM tenure_arguments LEFT JOIN {sequences} AS s ON s.name = {table} \
         RETURNING (SELECT seq + (NOT is_called) + 0 * value FROM tenure_arguments)"
    );
    translation.result_shape = ResultShape::Resolved(vec![Column::new(name, oid::INT8)]);
    Ok(translation)
}

/// Consumes a literal, or a call of `pg_get_serial_sequence` on literals.
fn take_sequence(
    parser: &mut Parser<'_>,
    schema: Schema<'_>,
) -> Result<Option<StoredSequence>, SqlError> {
    if !parser.accept_call("pg_get_serial_sequence") {
        return schema
            .get_sequence(&parser.take_relation_literal()?)
            .map(Some);
    }
    let table = find_object(
        schema,
        ObjectKind::Table,
        &parser.take_relation_literal()?,
        false,
    )?;
    parser.expect(",")?;
    let column_name = parser.take_option_value()?;
    parser.expect(")")?;
    let sequence = table.and_then(StoredSequence::from_object);
    Ok(sequence.filter(|it| {
        it.column
            .as_ref()
            .is_some_and(|column| column.name == column_name)
    }))
}

//! Translates `SELECT setval(...)`, with which dumps and fixture loaders move a sequence.

use tenure_protocol::SqlError;
use tenure_protocol::statement::{Column, TypeOid};

use crate::ddl::{create_sequence_error, find_object};
use crate::quoting::quote_string;
use crate::schema::definition::Parser;
use crate::schema::{Namespace, ObjectKind, Schema, StoredSequence};
use crate::sequence_calls::{self, SequenceTarget};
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
        sequence,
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
    let target = SequenceTarget {
        name: sequence.name,
        is_temp: object.namespace == Namespace::Temp,
        table: object.name,
        max_value: column.get_max_id(),
    };
    translation.statements[0] = format!(
        "WITH tenure_arguments (value, is_called) AS ({}) SELECT {}({}, value, is_called) FROM tenure_arguments",
        translation.statements[0],
        sequence_calls::SET_VALUE_FUNCTION,
        quote_string(&target.encode_argument())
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

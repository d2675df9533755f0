//! Passes the expressions and queries of a definition through the resolver.

use tenure_protocol::{SqlError, SqlState};

use super::names::check_column_name;
use crate::compile::{
    CompiledExpression, CompiledQuery, compile_stored_query, compile_table_expression,
};
use crate::datetime::mark_zone_calls;
use crate::identifier::Identifier;
use crate::routines::Volatility;
use crate::schema::definition::Expression;
use crate::schema::{Namespace, Relation, Schema};
use crate::types::Type;

/// Replaces the SQLite text of `expression` with the translation of its source.
pub(super) fn translate_source(
    expression: &mut Expression,
    table: Option<&Relation>,
    target: Option<Type>,
    schema: Schema<'_>,
) -> Result<CompiledExpression, SqlError> {
    let source = expression
        .source
        .get_or_insert_with(|| expression.sql.clone());
    let translation = compile_table_expression(source, table, target, schema)?;
    expression.sql = mark_zone_calls(&translation.sql);
    Ok(translation)
}

/// Like [`translate_source`], for an expression whose value is stored in a row or an index.
pub(super) fn translate_immutable_source(
    expression: &mut Expression,
    table: &Relation,
    target: Option<Type>,
    schema: Schema<'_>,
) -> Result<Type, SqlError> {
    let translation = translate_source(expression, Some(table), target, schema)?;
    if translation.volatility != Volatility::Immutable {
        let message = "functions in an index or a generated column must be immutable";
        return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
    }
    Ok(translation.data_type)
}

/// Translates the query that defines a relation. `column_names` replace the first of its own.
pub(super) fn translate_named_query(
    source: &str,
    column_names: &[Identifier],
    stored_in: Option<Namespace>,
    schema: Schema<'_>,
) -> Result<CompiledQuery, SqlError> {
    let mut query = compile_stored_query(source, stored_in, schema)?;
    if column_names.len() > query.columns.len() {
        return Err(SqlError::new(
            SqlState::SYNTAX_ERROR,
            "too many column names were specified",
        ));
    }
    for ((name, _), new_name) in query.columns.iter_mut().zip(column_names) {
        *name = new_name.clone().into_truncated();
    }
    for (index, (name, _)) in query.columns.iter().enumerate() {
        check_column_name(
            name,
            query.columns[..index]
                .iter()
                .map(|(name, _)| (&**name, name.ignores_case)),
        )?;
    }
    Ok(query)
}

//! Passes the expressions and queries of a definition through the resolver.

use std::collections::BTreeSet;

use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::datetime::mark_zone_calls;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::search_path::SearchPath;
use tenure_sql_core::types::Type;

use super::names::check_column_name;
use crate::bound_names::iter_bound_names;
use crate::bound_source::{BoundSource, Form};
use crate::compile::{CompiledExpression, CompiledQuery, compile_in_scope, compile_stored_query};
use crate::resolve::{RoutineScope, list_routine_oids};
use crate::schema::definition::Expression;
use crate::schema::{Namespace, Relation, Schema};

/// Decides what the names in the source of an expression denote.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SourceKind {
    /// It is a part of the statement, and follows the `search_path`.
    New,
    /// It keeps the objects of its earlier translation.
    Stored,
    /// The same, but a column that it reads has changed its type, for which a call may need another overload.
    Retyped,
}

/// Replaces the SQLite text of `expression` with the translation of its source. `schema` is the session's.
pub(super) fn translate_source(
    expression: &mut Expression,
    kind: SourceKind,
    table: Option<&Relation>,
    target: Option<Type>,
    schema: Schema<'_>,
) -> Result<CompiledExpression, SqlError> {
    let source = (expression.source).get_or_insert_with(|| expression.sql.clone());
    let oids = list_routine_oids(&expression.sql);
    // Only a `search_path` has told the routines with one name apart.
    if kind != SourceKind::New
        && oids.len() > 1
        && compile_in_scope(
            source,
            RoutineScope::Exact(oids.clone()),
            table,
            target,
            schema,
        )
        .is_err_and(|it| it.state == SqlState::AMBIGUOUS_FUNCTION)
        && let Ok(bound) = BoundSource::new(
            Form::Expression { table, target },
            source,
            &expression.sql,
            None,
            schema,
        )?
        && let Some(text) = bound.format_text(schema.with_search_path(&SearchPath::EMPTY))?
    {
        *source = text;
    }
    let compile = |scope| compile_in_scope(source, scope, table, target, schema);
    let translation = match kind {
        SourceKind::New => compile(RoutineScope::SearchPath)?,
        SourceKind::Stored => compile(RoutineScope::Exact(oids))?,
        SourceKind::Retyped => match (
            compile(RoutineScope::Exact(oids.clone())),
            compile(RoutineScope::Overloads(oids)),
        ) {
            // PostgreSQL's choice depends on the implicit casts that it has stored.
            (Ok(kept), Ok(best))
                if list_routine_oids(&kept.sql) != list_routine_oids(&best.sql) =>
            {
                return Err(create_rebinding_error("a call", "overload"));
            }
            (Ok(kept), _) => kept,
            (Err(_), best) => best?,
        },
    };
    let [old_names, new_names] =
        [&expression.sql, &translation.sql].map(|sql| BTreeSet::from_iter(iter_bound_names(sql)));
    if kind != SourceKind::New && !new_names.is_subset(&old_names) {
        return Err(create_rebinding_error("a regclass literal", "relation"));
    }
    expression.sql = mark_zone_calls(&translation.sql);
    Ok(translation)
}

fn create_rebinding_error(subject: &str, object: &str) -> SqlError {
    create_unsupported_error(
        &format!(
            "a change after which {subject} in a default, check, index or generated column could denote another {object}"
        ),
        "Drop that definition first, and create it again afterwards.",
    )
}

/// Like [`translate_source`], with the parentheses that SQLite requires around a default that is no literal.
pub(super) fn translate_default_source(
    default: &mut Expression,
    kind: SourceKind,
    target: Type,
    schema: Schema<'_>,
) -> Result<CompiledExpression, SqlError> {
    let translation = translate_source(default, kind, None, Some(target), schema)?;
    if !translation.is_constant {
        default.sql = format!("({})", default.sql);
    }
    Ok(translation)
}

/// Like [`translate_source`], for an expression whose value is stored in a row or an index.
pub(super) fn translate_immutable_source(
    expression: &mut Expression,
    kind: SourceKind,
    table: &Relation,
    target: Option<Type>,
    mut schema: Schema<'_>,
) -> Result<Type, SqlError> {
    schema.infers_volatility = schema.get_source().get_cluster_version() >= ClusterVersion(7);
    let translation = translate_source(expression, kind, Some(table), target, schema)?;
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
    if let Some(error) = query.refusal {
        return Err(error);
    } else if query.has_aliased_whole_row && *schema.search_path != SearchPath::DEFAULT {
        // `check_view_source` could not tell whether the table has changed.
        return Err(create_unsupported_error(
            "a view with the whole row of a table that has column aliases, under this search_path,",
            "Omit the column aliases, or run RESET search_path first.",
        ));
    } else if column_names.len() > query.columns.len() {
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

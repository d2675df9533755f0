//! `CREATE` and `REFRESH MATERIALIZED VIEW`, and what keeps the [two parts](crate::schema::materialized_views) of one together.

use tenure_protocol::{ClusterVersion, ErrorOrigin, SqlError, SqlState};
use tenure_sql_core::builtins::render_conversion;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::quote_name;

use super::drop::drop_object;
use super::expressions::translate_named_query;
use super::names::{NewName, find_object, get_qualifier, get_relation, qualify_name};
use super::script::Script;
use super::table::{TableEditor, create_table_from_query, take_query};
use super::take_change;
use super::types::check_row_type_name;
use super::view::define_view;
use crate::schema::definition::{Parser, ViewDefinition, join_items};
use crate::schema::materialized_views::{Materialization, format_query_name};
use crate::schema::{Namespace, ObjectKind, Relation, Schema, StoredObject};

fn get_materialization(has_data: bool) -> Option<Materialization> {
    Some(if has_data {
        Materialization::Populated
    } else {
        Materialization::Unpopulated
    })
}

/// PostgreSQL refuses these too.
fn create_refusal(feature: &str, hint: &str) -> SqlError {
    create_unsupported_error(feature, hint).with_origin(ErrorOrigin::Program)
}

pub(super) fn create_materialized_view(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let new_name = NewName::parse(parser, false)?;
    let query = take_change(parser, |parser| {
        let column_names = parser.take_optional_names()?;
        parser.accept("USING heap");
        parser.skip_storage_clause("WITH")?;
        parser.expect("AS")?;
        take_query(parser, column_names)
    })?;
    script
        .schema
        .require_version(ClusterVersion(7), "a materialized view")?;
    if !new_name.check_available(script.schema)? {
        return Ok(());
    }
    let mut query = query?;
    let relations =
        translate_named_query(&query.sql, &query.column_names, None, script.session_schema)?
            .relations;
    if new_name.get_namespace() == Namespace::Temp
        || relations.iter().any(|it| it.namespace == Namespace::Temp)
    {
        return Err(create_refusal(
            "a materialized view that is temporary or uses a temp object",
            "Use CREATE TEMP TABLE AS.",
        ));
    }
    check_row_type_name(script.schema, Namespace::Main, &new_name.name)?;
    let query_name = NewName {
        namespace: Some(Namespace::Main),
        name: format_query_name(&new_name.name).into(),
        is_optional: false,
    };
    define_view(script, query_name, &query.column_names, &query.sql, false)?;
    (script.keeps_objects, query.materialization) = (true, get_materialization(query.has_data));
    create_table_from_query(script, new_name, &query, false)
}

/// Both forms replace all rows in the statement's transaction, which no reader waits for.
pub(super) fn refresh_materialized_view(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    parser.expect("MATERIALIZED VIEW")?;
    let is_concurrent = parser.accept("CONCURRENTLY");
    let name = parser.take_qualified_name()?;
    let has_data = parser.accept("WITH DATA") || !parser.accept("WITH NO DATA");
    parser.expect_end()?;
    let relation = get_relation(script.schema, &name)?;
    if relation.materialization.is_none() {
        return Err(create_kind_error(&relation.name));
    } else if is_concurrent {
        check_concurrent_refresh(&relation, has_data)?;
    }
    script.keeps_objects = true;
    if relation.materialization != get_materialization(has_data) {
        let mut editor = TableEditor::open_by_name(script, &name)?;
        editor.current.table.materialization = get_materialization(has_data);
        editor.finish()?;
    }
    let table_name = qualify_name(Namespace::Main, &relation.name);
    script.add_statement(format!("DELETE FROM {table_name}"))?;
    let table = find_object(script.schema, ObjectKind::Table, &name, false)?;
    // An import writes the rows that the source has.
    if let Some(table) = table.filter(|_| has_data && !script.schema.source.is_import_mode()) {
        let query = script
            .schema
            .find_materialized_part(&table)?
            .ok_or_else(|| create_kind_error(&table.name))?;
        let names = ViewDefinition::parse_stored(&query.sql)?.column_names;
        let values = (names.iter().zip(&relation.columns))
            .map(|(name, it)| render_conversion(&quote_name(name), it.data_type));
        let query_name = qualify_name(Namespace::Main, &query.name);
        script.add_statement(format!(
            "INSERT INTO {table_name} SELECT {} FROM {query_name}",
            join_items(values)
        ))?;
        script.copies_domain_values = relation.columns.iter().any(|it| it.domain_oid.is_some());
    }
    Ok(())
}

fn check_concurrent_refresh(relation: &Relation, has_data: bool) -> Result<(), SqlError> {
    if relation.materialization == Some(Materialization::Unpopulated) {
        Err(create_refusal(
            "CONCURRENTLY for a materialized view that is not populated",
            "Omit CONCURRENTLY once.",
        ))
    } else if !has_data {
        Err(SqlError::new(
            SqlState::SYNTAX_ERROR,
            "CONCURRENTLY and WITH NO DATA cannot be used together",
        ))
    } else if relation
        .unique_keys
        .iter()
        .all(|key| key.column_indexes.is_empty())
    {
        let message = format!(
            "cannot refresh materialized view \"{}\" concurrently",
            relation.name
        );
        Err(
            SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("Create a unique index on its columns, without a WHERE clause."),
        )
    } else {
        Ok(())
    }
}

fn create_kind_error(name: &str) -> SqlError {
    SqlError::new(
        SqlState::WRONG_OBJECT_TYPE,
        format!("\"{name}\" is not a materialized view"),
    )
}

/// `is_materialized` is whether the statement has called `object` a materialized view.
pub(super) fn check_table_kind(
    object: &StoredObject,
    is_materialized: bool,
) -> Result<(), SqlError> {
    match is_materialized {
        true if !object.is_materialized() => Err(create_kind_error(&object.name)),
        true => Ok(()),
        false => object.check_not_materialized(),
    }
}

/// Adds the other part of each materialized view that has one among the `objects` from `start` on.
pub(super) fn add_materialized_parts(
    schema: Schema<'_>,
    objects: &mut Vec<StoredObject>,
    start: usize,
) -> Result<(), SqlError> {
    for index in start..objects.len() {
        let part = schema.find_materialized_part(&objects[index])?;
        objects.extend(part.filter(|it| !objects.contains(it)));
    }
    Ok(())
}

/// Follows the rename of `table`, if that is a materialized view.
pub(super) fn rename_materialized_query(
    script: &mut Script<'_>,
    table: &StoredObject,
    new_name: &Identifier,
) -> Result<(), SqlError> {
    let Some(query) = script.schema.find_materialized_part(table)? else {
        return Ok(());
    };
    let view = ViewDefinition {
        name: format_query_name(new_name).into(),
        ..ViewDefinition::parse_stored(&query.sql)?
    };
    drop_object(script, &query)?;
    script.add_statement(view.render_statement(&get_qualifier(Namespace::Main)))
}

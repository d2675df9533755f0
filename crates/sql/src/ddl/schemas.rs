//! `CREATE SCHEMA`, `ALTER SCHEMA` and `DROP SCHEMA`.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::value::Value;

use super::dependencies::create_dependency_error;
use super::drop::{accept_cascade, add_dependent_views, drop_object, remove_references};
use super::names::skip_owner;
use super::routine::{drop_routines_of_relations, drop_routines_where};
use super::script::Script;
use super::types::drop_with_dependents;
use crate::schema::definition::{Parser, Placeholder};
use crate::schema::{Namespace, ObjectKind, join_stored_name};

pub(super) fn create_schema(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF NOT EXISTS");
    let name = parser.take_new_name()?;
    // The database's one user stands for every role.
    parser
        .accept("AUTHORIZATION")
        .then(|| parser.take_name())
        .transpose()?;
    parser.expect_end()?;
    if name.text == "public" || !script.schema.list_schema_objects(&name)?.is_empty() {
        let message = format!("schema \"{name}\" already exists");
        return (is_optional.then_some(()))
            .ok_or(SqlError::new(SqlState::DUPLICATE_SCHEMA, message));
    }
    check_not_reserved(&name)?;
    // A database's one user has the database's name.
    if script.schema.query_rows("SELECT current_database()", &[])? == [[Value::from(&*name)]] {
        let feature = "a schema with the user's name, which \"$user\" puts first in search_path,";
        return Err(create_unsupported_error(feature, "Choose another name."));
    }
    script.create_placeholder(&join_stored_name(Some(&name), ""), Placeholder::Schema)
}

pub(super) fn alter_schema(parser: &mut Parser<'_>, script: &Script<'_>) -> Result<(), SqlError> {
    let name = parser.take_name()?;
    let sets_owner = skip_owner(parser)?;
    (script.schema).check_schema_exists(Some(&*name).filter(|name| *name != "public"))?;
    match sets_owner {
        true => Ok(()),
        false => Err(create_unsupported_error(
            "renaming a schema",
            "Create another one.",
        )),
    }
}

pub(super) fn drop_schemas(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF EXISTS");
    let names = parser.take_list(Parser::take_name)?;
    let cascades = accept_cascade(parser);
    parser.expect_end()?;
    let (mut relations, mut types) = (Vec::new(), Vec::new());

    for name in names.clone() {
        check_not_reserved(&name)?;
        (script.schema).check_schema_exists((!is_optional).then_some(&name))?;
        let objects = script.schema.list_schema_objects(&name)?;
        types.extend(
            script
                .schema
                .list_declared_types()?
                .iter()
                .filter(|it| it.schema.as_deref() == Some(&*name))
                .cloned(),
        );
        let dependent = (objects.get(1).map(|it| it.to_string()))
            .or_else(|| types.first().map(|it| format!("type \"{}\"", it.name)));
        if let (false, Some(dependent)) = (cascades, dependent) {
            return Err(create_dependency_error(
                &format!("schema \"{name}\""),
                &dependent,
            ));
        }
        relations.extend(objects);
    }
    relations.retain(|object| matches!(object.kind, ObjectKind::Table | ObjectKind::View));
    remove_references(script, &relations)?;
    add_dependent_views(script.schema, &mut relations, true)?;
    relations
        .iter()
        .try_for_each(|object| drop_object(script, object))?;
    script.cascade_to_sequence_uses(&relations);
    drop_with_dependents(script, types, true)?;
    for name in names {
        drop_routines_where(script, &format!("schema \"{name}\""), cascades, |it| {
            it.schema.as_ref() == Some(&name.text)
        })?;
    }
    drop_routines_of_relations(script, &relations, true)
}

/// A quote could be taken for the end of the schema's part of a stored name.
fn check_not_reserved(name: &str) -> Result<(), SqlError> {
    if Namespace::from_name(name).is_some()
        || name.starts_with("pg_")
        || name == "information_schema"
        || name.contains('"')
    {
        let feature = format!("creating or dropping the schema \"{name}\"");
        return Err(create_unsupported_error(
            &feature,
            "Use another name, or drop its tables.",
        ));
    }
    Ok(())
}

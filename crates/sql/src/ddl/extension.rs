//! `CREATE EXTENSION` and `DROP EXTENSION`. They only record the extension, whose functions are built in.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::{abbreviate_text, create_type_error, create_unsupported_error};
use tenure_sql_core::functions::EXTENSIONS;
use tenure_sql_core::types::{Type, is_extension_type};

use super::dependencies::create_dependency_error;
use super::drop::accept_cascade;
use super::names::create_missing_error;
use super::script::Script;
use crate::schema::definition::{Parser, join_items};
use crate::schema::stored_catalog::{EntryKey, EntryKind};
use crate::schema::{Namespace, Schema};

pub(super) fn create_extension(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF NOT EXISTS");
    let name = parser.take_name()?;
    parser.accept("WITH");
    let schema_name = parser
        .accept("SCHEMA")
        .then(|| parser.take_name())
        .transpose()?;
    parser.accept("CASCADE");
    parser.expect_end()?;
    let Some((_, version)) = EXTENSIONS.iter().find(|extension| extension.0 == name.text) else {
        let hint = format!(
            "The extensions are {}.",
            join_items(EXTENSIONS.map(|extension| extension.0))
        );
        return Err(create_unsupported_error(
            &format!("the extension \"{}\"", abbreviate_text(&name)),
            &hint,
        ));
    };
    if schema_name.is_some_and(|it| !matches!(&*it.text, "public" | "pg_catalog")) {
        return Err(create_unsupported_error(
            "an extension in this schema",
            "Create it in public.",
        ));
    }
    if name.text == "pg_stat_statements" {
        (script.schema)
            .require_version(tenure_protocol::ClusterVersion(7), "pg_stat_statements")?;
    }
    let key = EntryKey::new(EntryKind::Extension, "", &name);
    if script.schema.find_entry(&key)?.is_some() {
        let message = format!("extension \"{name}\" already exists");
        return is_optional
            .then_some(())
            .ok_or(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
    }
    key.render_creation(version)
        .into_iter()
        .for_each(|edit| script.edit_catalog(Namespace::Main, edit));
    Ok(())
}

pub(super) fn drop_extensions(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF EXISTS");
    let names = parser.take_list(Parser::take_name)?;
    accept_cascade(parser);
    parser.expect_end()?;
    for name in names {
        let usage = format!("\"type\":\"{name}");
        if let Some(object) = script
            .schema
            .list_objects("instr(sql, ?1)", &[&usage])?
            .first()
            .filter(|_| is_extension_type(&name))
        {
            return Err(
                create_dependency_error(&format!("extension {name}"), &object.to_string())
                    .with_hint("Drop its columns first."),
            );
        }
        match get_extension_key(script.schema, &name) {
            Err(error) if is_optional && error.state == SqlState::UNDEFINED_OBJECT => {}
            key => script.edit_catalog(Namespace::Main, key?.render_deletion()),
        }
    }
    Ok(())
}

pub(super) fn get_extension_key(schema: Schema<'_>, name: &str) -> Result<EntryKey, SqlError> {
    let entry = schema.find_entry(&EntryKey::new(EntryKind::Extension, "", name))?;
    entry
        .map(|entry| entry.key)
        .ok_or_else(|| create_missing_error(SqlState::UNDEFINED_OBJECT, "extension", name))
}

/// Fails if one of `types` belongs to an extension that the database lacks.
pub(super) fn check_extension_types(
    schema: Schema<'_>,
    types: impl Iterator<Item = Type>,
) -> Result<(), SqlError> {
    for name in types
        .map(Type::get_catalog_name)
        .filter(|name| is_extension_type(name))
    {
        schema
            .find_entry(&EntryKey::new(EntryKind::Extension, "", name))?
            .ok_or_else(|| create_type_error(name))?;
    }
    Ok(())
}

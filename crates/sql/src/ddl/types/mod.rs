//! `CREATE TYPE`, `ALTER TYPE` and their forms for domains. Each type is an entry of the stored catalog.

mod composites;
mod domains;
mod drop;
mod enums;
mod label_literals;

use std::sync::Arc;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::{create_type_error, create_unsupported_error};
use tenure_sql_core::search_path::PUBLIC_SCHEMA;
use tenure_sql_core::types::{TypeBody, UserType};

pub(super) use self::domains::{
    create_domain, describe_domain, remove_domain_calls, render_violation_test,
};
pub(crate) use self::domains::{create_value_relation, translate_domain_default};
pub(super) use self::drop::{drop_types, drop_with_dependents};
use super::names::skip_owner;
use super::script::Script;
use crate::schema::definition::Parser;
use crate::schema::stored_catalog::{EntryKey, EntryKind};
use crate::schema::{Namespace, Schema, join_stored_name, split_stored_name};

pub(super) fn create_type(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let name = take_new_name(parser, script)?;
    let body = if parser.accept("AS ENUM") {
        enums::take_labels(parser)?
    } else if parser.accept("AS (") {
        composites::take_fields(parser)?
    } else {
        return Err(create_unsupported_error(
            "a range, base or shell type",
            "Use an enum, a composite type or a domain.",
        ));
    };
    parser.expect_end()?;
    add_type(script, &name, &body)
}

/// Returns the stored name.
fn take_new_name(parser: &mut Parser<'_>, script: &Script<'_>) -> Result<String, SqlError> {
    let mut name = parser.take_name_without_search_path()?;
    if name.namespace.is_none() {
        name = script.session_schema.qualify_new_name(name.name)?;
    }
    match name.namespace {
        Some(Namespace::Temp) => Err(create_unsupported_error(
            "a temporary type",
            "Create it in another schema.",
        )),
        _ => Ok(name.name.into_truncated().text),
    }
}

fn add_type(script: &mut Script<'_>, stored_name: &str, body: &TypeBody) -> Result<(), SqlError> {
    check_name_available(script.schema, stored_name)?;
    for edit in EntryKey::new(EntryKind::Type, "", stored_name)
        .render_creation(&serde_json::json!(body).to_string())
    {
        script.edit_catalog(Namespace::Main, edit);
    }
    Ok(())
}

fn store_definition(script: &mut Script<'_>, user_type: &UserType) {
    let definition = serde_json::json!(user_type.body).to_string();
    script.edit_catalog(
        Namespace::Main,
        EntryKey::for_type(user_type).render_definition_change(&definition),
    );
}

/// Each table and view has a row type with its own name.
fn check_name_available(schema: Schema<'_>, stored_name: &str) -> Result<(), SqlError> {
    schema.check_schema_exists(split_stored_name(stored_name).0)?;
    match schema
        .find_relation_oid(Namespace::Main, stored_name)?
        .is_some()
        || schema.find_declared_type(stored_name)?.is_some()
    {
        true => Err(create_duplicate_error(stored_name)),
        false => Ok(()),
    }
}

/// Fails if a type has the name that a table or view is to get.
pub(super) fn check_row_type_name(
    schema: Schema<'_>,
    namespace: Namespace,
    stored_name: &str,
) -> Result<(), SqlError> {
    match schema
        .find_declared_type(stored_name)?
        .filter(|_| namespace == Namespace::Main)
    {
        Some(other) if matches!(other.body, TypeBody::Composite(_)) => Err(SqlError::new(
            SqlState::DUPLICATE_TABLE,
            format!("relation \"{}\" already exists", other.name),
        )),
        Some(_) => Err(create_duplicate_error(stored_name)),
        None => Ok(()),
    }
}

fn create_duplicate_error(stored_name: &str) -> SqlError {
    SqlError::new(
        SqlState::DUPLICATE_OBJECT,
        format!(
            "type \"{}\" already exists",
            split_stored_name(stored_name).1
        ),
    )
}

fn take_path(parser: &mut Parser<'_>) -> Result<Vec<String>, SqlError> {
    let mut path = vec![parser.take_name()?.text];
    if parser.accept(".") {
        path.push(parser.take_name()?.text);
    }
    Ok(path)
}

/// Returns `None` if no type has the name `path`, and fails if the statement cannot apply to that type.
fn find_type(
    schema: Schema<'_>,
    path: &[String],
    expects_domain: bool,
) -> Result<Option<Arc<UserType>>, SqlError> {
    let user_type = schema.find_user_type(path)?;
    let (state, problem) = match user_type.as_deref() {
        Some(it) if expects_domain && it.as_domain().is_none() => {
            (SqlState::WRONG_OBJECT_TYPE, "is not a domain")
        }
        Some(it) if matches!(it.body, TypeBody::Row(_)) => (
            SqlState::DEPENDENT_OBJECTS_STILL_EXIST,
            "is the row type of a relation, which requires it",
        ),
        _ => return Ok(user_type),
    };
    Err(SqlError::new(
        state,
        format!("\"{}\" {problem}", path.join(".")),
    ))
}

pub(super) fn get_type(
    schema: Schema<'_>,
    path: &[String],
    expects_domain: bool,
) -> Result<Arc<UserType>, SqlError> {
    match (find_type(schema, path, expects_domain)?, path) {
        (Some(user_type), _) => return Ok(user_type),
        (None, [name, _]) if Namespace::from_name(name).is_none() => {
            schema.check_schema_exists(Some(name))?
        }
        (None, _) => {}
    }
    Err(create_type_error(&path.join(".")))
}

pub(super) fn alter_type(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_domain: bool,
) -> Result<(), SqlError> {
    let user_type = get_type(script.session_schema, &take_path(parser)?, is_domain)?;
    let new_name = if skip_owner(parser)? {
        return Ok(());
    } else if parser.accept("RENAME TO") {
        join_stored_name(user_type.schema.as_deref(), &parser.take_new_name()?)
    } else if parser.accept("SET SCHEMA") {
        let schema = Some(parser.take_name()?.text).filter(|name| name != PUBLIC_SCHEMA);
        if schema == user_type.schema {
            return Ok(());
        }
        join_stored_name(schema.as_deref(), &user_type.name)
    } else {
        let mut altered = UserType::clone(&user_type);
        match &mut altered.body {
            TypeBody::Domain(domain) if is_domain => {
                domains::alter_domain(parser, script, &user_type, domain)?
            }
            TypeBody::Enum(labels) if parser.accept("ADD VALUE") => {
                enums::add_label(parser, labels)?
            }
            TypeBody::Enum(labels) if parser.accept("RENAME VALUE") => {
                enums::rename_label(parser, script, &user_type, labels)?
            }
            _ if parser.accept_any(&["ADD VALUE", "RENAME VALUE"]) => {
                return Err(SqlError::new(
                    SqlState::WRONG_OBJECT_TYPE,
                    format!("{} is not an enum", user_type.name),
                ));
            }
            TypeBody::Composite(fields) => {
                composites::alter_fields(parser, script, &user_type, fields)?
            }
            _ => return Err(parser.create_error()),
        }
        if altered != *user_type {
            store_definition(script, &altered);
        }
        return Ok(());
    };
    check_name_available(script.schema, &new_name)?;
    script.edit_catalog(
        Namespace::Main,
        EntryKey::for_type(&user_type).render_rename(&new_name),
    );
    Ok(())
}

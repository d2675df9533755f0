//! The attributes of a composite type.

use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::types::{Field, TypeBody, UserType};

use super::drop::{Dependents, refuse_if_used_by_other_session};
use crate::ddl::drop::accept_cascade;
use crate::ddl::names::create_missing_error;
use crate::ddl::routine::check_no_stored_result;
use crate::ddl::script::Script;
use crate::schema::Schema;
use crate::schema::definition::Parser;

/// Consumes what follows the opening parenthesis.
pub(super) fn take_fields(parser: &mut Parser<'_>) -> Result<TypeBody, SqlError> {
    let fields = if parser.is_at(")") {
        Vec::new()
    } else {
        parser.take_list(take_field)?
    };
    parser.expect(")")?;
    check_distinct_names(&fields).map(|()| TypeBody::Composite(fields))
}

fn take_field(parser: &mut Parser<'_>) -> Result<Field, SqlError> {
    Ok(Field::new(
        parser.take_new_name()?.text,
        parser.take_component_type()?,
    ))
}

fn check_distinct_names(fields: &[Field]) -> Result<(), SqlError> {
    let mut names = std::collections::HashSet::new();
    match fields.iter().find(|field| !names.insert(&field.name)) {
        Some(field) => Err(SqlError::new(
            SqlState::DUPLICATE_COLUMN,
            format!("column \"{}\" specified more than once", field.name),
        )),
        None => Ok(()),
    }
}

pub(super) fn alter_fields(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    user_type: &UserType,
    fields: &mut Vec<Field>,
) -> Result<(), SqlError> {
    parser.take_list(|parser| {
        apply_action(parser, fields, script.schema).map(|()| accept_cascade(parser))
    })?;
    check_distinct_names(fields)?;
    if fields
        .iter()
        .any(|field| field.data_type.get_element_oid() == user_type.oid)
    {
        let message = format!(
            "composite type {} cannot be made a member of itself",
            user_type.name
        );
        return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
    }
    check_no_stored_result(script.schema, user_type.oid)?;
    refuse_if_used_by_other_session(script, user_type, "changing");
    match Dependents::find(script.schema, &[user_type.oid])?.describe_first() {
        Some(dependent) => Err(create_unsupported_error(
            &format!("changing the attributes of a type that {dependent} uses"),
            "Create another type, and convert the columns to it.",
        )),
        None => Ok(()),
    }
}

fn apply_action(
    parser: &mut Parser<'_>,
    fields: &mut Vec<Field>,
    schema: Schema<'_>,
) -> Result<(), SqlError> {
    let action = parser.take_phrase(&["ADD", "DROP", "ALTER", "RENAME"])?;
    parser.expect("ATTRIBUTE")?;
    if action == "ADD" {
        fields.push(take_field(parser)?);
        return Ok(());
    }
    let is_optional = action == "DROP" && parser.accept("IF EXISTS");
    let name = parser.take_new_name()?;
    match (
        action,
        fields.iter().position(|field| field.name == name.text),
    ) {
        (_, None) if is_optional => {}
        (_, None) => {
            return Err(create_missing_error(
                SqlState::UNDEFINED_COLUMN,
                "column",
                &name,
            ));
        }
        ("DROP", Some(index)) => {
            schema.require_version(ClusterVersion(7), "DROP ATTRIBUTE")?;
            drop_field(fields, index)?
        }
        ("RENAME", Some(index)) => {
            fields[index].name = parser
                .expect("TO")
                .and_then(|()| parser.take_new_name())?
                .text
        }
        (_, Some(index)) => {
            parser.take_phrase(&["TYPE", "SET DATA TYPE"])?;
            fields[index].data_type = parser.take_component_type()?;
        }
    }
    Ok(())
}

/// A neighbor of the field at `index` records the numbers that it leaves unused.
fn drop_field(fields: &mut Vec<Field>, index: usize) -> Result<(), SqlError> {
    let [before, after] = fields.remove(index).dropped_counts.unwrap_or_default();
    let is_last = index == fields.len();
    let Some(neighbor) = (index.checked_sub(is_last.into())).map(|it| &mut fields[it]) else {
        return Err(create_unsupported_error(
            "dropping the only attribute of a type",
            "Add the next attribute first, or create the type again.",
        ));
    };
    let count = &mut neighbor.dropped_counts.get_or_insert_default()[usize::from(is_last)];
    *count = count
        .saturating_add(before)
        .saturating_add(after)
        .saturating_add(1);
    Ok(())
}

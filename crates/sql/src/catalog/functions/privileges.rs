//! The `has_*_privilege` functions. The database's one role has every privilege on its objects.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::{abbreviate_text, create_argument_error};
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::create_unknown_function_error;
use crate::catalog::builtins::{
    DATABASE_OID, OWNER_OID, PUBLIC_SCHEMA_OID, TEMP_SCHEMA_OID, find_function,
};
use crate::catalog::definitions::format_privileges;
use crate::catalog::names::{Names, create_missing_error};
use crate::schema::get_text;
use crate::schema::stored_catalog::FIRST_USER_OID;

/// PostgreSQL numbers them from -1 downwards.
const SYSTEM_COLUMN_COUNT: i64 = 6;

/// The privileges that each function knows.
#[rustfmt::skip]
const PRIVILEGES: [(&str, &[&str]); 9] = [
    ("has_any_column_privilege", &["select", "insert", "update", "references"]),
    ("has_column_privilege", &["select", "insert", "update", "references"]),
    ("has_database_privilege", &["create", "connect", "temporary", "temp"]),
    ("has_function_privilege", &["execute"]),
    ("has_schema_privilege", &["create", "usage"]),
    ("has_sequence_privilege", &["usage", "select", "update"]),
    ("has_table_privilege", &["select", "insert", "update", "delete", "truncate", "references", "trigger"]),
    ("has_type_privilege", &["usage"]),
    ("pg_has_role", &["member", "usage"]),
];

/// The arguments are an optional role, the object, a column for `has_column_privilege`, and a list of privileges.
/// Returns `None` if the object is given by an OID or a number that none has.
pub(super) fn has_privilege(
    names: &Names<'_>,
    function: &str,
    arguments: &[Value<'_>],
) -> Result<Option<bool>, SqlError> {
    let known_privileges = PRIVILEGES
        .iter()
        .find(|(name, _)| *name == function)
        .map(|it| it.1);
    let (known_privileges, role, object, column, list) = match (known_privileges, arguments) {
        (Some(known), [role @ .., object, column, list]) if function == "has_column_privilege" => {
            (known, role, object, Some(column), list)
        }
        (Some(known), [role @ .., object, list]) => (known, role, object, None, list),
        _ => return Err(create_unknown_function_error(function)),
    };
    let is_owner = match role.first() {
        Some(Value::Text(name)) => name != "public" && names.get_role(name)? == OWNER_OID,
        role => role.is_none_or(|oid| *oid == OWNER_OID.into()),
    };
    let oid = find_object(names, function, object, column)?;
    let is_builtin = oid.is_some_and(|oid| {
        oid < FIRST_USER_OID
            && ![DATABASE_OID, OWNER_OID, PUBLIC_SCHEMA_OID, TEMP_SCHEMA_OID].contains(&oid)
    });
    let can_write = is_owner && !names.environment.is_login_read_only();
    let routine = oid.and_then(|oid| names.catalog.routines.find(oid));
    let mut has_privilege = false;
    for item in get_text(list).to_ascii_lowercase().split(',') {
        let privilege = item
            .trim()
            .trim_end_matches(" with grant option")
            .trim_end_matches(" with admin option");
        if !known_privileges.contains(&privilege) {
            return Err(create_argument_error(format!(
                "unrecognized privilege type: \"{}\"",
                abbreviate_text(privilege)
            )));
        }
        has_privilege |= match (is_builtin, privilege) {
            (true, _) => matches!(privilege, "select" | "usage" | "execute"),
            (false, "connect") => can_write || !names.catalog.is_connect_revoked,
            (false, "execute") => {
                can_write || routine.is_none_or(|it| !it.routine.definition.is_execute_revoked)
            }
            (false, "temporary" | "temp") => true,
            (false, _) => is_owner || (oid, privilege) == (Some(PUBLIC_SCHEMA_OID), "usage"),
        };
    }
    Ok(oid.map(|_| has_privilege))
}

fn find_object(
    names: &Names<'_>,
    function: &str,
    object: &Value<'_>,
    column: Option<&Value<'_>>,
) -> Result<Option<u32>, SqlError> {
    let catalog = names.catalog;
    let get_oid = |resolve_name: &dyn Fn(&str) -> Result<u32, SqlError>| match object {
        Value::Text(name) => resolve_name(name),
        _ => Ok(object.get_integer()? as u32),
    };
    Ok(match function {
        "pg_has_role" => {
            Some(get_oid(&|name| names.get_role(name))?).filter(|oid| *oid == OWNER_OID)
        }
        "has_database_privilege" => {
            Some(get_oid(&|name| names.get_database(name))?).filter(|oid| *oid == DATABASE_OID)
        }
        "has_schema_privilege" => Some(get_oid(&|name| names.get_schema(name))?)
            .filter(|oid| catalog.find_schema_name(*oid).is_some()),
        "has_type_privilege" => catalog
            .types
            .find(get_oid(&|name| names.resolve_name(Type::REGTYPE, name))?)
            .map(|it| it.oid),
        "has_function_privilege" => Some(get_oid(&|name| {
            names.resolve_name(Type::REGPROCEDURE, name)
        })?)
        .filter(|oid| find_function(*oid).is_some() || catalog.routines.find(*oid).is_some()),
        _ => match (
            catalog
                .relations
                .find(get_oid(&|name| names.resolve_name(Type::REGCLASS, name))?),
            column,
        ) {
            (Some(relation), Some(Value::Text(name)))
                if relation.columns.iter().all(|it| it.name != *name) =>
            {
                return Err(create_missing_error(
                    SqlState::UNDEFINED_COLUMN,
                    "column",
                    name,
                ));
            }
            (Some(relation), Some(Value::Integer(number)))
                if *number == 0
                    || *number < -SYSTEM_COLUMN_COUNT
                    || relation.dropped_numbers.contains(&(*number as usize))
                    || *number > relation.columns.len() as i64 =>
            {
                None
            }
            (relation, _) => relation.map(|it| it.oid),
        },
    })
}

/// Returns the privileges that `owner`, and everyone, has on a new object of this `kind`.
pub(super) fn list_default_privileges(kind: &str, owner: &str) -> Result<Vec<String>, SqlError> {
    let (public_privileges, owner_privileges) = match kind {
        "c" => ("", ""),
        "r" => ("", "arwdDxt"),
        "s" => ("", "rwU"),
        "d" => ("Tc", "CTc"),
        "f" => ("X", "X"),
        "l" | "T" => ("U", "U"),
        "L" => ("", "rw"),
        "n" => ("", "UC"),
        "p" => ("", "sA"),
        "t" => ("", "C"),
        "F" | "S" => ("", "U"),
        _ => {
            return Err(create_argument_error(format!(
                "unrecognized object type abbreviation: {}",
                abbreviate_text(kind)
            )));
        }
    };
    let items = [(false, public_privileges), (true, owner_privileges)]
        .into_iter()
        .filter(|it| !it.1.is_empty());
    Ok(items
        .map(|(is_for_owner, privileges)| format_privileges(owner, is_for_owner, privileges))
        .collect())
}

//! `GRANT` and `REVOKE` of the `CONNECT` and `EXECUTE` that `PUBLIC` has. Every login that can write is the owner.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::classify::privileges::{Privilege, take_stored_privilege};
use tenure_sql_core::quoting::quote_string;
use tenure_sql_core::routines::calls::BLOCK_FUNCTION;
use tenure_sql_core::search_path::PUBLIC_SCHEMA;
use tenure_sql_core::value::Value;

use super::routine::{ROUTINE_KINDS, RoutineName, set_execute_revoked};
use super::script::Script;
use crate::schema::definition::Parser;
use crate::schema::privileges::create_connect_key;
use crate::schema::{Namespace, Schema};

pub(super) fn change_privilege(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_revoked: bool,
) -> Result<(), SqlError> {
    script.keeps_bindings = true;
    let has_foreign_object = match take_stored_privilege(parser) {
        Some(Privilege::Connect) => change_connect(parser, script, is_revoked)?,
        Some(Privilege::Execute) if parser.accept("ALL") => {
            change_schema_routines(parser, script, is_revoked).map(|()| false)?
        }
        Some(Privilege::Execute) => change_named_routines(parser, script, is_revoked)?,
        None => return Err(parser.create_error()),
    };
    if is_revoked && has_foreign_object {
        let body = format!(
            "BEGIN RAISE WARNING SQLSTATE '{}' USING MESSAGE = 'REVOKE has no effect on a built-in function or another database'; END",
            SqlState::PRIVILEGE_NOT_REVOKED
        );
        (script.final_statements).push(format!("SELECT {BLOCK_FUNCTION}({})", quote_string(&body)));
    }
    parser.expect(if is_revoked { "FROM" } else { "TO" })?;
    parser.expect("PUBLIC")
}

/// Returns whether the statement names another database, as a migration does on a branch.
fn change_connect(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_revoked: bool,
) -> Result<bool, SqlError> {
    parser.expect("DATABASE")?;
    let mut names = parser.take_list(Parser::take_name)?;
    let (name_count, rows) = (
        names.len(),
        script.schema.query_rows("SELECT current_database()", &[])?,
    );
    names.retain(|name| rows != [[Value::from(&*name.text)]]);
    if names.len() < name_count && script.schema.is_connect_revoked()? != is_revoked {
        let edits = match is_revoked {
            true => create_connect_key().render_creation("").to_vec(),
            false => vec![create_connect_key().render_deletion()],
        };
        (edits.into_iter()).for_each(|edit| script.edit_catalog(Namespace::Main, edit));
    }
    Ok(!names.is_empty())
}

/// `parser` is after `ALL`.
fn change_schema_routines(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_revoked: bool,
) -> Result<(), SqlError> {
    let kind = parser.take_phrase(&["FUNCTIONS", "PROCEDURES", "ROUTINES"])?;
    parser.expect("IN SCHEMA")?;
    for name in parser.take_list(Parser::take_name)? {
        check_schema_name(script.schema, &name)?;
        // Only its own session can call a temp routine.
        for routine in script.schema.load_routines("true", &[])? {
            let definition = &routine.definition;
            if definition.schema.as_deref().unwrap_or(PUBLIC_SCHEMA) == name.text
                && (kind == "ROUTINES" || definition.is_procedure == (kind == "PROCEDURES"))
            {
                set_execute_revoked(script, &routine, is_revoked)?;
            }
        }
    }
    Ok(())
}

fn check_schema_name(schema: Schema<'_>, name: &str) -> Result<(), SqlError> {
    let is_builtin = Namespace::from_name(name).is_some()
        || ["pg_catalog", "information_schema"].contains(&name);
    schema.check_schema_exists(Some(name).filter(|_| !is_builtin))
}

/// Returns whether the statement names a built-in function.
fn change_named_routines(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_revoked: bool,
) -> Result<bool, SqlError> {
    let (kind, mut has_builtin) = (parser.take_phrase(&ROUTINE_KINDS)?, false);
    for name in parser.take_list(RoutineName::parse)? {
        match name.get_routine(kind, script.session_schema) {
            Ok(routine) => set_execute_revoked(script, &routine, is_revoked)?,
            Err(_) if name.is_builtin(script.session_schema)? => has_builtin = true,
            Err(error) => return Err(error),
        }
    }
    Ok(has_builtin)
}

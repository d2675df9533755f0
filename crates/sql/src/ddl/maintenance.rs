//! `VACUUM`, `ANALYZE` and `REINDEX`.

use tenure_protocol::SqlError;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::quoting::quote_name;

use super::names::{find_key_table, get_relation, qualify_name};
use super::script::Script;
use crate::schema::definition::Parser;

/// SQLite leaves no dead rows, so only a `VACUUM` of the whole database has anything to do.
pub(super) fn vacuum_or_analyze(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_analyze_command: bool,
) -> Result<(), SqlError> {
    let options = parser.take_optional_list(|cursor| cursor.take_until(&[",", ")"]))?;
    while parser.accept_any(&["FULL", "FREEZE", "VERBOSE"]) {}
    let analyzes = is_analyze_command
        || parser.accept("ANALYZE")
        || options
            .iter()
            .any(|option| option.eq_ignore_ascii_case("ANALYZE"));
    parser.accept("VERBOSE");
    if !parser.is_at_phrase("main .") {
        parser.accept("main");
    }
    if parser.is_at("INTO") {
        let hint = "A session can reach no file; use COPY ... TO STDOUT.";
        return Err(create_unsupported_error("VACUUM INTO", hint));
    }
    if parser.expect_end().is_ok() {
        script.add_statement(if analyzes { "ANALYZE" } else { "VACUUM" }.to_owned())?;
    } else {
        let names = parser.take_list(Parser::take_qualified_name)?;
        parser.expect_end()?;
        for name in names {
            let table = get_relation(script.schema, &name)?;
            if analyzes {
                script.add_statement(format!(
                    "ANALYZE {}",
                    qualify_name(table.namespace, &table.name)
                ))?;
            }
        }
    }
    if analyzes {
        // The other connections read the new statistics only after a schema change.
        script.change_schema_version()?;
    }
    Ok(())
}

pub(super) fn rebuild_indexes(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    if parser.expect_end().is_ok() {
        return script.add_statement("REINDEX".to_owned());
    }
    parser.accept_any(&["TABLE", "INDEX"]);
    parser.accept("CONCURRENTLY");
    let name = parser.take_qualified_name()?;
    parser.expect_end()?;
    let target = match (
        find_key_table(script.schema, name.namespace, &name.name)?,
        name.namespace,
    ) {
        (Some(table), _) => qualify_name(table.namespace, &table.name),
        (None, Some(namespace)) => qualify_name(namespace, &name.name),
        (None, None) => quote_name(&name.name),
    };
    script.add_statement(format!("REINDEX {target}"))
}

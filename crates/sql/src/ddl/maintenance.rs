//! `VACUUM`, `ANALYZE` and `REINDEX`.

use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::{quote_name, quote_string};

use super::ANALYZE_FUNCTION;
use super::names::{create_missing_error, find_key_table, get_relation, qualify_name};
use super::script::Script;
use crate::schema::definition::Parser;
use crate::schema::{Namespace, Relation};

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
    // An earlier version's writers know only SQLite's tables of statistics.
    let uses_samples = script.schema.get_source().get_cluster_version() >= ClusterVersion(7);
    let (mut statements, mut arguments) = (Vec::new(), Vec::new());
    if parser.expect_end().is_err() {
        let take_target = |parser: &mut Parser<'_>| {
            Ok((parser.take_qualified_name()?, parser.take_optional_names()?))
        };
        let targets = parser.take_list(take_target)?;
        parser.expect_end()?;
        for (name, columns) in targets {
            let table = get_relation(script.schema, &name)?;
            check_columns(&table, &columns, analyzes)?;
            match table.namespace {
                _ if !analyzes => {}
                Namespace::Main if uses_samples => arguments.push(quote_string(&table.name)),
                namespace => {
                    statements.push(format!("ANALYZE {}", qualify_name(namespace, &table.name)))
                }
            }
        }
    } else if !analyzes {
        return script.add_statement("VACUUM".to_owned());
    } else if uses_samples {
        arguments.push("NULL".to_owned());
        script.add_statement(format!(
            "SELECT {ANALYZE_FUNCTION}(name) FROM main.sqlite_master WHERE type = 'table'"
        ))?;
    } else {
        statements.push("ANALYZE".to_owned());
    }
    for argument in arguments {
        script.add_statement(format!("SELECT {ANALYZE_FUNCTION}({argument})"))?;
    }
    if !statements.is_empty() {
        (statements.into_iter()).try_for_each(|it| script.add_statement(it))?;
        // The other connections read the new statistics only after a schema change.
        script.change_schema_version()?;
    }
    Ok(())
}

/// A sample has all columns, whichever are named.
fn check_columns(table: &Relation, names: &[Identifier], analyzes: bool) -> Result<(), SqlError> {
    if !analyzes && !names.is_empty() {
        let message = "ANALYZE option must be specified when a column list is provided";
        return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
    }
    match names.iter().find(|it| table.find_column(*it).is_none()) {
        Some(name) => Err(create_missing_error(
            SqlState::UNDEFINED_COLUMN,
            "column",
            name,
        )),
        None => Ok(()),
    }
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

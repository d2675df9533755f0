//! Translates the statements that change the schema.
//!
//! A statement is checked against the current schema as PostgreSQL would check it, and becomes a
//! script of SQLite statements that the engine runs atomically. Its expressions and queries go through
//! the same resolver as any other.
//!
//! A syntax check can run before the objects exist, so it parses a whole statement before any lookup fails.

mod comment;
mod counters;
mod dependencies;
mod drop;
mod expressions;
mod extension;
mod function_trigger;
mod index;
mod index_change;
mod maintenance;
mod materialized_view;
mod migration;
mod mistranslations;
mod names;
mod outline;
mod pending_schema;
mod privileges;
mod reference_graph;
mod routine;
mod schemas;
mod script;
mod sequence;
mod statistics_objects;
pub(crate) mod table;
mod trigger;
mod types;
mod verification;
mod view;
mod whole_rows;

use tenure_protocol::SqlError;
use tenure_sql_core::directives::check_grammar;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::lexer::Token;
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::token_stream::TokenCursor;

pub(crate) use self::dependencies::list_view_sources;
pub use self::index_change::{
    IndexAction, IndexChange, find_index_change, has_generated_call, have_same_entries,
};
pub(crate) use self::migration::list_counterless_sequences;
pub use self::migration::{
    MigrationCursor, MigrationOutcome, is_migration_step, run_migration_step,
};
pub(crate) use self::mistranslations::{check_view_source, is_mistranslated, lacks_ascii_rules};
pub(crate) use self::names::get_relation;
pub(crate) use self::outline::Outline;
use self::script::Script;
pub(crate) use self::script::render_catalog_update;
pub use self::script::{
    assigns_oids, changes_table, is_catalog_update, is_schema_edit, render_schema_version_change,
};
pub(crate) use self::trigger::check_temp_triggers;
pub(crate) use self::types::{create_value_relation, translate_domain_default};
use crate::schema::Schema;
use crate::schema::definition::Parser;

/// Samples the table with the stored name of its argument, in the main database.
pub const ANALYZE_FUNCTION: &str = "tenure_analyze";

pub(crate) const COMMANDS: [&str; 11] = [
    "REFRESH", "CREATE", "ALTER", "DROP", "TRUNCATE", "VACUUM", "ANALYZE", "REINDEX", "COMMENT",
    "GRANT", "REVOKE",
];

/// The script is valid until the schema changes.
pub(crate) fn translate_definition<'a>(
    sql: &str,
    schema: Schema<'a>,
) -> Result<Script<'a>, SqlError> {
    refuse_json_array(sql)?;
    let mut script = build_script(&mut Parser::for_session(sql, schema), schema)?;
    routine::add_binding_check(&mut script, sql)?;
    Ok(script)
}

/// In a stored source, the name denotes SQLite's function, whose results differ from those of PostgreSQL's constructor.
fn refuse_json_array(sql: &str) -> Result<(), SqlError> {
    let is_name = |token: &Token<'_>| {
        token.is_name() && unquote_text(token.text).eq_ignore_ascii_case("json_array")
    };
    let mut cursor = TokenCursor::new(sql);
    while let Some(token) = cursor.advance() {
        if is_name(&token) && cursor.is_at("(") {
            let hint = "Use json_build_array, or json(jsonb_array(...)) for SQLite's result.";
            return Err(create_unsupported_error("json_array in a definition", hint));
        }
    }
    Ok(())
}

pub(crate) fn check_definition_syntax(sql: &str, schema: Schema<'_>) -> Result<(), SqlError> {
    let mut parser = Parser::for_client(sql);
    parser.is_syntax_check = true;
    check_grammar(build_script(&mut parser, schema))
}

fn build_script<'a>(parser: &mut Parser<'_>, schema: Schema<'a>) -> Result<Script<'a>, SqlError> {
    let mut script = Script::new(schema);
    match parser.take_phrase(&COMMANDS)? {
        "CREATE" | "ALTER" | "DROP" if parser.accept("TEXT SEARCH") => {
            Err(create_unsupported_error(
                "defining text search configurations and dictionaries",
                "Use the configuration simple or english.",
            ))
        }
        "CREATE" if parser.accept("SCHEMA") => schemas::create_schema(parser, &mut script),
        "ALTER" if parser.accept("SCHEMA") => schemas::alter_schema(parser, &script),
        "DROP" if parser.accept("SCHEMA") => schemas::drop_schemas(parser, &mut script),
        "ALTER" if parser.accept("SEQUENCE") => sequence::alter_sequence(parser, &mut script),
        "DROP" if parser.accept("SEQUENCE") => sequence::drop_sequences(parser, &mut script),
        "CREATE" if parser.accept("EXTENSION") => extension::create_extension(parser, &mut script),
        "DROP" if parser.accept("EXTENSION") => extension::drop_extensions(parser, &mut script),
        "CREATE" if parser.accept("STATISTICS") => {
            statistics_objects::create_statistics(parser, &mut script)
        }
        "ALTER" if parser.accept("STATISTICS") => {
            statistics_objects::alter_statistics(parser, &mut script)
        }
        "DROP" if parser.accept("STATISTICS") => {
            statistics_objects::drop_statistics(parser, &mut script)
        }
        "CREATE" if parser.accept("TYPE") => types::create_type(parser, &mut script),
        "CREATE" if parser.accept("DOMAIN") => types::create_domain(parser, &mut script),
        "ALTER" if let Ok(kind) = parser.take_phrase(&["TYPE", "DOMAIN"]) => {
            types::alter_type(parser, &mut script, kind == "DOMAIN")
        }
        "DROP" if let Ok(kind) = parser.take_phrase(&["TYPE", "DOMAIN"]) => {
            types::drop_types(parser, &mut script, kind == "DOMAIN")
        }
        "ALTER" if is_at_routine(parser) => routine::alter_routine(parser, &mut script),
        "DROP" if is_at_routine(parser) => routine::drop_routines(parser, &mut script),
        "ALTER" if parser.accept("TRIGGER") => {
            function_trigger::rename_trigger(parser, &mut script)
        }
        "DROP" if function_trigger::is_at_trigger_with_table(parser) => {
            function_trigger::drop_trigger(parser, &mut script)
        }
        "CREATE" if parser.accept("MATERIALIZED VIEW") => {
            materialized_view::create_materialized_view(parser, &mut script)
        }
        "REFRESH" => materialized_view::refresh_materialized_view(parser, &mut script),
        "COMMENT" => comment::set_comment(parser, &mut script),
        command @ ("GRANT" | "REVOKE") => {
            privileges::change_privilege(parser, &mut script, command == "REVOKE")
        }
        "CREATE" => create_object(parser, &mut script),
        "ALTER" if parser.accept("DATABASE TENURE_MIGRATE") => {
            migration::add_step(parser, &mut script)
        }
        "ALTER" if parser.accept("INDEX") => index::alter_index(parser, &mut script),
        "ALTER" if parser.accept("VIEW") => view::alter_view(parser, &mut script),
        "ALTER" => table::alter_table(parser, &mut script),
        "DROP" => drop::drop_objects(parser, &mut script),
        "TRUNCATE" => {
            script.keeps_objects = true;
            drop::truncate_tables(parser, &mut script)
        }
        "REINDEX" => maintenance::rebuild_indexes(parser, &mut script),
        command => maintenance::vacuum_or_analyze(parser, &mut script, command == "ANALYZE"),
    }?;
    parser.expect_end()?;
    sequence::drop_cascaded_uses(&mut script)?;
    Ok(script)
}

fn is_at_routine(parser: &Parser<'_>) -> bool {
    routine::ROUTINE_KINDS.iter().any(|kind| parser.is_at(kind))
}

fn create_object(parser: &mut Parser<'_>, script: &mut Script<'_>) -> Result<(), SqlError> {
    let is_replacement = parser.accept("OR REPLACE");
    if is_at_routine(parser) {
        return routine::create_routine(parser, script, is_replacement);
    } else if function_trigger::is_at_function_trigger(parser) {
        script.keeps_objects = !is_replacement;
        return function_trigger::create_trigger(parser, script, is_replacement);
    }
    let is_unlogged = parser.accept("UNLOGGED");
    let is_temp = parser.accept_any(&["TEMP", "TEMPORARY"]);
    if is_replacement && !parser.is_at("VIEW") {
        return Err(parser.create_error());
    }
    script.keeps_objects = !is_replacement && !parser.is_at("SEQUENCE");
    match parser.take_phrase(&[
        "TABLE",
        "VIRTUAL TABLE",
        "VIEW",
        "TRIGGER",
        "SEQUENCE",
        "INDEX",
        "UNIQUE INDEX",
    ])? {
        "TABLE" => table::create_table(parser, script, is_temp, is_unlogged),
        "VIRTUAL TABLE" => table::create_virtual_table(parser, script, is_temp),
        "VIEW" => view::create_view(parser, script, is_temp, is_replacement),
        "TRIGGER" => trigger::create_trigger(parser, script, is_temp),
        "SEQUENCE" => sequence::create_sequence(parser, script, is_temp, is_unlogged),
        object => index::create_index(parser, script, object == "UNIQUE INDEX"),
    }
}

/// Consumes the rest of a statement with `parse`. Except in a syntax check, its error is returned as the inner
/// result, since `IF EXISTS` or `IF NOT EXISTS` can make the statement do nothing.
fn take_change<'a, T>(
    parser: &mut Parser<'a>,
    parse: impl FnOnce(&mut Parser<'a>) -> Result<T, SqlError>,
) -> Result<Result<T, SqlError>, SqlError> {
    let mut lookahead = parser.clone();
    let result = parse(&mut lookahead).and_then(|change| lookahead.expect_end().map(|()| change));
    match result {
        Ok(_) => *parser = lookahead,
        Err(error) if parser.is_syntax_check => return Err(error),
        Err(error) if parser.take_until(&[";"]).is_err() => return Err(error),
        Err(_) => {}
    }
    Ok(result)
}

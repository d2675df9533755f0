//! `EXPLAIN`. The engine compiles the statement as usual, and returns its plan in place of its rows.

use tenure_protocol::statement::{Column, TypeOid};
use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql_core::errors::{abbreviate_text, create_unsupported_error};
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::types::oid;

use super::{DATA_COMMANDS, ResultShape, Translation, translate, translate_data_statement};
use crate::schema::Schema;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExplainOptions {
    /// The statement runs.
    pub analyzes: bool,
    pub is_verbose: bool,
    pub has_costs: bool,
    pub has_timing: bool,
    pub has_buffers: bool,
    pub has_summary: bool,
    pub is_json: bool,
}

/// `sql` is what follows `EXPLAIN`.
pub(super) fn translate_explain(
    sql: &str,
    declared_types: &[TypeOid],
    schema: Schema<'_>,
) -> Result<Translation, SqlError> {
    let mut cursor = TokenCursor::new(sql);
    if cursor.accept("QUERY PLAN") {
        return translate_sqlite_form(
            "EXPLAIN QUERY PLAN ",
            &sql[cursor.get_consumed_end()..],
            declared_types,
            schema,
        );
    }
    let options = parse_options(&mut cursor)?;
    let sql = &sql[cursor.get_consumed_end()..];
    // The writers and gateways of an earlier version know only SQLite's forms.
    if cursor.get_consumed_end() == 0
        && schema.get_source().get_cluster_version() < ClusterVersion(7)
    {
        return translate_sqlite_form("EXPLAIN ", sql, declared_types, schema);
    }
    schema.require_version(ClusterVersion(7), "EXPLAIN with options")?;
    if !cursor.peek().is_some_and(|it| it.is_any(DATA_COMMANDS)) {
        return Err(create_command_error());
    }
    let mut translation = translate_data_statement(sql, declared_types, schema)?;
    if !translation.get_steps().is_empty()
        || options.analyzes && translation.advisory_call.is_some()
    {
        let feature = "EXPLAIN of a write inside WITH, or EXPLAIN ANALYZE of an advisory lock,";
        return Err(create_unsupported_error(
            feature,
            "Explain each part by itself.",
        ));
    } else if !options.analyzes {
        translation = Translation {
            statements: translation.statements,
            parameter_types: translation.parameter_types,
            written_table: translation.written_table,
            ..Translation::default()
        };
    }
    let column = Column::new(
        "QUERY PLAN",
        if options.is_json {
            oid::JSON
        } else {
            oid::TEXT
        },
    );
    Ok(Translation {
        explain: Some(options),
        result_shape: ResultShape::Resolved(vec![column]),
        fetched_calls: None,
        ..translation
    })
}

fn create_command_error() -> SqlError {
    create_unsupported_error(
        "this form of EXPLAIN",
        "Use EXPLAIN or EXPLAIN QUERY PLAN on a query, INSERT, UPDATE or DELETE.",
    )
}

fn translate_sqlite_form(
    prefix: &str,
    sql: &str,
    declared_types: &[TypeOid],
    schema: Schema<'_>,
) -> Result<Translation, SqlError> {
    if (TokenCursor::new(sql).peek())
        .is_some_and(|it| it.is_any(&["(", "ANALYZE", "VERBOSE", "EXPLAIN", "COPY"]))
    {
        return Err(create_command_error());
    }
    let mut translation = translate(sql, declared_types, schema)?;
    let [statement] = &mut translation.statements[..] else {
        return Err(create_command_error());
    };
    statement.insert_str(0, prefix);
    Ok(Translation {
        statements: translation.statements,
        parameter_types: translation.parameter_types,
        ..Translation::default()
    })
}

/// Returns each option with its value, both in lowercase.
fn take_options(cursor: &mut TokenCursor<'_>) -> Result<Vec<(String, Option<String>)>, SqlError> {
    let mut ahead = cursor.clone();
    if !ahead.accept("(") || ahead.peek().is_some_and(|it| it.is_any(DATA_COMMANDS)) {
        let options = [
            ("analyze", &["ANALYZE", "ANALYSE"][..]),
            ("verbose", &["VERBOSE"]),
        ];
        return Ok(options
            .into_iter()
            .filter(|it| cursor.accept_any(it.1))
            .map(|it| (it.0.to_owned(), None))
            .collect());
    }
    cursor.take_optional_list(|cursor| {
        let name = cursor.take_name()?.to_ascii_lowercase();
        let value = cursor.take_if(|it| !it.is_any(&[",", ")"])).ok();
        Ok((
            name,
            value.map(|it| unquote_text(it.text).to_ascii_lowercase()),
        ))
    })
}

fn parse_options(cursor: &mut TokenCursor<'_>) -> Result<ExplainOptions, SqlError> {
    let (mut analyzes, mut is_verbose, mut has_costs, mut has_buffers, mut is_json) =
        (false, false, true, false, false);
    let (mut has_timing, mut has_summary) = (None, None);
    for (name, value) in take_options(cursor)? {
        let get_flag = || match value.as_deref() {
            None | Some("true" | "on" | "1") => Ok(true),
            Some("false" | "off" | "0") => Ok(false),
            Some(_) => Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                format!("{name} requires a Boolean value"),
            )),
        };
        let refuse = |option: &str| {
            create_unsupported_error(
                &format!("the EXPLAIN option {}", abbreviate_text(option)),
                "Remove it, or use the format TEXT or JSON.",
            )
        };
        match (&*name, value.as_deref()) {
            ("analyze" | "analyse", _) => analyzes = get_flag()?,
            ("verbose", _) => is_verbose = get_flag()?,
            ("costs", _) => has_costs = get_flag()?,
            ("buffers", _) => has_buffers = get_flag()?,
            ("timing", _) => has_timing = Some(get_flag()?),
            ("summary", _) => has_summary = Some(get_flag()?),
            // No setting changes a plan, so there are none to show.
            ("settings", _) => drop(get_flag()?),
            ("format", Some(format @ ("text" | "json"))) => is_json = format == "json",
            ("format", format) => {
                return Err(refuse(&format!("FORMAT {}", format.unwrap_or_default())));
            }
            ("wal" | "memory" | "serialize" | "generic_plan", _) if get_flag() == Ok(false) => {}
            ("wal" | "memory" | "serialize" | "generic_plan", _) => {
                return Err(refuse(&name.to_ascii_uppercase()));
            }
            _ => {
                let message = format!("unrecognized EXPLAIN option \"{}\"", abbreviate_text(&name));
                return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
            }
        }
    }
    if has_timing == Some(true) && !analyzes {
        return Err(SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            "EXPLAIN option TIMING requires ANALYZE",
        ));
    }
    Ok(ExplainOptions {
        analyzes,
        is_verbose,
        has_costs,
        has_timing: has_timing.unwrap_or(analyzes),
        has_buffers: has_buffers && analyzes,
        has_summary: has_summary.unwrap_or(analyzes),
        is_json,
    })
}

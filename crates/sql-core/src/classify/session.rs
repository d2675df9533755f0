//! Parses the statements that act on the session: transactions, parameters and prepared statements.

use std::collections::BTreeMap;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{IsolationName, SqlError, SqlState};

use super::{CommandTag, Statement, TransactionOptions, cursors, engine};
use crate::errors::{create_syntax_error, create_unsupported_error};
use crate::execute::cast_parameters;
use crate::lexer::Token;
use crate::quoting::format_name;
use crate::search_path::SEARCH_PATH_PARAMETER;
use crate::token_stream::TokenCursor;

type ParseResult<'a> = Result<Statement<'a>, SqlError>;

/// Parameters that have a phrase of their own in `SET`, `SHOW` and `RESET`.
const PARAMETER_PHRASES: [(&str, &str); 5] = [
    ("TIME ZONE", "timezone"),
    ("NAMES", "client_encoding"),
    ("SCHEMA", "search_path"),
    ("TRANSACTION ISOLATION LEVEL", "transaction_isolation"),
    ("SESSION AUTHORIZATION", "session_authorization"),
];

/// Parses what follows `command`. The caller checks that the statement ends there.
pub(super) fn parse_command<'a>(
    command: Token<'a>,
    cursor: &mut TokenCursor<'a>,
) -> ParseResult<'a> {
    Ok(match command {
        _ if command.matches_text("BEGIN") => parse_begin(cursor)?,
        _ if command.is_any(&["COMMIT", "END"]) => Statement::Commit {
            chain: parse_transaction_end(cursor)?,
        },
        _ if command.is_any(&["ROLLBACK", "ABORT"]) => parse_rollback(cursor)?,
        _ if command.matches_text("START") => {
            cursor.expect("TRANSACTION")?;
            let options = parse_transaction_options(cursor)?;
            Statement::Begin {
                options,
                tag: CommandTag("START TRANSACTION"),
            }
        }
        _ if command.matches_text("SAVEPOINT") => {
            Statement::Savepoint(take_savepoint_name(cursor)?)
        }
        _ if command.matches_text("RELEASE") => {
            Statement::ReleaseSavepoint(parse_savepoint_name(cursor)?)
        }
        _ if command.matches_text("SET") => parse_set(cursor)?,
        _ if command.matches_text("SHOW") && cursor.accept("ALL") => Statement::ShowAll,
        _ if command.matches_text("SHOW") => Statement::Show(parse_parameter_name(cursor)?),
        _ if command.matches_text("RESET") && cursor.accept("ALL") => Statement::ResetAll,
        _ if command.matches_text("RESET") => Statement::Reset(parse_parameter_name(cursor)?),
        _ if command.matches_text("PREPARE") => parse_prepare(cursor)?,
        _ if command.matches_text("EXECUTE") => Statement::Execute {
            name: cursor.take_name()?,
            arguments: cursor.take_optional_list(|cursor| cursor.take_until(&[",", ")"]))?,
        },
        _ if command.matches_text("DEALLOCATE") => {
            cursor.accept("PREPARE");
            if cursor.accept("ALL") {
                Statement::DeallocateAll
            } else {
                Statement::Deallocate(cursor.take_name()?)
            }
        }
        _ if command.matches_text("DISCARD") => parse_discard(cursor)?,
        _ if command.matches_text("DECLARE") => cursors::parse_declare(cursor)?,
        _ if command.matches_text("FETCH") => cursors::parse_fetch(CommandTag::FETCH, cursor)?,
        _ if command.matches_text("MOVE") => cursors::parse_fetch(CommandTag::MOVE, cursor)?,
        _ if command.matches_text("CLOSE") && cursor.accept("ALL") => Statement::CloseAll,
        _ if command.matches_text("CLOSE") => Statement::Close(cursor.take_name()?),
        // `classify_command` has refused those that name a role.
        _ if let Some(tag) = ["GRANT", "REVOKE"]
            .into_iter()
            .find(|it| command.matches_text(it)) =>
        {
            let (tag, can_write) = (CommandTag(tag), true);
            let privilege = super::privileges::take_stored_privilege(&mut cursor.clone());
            cursor.take_until(&[";"])?;
            match privilege {
                Some(_) => Statement::Privilege(super::EngineStatement { tag, can_write }),
                None => Statement::NoOp(tag),
            }
        }
        _ if command.matches_text("UNLISTEN") => {
            cursor.take_if(|token| token.matches_text("*") || token.is_name())?;
            Statement::Unlisten
        }
        _ => return Err(create_syntax_error(Some(command.text))),
    })
}

fn parse_begin<'a>(cursor: &mut TokenCursor<'a>) -> ParseResult<'a> {
    let is_immediate = !cursor.accept("DEFERRED") && cursor.accept_any(&["IMMEDIATE", "EXCLUSIVE"]);
    cursor.accept_any(&["TRANSACTION", "WORK"]);
    let options = TransactionOptions {
        is_immediate,
        ..parse_transaction_options(cursor)?
    };
    Ok(Statement::Begin {
        options,
        tag: CommandTag("BEGIN"),
    })
}

fn parse_transaction_options(cursor: &mut TokenCursor<'_>) -> Result<TransactionOptions, SqlError> {
    let mut options = TransactionOptions::default();
    while cursor.peek().is_some() {
        if cursor.accept("READ ONLY") {
            options.is_read_only = Some(true);
        } else if cursor.accept("READ WRITE") {
            options.is_read_only = Some(false);
        } else if cursor.accept("ISOLATION LEVEL") {
            let name = (IsolationName::ALL.into_iter()).find(|name| cursor.accept(name.as_str()));
            options.isolation = Some(name.ok_or_else(|| cursor.create_error())?);
        } else if !cursor.accept_any(&["NOT DEFERRABLE", "DEFERRABLE"]) {
            break;
        }
        cursor.accept(",");
    }
    Ok(options)
}

/// Parses the rest of `COMMIT` or `ROLLBACK` and returns whether it has `AND CHAIN`.
fn parse_transaction_end(cursor: &mut TokenCursor<'_>) -> Result<bool, SqlError> {
    if cursor.is_at("PREPARED") {
        return Err(create_two_phase_commit_error());
    }
    cursor.accept_any(&["TRANSACTION", "WORK"]);
    Ok(!cursor.accept("AND NO CHAIN") && cursor.accept("AND CHAIN"))
}

fn parse_rollback<'a>(cursor: &mut TokenCursor<'a>) -> ParseResult<'a> {
    if cursor.accept_any(&["TO", "TRANSACTION TO", "WORK TO"]) {
        return Ok(Statement::RollbackToSavepoint(parse_savepoint_name(
            cursor,
        )?));
    }
    Ok(Statement::Rollback {
        chain: parse_transaction_end(cursor)?,
    })
}

fn parse_savepoint_name(cursor: &mut TokenCursor<'_>) -> Result<String, SqlError> {
    cursor.accept("SAVEPOINT");
    take_savepoint_name(cursor)
}

/// Truncates the name, as PostgreSQL does.
fn take_savepoint_name(cursor: &mut TokenCursor<'_>) -> Result<String, SqlError> {
    Ok(truncate_savepoint_name(&cursor.take_name()?).to_owned())
}

pub fn truncate_savepoint_name(name: &str) -> &str {
    &name[..name.floor_char_boundary(crate::identifier::MAX_NAME_LENGTH)]
}

fn parse_set<'a>(cursor: &mut TokenCursor<'a>) -> ParseResult<'a> {
    if cursor.accept("SESSION CHARACTERISTICS AS TRANSACTION") {
        return Ok(Statement::SetSessionCharacteristics(
            parse_transaction_options(cursor)?,
        ));
    }
    if cursor.accept("SESSION AUTHORIZATION DEFAULT") {
        return Ok(Statement::NoOp(CommandTag("SET")));
    }
    if cursor.accept_any(&["SESSION AUTHORIZATION", "ROLE"]) {
        return Err(create_unsupported_error(
            "changing the session's role",
            "Each database has one user.",
        ));
    }
    let is_local = !cursor.accept("SESSION") && cursor.accept("LOCAL");
    if cursor.accept("TRANSACTION SNAPSHOT") {
        return Ok(Statement::ImportSnapshot(cursor.take_option_value()?));
    }
    if cursor.accept("TRANSACTION") {
        return Ok(Statement::SetTransaction(parse_transaction_options(
            cursor,
        )?));
    }
    let has_phrase = PARAMETER_PHRASES
        .iter()
        .any(|(phrase, _)| cursor.is_at_phrase(phrase));
    let name = parse_parameter_name(cursor)?;
    if !cursor.accept_any(&["TO", "="]) && !has_phrase {
        return Err(cursor.create_error());
    }
    let value = if cursor.accept("DEFAULT") || (has_phrase && cursor.accept("LOCAL")) {
        None
    } else if name == "timezone" && cursor.accept("INTERVAL") {
        Some(parse_zone_interval(cursor)?)
    } else if name == SEARCH_PATH_PARAMETER {
        Some(
            cursor
                .take_list(|cursor| Ok(format_name(&cursor.take_option_value()?)))?
                .join(", "),
        )
    } else {
        Some(cursor.take_list(TokenCursor::take_option_value)?.join(", "))
    };
    Ok(Statement::Set {
        name,
        value,
        is_local,
    })
}

/// Parses `'+05:30' HOUR TO MINUTE`, and returns its number of hours.
fn parse_zone_interval(cursor: &mut TokenCursor<'_>) -> Result<String, SqlError> {
    let text = cursor.take_option_value()?;
    cursor.accept("HOUR TO MINUTE");
    let hour_count = text.split_once(':').and_then(|(hours, minutes)| {
        let minutes = minutes.parse::<u8>().ok().filter(|minutes| *minutes < 60)?;
        let count = f64::from(hours.parse::<i8>().ok()?).abs() + f64::from(minutes) / 60.0;
        Some(if text.starts_with('-') { -count } else { count })
    });
    hour_count.map(|count| count.to_string()).ok_or_else(|| {
        create_unsupported_error("this interval as a time zone", "Write it as in '+05:30'.")
    })
}

/// Parses what follows `SELECT`, if that is only a call of `pg_export_snapshot`, or of `set_config` on literals.
pub(super) fn parse_session_query<'a>(mut cursor: TokenCursor<'a>) -> Option<Statement<'a>> {
    if cursor.accept_call("pg_export_snapshot") {
        let is_complete = cursor.accept(")") && cursor.expect_end().is_ok();
        return is_complete.then_some(Statement::ExportSnapshot);
    }
    cursor.accept_call("set_config").then_some(())?;
    let mut take_string = || {
        cursor.peek().filter(Token::is_string)?;
        cursor
            .take_option_value()
            .ok()
            .filter(|_| cursor.accept(","))
    };
    let (name, value) = (take_string()?.to_ascii_lowercase(), take_string()?);
    let is_local = cursor.accept("true )");
    let is_complete = (is_local || cursor.accept("false )")) && cursor.peek().is_none();
    is_complete.then_some(Statement::SetConfig {
        name,
        value,
        is_local,
    })
}

fn parse_parameter_name(cursor: &mut TokenCursor<'_>) -> Result<String, SqlError> {
    if let Some((_, name)) = PARAMETER_PHRASES
        .iter()
        .find(|(phrase, _)| cursor.accept(phrase))
    {
        return Ok((*name).to_owned());
    }
    let mut name = cursor.take_name()?;
    while cursor.accept(".") {
        name.push('.');
        name.push_str(&cursor.take_name()?);
    }
    name.make_ascii_lowercase();
    Ok(name)
}

fn parse_prepare<'a>(cursor: &mut TokenCursor<'a>) -> ParseResult<'a> {
    let name = cursor.take_name()?;
    if name == "transaction" && cursor.peek().is_some_and(|token| token.is_string()) {
        return Err(create_two_phase_commit_error());
    }
    let types = cursor.take_optional_list(|cursor| {
        let mut start = cursor.clone();
        match cursor.take_type() {
            Err(error) if error.state == SqlState::UNDEFINED_OBJECT => {
                Ok((TypeOid::UNSPECIFIED, Some(start.take_until(&[",", ")"])?)))
            }
            result => Ok((result?, None)),
        }
    })?;
    let parameter_types = types.iter().map(|(type_oid, _)| *type_oid).collect();
    let user_type_names: BTreeMap<_, _> = (types.into_iter().enumerate())
        .filter_map(|(index, (_, name))| Some((index, name?)))
        .collect();
    cursor.expect("AS")?;
    let mut body = cursor.clone();
    let command = body.take_if(|token| {
        token.is_any(&[
            "SELECT", "INSERT", "UPDATE", "DELETE", "REPLACE", "VALUES", "TABLE", "WITH", "MERGE",
        ])
    })?;
    engine::classify_command(command, &mut body)?;
    let sql = cursor.take_until(&[])?;
    Ok(Statement::Prepare {
        name,
        parameter_types,
        sql: match user_type_names.is_empty() {
            true => sql.into(),
            false => cast_parameters(sql, &user_type_names)?.into(),
        },
    })
}

fn parse_discard<'a>(cursor: &mut TokenCursor<'a>) -> ParseResult<'a> {
    if cursor.accept("ALL") {
        Ok(Statement::DiscardAll)
    } else if cursor.accept_any(&["TEMP", "TEMPORARY"]) {
        Ok(Statement::DiscardTemp)
    } else if cursor.accept("PLANS") {
        Ok(Statement::NoOp(CommandTag("DISCARD PLANS")))
    } else {
        cursor.expect("SEQUENCES")?;
        Ok(Statement::DiscardSequences)
    }
}

fn create_two_phase_commit_error() -> SqlError {
    create_unsupported_error("two-phase commit", "Use COMMIT.")
}

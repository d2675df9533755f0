//! Recognizes the statements that the engine runs, and the PostgreSQL commands that Tenure refuses.

use tenure_protocol::SqlError;

use super::{CommandTag, EngineStatement};
use crate::errors::{create_syntax_error, create_unsupported_error};
use crate::lexer::Token;
use crate::token_stream::TokenCursor;
use crate::with_statement::WithStatement;

/// The keyword, the tag and whether the command can write. The most frequent commands come first.
const COMMANDS: &[(&str, CommandTag, bool)] = &[
    ("SELECT", CommandTag::SELECT, false),
    ("INSERT", CommandTag::INSERT, true),
    ("UPDATE", CommandTag::UPDATE, true),
    ("DELETE", CommandTag::DELETE, true),
    ("REPLACE", CommandTag::INSERT, true),
    ("VALUES", CommandTag::SELECT, false),
    ("TABLE", CommandTag::SELECT, false),
    ("(", CommandTag::SELECT, false),
    ("EXPLAIN", CommandTag("EXPLAIN"), false),
    ("PRAGMA", CommandTag::PRAGMA, true),
    ("VACUUM", CommandTag::VACUUM, true),
    ("ANALYZE", CommandTag("ANALYZE"), true),
    ("REINDEX", CommandTag("REINDEX"), true),
    ("LOCK", CommandTag("LOCK TABLE"), false),
    ("DO", CommandTag("DO"), true),
    ("CALL", CommandTag::CALL, true),
    ("COMMENT", CommandTag("COMMENT"), true),
    ("TRUNCATE", CommandTag("TRUNCATE TABLE"), true),
    ("REFRESH", CommandTag("REFRESH MATERIALIZED VIEW"), true),
    ("LISTEN", CommandTag("LISTEN"), true),
    ("NOTIFY", CommandTag("NOTIFY"), true),
];

const SCHEMA_COMMANDS: &[&str] = &[
    "CREATE TYPE",
    "ALTER TYPE",
    "DROP TYPE",
    "CREATE DOMAIN",
    "ALTER DOMAIN",
    "DROP DOMAIN",
    "CREATE TABLE",
    "CREATE INDEX",
    "CREATE VIEW",
    "CREATE MATERIALIZED VIEW",
    "ALTER MATERIALIZED VIEW",
    "DROP MATERIALIZED VIEW",
    "CREATE TRIGGER",
    "DROP TABLE",
    "DROP INDEX",
    "DROP VIEW",
    "DROP TRIGGER",
    "ALTER TRIGGER",
    "CREATE FUNCTION",
    "ALTER FUNCTION",
    "DROP FUNCTION",
    "CREATE PROCEDURE",
    "ALTER PROCEDURE",
    "DROP PROCEDURE",
    "ALTER ROUTINE",
    "DROP ROUTINE",
    "ALTER TABLE",
    "ALTER VIEW",
    "ALTER INDEX",
    "CREATE STATISTICS",
    "ALTER STATISTICS",
    "DROP STATISTICS",
    "CREATE SCHEMA",
    "ALTER SCHEMA",
    "DROP SCHEMA",
    "CREATE SEQUENCE",
    "ALTER SEQUENCE",
    "DROP SEQUENCE",
    "CREATE EXTENSION",
    "DROP EXTENSION",
];

/// Commands that PostgreSQL or SQLite has, each group with its alternative.
const UNSUPPORTED_COMMANDS: &[(&[&str], &str)] = &[
    (&["MERGE"], "Use INSERT ... ON CONFLICT DO UPDATE."),
    (
        &["GRANT", "REVOKE", "REASSIGN", "SECURITY"],
        "Each database has one user, who owns all of it.",
    ),
    (
        &["ATTACH", "DETACH", "IMPORT", "LOAD"],
        "A session can reach only its own database.",
    ),
    (&["CLUSTER", "CHECKPOINT"], "Remove the statement."),
];

/// Returns `None`, with `cursor` unchanged, if `command` is not an engine command.
pub(super) fn classify_command(
    command: Token<'_>,
    cursor: &mut TokenCursor<'_>,
) -> Result<Option<EngineStatement>, SqlError> {
    if let Some(mut statement) = find_command(command) {
        if command.matches_text("EXPLAIN") {
            statement.can_write = may_analyze_write(cursor.clone());
        }
        statement.can_write =
            statement.can_write || cursor.accept_call("setval") || cursor.accept_call("pg_notify");
        return Ok(Some(statement));
    }
    if command.matches_text("SET") && cursor.is_at("CONSTRAINTS") {
        let (tag, can_write) = (CommandTag("SET CONSTRAINTS"), false);
        return Ok(Some(EngineStatement { tag, can_write }));
    }
    if command.is_any(&["GRANT", "REVOKE"]) && has_public_grantee(cursor.clone()) {
        return Ok(None);
    }
    if command.matches_text("WITH") {
        return classify_with(cursor).map(Some);
    }
    if command.is_any(&["CREATE", "DROP", "ALTER"]) {
        return classify_schema_command(command, cursor).map(Some);
    }
    match UNSUPPORTED_COMMANDS
        .iter()
        .find(|(keywords, _)| command.is_any(keywords))
    {
        Some((_, hint)) => Err(create_unsupported_error(
            &command.text.to_ascii_uppercase(),
            hint,
        )),
        None => Ok(None),
    }
}

/// `cursor` follows `EXPLAIN`.
fn may_analyze_write(mut cursor: TokenCursor<'_>) -> bool {
    let mut tokens = std::iter::from_fn(|| cursor.advance());
    tokens.any(|it| it.is_any(&["ANALYZE", "ANALYSE"]))
        && tokens.any(|it| {
            it.is_any(&[
                "INSERT",
                "UPDATE",
                "DELETE",
                "REPLACE",
                "setval",
                "pg_notify",
            ])
        })
}

fn has_public_grantee(mut cursor: TokenCursor<'_>) -> bool {
    cursor.take_until(&["ON"]).is_ok()
        && cursor.accept("ON")
        && cursor.take_until(&["TO", "FROM"]).is_ok()
        && cursor.accept_any(&["TO PUBLIC", "FROM PUBLIC"])
        && cursor.peek().is_none()
}

pub(super) fn find_command(token: Token<'_>) -> Option<EngineStatement> {
    let &(_, tag, can_write) = COMMANDS
        .iter()
        .find(|(keyword, ..)| token.matches_text(keyword))?;
    Some(EngineStatement { tag, can_write })
}

/// The main command is the first command keyword that follows a top-level closing parenthesis.
fn classify_with(cursor: &mut TokenCursor<'_>) -> Result<EngineStatement, SqlError> {
    let mut may_write = false;
    loop {
        cursor.take_until(&["("])?;
        cursor.expect("(")?;
        may_write |= cursor
            .peek()
            .is_some_and(|token| token.is_any(&["INSERT", "UPDATE", "DELETE", "WITH"]));
        cursor.take_until(&[")"])?;
        cursor.expect(")")?;
        if let Some(mut statement) = cursor.peek().and_then(find_command) {
            statement.can_write |=
                may_write && WithStatement::parse_with_write(cursor.get_text_since(0)).is_some();
            return Ok(statement);
        }
    }
}

fn classify_schema_command(
    verb: Token<'_>,
    cursor: &mut TokenCursor<'_>,
) -> Result<EngineStatement, SqlError> {
    while cursor.accept_any(&[
        "OR REPLACE",
        "TEMP",
        "TEMPORARY",
        "UNLOGGED",
        "UNIQUE",
        "VIRTUAL",
        "CONSTRAINT",
    ]) {}
    let object = cursor.take_if(Token::is_name)?;
    let mut command = format!("{} {}", verb.text, object.text).to_ascii_uppercase();
    if object.matches_text("MATERIALIZED") && cursor.accept("VIEW") {
        command.push_str(" VIEW");
    }
    match SCHEMA_COMMANDS.iter().copied().find(|tag| *tag == command) {
        Some(tag) => Ok(EngineStatement {
            tag: match tag {
                "CREATE TABLE" => find_table_creation_tag(cursor),
                "CREATE MATERIALIZED VIEW"
                    if find_table_creation_tag(cursor) == CommandTag::SELECT =>
                {
                    CommandTag::MATERIALIZED_SELECT
                }
                _ => CommandTag(tag),
            },
            can_write: true,
        }),
        None if command == "ALTER DATABASE" && cursor.accept("TENURE_MIGRATE") => {
            Ok(EngineStatement {
                tag: CommandTag("ALTER DATABASE"),
                can_write: true,
            })
        }
        None if POSTGRESQL_OBJECTS
            .iter()
            .any(|name| object.matches_text(name)) =>
        {
            Err(create_unsupported_error(
                &command,
                "docs/schema.md lists the schema objects.",
            ))
        }
        None => Err(create_syntax_error(Some(object.text))),
    }
}

fn find_table_creation_tag(cursor: &mut TokenCursor<'_>) -> CommandTag {
    if cursor.take_until(&["AS"]).is_err() || !cursor.is_at("AS") {
        return CommandTag("CREATE TABLE");
    }
    while cursor.advance().is_some() {
        if cursor.accept("WITH NO DATA") {
            return CommandTag("CREATE TABLE AS");
        }
    }
    CommandTag::SELECT
}

const POSTGRESQL_OBJECTS: [&str; 19] = [
    "AGGREGATE",
    "CAST",
    "COLLATION",
    "DATABASE",
    "EXTENSION",
    "FOREIGN",
    "FUNCTION",
    "MATERIALIZED",
    "POLICY",
    "PROCEDURE",
    "PUBLICATION",
    "ROLE",
    "RULE",
    "SUBSCRIPTION",
    "SYSTEM",
    "TABLESPACE",
    "TRIGGER",
    "USER",
    "VIEW",
];

//! `LOCK TABLE`. Any mode that excludes writers takes the write lock of the whole database.

use tenure_protocol::SqlError;

use crate::cursor::Cursor;
use crate::errors::create_unsupported_error;
use crate::resolve::create_relation_error;
use crate::schema::Schema;
use crate::schema::definition::Parser;

/// These only keep others from changing the table's definition, which a snapshot already hides.
const WEAK_MODES: [&str; 3] = ["ACCESS SHARE MODE", "ROW SHARE MODE", "ROW EXCLUSIVE MODE"];
const STRONG_MODES: [&str; 5] = [
    "SHARE UPDATE EXCLUSIVE MODE",
    "SHARE MODE",
    "SHARE ROW EXCLUSIVE MODE",
    "EXCLUSIVE MODE",
    "ACCESS EXCLUSIVE MODE",
];

/// `cursor` is after `LOCK`.
pub(crate) fn has_strong_mode(mut cursor: Cursor<'_>) -> bool {
    !(cursor.take_until(&["IN"]).is_ok() && cursor.accept("IN") && cursor.accept_any(&WEAK_MODES))
}

/// Returns the statements for SQLite. A script of several excludes all other writers, also those with row locks.
pub(crate) fn translate_lock(sql: &str, schema: Schema<'_>) -> Result<Vec<String>, SqlError> {
    let mut parser = Parser::for_session(sql, schema);
    parser.expect("LOCK")?;
    let is_strong = has_strong_mode(Cursor::clone(&parser));
    parser.accept("TABLE");
    let names = parser.take_list(|parser| {
        parser.accept("ONLY");
        parser.take_qualified_name()
    })?;
    if parser.accept("IN") {
        parser.take_phrase(if is_strong {
            &STRONG_MODES
        } else {
            &WEAK_MODES
        })?;
    }
    if parser.accept("NOWAIT") && is_strong {
        return Err(create_unsupported_error(
            "NOWAIT with this lock mode",
            "Set lock_timeout.",
        ));
    }
    parser.expect_end()?;
    for name in names {
        schema
            .find_relation(name.namespace, &name.name)?
            .ok_or_else(|| create_relation_error(&[name.name]))?;
    }
    Ok(vec!["SELECT 1".to_owned(); if is_strong { 2 } else { 0 }])
}

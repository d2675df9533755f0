//! The rows of `pg_cursors`. Only the gateway knows a session's cursors, so it sends them with a statement's settings.

use serde::{Deserialize, Serialize};
use tenure_protocol::SqlError;
use tenure_protocol::statement::Settings;

use crate::errors::create_unsupported_error;
use crate::lexer::{Kind, Lexer};
use crate::quoting::quote_string;
use crate::settings::SESSION_AUTHORIZATION;

/// No parameter can have this name. A session without a cursor omits the entry.
const ENTRY_NAME: &str = "Open cursors";
const VIEW_NAME: &[u8] = b"pg_cursors";

/// psycopg sends this query before it closes a cursor that it may not have declared.
const LOOKUP_PREFIX: &str = "SELECT 1 FROM pg_catalog.pg_cursors WHERE name = ";

#[derive(Serialize, Deserialize)]
pub struct OpenCursor {
    pub name: String,
    pub is_holdable: bool,
}

/// Returns the settings for `sql` in a session that has `cursors`. They are listed only if `sql` names the view.
pub fn add_open_cursors(
    settings: &Settings,
    sql: &[u8],
    cursors: impl Iterator<Item = OpenCursor>,
) -> Settings {
    let names_view = (sql.windows(VIEW_NAME.len())).any(|it| it.eq_ignore_ascii_case(VIEW_NAME));
    let list = serde_json::json!(names_view.then(|| Vec::from_iter(cursors))).to_string();
    settings.iter().chain([(ENTRY_NAME, &*list)]).collect()
}

/// If `sql` is psycopg's lookup of a cursor, returns a query with its result, for a writer that lacks `pg_cursors`.
pub(crate) fn answer_cursor_lookup(sql: &[u8], settings: &Settings) -> Option<String> {
    let literal = str::from_utf8(sql.strip_prefix(LOOKUP_PREFIX.as_bytes())?).ok()?;
    Lexer::new(literal)
        .next()
        .filter(|it| it.kind == Kind::String && it.text == literal)?;
    let cursors = list_open_cursors(settings).ok()?;
    let is_open = cursors.iter().any(|it| quote_string(&it.name) == literal);
    Some(format!("SELECT 1 WHERE {is_open}"))
}

pub(crate) fn list_open_cursors(settings: &Settings) -> Result<Vec<OpenCursor>, SqlError> {
    let cursors = match settings.get(ENTRY_NAME) {
        Some(list) => serde_json::from_str(list).ok(),
        // Before cluster version 5, a request has no settings.
        None => settings.get(SESSION_AUTHORIZATION).map(|_| Vec::new()),
    };
    cursors.ok_or_else(|| {
        create_unsupported_error(
            "reading pg_cursors through a view or a routine, or below cluster version 5,",
            "Select from it directly.",
        )
    })
}

//! The rows of `pg_cursors`. Only the gateway knows a session's cursors, so it sends them with a statement's settings.

use serde::{Deserialize, Serialize};
use tenure_protocol::SqlError;
use tenure_protocol::statement::Settings;

use crate::errors::create_unsupported_error;
use crate::settings::SESSION_AUTHORIZATION;

/// No parameter can have this name. A session without a cursor omits the entry.
const ENTRY_NAME: &str = "Open cursors";
const VIEW_NAME: &[u8] = b"pg_cursors";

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

pub(crate) fn list_open_cursors(settings: &Settings) -> Result<Vec<OpenCursor>, SqlError> {
    let cursors = match settings.get(ENTRY_NAME) {
        Some(list) => serde_json::from_str(list).ok(),
        // The engine's own statements have no session.
        None => settings.get(SESSION_AUTHORIZATION).map(|_| Vec::new()),
    };
    cursors.ok_or_else(|| {
        create_unsupported_error(
            "reading pg_cursors through a view or a routine",
            "Select from it directly.",
        )
    })
}

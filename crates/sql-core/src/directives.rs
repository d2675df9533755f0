//! Comments with which the gateway changes how the engine translates a statement.
//!
//! As a part of the text, a directive also separates the statement's cached plans and travels with its
//! transaction's log. A client cannot send one, since [`crate::split_statements`] drops leading comments.

use tenure_protocol::statement::{Execution, Request, Settings, Step};
use tenure_protocol::{SqlError, SqlState};

use crate::open_cursors::answer_cursor_lookup;
use crate::search_path::{SEARCH_PATH_PARAMETER, SearchPath};

/// The statement is translated to nothing, and fails only for a syntax error.
pub const SYNTAX_CHECK_DIRECTIVE: &str = "/*tenure:syntax_check*/";
/// The session's `search_path` is empty. Only cluster version 4 uses it, whose requests have no settings.
pub const EMPTY_PATH_DIRECTIVE: &str = "/*tenure:empty_path*/";
/// Starts the directive that has a statement's settings in cluster version 4, as a JSON string.
const SETTINGS_DIRECTIVE_PREFIX: &str = "/*tenure:settings ";
/// The statement runs under another `search_path`, so the translation resolves its `regclass` literals.
pub const BOUND_NAMES_DIRECTIVE: &str = "/*tenure:bound_names*/";

/// Returns `sql` with what it needs of `settings`, which a request of cluster version 4 lacks. Returns `None` if it needs nothing.
pub fn embed_settings(sql: &[u8], settings: &Settings) -> Option<Vec<u8>> {
    if sql.starts_with(SYNTAX_CHECK_DIRECTIVE.as_bytes()) {
        return None;
    } else if let Some(query) = answer_cursor_lookup(sql, settings) {
        return Some(query.into());
    }
    let mut directives = String::new();
    if SearchPath::for_translation(settings)
        .iter_schemas()
        .next()
        .is_none()
    {
        directives += EMPTY_PATH_DIRECTIVE;
    }
    let has_name = |name: &str| {
        sql.windows(name.len())
            .any(|it| it.eq_ignore_ascii_case(name.as_bytes()))
    };
    if has_name("pg_settings") {
        let json = serde_json::json!(String::from_utf8_lossy(&settings.0)).to_string();
        directives.extend([
            SETTINGS_DIRECTIVE_PREFIX,
            &json.replace('/', "\\u002f"),
            "*/",
        ]);
    }
    (!directives.is_empty()).then(|| [directives.as_bytes(), sql].concat())
}

/// Reverses [`embed_settings`] for the steps that have no settings.
pub fn extract_settings(request: &mut Request) {
    for step in &mut request.steps {
        if let Step::Execute(Execution { sql, settings, .. }) | Step::Describe { sql, settings, .. } =
            step
            && settings.0.is_empty()
        {
            let rest = sql.strip_prefix(EMPTY_PATH_DIRECTIVE.as_bytes());
            if let Some(json) = rest
                .unwrap_or(sql)
                .strip_prefix(SETTINGS_DIRECTIVE_PREFIX.as_bytes())
                && let Some(Ok(text)) = serde_json::Deserializer::from_slice(json)
                    .into_iter::<String>()
                    .next()
            {
                *settings = Settings(text.into());
            } else if rest.is_some() {
                *settings = Settings::from_iter([(SEARCH_PATH_PARAMETER, "")]);
            }
        }
    }
}

/// Returns whether `error` comes from a statement's grammar. Some errors of its meaning have the same SQLSTATE.
pub fn is_grammar_error(error: &SqlError) -> bool {
    error.state == SqlState::SYNTAX_ERROR && error.message.starts_with("syntax error")
}

/// Keeps only an error that [`is_grammar_error`].
pub fn check_grammar<T>(result: Result<T, SqlError>) -> Result<(), SqlError> {
    result.err().filter(is_grammar_error).map_or(Ok(()), Err)
}

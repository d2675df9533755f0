//! Applies the engine's restrictions to the definitions of an imported file.
//!
//! SQLite compiles a stored definition without the authorizer, and none of them has been translated.

use rusqlite::ffi;
use tenure_protocol::SqlError;
use tenure_sql::portable::{apply_call_limits, find_module_name, list_called_functions};

use super::authorizer::Authorizer;
use super::handle::MAX_FUNCTION_ARGUMENT_COUNT;

/// Returns the text to store for the definition `sql`, or the error that creating it would give.
pub fn confine_definition(sql: &str) -> Result<String, SqlError> {
    let authorize = |action, name: &str| {
        Authorizer::default()
            .authorize(action, [None, Some(name)], None, false)
            .map(drop)
    };
    if let Some(module) = find_module_name(sql) {
        return authorize(ffi::SQLITE_CREATE_VTABLE, &module).map(|()| sql.to_owned());
    }
    (list_called_functions(sql).iter())
        .try_for_each(|name| authorize(ffi::SQLITE_FUNCTION, name))?;
    apply_call_limits(sql, MAX_FUNCTION_ARGUMENT_COUNT)
}

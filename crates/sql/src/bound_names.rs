//! A `regclass` literal in a stored definition, which is bound to a qualified name when it is stored.

use tenure_protocol::{SqlError, SqlState};

use crate::errors::abbreviate_text;
use crate::lexer::Lexer;
use crate::quoting::quote_name;
use crate::schema::Schema;
use crate::search_path::parse_names;
use crate::value::Value;

/// The text before the qualified name. This is a stored format.
pub(crate) const BOUND_NAME_PREFIX: &str = "tenure_catalog('bound_relation', ";

/// Returns the string literal of each name that `sql` has bound.
pub(crate) fn iter_bound_names(sql: &str) -> impl Iterator<Item = &str> {
    (sql.split(BOUND_NAME_PREFIX).skip(1))
        .filter_map(|rest| Lexer::for_stored(rest).next())
        .filter(|token| token.is_string())
        .map(|token| token.text)
}

/// SQL functions do not see the session's `search_path` during a translation, so this applies it.
pub(crate) fn qualify_relation_name(
    schema: Schema<'_>,
    name: &str,
) -> Result<Value<'static>, SqlError> {
    let call_function = |function: &str, name: &str| {
        let rows = schema.query_rows("SELECT tenure_catalog(?1, ?2)", &[function, name])?;
        Ok(rows.into_iter().flatten().next().unwrap_or(Value::Null))
    };
    if parse_names(name, '.').is_some_and(|path| path.len() == 1) {
        for schema_name in ["pg_catalog"]
            .into_iter()
            .chain(schema.list_path_schemas()?)
        {
            let candidate = format!("{}.{name}", quote_name(schema_name));
            if call_function("to_regclass", &candidate)? != Value::Null {
                return call_function("qualify_relation", &candidate);
            }
        }
        let message = format!("relation \"{}\" does not exist", abbreviate_text(name));
        return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message));
    }
    call_function("qualify_relation", name)
}

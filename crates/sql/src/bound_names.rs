//! A `regclass` literal in a stored definition, which is bound to a qualified name when it is stored.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::search_path::parse_names;
use tenure_sql_core::value::Value;

use crate::schema::{Namespace, Schema};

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
    let create_error = || {
        let message = format!("relation \"{}\" does not exist", abbreviate_text(name));
        SqlError::new(SqlState::UNDEFINED_TABLE, message)
    };
    let path = parse_names(name, '.').unwrap_or_default();
    // An error of `qualify_relation` would fail the running statement, even if the caller handles it.
    if let [schema_name, _] = &path[..]
        && call_function("to_regclass", name)? == Value::Null
    {
        let is_builtin = Namespace::from_name(schema_name).is_some()
            || ["pg_catalog", "information_schema"].contains(&&**schema_name);
        schema.check_schema_exists((!is_builtin).then_some(schema_name))?;
        return Err(create_error());
    } else if path.len() == 1 {
        for schema_name in ["pg_catalog"]
            .into_iter()
            .chain(schema.list_path_schemas()?)
        {
            let candidate = format!("{}.{name}", quote_name(schema_name));
            if call_function("to_regclass", &candidate)? != Value::Null {
                return call_function("qualify_relation", &candidate);
            }
        }
        return Err(create_error());
    }
    call_function("qualify_relation", name)
}

//! Keeps the meaning of a column's default through a change of its type.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::builtins::{CastContext, find_cast, render_conversion};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::types::Type;

use crate::compile::compile_in_scope;
use crate::resolve::RoutineScope;
use crate::schema::Schema;
use crate::schema::definition::{Expression, encode_type};

/// Leaves `default` with a source to translate for `new_type`, or without one and with its final text.
pub(super) fn retype_default(
    default: &mut Expression,
    old_type: Type,
    new_type: Type,
    schema: Schema<'_>,
) -> Result<(), SqlError> {
    if default.source.is_none() {
        default.source = find_equivalent_source(&default.sql, old_type);
    }
    let Some(source) = &mut default.source else {
        let cast = find_cast(old_type, new_type, CastContext::Assignment).ok_or_else(|| {
            let message = format!("the default cannot be cast automatically to type {new_type}");
            SqlError::new(SqlState::DATATYPE_MISMATCH, message)
        })?;
        let value = cast.render(&[format!("({})", render_conversion(&default.sql, old_type))]);
        default.sql = format!("({})", render_conversion(&value, new_type));
        return Ok(());
    };
    // PostgreSQL reads a string literal once, with the column's type, the clock and the time zone of that time.
    let mut is_literal = Lexer::new(source).all(|it| it.is_string() || it.is_any(&["(", ")"]));
    let repeated = compile_in_scope(
        source,
        RoutineScope::from_stored(&default.sql),
        None,
        Some(old_type),
        schema,
    )?;
    if repeated.has_local_time_literal
        && ![&repeated.sql, &format!("({})", repeated.sql)].contains(&&default.sql)
    {
        let Some(start) = default.sql.strip_suffix('\'') else {
            return Err(create_unsupported_error(
                "changing the type of a column whose default has a literal that depends on the clock or on TimeZone",
                "Drop the default and set it again in the same statement.",
            ));
        };
        is_literal = true;
        *source = match old_type {
            Type::Timestamptz(_) if !start.contains("infinity") => format!("{start}+00'"),
            _ => default.sql.clone(),
        };
    }
    let is_textual = |data_type| matches!(data_type, Type::Text | Type::Varchar(_));
    if is_literal && old_type != Type::Any && !(is_textual(old_type) && is_textual(new_type)) {
        let literal_type = match old_type {
            Type::LegacyNumeric => Type::NUMERIC,
            other => other.without_modifier(),
        };
        *source = format!("{source}::{}", encode_type(literal_type));
    }
    Ok(())
}

/// Returns `sql`, which is in SQLite's dialect, if it has the same value of `data_type` in PostgreSQL's.
fn find_equivalent_source(sql: &str, data_type: Type) -> Option<String> {
    let tokens = Vec::from_iter(Lexer::for_stored(sql).filter(|it| !it.is_any(&["(", ")"])));
    let text = String::from_iter(tokens.iter().map(|it| it.text)).to_ascii_lowercase();
    let is_string = matches!(tokens[..], [token] if token.is_string());
    let is_equivalent = match data_type {
        _ if text == "null" => true,
        Type::Bool => matches!(&*text, "true" | "false" | "0" | "1"),
        Type::Int8 => text.parse::<i64>().is_ok(),
        Type::Float8 | Type::LegacyNumeric => text.parse::<f64>().is_ok(),
        Type::Timestamptz(_) => matches!(&*text, "now" | "current_timestamp"),
        Type::Uuid => matches!(&*text, "gen_random_uuid"),
        Type::Any => is_string || text.parse::<i64>().is_ok(),
        _ => is_string && (data_type.is_string() || matches!(data_type, Type::Json | Type::Jsonb)),
    };
    is_equivalent.then(|| sql.to_owned())
}

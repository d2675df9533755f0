//! The errors for operators and functions that do not resolve, with the alternative where one exists.

use tenure_protocol::{ErrorOrigin, SqlError, SqlState};

use crate::errors::{abbreviate_text, create_unsupported_error, is_postgres_type, matches_pattern};
use crate::types::Type;

/// PostgreSQL's functions that Tenure lacks. A name may contain the wildcard `*`.
#[rustfmt::skip]
const FUNCTION_HINTS: &[(&str, &str)] = &[
    ("generate_series", "Call generate_series in FROM."),
    ("date_trunc", "Pass a unit and a timestamp or interval, and use AT TIME ZONE for another zone."),
    ("current_time", "Use localtime."),
    ("metaphone dmetaphone dmetaphone_alt daitch_mokotoff", "Use soundex or levenshtein."),
    ("pgp_* armor dearmor encrypt encrypt_iv decrypt decrypt_iv", "Encrypt in the client."),
    ("like", "Use the LIKE operator."),
    ("regexp_*", "Use regexp_match, regexp_matches or regexp_replace."),
];

/// Returns `function name(type, ...)` or `operator type symbol type`.
pub fn describe_call(name: &str, arguments: &[Type]) -> String {
    let format_type = |argument: &Type| argument.without_modifier().to_string();
    let mut words = Vec::from_iter(arguments.iter().take(10).map(format_type));
    let name = abbreviate_text(name);
    if name.contains(char::is_lowercase) || arguments.is_empty() {
        return format!("function {name}({})", words.join(", "));
    }
    words.insert(usize::from(arguments.len() > 1), name.into_owned());
    format!("operator {}", words.join(" "))
}

pub fn create_function_error(name: &str, arguments: &[Type]) -> SqlError {
    let call = describe_call(name, arguments);
    let has_name = |names: &str| names.split(' ').any(|known| matches_pattern(known, name));
    match FUNCTION_HINTS.iter().find(|(names, _)| has_name(names)) {
        Some((_, hint)) => create_unsupported_error(&call, hint),
        None => create_undefined_error(&call).with_origin(get_missing_function_origin(name)),
    }
}

/// Tenure may lack a function of PostgreSQL or of an extension, or only some of its overloads.
pub(super) fn get_missing_function_origin(name: &str) -> ErrorOrigin {
    ErrorOrigin::for_rejected_input(
        // A call can also be a cast, a keyword, or an ordered-set aggregate under its internal name.
        is_postgres_function(name)
            || is_postgres_type(name)
            || name == "grouping"
            || name.starts_with("tenure_"),
    )
}

pub fn is_postgres_function(name: &str) -> bool {
    (include_str!("postgres_function_names.txt").lines()).any(|it| it == name)
}

pub(super) fn create_operator_error(symbol: &str, operands: &[Type]) -> SqlError {
    let call = describe_call(symbol, operands);
    let has_operand = |is_match: fn(Type) -> bool| operands.iter().copied().any(is_match);
    let hint = match symbol {
        "@?" | "@@" if has_operand(|it| matches!(it, Type::Json | Type::Jsonb)) => {
            "Use ->, #>, @> or ?."
        }
        "%" if has_operand(Type::is_float) => {
            let hint =
                "Cast to numeric. For a random integer below n, use floor(random() * n)::int.";
            return create_undefined_error(&call).with_hint(hint);
        }
        "#" => "Use (a | b) - (a & b).",
        "@" => "Use abs.",
        "^@" => "Use starts_with.",
        "|/" | "||/" => "Use sqrt or power.",
        _ => return create_undefined_error(&call),
    };
    create_unsupported_error(&call, hint)
}

fn create_undefined_error(call: &str) -> SqlError {
    SqlError::new(
        SqlState::UNDEFINED_FUNCTION,
        format!("{call} does not exist"),
    )
    .with_hint("Add explicit type casts. docs/sql.md lists the functions and operators.")
    .with_origin(ErrorOrigin::Unknown)
}

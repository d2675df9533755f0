//! Finds the value that a literal of a source has in the generated text.

use std::collections::HashMap;

use tenure_sql_core::lexer::{Kind, Lexer};
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::value::Value;

use crate::resolve::{LiteralKey, format_placeholder};

pub(super) type ConstantFilter = fn(&Value<'_>) -> bool;

/// Returns the constants of the generated text `sql`.
pub(super) fn list_constants(sql: &str) -> Vec<Value<'static>> {
    let (tokens, mut values) = (Vec::from_iter(Lexer::for_stored(sql)), Vec::new());
    for (index, token) in tokens.iter().enumerate() {
        let is_negative = matches!(&tokens[..index], [.., sign] if sign.text == "-" && sign.get_end_offset() == token.start);
        let number = [if is_negative { "-" } else { "" }, token.text].concat();
        values.extend(match token.kind {
            Kind::String => Some(unquote_text(token.text).into_owned().into()),
            Kind::Number => {
                (number.parse().map(Value::Integer).ok()).or(number.parse().map(Value::Real).ok())
            }
            Kind::Blob => (hex::decode(&token.text[2..token.text.len() - 1]).ok())
                .map(|it| Value::Blob(it.into())),
            _ => None,
        });
    }
    values
}

/// Returns whether `value` may be, or contain, the stored form of a date or a time.
pub(super) fn has_time_pattern(value: &Value<'_>) -> bool {
    let is_match = |[first, digit, other_digit, last]: &[u8; 4]| {
        first == last
            && b"-:".contains(first)
            && digit.is_ascii_digit()
            && other_digit.is_ascii_digit()
    };
    matches!(value, Value::Text(text) if text.as_bytes().array_windows().any(is_match))
}

/// `marked_sql` has a placeholder for each of `keys`. Returns the constants in their positions in `stored_sql`, unless
/// the two differ in another constant that satisfies `is_compared`.
pub(super) fn match_placeholders(
    keys: &[LiteralKey],
    marked_sql: &str,
    stored_sql: &str,
    is_compared: ConstantFilter,
) -> Option<HashMap<LiteralKey, Value<'static>>> {
    let keys_by_placeholder = HashMap::<_, _>::from_iter((0..).map(format_placeholder).zip(keys));
    let find_key = |value: &Value<'_>| match value {
        Value::Text(text) => keys_by_placeholder.get(&**text).copied(),
        _ => None,
    };
    let [mut marked, mut stored] = [marked_sql, stored_sql].map(list_constants);
    marked.retain(|it| is_compared(it) || find_key(it).is_some());
    stored.retain(|it| is_compared(it));
    let mut values = HashMap::new();
    for (marked, stored) in marked.iter().zip(&stored) {
        let expected = match find_key(marked) {
            Some(key) => &*values.entry(key.clone()).or_insert_with(|| stored.clone()),
            None => marked,
        };
        (expected == stored).then_some(())?;
    }
    (marked.len() == stored.len()).then_some(values)
}

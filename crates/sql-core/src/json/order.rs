//! The collation of `jsonb`.

use std::cmp::Ordering;

use tenure_protocol::SqlError;

use super::{Tokens, decode_string, normalize_document};
use crate::decimal;
use crate::environment::{Environment, NoEnvironment};

/// In ascending order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Null,
    String,
    Number,
    False,
    True,
    Array,
    Object,
    End,
}

/// A legacy column can hold any text. What is not a document sorts last, so that the order is total.
pub(crate) fn compare_documents(
    left: &str,
    right: &str,
    environment: &dyn Environment,
) -> Ordering {
    if left == right {
        return Ordering::Equal;
    }
    match [left, right].map(|document| normalize_document(document, environment)) {
        [Ok(left), Ok(right)] => {
            // In PostgreSQL, an empty array at the top level sorts before every scalar.
            let ordering = (left != "[]").cmp(&(right != "[]"));
            ordering.then(compare_tokens(&left, &right, environment).unwrap_or(left.cmp(&right)))
        }
        [left_result, right_result] => {
            (left_result.is_err(), left).cmp(&(right_result.is_err(), right))
        }
    }
}

fn compare_tokens(
    left: &str,
    right: &str,
    environment: &dyn Environment,
) -> Result<Ordering, SqlError> {
    let mut left_tokens = Tokens::new(left, environment)?;
    let mut right_tokens = Tokens::new(right, environment)?;
    let mut left_counts = count_items(left_tokens.clone())?.into_iter();
    let mut right_counts = count_items(right_tokens.clone())?.into_iter();
    while let (Some(left), Some(right)) = (left_tokens.take_token()?, right_tokens.take_token()?) {
        let ordering = match (get_kind(left), get_kind(right)) {
            (Kind::String, Kind::String) => decode_string(left)?.cmp(&decode_string(right)?),
            (Kind::Number, Kind::Number) => decimal::compare_stored(left, right),
            (Kind::Array, Kind::Array) | (Kind::Object, Kind::Object) => {
                left_counts.next().cmp(&right_counts.next())
            }
            (left_kind, right_kind) => left_kind.cmp(&right_kind),
        };
        if ordering.is_ne() {
            return Ok(ordering);
        }
    }
    Ok(Ordering::Equal)
}

/// Returns bytes in the order of [`compare_documents`].
pub(crate) fn create_sort_key(text: &str) -> Vec<u8> {
    encode_document(text).unwrap_or_else(|_| [&[2], text.as_bytes()].concat())
}

fn encode_document(text: &str) -> Result<Vec<u8>, SqlError> {
    let document = normalize_document(text, &NoEnvironment)?;
    let mut tokens = Tokens::new(&document, &NoEnvironment)?;
    let mut counts = count_items(tokens.clone())?.into_iter();
    let mut key = vec![u8::from(document != "[]")];
    while let Some(token) = tokens.take_token()? {
        key.push(get_kind(token) as u8);
        match get_kind(token) {
            Kind::String => key.extend(decimal::terminate_text(&decode_string(token)?)),
            Kind::Number => key.extend(decimal::create_sort_key(token)),
            Kind::Array | Kind::Object => key.extend(counts.next().unwrap_or(0).to_be_bytes()),
            _ => {}
        }
    }
    Ok(key)
}

fn get_kind(token: &str) -> Kind {
    match token.as_bytes()[0] {
        b'n' => Kind::Null,
        b'"' => Kind::String,
        b'f' => Kind::False,
        b't' => Kind::True,
        b'[' => Kind::Array,
        b'{' => Kind::Object,
        b']' | b'}' => Kind::End,
        _ => Kind::Number,
    }
}

/// Returns the number of items in each container, in the order of their opening brackets.
fn count_items(mut tokens: Tokens<'_>) -> Result<Vec<u32>, SqlError> {
    let (mut counts, mut open_indexes) = (Vec::new(), Vec::<usize>::new());
    while let Some(kind) = tokens.take_token()?.map(get_kind) {
        if kind == Kind::End {
            open_indexes.pop();
        } else if let Some(&index) = open_indexes.last() {
            counts[index] += 1;
        }
        if matches!(kind, Kind::Array | Kind::Object) {
            open_indexes.push(counts.len());
            counts.push(0);
        }
    }
    Ok(counts)
}

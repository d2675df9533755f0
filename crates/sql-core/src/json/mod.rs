//! `json` and `jsonb`, as text.
//!
//! A document can have 32 MiB, so nothing here builds a tree. Each operation scans the tokens, and
//! reports its progress to the engine.

mod compact;
mod edit;
mod normalize;
mod order;
mod search;

use std::borrow::Cow;

use serde_json::value::RawValue;
use tenure_protocol::{SqlError, SqlState};

pub(crate) use self::edit::{concatenate_documents, remove_items, set_path};
pub(crate) use self::normalize::normalize_document;
pub(crate) use self::order::{compare_documents, create_sort_key};
pub(crate) use self::search::{contains_document, find_child, has_key, is_string, parse_index};
use crate::environment::Environment;
use crate::errors::create_input_error;
use crate::types::Type;

/// The cost of one token, in the units of [`Environment::record_work`].
const TOKEN_COST: usize = 64;

pub(crate) fn validate_document(text: &str) -> Result<(), SqlError> {
    let result = serde_json::from_str::<&RawValue>(text);
    result
        .map(drop)
        .map_err(|_| create_input_error(text, Type::Json))
}

/// Iterates over the scalars, keys and brackets of a valid document.
#[derive(Clone)]
struct Tokens<'a> {
    rest: &'a str,
    environment: &'a dyn Environment,
}

impl<'a> Tokens<'a> {
    fn new(document: &'a str, environment: &'a dyn Environment) -> Result<Self, SqlError> {
        validate_document(document)?;
        let rest = document.trim_ascii();
        Ok(Self { rest, environment })
    }

    /// Starts at the first item of a normalized array or object.
    fn enter_container(container: &'a str, environment: &'a dyn Environment) -> Self {
        let rest = &container[1..];
        Self { rest, environment }
    }

    fn take_token(&mut self) -> Result<Option<&'a str>, SqlError> {
        let bytes = self.rest.as_bytes();
        let size = match bytes.first() {
            None => return Ok(None),
            Some(b'{' | b'}' | b'[' | b']') => 1,
            Some(b'"') => {
                let mut index = 1;
                while bytes[index] != b'"' {
                    index += 1 + usize::from(bytes[index] == b'\\');
                }
                index + 1
            }
            Some(_) => bytes
                .iter()
                .take_while(|byte| !b",]} \t\r\n".contains(byte))
                .count(),
        };
        self.environment.record_work(TOKEN_COST + size)?;
        let (token, rest) = self.rest.split_at(size);
        self.rest = rest.trim_start_matches([',', ':', ' ', '\t', '\r', '\n']);
        Ok(Some(token))
    }

    /// Takes the source text of a whole value or key, unless the enclosing container ends here.
    fn take_value(&mut self) -> Result<Option<&'a str>, SqlError> {
        let (start, mut depth) = (self.rest, 0);
        loop {
            let offset = start.len() - self.rest.len();
            let token = self.take_token()?.unwrap_or("]");
            depth += i32::from(matches!(token, "{" | "[")) - i32::from(matches!(token, "}" | "]"));
            if depth <= 0 {
                return Ok((depth == 0).then(|| &start[..offset + token.len()]));
            }
        }
    }

    fn take_member(&mut self) -> Result<Option<(&'a str, &'a str)>, SqlError> {
        match self.take_value()? {
            Some(key) => Ok(Some(key).zip(self.take_value()?)),
            None => Ok(None),
        }
    }

    fn count_values(mut self) -> Result<i64, SqlError> {
        let mut count = 0;
        while self.take_value()?.is_some() {
            count += 1;
        }
        Ok(count)
    }
}

/// Returns the value of a string token.
pub fn decode_string(token: &str) -> Result<Cow<'_, str>, SqlError> {
    if !token.contains('\\') {
        return Ok(token[1..token.len() - 1].into());
    }
    match serde_json::from_str::<String>(token) {
        Ok(string) if string.contains('\0') => Err(SqlError::new(
            SqlState::UNTRANSLATABLE_CHARACTER,
            "unsupported Unicode escape sequence: \\u0000 cannot be converted to text",
        )),
        Ok(string) => Ok(string.into()),
        Err(_) => Err(create_input_error(token, Type::Json)),
    }
}

/// Calls `visit` with each scalar, key and bracket of `document`.
pub(crate) fn visit_tokens(
    document: &str,
    environment: &dyn Environment,
    mut visit: impl FnMut(&str) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    let mut tokens = Tokens::new(document, environment)?;
    while let Some(token) = tokens.take_token()? {
        visit(token)?;
    }
    Ok(())
}

pub(crate) fn check_strings(document: &str, environment: &dyn Environment) -> Result<(), SqlError> {
    visit_tokens(document, environment, |token| {
        match token.starts_with('"') {
            true => decode_string(token).map(drop),
            false => Ok(()),
        }
    })
}

/// Returns the source text of the last member with `key`, if `document` is an object.
pub(crate) fn find_member<'a>(
    document: &'a str,
    key: &str,
    environment: &'a dyn Environment,
) -> Result<Option<&'a str>, SqlError> {
    if document.len() <= compact::MAX_DOCUMENT_SIZE
        && let Some(found) = compact::find_compact_member(document, key)
    {
        return environment.record_work(document.len()).map(|()| found);
    }
    let (mut tokens, mut found) = (Tokens::new(document, environment)?, None);
    if tokens.take_token()? == Some("{") {
        while let Some(member_key) = tokens.take_value()? {
            let value = tokens.take_value()?;
            if decode_string(member_key)? == key {
                found = value;
            }
        }
    }
    Ok(found)
}

/// Returns the source text of an element, if `document` is an array. A negative `index` counts from
/// the end.
pub fn find_element<'a>(
    document: &'a str,
    mut index: i64,
    environment: &'a dyn Environment,
) -> Result<Option<&'a str>, SqlError> {
    let mut tokens = Tokens::new(document, environment)?;
    if tokens.take_token()? != Some("[") {
        return Ok(None);
    } else if index < 0 {
        index += tokens.clone().count_values()?;
    }
    while let Some(element) = tokens.take_value()? {
        if index == 0 {
            return Ok(Some(element));
        }
        index = index.saturating_sub(1);
    }
    Ok(None)
}

/// Returns `None` if `document` is not an array.
pub(crate) fn count_elements(
    document: &str,
    environment: &dyn Environment,
) -> Result<Option<i64>, SqlError> {
    let mut tokens = Tokens::new(document, environment)?;
    let is_array = tokens.take_token()? == Some("[");
    is_array.then(|| tokens.count_values()).transpose()
}

/// Calls `visit` with the source text of each element of the array `document`.
pub fn visit_elements(
    document: &str,
    environment: &dyn Environment,
    mut visit: impl FnMut(&str) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    let mut tokens = Tokens::new(document, environment)?;
    tokens.take_token()?;
    while let Some(element) = tokens.take_value()? {
        visit(element)?;
    }
    Ok(())
}

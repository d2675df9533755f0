//! The terms of values. A change to any of them needs a new [`TermKind`].

use std::collections::BTreeSet;

use tenure_protocol::SqlError;

use super::{IndexKey, TermKind};
use crate::codec::array::visit_elements;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::functions::{FunctionResult, append_sort_key};
use crate::types::Type;
use crate::value::{Value, get_text};
use crate::{decimal, json, text_search, trigrams};

/// The cost of one term, in the units of [`Environment::record_work`].
const TERM_COST: usize = 256;
/// No element has this term.
pub(super) const EMPTY_ARRAY_TERM: &[u8] = &[0];
/// Follows the hash of the empty path in the term of a key. No scalar starts with it.
const KEY_TAG: u8 = b':';

type TermVisitor<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), SqlError>;

/// `pg_index_terms(kinds, key, ...)`. Returns the distinct terms in ascending order, each after a byte with its size.
pub(crate) fn list_row_terms(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let mut terms = BTreeSet::new();
    for (key_index, value) in arguments.iter().skip(1).enumerate() {
        let key = IndexKey::parse(get_text(&arguments[0]), key_index)?;
        visit_terms(key.kind, value, environment, &mut |bytes| {
            let term = key.create_term(bytes);
            if terms.insert(term) && terms.len().is_multiple_of(1024) {
                environment.check_value_size(terms.len() * size_of_val(&term))?;
            }
            environment.record_work(TERM_COST)
        })?;
    }
    let mut list = Vec::new();
    for term in terms {
        list.push(term.len() as u8);
        list.extend_from_slice(&term);
    }
    Ok(Value::Blob(list.into()))
}

pub(super) fn visit_terms(
    kind: TermKind,
    value: &Value<'_>,
    environment: &dyn Environment,
    visit: TermVisitor<'_>,
) -> Result<(), SqlError> {
    match kind {
        _ if *value == Value::Null => Ok(()),
        TermKind::Jsonb | TermKind::JsonbPath => {
            visit_document_terms(value, kind == TermKind::Jsonb, environment, visit)
        }
        TermKind::Array(element_type) => {
            let mut is_empty = true;
            visit_elements(value, element_type, environment, |element| {
                is_empty = false;
                visit(&create_element_term(element, element_type))
            })?;
            if is_empty {
                visit(EMPTY_ARRAY_TERM)?;
            }
            Ok(())
        }
        TermKind::Trigram => {
            trigrams::visit_trigrams(format_value(value).chars().map(Some), environment, |it| {
                visit(&it.trigram)
            })
        }
        TermKind::Lexeme => text_search::visit_lexemes(get_text(value), environment, |lexeme| {
            visit(lexeme.as_bytes())
        }),
        TermKind::Integer | TermKind::Text => visit(&create_element_term(value, Type::Any)),
        TermKind::Unused => Ok(()),
    }
}

pub(super) fn create_element_term(element: &Value<'_>, element_type: Type) -> Vec<u8> {
    let (mut term, integer) = (Vec::new(), element.to_exact_integer().map(Value::Integer));
    append_sort_key(&mut term, integer.as_ref().unwrap_or(element), element_type);
    term
}

/// `scalar` is a token of a normalized document.
fn create_scalar_term(path_hash: u32, scalar: &str) -> Vec<u8> {
    let mut term = path_hash.to_be_bytes().to_vec();
    match scalar.as_bytes()[0] {
        b'-' | b'0'..=b'9' => {
            term.push(b'0');
            term.extend(decimal::create_sort_key(scalar));
        }
        _ => term.extend(scalar.as_bytes()),
    }
    term
}

fn create_key_term(key_token: &str) -> Vec<u8> {
    [&0_u32.to_be_bytes()[..], &[KEY_TAG], key_token.as_bytes()].concat()
}

/// Returns the terms of a document that has `key` as a key, and as an element or its only value.
pub(super) fn list_existence_terms(
    key: &str,
    environment: &dyn Environment,
) -> Result<[Vec<u8>; 2], SqlError> {
    let token = json::normalize_document(&serde_json::Value::from(key).to_string(), environment)?;
    Ok([create_key_term(&token), create_scalar_term(0, &token)])
}

/// A path omits arrays. So a document that contains another has all of its terms.
fn visit_document_terms(
    value: &Value<'_>,
    includes_keys: bool,
    environment: &dyn Environment,
    visit: TermVisitor<'_>,
) -> Result<(), SqlError> {
    let document = json::normalize_document(&format_value(value), environment)?;
    // The hash of the path of each open container, and whether that is an object.
    let (mut containers, mut member_hash) = (Vec::<(u32, bool)>::new(), None);
    json::visit_tokens(&document, environment, |token| {
        let (container_hash, is_in_object) = containers.last().copied().unwrap_or_default();
        match (token, member_hash.take()) {
            ("}" | "]", _) => _ = containers.pop(),
            (_, None) if is_in_object => {
                let mut hasher = crc32fast::Hasher::new_with_initial(container_hash);
                hasher.update(token.as_bytes());
                member_hash = Some(hasher.finalize());
                if includes_keys && containers.len() == 1 {
                    visit(&create_key_term(token))?;
                }
            }
            ("{" | "[", hash) => containers.push((hash.unwrap_or(container_hash), token == "{")),
            (_, hash) => visit(&create_scalar_term(hash.unwrap_or(container_hash), token))?,
        }
        Ok(())
    })
}

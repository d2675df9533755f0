//! The inverted index that `USING gin` creates.
//!
//! It is an ordinary B-tree with one entry for each *term* of each row: the term and the rowid. So writers of different
//! rows change different entries. A search yields a superset of the matching rows, and the statement tests each.
//!
//! - `terms` computes a row's terms. They are a stored format.
//! - `conditions` turns a statement's conditions into a [`TermQuery`].
//! - `search` finds the rowids that satisfy one.

mod conditions;
mod query;
mod search;
mod terms;

use std::fmt;

use tenure_protocol::SqlError;

pub use self::conditions::{Condition, ConditionShape, build_query};
pub use self::query::{Term, TermQuery};
pub use self::search::{EntryCursor, Search};
pub(crate) use self::terms::list_row_terms;
use crate::errors::create_argument_error;
use crate::types::Type;

/// The only key of the stored definition calls this with the result of [`format_kinds`] and the client's keys.
pub const TERMS_FUNCTION: &str = "pg_index_terms";

/// How the terms of one key are computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TermKind {
    /// Each scalar with its path, and each key at the top level.
    Jsonb,
    /// Each scalar with its path.
    JsonbPath,
    /// Each element. The type has the elements' collation.
    Array(Type),
    Trigram,
    /// Each lexeme of a `tsvector`.
    Lexeme,
    /// The value itself, as with the extension `btree_gin`.
    Integer,
    Text,
    /// No search can use the key.
    Unused,
}

const KIND_NAMES: [(TermKind, &str); 7] = [
    (TermKind::Jsonb, "jsonb"),
    (TermKind::JsonbPath, "jsonb_path"),
    (TermKind::Trigram, "trigram"),
    (TermKind::Lexeme, "lexeme"),
    (TermKind::Integer, "integer"),
    (TermKind::Text, "text"),
    (TermKind::Unused, "unused"),
];

impl TermKind {
    /// `operator_class` accepts `data_type`.
    pub fn for_key(operator_class: Option<&str>, data_type: Type) -> Self {
        match (operator_class, data_type) {
            (Some("gin_trgm_ops"), _) if data_type.is_string() => Self::Trigram,
            (Some("jsonb_path_ops"), Type::Jsonb) => Self::JsonbPath,
            (_, Type::Jsonb) => Self::Jsonb,
            (_, Type::TSVECTOR) => Self::Lexeme,
            (_, Type::Array(element)) => Self::for_elements(element.get_type()),
            (_, Type::Bool | Type::Int2 | Type::Int4 | Type::Int8) => Self::Integer,
            (_, Type::Text | Type::Varchar(_) | Type::Uuid | Type::Date) => Self::Text,
            _ => Self::Unused,
        }
    }

    fn for_elements(element_type: Type) -> Self {
        match element_type.without_modifier() {
            // Their stored forms name their fields, which can be renamed.
            Type::Record(_) | Type::Json => Self::Unused,
            collated if collated.get_collation().is_some() => Self::Array(collated),
            _ => Self::Array(Type::Any),
        }
    }

    fn parse(text: &str) -> Result<Self, SqlError> {
        let kind = match text.strip_prefix("array ") {
            Some(code) => code.parse().ok().and_then(Type::from_code).map(Self::Array),
            None => KIND_NAMES.iter().find(|it| it.1 == text).map(|it| it.0),
        };
        kind.ok_or_else(|| create_argument_error(format!("unknown kind of index term \"{text}\"")))
    }
}

impl fmt::Display for TermKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self, KIND_NAMES.iter().find(|it| it.0 == *self)) {
            (Self::Array(element_type), _) => {
                write!(formatter, "array {}", element_type.get_code())
            }
            (_, entry) => formatter.write_str(entry.ok_or(fmt::Error)?.1),
        }
    }
}

/// Returns `None` if an index whose keys have `kinds` would serve no search.
pub fn format_kinds(kinds: &[TermKind]) -> Option<String> {
    (kinds.iter().any(|it| *it != TermKind::Unused))
        .then(|| Vec::from_iter(kinds.iter().map(TermKind::to_string)).join(","))
}

/// One key of an index.
#[derive(Clone, Copy)]
struct IndexKey {
    kind: TermKind,
    /// Starts each term, if the index has several keys.
    tag: Option<u8>,
}

impl IndexKey {
    /// `kinds` is a result of [`format_kinds`].
    fn parse(kinds: &str, key_index: usize) -> Result<Self, SqlError> {
        Ok(Self {
            kind: TermKind::parse(kinds.split(',').nth(key_index).unwrap_or_default())?,
            tag: kinds.contains(',').then_some(key_index as u8),
        })
    }

    fn create_term(self, bytes: &[u8]) -> Term {
        Term::new(self.tag, bytes)
    }
}

//! The definitions of tables, indexes and views: their syntax trees, grammar and stored text.
//!
//! One grammar reads both a client's statement and the text in `sqlite_schema`, so `ALTER TABLE`
//! changes a parsed definition and writes it back. The grammar covers clauses only, and leaves each
//! expression as text.

mod column;
mod constraint;
mod index;
mod marker;
mod parser;
mod table;
mod type_name;
mod view;

use std::fmt;

pub(crate) use self::column::{ColumnDefinition, Identity};
pub(crate) use self::constraint::{
    Constraint, ConstraintKind, ForeignKey, Key, KeyKind, generate_names,
};
pub(crate) use self::index::{IndexDefinition, IndexKey, KeyOperand};
pub(crate) use self::marker::Marker;
pub(crate) use self::parser::{Parser, QualifiedName};
pub(crate) use self::table::TableDefinition;
pub(crate) use self::type_name::{TypeName, encode_type};
pub(crate) use self::view::ViewDefinition;
use crate::quoting::quote_name;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Expression {
    /// In SQLite's dialect. In a client's statement, it is the source until it is translated.
    pub sql: String,
    /// What the client wrote. A legacy expression has none.
    pub source: Option<String>,
}

impl Expression {
    /// Returns the text that the catalog shows.
    pub fn get_display_text(&self) -> &str {
        self.source.as_ref().unwrap_or(&self.sql)
    }
}

impl fmt::Display for Expression {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.source.is_some() {
            let marker = Marker {
                source: self.source.clone(),
                ..Marker::default()
            };
            write!(formatter, "{marker} ")?;
        }
        formatter.write_str(&self.sql)
    }
}

pub(crate) fn join_items(items: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}

pub(crate) fn join_names(names: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    join_items(names.into_iter().map(|name| quote_name(name.as_ref())))
}

/// Quotes `name` only if PostgreSQL requires it.
pub(crate) fn format_name(name: &str) -> String {
    const RESERVED_WORDS: &str = "all analyse analyze and any array as asc asymmetric both case cast check \
        collate column constraint create cross current_date current_time current_timestamp current_user \
        default deferrable desc distinct do else end except false fetch for foreign from full grant group \
        having in initially inner intersect into is join lateral leading left like limit natural not null \
        offset on only or order outer primary references returning right select some table then to \
        trailing true union unique user using when where window with";
    let is_plain = name
        .bytes()
        .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && name.starts_with(|first: char| !first.is_ascii_digit())
        && !RESERVED_WORDS.split(' ').any(|word| word == name);
    if is_plain {
        name.to_owned()
    } else {
        quote_name(name)
    }
}

//! The definitions of tables, indexes and views: their syntax trees, grammar and stored text.
//!
//! One grammar reads both a client's statement and the text in `sqlite_schema`, so `ALTER TABLE`
//! changes a parsed definition and writes it back. The grammar covers clauses only, and leaves each
//! expression as text.

mod column;
mod constraint;
mod domain;
mod index;
mod index_options;
mod marker;
mod missing_value;
mod operands;
mod parser;
mod sequence;
mod table;
mod trigger;
mod type_name;
mod view;

use std::fmt;

pub(crate) use self::column::{ColumnDefinition, Identity};
pub(crate) use self::constraint::{
    Constraint, ConstraintKind, ForeignKey, Key, KeyKind, PROVISIONAL_KEY_NAME, generate_names,
};
pub(crate) use self::domain::ColumnDomain;
pub(crate) use self::index::{IndexDefinition, IndexKey, KeyOperand};
pub(crate) use self::index_options::{IndexOptions, KeyOptions};
pub(crate) use self::marker::{MARKER_PREFIX, Marker, Placeholder};
pub(crate) use self::missing_value::MissingValue;
pub(crate) use self::operands::{has_operand, list_operand_indexes};
pub(crate) use self::parser::{Parser, QualifiedName};
pub(crate) use self::sequence::{Counter, Sequence, SequenceOptions};
pub(crate) use self::table::{RECHECK_PREFIX, TableDefinition};
pub(crate) use self::trigger::{Rename, TriggerDefinition};
pub(crate) use self::type_name::{TypeName, encode_type};
pub(crate) use self::view::ViewDefinition;
use crate::functions::FUNCTIONS;
use crate::lexer::Lexer;
use crate::quoting::quote_name;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Expression {
    /// In SQLite's dialect. In a client's statement, it is the source until it is translated.
    pub sql: String,
    /// What the client wrote. A legacy expression has none.
    pub source: Option<String>,
}

impl Expression {
    /// Returns an expression that is not translated yet.
    pub fn from_source(source: String) -> Self {
        Self {
            sql: source.clone(),
            source: Some(source),
        }
    }

    /// Returns whether it calls one of Tenure's functions that read the clock or the session.
    pub fn is_volatile(&self) -> bool {
        Lexer::for_stored(&self.sql).any(|token| {
            FUNCTIONS
                .iter()
                .any(|it| !it.is_deterministic && it.name == token.text)
        })
    }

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
    const RESERVED_WORDS: &str = "\
        all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
        boolean both case cast char character check coalesce collate collation column concurrently \
        constraint create cross current_catalog current_date current_role current_schema current_time \
        current_timestamp current_user dec decimal default deferrable desc distinct do else end except \
        exists extract false fetch float for foreign freeze from full grant greatest group grouping \
        having ilike in initially inner inout int integer intersect interval into is isnull join lateral \
        leading least left like limit localtime localtimestamp national natural nchar none normalize not \
        notnull null nullif numeric offset on only or order out outer overlaps overlay placing position \
        precision primary real references returning right row select session_user setof similar smallint \
        some substring symmetric table tablesample then time timestamp to trailing treat trim true union \
        unique user using values varchar variadic verbose when where window with xmlattributes xmlconcat \
        xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";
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

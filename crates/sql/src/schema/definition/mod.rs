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
use self::marker::Marker;
pub(crate) use self::parser::{Parser, QualifiedName};
pub(crate) use self::table::TableDefinition;
pub(crate) use self::type_name::TypeName;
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

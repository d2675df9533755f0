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
mod like_clause;
mod marker;
mod missing_value;
mod null_substitute;
mod operands;
mod parser;
mod sequence;
mod table;
mod trigger;
mod type_name;
mod view;

use std::collections::BTreeSet;
use std::fmt;

use tenure_sql_core::functions::FUNCTIONS;
use tenure_sql_core::lexer::{Kind, Lexer};
use tenure_sql_core::quoting::{quote_name, unquote_text};
use tenure_sql_core::routines::calls::iter_routine_ids;

pub use self::column::{ColumnDefinition, Identity, UNTYPED_COLUMN_OPTION};
pub use self::constraint::{
    Constraint, ConstraintKind, Deferral, ForeignKey, KEY_COLLATION_OPTION, Key, KeyKind,
    PROVISIONAL_KEY_NAME, generate_names,
};
pub(crate) use self::domain::ColumnDomain;
pub use self::index::IndexDefinition;
pub(crate) use self::index::{IndexKey, KeyOperand};
pub(crate) use self::index_options::{IndexOptions, KeyOptions};
pub(crate) use self::like_clause::LikeClause;
pub use self::marker::{DROPPED_AT_COMMIT_FIELD, MARKER_PREFIX, Marker, Placeholder};
pub(crate) use self::missing_value::MissingValue;
pub(crate) use self::null_substitute::NullSubstitute;
pub(crate) use self::operands::{has_operand, list_operand_indexes};
pub use self::parser::{Parser, QualifiedName};
pub(crate) use self::sequence::{Counter, Sequence, SequenceOptions};
pub use self::table::{RECHECK_PREFIX, TableDefinition, get_column_number};
pub(crate) use self::trigger::{Rename, TriggerDefinition};
pub(crate) use self::type_name::{TypeName, encode_type};
pub(crate) use self::view::ViewDefinition;

/// A definition without any of these, in lower case, has no call that depends on its collation.
const CASE_WORDS: [&str; 6] = [
    "pg_lower(",
    "pg_upper(",
    "initcap",
    "regexp",
    "substring",
    "similar",
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expression {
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

/// Returns whether the generated text `sql` has a call whose result can depend on its collation.
pub(crate) fn has_case_call(sql: &str) -> bool {
    let text = sql.to_ascii_lowercase();
    CASE_WORDS.iter().any(|it| text.contains(it)) || iter_routine_ids(sql).next().is_some()
}

pub fn join_items(items: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}

pub(crate) fn join_names(names: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    join_items(names.into_iter().map(|name| quote_name(name.as_ref())))
}

/// Returns the lowercase names of the relations whose columns the definition `sql` may read. The
/// expressions of a table or an index read only that table.
pub fn list_readable_names(sql: &str) -> BTreeSet<String> {
    let tokens = Vec::from_iter(Lexer::for_stored(sql));
    let mut names = &tokens[..];
    if tokens
        .get(1)
        .is_some_and(|it| it.is_any(&["TABLE", "INDEX", "UNIQUE"]))
        && let Some(index) = tokens.windows(2).position(|it| it[1].matches_text("("))
    {
        names = &tokens[index..=index];
    }
    // SQLite also accepts a string as a name.
    (names
        .iter()
        .filter(|it| it.is_name() || it.kind == Kind::String))
    .map(|it| unquote_text(it.text).to_ascii_lowercase())
    .collect()
}

//! The comments that carry, inside a stored definition, what SQLite cannot express.
//!
//! SQLite keeps comments through `ALTER TABLE`, `VACUUM` and `.dump`. Markers are a stored format:
//! a field may be added, and none may change its meaning.

use std::fmt;

use serde::{Deserialize, Serialize};
use tenure_sql_core::identifier::Identifier;

use super::{ColumnDomain, Identity, IndexOptions, KeyKind, Rename, Sequence};
use crate::routines::{FunctionTrigger, StoredRoutine};
use crate::schema::UsedColumn;
use crate::schema::materialized_views::Materialization;

pub const MARKER_PREFIX: &str = "/*tenure ";
/// A marker has this text if [`Marker::is_dropped_at_commit`] is set.
pub const DROPPED_AT_COMMIT_FIELD: &str = r#""is_dropped_at_commit":true"#;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Marker {
    /// After a name: it was written in brackets or backticks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ignores_case: bool,
    /// After a view's name: the indexes of the columns whose names match in any letter case.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub case_insensitive_columns: Vec<usize>,
    /// After a column's name: it has the `"C"` collation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_ascii_collation: bool,
    /// After a view's name: the indexes of the columns that have the `"C"` collation.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ascii_columns: Vec<usize>,
    /// After a view's name: the index of each column that has a domain, and that domain's bound qualifier.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub domain_columns: Vec<(usize, String)>,
    /// After a view's name: the same for each column that is an array of a domain.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub domain_array_columns: Vec<(usize, String)>,
    /// After a temp view's name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub used_columns: Vec<UsedColumn>,
    /// After a column's name: its PostgreSQL type.
    #[serde(rename = "type", skip_serializing_if = "Option::is_none")]
    pub type_name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub identity: Option<Identity>,
    /// After a column's name. `type_name` is then the base type.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub domain: Option<ColumnDomain>,
    /// After a column's name: the sequence that it owns.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sequence: Option<Sequence>,
    /// After a view's name: see [`super::ViewDefinition::revision`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<u8>,
    /// After a view's name: the object that it stands for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub placeholder: Option<Placeholder>,
    /// After a column's name: rows that are older than the column store no value for it.
    #[serde(rename = "added", default, skip_serializing_if = "std::ops::Not::not")]
    pub is_added: bool,
    /// After an index's name: the constraint that it implements.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub constraint: Option<KeyKind>,
    /// After an index's name or a key's columns: the columns of its `INCLUDE` clause, which SQLite does not store.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub included_columns: Vec<String>,
    /// After an index's name.
    #[serde(default, skip_serializing_if = "IndexOptions::is_default")]
    pub index_options: IndexOptions,
    /// After a view's name: the PostgreSQL types of its columns.
    #[serde(rename = "types", skip_serializing_if = "Option::is_none")]
    pub type_names: Option<Vec<String>>,
    /// Before `REFERENCES` or `CHECK`: see [`super::ForeignKey::is_validated`].
    #[serde(rename = "validated", skip_serializing_if = "Option::is_none")]
    pub is_validated: Option<bool>,
    /// Before `CHECK`: it has `NO INHERIT`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_no_inherit: bool,
    /// After a table's name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unlogged: bool,
    /// After a table's name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub materialization: Option<Materialization>,
    /// After a temp table's name: it has `ON COMMIT DROP`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_dropped_at_commit: bool,
    /// Before a table's first column: see [`super::TableDefinition::dropped_numbers`].
    #[serde(rename = "dropped", default, skip_serializing_if = "Vec::is_empty")]
    pub dropped_numbers: Vec<usize>,
    /// After `FOREIGN KEY`: see [`super::ForeignKey::creation_number`].
    #[serde(rename = "created", skip_serializing_if = "Option::is_none")]
    pub creation_number: Option<u32>,
    /// After `FOREIGN KEY`: see [`super::ForeignKey::padded_positions`].
    #[serde(rename = "padded", default, skip_serializing_if = "Vec::is_empty")]
    pub padded_positions: Vec<usize>,
    /// Before an expression or a query: what the client wrote.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// Before the action of a trigger: what the names in `source` denote.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub renames: Vec<Rename>,
    /// Before the action of a trigger: the CRC-32 of the text that was generated from `source`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checksum: Option<u32>,
    /// Before the action of a temp trigger: see [`super::TriggerDefinition::table_rowid`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub table_rowid: Option<i64>,
    /// Before the action of the stub of a trigger that executes a function.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub function_trigger: Option<Box<FunctionTrigger>>,
}

/// An object that SQLite lacks. It is stored as a view, which reserves its name.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placeholder {
    Schema,
    /// A temp function or procedure.
    Routine(Box<StoredRoutine>),
    /// No column owns it yet.
    Sequence(Sequence),
}

impl Marker {
    pub fn for_constraint(is_validated: bool) -> Self {
        Self {
            is_validated: Some(is_validated),
            ..Self::default()
        }
    }

    pub fn for_included_columns(names: &[Identifier]) -> Self {
        Self {
            included_columns: names.iter().map(|it| it.text.clone()).collect(),
            ..Self::default()
        }
    }

    pub fn list_included_columns(&self) -> Vec<Identifier> {
        self.included_columns
            .iter()
            .cloned()
            .map(Identifier::from)
            .collect()
    }

    /// `gap` is the text between two tokens.
    pub fn find_in(gap: &str) -> Option<Self> {
        let (json, _) = gap.split_once(MARKER_PREFIX)?.1.split_once("*/")?;
        serde_json::from_str(json).ok()
    }
}

impl fmt::Display for Marker {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let json = serde_json::to_string(self).map_err(|_| fmt::Error)?;
        // Without a slash, a client's text can neither end the comment nor open another.
        write!(
            formatter,
            "{MARKER_PREFIX}{}*/",
            json.replace('/', "\\u002f")
        )
    }
}

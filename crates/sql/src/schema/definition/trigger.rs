//! The source of a trigger, which a marker keeps in front of the generated text.

use serde::{Deserialize, Serialize};

use super::{Marker, Parser};
use crate::schema::{Namespace, Relation};

/// A trigger whose condition and body can be translated again.
#[derive(Clone, Debug)]
pub(crate) struct TriggerDefinition {
    /// The condition and the body, in SQLite's dialect.
    pub action: String,
    /// What the client wrote for `action`.
    pub source: String,
    pub renames: Vec<Rename>,
    /// For a temp trigger on a permanent table, that table's row in `sqlite_schema`, which a rename keeps.
    pub table_rowid: Option<i64>,
}

/// The names by which the source of a trigger knows a relation and its columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rename {
    #[serde(rename = "temp")]
    pub is_temp: bool,
    pub source_name: String,
    pub stored_name: String,
    /// The name in the source and the stored name of each column. The stored name of a dropped column is
    /// empty, and a column that was added after the trigger has a source name that the source lacks.
    pub columns: Vec<(String, String)>,
}

impl Rename {
    pub fn from_relation(relation: &Relation) -> Self {
        Self {
            is_temp: relation.namespace == Namespace::Temp,
            source_name: relation.name.clone(),
            stored_name: relation.name.clone(),
            columns: Vec::from_iter(
                relation
                    .columns
                    .iter()
                    .map(|it| (it.name.clone(), it.name.clone())),
            ),
        }
    }

    pub fn find_source_name(&self, stored_name: &str) -> Option<&String> {
        let column = self
            .columns
            .iter()
            .find(|(_, it)| it.eq_ignore_ascii_case(stored_name));
        column.map(|(name, _)| name)
    }

    /// Makes `*` include the columns that `relation` has gained. No name or `NATURAL` join finds them.
    pub fn add_new_columns(&mut self, relation: &Relation) {
        for column in &relation.columns {
            if self.find_source_name(&column.name).is_none() {
                self.columns
                    .push((self.format_added_name(&column.name), column.name.clone()));
            }
        }
    }

    pub fn format_added_name(&self, name: &str) -> String {
        format!(
            "{name} (column {} of {})",
            self.columns.len() + 1,
            self.source_name
        )
    }

    pub fn rename_column(&mut self, stored_name: &str, new_name: &str) {
        for (_, name) in &mut self.columns {
            if name.eq_ignore_ascii_case(stored_name) {
                new_name.clone_into(name);
            } else if name.eq_ignore_ascii_case(new_name) {
                name.clear();
            }
        }
    }

    pub fn get_namespace(&self) -> Namespace {
        match self.is_temp {
            true => Namespace::Temp,
            false => Namespace::Main,
        }
    }

    pub fn is_of(&self, namespace: Namespace, stored_name: &str) -> bool {
        self.get_namespace() == namespace && self.stored_name.eq_ignore_ascii_case(stored_name)
    }
}

impl TriggerDefinition {
    /// Returns `None` if the trigger has no source, or if another program has changed its text since.
    pub fn parse_stored(sql: &str) -> Option<Self> {
        let mut parser = Parser::for_stored(sql);
        parser.take_until(&["ON"]).ok()?;
        parser.advance();
        parser.take_qualified_name().ok()?;
        let (marker, action) = (parser.peek_marker()?, &sql[parser.peek()?.start..]);
        (marker.checksum? == crc32fast::hash(action.as_bytes())).then_some(Self {
            action: action.to_owned(),
            source: marker.source?,
            renames: marker.renames,
            table_rowid: marker.table_rowid,
        })
    }

    /// Returns what follows the name of the trigger's relation.
    pub fn render_action(&self) -> String {
        let marker = Marker {
            source: Some(self.source.clone()),
            renames: self.renames.clone(),
            table_rowid: self.table_rowid,
            checksum: Some(crc32fast::hash(self.action.as_bytes())),
            ..Marker::default()
        };
        format!("{marker} {}", self.action)
    }
}

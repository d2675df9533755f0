//! The source of a trigger, which a marker keeps in front of the generated text.

use serde::{Deserialize, Serialize};

use super::{Marker, Parser};
use crate::schema::Namespace;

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

/// The names by which the source of a trigger knows a relation that was renamed since, or its columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rename {
    #[serde(rename = "temp")]
    pub is_temp: bool,
    pub source_name: String,
    pub stored_name: String,
    /// The name in the source and the stored name of each renamed column.
    pub columns: Vec<(String, String)>,
}

impl Rename {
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

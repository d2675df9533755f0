//! The catalog objects that each row of `sqlite_schema` defines.

use super::oids::Series;
use crate::routines::trigger::get_trigger_name;
use crate::schema::definition::{
    IndexDefinition, Placeholder, Sequence, TableDefinition, ViewDefinition,
};
use crate::schema::{ObjectKind, StoredObject};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum EntryKind {
    /// The one row whose `oid` is the first that no row has used.
    Counter,
    /// A table, a view or a placeholder.
    Relation,
    Column,
    Constraint,
    Index,
    Sequence,
    Trigger,
    /// Holds only the comment of an object with a fixed OID, such as the schema `public`.
    Builtin,
    Extension,
    /// An enum, a composite type or a domain.
    Type,
    /// A function or a procedure.
    Routine,
}

/// The names are a stored format.
const KIND_NAMES: [(EntryKind, &str); 11] = [
    (EntryKind::Counter, "counter"),
    (EntryKind::Relation, "relation"),
    (EntryKind::Column, "column"),
    (EntryKind::Constraint, "constraint"),
    (EntryKind::Index, "index"),
    (EntryKind::Sequence, "sequence"),
    (EntryKind::Trigger, "trigger"),
    (EntryKind::Builtin, "builtin"),
    (EntryKind::Extension, "extension"),
    (EntryKind::Type, "type"),
    (EntryKind::Routine, "routine"),
];

impl EntryKind {
    pub(crate) fn get_name(self) -> &'static str {
        KIND_NAMES[self as usize].1
    }

    pub(super) fn from_name(name: &str) -> Option<Self> {
        KIND_NAMES.iter().find(|it| it.1 == name).map(|it| it.0)
    }

    /// A condition with this list lets a search by relation use the table's key.
    pub(super) fn render_all() -> String {
        KIND_NAMES.map(|(_, name)| format!("'{name}'")).join(", ")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct EntryKey {
    pub kind: EntryKind,
    /// The stored name, in lower case, of the relation that the object is or belongs to. Otherwise empty.
    pub relation: String,
    /// Empty for a relation.
    pub name: String,
}

impl EntryKey {
    pub fn new(kind: EntryKind, relation: &str, name: &str) -> Self {
        Self {
            kind,
            relation: relation.to_ascii_lowercase(),
            name: name.to_owned(),
        }
    }

    pub fn for_relation(stored_name: &str) -> Self {
        Self::new(EntryKind::Relation, stored_name, "")
    }

    pub(super) fn for_counter() -> Self {
        Self::new(EntryKind::Counter, "", "")
    }
}

pub(crate) enum ParsedObject {
    Schema,
    Sequence(Sequence),
    Table(TableDefinition),
    View(ViewDefinition),
    /// A virtual table, or a legacy definition that only SQLite can parse.
    OtherRelation,
    Index(IndexDefinition),
    Trigger,
}

impl ParsedObject {
    /// Returns `None` for an object that the catalog omits.
    pub fn parse(object: &StoredObject) -> Option<Self> {
        Some(match object.kind {
            _ if object.name.starts_with("sqlite_")
                || object.find_materialized_name().is_some() =>
            {
                return None;
            }
            ObjectKind::Table => (TableDefinition::parse_stored(&object.sql).ok().flatten())
                .map_or(Self::OtherRelation, Self::Table),
            ObjectKind::View => match object.find_marker().and_then(|marker| marker.placeholder) {
                Some(Placeholder::Schema) => Self::Schema,
                Some(Placeholder::Routine(_)) => return None,
                Some(Placeholder::Sequence(sequence)) => Self::Sequence(sequence),
                None => ViewDefinition::parse_stored(&object.sql)
                    .map_or(Self::OtherRelation, Self::View),
            },
            ObjectKind::Index => Self::Index(IndexDefinition::parse_stored(&object.sql).ok()?),
            ObjectKind::Trigger => Self::Trigger,
        })
    }

    /// The order decides the provisional OIDs.
    pub(super) fn list_keys(&self, object: &StoredObject) -> Vec<(EntryKey, Series)> {
        let mut members: Vec<(EntryKind, &str)> = Vec::new();
        match self {
            Self::Schema | Self::OtherRelation => {}
            Self::Sequence(sequence) => members.push((EntryKind::Sequence, &sequence.name)),
            Self::Table(table) => {
                for column in &table.columns {
                    members.push((EntryKind::Column, &column.name));
                    members.extend(
                        column
                            .sequence
                            .iter()
                            .map(|it| (EntryKind::Sequence, &*it.name)),
                    );
                }
                for constraint in &table.constraints {
                    members.extend(
                        constraint
                            .get_key()
                            .map(|_| (EntryKind::Index, &*constraint.name)),
                    );
                    members.push((EntryKind::Constraint, &constraint.name));
                }
            }
            Self::View(view) => members.extend(
                view.column_names
                    .iter()
                    .map(|it| (EntryKind::Column, &*it.text)),
            ),
            Self::Index(index) => {
                members.push((EntryKind::Index, &index.name));
                members.extend(
                    index
                        .constraint
                        .map(|_| (EntryKind::Constraint, &*index.name)),
                );
            }
            Self::Trigger => members.push((EntryKind::Trigger, get_trigger_name(&object.name))),
        }
        let (own_series, member_series) = match object.kind {
            ObjectKind::Table if !object.sql.starts_with("CREATE VIRTUAL") => {
                (Some(Series::Table), Series::TableMember)
            }
            ObjectKind::Table | ObjectKind::View => (Some(Series::View), Series::Other),
            ObjectKind::Index => (None, Series::Index),
            ObjectKind::Trigger => (None, Series::Other),
        };
        let own_key = own_series.map(|series| (EntryKey::for_relation(&object.name), series));
        let create_key =
            |(kind, name)| (EntryKey::new(kind, &object.table_name, name), member_series);
        own_key
            .into_iter()
            .chain(members.into_iter().map(create_key))
            .collect()
    }
}

//! Finds a sequence by its name.

use tenure_protocol::{SqlError, SqlState};

use super::definition::{ColumnDefinition, Placeholder, QualifiedName, Sequence, TableDefinition};
use super::{
    ObjectKind, Relation, RelationKind, Schema, StoredObject, join_table_schema, split_stored_name,
    truncate_name,
};
use crate::errors::abbreviate_text;

pub(crate) struct StoredSequence {
    /// The table of `column`, or else the sequence's placeholder.
    pub object: StoredObject,
    /// The column that owns the sequence.
    pub column: Option<ColumnDefinition>,
    pub sequence: Sequence,
}

impl StoredSequence {
    pub fn from_object(object: StoredObject) -> Option<Self> {
        let (column, sequence) = match (object.kind, object.find_marker()?.placeholder) {
            (_, Some(Placeholder::Sequence(sequence))) => (None, sequence),
            (ObjectKind::Table, _) => {
                let table = TableDefinition::parse_stored(&object.sql).ok()??;
                let (index, sequence) = table.find_sequence()?;
                (Some(table.columns[index].clone()), sequence.clone())
            }
            _ => return None,
        };
        Some(Self {
            object,
            column,
            sequence,
        })
    }
}

impl Schema<'_> {
    pub(crate) fn find_sequence(
        &self,
        name: &QualifiedName,
    ) -> Result<Option<StoredSequence>, SqlError> {
        let stored_name = truncate_name(&name.name);
        // A marker may have escaped the other characters.
        let mut parts =
            (split_stored_name(stored_name).1).split(|it: char| !it.is_alphanumeric() && it != '_');
        let fragment = format!(
            r#""sequence":{{"name":"{}"#,
            parts.next().unwrap_or_default()
        );
        let objects = self.list_objects("instr(sql, ?1)", &[&fragment])?;
        Ok(objects
            .into_iter()
            .filter_map(StoredSequence::from_object)
            .find(|it| {
                name.namespace
                    .is_none_or(|namespace| namespace == it.object.namespace)
                    && join_table_schema(&it.object.name, &it.sequence.name) == stored_name
            }))
    }

    /// Returns whether `relation` is the placeholder of a sequence.
    pub(crate) fn is_sequence(&self, relation: &Relation) -> Result<bool, SqlError> {
        let name = QualifiedName {
            namespace: Some(relation.namespace),
            name: relation.name.clone().into(),
        };
        Ok(matches!(relation.kind, RelationKind::View { .. })
            && relation.is_legacy
            && self
                .find_sequence(&name)?
                .is_some_and(|it| it.column.is_none()))
    }

    pub(crate) fn get_sequence(&self, name: &QualifiedName) -> Result<StoredSequence, SqlError> {
        self.find_sequence(name)?.ok_or_else(|| {
            let message = format!(
                "sequence \"{}\" does not exist",
                abbreviate_text(&name.name)
            );
            SqlError::new(SqlState::UNDEFINED_TABLE, message)
        })
    }
}

/// Returns the largest id of the table whose stored text is `table_sql`, if it has a sequence.
pub fn parse_max_id(table_sql: &str) -> Option<i64> {
    let table = super::definition::TableDefinition::parse_stored(table_sql).ok()??;
    let index = table
        .find_key_column()
        .filter(|_| table.is_autoincrement())?;
    Some(table.columns[index].get_max_id())
}

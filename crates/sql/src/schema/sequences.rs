//! Finds a sequence by its name.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::sequence_calls::{
    COUNTER_DEFINITION_PREFIX, COUNTER_NAME_PREFIX, SequenceTarget,
};
use tenure_sql_core::types::Type;

use super::definition::{
    ColumnDefinition, Identity, Placeholder, QualifiedName, Sequence, TableDefinition,
    generate_names,
};
use super::{
    Namespace, ObjectKind, Relation, RelationKind, Schema, StoredObject, join_table_schema,
    split_stored_name, truncate_name,
};

pub(crate) struct StoredSequence {
    /// The table of `column`, or else the sequence's placeholder.
    pub object: StoredObject,
    /// The column that owns the sequence.
    pub column: Option<ColumnDefinition>,
    pub sequence: Sequence,
}

impl StoredSequence {
    pub fn list_in(object: StoredObject) -> Vec<Self> {
        if let Some(Placeholder::Sequence(sequence)) =
            object.find_marker().and_then(|it| it.placeholder)
        {
            return vec![Self {
                object,
                column: None,
                sequence,
            }];
        }
        let table = (object.kind == ObjectKind::Table)
            .then(|| TableDefinition::parse_stored(&object.sql).ok()?)
            .flatten();
        let columns = table.into_iter().flat_map(|table| table.columns);
        columns
            .filter_map(|column| {
                Some(Self {
                    sequence: column.sequence.clone()?,
                    object: object.clone(),
                    column: Some(column),
                })
            })
            .collect()
    }

    /// Returns `None` if the sequence has no counter yet.
    pub fn find_target(&self) -> Option<SequenceTarget> {
        find_sequence_target(&self.object, self.column.as_ref(), &self.sequence)
    }
}

/// The arguments are the fields of a [`StoredSequence`].
pub(crate) fn find_sequence_target(
    object: &StoredObject,
    column: Option<&ColumnDefinition>,
    sequence: &Sequence,
) -> Option<SequenceTarget> {
    let target = sequence.create_target(column.map_or(Type::Int8, |it| it.data_type));
    if sequence.counter.is_some() {
        return Some(target);
    }
    Some(SequenceTarget {
        is_temp: object.namespace == Namespace::Temp,
        table: object.name.clone(),
        max_value: column.filter(|it| it.uses_sequence())?.get_max_id(),
        ..target
    })
}

/// The integer key of a legacy table generates ids, but has no sequence in its definition. The catalog shows one,
/// so that a dump has its position. Only with `AUTOINCREMENT` does it have a counter. Returns the key's index, and that sequence under each name that it can have.
pub(crate) fn list_implicit_sequences(
    table: &TableDefinition,
) -> Option<(usize, ColumnDefinition, Vec<Sequence>)> {
    let index = table
        .find_key_column()
        .filter(|it| table.is_autoincrement() || table.columns[*it].is_legacy)?;
    let mut column = table.columns[index].clone();
    (column.identity).filter(|it| *it == Identity::Rowid && column.sequence.is_none())?;
    if table.is_autoincrement() {
        column.identity = Some(Identity::ByDefault);
    }
    let sequences = generate_names(&table.name, &[column.name.clone()], "seq")
        .take(3)
        .map(|name| {
            let mut sequence = Sequence::default();
            sequence.name = name;
            sequence
        });
    Some((index, column, sequences.collect()))
}

impl Schema<'_> {
    /// Finds one of [`list_implicit_sequences`], which no statement can change.
    pub(crate) fn find_implicit_sequence(
        &self,
        name: &QualifiedName,
    ) -> Result<Option<StoredSequence>, SqlError> {
        let condition = "type = 'table' AND instr(?1, substr(name, 1, 20)) = 1";
        if !name.name.contains("_seq") || name.namespace == Some(Namespace::Temp) {
            return Ok(None);
        }
        for object in self.list_objects_in(Namespace::Main, condition, &[&name.name])? {
            if let Ok(Some(table)) = TableDefinition::parse_stored(&object.sql)
                && let Some((_, column, mut sequences)) = list_implicit_sequences(&table)
                && let Some(index) = (sequences.iter())
                    .position(|it| join_table_schema(&object.name, &it.name) == name.name.text)
            {
                return Ok(Some(StoredSequence {
                    object,
                    column: Some(column),
                    sequence: sequences.swap_remove(index),
                }));
            }
        }
        Ok(None)
    }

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
        let is_counter = stored_name.starts_with(COUNTER_NAME_PREFIX);
        let fragment = if is_counter {
            format!("{COUNTER_DEFINITION_PREFIX}{stored_name}\"")
        } else {
            fragment
        };
        let objects = self.list_objects("instr(sql, ?1)", &[&fragment])?;
        Ok(objects
            .into_iter()
            .flat_map(StoredSequence::list_in)
            .find(|it| match &it.sequence.counter {
                Some(counter) if is_counter => counter.name == stored_name,
                _ => {
                    name.namespace
                        .is_none_or(|namespace| namespace == it.object.namespace)
                        && join_table_schema(&it.object.name, &it.sequence.name) == stored_name
                }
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

/// Returns whether the stored definition `table_sql` takes its rowids from the sequence of a serial or identity column.
pub fn defines_serial_key(table_sql: &str) -> bool {
    matches!(super::definition::TableDefinition::parse_stored(table_sql), Ok(Some(table)) if table.find_rowid_sequence().is_some())
}

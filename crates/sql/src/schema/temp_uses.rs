//! Detects the temp views and defaults that another session's schema change has outdated. That session cannot edit them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::sequence_calls::{DEFAULT_VALUE_FUNCTION, SequenceTarget};
use tenure_sql_core::types::Type;

use super::definition::{QualifiedName, ViewDefinition};
use super::stored_catalog::{EntryKey, EntryKind};
use super::{Namespace, Relation, RelationKind, Schema};
use crate::resolve::Binding;

/// A column of a permanent table, as it was when a temp view that reads it was created. Its JSON is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedColumn {
    pub table: String,
    table_oid: Option<u32>,
    pub name: String,
    /// Absent before cluster version 5, and in a view of an earlier release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    oid: Option<u32>,
    data_type: Type,
    index: usize,
    column_count: usize,
}

impl UsedColumn {
    /// Returns whether `current`, which has the same names, is this column. Only a drop can move one, and only forward.
    fn is_same_column(&self, current: &Self) -> bool {
        (self.table_oid, self.data_type) == (current.table_oid, current.data_type)
            && self
                .oid
                .zip(current.oid)
                .is_none_or(|(oid, current_oid)| oid == current_oid)
            && (current.index == self.index
                || current.index < self.index && current.column_count < self.column_count)
    }
}

fn create_outdated_error(subject: &str, hint: &str) -> SqlError {
    let message = format!("another session has changed, renamed or dropped {subject}");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(hint.to_owned())
}

impl Schema<'_> {
    fn find_used_column(
        &self,
        table_name: &str,
        name: &str,
    ) -> Result<Option<UsedColumn>, SqlError> {
        let table = self.find_relation(Some(Namespace::Main), table_name)?;
        let Some(table) = table.filter(|it| it.kind == RelationKind::Table) else {
            return Ok(None);
        };
        let table_oid = self.find_relation_oid(Namespace::Main, table_name)?;
        let entry = self.find_entry(&EntryKey::new(EntryKind::Column, table_name, name))?;
        Ok(table
            .columns
            .iter()
            .position(|it| it.name == name)
            .map(|index| UsedColumn {
                table: table_name.to_owned(),
                table_oid,
                name: name.to_owned(),
                oid: entry.map(|it| it.oid),
                data_type: table.columns[index].data_type,
                index,
                column_count: table.columns.len(),
            }))
    }

    /// `bindings` and `relations` are those of a view's query.
    pub(crate) fn list_used_columns(
        &self,
        bindings: &BTreeSet<Binding>,
        relations: &[std::sync::Arc<Relation>],
    ) -> Result<Vec<UsedColumn>, SqlError> {
        let mut columns = Vec::new();
        for binding in bindings {
            if let Binding::Column(table_name, name, ..) = binding
                && relations
                    .iter()
                    .any(|it| it.namespace == Namespace::Main && it.name == *table_name)
            {
                columns.extend(self.find_used_column(table_name, name)?);
            }
        }
        // A new table has no stored entries until the next change, which keeps these OIDs.
        if columns.iter().any(|it| it.oid.is_none()) {
            let entries = self.allocate_table_entries()?;
            for column in &mut columns {
                let key = EntryKey::new(EntryKind::Column, &column.table, &column.name);
                column.oid = entries.get(&key).map(|it| it.oid);
            }
        }
        Ok(columns)
    }

    /// Fails if `name` is a temp view whose names denote other columns than at its creation. SQLite reports a missing one.
    pub(super) fn check_temp_view(&self, name: &str) -> Result<(), SqlError> {
        for object in
            self.list_objects_in(Namespace::Temp, "type = 'view' AND name = ?1", &[name])?
        {
            for column in ViewDefinition::parse_stored(&object.sql)?.used_columns {
                if (self.find_used_column(&column.table, &column.name)?)
                    .is_some_and(|it| !column.is_same_column(&it))
                {
                    let subject = format!(
                        "column \"{}\" of table \"{}\", which the temp {object} reads",
                        column.name, column.table
                    );
                    return Err(create_outdated_error(
                        &subject,
                        "Drop the view and create it again.",
                    ));
                }
            }
        }
        Ok(())
    }

    /// Fails if a default of `table`, if that is a temp one, has an outdated copy of a permanent sequence's options.
    pub(super) fn check_temp_defaults(&self, table: &Relation) -> Result<(), SqlError> {
        for column in table
            .columns
            .iter()
            .filter(|_| table.namespace == Namespace::Temp)
        {
            let tokens = Vec::from_iter(Lexer::for_stored(
                column.default_sql.as_deref().unwrap_or_default(),
            ));
            for [_, _, argument] in tokens.array_windows().filter(|[name, _, argument]| {
                name.text == DEFAULT_VALUE_FUNCTION && argument.is_string()
            }) {
                let target =
                    SequenceTarget::decode_argument(unquote_text(argument.text).as_bytes())?;
                let counter = QualifiedName::new(None, target.table.clone().into());
                if !target.is_temp
                    && self
                        .find_sequence(&counter)?
                        .and_then(|it| it.find_target())
                        .as_ref()
                        != Some(&target)
                {
                    let subject = format!(
                        "sequence \"{}\", which the default of temp column \"{}\" uses",
                        target.name, column.name
                    );
                    return Err(create_outdated_error(
                        &subject,
                        "Set that default again, or drop it.",
                    ));
                }
            }
        }
        Ok(())
    }
}

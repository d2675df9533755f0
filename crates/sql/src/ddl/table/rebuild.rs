//! Copies a table's rows into a new definition, without running a trigger or a foreign key action.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::render_error;
use tenure_sql_core::quoting::{quote_name, quote_string};
use tenure_sql_core::violation_messages::REBUILT_TABLE_SUFFIX;

use super::{Definitions, TableEditor};
use crate::ddl::dependencies::list_own_triggers;
use crate::ddl::names::{get_qualifier, qualify_name};
use crate::schema::definition::{TableDefinition, join_items};
use crate::schema::{Namespace, StoredObject};
use crate::tree::ROWID_NAMES;

impl TableEditor<'_, '_> {
    /// Leaves the table without its separate indexes.
    pub(super) fn rebuild_table(&mut self, stored: &Definitions) -> Result<(), SqlError> {
        let (namespace, name) = (self.get_namespace(), self.object.name.clone());
        if namespace == Namespace::Main {
            self.script.effects.rebuilt_tables.push(name.clone());
        }
        self.current
            .table
            .columns
            .iter_mut()
            .for_each(|column| (column.is_added, column.missing_value) = (false, None));
        let mut copy = self.current.table.clone();
        copy.name = format!("{name}{REBUILT_TABLE_SUFFIX}");
        copy.constraints
            .retain(|constraint| constraint.get_foreign_key().is_none());
        for index in self.list_copied_generated_columns(&stored.table) {
            copy.columns[index].generated = None;
        }
        self.script
            .add_statement(copy.render_statement(&get_qualifier(namespace)))?;
        // SQLite advances the copy's counter by every id. Only the ids that a new column generates may count.
        let keeps_sequence = (copy.find_rowid_sequence()).is_some_and(|(index, _)| {
            (self.column_values.get(&copy.columns[index].name)).is_none_or(|value| value != "NULL")
        });
        if !keeps_sequence {
            self.rename_sequence(&name, &copy.name)?;
            if let Some(next_id) = self.take_next_id()? {
                let object = StoredObject {
                    name: copy.name.clone(),
                    ..self.object.clone()
                };
                self.script.restart_sequence(&object, next_id)?;
            }
        }
        self.script
            .add_statement(self.render_row_copy(&stored.table, &copy)?)?;
        if keeps_sequence {
            self.rename_sequence(&name, &copy.name)?;
        }

        let unlinked_tables = stored.iter_tables().cloned().map(|mut table| {
            table
                .constraints
                .retain(|constraint| constraint.get_foreign_key().is_none());
            table
        });
        self.script
            .replace_definitions(namespace, unlinked_tables)?;
        self.script
            .add_statement(format!("DROP TABLE {}", self.get_qualified_name()))?;

        // `RENAME TO` would reject each view of the table that has just been dropped.
        let sql = self.current.table.render_statement("");
        let [name_literal, copy_literal, sql] =
            [&name, &copy.name, &sql].map(|text| quote_string(text));
        self.script.edit_schema(
            namespace,
            &format!(
                "name = replace(name, {copy_literal}, {name_literal}), tbl_name = {name_literal}, \
             sql = iif(type = 'table', {sql}, NULL) WHERE tbl_name = {copy_literal}"
            ),
        )?;
        self.script.reload_schema(namespace, &copy.name)?;
        self.script
            .record_edit(namespace, &self.current.table)
            .is_rebuilt = true;
        self.rename_sequence(&copy.name, &name)?;
        self.script
            .replace_definitions(namespace, self.current.children.clone())?;
        let triggers = list_own_triggers(self.script.schema, &self.object)?;
        (self.script.pending.remove_dropped(triggers))
            .iter()
            .try_for_each(|trigger| self.script.restore_trigger(trigger))
    }

    /// Returns the indexes of the stored generated columns that keep their values, although their expressions
    /// may have other results by now. SQLite stores such a column like an ordinary one.
    fn list_copied_generated_columns(&self, stored: &TableDefinition) -> Vec<usize> {
        let columns = &self.current.table.columns;
        let converts_column = (columns.iter().take(stored.columns.len()))
            .any(|it| self.column_values.contains_key(&it.name));
        // A type change reaches a stored column only through a virtual one.
        let may_have_new_operand = |sql: &str| {
            converts_column
                && (self.current.table.list_referenced_columns(sql).into_iter())
                    .any(|index| columns[index].generated.is_some())
        };
        Vec::from_iter((0..stored.columns.len()).filter(|index| {
            let column = &columns[*index];
            column.is_stored
                && !self.recomputed_columns.contains(index)
                && (column.generated.as_ref()).is_some_and(|it| !may_have_new_operand(&it.sql))
        }))
    }

    fn render_row_copy(
        &self,
        stored: &TableDefinition,
        copy: &TableDefinition,
    ) -> Result<String, SqlError> {
        let rowid_index = copy.find_rowid_column();
        let (mut names, mut values, mut filter) = (Vec::new(), Vec::new(), String::new());
        let mut rowid_names = ROWID_NAMES.into_iter().filter(|_| copy.has_rowid);
        let rowid_name = rowid_names.find(|name| copy.find_stored_column(name).is_none());
        // A full-text index may refer to the rowids.
        if let (Some(name), None) = (rowid_name, rowid_index) {
            names.push(name.to_owned());
            values.push(name.to_owned());
        }
        for (index, column) in copy
            .columns
            .iter()
            .enumerate()
            .filter(|(_, column)| column.generated.is_none())
        {
            let name = quote_name(&column.name);
            let value = self.column_values.get(&column.name).unwrap_or(&name);
            let is_generated = column.identity.is_some() && value == "NULL";
            if rowid_index == Some(index)
                && (stored.find_rowid_column() != rowid_index || *value != name)
                && let (Some(rowid_name), Some(dependent)) =
                    (rowid_name, self.find_rowid_dependent()?)
            {
                let message = format!(
                    "the change would renumber the rowids of {}, which {dependent} refers to; drop that first, and create it again afterwards",
                    self.object
                );
                let error = render_error(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, &message);
                filter =
                    format!(" WHERE CASE WHEN {rowid_name} IS {value} THEN 1 ELSE {error} END");
            }
            values.push(match rowid_index == Some(index) && !is_generated {
                true => {
                    let message = self.describe_null_violation(&column.name);
                    format!(
                        "coalesce({value}, {})",
                        render_error(SqlState::NOT_NULL_VIOLATION, &message)
                    )
                }
                false => value.clone(),
            });
            names.push(name);
        }
        Ok(format!(
            "INSERT OR ABORT INTO {} ({}) SELECT {} FROM {}{filter}",
            qualify_name(self.get_namespace(), &copy.name),
            join_items(names),
            join_items(values),
            self.get_qualified_name()
        ))
    }

    fn rename_sequence(&mut self, name: &str, new_name: &str) -> Result<(), SqlError> {
        if !self.current.table.is_autoincrement() {
            return Ok(());
        }
        self.script
            .rename_counter(self.get_namespace(), name, new_name)
    }
}

//! `DROP COLUMN`, and what depends on a column.

use tenure_protocol::SqlError;
use tenure_sql_core::quoting::quote_name;

use super::TableEditor;
use crate::ddl::dependencies::{create_dependency_error, find_column_use, list_dependents};
use crate::ddl::drop::{add_dependent_views, drop_object};
use crate::ddl::outline::ColumnUse;
use crate::ddl::routine::{check_no_stored_row, check_standard_bodies};
use crate::ddl::whole_rows::{reads_only_in_whole_rows, update_view_rows};
use crate::schema::{ObjectKind, StoredObject};

impl TableEditor<'_, '_> {
    /// Drops the column together with its indexes and constraints.
    pub(super) fn drop_column(&mut self, index: usize, cascades: bool) -> Result<(), SqlError> {
        let name = self.current.table.columns[index].name.clone();
        let target = format!("column \"{name}\" of {}", self.object);
        check_no_stored_row(self.script.schema, &self.object)?;
        check_standard_bodies(self.script, &self.object, Some(&name))?;
        while let Some(&generated_index) = self
            .list_generated_dependents(self.get_column_index(&name)?)
            .first()
        {
            if !cascades {
                let dependent = format!(
                    "column \"{}\"",
                    self.current.table.columns[generated_index].name
                );
                return Err(create_dependency_error(&target, &dependent));
            }
            self.drop_generated_column(generated_index)?;
        }
        let (relation, index) = (self.build_relation(), self.get_column_index(&name)?);
        let mut dependents = Vec::new();
        for view in (self.script.pending)
            .update_views(self.list_column_dependents(ObjectKind::View, &name)?)
        {
            if !reads_only_in_whole_rows(&view, &self.object, &relation, index)? {
                dependents.push(view);
            }
        }
        dependents.extend(self.list_column_dependents(ObjectKind::Trigger, &name)?);
        // An unqualified column may be another table's, so nothing is dropped for it.
        let is_blocking = |dependent: &&StoredObject| {
            !cascades || find_column_use(dependent, &self.object.name, &name) != ColumnUse::Certain
        };
        if let Some(dependent) = dependents.iter().find(is_blocking) {
            return Err(create_dependency_error(&target, &dependent.to_string())
                .with_hint("Drop the dependent object first."));
        }
        add_dependent_views(self.script.schema, &mut dependents, true)?;
        dependents
            .iter()
            .try_for_each(|view| drop_object(self.script, view))?;

        let table = self.current.table.clone();
        self.remove_keys(&target, cascades, |definitions| {
            (definitions.table.constraints)
                .retain(|it| !table.list_constraint_columns(&it.kind).contains(&index));
            (definitions.indexes).retain(|it| {
                !table
                    .list_referenced_columns(&it.render_target())
                    .contains(&index)
                    && !it
                        .included_columns
                        .iter()
                        .any(|it| it.eq_ignore_ascii_case(&name))
            });
        })?;
        self.current.table.columns[index].identity = None;
        let counter = (self.current.table.columns[index].sequence.take()).and_then(|it| it.counter);
        (self.script.cascaded_counters).extend(counter.filter(|_| cascades).map(|it| it.name));
        self.current.table.dropped_column = table.has_recheck().then(|| name.clone());
        self.current.table.reserve_column_number(index);
        self.write_changes()?;
        self.current.table.dropped_column = None;
        self.current.table.columns.remove(index);
        self.stored = Some(self.current.clone());
        let relation = self.build_relation();
        update_view_rows(self.script, &self.object, &relation, Some(index))?;
        let statement = format!(
            "ALTER TABLE {} DROP COLUMN {}",
            self.get_qualified_name(),
            quote_name(&name)
        );
        self.script
            .record_dropped_part(self.get_namespace(), &self.current.table, "column", &name);
        self.script.add_statement(statement)
    }

    /// SQLite's generated columns can form chains. Refusing those bounds the recursion.
    fn drop_generated_column(&mut self, index: usize) -> Result<(), SqlError> {
        self.drop_column(index, self.list_generated_dependents(index).is_empty())
    }

    /// Returns the indexes of the generated columns that read the column at `index`.
    pub(super) fn list_generated_dependents(&self, index: usize) -> Vec<usize> {
        let table = &self.current.table;
        let is_dependent = |other_index: &usize| {
            (table.columns[*other_index].generated.as_ref()).is_some_and(|expression| {
                table
                    .list_referenced_columns(&expression.sql)
                    .contains(&index)
            })
        };
        (0..table.columns.len()).filter(is_dependent).collect()
    }

    pub(super) fn list_column_dependents(
        &self,
        kind: ObjectKind,
        name: &str,
    ) -> Result<Vec<StoredObject>, SqlError> {
        let dependents = list_dependents(self.script.schema, kind, &self.object)?;
        let mut dependents = self.script.pending.remove_dropped(dependents);
        dependents.retain(|dependent| {
            find_column_use(dependent, &self.object.name, name) != ColumnUse::None
        });
        Ok(dependents)
    }
}

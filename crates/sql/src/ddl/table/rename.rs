//! Renames a table or a column. SQLite updates every definition, except the sources in its markers.

use tenure_protocol::SqlError;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::{format_name, quote_name};

use super::TableEditor;
use super::column_operands::replace_operand;
use crate::bound_source::{BoundSource, RelationRename};
use crate::compile::compile_stored_query;
use crate::ddl::dependencies::list_dependents;
use crate::ddl::materialized_view::rename_materialized_query;
use crate::ddl::names::{NewName, qualify_name};
use crate::ddl::routine::check_standard_bodies;
use crate::ddl::script::Script;
use crate::ddl::trigger::{record_rename, refresh_triggers, replace_conflicting_aliases};
use crate::ddl::types::check_row_type_name;
use crate::ddl::whole_rows::update_whole_rows;
use crate::schema::definition::{Expression, TableDefinition, ViewDefinition};
use crate::schema::stored_catalog::EntryKind;
use crate::schema::{Namespace, ObjectKind, Relation, StoredObject, UsedColumn, join_table_schema};

pub(super) fn rename_table(
    script: &mut Script<'_>,
    table: &StoredObject,
    mut name: Identifier,
) -> Result<(), SqlError> {
    name.text = join_table_schema(&table.name, &name);
    let statement = format!(
        "ALTER TABLE {} RENAME TO {}",
        qualify_name(table.namespace, &table.name),
        quote_name(&name)
    );
    let new_name = NewName {
        namespace: Some(table.namespace),
        name,
        is_optional: false,
    };
    new_name.check_available(script.schema)?;
    check_standard_bodies(script, table, None)?;
    check_row_type_name(script.schema, table.namespace, &new_name.name)?;
    update_view_sources(
        script,
        list_dependents(script.schema, ObjectKind::View, table)?,
        table,
        (None, &new_name.name),
        |column| {
            if table.namespace == Namespace::Main && column.table == table.name {
                column.table.clone_from(&new_name.name.text)
            }
        },
    )?;
    if let Some(mut definition) = TableDefinition::parse_stored(&table.sql).ok().flatten()
        && !definition.is_legacy
        && definition.ignores_case != new_name.name.ignores_case
    {
        definition.ignores_case = new_name.name.ignores_case;
        let sql = definition.render_statement("");
        script.edit_definition(table.namespace, ObjectKind::Table, &table.name, &sql)?;
    }
    // With this PRAGMA, the names inside views and triggers stay.
    let renames_references = !script.is_pragma_enabled("legacy_alter_table")?;
    if renames_references {
        replace_conflicting_aliases(script, table, &new_name.name)?;
    }
    script.add_statement(statement)?;
    rename_materialized_query(script, table, &new_name.name)?;
    script.rename_member(table, EntryKind::Relation, "", &new_name.name);
    let Some(relation) = script
        .schema
        .find_relation(Some(table.namespace), &table.name)?
    else {
        return Ok(());
    };
    let relation = Relation {
        name: new_name.name.text.clone(),
        ignores_case: relation.is_legacy || new_name.name.ignores_case,
        ..Relation::clone(&relation)
    };
    if renames_references {
        record_rename(script, table, &relation, None)?;
    }
    // A trigger may still name a dropped table that this one replaces.
    let renamed_table = StoredObject {
        name: new_name.name.text,
        ..table.clone()
    };
    refresh_triggers(script, &renamed_table, None, &relation)
}

/// Gives `table`, or else its column at `column_index`, the name `new_name` in the sources of `views`. A view loses a
/// source that cannot be edited, and the catalog then shows the text that SQLite keeps up to date.
fn update_view_sources(
    script: &mut Script<'_>,
    views: Vec<StoredObject>,
    table: &StoredObject,
    (column_index, new_name): (Option<usize>, &str),
    rename: impl Fn(&mut UsedColumn),
) -> Result<(), SqlError> {
    let relation = (script.schema).find_relation(Some(table.namespace), &table.name)?;
    for object in views {
        let mut view = ViewDefinition::parse_stored(&object.sql)?;
        view.used_columns.iter_mut().for_each(&rename);
        let source = view.query.source.take();
        if let Some((source, relation)) = source.as_ref().zip(relation.as_deref())
            && let Ok(bound) =
                BoundSource::for_view(&object, source, &view.query.sql, script.schema)?
        {
            view.query.source = bound.apply_rename(&RelationRename {
                relation,
                column_index,
                new_name,
            })?;
        }
        if let (Some(source), None) = (&source, &view.query.source)
            && compile_stored_query(source, Some(object.namespace), script.schema)
                .is_ok_and(|it| it.has_aliased_whole_row)
        {
            return Err(create_unsupported_error(
                &format!(
                    "a rename under {object}, which has the whole row of a table with column aliases,"
                ),
                "Replace that view first, and omit the column aliases.",
            ));
        }
        if source.is_some() || !view.used_columns.is_empty() {
            script.edit_definition(
                object.namespace,
                ObjectKind::View,
                &object.name,
                &view.render_statement(""),
            )?;
        }
    }
    Ok(())
}

impl TableEditor<'_, '_> {
    pub(super) fn rename_column(
        mut self,
        name: &Identifier,
        new_name: &Identifier,
    ) -> Result<(), SqlError> {
        let column_index = self.get_column_index(name)?;
        let name = self.current.table.columns[column_index].name.clone();
        if name == new_name.text || !name.eq_ignore_ascii_case(new_name) {
            self.check_new_column_name(new_name)?;
        }
        check_standard_bodies(self.script, &self.object, Some(&name))?;
        let (namespace, table) = (self.get_namespace(), self.get_qualified_name());
        update_view_sources(
            self.script,
            self.list_column_dependents(ObjectKind::View, &name)?,
            &self.object,
            (Some(column_index), new_name),
            |column| {
                if namespace == Namespace::Main
                    && column.table == self.object.name
                    && column.name == name
                {
                    column.name.clone_from(&new_name.text)
                }
            },
        )?;
        let (old_relation, schema) = (self.build_relation(), self.script.session_schema);
        let update_source = |expression: &mut Expression| {
            replace_operand(
                expression,
                &old_relation,
                column_index,
                &format_name(new_name),
                schema,
            )
        };
        let update_names = |names: &mut [Identifier]| {
            for old_name in names.iter_mut().filter(|it| it.eq_ignore_ascii_case(&name)) {
                old_name.text.clone_from(&new_name.text);
            }
        };
        for index in self
            .current
            .indexes
            .iter_mut()
            .filter(|index| !index.is_legacy)
        {
            index.iter_expressions_mut().try_for_each(update_source)?;
            update_names(&mut index.included_columns);
            self.script.edit_definition(
                namespace,
                ObjectKind::Index,
                &index.get_stored_name(),
                &index.render_statement(""),
            )?;
        }
        let mut definition = self.current.table.clone();
        let column = &mut definition.columns[column_index];
        column.ignores_case = column.is_legacy || new_name.ignores_case;
        definition
            .iter_expressions_mut()
            .try_for_each(update_source)?;
        for constraint in &mut definition.constraints {
            if let crate::schema::definition::ConstraintKind::Key(key) = &mut constraint.kind {
                update_names(&mut key.included_columns);
            }
        }
        // A legacy constraint may have no stored name, and must keep the one that its columns have given it.
        if definition != self.current.table || definition.is_legacy {
            self.script
                .replace_definitions(namespace, [definition.clone()])?;
            self.script.verify_edited_tables()?;
        }
        let mut relation = Relation::from_table(namespace, &definition, &self.current.indexes);
        relation.columns[column_index]
            .name
            .clone_from(&new_name.text);
        update_whole_rows(self.script, &self.object, &relation)?;
        self.script.add_statement(format!(
            "ALTER TABLE {table} RENAME COLUMN {} TO {}",
            quote_name(&name),
            quote_name(new_name)
        ))?;
        self.script
            .rename_member(&self.object, EntryKind::Column, &name, new_name);
        record_rename(
            self.script,
            &self.object,
            &relation,
            Some((&name, new_name)),
        )
    }
}

//! `DROP` and `TRUNCATE`.
//!
//! SQLite runs foreign key actions when it drops or empties a table, and PostgreSQL never does. So the
//! foreign keys to such a table are removed from their definitions first. `TRUNCATE` does the same
//! with the table's triggers.

use std::borrow::Cow;
use std::collections::HashSet;

use tenure_protocol::{ErrorOrigin, SqlError};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::quoting::{quote_name, unquote_text};
use tenure_sql_core::sequence_calls::iter_counter_names;

use super::dependencies::{
    create_dependency_error, describe_constraint, list_dependents, list_own_triggers,
};
use super::function_trigger::fire_truncate_triggers;
use super::index::drop_indexes;
use super::materialized_view::{add_materialized_parts, check_table_kind};
use super::names::{find_object, qualify_name};
use super::reference_graph::ReferenceGraph;
use super::routine::drop_routines_of_relations;
use super::script::Script;
use crate::Translation;
use crate::routines::TriggerTiming;
use crate::schema::definition::{Constraint, Parser, QualifiedName, TableDefinition};
use crate::schema::{Namespace, ObjectKind, Schema, StoredObject};

pub(super) fn drop_objects(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_materialized = parser.accept("MATERIALIZED VIEW");
    let kind = ObjectKind::ALL
        .into_iter()
        .find(|kind| match is_materialized {
            true => *kind == ObjectKind::Table,
            false => parser.accept(kind.get_name()),
        });
    let kind = kind.ok_or_else(|| parser.create_error())?;
    parser.accept("CONCURRENTLY");
    let is_optional = parser.accept("IF EXISTS");
    let names = parser.take_list(match kind {
        // SQLite's `DROP TRIGGER` names no table.
        ObjectKind::Trigger => Parser::take_name_without_search_path,
        _ => Parser::take_qualified_name,
    })?;
    let cascades = accept_cascade(parser);
    parser.expect_end()?;
    if kind == ObjectKind::Index {
        return drop_indexes(script, &names, is_optional, cascades);
    }
    let mut objects = find_objects(script.schema, kind, &names, is_optional)?;
    objects
        .iter()
        .try_for_each(|it| check_table_kind(it, is_materialized))?;
    // SQLite's procedure for rebuilding a table sets these PRAGMAs, and needs the dependents to stay.
    if kind == ObjectKind::Table && (cascades || script.is_pragma_enabled("foreign_keys")?) {
        if !cascades
            && let Some((parent, child, constraint)) =
                ReferenceGraph::load_for(script, &objects)?.find_outside_reference(&objects)
        {
            let dependent = describe_constraint(&constraint.name, &child.name);
            return Err(create_dependency_error(&parent.to_string(), &dependent));
        }
        remove_references(script, &objects)?;
    }
    if kind != ObjectKind::Trigger
        && (cascades || is_materialized || !script.is_pragma_enabled("legacy_alter_table")?)
    {
        add_dependent_views(script.schema, &mut objects, cascades)?;
    }
    for trigger in objects
        .iter()
        .filter(|it| (it.kind, it.namespace) == (ObjectKind::Trigger, Namespace::Temp))
    {
        if script
            .schema
            .find_sqlite_relation(&trigger.table_name)?
            .is_none()
        {
            script.delete_temp_trigger(&trigger.name)?;
        }
    }
    objects
        .iter()
        .rev()
        .try_for_each(|object| drop_object(script, object))?;
    if cascades {
        script.cascade_to_sequence_uses(&objects);
    }
    drop_routines_of_relations(script, &objects, cascades)
}

/// Consumes `CASCADE` or `RESTRICT` if one comes next, and returns whether it was `CASCADE`.
pub(super) fn accept_cascade(parser: &mut Parser<'_>) -> bool {
    !parser.accept("RESTRICT") && parser.accept("CASCADE")
}

/// An earlier action of the same statement may have dropped `object` already.
pub(super) fn drop_object(script: &mut Script<'_>, object: &StoredObject) -> Result<(), SqlError> {
    let (kind, name) = (
        object.kind.get_name(),
        qualify_name(object.namespace, &object.name),
    );
    if object.kind == ObjectKind::Table {
        script.record_dropped_table(object);
    }
    script
        .dropped_counters
        .extend(iter_counter_names(&object.sql).map(str::to_owned));
    script.pending.set_dropped(object, true);
    script.record_change(object.namespace);
    script.add_statement(format!("DROP {kind} IF EXISTS {name}"))
}

/// Returns each object once.
pub(super) fn find_objects(
    schema: Schema<'_>,
    kind: ObjectKind,
    names: &[QualifiedName],
    is_optional: bool,
) -> Result<Vec<StoredObject>, SqlError> {
    let mut objects = Vec::new();
    for name in names {
        let object = find_object(schema, kind, name, is_optional)?;
        objects.extend(object.filter(|object| !objects.contains(object)));
    }
    Ok(objects)
}

/// Extends `relations` with the views that depend on them. Without `cascades`, such a view is an error.
pub(super) fn add_dependent_views(
    schema: Schema<'_>,
    relations: &mut Vec<StoredObject>,
    cascades: bool,
) -> Result<(), SqlError> {
    let mut index = 0;
    add_materialized_parts(schema, relations, 0)?;
    while let Some(relation) = relations.get(index) {
        let mut views = list_dependents(schema, ObjectKind::View, relation)?;
        views.retain(|view| !relations.contains(view));
        if let (false, Some(view)) = (cascades, views.first()) {
            return Err(create_dependency_error(
                &relation.to_string(),
                &view.to_string(),
            ));
        }
        let start = relations.len();
        relations.extend(views);
        add_materialized_parts(schema, relations, start)?;
        index += 1;
    }
    Ok(())
}

impl Translation {
    /// Returns the stored name of the materialized view, if this is a `REFRESH` of one that stays populated.
    pub fn find_refreshed_table(&self) -> Option<Cow<'_, str>> {
        let name = self.iter_truncated_tables().next()?;
        let insert = format!("INSERT INTO {} ", qualify_name(Namespace::Main, &name));
        matches!(&self.statements[..], [_, last] if last.starts_with(&insert)).then_some(name)
    }

    /// Iterates over the tables of the main database that it empties, if it is a `TRUNCATE`.
    pub fn iter_truncated_tables(&self) -> impl Iterator<Item = Cow<'_, str>> {
        let statements = self.statements.iter().filter(|_| self.is_definition);
        statements.filter_map(|sql| {
            let quoted_name = sql.strip_prefix("DELETE FROM main.")?;
            Some(unquote_text(quoted_name)).filter(|name| quote_name(name) == quoted_name)
        })
    }
}

pub(super) fn truncate_tables(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    parser.accept("TABLE");
    let names = parser.take_list(|parser| {
        parser.accept("ONLY");
        parser.take_qualified_name()
    })?;
    let restarts_identity =
        !parser.accept("CONTINUE IDENTITY") && parser.accept("RESTART IDENTITY");
    let cascades = accept_cascade(parser);
    parser.expect_end()?;
    let checks_references = script.is_pragma_enabled("foreign_keys")?;
    let mut tables = find_objects(script.schema, ObjectKind::Table, &names, false)?;
    if !script.schema.source.is_import_mode() {
        tables
            .iter()
            .try_for_each(StoredObject::check_not_materialized)?;
    }
    if cascades {
        ReferenceGraph::load_all(script)?.add_descendants(&mut tables);
    } else if checks_references
        && let Some((parent, child, _)) =
            ReferenceGraph::load_for(script, &tables)?.find_outside_reference(&tables)
    {
        let feature = format!("truncating {parent} while {child} references it");
        let hint = "List the referencing tables too, or use TRUNCATE ... CASCADE.";
        return Err(create_unsupported_error(&feature, hint).with_origin(ErrorOrigin::Program));
    }
    fire_truncate_triggers(script, &tables, TriggerTiming::Before)?;
    let original_definitions = remove_references(script, &tables)?;
    for table in &tables {
        let triggers = list_own_triggers(script.schema, table)?;
        script.keeps_objects &= triggers.is_empty();
        triggers
            .iter()
            .try_for_each(|trigger| drop_object(script, trigger))?;
        script.add_statement(format!(
            "DELETE FROM {}",
            qualify_name(table.namespace, &table.name)
        ))?;
        triggers
            .iter()
            .try_for_each(|trigger| script.restore_trigger(trigger))?;
        let definition = TableDefinition::parse_stored(&table.sql)?;
        for column in definition
            .iter()
            .filter(|_| restarts_identity)
            .flat_map(|it| &it.columns)
        {
            if let (Some(sequence), Some(target)) = (&column.sequence, column.find_counter_target())
            {
                script.restart_target(&target, sequence.get_start())?;
            }
        }
        if let Some(definition) = definition.filter(|it| restarts_identity && it.is_autoincrement())
        {
            let start = definition
                .find_rowid_sequence()
                .map_or(1, |(_, it)| it.get_start());
            script.restart_sequence(table, start)?;
        }
    }
    (original_definitions.into_iter())
        .try_for_each(|(namespace, tables)| script.replace_definitions(namespace, tables))?;
    fire_truncate_triggers(script, &tables, TriggerTiming::After)
}

/// Removes every foreign key to `parents`, and returns the definitions that had one.
pub(super) fn remove_references(
    script: &mut Script<'_>,
    parents: &[StoredObject],
) -> Result<Vec<(Namespace, Vec<TableDefinition>)>, SqlError> {
    let references = ReferenceGraph::load_for(script, parents)?;
    let remove_in_namespace = |namespace| {
        let parents = parents
            .iter()
            .filter(|parent| parent.namespace == namespace);
        let children = references.list_children(parents.clone());
        let names: HashSet<_> = parents.map(|it| it.name.to_ascii_lowercase()).collect();
        let is_kept = |it: &Constraint| {
            it.get_foreign_key()
                .is_none_or(|key| !names.contains(&key.parent.to_ascii_lowercase()))
        };
        let edited_children = children.iter().cloned().map(|mut child| {
            child.constraints.retain(is_kept);
            child
        });
        script.replace_definitions(namespace, edited_children)?;
        Ok((namespace, children))
    };
    [Namespace::Main, Namespace::Temp]
        .into_iter()
        .map(remove_in_namespace)
        .collect()
}

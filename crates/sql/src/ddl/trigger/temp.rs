//! Detects the temp triggers that another session's schema change has outdated. That session cannot edit them.

use tenure_protocol::{SqlError, SqlState};

use super::source::translate_stored_source;
use crate::ddl::dependencies::list_candidates;
use crate::schema::definition::{
    Constraint, ForeignKey, TableDefinition, TriggerDefinition, list_readable_names,
};
use crate::schema::{Namespace, ObjectKind, Relation, Schema};

pub(super) fn find_table_rowid(schema: Schema<'_>, name: &str) -> Result<Option<i64>, SqlError> {
    let sql =
        "SELECT rowid FROM main.sqlite_schema WHERE type = 'table' AND name = ?1 COLLATE NOCASE";
    (schema
        .query_rows(sql, &[name])?
        .first()
        .map(|row| row[0].get_integer()))
    .transpose()
}

/// Returns whether a trigger or a foreign key's action may write the table `name` after a write to `target`.
fn may_reach_table(schema: Schema<'_>, target: &Relation, name: &str) -> Result<bool, SqlError> {
    let (mut names, mut index) = (vec![name.to_ascii_lowercase()], 0);
    while let Some(name) = names.get(index).cloned() {
        if name.eq_ignore_ascii_case(&target.name) {
            return Ok(true);
        }
        let mut writers = Vec::new();
        for object in
            schema.list_objects("type = 'table' AND name = ?1 COLLATE NOCASE", &[&name])?
        {
            let constraints = TableDefinition::parse_stored(&object.sql)
                .ok()
                .flatten()
                .map_or_else(Vec::new, |it| it.constraints);
            let keys = constraints.iter().filter_map(Constraint::get_foreign_key);
            let has_action = |key: &&ForeignKey| {
                [key.on_update, key.on_delete]
                    .iter()
                    .any(|it| *it == "CASCADE" || it.starts_with("SET"))
            };
            writers.extend(
                keys.filter(has_action)
                    .map(|key| key.parent.to_ascii_lowercase()),
            );
        }
        // The statements of a trigger's function are checked by themselves.
        let triggers = list_candidates(schema, ObjectKind::Trigger, &name)?;
        let writing_triggers = triggers
            .iter()
            .filter(|it| list_readable_names(&it.sql).contains(&name));
        writers.extend(writing_triggers.map(|it| it.table_name.to_ascii_lowercase()));
        for writer in writers {
            if !names.contains(&writer) {
                names.push(writer);
            }
        }
        index += 1;
    }
    Ok(false)
}

/// Fails if a write to `target` would run such a trigger, or miss one.
pub(crate) fn check_temp_triggers(schema: Schema<'_>, target: &Relation) -> Result<(), SqlError> {
    for trigger in schema.list_objects_in(Namespace::Temp, "type = 'trigger'", &[])? {
        let Some(definition) = TriggerDefinition::parse_stored(&trigger.sql) else {
            continue;
        };
        let is_on_target = trigger.table_name.eq_ignore_ascii_case(&target.name);
        let mut is_outdated = (is_on_target
            || may_reach_table(schema, target, &trigger.table_name)?)
            && translate_stored_source(schema, &trigger, &definition, &definition, &[])?
                .is_some_and(|(it, _)| !it.has_session_literal && it.sql != definition.action);
        // `VACUUM` only lowers the rowid of a table, and a rebuild leaves the old one unused.
        if let (Some(rowid), Namespace::Main) = (definition.table_rowid, target.namespace)
            && find_table_rowid(schema, &trigger.table_name)?.is_none_or(|it| it > rowid)
        {
            let tables = schema.list_objects_in(
                Namespace::Main,
                &format!("type = 'table' AND rowid = {rowid}"),
                &[],
            )?;
            for table in tables {
                is_outdated |= is_on_target
                    || table.name == target.name
                    || may_reach_table(schema, target, &table.name)?;
            }
        }
        if is_outdated {
            let message =
                format!("another session has changed or renamed a table of the temp {trigger}");
            return Err(
                SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .with_hint("Drop the trigger and create it again."),
            );
        }
    }
    Ok(())
}

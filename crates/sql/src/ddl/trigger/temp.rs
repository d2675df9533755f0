//! Detects the temp triggers that another session's schema change has outdated. That session cannot edit them.

use tenure_protocol::{SqlError, SqlState};

use super::source::translate_stored_source;
use crate::schema::definition::TriggerDefinition;
use crate::schema::{Namespace, Relation, Schema};

pub(super) fn find_table_rowid(schema: Schema<'_>, name: &str) -> Result<Option<i64>, SqlError> {
    let sql =
        "SELECT rowid FROM main.sqlite_schema WHERE type = 'table' AND name = ?1 COLLATE NOCASE";
    (schema
        .query_rows(sql, &[name])?
        .first()
        .map(|row| row[0].get_integer()))
    .transpose()
}

/// Fails if a write to `target` would run such a trigger, or miss one.
pub(crate) fn check_temp_triggers(schema: Schema<'_>, target: &Relation) -> Result<(), SqlError> {
    for trigger in schema.list_objects_in(Namespace::Temp, "type = 'trigger'", &[])? {
        let Some(definition) = TriggerDefinition::parse_stored(&trigger.sql) else {
            continue;
        };
        let is_on_target = trigger.table_name.eq_ignore_ascii_case(&target.name);
        let mut is_outdated = is_on_target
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
            is_outdated |= tables
                .iter()
                .any(|it| is_on_target || it.name == target.name);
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

//! Keeps the triggers that use a relation right when that relation changes.
//!
//! The generated text of a trigger contains its tables' defaults, keys, types and column lists. So it
//! is generated again from the source. If that is impossible, a change that it may rely on is refused.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::functions::WHOLE_ROW_FUNCTION;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{quote_name, quote_string};

use super::source::{has_star, translate_stored_source};
use crate::ddl::dependencies::list_dependents;
use crate::ddl::script::Script;
use crate::ddl::table::add_null_orders;
use crate::routines::trigger::TriggerStub;
use crate::schema::definition::{MARKER_PREFIX, TriggerDefinition};
use crate::schema::{Column, ObjectKind, Relation, StoredObject, may_have_star};

/// `object` becomes `new_relation`. It had `old_relation`, unless the statement creates it.
pub(in crate::ddl) fn refresh_triggers(
    script: &mut Script<'_>,
    object: &StoredObject,
    old_relation: Option<&Relation>,
    new_relation: &Relation,
) -> Result<(), SqlError> {
    let triggers = list_dependents(script.schema, ObjectKind::Trigger, object)?;
    for trigger in script.pending.remove_dropped(triggers) {
        if let Some(old) = TriggerDefinition::parse_stored(&trigger.sql) {
            let mut new = old.clone();
            for column in old_relation.iter().flat_map(|it| &it.columns) {
                if new_relation.find_column(&column.name).is_none() {
                    (new.renames.iter_mut())
                        .filter(|it| it.is_of(object.namespace, &object.name))
                        .for_each(|it| it.rename_column(&column.name, ""));
                }
            }
            if retranslate_trigger(script, &trigger, &old, new, new_relation)? {
                continue;
            }
            if (has_star(&old.source) || trigger.sql.contains(WHOLE_ROW_FUNCTION))
                && old_relation.is_some_and(|it| {
                    pair_columns(it, new_relation).count() < new_relation.columns.len()
                })
            {
                return Err(create_dependency_error("the columns", object, &trigger));
            }
        }
        let Some(old_relation) = old_relation else {
            continue;
        };
        if let Some(subject) = find_outdated_part(&trigger, old_relation, new_relation) {
            return Err(create_dependency_error(&subject, object, &trigger));
        }
        let sql = add_null_orders(&trigger.sql);
        if sql != trigger.sql
            && pair_columns(old_relation, new_relation)
                .any(|(old, new)| old.is_not_null && !new.is_not_null)
        {
            script.edit_definition(trigger.namespace, trigger.kind, &trigger.name, &sql)?;
            script.request_reload(trigger.namespace);
        }
    }
    Ok(())
}

/// Follows a change in whether a table has a `BEFORE INSERT` function. Only without one does an `INSERT` check the key at once.
pub(in crate::ddl) fn refresh_inserting_triggers(script: &mut Script<'_>) -> Result<(), SqlError> {
    for (namespace, name) in script.pending.list_insert_function_changes()? {
        let Some(old) = script.schema.find_relation(Some(namespace), &name)? else {
            continue;
        };
        let new = Relation {
            has_before_insert_function: !old.has_before_insert_function,
            ..Relation::clone(&old)
        };
        let table = StoredObject {
            namespace,
            kind: ObjectKind::Table,
            name: name.clone(),
            table_name: name,
            sql: String::new(),
        };
        refresh_triggers(script, &table, None, &new)?;
    }
    Ok(())
}

/// Stores the translation that the source of `new` has once the schema has `relation`. Returns `false`
/// if it has none, or if its literals would get other values than they have in `old`.
pub(super) fn retranslate_trigger(
    script: &mut Script<'_>,
    trigger: &StoredObject,
    old: &TriggerDefinition,
    mut new: TriggerDefinition,
    relation: &Relation,
) -> Result<bool, SqlError> {
    let mut relations = script.pending.list_edited_relations()?;
    relations.push(relation.clone());
    for relation in &mut relations {
        // A table's definition does not show its triggers.
        relation.has_before_insert_function |=
            (script.pending).has_before_insert_function(relation.namespace, &relation.name)?;
    }
    let Some((action, renames)) =
        translate_stored_source(script.schema, trigger, old, &new, &relations)?
    else {
        return Ok(false);
    };
    (new.action, new.renames) = (action.sql, renames);
    if action.has_session_literal && new.action != old.action {
        match translate_stored_source(script.schema, trigger, old, old, &[])? {
            Some((unchanged, _)) if unchanged.sql == old.action => {}
            // The change does not affect the text, which keeps the values of its literals.
            Some((unchanged, _)) if unchanged.sql == new.action => {
                new.action.clone_from(&old.action)
            }
            _ => return Ok(false),
        }
    }
    if new.render_action() != old.render_action() {
        store_action(script, trigger, &new)?;
    }
    Ok(true)
}

pub(in crate::ddl) fn store_action(
    script: &mut Script<'_>,
    trigger: &StoredObject,
    definition: &TriggerDefinition,
) -> Result<(), SqlError> {
    // A rename has changed the names before the marker.
    let [prefix, action, name] =
        [MARKER_PREFIX, &definition.render_action(), &trigger.name].map(quote_string);
    script.request_reload(trigger.namespace);
    script.edit_schema(
        trigger.namespace,
        &format!("sql = substr(sql, 1, instr(sql, {prefix}) - 1) || {action} WHERE type = 'trigger' AND name = {name}"),
    )
}

pub(super) fn create_dependency_error(
    subject: &str,
    object: &StoredObject,
    trigger: &StoredObject,
) -> SqlError {
    let message = format!("cannot change {subject} of {object} because {trigger} may depend on it");
    SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .with_hint("Drop the trigger first, and create it again afterwards.")
}

fn pair_columns<'a>(
    old: &'a Relation,
    new: &'a Relation,
) -> impl Iterator<Item = (&'a Column, &'a Column)> {
    old.columns.iter().filter_map(|column| {
        let mut candidates = new.columns.iter();
        Some((
            column,
            candidates.find(|it| it.name.eq_ignore_ascii_case(&column.name))?,
        ))
    })
}

/// Describes a default, key or column list of `old` that `new` lacks, and that the text of `trigger` may contain.
fn find_outdated_part(trigger: &StoredObject, old: &Relation, new: &Relation) -> Option<String> {
    let sql = &trigger.sql;
    // A legacy trigger has SQLite's meaning, and SQLite looks everything up when it runs.
    if !trigger.is_generated_trigger() {
        return None;
    }
    if pair_columns(old, new).count() < new.columns.len()
        && TriggerDefinition::parse_stored(sql).is_none()
        && TriggerStub::parse_stored(trigger).is_none()
        && (trigger.table_name == old.name
            || sql.contains(&format!("{} AS ", quote_name(&old.name))))
        && (may_have_star(sql, &old.columns) || sql.contains(WHOLE_ROW_FUNCTION))
    {
        return Some("the columns".to_owned());
    }
    let is_written = [
        "INTO", "UPDATE", "ROLLBACK", "ABORT", "FAIL", "IGNORE", "REPLACE",
    ]
    .iter()
    .any(|keyword| sql.contains(&format!("{keyword} {} ", quote_name(&old.name))));
    let tokens = Vec::from_iter(Lexer::for_stored(sql));
    let has_null_value =
        (tokens.windows(2)).any(|it| it[0].is_any(&["(", ",", "="]) && it[1].matches_text("NULL"));
    let is_in_key = |relation: &Relation, name: &str| {
        let key = relation.get_primary_key();
        key.is_some_and(|key| {
            key.column_indexes
                .iter()
                .any(|it| relation.columns[*it].name == name)
        })
    };
    pair_columns(old, new).find_map(|(column, new_column)| {
        let name = quote_name(&column.name);
        let has_default = match &column.default_sql {
            Some(default) => {
                sql.contains(&format!("({default})"))
                    || sql.contains(&format!("{default} AS {name}"))
            }
            None => has_null_value,
        };
        if column.default_sql != new_column.default_sql
            && is_written
            && has_default
            && sql.contains(&name)
        {
            return Some(format!("the default of column {name}"));
        }
        let loses_rowid =
            column.is_rowid && !new_column.is_rowid && sql.contains(&format!(".{name}"));
        let changes_group = is_in_key(old, &column.name) != is_in_key(new, &new_column.name)
            && old.get_primary_key().is_some()
            && sql.contains(" GROUP BY ");
        (loses_rowid || changes_group).then(|| "the primary key".to_owned())
    })
}

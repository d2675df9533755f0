//! Keeps the triggers that use a relation right when that relation changes.
//!
//! The generated text of a trigger contains its tables' defaults, keys, types and column lists. So it
//! is generated again from the source. If that is impossible, a change that it may rely on is refused.

use tenure_protocol::{SqlError, SqlState};

use super::{Action, translate_action};
use crate::ddl::dependencies::{find_trigger_namespace, list_dependents};
use crate::ddl::names::get_relation;
use crate::ddl::script::Script;
use crate::ddl::table::add_null_orders;
use crate::lexer::Lexer;
use crate::quoting::{quote_name, quote_string};
use crate::schema::definition::{MARKER_PREFIX, QualifiedName, TriggerDefinition};
use crate::schema::{Column, ObjectKind, Relation, Schema, SchemaCache, StoredObject};

/// `object` becomes `new_relation`. It had `old_relation`, unless the statement creates it.
pub(in crate::ddl) fn refresh_triggers(
    script: &mut Script<'_>,
    object: &StoredObject,
    old_relation: Option<&Relation>,
    new_relation: &Relation,
) -> Result<(), SqlError> {
    for trigger in list_dependents(script.schema, ObjectKind::Trigger, object)? {
        if let Some(definition) = TriggerDefinition::parse_stored(&trigger.sql)
            && retranslate_trigger(
                script,
                &trigger,
                &definition,
                definition.clone(),
                new_relation,
            )?
        {
            continue;
        }
        let Some(old_relation) = old_relation else {
            continue;
        };
        if let Some(subject) = find_outdated_part(&trigger, old_relation, new_relation) {
            let message =
                format!("cannot change {subject} of {object} because {trigger} may depend on it");
            return Err(
                SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                    .with_hint("Drop the trigger first, and create it again afterwards."),
            );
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

/// Stores the translation that the source of `new` has once the schema has `relation`. Returns `false`
/// if it has none, or if its literals would get other values than they have in `old`.
pub(super) fn retranslate_trigger(
    script: &mut Script<'_>,
    trigger: &StoredObject,
    old: &TriggerDefinition,
    mut new: TriggerDefinition,
    relation: &Relation,
) -> Result<bool, SqlError> {
    let Some(action) = translate_stored_source(script.schema, trigger, old, &new, Some(relation))?
    else {
        return Ok(false);
    };
    new.action = action.sql;
    if action.has_session_literal {
        match translate_stored_source(script.schema, trigger, old, old, None)? {
            Some(unchanged) if unchanged.sql == old.action => {}
            unchanged => return Ok(unchanged.is_some_and(|it| it.sql == new.action)),
        }
    }
    if new.render_action() != old.render_action() {
        // A rename has changed the names before the marker.
        let [prefix, action, name] =
            [MARKER_PREFIX, &new.render_action(), &trigger.name].map(quote_string);
        script.edit_schema(
            trigger.namespace,
            &format!("sql = substr(sql, 1, instr(sql, {prefix}) - 1) || {action} WHERE type = 'trigger' AND name = {name}"),
        )?;
        script.request_reload(trigger.namespace);
    }
    Ok(true)
}

/// Translates the source of `new` under the names that it was written for. `old` is what `trigger` has.
pub(super) fn translate_stored_source(
    schema: Schema<'_>,
    trigger: &StoredObject,
    old: &TriggerDefinition,
    new: &TriggerDefinition,
    changed_relation: Option<&Relation>,
) -> Result<Option<Action>, SqlError> {
    let (cache, namespace) = (
        SchemaCache::default(),
        find_trigger_namespace(schema, trigger)?,
    );
    let schema = schema.with_cache(&cache);
    if let Some(relation) = changed_relation {
        schema.replace_relation(relation.clone())?;
    }
    let mut renamed_relations = Vec::new();
    for rename in &new.renames {
        let Some(relation) =
            schema.find_relation(Some(rename.get_namespace()), &rename.stored_name)?
        else {
            return Ok(None);
        };
        renamed_relations.push(relation.with_source_names(rename));
    }
    renamed_relations
        .into_iter()
        .try_for_each(|it| schema.replace_relation(it))?;
    let own_rename = old
        .renames
        .iter()
        .find(|it| it.is_of(namespace, &trigger.table_name));
    let name = QualifiedName {
        namespace: Some(namespace),
        name: own_rename
            .map_or(&trigger.table_name, |it| &it.source_name)
            .clone()
            .into(),
    };
    let action = get_relation(schema, &name)
        .and_then(|table| translate_action(&new.source, &table, trigger.namespace, schema));
    match action {
        // The other classes are failures of this statement, such as a timeout.
        Err(error)
            if ["0A", "22", "42"]
                .iter()
                .any(|class| error.state.to_string().starts_with(class)) =>
        {
            Ok(None)
        }
        action => action.map(Some),
    }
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

/// Describes a default or key of `old` that `new` lacks, and that the text of `trigger` may contain.
fn find_outdated_part(trigger: &StoredObject, old: &Relation, new: &Relation) -> Option<String> {
    let sql = &trigger.sql;
    // A legacy trigger has SQLite's meaning, and SQLite looks everything up when it runs.
    let is_generated = sql.starts_with("CREATE TRIGGER \"")
        && sql.contains(" BEGIN\n  ")
        && sql.ends_with(";\nEND");
    if !is_generated {
        return None;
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

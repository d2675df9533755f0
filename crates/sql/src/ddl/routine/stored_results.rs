//! Keeps the results of functions that indexes and generated columns store right when a function changes.
//!
//! SQLite computes an index entry again to find it, and every generated column in each `UPDATE` or rebuild.

use std::collections::HashSet;

use tenure_protocol::SqlError;
use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::errors::render_unsupported_error;
use tenure_sql_core::quoting::{quote_name, quote_string};
use tenure_sql_core::routines::calls::{get_call_function, iter_routine_ids};

use crate::ddl::names::qualify_name;
use crate::ddl::script::Script;
use crate::routines::RoutineDefinition;
use crate::schema::{ObjectKind, Schema};

/// Follows the edit that stores `definition`, which has `oid` if it replaces a routine.
pub(super) fn update_stored_results(
    script: &mut Script<'_>,
    oid: Option<u32>,
    definition: &RoutineDefinition,
) -> Result<(), SqlError> {
    let condition = "type IN ('table', 'index') AND instr(sql, ?1)";
    let objects =
        (script.schema).list_objects(condition, &[get_call_function(Volatility::Immutable)])?;
    if objects.is_empty() {
        return Ok(());
    }
    let mut changed_oids = list_possible_callers(script.schema, definition)?;
    changed_oids.extend(oid);
    let has_call = |sql: &str| iter_routine_ids(sql).any(|oid| changed_oids.contains(&oid));
    for object in objects.iter().filter(|it| has_call(&it.sql)) {
        let name = qualify_name(object.namespace, &object.name);
        if object.kind == ObjectKind::Index {
            script.final_statements.push(format!("REINDEX {name}"));
            continue;
        }
        let columns = script
            .pending
            .load_table(object)?
            .map_or_else(Vec::new, |it| it.columns);
        let generated = Vec::from_iter(
            columns
                .iter()
                .filter_map(|it| Some((it, &it.generated.as_ref()?.sql))),
        );
        if !generated.iter().any(|(_, sql)| has_call(sql)) {
            continue;
        }
        if generated.iter().any(|it| it.0.is_stored) {
            // Only a change of the table's text waits for the open transactions that have written old results to it.
            let condition = format!("type = 'table' AND name = {}", quote_string(&object.name));
            script.edit_schema(
                object.namespace,
                &format!("sql = sql || ' ' WHERE {condition}"),
            )?;
        }
        for (column, sql) in generated.iter().filter(|it| it.0.is_stored) {
            let feature = format!(
                "a change of function \"{}\" after which column \"{}\" of {object} would get other values",
                definition.name, column.name
            );
            script.final_statements.push(format!(
                "SELECT {} FROM {name} NOT INDEXED WHERE {} COLLATE BINARY IS NOT ({sql})",
                render_unsupported_error(
                    &feature,
                    "Drop that column first, and add it again afterwards."
                ),
                quote_name(&column.name)
            ));
        }
        if generated
            .iter()
            .any(|(column, sql)| !column.is_stored && has_call(sql))
        {
            script.final_statements.push(format!("REINDEX {name}"));
        }
    }
    Ok(())
}

/// Returns the routines that may call `callee`, directly or through others.
fn list_possible_callers(
    schema: Schema<'_>,
    callee: &RoutineDefinition,
) -> Result<HashSet<u32>, SqlError> {
    let routines = schema.list_all_routines()?;
    let mut candidates = Vec::from_iter(routines.iter().map(|routine| {
        let definition = &routine.definition;
        let defaults = definition
            .parameters
            .iter()
            .flat_map(|it| it.default.as_deref());
        let settings = definition.settings.iter().map(|(_, value)| &**value);
        let texts = defaults
            .chain(settings)
            .chain(definition.creation_path.iter_schemas())
            .chain([&*definition.body]);
        (routine, Vec::from_iter(texts).join(" ").to_lowercase())
    }));
    let (mut callees, mut oids) = (vec![callee], HashSet::new());
    while let Some(callee) = callees.pop() {
        schema.get_source().record_work(candidates.len())?;
        let callers = candidates.extract_if(.., |(caller, text)| {
            has_word(text, &callee.name)
                && (callee.schema.as_ref()).is_none_or(|name| {
                    caller.definition.schema == callee.schema || has_word(text, name)
                })
        });
        for (caller, _) in callers {
            oids.insert(caller.oid);
            callees.push(&caller.definition);
        }
    }
    Ok(oids)
}

/// Also searches the strings in `lowercase_text`, which `EXECUTE` may run.
fn has_word(lowercase_text: &str, word: &str) -> bool {
    let is_name_character = |it: char| it.is_alphanumeric() || it == '_';
    lowercase_text
        .match_indices(&word.to_lowercase())
        .any(|(offset, text)| {
            !lowercase_text[..offset].ends_with(is_name_character)
                && !lowercase_text[offset + text.len()..].starts_with(is_name_character)
        })
}

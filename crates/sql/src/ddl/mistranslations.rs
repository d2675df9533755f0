//! Detects the views and triggers to whose text an earlier release gave another meaning than their source has.
//!
//! Only a few forms of a new translation are compared, because the source's names can denote other columns by now.

use std::collections::HashSet;

use tenure_protocol::SqlError;
use tenure_sql_core::errors::{create_unsupported_error, is_source_error};
use tenure_sql_core::functions::{ASCII_PATTERN_PREFIX, WHOLE_ROW_FUNCTION};
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{quote_name, unquote_text};
use tenure_sql_core::routines::calls::{ASCII_COLLATION_SUFFIX, has_volatile_call};

use super::script::Script;
use super::table::TableEditor;
use super::trigger::translate_stored_source;
use super::whole_rows::parse_field_names;
use crate::compile::{CompiledQuery, compile_stored_query, compile_trigger_condition};
use crate::resolve::{RoutineScope, list_routine_oids};
use crate::routines::trigger::TriggerStub;
use crate::schema::definition::{TriggerDefinition, ViewDefinition, has_case_call};
use crate::schema::{Namespace, ObjectKind, Schema, StoredObject};

/// A definition without any of these, in lower case, needs no new translation.
const AFFECTED_WORDS: [&str; 5] = [
    "pg_record(",
    "pg_record_to_json(",
    "unnest",
    "string_agg",
    "pg_typeof",
];
/// An incorrect text has too few of these: the fields of `unnest`, and the single evaluation of a volatile value in
/// `pg_typeof` and in `string_agg(DISTINCT ...)`.
const REQUIRED_FORMS: [&str; 3] = ["'unnest_fields'", "(length(typeof(", ", '[null]')"];
/// An incorrect text has too many of this: a comparison of `ROW(table.*)` as one value.
const REPLACED_FORM: &str = " COLLATE pg_fields";
/// The [`ViewDefinition::revision`] of the translator that had these errors.
const AFFECTED_REVISION: u8 = 1;

/// `object` is a view or a trigger.
pub(crate) fn is_mistranslated(
    schema: Schema<'_>,
    object: &StoredObject,
) -> Result<bool, SqlError> {
    let definition = object.sql.to_ascii_lowercase();
    let has_other_revision = object.kind == ObjectKind::View
        && !ViewDefinition::parse_stored(&object.sql)
            .is_ok_and(|it| it.revision == AFFECTED_REVISION);
    if has_other_revision || !AFFECTED_WORDS.iter().any(|it| definition.contains(it)) {
        return Ok(false);
    }
    let Some([stored_sql, new_sql]) = try_translate_again(schema, object)? else {
        return Ok(false);
    };
    // How often the search of a legacy column repeats an operand depends on the stored values.
    let max_count = match schema.has_legacy_relation()? {
        true => 1,
        false => usize::MAX,
    };
    let count_form = |sql: &str, form: &str| sql.matches(form).take(max_count).count();
    let compare_counts = |form| count_form(&stored_sql, form).cmp(&count_form(&new_sql, form));
    Ok(REQUIRED_FORMS.iter().any(|it| compare_counts(it).is_lt())
        || compare_counts(REPLACED_FORM).is_gt()
        || has_alias_as_field(object, &stored_sql, &new_sql))
}

/// Returns whether `stored_sql` applies Unicode's case or classes where its new translation `new_sql` does not.
pub(super) fn has_fewer_ascii_rules(stored_sql: &str, new_sql: &str) -> bool {
    let compare_counts =
        |form| (stored_sql.matches(form).count()).cmp(&new_sql.matches(form).count());
    [ASCII_PATTERN_PREFIX, ASCII_COLLATION_SUFFIX]
        .into_iter()
        .any(|it| compare_counts(it).is_lt())
        || ["pg_lower(", "pg_upper("]
            .into_iter()
            .any(|it| compare_counts(it).is_gt())
}

/// Returns whether the table, view or trigger `object` applies Unicode's case or classes under the `"C"` collation.
pub(crate) fn lacks_ascii_rules(
    schema: Schema<'_>,
    object: &StoredObject,
) -> Result<bool, SqlError> {
    if object.namespace == Namespace::Temp {
        return Ok(false);
    } else if object.kind == ObjectKind::Table {
        let mut script = Script::new(schema.without_temp());
        return TableEditor::open(&mut script, object)?.apply_ascii_rules();
    }
    Ok(has_case_call(&object.sql)
        && try_translate_again(schema, object)?
            .is_some_and(|[stored_sql, new_sql]| has_fewer_ascii_rules(&stored_sql, &new_sql)))
}

/// Fails if `object` is a view whose text can give a wrong result with the current tables and routines.
pub(crate) fn check_view_source(schema: Schema<'_>, object: &StoredObject) -> Result<(), SqlError> {
    let has_row = ["pg_record(", "pg_record_to_json("]
        .iter()
        .any(|it| object.sql.contains(it));
    if object.kind != ObjectKind::View || !has_row && !has_volatile_call(&object.sql) {
        return Ok(());
    }
    let (stored_sql, query) = match compile_view_again(schema, object) {
        Ok(Some(translations)) => translations,
        Err(error) if !is_source_error(&error) => return Err(error),
        _ => return Ok(()),
    };
    let (stored_names, new_names) = (list_field_names(&stored_sql), list_field_names(&query.sql));
    // Only JSON shows the names.
    let has_other_fields = stored_names.len() != new_names.len()
        || stored_sql.contains("json") && stored_names != new_names;
    if query.has_aliased_whole_row && has_other_fields {
        return Err(create_unsupported_error(
            &format!(
                "using \"{}\", whose whole row has the former columns of its table,",
                object.name
            ),
            "Replace that view, and omit the column aliases.",
        ));
    }
    query.refusal.map_or(Ok(()), Err)
}

fn try_translate_again(
    schema: Schema<'_>,
    object: &StoredObject,
) -> Result<Option<[String; 2]>, SqlError> {
    match translate_again(schema, object) {
        Err(error) if is_source_error(&error) => Ok(None),
        result => result,
    }
}

/// Returns the names of the fields of the rows that the generated text `sql` builds.
fn list_field_names(sql: &str) -> HashSet<String> {
    let tokens = Vec::from_iter(Lexer::for_stored(sql));
    let calls = tokens.array_windows().filter(|[name, _, header]| {
        name.is_any(&["pg_record", "pg_record_to_json", WHOLE_ROW_FUNCTION]) && header.is_string()
    });
    HashSet::from_iter(
        calls
            .filter_map(|[_, _, header]| parse_field_names(header))
            .flatten(),
    )
}

/// Returns whether a whole row in `stored_sql` has a field with the name of a column alias, which `new_sql` has replaced.
fn has_alias_as_field(object: &StoredObject, stored_sql: &str, new_sql: &str) -> bool {
    let source = match object.kind {
        ObjectKind::View => {
            (ViewDefinition::parse_stored(&object.sql).ok()).and_then(|it| it.query.source)
        }
        _ => TriggerDefinition::parse_stored(&object.sql).map(|it| it.source),
    };
    let (stored_names, new_names) = (list_field_names(stored_sql), list_field_names(new_sql));
    let tokens = Vec::from_iter(Lexer::new(source.as_deref().unwrap_or_default()));
    let is_alias = |name: &String| {
        tokens.array_windows().any(|[before, token, after]| {
            before.is_any(&["(", ","])
                && after.is_any(&[",", ")"])
                && unquote_text(token.text).eq_ignore_ascii_case(name)
        })
    };
    // Only JSON shows the names.
    stored_sql.contains("json")
        && !new_names.is_subset(&stored_names)
        && stored_names.difference(&new_names).any(is_alias)
}

/// Returns the stored text of `object` and the translation of its source, if it has one.
fn translate_again(
    schema: Schema<'_>,
    object: &StoredObject,
) -> Result<Option<[String; 2]>, SqlError> {
    if object.kind == ObjectKind::View {
        Ok(compile_view_again(schema, object)?.map(|(stored_sql, query)| [stored_sql, query.sql]))
    } else if let Some(stub) = TriggerStub::parse_stored(object) {
        let table = schema.find_sqlite_relation(&object.table_name)?;
        let Some(((source, stored_sql), table)) = stub.trigger.condition.zip(table) else {
            return Ok(None);
        };
        let scope = RoutineScope::from_stored(&stored_sql);
        let condition =
            compile_trigger_condition(&source, &table, object.namespace, &scope, schema)?;
        Ok(Some([stored_sql, condition.sql]))
    } else if let Some(trigger) = TriggerDefinition::parse_stored(&object.sql) {
        let translation = translate_stored_source(schema, object, &trigger, &trigger, &[])?;
        Ok(translation.map(|(action, _)| [trigger.action, action.sql]))
    } else {
        Ok(None)
    }
}

/// Returns the stored text of the view `object`, and the translation of its source if that has the same objects.
fn compile_view_again(
    schema: Schema<'_>,
    object: &StoredObject,
) -> Result<Option<(String, CompiledQuery)>, SqlError> {
    let Ok(view) = ViewDefinition::parse_stored(&object.sql) else {
        return Ok(None);
    };
    let Some(source) = view
        .query
        .source
        .as_ref()
        .filter(|_| view.revision >= AFFECTED_REVISION)
    else {
        return Ok(None);
    };
    let schema = match object.namespace {
        Namespace::Main => schema.without_temp(),
        Namespace::Temp => schema,
    };
    let query = compile_stored_query(source, Some(object.namespace), schema)?;
    // Under another `search_path`, the source can name other relations and routines.
    let tokens = Vec::from_iter(Lexer::for_stored(&view.query.sql));
    let has_same_relations = query.relations.iter().all(|relation| {
        let name = quote_name(&relation.name);
        (tokens.array_windows()).any(|[first, second]| first.text == name && second.text == "AS")
    });
    let has_same_routines = list_routine_oids(&view.query.sql) == list_routine_oids(&query.sql);
    Ok((has_same_relations && has_same_routines).then_some((view.query.sql, query)))
}

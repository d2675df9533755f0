//! The migrations that change one definition. Each does nothing if that is current, or no longer exists.

use tenure_protocol::SqlError;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::search_path::PUBLIC_SCHEMA;

use crate::bound_source::{BoundSource, find_current_condition};
use crate::ddl::mistranslations::lacks_ascii_rules;
use crate::ddl::script::Script;
use crate::ddl::sequence::alter_sequence;
use crate::ddl::table::TableEditor;
use crate::ddl::trigger::{replace_stub, store_action, translate_stored_source};
use crate::routines::trigger::TriggerStub;
use crate::schema::definition::{Parser, TriggerDefinition, ViewDefinition};
use crate::schema::{
    Namespace, ObjectKind, Schema, StoredSequence, join_table_schema, split_stored_name,
};

/// Returns the stored names of the sequences from before cluster version 5 that are no column's default.
pub(crate) fn list_counterless_sequences(schema: Schema<'_>) -> Result<Vec<String>, SqlError> {
    let objects = schema.list_objects_in(
        Namespace::Main,
        "instr(sql, ?1)",
        &[r#""sequence":{"name":"#],
    )?;
    let sequences = objects.into_iter().flat_map(StoredSequence::list_in);
    let counterless = sequences.filter(|it| it.find_target().is_none());
    Ok(Vec::from_iter(counterless.map(|it| {
        join_table_schema(&it.object.name, &it.sequence.name)
    })))
}

pub(super) fn add_counter(script: &mut Script<'_>, stored_name: &str) -> Result<(), SqlError> {
    if !list_counterless_sequences(script.schema)?
        .iter()
        .any(|it| it == stored_name)
    {
        return Ok(());
    }
    let (schema_name, name) = split_stored_name(stored_name);
    let [schema_name, name] = [schema_name.unwrap_or(PUBLIC_SCHEMA), name].map(quote_name);
    let change = format!("{schema_name}.{name} RESTART");
    alter_sequence(&mut Parser::for_session(&change, script.schema), script)
}

/// Translates the table, view or trigger again, with the objects and the constants of its stored text.
pub(super) fn apply_ascii_rules(
    script: &mut Script<'_>,
    stored_name: &str,
) -> Result<(), SqlError> {
    let schema = script.schema.without_temp();
    for object in schema.list_objects(
        "type IN ('table', 'view', 'trigger') AND name = ?1",
        &[stored_name],
    )? {
        if !lacks_ascii_rules(schema, &object)? {
            continue;
        }
        if object.kind == ObjectKind::Table {
            let mut editor = TableEditor::open(script, &object)?;
            editor.apply_ascii_rules()?;
            editor.finish()?;
        } else if object.kind == ObjectKind::View {
            let mut view = ViewDefinition::parse_stored(&object.sql)?;
            if let Ok(bound) = BoundSource::for_view(
                &object,
                view.query.get_display_text(),
                &view.query.sql,
                schema,
            )? && (bound.get_columns().iter().map(|it| it.data_type)).eq(view
                .column_types
                .iter()
                .flatten()
                .copied())
            {
                (view.query.sql, view.revision) = (
                    bound.get_translation().to_owned(),
                    ViewDefinition::CURRENT_REVISION,
                );
                script.edit_definition(
                    object.namespace,
                    object.kind,
                    &object.name,
                    &view.render_statement(""),
                )?;
                script.request_reload(object.namespace);
            }
        } else if let Some(mut stub) = TriggerStub::parse_stored(&object) {
            if let Some((source, sql)) =
                find_current_condition(&stub).zip(stub.condition_sql.clone())
                && let Some(table) =
                    schema.find_relation(Some(object.namespace), &object.table_name)?
                && let Ok(bound) = BoundSource::for_condition(&source, &sql, &table, schema)?
            {
                stub.condition_sql = Some(bound.get_translation().to_owned());
                stub.trigger.condition = Some((source, bound.get_translation().to_owned()));
                replace_stub(script, &object, &stub)?;
            }
        } else if let Some(mut trigger) = TriggerDefinition::parse_stored(&object.sql)
            && let Some((action, renames)) =
                translate_stored_source(schema, &object, &trigger, &trigger, &[])?
            && !action.has_session_literal
        {
            (trigger.action, trigger.renames) = (action.sql, renames);
            store_action(script, &object, &trigger)?;
        }
    }
    Ok(())
}

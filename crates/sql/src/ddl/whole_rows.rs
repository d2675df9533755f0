//! Keeps the whole rows in a view or a trigger's condition, as in `to_json(t)`, up to date with the columns of their relation.

use tenure_protocol::SqlError;

use super::dependencies::{find_column_use, list_dependents, list_own_triggers};
use super::drop::drop_object;
use super::outline::{ColumnUse, Outline};
use super::script::Script;
use crate::cursor::Cursor;
use crate::errors::create_unsupported_error;
use crate::functions::WHOLE_ROW_FUNCTION;
use crate::lexer::Lexer;
use crate::procedural::trigger::TriggerStub;
use crate::quoting::{quote_name, quote_string};
use crate::resolve::MAX_FIELD_COUNT;
use crate::row_source::ROW_SOURCE_TABLE;
use crate::schema::{ObjectKind, Relation, StoredObject};

/// `relation` is `object` after columns were renamed or appended.
pub(super) fn update_whole_rows(
    script: &mut Script<'_>,
    object: &StoredObject,
    relation: &Relation,
) -> Result<(), SqlError> {
    for view in list_dependents(script.schema, ObjectKind::View, object)? {
        for (offset, alias) in list_whole_rows(&view, object) {
            let texts = replace_arguments(&view.sql[offset..], alias, relation)?;
            replace_view_text(script, &view, texts.0, &texts.1)?;
        }
    }
    (list_own_triggers(script.schema, object)?.iter())
        .try_for_each(|it| update_trigger_condition(script, it, relation))
}

/// Returns the offset of the arguments of each whole row of `object` in `view`, and the alias of its table.
fn list_whole_rows<'a>(view: &'a StoredObject, object: &StoredObject) -> Vec<(usize, &'a str)> {
    let outline = Outline::parse(view);
    let sources = outline.sources.iter().filter(|it| {
        outline.is_relation(it, &object.name)
            && it.namespace.is_none_or(|it| it == object.namespace)
    });
    // In a generated view, every table has an alias of its own.
    let aliases = Vec::from_iter(sources.filter_map(|it| Some(outline.get_name(it.alias_index?))));
    let calls = (outline.tokens.iter().enumerate()).filter(|(_, it)| it.text == WHOLE_ROW_FUNCTION);
    Vec::from_iter(calls.filter_map(|(index, token)| {
        let alias_index = (index..outline.tokens.len()).find(|it| outline.is_at(it + 1, &["."]))?;
        (aliases.contains(&outline.get_name(alias_index)))
            .then(|| (token.get_end_offset(), outline.tokens[alias_index].text))
    }))
}

fn replace_view_text(
    script: &mut Script<'_>,
    view: &StoredObject,
    old_text: &str,
    new_text: &str,
) -> Result<(), SqlError> {
    let [old_text, new_text, name] = [old_text, new_text, &view.name].map(quote_string);
    script.edit_schema(
        view.namespace,
        &format!(
            "sql = replace(sql, {old_text}, {new_text}) WHERE type = 'view' AND name = {name}"
        ),
    )?;
    script.request_reload(view.namespace);
    Ok(())
}

/// Removes the column at `index` of `relation`, which is `object`, from the whole rows in `view`. Returns false, without
/// an edit, if the view has another use of it or may read a field by its position.
pub(super) fn try_remove_field(
    script: &mut Script<'_>,
    view: &StoredObject,
    object: &StoredObject,
    relation: &Relation,
    index: usize,
) -> Result<bool, SqlError> {
    let (mut remaining, mut edited) = (relation.clone(), view.clone());
    let column = remaining.columns.remove(index);
    for (offset, _) in list_whole_rows(view, object) {
        let mut cursor = Cursor::for_stored(&view.sql[offset..]);
        let mut arguments = cursor.take_optional_list(|it| it.take_until(&[",", ")"]))?;
        if arguments.len() != relation.columns.len() + 1 {
            return Ok(false);
        }
        let header = quote_string(&remaining.format_row_header());
        arguments.remove(index + 1);
        arguments[0] = &header;
        let old_text = &view.sql[offset..][..cursor.get_consumed_end()];
        edited.sql = (edited.sql).replace(old_text, &format!("({})", arguments.join(", ")));
    }
    let is_independent = !remaining.columns.is_empty()
        && !["pg_array_element(", "pg_record(", ROW_SOURCE_TABLE]
            .iter()
            .any(|it| view.sql.contains(it))
        && find_column_use(&edited, &object.name, &column.name) == ColumnUse::None;
    if is_independent {
        script.edit_definition(view.namespace, view.kind, &view.name, &edited.sql)?;
        script.request_reload(view.namespace);
    }
    Ok(is_independent)
}

fn update_trigger_condition(
    script: &mut Script<'_>,
    trigger: &StoredObject,
    relation: &Relation,
) -> Result<(), SqlError> {
    let Some(mut stub) = TriggerStub::parse_stored(trigger) else {
        return Ok(());
    };
    let Some(old_sql) = (stub.condition_sql.clone()).filter(|it| it.contains(WHOLE_ROW_FUNCTION))
    else {
        return Ok(());
    };
    let tokens = Vec::from_iter(Lexer::for_stored(&old_sql));
    for [function, _, _header, _, alias] in tokens.array_windows() {
        if function.text == WHOLE_ROW_FUNCTION {
            let (old_text, new_text) =
                replace_arguments(&old_sql[function.get_end_offset()..], alias.text, relation)?;
            let translation = stub.trigger.condition.as_mut().map(|(_, sql)| sql);
            for sql in stub.condition_sql.iter_mut().chain(translation) {
                *sql = sql.replace(old_text, &new_text);
            }
        }
    }
    drop_object(script, trigger)?;
    script.pending.set_dropped(trigger, false);
    script.add_statement(stub.render_creation(trigger.namespace, &trigger.table_name))
}

/// Returns the parenthesized arguments at the start of `sql`, and those for the columns that `relation` has now.
fn replace_arguments<'a>(
    sql: &'a str,
    alias: &str,
    relation: &Relation,
) -> Result<(&'a str, String), SqlError> {
    if relation.columns.len() > MAX_FIELD_COUNT {
        let feature = format!(
            "more than {MAX_FIELD_COUNT} columns in a relation whose whole row a view uses"
        );
        return Err(create_unsupported_error(
            &feature,
            "List the columns in the view.",
        ));
    }
    let mut cursor = Cursor::for_stored(sql);
    let old_arguments = cursor.take_optional_list(|it| it.take_until(&[",", ")"]))?;
    let mut arguments = vec![quote_string(&relation.format_row_header())];
    arguments.extend(old_arguments.into_iter().skip(1).map(str::to_owned));
    let added_columns = relation
        .columns
        .iter()
        .filter(|it| !it.is_hidden)
        .skip(arguments.len() - 1);
    arguments.extend(added_columns.map(|column| format!("{alias}.{}", quote_name(&column.name))));
    Ok((
        &sql[..cursor.get_consumed_end()],
        format!("({})", arguments.join(", ")),
    ))
}

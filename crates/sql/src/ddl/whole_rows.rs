//! Keeps the whole rows in a view or a trigger's condition, as in `to_json(t)`, up to date with the columns of their relation.

use tenure_protocol::SqlError;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::functions::WHOLE_ROW_FUNCTION;
use tenure_sql_core::lexer::{Lexer, Token};
use tenure_sql_core::quoting::{format_name, quote_name, quote_string, unquote_text};
use tenure_sql_core::token_stream::TokenCursor;

use super::dependencies::{find_column_use, list_dependents, list_own_triggers};
use super::outline::{ColumnUse, Outline};
use super::script::Script;
use super::trigger::replace_stub;
use crate::resolve::MAX_FIELD_COUNT;
use crate::routines::trigger::TriggerStub;
use crate::schema::{ObjectKind, Relation, StoredObject};

const FIELD_FUNCTION: &str = "pg_array_element";
/// The number of tokens in `(CASE WHEN (alias.key IS NOT NULL) THEN`.
const OPTIONAL_ROW_OFFSET: usize = 12;

/// `relation` is `object` after columns were renamed or appended.
pub(super) fn update_whole_rows(
    script: &mut Script<'_>,
    object: &StoredObject,
    relation: &Relation,
) -> Result<(), SqlError> {
    update_view_rows(script, object, relation, None)?;
    (list_own_triggers(script.schema, object)?.iter())
        .try_for_each(|it| update_trigger_condition(script, it, relation))
}

/// `relation` is `object` after columns were renamed or appended, or after the one at `dropped_index` was dropped.
pub(super) fn update_view_rows(
    script: &mut Script<'_>,
    object: &StoredObject,
    relation: &Relation,
    dropped_index: Option<usize>,
) -> Result<(), SqlError> {
    for view in
        (script.pending).update_views(list_dependents(script.schema, ObjectKind::View, object)?)
    {
        let mut sql = view.sql.clone();
        for (old_text, new_text) in list_replacements(&view, object, relation, dropped_index)? {
            if old_text == new_text {
                continue;
            }
            sql = sql.replace(old_text, &new_text);
            let [old_text, new_text, name] = [old_text, &new_text, &view.name].map(quote_string);
            script.edit_schema(view.namespace, &format!("sql = replace(sql, {old_text}, {new_text}) WHERE type = 'view' AND name = {name}"))?;
            script.request_reload(view.namespace);
        }
        script.pending.set_view_text(&view, sql);
    }
    Ok(())
}

/// Returns whether `view` reads the column at `index` of `relation`, which is `object`, only as a part of whole rows.
pub(super) fn reads_only_in_whole_rows(
    view: &StoredObject,
    object: &StoredObject,
    relation: &Relation,
    index: usize,
) -> Result<bool, SqlError> {
    let (mut remaining, mut edited) = (relation.clone(), view.clone());
    let column = remaining.columns.remove(index);
    for (old_text, new_text) in list_replacements(view, object, &remaining, Some(index))? {
        edited.sql = edited.sql.replace(old_text, &new_text);
    }
    let reads = list_field_reads(view, object)?;
    if remaining.columns.is_empty()
        || reads.iter().any(|it| it.index == index)
        || find_column_use(&edited, &object.name, &column.name) != ColumnUse::None
    {
        return Ok(false);
    } else if reads.iter().any(|it| it.index > index && !it.is_known) {
        let feature = format!(
            "dropping a column while {view} has its whole row and reads a later field of a computed row"
        );
        return Err(create_unsupported_error(&feature, "Drop the view first."));
    }
    Ok(true)
}

/// Returns `sql` without the header of each whole row, which names the types of all columns.
pub(super) fn remove_row_headers(sql: &str) -> String {
    let tokens = Vec::from_iter(Lexer::for_stored(sql));
    (tokens.array_windows())
        .filter(|[function, _, _]| function.text == WHOLE_ROW_FUNCTION)
        .fold(sql.to_owned(), |sql, [_, _, header]| {
            sql.replace(header.text, "''")
        })
}

/// The generated text selects a field of a row by its position.
struct FieldRead<'v> {
    /// The call, up to and including the position.
    text: &'v str,
    row_sql: &'v str,
    index: usize,
    /// Otherwise the row comes from a subquery or a function, and may be any.
    is_known: bool,
}

/// Returns the reads of a field of what may be a whole row of `object`.
fn list_field_reads<'v>(
    view: &'v StoredObject,
    object: &StoredObject,
) -> Result<Vec<FieldRead<'v>>, SqlError> {
    let (outline, mut reads) = (Outline::parse(view), Vec::new());
    let own_rows = list_whole_rows(&outline, object);
    if own_rows.is_empty() {
        return Ok(reads);
    }
    for (index, token) in outline.tokens.iter().enumerate() {
        if token.text != FIELD_FUNCTION {
            continue;
        }
        let mut cursor = TokenCursor::for_stored(&view.sql[token.get_end_offset()..]);
        cursor.expect("(")?;
        let row_sql = cursor.take_until(&[","])?;
        cursor.expect(",")?;
        let position = cursor.take_until(&[","])?.parse::<usize>().ok();
        let row_tokens = &outline.tokens[index + 2..][..Lexer::for_stored(row_sql).count()];
        // The whole row of an outer join is `(CASE WHEN (alias.key IS NOT NULL) THEN row END)`.
        let row_offset = match row_tokens {
            // Only a column of a subquery can hold a whole row.
            [_, dot, name] if dot.text == "." && !name.text.contains("column") => continue,
            [_, case, .., end, _] if case.text == "CASE" && end.text == "END" => {
                OPTIONAL_ROW_OFFSET
            }
            _ => 0,
        };
        let is_whole_row = (row_tokens.get(row_offset))
            .is_some_and(|it| it.text == WHOLE_ROW_FUNCTION)
            && row_tokens
                .iter()
                .filter(|it| it.text == WHOLE_ROW_FUNCTION)
                .count()
                == 1;
        // A row's fields follow its header.
        if let Some(position @ 1..) = position
            && (!is_whole_row || own_rows.iter().any(|it| it.0 == index + 2 + row_offset))
        {
            let start = token.get_end_offset() - token.text.len();
            reads.push(FieldRead {
                text: &view.sql[start..token.get_end_offset() + cursor.get_consumed_end() + 1],
                row_sql,
                index: position - 1,
                is_known: is_whole_row,
            });
        }
    }
    Ok(reads)
}

/// Returns the token index and the alias of each whole row of `object`.
fn list_whole_rows<'v>(outline: &Outline<'v>, object: &StoredObject) -> Vec<(usize, &'v str)> {
    let sources = outline.sources.iter().filter(|it| {
        outline.is_relation(it, &object.name)
            && it.namespace.is_none_or(|it| it == object.namespace)
    });
    // In a generated view, every table has an alias of its own.
    let aliases = Vec::from_iter(sources.filter_map(|it| Some(outline.get_name(it.alias_index?))));
    let find_alias = |index: usize| {
        let alias_index = (index..outline.tokens.len()).find(|it| outline.is_at(it + 1, &["."]))?;
        (aliases.contains(&outline.get_name(alias_index)))
            .then_some((index, outline.tokens[alias_index].text))
    };
    (0..outline.tokens.len())
        .filter(|index| outline.tokens[*index].text == WHOLE_ROW_FUNCTION)
        .filter_map(find_alias)
        .collect()
}

/// Returns the present and the new text of each whole row of `object` in `view`, and of each read of its fields. See [`update_view_rows`].
fn list_replacements<'v>(
    view: &'v StoredObject,
    object: &StoredObject,
    relation: &Relation,
    dropped_index: Option<usize>,
) -> Result<Vec<(&'v str, String)>, SqlError> {
    let (outline, mut replacements) = (Outline::parse(view), Vec::new());
    if let Some(dropped_index) = dropped_index {
        let mut reads = list_field_reads(view, object)?;
        // In this order, no replacement matches the result of an earlier one.
        reads.retain(|it| it.is_known && it.index > dropped_index);
        reads.sort_by_key(|it| (it.index, it.text));
        reads.dedup_by_key(|it| it.text);
        replacements.extend(reads.iter().map(|it| {
            (
                it.text,
                format!("{FIELD_FUNCTION}({}, {},", it.row_sql, it.index),
            )
        }));
    }
    for (index, alias) in list_whole_rows(&outline, object) {
        let sql = &view.sql[outline.tokens[index].get_end_offset()..];
        replacements.push(replace_arguments(sql, alias, relation, dropped_index)?);
    }
    Ok(replacements)
}

/// Returns the names in the literal `header`, which is the first argument of a row.
pub(super) fn parse_field_names(header: &Token<'_>) -> Option<Vec<String>> {
    let text = unquote_text(header.text);
    serde_json::from_str(&text[text.find('[')?..]).ok()
}

/// Replaces each of `old_names` in `(NEW).name` or `(OLD).name` by the name of that column in `relation`.
fn rename_row_fields(source: &str, old_names: &[String], relation: &Relation) -> String {
    let (tokens, mut text) = (Vec::from_iter(Lexer::new(source)), source.to_owned());
    for (index, [end, dot, field]) in tokens.array_windows().enumerate().rev() {
        // The field of a call's result, as in `(f(NEW)).name`, follows two parentheses.
        let mut earlier = tokens[..index]
            .iter()
            .rev()
            .skip_while(|it| it.is_any(&["*", "."]));
        if (end.text, dot.text) == (")", ".")
            && earlier.next().is_some_and(|it| {
                ["old", "new"].contains(&&*unquote_text(it.text).to_ascii_lowercase())
            })
            && earlier.next().is_some_and(|it| it.text == "(")
            && let Some(position) = old_names
                .iter()
                .position(|it| it.eq_ignore_ascii_case(&unquote_text(field.text)))
            && let Some(column) = relation
                .columns
                .iter()
                .filter(|it| !it.is_hidden)
                .nth(position)
            && let name = column.stored_name.as_ref().unwrap_or(&column.name)
            && *name != old_names[position]
        {
            text.replace_range(field.start..field.get_end_offset(), &format_name(name));
        }
    }
    text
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
    if let Some([_, _, header]) = tokens
        .array_windows()
        .find(|[it, _, _]| it.text == WHOLE_ROW_FUNCTION)
        && let Some((source, _)) = &mut stub.trigger.condition
    {
        *source = rename_row_fields(
            source,
            &parse_field_names(header).unwrap_or_default(),
            relation,
        );
    }
    for [function, _, _header, _, alias] in tokens.array_windows() {
        if function.text == WHOLE_ROW_FUNCTION {
            let (old_text, new_text) = replace_arguments(
                &old_sql[function.get_end_offset()..],
                alias.text,
                relation,
                None,
            )?;
            let translation = stub.trigger.condition.as_mut().map(|(_, sql)| sql);
            for sql in stub.condition_sql.iter_mut().chain(translation) {
                *sql = sql.replace(old_text, &new_text);
            }
        }
    }
    match stub.condition_sql == Some(old_sql) {
        true => Ok(()),
        false => replace_stub(script, trigger, &stub),
    }
}

/// Returns the parenthesized arguments at the start of `sql`, and those for the columns that `relation` has now.
fn replace_arguments<'a>(
    sql: &'a str,
    alias: &str,
    relation: &Relation,
    dropped_index: Option<usize>,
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
    let mut cursor = TokenCursor::for_stored(sql);
    let old_arguments = cursor.take_optional_list(|it| it.take_until(&[",", ")"]))?;
    let mut arguments = vec![quote_string(&relation.format_row_header())];
    let fields = old_arguments.into_iter().skip(1).enumerate();
    arguments.extend(
        fields
            .filter(|it| Some(it.0) != dropped_index)
            .map(|it| it.1.to_owned()),
    );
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

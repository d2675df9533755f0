//! Applies the renames of columns and routines to the source of a trigger's condition.

use std::collections::BTreeMap;

use tenure_protocol::SqlError;
use tenure_sql_core::functions::WHOLE_ROW_FUNCTION;
use tenure_sql_core::lexer::{Lexer, Token};
use tenure_sql_core::quoting::{quote_name, unquote_text};
use tenure_sql_core::routines::calls::iter_routine_ids;
use tenure_sql_core::token_stream::TokenCursor;

use super::edits::{Edit, SourceTokens, apply_edits};
use super::{BindingFailure, BoundSource, Form, qualify_routine};
use crate::routines::trigger::TriggerStub;
use crate::schema::{Relation, Schema, split_stored_name};

/// A whole row gains and loses columns, which the original translation of a condition does not always follow.
fn list_tokens_outside_rows(sql: &str) -> Option<Vec<Token<'_>>> {
    let (mut cursor, mut tokens) = (TokenCursor::for_stored(sql), Vec::new());
    while let Some(token) = cursor.advance() {
        if token.text == WHOLE_ROW_FUNCTION && cursor.accept("(") {
            cursor.take_until(&[")"]).ok()?;
        }
        tokens.push(token);
    }
    Some(tokens)
}

/// Returns the client's text of the condition, with the names that SQLite has since given its columns.
pub(crate) fn find_current_condition(stub: &TriggerStub) -> Option<String> {
    let (source, original_sql) = stub.trigger.condition.as_ref()?;
    let token_pairs = (list_tokens_outside_rows(original_sql)?.into_iter())
        .zip(list_tokens_outside_rows(stub.condition_sql.as_ref()?)?);
    let renames = Vec::from_iter(
        token_pairs
            .map(|(old, new)| (unquote_text(old.text), unquote_text(new.text)))
            .filter(|(old, new)| old != new),
    );
    let mut text = source.clone();
    for [row, dot, name] in Vec::from_iter(Lexer::new(source)).array_windows().rev() {
        if dot.text == "."
            && ["old", "new"].contains(&&*unquote_text(row.text).to_ascii_lowercase())
            && let Some((_, new_name)) =
                (renames.iter()).find(|it| it.0.eq_ignore_ascii_case(&unquote_text(name.text)))
        {
            text.replace_range(name.start..name.get_end_offset(), &quote_name(new_name));
        }
    }
    Some(text)
}

impl<'a> BoundSource<'a> {
    /// `source` is the result of [`find_current_condition`] for a trigger on `table`, and `sql` its stored translation.
    /// An earlier release has not applied the rename of a routine to it.
    pub fn for_condition(
        source: &str,
        sql: &str,
        table: &'a Relation,
        schema: Schema<'a>,
    ) -> Result<Result<Self, BindingFailure>, SqlError> {
        let (form, own_schema) = (Form::Condition(table), split_stored_name(&table.name).0);
        let bind = |source: &str| {
            Ok::<_, SqlError>(
                Self::new(form, source, sql, own_schema, schema)?.and_then(|it| {
                    match list_distinct_routines(&it.resolution.sql) == list_distinct_routines(sql)
                    {
                        true => Ok(it),
                        false => Err(BindingFailure::Outdated),
                    }
                }),
            )
        };
        let result = bind(source)?;
        if result.is_err() {
            for oid in list_distinct_routines(sql) {
                for candidate in
                    list_renamed_calls(source, &qualify_routine(&*schema.get_routine(oid)?))
                {
                    if let Ok(bound) = bind(&candidate)? {
                        return Ok(Ok(bound));
                    }
                }
            }
        }
        Ok(result)
    }
}

/// Returns the OIDs in the order of their first calls.
fn list_distinct_routines(sql: &str) -> Vec<u32> {
    let mut oids = Vec::new();
    for oid in iter_routine_ids(sql) {
        oids.extend((!oids.contains(&oid)).then_some(oid));
    }
    oids
}

/// Returns a text for each name that `source` calls, in which those calls have `qualified_name`.
fn list_renamed_calls(source: &str, qualified_name: &str) -> Vec<String> {
    let (source_tokens, mut edits_by_name) =
        (SourceTokens::new(source), BTreeMap::<_, Vec<_>>::new());
    for (index, token) in source_tokens.tokens.iter().enumerate() {
        if token.is_name() && source_tokens.is_at(index + 1, &["("]) {
            let is_qualified = index >= 2 && source_tokens.is_at(index - 1, &["."]);
            let start = source_tokens.tokens[index - 2 * usize::from(is_qualified)].start;
            let edit =
                Edit::replace_range(start..token.get_end_offset(), qualified_name.to_owned());
            (edits_by_name
                .entry(unquote_text(token.text).to_ascii_lowercase())
                .or_default())
            .push(edit);
        }
    }
    Vec::from_iter(
        edits_by_name
            .values()
            .map(|edits| apply_edits(source, edits)),
    )
}

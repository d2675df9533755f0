//! Finds the views and triggers whose stored text an earlier build generated incorrectly.
//!
//! That text cannot be replaced: a trigger of that build has no source, and a view's source can have
//! another meaning by now. So a statement that uses one is refused.

use std::collections::HashSet;

use tenure_protocol::SqlError;

use super::definition::{TriggerDefinition, ViewDefinition};
use super::{ObjectKind, Schema};
use crate::cursor::Cursor;
use crate::errors::create_unsupported_error;
use crate::lexer::{Kind, Lexer, Token};

impl Schema<'_> {
    /// Fails if `name`, which a statement uses as a view or trigger, is outdated.
    pub fn check_stored_query(&self, name: &str) -> Result<(), SqlError> {
        let names = match self.cache.outdated_names.get() {
            Some(names) => names,
            None => {
                // Another request may load them while this one is suspended.
                let names = self.list_outdated_names()?;
                self.cache.outdated_names.get_or_init(|| names)
            }
        };
        match names.contains(name) {
            false => Ok(()),
            true => Err(create_unsupported_error(
                &format!("using \"{name}\", which an earlier version translated incorrectly,"),
                "Drop that view or trigger, and create it again.",
            )),
        }
    }

    fn list_outdated_names(&self) -> Result<HashSet<String>, SqlError> {
        let mut names = HashSet::new();
        for object in self.list_objects("type IN ('view', 'trigger')", &[])? {
            let is_outdated = match object.kind {
                ObjectKind::View => is_outdated_view(&object.sql),
                _ => self.is_outdated_trigger(&object.sql)?,
            };
            names.extend(is_outdated.then_some(object.name));
        }
        Ok(names)
    }

    fn is_outdated_trigger(&self, sql: &str) -> Result<bool, SqlError> {
        if !sql.starts_with("CREATE TRIGGER \"")
            || !sql.contains(" BEGIN\n  ")
            || TriggerDefinition::parse_stored(sql).is_some()
        {
            return Ok(false);
        }
        let mut cursor = Cursor::for_stored(sql);
        while cursor.advance().is_some() {
            if cursor.accept("INSERT INTO")
                && let Ok(name) = cursor.take_name()
                && let Some(table) = self.find_sqlite_relation(&name)?
                && let Some(id) =
                    (table.columns.iter()).find(|it| it.is_rowid && !it.is_generated_from_null)
                && is_mixed_upsert(cursor.clone(), &id.name) == Some(true)
            {
                return Ok(true);
            }
        }
        Ok(has_outdated_text(sql))
    }
}

fn is_outdated_view(sql: &str) -> bool {
    ViewDefinition::parse_stored(sql).is_ok_and(|view| {
        view.column_types.is_some()
            && view.revision == 0
            && (has_outdated_text(&view.query.sql)
                || view.query.source.is_some_and(|it| has_corrected_form(&it)))
    })
}

/// Returns whether generated text has `DISTINCT` in a recursive term, or a subquery as a list's only element.
fn has_outdated_text(sql: &str) -> bool {
    let mut cursor = Cursor::for_stored(sql);
    while let Some(token) = cursor.advance() {
        let mut lookahead = cursor.clone();
        let is_outdated = match lookahead.accept_any(&["IN ( ( SELECT", "IN ( ( WITH"]) {
            true => lookahead.take_until(&[")"]).is_ok() && lookahead.accept(") )"),
            false => {
                token.text.starts_with("\"tenure_")
                    && lookahead.accept("AS (")
                    && (lookahead.take_until(&[")"]).ok())
                        .and_then(|query| query.split_once(" UNION ALL SELECT DISTINCT "))
                        .is_some_and(|(_, term)| term.contains(token.text))
            }
        };
        if is_outdated {
            return true;
        }
    }
    false
}

/// Returns whether a client's text may have a form that leaves no trace in the generated one.
fn has_corrected_form(source: &str) -> bool {
    let tokens = Vec::from_iter(Lexer::new(source));
    let has_word = |word| tokens.iter().any(|token| token.matches_text(word));
    let is_corrected = |[first, second]: &[Token<'_>; 2]| {
        first.is_any(&["::", "AS"]) && second.matches_text("nchar")
            || first.kind == Kind::Word && !first.matches_text("AS") && second.matches_text("ARRAY")
            || second.kind == Kind::EscapeString && second.text.replace("\\\\", "").contains("\\v")
            || second.kind == Kind::QuotedName && second.text.starts_with("[-")
            || first.is_any(&["char", "character"]) && second.is_string()
            || first.text == "\"time\"" && second.text == "("
    };
    let is_lone_coalesce =
        |[name, _, _, end]: &[Token<'_>; 4]| name.matches_text("coalesce") && end.text == ")";
    tokens.array_windows().any(is_corrected)
        || tokens.array_windows().any(is_lone_coalesce)
        || has_word("json_object") && has_word("[]")
}

/// Returns whether an upsert, of which `cursor` is at the column list, has a generated id before an explicit one.
fn is_mixed_upsert(mut cursor: Cursor<'_>, id_name: &str) -> Option<bool> {
    let names = cursor.take_optional_list(Cursor::take_name).ok()?;
    let position = names.iter().position(|name| name == id_name)?;
    let has_upsert = cursor
        .clone()
        .take_until(&[";"])
        .ok()?
        .contains(" ON CONFLICT");
    if cursor.accept("WITH tenure_rows") {
        cursor.take_until(&["AS"]).ok()?;
        cursor.accept("AS MATERIALIZED (");
    }
    cursor.expect("VALUES").ok()?;
    let rows =
        cursor.take_list(|cursor| cursor.take_optional_list(|it| it.take_until(&[",", ")"])));
    let mut are_generated = rows
        .ok()?
        .into_iter()
        .map(|row| row.get(position) == Some(&"NULL"));
    Some(has_upsert && are_generated.any(|it| it) && are_generated.any(|it| !it))
}

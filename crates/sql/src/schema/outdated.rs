//! Finds the views and triggers whose stored text an earlier build generated incorrectly.
//!
//! That text cannot be replaced: a trigger of that build has no source, and a view's source can have
//! another meaning by now. So a statement that uses one is refused, unless a [`Migration`] corrects it.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeSet, HashMap, HashSet};

use tenure_protocol::SqlError;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::functions::Forms;
use tenure_sql_core::lexer::{Kind, Lexer, Token};
use tenure_sql_core::quoting::{quote_name, unquote_text};
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::types::Type;

use super::definition::{Expression, TriggerDefinition, ViewDefinition};
use super::{
    Column, Generation, Migration, Namespace, ObjectKind, Relation, RelationKind, Schema,
    StoredObject,
};
use crate::ddl::{
    check_view_source, is_mistranslated, lacks_ascii_rules, list_counterless_sequences,
};
use crate::routines::trigger::get_trigger_name;

#[derive(Default)]
pub(super) struct OutdatedCache {
    /// The triggers and views, by name.
    candidates: OnceCell<HashMap<String, Vec<StoredObject>>>,
    valid_names: RefCell<HashSet<String>>,
    valid_tables: RefCell<HashSet<String>>,
    has_checked_sequences: Cell<bool>,
}

impl Schema<'_> {
    /// Fails if `name`, which a statement uses as a view or trigger, is outdated.
    pub fn check_stored_query(&self, name: &str) -> Result<(), SqlError> {
        self.check_temp_view(name)?;
        let cache = &self.cache.outdated;
        let candidates = match cache.candidates.get() {
            Some(candidates) => candidates,
            None => {
                // Another request may load them while this one is suspended.
                let candidates = self.list_outdated_candidates()?;
                cache.candidates.get_or_init(|| candidates)
            }
        };
        let Some(objects) = candidates
            .get(name)
            .filter(|_| !cache.valid_names.borrow().contains(name))
        else {
            return Ok(());
        };
        for object in objects {
            let is_outdated = if object.kind == ObjectKind::Trigger {
                self.check_trigger_targets(&object.sql)?;
                // No build that could execute a function generated such text.
                object.is_generated_trigger()
                    && get_trigger_name(name) == name
                    && TriggerDefinition::parse_stored(&object.sql).is_none()
                    && (self.is_outdated_trigger(object)? || self.compares_other_forms(object)?)
            } else {
                ViewDefinition::parse_stored(&object.sql)
                    .is_ok_and(|view| view.column_types.is_some() && view.revision == 0)
                    && (is_outdated_view(&object.sql) || self.compares_other_forms(object)?)
            };
            if is_outdated || self.has_false_assumption(object)? || is_mistranslated(*self, object)?
            {
                let name = get_trigger_name(name);
                return Err(create_unsupported_error(
                    &format!("using \"{name}\", which an earlier version translated incorrectly,"),
                    "Drop that view or trigger, and create it again.",
                ));
            } else if lacks_ascii_rules(*self, object)? {
                self.source
                    .request_migration(Migration::AsciiRules(name.to_owned()))?;
            }
            check_view_source(*self, object)?;
        }
        cache.valid_names.borrow_mut().insert(name.to_owned());
        Ok(())
    }

    /// Precedes a statement that may name a sequence when it runs.
    pub fn request_sequence_migrations(&self) -> Result<(), SqlError> {
        let has_checked_sequences = &self.cache.outdated.has_checked_sequences;
        if !has_checked_sequences.get() {
            (list_counterless_sequences(*self)?.into_iter())
                .try_for_each(|name| self.source.request_migration(Migration::Sequence(name)))?;
            has_checked_sequences.set(true);
        }
        Ok(())
    }

    /// Fails if a check, generated column or unique index of `table` compares other forms without converting them,
    /// or if another session has outdated a default.
    pub(crate) fn check_table_expressions(&self, table: &Relation) -> Result<(), SqlError> {
        self.check_temp_defaults(table)?;
        self.request_table_migration(table)?;
        for column in &table.columns {
            let Some(origin) = &column.origin else {
                continue;
            };
            let name = quote_name(&column.name);
            // Only an operator has a space beside its operand and no comma. Tenure's functions read every form.
            let is_operand = |sql: &str, offset: usize| {
                let (before, after) = (&sql[..offset], &sql[offset + name.len()..]);
                let is_null_test =
                    after.starts_with(" IS NULL)") || after.starts_with(" IS NOT NULL)");
                !is_null_test
                    && (after.starts_with(' ') || before.ends_with(' ') && !before.ends_with(", "))
            };
            let is_compared = table.translated_expressions.iter().any(|sql| {
                column.data_type == Type::Bool && *sql == name
                    || !sql.contains(&format!("typeof({name})"))
                        && sql
                            .match_indices(&name)
                            .any(|(offset, _)| is_operand(sql, offset))
            });
            if is_compared && self.find_forms(origin)? != Forms::Stored {
                return Err(create_unsupported_error(
                    &format!(
                        "writing to a table whose constraint on {name} an earlier version translated incorrectly"
                    ),
                    "Drop each check, generated column and unique index that compares the column, and create it again.",
                ));
            }
        }
        Ok(())
    }

    /// Precedes a write to `table`.
    fn request_table_migration(&self, table: &Relation) -> Result<(), SqlError> {
        let valid_tables = &self.cache.outdated.valid_tables;
        if table.namespace == Namespace::Temp
            || !table.has_case_call
            || valid_tables.borrow().contains(&table.name)
        {
            return Ok(());
        }
        let condition = "type = 'table' AND name = ?1";
        for object in self.list_objects_in(Namespace::Main, condition, &[&table.name])? {
            if lacks_ascii_rules(*self, &object)? {
                (self.source).request_migration(Migration::AsciiRules(object.name))?;
            }
        }
        valid_tables.borrow_mut().insert(table.name.clone());
        Ok(())
    }

    fn check_trigger_targets(&self, sql: &str) -> Result<(), SqlError> {
        for [first, second] in Vec::from_iter(Lexer::for_stored(sql)).array_windows() {
            let name = if first.matches_text("INTO") {
                second
            } else if second.matches_text("SET") {
                first
            } else {
                continue;
            };
            // Loading a view could fail on its missing table.
            if self.is_legacy_table(&unquote_text(name.text))?
                && let Some(table) = self.find_sqlite_relation(&unquote_text(name.text))?
            {
                self.check_table_expressions(&table)?;
            }
        }
        Ok(())
    }

    fn list_outdated_candidates(&self) -> Result<HashMap<String, Vec<StoredObject>>, SqlError> {
        let mut candidates = HashMap::<_, Vec<_>>::new();
        for object in self.list_objects("type IN ('view', 'trigger')", &[])? {
            candidates
                .entry(object.name.clone())
                .or_default()
                .push(object);
        }
        Ok(candidates)
    }

    /// Returns whether `object` may compare a legacy column that has other forms, without converting it.
    fn compares_other_forms(&self, object: &StoredObject) -> Result<bool, SqlError> {
        if !self.has_legacy_relation()? {
            return Ok(false);
        }
        let tokens = Vec::from_iter(Lexer::for_stored(&object.sql));
        let may_compare_outputs = tokens.array_windows().any(|[first, second]| {
            first.is_any(&["DISTINCT", "INTERSECT", "EXCEPT", "min", "max", "nullif"])
                || first.matches_text("BY") && object.kind == ObjectKind::Trigger
                || first.matches_text("UNION") && !second.matches_text("ALL")
                || first.text == "(" && second.is_any(&["SELECT", "VALUES"])
        });
        // Every generated operator has parentheses, so a reference outside them, or directly in a row, is a copy.
        let (mut names, mut are_rows) = (BTreeSet::new(), Vec::new());
        let (mut is_in_values, mut is_in_keys, mut output_number) = (false, false, 0);
        let key_tokens = tokens.iter().skip_while(|it| it.text != "BY");
        let key_numbers =
            BTreeSet::from_iter(key_tokens.filter_map(|it| it.text.parse::<usize>().ok()));
        for [previous, token] in tokens.array_windows() {
            match token.text {
                "VALUES" => is_in_values = true,
                ";" | "ON" => is_in_values = false,
                "BY" => is_in_keys = true,
                "SELECT" => output_number = 1,
                "," if are_rows.is_empty() => output_number += 1,
                // A cast reads every form.
                "(" => are_rows.push(
                    is_in_values && are_rows.is_empty()
                        || previous.is_any(&["pg_cast", "pg_cast_local"]),
                ),
                ")" => drop(are_rows.pop()),
                _ if previous.text == "."
                    && (may_compare_outputs
                        || is_in_keys
                        || key_numbers.contains(&output_number)
                        || are_rows.last() == Some(&false)) =>
                {
                    let rest = &object.sql[token.get_end_offset()..];
                    if !rest.starts_with(" IS NULL)") && !rest.starts_with(" IS NOT NULL)") {
                        names.insert(unquote_text(token.text));
                    }
                }
                _ => {}
            }
        }
        // A condition needs no operator.
        for [keyword, _, dot, name] in tokens.array_windows() {
            let is_null_test = object.sql[name.get_end_offset()..].starts_with(" IS ");
            if keyword.is_any(&["WHERE", "ON", "HAVING", "CASE", "WHEN", "AND"])
                && dot.text == "."
                && !is_null_test
            {
                names.insert(unquote_text(name.text));
            }
        }
        for name in names {
            if self.may_read_other_forms(object, &name)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_outdated_trigger(&self, trigger: &StoredObject) -> Result<bool, SqlError> {
        let sql = &trigger.sql;
        let mut cursor = TokenCursor::for_stored(sql);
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
        Ok(has_outdated_text(sql) || self.omits_added_column(trigger)?)
    }

    /// Returns whether the relation `name` may have been copied or replaced after `trigger` was created. A copy moves a
    /// table to the end of `sqlite_schema`, directly before its own triggers, and leaves a gap in the rowids before it.
    fn may_be_newer(&self, name: &str, trigger: &StoredObject) -> Result<bool, SqlError> {
        const QUERY: &str = "SELECT 1 FROM main.sqlite_schema g, main.sqlite_schema r \
            WHERE g.type = 'trigger' AND g.name = ?2 AND r.type <> 'trigger' AND r.name = ?1 AND g.rowid > r.rowid \
            AND (g.tbl_name <> (SELECT tbl_name FROM main.sqlite_schema WHERE type = 'table' AND rowid < g.rowid ORDER BY rowid DESC) COLLATE NOCASE \
            OR r.rowid = (SELECT count(*) FROM main.sqlite_schema WHERE rowid <= r.rowid))";
        Ok(self.query_rows(QUERY, &[name, &trigger.name])?.is_empty())
    }

    /// Returns whether an `INSERT ... SELECT` in the trigger `sql` copies the leading columns of one table to those
    /// of another, and the next column of both has the same name, or both have gained equally many further columns.
    /// It may have been a `*` that preceded those.
    fn omits_added_column(&self, trigger: &StoredObject) -> Result<bool, SqlError> {
        let sql = &trigger.sql;
        let mut cursor = TokenCursor::for_stored(sql);
        while cursor.advance().is_some() {
            if cursor.accept("INTO")
                && let Ok(name) = cursor.take_name()
                && let Ok(names) = cursor.take_optional_list(TokenCursor::take_name)
                && let Some(target) = self.find_sqlite_relation(&name)?
                && let mut columns = target
                    .columns
                    .iter()
                    .filter(|it| it.generation != Generation::Computed)
                && names
                    .iter()
                    .all(|name| columns.next().is_some_and(|it| it.name == *name))
                && let Some(omitted) = columns.next()
                && let Ok(query) = cursor.take_until(&[";"])
            {
                let tokens = Vec::from_iter(Lexer::for_stored(sql));
                let omitted = Vec::from_iter([omitted].into_iter().chain(columns));
                for [_, name] in tokens.array_windows().filter(|[keyword, name]| {
                    keyword.is_any(&["ON", "FROM", "JOIN"]) && name.kind == Kind::QuotedName
                }) {
                    if let Some(source) = self
                        .find_sqlite_relation(&unquote_text(name.text))?
                        .filter(|it| it.name != target.name)
                        && let may_be_copy = self.may_be_newer(&source.name, trigger)?
                        && (0..source.columns.len()).any(|index| {
                            may_have_outdated_star(query, &source, index, &omitted, may_be_copy)
                        })
                    {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }
}

/// Returns whether `query` may have a `*` from when `source` had `index` columns and the target lacked `omitted`.
fn may_have_outdated_star(
    query: &str,
    source: &Relation,
    index: usize,
    omitted: &[&Column],
    may_be_copy: bool,
) -> bool {
    let (next, remaining) = (&source.columns[index], &source.columns[index..]);
    // `CREATE OR REPLACE VIEW` marks no column as added.
    let is_view = matches!(source.kind, RelationKind::View { .. });
    let has_same_name = next.matches_name(&omitted[0].name)
        && (next.is_added || may_be_copy || is_view && omitted[0].is_added);
    // Copying a table removes the marks. An explicit list commonly omits a column whose default reads the clock.
    let is_counterpart = |(column, target): (&Column, &&Column)| {
        column.data_type == target.data_type
            && column.default_sql == target.default_sql
            && !target.is_rowid
            && !target.default_sql.clone().is_some_and(|sql| {
                sql.to_ascii_lowercase().contains("current_")
                    || Expression { sql, source: None }.is_volatile()
            })
    };
    let is_added_to_both = remaining.len() == omitted.len()
        && (next.is_added && omitted[0].is_added
            || remaining.iter().zip(omitted).all(is_counterpart));
    (has_same_name || is_added_to_both && !may_have_star(query, &source.columns[..=index]))
        && may_have_star(query, &source.columns[..index])
}

/// Returns whether a select list in the generated text `sql` has an output for each of `columns`, as the expansion of `*` does.
pub(crate) fn may_have_star(sql: &str, columns: &[Column]) -> bool {
    let mut cursor = TokenCursor::for_stored(sql);
    while let Some(token) = cursor.advance() {
        if token.text == "EXISTS" {
            cursor.accept("( SELECT");
        } else if token.text == "SELECT" && !columns.is_empty() {
            let outputs = cursor
                .clone()
                .take_list(|it| it.take_until(&[",", "FROM", "WHERE", "UNION", ")", ";"]))
                .unwrap_or_default();
            let references = Vec::from_iter(
                columns
                    .iter()
                    .map(|it| format!(".{}", quote_name(&it.name))),
            );
            let find_only_reference = |output: &&str| {
                let mut matches = references.iter().filter(|it| output.contains(*it));
                matches.next().filter(|_| matches.next().is_none())
            };
            if HashSet::<_>::from_iter(outputs.iter().filter_map(find_only_reference)).len()
                == columns.len()
            {
                return true;
            }
        }
    }
    false
}

fn is_outdated_view(sql: &str) -> bool {
    ViewDefinition::parse_stored(sql).is_ok_and(|view| {
        has_outdated_text(&view.query.sql)
            || view.query.source.is_some_and(|it| has_corrected_form(&it))
    })
}

/// Returns whether generated text has `DISTINCT` in a recursive term, or a subquery as a list's only element.
fn has_outdated_text(sql: &str) -> bool {
    let mut cursor = TokenCursor::for_stored(sql);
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
fn is_mixed_upsert(mut cursor: TokenCursor<'_>, id_name: &str) -> Option<bool> {
    let names = cursor.take_optional_list(TokenCursor::take_name).ok()?;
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

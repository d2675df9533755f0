//! A legacy definition has only SQLite's text, which a restore reads as PostgreSQL's.

use std::collections::{HashMap, HashSet};

use tenure_protocol::SqlError;
use tenure_sql_core::lexer::{Lexer, Token};
use tenure_sql_core::quoting::{format_name, unquote_text};
use tenure_sql_core::search_path::{PUBLIC_SCHEMA, SearchPath};
use tenure_sql_core::token_stream::TokenCursor;

use super::time_literals::add_utc_offsets;
use crate::bound_source::dumps::find_operand_end;
use crate::bound_source::edits::{Edit, SourceTokens, apply_edits};
use crate::bound_source::{Form, resolve_plainly, resolve_source};
use crate::resolve::{NameLog, NameUse, RoutineScope};
use crate::schema::{Column, Schema};

/// Returns a text that means in PostgreSQL what `sql` does in SQLite, if it finds one. Outside a dump, it adapts only
/// names and times, since schema tools compare the text with their own.
pub(crate) fn adapt_legacy_text(
    form: Form<'_>,
    sql: &str,
    schema: Schema<'_>,
) -> Result<Option<String>, SqlError> {
    let is_dump = (schema.search_path.iter_schemas()).all(|it| it != PUBLIC_SCHEMA);
    let mut text = sql.to_owned();
    if is_dump {
        let source = SourceTokens::new(sql);
        if has_ambiguous_compound(&source) {
            return Ok(None);
        }
        let edits = (0..source.tokens.len()).flat_map(|it| list_syntax_edits(&source, it));
        text = apply_edits(sql, &Vec::from_iter(edits));
    }
    let path = SearchPath::default();
    let (default_schema, mut log) = (schema.with_search_path(&path), NameLog::new(&text));
    log.keeps_key_positions = is_dump;
    if (is_dump || matches!(form, Form::Query(_)))
        && let Ok(resolution) =
            resolve_source(form, &text, default_schema, RoutineScope::SearchPath, log)?
    {
        let log = &resolution.log;
        if is_dump && (log.has_other_legacy_meaning || log.uses.iter().any(joins_other_spellings)) {
            return Ok(None);
        }
        let source = SourceTokens::new(&text);
        // The columns of `*` have another order after such a join.
        let expands_stars = is_dump && log.uses.iter().any(|it| matches!(it, NameUse::Join { .. }));
        let edits = log.uses.iter().flat_map(|it| match it {
            NameUse::Star { range, .. } if expands_stars && text[range.clone()] == *"*" => {
                Vec::from_iter(source.expand_columns(it))
            }
            _ => list_name_edits(&source, it),
        });
        let key_edits = list_key_edits(&source, &resolution.columns);
        text = apply_edits(&text, &Vec::from_iter(key_edits.into_iter().chain(edits)));
        // A new spelling can miss an alias, and then denote something outside its subquery.
        if is_dump
            && resolve_plainly(form, &text, default_schema)?
                .is_none_or(|it| !it.sql.eq_ignore_ascii_case(&resolution.sql))
        {
            return Ok(None);
        }
    }
    add_utc_offsets(form, &text, schema)
}

/// An alias matches in any letter case only in SQLite. Puts each name of `query` in lower case that can meet another
/// spelling of itself, which can rename the result columns. Returns `None` if there is no such name.
pub(crate) fn fold_ambiguous_names(query: &str) -> Option<String> {
    let names = Vec::from_iter(
        Lexer::new(query)
            .filter(Token::is_name)
            .filter_map(|token| {
                Some((
                    token,
                    TokenCursor::new(token.text).take_identifier().ok()?.text,
                ))
            }),
    );
    let mut spellings = HashMap::<_, HashSet<_>>::new();
    for (_, name) in &names {
        (spellings.entry(name.to_ascii_lowercase()).or_default()).insert(name);
    }
    let has_natural_join = names.iter().any(|(it, _)| it.matches_text("NATURAL"));
    let edits = Vec::from_iter(names.iter().filter_map(|(token, name)| {
        let folded = name.to_ascii_lowercase();
        (folded != *name && (has_natural_join || spellings[&folded].len() > 1))
            .then(|| Edit::replace_range(token.start..token.get_end_offset(), format_name(&folded)))
    }));
    (!edits.is_empty()).then(|| apply_edits(query, &edits))
}

/// Returns whether `name_use` is a join by a name that has another letter case on each side.
fn joins_other_spellings(name_use: &NameUse) -> bool {
    matches!(name_use, NameUse::Join { pairs, .. } if pairs.iter().any(|[left, right]| left.name != right.name))
}

/// `INTERSECT` binds more tightly than the other set operations only in PostgreSQL.
fn has_ambiguous_compound(source: &SourceTokens<'_>) -> bool {
    let mut have_operations = vec![false];
    source.tokens.iter().any(|token| {
        match (token.text, have_operations.last_mut()) {
            ("(", _) => have_operations.push(false),
            (")", _) => _ = have_operations.pop(),
            (_, Some(has_operation)) if token.is_any(&["UNION", "EXCEPT"]) => *has_operation = true,
            (_, has_operation) => {
                return token.matches_text("INTERSECT") && has_operation.is_some_and(|it| *it);
            }
        }
        false
    })
}

/// Returns the edits that give SQLite's meaning to the syntax that starts at the token at `index`.
fn list_syntax_edits(source: &SourceTokens<'_>, index: usize) -> Vec<Edit> {
    let [token, next, ..] = &source.tokens[index..] else {
        return Vec::new();
    };
    let replace_tokens = |first: usize, end: usize, text: &str| {
        Edit::replace_range(
            source.tokens[first].start..source.get_offset_before(end),
            text.to_owned(),
        )
    };
    let append_text =
        |end: usize, text: &str| Edit::insert_text(source.get_offset_before(end), text.to_owned());
    let is_call = next.text == "(";
    match &*token.text.to_ascii_uppercase() {
        // SQLite's ignores the case of ASCII letters, and has no default escape character.
        "LIKE" => {
            let end = find_operand_end(source, index + 1);
            let is_literal = next.is_string() && end == index + 2;
            let has_escape =
                source.is_at(end, &["ESCAPE"]) || is_literal && !next.text.contains('\\');
            let escape = if has_escape { "" } else { " ESCAPE ''" };
            vec![
                replace_tokens(index, index + 1, "ILIKE"),
                Edit::insert_text(next.start, "(".to_owned()),
                append_text(end, &format!(") COLLATE \"C\"{escape}")),
            ]
        }
        "LOWER" | "UPPER" if is_call => vec![
            replace_tokens(index + 1, index + 2, "(("),
            append_text(source.find_end(index + 2, &[]), ") COLLATE \"C\""),
        ],
        "ORDER" if next.matches_text("BY") => {
            let (mut end, mut edits) = (index + 1, Vec::new());
            while end == index + 1 || source.is_at(end, &[","]) {
                end = source.find_end(end + 1, &["NULLS", "ROWS", "RANGE", "GROUPS"]);
                match source.is_at(end, &["NULLS"]) {
                    true => end += 2,
                    false if source.is_at(end - 1, &["DESC"]) => {
                        edits.push(append_text(end, " NULLS LAST"))
                    }
                    false => edits.push(append_text(end, " NULLS FIRST")),
                }
            }
            edits
        }
        "AS" if next.matches_text("real") && source.is_at(index + 2, &[")"]) => {
            vec![replace_tokens(index + 1, index + 2, "double precision")]
        }
        // PostgreSQL would read the clock only once.
        "DATE"
            if is_call
                && source.is_at(index + 2, &["'now'"])
                && source.is_at(index + 3, &[")"]) =>
        {
            vec![replace_tokens(index, index + 4, "CURRENT_DATE")]
        }
        "->" | "->>"
            if let Some(key) = next.text.strip_prefix("'$.")
                && !key.contains(['.', '[', '"', '$']) =>
        {
            vec![replace_tokens(index + 1, index + 2, &format!("'{key}"))]
        }
        _ => Vec::new(),
    }
}

/// SQLite's names match in any letter case. Returns `None` unless the token at `index` is `name` only for that reason.
fn spell_name(source: &SourceTokens<'_>, index: usize, name: &str) -> Option<Edit> {
    let token = source.tokens.get(index)?;
    let is_misspelled = token.is_name()
        && unquote_text(token.text).eq_ignore_ascii_case(name)
        && TokenCursor::new(token.text)
            .take_identifier()
            .is_ok_and(|it| it.text != name);
    is_misspelled
        .then(|| Edit::replace_range(token.start..token.get_end_offset(), format_name(name)))
}

/// Spells the keys of the outermost `ORDER BY` that are only the name of one of the result `columns`. Anywhere else,
/// such a name denotes an input column first.
fn list_key_edits(source: &SourceTokens<'_>, columns: &[Column]) -> Vec<Edit> {
    const KEY_TERMINATORS: [&str; 5] = [",", "ASC", "DESC", "NULLS", "LIMIT"];
    let (mut edits, mut depth, mut is_in_keys) = (Vec::new(), 0, false);
    for (index, token) in source.tokens.iter().enumerate() {
        depth += i32::from(token.text == "(") - i32::from(token.text == ")");
        if depth != 0 {
            continue;
        } else if token.is_any(&["ORDER", "LIMIT"]) {
            is_in_keys = token.matches_text("ORDER");
        } else if is_in_keys
            && token.is_any(&["BY", ","])
            && source
                .tokens
                .get(index + 2)
                .is_none_or(|it| it.is_any(&KEY_TERMINATORS))
        {
            edits.extend(
                columns
                    .iter()
                    .find_map(|it| spell_name(source, index + 1, &it.name)),
            );
        }
    }
    edits
}

fn list_name_edits(source: &SourceTokens<'_>, name_use: &NameUse) -> Vec<Edit> {
    let spell_name = |index: usize, name: &str| spell_name(source, index, name);
    let find_last_index = |end: usize| source.find_index(end).saturating_sub(1);
    match name_use {
        NameUse::Relation {
            range,
            relation,
            has_alias,
            ..
        } => {
            let qualifiers =
                (0..source.tokens.len()).filter(|it| !has_alias && source.is_at(it + 1, &["."]));
            let (indexes, name) = (
                qualifiers.chain([find_last_index(range.end)]),
                relation.get_own_name(),
            );
            indexes.filter_map(|it| spell_name(it, &name)).collect()
        }
        NameUse::Column { range, column, .. } => {
            Vec::from_iter(spell_name(find_last_index(range.end), &column.name))
        }
        NameUse::Join {
            right_offset,
            is_natural: false,
            pairs,
            ..
        } => {
            let start = (source.find_index(*right_offset)..source.tokens.len())
                .find(|it| source.is_at(*it, &["USING"]));
            let indexes = start.into_iter().flat_map(|it| (it + 2..).step_by(2));
            (indexes.zip(pairs))
                .filter_map(|(index, [left, _])| spell_name(index, &left.name))
                .collect()
        }
        _ => Vec::new(),
    }
}

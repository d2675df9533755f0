//! A legacy definition compares a `timestamptz` column by its stored text, which is in UTC. A new definition would read
//! the same literal in the time zone of its session.

use tenure_protocol::SqlError;
use tenure_sql_core::lexer::Token;
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::search_path::SearchPath;
use tenure_sql_core::types::Type;

use crate::bound_source::edits::{SourceTokens, apply_edits};
use crate::bound_source::{Form, StoredNames, resolve_plainly, resolve_source};
use crate::resolve::{NameLog, RoutineScope};
use crate::schema::{Relation, Schema};

const STORED_PATTERN: &str = "0000-00-00 00:00:00.000000";
const DATE_LENGTH: usize = 10;
const WHOLE_SECONDS_LENGTH: usize = 19;

/// Returns whether `text` has the characters of the start of [`STORED_PATTERN`], with any digits.
fn matches_stored_pattern(text: &str) -> bool {
    STORED_PATTERN.starts_with(&text.replace(|it: char| it.is_ascii_digit(), "0"))
}

fn is_time_without_zone(text: &str) -> bool {
    text.len() >= DATE_LENGTH && matches_stored_pattern(&text.replace('T', " "))
}

/// Returns `sql` with an offset in each `timestamptz` literal, or `None` if no offset keeps the meaning of one.
pub(super) fn add_utc_offsets(
    form: Form<'_>,
    sql: &str,
    schema: Schema<'_>,
) -> Result<Option<String>, SqlError> {
    let source = SourceTokens::new(sql);
    let is_time = |it: &Token<'_>| it.is_string() && is_time_without_zone(&unquote_text(it.text));
    if !source.tokens.iter().any(is_time) {
        return Ok(Some(sql.to_owned()));
    }
    let path = SearchPath::default();
    let schema = schema.with_search_path(&path);
    let Some(resolution) = resolve_plainly(form, sql, schema)? else {
        let may_shift = names_zoned_column(form, &source, sql, schema)?;
        return Ok((!may_shift).then(|| sql.to_owned()));
    };
    let (mut edits, mut new_values) = (Vec::new(), Vec::new());
    for ((text, data_type), value) in resolution.log.literals {
        if data_type.without_modifier() != Type::TIMESTAMPTZ || !is_time_without_zone(&text) {
            continue;
        }
        // As text, a date is less than its midnight. That changes no result of `>=` or `<`.
        let is_lower_bound = |[previous, token]: &[Token<'_>; 2]| {
            !token.is_string() || unquote_text(token.text) != text || previous.is_any(&[">=", "<"])
        };
        let is_default = matches!(form, Form::Expression { table: None, .. });
        let is_stored_form = text.len() >= WHOLE_SECONDS_LENGTH && matches_stored_pattern(&text);
        if !is_default
            && !is_stored_form
            && (text.contains('T') || !source.tokens.array_windows().all(is_lower_bound))
        {
            return Ok(None);
        }
        let time = if text.len() == DATE_LENGTH {
            " 00:00:00"
        } else {
            ""
        };
        let new_text = format!("{text}{time}+00");
        edits.extend(source.replace_literals(&text, &new_text));
        new_values.push(((new_text, data_type), value));
    }
    // The translations differ if an edited literal also has a use with another type.
    let new_sql = apply_edits(sql, &edits);
    let mut log = NameLog::new(&new_sql);
    log.literal_values.extend(new_values);
    let result = resolve_source(form, &new_sql, schema, RoutineScope::SearchPath, log)?;
    Ok(result
        .is_ok_and(|it| it.sql == resolution.sql)
        .then_some(new_sql))
}

/// Returns whether `source`, the tokens of `sql`, has the name of a `timestamptz` column of its relations.
fn names_zoned_column(
    form: Form<'_>,
    source: &SourceTokens<'_>,
    sql: &str,
    schema: Schema<'_>,
) -> Result<bool, SqlError> {
    let is_match = |relation: &Relation| {
        let mut columns = (relation.columns.iter())
            .filter(|it| it.data_type.without_modifier() == Type::TIMESTAMPTZ);
        columns.any(|column| {
            (source.tokens.iter())
                .any(|it| unquote_text(it.text).eq_ignore_ascii_case(&column.name))
        })
    };
    Ok(match form {
        Form::Query(namespace) => {
            (StoredNames::for_query(sql, sql, namespace, schema)?.iter_relations()).any(is_match)
        }
        Form::Expression { table, .. } => table.is_some_and(is_match),
        Form::Condition(_) | Form::Statement(_) => false,
    })
}

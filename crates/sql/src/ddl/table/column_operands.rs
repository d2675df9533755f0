//! Replaces the references to a column in the source of a check, an index or a generated column.

use tenure_protocol::SqlError;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::functions::WHOLE_ROW_FUNCTION;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{quote_name, unquote_text};

use crate::compile::compile_in_scope;
use crate::resolve::RoutineScope;
use crate::schema::definition::Expression;
use crate::schema::{Relation, Schema};

const PROBE_NAME: &str = "tenure probe";

/// In an expression, these denote a column only in quotes.
const RESERVED_WORDS: [&str; 23] = [
    "AND",
    "AS",
    "CASE",
    "COLLATE",
    "CURRENT_DATE",
    "CURRENT_TIMESTAMP",
    "DISTINCT",
    "ELSE",
    "END",
    "FALSE",
    "FROM",
    "ILIKE",
    "IN",
    "IS",
    "LIKE",
    "NOT",
    "NULL",
    "OR",
    "SIMILAR",
    "THEN",
    "TO",
    "TRUE",
    "WHEN",
];

/// Gives the source of `expression` the text `replacement` for each reference to the column of `table` at `index`.
pub(super) fn replace_operand(
    expression: &mut Expression,
    table: &Relation,
    index: usize,
    replacement: &str,
    schema: Schema<'_>,
) -> Result<(), SqlError> {
    let name = &table.columns[index].name;
    let has_name = |source: &&mut String| {
        Lexer::new(source)
            .any(|it| it.is_name() && unquote_text(it.text).eq_ignore_ascii_case(name))
    };
    let Some(source) = expression.source.as_mut().filter(has_name) else {
        return Ok(());
    };
    // The tokens are chosen without a parser. If exactly they denote the column, another name for it changes nothing.
    let mut probe_table = table.clone();
    probe_table.columns[index].stored_name = Some(name.clone());
    PROBE_NAME.clone_into(&mut probe_table.columns[index].name);
    let compile = |source: &str, table| {
        let scope = RoutineScope::from_stored(&expression.sql);
        compile_in_scope(source, scope, Some(table), None, schema).map(|it| it.sql)
    };
    if let Ok(sql) = compile(source, table)
        && !sql.contains(WHOLE_ROW_FUNCTION)
        && compile(
            &replace_column(source, name, &quote_name(PROBE_NAME)),
            &probe_table,
        )
        .ok()
            != Some(sql)
    {
        return Err(create_unsupported_error(
            &format!(
                "changing column \"{name}\" while a check, an index or a generated column also uses its name as a keyword"
            ),
            "Drop that definition first, and create it again afterwards.",
        ));
    }
    *source = replace_column(source, name, replacement);
    Ok(())
}

/// `source` is an expression over one table. A name before a parenthesis or a string, or after `::`
/// or `AS`, is a function or a type, and the first word in `EXTRACT` is a field.
fn replace_column(source: &str, name: &str, replacement: &str) -> String {
    let tokens = Vec::from_iter(Lexer::new(source));
    let (mut output, mut copied_end) = (String::new(), 0);
    for (index, token) in tokens.iter().enumerate() {
        let follows = |distance: usize, texts: &[&str]| {
            index >= distance && tokens[index - distance].is_any(texts)
        };
        let is_keyword = token.is_any(&RESERVED_WORDS)
            || token.matches_text("PRECISION") && follows(1, &["DOUBLE"])
            || token.matches_text("VARYING") && follows(1, &["CHARACTER", "CHAR"])
            || token.matches_text("AT")
                && tokens
                    .get(index + 1)
                    .is_some_and(|next| next.matches_text("TIME"))
            || token.matches_text("ZONE") && follows(1, &["TIME"])
            || token.matches_text("TIME") && follows(1, &["AT", "WITH", "WITHOUT"]);
        // A column follows no operand, and a field follows a dot after a parenthesis or a subscript.
        let previous = tokens[..index].last();
        let mut path = tokens[..index]
            .rchunks_exact(2)
            .take_while(|it| it[1].text == ".");
        let is_field = path.any(|it| it[0].is_any(&[")", "]"]));
        let follows_operand = previous.is_some_and(|it| it.is_string() || it.is_any(&[")", "]"]))
            || token.matches_text("BETWEEN")
                && previous.is_some_and(|it| it.is_name() && !it.is_any(&["AND", "OR"]));
        let is_column = token.is_name()
            && !is_field
            && !follows_operand
            && !is_keyword
            && !(follows(1, &["::", "AS", "COLLATE"])
                || follows(1, &["."]) && follows(3, &["::", "AS"])
                || follows(2, &["EXTRACT"]))
            && tokens
                .get(index + 1)
                .is_none_or(|next| !next.is_any(&["(", ".", "=>", ":="]) && !next.is_string());
        if is_column && unquote_text(token.text).eq_ignore_ascii_case(name) {
            output.extend([&source[copied_end..token.start], replacement]);
            copied_end = token.get_end_offset();
        }
    }
    output + &source[copied_end..]
}

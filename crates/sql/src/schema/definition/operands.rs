//! Tells the names of columns from keywords, functions, types and aliases in SQLite's dialect.
//!
//! SQLite accepts many keywords, such as `DESC` and `END`, as names. Only the position decides.

use tenure_sql_core::lexer::{Kind, Lexer, Token};
use tenure_sql_core::quoting::unquote_text;

/// The reserved words that an operand can follow.
const PREFIX_KEYWORDS: [&str; 14] = [
    "ALL", "CASE", "DISTINCT", "ELSE", "EXISTS", "FROM", "HAVING", "JOIN", "LIMIT", "ON", "SELECT",
    "THEN", "WHEN", "WHERE",
];
/// The words that continue an expression or a clause if they follow an operand.
const INFIX_KEYWORDS: [&str; 12] = [
    "AND", "BETWEEN", "BY", "ESCAPE", "GLOB", "IN", "IS", "LIKE", "MATCH", "OFFSET", "OR", "REGEXP",
];
const VALUE_KEYWORDS: [&str; 4] = ["NULL", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP"];

/// Returns the indexes of the `tokens` of an expression or a query that name a column, or are a `*`
/// that stands for columns. A table in `FROM` also counts as a column.
pub(crate) fn list_operand_indexes(tokens: &[Token<'_>]) -> Vec<usize> {
    let (mut indexes, mut expects_operand) = (Vec::new(), true);
    for (index, token) in tokens.iter().enumerate() {
        let is_before = |texts: &[&str]| tokens.get(index + 1).is_some_and(|it| it.is_any(texts));
        expects_operand = match token.kind {
            _ if token.matches_text("NOT") => expects_operand,
            _ if token.is_any(&VALUE_KEYWORDS)
                || is_before(&["BY"]) && token.is_any(&["GROUP", "ORDER", "PARTITION"]) =>
            {
                false
            }
            _ if token.is_any(&PREFIX_KEYWORDS) => true,
            _ if expects_operand && (token.is_name() || token.matches_text("*")) => {
                indexes.extend((!is_before(&["(", "."])).then_some(index));
                false
            }
            Kind::Symbol => !token.matches_text(")"),
            _ => token.is_any(&INFIX_KEYWORDS),
        };
    }
    indexes
}

/// Returns whether the expression `sql` reads the column `name`.
pub(crate) fn has_operand(sql: &str, name: &str) -> bool {
    let tokens = Vec::from_iter(Lexer::for_stored(sql));
    (list_operand_indexes(&tokens).into_iter())
        .any(|it| unquote_text(tokens[it].text).eq_ignore_ascii_case(name))
}

//! Removes the values from a statement's text, for its statistics.

use crate::lexer::{Kind, Lexer, Token};
use crate::quoting::is_reserved_word;

/// Returns whether the quote that ends `literal` may belong to its value, as in `'O'Brien'` or `'a\' b'`.
/// The rest of the value would then be taken for names, and so would later values.
fn may_end_early(literal: &Token, rest: &str) -> bool {
    literal.kind == Kind::String
        && (literal.text.ends_with("\\'") || rest.starts_with(char::is_alphanumeric))
}

/// Appends `sql` to `output` without comments, and with `?` for each literal or list of literals.
/// Of the rows of `VALUES`, only the first remains. `sql` may be truncated anywhere.
/// The output ends with `...` where its quotes may be misplaced.
pub fn redact_statement(sql: &str, output: &mut String) {
    let (mut lexer, mut end_offset) = (Lexer::new(sql), 0);
    let mut rows = RowSkipper::default();
    while let Some(mut token) = lexer.next() {
        // Only the parser tells SQLite's `[name]` and `:name` from an array, a subscript or an operator.
        if token.kind == Kind::QuotedName && token.text.starts_with('[') {
            token = lexer.enter_brackets(&token);
        }
        let is_value = match token.kind {
            Kind::Blob | Kind::Number | Kind::Unterminated => true,
            Kind::NamedParameter => token.text[1..].starts_with(|it: char| it.is_ascii_digit()),
            _ => token.is_string(),
        };
        if rows.skips_token(&token, output) {
            // Only a misplaced quote in it shows.
        } else if is_value && output.ends_with("?,") {
            output.pop();
        } else {
            if token.start > end_offset && end_offset > 0 {
                output.push(' ');
            }
            output.push_str(if is_value { "?" } else { token.text });
        }
        end_offset = token.get_end_offset();
        if may_end_early(&token, &sql[end_offset..]) {
            return output.push_str("...");
        }
    }
    // A list that is truncated after an item reads as it does within one.
    output.truncate(output.trim_end_matches(',').len());
}

/// Finds the rows of a `VALUES` list after its first, so that neither their number nor a truncation shows.
#[derive(Default)]
struct RowSkipper {
    is_in_list: bool,
    /// Within the current row.
    depth: usize,
    row_count: usize,
}

impl RowSkipper {
    fn skips_token(&mut self, token: &Token, output: &mut String) -> bool {
        match token.text {
            _ if !self.is_in_list => {}
            "(" => {
                self.row_count += usize::from(self.depth == 0);
                self.depth += 1;
                if (self.depth, self.row_count) == (1, 2) {
                    output.truncate(output.trim_end_matches(',').len());
                }
            }
            ")" if self.depth > 0 => self.depth -= 1,
            "," => {}
            _ if self.depth == 0 => *self = Self::default(),
            _ => {}
        }
        self.is_in_list |= token.is_any(&["VALUES"]);
        self.row_count > 1
    }
}

/// Returns `redacted_sql` with `?` also for each name that may be a value with double quotes or none. Only keywords
/// remain, and the names of tables, functions, types and aliases.
pub fn redact_names(redacted_sql: &str) -> String {
    const UNRESERVED_KEYWORDS: &[&str] = &[
        "BY", "CALL", "CONFLICT", "COPY", "DELETE", "INDEX", "INSERT", "NOTHING", "SET", "STDIN",
        "UPDATE",
    ];
    const NAME_PREFIXES: &[&str] = &[
        "FROM", "JOIN", "INTO", "UPDATE", "TABLE", "COPY", "SET", "AS", "::",
    ];
    let tokens = Vec::from_iter(Lexer::new(redacted_sql));
    let (mut output, mut end_offset, mut is_name_expected) = (String::new(), 0, false);
    for (index, token) in tokens.iter().enumerate() {
        let matches_token =
            |index: usize, text| (tokens.get(index)).is_some_and(|it| it.matches_text(text));
        let is_keyword = token.kind == Kind::Word
            && (index == 0
                || token.is_any(UNRESERVED_KEYWORDS)
                || is_reserved_word(&token.text.to_ascii_lowercase()));
        let is_shown = matches!(token.kind, Kind::Symbol | Kind::Parameter)
            || is_keyword
            || is_name_expected
            || matches_token(index + 1, "(");
        output.push_str(&redacted_sql[end_offset..token.start]);
        output.push_str(if is_shown { token.text } else { "?" });
        end_offset = token.get_end_offset();
        // A value follows `IS DISTINCT FROM`, and a qualified name continues after its dot.
        is_name_expected = token.is_any(NAME_PREFIXES)
            && !matches_token(index.wrapping_sub(1), "DISTINCT")
            || is_name_expected && (token.matches_text(".") || matches_token(index + 1, "."));
    }
    output
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_value_remains() {
        for (sql, expected) in [
            (
                " SELECT a1,\n $1 /* 'x' */ FROM \"t\" -- x",
                "SELECT a1, $1 FROM \"t\"",
            ),
            (
                "VALUES ('x', E'\\'x', $a$x$a$, x'0f', 1.5e3), (a=2)",
                "VALUES (?)",
            ),
            (
                "VALUES (1), (f(2), a), (3) RETURNING (a), (b)",
                "VALUES (?) RETURNING (a), (b)",
            ),
            ("(VALUES (1), (2)), t", "(VALUES (?)), t"),
            ("VALUES (1, 'a'), (2, 'b'), (3, 'c", "VALUES (?)"),
            ("VALUES (1),", "VALUES (?)"),
            ("a IN (1, 2,", "a IN (?"),
            ("SELECT 'truncated", "SELECT ?"),
            ("DO $$ truncated", "DO ?"),
            ("ARRAY [['a', 1], ['b]', [c]]]", "ARRAY [[?], [?, [c]]]"),
            ("a[1:23], @45, :name", "a[??], ?, :name"),
            ("('O'Brien', 'x')", "(?..."),
            (r"('a\' b', 'x')", "(?..."),
        ] {
            let mut output = String::new();
            crate::redact_statement(sql, &mut output);
            assert_eq!(output, expected);
        }
    }
}

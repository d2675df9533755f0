//! Removes the values from a statement's text, for its statistics.

use crate::lexer::{Kind, Lexer};

/// Appends `sql` to `output` without comments, and with `?` for each literal or list of literals.
/// `sql` may be truncated anywhere.
pub fn redact_statement(sql: &str, output: &mut String) {
    let mut end_offset = 0;
    for token in Lexer::new(sql) {
        let is_value = token.is_string()
            || matches!(token.kind, Kind::Blob | Kind::Number | Kind::Unterminated);
        if is_value && output.ends_with("?,") {
            output.pop();
        } else {
            if token.start > end_offset && end_offset > 0 {
                output.push(' ');
            }
            output.push_str(if is_value { "?" } else { token.text });
        }
        end_offset = token.get_end_offset();
    }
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
                "VALUES (?), (a=?)",
            ),
            ("SELECT 'truncated", "SELECT ?"),
            ("DO $$ truncated", "DO ?"),
        ] {
            let mut output = String::new();
            super::redact_statement(sql, &mut output);
            assert_eq!(output, expected);
        }
    }
}

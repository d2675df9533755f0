//! The form in which `pg_stat_statements` shows a statement.

use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;

use tenure_sql_core::lexer::{Kind, Lexer};

/// The text is cut after this many bytes, and only the tokens in it count.
const MAX_TEXT_SIZE: usize = 2048;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NormalizedStatement {
    /// Equal for statements that differ only in their literals, spaces and comments, and in the letter case of words.
    pub id: u64,
    /// It has parameters in place of the literals.
    pub text: Arc<str>,
}

impl NormalizedStatement {
    /// `sql` has `parameter_count` parameters of its own.
    pub(super) fn new(sql: &str, mut parameter_count: usize) -> Self {
        let (mut hasher, mut text, mut copied_end) = (DefaultHasher::new(), String::new(), 0);
        let mut buffer = itoa::Buffer::new();
        for token in Lexer::new(sql) {
            let gap = &sql[copied_end..token.start];
            let is_literal = matches!(token.kind, Kind::Number | Kind::String);
            if text.len() + gap.len() + if is_literal { 0 } else { token.text.len() }
                > MAX_TEXT_SIZE
            {
                break;
            }
            text.push_str(gap);
            copied_end = token.get_end_offset();
            if is_literal {
                parameter_count += 1;
                text.extend(["$", buffer.format(parameter_count)]);
            } else {
                text.push_str(token.text);
            }
            match token.kind {
                Kind::Number | Kind::String | Kind::Parameter => hasher.write_u8(b'$'),
                Kind::Word if token.text.len() <= 24 => hasher.write(token.fold_case(&mut [0; 24])),
                _ => hasher.write(token.text.as_bytes()),
            }
            hasher.write_u8(0);
        }
        Self {
            id: hasher.finish(),
            text: text.trim_start().into(),
        }
    }
}

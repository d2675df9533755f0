//! Finds the position of an error in the client's text.

use tenure_protocol::{SqlError, SqlState};

use crate::lexer::Lexer;
use crate::quoting::unquote_text;

/// Callers search no longer text, since nothing interrupts the search.
pub const MAX_POSITION_TEXT_SIZE: usize = 256 << 10;

/// Returns the number of the character, from 1, at which the token or name in the message of `error` starts.
/// Returns `None` unless `sql` has that exactly once.
pub fn find_error_position(error: &SqlError, sql: &str) -> Option<u32> {
    let subject = match error.state {
        SqlState::SYNTAX_ERROR => error
            .message
            .strip_prefix("syntax error at or near \"")?
            .strip_suffix('"')?,
        SqlState::UNDEFINED_FUNCTION => error.message.strip_prefix("function ")?.split_once('(')?.0,
        SqlState::UNDEFINED_COLUMN
        | SqlState::UNDEFINED_TABLE
        | SqlState::UNDEFINED_OBJECT
        | SqlState::AMBIGUOUS_COLUMN => error.message.split('"').nth(1)?.rsplit('.').next()?,
        _ => return None,
    };
    let (mut path_start, mut follows_dot) = (0, false);
    let mut offsets = Lexer::new(sql).filter_map(|token| {
        if !std::mem::replace(&mut follows_dot, token.text == ".") && !follows_dot {
            path_start = token.start;
        }
        match error.state {
            SqlState::SYNTAX_ERROR => token
                .text
                .eq_ignore_ascii_case(subject)
                .then_some(token.start),
            _ => (token.is_name() && unquote_text(token.text).eq_ignore_ascii_case(subject))
                .then_some(path_start),
        }
    });
    let offset = offsets.next().filter(|_| offsets.next().is_none())?;
    Some(sql[..offset].chars().count() as u32 + 1)
}

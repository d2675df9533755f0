//! `LIKE` and `GLOB` with SQLite's semantics, in a loop that can yield and be interrupted.

use tenure_protocol::SqlError;
use tenure_runtime::coroutine::record_work;

const STEPS_PER_RECORD: usize = 2048;
/// The cost of one step, in the units of [`record_work`].
const STEP_COST: usize = 16;

#[derive(Clone, Copy)]
pub enum Syntax<'a> {
    Like {
        escape: Option<&'a [u8]>,
        is_case_sensitive: bool,
    },
    Glob,
}

/// Splits off the first character. Like SQLite, it accepts invalid UTF-8.
pub fn split_character(text: &[u8]) -> Option<(&[u8], &[u8])> {
    let (first, rest) = text.split_first()?;
    let continuation_count = match first {
        ..0xC0 => 0,
        _ => rest
            .iter()
            .take_while(|byte| is_continuation(**byte))
            .count(),
    };
    Some(text.split_at(1 + continuation_count))
}

pub fn is_continuation(byte: u8) -> bool {
    byte & 0xC0 == 0x80
}

impl Syntax<'_> {
    /// Returns what follows the wildcard for any number of characters, if `pattern` starts with it.
    fn strip_wildcard(self, pattern: &[u8]) -> Option<&[u8]> {
        match self {
            Self::Like {
                escape: Some(b"%"), ..
            } => None,
            Self::Like { .. } => pattern.strip_prefix(b"%"),
            Self::Glob => pattern.strip_prefix(b"*"),
        }
    }

    /// Returns the rest of `pattern` if its first element matches `character`.
    fn match_character<'a>(self, pattern: &'a [u8], character: &[u8]) -> Option<&'a [u8]> {
        let (element, rest) = split_character(pattern)?;
        let Self::Like {
            escape,
            is_case_sensitive,
        } = self
        else {
            return match element {
                b"[" => match_set(rest, character),
                _ => (element == b"?" || element == character).then_some(rest),
            };
        };
        let (literal, rest) = match element {
            _ if escape == Some(element) => split_character(rest)?,
            b"_" => return Some(rest),
            _ => (element, rest),
        };
        let is_match = match (literal, character) {
            ([left], [right]) => {
                left == right || !is_case_sensitive && left.eq_ignore_ascii_case(right)
            }
            _ => literal == character,
        };
        is_match.then_some(rest)
    }

    /// Returns the two ASCII bytes with one of which a match of `pattern` must start, if known.
    fn find_first_bytes(self, pattern: &[u8]) -> Option<[u8; 2]> {
        let first = *pattern
            .first()
            .filter(|byte| byte.is_ascii_alphanumeric())?;
        let is_escape =
            matches!(self, Self::Like { escape: Some(&[escape]), .. } if escape == first);
        (!is_escape).then(|| [first.to_ascii_lowercase(), first.to_ascii_uppercase()])
    }
}

/// `pattern` follows a `[`. UTF-8 sorts like its code points, so ranges compare bytes.
fn match_set<'a>(pattern: &'a [u8], character: &[u8]) -> Option<&'a [u8]> {
    let is_inverted = pattern.starts_with(b"^");
    let mut rest = &pattern[usize::from(is_inverted)..];
    let (mut is_member, mut range_start) = (false, None);
    if let Some(after_bracket) = rest.strip_prefix(b"]") {
        (is_member, rest) = (character == b"]", after_bracket);
    }
    loop {
        let element;
        (element, rest) = split_character(rest)?;
        match (element, range_start.take()) {
            (b"]", _) => return (is_member != is_inverted).then_some(rest),
            (b"-", Some(start)) if !rest.starts_with(b"]") => {
                let end;
                (end, rest) = split_character(rest)?;
                is_member |= (start..=end).contains(&character);
            }
            _ => (is_member, range_start) = (is_member || element == character, Some(element)),
        }
    }
}

/// Takes up to the pattern's length times the text's. After a mismatch only the last wildcard needs
/// to take one more character, since it can absorb whatever an earlier one could.
pub fn match_pattern(
    syntax: Syntax<'_>,
    mut pattern: &[u8],
    mut text: &[u8],
) -> Result<bool, SqlError> {
    let mut last_wildcard = None;
    let mut step_count = 0;
    loop {
        step_count += if pattern.starts_with(b"[") {
            pattern.len()
        } else {
            1
        };
        if step_count >= STEPS_PER_RECORD {
            record_work(std::mem::take(&mut step_count) * STEP_COST)?;
        }
        if let Some(rest) = syntax.strip_wildcard(pattern) {
            if rest.is_empty() {
                return Ok(true);
            }
            (pattern, last_wildcard) = (rest, Some((rest, text)));
            continue;
        }
        let Some((character, rest_of_text)) = split_character(text) else {
            return Ok(pattern.is_empty());
        };
        if let Some(rest) = syntax.match_character(pattern, character) {
            (pattern, text) = (rest, rest_of_text);
            continue;
        }
        let Some((after_wildcard, tried_text)) = last_wildcard else {
            return Ok(false);
        };
        text = split_character(tried_text).map_or(&[], |(_, rest)| rest);
        if let Some([lower, upper]) = syntax.find_first_bytes(after_wildcard) {
            text = &text[memchr::memchr2(lower, upper, text).unwrap_or(text.len())..];
        }
        (pattern, last_wildcard) = (after_wildcard, Some((after_wildcard, text)));
    }
}

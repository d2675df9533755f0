//! The tokenizer: SQLite's tokens, plus PostgreSQL's `$1`, `::`, `E'...'` and dollar quotes.
//!
//! It skips whitespace and comments, never allocates and never fails: text that has no closing
//! delimiter becomes one [`Kind::Unterminated`] token, which its consumer reports.

use tenure_protocol::{SqlError, SqlState};

pub(crate) const MAX_TOKEN_COUNT: usize = 1_000_000;

/// The keywords that an operand can follow.
const PREFIX_KEYWORDS: &str = "all and asymmetric between both by case default distinct else escape \
    for from glob having ilike in into is leading like limit match not offset on or \
    placing regexp returning select symmetric then to trailing values when where";
/// The keywords that a row count can follow. Elsewhere they are names.
const COUNT_KEYWORDS: &str = "first groups next range rows";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A keyword or an unquoted identifier.
    Word,
    /// `"name"`, `` `name` `` or `[name]`.
    QuotedName,
    String,
    /// `E'...'`, with backslash escapes.
    EscapeString,
    /// `$tag$...$tag$`.
    DollarString,
    Blob,
    Number,
    /// `$1`, `?1` or `?`.
    Parameter,
    /// `:name`, `@name` or `$name`.
    NamedParameter,
    /// Punctuation, an operator, `ARRAY[`, or the `[` of a subscript that cannot be a name.
    Symbol,
    Unterminated,
}

#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    pub kind: Kind,
    pub text: &'a str,
    /// The byte offset of `text` in the input.
    pub start: usize,
}

impl Token<'_> {
    #[inline]
    pub fn get_end_offset(&self) -> usize {
        self.start + self.text.len()
    }

    /// Returns whether this is the keyword or symbol `text`. Quotes are part of a token's text, so
    /// a quoted token never matches.
    #[inline]
    pub fn matches_text(&self, text: &str) -> bool {
        self.text.eq_ignore_ascii_case(text)
    }

    #[inline]
    pub fn is_any(&self, texts: &[&str]) -> bool {
        texts.iter().any(|text| self.matches_text(text))
    }

    /// Returns the text in lower case, for matching against keywords. Text that is longer than any
    /// keyword yields an empty slice.
    pub fn fold_case<'b>(&self, buffer: &'b mut [u8; 24]) -> &'b [u8] {
        let Some(folded) = buffer.get_mut(..self.text.len()) else {
            return &[];
        };
        folded.copy_from_slice(self.text.as_bytes());
        folded.make_ascii_lowercase();
        folded
    }

    #[inline]
    pub fn is_name(&self) -> bool {
        matches!(self.kind, Kind::Word | Kind::QuotedName)
    }

    #[inline]
    pub fn is_string(&self) -> bool {
        matches!(
            self.kind,
            Kind::String | Kind::EscapeString | Kind::DollarString
        )
    }
}

#[derive(Clone, Debug)]
pub struct Lexer<'a> {
    sql: &'a str,
    offset: usize,
    previous: (Kind, &'a str),
    /// How many brackets of arrays and subscripts are open.
    bracket_depth: usize,
    is_stored: bool,
}

impl<'a> Lexer<'a> {
    pub fn new(sql: &'a str) -> Self {
        Self {
            sql,
            offset: 0,
            previous: (Kind::Symbol, ""),
            bracket_depth: 0,
            is_stored: false,
        }
    }

    /// For text from `sqlite_schema`, in which comments do not nest and a carriage return ends none.
    pub fn for_stored(sql: &'a str) -> Self {
        Self {
            is_stored: true,
            ..Self::new(sql)
        }
    }

    /// Continues after the bracket that starts `token`, which turns out to be a subscript and not a quoted name.
    pub fn enter_brackets(&mut self, token: &Token<'a>) -> Token<'a> {
        (self.offset, self.previous) = (token.start + 1, (Kind::Symbol, "["));
        self.bracket_depth += usize::from(token.kind == Kind::QuotedName);
        Token {
            kind: Kind::Symbol,
            text: "[",
            start: token.start,
        }
    }

    /// Like [`Self::enter_brackets`], for the colon of a slice that `token` has taken for a parameter's prefix.
    pub fn split_colon(&mut self, token: &Token<'a>) -> Token<'a> {
        Token {
            text: ":",
            ..self.enter_brackets(token)
        }
    }

    #[cold]
    fn is_after_operand(&self) -> bool {
        let is_among = |keywords: &str, text: &str| {
            (keywords.split(' ')).any(|keyword| keyword.eq_ignore_ascii_case(text))
        };
        match self.previous {
            (Kind::Symbol, text) => matches!(text, ")" | "]"),
            (Kind::Word, text) if is_among(COUNT_KEYWORDS, text) => {
                let next = Self::new(&self.sql[self.offset + 1..]).next();
                !next.is_some_and(|it| is_among("row rows preceding following ::", it.text))
            }
            (Kind::Word, text) if is_among("zone", text) => {
                let word = self.sql[..self.offset].split_whitespace().nth_back(1);
                !word.is_some_and(|word| is_among("time", word))
            }
            (Kind::Word, text) => !is_among(PREFIX_KEYWORDS, text),
            _ => true,
        }
    }

    /// Returns whether `token`, which has the form of SQLite's quoted name, starts a row of an array or a subscript that
    /// may end at a later bracket.
    #[cold]
    fn is_nested_bracket(&self, token: &str) -> bool {
        let is_adjacent = !self.sql[..self.offset].ends_with(char::is_whitespace);
        token[1..].contains(['[', '\'', '"', '$'])
            && match self.previous {
                (Kind::Symbol, "," | "[") => self.bracket_depth > 0,
                (Kind::Symbol, text) if text.ends_with('[') => true,
                (Kind::Word, text) if text.eq_ignore_ascii_case("ARRAY") => true,
                (Kind::Word, text)
                    if ["AS", "TABLE"]
                        .iter()
                        .any(|it| it.eq_ignore_ascii_case(text)) =>
                {
                    false
                }
                _ => is_adjacent && self.is_after_operand(),
            }
    }

    fn skip_whitespace_and_comments(&mut self) {
        loop {
            let rest = &self.sql[self.offset..];
            self.offset += match rest.as_bytes() {
                [b' ' | b'\t' | b'\n' | b'\r' | 0x0c, ..] => 1,
                [0xef, 0xbb, 0xbf, ..] => 3, // A byte order mark.
                [b'-', b'-', ..] if self.is_stored => rest.find('\n').unwrap_or(rest.len()),
                [b'/', b'*', ..] if self.is_stored => {
                    rest[2..].find("*/").map_or(rest.len(), |length| length + 4)
                }
                [b'-', b'-', ..] => rest.find(['\n', '\r']).unwrap_or(rest.len()),
                [b'/', b'*', ..] => match scan_comment(rest.as_bytes()) {
                    Some(length) => length,
                    None => return,
                },
                _ => return,
            };
        }
    }
}

impl<'a> Iterator for Lexer<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        self.skip_whitespace_and_comments();
        let start = self.offset;
        let rest = &self.sql[start..];
        if rest.is_empty() {
            return None;
        }
        let (mut kind, mut length) = match scan_postfix_symbol(rest.as_bytes()) {
            Some(length) if !self.is_stored && self.is_after_operand() => (Kind::Symbol, length),
            _ => scan_token(rest).unwrap_or((Kind::Unterminated, rest.len())),
        };
        if rest.starts_with('[')
            && kind == Kind::QuotedName
            && !self.is_stored
            && self.is_nested_bracket(&rest[..length])
        {
            (kind, length) = (Kind::Symbol, 1);
        }
        match (kind, rest.as_bytes()[length - 1]) {
            (Kind::Symbol, b'[') => self.bracket_depth += 1,
            (Kind::Symbol, b']') => self.bracket_depth = self.bracket_depth.saturating_sub(1),
            _ => {}
        }
        self.previous = (kind, &rest[..length]);
        self.offset += length;
        Some(Token {
            kind,
            text: &rest[..length],
            start,
        })
    }
}

/// Returns the length of a symbol that PostgreSQL has after an operand. Elsewhere its first character
/// starts SQLite's parameter or quoted name.
#[inline]
fn scan_postfix_symbol(bytes: &[u8]) -> Option<usize> {
    match bytes {
        [b'?', b'0'..=b'9', ..] => None,
        [b'?', b'|' | b'&', ..] => Some(2),
        [b'?', ..]
        | [b'[', b'\'', ..]
        | [b'[', b'$', b'0'..=b'9', ..]
        | [b'[', b'e' | b'E', b'\'', ..] => Some(1),
        _ => None,
    }
}

/// Returns the kind and length of the first token of `text`, or `None` if it is unterminated.
fn scan_token(text: &str) -> Option<(Kind, usize)> {
    let bytes = text.as_bytes();
    Some(match bytes {
        [b'\'', ..] => (Kind::String, scan_quoted(bytes, false)?),
        [b'e' | b'E', b'\'', ..] => (Kind::EscapeString, 1 + scan_quoted(&bytes[1..], true)?),
        [b'x' | b'X', b'\'', ..] => (Kind::Blob, 3 + text[2..].find('\'')?),
        [b'"' | b'`', ..] => (Kind::QuotedName, scan_quoted(bytes, false)?),
        [b'[', ..] => (Kind::QuotedName, 1 + text.find(']')?),
        [b'/', b'*', ..] => return None,
        [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => (Kind::Number, scan_number(bytes)),
        [b'?', ..] | [b'$', b'0'..=b'9', ..] => (
            Kind::Parameter,
            skip_while(bytes, 1, |byte| byte.is_ascii_digit()),
        ),
        [b'$', ..] => scan_dollar(text)?,
        [b':' | b'@' | b'#', next, ..] if is_word_byte(*next) => {
            (Kind::NamedParameter, skip_while(bytes, 1, is_word_byte))
        }
        [_, _, _, _, _, b'[', ..] if bytes[..5].eq_ignore_ascii_case(b"ARRAY") => (Kind::Symbol, 6),
        [first, ..] if is_word_byte(*first) => (Kind::Word, skip_while(bytes, 1, is_word_byte)),
        [b'<', b'<', b'<', b'-', b'>', ..] | [b'<', b'-', b'>', b'>', b'>', ..] => {
            (Kind::Symbol, 5)
        }
        [b'<', b'<', b'-', b'>', ..] | [b'<', b'-', b'>', b'>', ..] => (Kind::Symbol, 4),
        [b'<', b'-', b'>', ..]
        | [b'<', b'<', b'%', ..]
        | [b'%', b'>', b'>', ..]
        | [b'@', b'@', b'@', ..] => (Kind::Symbol, 3),
        [b'<', b'%', ..] | [b'%', b'>', ..] | [b'!', b'!', ..] => (Kind::Symbol, 2),
        [b'!', b'~', b'~', b'*', ..] => (Kind::Symbol, 4),
        [b'<', b'<', b'=', ..]
        | [b'>', b'>', b'=', ..]
        | [b'-' | b'#', b'>', b'>', ..]
        | [b'!', b'~', b'*' | b'~', ..]
        | [b'~', b'~', b'*', ..] => (Kind::Symbol, 3),
        [b'<' | b'>' | b'!' | b'=', b'=', ..]
        | [b'-' | b'<' | b'>' | b'@' | b'#' | b'=', b'>', ..]
        | [b'<' | b'^' | b'@', b'@', ..]
        | [b'#', b'-', ..]
        | [b'&', b'&', ..]
        | [b':', b':', ..]
        | [b'|', b'|', ..]
        | [b'|', b'/', b' ' | b'(' | b'0'..=b'9', ..]
        | [b'<', b'<', ..]
        | [b'!', b'~', ..]
        | [b'~', b'*' | b'~', ..] => (Kind::Symbol, 2),
        _ => (Kind::Symbol, 1),
    })
}

/// Scans a block comment. These nest, as in PostgreSQL.
fn scan_comment(bytes: &[u8]) -> Option<usize> {
    let (mut depth, mut index) = (1_usize, 2);
    while depth > 0 {
        match bytes.get(index..index + 2)? {
            b"/*" => (depth, index) = (depth + 1, index + 2),
            b"*/" => (depth, index) = (depth - 1, index + 2),
            _ => index += 1,
        }
    }
    Some(index)
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'$' || byte >= 0x80
}

fn skip_while(bytes: &[u8], start: usize, predicate: impl Fn(u8) -> bool) -> usize {
    start
        + bytes[start..]
            .iter()
            .take_while(|byte| predicate(**byte))
            .count()
}

/// Scans text delimited by `bytes[0]`, in which a doubled delimiter stands for itself.
fn scan_quoted(bytes: &[u8], has_escapes: bool) -> Option<usize> {
    let quote = bytes[0];
    let mut index = 1;
    let escape = if has_escapes { b'\\' } else { quote };
    loop {
        index += memchr::memchr2(quote, escape, bytes.get(index..)?)?;
        let byte = bytes[index];
        let is_escape = has_escapes && byte == b'\\';
        if is_escape || (byte == quote && bytes.get(index + 1) == Some(&quote)) {
            index += 2;
        } else if byte == quote {
            return Some(index + 1);
        } else {
            index += 1;
        }
    }
}

/// Trailing letters belong to the token, as in SQLite, which then rejects it.
fn scan_number(bytes: &[u8]) -> usize {
    let end = skip_while(bytes, 0, |byte| is_word_byte(byte) || byte == b'.');
    let is_hexadecimal = matches!(bytes, [b'0', b'x' | b'X', ..]);
    match bytes[end - 1..] {
        [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] if !is_hexadecimal => {
            skip_while(bytes, end + 1, is_word_byte)
        }
        _ => end,
    }
}

fn scan_dollar(text: &str) -> Option<(Kind, usize)> {
    let tag_end = skip_while(text.as_bytes(), 1, |byte| {
        is_word_byte(byte) && byte != b'$'
    });
    if text.as_bytes().get(tag_end) != Some(&b'$') {
        return Some((Kind::NamedParameter, tag_end));
    }
    let (delimiter, body) = text.split_at(tag_end + 1);
    Some((
        Kind::DollarString,
        body.find(delimiter)? + 2 * delimiter.len(),
    ))
}

/// Reads at most [`MAX_TOKEN_COUNT`] tokens of the statement `sql`, and fails if it has more.
pub fn check_token_count(sql: &str) -> Result<(), SqlError> {
    if sql.len() > MAX_TOKEN_COUNT && Lexer::new(sql).nth(MAX_TOKEN_COUNT).is_some() {
        let message = format!("the statement exceeds the limit of {MAX_TOKEN_COUNT} tokens");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("Split the statement, or load the rows with COPY."));
    }
    Ok(())
}

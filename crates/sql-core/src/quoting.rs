//! Conversions between quoted SQL tokens and the names or strings that they denote.

use std::borrow::Cow;

use tenure_protocol::{SqlError, SqlState};

use crate::lexer::{Kind, Token};

pub fn quote_string(value: &str) -> String {
    quote_text(value, '\'')
}

pub fn quote_name(name: &str) -> String {
    quote_text(name, '"')
}

fn quote_text(text: &str, quote: char) -> String {
    let mut quoted = String::with_capacity(text.len() + 2);
    for part in text.split(quote) {
        quoted.push(quote);
        quoted.push_str(part);
        quoted.push(quote);
    }
    quoted
}

/// Removes the quotes, if any, from an identifier or a standard string literal.
pub fn unquote_text(text: &str) -> Cow<'_, str> {
    match text.as_bytes() {
        [b'[', .., b']'] => Cow::Borrowed(&text[1..text.len() - 1]),
        [quote @ (b'"' | b'\'' | b'`'), body @ .., last] if quote == last => {
            let inner = &text[1..text.len() - 1];
            if memchr::memchr(*quote, body).is_some() {
                Cow::Owned(inner.replace(&text[..1].repeat(2), &text[..1]))
            } else {
                Cow::Borrowed(inner)
            }
        }
        _ => Cow::Borrowed(text),
    }
}

/// Returns the value of a string token of any kind.
pub fn decode_string<'a>(token: &Token<'a>) -> Result<Cow<'a, str>, SqlError> {
    let text = token.text;
    match token.kind {
        Kind::EscapeString => decode_escapes(&text[2..text.len() - 1]).map(Cow::Owned),
        Kind::DollarString => {
            let delimiter_length = text[1..].find('$').map_or(0, |index| index + 2);
            Ok(Cow::Borrowed(
                &text[delimiter_length..text.len() - delimiter_length],
            ))
        }
        _ => Ok(unquote_text(text)),
    }
}

fn decode_escapes(body: &str) -> Result<String, SqlError> {
    let create_encoding_error = || {
        let message = "an escape in an E'...' string denotes NUL or invalid UTF-8";
        SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
    };
    let mut output = Vec::with_capacity(body.len());
    let mut rest = body.as_bytes();
    while let [byte, tail @ ..] = rest {
        rest = tail;
        match (byte, tail) {
            (b'\'', [_, tail @ ..]) => {
                output.push(b'\'');
                rest = tail;
            }
            (b'\\', [marker @ (b'u' | b'U'), tail @ ..]) => {
                rest = tail;
                let digit_count = if *marker == b'u' { 4 } else { 8 };
                let code_point = take_digits(&mut rest, 16, digit_count);
                if tail.len() - rest.len() < digit_count {
                    let message =
                        format!("a Unicode escape must have {digit_count} hexadecimal digits");
                    return Err(SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, message));
                }
                let character = char::from_u32(code_point).ok_or_else(create_encoding_error)?;
                output.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
            }
            // Only `COPY` has this escape.
            (b'\\', [b'v', ..]) => {}
            (b'\\', _) => {
                output.push(take_escaped_byte(&mut rest).ok_or_else(create_encoding_error)?)
            }
            _ => output.push(*byte),
        }
    }
    String::from_utf8(output)
        .ok()
        .filter(|value| !value.contains('\0'))
        .ok_or_else(create_encoding_error)
}

/// Consumes what follows a backslash in an `E'...'` string or in COPY's text format.
pub(crate) fn take_escaped_byte(rest: &mut &[u8]) -> Option<u8> {
    let (&first, tail) = rest.split_first()?;
    if matches!(first, b'0'..=b'7') {
        return Some(take_digits(rest, 8, 3) as u8);
    }
    *rest = tail;
    Some(match first {
        b'x' if tail.first().is_some_and(u8::is_ascii_hexdigit) => take_digits(rest, 16, 2) as u8,
        b'b' => 0x08,
        b'f' => 0x0c,
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'v' => 0x0b,
        other => other,
    })
}

fn take_digits(rest: &mut &[u8], radix: u32, max_count: usize) -> u32 {
    let mut value = 0;
    for _ in 0..max_count {
        let Some(digit) = rest
            .first()
            .and_then(|byte| char::from(*byte).to_digit(radix))
        else {
            break;
        };
        value = value * radix + digit;
        *rest = &rest[1..];
    }
    value
}

/// Quotes `name` only if PostgreSQL requires it.
pub fn format_name(name: &str) -> String {
    let is_plain = name
        .bytes()
        .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && name.starts_with(|first: char| !first.is_ascii_digit())
        && !is_reserved_word(name);
    if is_plain {
        name.to_owned()
    } else {
        quote_name(name)
    }
}

/// `name` is in lower case.
pub(crate) fn is_reserved_word(name: &str) -> bool {
    const RESERVED_WORDS: &str = "\
        all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
        boolean both case cast char character check coalesce collate collation column concurrently \
        constraint create cross current_catalog current_date current_role current_schema current_time \
        current_timestamp current_user dec decimal default deferrable desc distinct do else end except \
        exists extract false fetch float for foreign freeze from full grant greatest group grouping \
        having ilike in initially inner inout int integer intersect interval into is isnull join lateral \
        leading least left like limit localtime localtimestamp national natural nchar none normalize not \
        notnull null nullif numeric offset on only or order out outer overlaps overlay placing position \
        precision primary real references returning right row select session_user setof similar smallint \
        some substring symmetric table tablesample then time timestamp to trailing treat trim true union \
        unique user using values varchar variadic verbose when where window with xmlattributes xmlconcat \
        xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";
    RESERVED_WORDS.split(' ').any(|word| word == name)
}

//! PostgreSQL's text functions, in the `C.UTF-8` locale.

use std::ops::Range;

use memchr::memmem;
use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};

use super::FunctionResult;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::errors::{create_argument_error, create_unsupported_error};
use crate::quoting::{format_name, quote_string};
use crate::types::Type;
use crate::value::Value;

/// The cost of one character or one match, in the units of [`Environment::record_work`].
const STEP_COST: usize = 16;

/// The locale maps each character to one character, which Unicode calls the simple mapping.
pub(crate) fn to_lower_case(character: char) -> char {
    character.to_lowercase().next().unwrap_or(character)
}

pub(crate) fn to_upper_case(character: char) -> char {
    let mut mapping = character.to_uppercase();
    let simple = match u32::from(character) {
        _ if mapping.len() == 1 => mapping.next(),
        // Greek letters with a subscript iota.
        code @ 0x1f80..=0x1faf => char::from_u32(code | 8),
        code @ (0x1fb3 | 0x1fc3 | 0x1ff3) => char::from_u32(code + 9),
        _ => None,
    };
    simple.unwrap_or(character)
}

pub(super) fn convert_to_lower_case(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    convert_case(
        &arguments[0],
        environment,
        str::to_ascii_lowercase,
        to_lower_case,
    )
}

pub(super) fn convert_to_upper_case(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    convert_case(
        &arguments[0],
        environment,
        str::to_ascii_uppercase,
        to_upper_case,
    )
}

fn convert_case(
    value: &Value<'_>,
    environment: &dyn Environment,
    convert_ascii: fn(&str) -> String,
    convert_character: fn(char) -> char,
) -> FunctionResult {
    let text = format_value(value);
    if text.is_ascii() {
        return Ok(convert_ascii(&text).into());
    }
    let convert = |character| {
        environment
            .record_work(STEP_COST)
            .map(|()| convert_character(character))
    };
    text.chars()
        .map(convert)
        .collect::<Result<String, _>>()
        .map(Value::from)
}

/// `pg_substring(text or blob, start[, length])`. Positions before the first are counted too.
pub(super) fn take_substring(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let start = arguments[1].get_integer()?.saturating_sub(1);
    let end = match arguments.get(2).map(Value::get_integer).transpose()? {
        Some(..0) => {
            let message = "negative substring length not allowed";
            return Err(SqlError::new(SqlState::SUBSTRING_ERROR, message));
        }
        Some(length) => start.saturating_add(length),
        None => i64::MAX,
    };
    let indexes = [start, end].map(|index| index.max(0) as usize);
    if let Value::Blob(blob) = &arguments[0] {
        let [start, end] = indexes.map(|index| index.min(blob.len()));
        return Ok(Value::Blob(blob[start..end].to_vec().into()));
    }
    let text = format_value(&arguments[0]);
    let find_offset = |index| {
        text.char_indices()
            .nth(index)
            .map_or(text.len(), |(offset, _)| offset)
    };
    let [start, end] = indexes.map(find_offset);
    Ok(text[start..end].to_owned().into())
}

/// Iterates over the parts of `text` between the occurrences of `delimiter`. An empty one has none.
fn find_parts<'a>(
    text: &'a str,
    delimiter: &'a str,
    environment: &'a dyn Environment,
) -> impl Iterator<Item = Result<Range<usize>, SqlError>> + 'a {
    let offsets =
        memmem::find_iter(text.as_bytes(), delimiter).take_while(|_| !delimiter.is_empty());
    offsets.chain([text.len()]).scan(0, |start, end| {
        let part = std::mem::replace(start, end + delimiter.len())..end;
        Some(
            environment
                .record_work(STEP_COST + part.len())
                .map(|()| part),
        )
    })
}

fn count_parts(
    text: &str,
    delimiter: &str,
    environment: &dyn Environment,
) -> Result<usize, SqlError> {
    find_parts(text, delimiter, environment).try_fold(0, |count, part| part.map(|_| count + 1))
}

pub(super) fn replace_all(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let [text, needle, replacement] = [0, 1, 2].map(|index| format_value(&arguments[index]));
    let match_count = count_parts(&text, &needle, environment)? - 1;
    let size = text.len() - match_count * needle.len() + match_count * replacement.len();
    environment.check_value_size(size)?;
    let mut output = String::with_capacity(size);
    for (index, part) in find_parts(&text, &needle, environment).enumerate() {
        output += if index == 0 { "" } else { &replacement };
        output += &text[part?];
    }
    Ok(output.into())
}

pub(super) fn split_part(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let [text, delimiter] = [0, 1].map(|index| format_value(&arguments[index]));
    let index = match arguments[2].get_integer()? {
        0 => return Err(create_argument_error("field position must not be zero")),
        position @ 1.. => position - 1,
        position => position + count_parts(&text, &delimiter, environment)? as i64,
    };
    let mut parts = find_parts(&text, &delimiter, environment);
    let part = usize::try_from(index)
        .ok()
        .and_then(|index| parts.nth(index));
    Ok(text[part.transpose()?.unwrap_or_default()]
        .to_owned()
        .into())
}

pub(super) fn quote_literal(value: &Value<'_>) -> String {
    match format_value(value) {
        _ if *value == Value::Null => "NULL".to_owned(),
        text if text.contains('\\') => format!("E{}", quote_string(&text.replace('\\', "\\\\"))),
        text => quote_string(&text),
    }
}

/// `pg_format(format, text, ...)`.
pub(super) fn format_arguments(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    const HINT: &str = "format has %s, %I, %L and %%. SQLite's printf has numbers.";
    let mut arguments = arguments.iter();
    let Some(Value::Text(template)) = arguments.next() else {
        return Ok(Value::Null);
    };
    let mut take_argument = || {
        (arguments.next()).ok_or_else(|| create_argument_error("too few arguments for format()"))
    };
    let (mut output, mut rest) = (String::new(), &**template);
    while let Some((text, specifier)) = rest.split_once('%') {
        output += text;
        environment.record_work(STEP_COST)?;
        let unflagged = specifier.trim_start_matches('-');
        let (width, letter) =
            unflagged.split_at(unflagged.bytes().take_while(u8::is_ascii_digit).count());
        let field = match letter.chars().next() {
            Some('%') if letter.len() == specifier.len() => "%".into(),
            Some('s') => match take_argument()? {
                Value::Null => "".into(),
                value => format_value(value),
            },
            Some('L') => quote_literal(take_argument()?).into(),
            Some('I') => match take_argument()? {
                Value::Null => {
                    return Err(SqlError::new(
                        SqlState::NULL_VALUE_NOT_ALLOWED,
                        "null values cannot be formatted as an SQL identifier",
                    ));
                }
                value => format_name(&format_value(value)).into(),
            },
            Some(symbol @ ('*' | '$')) => {
                return Err(create_unsupported_error(
                    &format!("a format() specifier with {symbol}"),
                    HINT,
                ));
            }
            _ => {
                return Err(
                    create_argument_error("unrecognized format() type specifier").with_hint(HINT),
                );
            }
        };
        let width = format!("0{width}").parse().unwrap_or(u32::MAX) as usize;
        let padding_size = width.saturating_sub(field.chars().count());
        environment.check_value_size(output.len() + field.len() + padding_size)?;
        match (specifier.starts_with('-'), " ".repeat(padding_size)) {
            (true, padding) => output.extend([&*field, &padding]),
            (false, padding) => output.extend([&padding, &*field]),
        }
        rest = &letter[1..];
    }
    Ok((output + rest).into())
}

/// `pg_format_type(OID, modifier or NULL)`.
pub(super) fn format_type(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let Value::Integer(type_oid) = arguments[0] else {
        return Ok(Value::Null);
    };
    let modifier = arguments[1].to_exact_integer();
    Ok(match Type::from_oid(TypeOid(type_oid as u32)) {
        _ if type_oid == 0 => "-".into(),
        Some(Type::Char(_)) if modifier == Some(-1) => "bpchar".into(),
        Some(Type::BIT) if modifier == Some(-1) => Type::BIT.format_cast_target().into(),
        Some(data_type) => data_type
            .with_modifier(modifier.unwrap_or(-1) as i32)
            .to_string()
            .into(),
        None => "???".into(),
    })
}

//! Padding, translating, encoding and hashing strings.

use std::collections::HashMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use tenure_protocol::{SqlError, SqlState};

use super::text::{to_lower_case, to_upper_case};
use super::{ASCII_PATTERN_PREFIX, FunctionResult};
use crate::codec::{decode_text, format_value, parse_text};
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_argument_error, create_unsupported_error};
use crate::types::Type;
use crate::value::Value;

/// The cost of one byte, in the units of [`Environment::record_work`].
pub(super) const BYTE_COST: usize = 8;
const BASE64_LINE_LENGTH: usize = 76;

pub(super) fn get_bytes<'a>(value: &'a Value<'_>) -> &'a [u8] {
    match value {
        Value::Text(text) => text.as_bytes(),
        Value::Blob(blob) => blob,
        _ => &[],
    }
}

/// `pg_string(name of the SQL function, argument, argument, argument)`.
pub(super) fn call_string_function(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    environment.record_work(BYTE_COST * arguments[1].get_size())?;
    let [name, text, second, third] = [0, 1, 2, 3].map(|index| format_value(&arguments[index]));
    let get_count = || {
        arguments[2]
            .get_integer()
            .map(|count| count.max(0) as usize)
    };
    Ok(Value::from(match &*name {
        "reverse" => text.chars().rev().collect(),
        "repeat" => {
            environment.check_value_size(text.len().saturating_mul(get_count()?))?;
            text.repeat(get_count()?)
        }
        "lpad" | "rpad" => {
            environment.check_value_size(get_count()?)?;
            let kept = String::from_iter(text.chars().take(get_count()?));
            let padding = String::from_iter(
                third
                    .chars()
                    .cycle()
                    .take(get_count()? - kept.chars().count()),
            );
            if name == "lpad" {
                padding + &kept
            } else {
                kept + &padding
            }
        }
        "initcap" => {
            let pairs = text.chars().zip(std::iter::once(' ').chain(text.chars()));
            pairs
                .map(|(it, previous)| {
                    // `second` selects the collation.
                    let has_class =
                        |character: char| character.is_ascii() || second != ASCII_PATTERN_PREFIX;
                    if !has_class(it) {
                        it
                    } else if has_class(previous) && previous.is_alphanumeric() {
                        to_lower_case(it)
                    } else {
                        to_upper_case(it)
                    }
                })
                .collect()
        }
        _ => {
            let (mut replacements, mut targets) = (HashMap::new(), third.chars());
            for source in second.chars() {
                replacements.entry(source).or_insert(targets.next());
            }
            String::from_iter(
                text.chars()
                    .filter_map(|it| replacements.get(&it).copied().unwrap_or(Some(it))),
            )
        }
    }))
}

pub(super) fn create_character(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let code = u32::try_from(arguments[0].get_integer()?)
        .map_err(|_| create_argument_error("character number must be positive"))?;
    let character = char::from_u32(code)
        .filter(|_| code != 0)
        .map(|it| it.to_string().into());
    character.ok_or_else(|| {
        SqlError::new(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            format!("no character has the number {code}"),
        )
    })
}

fn create_format_error(format: &str) -> SqlError {
    create_argument_error(format!(
        "unrecognized encoding: \"{}\"",
        abbreviate_text(format)
    ))
}

pub(super) fn encode_bytes(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let bytes = get_bytes(&arguments[0]);
    environment.record_work(BYTE_COST * bytes.len())?;
    environment.check_value_size(bytes.len() / 3 * 4)?;
    Ok(Value::from(
        match &*format_value(&arguments[1]).to_ascii_lowercase() {
            "hex" => hex::encode(bytes),
            "base64" => {
                let lines = bytes
                    .chunks(BASE64_LINE_LENGTH / 4 * 3)
                    .map(|chunk| BASE64_STANDARD.encode(chunk));
                lines
                    .map(|line| {
                        if line.len() == BASE64_LINE_LENGTH && !line.ends_with('=') {
                            line + "\n"
                        } else {
                            line
                        }
                    })
                    .collect()
            }
            "escape" => bytes.iter().fold(String::new(), |text, byte| match byte {
                b'\\' => text + "\\\\",
                0 | 128.. => text + &format!("\\{byte:03o}"),
                _ => text + char::from(*byte).encode_utf8(&mut [0; 1]),
            }),
            other => return Err(create_format_error(other)),
        },
    ))
}

pub(super) fn decode_bytes(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let text = format_value(&arguments[0]);
    environment.record_work(BYTE_COST * text.len())?;
    match &*format_value(&arguments[1]).to_ascii_lowercase() {
        "hex" => parse_text(Type::Bytea, &format!("\\x{text}"), environment).map(Value::into_owned),
        "escape" => parse_text(Type::Bytea, &format!("\\000{text}"), environment)
            .map(|it| Value::Blob(get_bytes(&it)[1..].to_vec().into())),
        "base64" => (BASE64_STANDARD
            .decode(text.replace([' ', '\t', '\r', '\n'], ""))
            .map(|bytes| Value::Blob(bytes.into())))
        .map_err(|error| create_argument_error(format!("invalid base64 data: {error}"))),
        other => Err(create_format_error(other)),
    }
}

/// `pg_convert(value, encoding)` turns bytes into text, and text into bytes.
pub(super) fn convert_encoding(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    if !format_value(&arguments[1])
        .replace('-', "")
        .eq_ignore_ascii_case("utf8")
    {
        return Err(create_unsupported_error(
            "an encoding other than UTF8",
            "Convert the text in the client.",
        ));
    }
    match &arguments[0] {
        Value::Blob(bytes) => Ok(decode_text(bytes)?.to_owned().into()),
        text => Ok(Value::Blob(get_bytes(text).to_vec().into())),
    }
}

/// `overlay(text, replacement, start[, count])`.
pub(super) fn replace_range(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let (text, replacement, start) = (
        format_value(&arguments[0]),
        format_value(&arguments[1]),
        arguments[2].get_integer()?,
    );
    if start < 1 {
        return Err(SqlError::new(
            SqlState::SUBSTRING_ERROR,
            "negative substring length not allowed",
        ));
    }
    let count = arguments
        .get(3)
        .map_or(Ok(replacement.chars().count() as i64), Value::get_integer)?;
    let tail = text
        .chars()
        .skip((start - 1).saturating_add(count).max(0) as usize);
    Ok(String::from_iter(
        text.chars()
            .take(start as usize - 1)
            .chain(replacement.chars())
            .chain(tail),
    )
    .into())
}

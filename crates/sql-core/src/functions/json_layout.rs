//! The functions that write a JSON document's tokens again, in one pass.

use super::FunctionResult;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::json;
use crate::value::Value;

const INDENTATION: &str = "    ";

/// `document` is normalized.
fn list_tokens(mut document: &str) -> impl Iterator<Item = &str> + Clone {
    std::iter::from_fn(move || {
        document = document.trim_ascii_start();
        let mut is_escaped = false;
        let length = match document.bytes().next()? {
            b'"' => {
                2 + document.bytes().skip(1).position(|byte| {
                    let is_end = byte == b'"' && !is_escaped;
                    is_escaped = byte == b'\\' && !is_escaped;
                    is_end
                })?
            }
            b'[' | b']' | b'{' | b'}' | b',' | b':' => 1,
            _ => document.find([',', ']', '}']).unwrap_or(document.len()),
        };
        let token;
        (token, document) = document.split_at(length);
        Some(token)
    })
}

/// `jsonb_pretty`.
pub(super) fn indent_document(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let document = json::normalize_document(&format_value(&arguments[0]), environment)?;
    let (mut output, mut depth, mut starts_line) = (String::new(), 0, false);
    for token in list_tokens(&document) {
        let (opens, closes) = (matches!(token, "[" | "{"), matches!(token, "]" | "}"));
        depth -= usize::from(closes);
        if starts_line || closes {
            output.extend(
                ["\n"]
                    .into_iter()
                    .chain(std::iter::repeat_n(INDENTATION, depth)),
            );
            environment.check_value_size(output.len())?;
        }
        output += if token == ":" { ": " } else { token };
        (depth, starts_line) = (depth + usize::from(opens), opens || token == ",");
    }
    Ok(output.into())
}

/// `jsonb_strip_nulls`.
pub(super) fn remove_null_members(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let document = json::normalize_document(&format_value(&arguments[0]), environment)?;
    let (mut output, mut tokens) = (
        String::new(),
        list_tokens(&document).filter(|token| *token != ","),
    );
    while let Some(token) = tokens.next() {
        if tokens.clone().take(2).eq([":", "null"]) {
            tokens.nth(1);
            continue;
        } else if !(output.is_empty()
            || output.ends_with(['[', '{', ' '])
            || matches!(token, ":" | "]" | "}"))
        {
            output += ", ";
        }
        output += if token == ":" { ": " } else { token };
    }
    Ok(output.into())
}

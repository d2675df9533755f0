//! PostgreSQL's text functions that SQLite lacks, and the bounds of a pattern's prefix.

use tenure_protocol::SqlError;

use crate::codec::format_value;
use crate::errors::create_argument_error;
use crate::functions::FunctionResult;
use crate::value::Value;

/// Calls `function` with the text of the first argument, unless any argument is NULL.
pub(super) fn apply_to_text(
    arguments: &[Value<'_>],
    function: impl FnOnce(&str) -> FunctionResult,
) -> FunctionResult {
    match arguments.contains(&Value::Null) {
        true => Ok(Value::Null),
        false => function(&format_value(&arguments[0])),
    }
}

fn get_integer(value: &Value<'_>) -> Result<i64, SqlError> {
    let integer = value
        .to_exact_integer()
        .or_else(|| format_value(value).parse().ok());
    integer.ok_or_else(|| create_argument_error("the count or position must be an integer"))
}

/// Splits after `count` characters, or before the last `-count`.
fn split_at_character(text: &str, count: i64) -> (&str, &str) {
    let mut offsets = text.char_indices().map(|(offset, _)| offset);
    text.split_at(match usize::try_from(count) {
        Ok(count) => offsets.nth(count).unwrap_or(text.len()),
        Err(_) => offsets.nth_back(!count as usize).unwrap_or(0),
    })
}

pub(super) fn take_left(arguments: &[Value<'_>]) -> FunctionResult {
    apply_to_text(arguments, |text| {
        let (left, _) = split_at_character(text, get_integer(&arguments[1])?);
        Ok(left.to_owned().into())
    })
}

pub(super) fn take_right(arguments: &[Value<'_>]) -> FunctionResult {
    apply_to_text(arguments, |text| {
        let right = match get_integer(&arguments[1])? {
            0 => "",
            count => split_at_character(text, count.saturating_neg()).1,
        };
        Ok(right.to_owned().into())
    })
}

pub(super) fn split_part(arguments: &[Value<'_>]) -> FunctionResult {
    apply_to_text(arguments, |text| {
        let delimiter = format_value(&arguments[1]);
        let part = match get_integer(&arguments[2])? {
            0 => return Err(create_argument_error("the position must not be zero")),
            position if delimiter.is_empty() => matches!(position, 1 | -1).then_some(text),
            position @ 1.. => text.split(&*delimiter).nth(position as usize - 1),
            position => text.rsplit(&*delimiter).nth(!position as usize),
        };
        Ok(part.unwrap_or_default().to_owned().into())
    })
}

/// Returns the first argument up to any character of the second.
fn find_prefix(arguments: &[Value<'_>]) -> String {
    let [Value::Text(pattern), Value::Text(terminators)] = arguments else {
        return String::new();
    };
    // A valid ESCAPE adds only one.
    let terminators = Vec::from_iter(terminators.chars().take(8).chain(['\0']));
    let end = pattern.find(&terminators[..]).unwrap_or(pattern.len());
    pattern[..end].to_owned()
}

pub(super) fn find_lower_bound(arguments: &[Value<'_>]) -> FunctionResult {
    Ok(find_prefix(arguments).into())
}

/// Returns a value after all text that starts with the prefix.
pub(super) fn find_upper_bound(arguments: &[Value<'_>]) -> FunctionResult {
    let mut prefix = find_prefix(arguments);
    Ok(
        match prefix.pop().and_then(|last| (last..=char::MAX).nth(1)) {
            Some(next) => format!("{prefix}{next}").into(),
            None => Value::Blob(Vec::new().into()),
        },
    )
}

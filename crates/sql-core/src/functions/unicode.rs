//! Unicode's normal forms, and `unaccent`.

use std::sync::LazyLock;

use unicode_normalization::UnicodeNormalization;

use super::FunctionResult;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_argument_error, create_unsupported_error};
use crate::value::Value;

/// The cost of one result character, in the units of [`Environment::record_work`].
const CHARACTER_COST: usize = 64;
const CHARACTERS_PER_CHECK: usize = 4096;
/// A run of combining marks is buffered and sorted at once.
const MAX_MARK_COUNT: usize = 1 << 16;

/// In the order of the characters. `scripts/update-unaccent-rules` writes the file, which has a character and its replacement in each line.
static UNACCENT_RULES: LazyLock<Vec<(char, &str)>> = LazyLock::new(|| {
    let lines = include_str!("unaccent_rules.txt").lines().map(str::chars);
    Vec::from_iter(lines.filter_map(|mut it| Some((it.next()?, it.as_str().strip_suffix('|')?))))
});

fn collect_text(
    characters: impl Iterator<Item = char>,
    environment: &dyn Environment,
) -> FunctionResult {
    let mut text = String::new();
    for (index, character) in characters.enumerate() {
        if (index + 1) % CHARACTERS_PER_CHECK == 0 {
            environment.record_work(CHARACTER_COST * CHARACTERS_PER_CHECK)?;
            environment.check_value_size(text.len())?;
        }
        text.push(character);
    }
    Ok(text.into())
}

/// `pg_normalize(text, form)`.
pub(super) fn normalize_text(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (text, form) = (format_value(&arguments[0]), format_value(&arguments[1]));
    if text.len() > MAX_MARK_COUNT {
        environment.record_work(CHARACTER_COST * text.len())?;
        let mut runs = text.split(|it| !unicode_normalization::char::is_combining_mark(it));
        if runs.any(|it| it.len() > MAX_MARK_COUNT) {
            let feature =
                format!("normalizing over {MAX_MARK_COUNT} bytes of consecutive combining marks");
            return Err(create_unsupported_error(&feature, "Split the text."));
        }
    }
    match &*form.to_ascii_uppercase() {
        "NFC" => collect_text(text.nfc(), environment),
        "NFD" => collect_text(text.nfd(), environment),
        "NFKC" => collect_text(text.nfkc(), environment),
        "NFKD" => collect_text(text.nfkd(), environment),
        _ => Err(create_argument_error(format!(
            "invalid normalization form: {}",
            abbreviate_text(&form)
        ))),
    }
}

/// `pg_is_normalized(text, form)`.
pub(super) fn is_normalized(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    Ok((normalize_text(arguments, environment)? == arguments[0]).into())
}

pub(super) fn remove_accents(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let text = format_value(&arguments[0]);
    let parts = text.split_inclusive(|_| true).map(|part| {
        let character = part.chars().next().filter(|it| !it.is_ascii());
        let index =
            character.and_then(|it| UNACCENT_RULES.binary_search_by_key(&it, |rule| rule.0).ok());
        index.map_or(part, |index| UNACCENT_RULES[index].1)
    });
    collect_text(parts.flat_map(str::chars), environment)
}

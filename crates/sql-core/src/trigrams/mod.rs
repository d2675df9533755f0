//! The extension `pg_trgm`: the trigrams of a text, and the measures of similarity that count them.
//!
//! A word is a run of letters and digits. It is converted to lower case, and has two spaces before it and one after.

mod patterns;
mod word_similarity;

use std::collections::BTreeSet;

use tenure_protocol::SqlError;

pub(crate) use self::patterns::{convert_glob, convert_regexp};
pub(crate) use self::word_similarity::measure_word_similarity;
use crate::environment::Environment;
use crate::functions::{is_alphanumeric, to_lower_case};

/// The cost of one character, in the units of [`Environment::record_work`].
const CHARACTER_COST: usize = 64;

/// Three ASCII characters, or the hash of any others.
pub(crate) type Trigram = [u8; 3];

#[derive(Clone, Copy)]
pub(crate) struct Occurrence {
    pub trigram: Trigram,
    starts_word: bool,
    ends_word: bool,
}

fn create_trigram(characters: [char; 3]) -> Trigram {
    if characters.iter().all(char::is_ascii) {
        return characters.map(|it| it as u8);
    }
    let [first, second, third, _] =
        compute_legacy_checksum(&String::from_iter(characters)).to_le_bytes();
    [first, second, third]
}

/// `show_trgm` and the order of `tsquery` reveal this checksum. It has the table of CRC-32, but shifts the other way.
pub(crate) fn compute_legacy_checksum(text: &str) -> u32 {
    let shift_bit = |bits: u32, _| (bits >> 1) ^ ((bits & 1) * 0xedb8_8320);
    let add_byte =
        |hash: u32, byte| (hash << 8) ^ (0..8).fold((hash >> 24) ^ u32::from(byte), shift_bit);
    !text.bytes().fold(u32::MAX, add_byte)
}

/// Visits the trigrams that every text with `characters` has, in their order. `None` stands for any text.
pub(crate) fn visit_trigrams(
    characters: impl Iterator<Item = Option<char>>,
    environment: &dyn Environment,
    mut visit: impl FnMut(Occurrence) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    const PADDING: Option<char> = Some(' ');
    let mut previous = [PADDING; 2];
    for (index, character) in characters.chain([PADDING]).enumerate() {
        if index % 64 == 63 {
            environment.record_work(64 * CHARACTER_COST)?;
        }
        let current = character.map(|it| match to_lower_case(it) {
            letter if is_alphanumeric(letter) => letter,
            _ => ' ',
        });
        if let ([Some(first), Some(second)], Some(third)) = (previous, current)
            && (second != ' ' || third != ' ')
        {
            visit(Occurrence {
                trigram: create_trigram([first, second, third]),
                starts_word: second == ' ',
                ends_word: third == ' ',
            })?;
        }
        previous = if current == PADDING {
            [PADDING; 2]
        } else {
            [previous[1], current]
        };
    }
    Ok(())
}

pub(crate) fn list_distinct_trigrams(
    text: &str,
    environment: &dyn Environment,
) -> Result<BTreeSet<Trigram>, SqlError> {
    let mut trigrams = BTreeSet::new();
    visit_trigrams(text.chars().map(Some), environment, |occurrence| {
        trigrams.insert(occurrence.trigram);
        Ok(())
    })?;
    Ok(trigrams)
}

/// Returns the elements of `show_trgm`.
pub(crate) fn format_trigrams(
    text: &str,
    environment: &dyn Environment,
) -> Result<impl Iterator<Item = String> + use<>, SqlError> {
    let trigrams = list_distinct_trigrams(text, environment)?.into_iter();
    // PostgreSQL orders them by signed bytes.
    let ordered = BTreeSet::from_iter(trigrams.map(|it| it.map(u8::cast_signed)));
    Ok(ordered.into_iter().map(|signed_bytes| {
        let bytes = signed_bytes.map(i8::cast_unsigned);
        match bytes
            .iter()
            .all(|it| it.is_ascii_alphanumeric() || *it == b' ')
        {
            true => String::from_iter(bytes.map(char::from)),
            false => format!("0x{}", hex::encode(bytes)),
        }
    }))
}

/// Returns the share of the common trigrams among those of two sets with `sizes`.
fn compute_ratio(common_count: usize, sizes: [usize; 2]) -> f32 {
    common_count as f32 / (sizes[0] + sizes[1] - common_count).max(1) as f32
}

pub(crate) fn measure_similarity(
    left: &str,
    right: &str,
    environment: &dyn Environment,
) -> Result<f32, SqlError> {
    let left = list_distinct_trigrams(left, environment)?;
    let right = list_distinct_trigrams(right, environment)?;
    Ok(compute_ratio(
        left.intersection(&right).count(),
        [left.len(), right.len()],
    ))
}

/// Returns how many of a text's `trigram_count` trigrams another must have, for any similarity to reach `threshold`.
pub(crate) fn count_required_trigrams(trigram_count: usize, threshold: f64) -> usize {
    let is_enough =
        |count: &usize| f64::from(compute_ratio(*count, [trigram_count, *count])) >= threshold;
    (0..=trigram_count)
        .find(is_enough)
        .unwrap_or(trigram_count + 1)
}

//! The type `tsvector`: distinct lexemes in ascending order, each with its positions. Its text format is stored.

use std::borrow::Cow;
use std::collections::BTreeMap;

use tenure_protocol::{SqlError, SqlState};

use super::scanner::Scanner;
use super::{Configuration, ITEM_COST, check_lexeme_size, create_syntax_error, write_quoted};
use crate::environment::{Environment, NoEnvironment};
use crate::functions::is_space;
use crate::types::Type;

/// PostgreSQL's limits. A later word has the last position.
pub(super) const MAX_POSITION: u16 = (1 << 14) - 1;
const MAX_POSITION_COUNT: usize = 256;
const MAX_VECTOR_SIZE: usize = (1 << 20) - 1;

/// From 0 for `D`, which is the default, to 3 for `A`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Weight(pub u8);

impl Weight {
    pub fn from_letter(letter: char) -> Option<Self> {
        matches!(letter, 'a'..='d' | 'A'..='D')
            .then(|| Self(b'D' - letter.to_ascii_uppercase() as u8))
    }

    pub fn to_letter(self) -> char {
        char::from(b'D' - self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub number: u16,
    pub weight: Weight,
}

impl Position {
    pub fn new(number: usize, weight: Weight) -> Self {
        Self {
            number: number.min(MAX_POSITION.into()) as u16,
            weight,
        }
    }
}

/// A lexeme of a stored value.
pub(super) struct Entry<'a> {
    pub lexeme: Cow<'a, str>,
    position_list: &'a str,
}

impl Entry<'_> {
    pub fn has_positions(&self) -> bool {
        !self.position_list.is_empty()
    }

    pub fn iter_positions(&self) -> impl Iterator<Item = Position> {
        self.position_list.split_terminator(',').map(|text| {
            let weight = text.chars().next_back().and_then(Weight::from_letter);
            let digits = &text[..text.len() - usize::from(weight.is_some())];
            Position::new(digits.parse().unwrap_or(1), weight.unwrap_or_default())
        })
    }
}

/// A stored value.
pub(super) struct Vector<'a> {
    pub entries: Vec<Entry<'a>>,
}

impl<'a> Vector<'a> {
    pub fn from_stored(text: &'a str, environment: &dyn Environment) -> Result<Self, SqlError> {
        environment.record_work(4 * text.len())?;
        let (mut scanner, mut entries) = (Scanner { rest: text }, Vec::new());
        while let Some(quoted) = scanner.rest.strip_prefix('\'') {
            let size = quoted.bytes().position(|it| matches!(it, b'\'' | b'\\'));
            let lexeme = match size.map(|it| quoted.split_at(it)) {
                Some((lexeme, rest)) if rest.starts_with('\'') && !rest.starts_with("''") => {
                    scanner.rest = &rest[1..];
                    lexeme.into()
                }
                _ => scanner.take_lexeme("").unwrap_or_default().into(),
            };
            let size = scanner.rest.bytes().take_while(|it| *it != b' ').count();
            entries.push(Entry {
                lexeme,
                position_list: scanner.rest.get(1..size).unwrap_or_default(),
            });
            scanner.rest = scanner.rest.get(size + 1..).unwrap_or_default();
        }
        Ok(Self { entries })
    }

    /// Returns the index of the first entry that is `text`, or with `is_prefix` starts with it, and all such entries.
    pub fn find_entries(&self, text: &str, is_prefix: bool) -> (usize, &[Entry<'a>]) {
        let start = self.entries.partition_point(|it| *it.lexeme < *text);
        let rest = &self.entries[start..];
        let count = rest
            .partition_point(|it| it.lexeme == text || is_prefix && it.lexeme.starts_with(text));
        (start, &rest[..count])
    }

    /// Keeps each entry for which `convert` returns positions.
    pub fn convert_entries(
        &self,
        environment: &dyn Environment,
        convert: impl Fn(&Entry<'_>) -> Option<Vec<Position>>,
    ) -> Result<VectorBuilder, SqlError> {
        let mut builder = VectorBuilder::default();
        for entry in &self.entries {
            if let Some(positions) = convert(entry) {
                builder.add_entry(&entry.lexeme, positions, environment)?;
            }
        }
        Ok(builder)
    }

    /// The positions of `other` follow the last one of this value.
    pub fn concatenate(
        &self,
        other: &Self,
        environment: &dyn Environment,
    ) -> Result<VectorBuilder, SqlError> {
        let mut builder =
            self.convert_entries(environment, |it| Some(it.iter_positions().collect()))?;
        let offset = builder.entries.values().flatten().map(|it| it.number).max();
        for entry in &other.entries {
            let positions = entry.iter_positions();
            let shifted = positions
                .map(|it| Position::new(usize::from(it.number + offset.unwrap_or(0)), it.weight));
            let existing = builder.get_positions(&entry.lexeme, environment)?;
            shifted.for_each(|it| append_position(existing, it, MAX_POSITION_COUNT));
        }
        Ok(builder)
    }
}

fn append_position(positions: &mut Vec<Position>, position: Position, max_count: usize) {
    if positions.len() < max_count
        && positions
            .last()
            .is_none_or(|it| it.number < position.number)
    {
        positions.push(position);
    }
}

/// Returns the size of lexemes and positions in PostgreSQL's memory, which limits and orders its values.
fn measure_entries(entries: impl Iterator<Item = (usize, usize)>) -> usize {
    entries.fold(
        0,
        |size, (lexeme_size, position_count)| match position_count {
            0 => size + lexeme_size,
            _ => (size + lexeme_size).next_multiple_of(2) + 2 * (1 + position_count),
        },
    )
}

fn check_vector_size(size: usize) -> Result<(), SqlError> {
    match size {
        ..=MAX_VECTOR_SIZE => Ok(()),
        _ => Err(SqlError::new(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            format!("string is too long for tsvector (over {MAX_VECTOR_SIZE} bytes)"),
        )),
    }
}

#[derive(Default)]
pub(super) struct VectorBuilder {
    entries: BTreeMap<String, Vec<Position>>,
    total_lexeme_size: usize,
    /// The position of the last word of the documents so far.
    pub last_position: usize,
}

impl VectorBuilder {
    pub fn parse(text: &str, environment: &dyn Environment) -> Result<Self, SqlError> {
        let (mut scanner, mut builder) = (Scanner { rest: text }, Self::default());
        let create_error = || create_syntax_error(Type::TSVECTOR, text);
        while scanner.skip_spaces() {
            let (lexeme, mut positions) = (
                scanner.take_lexeme("").ok_or_else(create_error)?,
                Vec::new(),
            );
            while scanner.accept(if positions.is_empty() { ':' } else { ',' }) {
                positions.push(take_position(&mut scanner).ok_or_else(create_error)?);
                environment.record_work(ITEM_COST)?;
                if positions.len() > 64 * MAX_POSITION_COUNT {
                    normalize_positions(&mut positions);
                }
            }
            builder.add_entry(&lexeme, positions, environment)?;
        }
        Ok(builder)
    }

    fn get_positions(
        &mut self,
        lexeme: &str,
        environment: &dyn Environment,
    ) -> Result<&mut Vec<Position>, SqlError> {
        environment.record_work(ITEM_COST + lexeme.len())?;
        let (total_size, entry) = (
            &mut self.total_lexeme_size,
            self.entries.entry(lexeme.to_owned()),
        );
        if matches!(entry, std::collections::btree_map::Entry::Vacant(_)) {
            *total_size += lexeme.len();
            check_lexeme_size(lexeme).and(check_vector_size(*total_size))?;
        }
        Ok(entry.or_default())
    }

    /// `positions` can have any order.
    pub fn add_entry(
        &mut self,
        lexeme: &str,
        positions: Vec<Position>,
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        let existing = self.get_positions(lexeme, environment)?;
        existing.extend(positions);
        normalize_positions(existing);
        environment.record_work(8 * existing.len())
    }

    /// Returns whether `text` has a lexeme.
    pub fn add_document(
        &mut self,
        configuration: Configuration,
        text: &str,
        environment: &dyn Environment,
    ) -> Result<bool, SqlError> {
        let (offset, mut has_lexeme) = (self.last_position, false);
        configuration.visit_words(text, environment, |word| {
            self.last_position = offset + word.position;
            if let Some(lexeme) = word.lexeme {
                let position = Position::new(self.last_position, Weight::default());
                append_position(
                    self.get_positions(&lexeme, environment)?,
                    position,
                    MAX_POSITION_COUNT - 1,
                );
                has_lexeme = true;
            }
            Ok(())
        })?;
        Ok(has_lexeme)
    }

    /// Returns the stored form.
    pub fn finish(self, environment: &dyn Environment) -> Result<String, SqlError> {
        check_vector_size(measure_entries(
            self.entries.iter().map(|it| (it.0.len(), it.1.len())),
        ))?;
        let (mut text, mut digits) = (String::new(), itoa::Buffer::new());
        for (lexeme, positions) in self.entries {
            environment.record_work(ITEM_COST + 16 * positions.len())?;
            text.extend((!text.is_empty()).then_some(' '));
            write_quoted(&lexeme, &mut text);
            for (index, Position { number, weight }) in positions.into_iter().enumerate() {
                text.push(if index == 0 { ':' } else { ',' });
                text.push_str(digits.format(number));
                text.extend((weight != Weight::default()).then(|| weight.to_letter()));
            }
        }
        Ok(text)
    }
}

/// Takes a number and its weight, which a comma, a space or the end must follow.
fn take_position(scanner: &mut Scanner<'_>) -> Option<Position> {
    let mut position = Position::new(
        scanner.take_number().filter(|it| *it > 0)? as usize,
        Weight::default(),
    );
    for character in scanner.take_while(|it| it != ',' && !is_space(it)).chars() {
        if !character.is_ascii_digit() {
            let weight = Weight::from_letter(if character == '*' { 'A' } else { character });
            position.weight = weight.filter(|_| position.weight == Weight::default())?;
        }
    }
    Some(position)
}

/// A repeated number keeps its highest weight.
fn normalize_positions(positions: &mut Vec<Position>) {
    positions.sort_by_key(|it| (it.number, std::cmp::Reverse(it.weight)));
    positions.dedup_by_key(|it| it.number);
    positions.truncate(MAX_POSITION_COUNT);
}

/// Returns the stored form of the `tsvector` of one document, whose parts are `texts`.
pub fn build_vector<'a>(
    configuration: Configuration,
    texts: impl IntoIterator<Item = &'a str>,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    let mut builder = VectorBuilder::default();
    for text in texts {
        builder.add_document(configuration, text, environment)?;
    }
    builder.finish(environment)
}

pub(crate) fn visit_lexemes(
    stored: &str,
    environment: &dyn Environment,
    mut visit: impl FnMut(&str) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    (Vector::from_stored(stored, environment)?.entries.iter()).try_for_each(|it| visit(&it.lexeme))
}

/// Returns bytes in PostgreSQL's order of `tsvector`, which starts with a value's size.
pub(crate) fn create_vector_key(stored: &str) -> Vec<u8> {
    let entries = Vector::from_stored(stored, &NoEnvironment).map_or(Vec::new(), |it| it.entries);
    let sizes = entries
        .iter()
        .map(|it| (it.lexeme.len(), it.iter_positions().count()));
    let mut key = Vec::from((4 * entries.len() + measure_entries(sizes)).to_be_bytes());
    key.extend(entries.len().to_be_bytes());
    for entry in &entries {
        key.push((!entry.has_positions()).into());
        key.extend(entry.lexeme.bytes().chain([0]));
        key.extend((!(entry.iter_positions().count() as u16)).to_be_bytes());
        for Position { number, weight } in entry.iter_positions() {
            key.extend((!(number << 2 | u16::from(weight.0))).to_be_bytes());
        }
    }
    key
}

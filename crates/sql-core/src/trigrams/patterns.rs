//! The trigrams that a text must have in order to match a pattern, in any letter case.

use std::str::Chars;

use tenure_protocol::SqlError;

use super::{Trigram, visit_trigrams};
use crate::environment::Environment;
use crate::functions::{to_lower_case, to_upper_case};
use crate::inverted::TermQuery;

/// Longer patterns are refused when they are matched.
const MAX_PATTERN_SIZE: usize = 32 << 10;
const MAX_GROUP_DEPTH: usize = 32;

type TrigramQuery<'a> = &'a dyn Fn(Trigram) -> TermQuery;

/// `None` stands for any text.
fn require_characters(
    characters: &[Option<char>],
    require_trigram: TrigramQuery<'_>,
    environment: &dyn Environment,
) -> Result<TermQuery, SqlError> {
    let mut queries = Vec::new();
    visit_trigrams(characters.iter().copied(), environment, |it| {
        queries.push(require_trigram(it.trigram));
        Ok(())
    })?;
    Ok(TermQuery::require_all(queries))
}

/// `pattern` is an operand of SQLite's `GLOB`.
pub(crate) fn convert_glob(
    pattern: &str,
    require_trigram: TrigramQuery<'_>,
    environment: &dyn Environment,
) -> Result<TermQuery, SqlError> {
    if pattern.len() > MAX_PATTERN_SIZE {
        return Ok(TermQuery::AllRows);
    }
    let (mut rest, mut characters) = (pattern.chars(), Vec::new());
    while let Some(character) = rest.next() {
        if character == '[' {
            // The first member can be a `]`.
            accept_character(&mut rest, '^');
            rest.by_ref().skip(1).find(|it| *it == ']');
        }
        characters.push(Some(character).filter(|it| !matches!(it, '*' | '?' | '[')));
    }
    require_characters(&characters, require_trigram, environment)
}

/// `pattern` is an operand of `~` or `~*`. Only its literal characters count.
pub(crate) fn convert_regexp(
    pattern: &str,
    require_trigram: TrigramQuery<'_>,
    environment: &dyn Environment,
) -> Result<TermQuery, SqlError> {
    let mut rest = pattern.strip_prefix("(?i)").unwrap_or(pattern).chars();
    match (pattern.len() <= MAX_PATTERN_SIZE).then(|| take_alternatives(&mut rest, 0)) {
        Some(Some(alternatives)) => {
            require_alternative(&alternatives, require_trigram, environment)
        }
        _ => Ok(TermQuery::AllRows),
    }
}

/// One alternative of a regular expression.
struct Sequence {
    /// `None` stands for any text.
    characters: Vec<Option<char>>,
    /// The alternatives of each group that must match.
    groups: Vec<Vec<Sequence>>,
}

fn require_alternative(
    alternatives: &[Sequence],
    require_trigram: TrigramQuery<'_>,
    environment: &dyn Environment,
) -> Result<TermQuery, SqlError> {
    let mut queries = Vec::new();
    for Sequence { characters, groups } in alternatives {
        let mut parts = vec![require_characters(
            characters,
            require_trigram,
            environment,
        )?];
        for group in groups {
            parts.push(require_alternative(group, require_trigram, environment)?);
        }
        queries.push(TermQuery::require_all(parts));
    }
    Ok(TermQuery::require_any(queries))
}

fn accept_character(rest: &mut Chars<'_>, character: char) -> bool {
    rest.as_str().starts_with(character) && rest.next().is_some()
}

/// Takes the rest of a group, or at a `depth` of 0 the whole pattern. Returns `None` at any unknown syntax.
fn take_alternatives(rest: &mut Chars<'_>, depth: usize) -> Option<Vec<Sequence>> {
    let mut alternatives = vec![take_sequence(rest, depth)?];
    while accept_character(rest, '|') {
        alternatives.push(take_sequence(rest, depth)?);
    }
    (accept_character(rest, ')') == (depth > 0)).then_some(alternatives)
}

fn take_sequence(rest: &mut Chars<'_>, depth: usize) -> Option<Sequence> {
    let (mut characters, mut groups) = (vec![None], Vec::new());
    while !rest.as_str().starts_with(['|', ')'])
        && let Some(character) = rest.next()
    {
        let mut group = None;
        let literal = match character {
            '(' if depth < MAX_GROUP_DEPTH => {
                if accept_character(rest, '?') {
                    accept_character(rest, ':').then_some(())?;
                }
                group = Some(take_alternatives(rest, depth + 1)?);
                None
            }
            '[' => skip_bracket_expression(rest).map(|()| None)?,
            '.' => None,
            // Either end of the text also ends a word.
            '^' | '$' => Some(' '),
            '\\' => match rest.next()? {
                escape if "dDsSwWAZyYmM".contains(escape) => None,
                escape => Some(Some(escape).filter(|it| !it.is_alphanumeric())?),
            },
            '(' | '*' | '+' | '?' | '{' => return None,
            // Ignoring the case, some letters match one whose lower case differs from theirs.
            _ => {
                Some(character).filter(|it| to_lower_case(to_upper_case(*it)) == to_lower_case(*it))
            }
        };
        let quantifier = rest.clone().next().filter(|it| "*+?{".contains(*it));
        if matches!(quantifier, None | Some('+')) {
            characters.push(literal);
            groups.extend(group);
        }
        if quantifier.is_some() {
            if rest.next() == Some('{') {
                rest.find(|it| !matches!(it, '0'..='9' | ','))
                    .filter(|it| *it == '}')?;
            }
            accept_character(rest, '?');
            characters.push(None);
        }
    }
    characters.push(None);
    Some(Sequence { characters, groups })
}

/// Follows its `[`. Returns `None` if it has a class or an escape.
fn skip_bracket_expression(rest: &mut Chars<'_>) -> Option<()> {
    accept_character(rest, '^');
    accept_character(rest, ']');
    (rest.find(|it| matches!(it, '[' | ']' | '\\'))? == ']').then_some(())
}

//! The functions that use the text which a regular expression matches.
//!
//! PostgreSQL takes the longest match at the first position, and `regex_lite` the first that it finds there. The two
//! agree unless the pattern has an alternative or a quantified group, so only then are longer matches searched for.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;

use regex_lite::{Captures, Regex};
use tenure_protocol::{SqlError, SqlState};

use super::FunctionResult;
use super::legacy::regexp::{check_text_size, compile_pattern};
use super::regexp::{Source, translate_pattern};
use super::regexp_groups::{Match, Node, assign_groups};
use super::sets::{RowsResult, create_rows};
use crate::codec::array::build_array;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::errors::{create_argument_error, create_unsupported_error};
use crate::value::Value;

/// The cost of a search, besides that of its text, in the units of [`Environment::record_work`].
const SEARCH_COST: usize = 256;

struct Matcher {
    source: Source,
    regex: Regex,
    /// If the pattern has a choice, each matches a whole part of the text. The index tells whether that starts and ends the text.
    part_regexes: Vec<Regex>,
    characters: BTreeSet<char>,
    /// Present if the pattern has a choice and a capturing group.
    tree: Option<Node>,
}

thread_local! {
    /// A statement uses the same pattern for each row. A call takes it out, since other statements run during a search.
    static LAST_MATCHER: Cell<Option<Matcher>> = const { Cell::new(None) };
}

impl Matcher {
    fn compile(source: Source) -> Result<Self, SqlError> {
        let compile = |text: &str| {
            compile_pattern(text).map_err(|error| {
                SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, &error.message)
                    .with_origin(error.get_origin())
            })
        };
        let translation = translate_pattern(&source, Some([true; 2]))?;
        let part_anchors = [[false, false], [false, true], [true, false], [true, true]]
            .into_iter()
            .filter(|_| translation.has_choice);
        let compile_part = |anchors| {
            compile(&format!(
                "^(?:{})$",
                translate_pattern(&source, Some(anchors))?.text
            ))
        };
        let regex = compile(&translation.text)?;
        Ok(Self {
            tree: (translation.has_choice && regex.captures_len() > 1)
                .then(|| Node::parse_translation(&translation.text)),
            regex,
            part_regexes: part_anchors.map(compile_part).collect::<Result<_, _>>()?,
            characters: translation.characters,
            source,
        })
    }
}

/// `arguments` are the text, the pattern and the flags. Without the flag `g`, this finds at most one match.
fn list_matches(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> Result<Vec<Match>, SqlError> {
    let [text, pattern, flags] = [0, 1, 2].map(|index| format_value(&arguments[index]));
    check_text_size(&text)?;
    if let Some(flag) = flags.chars().find(|flag| !"gics".contains(*flag)) {
        return Err(match "bemnpqtwx".contains(flag) {
            true => create_unsupported_error(
                &format!("the regular expression flag {flag}"),
                "The flags are g, i, c and s.",
            ),
            false => {
                create_argument_error(format!("invalid regular expression option: \"{flag}\""))
            }
        });
    }
    let source = Source::new(&pattern, flags.rfind('i') > flags.rfind('c'), &text);
    let matcher = match LAST_MATCHER
        .take()
        .filter(|matcher| matcher.source == source)
    {
        Some(matcher) => matcher,
        None => Matcher::compile(source)?,
    };
    let list_ranges = |captures: Captures<'_>, offset| {
        Match::from_iter(
            captures
                .iter()
                .map(|it| Some(offset + it?.start()..offset + it?.end())),
        )
    };
    let (mut matches, mut position) = (Vec::new(), Some(0));
    while let Some(captures) =
        position.and_then(|position| matcher.regex.captures_at(&text, position))
    {
        let Range { start, mut end } = captures.get(0).map_or(0..0, |it| it.range());
        let mut ranges = list_ranges(captures, 0);
        let extension = text[end..]
            .chars()
            .take_while(|it| !matcher.part_regexes.is_empty() && matcher.characters.contains(it));
        for candidate in (end + 1..=end + extension.map(char::len_utf8).sum::<usize>())
            .rev()
            .filter(|it| text.is_char_boundary(*it))
        {
            environment.record_work(SEARCH_COST + candidate - start)?;
            let regex = &matcher.part_regexes
                [2 * usize::from(start == 0) + usize::from(candidate == text.len())];
            if let Some(captures) = regex.captures(&text[start..candidate]) {
                (ranges, end) = (list_ranges(captures, start), candidate);
                break;
            }
        }
        if let Some(tree) = &matcher.tree {
            assign_groups(tree, &text, &mut ranges, environment)?;
        }
        environment.record_work(SEARCH_COST + text.len() - start)?;
        environment.check_value_size(matches.len() * size_of_val(&ranges[..]))?;
        matches.push(ranges);
        position = if end > start {
            Some(end)
        } else {
            text[end..].chars().next().map(|next| end + next.len_utf8())
        };
        position = position.filter(|_| flags.contains('g'));
    }
    LAST_MATCHER.set(Some(matcher));
    Ok(matches)
}

/// `pg_regexp_replace(text, pattern, flags, replacement)`.
pub(super) fn replace_matches(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (text, replacement) = (format_value(&arguments[0]), format_value(&arguments[3]));
    let (mut output, mut offset) = (String::new(), 0);
    for ranges in list_matches(arguments, environment)? {
        let get_range = |index: usize| ranges.get(index).cloned().flatten().unwrap_or_default();
        output += &text[std::mem::replace(&mut offset, get_range(0).end)..get_range(0).start];
        environment.record_work(replacement.len())?;
        let mut characters = replacement.chars().peekable();
        while let Some(character) = characters.next() {
            match characters
                .next_if(|next| character == '\\' && matches!(next, '1'..='9' | '&' | '\\'))
            {
                None | Some('\\') => output.push(character),
                Some(group) => output += &text[get_range(group.to_digit(10).unwrap_or(0) as usize)],
            }
            environment.check_value_size(output.len())?;
        }
    }
    Ok((output + &text[offset..]).into())
}

/// Returns an array for each match: its groups, or else its whole text.
fn list_groups(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> Result<Vec<Value<'static>>, SqlError> {
    let text = format_value(&arguments[0]);
    let build = |ranges: Match| {
        let groups = ranges[usize::from(ranges.len() > 1)..]
            .iter()
            .map(|range| Some(&text[range.clone()?]));
        build_array(1, groups, environment)
    };
    list_matches(arguments, environment)?
        .into_iter()
        .map(build)
        .collect()
}

fn check_not_global(flags: &Value<'_>) -> Result<(), SqlError> {
    match format_value(flags).contains('g') {
        true => Err(create_argument_error(
            "this function does not support the \"global\" option",
        )),
        false => Ok(()),
    }
}

pub(super) fn find_match(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    check_not_global(&arguments[2])?;
    Ok(list_groups(arguments, environment)?.pop().into())
}

pub(super) fn generate_matches(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> RowsResult {
    list_groups(arguments, environment).map(create_rows)
}

/// An empty match does not count at either end of the text, or right after another match.
pub(super) fn split_at_matches(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    check_not_global(&arguments[2])?;
    let (text, flags) = (
        format_value(&arguments[0]),
        format!("{}g", format_value(&arguments[2])),
    );
    let (mut parts, mut offset) = (Vec::new(), 0);
    for ranges in list_matches(
        &[
            arguments[0].as_borrowed(),
            arguments[1].as_borrowed(),
            flags.into(),
        ],
        environment,
    )? {
        if let Some(range) = ranges[0]
            .as_ref()
            .filter(|range| range.start < text.len() && range.end > offset)
        {
            parts.push(&text[std::mem::replace(&mut offset, range.end)..range.start]);
        }
    }
    build_array(1, parts.into_iter().chain([&text[offset..]]), environment)
}

/// Returns the regular expression for the pattern and the escape character of `SIMILAR TO`.
pub(super) fn translate_similar_pattern(
    arguments: &[Value<'_>],
    _: &dyn Environment,
) -> FunctionResult {
    let (pattern, escape) = (format_value(&arguments[0]), format_value(&arguments[1]));
    if escape.chars().nth(1).is_some() {
        return Err(SqlError::new(
            SqlState::INVALID_ESCAPE_SEQUENCE,
            "invalid escape string",
        ));
    }
    let (mut output, mut characters, mut bracket_depth) = ("^(?:".to_owned(), pattern.chars(), 0);
    while let Some(character) = characters.next() {
        match character {
            _ if escape.starts_with(character) => match characters.next() {
                Some('"') => {
                    return Err(create_unsupported_error(
                        "an escaped double quote in SIMILAR TO",
                        "Use ~.",
                    ));
                }
                next => output.extend(next.into_iter().flat_map(|it| ['\\', it])),
            },
            // A bracket expression can start with its own `]`, and can contain classes.
            '[' if bracket_depth == 0 || characters.as_str().starts_with(':') => {
                let start = ["]", "^]"]
                    .into_iter()
                    .find(|it| characters.as_str().starts_with(it));
                output.extend(
                    [character]
                        .into_iter()
                        .chain(characters.by_ref().take(start.map_or(0, str::len))),
                );
                bracket_depth += 1;
            }
            _ if bracket_depth > 0 => {
                output.push(character);
                bracket_depth -= usize::from(character == ']');
            }
            '%' => output += ".*",
            '_' => output += ".",
            '(' => output += "(?:",
            '\\' | '.' | '^' | '$' => output.extend(['\\', character]),
            _ => output.push(character),
        }
    }
    Ok((output + ")$").into())
}

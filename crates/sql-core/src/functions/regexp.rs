//! `~` and `~*`: translates PostgreSQL's regular expressions to those of `regex_lite`.
//!
//! That library's classes and case folding cover only ASCII. So each set of characters is written out
//! as its members among ASCII and the other characters of the text, which needs no Unicode tables.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::str::Chars;

use tenure_protocol::{SqlError, SqlState};
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

use super::text::{to_lower_case, to_upper_case};
use super::{FunctionResult, legacy};
use crate::codec::format_value;
use crate::errors::create_unsupported_error;
use crate::value::Value;

/// The most membership tests for one translation, which cannot be interrupted.
const MAX_TRANSLATION_COST: usize = 1 << 22;
/// A comment at the start of a pattern, with which only ASCII characters have a case or a class. It is a stored format.
pub const ASCII_PATTERN_PREFIX: &str = "(?#collate C)";

#[derive(PartialEq)]
pub(super) struct Source {
    pattern: String,
    ignores_case: bool,
    has_ascii_collation: bool,
    /// The characters of the text that are not ASCII.
    alphabet: BTreeSet<char>,
}

impl Source {
    pub fn new(pattern: &str, ignores_case: bool, text: &str) -> Self {
        let unprefixed = pattern.strip_prefix(ASCII_PATTERN_PREFIX);
        Self {
            pattern: unprefixed.unwrap_or(pattern).to_owned(),
            has_ascii_collation: unprefixed.is_some(),
            ignores_case,
            alphabet: text.chars().filter(|it| !it.is_ascii()).collect(),
        }
    }
}

pub(super) struct Translation {
    pub text: String,
    /// The pattern has an alternative or a quantified group.
    pub has_choice: bool,
    /// Those that a match can contain.
    pub characters: BTreeSet<char>,
}

thread_local! {
    /// A statement uses the same pattern for each row.
    static LAST_TRANSLATION: RefCell<Option<(Source, String)>> = const { RefCell::new(None) };
}

/// `arguments` are the pattern and the text.
pub(super) fn match_pattern(arguments: &[Value<'_>], ignores_case: bool) -> FunctionResult {
    let text = format_value(&arguments[1]);

    legacy::regexp::check_text_size(&text)?;
    let source = Source::new(&format_value(&arguments[0]), ignores_case, &text);
    LAST_TRANSLATION.with_borrow_mut(|last| {
        let entry = match last
            .take()
            .filter(|(last_source, _)| *last_source == source)
        {
            Some(entry) => entry,
            None => translate_pattern(&source, None).map(|it| (source, it.text))?,
        };
        legacy::regexp::match_pattern(&last.insert(entry).1.as_str().into(), &arguments[1]).map_err(
            |error| {
                SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, &error.message)
                    .with_origin(error.get_origin())
            },
        )
    })
}

#[derive(Clone, Copy)]
enum Member {
    Range(char, char),
    Class(fn(char) -> bool),
    /// The characters outside a class.
    Complement(fn(char) -> bool),
}

/// `anchors` is present if the caller uses the matched text. It tells whether `^` and `$` can match.
pub(super) fn translate_pattern(
    source: &Source,
    anchors: Option<[bool; 2]>,
) -> Result<Translation, SqlError> {
    if source.pattern.len() * (128 + source.alphabet.len()) > MAX_TRANSLATION_COST {
        return Err(create_pattern_error("regular expression is too complex"));
    }
    let unprefixed = source.pattern.strip_prefix("(?i)");
    let ignores_case = source.ignores_case || unprefixed.is_some();
    let mut rest = unprefixed.unwrap_or(&source.pattern).chars();
    let (mut output, mut is_after_atom) = (String::new(), false);
    let (mut has_choice, mut has_greedy, mut has_lazy) = (false, false, false);
    let (alphabet, mut characters) = (
        ('\0'..='\x7f').chain(source.alphabet.iter().copied()),
        BTreeSet::new(),
    );
    let translate_assertion = |assertion| match (assertion, anchors) {
        ("^", Some([false, _])) | ("$", Some([_, false])) => r"\b\B",
        _ => assertion,
    };
    while let Some(character) = rest.next() {
        let is_bound = character == '{'
            && rest
                .as_str()
                .starts_with(|next: char| next.is_ascii_digit());
        let is_quantifier = is_bound || matches!(character, '*' | '+' | '?');
        if is_quantifier && !is_after_atom {
            return Err(create_pattern_error("quantifier operand invalid"));
        }
        has_choice |= character == '|' || is_quantifier && output.ends_with(')');
        is_after_atom = matches!(character, '.' | ')');
        match character {
            _ if is_quantifier => {
                output.push(character);
                if is_bound {
                    output += take_bound(&mut rest)?;
                }
                // Whether a quantifier is greedy does not change whether the text matches.
                let is_lazy = accept_prefix(&mut rest, "?") && anchors.is_some();
                output.extend(is_lazy.then_some('?'));
                has_lazy |= is_lazy;
                has_greedy |= !is_lazy;
            }
            '(' if anchors.is_some() && !rest.as_str().starts_with('?') => output.push(character),
            '(' if accept_prefix(&mut rest, "?:") || !rest.as_str().starts_with('?') => {
                output += "(?:"
            }
            '(' => return Err(create_syntax_refusal("lookaround or an embedded option")),
            '.' => {
                output.push(character);
                characters.extend(alphabet.clone().take_while(|_| anchors.is_some()));
            }
            ')' | '|' => output.push(character),
            '^' => output += translate_assertion("^"),
            '$' => output += translate_assertion("$"),
            '\\' if let Some(assertion) = take_assertion(&mut rest, source)? => {
                output += translate_assertion(assertion)
            }
            _ => {
                let is_negated = character == '[' && accept_prefix(&mut rest, "^");
                let members = match character {
                    '[' => take_members(&mut rest, ignores_case)?,
                    '\\' => vec![take_escape(&mut rest)?],
                    _ => vec![Member::Range(character, character)],
                };
                let is_member = |candidate: &char| {
                    is_negated
                        != members.iter().any(|member| {
                            member.contains(*candidate, ignores_case, source.has_ascii_collation)
                        })
                };
                characters.extend(
                    alphabet
                        .clone()
                        .take_while(|_| anchors.is_some())
                        .filter(is_member),
                );
                write_set(alphabet.clone().filter(is_member), &mut output);
                is_after_atom = true;
            }
        }
    }
    // PostgreSQL applies the preference of the first quantifier to the whole match.
    if has_lazy && (has_greedy || has_choice) {
        return Err(create_syntax_refusal(
            "a non-greedy quantifier beside a greedy one or a choice",
        ));
    }
    Ok(Translation {
        text: output,
        has_choice,
        characters,
    })
}

impl Member {
    fn contains(self, character: char, ignores_case: bool, has_ascii_collation: bool) -> bool {
        // The control characters up to U+009F keep their class under any collation.
        let has_properties = !has_ascii_collation || character <= '\u{9f}';
        let is_other_case =
            |other: &char| [to_lower_case(*other), to_upper_case(*other)].contains(&character);
        match self {
            Self::Range(first, last) => {
                (first..=last).contains(&character)
                    || ignores_case
                        && has_properties
                        && [to_lower_case(character), to_upper_case(character)]
                            .iter()
                            .any(|other| (first..=last).contains(other) && is_other_case(other))
            }
            Self::Class(contains) => has_properties && contains(character),
            Self::Complement(contains) => !(has_properties && contains(character)),
        }
    }
}

/// `members` ascend.
fn write_set(members: impl Iterator<Item = char>, output: &mut String) {
    let members = Vec::from_iter(members.map(u32::from));
    *output += if members.is_empty() { r"[^\s\S" } else { "[" };
    for run in members.chunk_by(|previous, next| previous + 1 == *next) {
        // Writing to a `String` cannot fail.
        let _ = write!(output, r"\x{{{:x}}}-\x{{{:x}}}", run[0], run[run.len() - 1]);
    }
    output.push(']');
}

fn accept_prefix(rest: &mut Chars<'_>, prefix: &str) -> bool {
    let tail = rest.as_str().strip_prefix(prefix);
    tail.map(|tail| *rest = tail.chars()).is_some()
}

/// Takes what follows the `{` of a bound, including the `}`.
fn take_bound<'a>(rest: &mut Chars<'a>) -> Result<&'a str, SqlError> {
    let text = rest.as_str();
    let is_count = |count: &str| count.is_empty() || count.parse::<u8>().is_ok();
    let end = text
        .find('}')
        .filter(|end| text[..*end].splitn(2, ',').all(is_count));
    let (bound, tail) =
        text.split_at(end.ok_or_else(|| create_pattern_error("invalid repetition count"))? + 1);
    *rest = tail.chars();
    Ok(bound)
}

fn take_assertion(rest: &mut Chars<'_>, source: &Source) -> Result<Option<&'static str>, SqlError> {
    let assertion = match rest.clone().next() {
        Some('A') => "^",
        Some('Z') => "$",
        Some('y' | 'Y' | 'm' | 'M')
            if !source.has_ascii_collation
                && source.alphabet.iter().copied().any(is_word_character) =>
        {
            return Err(create_syntax_refusal(
                "a word boundary with text that is not ASCII",
            ));
        }
        Some('y') => r"\b",
        Some('Y') => r"\B",
        Some('m') => r"\<",
        Some('M') => r"\>",
        _ => return Ok(None),
    };
    rest.next();
    Ok(Some(assertion))
}

fn take_escape(rest: &mut Chars<'_>) -> Result<Member, SqlError> {
    let character = match rest
        .next()
        .ok_or_else(|| create_pattern_error("invalid escape sequence"))?
    {
        'd' => return Ok(Member::Class(|character| character.is_ascii_digit())),
        'D' => return Ok(Member::Complement(|character| character.is_ascii_digit())),
        's' => return Ok(Member::Class(is_space)),
        'S' => return Ok(Member::Complement(is_space)),
        'w' => return Ok(Member::Class(is_word_character)),
        'W' => return Ok(Member::Complement(is_word_character)),
        'f' => '\x0c',
        'n' => '\n',
        'r' => '\r',
        't' => '\t',
        'v' => '\x0b',
        marker @ ('u' | 'x') => {
            let max_count = if marker == 'u' { 4 } else { usize::MAX };
            let digits = String::from_iter(
                rest.clone()
                    .take(max_count)
                    .take_while(char::is_ascii_hexdigit),
            );
            accept_prefix(rest, &digits);
            let code = u32::from_str_radix(&digits, 16)
                .ok()
                .filter(|_| marker == 'x' || digits.len() == 4);
            code.and_then(char::from_u32)
                .ok_or_else(|| create_pattern_error("invalid escape sequence"))?
        }
        letter if letter.is_ascii_alphanumeric() => {
            return Err(create_syntax_refusal(&format!("\\{letter}")));
        }
        punctuation => punctuation,
    };
    Ok(Member::Range(character, character))
}

/// Takes a bracket expression, after its `[` and `^`.
fn take_members(rest: &mut Chars<'_>, ignores_case: bool) -> Result<Vec<Member>, SqlError> {
    let take_member = |rest: &mut Chars<'_>| match rest.next() {
        Some('[') if accept_prefix(rest, ":") => take_class(rest, ignores_case),
        Some('[') if rest.as_str().starts_with(['.', '=']) => {
            Err(create_syntax_refusal("a collating element"))
        }
        Some('\\') => take_escape(rest),
        Some(character) => Ok(Member::Range(character, character)),
        None => Err(create_pattern_error("brackets [] not balanced")),
    };
    let accept_hyphen =
        |rest: &mut Chars<'_>| !rest.as_str().starts_with("-]") && accept_prefix(rest, "-");
    let mut members = Vec::new();
    while members.is_empty() || !accept_prefix(rest, "]") {
        let mut member = take_member(rest)?;
        if accept_hyphen(rest) {
            member = match (member, take_member(rest)?) {
                (Member::Range(first, _), Member::Range(last, _))
                    if first <= last && !accept_hyphen(rest) =>
                {
                    Member::Range(first, last)
                }
                _ => return Err(create_pattern_error("invalid character range")),
            };
        }
        members.push(member);
    }
    Ok(members)
}

fn take_class(rest: &mut Chars<'_>, ignores_case: bool) -> Result<Member, SqlError> {
    let (name, tail) = rest.as_str().split_once(":]").unwrap_or_default();
    *rest = tail.chars();
    Ok(Member::Class(match name {
        "alpha" => is_letter,
        "lower" | "upper" if ignores_case => is_letter,
        "lower" => |character| character.is_lowercase() || to_upper_case(character) != character,
        "upper" => |character| character.is_uppercase() || to_lower_case(character) != character,
        "digit" => |character| character.is_ascii_digit(),
        "xdigit" => |character| character.is_ascii_hexdigit(),
        "alnum" => is_alphanumeric,
        "word" => is_word_character,
        "space" => is_space,
        "blank" => |character| {
            is_space(character) && !matches!(character, '\n'..='\r' | '\u{2028}' | '\u{2029}')
        },
        "cntrl" => char::is_control,
        "ascii" => |character| character.is_ascii(),
        "print" => |character| !character.is_control(),
        "graph" => is_visible,
        "punct" => |character| is_visible(character) && !is_alphanumeric(character),
        _ => return Err(create_pattern_error("invalid character class")),
    }))
}

/// The locale counts the digits of other scripts as letters.
pub(crate) fn is_letter(character: char) -> bool {
    character.is_alphabetic()
        || !character.is_ascii() && character.general_category() == GeneralCategory::DecimalNumber
}

pub(crate) fn is_alphanumeric(character: char) -> bool {
    is_letter(character) || character.is_ascii_digit()
}

fn is_word_character(character: char) -> bool {
    is_alphanumeric(character) || character == '_'
}

/// The locale excludes the spaces that do not break a line.
pub(crate) fn is_space(character: char) -> bool {
    character.is_whitespace() && !matches!(character, '\u{85}' | '\u{a0}' | '\u{2007}' | '\u{202f}')
}

fn is_visible(character: char) -> bool {
    !character.is_control() && !is_space(character)
}

fn create_pattern_error(problem: &str) -> SqlError {
    let message = format!("invalid regular expression: {problem}");
    SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, message)
}

fn create_syntax_refusal(construct: &str) -> SqlError {
    create_unsupported_error(
        &format!("{construct} in a regular expression"),
        r"Use classes, groups, quantifiers and anchors, such as (^|\W) for the start of a word.",
    )
}

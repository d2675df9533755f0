//! PostgreSQL's default parser, which splits a document into tokens of 23 kinds.
//!
//! It is a backtracking automaton. Each state tries its successors in order, and accepts only if none of them does.

use tenure_protocol::SqlError;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

use crate::environment::Environment;
use crate::functions::{is_letter, is_space};

/// The cost of one transition, in the units of [`Environment::record_work`].
const STEP_COST: usize = 16;
const STEPS_PER_RECORD: usize = 256;

/// The values are those of `ts_parse`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TokenKind {
    AsciiWord = 1,
    Word,
    WordWithDigit,
    Email,
    Url,
    Host,
    Scientific,
    Version,
    PartWithDigit,
    Part,
    AsciiPart,
    Blank,
    Tag,
    Protocol,
    CompoundWithDigit,
    AsciiCompound,
    Compound,
    UrlPath,
    File,
    Decimal,
    SignedInteger,
    UnsignedInteger,
    Entity,
}

impl TokenKind {
    /// Returns whether its parts follow it as tokens of their own.
    pub fn has_parts(self) -> bool {
        matches!(
            self,
            Self::Url | Self::AsciiCompound | Self::Compound | Self::CompoundWithDigit
        )
    }
}

#[derive(Clone, Copy)]
pub(super) struct Token<'a> {
    pub kind: TokenKind,
    pub text: &'a str,
}

/// The characters of a word so far. Each variant includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Alphabet {
    Ascii,
    Letters,
    Digits,
}

/// What the characters so far can be the start of.
#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Start,
    /// The token ends here, whatever follows.
    End(TokenKind),
    Blank,
    /// Inside a `script` or `style` element.
    Ignored,
    Word(Alphabet),
    /// After a hyphen of a compound, and after the digits that follow one.
    Hyphen(Alphabet),
    HyphenDigits,
    Compound(Alphabet),
    /// Inside a compound that has been reported as a whole.
    PartStart,
    PartHyphen,
    PartDigits,
    Part(Alphabet),
    Sign,
    Integer {
        is_signed: bool,
    },
    Point {
        is_signed: bool,
    },
    Fraction {
        is_signed: bool,
    },
    SignedVersionPoint,
    VersionPoint,
    Version,
    ExponentMark,
    ExponentSign,
    Exponent,
    /// A host's name can end only after a dot and two or more letters.
    Label,
    LabelSeparator,
    HostDot,
    DomainLetter,
    Domain,
    PortColon,
    Port,
    At,
    UrlSlash,
    UrlPath,
    ProtocolColon,
    ProtocolSlash,
    File,
    FileDot,
    FileSlash,
    Tilde,
    LeadingDot,
    SlashDot,
    ParentDirectory,
    Ampersand,
    EntityName,
    EntityHash,
    EntityHexMark,
    EntityNumber {
        is_hex: bool,
    },
    TagOpen,
    TagSlash,
    TagQuestionMark,
    TagName,
    TagEndSlash,
    Attributes,
    Quoted(char),
    Escape(char),
    Bang,
    BangHyphen,
    /// With the number of hyphens at its end, up to two.
    Comment(u8),
}

/// Returns whether `character` can continue a word, but not start one.
fn is_mark(character: char) -> bool {
    use GeneralCategory::*;
    !character.is_ascii()
        && matches!(
            character.general_category(),
            NonspacingMark | EnclosingMark | SpacingMark | Format
        )
}

/// Returns the smallest alphabet that has `character`.
fn find_alphabet(character: char) -> Option<Alphabet> {
    match character {
        'a'..='z' | 'A'..='Z' => Some(Alphabet::Ascii),
        '0'..='9' => Some(Alphabet::Digits),
        _ => (!character.is_ascii() && (is_letter(character) || is_mark(character)))
            .then_some(Alphabet::Letters),
    }
}

impl State {
    /// Returns the states to try after `character`, in order.
    #[rustfmt::skip]
    fn list_successors(self, character: char) -> [Option<Self>; 2] {
        use Alphabet::{Ascii, Digits, Letters};
        use State::*;
        let alphabet = find_alphabet(character);
        let (is_ascii_letter, is_digit) = (alphabet == Some(Ascii), alphabet == Some(Digits));
        let is_alphabetic = is_ascii_letter || alphabet == Some(Letters) && is_letter(character);
        let (is_alphanumeric, is_name) = (is_alphabetic || is_digit, is_ascii_letter || is_digit || character == '_');
        let widen = |current: Alphabet| current.max(alphabet.unwrap_or(Ascii));
        let both = |first, second| [Some(first), Some(second)];
        let next = match (self, character) {
            (Start, '<') => return both(TagOpen, Blank),
            (Ignored, '<') => return [None; 2],
            (Ignored, _) => Ignored,
            (Start, _) if is_alphabetic => Word(widen(Ascii)),
            (Start, '0'..='9') => Integer { is_signed: false },
            (Start, '-' | '+') => return both(Sign, Blank),
            (Start, '&') => return both(Ampersand, Blank),
            (Start, '~') => return both(Tilde, Blank),
            (Start, '/') => return both(FileSlash, Blank),
            (Start, '.') => return both(LeadingDot, Blank),
            (Start, _) => Blank,
            (Blank, _) if !is_alphanumeric && !"<-+&/".contains(character) => Blank,

            (Word(Ascii), '.') => return both(HostDot, FileDot),
            (Word(Ascii), '-') => return both(LabelSeparator, Hyphen(Ascii)),
            (Word(Ascii), '0'..='9') => return both(Label, Word(Digits)),
            (Word(Ascii), ':') => ProtocolColon,
            (Word(Digits), '.') => FileDot,
            (Word(Ascii | Digits) | Integer { is_signed: false }, '/') => FileSlash,
            (Word(current) | Compound(current), '-') => Hyphen(current),
            (Word(current), _) if alphabet.is_some() => Word(widen(current)),
            (Hyphen(_) | HyphenDigits, '0'..='9') => HyphenDigits,
            (Hyphen(current), _) if is_alphabetic => Compound(widen(current)),
            (HyphenDigits, _) if alphabet.is_some() => Compound(Digits),
            (Compound(current), _) if alphabet.is_some() => Compound(widen(current)),
            (PartStart, '-') => PartHyphen,
            (PartStart | PartDigits, '0'..='9') => PartDigits,
            (PartStart, _) if is_alphabetic => Part(widen(Ascii)),
            (PartDigits, _) if alphabet.is_some() => Part(Digits),
            (Part(current), _) if alphabet.is_some() => Part(widen(current)),

            (Integer { .. } | Fraction { .. } | Version | Exponent | Port, '0'..='9') => self,
            (Sign, '0'..='9') => Integer { is_signed: true },
            (Integer { is_signed: false }, '.') => return both(HostDot, Point { is_signed: false }),
            (Integer { is_signed: true }, '.') => Point { is_signed: true },
            (Integer { is_signed: false }, 'e' | 'E') => return both(ExponentMark, Label),
            (Integer { is_signed: false }, _) if is_ascii_letter => Label,
            (Integer { is_signed: false }, _) if alphabet.is_some() => Word(Digits),
            (Integer { .. } | Fraction { .. }, 'e' | 'E') => ExponentMark,
            (Point { is_signed }, '0'..='9') => Fraction { is_signed },
            (Fraction { is_signed: true }, '.') => SignedVersionPoint,
            (Fraction { is_signed: false } | Version, '.') => VersionPoint,
            (VersionPoint, '0'..='9') => Version,
            (ExponentMark, '+' | '-') => ExponentSign,
            (ExponentMark | ExponentSign, '0'..='9') => Exponent,

            (HostDot, _) if is_ascii_letter => DomainLetter,
            (DomainLetter | Domain, _) if is_ascii_letter => Domain,
            (Label | LabelSeparator | HostDot | DomainLetter | Domain, _) if is_ascii_letter || is_digit => Label,
            (Word(Ascii) | Integer { is_signed: false } | Label | DomainLetter | Domain, '-' | '_') => LabelSeparator,
            (Label | DomainLetter | Domain, '.') => HostDot,
            (Word(Ascii | Digits) | Integer { is_signed: false } | Label | DomainLetter | Domain, '@') => At,
            (Domain, ':') => PortColon,
            (PortColon, '0'..='9') => Port,
            (Domain | Port, '/') => UrlSlash,
            (UrlSlash | UrlPath, '!'..='~') if !"\"<>\\^`{|}".contains(character) => UrlPath,
            (ProtocolColon, '/') => ProtocolSlash,
            (ProtocolSlash, '/') => End(TokenKind::Protocol),

            (File | FileDot | FileSlash | Tilde | SlashDot, _) if is_name => File,
            (File, '-') => File,
            (File, '.') => FileDot,
            (FileSlash, '.') => SlashDot,
            (FileSlash, '~') => Tilde,
            (LeadingDot | SlashDot, '.') => ParentDirectory,
            (File | Tilde | LeadingDot | SlashDot | ParentDirectory, '/') => FileSlash,

            (Ampersand, '#') => EntityHash,
            (Ampersand, 'a'..='z' | 'A'..='Z' | ':' | '_') => EntityName,
            (EntityName | TagName, _) if is_alphanumeric || ":_.-".contains(character) => self,
            (EntityHash, 'x' | 'X') => EntityHexMark,
            (EntityHash | EntityNumber { is_hex: false }, '0'..='9') => EntityNumber { is_hex: false },
            (EntityHexMark | EntityNumber { is_hex: true }, _) if character.is_ascii_hexdigit() => EntityNumber { is_hex: true },
            (EntityName | EntityNumber { .. }, ';') => End(TokenKind::Entity),

            (TagOpen, '/') => TagSlash,
            (TagOpen, '!') => Bang,
            (TagOpen, '?') => TagQuestionMark,
            (TagOpen, ':' | '_') | (TagOpen | TagSlash, 'a'..='z' | 'A'..='Z') => TagName,
            (TagName, '/') => TagEndSlash,
            (TagName | TagEndSlash | Attributes | Comment(2), '>') => End(TokenKind::Tag),
            (TagQuestionMark, 'x') | (Bang, 'd' | 'D') => Attributes,
            (TagName | Attributes, _) if is_space(character) => Attributes,
            (Attributes, '\'' | '"') => Quoted(character),
            (Attributes, _) if is_name || "=-#/:.&?%~".contains(character) => Attributes,
            (Quoted(quote), '\\') => Escape(quote),
            (Quoted(quote), _) if character == quote => Attributes,
            (Quoted(quote) | Escape(quote), _) => Quoted(quote),
            (Bang, '-') => BangHyphen,
            (BangHyphen, '-') => Comment(0),
            (Comment(count), '-') => Comment(2.min(count + 1)),
            (Comment(_), _) => Comment(0),
            _ => return [None; 2],
        };
        [Some(next), None]
    }

    /// Returns the kind of a token that ends in this state, before `next`.
    fn find_accepted_kind(self, next: Option<char>) -> Option<TokenKind> {
        use TokenKind::*;
        Some(match self {
            Self::End(kind) => kind,
            Self::Blank | Self::Ignored => Blank,
            Self::PartHyphen if next.and_then(find_alphabet).is_some() => Blank,
            Self::Word(it) => [AsciiWord, Word, WordWithDigit][it as usize],
            Self::Compound(it) => [AsciiCompound, Compound, CompoundWithDigit][it as usize],
            Self::Part(it) => [AsciiPart, Part, PartWithDigit][it as usize],
            Self::Integer { is_signed: true } => SignedInteger,
            Self::Integer { is_signed: false } => UnsignedInteger,
            Self::Fraction { .. } => Decimal,
            Self::Version => Version,
            Self::Exponent => Scientific,
            Self::Domain | Self::Port if !next.is_some_and(|it| it.is_ascii_digit()) => Host,
            Self::UrlPath => Url,
            Self::File => File,
            Self::ParentDirectory if next.is_none_or(|it| it == '/' || is_space(it)) => File,
            _ => return None,
        })
    }
}

/// What to do if the automaton fails after an offset.
enum Alternative {
    Continue(State, usize),
    Accept(TokenKind, usize),
}

struct Tokenizer<'a> {
    /// The next token is inside a `script` or `style` element.
    is_ignoring: bool,
    step_count: usize,
    alternatives: Vec<Alternative>,
    environment: &'a dyn Environment,
}

impl Tokenizer<'_> {
    /// Returns the kind and the size of the token that starts `text`. With `is_domain`, that follows an `@`.
    fn find_token(
        &mut self,
        text: &str,
        start: State,
        is_domain: bool,
    ) -> Result<Option<(TokenKind, usize)>, SqlError> {
        let base = self.alternatives.len();
        let (mut state, mut offset) = (start, 0);
        let token = loop {
            self.step_count += 1;
            if self.step_count.is_multiple_of(STEPS_PER_RECORD) {
                self.environment.record_work(STEPS_PER_RECORD * STEP_COST)?;
                (self.environment).check_value_size(size_of_val(&self.alternatives[..]))?;
            }
            let next = text[offset..].chars().next();
            let [first, second] = match (state, next) {
                (State::At | State::UrlSlash, _) if is_domain => [None; 2],
                (State::At, _) => match self.find_token(&text[offset..], State::Start, true)? {
                    Some((TokenKind::Host, size)) => break Some((TokenKind::Email, offset + size)),
                    _ => [None; 2],
                },
                // The sign is not part of a version.
                (State::SignedVersionPoint, Some('0'..='9')) => break Some((TokenKind::Blank, 1)),
                (State::Start, Some(character)) if self.is_ignoring => [
                    (character == '<').then_some(State::TagOpen),
                    Some(State::Ignored),
                ],
                (_, Some(character)) => state.list_successors(character),
                (_, None) => [None; 2],
            };
            let end = offset + next.map_or(0, char::len_utf8);
            if first == Some(state) {
                offset = end;
                continue;
            } else if matches!((state, next), (State::TagName | State::Attributes, Some(it)) if it == '>' || is_space(it))
                && !is_domain
            {
                self.record_tag(&text[..offset]);
            }
            self.push_alternatives(state, next, offset, end);
            (self.alternatives).extend(
                [second, first]
                    .into_iter()
                    .flatten()
                    .map(|it| Alternative::Continue(it, end)),
            );
            match (self.alternatives.len() > base)
                .then(|| self.alternatives.pop())
                .flatten()
            {
                Some(Alternative::Continue(successor, start)) => {
                    (state, offset) = (successor, start)
                }
                Some(Alternative::Accept(kind, size)) => break Some((kind, size)),
                None => break None,
            }
        };
        self.alternatives.truncate(base);
        Ok(token)
    }

    /// Adds the last resort of `state`, which is at `offset`. `next` ends at `end`.
    fn push_alternatives(&mut self, state: State, next: Option<char>, offset: usize, end: usize) {
        let is_word_start = state == State::Integer { is_signed: false }
            && next.is_some_and(|it| it.is_ascii_alphabetic());
        self.alternatives
            .extend(match state.find_accepted_kind(next) {
                _ if is_word_start => {
                    Some(Alternative::Continue(State::Word(Alphabet::Digits), end))
                }
                kind => kind.map(|it| Alternative::Accept(it, offset)),
            });
    }

    /// `start` is a tag up to the end of its name.
    fn record_tag(&mut self, start: &str) {
        for (name, is_opening) in [
            ("<script", true),
            ("<style", true),
            ("</script", false),
            ("</style", false),
        ] {
            if start.eq_ignore_ascii_case(name) {
                self.is_ignoring = is_opening;
            }
        }
    }
}

/// The tokens that have no parts make up `text`.
pub(super) fn visit_tokens<'a>(
    mut text: &'a str,
    environment: &dyn Environment,
    mut visit: impl FnMut(Token<'a>) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    let mut tokenizer = Tokenizer {
        is_ignoring: false,
        step_count: 0,
        alternatives: Vec::new(),
        environment,
    };
    let mut start = State::Start;
    while !text.is_empty() {
        let Some((kind, size)) = tokenizer.find_token(text, start, false)? else {
            // Any text starts with a token, but a compound can have no further part.
            start = State::Start;
            continue;
        };
        let (token_text, rest) = text.split_at(size);
        visit(Token {
            kind,
            text: token_text,
        })?;
        if kind == TokenKind::Url {
            let (host, path) = token_text.split_at(token_text.find('/').unwrap_or(size));
            visit(Token {
                kind: TokenKind::Host,
                text: host,
            })?;
            visit(Token {
                kind: TokenKind::UrlPath,
                text: path,
            })?;
        } else if kind.has_parts() {
            start = State::PartStart;
            continue;
        }
        text = rest;
    }
    Ok(())
}

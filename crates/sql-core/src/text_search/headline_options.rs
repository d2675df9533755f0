//! The last argument of `ts_headline`.

use tenure_protocol::{SqlError, SqlState};

use super::scanner::Scanner;
use crate::codec::parse_text;
use crate::environment::NoEnvironment;
use crate::errors::{abbreviate_text, create_argument_error};
use crate::types::Type;

pub(super) struct HeadlineOptions {
    pub min_word_count: i64,
    pub max_word_count: i64,
    /// A word of at most this many bytes should not end an excerpt.
    pub short_word_size: i64,
    /// With 0, the headline is the one best excerpt.
    pub max_fragment_count: i64,
    pub shows_all: bool,
    pub start_mark: String,
    pub stop_mark: String,
    pub fragment_delimiter: String,
}

impl HeadlineOptions {
    /// `text` has pairs such as `MaxWords=10`, which commas or spaces separate.
    pub fn parse(text: &str) -> Result<Self, SqlError> {
        let mut options = Self {
            min_word_count: 15,
            max_word_count: 35,
            short_word_size: 3,
            max_fragment_count: 0,
            shows_all: false,
            start_mark: "<b>".to_owned(),
            stop_mark: "</b>".to_owned(),
            fragment_delimiter: " ... ".to_owned(),
        };
        let mut scanner = Scanner { rest: text };
        while scanner.skip_spaces() {
            if !scanner.accept(',') {
                let (name, value) = take_pair(&mut scanner).ok_or_else(|| {
                    let message = format!(
                        "invalid parameter list format: \"{}\"",
                        abbreviate_text(text)
                    );
                    SqlError::new(SqlState::SYNTAX_ERROR, message)
                })?;
                options.set_option(&name, value)?;
            }
        }
        let problem = match options {
            _ if options.shows_all => return Ok(options),
            _ if options.min_word_count >= options.max_word_count => {
                "MinWords must be less than MaxWords"
            }
            Self {
                min_word_count: ..=0,
                ..
            } => "MinWords must be positive",
            Self {
                short_word_size: ..0,
                ..
            } => "ShortWord must be >= 0",
            Self {
                max_fragment_count: ..0,
                ..
            } => "MaxFragments must be >= 0",
            _ => return Ok(options),
        };
        Err(create_argument_error(problem))
    }

    fn set_option(&mut self, name: &str, value: String) -> Result<(), SqlError> {
        let parse_number = || parse_text(Type::Int4, &value, &NoEnvironment)?.get_integer();
        match &*name.to_ascii_lowercase() {
            "minwords" => self.min_word_count = parse_number()?,
            "maxwords" => self.max_word_count = parse_number()?,
            "shortword" => self.short_word_size = parse_number()?,
            "maxfragments" => self.max_fragment_count = parse_number()?,
            "highlightall" => {
                self.shows_all = ["1", "on", "true", "t", "y", "yes"]
                    .iter()
                    .any(|it| it.eq_ignore_ascii_case(&value));
            }
            "startsel" => self.start_mark = value,
            "stopsel" => self.stop_mark = value,
            "fragmentdelimiter" => self.fragment_delimiter = value,
            _ => {
                let name = abbreviate_text(name);
                return Err(create_argument_error(format!(
                    "unrecognized headline parameter: \"{name}\""
                )));
            }
        }
        Ok(())
    }
}

fn take_pair(scanner: &mut Scanner<'_>) -> Option<(String, String)> {
    let name = take_word(scanner, '=')?;
    scanner.skip_spaces();
    scanner.accept('=').then(|| scanner.skip_spaces())?;
    scanner.rest = (scanner
        .rest
        .strip_prefix('E')
        .filter(|it| it.starts_with('\'')))
    .unwrap_or(scanner.rest);
    Some((name, take_word(scanner, ',')?))
}

/// Takes a text in quotes, or else up to a space or `terminator`.
fn take_word(scanner: &mut Scanner<'_>, terminator: char) -> Option<String> {
    let first = scanner.take_if(|_| true)?;
    if !matches!(first, '"' | '\'') {
        return Some(format!(
            "{first}{}",
            scanner.take_while(|it| it != terminator && !it.is_ascii_whitespace())
        ));
    }
    let mut word = String::new();
    loop {
        match scanner.take_if(|_| true)? {
            quote if quote == first && !scanner.accept(first) => return Some(word),
            character => {
                word.push(character);
                _ = character == '\\' && first == '\'' && scanner.accept('\\');
            }
        }
    }
}

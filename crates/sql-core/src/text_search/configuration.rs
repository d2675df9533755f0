//! The configurations, which decide the lexeme of each token.

use std::collections::HashSet;
use std::sync::LazyLock;

use rust_stemmers::{Algorithm, Stemmer};
use tenure_protocol::{SqlError, SqlState};

use super::tokens::{Token, TokenKind, visit_tokens};
use super::{ITEM_COST, MAX_LEXEME_SIZE};
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_unsupported_error};
use crate::functions::to_lower_case;
use crate::token_stream::TokenCursor;

/// A longer word is not stemmed.
const MAX_STEMMED_SIZE: usize = 1000;
/// In the units of [`Environment::record_work`].
const STEMMING_COST: usize = 1024;

/// PostgreSQL's other configurations.
const UNSUPPORTED_NAMES: &str = "arabic armenian basque catalan danish dutch estonian finnish french german greek \
    hindi hungarian indonesian irish italian lithuanian nepali norwegian portuguese romanian russian serbian spanish \
    swedish tamil turkish yiddish";

/// The list of the Snowball project.
static ENGLISH_STOP_WORDS: LazyLock<HashSet<&str>> = LazyLock::new(|| {
    "a about above after again against all am an and any are as at be because been before being below between both but \
     by can did do does doing don down during each few for from further had has have having he her here hers herself \
     him himself his how i if in into is it its itself just me more most my myself no nor not now of off on once only \
     or other our ours ourselves out over own s same she should so some such t than that the their theirs them \
     themselves then there these they this those through to too under until up very was we were what when where which \
     while who whom why will with you your yours yourself yourselves"
        .split(' ')
        .collect()
});

/// The values are the OIDs, which are a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Configuration {
    Simple = 3748,
    English = 13_000,
}

/// A token of a document.
pub(super) struct Word<'a> {
    pub token: Token<'a>,
    /// `None` for a stop word, and for a token that has no position.
    pub lexeme: Option<String>,
    /// How many tokens up to this one have a position.
    pub position: usize,
}

impl Configuration {
    pub const ALL: [Self; 2] = [Self::Simple, Self::English];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Simple => "simple",
            Self::English => "english",
        }
    }

    pub fn from_oid(oid: i64) -> Result<Self, SqlError> {
        (Self::ALL.into_iter().find(|it| *it as i64 == oid))
            .ok_or_else(|| create_missing_error(&oid.to_string()))
    }

    /// `text` is an identifier, which may have the schema `pg_catalog`.
    pub fn from_name(text: &str) -> Result<Self, SqlError> {
        let mut cursor = TokenCursor::new(text);
        cursor.accept_any(&["pg_catalog .", "\"pg_catalog\" ."]);
        let name = cursor
            .take_identifier()
            .ok()
            .filter(|_| cursor.peek().is_none());
        let name = name.ok_or_else(|| create_missing_error(text))?.text;
        if UNSUPPORTED_NAMES.split(' ').any(|it| it == name) {
            let feature = format!("the text search configuration \"{name}\"");
            return Err(create_unsupported_error(&feature, "Use simple or english."));
        }
        (Self::ALL.into_iter().find(|it| it.get_name() == name))
            .ok_or_else(|| create_missing_error(&name))
    }

    /// Omits the tokens that are too long for a lexeme.
    pub(super) fn visit_words<'a>(
        self,
        text: &'a str,
        environment: &dyn Environment,
        mut visit: impl FnMut(Word<'a>) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        use TokenKind::*;
        let mut position = 0;
        visit_tokens(text, environment, |token| {
            let mut lexeme = None;
            if token.text.len() > MAX_LEXEME_SIZE {
                return Ok(());
            } else if !matches!(token.kind, Blank | Tag | Protocol | Entity) {
                let word = String::from_iter(token.text.chars().map(to_lower_case));
                let is_stemmed = self == Self::English
                    && matches!(
                        token.kind,
                        AsciiWord | Word | AsciiPart | Part | AsciiCompound | Compound
                    );
                environment.record_work(if is_stemmed { STEMMING_COST } else { ITEM_COST })?;
                lexeme = if is_stemmed {
                    stem_english_word(word)
                } else {
                    Some(word)
                };
                position += 1;
            }
            visit(self::Word {
                token,
                lexeme,
                position,
            })
        })
    }
}

/// Returns `None` for a stop word.
fn stem_english_word(word: String) -> Option<String> {
    if ENGLISH_STOP_WORDS.contains(&*word) {
        return None;
    } else if word.len() > MAX_STEMMED_SIZE {
        return Some(word);
    }
    let stem = Stemmer::create(Algorithm::English).stem(&word);
    Some(match (stem.as_bytes(), word.as_bytes()) {
        // The algorithm of PostgreSQL 18 keeps the double letter in `added` and `erring`.
        ([b'a' | b'e' | b'o', last], [_, second, third, ..])
            if last == second && last == third && last.is_ascii() =>
        {
            word[..3].to_owned()
        }
        _ => stem.into_owned(),
    })
}

fn create_missing_error(name: &str) -> SqlError {
    let message = format!(
        "text search configuration \"{}\" does not exist",
        abbreviate_text(name)
    );
    SqlError::new(SqlState::UNDEFINED_OBJECT, message)
}

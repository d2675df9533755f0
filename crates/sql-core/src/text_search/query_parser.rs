//! Builds a `tsquery` from its text format, from plain text, and from the syntax of web searches.

use tenure_protocol::{SqlError, SqlState};

use super::query::{
    MAX_DEPTH, MAX_DISTANCE, Node, Operand, Operator, Subquery, create_depth_error,
};
use super::scanner::Scanner;
use super::vector::{MAX_POSITION, Weight};
use super::{Configuration, ITEM_COST, check_lexeme_size, create_syntax_error};
use crate::environment::Environment;
use crate::errors::create_argument_error;
use crate::functions::{is_alphanumeric, is_space};
use crate::types::Type;

const OPERATOR_CHARACTERS: &str = "!&|()<";
/// As in PostgreSQL, for the lexemes and a byte after each.
const MAX_QUERY_SIZE: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Syntax {
    /// That of the text format.
    Operators,
    /// Words that this operator joins.
    Plain(Operator),
    Web,
}

struct QueryParser<'a> {
    text: &'a str,
    scanner: Scanner<'a>,
    syntax: Syntax,
    /// Without it, each operand is a lexeme.
    configuration: Option<Configuration>,
    size: usize,
    environment: &'a dyn Environment,
}

pub(super) fn parse_query(
    text: &str,
    environment: &dyn Environment,
) -> Result<Option<Node>, SqlError> {
    Ok(build_query(text, Syntax::Operators, None, environment)?.node)
}

pub(super) fn build_query(
    text: &str,
    syntax: Syntax,
    configuration: Option<Configuration>,
    environment: &dyn Environment,
) -> Result<Subquery, SqlError> {
    let mut parser = QueryParser {
        text,
        scanner: Scanner { rest: text },
        syntax,
        configuration,
        size: 0,
        environment,
    };
    if let Syntax::Plain(operator) = syntax {
        return parser.convert_words(text, operator, (0, false));
    } else if !parser.scanner.skip_spaces() {
        return Ok(Subquery::default());
    }
    let query = parser.take_chain(1, 0)?;
    (!parser.scanner.skip_spaces())
        .then_some(query)
        .ok_or_else(|| parser.create_error())
}

pub(super) fn create_phrase_operator(distance: i64) -> Result<Operator, SqlError> {
    let distance = u16::try_from(distance)
        .ok()
        .filter(|it| *it <= MAX_DISTANCE);
    distance.map(Operator::Phrase).ok_or_else(|| {
        create_argument_error(format!(
            "distance in phrase operator must be an integer value between zero and {MAX_DISTANCE} inclusive"
        ))
    })
}

impl QueryParser<'_> {
    fn create_error(&self) -> SqlError {
        create_syntax_error(Type::TSQUERY, self.text)
    }

    /// Takes operands with the operators of at least `min_precedence` between them.
    fn take_chain(&mut self, min_precedence: u8, depth: usize) -> Result<Subquery, SqlError> {
        let mut query = self.take_operand(depth)?;
        loop {
            let start = self.scanner.rest;
            match self.take_operator()? {
                Some(operator) if operator.get_precedence() >= min_precedence => {
                    query = query.join(
                        operator,
                        self.take_chain(operator.get_precedence() + 1, depth)?,
                    )?;
                }
                other => {
                    self.scanner.rest = other.map_or(self.scanner.rest, |_| start);
                    return Ok(query);
                }
            }
        }
    }

    /// A web search ignores the characters of operators.
    fn skip_separators(&mut self) -> bool {
        let is_web = self.syntax == Syntax::Web;
        (self.scanner).take_while(|it| is_space(it) || is_web && OPERATOR_CHARACTERS.contains(it));
        !self.scanner.rest.is_empty()
    }

    fn take_operator(&mut self) -> Result<Option<Operator>, SqlError> {
        self.environment.record_work(ITEM_COST)?;
        if !self.skip_separators() {
            return Ok(None);
        } else if self.syntax == Syntax::Web {
            return Ok(Some(if self.accept_or() {
                Operator::Or
            } else {
                Operator::And
            }));
        }
        Ok(Some(
            match self.scanner.take_if(|it| matches!(it, '&' | '|' | '<')) {
                None => return Ok(None),
                Some('&') => Operator::And,
                Some('|') => Operator::Or,
                Some(_) => {
                    let distance = self
                        .scanner
                        .accept('-')
                        .then_some(1)
                        .or_else(|| self.scanner.take_number());
                    let operator = create_phrase_operator(
                        distance.ok_or_else(|| self.create_error())?.into(),
                    )?;
                    self.scanner
                        .accept('>')
                        .then_some(operator)
                        .ok_or_else(|| self.create_error())?
                }
            },
        ))
    }

    /// The word `or` is an operator unless it starts a longer word or ends the text.
    fn accept_or(&mut self) -> bool {
        let Some((word, rest)) = self.scanner.rest.split_at_checked(2) else {
            return false;
        };
        let mut characters = rest.chars();
        let is_operator = word.eq_ignore_ascii_case("or")
            && characters
                .next()
                .is_some_and(|it| !is_alphanumeric(it) && !matches!(it, '-' | '_'))
            && characters.any(|it| !is_space(it));
        if is_operator {
            self.scanner.rest = rest;
        }
        is_operator
    }

    fn take_operand(&mut self, depth: usize) -> Result<Subquery, SqlError> {
        let is_web = self.syntax == Syntax::Web;
        self.skip_separators();
        // The stored form can have a parenthesis and a negation for each level.
        if depth > 2 * MAX_DEPTH {
            Err(create_depth_error())
        } else if self.scanner.accept(if is_web { '-' } else { '!' }) {
            self.take_operand(depth + 1)?.negate()
        } else if is_web {
            let words = self.take_web_words();
            self.convert_words(words, Operator::Phrase(1), (0, false))
        } else if self.scanner.accept('(') {
            let query = self.take_chain(1, depth + 1)?;
            self.scanner
                .accept(')')
                .then_some(query)
                .ok_or_else(|| self.create_error())
        } else {
            let words = (self.scanner.peek() != Some(':'))
                .then(|| self.scanner.take_lexeme(OPERATOR_CHARACTERS));
            let (words, modifiers) = (
                words.flatten().ok_or_else(|| self.create_error())?,
                self.take_modifiers(),
            );
            self.convert_words(&words, Operator::Phrase(1), modifiers)
        }
    }

    /// Returns the bits of the weights, and whether the operand is a prefix.
    fn take_modifiers(&mut self) -> (u8, bool) {
        let has_colon = self.scanner.accept(':');
        let letters = (self.scanner)
            .take_while(|it| has_colon && (it == '*' || Weight::from_letter(it).is_some()));
        let weights = letters.chars().filter_map(Weight::from_letter);
        (
            weights.fold(0, |bits, it| bits | 1 << it.0),
            letters.contains('*'),
        )
    }

    fn create_operand(
        &mut self,
        lexeme: String,
        (weight_bits, is_prefix): (u8, bool),
    ) -> Result<Subquery, SqlError> {
        check_lexeme_size(&lexeme)?;
        self.size += lexeme.len() + 1;
        if self.size > MAX_QUERY_SIZE {
            let message = format!("the lexemes of a tsquery exceed {MAX_QUERY_SIZE} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(Operand {
            lexeme,
            weight_bits,
            is_prefix,
        }
        .into())
    }

    /// Joins the lexemes of `text` with `operator`. The stop words at both ends take no positions.
    fn convert_words(
        &mut self,
        text: &str,
        operator: Operator,
        modifiers: (u8, bool),
    ) -> Result<Subquery, SqlError> {
        let Some(configuration) = self.configuration else {
            return self.create_operand(text.to_owned(), modifiers);
        };
        let (mut query, mut last_position) = (Subquery::default(), None);
        configuration.visit_words(text, self.environment, |word| {
            if let Some(lexeme) = word.lexeme {
                let position = word.position.min(MAX_POSITION.into()) as u16;
                let operand = self.create_operand(lexeme, modifiers)?;
                query = match (last_position.replace(position), operator) {
                    (None, _) => operand,
                    (Some(last), Operator::Phrase(_)) => std::mem::take(&mut query)
                        .join(Operator::Phrase(position - last), operand)?,
                    _ => std::mem::take(&mut query).join(operator, operand)?,
                };
            }
            Ok(())
        })?;
        Ok(query)
    }
}

impl<'a> QueryParser<'a> {
    /// Takes a text in quotes, or else up to the next separator.
    fn take_web_words(&mut self) -> &'a str {
        if self.scanner.accept('"') {
            let words = self.scanner.take_while(|it| it != '"');
            self.scanner.accept('"');
            return words;
        }
        let start = self.scanner.rest;
        self.scanner.accept(':');
        (self.scanner).take_while(|it| {
            !is_space(it) && !matches!(it, ':' | '"') && !OPERATOR_CHARACTERS.contains(it)
        });
        &start[..start.len() - self.scanner.rest.len()]
    }
}

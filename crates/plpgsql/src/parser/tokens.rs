//! The parser's position in its tokens.

use tenure_protocol::SqlError;
use tenure_sql::routines::{BodyToken, TokenKind, create_syntax_error};

use super::{Parser, Result};

impl<'a> Parser<'a> {
    pub(super) fn peek(&self) -> Option<&BodyToken<'a>> {
        self.tokens.get(self.position)
    }

    pub(super) fn get_line_number(&self) -> usize {
        self.peek().map_or(0, |token| token.line_number)
    }

    /// Returns whether the space-separated keywords or symbols of `phrase` come next.
    pub(super) fn is_at(&self, phrase: &str) -> bool {
        let mut tokens = self.tokens[self.position..].iter();
        phrase.split(' ').all(|word| {
            tokens
                .next()
                .is_some_and(|token| token.text.eq_ignore_ascii_case(word))
        })
    }

    pub(super) fn accept(&mut self, phrase: &str) -> bool {
        let is_match = self.is_at(phrase);
        if is_match {
            self.position += phrase.split(' ').count();
        }
        is_match
    }

    pub(super) fn expect(&mut self, phrase: &str) -> Result<()> {
        self.accept(phrase)
            .then_some(())
            .ok_or_else(|| self.create_error())
    }

    pub(super) fn expect_assignment(&mut self) -> Result<()> {
        self.take_choice(&[(":=", ()), ("=", ())])
    }

    /// Consumes the first of the phrases that comes next, and returns its value.
    pub(super) fn take_choice<T: Copy>(&mut self, choices: &[(&str, T)]) -> Result<T> {
        let choice = choices.iter().find(|(phrase, _)| self.accept(phrase));
        choice
            .map(|(_, value)| *value)
            .ok_or_else(|| self.create_error())
    }

    pub(super) fn take_value(&mut self, kind: TokenKind) -> Result<String> {
        let token = self.peek().filter(|token| token.kind == kind);
        let value = token
            .ok_or_else(|| self.create_error())?
            .value
            .clone()
            .into_owned();
        self.position += 1;
        Ok(value)
    }

    pub(super) fn take_name(&mut self) -> Result<String> {
        self.take_value(TokenKind::Name)
    }

    /// Consumes one or more items that commas separate.
    pub(super) fn take_list<T>(
        &mut self,
        mut take_item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = vec![take_item(self)?];
        while self.accept(",") {
            items.push(take_item(self)?);
        }
        Ok(items)
    }

    /// Consumes at least one token, up to one of `terminators` outside parentheses, and returns the source text.
    pub(super) fn take_text_until(&mut self, terminators: &[&str]) -> Result<&'a str> {
        let (start, mut depth) = (self.position, 0_usize);
        while depth > 0 || !terminators.iter().any(|it| self.is_at(it)) {
            match self.peek().map(|token| token.text) {
                Some("(" | "[") => depth += 1,
                Some(")" | "]") if depth > 0 => depth -= 1,
                Some(")" | "]" | ";") | None => return Err(self.create_error()),
                Some(_) => {}
            }
            self.position += 1;
        }
        match self.position == start {
            true => Err(self.create_error()),
            false => Ok(self.get_text_since(start)),
        }
    }

    /// Returns the source text of the consumed tokens from the one at `start`.
    pub(super) fn get_text_since(&self, start: usize) -> &'a str {
        let last = &self.tokens[self.position - 1];
        &self.definition.body[self.tokens[start].offset..last.offset + last.text.len()]
    }

    pub(super) fn create_error(&self) -> SqlError {
        create_syntax_error(self.peek().map(|token| token.text))
    }
}

//! A token cursor for the statements that SQLite's grammar lacks.

use tenure_protocol::SqlError;

use crate::errors::create_syntax_error;
use crate::identifier::Identifier;
use crate::lexer::{Kind, Lexer, Token};
use crate::quoting::{decode_string, unquote_text};

#[derive(Clone, Debug)]
pub struct TokenCursor<'a> {
    sql: &'a str,
    lexer: Lexer<'a>,
    current: Option<Token<'a>>,
    /// The byte offset after the last consumed token.
    consumed_end: usize,
    stops_at_semicolon: bool,
}

impl<'a> TokenCursor<'a> {
    /// Starts at the first token of `sql` that is not a semicolon.
    pub fn new(sql: &'a str) -> Self {
        Self::with_lexer(sql, Lexer::new(sql))
    }

    fn with_lexer(sql: &'a str, mut lexer: Lexer<'a>) -> Self {
        let current = lexer.find(|token| !token.matches_text(";"));
        Self {
            sql,
            lexer,
            current,
            consumed_end: 0,
            stops_at_semicolon: true,
        }
    }

    /// Reads all of `sql`, which is one statement whose semicolons belong to a trigger's body.
    pub fn for_single_statement(sql: &'a str) -> Self {
        Self {
            stops_at_semicolon: false,
            ..Self::new(sql)
        }
    }

    /// Like [`Self::for_single_statement`], for text from `sqlite_schema`.
    pub fn for_stored(sql: &'a str) -> Self {
        Self {
            stops_at_semicolon: false,
            ..Self::with_lexer(sql, Lexer::for_stored(sql))
        }
    }

    /// Returns the next token of the statement.
    #[inline]
    pub fn peek(&self) -> Option<Token<'a>> {
        self.current
            .filter(|token| !(self.stops_at_semicolon && token.matches_text(";")))
    }

    #[inline]
    pub fn is_at(&self, text: &str) -> bool {
        self.peek().is_some_and(|token| token.matches_text(text))
    }

    #[inline]
    pub fn advance(&mut self) -> Option<Token<'a>> {
        let token = self.peek()?;
        self.consumed_end = token.get_end_offset();
        self.current = self.lexer.next();
        Some(token)
    }

    /// Returns the source text from the offset `start` to the last consumed token.
    pub fn get_text_since(&self, start: usize) -> &'a str {
        &self.sql[start..self.consumed_end]
    }

    pub fn get_consumed_end(&self) -> usize {
        self.consumed_end
    }

    /// Consumes the space-separated keywords or symbols of `phrase` if all of them come next.
    pub fn accept(&mut self, phrase: &str) -> bool {
        // Most calls fail, and the first byte settles that.
        let get_initial = |text: &str| text.bytes().next().map(|byte| byte.to_ascii_lowercase());
        if self.current.and_then(|token| get_initial(token.text)) != get_initial(phrase) {
            return false;
        }
        let mut lookahead = self.clone();
        let is_match = phrase
            .split(' ')
            .all(|word| lookahead.is_at(word) && lookahead.advance().is_some());
        if is_match {
            *self = lookahead;
        }
        is_match
    }

    /// Consumes the name of a built-in function and its opening parenthesis, if they come next.
    pub fn accept_call(&mut self, function_name: &str) -> bool {
        let mut lookahead = self.clone();
        lookahead.accept("pg_catalog .");
        let is_match = lookahead.accept(function_name) && lookahead.accept("(");
        if is_match {
            *self = lookahead;
        }
        is_match
    }

    pub fn is_at_phrase(&self, phrase: &str) -> bool {
        self.clone().accept(phrase)
    }

    pub fn peek_second(&self) -> Option<Token<'a>> {
        self.lexer.clone().next()
    }

    pub fn accept_any(&mut self, phrases: &[&str]) -> bool {
        phrases.iter().any(|phrase| self.accept(phrase))
    }

    pub fn expect(&mut self, phrase: &str) -> Result<(), SqlError> {
        if self.accept(phrase) {
            Ok(())
        } else {
            Err(self.create_error())
        }
    }

    pub fn expect_end(&self) -> Result<(), SqlError> {
        self.peek().map_or(Ok(()), |_| Err(self.create_error()))
    }

    /// Returns a syntax error at the next token.
    pub fn create_error(&self) -> SqlError {
        create_syntax_error(self.peek().map(|token| token.text))
    }

    pub fn take_if(
        &mut self,
        predicate: impl Fn(&Token<'a>) -> bool,
    ) -> Result<Token<'a>, SqlError> {
        let token = self
            .peek()
            .filter(predicate)
            .ok_or_else(|| self.create_error())?;
        self.advance();
        Ok(token)
    }

    /// Consumes an identifier and folds it to lower case unless it is quoted.
    pub fn take_name(&mut self) -> Result<String, SqlError> {
        let token = self.take_if(|token| token.is_name() || token.kind == Kind::String)?;
        Ok(match token.kind {
            Kind::Word => token.text.to_ascii_lowercase(),
            _ => unquote_text(token.text).into_owned(),
        })
    }

    /// Like [`Self::take_name`], for a schema object.
    pub fn take_identifier(&mut self) -> Result<Identifier, SqlError> {
        let ignores_case = self
            .peek()
            .is_some_and(|token| token.text.starts_with(['[', '`']));
        self.take_name()
            .map(|text| Identifier { text, ignores_case })
    }

    /// Consumes `name` or `schema.name` and returns its source text.
    pub fn take_qualified_name(&mut self) -> Result<&'a str, SqlError> {
        let start = self.take_if(Token::is_name)?.start;
        while self.accept(".") {
            self.take_if(Token::is_name)?;
        }
        Ok(&self.sql[start..self.consumed_end])
    }

    /// Consumes a string, a name or a signed number, as in `SET` and in option lists.
    pub fn take_option_value(&mut self) -> Result<String, SqlError> {
        let sign = if self.accept("-") { "-" } else { "" };
        self.accept("+");
        if let Ok(number) = self.take_if(|token| token.kind == Kind::Number) {
            return Ok(format!("{sign}{}", number.text));
        }
        match self.take_if(Token::is_string) {
            Ok(string) => Ok(decode_string(&string)?.into_owned()),
            Err(_) => self.take_name(),
        }
    }

    /// Consumes one or more items that commas separate.
    pub fn take_list<T>(
        &mut self,
        take_item: impl Fn(&mut Self) -> Result<T, SqlError>,
    ) -> Result<Vec<T>, SqlError> {
        let mut items = vec![take_item(self)?];
        while self.accept(",") {
            items.push(take_item(self)?);
        }
        Ok(items)
    }

    /// Consumes `(item, ...)` if a parenthesis comes next.
    pub fn take_optional_list<T>(
        &mut self,
        take_item: impl Fn(&mut Self) -> Result<T, SqlError>,
    ) -> Result<Vec<T>, SqlError> {
        if !self.accept("(") || self.accept(")") {
            return Ok(Vec::new());
        }
        let items = self.take_list(take_item)?;
        self.expect(")")?;
        Ok(items)
    }

    /// Consumes at least one token, up to one of `terminators` outside parentheses or to the end of
    /// the statement, and returns the source text.
    pub fn take_until(&mut self, terminators: &[&str]) -> Result<&'a str, SqlError> {
        let first = self.peek().filter(|token| !token.is_any(terminators));
        let start = first.ok_or_else(|| self.create_error())?.start;
        let mut depth = 0_usize;
        while let Some(token) = self
            .peek()
            .filter(|token| depth > 0 || !token.is_any(terminators))
        {
            if token.is_any(&["(", "[", "ARRAY["]) {
                depth += 1;
            } else if token.is_any(&[")", "]"]) {
                depth = depth.checked_sub(1).ok_or_else(|| self.create_error())?;
            }
            self.advance();
        }
        if depth > 0 {
            return Err(self.create_error());
        }
        Ok(&self.sql[start..self.consumed_end])
    }
}

//! Names, expressions and markers: the terminals of the definition grammar.

use std::ops::{Deref, DerefMut};

use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql_core::directives::check_grammar;
use tenure_sql_core::errors::{abbreviate_text, create_unsupported_error};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::lexer::Kind;
use tenure_sql_core::quoting::{decode_string, unquote_text};
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::types::is_ascii_collation;

use super::{Expression, LikeClause, Marker};
use crate::parse::parse_expression;
use crate::schema::{Namespace, Schema, split_stored_name};

/// SQLite's limit on columns, which also bounds every other list.
const MAX_LIST_LENGTH: usize = 2000;
const CONFLICT_RESOLUTIONS: [&str; 5] = ["ROLLBACK", "ABORT", "FAIL", "IGNORE", "REPLACE"];

#[derive(Clone)]
pub struct Parser<'a> {
    sql: &'a str,
    cursor: TokenCursor<'a>,
    /// The text is from `sqlite_schema`, so its names are not folded and its markers count.
    pub(super) is_stored: bool,
    /// Has the `search_path` for a client's names.
    pub session_schema: Option<Schema<'a>>,
    /// The relation that the statement creates, which its foreign keys can reference.
    pub new_relation: Option<QualifiedName>,
    /// Those of the table that the statement creates.
    pub(crate) like_clauses: Vec<LikeClause>,
    /// Only syntax errors matter, also in the expressions and queries that are otherwise parsed later.
    pub is_syntax_check: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QualifiedName {
    pub namespace: Option<Namespace>,
    pub name: Identifier,
}

impl<'a> Deref for Parser<'a> {
    type Target = TokenCursor<'a>;

    fn deref(&self) -> &TokenCursor<'a> {
        &self.cursor
    }
}

impl DerefMut for Parser<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.cursor
    }
}

impl<'a> Parser<'a> {
    pub fn for_client(sql: &'a str) -> Self {
        Self {
            sql,
            cursor: TokenCursor::for_single_statement(sql),
            is_stored: false,
            new_relation: None,
            like_clauses: Vec::new(),
            session_schema: None,
            is_syntax_check: false,
        }
    }

    /// Like [`Self::for_client`], with the `search_path` of `schema`.
    pub fn for_session(sql: &'a str, schema: Schema<'a>) -> Self {
        Self {
            session_schema: Some(schema),
            ..Self::for_client(sql)
        }
    }

    pub fn for_stored(sql: &'a str) -> Self {
        Self {
            sql,
            cursor: TokenCursor::for_stored(sql),
            is_stored: true,
            new_relation: None,
            like_clauses: Vec::new(),
            session_schema: None,
            is_syntax_check: false,
        }
    }

    pub fn expect_end(&mut self) -> Result<(), SqlError> {
        while self.accept(";") {}
        self.cursor.expect_end()
    }

    /// Consumes the first of `phrases` that comes next, and returns it.
    pub fn take_phrase(&mut self, phrases: &[&'static str]) -> Result<&'static str, SqlError> {
        let phrase = phrases.iter().find(|phrase| self.accept(phrase));
        phrase.copied().ok_or_else(|| self.create_error())
    }

    /// Consumes the name of an existing object.
    pub fn take_name(&mut self) -> Result<Identifier, SqlError> {
        if !self.is_stored {
            let name = self.cursor.take_identifier()?;
            return match split_stored_name(&name).0 {
                Some(_) => Err(create_unsupported_error(
                    "a name with a dot between two quotes",
                    "Use another name.",
                )),
                None => Ok(name),
            };
        }
        let token = self.take_if(|token| token.is_name() || token.kind == Kind::String)?;
        Ok(unquote_text(token.text).into_owned().into())
    }

    /// Consumes the name that an object is given.
    pub fn take_new_name(&mut self) -> Result<Identifier, SqlError> {
        let name = self.take_name()?;
        Ok(if self.is_stored {
            name
        } else {
            name.into_truncated()
        })
    }

    pub fn apply_search_path(&self, name: QualifiedName) -> Result<QualifiedName, SqlError> {
        match (self.session_schema, name.namespace) {
            (_, None)
                if let Some(new) = &self.new_relation
                    && matches!(split_stored_name(&new.name), (Some(_), own) if own == name.name.text) =>
            {
                Ok(new.clone())
            }
            (Some(schema), None) => schema.qualify_existing_name(name.name),
            _ => Ok(name),
        }
    }

    pub fn take_qualified_name(&mut self) -> Result<QualifiedName, SqlError> {
        let name = self.take_name_without_search_path()?;
        self.apply_search_path(name)
    }

    pub fn take_name_without_search_path(&mut self) -> Result<QualifiedName, SqlError> {
        let name = self.take_name()?;
        Ok(match self.accept(".") {
            true => QualifiedName::new(Some(&name), self.take_name()?),
            false => QualifiedName::new(None, name),
        })
    }

    /// Consumes a string with a relation's name, which may have a cast to `regclass`.
    pub fn take_relation_literal(&mut self) -> Result<QualifiedName, SqlError> {
        let string = self.take_if(|token| token.is_string()).map_err(|_| {
            create_unsupported_error("a computed name of a relation", "Use a string literal.")
        })?;
        self.accept(":: regclass");
        let text = decode_string(&string)?;
        let mut parser = Parser::for_client(&text);
        parser.session_schema = self.session_schema;
        let name = parser.take_qualified_name()?;
        parser.expect_end().map(|()| name)
    }

    /// Consumes one or more items that commas separate.
    pub fn take_list<T>(
        &mut self,
        mut take_item: impl FnMut(&mut Self) -> Result<T, SqlError>,
    ) -> Result<Vec<T>, SqlError> {
        let mut items = vec![take_item(self)?];
        while self.accept(",") {
            if items.len() == MAX_LIST_LENGTH && !self.is_stored {
                let message = format!(
                    "a list of columns, constraints, tables or actions exceeds {MAX_LIST_LENGTH} items"
                );
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
            items.push(take_item(self)?);
        }
        Ok(items)
    }

    pub fn take_parenthesized_list<T>(
        &mut self,
        take_item: impl FnMut(&mut Self) -> Result<T, SqlError>,
    ) -> Result<Vec<T>, SqlError> {
        self.expect("(")?;
        let items = self.take_list(take_item)?;
        self.expect(")").map(|()| items)
    }

    /// Consumes `(name, ...)` if a parenthesis comes next.
    pub fn take_optional_names(&mut self) -> Result<Vec<Identifier>, SqlError> {
        match self.is_at("(") {
            true => self.take_parenthesized_list(Self::take_name),
            false => Ok(Vec::new()),
        }
    }

    /// Returns the tokens that `consume` consumes as an expression.
    pub fn capture_expression(
        &mut self,
        consume: impl FnOnce(&mut Self) -> Result<(), SqlError>,
    ) -> Result<Expression, SqlError> {
        let marker = self.peek_marker();
        let start = self.peek().ok_or_else(|| self.create_error())?.start;
        consume(self)?;
        let sql = &self.sql[start..self.get_consumed_end()];
        let sql = self
            .session_schema
            .map_or_else(|| Ok(sql.to_owned()), |schema| schema.bind_names(sql))?;
        let source = match self.is_stored {
            true => marker.and_then(|marker| marker.source),
            false => Some(sql.clone()),
        };
        Ok(Expression { sql, source })
    }

    /// Consumes an expression that ends before one of `terminators`.
    pub fn take_expression(&mut self, terminators: &[&str]) -> Result<Expression, SqlError> {
        let expression =
            self.capture_expression(|parser| parser.take_until(terminators).map(drop))?;
        self.check_embedded_syntax(parse_expression, &expression.sql)?;
        Ok(expression)
    }

    /// In a syntax check, fails if `parse` finds a syntax error in `sql`, a part of the statement.
    pub fn check_embedded_syntax<T>(
        &self,
        parse: fn(&str) -> Result<T, SqlError>,
        sql: &str,
    ) -> Result<(), SqlError> {
        match self.is_syntax_check {
            true => check_grammar(parse(sql)),
            false => Ok(()),
        }
    }

    pub fn take_parenthesized_expression(&mut self) -> Result<Expression, SqlError> {
        self.expect("(")?;
        let expression = self.take_expression(&[")"])?;
        self.expect(")").map(|()| expression)
    }

    /// Consumes `keyword (...)` if it comes next. It only tunes PostgreSQL's storage.
    pub fn skip_storage_clause(&mut self, keyword: &str) -> Result<(), SqlError> {
        if self.accept(&format!("{keyword} (")) {
            self.take_until(&[")"])?;
            self.expect(")")?;
        }
        Ok(())
    }

    /// Consumes SQLite's `ON CONFLICT` clause if it comes next, and returns it after a space.
    pub(super) fn take_conflict_clause(&mut self) -> Result<String, SqlError> {
        Ok(match self.accept("ON CONFLICT") {
            true => format!(" ON CONFLICT {}", self.take_phrase(&CONFLICT_RESOLUTIONS)?),
            false => String::new(),
        })
    }

    pub fn is_at_ascii_collation(&self) -> bool {
        let mut lookahead = self.clone();
        lookahead.accept("pg_catalog .");
        (lookahead.take_name()).is_ok_and(|name| is_ascii_collation(&name))
    }

    /// Consumes the name after `COLLATE`. Returns `None` for PostgreSQL's names of the byte order.
    pub fn take_collation(&mut self) -> Result<Option<String>, SqlError> {
        self.accept("pg_catalog .");
        let name = self.take_name()?.text;
        match name.to_ascii_lowercase().as_str() {
            _ if self.is_stored => Ok(Some(name)),
            _ if is_ascii_collation(&name) => Ok(None),
            "default" | "c.utf8" | "c.utf-8" => Ok(None),
            "binary" | "nocase" | "rtrim" => Ok(Some(name.to_ascii_uppercase())),
            _ => {
                let message = format!("collation \"{}\" does not exist", abbreviate_text(&name));
                Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message)
                    .with_origin(ErrorOrigin::Unknown)
                    .with_hint("The collations are \"C\", NOCASE and RTRIM."))
            }
        }
    }

    /// Returns the marker before the next token. One in a client's statement is only a comment.
    pub fn peek_marker(&self) -> Option<Marker> {
        let end = self.peek().filter(|_| self.is_stored)?.start;
        Marker::find_in(&self.sql[self.get_consumed_end()..end])
    }
}

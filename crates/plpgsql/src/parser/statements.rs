//! The dispatch on a statement's first word, and conditionals, `RETURN` and SQL statements.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::routines::RoutineResult;

use super::{MAX_NESTING_DEPTH, Parser, Result, create_depth_error};
use crate::program::{Branches, Query, Sql, Statement, StatementKind, Target};

impl Parser<'_> {
    /// Consumes statements up to a keyword that ends a list of them.
    pub(super) fn parse_statements(&mut self) -> Result<Vec<Statement>> {
        if self.depth == MAX_NESTING_DEPTH {
            return Err(create_depth_error());
        }
        self.depth += 1;
        let mut statements = Vec::new();
        while !["END", "EXCEPTION", "WHEN", "ELSE", "ELSIF", "ELSEIF"]
            .iter()
            .any(|it| self.is_at(it))
        {
            let label = self.take_label()?;
            statements.push(Statement {
                line_number: self.get_line_number(),
                kind: self.parse_statement(label)?,
            });
            self.expect(";")?;
        }
        self.depth -= 1;
        Ok(statements)
    }

    fn parse_statement(&mut self, label: Option<String>) -> Result<StatementKind> {
        let keyword = self
            .peek()
            .ok_or_else(|| self.create_error())?
            .text
            .to_ascii_lowercase();
        let next_text = self.tokens.get(self.position + 1).map(|token| token.text);
        match &*keyword {
            "declare" | "begin" => return self.parse_block(label).map(StatementKind::Block),
            "loop" | "while" | "for" | "foreach" => {
                return self.parse_loop(label).map(StatementKind::Loop);
            }
            _ if label.is_some() => return Err(self.create_error()),
            _ if matches!(next_text, Some(":=" | "=" | "[" | ".")) => {
                let target = self.take_target()?;
                self.expect_assignment()?;
                return Ok(StatementKind::Assign(target, self.take_expression(&[";"])?));
            }
            _ => self.position += 1,
        }
        Ok(match &*keyword {
            "if" => {
                StatementKind::If(self.parse_branches(&["ELSIF", "ELSEIF"], "END IF", |it| {
                    it.take_expression(&["THEN"])
                })?)
            }
            "case" => self.parse_case()?,
            "exit" | "continue" => self.parse_jump(keyword == "exit")?,
            "return" => self.parse_return()?,
            "raise" => self.parse_raise()?,
            "assert" => StatementKind::Assert {
                condition: self.take_expression(&[",", ";"])?,
                message: self.take_clause(",", &[";"])?,
            },
            "perform" => StatementKind::Perform(Query::Static(self.take_expression(&[";"])?)),
            "execute" => self.parse_execute()?,
            "get" => self.parse_get_diagnostics()?,
            "open" => self.parse_open()?,
            "fetch" | "move" => self.parse_fetch(keyword == "fetch")?,
            "close" => StatementKind::Close(self.take_cursor()?),
            "null" => StatementKind::Null,
            "commit" | "rollback" => {
                let _ = self.accept("AND CHAIN") || self.accept("AND NO CHAIN");
                StatementKind::EndTransaction
            }
            _ => {
                self.position -= 1;
                self.parse_sql_statement()?
            }
        })
    }

    /// Starts at the first condition. One of `separators` precedes each further one.
    fn parse_branches(
        &mut self,
        separators: &[&str],
        end: &str,
        take_condition: impl Fn(&mut Self) -> Result<Sql>,
    ) -> Result<Branches> {
        let mut conditional = Vec::new();
        while conditional.is_empty() || separators.iter().any(|it| self.accept(it)) {
            let condition = take_condition(self)?;
            self.expect("THEN")?;
            conditional.push((condition, self.parse_statements()?));
        }
        let otherwise = self
            .accept("ELSE")
            .then(|| self.parse_statements())
            .transpose()?;
        self.expect(end).map(|()| Branches {
            conditional,
            otherwise,
        })
    }

    fn parse_case(&mut self) -> Result<StatementKind> {
        let (outer_scope, name) = (self.scope, format!("case subject {}", self.depth));
        let mut subject = None;
        if !self.is_at("WHEN") {
            let value = self.take_expression(&["WHEN"])?;
            subject = Some((self.declare_variable(&name)?, value));
        }
        self.expect("WHEN")?;
        let branches = self.parse_branches(&["WHEN"], "END CASE", |parser| match subject {
            Some(_) => {
                let candidates = parser.take_text_until(&["THEN"])?;
                parser.create_sql(format!("SELECT \"{name}\" IN ({candidates})"))
            }
            None => parser.take_expression(&["THEN"]),
        })?;
        self.scope = outer_scope;
        Ok(StatementKind::Case(subject, branches))
    }

    fn parse_return(&mut self) -> Result<StatementKind> {
        let definition = self.definition;
        let command = self
            .take_choice(&[("NEXT", "RETURN NEXT"), ("QUERY", "RETURN QUERY")])
            .unwrap_or("RETURN");
        let has_value = !self.is_at(";");
        let fail_mismatch = |message| Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        let valueless_kind = match command {
            "RETURN" if definition.returns_set => Some("returning set"),
            "RETURN" if definition.is_procedure && has_value => {
                return super::fail("RETURN cannot have a parameter in a procedure");
            }
            "RETURN NEXT" | "RETURN QUERY" if !definition.returns_set => {
                return fail_mismatch(format!("cannot use {command} in a non-SETOF function"));
            }
            "RETURN QUERY" => return self.take_query(";").map(StatementKind::ReturnQuery),
            _ if definition.iter_outputs().next().is_some() => Some("with OUT parameters"),
            _ => (definition.result == RoutineResult::Void).then_some("returning void"),
        };
        let value = match valueless_kind {
            Some(kind) if has_value => {
                return fail_mismatch(format!(
                    "{command} cannot have a parameter in function {kind}"
                ));
            }
            Some(_) => None,
            None => Some(self.take_expression(&[";"])?),
        };
        Ok(if command == "RETURN" {
            StatementKind::Return(value)
        } else {
            StatementKind::ReturnNext(value)
        })
    }

    /// Returns the targets, and whether `STRICT` precedes them.
    fn take_into_clause(&mut self) -> Result<(Vec<Target>, bool)> {
        if !self.accept("INTO") {
            return Ok((Vec::new(), false));
        }
        let is_strict = self.accept("STRICT");
        Ok((self.take_list(Self::take_target)?, is_strict))
    }

    fn parse_execute(&mut self) -> Result<StatementKind> {
        let text = self.take_expression(&["INTO", "USING", ";"])?;
        let (mut targets, mut is_strict) = self.take_into_clause()?;
        let arguments = self.take_using_clause(&[",", "INTO", ";"])?;
        if targets.is_empty() {
            (targets, is_strict) = self.take_into_clause()?;
        }
        Ok(StatementKind::Run {
            query: Query::Dynamic { text, arguments },
            targets,
            is_strict,
        })
    }

    /// The `INTO` clause can be anywhere in the statement.
    fn parse_sql_statement(&mut self) -> Result<StatementKind> {
        let start = self.position;
        self.take_text_until(&["INTO", ";"])?;
        if self.tokens[self.position - 1]
            .text
            .eq_ignore_ascii_case("INSERT")
            && self.accept("INTO")
        {
            self.take_text_until(&["INTO", ";"])?;
        }
        let mut text = self.get_text_since(start).to_owned();
        let (targets, is_strict) = self.take_into_clause()?;
        if !self.is_at(";") {
            text.extend([" ", self.take_text_until(&[";"])?]);
        }
        Ok(StatementKind::Run {
            query: Query::Static(self.create_sql(text)?),
            targets,
            is_strict,
        })
    }
}

//! Parses a routine's body, and binds the names of its variables to slots.

mod blocks;
mod cursors;
mod diagnostics;
mod loops;
mod statements;
mod tokens;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::routines::{
    BodyToken, ConflictPolicy, Language, RoutineDefinition, RoutineResult, TokenKind,
    check_nested_syntax, create_unsupported_error, tokenize_body,
};
use tenure_sql::split_statements;

use crate::program::{
    Accessor, NameEntry, Program, Query, Scope, Sql, Statement, StatementKind, TRIGGER_VARIABLES,
    Target, Variable,
};

/// Bounds the stack of the parser and of the interpreter.
const MAX_NESTING_DEPTH: usize = 64;

/// A lookup of a name takes time linear in their number.
const MAX_NAME_COUNT: usize = 2000;

type Result<T> = std::result::Result<T, SqlError>;

/// A block or a loop around the current statement.
struct Enclosure {
    label: Option<String>,
    is_loop: bool,
}

struct Parser<'a> {
    definition: &'a RoutineDefinition,
    tokens: Vec<BodyToken<'a>>,
    position: usize,
    program: Program,
    scope: Scope,
    enclosures: Vec<Enclosure>,
    depth: usize,
    checks_sql_syntax: bool,
}

/// With `checks_sql_syntax`, a syntax error in an expression or a SQL statement fails now, instead of when that runs.
pub fn parse_body(definition: &RoutineDefinition, checks_sql_syntax: bool) -> Result<Program> {
    let mut parser = Parser {
        definition,
        tokens: Vec::new(),
        position: 0,
        program: Program::default(),
        scope: None,
        enclosures: vec![Enclosure {
            label: Some(definition.name.clone()),
            is_loop: false,
        }],
        depth: 0,
        checks_sql_syntax,
    };
    parser.declare_parameters()?;
    parser.program.statements = match definition.language {
        Language::Sql => parser.parse_sql_body()?,
        Language::Plpgsql => vec![parser.parse_plpgsql_body()?],
    };
    Ok(parser.program)
}

/// Fails if `body` is not that of a valid `DO` block.
pub fn check_block_syntax(body: &str) -> Result<()> {
    parse_body(&RoutineDefinition::for_block(body), true).map(drop)
}

impl Parser<'_> {
    fn declare_parameters(&mut self) -> Result<()> {
        let is_sql = self.definition.language == Language::Sql;
        self.declare_variable(if is_sql { "" } else { "found" })?;
        let mut number = 0;
        for parameter in &self.definition.parameters {
            // A SQL function cannot read its output parameters.
            let is_visible = !is_sql || parameter.mode.is_input();
            let slot = self.declare_variable(if is_visible { &parameter.name } else { "" })?;
            if is_visible {
                number += 1;
                self.add_name(&format!("${number}"), slot)?;
            }
        }
        if self.definition.result == RoutineResult::Trigger {
            for name in TRIGGER_VARIABLES {
                self.declare_variable(name)?;
            }
        }
        Ok(())
    }

    fn parse_sql_body(&mut self) -> Result<Vec<Statement>> {
        self.program.conflict_policy = ConflictPolicy::UseColumn;
        let texts = Vec::from_iter(split_statements(&self.definition.body));
        let parse_statement = |(text, number): (&&str, usize)| {
            let query = Query::Static(self.create_sql((*text).to_owned())?);
            let kind = match number == texts.len() && self.definition.result != RoutineResult::Void
            {
                true => StatementKind::ReturnResult(query),
                false => StatementKind::Perform(query),
            };
            Ok(Statement {
                line_number: number,
                kind,
            })
        };
        texts.iter().zip(1..).map(parse_statement).collect()
    }

    fn parse_plpgsql_body(&mut self) -> Result<Statement> {
        self.tokens = tokenize_body(&self.definition.body)?;
        self.program.reads_trigger_details =
            self.tokens.iter().any(|it| it.value.starts_with("tg_"));
        while self.accept("#") {
            if self.is_at("print_strict_params") {
                return Err(create_unsupported_error(
                    "#print_strict_params",
                    "Omit the option.",
                ));
            }
            self.expect("variable_conflict")?;
            self.program.conflict_policy = self.take_choice(&[
                ("error", ConflictPolicy::Error),
                ("use_variable", ConflictPolicy::UseVariable),
                ("use_column", ConflictPolicy::UseColumn),
            ])?;
        }
        let (line_number, label) = (self.get_line_number(), self.take_label()?);
        let kind = StatementKind::Block(self.parse_block(label)?);
        self.accept(";");
        match self.peek() {
            Some(_) => Err(self.create_error()),
            None => Ok(Statement { line_number, kind }),
        }
    }

    fn declare_variable(&mut self, name: &str) -> Result<usize> {
        let slot = self.program.variables.len();
        self.program.variables.push(Variable {
            name: name.to_owned(),
            ..Variable::default()
        });
        self.add_name(name, slot).map(|()| slot)
    }

    fn add_name(&mut self, name: &str, slot: usize) -> Result<()> {
        if self.program.names.len() == MAX_NAME_COUNT {
            let message = format!("a routine may declare at most {MAX_NAME_COUNT} names");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let outer_scope = self.scope.replace(self.program.names.len());
        let label = self.enclosures.last().and_then(|it| it.label.clone());
        self.program.names.push(NameEntry {
            name: name.to_owned(),
            label,
            slot,
            outer_scope,
        });
        Ok(())
    }

    /// Runs `parse` inside a block or a loop, whose id it gets, and then consumes the label after its `END`.
    fn parse_enclosed<T>(
        &mut self,
        enclosure: Enclosure,
        parse: impl FnOnce(&mut Self, usize) -> Result<T>,
    ) -> Result<T> {
        let outer_scope = self.scope;
        self.enclosures.push(enclosure);
        let result = parse(self, self.enclosures.len() - 1)?;
        self.scope = outer_scope;
        match (
            self.enclosures.pop().and_then(|it| it.label),
            self.take_name().ok(),
        ) {
            (None, Some(end)) => fail(format!("end label \"{end}\" specified for unlabeled block")),
            (Some(label), Some(end)) if label != end => fail(format!(
                "end label \"{end}\" differs from block's label \"{label}\""
            )),
            _ => Ok(result),
        }
    }

    fn take_label(&mut self) -> Result<Option<String>> {
        if !self.accept("<<") {
            return Ok(None);
        }
        let label = self.take_name()?;
        self.expect(">>").map(|()| Some(label))
    }

    fn create_sql(&mut self, text: String) -> Result<Sql> {
        if self.checks_sql_syntax {
            check_nested_syntax(&text)?;
        }
        self.program.sql_count += 1;
        Ok(Sql {
            text,
            scope: self.scope,
            index: self.program.sql_count - 1,
            variable_slot: None,
        })
    }

    /// Consumes an expression, but not the one of `terminators` that ends it.
    fn take_expression(&mut self, terminators: &[&str]) -> Result<Sql> {
        let start = self.position;
        let variable_slot = self
            .accept_variable()
            .filter(|_| terminators.iter().any(|it| self.is_at(it)));
        self.position = start;
        let text = self.take_text_until(terminators)?;
        Ok(Sql {
            variable_slot,
            ..self.create_sql(format!("SELECT {text}"))?
        })
    }

    /// Consumes `keyword expression` if `keyword` comes next.
    fn take_clause(&mut self, keyword: &str, terminators: &[&str]) -> Result<Option<Sql>> {
        self.accept(keyword)
            .then(|| self.take_expression(terminators))
            .transpose()
    }

    /// Consumes a SQL statement or `EXECUTE`, up to `terminator`.
    fn take_query(&mut self, terminator: &str) -> Result<Query> {
        let Some(text) = self.take_clause("EXECUTE", &["USING", terminator])? else {
            let text = self.take_text_until(&[terminator])?;
            return self.create_sql(text.to_owned()).map(Query::Static);
        };
        Ok(Query::Dynamic {
            text,
            arguments: self.take_using_clause(&[",", terminator])?,
        })
    }

    fn take_using_clause(&mut self, terminators: &[&str]) -> Result<Vec<Sql>> {
        match self.accept("USING") {
            true => self.take_list(|parser| parser.take_expression(terminators)),
            false => Ok(Vec::new()),
        }
    }

    /// Consumes `name` or `label.name` if that is a variable, and returns its slot.
    fn accept_variable(&mut self) -> Option<usize> {
        let get_name = |offset| {
            let token: &BodyToken<'_> = self.tokens.get(self.position + offset)?;
            matches!(token.kind, TokenKind::Name | TokenKind::Parameter).then_some(&*token.value)
        };
        let name = get_name(0)?;
        let member_name = get_name(2).filter(|_| self.tokens[self.position + 1].text == ".");
        let (slot, token_count) =
            match member_name.and_then(|it| self.program.find_slot(self.scope, Some(name), it)) {
                Some(slot) => (slot, 3),
                None => (self.program.find_slot(self.scope, None, name)?, 1),
            };
        self.position += token_count;
        Some(slot)
    }

    fn take_variable(&mut self) -> Result<usize> {
        match self.accept_variable() {
            Some(slot) => Ok(slot),
            None => fail(format!("\"{}\" is not a known variable", self.take_name()?)),
        }
    }

    fn take_target(&mut self) -> Result<Target> {
        let slot = self.take_variable()?;
        if let Variable {
            is_constant: true,
            name,
            ..
        } = &self.program.variables[slot]
        {
            let message = format!("variable \"{name}\" is declared CONSTANT");
            return Err(SqlError::new(SqlState::ERROR_IN_ASSIGNMENT, message));
        }
        Ok(Target {
            slot,
            path: self.take_accessors()?,
        })
    }

    fn take_accessors(&mut self) -> Result<Vec<Accessor>> {
        let mut path = Vec::new();
        while path.len() < MAX_NESTING_DEPTH {
            if self.accept(".") {
                path.push(Accessor::Field(self.take_name()?));
            } else if let Some(subscript) = self.take_clause("[", &["]"])? {
                self.expect("]")?;
                path.push(Accessor::Subscript(subscript));
            } else {
                return Ok(path);
            }
        }
        Err(create_depth_error())
    }
}

fn create_depth_error() -> SqlError {
    let message =
        format!("a routine may nest at most {MAX_NESTING_DEPTH} statements or subscripts");
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message)
}

fn fail<T>(message: impl Into<String>) -> Result<T> {
    Err(SqlError::new(SqlState::SYNTAX_ERROR, message))
}

//! Blocks, with their declarations and exception handlers.

use tenure_protocol::{SqlError, SqlState};

use super::{Enclosure, Parser, Result, fail};
use crate::program::{Block, CursorDefinition, Declaration, DeclaredType, Handler, Target};

const TYPE_TERMINATORS: [&str; 6] = ["COLLATE", "NOT NULL", "DEFAULT", ":=", "=", ";"];

impl Parser<'_> {
    pub(super) fn parse_block(&mut self, label: Option<String>) -> Result<Block> {
        self.parse_enclosed(
            Enclosure {
                label,
                is_loop: false,
            },
            |parser, id| {
                let declarations = parser.parse_declarations()?;
                parser.expect("BEGIN")?;
                let statements = parser.parse_statements()?;
                let (mut handlers, state_slot) = (Vec::new(), parser.program.variables.len());
                if parser.accept("EXCEPTION") {
                    parser.declare_variable("sqlstate")?;
                    parser.declare_variable("sqlerrm")?;
                    while handlers.is_empty() || parser.is_at("WHEN") {
                        handlers.push(parser.parse_handler()?);
                    }
                }
                parser.expect("END")?;
                Ok(Block {
                    id,
                    declarations,
                    statements,
                    handlers,
                    state_slot,
                })
            },
        )
    }

    fn parse_declarations(&mut self) -> Result<Vec<Declaration>> {
        let (mut declarations, mut names) = (Vec::new(), Vec::new());
        let has_section = self.is_at("DECLARE");
        while has_section && !self.is_at("BEGIN") {
            if self.accept("DECLARE") {
                continue;
            }
            let name = self.take_name()?;
            if names.contains(&name) {
                return fail(format!("duplicate declaration at or near \"{name}\""));
            } else if self.accept("ALIAS FOR") {
                let slot = self.take_variable()?;
                self.add_name(&name, slot)?;
            } else if ["CURSOR", "SCROLL CURSOR", "NO SCROLL CURSOR"]
                .iter()
                .any(|it| self.accept(it))
            {
                declarations.extend(self.parse_bound_cursor(&name)?);
            } else if self.accept("refcursor") {
                let slot = self.declare_variable(&name)?;
                self.program.variables[slot].cursor = Some(CursorDefinition::default());
            } else {
                declarations.push(self.parse_variable(&name)?);
            }
            self.expect(";")?;
            names.push(name);
        }
        Ok(declarations)
    }

    fn parse_variable(&mut self, name: &str) -> Result<Declaration> {
        let (line_number, is_constant) = (self.get_line_number(), self.accept("CONSTANT"));
        let data_type = self.take_type(&TYPE_TERMINATORS)?;
        let is_not_null = self.accept("NOT NULL");
        let has_default = self.accept("DEFAULT") || self.expect_assignment().is_ok();
        let default = has_default
            .then(|| self.take_expression(&[";"]))
            .transpose()?;
        if is_not_null && !has_default {
            let message = format!(
                "variable \"{name}\" must have a default value, since it's declared NOT NULL"
            );
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        let slot = self.declare_variable(name)?;
        let variable = &mut self.program.variables[slot];
        (variable.is_constant, variable.is_not_null) = (is_constant, is_not_null);
        Ok(Declaration {
            slot,
            line_number,
            data_type,
            default,
        })
    }

    pub(super) fn take_type(&mut self, terminators: &[&str]) -> Result<DeclaredType> {
        let start = self.position;
        if let Some(slot) = self.accept_variable()
            && !self.is_at("[")
            && let path = self.take_accessors()?
            && self.accept("% TYPE")
        {
            return Ok(DeclaredType::OfVariable(Target { slot, path }));
        }
        self.position = start;
        Ok(DeclaredType::Name(
            self.take_text_until(terminators)?.to_owned(),
        ))
    }

    fn parse_handler(&mut self) -> Result<Handler> {
        self.expect("WHEN")?;
        let (mut conditions, mut catches_others) = (Vec::new(), false);
        loop {
            match self.accept("OTHERS") {
                true => catches_others = true,
                false => conditions.extend(self.take_condition()?.0),
            }
            if !self.accept("OR") {
                break;
            }
        }
        self.expect("THEN")?;
        Ok(Handler {
            conditions,
            catches_others,
            statements: self.parse_statements()?,
        })
    }
}

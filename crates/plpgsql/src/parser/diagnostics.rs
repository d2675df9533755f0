//! `RAISE` and `GET DIAGNOSTICS`.

use tenure_protocol::SqlState;
use tenure_protocol::statement::NoticeLevel;
use tenure_sql::routines::TokenKind;

use super::{Parser, Result, fail};
use crate::conditions::{list_states, parse_code};
use crate::program::{DiagnosticItem, ErrorField, Raise, StatementKind};

const RAISE_OPTIONS: [(&str, ErrorField); 9] = [
    ("ERRCODE", ErrorField::State),
    ("MESSAGE", ErrorField::Message),
    ("DETAIL", ErrorField::Detail),
    ("HINT", ErrorField::Hint),
    ("COLUMN", ErrorField::Column),
    ("CONSTRAINT", ErrorField::Constraint),
    ("DATATYPE", ErrorField::DataType),
    ("TABLE", ErrorField::Table),
    ("SCHEMA", ErrorField::Schema),
];

const STACKED_ITEMS: [(&str, ErrorField); 10] = [
    ("RETURNED_SQLSTATE", ErrorField::State),
    ("MESSAGE_TEXT", ErrorField::Message),
    ("PG_EXCEPTION_DETAIL", ErrorField::Detail),
    ("PG_EXCEPTION_HINT", ErrorField::Hint),
    ("PG_EXCEPTION_CONTEXT", ErrorField::Context),
    ("COLUMN_NAME", ErrorField::Column),
    ("CONSTRAINT_NAME", ErrorField::Constraint),
    ("PG_DATATYPE_NAME", ErrorField::DataType),
    ("TABLE_NAME", ErrorField::Table),
    ("SCHEMA_NAME", ErrorField::Schema),
];

impl Parser<'_> {
    /// Consumes `SQLSTATE 'code'` or a condition's name. Returns at least one state, and that code or name.
    pub(super) fn take_condition(&mut self) -> Result<(Vec<SqlState>, String)> {
        if !self.accept("SQLSTATE") {
            let name = self.take_name()?;
            return Ok((list_states(&name)?, name));
        }
        let code = self.take_value(TokenKind::String)?;
        match parse_code(&code) {
            Some(state) => Ok((vec![state], code)),
            None => fail(format!("invalid SQLSTATE code \"{code:.63}\"")),
        }
    }

    pub(super) fn parse_raise(&mut self) -> Result<StatementKind> {
        if self.is_at(";") {
            return Ok(StatementKind::Reraise);
        }
        let level = NoticeLevel::ALL
            .into_iter()
            .find(|level| self.accept(level.get_name()));
        if level.is_none() {
            self.accept("EXCEPTION");
        }
        let mut raise = Raise {
            level,
            condition: None,
            format_parts: Vec::new(),
            arguments: Vec::new(),
            options: Vec::new(),
        };
        if let Ok(format) = self.take_value(TokenKind::String) {
            raise.format_parts = split_format(&format);
            while let Some(argument) = self.take_clause(",", &[",", "USING", ";"])? {
                raise.arguments.push(argument);
            }
            if raise.arguments.len() + 1 != raise.format_parts.len() {
                let quantity = if raise.arguments.len() < raise.format_parts.len() {
                    "few"
                } else {
                    "many"
                };
                return fail(format!("too {quantity} parameters specified for RAISE"));
            }
        } else if !self.is_at("USING") {
            let (states, name) = self.take_condition()?;
            raise.condition = Some((states[0], name));
        }
        if self.accept("USING") {
            raise.options = self.take_list(|parser| {
                let field = parser.take_choice(&RAISE_OPTIONS)?;
                parser.expect_assignment()?;
                Ok((field, parser.take_expression(&[",", ";"])?))
            })?;
        }
        Ok(StatementKind::Raise(raise))
    }

    pub(super) fn parse_get_diagnostics(&mut self) -> Result<StatementKind> {
        let is_stacked = !self.accept("CURRENT") && self.accept("STACKED");
        self.expect("DIAGNOSTICS")?;
        let items = self.take_list(|parser| {
            let target = parser.take_target()?;
            parser.expect_assignment()?;
            let item = match is_stacked {
                true => DiagnosticItem::Stacked(parser.take_choice(&STACKED_ITEMS)?),
                false => parser.take_choice(&[
                    ("ROW_COUNT", DiagnosticItem::RowCount),
                    ("PG_CONTEXT", DiagnosticItem::Context),
                ])?,
            };
            Ok((target, item))
        })?;
        Ok(StatementKind::GetDiagnostics(items))
    }
}

/// Splits `format` at each `%`. A doubled one stands for itself.
fn split_format(format: &str) -> Vec<String> {
    let (mut parts, mut part, mut characters) =
        (Vec::new(), String::new(), format.chars().peekable());
    while let Some(character) = characters.next() {
        match character == '%' && characters.next_if_eq(&'%').is_none() {
            true => parts.push(std::mem::take(&mut part)),
            false => part.push(character),
        }
    }
    parts.push(part);
    parts
}

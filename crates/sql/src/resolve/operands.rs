//! Interval literals, subscripts, fields, and the syntax that is accepted only as an operand.

use sqlparser::ast::{self, AccessExpr, DateTimeField, Expr, Subscript};
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::CastContext;
use tenure_sql_core::types::Type;

use super::arrays::list_leading_subscripts;
use super::expressions::{ARRAY_HINT, refuse_expression};
use super::{Resolver, Result, fail, refuse};
use crate::parse::{fold_identifier, strip_parentheses};
use crate::tree::Expression;

/// The operand of the cast that yields the first byte of a name.
pub(super) const FIRST_CHARACTER: &[&str] = &["substr(", ", 1, 1)"];

impl Resolver<'_> {
    /// Also accepts `INTERVAL '1' DAY`, whose type modifier does not
    /// reach an operator's result.
    pub(super) fn resolve_operands<'e>(
        &mut self,
        sources: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Vec<Expression>> {
        let resolve_operand = |source| match strip_parentheses(source) {
            Expr::Interval(literal) => self.resolve_interval(literal, true),
            _ => self.resolve_expression(source),
        };
        sources.into_iter().map(resolve_operand).collect()
    }

    pub(super) fn resolve_interval(
        &mut self,
        literal: &ast::Interval,
        allows_field: bool,
    ) -> Result<Expression> {
        use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
        let has_modifier = literal.last_field.is_some()
            || literal.leading_precision.is_some()
            || literal.fractional_seconds_precision.is_some();
        let text = match &*literal.value {
            Expr::Value(value) if !has_modifier => value.value.clone().into_string(),
            _ => None,
        };
        let text = match (text, &literal.leading_field) {
            (Some(text), None) => text,
            (Some(count), Some(field @ (Year | Month | Day | Hour | Minute | Second)))
                if allows_field && count.parse::<i64>().is_ok() =>
            {
                format!("{count} {field}")
            }
            _ => {
                let hint = "Put the units in the string, as in interval '1 day'.";
                return refuse("an interval with fields or a precision", hint);
            }
        };
        let text = Expression::from_constant(text.into(), Type::Unknown);
        self.cast_expression(text, Type::Interval, CastContext::Explicit)
    }

    /// `source` is `root` followed by `accesses`.
    pub(super) fn resolve_subscripts(
        &mut self,
        source: &Expr,
        root: &Expr,
        mut accesses: &[AccessExpr],
    ) -> Result<Expression> {
        let mut document = match root {
            Expr::Identifier(first) => {
                let mut path = vec![first.clone()];
                while let [AccessExpr::Dot(Expr::Identifier(name)), rest @ ..] = accesses {
                    path.push(name.clone());
                    accesses = rest;
                }
                self.resolve_column(&path)?.value
            }
            // `(table).field` is `table.field`, so column aliases name the fields.
            _ if matches!(
                crate::parse::strip_parentheses(root),
                Expr::Identifier(_) | Expr::QualifiedWildcard(..)
            ) =>
            {
                let renamed_sources = std::mem::take(&mut self.renamed_sources);
                let row = self.resolve_expression(root);
                self.renamed_sources = renamed_sources;
                row?
            }
            _ => self.resolve_expression(root)?,
        };
        while let [access, rest @ ..] = accesses {
            document = match (access, document.data_type.get_element_type()) {
                (AccessExpr::Dot(Expr::Identifier(name)), _) => {
                    self.log_row_field(&document, name);
                    self.select_field(&document, &fold_identifier(name))?
                }
                (AccessExpr::Subscript(_), Some(element_type)) => {
                    let subscripts = list_leading_subscripts(accesses);
                    document =
                        self.resolve_array_subscripts(document, element_type, &subscripts)?;
                    accesses = &accesses[subscripts.len()..];
                    continue;
                }
                // The first byte of a name.
                (
                    AccessExpr::Subscript(Subscript::Index {
                        index: Expr::Value(index),
                    }),
                    _,
                ) if document.data_type == Type::Name && index.to_string() == "0" => {
                    let text = self.coerce_expression(document, Type::Text)?;
                    let character = Expression::from_syntax(FIRST_CHARACTER, [text], Type::Text);
                    self.cast_expression(character, Type::BYTE, CastContext::Explicit)?
                }
                _ => break,
            };
            accesses = rest;
        }
        if accesses.is_empty() {
            return Ok(document);
        }
        if document.data_type != Type::Jsonb {
            let feature = format!("this subscript on type {}", document.data_type);
            return refuse(&feature, ARRAY_HINT);
        }
        let mut steps = Vec::new();
        for access in accesses {
            let AccessExpr::Subscript(Subscript::Index { index }) = access else {
                return refuse_expression(source);
            };
            let step = self.resolve_expression(index)?;
            let step = self.apply_default_type(step)?;
            if !step.data_type.is_string() && !matches!(step.data_type, Type::Int2 | Type::Int4) {
                let message = format!("subscript type {} is not supported", step.data_type);
                return fail(SqlState::DATATYPE_MISMATCH, message);
            }
            steps.push(self.cast_expression(step, Type::Text, CastContext::Explicit)?);
        }
        // The last operand gives the result column its name.
        let operands = [self.call_function("array", steps)?, document];
        let syntax = &["pg_json_get_path(", ", ", ")"];
        Ok(Expression::from_syntax(syntax, operands, Type::Jsonb))
    }
}

//! Prints a table's expression as PostgreSQL does: with its implicit casts, its constants' types and its own
//! spelling of `IN`, `BETWEEN` and `LIKE`. Schema tools compare this text with what they expect.
//!
//! An expression with other syntax is printed as the client wrote it.

mod calls;
mod operators;
mod term;

use sqlparser::ast::{self, Expr, UnaryOperator};
use tenure_sql_core::builtins::parse_number_literal;
use tenure_sql_core::environment::{Environment, NoEnvironment};
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{format_name, unquote_text};
use tenure_sql_core::routines::calls::iter_routine_ids;
use tenure_sql_core::types::{Type, parse_bound_qualifier};

use self::term::{Context, Shape, Term};
use super::extension_names::is_extension_function;
use super::objects::ColumnEntry;
use crate::parse::{
    fold_identifier, parse_custom_type, parse_expression, resolve_builtin_type, strip_parentheses,
};
use crate::schema::definition::{Expression, KeyOperand};

struct Deparser<'a> {
    columns: &'a [ColumnEntry],
    /// Omits the parentheses that precedence makes unnecessary.
    is_pretty: bool,
    environment: &'a dyn Environment,
}

pub(super) struct DeparsedExpression {
    pub text: String,
    /// It needs no parentheses as the key of an index.
    pub is_call: bool,
}

/// `target` is the type of the column that the value is assigned to.
pub(super) fn deparse_expression(
    expression: &Expression,
    columns: &[ColumnEntry],
    target: Option<Type>,
    is_pretty: bool,
    environment: &dyn Environment,
) -> DeparsedExpression {
    match (Deparser {
        columns,
        is_pretty,
        environment,
    })
    .deparse_source(expression, target)
    {
        Some(term) => DeparsedExpression {
            is_call: term.shape == Shape::Call,
            text: term.text,
        },
        None => DeparsedExpression {
            text: expression.get_display_text().to_owned(),
            is_call: false,
        },
    }
}

/// Returns the number of `operand` among a table's `columns`, or 0, and the index's own column.
pub(super) fn describe_index_column(
    operand: &KeyOperand,
    columns: &[ColumnEntry],
) -> (usize, ColumnEntry) {
    match operand {
        KeyOperand::Column(name) => match columns
            .iter()
            .position(|column| column.name.eq_ignore_ascii_case(name))
        {
            None => (0, ColumnEntry::new(name, Type::Any)),
            Some(index) => (
                index + 1,
                ColumnEntry::new(&columns[index].name, columns[index].data_type),
            ),
        },
        KeyOperand::Expression(expression) => (0, describe_index_expression(expression, columns)),
    }
}

fn describe_index_expression(expression: &Expression, columns: &[ColumnEntry]) -> ColumnEntry {
    let deparser = Deparser {
        columns,
        is_pretty: true,
        environment: &NoEnvironment,
    };
    match deparser.deparse_source(expression, None) {
        Some(Term {
            shape: Shape::Call,
            text,
            data_type,
        }) => ColumnEntry::new(
            &text
                .split('(')
                .next()
                .unwrap_or_default()
                .trim_matches('"')
                .to_ascii_lowercase(),
            data_type,
        ),
        term => ColumnEntry::new("expr", term.map_or(Type::Any, |term| term.data_type)),
    }
}

/// Returns whether `source` needs a `public.` that the deparser would omit: that of an operator, or that of a stored
/// routine with the name of an extension's function. `sql` is its translation.
fn has_essential_schema(source: &str, sql: &str) -> bool {
    let calls_routine = iter_routine_ids(sql).next().is_some();
    (Vec::from_iter(Lexer::new(source)).array_windows()).any(|[schema, dot, name]| {
        schema.matches_text("public")
            && dot.text == "."
            && (!name.is_name()
                || calls_routine
                    && is_extension_function(&unquote_text(name.text).to_ascii_lowercase()))
    })
}

impl Deparser<'_> {
    fn deparse_source(&self, expression: &Expression, target: Option<Type>) -> Option<Term> {
        let source =
            (expression.source.as_ref()).filter(|it| !has_essential_schema(it, &expression.sql))?;
        let term = self.deparse_term(&parse_expression(source).ok()?)?;
        match term.data_type {
            Type::Unknown => {
                self.coerce_term(term, target.map_or(Type::Text, Type::without_modifier))
            }
            _ => Some(term),
        }
    }

    fn deparse_each<'e>(&self, sources: impl IntoIterator<Item = &'e Expr>) -> Option<Vec<Term>> {
        sources
            .into_iter()
            .map(|source| self.deparse_term(source))
            .collect()
    }

    fn deparse_term(&self, source: &Expr) -> Option<Term> {
        match source {
            Expr::Nested(inner) => self.deparse_term(inner),
            Expr::Identifier(name) => self.deparse_column(name),
            Expr::CompoundIdentifier(path)
                if let row @ ("old" | "new") = &*fold_identifier(&path[0]) =>
            {
                let term = self.deparse_column(path.last()?)?;
                Some(Term {
                    text: format!("{row}.{}", term.text),
                    ..term
                })
            }
            Expr::CompoundIdentifier(path) => self.deparse_column(path.last()?),
            Expr::Value(literal) => self.deparse_literal(&literal.value, ""),
            Expr::UnaryOp {
                op: UnaryOperator::Minus,
                expr,
            } if let Expr::Value(literal) = &**expr
                && matches!(literal.value, ast::Value::Number(..)) =>
            {
                self.deparse_literal(&literal.value, "-")
            }
            Expr::TypedString(typed) => self.cast_term(
                self.deparse_literal(&typed.value.value, "")?,
                self.resolve_type(&typed.data_type)?,
            ),
            Expr::Interval(literal) if literal.leading_field.is_none() => {
                self.cast_term(self.deparse_term(&literal.value)?, Type::Interval)
            }
            Expr::Cast {
                expr, data_type, ..
            } => match (strip_parentheses(expr), self.resolve_type(data_type)?) {
                (Expr::Array(array), Type::Array(element)) => {
                    self.create_array(self.deparse_each(&array.elem)?, Some(element.get_type()))
                }
                (_, target) => self.cast_term(self.deparse_term(expr)?, target),
            },
            Expr::Array(array) => self.create_array(self.deparse_each(&array.elem)?, None),
            Expr::Case {
                operand: None,
                conditions,
                else_result,
                ..
            } => self.deparse_case(conditions, else_result.as_deref()),
            _ => self
                .deparse_operator(source)
                .or_else(|| self.deparse_call(source)),
        }
    }

    /// Returns `None` for a domain, whose name the result would lose.
    fn resolve_type(&self, data_type: &ast::DataType) -> Option<Type> {
        match parse_custom_type(data_type) {
            Some(syntax) if let Some(type_oid) = parse_bound_qualifier(&syntax.path[0]) => {
                let user_type = self.environment.get_user_type(type_oid).ok()?;
                user_type
                    .apply_syntax(&syntax)
                    .ok()
                    .filter(|_| user_type.as_domain().is_none())
            }
            _ => resolve_builtin_type(data_type).ok(),
        }
    }

    fn deparse_column(&self, name: &ast::Ident) -> Option<Term> {
        let name = fold_identifier(name);
        let column = self
            .columns
            .iter()
            .find(|column| column.name.eq_ignore_ascii_case(&name))?;
        Some(Term::new(
            format_name(&column.name),
            column.data_type,
            Shape::Atom,
        ))
    }

    fn deparse_literal(&self, literal: &ast::Value, sign: &str) -> Option<Term> {
        match literal {
            ast::Value::Number(digits, _) => {
                let (data_type, value) = parse_number_literal(&format!("{sign}{digits}")).ok()?;
                self.create_constant(&value, data_type)
            }
            ast::Value::Boolean(flag) => Some(Term::new(flag.to_string(), Type::Bool, Shape::Atom)),
            ast::Value::SingleQuotedString(text) => {
                Some(Term::new(text.clone(), Type::Unknown, Shape::Literal))
            }
            ast::Value::SingleQuotedByteStringLiteral(digits) => {
                self.create_constant(&digits.as_str().into(), Type::BIT)
            }
            ast::Value::Null => Some(Term::new("NULL".to_owned(), Type::Unknown, Shape::Atom)),
            _ => None,
        }
    }

    fn create_array(&self, elements: Vec<Term>, element_type: Option<Type>) -> Option<Term> {
        let (elements, element_type) = self.unify_terms(elements, element_type)?;
        let array_type = element_type.to_array()?;
        let suffix = if elements.is_empty() {
            format!("::{}", array_type.format_cast_target())
        } else {
            String::new()
        };
        Some(Term::new(
            format!("ARRAY[{}]{suffix}", elements.join(", ")),
            array_type,
            Shape::Atom,
        ))
    }

    fn deparse_case(&self, branches: &[ast::CaseWhen], default: Option<&Expr>) -> Option<Term> {
        let null = Expr::value(ast::Value::Null);
        let results = self.deparse_each(
            default
                .or(Some(&null))
                .into_iter()
                .chain(branches.iter().map(|it| &it.result)),
        )?;
        let (results, data_type) = self.unify_terms(results, None)?;
        let mut body = String::new();
        for (branch, result) in branches.iter().zip(&results[1..]) {
            let condition = self.coerce_term(self.deparse_term(&branch.condition)?, Type::Bool)?;
            body += &format!(
                "\nWHEN {} THEN {result}",
                self.embed_term(condition, Context::Argument)
            );
        }
        body += &format!("\nELSE {}", results[0]);
        // Indenting would change a string with a line break.
        let has_only_own_lines = body.matches('\n').count() == branches.len() + 1;
        has_only_own_lines.then(|| {
            Term::new(
                format!("\nCASE{}\nEND", body.replace('\n', "\n    ")),
                data_type,
                Shape::Compound,
            )
        })
    }
}

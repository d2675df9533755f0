//! Logical, arithmetic and pattern operators.

use sqlparser::ast::{self, BinaryOperator, Expr, UnaryOperator};
use tenure_sql_core::builtins::{SIMILARITY_OPERATOR, resolve_operator};
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::domains::find_result_domain;
use super::expressions::{is_keyword, resolve_number};
use super::scope::Clause;
use super::{Resolver, Result, refuse};
use crate::parse::strip_parentheses;
use crate::schema::stored_catalog::{EntryKey, EntryKind};
use crate::tree::{Expression, ExpressionKind};

const COMPARISONS: [&str; 6] = ["=", "<>", "<", "<=", ">", ">="];
/// The operands are a column, a pattern and the characters that end its fixed prefix, each twice.
const BINARY_RANGE: &[&str] = &[
    "(",
    " COLLATE binary >= tenure_lower_bound(",
    ", ",
    ") AND ",
    " COLLATE binary < tenure_upper_bound(",
    ", ",
    "))",
];
const NOCASE_RANGE: &[&str] = &[
    "(",
    " COLLATE nocase >= tenure_lower_bound(lower(",
    "), lower(",
    ")) AND ",
    " COLLATE nocase < tenure_upper_bound(lower(",
    "), lower(",
    ")))",
];

impl Resolver<'_> {
    pub(super) fn resolve_unary_operator(
        &mut self,
        operator: UnaryOperator,
        operand: &Expr,
    ) -> Result<Expression> {
        if operator == UnaryOperator::Not {
            return Ok(self.resolve_condition(operand, "NOT")?.negate_if(true));
        }
        if operator == UnaryOperator::Minus
            && let Some(text) = find_negated_number(operand)
        {
            return resolve_number(&text);
        }
        let operands = self.resolve_each([operand])?;
        let data_type = operands[0].data_type;
        // In SQLite this keeps a value of any type from using an index.
        if operator == UnaryOperator::Plus && !data_type.is_number() && data_type != Type::Unknown {
            return Ok(Expression::new(
                ExpressionKind::Syntax(&["(+", ")"]),
                operands,
                data_type,
            ));
        }
        self.call_operator(&operator.to_string(), operands)
    }

    pub(super) fn resolve_binary_operator(
        &mut self,
        left: &Expr,
        operator: &BinaryOperator,
        right: &Expr,
    ) -> Result<Expression> {
        let is_unknown = matches!(right, Expr::Identifier(name) if is_keyword(name, "unknown"));
        let symbol = match operator {
            BinaryOperator::And | BinaryOperator::Or => {
                return self.resolve_terms(left, operator, right);
            }
            BinaryOperator::Is if is_unknown => {
                return self.resolve_truth_test(left, &["(", " IS NULL)"]);
            }
            BinaryOperator::IsNot if is_unknown => {
                return self.resolve_truth_test(left, &["(", " IS NOT NULL)"]);
            }
            BinaryOperator::Is => {
                return self.resolve_comparison(left, "IS NOT DISTINCT FROM", right);
            }
            BinaryOperator::IsNot => {
                return self.resolve_comparison(left, "IS DISTINCT FROM", right);
            }
            BinaryOperator::Match => return self.resolve_match(left, right),
            _ => get_symbol(operator),
        };
        let value = match COMPARISONS
            .into_iter()
            .find(|comparison| *comparison == symbol)
        {
            Some(comparison) => self.resolve_comparison(left, comparison, right),
            None => self.resolve_infix(&symbol, false, [left, right], None),
        }?;
        if matches!(operator, BinaryOperator::PGCustomBinaryOperator(path) if path[0].eq_ignore_ascii_case("pg_catalog"))
        {
            check_catalog_operands(&value.operands)?;
        }
        Ok(value)
    }

    pub(super) fn call_operator(
        &mut self,
        symbol: &str,
        mut operands: Vec<Expression>,
    ) -> Result<Expression> {
        let domain_oid = find_result_domain(symbol, &operands);
        let is_text = |it: &Expression| it.data_type.is_string() || it.data_type == Type::Unknown;
        let is_similarity = symbol == "%"
            && operands.len() == 2
            && operands.iter().all(is_text)
            && (self
                .schema
                .find_entry(&EntryKey::new(EntryKind::Extension, "", "pg_trgm"))?)
            .is_some();
        let symbol = if is_similarity {
            SIMILARITY_OPERATOR
        } else {
            symbol
        };
        let routine =
            self.select_routine(&mut operands, |types| resolve_operator(symbol, types))?;
        Ok(self.create_call(routine, operands)?.with_domain(domain_oid))
    }

    /// Resolves a chain of `AND` or of `OR` without recursion.
    fn resolve_terms(
        &mut self,
        mut first: &Expr,
        operator: &BinaryOperator,
        last: &Expr,
    ) -> Result<Expression> {
        let (kind, keyword) = match operator {
            BinaryOperator::And => (ExpressionKind::And, "AND"),
            _ => (ExpressionKind::Or, "OR"),
        };
        let mut sources = vec![last];
        while let Expr::BinaryOp { left, op, right } = first
            && op == operator
        {
            sources.push(right);
            first = left;
        }
        sources.push(first);
        let terms = sources
            .into_iter()
            .rev()
            .map(|term| self.resolve_condition(term, keyword));
        Ok(Expression::from_terms(kind, terms.collect::<Result<_>>()?))
    }

    /// The search operator of a virtual table.
    fn resolve_match(&mut self, column: &Expr, query: &Expr) -> Result<Expression> {
        let column = self.resolve_expression(column)?;
        let query = self.resolve_expression(query)?;
        let operands = [column, self.apply_default_type(query)?];
        Ok(Expression::from_syntax(
            &["(", " MATCH ", ")"],
            operands,
            Type::Bool,
        ))
    }

    /// Resolves an infix operator other than a comparison. Only a pattern match has `escape`.
    pub(super) fn resolve_infix(
        &mut self,
        symbol: &str,
        is_negated: bool,
        operands: [&Expr; 2],
        escape: Option<&Expr>,
    ) -> Result<Expression> {
        let operands = self.resolve_operands(operands.into_iter().chain(escape))?;
        let call = self.call_operator(symbol, operands)?;
        let call = self.apply_ascii_rules(symbol, call)?;
        let terminators = match (symbol, call.operands.get(2).map(Expression::as_constant)) {
            _ if is_negated => return Ok(call.negate_if(true)),
            ("GLOB", _) => "*?[".to_owned(),
            ("~~", None) => "%_\\".to_owned(),
            ("~~", Some(Some(Value::Text(escape)))) => format!("%_{escape}"),
            _ => return Ok(call),
        };
        self.add_prefix_ranges(call, &terminators)
    }

    /// Adds the range that a pattern's fixed prefix implies, so that the search can use an index.
    /// SQLite does that only for its own matchers, which the engine replaces with ones that can yield.
    fn add_prefix_ranges(&mut self, test: Expression, terminators: &str) -> Result<Expression> {
        let (subject, pattern) = (&test.operands[0], &test.operands[1]);
        let is_search = matches!(self.get_scope().clause, Clause::Scalar("WHERE"))
            && self.stored_in.is_none()
            && !pattern.is_volatile()
            && !pattern.has_subquery()
            && !pattern.contains(|part| part.as_column().is_some())
            && !matches!(pattern.as_constant(), Some(Value::Text(text))
                if text.starts_with(|first| terminators.contains(first)));
        let column = subject
            .as_column()
            .and_then(|reference| self.find_definition(reference));
        let is_text = |data_type| matches!(data_type, Type::Text | Type::Varchar(_));
        if !is_search || !column.is_some_and(|column| is_text(column.data_type)) {
            return Ok(test);
        }
        let mut terms = Vec::new();
        for syntax in [BINARY_RANGE, NOCASE_RANGE] {
            let bound = [subject, pattern, &Expression::from_text(terminators)];
            let operands = bound
                .iter()
                .chain(&bound)
                .map(|it| self.copy_expression(it));
            let operands = operands.collect::<Result<_>>()?;
            terms.push(Expression::new(
                ExpressionKind::Syntax(syntax),
                operands,
                Type::Bool,
            ));
        }
        terms.push(test);
        Ok(Expression::from_terms(ExpressionKind::And, terms))
    }
}

/// For `citext`, an operator with the schema `pg_catalog` is that of `text`, which does not ignore case.
pub(super) fn check_catalog_operands(operands: &[Expression]) -> Result<()> {
    match operands.iter().any(|it| it.data_type == Type::CITEXT) {
        true => refuse(
            "an operator of pg_catalog on citext",
            "Cast the operands to text.",
        ),
        false => Ok(()),
    }
}

pub(super) fn get_symbol(operator: &BinaryOperator) -> String {
    match operator {
        BinaryOperator::PGCustomBinaryOperator(path) => path.last().cloned().unwrap_or_default(),
        _ => operator.to_string(),
    }
}

/// Returns the text of `-operand` if that is a literal. The sign is part of it, so that
/// `-2147483648` is an `integer`.
fn find_negated_number(mut operand: &Expr) -> Option<String> {
    let mut is_negative = true;
    loop {
        match strip_parentheses(operand) {
            Expr::UnaryOp {
                op: UnaryOperator::Minus,
                expr,
            } => (operand, is_negative) = (expr, !is_negative),
            Expr::Value(ast::ValueWithSpan {
                value: ast::Value::Number(digits, _),
                ..
            }) => {
                return Some(format!("{}{digits}", if is_negative { "-" } else { "" }));
            }
            _ => return None,
        }
    }
}

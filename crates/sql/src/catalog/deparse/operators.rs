//! Operators, and the syntax that PostgreSQL turns into them.

use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator};
use tenure_sql_core::builtins::{find_common_type, resolve_operator};
use tenure_sql_core::types::Type;

use super::Deparser;
use super::term::{Context, NOT_PRECEDENCE, Shape, Term, list_types};
use crate::parse::strip_parentheses;

/// `BETWEEN` repeats its subject, so nested ones would grow exponentially.
const MAX_REPEATED_SIZE: usize = 1000;

impl Deparser<'_> {
    pub(super) fn deparse_operator(&self, source: &Expr) -> Option<Term> {
        let negate_if =
            |is_negated: &bool, symbol| format!("{}{symbol}", if *is_negated { "!" } else { "" });
        let apply = |left: &Expr, symbol: &str, right: &Expr| {
            self.apply_operator(self.deparse_term(left)?, symbol, self.deparse_term(right)?)
        };
        match source {
            Expr::UnaryOp {
                op: UnaryOperator::Not,
                expr,
            } => self.deparse_affix("NOT ", expr, "", Shape::Logic(NOT_PRECEDENCE)),
            Expr::UnaryOp { op, expr } => {
                self.deparse_affix(&format!("{op} "), expr, "", Shape::Operator)
            }
            Expr::IsNull(operand) => self.deparse_affix("", operand, " IS NULL", Shape::Operator),
            Expr::IsNotNull(operand) => {
                self.deparse_affix("", operand, " IS NOT NULL", Shape::Operator)
            }
            Expr::IsTrue(operand) => self.deparse_affix("", operand, " IS TRUE", Shape::Operator),
            Expr::IsNotTrue(operand) => {
                self.deparse_affix("", operand, " IS NOT TRUE", Shape::Operator)
            }
            Expr::IsFalse(operand) => self.deparse_affix("", operand, " IS FALSE", Shape::Operator),
            Expr::IsNotFalse(operand) => {
                self.deparse_affix("", operand, " IS NOT FALSE", Shape::Operator)
            }
            Expr::IsDistinctFrom(left, right) => apply(left, "IS DISTINCT FROM", right),
            Expr::BinaryOp {
                op: op @ (BinaryOperator::And | BinaryOperator::Or),
                ..
            } => {
                let (mut first, mut sources) = (source, Vec::new());
                while let Expr::BinaryOp {
                    left,
                    op: other,
                    right,
                } = strip_parentheses(first)
                    && other == op
                {
                    sources.push(&**right);
                    first = left;
                }
                self.join_conditions(
                    self.deparse_each(sources.into_iter().chain([first]).rev())?,
                    *op == BinaryOperator::And,
                )
            }
            Expr::BinaryOp { left, op, right } => apply(left, &op.to_string(), right),
            Expr::Like {
                negated,
                any: false,
                expr,
                pattern,
                escape_char: None,
            } => apply(expr, &negate_if(negated, "~~"), pattern),
            Expr::ILike {
                negated,
                any: false,
                expr,
                pattern,
                escape_char: None,
            } => apply(expr, &negate_if(negated, "~~*"), pattern),
            Expr::Between {
                expr,
                negated,
                low,
                high,
            } => {
                let subject = self
                    .deparse_term(expr)
                    .filter(|it| it.text.len() <= MAX_REPEATED_SIZE)?;
                let bounds = if *negated {
                    [("<", low), (">", high)]
                } else {
                    [(">=", low), ("<=", high)]
                };
                let tests = bounds.map(|(symbol, bound)| {
                    self.apply_operator(
                        Term {
                            text: subject.text.clone(),
                            ..subject
                        },
                        symbol,
                        self.deparse_term(bound)?,
                    )
                });
                self.join_conditions(Option::from_iter(tests)?, !negated)
            }
            Expr::In {
                expr,
                target: InTarget::List(list),
                negated,
                ..
            } => self.deparse_list_search(expr, list, *negated),
            Expr::AnyOp {
                left,
                compare_op,
                right,
                ..
            } => self.search_array(
                self.deparse_term(left)?,
                &compare_op.to_string(),
                "ANY",
                self.deparse_term(right)?,
            ),
            Expr::AllOp {
                left,
                compare_op,
                right,
            } => self.search_array(
                self.deparse_term(left)?,
                &compare_op.to_string(),
                "ALL",
                self.deparse_term(right)?,
            ),
            _ => None,
        }
    }

    /// Only a test has a `suffix`.
    fn deparse_affix(
        &self,
        prefix: &str,
        operand: &Expr,
        suffix: &str,
        shape: Shape,
    ) -> Option<Term> {
        let operand = self
            .deparse_term(operand)
            .filter(|it| it.shape != Shape::Literal)?;
        let data_type = if suffix.is_empty() {
            operand.data_type
        } else {
            Type::Bool
        };
        let operand = self.embed_term(
            operand,
            Context::Operand {
                parent: shape,
                is_first: true,
            },
        );
        Some(self.create_operation([prefix, &operand, suffix].concat(), data_type, shape))
    }

    fn join_conditions(&self, conditions: Vec<Term>, is_conjunction: bool) -> Option<Term> {
        let shape = Shape::Logic(is_conjunction.into());
        let context = Context::Operand {
            parent: shape,
            is_first: true,
        };
        let texts = conditions
            .into_iter()
            .map(|it| Some(self.embed_term(self.coerce_term(it, Type::Bool)?, context)));
        let text =
            Option::<Vec<_>>::from_iter(texts)?.join(if is_conjunction { " AND " } else { " OR " });
        Some(self.create_operation(text, Type::Bool, shape))
    }

    fn apply_operator(&self, left: Term, symbol: &str, right: Term) -> Option<Term> {
        let ([left_type, right_type], data_type) =
            resolve_operand_types(left.data_type, symbol, right.data_type)?;
        let shape = match symbol {
            "+" | "-" => Shape::Arithmetic(0),
            "*" | "/" | "%" => Shape::Arithmetic(1),
            _ => Shape::Operator,
        };
        let [left, right] = [(left, left_type, true), (right, right_type, false)].map(
            |(term, target, is_first)| {
                Some(self.embed_term(
                    self.coerce_term(term, target)?,
                    Context::Operand {
                        parent: shape,
                        is_first,
                    },
                ))
            },
        );
        Some(self.create_operation(format!("{} {symbol} {}", left?, right?), data_type, shape))
    }

    fn deparse_list_search(&self, subject: &Expr, list: &[Expr], is_negated: bool) -> Option<Term> {
        let (subject, mut candidates) = (self.deparse_term(subject)?, self.deparse_each(list)?);
        let (symbol, quantifier) = if is_negated {
            ("<>", "ALL")
        } else {
            ("=", "ANY")
        };
        if candidates.len() < 2 {
            return self.apply_operator(subject, symbol, candidates.pop()?);
        }
        let element_type = find_common_type(
            "",
            &[vec![subject.data_type], list_types(&candidates)].concat(),
        )
        .ok()?;
        self.search_array(
            subject,
            symbol,
            quantifier,
            self.create_array(candidates, Some(element_type))?,
        )
    }

    fn search_array(
        &self,
        subject: Term,
        symbol: &str,
        quantifier: &str,
        array: Term,
    ) -> Option<Term> {
        let element_type = array.data_type.get_element_type().unwrap_or(Type::Unknown);
        let ([subject_type, element_type], _) =
            resolve_operand_types(subject.data_type, symbol, element_type)?;
        let context = Context::Operand {
            parent: Shape::Compound,
            is_first: true,
        };
        let subject = self.embed_term(self.coerce_term(subject, subject_type)?, context);
        let array = self.coerce_term(array, element_type.to_array()?)?.text;
        Some(self.create_operation(
            format!("{subject} {symbol} {quantifier} ({array})"),
            Type::Bool,
            Shape::Compound,
        ))
    }
}

/// Returns the operand types and the result type of PostgreSQL's operator.
fn resolve_operand_types(left: Type, symbol: &str, right: Type) -> Option<([Type; 2], Type)> {
    let routine = resolve_operator(symbol, &[left, right]).ok()?;
    // It has operators for each pair of integer types, and none for `varchar`.
    let types = match left.is_integer()
        && right.is_integer()
        && !["%", "^", "&", "|", "<<", ">>"].contains(&symbol)
    {
        true => [left, right],
        false => [0, 1].map(|index| match routine.argument_types[index] {
            Type::Varchar(_) => Type::Text,
            other => other,
        }),
    };
    Some((types, routine.result_type))
}

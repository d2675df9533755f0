//! Finds the expressions that are valid in both dialects, but can have another value in SQLite than in PostgreSQL.
//!
//! A difference counts only if PostgreSQL returns a value. [`crate::bound_source`] edits those that need no types.

use std::collections::HashMap;

use sqlparser::ast::{self, BinaryOperator, Expr};
use tenure_sql_core::environment::NoEnvironment;
use tenure_sql_core::functions::cast_value;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use crate::parse::strip_parentheses;
use crate::resolve::calls::list_plain_arguments;
use crate::resolve::comparisons::is_null_literal;
use crate::resolve::names::fold_builtin_name;

/// The type of each resolved expression of a source, by its address.
#[derive(Default)]
pub(crate) struct SourceTypes(HashMap<usize, Type>);

fn find_string(source: &Expr) -> Option<&str> {
    match strip_parentheses(source) {
        Expr::Value(it) if let ast::Value::SingleQuotedString(text) = &it.value => Some(text),
        _ => None,
    }
}

fn find_number(source: &Expr) -> Option<&str> {
    match strip_parentheses(source) {
        Expr::Value(it) if let ast::Value::Number(text, _) = &it.value => Some(text),
        _ => None,
    }
}

fn is_arithmetic(operator: &BinaryOperator) -> bool {
    use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus};
    matches!(operator, Plus | Minus | Multiply | Divide | Modulo)
}

impl SourceTypes {
    pub(crate) fn insert_type(&mut self, source: &Expr, data_type: Type) {
        self.0.insert(std::ptr::from_ref(source).addr(), data_type);
    }

    pub(crate) fn get_type(&self, source: &Expr) -> Type {
        let address = std::ptr::from_ref(strip_parentheses(source)).addr();
        self.0.get(&address).copied().unwrap_or(Type::Unknown)
    }

    /// The operands of `source` have been resolved.
    pub(crate) fn has_other_legacy_meaning(&self, source: &Expr) -> bool {
        use BinaryOperator as Operator;
        match source {
            Expr::Cast { expr, .. } => !self.is_same_cast(expr, self.get_type(source)),
            Expr::BinaryOp { left, op, right } => {
                let (operands, types) = ([left, right], [left, right].map(|it| self.get_type(it)));
                let are_integers = types.iter().all(|it| it.is_integer());
                match op {
                    Operator::Divide => {
                        !are_integers && !operands.iter().any(|it| self.is_real(it))
                    }
                    Operator::Modulo => !are_integers,
                    // SQLite always shifts 64 bits.
                    Operator::PGBitwiseShiftLeft | Operator::PGBitwiseShiftRight => {
                        let is_small = |it: &Expr| {
                            find_number(it).is_some_and(|it| it.parse().is_ok_and(|it: u8| it < 24))
                        };
                        types[0] != Type::Int8 && !(is_small(left) && is_small(right))
                    }
                    _ if is_arithmetic(op) => types.iter().any(|it| it.is_temporal()),
                    // It binds more tightly than arithmetic in SQLite.
                    Operator::StringConcat => operands.iter().any(|it| {
                        !self.has_same_text(it)
                            || matches!(&***it, Expr::BinaryOp { op, .. } if is_arithmetic(op))
                    }),
                    Operator::Arrow | Operator::LongArrow => {
                        !types[1].is_integer()
                            && find_string(right).is_none_or(|it| it.starts_with('$'))
                    }
                    Operator::GtEq | Operator::Lt => !self.is_same_comparison(left, right, Some(1)),
                    Operator::LtEq | Operator::Gt => !self.is_same_comparison(left, right, Some(0)),
                    Operator::Eq | Operator::NotEq => !self.is_same_comparison(left, right, None),
                    _ => false,
                }
            }
            // It binds more tightly than arithmetic in SQLite.
            Expr::UnaryOp {
                op: ast::UnaryOperator::BitwiseNot,
                expr,
            } => matches!(**expr, Expr::BinaryOp { .. }),
            // PostgreSQL takes it for a bit string.
            Expr::Value(it) => matches!(it.value, ast::Value::HexStringLiteral(_)),
            Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
                !self.is_same_comparison(left, right, None)
            }
            Expr::Between {
                expr, low, high, ..
            } => {
                !self.is_same_comparison(expr, low, Some(1))
                    || !self.is_same_comparison(expr, high, Some(0))
            }
            Expr::In {
                expr,
                target: ast::InTarget::List(list),
                ..
            } => list
                .iter()
                .any(|it| !self.is_same_comparison(expr, it, None)),
            // SQLite counts a negative start from the end.
            Expr::Substring {
                substring_from: Some(start),
                ..
            } => find_number(start).is_none(),
            Expr::Function(call) => {
                let arguments = list_plain_arguments(call).unwrap_or_default();
                match (&*fold_builtin_name(&call.name), &arguments[..]) {
                    ("random", _) => true,
                    // SQLite rounds a tie away from zero.
                    ("round", [value]) => self.get_type(value).is_float(),
                    ("date", [value]) => match self.get_type(value) {
                        Type::Timestamptz(_) => true,
                        _ => find_string(value).is_some_and(|it| it.eq_ignore_ascii_case("now")),
                    },
                    ("concat" | "concat_ws" | "format", _) => {
                        !arguments.iter().all(|it| self.has_same_text(it))
                    }
                    _ => false,
                }
            }
            _ => false,
        }
    }

    /// Returns whether SQLite never has an integer for `source`, which it would divide without a fraction.
    fn is_real(&self, source: &Expr) -> bool {
        // SQLite does not convert the branches to a common type.
        let are_real = |branches: &[&Expr]| {
            (branches.iter())
                .all(|it| self.is_real(it) || find_number(it) == Some("0") || is_null_literal(it))
        };
        let is_float = self.get_type(source).is_float();
        match strip_parentheses(source) {
            Expr::Function(call) if is_float && fold_builtin_name(&call.name) == "coalesce" => {
                are_real(&list_plain_arguments(call).unwrap_or_default())
            }
            Expr::Case {
                conditions,
                else_result,
                ..
            } if is_float => {
                let results = conditions.iter().map(|it| &it.result);
                are_real(&Vec::from_iter(results.chain(else_result.as_deref())))
            }
            _ if is_float => true,
            Expr::BinaryOp { left, op, right } => {
                is_arithmetic(op) && (self.is_real(left) || self.is_real(right))
            }
            Expr::Function(call) => matches!(&*fold_builtin_name(&call.name), "avg" | "round"),
            _ => find_number(source).is_some_and(|it| it.contains(['.', 'e', 'E'])),
        }
    }

    fn has_same_text(&self, source: &Expr) -> bool {
        !self.is_real(source)
            && !self.get_type(source).is_float()
            && !matches!(
                self.get_type(source),
                Type::Bool | Type::Bytea | Type::Jsonb | Type::Timestamptz(_)
            )
    }

    /// SQLite truncates a fraction, ignores a length, and takes every other type than text for a number.
    fn is_same_cast(&self, operand: &Expr, target: Type) -> bool {
        let source = self.get_type(operand);
        match target {
            _ if target.get_modifier() >= 0 => false,
            _ if target.is_string() => self.has_same_text(operand),
            _ if target.is_integer() => source.is_integer() || !source.is_number(),
            _ => target.is_number(),
        }
    }

    /// SQLite compares the stored text, in which a date is less than its midnight. That changes no result if the date
    /// is the operand at `bound_index`, which is an inclusive lower or an exclusive upper bound.
    fn is_same_comparison(&self, left: &Expr, right: &Expr, bound_index: Option<usize>) -> bool {
        [(right, left), (left, right)]
            .into_iter()
            .zip(0..)
            .all(|((value, other), index)| {
                let (data_type, is_bound) = (self.get_type(value), bound_index == Some(index));
                let Some(text) = find_string(other) else {
                    let is_timestamp =
                        matches!(data_type, Type::Timestamp(_) | Type::Timestamptz(_));
                    return is_bound || !is_timestamp || self.get_type(other) != Type::Date;
                };
                let target = match data_type {
                    Type::Timestamptz(_) => Type::TIMESTAMP,
                    Type::Bool => return text.parse::<i64>().is_ok(),
                    Type::Uuid | Type::Bytea => data_type,
                    _ if data_type.is_temporal() => data_type.without_modifier(),
                    _ => return true,
                };
                match cast_value(&text.into(), Type::Text, target, true, &NoEnvironment) {
                    Ok(Value::Text(stored)) => {
                        stored == text || is_bound && stored.starts_with(text)
                    }
                    _ => false,
                }
            })
    }
}

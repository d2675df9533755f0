//! Identifiers, and the names that PostgreSQL gives to result columns without an alias.

use sqlparser::ast::{self, Expr};
use tenure_sql_core::execute::ARGUMENT_FUNCTION;
use tenure_sql_core::identifier::{Identifier, join_path};

use super::calls::get_trim_function;
use crate::parse::{fold_identifier, get_cast_name};
use crate::tree::{Expression, ExpressionKind};

/// Returns the name that an alias or another definition introduces.
pub(super) fn fold_alias(identifier: &ast::Ident) -> Identifier {
    fold_identifier(identifier).into_truncated()
}

pub(super) fn fold_path(name: &ast::ObjectName) -> Vec<Identifier> {
    let parts = name.0.iter().filter_map(ast::ObjectNamePart::as_ident);
    parts.map(fold_identifier).collect()
}

/// Returns the name of a function, operator or collation without the schema of the built-in ones.
pub(crate) fn fold_builtin_name(name: &ast::ObjectName) -> String {
    match &fold_path(name)[..] {
        [schema, name] if matches!(&**schema, "pg_catalog" | "public") => name.text.clone(),
        [schema, name] if schema.text == "information_schema" && name.starts_with("_pg_") => {
            name.text.clone()
        }
        path => join_path(path).text,
    }
}

/// `value` is the resolved form of `source`.
pub(super) fn get_expression_name(source: &Expr, value: &Expression) -> String {
    // A cast or CASE names the column only if what it contains has no name.
    let (mut source, mut fallback) = (source, None);
    let name = loop {
        source = match source {
            _ if is_argument(source) => break None,
            Expr::Cast { expr, .. } if is_argument(expr) => break None,
            Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => inner,
            Expr::Cast {
                expr, data_type, ..
            } => {
                fallback.get_or_insert_with(|| get_cast_name(data_type));
                expr
            }
            Expr::Case { else_result, .. } => {
                fallback.get_or_insert_with(|| "case".to_owned());
                match else_result {
                    Some(result) => result,
                    None => break None,
                }
            }
            Expr::TypedString(typed) => {
                break fallback.take().or(Some(get_cast_name(&typed.data_type)));
            }
            Expr::Value(literal)
                if matches!(literal.value, ast::Value::NationalStringLiteral(_)) =>
            {
                break fallback.take().or(Some("bpchar".to_owned()));
            }
            Expr::Interval(_) => break fallback.take().or(Some("interval".to_owned())),
            Expr::CompoundFieldAccess { root, access_chain } => {
                let last_name = access_chain.iter().rev().find_map(|access| match access {
                    ast::AccessExpr::Dot(name) => Some(name),
                    ast::AccessExpr::Subscript(_) => None,
                });
                last_name.unwrap_or(root)
            }
            Expr::Subquery(_) => break find_subquery_name(value),
            _ => break find_own_name(source),
        };
    };
    name.or(fallback).unwrap_or_else(|| "?column?".to_owned())
}

/// An argument of `EXECUTE` stands for a parameter, which has no name.
fn is_argument(source: &Expr) -> bool {
    matches!(source, Expr::Function(function) if fold_builtin_name(&function.name) == ARGUMENT_FUNCTION)
}

/// The operand of a cast, and the `ELSE` of a `CASE`, are the last operand.
fn find_subquery_name(mut value: &Expression) -> Option<String> {
    loop {
        match &value.kind {
            ExpressionKind::Subquery(query) => return Some(query.columns.first()?.name.clone()),
            _ => value = value.operands.last()?,
        }
    }
}

fn find_own_name(source: &Expr) -> Option<String> {
    let name = match source {
        Expr::Identifier(name) => return Some(fold_alias(name).text),
        Expr::CompoundIdentifier(path) => return path.last().map(|name| fold_alias(name).text),
        Expr::Function(function) => return fold_path(&function.name).pop().map(|name| name.text),
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Array(_) => "array",
        Expr::Tuple(_) => "row",
        Expr::QualifiedWildcard(table, _) => return fold_path(table).pop().map(|name| name.text),
        Expr::Extract { .. } => "extract",
        Expr::Position { .. } => "position",
        Expr::Overlay { .. } => "overlay",
        Expr::IsNormalized { negated: false, .. } => "is_normalized",
        Expr::Substring {
            shorthand: true, ..
        } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Trim { trim_where, .. } => get_trim_function(trim_where.as_ref()),
        Expr::AtTimeZone { .. } => "timezone",
        _ => return None,
    };
    Some(name.to_owned())
}

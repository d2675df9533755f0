//! As in PostgreSQL, the only row of an `INSERT`'s `VALUES` is a select list, and so can call a set-returning function.

use sqlparser::ast::{Expr, Query, SelectItem, SetExpr};
use tenure_sql_core::builtins::is_set_function;

use super::Result;
use super::insert::find_plain_rows;
use super::names::fold_builtin_name;
use crate::parse::parse_query;

/// Returns `source` as a `SELECT` if it has such a call.
pub(super) fn convert_set_values(source: &Query) -> Result<Option<Box<Query>>> {
    let Some([row]) = find_plain_rows(source)
        .filter(|rows| matches!(rows, [row] if row.content.iter().any(is_set_call)))
    else {
        return Ok(None);
    };
    let mut query = parse_query("SELECT 1")?;
    if let SetExpr::Select(select) = &mut *query.body {
        select.projection = row
            .content
            .iter()
            .cloned()
            .map(SelectItem::UnnamedExpr)
            .collect();
    }
    Ok(Some(query))
}

/// A call that is nested more deeply is refused later.
fn is_set_call(mut value: &Expr) -> bool {
    while let Expr::Nested(inner) | Expr::Cast { expr: inner, .. } = value {
        value = inner;
    }
    matches!(value, Expr::Function(call) if is_set_function(&fold_builtin_name(&call.name)))
}

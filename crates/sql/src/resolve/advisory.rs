//! The statements that call an advisory lock function. Their form runs the call exactly once.

use sqlparser::ast::{self, Expr, SelectItem};
use tenure_sql_core::advisory::{AdvisoryAction, AdvisoryCall};
use tenure_sql_core::builtins::{
    CastContext, Routine, Volatility, create_function_error, find_cast,
};
use tenure_sql_core::routines::calls::ADVISORY_FUNCTION;
use tenure_sql_core::types::Type;

use super::coercion::list_types;
use super::names::{fold_alias, fold_builtin_name, fold_path};
use super::{Resolver, Result, refuse};
use crate::tree::{Expression, ExpressionKind};

impl Resolver<'_> {
    /// Allows one call, if that is all that `query` does.
    pub(super) fn allow_advisory_call(&mut self, query: &ast::Query) {
        self.allows_advisory_call = matches!(&*query.body, ast::SetExpr::Select(select)
            if matches!(&select.projection[..], [item] if is_advisory_call(item)))
            && has_one_row(query);
    }

    /// Returns the key, or in a routine the result.
    pub(super) fn resolve_advisory_call(
        &mut self,
        name: &str,
        call: AdvisoryCall,
        arguments: Vec<Expression>,
    ) -> Result<Expression> {
        let is_in_routine = self.nested.variables.is_some();
        if is_in_routine
            && !matches!(
                call.action,
                AdvisoryAction::Lock {
                    is_transactional: true,
                    ..
                }
            )
        {
            return refuse(
                &format!("{name} in a routine"),
                "Use pg_advisory_xact_lock, or call it from the client.",
            );
        } else if !is_in_routine
            && (!std::mem::take(&mut self.allows_advisory_call)
                || self.nested.has_steps
                // A further source is a subquery or a set-returning function in the common table.
                || self.sources.len() > 1
                || arguments.iter().any(Expression::has_subquery))
        {
            let hint = "Make the call the only column of a SELECT without a table or a subquery.";
            return refuse(&format!("{name} in this statement"), hint);
        }
        let (data_type, syntax): (_, &[&str]) = match call.action {
            AdvisoryAction::UnlockAll => (Type::Int8, &["0"]),
            _ if call.is_pair => (Type::Int4, &["((", " << 32) | (", " & 4294967295))"]),
            _ => (Type::Int8, &["(", ")"]),
        };
        let types = list_types(&arguments);
        let converts =
            |source: &Type| find_cast(*source, data_type, CastContext::Implicit).is_some();
        if types.len() + 1 != syntax.len() || !types.iter().all(converts) {
            return Err(create_function_error(name, &types));
        }
        let key = Expression::new(
            ExpressionKind::Syntax(syntax),
            self.coerce_each(arguments, data_type)?,
            Type::Int8,
        );
        if !is_in_routine {
            self.advisory_call = Some(call);
            return Ok(key);
        }
        let result_type = if call.returns_boolean() {
            Type::Bool
        } else {
            Type::VOID
        };
        let mut routine = Routine::new(
            vec![Type::Int8],
            result_type,
            format!("{ADVISORY_FUNCTION}('{name}', {}, {{0}})", types.len()),
        );
        routine.volatility = Volatility::Volatile;
        self.create_call(routine, vec![key])
    }
}

/// Returns whether `query` has no condition, and reads nothing or only its one common table, which does the same.
fn has_one_row(query: &ast::Query) -> bool {
    let ast::SetExpr::Select(select) = &*query.body else {
        return false;
    };
    let reads_one_row = match (
        &select.from[..],
        query.with.as_ref().map(|it| &it.cte_tables[..]),
    ) {
        ([], None) => true,
        ([item], Some([table]))
            if let ast::TableFactor::Table {
                name, args: None, ..
            } = &item.relation =>
        {
            item.joins.is_empty()
                && fold_path(name) == [fold_alias(&table.alias.name)]
                && has_one_row(&table.query)
        }
        _ => false,
    };
    reads_one_row
        && select.selection.is_none()
        && select.having.is_none()
        && query.limit_clause.is_none()
}

fn is_advisory_call(item: &SelectItem) -> bool {
    matches!(item, SelectItem::UnnamedExpr(Expr::Function(call))
        | SelectItem::ExprWithAlias { expr: Expr::Function(call), .. }
        if AdvisoryCall::from_name(&fold_builtin_name(&call.name), 0).is_some())
}

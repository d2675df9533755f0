//! The aggregates that first collect their values in a sorted array: those with `WITHIN GROUP`, and
//! `string_agg(DISTINCT ...)`, since SQLite allows `DISTINCT` only with one argument.

use sqlparser::ast::{self, FunctionArguments};
use tenure_sql_core::builtins::{CastContext, resolve_function};
use tenure_sql_core::types::Type;

use super::calls::list_argument_values;
use super::{Resolver, Result, refuse};
use crate::tree::{Aggregate, Expression};

impl Resolver<'_> {
    /// Returns the array of each `value` that is not NULL, with the clauses of `aggregate`. A volatile `value` requires
    /// `DISTINCT`, and the array then keeps one NULL beside other values.
    pub(super) fn collect_values(
        &mut self,
        mut aggregate: Aggregate,
        value: Expression,
    ) -> Result<Expression> {
        aggregate.routine = resolve_function("array_agg", &[value.data_type])?;
        if value.is_volatile() {
            let array = self.register_aggregate(aggregate, vec![value])?;
            let data_type = array.data_type;
            return Ok(Expression::from_syntax(
                &["nullif(", ", '[null]')"],
                [array],
                data_type,
            ));
        }
        let is_present = Expression::from_syntax(
            &["(", " IS NOT NULL)"],
            [self.copy_expression(&value)?],
            Type::Bool,
        );
        let add_filter = |test, filter| {
            Expression::from_syntax(
                &["(CASE WHEN ", " THEN ", " END)"],
                [filter, test],
                Type::Bool,
            )
        };
        aggregate.filter = Some(aggregate.filter.into_iter().fold(is_present, add_filter));
        self.register_aggregate(aggregate, vec![value])
    }

    pub(super) fn resolve_ordered_set(
        &mut self,
        name: &str,
        call: &ast::Function,
    ) -> Result<Expression> {
        let order = self.resolve_sort_keys(&call.within_group)?;
        let (
            "mode" | "percentile_cont" | "percentile_disc",
            FunctionArguments::List(list),
            [term],
            None,
        ) = (name, &call.args, &order[..], &call.over)
        else {
            return refuse("this call with WITHIN GROUP", "Use a window function.");
        };
        let mut value = self.copy_expression(&term.key)?;
        if name == "percentile_cont" {
            value = self.cast_expression(value, Type::Float8, CastContext::Implicit)?;
        }
        // The value is evaluated several times, and `mode` compares stored forms.
        if value.is_volatile() || name == "mode" && value.data_type.get_collation().is_some() {
            return refuse(
                &format!("{name} of this expression"),
                "Use a subquery with GROUP BY or ORDER BY.",
            );
        }
        let aggregate = Aggregate {
            routine: resolve_function("array_agg", &[value.data_type])?,
            is_distinct: false,
            order,
            filter: call
                .filter
                .as_ref()
                .map(|it| self.resolve_condition(it, "FILTER"))
                .transpose()?,
            window: None,
            level: self.get_level(),
        };
        let domain_oid = value.domain_oid.filter(|_| name != "percentile_cont");
        let value_type = value.data_type.without_modifier();
        let mut arguments = vec![self.collect_values(aggregate, value)?];
        arguments.extend(self.resolve_each(list_argument_values(&list.args)?)?);
        let result = self.call_function(&format!("tenure_{name}"), arguments)?;
        let is_element = result.data_type.without_modifier() == value_type;
        Ok(result.with_domain(domain_oid.filter(|_| is_element)))
    }
}

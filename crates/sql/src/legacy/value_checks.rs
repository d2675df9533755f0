//! Checks the values of legacy columns, which have no check of their own.

use tenure_sql_core::builtins::CastContext;
use tenure_sql_core::types::Type;

use crate::resolve::{Resolver, Result};
use crate::schema::{Column, RelationKind};
use crate::tree::Expression;

/// Replaces `pg_legacy_numeric` in a stored definition, since the previous release lacks that.
const EXACT_NUMBER_CHECK: &[&str] = &[
    "(SELECT iif(pg_cast(pg_cast(v, 1700, 2, -1, 0), 2, 1700, -1, 0) <> v COLLATE decimal, \
     pg_raise('22003', 'a legacy numeric column cannot hold this number exactly; convert it with ALTER COLUMN ... TYPE'), v) FROM (SELECT ",
    " AS v LIMIT -1 OFFSET 0))",
];

impl Resolver<'_> {
    /// `value` has the type [`Column::declared_numeric`] if `column` has that.
    pub(crate) fn check_legacy_value(
        &mut self,
        mut value: Expression,
        column: &Column,
        reads_float: bool,
    ) -> Result<Expression> {
        // The checks of a stored definition are subqueries, which SQLite may evaluate once for all rows.
        let can_check = self.stored_in.is_none() || !value.is_volatile();
        if let Some(Type::Numeric(Some(modifier))) = column.declared_numeric {
            // A number that is computed from a stored float has that float's rounding error in its last digits.
            if u32::from(modifier.precision) > f64::DIGITS && !reads_float && can_check {
                let syntax = self
                    .stored_in
                    .map_or(&["pg_legacy_numeric(", ")"][..], |_| EXACT_NUMBER_CHECK);
                value = Expression::from_syntax(syntax, [value], Type::NUMERIC);
            }
            return self.cast_expression(value, column.data_type, CastContext::Assignment);
        }
        Ok(match self.find_legacy_check(column).filter(|_| can_check) {
            Some(syntax) => Expression::from_syntax(syntax, [value], column.data_type),
            None => value,
        })
    }

    pub(crate) fn find_legacy_check(&self, column: &Column) -> Option<&'static [&'static str]> {
        let mut relations = self.sources.iter().map(|source| &source.relation);
        match column.data_type {
            _ if !column.is_legacy => None,
            // SQLite's integer arithmetic overflows into a float.
            Type::Int8
                if relations
                    .any(|it| it.is_legacy && matches!(it.kind, RelationKind::View { .. })) =>
            {
                Some(&["pg_int8(", ")"])
            }
            // These declarations have numeric affinity. The previous release lacks the function, so a
            // stored definition compares the number's text instead.
            Type::Json | Type::Jsonb if self.stored_in.is_some() => Some(&[
                "(SELECT iif(v = CAST(v AS NUMERIC) AND v <> CAST(v AS NUMERIC) || '' COLLATE decimal, \
                 pg_raise('22003', 'a legacy JSON column cannot hold this number exactly'), v) FROM (SELECT +",
                " AS v))",
            ]),
            Type::Json | Type::Jsonb => Some(&["pg_legacy_json(", ")"]),
            _ => None,
        }
    }
}

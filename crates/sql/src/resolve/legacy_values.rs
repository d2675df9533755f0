//! Checks the values of legacy columns, which have no check of their own.

use super::Resolver;
use crate::schema::{Column, RelationKind};
use crate::tree::Expression;
use crate::types::Type;

impl Resolver<'_> {
    pub(super) fn check_legacy_value(&self, value: Expression, column: &Column) -> Expression {
        match self.find_legacy_check(column) {
            Some(syntax) => Expression::from_syntax(syntax, [value], column.data_type),
            None => value,
        }
    }

    pub(super) fn find_legacy_check(&self, column: &Column) -> Option<&'static [&'static str]> {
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

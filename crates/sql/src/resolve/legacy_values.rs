//! Checks the values of legacy columns, which have no check of their own.

use super::Resolver;
use crate::schema::{Column, RelationKind};
use crate::tree::{Expression, ExpressionKind};
use crate::types::Type;

impl Resolver<'_> {
    /// Returns the index of the operand that is a legacy column, if the other is the same for every row.
    pub(super) fn find_searched_legacy_column(&self, operands: &[Expression]) -> Option<usize> {
        (0..2).find(|index| {
            let column = operands[*index]
                .as_column()
                .and_then(|it| self.find_definition(it));
            let other = &operands[1 - index];
            column.is_some_and(|it| it.is_legacy)
                && !other.is_volatile()
                && !other.contains(|it| {
                    matches!(
                        it.kind,
                        ExpressionKind::Column(_)
                            | ExpressionKind::Subquery(_)
                            | ExpressionKind::Aggregate(_)
                    )
                })
        })
    }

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

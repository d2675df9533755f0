//! Checks the values of legacy columns, which have no check of their own.

use super::Resolver;
use crate::lexer::Lexer;
use crate::quoting::unquote_text;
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
                && !self.is_index_predicate(&operands[*index], other)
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

    /// Returns whether a partial index compares `column` with the constant `value`. The schema then defines
    /// the form of that value, and SQLite uses the index only for the same comparison.
    fn is_index_predicate(&self, column: &Expression, value: &Expression) -> bool {
        let (Some(reference), Some(value)) = (column.as_column(), value.as_constant()) else {
            return false;
        };
        let relation = &self.sources[reference.source].relation;
        let name = relation.columns[reference.index].get_stored_name();
        relation.index_predicates.iter().any(|sql| {
            let literal = value.to_sql_literal();
            Vec::from_iter(Lexer::for_stored(sql)).split(|it| it.is_any(&["AND", "OR"])).any(|term| {
                term.iter().any(|it| it.is_name() && unquote_text(it.text).eq_ignore_ascii_case(name))
                    // A predicate that lists the other forms itself repeats the literal.
                    && term.iter().filter(|it| it.text.eq_ignore_ascii_case(&literal)).count() == 1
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

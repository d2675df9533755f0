//! Keeps a part of a statement with writes inside `WITH` from changing a row that an earlier part has changed.

use tenure_protocol::SqlState;
use tenure_sql_core::builtins::{Routine, Volatility};
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use crate::resolve::Resolver;
use crate::routines::{EARLIER_CHANGE_FUNCTION, EarlierChange};
use crate::schema::RelationKind;
use crate::tree::{Action, Expression, ExpressionKind, SourceId, Target};

impl Resolver<'_> {
    /// As in PostgreSQL, `UPDATE` and `DELETE` skip such a row unless a routine has changed it, and an upsert fails.
    pub(crate) fn exclude_changed_rows(&self, target: &Target, action: &mut Action) {
        let (has_candidates, target) = (target.candidates.is_some(), target.source);
        if !self.nested.has_steps || !matches!(self.get_relation(target).kind, RelationKind::Table)
        {
            return;
        }
        let create_test = |change| self.create_change_test(target, change);
        let is_unchanged_by_part = Expression::from_syntax(
            &["(NOT ", ")"],
            [create_test(EarlierChange::ByPart)],
            Type::Bool,
        );
        // SQLite can test a term of `WHERE` before the other terms have rejected the row, so this encloses a
        // `value` that only a matching row needs.
        let guard_value = |value| {
            let error = Expression::from_error(
                SqlState::TRIGGERED_DATA_CHANGE_VIOLATION,
                "the row to be changed was already modified by an operation triggered by the current command",
            );
            create_choice(create_test(EarlierChange::ByRoutine), error, value)
        };
        match action {
            Action::Update {
                assignments,
                filter,
                ..
            } => {
                add_term(filter, is_unchanged_by_part);
                match (assignments.iter_mut()).find(|it| it.column_indexes.len() == 1) {
                    Some(assignment) => assignment.value = guard_value(assignment.value.clone()),
                    None => add_term(filter, guard_value(create_boolean(true))),
                }
            }
            Action::Delete { filter } => {
                let test = guard_value(is_unchanged_by_part);
                // With rowids, SQLite looks up only the rows that the filter lists.
                match filter
                    .take_if(|_| !has_candidates && self.create_rowid_reference(target).is_none())
                {
                    Some(search) => {
                        *filter = Some(create_choice(search, test, create_boolean(false)))
                    }
                    None => add_term(filter, test),
                }
            }
            Action::Insert { upserts, .. } => {
                for upsert in upserts.iter_mut().filter(|it| !it.assignments.is_empty()) {
                    let error = Expression::from_error(
                        SqlState::CARDINALITY_VIOLATION,
                        "ON CONFLICT DO UPDATE command cannot affect row a second time",
                    );
                    let filter = upsert.filter.take().unwrap_or(create_boolean(true));
                    upsert.filter = Some(create_choice(
                        create_test(EarlierChange::None),
                        filter,
                        error,
                    ));
                }
            }
        }
    }

    fn create_change_test(&self, target: SourceId, change: EarlierChange) -> Expression {
        let create_integer = |value| Expression::from_constant(Value::Integer(value), Type::Int8);
        let relation = self.get_relation(target);
        let mut operands = vec![
            create_integer(relation.namespace as i64),
            Expression::from_text(relation.name.clone()),
        ];
        operands.extend(self.list_stored_keys(target));
        let placeholders = Vec::from_iter((0..operands.len()).map(|index| format!("{{{index}}}")));
        let template = format!(
            "({EARLIER_CHANGE_FUNCTION}({}) = {})",
            placeholders.join(", "),
            change as i64
        );
        let mut routine = Routine::new(vec![Type::Any; operands.len()], Type::Bool, template);
        routine.volatility = Volatility::Stable;
        Expression::new(ExpressionKind::Call(routine.into()), operands, Type::Bool)
    }
}

fn create_boolean(value: bool) -> Expression {
    Expression::from_constant(value.into(), Type::Bool)
}

fn create_choice(condition: Expression, if_true: Expression, if_false: Expression) -> Expression {
    let data_type = if_false.data_type;
    Expression::from_syntax(
        &["(CASE WHEN ", " THEN ", " ELSE ", " END)"],
        [condition, if_true, if_false],
        data_type,
    )
}

fn add_term(filter: &mut Option<Expression>, term: Expression) {
    let terms = filter.take().into_iter().chain([term]).collect();
    *filter = Some(Expression::from_terms(ExpressionKind::And, terms));
}

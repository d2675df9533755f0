//! Computes `percentile_cont` of a constant fraction by selection, and not from a sorted array of all values as text.

use tenure_sql_core::builtins::{Routine, RoutineKind};
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use crate::tree::{Expression, ExpressionKind};

/// Returns `None` unless `call` is such a percentile, in ascending order.
pub(super) fn select_percentile(call: &Expression) -> Option<Expression> {
    let (ExpressionKind::Call(routine), [array, fraction]) = (&call.kind, &call.operands[..])
    else {
        return None;
    };
    let (ExpressionKind::Aggregate(aggregate), [value], Some(Value::Real(0.0..=1.0))) =
        (&array.kind, &array.operands[..], fraction.as_constant())
    else {
        return None;
    };
    let is_continuous =
        routine.is_call_of("pg_percentile") && routine.render(&["", ""]).contains("_cont'");
    (is_continuous && value.data_type == Type::Float8 && !aggregate.order[0].is_descending).then(
        || {
            let mut aggregate = aggregate.clone();
            let template = "pg_percentile_cont({0}, {1})".to_owned();
            aggregate.routine = Routine::new(vec![Type::Float8; 2], Type::Float8, template);
            aggregate.routine.kind = RoutineKind::Aggregate;
            aggregate.order.clear();
            // The function skips NULL itself.
            (aggregate.filter)
                .take_if(|it| it.kind == ExpressionKind::Syntax(&["(", " IS NOT NULL)"]));
            let operands = vec![value.clone(), fraction.clone()];
            Expression::new(
                ExpressionKind::Aggregate(aggregate),
                operands,
                call.data_type,
            )
        },
    )
}

//! Evaluates an argument with a side effect only for the row that `lag` or a similar function returns, as PostgreSQL does.
//!
//! SQLite evaluates it once for every row. So `lag(f(x))` becomes `CASE lag(1, 1, 0) WHEN 1 THEN f(lag(x)) END`.

use super::coercion::list_types;
use super::{Resolver, Result};
use crate::routines::resolve_function;
use crate::tree::{Aggregate, Expression, ExpressionKind};
use crate::types::Type;
use crate::value::Value;

/// Marks a value that is computed with the window, and so before a sort or a limit.
pub(super) const WINDOW_VALUE: &[&str] = &["(((", ")))"];
const ROW_FUNCTIONS: [&str; 5] = ["lag", "lead", "first_value", "last_value", "nth_value"];

/// Returns whether the side effects of `value` are calls that evaluate all of their operands.
fn has_only_eager_calls(value: &Expression) -> bool {
    !value.has_side_effect()
        || matches!(&value.kind, ExpressionKind::Call(routine) if !routine.is_call_of("coalesce"))
            && value.operands.iter().all(has_only_eager_calls)
}

fn create_integer(value: i64) -> Expression {
    Expression::from_constant(Value::Integer(value), Type::Int4)
}

/// The window function `name`, with its offset or position if it has one.
struct RowLookup<'a> {
    name: &'a str,
    call: &'a Aggregate,
    offset: Option<&'a Expression>,
}

impl Resolver<'_> {
    /// Returns `None` if SQLite's own function makes the right calls, or if a copy of the window would repeat some.
    pub(super) fn defer_window_arguments(
        &mut self,
        name: &str,
        call: &Aggregate,
        arguments: &[Expression],
    ) -> Result<Option<Expression>> {
        let (Some(window), true) = (&call.window, ROW_FUNCTIONS.contains(&name)) else {
            return Ok(None);
        };
        let (offset, default) = (arguments.get(1), arguments.get(2));
        let values = || default.into_iter().chain([&arguments[0]]);
        if !values().any(Expression::has_side_effect)
            || !has_only_eager_calls(&arguments[0])
            || window
                .iter_parts()
                .chain(offset)
                .any(Expression::is_volatile)
        {
            return Ok(None);
        }
        let (lookup, mut value) = (RowLookup { name, call, offset }, arguments[0].clone());
        self.look_up_operands(&lookup, &mut value)?;
        let row_test = self.call_lookup(
            &lookup,
            create_integer(1),
            default.map(|_| create_integer(0)),
        )?;
        let mut operands = vec![row_test, create_integer(1), value];
        operands.extend(
            default
                .into_iter()
                .flat_map(|it| [create_integer(0), it.clone()]),
        );
        let data_type = call.routine.result_type;
        operands.push(Expression::from_constant(Value::Null, data_type));
        let kind = ExpressionKind::Case { has_subject: true };
        let value = Expression::new(kind, operands, data_type);
        Ok(Some(Expression::from_syntax(
            WINDOW_VALUE,
            [value],
            data_type,
        )))
    }

    /// Makes each part of `value` without a side effect read the row that `lookup` finds.
    fn look_up_operands(&mut self, lookup: &RowLookup<'_>, value: &mut Expression) -> Result<()> {
        if value.has_side_effect() {
            return (value.operands.iter_mut())
                .try_for_each(|it| self.look_up_operands(lookup, it));
        }
        if value.contains(|it| {
            it.as_column().is_some() || matches!(it.kind, ExpressionKind::Aggregate(_))
        }) {
            *value = Expression {
                data_type: value.data_type,
                ..self.call_lookup(lookup, value.clone(), None)?
            };
        }
        Ok(())
    }

    fn call_lookup(
        &mut self,
        lookup: &RowLookup<'_>,
        value: Expression,
        default: Option<Expression>,
    ) -> Result<Expression> {
        let arguments = Vec::from_iter(
            [value]
                .into_iter()
                .chain(lookup.offset.cloned())
                .chain(default),
        );
        let routine = resolve_function(lookup.name, &list_types(&arguments))?;
        let call = Aggregate {
            routine,
            ..lookup.call.clone()
        };
        let result = self.register_aggregate(call, arguments)?;
        self.charge_work(super::measure_expression(&result))?;
        Ok(result)
    }
}

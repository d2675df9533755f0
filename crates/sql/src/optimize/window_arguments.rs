//! Evaluates an argument with a side effect only for the row that `lag` or a similar function returns, as PostgreSQL does.
//!
//! SQLite evaluates it once for every row. So `lag(f(x))` becomes `CASE lag(1, 1, 0) WHEN 1 THEN f(lag(x)) END`.

use tenure_sql_core::builtins::resolve_function;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use crate::resolve::coercion::list_types;
use crate::resolve::records::create_native_call;
use crate::resolve::scope::Clause;
use crate::resolve::{Resolver, Result};
use crate::tree::{Aggregate, Expression, ExpressionKind, Select, SortKey};

/// Marks a value that is computed with the window, and so before a sort or a limit.
pub(super) const WINDOW_VALUE: &[&str] = &["(((", ")))"];
const BIND_FUNCTION: &str = "tenure_bind";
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
    group_keys: &'a [Expression],
}

impl Resolver<'_> {
    /// Follows the check of the grouping, which a lookup of a part of a group key would fail.
    pub(crate) fn defer_window_arguments<'k>(
        &mut self,
        select: &mut Select,
        keys: impl Iterator<Item = &'k mut SortKey>,
    ) -> Result<()> {
        if !self.may_have_side_effect() {
            return Ok(());
        }
        self.set_clause(Clause::Output);
        let (group_keys, mut result) = (select.group_keys.as_deref().unwrap_or_default(), Ok(()));
        let keys = Vec::from_iter(keys.map(|it| &mut it.key));
        for value in select.outputs.iter_mut().chain(keys) {
            value.rewrite(&mut |part| {
                let ExpressionKind::Aggregate(call) = &part.kind else {
                    return !matches!(part.kind, ExpressionKind::Subquery(_));
                };
                match self.defer_arguments(call, &part.operands, group_keys) {
                    Ok(Some(value)) => (part.kind, part.operands) = (value.kind, value.operands),
                    Ok(None) => {}
                    Err(error) => result = Err(error),
                }
                false
            });
        }
        result
    }

    /// Returns `None` if SQLite's own function makes the right calls, or if a copy of the offset would repeat some.
    fn defer_arguments(
        &mut self,
        call: &Aggregate,
        arguments: &[Expression],
        group_keys: &[Expression],
    ) -> Result<Option<Expression>> {
        let Some(name) = (ROW_FUNCTIONS.iter()).find(|it| call.routine.is_call_of(it)) else {
            return Ok(None);
        };
        let (offset, default) = (arguments.get(1), arguments.get(2));
        let values = || default.into_iter().chain([&arguments[0]]);
        if !values().any(Expression::has_side_effect) {
            return Ok(None);
        } else if offset.is_some_and(Expression::is_volatile) {
            self.refuse_extra_calls(name, values());
            return Ok(None);
        }
        let lookup = RowLookup {
            name,
            call,
            offset,
            group_keys,
        };
        let mut value = arguments[0].clone();
        if has_only_eager_calls(&value) {
            self.look_up_operands(&lookup, &mut value)?;
        } else if !self.try_look_up_columns(&lookup, &mut value)? {
            self.refuse_extra_calls(name, values());
            return Ok(None);
        }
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

    /// SQLite will evaluate `values`, which are arguments of the window function `name`, for every row.
    fn refuse_extra_calls<'e>(
        &mut self,
        name: &str,
        mut values: impl Iterator<Item = &'e Expression>,
    ) {
        if values.any(Expression::may_write) {
            self.record_refusal(
                &format!("a call that can write in this {name}"),
                "Make the call in a subquery, or on the result of the window function.",
            );
        }
    }

    /// Makes each part of `value` without a side effect read the row that `lookup` finds.
    fn look_up_operands(&mut self, lookup: &RowLookup<'_>, value: &mut Expression) -> Result<()> {
        if value.has_side_effect() && !lookup.group_keys.contains(value) {
            return (value.operands.iter_mut())
                .try_for_each(|it| self.look_up_operands(lookup, it));
        }
        if value.has_side_effect()
            || value.contains(|it| {
                it.as_column().is_some() || matches!(it.kind, ExpressionKind::Aggregate(_))
            })
        {
            *value = Expression {
                data_type: value.data_type,
                ..self.call_lookup(lookup, value.clone(), None)?
            };
        }
        Ok(())
    }

    /// Makes the columns, aggregates and group keys in `value` read the row that `lookup` finds. Any larger part could fail for a
    /// row in which `value` skips it. Returns false if a subquery cannot get them.
    fn try_look_up_columns(
        &mut self,
        lookup: &RowLookup<'_>,
        value: &mut Expression,
    ) -> Result<bool> {
        let (level, mut inputs) = (self.get_level(), Vec::new());
        let is_input = |part: &Expression| match &part.kind {
            ExpressionKind::Column(column) => self.sources[column.source].level <= level,
            ExpressionKind::Aggregate(call) => call.level <= level,
            ExpressionKind::Constant(_) | ExpressionKind::Parameter(_) => false,
            _ => lookup.group_keys.contains(part),
        };
        let is_correlated = value
            .contains(|it| matches!(it.kind, ExpressionKind::Subquery(_)) && it.contains(is_input));
        let is_binding = |it: &Expression| matches!(it.kind, ExpressionKind::Syntax([first, ..]) if first.starts_with(BIND_FUNCTION));
        let is_volatile_input = |it: &Expression| is_input(it) && it.is_volatile();
        if is_correlated
            && (self.stored_in.is_some()
                || value.contains(|it| is_binding(it) || is_volatile_input(it)))
        {
            return Ok(false);
        }
        value.visit(&mut |part| {
            if is_input(part) && !inputs.contains(part) {
                inputs.push(part.clone());
            }
            !is_input(part)
        });
        let mut lookups = Vec::new();
        for input in &inputs {
            lookups.push(self.call_lookup(lookup, input.clone(), None)?);
        }
        value.rewrite(&mut |part| {
            let Some(index) = inputs.iter().position(|it| it == part) else {
                return true;
            };
            *part = match is_correlated {
                // A subquery cannot call its outer query's window function. The unused operand keeps it correlated.
                true => {
                    let sql = format!("iif(1, tenure_operand({index}), $1)");
                    let kind = ExpressionKind::Stored(sql.into());
                    Expression::new(kind, vec![part.clone()], part.data_type)
                }
                false => Expression {
                    data_type: part.data_type,
                    ..lookups[index].clone()
                },
            };
            false
        });
        if is_correlated {
            lookups.push(value.clone());
            *value = create_native_call(BIND_FUNCTION, lookups, value.data_type);
        }
        Ok(true)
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
        self.charge_work(crate::resolve::measure_expression(&result))?;
        Ok(result)
    }
}

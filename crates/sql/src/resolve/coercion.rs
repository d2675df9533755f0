//! Converts expressions and queries to the types that their context requires.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::builtins::{
    CastContext, Routine, Volatility, convert_constant_with, find_cast, find_common_type,
};
use tenure_sql_core::datetime::ClockLiteral;
use tenure_sql_core::types::{FIRST_USER_OID, RecordType, Type};
use tenure_sql_core::value::Value;

use super::domains::find_common_domain;
use super::{ParameterCast, Resolver, Result, fail};
use crate::tree::{Expression, ExpressionKind, Query, QueryBody};

impl Resolver<'_> {
    /// Fails with `42846` if `context` allows no such cast.
    pub(crate) fn cast_expression(
        &mut self,
        mut expression: Expression,
        target: Type,
        context: CastContext,
    ) -> Result<Expression> {
        if expression.data_type == Type::Unknown {
            expression = self.infer_type(expression, target)?;
        }
        let source = expression.data_type;
        if source == target {
            return Ok(expression);
        }
        if source == Type::Unknown
            && self.stored_in.is_some()
            && expression.as_constant() != Some(&Value::Null)
        {
            self.literal_types.push(target);
        }
        if let (
            ExpressionKind::Record,
            Type::Record(RecordType::Anonymous(_)),
            Type::Record(RecordType::Named(type_oid)),
        ) = (&expression.kind, source, target)
        {
            return self.cast_constructor(
                expression,
                &*self.schema.get_user_type(type_oid)?,
                context,
            );
        }
        let Some(cast) = find_cast(source, target, context) else {
            return fail(
                SqlState::CANNOT_COERCE,
                format!("cannot cast type {source} to {target}"),
            );
        };
        if cast.is_identity() || expression.as_constant() == Some(&Value::Null) {
            expression.is_coerced_name |= source == Type::Name;
            expression.data_type = target;
            return Ok(expression.with_domain(None));
        }
        if source == Type::Unknown
            && let Some(Value::Text(name)) = expression.as_constant()
            && let Some(object) = self.bind_object_name(name, target)?
        {
            return Ok(object);
        }
        self.allow_domain_calls(target.get_element_oid())?;
        if let Some(value) = self.find_bound_literal(&expression, target, false) {
            return Ok(Expression::from_constant(value, target));
        }
        // `ALTER TYPE` can change the labels after a definition is stored.
        let reads_labels = self.stored_in.is_some()
            && source != Type::Unknown
            && [source, target]
                .iter()
                .any(|it| it.get_element_oid().0 >= FIRST_USER_OID);
        if let Some(value) = expression
            .as_constant()
            .filter(|_| !(reads_labels || source.is_string() && target == Type::REGCLASS))
        {
            // PostgreSQL evaluates a cast of a typed constant in order with the other constant expressions.
            // With a table, the cast must also fail for no row, so it cannot wait for execution.
            // A stable cast is evaluated only for a row.
            let is_in_order = context == CastContext::Explicit
                && self.sources.is_empty()
                && self.stored_in.is_none();
            let defers_error =
                source != Type::Unknown && (is_in_order || cast.volatility == Volatility::Stable);
            match convert_constant_with(value, cast.argument_types[0], target, context, &|it| {
                self.schema.get_user_type(it)
            }) {
                Ok(Some(value)) => return Ok(Expression::from_constant(value, target)),
                Err(error) if !defers_error => return Err(error),
                _ => {}
            }
        }
        if let ExpressionKind::Parameter(index) = expression.kind {
            self.parameter_casts.push(ParameterCast {
                index,
                source,
                target,
            });
        }
        // The name of an object is looked up when the statement runs.
        let is_session_literal = source == Type::Unknown
            && !target.get_element_type().unwrap_or(target).is_object_name();
        if is_session_literal && cast.volatility == Volatility::Stable {
            self.has_local_time_literal = true;
            if let Some(Value::Text(text)) = expression.as_constant() {
                self.clock_literal = self.clock_literal.max(ClockLiteral::find_in(text));
            }
        }
        let call = Expression::new(ExpressionKind::Call(cast.into()), vec![expression], target);
        // A definition keeps the meaning that its literal has in this session's time zone.
        if is_session_literal && self.stored_in.is_some() {
            if let Some(value) = self.find_bound_literal(&call.operands[0], target, true) {
                return Ok(Expression::from_constant(value, target));
            }
            let sql = self.generate_sql(|generator| generator.render_expression(&call))?;
            let rows = self.schema.query_rows(&format!("SELECT {sql}"), &[])?;
            let value = rows.into_iter().flatten().next().unwrap_or(Value::Null);
            self.log_literal(&call.operands[0], target, &value);
            return Ok(Expression::from_constant(value, target));
        }
        // SQLite then computes it once, and can search an index for it.
        Ok(
            match target.is_object_name()
                && !call.contains(|part| {
                    matches!(
                        part.kind,
                        ExpressionKind::Column(_) | ExpressionKind::Aggregate(_)
                    )
                })
                && self.stored_in.is_none()
            {
                true => Expression::from_syntax(&["(SELECT ", ")"], [call], target),
                false => call,
            },
        )
    }

    pub(super) fn coerce_expression(
        &mut self,
        expression: Expression,
        target: Type,
    ) -> Result<Expression> {
        self.cast_expression(expression, target, CastContext::Implicit)
    }

    /// Gives a parameter or an argument of `EXECUTE` the type of its context.
    fn infer_type(&mut self, mut expression: Expression, context_type: Type) -> Result<Expression> {
        let inferred_type = match context_type {
            Type::LegacyNumeric => Type::NUMERIC,
            other => other.without_modifier(),
        };
        match expression.kind {
            ExpressionKind::Parameter(index) => {
                if self.parameter_types[index] == Type::Unknown {
                    self.parameter_types[index] = inferred_type;
                }
                expression.data_type = self.parameter_types[index];
                Ok(expression)
            }
            ExpressionKind::Argument => {
                let value = expression.operands.remove(0);
                self.cast_expression(value, inferred_type, CastContext::Assignment)
            }
            _ => Ok(expression),
        }
    }

    /// Makes a literal or parameter that has no type yet a text.
    pub(super) fn apply_default_type(&mut self, expression: Expression) -> Result<Expression> {
        if expression.data_type != Type::Unknown {
            return Ok(expression);
        }
        let expression = self.infer_type(expression, Type::Text)?;
        let target = choose_default_type(expression.data_type);
        self.coerce_expression(expression, target)
    }

    pub(super) fn convert_for_assignment(
        &mut self,
        expression: Expression,
        target: Type,
        column_name: &str,
    ) -> Result<Expression> {
        check_assignment(expression.data_type, target, column_name)?;
        self.cast_expression(expression, target, CastContext::Assignment)
    }

    /// Converts the operand of `construct`, such as `WHERE` or `AND`, to a boolean.
    pub(super) fn convert_to_condition(
        &mut self,
        expression: Expression,
        construct: &str,
    ) -> Result<Expression> {
        let expression = self.adapt_flag(expression, Type::Bool)?;
        match expression.data_type {
            Type::Bool | Type::Unknown => self.coerce_expression(expression, Type::Bool),
            Type::Any => Ok(Expression::from_syntax(
                &["(NOT NOT ", ")"],
                [expression],
                Type::Bool,
            )),
            other => {
                let message =
                    format!("argument of {construct} must be type boolean, not type {other}");
                fail(SqlState::DATATYPE_MISMATCH, message)
            }
        }
    }

    /// Reads an integer literal or parameter as a boolean, if `context_type` is that.
    pub(super) fn adapt_flag(
        &mut self,
        expression: Expression,
        context_type: Type,
    ) -> Result<Expression> {
        let is_flag = matches!(
            expression.kind,
            ExpressionKind::Constant(Value::Integer(0 | 1)) | ExpressionKind::Parameter(_)
        );
        match context_type == Type::Bool && expression.data_type.is_integer() && is_flag {
            true => self.cast_expression(expression, Type::Bool, CastContext::Assignment),
            false => Ok(expression),
        }
    }

    /// Applies [`Self::adapt_flag`] to alternatives of which one is a boolean.
    pub(super) fn adapt_flags(&mut self, values: Vec<Expression>) -> Result<Vec<Expression>> {
        if values.iter().all(|value| value.data_type != Type::Bool) {
            return Ok(values);
        }
        values
            .into_iter()
            .map(|value| self.adapt_flag(value, Type::Bool))
            .collect()
    }

    /// Converts the alternatives of `construct`, such as `CASE`, to their common type.
    pub(super) fn unify_types(
        &mut self,
        construct: &str,
        values: Vec<Expression>,
    ) -> Result<(Vec<Expression>, Type)> {
        let values = self.adapt_flags(values)?;
        let common_type = find_common_type(construct, &list_types(&values))?;
        let mut values = self.coerce_each(values, common_type)?;
        let domain_oid = find_common_domain(&values);
        values.iter_mut().for_each(|it| it.domain_oid = domain_oid);
        Ok((values, common_type))
    }

    pub(super) fn coerce_each(
        &mut self,
        values: Vec<Expression>,
        target: Type,
    ) -> Result<Vec<Expression>> {
        values
            .into_iter()
            .map(|value| self.coerce_expression(value, target))
            .collect()
    }

    pub(super) fn coerce_arguments(
        &mut self,
        routine: &Routine,
        arguments: Vec<Expression>,
    ) -> Result<Vec<Expression>> {
        (arguments.into_iter().zip(&routine.argument_types))
            .map(|(argument, target)| self.coerce_expression(argument, *target))
            .collect()
    }

    /// A legacy `integer` column is a `bigint`, which `substr` and others do not take. So if `resolve`
    /// finds no overload, the `arguments` that come from such a column are narrowed.
    pub(super) fn select_routine(
        &mut self,
        arguments: &mut [Expression],
        resolve: impl Fn(&[Type]) -> Result<Routine>,
    ) -> Result<Routine> {
        resolve(&list_types(arguments)).or_else(|error| {
            for argument in arguments
                .iter_mut()
                .filter(|argument| argument.data_type == Type::Int8)
            {
                if self.reads_legacy_column(argument) {
                    let copy = self.copy_expression(argument)?;
                    *argument = self.cast_expression(copy, Type::Int4, CastContext::Assignment)?;
                }
            }
            resolve(&list_types(arguments)).map_err(|_| error)
        })
    }

    pub(super) fn reads_legacy_column(&self, value: &Expression) -> bool {
        let find_column = |part: &Expression| self.find_definition(part.as_column()?);
        value.contains(|part| find_column(part).is_some_and(|column| column.is_legacy))
    }

    pub(super) fn create_call(
        &mut self,
        routine: Routine,
        arguments: Vec<Expression>,
    ) -> Result<Expression> {
        self.allow_domain_calls(routine.result_type.get_element_oid())?;
        let (arguments, data_type) = (
            self.coerce_arguments(&routine, arguments)?,
            routine.result_type,
        );
        Ok(Expression::new(
            ExpressionKind::Call(routine.into()),
            arguments,
            data_type,
        ))
    }

    /// Casts the result columns of `query`, after it has sorted its rows and removed duplicates.
    pub(super) fn cast_query(
        &mut self,
        mut query: Query,
        targets: &[Type],
        context: CastContext,
    ) -> Result<Query> {
        let sources = query.list_types();
        if sources == targets {
            return Ok(query);
        }
        let casts_only_literals = (sources.iter().zip(targets))
            .all(|(source, target)| source == target || *source == Type::Unknown);
        let can_cast_outputs = matches!(&query.body, QueryBody::Select(select)
            if casts_only_literals || (!select.is_distinct && query.order.is_empty()));
        if !can_cast_outputs {
            // A literal takes its type directly, since no cast leads from text to every type.
            if sources.contains(&Type::Unknown) {
                let choose = |(source, target): (&Type, &Type)| match source {
                    Type::Unknown => *target,
                    _ => *source,
                };
                let types = Vec::from_iter(sources.iter().zip(targets).map(choose));
                query = self.cast_query(query, &types, context)?;
            }
            query = self.wrap_query(query)?;
        }
        self.map_outputs(query, |resolver, index, output| {
            resolver.cast_expression(output, targets[index], context)
        })
    }

    /// Replaces each element of the select list, if `query` has one.
    pub(super) fn map_outputs(
        &mut self,
        mut query: Query,
        convert: impl Fn(&mut Self, usize, Expression) -> Result<Expression>,
    ) -> Result<Query> {
        if let QueryBody::Select(select) = &mut query.body {
            for (index, output) in std::mem::take(&mut select.outputs).into_iter().enumerate() {
                let output = convert(self, index, output)?;
                query.columns[index].data_type = output.data_type;
                query.columns[index].domain_oid = output.domain_oid;
                select.outputs.push(output);
            }
        }
        Ok(query)
    }
}

pub(crate) fn list_types(expressions: &[Expression]) -> Vec<Type> {
    expressions
        .iter()
        .map(|expression| expression.data_type)
        .collect()
}

pub(super) fn choose_default_type(data_type: Type) -> Type {
    match data_type {
        Type::Unknown => Type::Text,
        known => known,
    }
}

pub(super) fn check_assignment(source: Type, target: Type, column_name: &str) -> Result<()> {
    if source == target
        || source == Type::Unknown
        || find_cast(source, target, CastContext::Assignment).is_some()
    {
        return Ok(());
    }
    let message =
        format!("column \"{column_name}\" is of type {target} but expression is of type {source}");
    Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message).with_hint("Cast the expression."))
}

/// Checks that values of `data_type` can be sorted, grouped or made distinct.
pub(super) fn check_comparable(data_type: Type) -> Result<()> {
    match data_type {
        _ if data_type.is_comparable() => Ok(()),
        _ => {
            let message = format!("could not identify a comparison operator for type {data_type}");
            fail(SqlState::UNDEFINED_FUNCTION, message)
        }
    }
}

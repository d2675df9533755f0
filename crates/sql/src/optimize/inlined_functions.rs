//! Replaces the call of a SQL function whose body is one expression with that expression, which an index can serve.

use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::routines::calls::render_routine_id;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use crate::optimizations::Optimizations;
use crate::resolve::{Resolver, Result, measure_expression};
use crate::routines::bindings::{Inputs, ignore_source_error};
use crate::routines::{Language, RoutineDefinition, StoredRoutine};
use crate::schema::Namespace;
use crate::tree::{Expression, ExpressionKind};

const MAX_BODY_SIZE: usize = 2048;
/// For calls in the body of an inlined function. It also ends a recursion.
const MAX_NESTING_DEPTH: usize = 2;
/// The largest argument that a body may read twice, in the unit of [`measure_expression`].
const MAX_REPEATED_WORK: usize = 512;

impl Resolver<'_> {
    /// `arguments` have the types of the parameters. Returns `None` unless the body has the same effect as a call.
    pub(crate) fn inline_call(
        &mut self,
        routine: &StoredRoutine,
        arguments: &[Expression],
    ) -> Result<Option<Expression>> {
        let definition = &routine.definition;
        let is_eligible = self.optimizations.contains(Optimizations::INLINED_FUNCTIONS)
            && self.inlining_depth <= MAX_NESTING_DEPTH
            // The body needs the session's path, which this resolver then lacks.
            && !self.binds_object_names
            && routine.get_namespace() == Namespace::Main
            && has_plain_signature(definition)
            && !self.have_ascii_collation(arguments)
            && !arguments.iter().any(|it| it.is_volatile() || it.has_subquery());
        if !is_eligible || self.is_indexed(routine)? {
            return Ok(None);
        }
        self.charge_work(definition.body.len())?;
        let Some((mut body, slots)) =
            ignore_source_error(self.resolve_body_expression(definition))?.flatten()
        else {
            return Ok(None);
        };
        let find_slot = |part: &Expression| match part.kind {
            ExpressionKind::Parameter(index) => Some(slots[index]),
            _ => None,
        };
        let mut use_counts = vec![0; arguments.len()];
        let mut null_tests = Vec::new();
        for (slot, argument) in arguments.iter().enumerate() {
            if definition.is_strict && !propagates_null(&body, &|it| find_slot(it) == Some(slot)) {
                use_counts[slot] += 1;
                null_tests.push(Expression::from_syntax(
                    &["(", " IS NULL)"],
                    [argument.clone()],
                    Type::Bool,
                ));
            }
        }
        body.visit(&mut |part| {
            find_slot(part)
                .into_iter()
                .for_each(|slot| use_counts[slot] += 1);
            true
        });
        let needs_call = |(argument, count): (&Expression, &usize)| match count {
            // Its columns and aggregates decide which query is grouped, and whether that is valid.
            0 => !matches!(
                argument.kind,
                ExpressionKind::Constant(_) | ExpressionKind::Parameter(_)
            ),
            1 => false,
            _ => measure_expression(argument) > MAX_REPEATED_WORK,
        };
        if arguments.iter().zip(&use_counts).any(needs_call) {
            return Ok(None);
        }
        body.rewrite(&mut |part| {
            let slot = find_slot(part);
            if let Some(slot) = slot {
                *part = Expression {
                    data_type: part.data_type,
                    domain_oid: None,
                    ..arguments[slot].clone()
                };
            }
            slot.is_none()
        });
        self.charge_work(measure_expression(&body))?;
        self.nested.has_inlined_call = true;
        Ok(Some(finish_body(
            body,
            null_tests,
            definition.result.get_type(),
        )))
    }

    /// Returns whether an index calls `routine`. Only the call matches that index.
    fn is_indexed(&self, routine: &StoredRoutine) -> Result<bool> {
        if routine.definition.volatility != Volatility::Immutable {
            return Ok(false);
        }
        let condition = "type = 'index' AND instr(sql, ?1)";
        Ok(!self
            .schema
            .list_objects(condition, &[&render_routine_id(routine.oid)])?
            .is_empty())
    }

    /// Returns the result of `definition`, and the index of the input that each of its parameters reads.
    fn resolve_body_expression(
        &self,
        definition: &RoutineDefinition,
    ) -> Result<Option<(Expression, Vec<usize>)>> {
        let inputs = Inputs::new(definition, self.schema)?;
        let schema = match definition.has_standard_body {
            true => self
                .schema
                .without_temp()
                .with_search_path(&definition.creation_path),
            false => self.schema,
        };
        let mut resolver = Resolver::new(schema, None, definition.body.len());
        resolver.binds_object_names = definition.has_standard_body;
        resolver.nested.variables = Some(&inputs);
        (resolver.optimizations, resolver.inlining_depth) =
            (self.optimizations, self.inlining_depth + 1);
        let Some(body) = resolver.resolve_sole_expression(definition)? else {
            return Ok(None);
        };
        let is_self_contained = resolver.refusal.is_none()
            && !resolver.nested.has_call
            && !resolver.has_domain_array
            && !resolver.have_ascii_collation(std::slice::from_ref(&body))
            && !body.contains(|it| !is_plain_type(it.data_type) && it.kind != ExpressionKind::Row)
            && body.get_volatility() <= definition.volatility.min(Volatility::Stable);
        let slots = resolver.nested.variable_uses.iter().map(|it| it.slot);
        Ok(is_self_contained.then(|| (body, slots.collect())))
    }
}

/// The fields of a record are known only to the resolver that has built it.
fn is_plain_type(data_type: Type) -> bool {
    let element_type = data_type.get_element_type().unwrap_or(data_type);
    !matches!(element_type, Type::Record(_) | Type::Any) && element_type != Type::VOID
}

fn has_plain_signature(definition: &RoutineDefinition) -> bool {
    definition.language == Language::Sql
        && definition.body.len() <= MAX_BODY_SIZE
        && definition.settings.is_empty()
        && definition.records_domains
        && definition.result_domain_oid.is_none()
        && !(definition.returns_set
            || definition.is_security_definer
            || definition.is_execute_revoked)
        && is_plain_type(definition.result.get_type())
        && (definition.parameters.iter()).all(|it| {
            !it.mode.is_output() && it.domain_oid.is_none() && is_plain_type(it.data_type)
        })
}

/// Returns whether `expression` is NULL if the parts that satisfy `is_input` are, without evaluating a call for it.
fn propagates_null(expression: &Expression, is_input: &dyn Fn(&Expression) -> bool) -> bool {
    match &expression.kind {
        ExpressionKind::Comparison(operator, _) if !operator.starts_with("IS") => {
            expression.operands.iter().any(is_input)
                && expression.operands.iter().all(|it| it.operands.is_empty())
        }
        _ => is_input(expression),
    }
}

/// The result of a call is no column, constant or parameter to the rest of the resolver.
fn finish_body(body: Expression, null_tests: Vec<Expression>, data_type: Type) -> Expression {
    let body = Expression {
        data_type,
        domain_oid: None,
        ..body
    };
    if !null_tests.is_empty() {
        let test = Expression::from_terms(ExpressionKind::Or, null_tests);
        let operands = vec![
            test,
            Expression::from_constant(Value::Null, data_type),
            body,
        ];
        return Expression::new(
            ExpressionKind::Case { has_subject: false },
            operands,
            data_type,
        );
    }
    match body.kind {
        ExpressionKind::Column(_) => Expression::from_syntax(&["(", ")"], [body], data_type),
        // SQLite would read an integer as the position of a column.
        ExpressionKind::Constant(_) | ExpressionKind::Parameter(_) | ExpressionKind::Argument => {
            Expression::from_syntax(&["coalesce(", ", NULL)"], [body], data_type)
        }
        _ => body,
    }
}

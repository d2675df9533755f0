//! Chooses the stored routine that a call denotes, and gives each of its parameters a value.

use std::sync::Arc;

use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr};
use tenure_protocol::statement::TypeOid;
use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql_core::builtins::{
    CastContext, StoredOverload, choose_stored_overload, describe_call, has_function,
};
use tenure_sql_core::search_path::{PUBLIC_SCHEMA, SearchPath};
use tenure_sql_core::types::Type;

use super::coercion::list_types;
use super::names::{fold_alias, fold_path};
use super::{Resolver, Result, fail, measure_expression, refuse};
use crate::parse::{VARIADIC_MARKER, parse_expression, strip_parentheses};
use crate::routines::{Parameter, ParameterMode, RoutineResult, StoredRoutine, VariableUse};
use crate::schema::Namespace;
use crate::tree::{Expression, ExpressionKind};

pub(super) struct StoredCall {
    pub routine: Arc<StoredRoutine>,
    /// For each input parameter, with its type.
    pub arguments: Vec<Expression>,
}

struct Candidate<'r> {
    routine: &'r Arc<StoredRoutine>,
    /// Those that a call lists. For a procedure, they include the output parameters.
    parameters: Vec<&'r Parameter>,
    /// The index in `parameters` for each argument.
    indexes: Vec<usize>,
    /// The last arguments are the elements of the variadic parameter.
    collects_elements: bool,
}

impl<'r> Candidate<'r> {
    /// Returns `None` unless `routine` accepts arguments with `names`, whatever their types.
    fn new(routine: &'r Arc<StoredRoutine>, names: &[Option<String>]) -> Option<Self> {
        let definition = &routine.definition;
        let parameters = Vec::from_iter(
            definition
                .parameters
                .iter()
                .filter(|it| it.mode.is_input() || definition.is_procedure),
        );
        let is_variadic = parameters
            .last()
            .is_some_and(|it| it.mode == ParameterMode::Variadic);
        let collects_elements = is_variadic && names.iter().all(Option::is_none);
        let mut indexes = Vec::new();
        for (position, name) in names.iter().enumerate() {
            let index = match name.as_deref() {
                None if collects_elements => position.min(parameters.len() - 1),
                None | Some(VARIADIC_MARKER) => position,
                Some(name) => parameters.iter().position(|it| it.name == name)?,
            };
            (index < parameters.len() && (collects_elements || !indexes.contains(&index)))
                .then(|| indexes.push(index))?;
        }
        let has_value =
            |index: usize| parameters[index].default.is_some() || indexes.contains(&index);
        (0..parameters.len()).all(has_value).then_some(Self {
            routine,
            parameters,
            indexes,
            collects_elements,
        })
    }

    fn list_target_types(&self) -> Vec<Type> {
        self.indexes
            .iter()
            .map(|index| self.get_target_type(*index))
            .collect()
    }

    fn iter_domains(&self) -> impl Iterator<Item = Option<TypeOid>> {
        (self.indexes.iter()).map(|index| self.parameters[*index].domain_oid)
    }

    /// Returns whether it takes a domain, and `values` have exactly its types.
    fn matches_domains(&self, values: &[Expression]) -> bool {
        let types = values.iter().map(|it| it.data_type.without_modifier());
        self.iter_domains().any(|it| it.is_some())
            && self
                .iter_domains()
                .eq(values.iter().map(|it| it.domain_oid))
            && types.eq(self.list_target_types())
    }

    fn get_target_type(&self, index: usize) -> Type {
        let Parameter {
            mode, data_type, ..
        } = *self.parameters[index];
        data_type
            .get_element_type()
            .filter(|_| self.collects_elements && mode == ParameterMode::Variadic)
            .unwrap_or(data_type)
            .without_modifier()
    }
}

fn split_argument(argument: &FunctionArg) -> (Option<String>, &FunctionArgExpr) {
    match argument {
        FunctionArg::Named { name, arg, .. }
        | FunctionArg::ExprNamed {
            name: Expr::Identifier(name),
            arg,
            ..
        } => (Some(fold_alias(name).text), arg),
        FunctionArg::ExprNamed { name, arg, .. } => (Some(name.to_string()), arg),
        FunctionArg::Unnamed(arg) => (None, arg),
    }
}

impl Resolver<'_> {
    /// Returns `None` if no stored routine has `name`, or if a built-in function fits better.
    pub(super) fn find_stored_call(
        &mut self,
        name: &ast::ObjectName,
        sources: &[FunctionArg],
        is_procedure: bool,
    ) -> Result<Option<StoredCall>> {
        let (written_name, path) = (name, fold_path(name));
        let routines = self.list_callable_routines(&path)?;
        let Some(name) = routines.first().map(|it| &*it.definition.name) else {
            return Ok(None);
        };
        self.charge_work(routines.len() * (sources.len() + 1))?;
        let is_omitted = |source: &FunctionArgExpr| matches!(source, FunctionArgExpr::Expr(value) if self.is_omitted_argument(value));
        let (names, sources): (Vec<_>, Vec<_>) = (sources.iter().map(split_argument))
            .filter(|(_, source)| !is_omitted(source))
            .unzip();
        if !names.is_sorted_by_key(Option::is_some) {
            return fail(
                SqlState::SYNTAX_ERROR,
                "positional argument cannot follow named argument",
            );
        }
        let mut candidates =
            Vec::from_iter(routines.iter().filter_map(|it| Candidate::new(it, &names)));
        let plain_overloads = Vec::from_iter(
            candidates
                .iter()
                .filter(|it| !it.collects_elements)
                .map(Candidate::list_target_types),
        );
        candidates.retain(|it| {
            !it.collects_elements || !plain_overloads.contains(&it.list_target_types())
        });
        let builtin_name =
            Some(name).filter(|name| path.len() == 1 && !is_procedure && has_function(name));
        if builtin_name.is_some()
            && (candidates.is_empty() || sources.contains(&&FunctionArgExpr::Wildcard))
        {
            return Ok(None);
        }
        let resolve_argument = |source: &&FunctionArgExpr| match source {
            FunctionArgExpr::Expr(value) => self.resolve_expression(value),
            FunctionArgExpr::QualifiedWildcard(table) => self.resolve_whole_row(&fold_path(table)),
            _ => fail(
                SqlState::WRONG_OBJECT_TYPE,
                format!("{name}(*) specified, but {name} is not an aggregate function"),
            ),
        };
        let values: Vec<_> = sources
            .iter()
            .map(resolve_argument)
            .collect::<Result<_>>()?;
        let types = list_types(&values);
        self.check_lost_domains(name, &candidates, &sources, &values)?;
        let has_exact_domains = candidates.iter().any(|it| it.matches_domains(&values));
        candidates.retain(|it| !has_exact_domains || it.matches_domains(&values));
        let overloads = Vec::from_iter(candidates.iter().map(|it| {
            StoredOverload {
                types: it.list_target_types(),
                domain_flags: Vec::from_iter(it.iter_domains().map(|it| it.is_some())),
                precedes_catalog: (self.schema.search_path).precedes_catalog(
                    it.routine
                        .definition
                        .schema
                        .as_deref()
                        .unwrap_or(PUBLIC_SCHEMA),
                ),
            }
        }));
        let Some(index) = choose_stored_overload(
            name,
            &overloads,
            &types,
            builtin_name.is_some() && names.iter().all(Option::is_none) && !has_exact_domains,
        )?
        else {
            // The caller resolves the arguments again.
            return self
                .charge_work(values.iter().map(measure_expression).sum())
                .map(|()| None);
        };
        let routine = candidates[index].routine.clone();
        self.record_binding(|| super::Binding::Routine(routine.oid));
        self.log_call(written_name, &routine, &overloads[index].types);
        self.check_stored_call(&routine, &describe_call(name, &types), is_procedure)?;
        Ok(Some(StoredCall {
            arguments: self.bind_stored_arguments(&candidates[index], values)?,
            routine,
        }))
    }

    /// Fails if one of `values` may have lost a domain for which `name` has an overload.
    fn check_lost_domains(
        &self,
        name: &str,
        candidates: &[Candidate<'_>],
        sources: &[&FunctionArgExpr],
        values: &[Expression],
    ) -> Result<()> {
        let may_have_lost_domain = |index: usize| {
            let value = &values[index];
            let is_cast = matches!(sources[index], FunctionArgExpr::Expr(it) if matches!(strip_parentheses(it), Expr::Cast { .. }));
            let is_record_field = matches!(value.kind, ExpressionKind::Parameter(index)
                if self.nested.variable_uses.get(index).is_some_and(VariableUse::is_field_of_record));
            let is_from_array = self.has_domain_array && value.as_constant().is_none();
            value.domain_oid.is_none() && !is_cast && (is_record_field || is_from_array)
        };
        let takes_lost_domain = |candidate: &Candidate<'_>| {
            let targets = candidate.iter_domains().zip(candidate.list_target_types());
            targets.enumerate().any(|(index, (domain_oid, data_type))| {
                domain_oid.is_some()
                    && data_type == values[index].data_type.without_modifier()
                    && may_have_lost_domain(index)
            })
        };
        match (candidates.len() > 1 || has_function(name))
            && candidates.iter().any(takes_lost_domain)
        {
            true => refuse(
                &format!(
                    "choosing an overload of {name} by the domain of a record's field or an array's element"
                ),
                "Cast the argument.",
            ),
            false => Ok(()),
        }
    }

    fn check_stored_call(
        &self,
        routine: &StoredRoutine,
        description: &str,
        is_procedure: bool,
    ) -> Result<()> {
        let description = description.trim_start_matches("function ");
        let create_error = |problem| {
            SqlError::new(
                SqlState::WRONG_OBJECT_TYPE,
                format!("{description} {problem} a procedure"),
            )
        };
        match (routine.definition.is_procedure, is_procedure) {
            (true, false) => Err(create_error("is").with_hint("To call a procedure, use CALL.")),
            (false, true) => {
                Err(create_error("is not").with_hint("To call a function, use SELECT."))
            }
            _ if routine.definition.result == RoutineResult::Trigger => Err(SqlError::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                "trigger functions can only be called as triggers",
            )
            .with_origin(ErrorOrigin::Program)),
            _ if routine.get_namespace() == Namespace::Temp
                && self.stored_in == Some(Namespace::Main) =>
            {
                refuse(
                    "a temp function in a table's or a permanent view's definition",
                    "Create the function in a schema.",
                )
            }
            _ => Ok(()),
        }
    }

    fn bind_stored_arguments(
        &mut self,
        candidate: &Candidate<'_>,
        values: Vec<Expression>,
    ) -> Result<Vec<Expression>> {
        let mut lists = vec![Vec::new(); candidate.parameters.len()];
        candidate
            .indexes
            .iter()
            .zip(values)
            .for_each(|(index, value)| lists[*index].push(value));
        let mut arguments = Vec::new();
        for (index, (parameter, mut values)) in candidate.parameters.iter().zip(lists).enumerate() {
            if candidate.routine.definition.is_procedure && parameter.mode.is_output() {
                let variable = values.first().and_then(|value| match value.kind {
                    ExpressionKind::Parameter(index) => self
                        .nested
                        .variable_uses
                        .get(index)
                        .filter(|it| it.field_index.is_none()),
                    _ => None,
                });
                self.nested.output_slots.push(variable.map(|it| it.slot));
            }
            let (value, context) = match &parameter.default {
                Some(default) if values.is_empty() => (
                    self.resolve_parameter_default(
                        default,
                        &candidate.routine.definition.creation_path,
                    )?,
                    CastContext::Assignment,
                ),
                _ if candidate.collects_elements && parameter.mode == ParameterMode::Variadic => {
                    let elements = self.coerce_each(values, candidate.get_target_type(index))?;
                    (
                        self.call_function("array", elements)?,
                        CastContext::Implicit,
                    )
                }
                _ => (values.remove(0), CastContext::Implicit),
            };
            let value = self.cast_expression(value, parameter.data_type, context)?;
            arguments.extend(parameter.mode.is_input().then_some(value));
        }
        Ok(arguments)
    }

    /// `CREATE FUNCTION` has checked that `source` names no column.
    fn resolve_parameter_default(
        &mut self,
        source: &str,
        creation_path: &SearchPath,
    ) -> Result<Expression> {
        self.charge_work(super::NODE_WORK * source.len())?;
        let source = parse_expression(source)?;
        // The resolver cannot borrow `creation_path`, so another one continues its lists.
        let mut resolver = Resolver::new(
            self.schema.with_search_path(creation_path),
            self.stored_in,
            0,
        );
        resolver.binds_object_names = true;
        (resolver.depth, resolver.remaining_work) = (self.depth, self.remaining_work);
        resolver.record_types = std::mem::take(&mut self.record_types);
        let result = resolver.resolve_expression(&source);
        (self.record_types, self.remaining_work) = (resolver.record_types, resolver.remaining_work);
        self.sequence_change_count += resolver.sequence_change_count;
        self.nested.has_call |= resolver.nested.has_call;
        self.nested.has_volatile_call |= resolver.nested.has_volatile_call;
        result
    }
}

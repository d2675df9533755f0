//! Calls of scalar, aggregate and window functions.

use sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    TrimWhereField,
};
use tenure_protocol::SqlState;
use tenure_sql_core::advisory::AdvisoryCall;
use tenure_sql_core::builtins;
use tenure_sql_core::builtins::{CastContext, RoutineKind};
use tenure_sql_core::errors::create_syntax_error;
use tenure_sql_core::execute::ARGUMENT_FUNCTION;
use tenure_sql_core::types::{Type, UNKNOWN};
use tenure_sql_core::value::Value;

use super::coercion::{check_comparable, list_types};
use super::domains::{find_common_domain, find_result_domain};
use super::expressions::{find_cast_string, is_keyword, refuse_expression};
use super::names::{fold_alias, fold_builtin_name, fold_path};
use super::select::split_outputs;
use super::{Resolver, Result, RoutineScope, fail, refuse};
use crate::parse::strip_parentheses;
use crate::tree::{Aggregate, Expression, ExpressionKind, SortKey};

/// As in SQLite, whose limit nested calls would escape.
const MAX_ARGUMENT_COUNT: usize = 127;
/// SQLite's JSON functions search the document once for each path, in one call that nothing interrupts.
const MAX_PATHS_PER_CALL: usize = 4;

impl Resolver<'_> {
    /// Resolves the operand of a cast or an assignment. `CURRENT_TIME` has a type that Tenure lacks,
    /// but converted to `time` it is `LOCALTIME`.
    pub(super) fn resolve_converted(
        &mut self,
        source: &Expr,
        is_target_time: bool,
    ) -> Result<Expression> {
        match source {
            Expr::Function(call)
                if is_target_time && fold_builtin_name(&call.name) == "current_time" =>
            {
                let arguments = self.resolve_each(list_plain_arguments(call)?)?;
                self.call_function("localtime", arguments)
            }
            _ => self.resolve_expression(source),
        }
    }

    pub(super) fn resolve_function(&mut self, call: &ast::Function) -> Result<Expression> {
        if let Some(value) = self.resolve_stored_function(call)? {
            return Ok(value);
        }
        let mut name = fold_builtin_name(&call.name);
        if let ("array", FunctionArguments::Subquery(query)) = (&*name, &call.args) {
            return self.resolve_query_array(query);
        } else if let ("make_interval", FunctionArguments::List(list)) = (&*name, &call.args) {
            let fields = self.resolve_interval_fields(&list.args)?;
            return self.call_function(&name, fields);
        } else if !call.within_group.is_empty() {
            return self.resolve_ordered_set(&name, call);
        } else if name == "json_array" && !self.is_in_stored_definition() {
            return self.resolve_json_array(call);
        }
        let whole_row = find_whole_row_argument(call);
        let sources = if whole_row.is_some() {
            Vec::new()
        } else {
            list_plain_arguments(call)?
        };
        if name == "raise" {
            return self.resolve_raise(&sources);
        } else if let ("nextval", [source], true) = (&*name, &sources[..], self.is_default) {
            return self.resolve_default_next_value(source);
        }
        if let Some(value) = self.resolve_named_rules(&name, &sources)? {
            return Ok(value);
        }
        // PostgreSQL has this cast only in quotes or with its schema. The bare name is SQLite's function.
        if let ("time", [source]) = (&*name, &sources[..])
            && !call.name.to_string().eq_ignore_ascii_case("time")
        {
            let operand = self.resolve_converted(source, true)?;
            return self.cast_expression(operand, Type::TIME, CastContext::Explicit);
        }
        let mut arguments = match &*name {
            _ if let Some(table) = whole_row => vec![self.resolve_whole_row(&fold_path(table))?],
            "row" => self.resolve_fields(sources.iter().copied())?,
            "jsonb_set" => self.resolve_operands(sources.iter().copied())?,
            _ => self.resolve_arguments(sources.iter().copied())?,
        };
        if name == "row" {
            if let Some(table) = whole_row {
                arguments = split_outputs(self.expand_logged_row(table, &arguments[0])?).1;
            }
            return self.create_anonymous_record(arguments);
        } else if ["to_json", "to_jsonb", "row_to_json"].contains(&&*name)
            || name.starts_with("json") && (name.contains("_build_") || name.ends_with("_agg"))
        {
            if name == "json_agg"
                && matches!(
                    list_types(&arguments)[..],
                    [Type::Record(_) | Type::Array(_)]
                )
            {
                name = "tenure_json_agg_lines".into();
            }
            arguments = arguments
                .into_iter()
                .map(|it| self.convert_record_to_json(it))
                .collect::<Result<_>>()?;
        }
        let (is_distinct, order) = match &call.args {
            FunctionArguments::List(list) => (
                list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct),
                match &list.clauses[..] {
                    [] => &[][..],
                    [FunctionArgumentClause::OrderBy(order)] => order,
                    _ => {
                        return refuse(
                            "this clause in a function's arguments",
                            "Use FILTER or ORDER BY.",
                        );
                    }
                },
            ),
            _ => (false, &[][..]),
        };
        let has_clauses =
            is_distinct || !order.is_empty() || call.filter.is_some() || call.over.is_some();
        self.has_domain_array |= name == "array_agg" && find_common_domain(&arguments).is_some();
        let domain_oid = find_result_domain(&name, &arguments);
        let routine = match builtins::resolve_function(&name, &list_types(&arguments)) {
            Ok(routine) if matches!(routine.kind, RoutineKind::Aggregate | RoutineKind::Window) => {
                routine
            }
            Ok(routine) if routine.kind == RoutineKind::Set && !has_clauses => {
                self.refuse_populated_domain(&name, &arguments)?;
                self.restrict_pattern_to_ascii(&name, &mut arguments)?;
                return Ok(self
                    .add_set_call(routine, arguments)?
                    .with_domain(domain_oid));
            }
            Err(error) if has_clauses => return Err(error),
            Ok(_) if has_clauses => {
                let message = format!("{name} is not an aggregate or window function");
                return fail(SqlState::WRONG_OBJECT_TYPE, message);
            }
            _ => {
                return Ok(self
                    .call_function(&name, arguments)?
                    .with_domain(domain_oid));
            }
        };
        if routine.kind == RoutineKind::Window && call.over.is_none() {
            let message = format!("window function {name} requires an OVER clause");
            return fail(SqlState::WRONG_OBJECT_TYPE, message);
        }
        let mut arguments = self.coerce_arguments(&routine, arguments)?;
        let mut order = self.resolve_sort_keys(order)?;
        match (is_distinct, &arguments[..], &call.over) {
            (false, ..) => {}
            (true, [value, separator @ ..], None)
                if name.ends_with("_agg") && (separator.is_empty() || name == "string_agg") =>
            {
                // SQLite compares the text that the values become, which may differ for equal values.
                let has_one_form = match value.data_type {
                    Type::Jsonb => name != "array_agg",
                    Type::Json | Type::Any => false,
                    other => other.get_collation().is_none() && !other.is_float(),
                };
                if !has_one_form || separator.iter().any(|it| it.as_constant().is_none()) {
                    return refuse(
                        &format!("DISTINCT in {name} with these arguments"),
                        "Remove the duplicates in a subquery.",
                    );
                } else if order.is_empty() {
                    order.push(SortKey {
                        key: self.copy_expression(value)?,
                        is_descending: false,
                        are_nulls_first: false,
                        is_never_null: false,
                    });
                }
            }
            (true, [argument], None) => check_comparable(argument.data_type)?,
            _ => {
                let feature = "DISTINCT in a window function or with several arguments";
                return refuse(feature, "Remove the duplicates in a subquery.");
            }
        }
        let mut aggregate = Aggregate {
            is_distinct,
            order,
            filter: (call.filter.as_ref())
                .map(|it| self.resolve_condition(it, "FILTER"))
                .transpose()?,
            window: call
                .over
                .as_ref()
                .map(|it| self.resolve_window(it))
                .transpose()?,
            level: self.get_level(),
            routine,
        };
        // The order is irrelevant to these, whose argument carries a collation.
        if matches!(&*name, "min" | "max") {
            aggregate.order.clear();
        } else if name == "string_agg" && is_distinct {
            let array = self.collect_values(aggregate, arguments.remove(0))?;
            let separator =
                Expression::from_syntax(&["ifnull(", ", '')"], [arguments.remove(0)], Type::Text);
            return self.call_function("array_to_string", vec![array, separator]);
        }
        let stacks_arrays = name == "array_agg" && matches!(arguments[0].data_type, Type::Array(_));
        let value = self.register_aggregate(aggregate, arguments)?;
        Ok(match (stacks_arrays, value.data_type) {
            (true, data_type) => {
                Expression::from_syntax(&["pg_array_stack(", ", 1)"], [value], data_type)
                    .with_domain(domain_oid)
            }
            (false, _) => value.with_domain(domain_oid),
        })
    }

    /// Resolves `normalize(text, form)` and `unaccent(dictionary, text)`, whose other argument is no value.
    fn resolve_named_rules(&mut self, name: &str, sources: &[&Expr]) -> Result<Option<Expression>> {
        let arguments = match (name, sources) {
            ("normalize", [text, Expr::Identifier(form)])
                if ["NFC", "NFD", "NFKC", "NFKD"]
                    .iter()
                    .any(|it| is_keyword(form, it)) =>
            {
                vec![
                    self.resolve_expression(text)?,
                    Expression::from_text(form.value.clone()),
                ]
            }
            ("unaccent", [dictionary, text]) => match find_cast_string(dictionary) {
                Some("unaccent" | "public.unaccent") => self.resolve_each([*text])?,
                _ => return refuse("unaccent with this dictionary", "Omit the first argument."),
            },
            _ => return Ok(None),
        };
        self.call_function(name, arguments).map(Some)
    }

    /// Returns whether the source is that of a definition, in which `json_array` is SQLite's function. No new one has it.
    fn is_in_stored_definition(&self) -> bool {
        self.stored_in.is_some() || !matches!(self.routine_scope, RoutineScope::SearchPath)
    }

    /// PostgreSQL's constructor omits a NULL by default and SQLite's function keeps it, so that needs `NULL ON NULL`.
    fn resolve_json_array(&mut self, call: &ast::Function) -> Result<Expression> {
        const HINT: &str = "Use json_build_array, which keeps each NULL.";
        let clauses = match &call.args {
            FunctionArguments::List(list) if list.duplicate_treatment.is_none() => {
                Some(&list.clauses[..])
            }
            _ => None,
        };
        let keeps_nulls = match clauses.filter(|_| call.filter.is_none() && call.over.is_none()) {
            Some([]) => false,
            Some([FunctionArgumentClause::JsonNullClause(ast::JsonNullClause::NullOnNull)]) => true,
            _ => return refuse("this form of json_array", HINT),
        };
        let mut elements = Vec::new();
        for mut value in self.resolve_arguments(list_plain_arguments(call)?)? {
            value = self.convert_record_to_json(value)?;
            if !keeps_nulls {
                value = self.apply_default_type(value)?;
                let error =
                    Expression::from_refusal("NULL in json_array without NULL ON NULL", HINT);
                let data_type = value.data_type;
                value = Expression::from_syntax(&["ifnull(", ", ", ")"], [value, error], data_type);
            }
            elements.push(value);
        }
        self.call_function("json_build_array", elements)
    }

    /// Returns whether a call omits its argument `source`. pgJDBC passes a `void` parameter for each output.
    pub(super) fn is_omitted_argument(&self, source: &Expr) -> bool {
        let find_type = |text: &str| {
            let number: usize = text.get(1..)?.parse().ok()?;
            self.parameter_types.get(number.checked_sub(1)?).copied()
        };
        self.nested.variables.is_none()
            && matches!(strip_parentheses(source), Expr::Value(literal)
                if matches!(&literal.value, ast::Value::Placeholder(text) if find_type(text) == Some(Type::VOID)))
    }

    /// Resolves the arguments of a built-in function.
    pub(super) fn resolve_arguments<'e>(
        &mut self,
        sources: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Vec<Expression>> {
        let sources = sources.into_iter();
        let sources = Vec::from_iter(sources.filter(|it| !self.is_omitted_argument(it)));
        self.resolve_each(sources)
    }

    /// Resolves the arguments of `make_interval`, which have names and default to zero.
    fn resolve_interval_fields(&mut self, arguments: &[FunctionArg]) -> Result<Vec<Expression>> {
        const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        let mut fields = NAMES.map(|_| None);
        for (position, argument) in arguments.iter().enumerate() {
            let find_index = |name| NAMES.iter().position(|it| *it == fold_alias(name).text);
            let (index, value) = match argument {
                FunctionArg::Named { name, arg, .. }
                | FunctionArg::ExprNamed {
                    name: Expr::Identifier(name),
                    arg,
                    ..
                } => (find_index(name), arg),
                FunctionArg::ExprNamed { arg, .. } => (None, arg),
                FunctionArg::Unnamed(arg) => (Some(position), arg),
            };
            let (Some(field @ None), FunctionArgExpr::Expr(value)) =
                (index.and_then(|index| fields.get_mut(index)), value)
            else {
                return fail(
                    SqlState::UNDEFINED_FUNCTION,
                    format!(
                        "make_interval takes {}, each at most once",
                        NAMES.join(", ")
                    ),
                );
            };
            *field = Some(self.resolve_expression(value)?);
        }
        Ok(fields
            .map(|field| field.unwrap_or(Expression::from_constant(Value::Integer(0), Type::Int4)))
            .into())
    }

    /// Calls a scalar function.
    pub(super) fn call_function(
        &mut self,
        name: &str,
        mut arguments: Vec<Expression>,
    ) -> Result<Expression> {
        if let Some(call) = AdvisoryCall::from_name(name, arguments.len()) {
            return self.resolve_advisory_call(name, call, arguments);
        } else if name == "coalesce" {
            self.record_foldable_branches(&arguments, &arguments);
        }
        self.sequence_change_count += usize::from(matches!(name, "nextval" | "setval"));
        match (name, &arguments[..]) {
            ("nextval" | "setval" | "currval" | "lastval" | "pg_notify", _)
                if self.stored_in.is_some() =>
            {
                let hint = "Call the function in a statement, or nextval in a default.";
                return refuse(&format!("{name} in a definition"), hint);
            }
            (ARGUMENT_FUNCTION, [_]) => {
                return Ok(Expression::new(
                    ExpressionKind::Argument,
                    arguments,
                    Type::Unknown,
                ));
            }
            ("current_timestamp" | "localtimestamp" | "localtime", [precision])
                if let Some(&Value::Integer(precision @ 0..)) = precision.as_constant() =>
            {
                let time = self.call_function(name, Vec::new())?;
                let target = time.data_type.with_modifier(precision.min(6) as i32);
                return self.cast_expression(time, target, CastContext::Explicit);
            }
            ("pg_typeof", [value])
                if self.has_domain_array
                    && value.domain_oid.is_none()
                    && value.contains(|it| matches!(it.data_type, Type::Array(_))) =>
            {
                return refuse(
                    "pg_typeof of a value that may be computed from an array of a domain",
                    "Cast the elements to the base type.",
                );
            }
            ("pg_typeof", [value]) if value.data_type != Type::Any => {
                let type_oid = if value.data_type == Type::Unknown {
                    UNKNOWN
                } else {
                    value.domain_oid.unwrap_or(value.data_type.get_oid())
                };
                let type_oid = Expression::from_constant(type_oid.0.into(), Type::REGTYPE);
                let value = self.apply_default_type(arguments.remove(0))?;
                return Ok(match value.has_side_effect() {
                    true => Expression::from_syntax(
                        &["(length(typeof(", ")) * 0 + ", ")"],
                        [value, type_oid],
                        Type::REGTYPE,
                    ),
                    false => Expression::from_syntax(
                        &["coalesce(", ", ", ")"],
                        [type_oid, value],
                        Type::REGTYPE,
                    ),
                });
            }
            // A path such as `$.a` selects SQLite's function.
            ("jsonb_set", [_, path, ..]) if matches!(path.as_constant(), Some(Value::Text(text)) if text.starts_with('$')) =>
            {
                arguments[1].data_type = Type::Text;
            }
            ("jsonb_insert", [document, path, ..])
                if document.data_type == Type::Jsonb
                    && matches!(path.data_type, Type::Unknown | Type::Array(_))
                    && !matches!(path.as_constant(), Some(Value::Text(text)) if text.starts_with('$')) =>
            {
                return refuse(
                    "jsonb_insert with an array as its path",
                    "Use jsonb_set or ||.",
                );
            }
            ("json_object" | "jsonb_object", [keys] | [keys, _])
                if matches!(keys.data_type, Type::Array(_))
                    || matches!(keys.as_constant(), Some(Value::Text(text)) if text.starts_with('{')) =>
            {
                return refuse(
                    &format!("{name} on arrays"),
                    "Pass each key, followed by its value.",
                );
            }
            ("json_build_object", _)
                if (arguments.iter().step_by(2)).any(|key| {
                    matches!(key.data_type, Type::Json | Type::Jsonb | Type::SqliteJson)
                }) =>
            {
                return fail(
                    SqlState::INVALID_PARAMETER_VALUE,
                    "an object's key cannot be JSON",
                );
            }
            // Only a literal makes this call a cast from text.
            ("date", [argument])
                if argument.data_type == Type::Unknown && argument.as_constant().is_none() =>
            {
                arguments = self.coerce_each(arguments, Type::TIMESTAMPTZ)?;
            }
            _ if let Some(domain) = self.find_populated_domain(name, &arguments)? => {
                arguments[0].domain_oid = None;
                let record = self.call_function(name, arguments)?;
                return self.check_domain(record, &domain);
            }
            ("coalesce" | "ifnull" | "nullif", _) => arguments = self.adapt_flags(arguments)?,
            _ => {}
        }
        // SQLite applies edits from left to right, so nesting them changes no result.
        if let Some(step) = count_arguments_per_edit(name).map(|count| count * MAX_PATHS_PER_CALL) {
            while arguments.len() > 1 + step {
                let document = self.call_function(name, arguments.drain(..=step).collect())?;
                arguments.insert(0, document);
            }
        }
        let mut routine = self.select_routine(&mut arguments, |types| {
            builtins::resolve_function(name, types)
        })?;
        // SQLite's conditional functions accept text among values of another type.
        let is_only_text = |(argument, target): (&Expression, &Type)| {
            matches!(argument.as_constant(), Some(Value::Text(text))
        if argument.data_type == Type::Unknown
            && builtins::convert_literal(text, *target, CastContext::Implicit).is_err())
        };
        if matches!(name, "ifnull" | "iif" | "if" | "min" | "max")
            && arguments
                .iter()
                .zip(&routine.argument_types)
                .any(is_only_text)
        {
            routine = builtins::resolve_function(name, &vec![Type::Any; arguments.len()])?;
        }
        if matches!(
            name,
            "pg_notify" | "pg_cancel_backend" | "pg_terminate_backend"
        ) {
            (routine.is_stored, self.nested.has_volatile_call) = (true, true);
        }
        let mut call = self.create_call(routine, arguments)?;
        // `PRAGMA case_sensitive_like` applies to a statement, and never to the schema.
        if name == "like" && call.operands.len() == 3 && self.stored_in.is_none() {
            call.kind = ExpressionKind::Syntax(&["tenure_session_like(", ", ", ", ", ")"]);
        }
        self.apply_ascii_rules(name, call)
    }

    /// Resolves the functions whose arguments are separated by keywords.
    pub(super) fn resolve_keyword_call(&mut self, source: &Expr) -> Result<Expression> {
        let (name, arguments) = match source {
            Expr::Extract { field, expr, .. } => {
                let field = field
                    .to_string()
                    .trim_matches(['\'', '"'])
                    .to_ascii_lowercase();
                (
                    "extract",
                    vec![Expression::from_text(field), self.resolve_expression(expr)?],
                )
            }
            Expr::IsNormalized {
                expr,
                form,
                negated,
            } => {
                let mut arguments = self.resolve_each([&**expr])?;
                arguments.extend(form.map(|it| Expression::from_text(it.to_string())));
                return Ok(self
                    .call_function("is_normalized", arguments)?
                    .negate_if(*negated));
            }
            Expr::Position { expr, r#in } => ("position", self.resolve_each([&**r#in, expr])?),
            Expr::Overlay {
                expr,
                overlay_what,
                overlay_from,
                overlay_for,
            } => (
                "overlay",
                self.resolve_each(
                    [expr, overlay_what, overlay_from]
                        .into_iter()
                        .chain(overlay_for)
                        .map(|it| &**it),
                )?,
            ),
            Expr::SimilarTo {
                negated,
                expr,
                pattern,
                escape_char,
            } => {
                let text = self.resolve_expression(expr)?;
                let arguments =
                    self.resolve_each([&**pattern].into_iter().chain(escape_char.as_deref()))?;
                let pattern = self.call_function("similar_to_escape", arguments)?;
                let symbol = if *negated { "!~" } else { "~" };
                let test = self.call_operator(symbol, vec![text, pattern])?;
                return self.apply_ascii_rules(symbol, test);
            }
            Expr::AtTimeZone {
                timestamp,
                time_zone,
            } => ("timezone", self.resolve_each([&**time_zone, timestamp])?),
            Expr::Substring {
                expr,
                substring_from,
                substring_for,
                shorthand,
                ..
            } => {
                let sources = [expr]
                    .into_iter()
                    .chain(substring_from)
                    .chain(substring_for);
                let mut arguments = self.resolve_each(sources.map(|source| &**source))?;
                if substring_from.is_none() && substring_for.is_some() {
                    arguments.insert(1, Expression::from_constant(Value::Integer(1), Type::Int4));
                }
                (if *shorthand { "substr" } else { "substring" }, arguments)
            }
            Expr::Trim {
                trim_where,
                trim_what,
                expr,
                trim_characters,
            } => {
                let characters = trim_what
                    .as_deref()
                    .into_iter()
                    .chain(trim_characters.iter().flatten());
                let arguments = self.resolve_each([&**expr].into_iter().chain(characters))?;
                (get_trim_function(trim_where.as_ref()), arguments)
            }
            _ => return refuse_expression(source),
        };
        self.call_function(name, arguments)
    }

    /// Resolves the `RAISE` of SQLite's triggers.
    fn resolve_raise(&mut self, arguments: &[&Expr]) -> Result<Expression> {
        let [Expr::Identifier(action), message @ ..] = arguments else {
            return Err(create_syntax_error(Some("RAISE")));
        };
        let syntax: &[&str] = match (&*action.value.to_ascii_lowercase(), message) {
            ("ignore", []) => &["RAISE(IGNORE)"],
            ("abort", [_]) => &["RAISE(ABORT, ", ")"],
            ("fail", [_]) => &["RAISE(FAIL, ", ")"],
            ("rollback", [_]) => &["RAISE(ROLLBACK, ", ")"],
            _ => return Err(create_syntax_error(Some(&action.value))),
        };
        let message = self.resolve_each(message.iter().copied())?;
        Ok(Expression::new(
            ExpressionKind::Syntax(syntax),
            message,
            Type::Any,
        ))
    }
}

/// Returns the table of a call whose only argument is `table.*`.
pub(super) fn find_whole_row_argument(call: &ast::Function) -> Option<&ast::ObjectName> {
    match &call.args {
        FunctionArguments::List(list)
            if let [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table))] =
                &list.args[..] =>
        {
            Some(table)
        }
        _ => None,
    }
}

/// Returns the arguments of `call`. A lone `*` is none.
pub(crate) fn list_plain_arguments(call: &ast::Function) -> Result<Vec<&Expr>> {
    if !call.within_group.is_empty()
        || call.null_treatment.is_some()
        || call.parameters != FunctionArguments::None
    {
        return refuse("WITHIN GROUP or a null treatment", "Use a window function.");
    }
    match &call.args {
        FunctionArguments::None => Ok(Vec::new()),
        FunctionArguments::Subquery(_) => Err(create_syntax_error(Some("SELECT"))),
        FunctionArguments::List(list) => match &list.args[..] {
            [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)] => Ok(Vec::new()),
            arguments => list_argument_values(arguments),
        },
    }
}

pub(super) fn list_argument_values(arguments: &[FunctionArg]) -> Result<Vec<&Expr>> {
    if arguments.len() > MAX_ARGUMENT_COUNT {
        let message = format!("the number of arguments exceeds {MAX_ARGUMENT_COUNT}");
        return fail(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
    }
    let values = arguments.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Ok(value),
        _ => refuse(
            "a whole row or a named argument in a call",
            "Pass single values, in order.",
        ),
    });
    values.collect()
}

pub(super) fn get_trim_function(side: Option<&TrimWhereField>) -> &'static str {
    match side {
        Some(TrimWhereField::Leading) => "ltrim",
        Some(TrimWhereField::Trailing) => "rtrim",
        Some(TrimWhereField::Both) | None => "btrim",
    }
}

/// Returns `None` unless `name` is one of SQLite's functions that edit a JSON document.
fn count_arguments_per_edit(name: &str) -> Option<usize> {
    match name.strip_prefix("json_").or(name.strip_prefix("jsonb_"))? {
        "remove" => Some(1),
        "set" | "insert" | "replace" | "array_insert" => Some(2),
        _ => None,
    }
}

//! The dispatch on an expression's syntax, and literals, parameters, `CASE` and subqueries.

use std::slice;

use sqlparser::ast::{self, Expr};
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::parse_number_literal;
use tenure_sql_core::errors::{abbreviate_text, create_syntax_error};
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::calls::list_plain_arguments;
use super::comparisons::{is_whole_row_constructor, list_row_fields};
use super::names::{fold_builtin_name, fold_path, get_expression_name};
use super::operators::get_symbol;
use super::records::{create_native_call, find_constructor_fields};
use super::scope::Output;
use super::{Resolver, Result, fail, refuse};
use crate::parse::strip_parentheses;
use crate::tree::{Expression, ExpressionKind, Query};

pub(super) const ARRAY_HINT: &str = "Use a JSON array, with json_each and json_group_array.";

impl Resolver<'_> {
    pub(super) fn resolve_expression(&mut self, source: &Expr) -> Result<Expression> {
        let source = strip_parentheses(source);
        let value = self.descend(|resolver| resolver.dispatch_expression(source))?;
        self.log_expression(source, &value);
        Ok(value)
    }

    pub(super) fn resolve_each<'e>(
        &mut self,
        sources: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Vec<Expression>> {
        sources
            .into_iter()
            .map(|source| self.resolve_expression(source))
            .collect()
    }

    pub(super) fn resolve_condition(
        &mut self,
        source: &Expr,
        construct: &str,
    ) -> Result<Expression> {
        let mut expression = self.resolve_expression(source)?;
        // The integers of SQLite's `instr` and of its PRAGMA tables are meant to be tested.
        let is_sqlite_value = match (strip_parentheses(source), expression.as_column()) {
            (Expr::Function(call), _) => fold_builtin_name(&call.name) == "instr",
            (_, column) => column
                .is_some_and(|it| self.sources[it.source].relation.name.starts_with("pragma_")),
        };
        if is_sqlite_value && expression.data_type.is_integer() {
            expression.data_type = Type::Any;
        }
        self.convert_to_condition(expression, construct)
    }

    /// Resolves an element of a select list that has no alias.
    pub(super) fn resolve_output(&mut self, source: &Expr) -> Result<Output> {
        match strip_parentheses(source) {
            Expr::Identifier(name) if !is_keyword_function(name) => {
                self.resolve_column(slice::from_ref(name))
            }
            Expr::CompoundIdentifier(path) => self.resolve_column(path),
            _ => {
                let value = self.resolve_expression(source)?;
                Ok(self.create_output(&get_expression_name(source, &value), value))
            }
        }
    }

    fn dispatch_expression(&mut self, source: &Expr) -> Result<Expression> {
        match source {
            Expr::Identifier(name) if is_keyword_function(name) => {
                self.call_function(&name.value.to_ascii_lowercase(), Vec::new())
            }
            Expr::Array(_) | Expr::Cast { .. }
                if let Some(array) = self.resolve_array(source, None)? =>
            {
                Ok(array)
            }
            Expr::Tuple(fields) => self
                .resolve_fields(fields)
                .and_then(|fields| self.create_anonymous_record(fields)),
            Expr::Identifier(name) if is_keyword(name, "default") => fail(
                SqlState::SYNTAX_ERROR,
                "DEFAULT is not allowed in this context",
            ),
            Expr::Identifier(name) => self
                .resolve_column(slice::from_ref(name))
                .map(|it| it.value),
            Expr::CompoundIdentifier(path) => self.resolve_column(path).map(|it| it.value),
            Expr::QualifiedWildcard(table, _) => self.resolve_whole_row(&fold_path(table)),
            Expr::Value(literal) => self.resolve_literal(&literal.value),
            Expr::TypedString(typed)
                if !matches!(typed.value.value, ast::Value::SingleQuotedString(_)) =>
            {
                Err(create_syntax_error(Some(&typed.value.to_string())))
            }
            // Unlike in a cast, this type has no length here.
            Expr::TypedString(typed)
                if matches!(
                    typed.data_type,
                    ast::DataType::Char(None) | ast::DataType::Character(None)
                ) =>
            {
                let literal = self.resolve_literal(&typed.value.value)?;
                self.coerce_expression(literal, Type::Char(None))
            }
            Expr::TypedString(typed) if typed.data_type == ast::DataType::Bit(None) => {
                let literal = self.resolve_literal(&typed.value.value)?;
                self.coerce_expression(literal, self.schema.check_type_version(Type::BIT)?)
            }
            Expr::TypedString(typed) => {
                self.resolve_cast(&Expr::Value(typed.value.clone()), &typed.data_type)
            }
            Expr::Cast {
                expr,
                data_type,
                format: None,
                ..
            } => self.resolve_cast(expr, data_type),
            Expr::Interval(literal) => self.resolve_interval(literal, false),
            Expr::CompoundFieldAccess { root, access_chain } => {
                self.resolve_subscripts(source, root, access_chain)
            }
            Expr::Collate { expr, collation } => self.resolve_collation(expr, collation),
            Expr::UnaryOp { op, expr } => self.resolve_unary_operator(*op, expr),
            Expr::BinaryOp { left, op, right } => self.resolve_binary_operator(left, op, right),
            Expr::IsNull(operand) => self.resolve_null_test(operand, &["(", " IS NULL)"]),
            Expr::IsNotNull(operand) => self.resolve_null_test(operand, &["(", " IS NOT NULL)"]),
            Expr::IsTrue(operand) => self.resolve_truth_test(operand, &["(", " IS 1)"]),
            Expr::IsNotTrue(operand) => self.resolve_truth_test(operand, &["(", " IS NOT 1)"]),
            Expr::IsFalse(operand) => self.resolve_truth_test(operand, &["(", " IS 0)"]),
            Expr::IsNotFalse(operand) => self.resolve_truth_test(operand, &["(", " IS NOT 0)"]),
            Expr::IsDistinctFrom(left, right) => {
                self.resolve_comparison(left, "IS DISTINCT FROM", right)
            }
            Expr::IsNotDistinctFrom(left, right) => {
                self.resolve_comparison(left, "IS NOT DISTINCT FROM", right)
            }
            Expr::Between {
                expr,
                negated,
                low,
                high,
            } => self
                .resolve_between(expr, low, high)
                .map(|test| test.negate_if(*negated)),
            Expr::In {
                expr,
                target,
                negated,
                ..
            } => self
                .resolve_in(expr, target)
                .map(|test| test.negate_if(*negated)),
            Expr::AnyOp {
                left,
                compare_op: ast::BinaryOperator::Eq,
                right,
                ..
            } => self.resolve_any(left, right),
            Expr::AllOp {
                left,
                compare_op: ast::BinaryOperator::NotEq,
                right,
            } => self
                .resolve_any(left, right)
                .map(|test| test.negate_if(true)),
            Expr::AnyOp {
                left,
                compare_op,
                right,
                ..
            } => self.resolve_quantifier(left, &get_symbol(compare_op), false, right),
            Expr::AllOp {
                left,
                compare_op,
                right,
            } => self.resolve_quantifier(left, &get_symbol(compare_op), true, right),
            Expr::Like {
                negated,
                any,
                expr,
                pattern,
                escape_char: None,
            }
            | Expr::ILike {
                negated,
                any,
                expr,
                pattern,
                escape_char: None,
            } if let Some(patterns) = any
                .then_some(&**pattern)
                .or_else(|| find_all_operand(pattern)) =>
            {
                let symbol = if matches!(source, Expr::Like { .. }) {
                    "!~~"
                } else {
                    "!~~*"
                };
                self.resolve_quantifier(expr, &symbol[usize::from(!negated)..], !any, patterns)
            }
            Expr::Like {
                negated,
                any: false,
                expr,
                pattern,
                escape_char,
            } => self.resolve_infix("~~", *negated, [expr, pattern], escape_char.as_deref()),
            Expr::ILike {
                negated,
                any: false,
                expr,
                pattern,
                escape_char,
            } => self.resolve_infix("~~*", *negated, [expr, pattern], escape_char.as_deref()),
            Expr::RLike {
                negated,
                expr,
                pattern,
                ..
            } => self.resolve_infix("REGEXP", *negated, [expr, pattern], None),
            Expr::Case {
                operand,
                conditions,
                else_result,
                ..
            } => {
                // A set-returning function cannot be evaluated conditionally.
                let set_calls = self.get_scope().set_calls.take();
                let result =
                    self.resolve_case(operand.as_deref(), conditions, else_result.as_deref());
                self.get_scope().set_calls = set_calls;
                result
            }
            Expr::Exists { subquery, negated } => self.resolve_exists(subquery, *negated),
            Expr::Subquery(query) => self.resolve_subquery(query, Self::create_scalar_subquery, ""),
            Expr::Function(function) => self.resolve_function(function),
            _ => self.resolve_keyword_call(source),
        }
    }

    fn resolve_literal(&mut self, literal: &ast::Value) -> Result<Expression> {
        let (value, data_type) = match literal {
            ast::Value::Number(text, _) => return resolve_number(text),
            ast::Value::Placeholder(text) => return self.resolve_parameter(text),
            ast::Value::SingleQuotedString(text) => (text.clone().into(), Type::Unknown),
            ast::Value::NationalStringLiteral(text) => (text.clone().into(), Type::Char(None)),
            ast::Value::HexStringLiteral(digits) if let Ok(bytes) = hex::decode(digits) => {
                (Value::Blob(bytes.into()), Type::Bytea)
            }
            ast::Value::SingleQuotedByteStringLiteral(digits) => {
                let text = Expression::from_constant(format!("b{digits}").into(), Type::Unknown);
                return self.coerce_expression(text, self.schema.check_type_version(Type::BIT)?);
            }
            ast::Value::Boolean(flag) => ((*flag).into(), Type::Bool),
            ast::Value::Null => (Value::Null, Type::Unknown),
            other => return Err(create_syntax_error(Some(&other.to_string()))),
        };
        Ok(Expression::from_constant(value, data_type))
    }

    fn resolve_parameter(&mut self, text: &str) -> Result<Expression> {
        if self.nested.variables.is_some() {
            return self.resolve_numbered_variable(text);
        }
        let number = text[1..].parse::<usize>().ok();
        let Some(number) = number.filter(|_| self.stored_in.is_none()) else {
            let message = format!("there is no parameter {}", abbreviate_text(text));
            return fail(SqlState::UNDEFINED_PARAMETER, message);
        };
        if self.parameter_types.len() < number {
            self.parameter_types.resize(number, Type::Unknown);
        }
        let data_type = self.parameter_types[number - 1];
        Ok(Expression::new(
            ExpressionKind::Parameter(number - 1),
            Vec::new(),
            data_type,
        ))
    }

    /// A row passes if each of its fields does.
    fn resolve_null_test(
        &mut self,
        operand: &Expr,
        syntax: &'static [&'static str],
    ) -> Result<Expression> {
        let mut fields = match is_whole_row_constructor(operand) {
            true => self.resolve_each([operand])?,
            false => self.resolve_row(operand)?,
        };
        // A row constructor's fields are already listed, and a nested record counts as one value.
        if matches!(list_row_fields(operand)?[..], [field] if std::ptr::eq(strip_parentheses(field), strip_parentheses(operand)))
            && let Type::Record(_) = fields[0].data_type
        {
            let record = fields.remove(0);
            let Some(constructor_fields) = find_constructor_fields(&record) else {
                let expects_null =
                    Expression::from_constant((syntax[1] == " IS NULL)").into(), Type::Bool);
                return Ok(create_native_call(
                    "pg_test_fields",
                    vec![record, expects_null],
                    Type::Bool,
                ));
            };
            fields = constructor_fields.to_vec();
        }
        if fields.is_empty() {
            return Ok(Expression::from_constant(true.into(), Type::Bool));
        }
        let tests = fields
            .into_iter()
            .map(|field| Expression::from_syntax(syntax, [field], Type::Bool));
        Ok(Expression::from_terms(ExpressionKind::And, tests.collect()))
    }

    pub(super) fn resolve_truth_test(
        &mut self,
        operand: &Expr,
        syntax: &'static [&'static str],
    ) -> Result<Expression> {
        let operand = self.resolve_condition(operand, "IS")?;
        Ok(Expression::from_syntax(syntax, [operand], Type::Bool))
    }

    fn resolve_case(
        &mut self,
        subject: Option<&Expr>,
        branches: &[ast::CaseWhen],
        default: Option<&Expr>,
    ) -> Result<Expression> {
        let (subject_source, mut caseless_count) = (subject, 0);
        let subject = subject
            .map(|subject| self.resolve_expression(subject))
            .transpose()?;
        let subject = subject
            .map(|subject| self.apply_default_type(subject))
            .transpose()?;
        // PostgreSQL considers the type of ELSE first.
        let mut results = vec![Expression::from_constant(Value::Null, Type::Unknown)];
        let mut conditions = Vec::new();
        for branch in branches {
            conditions.push(match &subject {
                Some(subject) => {
                    let subject = self.copy_expression(subject)?;
                    let candidate = self.resolve_expression(&branch.condition)?;
                    let [subject, candidate] = self.make_comparable(subject, candidate)?;
                    caseless_count += usize::from(subject.data_type == Type::CITEXT);
                    self.compare_values(subject, "=", candidate)?
                }
                None => self.resolve_condition(&branch.condition, "CASE/WHEN")?,
            });
            results.push(self.resolve_expression(&branch.result)?);
        }
        if let Some(default) = default {
            results[0] = self.resolve_expression(default)?;
        }
        if caseless_count > 0 {
            let operands =
                (subject_source.into_iter()).chain(branches.iter().map(|it| &it.condition));
            let operands = operands.filter(|_| caseless_count == branches.len());
            self.log_caseless_equality(super::EqualitySyntax::Case, operands);
        }
        self.record_foldable_branches(&conditions, &results);
        let (mut results, data_type) = self.unify_types("CASE", results)?;
        let domain_oid = results[0].domain_oid;
        let mut operands = Vec::new();
        if let Some(subject) = subject {
            operands.extend(extract_subject(&mut conditions));
            if operands.is_empty() && subject.is_volatile() {
                return refuse(
                    "CASE on a volatile value with candidates of several types",
                    "Cast them to one type.",
                );
            }
        }
        let has_subject = !operands.is_empty();
        let pairs = conditions.into_iter().zip(results.drain(1..));
        operands.extend(pairs.flat_map(<[Expression; 2]>::from));
        operands.append(&mut results);
        Ok(
            Expression::new(ExpressionKind::Case { has_subject }, operands, data_type)
                .with_domain(domain_oid),
        )
    }

    /// Records the types of `branches` if one of `conditions` may be constant, which needs a constant
    /// part that is a boolean or can be NULL.
    pub(super) fn record_foldable_branches(
        &mut self,
        conditions: &[Expression],
        branches: &[Expression],
    ) {
        if self.foldable_branch_types.is_none() {
            return;
        }
        let decides_result = |part: &Expression| match part.as_constant() {
            Some(value) => *value == Value::Null || part.data_type == Type::Bool,
            None if part.as_column().is_some() => self.is_constant(part),
            None => {
                !part.operands.is_empty()
                    && part.operands.iter().all(|it| it.as_constant().is_some())
            }
        };
        if conditions.first().is_some_and(|it| self.is_constant(it))
            || conditions.iter().any(|it| it.contains(decides_result))
        {
            let types = self.foldable_branch_types.get_or_insert_default();
            types.extend(branches.iter().map(|branch| branch.data_type));
        }
    }

    fn resolve_exists(&mut self, query: &ast::Query, is_negated: bool) -> Result<Expression> {
        let test = self.run_for_inner_query(query, |it| {
            it.resolve_subquery(query, |_, query| Ok(create_existence_test(query)), "EXISTS")
        })?;
        Ok(test.negate_if(is_negated))
    }

    fn create_scalar_subquery(&mut self, query: Query) -> Result<Expression> {
        if query.columns.len() != 1 {
            return fail(
                SqlState::SYNTAX_ERROR,
                "subquery must return only one column",
            );
        }
        self.require_single_row(query)
    }

    /// Returns a subquery that fails with `21000` on a second row, which SQLite would ignore.
    pub(super) fn require_single_row(&mut self, mut query: Query) -> Result<Expression> {
        let domain_oid = query.columns.first().and_then(|it| it.domain_oid);
        if !self.has_at_most_one_row(&query) {
            query = self.wrap_query(query)?;
            query = self.map_outputs(query, |_, _, output| {
                let data_type = output.data_type;
                Ok(Expression::from_syntax(
                    &["pg_single(", ")"],
                    [output],
                    data_type,
                ))
            })?;
        }
        Ok(Expression::from_query(query).with_domain(domain_oid))
    }
}

/// If all `comparisons` have the same left operand, returns it and leaves their right operands.
fn extract_subject(comparisons: &mut [Expression]) -> Option<Expression> {
    let subject = &comparisons.first()?.operands[0];
    let is_same = |other: &Expression| {
        other == subject && other.data_type.get_collation() == subject.data_type.get_collation()
    };
    let subject =
        (comparisons.iter().all(|it| is_same(&it.operands[0]))).then(|| subject.clone())?;
    for comparison in comparisons {
        *comparison = comparison.operands.remove(1);
    }
    Some(subject)
}

pub(super) fn create_existence_test(query: Query) -> Expression {
    Expression::from_syntax(
        &["(EXISTS ", ")"],
        [Expression::from_query(query)],
        Type::Bool,
    )
}

/// `text` may have a minus sign, and SQLite's hexadecimal prefix or digit separators.
pub(super) fn resolve_number(text: &str) -> Result<Expression> {
    let create_error = || create_syntax_error(Some(text));
    let mut digits = text.replace('_', "");
    let magnitude = digits.trim_start_matches('-');
    if let Some(hexadecimal) = magnitude
        .strip_prefix("0x")
        .or(magnitude.strip_prefix("0X"))
    {
        let bits = u64::from_str_radix(hexadecimal, 16).map_err(|_| create_error())?;
        let sign = if text.starts_with('-') { -1 } else { 1 };
        digits = (sign * i128::from(bits.cast_signed())).to_string();
    }
    match parse_number_literal(&digits) {
        Ok((data_type, value)) => Ok(Expression::from_constant(value, data_type)),
        Err(error) if error.state == SqlState::INVALID_TEXT_REPRESENTATION => Err(create_error()),
        Err(error) => Err(error),
    }
}

/// `sqlparser` reads the `ALL (array)` after `LIKE` as a call.
fn find_all_operand(pattern: &Expr) -> Option<&Expr> {
    match pattern {
        Expr::Function(call) if fold_builtin_name(&call.name) == "all" => {
            list_plain_arguments(call)
                .ok()
                .filter(|it| it.len() == 1)?
                .pop()
        }
        _ => None,
    }
}

/// Returns whether `name` calls a function without parentheses, although `sqlparser` takes it for a column.
fn is_keyword_function(name: &ast::Ident) -> bool {
    is_keyword(name, "current_schema") || is_keyword(name, "current_role")
}

/// Returns the string literal that `source` is, under any number of casts.
pub(super) fn find_cast_string(source: &Expr) -> Option<&str> {
    match strip_parentheses(source) {
        Expr::Cast { expr, .. } => find_cast_string(expr),
        Expr::Value(literal) if let ast::Value::SingleQuotedString(text) = &literal.value => {
            Some(text)
        }
        _ => None,
    }
}

pub(super) fn is_keyword(identifier: &ast::Ident, keyword: &str) -> bool {
    identifier.quote_style.is_none() && identifier.value.eq_ignore_ascii_case(keyword)
}

/// Returns the error for syntax that no other part of the resolver handles.
pub(super) fn refuse_expression<T>(source: &Expr) -> Result<T> {
    match source {
        Expr::GroupingSets(_) | Expr::Cube(_) | Expr::Rollup(_) => refuse(
            "a grouping set",
            "Combine one query for each set with UNION ALL.",
        ),
        Expr::CompoundFieldAccess { .. } | Expr::QualifiedWildcard(..) | Expr::Wildcard(_) => {
            refuse("a composite value", "List the columns.")
        }
        _ => refuse(
            "this kind of expression",
            "docs/sql.md lists the supported syntax.",
        ),
    }
}

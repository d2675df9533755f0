//! `IN` and `= ANY`, over lists, subqueries and arrays.

use sqlparser::ast::{BinaryOperator, Expr, InTarget};
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::{CastContext, find_common_type, render_array_elements};
use tenure_sql_core::codec::array::visit_elements;
use tenure_sql_core::environment::NoEnvironment;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::coercion::list_types;
use super::comparisons::{
    check_field_counts, find_comparable_types, is_null_literal, is_row_constructor,
    is_whole_row_constructor,
};
use super::expressions::ARRAY_HINT;
use super::grouping::{is_call_at, wrap_in_select};
use super::{NODE_WORK, Resolver, Result, fail, refuse};
use crate::parse::strip_parentheses;
use crate::tree::{Expression, ExpressionKind, Query};

/// A longer list of rows becomes a subquery, because a chain of `OR` counts as depth.
const MAX_EXPANDED_ROW_COUNT: usize = 100;
const MAX_EXPANDED_VALUE_COUNT: usize = 900;
pub(crate) const MEMBERSHIP_TEST: &[&str] = &["(", " IN ", ")"];

/// The elements of `array` will be read in a subquery, which SQLite runs only once unless it reads a column.
pub(super) fn check_array_evaluation(subject: &Expression, array: &Expression) -> Result<()> {
    let has_column =
        |it: &Expression| it.contains(|part| matches!(part.kind, ExpressionKind::Column(_)));
    match has_column(subject) && !has_column(array) && array.is_volatile() {
        true => refuse(
            "a volatile array in this ANY or ALL",
            "Compute the array in a common table.",
        ),
        false => Ok(()),
    }
}

impl Resolver<'_> {
    pub(super) fn resolve_in(&mut self, subject: &Expr, target: &InTarget) -> Result<Expression> {
        // Beside single values, the constructor is a composite value too.
        let is_composite = is_whole_row_constructor(subject)
            && matches!(target, InTarget::List(list) if !list.iter().any(is_row_constructor));
        let (subject_source, mut subject) = match is_composite {
            true => (subject, self.resolve_each([subject])?),
            false => (subject, self.resolve_row(subject)?),
        };
        let query = match target {
            InTarget::List(list) if list.is_empty() => {
                return Ok(Expression::from_constant(false.into(), Type::Bool));
            }
            InTarget::List(list)
                if subject.len() == 1
                    && !(is_row_constructor(subject_source)
                        && list.iter().any(is_row_constructor)) =>
            {
                let candidates = self.resolve_each(list)?;
                return match is_json_scalar(subject_source, &subject) {
                    true => self.search_json_scalar(subject.remove(0), candidates),
                    false => self.search_values(subject.remove(0), candidates),
                };
            }
            InTarget::List(list) => return self.search_rows(subject, list),
            InTarget::Subquery(query) => self.resolve_query(query)?,
            InTarget::Table { name, args } => {
                self.resolve_whole_table(name, args.as_deref(), &[])?
            }
            InTarget::Unnest(_) => return refuse("IN UNNEST", ARRAY_HINT),
        };
        self.search_query(subject, query)
    }

    /// As in PostgreSQL, the candidates without a column share one type, and the others are compared
    /// one by one.
    fn search_values(
        &mut self,
        subject: Expression,
        candidates: Vec<Expression>,
    ) -> Result<Expression> {
        let (mut fixed, mut others) = (Vec::new(), Vec::new());
        for candidate in candidates {
            let candidate = self.adapt_flag(candidate, subject.data_type)?;
            match self.reads_current_level(&candidate) {
                true => others.push(candidate),
                false => fixed.push(candidate),
            }
        }
        let mut types = list_types(&fixed);
        types.insert(0, subject.data_type);
        types.dedup();
        let (subject, mut terms) = ([subject], Vec::new());
        match find_common_type("IN", &types) {
            Ok(common_type) if fixed.len() > 1 => {
                let common_type = common_type.without_modifier();
                let fixed = self.coerce_each(fixed, common_type)?;
                let subject = self.copy_expression(&subject[0])?;
                terms.push(self.search_list(subject, fixed, common_type)?);
            }
            _ => others.append(&mut fixed),
        }
        // A chain of `OR` counts as depth, so many candidates of one type form a list.
        while others.len() > MAX_EXPANDED_VALUE_COUNT
            && let Some(data_type) = others
                .iter()
                .map(|it| it.data_type.without_modifier())
                .find(|it| *it != Type::Unknown)
        {
            let list = others
                .extract_if(.., |it| it.data_type.without_modifier() == data_type)
                .collect();
            let subject = self.copy_row(&subject)?.remove(0);
            terms.push(self.search_list(subject, list, data_type)?);
        }
        for candidate in others {
            let subject = self.copy_row(&subject)?;
            terms.push(self.compare_rows(subject, "=", vec![candidate])?);
        }
        Ok(Expression::from_terms(ExpressionKind::Or, terms))
    }

    /// SQLite's `->>` yields a number for a JSON number or boolean, where PostgreSQL's yields text. A
    /// string or parameter matches both, in a list, which unlike a cast can still use an index.
    pub(super) fn search_json_scalar(
        &mut self,
        mut subject: Expression,
        candidates: Vec<Expression>,
    ) -> Result<Expression> {
        let document = subject.operands.remove(0);
        self.share_operand(document, |resolver, document| {
            subject.operands.insert(0, document);
            resolver.search_json_forms(subject, candidates)
        })
    }

    fn search_json_forms(
        &mut self,
        subject: Expression,
        candidates: Vec<Expression>,
    ) -> Result<Expression> {
        let (mut values, mut alternatives, mut numbers) = (Vec::new(), Vec::new(), Vec::new());
        for candidate in candidates {
            let has_two_forms = candidate.data_type == Type::Unknown
                || matches!(candidate.kind, ExpressionKind::Parameter(_));
            let candidate = self.coerce_expression(candidate, Type::Any)?;
            if has_two_forms {
                let convert =
                    |syntax| Expression::from_syntax(syntax, [candidate.clone()], Type::Any);
                alternatives.push(convert(&["tenure_json_alternative(", ")"]));
                numbers.push(convert(&[
                    "tenure_json_alternative(nullif(nullif(",
                    ", 'true'), 'false'))",
                ]));
            }
            values.push(candidate);
        }
        let (Ok(operands), false) = (
            <[_; 2]>::try_from(self.copy_row(&subject.operands)?),
            alternatives.is_empty(),
        ) else {
            return self.search_list(subject, [alternatives, values].concat(), Type::Any);
        };
        let json = Expression::from_syntax(&["(", " -> ", ")"], operands, Type::Any);
        let mut search = |subject: &Expression, forms: &[Expression]| {
            let (subject, list) = (
                self.copy_expression(subject)?,
                [forms, &self.copy_row(&values)?].concat(),
            );
            self.search_list(subject, list, Type::Any)
        };
        // `->>` yields 1 for both `true` and `1`, so a match through an alternative must have the right JSON type.
        let operands = [
            json.clone(),
            search(&json, &[])?,
            search(&subject, &[])?,
            search(&subject, &numbers)?,
            search(&subject, &[])?,
        ];
        let syntax = &[
            "CASE WHEN ",
            " IN ('true', 'false') THEN ",
            " OR ",
            " ELSE ",
            " IS 1 OR ",
            " END",
        ];
        let terms = vec![
            search(&subject, &alternatives)?,
            Expression::from_syntax(syntax, operands, Type::Bool),
        ];
        Ok(Expression::from_terms(ExpressionKind::And, terms))
    }

    /// All `candidates` have `candidate_type`.
    fn search_list(
        &mut self,
        subject: Expression,
        candidates: Vec<Expression>,
        candidate_type: Type,
    ) -> Result<Expression> {
        let [subject_type, candidate_type] =
            find_comparable_types(subject.data_type, candidate_type)?;
        let mut operands = vec![self.coerce_expression(subject, subject_type)?];
        operands.append(&mut self.coerce_each(candidates, candidate_type)?);
        Ok(Expression::new(
            ExpressionKind::InList,
            operands,
            Type::Bool,
        ))
    }

    fn search_rows(&mut self, subject: Vec<Expression>, list: &[Expr]) -> Result<Expression> {
        let (mut rows, mut terms) = (Vec::new(), Vec::new());
        for source in list {
            let mut row = self.resolve_row(source)?;
            if is_null_literal(source) {
                row.resize(subject.len(), row[0].clone());
            }
            if list.len() <= MAX_EXPANDED_ROW_COUNT {
                let subject = self.copy_row(&subject)?;
                terms.push(self.compare_rows(subject, "=", row)?);
                continue;
            }
            check_field_counts(subject.len(), row.len())?;
            let fields = row.into_iter().zip(&subject).map(|(field, other)| {
                let [_, target] = find_comparable_types(other.data_type, field.data_type)?;
                self.coerce_expression(field, target)
            });
            rows.push(fields.collect::<Result<_>>()?);
        }
        if rows.is_empty() {
            return Ok(Expression::from_terms(ExpressionKind::Or, terms));
        }
        let values = self.unify_rows(rows)?;
        let query = self.wrap_query(values)?;
        self.search_query(subject, query)
    }

    fn search_query(&mut self, subject: Vec<Expression>, query: Query) -> Result<Expression> {
        let (row, query) = self.make_comparable_with_query(subject, query)?;
        Ok(create_membership_test(row, Expression::from_query(query)))
    }

    /// Resolves `subject = ANY (collection)`.
    pub(super) fn resolve_any(&mut self, subject: &Expr, collection: &Expr) -> Result<Expression> {
        if let Expr::Subquery(query) = strip_parentheses(collection) {
            let (subject, query) = (self.resolve_row(subject)?, self.resolve_query(query)?);
            return self.search_query(subject, query);
        }
        let subject = self.resolve_expression(subject)?;
        if let Some((elements, element_type)) = self.resolve_elements(collection, None)? {
            // PostgreSQL makes untyped elements text, which only a string can be compared with.
            let element_type = match element_type {
                Type::Unknown if subject.data_type.is_string() => Type::Text,
                Type::Array(_) => {
                    let array = self.create_array(elements, element_type)?;
                    return self.search_array(subject, array);
                }
                other => other,
            };
            return self.search_list(subject, elements, element_type);
        }
        let array = self.resolve_expression(collection)?;
        self.search_array(subject, array)
    }

    /// Returns the elements of `ARRAY[...]`, under any number of casts, and their type.
    pub(super) fn resolve_elements(
        &mut self,
        source: &Expr,
        target: Option<Type>,
    ) -> Result<Option<(Vec<Expression>, Type)>> {
        let elements = match strip_parentheses(source) {
            Expr::Array(array) => {
                let resolve_element = |source| match self
                    .descend(|resolver| resolver.resolve_array(source, target))?
                {
                    Some(subarray) => Ok(subarray),
                    None => self.resolve_expression(source),
                };
                array
                    .elem
                    .iter()
                    .map(resolve_element)
                    .collect::<Result<Vec<_>>>()?
            }
            Expr::Cast {
                expr, data_type, ..
            } if let Ok(Type::Array(element)) = self.schema.resolve_type(data_type)
                && self
                    .find_named_type(data_type)?
                    .is_none_or(|it| it.as_domain().is_none()) =>
            {
                match self
                    .descend(|resolver| resolver.resolve_elements(expr, Some(element.get_type())))?
                {
                    Some((elements, _)) if target.is_some() => elements,
                    result => return Ok(result),
                }
            }
            _ => return Ok(None),
        };
        Ok(Some(match target {
            Some(target) => {
                let has_subarrays = elements
                    .iter()
                    .any(|it| matches!(it.data_type, Type::Array(_)));
                let target = target
                    .to_array()
                    .filter(|_| has_subarrays)
                    .unwrap_or(target);
                let cast = |element| {
                    let value = self.cast_expression(element, target, CastContext::Explicit)?;
                    Ok(value.with_domain(None))
                };
                (
                    elements.into_iter().map(cast).collect::<Result<_>>()?,
                    target,
                )
            }
            None if elements.iter().all(|it| it.data_type == Type::Unknown) => {
                (elements, Type::Unknown)
            }
            None => self.unify_types("ARRAY", elements)?,
        }))
    }

    /// Gives the operand of `ANY` or `ALL` an array type, and returns it with the type of its elements.
    pub(super) fn convert_to_candidates(
        &mut self,
        subject_type: Type,
        array: Expression,
    ) -> Result<(Expression, Type)> {
        let element_type = match array.data_type.get_element_type() {
            Some(element_type) => element_type,
            None if array.data_type == Type::Unknown => {
                find_comparable_types(subject_type, Type::Unknown)?[1]
            }
            None => {
                return fail(
                    SqlState::WRONG_OBJECT_TYPE,
                    "ANY and ALL require an array or a subquery",
                );
            }
        };
        let Some(array_type @ Type::Array(element)) = element_type.to_array() else {
            return refuse("an array of arrays", ARRAY_HINT);
        };
        Ok((
            self.coerce_expression(array, array_type)?,
            element.get_type(),
        ))
    }

    fn search_array(&mut self, subject: Expression, array: Expression) -> Result<Expression> {
        let (array, element_type) = self.convert_to_candidates(subject.data_type, array)?;
        let is_per_row = match self.is_table_expression {
            true => array.as_constant().is_none() && !array.is_volatile() && !subject.is_volatile(),
            false => self.stored_in.is_none() && array.is_volatile(),
        };
        if is_per_row
            && !array.has_subquery()
            && let Ok(common_type) = find_common_type("ANY", &[subject.data_type, element_type])
            && common_type != Type::Any
            && let Some(array_type) = common_type.without_modifier().to_array()
        {
            let subject = self.coerce_expression(subject, common_type.without_modifier())?;
            let array = self.coerce_expression(array, array_type)?;
            return self.search_array_per_row(subject, array);
        }
        check_array_evaluation(&subject, &array)?;
        let array_type = array.data_type;
        // A NULL array makes the result NULL, as one NULL element does.
        if let Some(constant) = array.as_constant() {
            let mut elements = Vec::new();
            let mut add_element = |element: &Value<'_>| {
                elements.push(Expression::from_constant(
                    element.clone().into_owned(),
                    element_type,
                ));
                self.charge_work(NODE_WORK)
            };
            match constant {
                Value::Null => add_element(&Value::Null)?,
                _ => visit_elements(constant, element_type, &NoEnvironment, add_element)?,
            }
            return self.search_list(subject, elements, element_type);
        }
        let is_aggregate = is_call_at(&array, self.get_level(), false);
        let array = match is_aggregate && self.reads_current_level(&array) {
            true => wrap_in_select(array),
            false => array,
        };
        let array = Expression::from_syntax(&["ifnull(", ", '[null]')"], [array], array_type);
        let [subject_type, candidate_type] =
            find_comparable_types(subject.data_type, element_type)?;
        let element = Expression::new(
            ExpressionKind::Stored("element".into()),
            Vec::new(),
            element_type,
        );
        let candidate = self.coerce_expression(element, candidate_type)?;
        let mut sql = render_array_elements("$1", element_type);
        if !candidate.operands.is_empty() {
            let candidate =
                self.generate_sql(|generator| generator.render_expression(&candidate))?;
            sql = format!(
                "WITH tenure_elements(element) AS ({sql}) SELECT {candidate} FROM tenure_elements"
            );
        }
        let subject = vec![self.coerce_expression(subject, subject_type)?];
        Ok(create_membership_test(
            Expression::new(ExpressionKind::Row, subject, Type::Any),
            Expression::new(
                ExpressionKind::Stored(sql.into()),
                vec![array],
                candidate_type,
            ),
        ))
    }

    /// Searches without a subquery, which SQLite would evaluate before `subject`, and only once for all rows.
    fn search_array_per_row(
        &mut self,
        subject: Expression,
        array: Expression,
    ) -> Result<Expression> {
        let [value, elements] = match self.is_table_expression {
            true => [
                self.copy_expression(&subject)?,
                self.copy_expression(&array)?,
            ],
            false => [
                Expression::from_syntax(&["tenure_operand(0)"], [], subject.data_type),
                Expression::from_syntax(&["tenure_operand(1)"], [], array.data_type),
            ],
        };
        let singleton = self.create_array(vec![value], subject.data_type)?;
        let [first, second] = [
            self.copy_expression(&elements)?,
            self.copy_expression(&elements)?,
        ];
        let has_value = self.call_operator("@>", vec![elements, singleton])?;
        // An array contains itself unless it has a NULL.
        let has_no_null = self.call_operator("@>", vec![first, second])?;
        if self.is_table_expression {
            let syntax = &[
                "CASE WHEN ",
                " THEN 1 WHEN length(",
                ") = 2 OR ",
                " IS NOT NULL AND ",
                " THEN 0 END",
            ];
            let operands = [has_value, array, subject, has_no_null];
            return Ok(Expression::from_syntax(syntax, operands, Type::Bool));
        }
        let syntax = &[
            "tenure_bind(",
            ", ",
            ", CASE WHEN ",
            " THEN 1 WHEN tenure_operand(1) = '[]' OR tenure_operand(0) IS NOT NULL AND ",
            " THEN 0 END)",
        ];
        Ok(Expression::from_syntax(
            syntax,
            [subject, array, has_value, has_no_null],
            Type::Bool,
        ))
    }
}

/// Returns whether `source`, which resolved to `row`, is SQLite's `->>`.
pub(super) fn is_json_scalar(source: &Expr, row: &[Expression]) -> bool {
    matches!(
        strip_parentheses(source),
        Expr::BinaryOp {
            op: BinaryOperator::LongArrow,
            ..
        }
    ) && row[0].data_type == Type::Any
}

pub(crate) fn create_membership_test(row: Expression, subquery: Expression) -> Expression {
    Expression::from_syntax(MEMBERSHIP_TEST, [row, subquery], Type::Bool)
}

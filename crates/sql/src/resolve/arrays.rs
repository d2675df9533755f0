//! Array constructors and subscripts, and `ANY` and `ALL` with operators other than `=` and `<>`.

use sqlparser::ast::{self, Expr, Subscript};
use tenure_protocol::SqlState;

use super::{Resolver, Result, fail, refuse};
use crate::parse::strip_parentheses;
use crate::routines::{CastContext, resolve_function};
use crate::tree::{Expression, ExpressionKind, Query};
use crate::types::Type;
use crate::value::Value;

/// Below SQLite's limit on the arguments of a call.
const MAX_ELEMENTS_PER_CALL: usize = 100;

impl Resolver<'_> {
    /// Returns `None` unless `source` is `ARRAY[...]`, under any number of casts.
    pub(super) fn resolve_array(&mut self, source: &Expr) -> Result<Option<Expression>> {
        let Some((elements, element_type)) = self.resolve_elements(source, None)? else {
            return Ok(None);
        };
        if elements.is_empty() {
            return match element_type
                .to_array()
                .filter(|_| element_type != Type::Unknown)
            {
                Some(array_type) => Ok(Some(Expression::from_constant("[]".into(), array_type))),
                None => fail(
                    SqlState::INDETERMINATE_DATATYPE,
                    "cannot determine type of empty array",
                ),
            };
        }
        let (mut array, mut elements) = (None, elements.into_iter());
        while elements.len() > 0 {
            let part = self.call_function(
                "array",
                elements.by_ref().take(MAX_ELEMENTS_PER_CALL).collect(),
            )?;
            array = Some(match array {
                Some(array) => self.call_function("array_cat", vec![array, part])?,
                None => part,
            });
            self.charge_work(elements.len())?;
        }
        Ok(array)
    }

    /// Resolves `ARRAY(query)`.
    pub(super) fn resolve_query_array(&mut self, source: &ast::Query) -> Result<Expression> {
        let mut query = self.resolve_query(source)?;
        let array_type = resolve_function("array", &[get_column_type(&query)?])?.result_type;
        // SQLite keeps the order of a subquery that has an offset.
        query
            .offset
            .get_or_insert(Expression::from_constant(Value::Integer(0), Type::Int8));
        self.aggregate_query(query, |_, element| {
            let syntax = &[
                "('[' || ifnull(group_concat(trim(pg_array(",
                "), '[]')), '') || ']')",
            ];
            Ok(Expression::from_syntax(syntax, [element], array_type))
        })
    }

    /// Returns a subquery with what `aggregate` computes from the one column of `query`.
    fn aggregate_query(
        &mut self,
        query: Query,
        aggregate: impl Fn(&mut Self, Expression) -> Result<Expression>,
    ) -> Result<Expression> {
        let query = self.wrap_query(query)?;
        self.map_outputs(query, |resolver, _, value| aggregate(resolver, value))
            .map(Expression::from_query)
    }

    pub(super) fn resolve_array_subscript(
        &mut self,
        array: Expression,
        element_type: Type,
        subscript: &Subscript,
    ) -> Result<Expression> {
        let create_integer = |value| Expression::from_constant(Value::Integer(value), Type::Int8);
        let mut resolve_bound = |source: Option<&Expr>, default: i32| {
            let Some(bound) = source.map(|it| self.resolve_expression(it)).transpose()? else {
                return Ok(create_integer(default.into()));
            };
            match self.cast_expression(bound, Type::Int4, CastContext::Assignment) {
                Err(error) if error.state == SqlState::CANNOT_COERCE => fail(
                    SqlState::DATATYPE_MISMATCH,
                    "array subscript must have type integer",
                ),
                result => result,
            }
        };
        // The last operand gives the result column its name.
        match subscript {
            Subscript::Index { index } => {
                let operands = [
                    resolve_bound(Some(index), 0)?,
                    create_integer(element_type.get_code()),
                    array,
                ];
                Ok(Expression::from_syntax(
                    &["pg_array_subscript(", ", ", ", ", ")"],
                    operands,
                    element_type,
                ))
            }
            Subscript::Slice {
                lower_bound,
                upper_bound,
                stride: None,
            } => {
                let data_type = element_type.to_array().unwrap_or(array.data_type);
                let operands = [
                    resolve_bound(lower_bound.as_ref(), i32::MIN)?,
                    resolve_bound(upper_bound.as_ref(), i32::MAX)?,
                    array,
                ];
                Ok(Expression::from_syntax(
                    &["pg_array_slice(", ", ", ", ", ")"],
                    operands,
                    data_type,
                ))
            }
            Subscript::Slice { .. } => {
                fail(SqlState::SYNTAX_ERROR, "syntax error at or near \":\"")
            }
        }
    }

    /// Resolves `subject symbol ANY (collection)`, or `ALL` if `needs_all`.
    pub(super) fn resolve_quantifier(
        &mut self,
        subject: &Expr,
        symbol: &str,
        needs_all: bool,
        collection: &Expr,
    ) -> Result<Expression> {
        let subject = self.resolve_expression(subject)?;
        let query = match strip_parentheses(collection) {
            Expr::Subquery(query) => self.resolve_query(query)?,
            _ => {
                let array = self.resolve_expression(collection)?;
                let (array, _) = self.convert_to_candidates(subject.data_type, array)?;
                // A NULL array makes the result NULL, as one NULL element does.
                let array_type = array.data_type;
                self.select_from_function(
                    "unnest",
                    Expression::from_syntax(&["ifnull(", ", '[null]')"], [array], array_type),
                )?
            }
        };
        get_column_type(&query)?;
        let level = self.get_level();
        let has_own_aggregate = |it: &Expression| {
            it.contains(
                |part| matches!(&part.kind, ExpressionKind::Aggregate(call) if call.level <= level),
            )
        };
        if subject.is_volatile()
            || has_own_aggregate(&subject)
            || query.has_expression(has_own_aggregate)
        {
            return refuse(
                "ANY or ALL with this operator on an aggregate or a volatile value",
                "Compute the value in a subquery.",
            );
        }
        let test = self.aggregate_query(query, |resolver, candidate| {
            let subject = resolver.copy_expression(&subject)?;
            let test = resolver.call_operator(symbol, vec![subject, candidate])?;
            let test = resolver
                .convert_to_condition(test, "ANY or ALL")?
                .negate_if(needs_all);
            // False, NULL and true are ranked as 0, 1 and 2.
            Ok(Expression::from_syntax(
                &["(nullif(ifnull(max(ifnull(2 * ", ", 1)), 0), 1) / 2)"],
                [test],
                Type::Bool,
            ))
        })?;
        Ok(test.negate_if(needs_all))
    }
}

fn get_column_type(query: &Query) -> Result<Type> {
    match &query.columns[..] {
        [column] => Ok(column.data_type),
        _ => fail(
            SqlState::SYNTAX_ERROR,
            "subquery must return only one column",
        ),
    }
}

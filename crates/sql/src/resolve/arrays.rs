//! Array constructors and subscripts, and `ANY` and `ALL` with operators other than `=` and `<>`.

use std::vec::IntoIter;

use sqlparser::ast::{self, Expr, Subscript};
use tenure_protocol::SqlState;
use tenure_protocol::statement::TypeOid;
use tenure_sql_core::builtins::CastContext;
use tenure_sql_core::codec::array::{Dimension, check_dimensions};
use tenure_sql_core::types::{Type, get_array_domain};
use tenure_sql_core::value::Value;

use super::coercion::choose_default_type;
use super::domains::{find_common_domain, get_element_domain, is_array_domain};
use super::records::create_native_call;
use super::{Resolver, Result, fail, refuse};
use crate::parse::strip_parentheses;
use crate::tree::{Expression, ExpressionKind, Query};

/// Below SQLite's limit on the arguments of a call.
const MAX_ELEMENTS_PER_CALL: usize = 100;

impl Resolver<'_> {
    /// Returns `None` unless `source` is `ARRAY[...]`, under any number of casts.
    pub(super) fn resolve_array(
        &mut self,
        source: &Expr,
        element_target: Option<Type>,
    ) -> Result<Option<Expression>> {
        let elements = self.resolve_elements(source, element_target)?;
        elements
            .map(|(elements, element_type)| self.create_array(elements, element_type))
            .transpose()
    }

    /// If `elements` are arrays, the result has one more dimension.
    pub(super) fn create_array(
        &mut self,
        elements: Vec<Expression>,
        element_type: Type,
    ) -> Result<Expression> {
        if elements.is_empty() && element_type == Type::Unknown {
            return fail(
                SqlState::INDETERMINATE_DATATYPE,
                "cannot determine type of empty array",
            );
        }
        let domain_oid = choose_array_domain(element_type, find_common_domain(&elements))?;
        self.has_domain_array |= domain_oid.is_some();
        let element_type = choose_default_type(element_type);
        let array_type = get_array_type(element_type)?;
        let element_type = if element_type == Type::LegacyNumeric {
            Type::NUMERIC
        } else {
            element_type
        };
        let mut elements = self.coerce_each(elements, element_type)?.into_iter();
        let take_part = |elements: &mut IntoIter<_>| {
            create_native_call(
                "pg_array",
                elements.take(MAX_ELEMENTS_PER_CALL).collect(),
                array_type,
            )
        };
        let mut array = take_part(&mut elements);
        while elements.len() > 0 {
            self.charge_work(elements.len())?;
            array = create_native_call(
                "pg_array_concat",
                vec![array, take_part(&mut elements)],
                array_type,
            );
        }
        Ok(match element_type {
            Type::Array(_) => {
                Expression::from_syntax(&["pg_array_stack(", ", 0)"], [array], array_type)
            }
            _ => array,
        }
        .with_domain(domain_oid))
    }

    /// Resolves `ARRAY(query)`.
    pub(super) fn resolve_query_array(&mut self, source: &ast::Query) -> Result<Expression> {
        let mut query = self.resolve_query(source)?;
        let array_type = get_array_type(get_column_type(&query)?)?;
        let domain_oid =
            choose_array_domain(query.columns[0].data_type, query.columns[0].domain_oid)?;
        self.has_domain_array |= domain_oid.is_some();
        // SQLite keeps the order of a subquery that has an offset.
        query
            .offset
            .get_or_insert(Expression::from_constant(Value::Integer(0), Type::Int8));
        self.aggregate_query(query, |_, element| {
            let syntax = match element.data_type {
                Type::Array(_) => &[
                    "pg_array_stack('[' || ifnull(group_concat(trim(pg_array(",
                    "), '[]')), '') || ']', 1)",
                ],
                _ => &[
                    "('[' || ifnull(group_concat(trim(pg_array(",
                    "), '[]')), '') || ']')",
                ],
            };
            Ok(Expression::from_syntax(syntax, [element], array_type))
        })
        .map(|array| array.with_domain(domain_oid))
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

    /// Returns an index for each of `subscripts`, or two bounds for each if any is a slice, and whether one is.
    pub(super) fn resolve_bounds(
        &mut self,
        subscripts: &[&Subscript],
    ) -> Result<(Vec<Expression>, bool)> {
        check_dimensions(&vec![Dimension::default(); subscripts.len()])?;
        let is_slice = subscripts
            .iter()
            .any(|it| matches!(it, Subscript::Slice { .. }));
        let mut bounds = Vec::new();
        for subscript in subscripts {
            match subscript {
                Subscript::Index { index } => {
                    bounds.extend(
                        is_slice.then(|| Expression::from_constant(Value::Integer(1), Type::Int4)),
                    );
                    bounds.push(self.resolve_subscript(Some(index))?);
                }
                Subscript::Slice {
                    lower_bound,
                    upper_bound,
                    stride: None,
                } => {
                    bounds.extend([
                        self.resolve_subscript(lower_bound.as_ref())?,
                        self.resolve_subscript(upper_bound.as_ref())?,
                    ]);
                }
                Subscript::Slice { .. } => {
                    return fail(SqlState::SYNTAX_ERROR, "syntax error at or near \":\"");
                }
            }
        }
        Ok((bounds, is_slice))
    }

    /// An omitted bound has a value that no `integer` has.
    fn resolve_subscript(&mut self, source: Option<&Expr>) -> Result<Expression> {
        let Some(bound) = source.map(|it| self.resolve_expression(it)).transpose()? else {
            return Ok(Expression::from_constant(i64::MAX.into(), Type::Int8));
        };
        match self.cast_expression(bound, Type::Int4, CastContext::Assignment) {
            Err(error) if error.state == SqlState::CANNOT_COERCE => fail(
                SqlState::DATATYPE_MISMATCH,
                "array subscript must have type integer",
            ),
            result => result,
        }
    }

    pub(super) fn resolve_array_subscripts(
        &mut self,
        array: Expression,
        element_type: Type,
        subscripts: &[&Subscript],
    ) -> Result<Expression> {
        let (bounds, is_slice) = self.resolve_bounds(subscripts)?;
        let element_oid = get_element_domain(&array);
        let domain_oid = match is_slice {
            true => get_array_domain(element_oid),
            false => element_oid,
        };
        Ok(read_part(array, element_type, bounds, is_slice).with_domain(domain_oid))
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
                super::membership::check_array_evaluation(&subject, &array)?;
                // A NULL array makes the result NULL, as one NULL element does.
                let array_type = array.data_type;
                self.select_elements(Expression::from_syntax(
                    &["ifnull(", ", '[null]')"],
                    [array],
                    array_type,
                ))?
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
            resolver.log_quantified_test(symbol, collection, &test);
            let test = resolver.apply_ascii_rules(symbol, test)?;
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

/// PostgreSQL adds no dimension for items whose domain is over an array, but makes those arrays the elements.
fn choose_array_domain(item_type: Type, item_oid: Option<TypeOid>) -> Result<Option<TypeOid>> {
    match is_array_domain(item_type, item_oid) {
        true => refuse(
            "an array of a domain over an array",
            "Cast the elements to the base type.",
        ),
        false => Ok(get_array_domain(item_oid)),
    }
}

/// Returns the type of an array that is built from values of `item_type`.
fn get_array_type(item_type: Type) -> Result<Type> {
    match (item_type, item_type.to_array()) {
        (Type::Array(_), _) => Ok(item_type),
        (_, Some(array_type)) if item_type != Type::Any => Ok(array_type),
        _ => refuse(
            &format!("an array with elements of type {item_type}"),
            "Use json_array.",
        ),
    }
}

/// Returns the subscripts at the start of `accesses`.
pub(super) fn list_leading_subscripts(accesses: &[ast::AccessExpr]) -> Vec<&Subscript> {
    let subscripts = accesses.iter().map_while(|access| match access {
        ast::AccessExpr::Subscript(subscript) => Some(subscript),
        ast::AccessExpr::Dot(_) => None,
    });
    subscripts.collect()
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

/// `operands` and `is_slice` are the result of [`Resolver::resolve_bounds`].
pub(super) fn read_part(
    array: Expression,
    element_type: Type,
    mut operands: Vec<Expression>,
    is_slice: bool,
) -> Expression {
    let (name, data_type) = match is_slice {
        true => (
            "pg_array_slice",
            element_type.to_array().unwrap_or(array.data_type),
        ),
        false => ("pg_array_subscript", element_type),
    };
    operands.extend(
        (!is_slice).then(|| Expression::from_constant(element_type.get_code().into(), Type::Int8)),
    );
    // The last operand gives the result column its name.
    operands.push(array);
    create_native_call(name, operands, data_type)
}

//! Whole queries: the clauses around a body, set operations and `VALUES`.

use sqlparser::ast::{
    self, Expr, LimitClause, OrderByExpr, OrderByKind, SetExpr, SetOperator, SetQuantifier,
};
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::{CastContext, find_common_type};
use tenure_sql_core::errors::create_syntax_error;
use tenure_sql_core::types::Type;

use super::coercion::check_comparable;
use super::locking::RowKeys;
use super::scope::Clause;
use super::{Resolver, Result, fail, refuse};
use crate::schema::Column;
use crate::tree::{Expression, ExpressionKind, FromItem, Origin, Query, QueryBody};

/// The clauses of a query. As in PostgreSQL, those outside parentheses join those inside.
#[derive(Default)]
struct Clauses<'a> {
    with: Option<&'a ast::With>,
    order: Option<&'a [OrderByExpr]>,
    limit: Option<&'a Expr>,
    offset: Option<&'a Expr>,
    locks: Vec<&'a ast::LockClause>,
}

impl<'a> Clauses<'a> {
    /// Adds the clauses of `query`, and returns its body without parentheses.
    fn collect_from(&mut self, query: &'a ast::Query) -> Result<&'a SetExpr> {
        let order = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::All(_)) => return Err(create_syntax_error(Some("ALL"))),
            Some(OrderByKind::Expressions(terms)) => Some(&terms[..]),
            None => None,
        };
        let (limit, offset) = match &query.limit_clause {
            Some(LimitClause::LimitOffset { limit, offset, .. }) => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(LimitClause::OffsetCommaLimit { offset, limit }) => (Some(limit), Some(offset)),
            None => (None, None),
        };
        if query.for_clause.is_some() {
            return Err(create_syntax_error(Some("FOR")));
        }
        if query.fetch.is_some() {
            return refuse(
                "FETCH with TIES or PERCENT",
                "Filter on rank() OVER (ORDER BY ...).",
            );
        }
        set_once(&mut self.with, query.with.as_ref(), "WITH")?;
        set_once(&mut self.order, order, "ORDER BY")?;
        set_once(&mut self.limit, limit, "LIMIT")?;
        set_once(&mut self.offset, offset, "OFFSET")?;
        self.locks.extend(&query.locks);
        match &*query.body {
            SetExpr::Query(inner) => self.collect_from(inner),
            body => Ok(body),
        }
    }
}

fn set_once<T>(clause: &mut Option<T>, value: Option<T>, keyword: &str) -> Result<()> {
    if value.and_then(|value| clause.replace(value)).is_some() {
        return fail(
            SqlState::SYNTAX_ERROR,
            format!("multiple {keyword} clauses not allowed"),
        );
    }
    Ok(())
}

impl Resolver<'_> {
    /// Resolves a query whose rows go to the client or define a view.
    pub fn resolve_result_query(&mut self, source: &ast::Query) -> Result<Query> {
        let query = self.resolve_query(source)?;
        if query.columns.is_empty() {
            return refuse("a result without columns", "Select a constant.");
        }
        Ok(query)
    }

    pub(super) fn resolve_query(&mut self, source: &ast::Query) -> Result<Query> {
        let query = self.resolve_untyped_query(source, None)?;
        self.apply_default_types(query)
    }

    /// Gives equal trees for equal syntax, so that a subquery can match a key of `GROUP BY` or `DISTINCT`.
    pub(super) fn resolve_subquery(
        &mut self,
        source: &ast::Query,
        finish: fn(&mut Self, Query) -> Result<Expression>,
        keyword: &'static str,
    ) -> Result<Expression> {
        let key = (self.get_scope().subqueries.as_ref()).map(|_| (keyword, source.clone()));
        self.charge_work(key.as_ref().map_or(0, |_| source.to_string().len()))?;
        let known = self.get_scope().subqueries.as_ref().zip(key.as_ref());
        if let Some(expression) = known.and_then(|(known, key)| known.get(key).cloned()) {
            return self.copy_expression(&expression);
        }
        let query = self.resolve_query(source)?;
        let expression = finish(self, query)?;
        if let Some(key) = key {
            let copy = self.copy_expression(&expression)?;
            self.get_scope()
                .subqueries
                .get_or_insert_default()
                .insert(key, copy.into());
        }
        Ok(expression)
    }

    pub(crate) fn apply_default_types(&mut self, query: Query) -> Result<Query> {
        self.map_outputs(query, |resolver, _, output| {
            resolver.apply_default_type(output)
        })
    }

    /// Leaves the literals and parameters of the select list for the caller to type. `definition` is
    /// the index of the common table that `source` defines.
    pub(super) fn resolve_untyped_query(
        &mut self,
        source: &ast::Query,
        definition: Option<usize>,
    ) -> Result<Query> {
        let mut clauses = Clauses::default();
        let body = clauses.collect_from(source)?;
        self.resolve_body(body, &clauses, definition)
    }

    fn resolve_body(
        &mut self,
        body: &SetExpr,
        clauses: &Clauses<'_>,
        definition: Option<usize>,
    ) -> Result<Query> {
        let is_result_query = std::mem::take(&mut self.is_at_result_query);
        let outer_count = self.common_tables.len();
        let mut common_tables = self.define_common_tables(clauses.with)?;
        let order = clauses.order.unwrap_or_default();
        let mut row_keys = RowKeys::default();
        let mut query = self.descend(|resolver| match body {
            SetExpr::Select(select)
                if clauses.locks.is_empty()
                    || !matches!(select.distinct, Some(ast::Distinct::On(_))) =>
            {
                resolver.run_in_scope(|resolver| {
                    let mut query =
                        resolver.resolve_select(select, order, clauses.limit.is_some())?;
                    row_keys =
                        resolver.resolve_locks(&clauses.locks, &mut query, is_result_query)?;
                    Ok(query)
                })
            }
            _ if !clauses.locks.is_empty() => refuse(
                "a locking clause on this kind of query",
                "Lock the rows with a SELECT.",
            ),
            _ => resolver.resolve_other_body(body, order, definition),
        })?;
        if let Some(offset) = clauses.offset {
            query.offset = Some(self.resolve_row_count(offset, &["pg_offset(", ")"])?);
        }
        if let Some(limit) = clauses.limit {
            query.limit = Some(self.resolve_row_count(limit, &["pg_limit(", ")"])?);
        }
        if clauses.locks.is_empty() {
            self.omit_repeated_sort(&mut query, is_result_query);
        }
        let has_offset_query = query.offset.as_ref().is_some_and(Expression::has_subquery);
        let has_limit_query = query.limit.as_ref().is_some_and(Expression::has_subquery);
        let outer_clauses = self.mark_end_rows(&mut query);
        // SQLite allows the recursive reference only in the outermost query of its term.
        let is_recursive = self.has_unfinished_recursion() && reads_common_table(&query);
        let late_outputs = if is_recursive {
            None
        } else {
            self.split_late_outputs(&mut query, !clauses.locks.is_empty())?
        };
        if clauses.locks.is_empty()
            && let Some(starts) = self.find_stage_starts(&query)
        {
            query.stage_starts = starts;
        }
        // A subquery of an outer query may read them too.
        let has_outer_subquery = late_outputs.as_ref().is_some_and(|it| it.has_subquery())
            || has_offset_query && (late_outputs.is_some() || outer_clauses.is_some())
            || has_limit_query && outer_clauses.is_some();
        if !has_outer_subquery {
            query.common_tables.append(&mut common_tables);
        }
        self.common_tables.truncate(outer_count);
        self.inline_common_tables(&mut query)?;
        let can_recheck = is_result_query
            && late_outputs.is_none()
            && outer_clauses.is_none()
            && self.requested_locks.clauses.is_empty();
        self.lock_result_rows(&mut query, row_keys, can_recheck)?;
        if let Some(outputs) = late_outputs {
            query = self.add_late_outputs(query, outputs)?;
        }
        if let Some(clauses) = outer_clauses {
            query = self.remove_end_rows(query, clauses)?;
        }
        query.common_tables.splice(..0, common_tables);
        Ok(query)
    }

    fn resolve_other_body(
        &mut self,
        body: &SetExpr,
        order: &[OrderByExpr],
        definition: Option<usize>,
    ) -> Result<Query> {
        match body {
            SetExpr::Query(query) => self.resolve_untyped_query(query, None),
            SetExpr::SetOperation {
                left,
                op,
                set_quantifier,
                right,
            } => {
                let operator = get_set_operator(*op, *set_quantifier)?;
                let query = self.resolve_set_operation(operator, [left, right], definition)?;
                self.sort_set_operation(query, order)
            }
            SetExpr::Values(values) => {
                let rows = self.run_in_scope(|resolver| {
                    resolver.set_clause(Clause::Scalar("VALUES"));
                    resolver
                        .expand_row_wildcards(&values.rows)?
                        .iter()
                        .map(|row| resolver.resolve_each(&row.content))
                        .collect()
                })?;
                let query = self.unify_rows(rows)?;
                self.sort_query(query, order)
            }
            SetExpr::Table(table) => {
                let path =
                    Vec::from_iter(table.schema_name.iter().chain(&table.table_name).cloned());
                self.resolve_whole_table(&path.into(), None, order)
            }
            _ => refuse(
                "a write inside a query or WITH",
                "Run separate statements in a transaction.",
            ),
        }
    }

    fn resolve_set_operation(
        &mut self,
        operator: &'static str,
        [left, right]: [&SetExpr; 2],
        definition: Option<usize>,
    ) -> Result<Query> {
        let definition = definition.filter(|_| operator.starts_with("UNION"));
        // SQLite allows several recursive terms.
        let left = self.resolve_body(left, &Clauses::default(), definition)?;
        if let Some(index) = definition {
            self.allow_recursion(index, &left.columns)?;
        }
        let right = self.resolve_body(right, &Clauses::default(), None)?;
        if left.columns.len() != right.columns.len() {
            let message = format!("each {operator} query must have the same number of columns");
            return fail(SqlState::SYNTAX_ERROR, message);
        }
        let recursive_types = definition.and_then(|index| self.find_recursive_types(index));
        // SQLite runs the recursive term for one row at a time, and PostgreSQL for a whole level.
        if recursive_types.is_some()
            && operator == "UNION ALL"
            && matches!(&right.body, QueryBody::Select(select) if select.is_distinct)
        {
            return refuse(
                "DISTINCT in a recursive term after UNION ALL",
                "Use UNION, with a column that counts the levels.",
            );
        }
        let mut columns = left.columns.clone();
        for (index, (column, other)) in columns.iter_mut().zip(&right.columns).enumerate() {
            let common_type = find_common_type(operator, &[column.data_type, other.data_type])?;
            column.is_not_null &= other.is_not_null;
            column
                .domain_oid
                .take_if(|it| Some(*it) != other.domain_oid);
            column.has_ascii_collation |= other.has_ascii_collation;
            column.has_converted_address |= other.has_converted_address;
            column.data_type = match &recursive_types {
                Some(types) => check_recursive_type(types[index], common_type)?,
                None => common_type,
            };
            if operator != "UNION ALL" {
                check_comparable(column.data_type)?;
                self.check_compared_column(column)?;
                if self.stored_in.is_some() && matches!(column.data_type, Type::Array(_)) {
                    return refuse(
                        &format!("{operator} of arrays in a view or trigger"),
                        "Use UNION ALL with DISTINCT, or EXISTS.",
                    );
                }
            }
        }
        let types = Vec::from_iter(columns.iter().map(|column| column.data_type));
        let operands = [
            self.cast_query(left, &types, CastContext::Implicit)?,
            self.cast_query(right, &types, CastContext::Implicit)?,
        ];
        Ok(Query::new(
            QueryBody::SetOperation(operator, operands.into()),
            columns,
        ))
    }

    /// SQLite sorts a set operation only by its result columns. Other keys need an outer query.
    fn sort_set_operation(&mut self, query: Query, order: &[OrderByExpr]) -> Result<Query> {
        if order.is_empty() {
            return Ok(query);
        }
        let mut outer = self.sort_query(query, order)?;
        if outer
            .order
            .iter()
            .all(|term| matches!(term.key.kind, ExpressionKind::Output(_)))
            && let QueryBody::Select(select) = &mut outer.body
            && let Some(FromItem::Source(_, origin)) = select.from.take()
            && let Origin::Subquery(inner) = *origin
        {
            return Ok(Query {
                order: outer.order,
                ..*inner
            });
        }
        Ok(outer)
    }

    /// Returns `VALUES` in which each column has one type.
    pub(super) fn unify_rows(&mut self, mut rows: Vec<Vec<Expression>>) -> Result<Query> {
        let column_count = check_row_lengths(rows.iter().map(Vec::len))?;
        let mut fields_by_column = vec![Vec::new(); column_count];
        for row in &mut rows {
            (fields_by_column.iter_mut().zip(row.drain(..)))
                .for_each(|(fields, field)| fields.push(field));
        }
        let mut columns = Vec::new();
        for fields in fields_by_column {
            let (fields, data_type) = self.unify_types("VALUES", fields)?;
            let has_ascii_collation = fields.iter().any(|it| self.has_ascii_collation(it));
            let domain_oid = fields.first().and_then(|it| it.domain_oid);
            rows.iter_mut()
                .zip(fields)
                .for_each(|(row, field)| row.push(field));
            columns.push(Column {
                has_ascii_collation,
                domain_oid,
                ..Column::new(format!("column{}", columns.len() + 1), data_type)
            });
        }
        Ok(Query::new(QueryBody::Values(rows), columns))
    }
}

fn reads_common_table(query: &Query) -> bool {
    matches!(&query.body, QueryBody::Select(select)
        if (select.from.iter().flat_map(FromItem::list_sources))
            .any(|(_, origin)| matches!(origin, Origin::CommonTable(_))))
}

/// Returns the common length of the rows of `VALUES`.
pub(super) fn check_row_lengths(mut lengths: impl Iterator<Item = usize>) -> Result<usize> {
    let first = lengths.next().unwrap_or_default();
    match lengths.all(|length| length == first) {
        true => Ok(first),
        false => fail(
            SqlState::SYNTAX_ERROR,
            "VALUES lists must all be the same length",
        ),
    }
}

fn get_set_operator(operator: SetOperator, quantifier: SetQuantifier) -> Result<&'static str> {
    let is_distinct = matches!(quantifier, SetQuantifier::None | SetQuantifier::Distinct);
    match (operator, is_distinct) {
        (SetOperator::Union, true) => Ok("UNION"),
        (SetOperator::Intersect, true) => Ok("INTERSECT"),
        (SetOperator::Except, true) => Ok("EXCEPT"),
        (SetOperator::Union, _) if quantifier == SetQuantifier::All => Ok("UNION ALL"),
        _ => refuse(
            &format!("{operator} {quantifier}"),
            "Number equal rows with row_number(), and omit ALL.",
        ),
    }
}

/// The recursive term has already read its column as `initial_type`.
fn check_recursive_type(initial_type: Type, common_type: Type) -> Result<Type> {
    if common_type == initial_type || common_type == Type::Any {
        return Ok(initial_type);
    }
    let message = format!(
        "a column of the recursive query has type {initial_type} in the non-recursive term \
         but type {common_type} overall"
    );
    fail(SqlState::DATATYPE_MISMATCH, message)
}

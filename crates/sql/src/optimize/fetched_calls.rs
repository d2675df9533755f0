//! Divides the query of a cursor into one that reads its tables and one that makes its calls.
//!
//! A cursor runs the first once, and the second for the rows of each fetch.

use std::collections::BTreeSet;
use std::sync::Arc;

use tenure_protocol::statement::TypeOid;
use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::types::{RecordType, Type, UserType};
use tenure_sql_core::value::Value;

use super::deferred_projection::{
    create_column, create_zero_offset, find_late_input, is_stored_call,
};
use crate::generate::Naming;
use crate::locking::LOCK_ROWS_FUNCTION;
use crate::resolve::{Resolver, Result};
use crate::routines::FetchedCalls;
use crate::schema::Column;
use crate::tree::{
    CommonTable, Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, Select,
};

/// What [`Resolver::isolate_inputs`] has found.
#[derive(Default)]
struct Division {
    /// The common tables of the queries that make the calls. Only the inputs read them.
    common_tables: Vec<CommonTable>,
    /// The queries and conditions between the inputs and the result.
    stage_count: usize,
    requires_scan_order: bool,
}

fn has_side_effect(query: &Query) -> bool {
    query.has_expression(Expression::has_side_effect)
}

/// Returns whether `select` has at most one row for each row of its source, and neither reads nor locks a table.
fn is_row_mapping(select: &Select) -> bool {
    let uses_table = |part: &Expression| {
        matches!(&part.kind, ExpressionKind::Call(it) if it.is_call_of(LOCK_ROWS_FUNCTION))
            || is_stored_call(part, Volatility::Stable)
            || matches!(
                part.kind,
                ExpressionKind::Subquery(_) | ExpressionKind::Aggregate(_)
            )
    };
    select.group_keys.is_none()
        && !(select.outputs.iter().chain(&select.filter)).any(|it| it.contains(uses_table))
}

/// Returns whether `output` has a side effect, and a subquery that only some of its branches may evaluate.
fn has_conditional_subquery(output: &Expression) -> bool {
    let is_conditional = |part: &Expression| match &part.kind {
        ExpressionKind::Call(routine) => routine.is_call_of("coalesce"),
        kind => matches!(kind, ExpressionKind::Case { .. }),
    };
    let has_later_subquery =
        |part: &Expression| part.operands.iter().skip(1).any(Expression::has_subquery);
    output.has_side_effect()
        && output.contains(|part| is_conditional(part) && has_later_subquery(part))
}

fn find_only_subquery(select: &mut Select) -> Option<&mut Query> {
    match &mut select.from {
        Some(FromItem::Source(_, origin)) => match &mut **origin {
            Origin::Subquery(query) => Some(query),
            _ => None,
        },
        _ => None,
    }
}

/// Turns the inner query into a subquery, and returns whether `query` is an outer one.
fn inline_late_input(query: &mut Query) -> bool {
    if find_late_input(query).is_some()
        && let QueryBody::Select(select) = &mut query.body
        && let Some(FromItem::Source(_, origin)) = &mut select.from
        && matches!(&**origin, Origin::CommonTable(name) if query.common_tables.last().is_some_and(|it| it.name == *name))
        && let Some(table) = query.common_tables.pop()
    {
        **origin = Origin::Subquery(table.query.into());
        return true;
    }
    false
}

/// Follows [`Resolver::isolate_inputs`], and returns the inputs in the order of their rows.
fn list_inputs(query: &mut Query) -> Vec<&mut Query> {
    if !has_side_effect(query) {
        return vec![query];
    }
    match &mut query.body {
        QueryBody::Select(select) => find_only_subquery(select).map_or(Vec::new(), list_inputs),
        QueryBody::SetOperation(_, operands) => operands.iter_mut().flat_map(list_inputs).collect(),
        QueryBody::Values(_) => Vec::new(),
    }
}

fn create_branch_number(index: usize) -> Expression {
    Expression::from_constant(index.into(), Type::Int8)
}

impl Resolver<'_> {
    /// Returns `None` unless each side effect of `query` belongs to one row of an input that has none.
    pub fn split_fetched_calls(&mut self, query: &Query) -> Result<Option<FetchedCalls>> {
        let can_be_cursor = (self.nested.variables.is_none() || self.nested.opens_cursor)
            && !self.nested.has_steps
            && self.stored_in.is_none()
            && self.advisory_call.is_none();
        if !can_be_cursor || !has_side_effect(query) {
            return Ok(None);
        }
        let is_single_row =
            matches!(&query.body, QueryBody::Select(select) if select.from.is_none());
        let (mut query, mut division) = (query.clone(), Division::default());
        let offset = query.offset.take_if(|_| query.limit.is_none());
        if !self.isolate_inputs(&mut query, &mut division)? || !has_side_effect(&query) {
            return Ok(None);
        }
        let has_offset = offset.is_some();
        let mut input = self.extract_inputs(&mut query, offset)?;
        input.common_tables.splice(..0, division.common_tables);
        if has_side_effect(&input) {
            return Ok(None);
        }
        Ok(Some(FetchedCalls {
            input_sql: self.generate_sql(|it| it.render_query(&input, Naming::Positional))?,
            input_types: input.list_types(),
            output_sql: self.generate_sql(|it| it.render_query(&query, Naming::Result))?,
            row_types: self.list_row_types(&query)?,
            is_single_row,
            is_projection: division.stage_count == 1 && !has_offset,
            has_offset,
            requires_scan_order: division.requires_scan_order,
        }))
    }

    /// Returns whether `query` now consists of row mappings and `UNION ALL`, over subqueries without a side effect.
    fn isolate_inputs(&mut self, query: &mut Query, division: &mut Division) -> Result<bool> {
        if !has_side_effect(query) {
            return Ok(true);
        } else if query
            .offset
            .take()
            .is_some_and(|it| it != create_zero_offset())
        {
            return Ok(false);
        }
        let is_outer_query = inline_late_input(query);
        let has_source_call = match &mut query.body {
            QueryBody::Select(select) if !select.is_distinct => {
                find_only_subquery(select).is_some_and(|it| has_side_effect(it))
            }
            QueryBody::SetOperation("UNION ALL", _) => true,
            _ => return Ok(false),
        };
        if !is_outer_query && !has_source_call && !self.move_calls_outward(query, division)?
            || !query.order.is_empty()
            || query.limit.is_some()
        {
            return Ok(false);
        }
        division.common_tables.append(&mut query.common_tables);
        division.stage_count += 1;
        match &mut query.body {
            QueryBody::SetOperation(_, operands) => Ok(self
                .isolate_inputs(&mut operands[0], division)?
                && self.isolate_inputs(&mut operands[1], division)?),
            QueryBody::Select(select) if is_row_mapping(select) => {
                division.stage_count += usize::from(select.filter.is_some());
                find_only_subquery(select).map_or(Ok(false), |it| self.isolate_inputs(it, division))
            }
            _ => Ok(false),
        }
    }

    /// Returns whether `query` has become one that makes all of its calls for the rows of a subquery.
    fn move_calls_outward(&mut self, query: &mut Query, division: &mut Division) -> Result<bool> {
        let QueryBody::Select(select) = &query.body else {
            return Ok(false);
        };
        // The input would evaluate a conditional subquery for every row, and could fail.
        if select.outputs.iter().any(has_conditional_subquery)
            || !self.requested_locks.clauses.is_empty()
            || (query.order.iter()).any(|it| it.get_value(select).is_volatile())
        {
            return Ok(false);
        }
        let mut order = std::mem::take(&mut query.order);
        (order.iter_mut()).for_each(|it| it.key = it.get_value(select).clone());
        division.requires_scan_order |= !order.is_empty();
        let Some(outputs) = self.move_late_outputs(query, false)? else {
            return Ok(false);
        };
        if has_side_effect(query) || order.iter().any(|it| it.key.as_constant().is_some()) {
            return Ok(false);
        }
        let inner = Query {
            order,
            ..query.clone()
        };
        *query = self.add_late_outputs(inner, outputs)?;
        Ok(inline_late_input(query))
    }

    fn list_row_types(&self, query: &Query) -> Result<Vec<Arc<UserType>>> {
        let mut type_oids = BTreeSet::new();
        query.visit(&mut |part| {
            let data_type = part.data_type.get_element_type().unwrap_or(part.data_type);
            if let Type::Record(RecordType::Named(type_oid)) = data_type {
                type_oids.insert(type_oid.0);
            }
            true
        });
        (type_oids
            .into_iter()
            .map(|it| self.schema.get_user_type(TypeOid(it))))
        .collect()
    }

    /// Makes `query` read the OID of each relation that a literal names from the rows of a fetch, from the column
    /// `first_index` on. Returns the values of those columns.
    fn extract_relation_literals(
        &mut self,
        query: &mut Query,
        first_index: usize,
    ) -> Result<Vec<Expression>> {
        // A client's literal can have become a parameter.
        let has_variables = self.nested.variables.is_some();
        // PostgreSQL too resolves a name of type text only when it evaluates that.
        let is_literal_name = |name: &Expression| {
            !matches!(name.data_type, Type::Text | Type::Varchar(_))
                && (name.as_constant().is_some()
                    || !has_variables && matches!(name.kind, ExpressionKind::Parameter(_)))
        };
        let is_literal = |part: &Expression| {
            part.data_type == Type::REGCLASS
                && part.get_volatility() == Volatility::Stable
                && matches!(&part.operands[..], [name] if is_literal_name(name))
        };
        let (mut values, mut result) = (Vec::new(), Ok(()));
        query.rewrite(&mut |part| {
            if result.is_err() || !is_literal(part) {
                return true;
            }
            let index = first_index + values.len();
            let columns = vec![Column::new("", Type::REGCLASS); index + 1];
            result = self
                .select_step_rows(FetchedCalls::INPUT_STEP, columns)
                .map(|mut rows| {
                    if let QueryBody::Select(select) = &mut rows.body {
                        select.outputs.drain(..index);
                    }
                    rows.columns.truncate(1);
                    rows.limit = Some(Expression::from_constant(Value::Integer(1), Type::Int8));
                    // As a subquery, it is evaluated once.
                    let select = Select {
                        outputs: vec![std::mem::replace(
                            part,
                            Expression::from_query(rows.clone()),
                        )],
                        ..Select::default()
                    };
                    values.push(Expression::from_query(Query::from_select(
                        select,
                        rows.columns,
                    )));
                });
            false
        });
        result.map(|()| values)
    }

    /// Makes each input of `query` read the rows of a fetch, and returns the query of all their former rows. After its
    /// values, such a row can have the index of its input, the OIDs of relations, and `offset`.
    fn extract_inputs(&mut self, query: &mut Query, offset: Option<Expression>) -> Result<Query> {
        let take_input = |input: &mut Query| {
            std::mem::replace(input, Query::new(QueryBody::Values(Vec::new()), Vec::new()))
        };
        let mut inputs = Vec::from_iter(list_inputs(query).into_iter().map(take_input));
        let value_count = inputs.iter().map(|it| it.columns.len()).max().unwrap_or(0);
        let mut shared_values = self.extract_relation_literals(query, value_count + 1)?;
        shared_values.extend(offset);
        let readers = list_inputs(query);
        if inputs.len() == 1 && shared_values.is_empty() {
            for reader in readers {
                *reader =
                    self.select_step_rows(FetchedCalls::INPUT_STEP, inputs[0].columns.clone())?;
            }
            return Ok(inputs.remove(0));
        }
        let mut branches = Vec::new();
        for (index, (mut input, reader)) in inputs.into_iter().zip(readers).enumerate() {
            *reader = self.select_branch_rows(&input.columns, value_count, index)?;
            // With an offset, SQLite keeps the order of a subquery.
            input.offset.get_or_insert_with(create_zero_offset);
            let columns = input.columns.clone();
            let source = self.run_in_scope(|it| it.add_derived_source("branch", columns))?;
            let null = Expression::from_constant(Value::Null, Type::Text);
            let mut outputs = Vec::from_iter(input.columns.iter().enumerate().map(
                |(index, it)| Expression {
                    data_type: it.data_type,
                    ..create_column(source, index, &null)
                },
            ));
            outputs.resize(value_count, null);
            outputs.push(create_branch_number(index));
            outputs.extend_from_slice(&shared_values);
            let columns = Vec::from_iter(outputs.iter().map(|it| Column::new("", it.data_type)));
            let select = Select {
                outputs,
                from: Some(FromItem::Source(
                    source,
                    Origin::Subquery(input.into()).into(),
                )),
                ..Select::default()
            };
            branches.push(Query::from_select(select, columns));
        }
        let append_branch = |left: Query, right| {
            let columns = left.columns.clone();
            Query::new(
                QueryBody::SetOperation("UNION ALL", [left, right].into()),
                columns,
            )
        };
        Ok((branches.into_iter().reduce(append_branch)).expect("a divided query has an input"))
    }

    /// Returns the query for the `columns` of those rows of a fetch that have `index` after `value_count` values.
    fn select_branch_rows(
        &mut self,
        columns: &[Column],
        value_count: usize,
        index: usize,
    ) -> Result<Query> {
        let mut all_columns = columns.to_vec();
        all_columns.resize(value_count + 1, Column::new("", Type::Int8));
        let mut rows = self.select_step_rows(FetchedCalls::INPUT_STEP, all_columns)?;
        if let QueryBody::Select(select) = &mut rows.body {
            let operands = [
                select.outputs.remove(value_count),
                create_branch_number(index),
            ];
            select.filter = Some(Expression::from_syntax(
                &["(", " = ", ")"],
                operands,
                Type::Bool,
            ));
            select.outputs.truncate(columns.len());
        }
        rows.columns.truncate(columns.len());
        // The offset keeps the conditions of the reader after this one.
        rows.offset = Some(create_zero_offset());
        Ok(rows)
    }
}

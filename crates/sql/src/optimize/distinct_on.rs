//! `DISTINCT ON`, which becomes a filter on `row_number()`.

use sqlparser::ast;
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::resolve_function;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::deferred_projection::{OutputSplit, is_sort_key};
use crate::resolve::scope::Output;
use crate::resolve::{Resolver, Result, fail};
use crate::schema::Column;
use crate::tree::{
    Aggregate, Expression, ExpressionKind, Query, QueryBody, Select, SortKey, SourceId, Window,
};

pub(super) const FIRST_ROW_TEST: &[&str] = &["(", " = 1)"];
/// Stands for the rows that the filter keeps, until they have a source.
const KEPT_ROWS: SourceId = SourceId::MAX;

fn get_select(query: &mut Query) -> &mut Select {
    match &mut query.body {
        QueryBody::Select(select) => select,
        _ => unreachable!("the query is a SELECT"),
    }
}

/// Makes each of `keys` a column of `query`, so that it is evaluated once.
pub(super) fn append_key_outputs(query: &mut Query, keys: &mut [SortKey]) {
    for term in keys
        .iter_mut()
        .filter(|it| !matches!(it.key.kind, ExpressionKind::Output(_)))
    {
        let (outputs, data_type) = (&mut get_select(query).outputs, term.key.data_type);
        let existing = outputs
            .iter()
            .position(|it| *it == term.key && it.data_type == data_type);
        let kind = ExpressionKind::Output(existing.unwrap_or(outputs.len()));
        let key = std::mem::replace(&mut term.key, Expression::new(kind, Vec::new(), data_type));
        if existing.is_none() {
            outputs.push(key);
            query.columns.push(Column::new("key", data_type));
        }
    }
}

impl Resolver<'_> {
    /// Returns `None` without `DISTINCT ON`.
    pub(crate) fn resolve_distinct_keys(
        &mut self,
        source: &ast::Select,
        outputs: &[Output],
    ) -> Result<Option<Vec<SortKey>>> {
        let Some(ast::Distinct::On(keys)) = &source.distinct else {
            return Ok(None);
        };
        let terms = keys.iter().map(|key| ast::OrderByExpr {
            expr: key.clone(),
            options: Default::default(),
            with_fill: None,
        });
        self.resolve_query_order(&Vec::from_iter(terms), outputs)
            .map(Some)
    }

    /// Removes the outputs with side effects that are none of `keys`, and returns them with their indexes.
    fn take_late_outputs(
        &self,
        query: &mut Query,
        keys: [&[SortKey]; 2],
        has_limit: bool,
    ) -> Vec<(usize, Expression)> {
        let (column_count, select) = (query.columns.len(), get_select(query));
        let split = OutputSplit::new(select, self.get_level(), has_limit);
        let mut late_outputs = Vec::new();
        for index in 0..column_count {
            if select.outputs[index].has_side_effect()
                && !is_sort_key(index, keys.into_iter().flatten())
            {
                let null = Expression::from_constant(Value::Null, select.outputs[index].data_type);
                let mut output = std::mem::replace(&mut select.outputs[index], null);
                split.move_inner_values(&mut output, KEPT_ROWS, &mut select.outputs);
                late_outputs.push((index, output));
            }
        }
        let inputs = select.outputs[column_count..].iter();
        let input_columns = Vec::from_iter(inputs.map(|it| Column::new("input", it.data_type)));
        query.columns.extend(input_columns);
        late_outputs
    }

    /// Keeps the first row, in the order of `query`, for each value of `keys`.
    pub(crate) fn keep_first_rows(
        &mut self,
        query: Query,
        mut keys: Vec<SortKey>,
        has_limit: bool,
    ) -> Result<Query> {
        let mut query = self.apply_default_types(query)?;
        let (mut order, column_count) = (std::mem::take(&mut query.order), query.columns.len());
        let contains =
            |terms: &[SortKey], term: &SortKey| terms.iter().any(|other| other.key == term.key);
        let prefix = &order[..order
            .iter()
            .take_while(|term| contains(&keys, term))
            .count()];
        if prefix.len() < order.len() && !keys.iter().all(|key| contains(prefix, key)) {
            return fail(
                SqlState::INVALID_COLUMN_REFERENCE,
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions",
            );
        }
        append_key_outputs(&mut query, &mut order);
        append_key_outputs(&mut query, &mut keys);
        // Without `ORDER BY`, PostgreSQL computes the whole select list for every row.
        let late_outputs = match order.is_empty() || !self.may_have_side_effect() {
            true => Vec::new(),
            false => self.take_late_outputs(&mut query, [&order, &keys], has_limit),
        };

        if let Some(clauses) = self.mark_end_rows(&mut query) {
            query = self.remove_end_rows(query, clauses)?;
        }

        let mut numbered = self.wrap_query(query)?;
        let select = get_select(&mut numbered);
        let window = Window {
            partition: keys
                .iter()
                .map(|key| key.get_value(select).clone())
                .collect(),
            order: order
                .iter()
                .map(|term| SortKey {
                    key: term.get_value(select).clone(),
                    ..*term
                })
                .collect(),
            frame: None,
        };
        let (routine, level) = (resolve_function("row_number", &[])?, self.get_level() + 1);
        let call = Aggregate {
            routine,
            is_distinct: false,
            order: Vec::new(),
            filter: None,
            window: Some(window),
            level,
        };
        select.outputs.push(Expression::new(
            ExpressionKind::Aggregate(call.into()),
            Vec::new(),
            Type::Int8,
        ));
        numbered.columns.push(Column::new("row_number", Type::Int8));

        let mut result = self.wrap_query(numbered)?;
        let select = get_select(&mut result);
        select.filter = select
            .outputs
            .pop()
            .map(|number| Expression::from_syntax(FIRST_ROW_TEST, [number], Type::Bool));
        order
            .iter_mut()
            .for_each(|term| term.key = term.get_value(select).clone());
        for (index, output) in late_outputs {
            select.outputs[index] = self.replace_columns(&output, KEPT_ROWS, &select.outputs)?;
        }
        select.outputs.truncate(column_count);
        result.columns.truncate(column_count);
        Ok(Query { order, ..result })
    }
}

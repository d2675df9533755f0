//! `DISTINCT ON`, which becomes a filter on `row_number()`.

use sqlparser::ast;
use tenure_protocol::SqlState;

use super::scope::Output;
use super::{Resolver, Result, fail};
use crate::routines::resolve_function;
use crate::schema::Column;
use crate::tree::{
    Aggregate, Expression, ExpressionKind, Query, QueryBody, Select, SortKey, Window,
};
use crate::types::Type;

fn get_select(query: &mut Query) -> &mut Select {
    match &mut query.body {
        QueryBody::Select(select) => select,
        _ => unreachable!("the query is a SELECT"),
    }
}

impl Resolver<'_> {
    /// Returns `None` without `DISTINCT ON`.
    pub(super) fn resolve_distinct_keys(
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

    /// Keeps the first row, in the order of `query`, for each value of `keys`.
    pub(super) fn keep_first_rows(
        &mut self,
        query: Query,
        mut keys: Vec<SortKey>,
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
        // Every key becomes a column of the inner query, so that it is evaluated once.
        for term in keys
            .iter_mut()
            .chain(&mut order)
            .filter(|it| !matches!(it.key.kind, ExpressionKind::Output(_)))
        {
            let output = Expression::new(
                ExpressionKind::Output(query.columns.len()),
                Vec::new(),
                term.key.data_type,
            );
            query.columns.push(Column::new("key", output.data_type));
            get_select(&mut query)
                .outputs
                .push(std::mem::replace(&mut term.key, output));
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
            .map(|number| Expression::from_syntax(&["(", " = 1)"], [number], Type::Bool));
        order
            .iter_mut()
            .for_each(|term| term.key = term.get_value(select).clone());
        select.outputs.truncate(column_count);
        result.columns.truncate(column_count);
        Ok(Query { order, ..result })
    }
}

//! Pushes conditions into the subqueries of `FROM` that have side effects, where PostgreSQL's planner does.
//!
//! Their calls then run for the same rows as in PostgreSQL. SQLite pushes nothing into a volatile subquery.

use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::deferred_projection::find_late_input;
use super::distinct_on::FIRST_ROW_TEST;
use crate::resolve::{Resolver, Result, measure_expression};
use crate::row_source::SELECT_LIST_SOURCE;
use crate::tree::{
    Expression, ExpressionKind, FromItem, JoinKind, Origin, Query, QueryBody, Select, SortKey,
    SourceId,
};

impl Resolver<'_> {
    /// Pushes down `filter` and the join conditions of `from`. `target` is the table of an `UPDATE` or `DELETE`.
    pub(crate) fn push_down_filters(
        &mut self,
        from: Option<&mut FromItem>,
        filter: &mut Option<Expression>,
        target: Option<SourceId>,
    ) -> Result<()> {
        let Some(from) = from.filter(|_| self.may_have_side_effect()) else {
            return Ok(());
        };
        let sources = Vec::from_iter(list_source_ids(from).into_iter().chain(target));
        let equalities = self.list_constant_equalities(filter.as_ref(), &sources)?;
        self.push_join_conditions(from, &sources, &equalities)?;
        self.push_conjuncts(&mut [from], filter, &sources, &equalities)
    }

    fn push_join_conditions(
        &mut self,
        item: &mut FromItem,
        sources: &[SourceId],
        filter_equalities: &[Expression],
    ) -> Result<()> {
        let FromItem::Join(join) = item else {
            return Ok(());
        };
        self.push_join_conditions(&mut join.left, sources, filter_equalities)?;
        self.push_join_conditions(&mut join.right, sources, filter_equalities)?;
        let mut equalities = self.list_constant_equalities(join.condition.as_ref(), sources)?;
        for equality in filter_equalities {
            equalities.push(self.copy_expression(equality)?);
        }
        let mut filtered_items = match join.kind {
            JoinKind::Inner => vec![&mut join.left, &mut join.right],
            JoinKind::Left => vec![&mut join.right],
            JoinKind::Right => vec![&mut join.left],
            JoinKind::Full => Vec::new(),
        };
        self.push_conjuncts(
            &mut filtered_items,
            &mut join.condition,
            sources,
            &equalities,
        )
    }

    /// Returns the conjuncts that equate a column with a value that is the same for all rows of `sources`.
    fn list_constant_equalities(
        &mut self,
        condition: Option<&Expression>,
        sources: &[SourceId],
    ) -> Result<Vec<Expression>> {
        let is_constant = |it: &Expression| !it.is_volatile() && !reads_any_source(it, sources);
        (condition.into_iter().flat_map(Expression::list_conjuncts))
            .filter(|it| is_equality(it) && it.operands.iter().any(is_constant))
            .map(|it| self.copy_expression(it))
            .collect()
    }

    /// Leaves in `condition` the conjuncts that no subquery of `items` has taken over.
    fn push_conjuncts(
        &mut self,
        items: &mut [&mut FromItem],
        condition: &mut Option<Expression>,
        sources: &[SourceId],
        equalities: &[Expression],
    ) -> Result<()> {
        for item in items {
            let subqueries = item.list_sources().into_iter().filter(|(_, origin)| {
                matches!(origin, Origin::Subquery(query) if query.has_expression(Expression::has_side_effect))
            });
            for source in Vec::from_iter(subqueries.map(|(source, _)| source)) {
                let mut remaining = Vec::new();
                for conjunct in condition.iter().flat_map(Expression::list_conjuncts) {
                    self.charge_work(equalities.len())?;
                    if let Some(implied) = derive_equality(conjunct, equalities, source)
                        && is_restriction(&implied, source, sources)
                    {
                        self.push_into_item(item, source, &implied)?;
                    }
                    if !(is_restriction(conjunct, source, sources)
                        && self.push_into_item(item, source, conjunct)?)
                    {
                        remaining.push(self.copy_expression(conjunct)?);
                    }
                }
                *condition = join_conjuncts(remaining);
            }
        }
        Ok(())
    }

    /// Returns whether all rows of `item` now satisfy `condition`, which reads only `source`.
    fn push_into_item(
        &mut self,
        item: &mut FromItem,
        source: SourceId,
        condition: &Expression,
    ) -> Result<bool> {
        let join = match item {
            FromItem::Join(join) => join,
            FromItem::Source(_, origin) => {
                return match &mut **origin {
                    Origin::Subquery(query) => self.push_into_query(query, source, condition),
                    _ => Ok(false),
                };
            }
        };
        let (side, outer_kind) = match list_source_ids(&join.right).contains(&source) {
            true => (&mut join.right, JoinKind::Left),
            false => (&mut join.left, JoinKind::Right),
        };
        if join.kind != outer_kind && join.kind != JoinKind::Full {
            return self.push_into_item(side, source, condition);
        }
        // The join may replace a removed row with NULLs, so the condition may remove it only if it rejects those too.
        if !condition.is_volatile() && !condition.contains(handles_null) {
            let mut null_test = self.copy_expression(condition)?;
            null_test.rewrite(&mut |part| {
                if part.as_column().is_some_and(|it| it.source == source) {
                    *part = Expression::from_constant(Value::Null, part.data_type);
                }
                true
            });
            let terms = vec![self.copy_expression(condition)?, null_test];
            self.push_into_item(
                side,
                source,
                &Expression::from_terms(ExpressionKind::Or, terms),
            )?;
        }
        Ok(false)
    }

    /// Like [`Self::push_into_item`], for the `query` of `source`.
    fn push_into_query(
        &mut self,
        query: &mut Query,
        source: SourceId,
        condition: &Expression,
    ) -> Result<bool> {
        Ok(query.offset.is_none() && self.push_past_offset(query, source, condition)?)
    }

    fn push_past_offset(
        &mut self,
        query: &mut Query,
        source: SourceId,
        condition: &Expression,
    ) -> Result<bool> {
        let select = match &mut query.body {
            _ if query.limit.is_some() => return Ok(false),
            QueryBody::Values(_) | QueryBody::SetOperation("EXCEPT", _) => return Ok(false),
            QueryBody::SetOperation(_, operands) => {
                return self.push_into_operands(operands, source, condition);
            }
            QueryBody::Select(select) => select,
        };
        let Some(condition) = self.substitute_outputs(condition, source, select, &query.order)?
        else {
            return Ok(false);
        };
        // The layers of a late select list and of `DISTINCT ON` are one query to PostgreSQL.
        if let Some((input_source, input)) = find_late_input(query) {
            return self.push_past_offset(input, input_source, &condition);
        }
        let QueryBody::Select(select) = &mut query.body else {
            return Ok(false);
        };
        if let Some(from @ &mut FromItem::Source(numbered_source, _)) = select.from.as_mut()
            && (select.filter.as_ref())
                .is_some_and(|it| it.kind == ExpressionKind::Syntax(FIRST_ROW_TEST))
        {
            return self.push_into_item(from, numbered_source, &condition);
        }
        let mut condition = Some(condition);
        let filters_groups = (select.group_keys.as_ref())
            .is_some_and(|keys| !condition.iter().all(|it| reads_only_keys(it, keys)));
        let clause = if filters_groups {
            &mut select.having
        } else {
            self.push_down_filters(select.from.as_mut(), &mut condition, None)?;
            &mut select.filter
        };
        *clause = join_conjuncts(clause.take().into_iter().chain(condition).collect());
        Ok(true)
    }

    fn push_into_operands(
        &mut self,
        operands: &mut [Query; 2],
        source: SourceId,
        condition: &Expression,
    ) -> Result<bool> {
        for operand in operands {
            if !self.push_into_query(operand, source, condition)? {
                let placeholder = Query::from_select(Select::default(), Vec::new());
                *operand = self.wrap_query(std::mem::replace(operand, placeholder))?;
                if let QueryBody::Select(select) = &mut operand.body {
                    select.filter =
                        Some(self.replace_columns(condition, source, &select.outputs)?);
                }
            }
        }
        Ok(true)
    }

    /// Returns `condition` in terms of the tables of `select`, unless it must be tested after the select list.
    fn substitute_outputs(
        &mut self,
        condition: &Expression,
        source: SourceId,
        select: &Select,
        order: &[SortKey],
    ) -> Result<Option<Expression>> {
        self.charge_work(select.outputs.len())?;
        let mut partitions = Vec::new();
        for output in select.outputs.iter().chain(order.iter().map(|it| &it.key)) {
            output.visit(&mut |part| {
                if let ExpressionKind::Aggregate(call) = &part.kind {
                    partitions.extend(call.window.iter().map(|it| &it.partition));
                }
                !matches!(part.kind, ExpressionKind::Subquery(_))
            });
        }
        let returns_set = |output: &Expression| {
            output.contains(|part| {
                (part.as_column())
                    .is_some_and(|it| self.sources[it.source].relation.name == SELECT_LIST_SOURCE)
            })
        };
        let reads_late_output = condition.contains(|part| {
            let column = part.as_column().filter(|it| it.source == source);
            column
                .map(|it| &select.outputs[it.index])
                .is_some_and(|output| {
                    output.is_volatile()
                        || returns_set(output)
                        || partitions.iter().any(|keys| !keys.contains(output))
                })
        });
        let combines_rows =
            select.is_distinct || !partitions.is_empty() || select.outputs.iter().any(returns_set);
        if reads_late_output || combines_rows && condition.is_volatile() {
            return Ok(None);
        }
        self.replace_columns(condition, source, &select.outputs)
            .map(Some)
    }

    /// Returns a copy of `expression` that has `values` for the columns of `source`.
    pub(super) fn replace_columns(
        &mut self,
        expression: &Expression,
        source: SourceId,
        values: &[Expression],
    ) -> Result<Expression> {
        let (mut copy, mut charge_result) = (self.copy_expression(expression)?, Ok(()));
        copy.rewrite(&mut |part| {
            let Some(column) = part.as_column().filter(|it| it.source == source) else {
                return true;
            };
            if charge_result.is_ok() {
                charge_result = self.charge_work(measure_expression(&values[column.index]));
                *part = Expression {
                    data_type: part.data_type,
                    domain_oid: part.domain_oid,
                    ..values[column.index].clone()
                };
            }
            false
        });
        charge_result.map(|()| copy)
    }
}

pub(super) fn list_source_ids(item: &FromItem) -> Vec<SourceId> {
    Vec::from_iter(item.list_sources().into_iter().map(|(source, _)| source))
}

pub(super) fn reads_any_source(expression: &Expression, sources: &[SourceId]) -> bool {
    expression.contains(|part| {
        part.as_column()
            .is_some_and(|it| sources.contains(&it.source))
    })
}

/// Returns whether `condition` has one value for all rows of each group of `keys`.
fn reads_only_keys(condition: &Expression, keys: &[Expression]) -> bool {
    let mut reads_other_value = keys.is_empty() || condition.is_volatile();
    condition.visit(&mut |part| {
        let is_key = keys.contains(part);
        reads_other_value |= !is_key
            && matches!(
                part.kind,
                ExpressionKind::Column(_) | ExpressionKind::Aggregate(_)
            );
        !is_key
    });
    !reads_other_value
}

pub(super) fn join_conjuncts(conjuncts: Vec<Expression>) -> Option<Expression> {
    (!conjuncts.is_empty()).then(|| Expression::from_terms(ExpressionKind::And, conjuncts))
}

fn is_equality(condition: &Expression) -> bool {
    matches!(condition.kind, ExpressionKind::Comparison("=", _))
}

/// Returns whether `condition` reads `source` and no other of `sources`, and has no subquery but a constant value.
fn is_restriction(condition: &Expression, source: SourceId, sources: &[SourceId]) -> bool {
    reads_any_source(condition, &[source])
        && !condition.contains(|part| match &part.kind {
            ExpressionKind::Column(it) => it.source != source && sources.contains(&it.source),
            ExpressionKind::Subquery(_) => reads_any_source(part, sources) || part.is_volatile(),
            ExpressionKind::Syntax(texts) => {
                texts.iter().any(|it| it.contains(" IN ")) && part.has_subquery()
            }
            _ => false,
        })
}

/// Returns the equality of a column of `source` with a constant that follows from `conjunct` and one of `equalities`.
fn derive_equality(
    conjunct: &Expression,
    equalities: &[Expression],
    source: SourceId,
) -> Option<Expression> {
    let ([left, right], true) = (&conjunct.operands[..], is_equality(conjunct)) else {
        return None;
    };
    let (own, other) = match [left.as_column()?, right.as_column()?].map(|it| it.source == source) {
        [true, false] => (left, right),
        [false, true] => (right, left),
        _ => return None,
    };
    let has_own_type = |it: &Expression| it.data_type == own.data_type && it.data_type != Type::Any;
    equalities.iter().find_map(|equality| {
        let index = equality
            .operands
            .iter()
            .position(|it| it == other && has_own_type(it) && has_own_type(other))?;
        let mut implied = equality.clone();
        implied.operands[index] = own.clone();
        Some(implied)
    })
}

/// Returns whether `part` keeps PostgreSQL from reducing an outer join to an inner one.
fn handles_null(part: &Expression) -> bool {
    match &part.kind {
        ExpressionKind::Case { .. } | ExpressionKind::Syntax(["(", " IS NULL)"]) => true,
        ExpressionKind::Comparison(operator, _) => operator.starts_with("IS"),
        ExpressionKind::Call(routine) => routine.is_stored || routine.is_call_of("coalesce"),
        _ => false,
    }
}

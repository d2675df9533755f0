//! Moves the calls of volatile stored functions from a select list to an outer query.
//!
//! PostgreSQL makes them after the sort and only up to the limit, and SQLite before. The inner query is complete before
//! the first call, unless it has side effects of its own. Those alternate with the calls, row by row.

use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::distinct_on::append_key_outputs;
use super::filter_pushdown::{join_conjuncts, list_source_ids, reads_any_source};
use super::window_arguments::WINDOW_VALUE;
use crate::resolve::row_addresses::ROW_ADDRESS;
use crate::resolve::{Resolver, Result};
use crate::schema::{Column, RelationKind};
use crate::tree::{
    CommonTable, Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, Select, SortKey,
    Source, SourceId,
};

const INPUT_NAME_PREFIX: &str = "tenure_input_";
/// Bounds the copies of the tests of a `CASE`.
const MAX_GUARDED_SUBQUERY_COUNT: usize = 8;

/// The outer query's select list.
pub(crate) struct LateOutputs {
    source: SourceId,
    /// The outer query, if the query has an offset.
    offset_source: Option<SourceId>,
    columns: Vec<Column>,
    outputs: Vec<Expression>,
    /// The conditions with a side effect, if each row passes them directly before its outputs are computed.
    filter: Option<Expression>,
    has_several_key_calls: bool,
}

impl LateOutputs {
    pub(crate) fn has_subquery(&self) -> bool {
        (self.outputs.iter().chain(&self.filter)).any(Expression::has_subquery)
    }
}

pub(crate) fn is_stored_call(part: &Expression, volatility: Volatility) -> bool {
    matches!(&part.kind, ExpressionKind::Call(routine) if routine.is_stored && routine.volatility == volatility)
}

pub(super) fn is_volatile_call(part: &Expression) -> bool {
    is_stored_call(part, Volatility::Volatile)
}

/// Divides a select list between the inner and the outer query.
pub(super) struct OutputSplit {
    sources: Vec<SourceId>,
    group_keys: Vec<Expression>,
    /// The volatile ones, whose value an equal output shares.
    window_keys: Vec<Expression>,
    /// The [`crate::tree::Source::level`] of the query.
    level: usize,
    /// PostgreSQL postpones a subquery past a sort only for its cost, and so only under a limit.
    has_late_subqueries: bool,
}

impl OutputSplit {
    pub(super) fn new(select: &Select, level: usize, has_late_subqueries: bool) -> Self {
        let sources = Vec::from_iter(select.from.iter().flat_map(list_source_ids));
        let mut window_keys = Vec::new();
        for output in &select.outputs {
            output.visit(&mut |part| {
                if let ExpressionKind::Aggregate(call) = &part.kind {
                    let keys = call.window.iter().flat_map(|it| it.iter_parts());
                    window_keys.extend(keys.filter(|it| it.is_volatile()).cloned());
                }
                !matches!(part.kind, ExpressionKind::Subquery(_))
            });
        }
        Self {
            window_keys,
            level,
            sources,
            group_keys: select.group_keys.clone().unwrap_or_default(),
            has_late_subqueries,
        }
    }

    /// Returns whether the inner query must compute all of `part`. A subquery or a row can be a part of its parent's syntax.
    fn is_inner_value(&self, part: &Expression, subqueries: LateSubqueries) -> bool {
        let is_late = || {
            has_direct_side_effect(part)
                || match subqueries {
                    LateSubqueries::None => false,
                    LateSubqueries::Costly => part.contains(is_volatile_call),
                    LateSubqueries::WithSideEffect => part.has_side_effect(),
                    LateSubqueries::All => part.contains(is_syntax),
                }
        };
        self.group_keys.contains(part)
            || self.window_keys.contains(part)
            || match part.kind {
                ExpressionKind::Column(_)
                | ExpressionKind::Aggregate(_)
                | ExpressionKind::Syntax(WINDOW_VALUE) => true,
                ExpressionKind::Syntax(ROW_ADDRESS) if part.data_type == Type::TID => true,
                ExpressionKind::Syntax([first, ..]) if first.contains("count(*)") => true,
                ExpressionKind::Subquery(_) => !is_late(),
                ExpressionKind::Call(_) if !can_skip_operands(part) => false,
                ExpressionKind::Row => false,
                _ => (part.operands.iter().any(is_syntax) || part.has_subquery()) && !is_late(),
            }
    }

    /// Returns whether `part` of a subquery is a value of the query's own rows.
    fn is_correlated_value(&self, part: &Expression) -> bool {
        match &part.kind {
            ExpressionKind::Column(column) => self.sources.contains(&column.source),
            ExpressionKind::Aggregate(call) => call.level <= self.level,
            _ => self.group_keys.contains(part) && reads_any_source(part, &self.sources),
        }
    }

    /// Replaces what `output` reads with columns of `source`, and appends their values to `inner_outputs`.
    pub(super) fn move_inner_values(
        &self,
        output: &mut Expression,
        source: SourceId,
        inner_outputs: &mut Vec<Expression>,
    ) {
        let subqueries = match (has_direct_side_effect(output), self.has_late_subqueries) {
            (true, _) => LateSubqueries::WithSideEffect,
            (false, true) => LateSubqueries::Costly,
            (false, false) => LateSubqueries::None,
        };
        self.move_parts(output, subqueries, &mut |value| {
            let column = create_column(source, inner_outputs.len(), value);
            inner_outputs.push(std::mem::replace(value, column));
        });
    }

    fn move_parts(
        &self,
        part: &mut Expression,
        subqueries: LateSubqueries,
        move_value: &mut dyn FnMut(&mut Expression),
    ) {
        if self.is_inner_value(part, subqueries) {
            return move_value(part);
        } else if matches!(part.kind, ExpressionKind::Subquery(_)) {
            return part.rewrite(&mut |value| {
                let is_correlated = self.is_correlated_value(value);
                if is_correlated {
                    move_value(value);
                }
                !is_correlated
            });
        }
        if let ExpressionKind::Case { has_subject } = part.kind
            && !matches!(subqueries, LateSubqueries::All)
            && let Some(guards) = copy_guards(part, has_subject)
        {
            let kind = part.kind.clone();
            for (index, operand) in part.operands.iter_mut().enumerate() {
                self.move_parts(operand, subqueries, &mut |value| {
                    if index > usize::from(has_subject) && value.contains(is_syntax) {
                        let operands = [&guards[..index], std::slice::from_ref(value)].concat();
                        (value.kind, value.operands) = (kind.clone(), operands);
                    }
                    move_value(value);
                });
            }
            return;
        }
        let (can_skip, is_call) = (
            can_skip_operands(part),
            matches!(part.kind, ExpressionKind::Call(_)),
        );
        for (index, operand) in part.operands.iter_mut().enumerate() {
            let subqueries = match !is_call && is_syntax(operand) || can_skip && index > 0 {
                true => LateSubqueries::All,
                false => subqueries,
            };
            self.move_parts(operand, subqueries, move_value);
        }
    }
}

/// The subqueries in a part of an output that the outer query evaluates.
#[derive(Clone, Copy)]
enum LateSubqueries {
    None,
    /// Those that call a volatile stored function.
    Costly,
    /// PostgreSQL postpones the whole output, for its own calls.
    WithSideEffect,
    /// The part may not be evaluated for each row.
    All,
}

fn is_syntax(part: &Expression) -> bool {
    matches!(part.kind, ExpressionKind::Subquery(_) | ExpressionKind::Row)
}

/// Returns the operands of `case` with NULL for each result, if the inner query may repeat its tests for each subquery.
/// Those then precede all calls, one of which may change the schema.
fn copy_guards(case: &Expression, has_subject: bool) -> Option<Vec<Expression>> {
    let (mut guards, first_index) = (Vec::new(), usize::from(has_subject));
    for (index, operand) in case.operands.iter().enumerate() {
        let is_last = index + 1 == case.operands.len();
        guards.push(
            match is_last || index > first_index && (index - first_index) % 2 == 1 {
                true => Expression::from_constant(Value::Null, Type::Text),
                false if operand.is_volatile() => return None,
                false => operand.clone(),
            },
        );
    }
    let mut subquery_count = 0;
    case.visit(&mut |part| {
        subquery_count += usize::from(is_syntax(part));
        true
    });
    (1..=MAX_GUARDED_SUBQUERY_COUNT)
        .contains(&subquery_count)
        .then_some(guards)
}

/// Returns whether `value` has a side effect outside its subqueries and aggregates.
fn has_direct_side_effect(value: &Expression) -> bool {
    match &value.kind {
        ExpressionKind::Call(routine) if routine.has_side_effect() => true,
        ExpressionKind::Aggregate(_) | ExpressionKind::Syntax(WINDOW_VALUE) => false,
        _ => value.operands.iter().any(has_direct_side_effect),
    }
}

/// Returns false if `value` is known to evaluate all of its operands.
fn can_skip_operands(value: &Expression) -> bool {
    match &value.kind {
        ExpressionKind::Call(routine) => {
            (["coalesce", "ifnull", "iif"].iter()).any(|it| routine.is_call_of(it))
        }
        ExpressionKind::Comparison(..) | ExpressionKind::Record => false,
        _ => true,
    }
}

pub(super) fn is_sort_key<'k>(index: usize, keys: impl IntoIterator<Item = &'k SortKey>) -> bool {
    keys.into_iter()
        .any(|it| it.key.kind == ExpressionKind::Output(index))
}

fn is_late_output(index: usize, output: &Expression, order: &[SortKey]) -> bool {
    output.has_side_effect() && !is_sort_key(index, order)
}

impl Resolver<'_> {
    /// Returns `false` if nothing that is resolved so far has a side effect.
    pub(crate) fn may_have_side_effect(&self) -> bool {
        self.nested.has_volatile_call || self.sequence_change_count > 0
    }

    /// Leaves in `query` what its volatile calls read. [`Self::add_late_outputs`] must follow.
    pub(crate) fn split_late_outputs(
        &mut self,
        query: &mut Query,
        has_locking_clause: bool,
    ) -> Result<Option<LateOutputs>> {
        let (QueryBody::Select(select), true) = (&mut query.body, self.may_have_side_effect())
        else {
            return Ok(None);
        };
        // A sequence function reads no table, so only a sort or an offset requires it to move.
        let requires_split = |(index, output): (usize, &Expression)| {
            is_late_output(index, output, &query.order)
                && (output.contains(is_volatile_call)
                    || query.offset.is_some()
                    || !query.order.is_empty())
        };
        let sort_values = query.order.iter().map(|it| it.get_value(select));
        let has_several_key_calls = sort_values.filter(|it| it.has_side_effect()).count() > 1;
        if select.is_distinct
            || select.from.is_none() && query.order.is_empty()
            || !(has_several_key_calls || select.outputs.iter().enumerate().any(requires_split))
        {
            return Ok(None);
        }
        // Only a row that has passed all conditions may be locked.
        let early_filter = select.filter.take_if(|_| has_locking_clause);
        let outputs = self.move_late_outputs(query, has_several_key_calls);
        if let (QueryBody::Select(select), Some(filter)) = (&mut query.body, early_filter) {
            select.filter = Some(filter);
        }
        outputs
    }

    /// Like [`Self::split_late_outputs`], also if one query would make the calls in the right order.
    pub(super) fn move_late_outputs(
        &mut self,
        query: &mut Query,
        has_several_key_calls: bool,
    ) -> Result<Option<LateOutputs>> {
        let QueryBody::Select(select) = &mut query.body else {
            return Ok(None);
        };
        let split = OutputSplit::new(
            select,
            self.get_level() + 1,
            query.order.is_empty() || query.limit.is_some(),
        );
        let source =
            self.run_in_scope(|resolver| resolver.add_derived_source("input", Vec::new()))?;
        let is_single_pass =
            query.order.is_empty() && query.limit.is_none() && query.offset.is_none();
        let mut filter = (is_single_pass && self.requested_locks.clauses.is_empty())
            .then(|| take_late_conditions(select, &self.sources))
            .flatten();
        let mut outputs = Vec::new();
        for index in 0..select.outputs.len() {
            let mut output = create_column(source, index, &select.outputs[index]);
            // A literal or a parameter still gets its type from the query's context.
            // An output that can fail must not be computed for a row that `filter` rejects.
            if filter.is_some()
                || is_late_output(index, &select.outputs[index], &query.order)
                || output.data_type == Type::Unknown
            {
                output = std::mem::replace(
                    &mut select.outputs[index],
                    Expression::from_constant(Value::Null, Type::Text),
                );
                split.move_inner_values(&mut output, source, &mut select.outputs);
            }
            outputs.push(output);
        }
        if let Some(filter) = &mut filter {
            split.move_inner_values(filter, source, &mut select.outputs);
        }
        let inner_columns = Vec::from_iter(
            select
                .outputs
                .iter()
                .map(|it| Column::new("", it.data_type)),
        );
        std::sync::Arc::make_mut(&mut self.sources[source].relation).columns =
            inner_columns.clone();
        let columns = Vec::from_iter(outputs.iter().map(|it| Column::new("", it.data_type)));
        let add_source =
            |_| self.run_in_scope(|resolver| resolver.add_derived_source("calls", columns));
        Ok(Some(LateOutputs {
            source,
            offset_source: query.offset.as_ref().map(add_source).transpose()?,
            columns: std::mem::replace(&mut query.columns, inner_columns),
            outputs,
            filter,
            has_several_key_calls,
        }))
    }

    /// Computes the sort keys of `query` in the order of its select list. SQLite uses that of `ORDER BY`.
    fn sort_in_outer_query(&mut self, mut query: Query) -> Result<Query> {
        let mut order = std::mem::take(&mut query.order);
        let (limit, offset) = (query.limit.take(), query.offset.take());
        query.stage_starts.clear();
        append_key_outputs(&mut query, &mut order);
        Ok(Query {
            order,
            limit,
            offset,
            ..self.wrap_query(query)?
        })
    }

    pub(crate) fn add_late_outputs(
        &mut self,
        mut inner: Query,
        LateOutputs {
            source,
            offset_source,
            columns,
            outputs,
            filter,
            has_several_key_calls,
        }: LateOutputs,
    ) -> Result<Query> {
        if has_several_key_calls && self.requested_locks.clauses.is_empty() {
            inner = self.sort_in_outer_query(inner)?;
        }
        // PostgreSQL also makes the calls for the rows before the offset. With an offset of its own, SQLite keeps the
        // inner query's order.
        inner.limit = inner.create_row_count();
        let offset = inner.offset.replace(create_zero_offset());
        // In a coroutine, SQLite computes the outputs only for a row that a sort with a limit keeps.
        let skips_outputs = !inner.order.is_empty()
            && inner.limit.is_some()
            && matches!(&inner.body, QueryBody::Select(it) if it.outputs.iter().any(Expression::has_side_effect));
        let is_streamed = !skips_outputs && inner.has_expression(Expression::has_side_effect);
        let Some(offset_source) = offset_source else {
            let mut query = select_from_query((inner, is_streamed), source, outputs, columns);
            if let QueryBody::Select(select) = &mut query.body {
                select.filter = filter;
            }
            return Ok(query);
        };
        let copy_output = |(index, output): (usize, &Expression)| match output.data_type {
            Type::Unknown => output.clone(),
            _ => create_column(offset_source, index, output),
        };
        let copies = outputs.iter().enumerate().map(copy_output).collect();
        let calls = select_from_query(
            (inner, is_streamed),
            source,
            outputs,
            self.sources[offset_source].relation.columns.clone(),
        );
        let calls = Query {
            offset: Some(create_zero_offset()),
            ..calls
        };
        Ok(Query {
            offset,
            ..select_from_query((calls, true), offset_source, copies, columns)
        })
    }
}

/// Returns whether reading a column of `from` may evaluate an expression, which can fail or take long.
fn has_computed_column(from: &FromItem, sources: &[Source]) -> bool {
    from.list_sources()
        .into_iter()
        .any(|(source, origin)| match origin {
            Origin::Relation { .. } => {
                matches!(sources[source].relation.kind, RelationKind::View { .. })
            }
            Origin::CommonTable(_) => true,
            Origin::Subquery(query) => match &query.body {
                QueryBody::Select(select) => {
                    select.outputs.iter().any(|it| it.as_column().is_none())
                        || select
                            .from
                            .iter()
                            .any(|it| has_computed_column(it, sources))
                }
                QueryBody::Values(_) => false,
                QueryBody::SetOperation(..) => true,
            },
            Origin::Rows(_) | Origin::Elements(_) | Origin::Series(..) => false,
        })
}

/// Removes the conditions with a side effect from `select`, if they are the last step before its outputs.
fn take_late_conditions(select: &mut Select, sources: &[Source]) -> Option<Expression> {
    let is_aggregate = |part: &Expression| matches!(part.kind, ExpressionKind::Aggregate(_));
    // PostgreSQL tests the cheaper conditions first, and the others in their order.
    let is_costly = |value: &Expression| {
        value.has_subquery()
            || value.contains(
                |it| matches!(&it.kind, ExpressionKind::Call(routine) if routine.is_stored),
            )
    };
    let reads_tables = |value: &Expression| {
        value.has_subquery() || value.contains(|it| is_stored_call(it, Volatility::Stable))
    };
    let conjuncts = select.filter.iter().flat_map(Expression::list_conjuncts);
    // In a join, PostgreSQL tests a condition on a column where its plan has that column.
    let is_last_test = match &select.from {
        Some(from @ FromItem::Join(_)) => {
            let has_set_call =
                (from.list_sources().iter()).any(|(_, it)| matches!(it, Origin::Rows(_)));
            let reads_row = |it: &Expression| {
                it.has_side_effect() && reads_any_source(it, &list_source_ids(from))
            };
            !has_set_call && !conjuncts.clone().any(reads_row)
        }
        from => from.is_some(),
    };
    // The inner query would compute these for every row, also where a late condition guards them.
    let has_inner_expression = |value: &Expression| {
        value.contains(|it| {
            matches!(it.kind, ExpressionKind::Subquery(_) | ExpressionKind::Row)
                && !it.contains(is_volatile_call)
        })
    };
    if !is_last_test
        || select
            .from
            .iter()
            .any(|it| has_computed_column(it, sources))
        || (conjuncts
            .clone()
            .filter(|it| it.has_side_effect())
            .chain(&select.outputs))
        .any(has_inner_expression)
        || select.group_keys.is_some()
        || (select.outputs.iter()).any(|it| it.contains(is_aggregate) || reads_tables(it))
        || (conjuncts.skip_while(|it| !it.has_side_effect()))
            .any(|it| !it.has_side_effect() && is_costly(it))
    {
        return None;
    }
    let filter = select.filter.take_if(|it| it.contains(is_volatile_call))?;
    let (late, early) =
        (filter.list_conjuncts().into_iter().cloned()).partition(Expression::has_side_effect);
    select.filter = join_conjuncts(early);
    join_conjuncts(late)
}

pub(super) fn create_zero_offset() -> Expression {
    Expression::from_constant(Value::Integer(0), Type::Int8)
}

/// Returns whether `table` is an inner query, whose only reader is its outer one.
pub(crate) fn is_late_input(table: &CommonTable) -> bool {
    table.name.starts_with(INPUT_NAME_PREFIX)
}

/// Returns the inner query and its source, if `query` is an outer one.
pub(super) fn find_late_input(query: &mut Query) -> Option<(SourceId, &mut Query)> {
    match (&query.body, &mut query.common_tables[..]) {
        (QueryBody::Select(select), [.., table]) if is_late_input(table) => {
            Some((list_source_ids(select.from.as_ref()?)[0], &mut table.query))
        }
        _ => None,
    }
}

/// Returns whether `query` only passes on the rows of an outer query, so that later calls need not wait for its end.
fn streams_late_rows(query: &mut Query) -> bool {
    if find_late_input(query).is_some() {
        return true;
    }
    let QueryBody::Select(select) = &mut query.body else {
        return false;
    };
    let reads_tables = |it: &Expression| {
        it.has_subquery() || it.contains(|part| is_stored_call(part, Volatility::Stable))
    };
    if !select
        .outputs
        .iter()
        .chain(&select.filter)
        .chain(&select.having)
        .any(reads_tables)
        && let Some(FromItem::Source(_, origin)) = &mut select.from
        && let Origin::Subquery(subquery) = &mut **origin
    {
        return streams_late_rows(subquery);
    }
    false
}

/// `inner` is `source`, and reads its tables first unless it `is_streamed`.
fn select_from_query(
    (mut inner, is_streamed): (Query, bool),
    source: SourceId,
    outputs: Vec<Expression>,
    columns: Vec<Column>,
) -> Query {
    let name = format!("{INPUT_NAME_PREFIX}{source}");
    let is_materialized = (!is_streamed && !streams_late_rows(&mut inner)).then_some(true);
    let select = Select {
        outputs,
        from: Some(FromItem::Source(
            source,
            Origin::CommonTable(name.clone()).into(),
        )),
        ..Select::default()
    };
    Query {
        common_tables: vec![CommonTable {
            name,
            query: inner,
            is_materialized,
        }],
        ..Query::from_select(select, columns)
    }
}

/// Returns a reference to the column of `source` that holds `value`.
pub(super) fn create_column(source: SourceId, index: usize, value: &Expression) -> Expression {
    Expression::new(
        ExpressionKind::Column(crate::tree::ColumnReference { source, index }),
        Vec::new(),
        value.data_type,
    )
    .with_domain(value.domain_oid)
}

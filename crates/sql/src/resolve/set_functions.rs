//! Set-returning functions that [`crate::row_source`] runs, in `FROM` and in a select list.

use std::sync::Arc;

use serde_json::json;
use sqlparser::ast::TableAlias;
use tenure_protocol::SqlState;
use tenure_protocol::statement::TypeOid;
use tenure_sql_core::builtins::{CastContext, Routine, RoutineKind, resolve_function};
use tenure_sql_core::types::{RecordType, Type, format_bound_qualifier};

use super::domains::{find_result_domain, get_element_domain};
use super::joins::create_cross_join;
use super::names::fold_alias;
use super::{Resolver, Result, fail, refuse};
use crate::optimize::set_termination::{EndRows, needs_end_rows};
use crate::row_source::{
    MAX_ADDED_ARGUMENT_COUNT, ROW_SOURCE_ARGUMENT_COUNT, ROW_SOURCE_COLUMN_COUNT,
    SELECT_LIST_SOURCE,
};
use crate::schema::Column;
use crate::tree::{Expression, ExpressionKind, FromItem, Origin, Query, Select, SortKey, SourceId};

/// The calls in one select list. They form one source, since PostgreSQL reads their rows side by side.
#[derive(Default)]
pub(crate) struct SetCalls {
    source: Option<SourceId>,
    calls: Vec<Expression>,
}

impl SetCalls {
    /// With an `order`, PostgreSQL makes the calls after `DISTINCT ON`, unless that or `keys` reads one.
    pub fn check_distinct_keys(
        &self,
        keys: &[SortKey],
        order: &[SortKey],
        select: &Select,
    ) -> Result<()> {
        let Some(source) = self.source else {
            return Ok(());
        };
        let reads_call = |key: &SortKey| {
            key.get_value(select)
                .contains(|part| part.as_column().is_some_and(|it| it.source == source))
        };
        match order.is_empty() || keys.iter().chain(order).any(reads_call) {
            true => Ok(()),
            false => refuse(
                "a set-returning function in a select list with DISTINCT ON and ORDER BY",
                "Move DISTINCT ON into a subquery.",
            ),
        }
    }
}

/// `name` is that of a function's only column, unless it has named ones.
fn list_columns(call: &Expression, name: &str) -> Vec<Column> {
    match &call.kind {
        ExpressionKind::Call(routine) if !routine.columns.is_empty() => routine
            .columns
            .iter()
            .map(|(name, data_type)| Column::new(*name, *data_type))
            .collect(),
        _ => vec![Column::new(name, call.data_type)],
    }
}

pub(super) fn create_origin(calls: Vec<Expression>) -> Result<Origin> {
    let argument_count: usize = calls
        .iter()
        .map(|call| call.operands.len() + MAX_ADDED_ARGUMENT_COUNT)
        .sum();
    let column_count: usize = calls.iter().map(|call| list_columns(call, "").len()).sum();
    match argument_count <= ROW_SOURCE_ARGUMENT_COUNT && column_count + 1 < ROW_SOURCE_COLUMN_COUNT
    {
        true => Ok(Origin::Rows(calls)),
        false => refuse(
            "this many set-returning functions side by side",
            "Join them on their ordinality.",
        ),
    }
}

impl Resolver<'_> {
    /// Adds a `FROM` item that calls `name`. Only `unnest` becomes one call for each argument.
    pub(super) fn add_function_item(
        &mut self,
        name: &str,
        arguments: Vec<Expression>,
        has_ordinality: bool,
        alias: Option<&TableAlias>,
    ) -> Result<FromItem> {
        if let Some((prefix @ ("json" | "jsonb"), kind @ ("record" | "recordset"))) =
            name.split_once("_to_")
            && let ([document], Some(alias), false) = (&arguments[..], alias, has_ordinality)
        {
            let data_type = if prefix == "json" {
                Type::Json
            } else {
                Type::Jsonb
            };
            let document =
                self.cast_expression(document.clone(), data_type, CastContext::Implicit)?;
            let syntax = if kind == "record" {
                &["coalesce('[' || ", " || ']', 0)"]
            } else {
                &["", ""]
            };
            return self.add_json_records(
                Expression::from_syntax(syntax, [document], data_type),
                alias,
            );
        }
        let argument_lists = match name {
            "unnest" if arguments.len() > 1 => {
                arguments.into_iter().map(|array| vec![array]).collect()
            }
            _ => vec![arguments],
        };
        let column_name = alias
            .filter(|_| argument_lists.len() == 1)
            .map_or(name.to_owned(), |it| fold_alias(&it.name).text);
        let (mut calls, mut scalar_domain_oid) = (Vec::new(), None);
        for mut arguments in argument_lists {
            let call = match self
                .select_routine(&mut arguments, |types| resolve_function(name, types))?
            {
                routine if routine.kind == RoutineKind::Set => {
                    self.refuse_populated_domain(name, &arguments)?;
                    self.restrict_pattern_to_ascii(name, &mut arguments)?;
                    self.create_call(routine, arguments)?
                }
                routine if routine.kind == RoutineKind::Scalar => {
                    scalar_domain_oid = find_result_domain(name, &arguments);
                    let value = self.call_function(name, arguments)?;
                    let template = format!(
                        "'unnest', 1, pg_array({{0}}), {}",
                        value.data_type.get_code()
                    );
                    self.create_call(
                        Routine::new(vec![value.data_type], value.data_type, template),
                        vec![value],
                    )?
                }
                _ => return refuse("an aggregate or window function in FROM", "Use a subquery."),
            };
            calls.push(call);
        }
        let mut columns = Vec::new();
        for call in &mut calls {
            columns.append(&mut self.expand_result(call, &column_name)?);
        }
        if let ([column], Some(_), [call]) = (&mut columns[..], scalar_domain_oid, &calls[..])
            && column.data_type == call.data_type
        {
            column.domain_oid = scalar_domain_oid;
        }
        columns.extend(has_ordinality.then(|| Column::new("ordinality", Type::Int8)));
        if columns.len() + 1 >= ROW_SOURCE_COLUMN_COUNT {
            return refuse(
                "a function with this many result columns in FROM",
                "Call it in the select list of a subquery.",
            );
        }
        if let ([call], false) = (&calls[..], has_ordinality)
            && let Type::Record(RecordType::Named(type_oid)) = call.data_type
        {
            return self.add_record_source(create_origin(calls)?, type_oid, columns, name, alias);
        }
        self.add_function_source(create_origin(calls)?, columns, name, alias)
    }

    /// Like [`list_columns`]. A result takes the collation of the arguments, and an element its domain.
    fn list_collated_columns(&self, call: &Expression, name: &str) -> Vec<Column> {
        let has_ascii_collation = self.has_ascii_collation(call);
        let mut columns = list_columns(call, name);
        (columns.iter_mut()).for_each(|it| it.has_ascii_collation = has_ascii_collation);
        if let (ExpressionKind::Call(routine), [array]) = (&call.kind, &call.operands[..])
            && routine.is_unnest()
        {
            columns[0].domain_oid = get_element_domain(array);
        }
        columns
    }

    /// Returns the columns of `call` in `FROM`, where a result of a named composite type becomes its fields.
    fn expand_result(&mut self, call: &mut Expression, column_name: &str) -> Result<Vec<Column>> {
        let (ExpressionKind::Call(routine), Type::Record(record_type @ RecordType::Named(_))) =
            (&mut call.kind, call.data_type)
        else {
            return Ok(self.list_collated_columns(call, column_name));
        };
        let columns = self.list_record_columns(record_type)?;
        routine.expand_fields(columns.len());
        Ok(columns)
    }

    /// Like [`Self::add_function_source`], if the whole row has the composite type `type_oid`.
    pub(super) fn add_record_source(
        &mut self,
        origin: Origin,
        type_oid: TypeOid,
        columns: Vec<Column>,
        name: &str,
        alias: Option<&TableAlias>,
    ) -> Result<FromItem> {
        refuse_column_types(alias)?;
        let item = self.add_derived_item(origin, columns, Some(name.to_owned().into()), alias)?;
        if let FromItem::Source(source, _) = &item {
            self.record_sources.push((*source, type_oid));
        }
        Ok(item)
    }

    /// Adds the `FROM` item of the function `name`. With one visible column, its whole row is that column's value.
    pub(super) fn add_function_source(
        &mut self,
        origin: Origin,
        columns: Vec<Column>,
        name: &str,
        alias: Option<&TableAlias>,
    ) -> Result<FromItem> {
        let is_scalar = columns.iter().filter(|it| !it.is_hidden).count() == 1;
        let item = self.add_derived_item(origin, columns, Some(name.to_owned().into()), alias)?;
        if let (FromItem::Source(source, _), true) = (&item, is_scalar) {
            self.scalar_sources.push(*source);
        }
        Ok(item)
    }

    /// Adds a `FROM` item with a row for each of `objects`, and the columns that `alias` defines.
    fn add_json_records(&mut self, objects: Expression, alias: &TableAlias) -> Result<FromItem> {
        let (mut columns, mut definitions) = (Vec::new(), Vec::new());
        for (name, data_type) in alias
            .columns
            .iter()
            .filter_map(|it| Some((fold_alias(&it.name).text, it.data_type.as_ref()?)))
        {
            let user_type = self.schema.find_named_type(data_type)?;
            let domain_oid = user_type.and_then(|it| it.get_domain_oid());
            let data_type = self.schema.resolve_type(data_type)?;
            definitions.extend([
                json!(name),
                json!(data_type.get_code()),
                domain_oid.map_or(json!(data_type.get_modifier()), |it| {
                    json!(format_bound_qualifier(it))
                }),
            ]);
            columns.push(Column {
                domain_oid,
                ..Column::new(name, data_type)
            });
        }
        if columns.len() < alias.columns.len().max(1) {
            return fail(
                SqlState::SYNTAX_ERROR,
                "a column definition list is required for functions returning \"record\"",
            );
        } else if columns.len() + 1 >= ROW_SOURCE_COLUMN_COUNT {
            return refuse(
                "this many columns in a column definition list",
                "Use jsonb_array_elements and ->>.",
            );
        }
        let operands = [
            Expression::from_constant((columns.len() as i64).into(), Type::Int8),
            objects,
            Expression::from_text(json!(definitions).to_string()),
        ];
        let call =
            Expression::from_syntax(&["'json_records', ", ", ", ", ", ""], operands, Type::Any);
        self.add_derived_item(Origin::Rows(vec![call]), columns, None, Some(alias))
    }

    /// Returns a query whose one column has the elements of `array`.
    pub(super) fn select_elements(&mut self, array: Expression) -> Result<Query> {
        self.run_in_scope(|resolver| {
            let call = resolver
                .create_call(resolve_function("unnest", &[array.data_type])?, vec![array])?;
            let columns = resolver.list_collated_columns(&call, "unnest");
            let from = resolver.add_function_source(
                create_origin(vec![call])?,
                columns,
                "unnest",
                None,
            )?;
            resolver.select_all(from, &[])
        })
    }

    /// Returns the value that a call in a select list has in each row.
    pub(super) fn add_set_call(
        &mut self,
        routine: Routine,
        arguments: Vec<Expression>,
    ) -> Result<Expression> {
        let reads_source = |source| {
            arguments.iter().any(|it| {
                it.contains(|part| part.as_column().is_some_and(|it| it.source == source))
            })
        };
        let Some(mut set_calls) = self
            .get_scope()
            .set_calls
            .take()
            .filter(|it| !it.source.is_some_and(reads_source))
        else {
            return refuse(
                "a set-returning function in this position",
                "Call it in FROM.",
            );
        };
        let source = match set_calls.source {
            Some(source) => source,
            None => *set_calls
                .source
                .insert(self.add_derived_source(SELECT_LIST_SOURCE, Vec::new())?),
        };
        let call = self.create_call(routine, arguments)?;
        let (columns, relation) = (
            self.list_collated_columns(&call, ""),
            Arc::make_mut(&mut self.sources[source].relation),
        );
        let indexes = relation.columns.len()..relation.columns.len() + columns.len();
        relation.columns.extend(columns.iter().cloned());
        set_calls.calls.push(call);
        self.get_scope().set_calls = Some(set_calls);
        let mut fields = Vec::from_iter(indexes.map(|index| self.create_reference(source, index)));
        match fields.len() {
            1 => Ok(fields.remove(0)),
            _ => self.create_record(columns, fields),
        }
    }

    pub(super) fn join_set_calls(
        &mut self,
        select: &mut Select,
        set_calls: SetCalls,
        order: &[SortKey],
        end_rows: EndRows,
    ) -> Result<()> {
        let Some(source) = set_calls.source else {
            return Ok(());
        };
        let is_window =
            |part: &Expression| super::grouping::is_call_at(part, self.get_level(), true);
        if select.group_keys.is_some()
            || select
                .outputs
                .iter()
                .chain(&set_calls.calls)
                .any(|it| it.contains(is_window))
        {
            return refuse(
                "a set-returning function in a select list with grouping or a window",
                "Call it in FROM.",
            );
        }
        let mut calls = set_calls.calls;
        if needs_end_rows(select, order, source) {
            calls.splice(..0, self.request_end_rows(select, source, end_rows));
        }
        let item = FromItem::Source(source, create_origin(calls)?.into());
        select.from = Some(
            select
                .from
                .take()
                .into_iter()
                .fold(item, |right, left| create_cross_join(left, right)),
        );
        Ok(())
    }
}

/// Fails if `alias`, which follows a function whose result has a declared type, declares types too.
pub(super) fn refuse_column_types(alias: Option<&TableAlias>) -> Result<()> {
    match alias.is_some_and(|it| it.columns.iter().any(|it| it.data_type.is_some())) {
        true => fail(
            SqlState::SYNTAX_ERROR,
            "a column definition list is redundant for a function that does not return \"record\"",
        ),
        false => Ok(()),
    }
}

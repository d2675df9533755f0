//! Refuses a statement in which it shows that SQLite evaluates the condition under an unsorted window one row ahead.

use tenure_sql_core::builtins::DataAccess;
use tenure_sql_core::lexer::{Lexer, Token};
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::routines::calls::{has_volatile_call, iter_routine_ids};

use crate::resolve::{Resolver, Result};
use crate::schema::{RelationKind, split_stored_name};
use crate::tree::{Action, Change, Expression, ExpressionKind, Select, Statement};

/// The aggregates without a frame, and the other window functions, read all rows first in PostgreSQL too.
#[rustfmt::skip]
const STREAMING_FUNCTIONS: [&str; 7] = ["row_number", "rank", "dense_rank", "lag", "lead", "first_value", "nth_value"];

#[derive(Clone, Copy, Default)]
struct CallCounts {
    /// Includes the calls that can write.
    read_count: usize,
    write_count: usize,
}

impl CallCounts {
    fn add_call(&mut self, part: &Expression) -> bool {
        let access = part.get_own_data_access();
        self.read_count += usize::from(access >= DataAccess::Read);
        self.write_count += usize::from(access == DataAccess::Write);
        true
    }
}

/// The calls in the conditions under unsorted windows.
#[derive(Default)]
pub(crate) struct WindowFilters {
    calls: CallCounts,
    /// A limit ends a query whose condition can write.
    has_limited_write: bool,
    /// The stored routines among `calls`.
    routine_oids: Vec<u32>,
}

fn is_streaming_window(part: &Expression) -> bool {
    let ExpressionKind::Aggregate(call) = &part.kind else {
        return false;
    };
    call.window.as_ref().is_some_and(|window| {
        window.partition.is_empty()
            && window.order.is_empty()
            && (window.frame.as_ref().is_some_and(|it| it.units == "ROWS")
                || STREAMING_FUNCTIONS
                    .iter()
                    .any(|it| call.routine.is_call_of(it)))
    })
}

impl Resolver<'_> {
    /// `select` has no `ORDER BY`, for which both systems would evaluate the condition for all rows first.
    pub(crate) fn record_window_filter(&mut self, select: &Select, has_limit: bool) {
        if let Some(filter) = &select.filter
            && self.may_have_side_effect()
            && select.group_keys.is_none()
            && select
                .outputs
                .iter()
                .any(|it| it.contains(is_streaming_window))
        {
            filter.visit(&mut |part| {
                if let (ExpressionKind::Call(routine), DataAccess::Read) =
                    (&part.kind, part.get_own_data_access())
                {
                    let sql = routine.render(&vec![""; part.operands.len()]);
                    (self.window_filters.routine_oids).extend(iter_routine_ids(&sql));
                }
                self.window_filters.calls.add_call(part)
            });
            self.window_filters.has_limited_write |= has_limit && filter.may_write();
        }
    }

    /// Returns whether one of the routines `oids`, which write and call nothing, can tell how far `change` has come.
    fn may_read_change(&self, oids: &[u32], change: &Change) -> Result<bool> {
        let (schema, target) = (self.get_schema(), self.get_relation(change.target.source));
        let mut defaults = target.columns.iter().flat_map(|it| &it.default_sql);
        if !matches!(&change.action, Action::Insert { upserts, .. } if upserts.is_empty())
            || target.has_triggers
            || target.kind != RelationKind::Table
            || defaults.any(|it| has_volatile_call(it))
        {
            return Ok(true);
        }
        // Any view can lead to the target, and a standard body can know it by a former name.
        let objects = schema.list_objects("type = 'view' OR name = ?1", &[&target.name])?;
        let names = objects.iter().map(|it| split_stored_name(&it.name).1);
        let names = Vec::from_iter(names.chain(["currval", "lastval"]));
        for oid in oids {
            let routine = schema.get_routine(*oid)?;
            let is_listed = |token: Token<'_>| {
                let name = unquote_text(token.text);
                name.starts_with("pg_")
                    || name.starts_with("sqlite_")
                    || names.iter().any(|it| it.eq_ignore_ascii_case(&name))
            };
            if routine.definition.has_standard_body
                || Lexer::new(&routine.definition.body).any(is_listed)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn check_window_filters(&mut self, statement: &mut Statement) {
        let WindowFilters {
            calls,
            has_limited_write,
            routine_oids,
        } = std::mem::take(&mut self.window_filters);
        if calls.read_count == 0 {
            return;
        }
        let mut all_calls = CallCounts::default();
        statement.rewrite(&mut |part| all_calls.add_call(part));
        if has_limited_write
            || matches!(statement, Statement::Change(change)
                if routine_oids.len() < calls.read_count || self.may_read_change(&routine_oids, change).unwrap_or(true))
            || all_calls.write_count > calls.write_count
            || calls.write_count > 0 && all_calls.read_count > calls.read_count
        {
            self.record_refusal(
                "a volatile call in the condition under a window without ORDER BY, beside a write,",
                "Give the window an ORDER BY, or declare the function STABLE.",
            );
        }
    }
}

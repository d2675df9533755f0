//! A session's portals: their state, their limits and their removal.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tenure_protocol::SqlState;
use tenure_protocol::statement::{
    CursorId, Execution, Format, IntervalStyle, RowLimit, Step, TimeZoneId,
};
use tenure_sql::CommandTag;

use super::Session;
use super::batch::{StepOutput, measure_values};
use super::held_cursors::HeldRows;
use super::prepared::{LiteralContext, Prepared};
use crate::wire::{Interrupt, Outcome};

const MAX_PORTAL_COUNT: usize = 256;
/// The limit for the statements and parameter values of all named portals together.
const MAX_TOTAL_PORTAL_SIZE: usize = 64 << 20;

pub(super) struct Portal {
    pub statement: Rc<Prepared>,
    pub result_formats: Vec<Format>,
    pub arguments: Arguments,
    pub progress: Progress,
    /// Only a cursor `WITH HOLD` has these. It belongs to no transaction.
    pub held_rows: Option<Rc<RefCell<HeldRows>>>,
    /// The settings with which it was started. The writer may have computed its rows in advance.
    pub time_settings: (TimeZoneId, IntervalStyle),
    /// The index in `Session::portal_savepoints` of the first savepoint that is newer than the portal.
    pub next_savepoint_index: Option<usize>,
}

/// The values of a statement's parameters.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Arguments {
    pub formats: Vec<Format>,
    pub values: Vec<Option<Bytes>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Progress {
    Bound,
    /// A `Describe` waits to be answered from the output of the `Execute` that follows it.
    DescribeDeferred,
    /// The same, for a `Describe` of the portal's statement.
    StatementDescribeDeferred,
    /// Executed, with a cursor if that was under a row limit.
    Started(Option<CursorId>),
}

impl Arguments {
    pub fn bind_to(self, statement: &Prepared, context: LiteralContext) -> Execution {
        let execution = Execution {
            parameter_types: statement.get_execution_types(),
            parameter_formats: self.formats,
            parameters: self.values,
            ..Execution::new(statement.sql.clone())
        };
        statement.guard_execution(execution, context)
    }
}

impl Portal {
    pub fn new(statement: Rc<Prepared>, arguments: Arguments) -> Self {
        Self {
            statement,
            result_formats: Vec::new(),
            arguments,
            progress: Progress::Bound,
            held_rows: None,
            time_settings: Default::default(),
            next_savepoint_index: None,
        }
    }

    pub fn is_started(&self) -> bool {
        matches!(self.progress, Progress::Started(_))
    }

    pub fn get_size(&self) -> usize {
        self.statement.get_size() + measure_values(&self.arguments.values)
    }
}

impl Session {
    /// Starts the query of each named portal that has not been executed, so that it does not see the
    /// write that follows.
    pub(super) fn open_bound_queries(&mut self) {
        let context = self.get_literal_context();
        let mut executions = Vec::new();
        for (name, portal) in &mut self.portals {
            let is_query =
                (portal.statement.engine_statement).is_some_and(|it| it.tag == CommandTag::SELECT);
            if name.is_empty() || portal.progress != Progress::Bound || !is_query {
                continue;
            }
            self.cursor_count = self.cursor_count.wrapping_add(1);
            let cursor = CursorId(self.cursor_count);
            self.open_cursors.push(cursor);
            portal.progress = Progress::Started(Some(cursor));
            portal.time_settings = (context.time_zone, self.parameters.get_interval_style());
            executions.push(Execution {
                result_formats: portal.result_formats.clone(),
                result_types: portal.statement.get_result_types(),
                row_limit: Some(RowLimit {
                    cursor,
                    row_count: 0,
                }),
                ..std::mem::take(&mut portal.arguments).bind_to(&portal.statement, context)
            });
        }
        for execution in executions {
            self.push_transactional_step(Step::Execute(execution), StepOutput::Discard, false);
        }
    }

    /// Runs SQL's `CLOSE`, of one portal or of all.
    pub(super) fn close_portals(&mut self, name: Option<&str>) -> Outcome {
        if let Some(name) = name {
            self.get_portal(name)?;
        }
        self.close_matching_portals(|key, _| name.is_none_or(|name| key == name));
        Ok(())
    }

    /// Forgets the portals of a transaction that has ended, as the writer does its cursors.
    pub(super) fn drop_portals(&mut self) {
        self.portals.retain(|_, portal| portal.held_rows.is_some());
        self.portal_savepoints.clear();
        self.portal_charge
            .shrink_to(self.portals.values().map(Portal::get_size).sum());
        self.open_cursors.clear();
    }

    /// Forgets the portals that may have been bound after the message that failed.
    pub(super) fn drop_unconfirmed_portals(&mut self) {
        (self.portals)
            .retain(|_, portal| portal.is_started() || portal.next_savepoint_index.is_some());
    }

    pub(super) fn is_tracking_savepoints(&self) -> bool {
        !self.portal_savepoints.is_empty() || self.portals.keys().any(|name| !name.is_empty())
    }

    /// Follows a savepoint step that has succeeded. An untracked savepoint is older than every portal.
    pub(super) fn apply_savepoint_step_to_portals(&mut self, step: &Step) {
        let savepoints = &mut self.portal_savepoints;
        let find_index = |name| savepoints.iter().rposition(|other| other == name);
        match step {
            Step::Savepoint(name) => {
                for portal in self.portals.values_mut() {
                    portal.next_savepoint_index.get_or_insert(savepoints.len());
                }
                savepoints.push(name.clone());
            }
            Step::ReleaseSavepoint(name) => {
                savepoints.truncate(find_index(name).unwrap_or(0));
                for portal in self.portals.values_mut() {
                    (portal.next_savepoint_index).take_if(|index| *index >= savepoints.len());
                }
            }
            Step::RollbackToSavepoint(name) => {
                let count = find_index(name).map_or(0, |index| index + 1);
                savepoints.truncate(count);
                let is_newer = |_: &SmolStr, portal: &mut Portal| {
                    portal.held_rows.is_none()
                        && portal
                            .next_savepoint_index
                            .is_none_or(|index| index >= count)
                };
                self.close_matching_portals(is_newer);
            }
            _ => {}
        }
    }

    fn close_matching_portals(&mut self, is_match: impl FnMut(&SmolStr, &mut Portal) -> bool) {
        let portals: Vec<_> = self.portals.extract_if(is_match).collect();
        for (_, portal) in portals {
            self.close_cursor(Some(portal));
        }
    }

    pub(super) fn close_cursor(&mut self, portal: Option<Portal>) {
        if let Some(Progress::Started(Some(cursor))) = portal.map(|portal| portal.progress)
            && let Some(index) = self.open_cursors.iter().position(|open| *open == cursor)
        {
            self.open_cursors.swap_remove(index);
            if self.check_not_failed().is_ok() {
                let step = Step::CloseCursor(cursor);
                self.push_step(step.clone(), StepOutput::Bookkeeping(step.into()));
            }
        }
    }

    pub(super) fn get_portal(&mut self, name: &str) -> Outcome<&mut Portal> {
        self.portals.get_mut(name).ok_or_else(|| {
            let message = format!("portal \"{name}\" does not exist");
            Interrupt::create_error(SqlState::INVALID_CURSOR_NAME, message)
        })
    }

    pub(super) fn check_named_portal(&mut self, name: &str, portal: &Portal) -> Outcome {
        if self.portals.contains_key(name) {
            let message = format!("portal \"{name}\" already exists");
            return Err(Interrupt::create_error(SqlState::DUPLICATE_CURSOR, message));
        }
        let total_size: usize = self
            .portals
            .values()
            .chain([portal])
            .map(Portal::get_size)
            .sum();
        if self.portals.len() >= MAX_PORTAL_COUNT || total_size > MAX_TOTAL_PORTAL_SIZE {
            let message = format!(
                "a transaction can have at most {MAX_PORTAL_COUNT} portals \
                 of {MAX_TOTAL_PORTAL_SIZE} bytes in total"
            );
            return Err(Interrupt::create_error(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                message,
            ));
        }
        Ok(self.portal_charge.resize_beyond_allowance(total_size)?)
    }
}

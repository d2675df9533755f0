//! A session's portals: their state, their limits and their removal.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tenure_protocol::statement::{
    CursorId, Execution, Format, IntervalStyle, RowLimit, Settings, Step, TimeZoneId,
};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::CommandTag;

use super::Session;
use super::batch::{Response, StepOutput, measure_values};
use super::held_cursors::HeldRows;
use super::prepared::{LiteralContext, Prepared};
use crate::wire::frontend::EXECUTE_TAG;
use crate::wire::{Interrupt, Outcome};

const MAX_PORTAL_COUNT: usize = 256;
/// The limit for the statements and parameter values of all named portals together.
const MAX_TOTAL_PORTAL_SIZE: usize = 64 << 20;

pub(super) struct Portal {
    pub statement: Rc<Prepared>,
    pub result_formats: Vec<Format>,
    pub arguments: Arguments,
    pub progress: Progress,
    /// The rows of a cursor `WITH HOLD`, or the rest of a `FETCH`.
    pub held_rows: Option<Rc<RefCell<HeldRows>>>,
    /// The settings with which it was started. The writer may have computed its rows in advance.
    pub time_settings: (TimeZoneId, IntervalStyle),
    /// The index in `Session::portal_savepoints` of the first savepoint that is newer than the portal.
    pub next_savepoint_index: Option<usize>,
    /// Why its remaining rows cannot be fetched.
    pub failure: Option<SqlError>,
    /// A held cursor ends with a rollback of the transaction that declared it.
    pub is_uncommitted: bool,
    /// The id under which the writer knows its query before the first execution.
    pub declared_cursor: Option<CursorId>,
    /// The session's settings at its `Bind` or `DECLARE`.
    pub bound_settings: Settings,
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
    pub fn new(statement: Rc<Prepared>, arguments: Arguments, bound_settings: Settings) -> Self {
        Self {
            statement,
            result_formats: Vec::new(),
            arguments,
            progress: Progress::Bound,
            held_rows: None,
            time_settings: Default::default(),
            next_savepoint_index: None,
            failure: None,
            is_uncommitted: true,
            declared_cursor: None,
            bound_settings,
        }
    }

    pub fn is_started(&self) -> bool {
        matches!(self.progress, Progress::Started(_))
    }

    pub fn is_query(&self) -> bool {
        (self.statement.engine_statement)
            .is_some_and(|it| it.tag == CommandTag::SELECT && !it.can_write)
    }

    pub fn mark_failed(&mut self, name: &str) {
        let message =
            format!("portal \"{name:.63}\" cannot be run, because its execution has failed");
        self.failure = Some(SqlError::new(
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
            message,
        ));
    }

    pub fn get_size(&self) -> usize {
        self.statement.get_size() + measure_values(&self.arguments.values)
    }
}

impl Session {
    /// Starts the query of each portal that has not been executed, so that it does not see the
    /// write that follows.
    pub(super) fn open_bound_queries(&mut self) {
        let context = self.get_literal_context();
        let mut executions = Vec::new();
        for (name, portal) in &mut self.portals {
            if portal.progress != Progress::Bound || !portal.is_query() || portal.failure.is_some()
            {
                continue;
            }
            let settings = match portal.get_setting_overrides(self.parameters.get_settings()) {
                Ok(settings) => settings,
                Err(error) => {
                    portal.failure = Some(error);
                    continue;
                }
            };
            self.cursor_count = self.cursor_count.wrapping_add(1) % CursorId::UNUSED.0;
            let cursor = portal
                .declared_cursor
                .unwrap_or(CursorId(self.cursor_count));
            self.open_cursors.push(cursor);
            portal.progress = Progress::Started(Some(cursor));
            portal.time_settings = self.parameters.get_time_settings();
            let arguments = std::mem::take(&mut portal.arguments);
            let execution = Execution {
                settings,
                result_formats: portal.result_formats.clone(),
                result_types: portal.statement.get_result_types(),
                row_limit: Some(RowLimit {
                    cursor,
                    row_count: 0,
                }),
                ..arguments.clone().bind_to(&portal.statement, context)
            };
            executions.push((name.clone(), arguments, execution));
        }
        for (name, arguments, execution) in executions {
            self.push_transactional_step(Step::Execute(execution), StepOutput::Discard, false);
            (self.batch).push_response(Response::PortalOpened(name, arguments.into()));
        }
    }

    /// Takes back a [`Response::PortalAdvanced`], which has just been removed from the end of a failed batch.
    /// The portal has failed unless `is_unused`.
    pub(super) fn undo_portal_advance(
        &mut self,
        name: &str,
        arguments: Option<Box<Arguments>>,
        is_unused: bool,
    ) {
        match (self.portals.get_mut(name), arguments) {
            (Some(portal), _) if !is_unused => portal.mark_failed(name),
            (Some(portal), Some(arguments)) => {
                (self.open_cursors)
                    .retain(|open| portal.progress != Progress::Started(Some(*open)));
                (portal.progress, portal.arguments) = (Progress::Bound, *arguments);
            }
            _ => {}
        }
    }

    /// Precedes a step that may make the writer compute the open cursors' rows with the current settings.
    pub(super) fn invalidate_cursors_with_other_settings(&mut self) {
        let settings = self.parameters.get_time_settings();
        for portal in self.portals.values_mut() {
            if let Progress::Started(Some(cursor)) = portal.progress
                && portal.time_settings != settings
                && self.open_cursors.contains(&cursor)
            {
                portal
                    .failure
                    .get_or_insert_with(create_time_settings_error);
            }
        }
    }

    /// Has the writer check the values of a portal that may never be executed.
    pub(super) async fn check_bound_values(&mut self, portal: &Portal) -> Outcome {
        let (statement, mut arguments) = (portal.statement.clone(), portal.arguments.clone());
        if statement.description.get().is_none() {
            self.request_description(&statement);
            self.run_batch().await?;
        }
        // The writer decodes all values up to the last one that the query uses.
        arguments.values.push(None);
        let sql = format!("SELECT ${}::int", statement.get_parameter_types().len() + 1);
        let execution = Execution {
            parameter_types: statement.get_execution_types(),
            parameter_formats: arguments.formats,
            parameters: arguments.values,
            ..Execution::new(sql.into())
        };
        self.push_step(Step::Execute(execution), StepOutput::Discard);
        self.run_batch().await
    }

    /// Opens and closes the query of `portal`, so that the writer notices if its rows change before they
    /// are fetched, or locks them.
    pub(super) fn push_declaration(&mut self, portal: &mut Portal) {
        let statement = &portal.statement;
        self.cursor_count = self.cursor_count.wrapping_add(1) % CursorId::UNUSED.0;
        let cursor = *portal.declared_cursor.insert(CursorId(self.cursor_count));
        let step = Step::Execute(Execution {
            result_types: statement.get_result_types(),
            row_limit: Some(RowLimit {
                cursor,
                row_count: 0,
            }),
            ..(portal.arguments.clone()).bind_to(statement, self.get_literal_context())
        });
        for step in [step, Step::CloseCursor(cursor)] {
            self.push_transactional_step(step, StepOutput::Discard, false);
        }
    }

    /// Directly precedes a `Fetch` of `statement`, whose calls then get the current settings.
    pub(super) fn push_fetch_settings(&mut self, statement: &Prepared) {
        if str::from_utf8(&statement.sql).is_ok_and(tenure_sql_core::has_call_with_effect) {
            self.push_step(
                Step::describe(Bytes::new(), Vec::new()),
                StepOutput::Discard,
            );
        }
    }

    /// Precedes a `Flush`, which outside a block is how a client learns of a `Bind` before its `Execute`.
    pub(super) fn declare_implicit_portals(&mut self) {
        // Some drivers flush after each message without waiting, and their queries must stay autocommit.
        if self.transaction.is_block()
            || self
                .client
                .peek_messages()
                .take(5)
                .any(|(tag, _)| tag == EXECUTE_TAG)
        {
            return;
        }
        let is_undeclared = |_: &SmolStr, portal: &mut Portal| {
            portal.progress == Progress::Bound
                && portal.is_query()
                && portal.declared_cursor.is_none()
        };
        for (name, mut portal) in Vec::from_iter(self.portals.extract_if(is_undeclared)) {
            self.push_declaration(&mut portal);
            self.portals.insert(name, portal);
        }
    }

    /// Adds a step that only fixes the transaction's snapshot, and restarts its idle timeout.
    pub(super) fn push_empty_step(&mut self) {
        let step = Step::CloseCursor(CursorId::UNUSED);
        self.push_transactional_step(step, StepOutput::Discard, false);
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
        self.portals.retain(|_, portal| portal.is_holdable());
        (self.portals.values_mut()).for_each(|portal| portal.is_uncommitted = false);
        self.portal_savepoints.clear();
        self.portal_charge
            .shrink_to(self.portals.values().map(Portal::get_size).sum());
        self.open_cursors.clear();
    }

    /// Forgets the portals that may have been bound after the message that failed, and the unnamed one.
    pub(super) fn drop_unconfirmed_portals(&mut self) {
        (self.portals)
            .retain(|_, portal| portal.is_started() || portal.next_savepoint_index.is_some());
        self.portals.remove("");
    }

    /// Precedes a simple query, at which PostgreSQL closes the unnamed portal. Only a declared one is worth a step, since
    /// the writer would refuse to drop or truncate its tables.
    pub(super) fn close_declared_unnamed_portal(&mut self) {
        if (self.portals.get("")).is_some_and(|portal| portal.declared_cursor.is_some()) {
            let portal = self.portals.remove("");
            self.close_cursor(portal);
        }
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
                    !portal.is_holdable()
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
        let cursor = portal.and_then(|portal| match portal.progress {
            Progress::Started(cursor) => {
                let index = self
                    .open_cursors
                    .iter()
                    .position(|open| Some(*open) == cursor)?;
                Some(self.open_cursors.swap_remove(index))
            }
            _ => portal.declared_cursor,
        });
        if let (Some(cursor), Ok(())) = (cursor, self.check_not_failed()) {
            let step = Step::CloseCursor(cursor);
            self.push_step(step.clone(), StepOutput::Bookkeeping(step.into()));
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

pub(super) fn create_time_settings_error() -> SqlError {
    let message =
        "fetching from a cursor after TimeZone or IntervalStyle has changed is not supported";
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        .with_hint("Set it before you open the cursor.")
}

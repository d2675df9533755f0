//! Rows that the gateway keeps: those of a cursor `WITH HOLD`, which so pins no writer and survives the loss of one, and
//! those of a `FETCH` after the row limit of its execution.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::{Buf, BytesMut};
use tenure_protocol::statement::{Column, Execution, IntervalStyle, Step, TimeZoneId};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::{CommandTag, Fetch, Type};

use super::Session;
use super::batch::StepOutput;
use super::portals::{Portal, Progress};
use super::statements::ResultOptions;
use super::transaction::Transaction;
use crate::limits::MemoryCharge;
use crate::wire::backend::{self, Signal};
use crate::wire::{Interrupt, Outcome};

/// For all of a session's held cursors together.
const MAX_HELD_SIZE: usize = 64 << 20;

pub(super) struct HeldRows {
    /// The `DataRow` messages that have not been fetched.
    rows: BytesMut,
    /// The size of all rows, which stay allocated until the cursor is closed.
    size: usize,
    max_size: usize,
    charge: MemoryCharge,
    error: Option<SqlError>,
}

/// A running `FETCH` that may have more rows than its execution permits.
pub(super) struct LimitedFetch {
    /// How many more rows the client gets now.
    free_count: u32,
    held: Rc<RefCell<HeldRows>>,
}

/// Returns the size of the first message of `rows`.
fn find_row_size(rows: &[u8]) -> Option<usize> {
    Some(1 + rows.get(1..5)?.get_u32() as usize).filter(|size| *size <= rows.len())
}

impl HeldRows {
    fn create_shared(max_size: usize, charge: MemoryCharge) -> Rc<RefCell<Self>> {
        Rc::new(RefCell::new(Self {
            rows: BytesMut::new(),
            size: 0,
            max_size,
            charge,
            error: None,
        }))
    }

    pub fn copy_rows(&self) -> Vec<u8> {
        self.rows.to_vec()
    }

    /// `rows` is a result of [`Self::copy_rows`] in another process.
    pub fn restore(rows: &[u8], charge: MemoryCharge) -> Result<Rc<RefCell<Self>>, SqlError> {
        let held = Self::create_shared(rows.len(), charge);
        held.borrow_mut().append_rows(rows)?;
        Ok(held)
    }

    pub fn append_rows(&mut self, rows: &[u8]) -> Result<(), SqlError> {
        self.size += rows.len();
        if self.error.is_none() {
            self.error = self
                .reserve_memory()
                .map(|()| self.rows.extend_from_slice(rows))
                .err();
        }
        self.error.clone().map_or(Ok(()), Err)
    }

    fn reserve_memory(&mut self) -> Result<(), SqlError> {
        if self.size > self.max_size {
            let message = format!("the rows of cursors WITH HOLD exceed {MAX_HELD_SIZE} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Declare the cursor in a transaction, without HOLD."));
        }
        self.charge.resize(self.size)
    }

    fn take_row(&mut self) -> Option<BytesMut> {
        find_row_size(&self.rows).map(|size| self.rows.split_to(size))
    }
}

impl Portal {
    /// Returns whether it is a cursor `WITH HOLD`, which belongs to no transaction.
    pub fn is_holdable(&self) -> bool {
        self.held_rows.is_some() && self.statement.engine_statement.is_some()
    }

    /// Returns whether it has held rows whose text would be different under `time_settings`.
    pub fn has_outdated_rows(&self, time_settings: (TimeZoneId, IntervalStyle)) -> bool {
        let is_outdated = |column: &Column| match Type::from_oid(column.type_oid)
            .map(|it| it.get_element_type().unwrap_or(it))
        {
            Some(Type::Timestamptz(_)) => self.time_settings.0 != time_settings.0,
            Some(Type::Interval) => self.time_settings.1 != time_settings.1,
            _ => false,
        };
        self.is_holdable() && self.statement.get_columns().iter().any(is_outdated)
    }
}

impl Session {
    fn create_held_rows(&self) -> Rc<RefCell<HeldRows>> {
        let other_cursors = self.portals.values().filter_map(|it| it.held_rows.as_ref());
        let max_size = MAX_HELD_SIZE.saturating_sub(other_cursors.map(|it| it.borrow().size).sum());
        HeldRows::create_shared(max_size, self.handle.get_limits().create_charge())
    }

    /// Runs all of `fetch`, as PostgreSQL does. Its portal `name` keeps the rows after the first `row_count`.
    pub(super) async fn run_limited_fetch(
        &mut self,
        name: &str,
        fetch: Fetch,
        options: ResultOptions,
        row_count: u32,
    ) -> Outcome {
        self.run_batch().await?;
        self.batch.limited_fetch = Some(LimitedFetch {
            free_count: row_count,
            held: self.create_held_rows(),
        });
        let mut outcome = self.fetch_from_cursor(fetch, options).await;
        if outcome.is_ok() {
            outcome = self.run_batch().await;
        }
        let limited_fetch = self.batch.limited_fetch.take();
        outcome?;
        self.get_portal(name)?.held_rows = limited_fetch
            .filter(|it| it.free_count == 0)
            .map(|it| it.held);
        Ok(())
    }

    /// `rows` are whole messages.
    pub(super) fn append_result_rows(&mut self, rows: &[u8]) {
        let Some(fetch) = &mut self.batch.limited_fetch else {
            return self.client.append_rows(rows);
        };
        let mut sent_size = 0;
        while fetch.free_count > 0
            && let Some(size) = find_row_size(&rows[sent_size..])
        {
            (sent_size, fetch.free_count) = (sent_size + size, fetch.free_count - 1);
        }
        let (sent_rows, later_rows) = rows.split_at(sent_size);
        self.client.append_rows(sent_rows);
        if fetch.held.borrow_mut().append_rows(later_rows).is_err() {
            // Drivers accept more rows than they have requested, and would fail otherwise.
            self.client.append_rows(&fetch.held.borrow().rows);
            self.client.append_rows(later_rows);
            self.batch.limited_fetch = None;
        }
    }

    /// Ends an execution whose statement has produced `row_count` rows.
    pub(super) fn write_completion(&mut self, tag: CommandTag, row_count: u64) {
        let output = &mut self.client.output;
        match (self.batch.limited_fetch.as_ref()).is_some_and(|it| it.free_count == 0) {
            true => backend::write_signal(output, Signal::PortalSuspended),
            false => backend::write_command_complete(output, tag.with_row_count(row_count)),
        }
    }

    /// Runs the query of `portal` in a transaction of its own, and keeps all of its rows.
    pub(super) async fn hold_rows(&mut self, portal: &mut Portal) -> Outcome {
        if self.transaction != Transaction::Idle || self.is_running_script {
            let message = "a cursor WITH HOLD inside a transaction is not supported";
            let error = SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message);
            return Err(error
                .with_hint("Declare it in a query of its own, before BEGIN.")
                .into());
        }
        let held = self.create_held_rows();
        let arguments = std::mem::take(&mut portal.arguments);
        let execution = Execution {
            result_types: portal.statement.get_result_types(),
            ..arguments.bind_to(&portal.statement, self.get_literal_context())
        };
        self.push_transactional_step(
            Step::Execute(execution),
            StepOutput::Hold(held.clone()),
            false,
        );
        // Its writes may commit only once all rows have fit.
        match str::from_utf8(&portal.statement.sql).is_ok_and(tenure_sql_core::has_call_with_effect)
        {
            true => self.wrap_lone_statement(),
            false => self.end_implicit_transaction(StepOutput::Discard),
        }
        match (self.run_batch().await, held.borrow_mut().error.take()) {
            // The session has canceled the query for that error.
            (Ok(()) | Err(Interrupt::Error(_)), Some(error)) => return Err(error.into()),
            (outcome, _) => outcome?,
        }
        if self.transaction == Transaction::Implicit {
            self.end_implicit_transaction(StepOutput::Discard);
            self.run_batch().await?;
        }
        (portal.progress, portal.held_rows) = (Progress::Started(None), Some(held));
        portal.time_settings = self.parameters.get_time_settings();
        Ok(())
    }

    /// Like [`Self::execute_portal`], for a held cursor.
    pub(super) async fn send_held_rows(
        &mut self,
        name: &str,
        row_count: u32,
        tag: Option<CommandTag>,
    ) -> Outcome {
        self.check_not_failed()?;
        self.run_batch().await?;
        let portal = self.get_portal(name)?;
        let own_tag = if portal.is_holdable() {
            CommandTag::SELECT
        } else {
            CommandTag::FETCH
        };
        let held = portal.held_rows.clone();
        let mut sent_count = 0;
        while (row_count == 0 || sent_count < row_count)
            && let Some(row) = held.as_ref().and_then(|held| held.borrow_mut().take_row())
        {
            if tag != Some(CommandTag::MOVE) {
                self.append_result_rows(&row);
            }
            sent_count += 1;
            // This flushes a full output buffer.
            self.run_batch().await?;
        }
        match tag {
            None if row_count > 0 && sent_count == row_count => {
                backend::write_signal(&mut self.client.output, Signal::PortalSuspended)
            }
            _ => self.write_completion(tag.unwrap_or(own_tag), sent_count.into()),
        }
        Ok(())
    }
}

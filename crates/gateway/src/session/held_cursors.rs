//! Cursors `WITH HOLD`. The gateway keeps their rows, so they pin no writer and survive the loss of one.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::{Buf, BytesMut};
use tenure_protocol::statement::{Column, Execution, IntervalStyle, Step, TimeZoneId};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::{CommandTag, Type};

use super::Session;
use super::batch::StepOutput;
use super::portals::{Portal, Progress};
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
        let size = 1 + self.rows.get(1..5)?.get_u32() as usize;
        (size <= self.rows.len()).then(|| self.rows.split_to(size))
    }
}

impl Portal {
    /// Returns whether it has held rows whose text would be different under `time_settings`.
    pub fn has_outdated_rows(&self, time_settings: (TimeZoneId, IntervalStyle)) -> bool {
        let is_outdated = |column: &Column| match Type::from_oid(column.type_oid)
            .map(|it| it.get_element_type().unwrap_or(it))
        {
            Some(Type::Timestamptz(_)) => self.time_settings.0 != time_settings.0,
            Some(Type::Interval) => self.time_settings.1 != time_settings.1,
            _ => false,
        };
        self.held_rows.is_some() && self.statement.get_columns().iter().any(is_outdated)
    }
}

impl Session {
    /// Runs the query of `portal` in a transaction of its own, and keeps all of its rows.
    pub(super) async fn hold_rows(&mut self, portal: &mut Portal) -> Outcome {
        if self.transaction != Transaction::Idle || self.is_running_script {
            let message = "a cursor WITH HOLD inside a transaction is not supported";
            let error = SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message);
            return Err(error
                .with_hint("Declare it in a query of its own, before BEGIN.")
                .into());
        }
        let other_cursors = self.portals.values().filter_map(|it| it.held_rows.as_ref());
        let max_size = MAX_HELD_SIZE - other_cursors.map(|it| it.borrow().size).sum::<usize>();
        let held = HeldRows::create_shared(max_size, self.handle.get_limits().create_charge());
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
        match str::from_utf8(&portal.statement.sql).is_ok_and(tenure_sql::has_call_with_effect) {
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
        let held = self.get_portal(name)?.held_rows.clone();
        let mut sent_count = 0;
        while (row_count == 0 || sent_count < row_count)
            && let Some(row) = held.as_ref().and_then(|held| held.borrow_mut().take_row())
        {
            if tag != Some(CommandTag::MOVE) {
                self.client.append_rows(&row);
            }
            sent_count += 1;
            // This flushes a full output buffer.
            self.run_batch().await?;
        }
        let output = &mut self.client.output;
        match tag {
            None if row_count > 0 && sent_count == row_count => {
                backend::write_signal(output, Signal::PortalSuspended)
            }
            _ => {
                let tag = tag.unwrap_or(CommandTag::SELECT);
                backend::write_command_complete(output, tag.with_row_count(sent_count.into()));
            }
        }
        Ok(())
    }
}

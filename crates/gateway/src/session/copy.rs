//! `COPY` from and to the client. The writer sees an INSERT for each batch of rows, or one SELECT.

use std::mem::take;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::SqlState;
use tenure_protocol::statement::{Execution, Format, Step};
use tenure_sql_core::{
    CommandTag, CopyDecoder, CopyEncoder, CopyOptions, build_copy_column_query, pack_row,
};
use tokio::time::{Instant, Sleep, sleep};

use super::Session;
use super::batch::{CopyOutput, StepOutput};
use super::prepared::Prepared;
use super::statements::decode_sql;
use crate::routing::create_cancel_error;
use crate::wire::backend::{self, CopyDirection};
use crate::wire::frontend::Message;
use crate::wire::{Interrupt, Outcome};

/// Rows are sent to the writer once they have this many bytes.
const ROW_BATCH_SIZE: usize = 256 << 10;

/// Decides when a cancel or a timeout ends the wait for the client's data.
struct CopyInterrupts {
    /// `None` without a `statement_timeout`.
    timer: Option<Pin<Box<Sleep>>>,
    /// A driver sends a `Sync` with its `Execute`, before it knows that the statement is a COPY, and expects no
    /// `ReadyForQuery` for it. After an error it would get one, so no error may precede the message that shows
    /// whether there is such a `Sync`.
    is_sync_possible: bool,
}

impl CopyInterrupts {
    fn poll_timeout(&mut self, context: &mut Context<'_>) -> bool {
        (self.timer.as_mut()).is_some_and(|it| {
            it.deadline() <= Instant::now() || it.as_mut().poll(context).is_ready()
        })
    }
}

impl Session {
    pub(super) async fn copy_from_client(
        &mut self,
        sql: &Bytes,
        options: CopyOptions,
        is_extended_protocol: bool,
    ) -> Outcome {
        // A cancel that arrived earlier was meant for another statement.
        self.handle.take_cancel_request();
        self.handle.start_statement(sql);
        let mut timeouts = self.parameters.get_timeouts();
        self.handle
            .get_resource_limits()
            .limit_timeouts(&mut timeouts);
        let timeout = Duration::from_millis(timeouts.statement_ms.into());
        let mut interrupts = CopyInterrupts {
            timer: (!timeout.is_zero()).then(|| Box::pin(sleep(timeout))),
            is_sync_possible: is_extended_protocol,
        };
        let statement = Prepared::new(
            decode_sql(sql)?,
            None,
            Vec::new(),
            self.get_literal_context(),
        );
        let initial_columns = self.describe_copy_columns(sql)?;
        self.request_description(&statement);
        self.run_batch().await?;
        let (format, column_count) = (
            options.get_value_format(),
            statement.get_parameter_types().len(),
        );
        let output = &mut self.client.output;
        backend::write_copy_response(output, CopyDirection::In, format, column_count);
        self.client.is_copying_in = true;
        self.flush_output().await?;

        self.batch.skipped_row_count = 0;
        self.push_copy_step(&statement, format, None);
        let (decoder, mut rows) = (CopyDecoder::new(options, column_count), Vec::new());
        let result = self
            .read_rows(decoder, &statement, format, &mut rows, &mut interrupts)
            .await;
        // The rows before a malformed one still run, so that the first error is reported.
        self.push_rows(&statement, format, rows);
        let row_count = result?;
        self.push_copy_step(&statement, format, Some(Bytes::new()));
        // The writer resolves the columns again for each batch. A migration can change them until the first one.
        let final_columns = self.describe_copy_columns(sql)?;
        self.run_batch().await?;
        let [initial_columns, final_columns] = [&initial_columns, &final_columns].map(|query| {
            let columns = query
                .description
                .get()
                .into_iter()
                .flat_map(|it| &it.columns);
            columns.map(|column| (&column.name, column.type_oid))
        });
        if initial_columns.ne(final_columns) {
            let message =
                "could not serialize access: a schema change has altered the columns of this COPY";
            return Err(Interrupt::create_error(
                SqlState::SERIALIZATION_FAILURE,
                message,
            ));
        }
        let row_count = row_count.saturating_sub(self.batch.skipped_row_count);
        self.handle.record_copied_rows(sql, row_count);
        let tag = CommandTag::COPY.with_row_count(row_count);
        backend::write_command_complete(&mut self.client.output, tag);
        Ok(())
    }

    /// The result has its description after the next batch.
    fn describe_copy_columns(&mut self, sql: &Bytes) -> Outcome<Rc<Prepared>> {
        let query_sql = build_copy_column_query(decode_sql(sql)?)?;
        let query = Prepared::new(&query_sql, None, Vec::new(), self.get_literal_context());
        let step = Step::describe(query.sql.clone(), Vec::new());
        self.push_transactional_step(step, StepOutput::Description(query.clone()), false);
        Ok(query)
    }

    pub(super) fn copy_to_client(&mut self, sql: &Bytes, options: CopyOptions) {
        let format = options.get_value_format();
        let step = Step::Execute(Execution {
            result_formats: vec![format],
            ..Execution::new(sql.clone())
        });
        let encoder = CopyEncoder::new(options);
        let output = StepOutput::Copy(Box::new(CopyOutput { encoder, format }));
        // The query may be a write with RETURNING.
        self.push_transactional_step(step, output, true);
    }

    /// Sends every full batch, leaves the last rows in `rows`, and returns the number of all rows.
    async fn read_rows(
        &mut self,
        mut decoder: CopyDecoder,
        statement: &Prepared,
        format: Format,
        rows: &mut Vec<u8>,
        interrupts: &mut CopyInterrupts,
    ) -> Outcome<u64> {
        let mut charge = self.handle.get_limits().create_charge();
        let (mut row_count, mut is_finished) = (0, false);
        while !is_finished {
            is_finished = self.read_copy_data(&mut decoder, interrupts).await?;
            charge.resize_beyond_allowance(decoder.get_buffered_size())?;
            while let Some(row) = decoder.next_row()? {
                pack_row(decoder.get_line_number(), &row, rows);
                row_count += 1;
                if rows.len() >= ROW_BATCH_SIZE {
                    self.push_rows(statement, format, take(rows));
                    self.run_batch().await?;
                }
            }
            if self.is_idle_timer_outdated() {
                self.push_empty_step();
                self.run_batch().await?;
            }
        }
        Ok(row_count)
    }

    /// Passes the next message to `decoder`, and returns whether it was the last.
    async fn read_copy_data(
        &mut self,
        decoder: &mut CopyDecoder,
        interrupts: &mut CopyInterrupts,
    ) -> Outcome<bool> {
        let message = loop {
            // Between its requests, neither the router nor the writer knows that the statement runs.
            let poll_message = |context: &mut Context<'_>| {
                if !interrupts.is_sync_possible {
                    let is_timeout = interrupts.poll_timeout(context);
                    if is_timeout || self.handle.take_cancel_request() {
                        return Poll::Ready(Err(create_cancel_error(is_timeout).into()));
                    }
                }
                self.client.poll_message(context)
            };
            match self.handle.guard_io(poll_message).await? {
                Message::Flush if interrupts.is_sync_possible => {}
                message => break message,
            }
        };
        interrupts.is_sync_possible = false;
        match message {
            Message::CopyData(data) => decoder.push(&data),
            Message::CopyDone => {
                decoder.finish();
                return Ok(true);
            }
            Message::CopyFail(reason) => {
                let message = format!(
                    "COPY from stdin failed: {}",
                    String::from_utf8_lossy(&reason)
                );
                return Err(Interrupt::create_error(SqlState::QUERY_CANCELED, message));
            }
            Message::Flush | Message::Sync => {}
            Message::Terminate => return Err(Interrupt::Disconnected),
            _ => {
                return Err(Interrupt::create_violation(
                    "unexpected message during COPY from stdin",
                ));
            }
        }
        Ok(false)
    }

    fn push_rows(&mut self, statement: &Prepared, format: Format, rows: Vec<u8>) {
        if !rows.is_empty() {
            self.push_copy_step(statement, format, Some(rows.into()));
        }
    }

    /// The writer fires the `BEFORE` statement triggers if `rows` is `None`, and the `AFTER` ones if it is empty.
    fn push_copy_step(&mut self, statement: &Prepared, format: Format, rows: Option<Bytes>) {
        let step = Step::Execute(Execution {
            parameter_types: statement.get_parameter_types(),
            parameter_formats: vec![format],
            parameters: vec![rows],
            result_types: Some(Vec::new()),
            ..Execution::new(statement.sql.clone())
        });
        self.push_transactional_step(step, StepOutput::SkippedRowCount, true);
    }
}

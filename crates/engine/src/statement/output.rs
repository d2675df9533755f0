//! The outputs of a request that have not been sent yet.

use bytes::Bytes;
use tenure_pages::PageStore;
use tenure_protocol::statement::Output;
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::task::{Interrupt, create_suspension_error};

use crate::OutputSink;
use crate::task::Task;
use crate::transaction::Portal;

/// A statement whose first rows can be sent.
pub struct StartedStatement {
    /// Present if the client has not been told the result's columns.
    pub description: Option<Output>,
    /// An error is that of `OR FAIL` or `RAISE(FAIL)`, which keep the statement's earlier writes.
    pub portal: Result<Portal, SqlError>,
}

/// Outputs are sent as a partial once they pass this size.
const PARTIAL_SIZE: usize = 256 << 10;

pub struct OutputBuffer<'a, S> {
    sink: &'a mut S,
    outputs: Vec<Output>,
    size: usize,
    /// A step of the request has committed.
    pub has_commit: bool,
    /// The running step has a savepoint, to which its error rolls back. That must not wait for a stalled client.
    pub has_savepoint: bool,
}

impl<'a, S: OutputSink> OutputBuffer<'a, S> {
    pub fn new(sink: &'a mut S) -> Self {
        Self {
            sink,
            outputs: Vec::new(),
            size: 0,
            has_commit: false,
            has_savepoint: false,
        }
    }

    pub fn push(&mut self, output: Output) {
        self.size += output.get_size();
        self.outputs.push(output);
    }

    pub fn push_rows(&mut self, rows: Bytes) {
        if !rows.is_empty() {
            self.push(Output::Rows(rows));
        }
    }

    pub fn push_notices(&mut self, task: &Task) {
        task.environment
            .nested
            .borrow_mut()
            .take_notices()
            .into_iter()
            .for_each(|it| self.push(it));
    }

    /// Follows a step that has succeeded. Its last output ends it, so the notices must precede that.
    pub fn insert_notices(&mut self, task: &Task) {
        let position = self.outputs.len().saturating_sub(1);
        self.push_notices(task);
        if self.outputs.len() > position {
            self.outputs[position..].rotate_left(1);
        }
    }

    pub fn get_free_size(&self) -> usize {
        PARTIAL_SIZE.saturating_sub(self.size)
    }

    pub fn get_position(&self) -> usize {
        self.outputs.len()
    }

    pub fn truncate(&mut self, position: usize) {
        let removed = self.outputs.drain(position.min(self.outputs.len())..);
        self.size -= removed.map(|output| output.get_size()).sum::<usize>();
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        self.size = 0;
        std::mem::take(&mut self.outputs)
    }

    /// Sends the outputs if there are enough for a partial.
    pub async fn flush(&mut self, task: &Task, store: &PageStore) -> Result<(), SqlError> {
        if self.size <= PARTIAL_SIZE {
            return Ok(());
        } else if task.control.get_interrupt() == Some(Interrupt::Suspend) && !task.is_committing()
        {
            return Err(create_suspension_error());
        }
        task.progress.has_sent_partial.set(true);
        let outputs = self.take_outputs();
        // A cancel must not lose these outputs, which may report a commit.
        let future = self.sink.send_partial(outputs, store.get_head().lsn);
        if self.has_savepoint && !self.has_commit {
            let mut future = Box::pin(future);
            // Its first poll takes the outputs.
            return match futures::poll!(&mut future).is_ready() {
                true => Ok(()),
                false => Box::pin(task.control.wait_until_cancel(future)).await,
            };
        }
        match Box::pin(task.control.wait_until_interrupt(Interrupt::Abort, future)).await {
            Some(()) => Ok(()),
            None if self.has_commit => {
                let message = "the request was interrupted while it sent the result of a commit";
                Err(SqlError::new(
                    SqlState::TRANSACTION_RESOLUTION_UNKNOWN,
                    message,
                ))
            }
            None => task.check_interrupt(),
        }
    }
}

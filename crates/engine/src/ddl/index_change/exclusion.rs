//! Gives a statement the database and its tables, without holding back other writers for long.
//!
//! Each attempt lets the open transactions run for a short timeout, while no new one starts to write.
//! If one of them still has a table afterwards, all go on until the next attempt.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use tenure_protocol::statement::StateId;
use tenure_protocol::{SessionId, SqlError};
use tenure_transaction::{LockRequest, TableMode, TreeId};
use tokio::time::{Instant, sleep};

use crate::state::SessionSlot;
use crate::statement::exclusive::acquire_database;
use crate::statement::scope::RequestContext;
use crate::task::Task;

const INITIAL_TIMEOUT: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A transaction that has outlasted an attempt.
enum Writer {
    Transaction(StateId),
    /// It has not yet finished a request.
    Request(Rc<Task>),
}

impl PartialEq for Writer {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Transaction(left), Self::Transaction(right)) => left == right,
            (Self::Request(left), Self::Request(right)) => Rc::ptr_eq(left, right),
            _ => false,
        }
    }
}

pub struct WriterExclusion<'a> {
    tables: &'a [TreeId],
    /// It grows only while longer transactions keep overlapping, since no attempt could succeed otherwise.
    timeout: Duration,
    started_at: Option<Instant>,
    /// The writers for which the first attempt with this `timeout` waited.
    awaited_writers: Vec<Writer>,
}

impl<'a> WriterExclusion<'a> {
    pub fn new(tables: &'a [TreeId]) -> Self {
        Self {
            tables,
            timeout: INITIAL_TIMEOUT,
            started_at: None,
            awaited_writers: Vec::new(),
        }
    }

    /// Returns false, without any lock, once the next attempt is due.
    pub async fn try_exclude_writers(
        &mut self,
        context: &RequestContext<'_>,
    ) -> Result<bool, SqlError> {
        let (locks, session, task) = (context.get_locks(), context.session, &context.task);
        let started_at = *self.started_at.get_or_insert_with(Instant::now);
        acquire_database(context, Some(self.timeout)).await?;
        let mut requests =
            (self.tables.iter()).map(|it| LockRequest::for_table(*it, TableMode::Exclusive));
        let Some(request) = requests.find(|it| !locks.try_preempt(session, it)) else {
            return Ok(true);
        };
        locks.release_transaction_locks(session);
        // Joining the queue for an instant detects a holder that waits for this session's advisory locks.
        let result = pin!(context.waiter.acquire(task, &request)).now_or_never();
        let holders = locks.get_table().list_blocking_sessions(session);
        locks.release_transaction_locks(session);
        result.transpose()?;
        let writers = Vec::from_iter(
            holders
                .into_iter()
                .filter_map(|it| find_writer(context, it)),
        );
        if !writers.iter().any(|it| self.awaited_writers.contains(it)) {
            if !self.awaited_writers.is_empty() {
                self.timeout = self.timeout * 3 / 2;
            }
            self.awaited_writers = writers;
        }
        let wait_time = started_at.elapsed();
        let delay = wait_time.min(MAX_RETRY_DELAY).max(4 * self.timeout);
        context
            .waiter
            .continue_wait(task, wait_time, sleep(delay))
            .await?;
        Ok(false)
    }
}

fn find_writer(context: &RequestContext<'_>, session: SessionId) -> Option<Writer> {
    let sessions = context.shared.sessions.borrow();
    let slot = sessions.get(&session)?;
    match (slot.get_transfer_readiness().transaction, slot) {
        (Some(id), _) => Some(Writer::Transaction(id)),
        (None, SessionSlot::Running(task)) => Some(Writer::Request(task.clone())),
        (None, SessionSlot::Idle(_)) => None,
    }
}

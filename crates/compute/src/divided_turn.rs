//! Divides the turns of a database in which sessions queue for locks.
//!
//! A lock's holder waits twice for each statement: until the thread reads its request, and until it reads the acceptors'
//! confirmation. So the thread polls for I/O between the requests that run one at a time anyway. The others stay
//! together as the turn's last part, because a batch costs much less than its requests would by themselves.
//! `journal/decisions/transactions/divided-turns.md` has the measurements.

use std::cell::Cell;

use tenure_engine::may_join_batch;
use tenure_protocol::SessionId;
use tenure_protocol::statement::Request;

use crate::writer_handle::WriterHandle;

/// A poll costs about a tenth of a request.
const MAX_PART_LENGTH: usize = 3;
/// A shorter queue for locks is not what limits the database.
const MIN_WAITER_COUNT: usize = 3;

#[derive(Default)]
pub struct DividedTurn {
    /// How many more requests run before the last part, or `None` between turns. It is fixed at the start, so that
    /// arrivals cannot postpone the end of the turn.
    remaining_count: Cell<Option<usize>>,
}

impl DividedTurn {
    /// Returns the requests of the next part, or none if the rest of the turn is due.
    pub fn take_part(&self, writer: &WriterHandle) -> Vec<(SessionId, Request)> {
        let remaining_count =
            (self.remaining_count.take()).unwrap_or_else(|| count_divisible_requests(writer));
        if remaining_count == 0 {
            return Vec::new();
        }
        let mut indexes = 0..remaining_count.min(MAX_PART_LENGTH);
        let part = writer
            .take_early_requests(|_, request| !may_join_batch(request) && indexes.next().is_some());
        if !part.is_empty() {
            self.remaining_count.set(Some(remaining_count - part.len()));
        }
        part
    }
}

fn count_divisible_requests(writer: &WriterHandle) -> usize {
    let engine = writer.get_engine();
    // With executors, a turn only dispatches its statements, and is short anyway.
    if engine
        .is_none_or(|it| it.count_settled_waiters() < MIN_WAITER_COUNT || it.has_active_executors())
    {
        return 0;
    }
    let machine = writer.get_machine();
    let requests = machine.iter_early_requests();
    requests.filter(|request| !may_join_batch(request)).count()
}

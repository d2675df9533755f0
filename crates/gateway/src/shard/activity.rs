//! What one session is running, and since when.

use std::time::Instant;

use smol_str::SmolStr;
use tenure_protocol::DatabaseId;

use tenure_protocol::messages::activity::ActivityState;
use tenure_protocol::statement::Request;

use super::statistics::{
    MAX_QUERY_SIZE, RequestCounters, RunningStatement, StatementStatistics, iter_statement_texts,
};
use crate::routing::Delivery;
use crate::wire::backend::TransactionStatus;

pub(super) struct Activity {
    pub user: SmolStr,
    counters: RequestCounters,
    pub state: ActivityState,
    /// The statements of the last request.
    pub query: Vec<u8>,
    pub session_start: Instant,
    pub transaction_start: Option<Instant>,
    pub query_start: Option<Instant>,
    pub state_change: Instant,
}

impl Activity {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            user: SmolStr::default(),
            counters: RequestCounters::default(),
            state: ActivityState::Idle,
            query: Vec::new(),
            session_start: now,
            transaction_start: None,
            query_start: None,
            state_change: now,
        }
    }

    pub fn start_request(
        &mut self,
        statistics: &mut StatementStatistics,
        database: DatabaseId,
        request: &Request,
    ) {
        self.counters.start_request(statistics, database, request);
        self.start_statements(iter_statement_texts(request).flatten());
    }

    /// Each of `texts` has at most `MAX_QUERY_SIZE` bytes.
    pub fn start_statements<'a>(&mut self, texts: impl IntoIterator<Item = &'a [u8]>) {
        let now = Instant::now();
        for (index, text) in texts.into_iter().enumerate() {
            if index == 0 {
                self.query.clear();
                (self.state, self.query_start, self.state_change) =
                    (ActivityState::Active, Some(now), now);
                self.transaction_start.get_or_insert(now);
            } else if self.query.len() + text.len() < MAX_QUERY_SIZE {
                self.query.extend_from_slice(b"; ");
            } else {
                break;
            }
            self.query.extend_from_slice(text);
        }
    }

    pub fn record_delivery(&mut self, delivery: &Delivery) {
        match delivery {
            Delivery::Partial(outputs) => return self.counters.record_outputs(outputs),
            Delivery::Reply(reply) => {
                self.counters.record_outputs(&reply.outputs);
                if let Some(error) = &reply.error {
                    self.counters.record_error(error);
                }
            }
            Delivery::Failed(_) => {}
            _ => return,
        }
        self.finish_request();
    }

    pub fn find_running_statement(&self) -> Option<RunningStatement> {
        self.counters
            .find_running_statement(self.state_change.elapsed())
    }

    /// Counts a request that is still running.
    pub fn finish_session(&mut self) {
        self.counters.record_interrupt();
        self.finish_request();
    }

    fn finish_request(&mut self) {
        let start = std::mem::replace(&mut self.state_change, Instant::now());
        self.counters.finish_request(self.state_change - start);
    }

    pub fn set_status(&mut self, status: TransactionStatus) {
        self.state = match status {
            TransactionStatus::Idle => ActivityState::Idle,
            TransactionStatus::Open => ActivityState::IdleInTransaction,
            TransactionStatus::Failed => ActivityState::IdleInFailedTransaction,
        };
        if self.state == ActivityState::Idle {
            self.transaction_start = None;
        } else if self.transaction_start.is_none() {
            // The gateway has answered a `BEGIN` by itself.
            self.state_change = *self.transaction_start.insert(Instant::now());
        }
    }
}

//! Sends the requests of a shard's writers to the controller, and bounds the periodic ones.
//!
//! A call is repeated until the leader decides it. Without a bound, a slow leader would therefore
//! receive ever more requests, and never recover.

use std::cell::RefCell;

use rustc_hash::FxHashSet;
use tenure_node::ControllerClient;
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, WriterRequest,
};
use tenure_protocol::{DatabaseId, WriterId};
use tokio::sync::Semaphore;

/// For each kind of periodic request.
const MAX_CONCURRENT_CALL_COUNT: usize = 32;
const PENDING_CALL_GAUGE: &str = "tenure_compute_pending_controller_calls";

pub struct ControllerCalls {
    client: ControllerClient,
    idle_report_permits: Semaphore,
    session_list_permits: Semaphore,
    /// The writers whose idle report is queued or unanswered.
    idle_writers: RefCell<FxHashSet<WriterId>>,
}

impl ControllerCalls {
    pub fn new(client: ControllerClient) -> Self {
        Self {
            client,
            idle_report_permits: Semaphore::new(MAX_CONCURRENT_CALL_COUNT),
            session_list_permits: Semaphore::new(MAX_CONCURRENT_CALL_COUNT),
            idle_writers: RefCell::default(),
        }
    }

    /// Returns `None` if `request` repeats an idle report that is still pending.
    pub async fn send_request(
        &self,
        database: DatabaseId,
        writer: WriterId,
        request: WriterRequest,
    ) -> Option<Result<ControllerResponse, ControllerError>> {
        let is_idle_report = request == WriterRequest::ReportIdle;
        if is_idle_report && !self.idle_writers.borrow_mut().insert(writer) {
            return None;
        }
        metrics::gauge!(PENDING_CALL_GAUGE).increment(1);
        let _permit = match request {
            WriterRequest::ReportIdle => Some(self.idle_report_permits.acquire().await),
            WriterRequest::ListSessions => Some(self.session_list_permits.acquire().await),
            _ => None,
        };
        let call = ControllerRequest::Writer {
            database,
            writer,
            request,
        };
        let response = self.client.call(&call).await;
        metrics::gauge!(PENDING_CALL_GAUGE).decrement(1);
        if is_idle_report {
            self.idle_writers.borrow_mut().remove(&writer);
        }
        Some(response)
    }
}

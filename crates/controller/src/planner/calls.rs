//! The calls that a planner has stated, with their replies and retries.

use std::time::Duration;

use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse};
use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse};
use tenure_protocol::messages::gateway_control::{GatewayRequest, GatewayResponse};
use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse};
use tenure_protocol::{DatabaseId, Peer, Revision, Route};

use super::Plan;

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// The number is the shard.
    Compute(Peer, u16, ComputeRequest),
    Acceptor(Peer, AcceptorRequest),
    PageServer(Peer, PageServerRequest),
    Gateway(Peer, GatewayRequest),
    /// [`GatewayRequest::UpdateRoutes`] to one or more gateways. It fails unless all of them answer.
    AnnounceRoute(Vec<Peer>, DatabaseId, Route),
}

impl Call {
    pub fn get_peer(&self) -> &Peer {
        match self {
            Self::Compute(peer, ..)
            | Self::Acceptor(peer, _)
            | Self::PageServer(peer, _)
            | Self::Gateway(peer, _) => peer,
            Self::AnnounceRoute(gateways, ..) => &gateways[0],
        }
    }
}

/// A page server's error counts as a failed call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Compute(ComputeResponse),
    Acceptor(AcceptorResponse),
    PageServer(PageServerResponse),
    Gateway(GatewayResponse),
}

/// Unique within one planner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(u64);

#[derive(Clone, Debug)]
enum CallState {
    Due(Duration),
    InFlight(CallId),
    Answered(Reply),
}

#[derive(Clone, Debug)]
pub(super) struct CallEntry {
    scope: Revision,
    call: Call,
    state: CallState,
    retry_delay: Duration,
    is_stated: bool,
    is_failing: bool,
}

impl CallEntry {
    pub fn get_reply(&self) -> Option<&Reply> {
        match &self.state {
            CallState::Answered(reply) => Some(reply),
            CallState::Due(_) | CallState::InFlight(_) => None,
        }
    }

    fn is_in_flight(&self, id: CallId) -> bool {
        matches!(self.state, CallState::InFlight(sent) if sent == id)
    }

    /// Forgets the call at the end of this pass, as if the pass had not declared it.
    pub fn discard(&mut self) {
        self.is_stated = false;
    }

    pub fn schedule_retry(&mut self, now: Duration) {
        self.state = CallState::Due(now + self.retry_delay);
        self.retry_delay = (self.retry_delay * 2).min(MAX_RETRY_DELAY);
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct CallTable {
    entries: Vec<CallEntry>,
    next_id: CallId,
    /// Includes calls that are no longer stated. The table outlives them, or a new one could take a
    /// late reply for the answer to its own call with that id.
    in_flight_count: usize,
}

impl CallTable {
    /// Equal calls with different `scope`s are distinct, and do not share a reply.
    pub fn declare_call(&mut self, scope: Revision, call: Call) -> &mut CallEntry {
        let is_same = |entry: &CallEntry| entry.scope == scope && entry.call == call;
        let index = self.entries.iter().position(is_same).unwrap_or_else(|| {
            self.entries.push(CallEntry {
                scope,
                call,
                state: CallState::Due(Duration::ZERO),
                retry_delay: INITIAL_RETRY_DELAY,
                is_stated: true,
                is_failing: false,
            });
            self.entries.len() - 1
        });
        let entry = &mut self.entries[index];
        entry.is_stated = true;
        entry
    }

    /// Forgets the calls that the pass did not declare, and adds those that are due to `plan`.
    pub fn finish_pass(&mut self, now: Duration, plan: &mut Plan) {
        self.entries
            .retain_mut(|entry| std::mem::take(&mut entry.is_stated));
        for entry in &mut self.entries {
            match entry.state {
                CallState::Due(time) if time > now => plan.limit_deadline(time),
                CallState::Due(_) => {
                    self.next_id.0 += 1;
                    self.in_flight_count += 1;
                    entry.state = CallState::InFlight(self.next_id);
                    plan.calls.push((self.next_id, entry.call.clone()));
                }
                CallState::InFlight(_) | CallState::Answered(_) => {}
            }
        }
    }

    pub fn record_reply(&mut self, id: CallId, reply: Option<Reply>, now: Duration) {
        self.in_flight_count -= 1;
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.is_in_flight(id)) {
            entry.is_failing = reply.is_none();
            match reply {
                Some(Reply::Compute(ComputeResponse::Busy)) | None => entry.schedule_retry(now),
                Some(reply) => entry.state = CallState::Answered(reply),
            }
        }
    }

    pub fn is_call_awaited(&self, id: CallId) -> bool {
        (self.entries.iter()).any(|entry| entry.is_in_flight(id))
    }

    pub fn find_failing_call(&self) -> Option<&Call> {
        let entry = self.entries.iter().find(|entry| entry.is_failing)?;
        Some(&entry.call)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.in_flight_count == 0
    }
}

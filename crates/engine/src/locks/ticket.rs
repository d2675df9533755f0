//! The order in which waiting steps get locks, which outlasts a handoff.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;

/// A step's position in every queue that it joins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tickets {
    last_ticket: Ticket,
    /// Each is for its session's next request. It reserves nothing, in case that never comes.
    suspended_tickets: FxHashMap<SessionId, (Ticket, Duration)>,
}

impl Tickets {
    pub fn create_ticket(&mut self) -> Ticket {
        self.last_ticket.0 += 1;
        self.last_ticket
    }

    /// `wait_time` is how long the suspended step has waited for its current lock.
    pub fn save_ticket(&mut self, session: SessionId, ticket: Ticket, wait_time: Duration) {
        self.suspended_tickets.insert(session, (ticket, wait_time));
    }

    pub fn take_saved_ticket(&mut self, session: SessionId) -> Option<(Ticket, Duration)> {
        self.suspended_tickets.remove(&session)
    }
}

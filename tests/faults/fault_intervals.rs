//! When each fault could affect a client: from its injection until the client's first success after
//! the cluster was seen to have recovered.

use std::time::Instant;

/// The absence of a node, or another fault that a scenario names.
#[derive(Clone, Debug)]
pub struct Outage {
    pub subject: Subject,
    pub started_at: Instant,
    /// When the admin API showed the node `up` again, or the scenario saw the fault's end.
    pub healed_at: Option<Instant>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Subject {
    Node(String),
    /// A failover that a link caused, or that may outlast its node's outage.
    Failover,
}

/// One transaction or connect of a client.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// The session of a transaction, or the gateway of a connect.
    pub client_index: usize,
    pub started_at: Instant,
    pub ended_at: Instant,
    pub is_successful: bool,
}

impl Outage {
    pub fn get_gateway_index(&self) -> Option<usize> {
        let Subject::Node(id) = &self.subject else {
            return None;
        };
        let number: usize = id.strip_prefix("gateway-")?.parse().unwrap();
        Some(number - 1)
    }

    /// Returns whether it can depose a writer without any other outage.
    pub fn may_depose_writer(&self) -> bool {
        match &self.subject {
            Subject::Node(id) => id.starts_with("compute-"),
            Subject::Failover => true,
        }
    }

    /// Returns whether the outage can explain what happened to `request`, given all `requests`.
    pub fn covers_request(&self, request: &Request, requests: &[Request]) -> bool {
        let proves_recovery = |earlier: &Request| {
            earlier.client_index == request.client_index
                && earlier.is_successful
                && self.healed_at.is_some_and(|time| time < earlier.started_at)
                && earlier.ended_at <= request.started_at
        };
        self.started_at <= request.ended_at && !requests.iter().any(proves_recovery)
    }
}

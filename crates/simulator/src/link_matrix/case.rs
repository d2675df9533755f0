//! The dimensions of the matrix.

use std::time::Duration;

use tenure_protocol::Role;

use crate::faults::FaultKind;
use crate::scenario::Scenario;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkCase {
    /// Among controllers, the node and the first peer are the leader.
    pub role: Role,
    pub peer_role: Role,
    /// Otherwise the links to all nodes of `peer_role` are impaired.
    pub has_one_peer: bool,
    pub impairment: Impairment,
    pub activity: Activity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impairment {
    Cut,
    /// What the node sends is lost.
    CutOutbound,
    CutInbound,
    Slow {
        round_trip_ms: u64,
    },
    /// Also loses 10% of the packets in each direction.
    Lossy {
        round_trip_ms: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Steady,
    /// The sessions have prepared statements, which postpone every handoff.
    Pinned,
    /// A database wakes at the fault, and another each second.
    Wake,
    /// A handoff leaves the compute node of the fault.
    HandoffFrom,
    HandoffTo,
}

impl Impairment {
    pub(super) fn is_cut(self) -> bool {
        matches!(self, Self::Cut | Self::CutOutbound | Self::CutInbound)
    }

    pub(super) fn get_recovery_limit(self) -> Duration {
        Duration::from_secs(if self.is_cut() { 3 } else { 10 })
    }
}

impl LinkCase {
    pub fn list_all() -> Vec<Self> {
        use {Activity::*, Impairment::*, Role::*};
        let roles = [Compute, Controller, Gateway, Acceptor, PageServer];
        let impairments = [
            Cut,
            CutOutbound,
            CutInbound,
            Slow { round_trip_ms: 50 },
            Slow { round_trip_ms: 400 },
            Slow { round_trip_ms: 800 },
            Lossy { round_trip_ms: 50 },
        ];
        let mut cases = Vec::new();
        for (role, peer_role) in roles
            .into_iter()
            .flat_map(|role| roles.map(|peer| (role, peer)))
        {
            for impairment in impairments {
                // P4 keeps a pinned writer on a slow node.
                let pinned = impairment.is_cut().then_some(Pinned);
                for activity in [Steady, Wake, HandoffFrom, HandoffTo]
                    .into_iter()
                    .chain(pinned)
                {
                    cases.extend([false, true].map(|has_one_peer| Self {
                        role,
                        peer_role,
                        has_one_peer,
                        impairment,
                        activity,
                    }));
                }
            }
        }
        cases
    }

    /// No healthy set of nodes includes such a gateway, so its clients are not checked.
    pub(super) fn isolates_gateway(self) -> bool {
        self.role == Role::Gateway && self.role.calls(self.peer_role) && !self.has_one_peer
    }

    fn may_lose_writer(self) -> bool {
        use Role::*;
        let is_writer_unreachable = match (self.role, self.peer_role) {
            (Compute, Acceptor | Controller) => !self.has_one_peer,
            (Compute, Gateway) => true,
            (Gateway, Compute) => self.has_one_peer,
            _ => false,
        };
        is_writer_unreachable && self.impairment.is_cut()
    }

    pub(super) fn build_scenario(self) -> Scenario {
        Scenario {
            database_count: if self.activity == Activity::Wake {
                13
            } else {
                1
            },
            // Without a fault in the list, any error of a client is a violation.
            faults: Vec::from_iter(self.may_lose_writer().then_some(FaultKind::Partition)),
            ..Scenario::build_quiet()
        }
    }
}

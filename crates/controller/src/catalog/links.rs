//! The faults of links between nodes that are up, and what they mean for one database.
//!
//! A fault matters only by comparison. A writer stays on a node with slow links if no other has
//! better ones, as when the acceptors themselves are far away or down.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

use tenure_protocol::messages::links::OBJECT_STORE_PEER;
use tenure_protocol::{ClusterVersion, NodeId, Role};

use super::{Database, NodeEntry, Nodes};

/// From the mildest to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkFault {
    /// The link works, but has not for long enough to move a writer onto it.
    Recovering,
    /// The link is slow or loses packets.
    Slow,
    VerySlow,
    Cut,
}

/// By the node at the link's other end.
pub type LinkFaults = BTreeMap<NodeId, LinkFault>;

/// `None` is a healthy link.
type Grade = Option<LinkFault>;

/// How well a compute node reaches what the writer of one database needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connectivity {
    /// The worst link of the best majority.
    pub acceptors: Grade,
    /// The best link.
    pub page_servers: Grade,
    /// The worst link.
    pub gateways: Grade,
    /// The best link. No statement waits for it, so only a cut is a reason to move.
    pub controllers: Grade,
}

/// The grade of a link that is in use.
pub(crate) fn grade_current(grade: Grade) -> Grade {
    grade.filter(|fault| *fault != LinkFault::Recovering)
}

/// The grade of a link to move onto. Two unstable nodes thus do not pass work back and forth.
pub(crate) fn grade_alternative(grade: Grade) -> Grade {
    grade.map(|fault| fault.max(LinkFault::Slow))
}

/// Returns the worst of the best majority of `grades`.
pub(crate) fn grade_majority(grades: impl Iterator<Item = Grade>) -> Grade {
    let mut grades = Vec::from_iter(grades);
    grades.sort();
    grades.get(grades.len() / 2).copied().flatten()
}

impl Connectivity {
    /// Returns the current grades from the worst, so that a lower result is a better node.
    pub fn rank(self) -> [Grade; 4] {
        self.sort_grades().map(grade_current)
    }

    pub fn is_better_than(self, current: Self) -> bool {
        self.sort_grades().map(grade_alternative) < current.rank()
    }

    pub fn count_cuts(self) -> usize {
        let grades = self.sort_grades().into_iter();
        grades
            .filter(|grade| *grade == Some(LinkFault::Cut))
            .count()
    }

    pub fn sort_grades(self) -> [Grade; 4] {
        let controllers = self.controllers.filter(|fault| *fault == LinkFault::Cut);
        let mut grades = [
            self.acceptors,
            self.page_servers,
            self.gateways,
            controllers,
        ];
        grades.sort_by_key(|grade| Reverse(*grade));
        grades
    }
}

/// Completes a sentence that starts with the node.
impl fmt::Display for Connectivity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [worst, ..] = self.rank();
        let peers = match worst {
            None => return formatter.write_str("has healthy links"),
            _ if worst == self.acceptors => "the acceptors",
            _ if worst == self.gateways => "a gateway",
            _ if worst == self.page_servers => "the page servers",
            _ => "the controllers",
        };
        match worst {
            Some(LinkFault::Cut) => write!(formatter, "is cut off from {peers}"),
            _ => write!(formatter, "has slow links with {peers}"),
        }
    }
}

impl NodeEntry {
    pub fn get_link_fault(&self, peer: &NodeId) -> Grade {
        self.link_faults.get(peer).copied()
    }
}

impl Nodes {
    /// Evaluates a compute node that has `faults`. A membership change needs every joining acceptor,
    /// but no commit does, so a cut link to one is a reason for a handoff and not for a failover.
    pub fn get_connectivity(&self, faults: &LinkFaults, database: &Database) -> Connectivity {
        let mut connectivity = self.get_commit_connectivity(faults, database);
        let is_cut_joiner = |id: &NodeId| {
            !database.acceptors.contains(id)
                && self[id].is_up()
                && faults.get(id) == Some(&LinkFault::Cut)
        };
        if database.next_acceptors.iter().flatten().any(is_cut_joiner) {
            connectivity.acceptors = connectivity.acceptors.max(Some(LinkFault::Slow));
        }
        connectivity
    }

    /// The rules of cluster versions before 5 depend on this result.
    pub(super) fn get_commit_connectivity(
        &self,
        faults: &LinkFaults,
        database: &Database,
    ) -> Connectivity {
        let grade_link = |peer| self.grade_link(faults, peer);
        let sets = std::iter::once(&database.acceptors).chain(&database.next_acceptors);
        let set_grades = sets.map(|set| grade_majority(set.iter().map(grade_link)));
        let grade_role = |role| {
            let peers = self.iter_role(role).take_while(|_| !faults.is_empty());
            peers
                .filter(|peer| peer.is_up())
                .map(|peer| faults.get(peer.get_id()).copied())
        };
        Connectivity {
            acceptors: set_grades.max().flatten(),
            page_servers: database.page_servers.iter().map(grade_link).min().flatten(),
            gateways: grade_role(Role::Gateway).max().flatten(),
            controllers: grade_role(Role::Controller).min().flatten(),
        }
    }

    /// Returns a compute node through which `node` can avoid its faulty link to `page_server`.
    pub fn find_relay(&self, node: &NodeEntry, page_server: &NodeId) -> Option<&NodeEntry> {
        grade_current(node.get_link_fault(page_server))?;
        self.iter_role(Role::Compute).find(|relay| {
            let faults = [
                node.get_link_fault(relay.get_id()),
                relay.get_link_fault(page_server),
            ];
            relay.is_up() && faults == [None; 2]
        })
    }

    /// Returns a compute node through which `gateway` can avoid its cut link to `node`.
    pub fn find_session_relay(&self, gateway: &NodeEntry, node: &NodeEntry) -> Option<&NodeEntry> {
        let get_fault = |first: &NodeEntry, second: &NodeEntry| {
            (first.get_link_fault(second.get_id())).max(second.get_link_fault(first.get_id()))
        };
        let can_use_relay = gateway.registration.build.versions.newest >= ClusterVersion(6);
        if !can_use_relay || get_fault(gateway, node) != Some(LinkFault::Cut) {
            return None;
        }
        let grade_path = |relay| get_fault(gateway, relay).max(get_fault(relay, node));
        self.iter_role(Role::Compute)
            .filter(|relay| relay.is_up() && grade_path(relay) != Some(LinkFault::Cut))
            .min_by_key(|relay| (grade_path(relay), relay.is_draining))
    }

    /// Returns the grade of the best link on which `page_server` can follow the log of `database`, or
    /// that of its link to the object store if it is worse. An upload also needs a controller.
    pub(super) fn grade_log_feed(
        &self,
        page_server: &NodeEntry,
        database: &Database,
        version: ClusterVersion,
    ) -> Grade {
        let links = self.get_commit_connectivity(&page_server.link_faults, database);
        if version >= ClusterVersion(6) && links.controllers == Some(LinkFault::Cut) {
            return links.controllers;
        }
        let grade_link = |peer| self.grade_link(&page_server.link_faults, peer);
        let feed_grade = database.acceptors.iter().map(grade_link).min().flatten();
        feed_grade.max(page_server.get_link_fault(&OBJECT_STORE_PEER.into()))
    }

    pub(super) fn set_link_faults(&mut self, changes: Vec<(NodeId, LinkFaults)>) {
        for (id, faults) in changes {
            if let Ok(node) = self.get_mut(&id) {
                node.link_faults = faults;
            }
        }
    }

    fn grade_link(&self, faults: &LinkFaults, peer: &NodeId) -> Grade {
        match self[peer].is_up() {
            true => faults.get(peer).copied(),
            false => Some(LinkFault::Cut),
        }
    }
}

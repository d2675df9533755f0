//! Moves a writer off a node whose links are worse than another node's.
//!
//! A handoff costs clients no error, so it is always tried. A failover follows only if a link is cut
//! and work is stuck behind it, which no other node can relay. It would lose the state of the sessions that
//! the writer still serves, so a handoff that migrates their state precedes it.

use std::time::Duration;

use tenure_protocol::{NodeId, Role};

use super::pass::{Pass, Timer};
use crate::catalog::{Assignment, Connectivity, DatabaseCommand, Instance, LinkFault, NodeEntry};

const CUT: Option<LinkFault> = Some(LinkFault::Cut);
/// How long a handoff may take before a writer that is cut off is replaced.
const HANDOFF_TIMEOUT: Duration = Duration::from_millis(700);
/// How long a handoff that migrates session state may delay that replacement further.
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A gateway whose request is stuck asks for the route more often than this at first.
pub(super) const SUSPICION_LIFETIME: Duration = Duration::from_millis(600);

impl Pass<'_> {
    pub(super) fn get_connectivity(&self, instance: &Instance) -> Connectivity {
        let node = &self.nodes[&instance.location.node.id];
        self.nodes
            .get_connectivity(&node.link_faults, self.database)
    }

    /// Returns whether a node that is up has connectivity for which `is_better` holds. Its second
    /// argument is the connectivity of `writer`.
    pub(super) fn has_better_node(
        &self,
        writer: &Instance,
        is_better: impl Fn(Connectivity, Connectivity) -> bool,
    ) -> bool {
        if self.nodes[&writer.location.node.id].link_faults.is_empty() {
            return false;
        }
        let current = self.get_connectivity(writer);
        let evaluate = |node: &NodeEntry| {
            self.nodes
                .get_connectivity(&node.link_faults, self.database)
        };
        let mut nodes = self.nodes.iter_role(Role::Compute);
        nodes.any(|node| node.is_up() && is_better(evaluate(node), current))
    }

    /// The writer of `assignment` is not lost.
    pub(super) fn replace_cut_off_writer(&mut self, assignment: &Assignment) {
        let writer = &assignment.writer;
        let has_fewer_cuts =
            |other: Connectivity, current: Connectivity| other.count_cuts() < current.count_cuts();
        if !self.has_better_node(writer, has_fewer_cuts) {
            return;
        }
        let is_stuck = self.is_stuck(assignment);
        let timer = Timer::StateMigration(writer.location.id);
        // Suspicions are intermittent, so the timer continues without one.
        let has_started = self.previous_timers.iter().any(|(key, _)| *key == timer);
        let is_migrating = (is_stuck || has_started)
            && self.can_serve_any_gateway(assignment)
            && !self.has_elapsed(timer, MIGRATION_TIMEOUT);
        if is_stuck && !is_migrating {
            self.propose_command(DatabaseCommand::MarkLost(writer.location.id));
        }
    }

    /// Returns whether `writer` will fail over unless a handoff moves it first.
    pub(super) fn is_failover_pending(&self, writer: &Instance) -> bool {
        let timer = Timer::StateMigration(writer.location.id);
        self.planner.timers.iter().any(|(key, _)| *key == timer)
    }

    fn can_serve_any_gateway(&self, assignment: &Assignment) -> bool {
        let node = &self.nodes[&assignment.writer.location.node.id];
        let connectivity = self.get_connectivity(&assignment.writer);
        let mut gateways = self.nodes.iter_role(Role::Gateway);
        assignment.stop.is_none()
            && connectivity.gateways == CUT
            && connectivity.count_cuts() == 1
            && gateways.any(|it| it.is_up() && self.has_session_path(it.get_id(), node))
    }

    /// Returns whether `gateway` reaches `node`, directly or through a relay.
    fn has_session_path(&self, gateway: &NodeId, node: &NodeEntry) -> bool {
        let find_relay = |gateway| self.nodes.find_session_relay(gateway, node);
        node.get_link_fault(gateway) != CUT
            || self.nodes.get(gateway).and_then(find_relay).is_some()
    }

    fn is_stuck(&mut self, assignment: &Assignment) -> bool {
        let location = &assignment.writer.location;
        let connectivity = self.get_connectivity(&assignment.writer);
        let is_request_stuck = !self.planner.suspicions.is_empty();
        if connectivity.controllers == CUT {
            // It can neither ask for a handoff's term nor report that it is idle.
            return true;
        } else if connectivity.acceptors == CUT {
            // No election, stop or handoff can finish what the log has in progress.
            let is_electing = assignment.serving_term != Some(assignment.grant.term);
            return is_request_stuck || is_electing || assignment.stop.is_some();
        }
        let node = &self.nodes[&location.node.id];
        let find_relay = |id| self.nodes.find_relay(node, id);
        let lacks_pages = connectivity.page_servers == CUT
            && self
                .database
                .page_servers
                .iter()
                .find_map(find_relay)
                .is_none();
        if assignment.serving_term.is_none() {
            return lacks_pages;
        }
        // A gateway with a working link also suspects a writer that runs a long statement.
        let mut gateways = self.planner.suspicions.keys();
        let is_stuck_behind_cut =
            gateways.any(|id| lacks_pages || !self.has_session_path(id, node));
        (lacks_pages || connectivity.gateways == CUT)
            && self.has_elapsed(Timer::CutOff(location.id), HANDOFF_TIMEOUT)
            && is_stuck_behind_cut
    }
}

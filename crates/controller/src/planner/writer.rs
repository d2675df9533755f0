//! Starts, configures and replaces the writer of an awake database.

use std::time::Duration;

use tenure_protocol::messages::compute_control::{
    ComputeRequest, ComputeResponse, WriterCommand, WriterSpec, WriterStart,
};
use tenure_protocol::messages::page_server::PageServerRequest;
use tenure_protocol::{Revision, Role};

use super::Call;
use super::pass::{Pass, Timer};
use crate::catalog::{Assignment, Database, DatabaseCommand, Instance, LinkFault, Nodes};

/// Writers that are lost before they serve are replaced ever more slowly, in steps of this delay.
const FAILOVER_BACKOFF_STEP: Duration = Duration::from_millis(100);
const MAX_FAILOVER_BACKOFF: Duration = Duration::from_secs(2);
const ATTACH_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn build_election(assignment: &Assignment) -> WriterStart {
    WriterStart::Elect {
        grant: assignment.grant.clone(),
        lost_writer: assignment.lost_writer,
    }
}

pub(super) fn build_writer_spec(
    nodes: &Nodes,
    database: &Database,
    instance: &Instance,
    start: WriterStart,
) -> WriterSpec {
    WriterSpec {
        database: database.id,
        database_name: database.name.to_string(),
        location: instance.location.clone(),
        node_incarnation: instance.node_incarnation,
        config: nodes.resolve_config(database),
        start,
    }
}

impl Pass<'_> {
    pub(super) fn plan_assignment(&mut self, assignment: &Assignment) {
        self.attach_uploader(&assignment.writer);
        if self.nodes.is_lost(&assignment.writer) {
            return self.plan_failover(assignment);
        }
        self.replace_cut_off_writer(assignment);
        if assignment.serving_term.is_none() && !self.start_writer(assignment) {
            return;
        }
        if let Some(stop) = assignment.stop {
            self.plan_stop(assignment, stop);
        } else {
            self.check_suspected_writer(assignment);
            self.plan_handoff(assignment);
            self.announce_route(assignment);
            self.configure_instance(&assignment.writer);
            self.renew_for_membership(assignment);
        }
    }

    fn plan_failover(&mut self, assignment: &Assignment) {
        if let Some(candidate) = &assignment.candidate {
            self.abort_candidate(candidate);
        }
        let writer = assignment.writer.location.id;
        let backoff = FAILOVER_BACKOFF_STEP * assignment.failed_start_count;
        if self.has_elapsed(
            Timer::FailoverBackoff(writer),
            backoff.min(MAX_FAILOVER_BACKOFF),
        ) {
            self.propose_command(DatabaseCommand::FailOver(writer));
        }
    }

    /// Returns whether the writer exists.
    fn start_writer(&mut self, assignment: &Assignment) -> bool {
        self.start_instance(&assignment.writer, build_election(assignment))
    }

    /// Returns whether `instance` exists.
    pub(super) fn start_instance(&mut self, instance: &Instance, start: WriterStart) -> bool {
        let spec = build_writer_spec(self.nodes, self.database, instance, start);
        self.call_instance(Revision::ZERO, instance, ComputeRequest::Start(spec.into()))
            .is_some()
    }

    pub(super) fn configure_instance(&mut self, instance: &Instance) {
        let command = WriterCommand::Configure(self.nodes.resolve_config(self.database));
        self.send_command(Revision::ZERO, instance, command);
    }

    /// The uploader unloads an idle database, and relies on the writer's next call to load it again.
    fn attach_uploader(&mut self, writer: &Instance) {
        if let Some(uploader) = &self.database.uploader
            && self.nodes[&uploader.node].is_up()
        {
            let request = PageServerRequest::Attach {
                source: self.build_log_source(),
                generation: uploader.generation,
            };
            let peer = self.nodes[&uploader.node].get_peer();
            let is_writer_silent = self.nodes.is_lost(writer)
                || self.nodes[&writer.location.node.id].get_link_fault(&uploader.node)
                    == Some(LinkFault::Cut);
            let entry =
                (self.planner.calls).declare_call(Revision::ZERO, Call::PageServer(peer, request));
            if is_writer_silent && entry.get_reply().is_some() {
                entry.schedule_retry(self.now + ATTACH_INTERVAL);
            }
        }
    }

    fn check_suspected_writer(&mut self, assignment: &Assignment) {
        if !self.planner.is_writer_suspected {
            return;
        }
        let writer = &assignment.writer;
        match self.send_command(Revision::ZERO, writer, WriterCommand::GetStatus) {
            None => {}
            // A delayed `Stop` has arrived after its stop was abandoned.
            Some(ComputeResponse::Status(status)) if status.is_stopped => {
                self.propose_command(DatabaseCommand::MarkLost(writer.location.id));
            }
            Some(_) => {
                self.planner.is_writer_suspected = false;
                // The next suspicion must not be settled by this response.
                self.get_command_entry(Revision::ZERO, writer, WriterCommand::GetStatus)
                    .discard();
            }
        }
    }

    /// Gateways may be waiting on the lost writer, which will never send them a notice.
    fn announce_route(&mut self, assignment: &Assignment) {
        let route = assignment.get_route();
        let Some(route) = route.filter(|route| route.lost_writer.is_some()) else {
            return;
        };
        let gateways = (self.nodes.iter_role(Role::Gateway))
            .filter(|gateway| gateway.is_up() && gateway.incarnation < assignment.grant.issued_at);
        let gateways = Vec::from_iter(gateways.map(|gateway| gateway.get_peer()));
        if !gateways.is_empty() {
            self.call_node(
                Revision::ZERO,
                Call::AnnounceRoute(gateways, self.database.id, route),
            );
        }
    }
}

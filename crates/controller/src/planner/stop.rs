//! Stops the writer, uploads the rest of the log, and seals it.

use std::time::Duration;

use tenure_protocol::messages::compute_control::{ComputeResponse, WriterCommand};
use tenure_protocol::messages::gateway_control::{GatewayRequest, GatewayResponse};
use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse};
use tenure_protocol::{Lsn, Revision, Role};

use super::pass::{Pass, Timer};
use super::{Call, Reply};
use crate::catalog::{Assignment, DatabaseCommand, Health, Stop};

/// A gateway that has not answered by then may hold a lease, so the stop is abandoned.
const GATEWAY_POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a waiting client lets the upload run. A wake from a seal is the better one: its writer
/// knows that there are no leases, and its acceptors need no recovery.
const WAKE_DURING_FLUSH_DELAY: Duration = Duration::from_millis(200);

impl Pass<'_> {
    pub(super) fn plan_stop(&mut self, assignment: &Assignment, stop: Stop) {
        self.evacuate_stopped_writer(assignment);
        // A response counts only for the stop and the term under which it was requested.
        let scope = stop.id.max(assignment.grant.issued_at);
        let build_command = |are_gateways_polled| WriterCommand::Stop {
            are_gateways_polled,
        };
        let mut response = self.send_command(scope, &assignment.writer, build_command(false));
        if response == Some(ComputeResponse::LeasesUnknown) {
            response = match self.poll_gateways(stop) {
                None => None,
                Some(true) => Some(ComputeResponse::HasLeases),
                Some(false) => self.send_command(scope, &assignment.writer, build_command(true)),
            };
        }
        match response {
            // The writer cannot stop before it has won its term, which may need a new membership.
            None => self.renew_for_membership(assignment),
            Some(ComputeResponse::Stopped { final_lsn }) => self.flush_and_seal(stop, final_lsn),
            Some(_) => self.propose_command(DatabaseCommand::AbandonStop { stop: stop.id }),
        }
    }

    /// A deferred seal may never follow, and a stopped writer cannot hand off. It has no session to lose.
    fn evacuate_stopped_writer(&mut self, assignment: &Assignment) {
        let location = &assignment.writer.location;
        let mut nodes = self.nodes.iter_role(Role::Compute);
        if self.database.is_seal_deferred()
            && self.nodes[&location.node.id].is_draining
            && nodes.any(|node| node.is_up() && !node.is_draining && node.link_faults.is_empty())
        {
            self.propose_command(DatabaseCommand::MarkLost(location.id));
        }
    }

    /// Returns whether a gateway may hold a lease, once that is known. A gateway that registered
    /// after the stop began can have leases only from this writer, which knows them.
    fn poll_gateways(&mut self, stop: Stop) -> Option<bool> {
        let mut is_complete = true;
        for gateway in self.nodes.iter_role(Role::Gateway) {
            if gateway.health == Health::Expired || gateway.incarnation > stop.id {
                continue;
            }
            let request = GatewayRequest::CountSessions(self.database.id);
            match self.call_node(stop.id, Call::Gateway(gateway.get_peer(), request)) {
                Some(Reply::Gateway(GatewayResponse::SessionCount(0))) => {}
                Some(_) => return Some(true),
                None => is_complete = false,
            }
        }
        if is_complete {
            return Some(false);
        }
        self.has_elapsed(Timer::GatewayPoll(stop.id), GATEWAY_POLL_TIMEOUT)
            .then_some(true)
    }

    fn flush_and_seal(&mut self, stop: Stop, lsn: Lsn) {
        if self.flush_log(stop, lsn) {
            self.propose_command(DatabaseCommand::Seal {
                stop: stop.id,
                newest_term: self.database.newest_term,
                lsn,
            });
        } else if stop.is_wake_requested
            && self.has_elapsed(Timer::WakeDuringFlush(stop.id), WAKE_DURING_FLUSH_DELAY)
        {
            self.propose_command(DatabaseCommand::WakeUnsealed { stop: stop.id });
        }
    }

    /// Returns whether everything through `lsn` is in the object store.
    fn flush_log(&mut self, stop: Stop, lsn: Lsn) -> bool {
        let Some(uploader) = &self.database.uploader else {
            return false;
        };
        let request = PageServerRequest::Flush {
            source: self.build_log_source(),
            generation: uploader.generation,
            lsn,
            is_log_end: true,
        };
        let peer = self.nodes[&uploader.node].get_peer();
        let entry =
            (self.planner.calls).declare_call(Revision::ZERO, Call::PageServer(peer, request));
        let Some(Reply::PageServer(PageServerResponse::DamagedIndex(()))) = entry.get_reply()
        else {
            return entry.get_reply().is_some();
        };
        entry.schedule_retry(self.now);
        self.propose_command(DatabaseCommand::DeferSeal { stop: stop.id });
        false
    }
}

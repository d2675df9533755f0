//! Sets a handoff in motion, and gathers the evidence that lets the catalog drop its candidate.

use std::time::Duration;

use tenure_protocol::messages::compute_control::{ComputeResponse, WriterCommand, WriterStart};
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::{Revision, SessionStatePolicy};

use super::pass::{Pass, Timer};
use crate::catalog::{
    Assignment, Candidate, Connectivity, DatabaseCommand, Handoff, HandoffRequest,
    HandoffRequester, HandoffState,
};

/// The pause before the next attempt to move a writer whose last handoff did not complete.
const EVACUATION_BACKOFF: Duration = Duration::from_secs(1);

impl Pass<'_> {
    /// The writer of `assignment` is not lost.
    pub(super) fn plan_handoff(&mut self, assignment: &Assignment) {
        self.plan_evacuation(assignment);
        let Some(handoff) = self.database.get_active_handoff() else {
            return;
        };
        let Some(candidate) = &assignment.candidate else {
            return self.propose_command(DatabaseCommand::AdvanceHandoff);
        };
        let node = &self.nodes[&candidate.instance.location.node.id];
        let connectivity = self.get_connectivity(&candidate.instance);
        if self.nodes.is_lost(&candidate.instance) {
            let reason = format!("the candidate on {} was lost", node.get_id());
            self.withdraw_candidate(assignment, candidate, reason);
        } else if candidate.is_contested {
            self.abort_candidate(candidate);
        } else if handoff.state == HandoffState::Cancelling {
            self.withdraw_candidate(assignment, candidate, String::new());
        } else if node.is_draining {
            let reason = format!("node {} is draining", node.get_id());
            self.withdraw_candidate(assignment, candidate, reason);
        } else if !handoff
            .accepts_connectivity(connectivity, self.get_connectivity(&assignment.writer))
        {
            let reason = format!("node {} {connectivity}", node.get_id());
            self.withdraw_candidate(assignment, candidate, reason);
        } else {
            self.begin_handoff(assignment, handoff, candidate);
        }
    }

    fn begin_handoff(&mut self, assignment: &Assignment, handoff: &Handoff, candidate: &Candidate) {
        let start = WriterStart::Follow {
            predecessor: assignment.writer.location.id,
            membership: assignment.grant.membership.clone(),
        };
        // The old writer asks for the term only after both calls have arrived.
        if candidate.grant.is_none() {
            if !self.start_instance(&candidate.instance, start) {
                return;
            }
            let command = WriterCommand::BeginHandoff {
                id: handoff.id,
                candidate: candidate.instance.location.clone(),
                policy: handoff.request.policy,
            };
            let response = self.send_command(Revision::ZERO, &assignment.writer, command.clone());
            if response == Some(ComputeResponse::TooLate) {
                self.repeat_command(Revision::ZERO, &assignment.writer, command);
            }
        }
        self.configure_instance(&candidate.instance);
    }

    /// Drops `candidate`. If it has a term, the old writer must first promise not to use it.
    fn withdraw_candidate(
        &mut self,
        assignment: &Assignment,
        candidate: &Candidate,
        reason: String,
    ) {
        let id = candidate.instance.location.id;
        let is_confirmed = candidate.grant.is_some();
        if is_confirmed {
            let command = WriterCommand::CancelHandoff { candidate: id };
            match self.send_command(Revision::ZERO, &assignment.writer, command.clone()) {
                Some(ComputeResponse::Done) => {}
                // The writer may yet thaw, or hand off to a candidate that never reports.
                Some(_) => return self.repeat_command(Revision::ZERO, &assignment.writer, command),
                None => return,
            }
        }
        self.propose_command(DatabaseCommand::DropCandidate {
            candidate: id,
            is_confirmed,
            reason,
        });
    }

    /// Settles whether `candidate` serves when the old writer cannot tell: it is then either marked
    /// lost or recorded as the writer.
    pub(super) fn abort_candidate(&mut self, candidate: &Candidate) {
        let instance = &candidate.instance;
        let Some(grant) = candidate.grant.as_ref() else {
            return;
        };
        if self.nodes.is_lost(instance) {
            return;
        }
        let id = instance.location.id;
        match self.send_command(Revision::ZERO, instance, WriterCommand::AbortCandidate) {
            Some(ComputeResponse::Done) => self.propose_command(DatabaseCommand::MarkLost(id)),
            Some(ComputeResponse::TooLate) => {
                let report = WriterRequest::ReportServing {
                    term: grant.term,
                    phases: None,
                };
                self.propose_command(DatabaseCommand::Writer(id, report));
            }
            _ => {}
        }
    }

    /// Moves a writer off a node that is draining, or whose links are worse than another's.
    fn plan_evacuation(&mut self, assignment: &Assignment) {
        let node = &self.nodes[&assignment.writer.location.node.id];
        let has_link_fault = self.has_better_node(&assignment.writer, Connectivity::is_better_than);
        let is_failover_pending = self.is_failover_pending(&assignment.writer);
        let policy = match is_failover_pending {
            true => Some(SessionStatePolicy::Migrate),
            false => node.drain_policy,
        };
        if let Some(active) = self.database.get_active_handoff() {
            let has_moved = active.from_node.as_ref() != Some(node.get_id());
            let is_obsolete = match active.request.requester {
                _ if is_failover_pending => active.request.policy != policy && !has_moved,
                HandoffRequester::Operator => false,
                HandoffRequester::Autoscaler => node.is_draining,
                HandoffRequester::Drain => {
                    (!node.is_draining || active.request.policy != policy) && !has_moved
                }
                HandoffRequester::LinkFault => {
                    let lacks_drain_policy = policy.is_some() && active.request.policy != policy;
                    (!has_link_fault || lacks_drain_policy) && !has_moved
                }
            };
            if is_obsolete {
                self.propose_command(DatabaseCommand::CancelHandoff(active.id));
            }
            return;
        }
        let requester = match (node.is_draining, has_link_fault) {
            _ if self.database.must_stop() => return,
            (true, _) => HandoffRequester::Drain,
            (false, true) => HandoffRequester::LinkFault,
            (false, false) => return,
        };
        if let Some(last) = self.database.handoffs.last()
            && last.request.requester == requester
            && last.state != HandoffState::Completed
            && last.request.policy == policy
            && !self.has_elapsed(Timer::EvacuationBackoff(last.id), EVACUATION_BACKOFF)
        {
            return;
        }
        self.propose_command(DatabaseCommand::RequestHandoff(HandoffRequest {
            policy,
            ..HandoffRequest::new(requester)
        }));
    }
}

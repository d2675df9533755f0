//! The writer's side of its conversation with the controller.

use std::collections::BTreeSet;

use tenure_protocol::messages::compute_control::{ComputeResponse, WriterCommand, WriterStatus};
use tenure_protocol::messages::controller::{ControllerError, ControllerResponse, WriterRequest};

use super::{Action, Phase, Timestamp, Writer};

impl Writer {
    pub fn handle_command(&mut self, command: WriterCommand, now: Timestamp) -> ComputeResponse {
        // A writer that has moved needs the page servers for its late reads.
        if let WriterCommand::Configure(config) = &command
            && config.revision > self.config.revision
        {
            let previous = std::mem::replace(&mut self.config, config.clone());
            if previous.settings.to_gateway_settings() != config.settings.to_gateway_settings() {
                for link in Vec::from_iter(self.sessions.iter_links()) {
                    self.send_settings(link);
                }
            }
        }
        match command {
            WriterCommand::Remove => {
                self.exit_after_late_reads(now);
                if self.phase != Phase::Exited {
                    return ComputeResponse::Busy;
                }
            }
            _ if matches!(self.phase, Phase::Moved(_) | Phase::Exited) => {
                return ComputeResponse::Unknown;
            }
            WriterCommand::GetStatus => return ComputeResponse::Status(self.get_status(now)),
            WriterCommand::RenewTerm(term) if self.get_held_term() == Some(term) => {
                self.begin_renewal()
            }
            WriterCommand::Configure(_) | WriterCommand::RenewTerm(_) => {}
            WriterCommand::BeginHandoff {
                id,
                candidate,
                policy,
            } => {
                return self.begin_handoff(id, candidate, policy, now);
            }
            WriterCommand::CancelHandoff { candidate } => {
                return self.cancel_handoff(candidate, now);
            }
            WriterCommand::AbortCandidate if self.won_term.is_some() => {
                return ComputeResponse::TooLate;
            }
            WriterCommand::AbortCandidate => self.exit(),
            WriterCommand::Stop {
                are_gateways_polled,
            } => return self.stop(are_gateways_polled, now),
        }
        ComputeResponse::Done
    }

    /// The controller has decided an [`Action::CallController`].
    pub fn handle_controller_response(
        &mut self,
        request: &WriterRequest,
        response: Result<ControllerResponse, ControllerError>,
        now: Timestamp,
    ) {
        match (request, response) {
            // The controller declared the successor lost, and named this writer again too late.
            (WriterRequest::RenewTerm { .. }, Ok(ControllerResponse::Granted(grant))) if matches!(&self.phase, Phase::Moved(route) if route.term < grant.term) =>
            {
                let reason = format!("term {} was granted after the handoff", grant.term);
                let report = WriterRequest::ReportLost { reason };
                self.actions.push_back(Action::CallController(report));
                self.exit();
            }
            // A writer that has moved keeps redirecting gateways until it is removed.
            _ if matches!(self.phase, Phase::Moved(_)) => {}
            (_, Err(ControllerError::Deposed | ControllerError::UnknownDatabase)) => {
                self.exit_after_late_reads(now)
            }
            (WriterRequest::RenewTerm { .. }, Ok(ControllerResponse::Granted(grant))) => {
                self.start_reelection(grant, now)
            }
            (WriterRequest::RenewTerm { held_term, .. }, response)
                if self.get_held_term() == Some(*held_term) =>
            {
                self.fail(format!(
                    "the controller granted no newer term: {response:?}"
                ));
            }
            (
                WriterRequest::IssueHandoffTerm {
                    held_term,
                    candidate,
                },
                response,
            ) => {
                let grant = match response {
                    Ok(ControllerResponse::Granted(grant)) => Some(grant),
                    _ => None,
                };
                self.handle_handoff_term(*held_term, *candidate, grant, now);
            }
            (WriterRequest::ReportServing { .. }, Ok(_)) => {
                self.resolution.can_predecessor_resume = false
            }
            (WriterRequest::ListSessions, response) => {
                let (complete_list, sessions_without_locks) = match &response {
                    Ok(ControllerResponse::Sessions {
                        sessions,
                        unreachable_gateways,
                        sessions_without_locks,
                        ..
                    }) if unreachable_gateways.is_empty() => {
                        (Some(&sessions[..]), &sessions_without_locks[..])
                    }
                    _ => (None, &[][..]),
                };
                self.sessions
                    .record_census(complete_list, sessions_without_locks, now);
                let mut unverified = self.sessions.finish_verification(now);
                if let Ok(ControllerResponse::Sessions {
                    sessions,
                    unreachable_gateways,
                    down_gateways,
                    ..
                }) = response
                {
                    self.sessions.record_down_gateways(down_gateways, now);
                    let sessions = BTreeSet::from_iter(sessions);
                    unverified.retain(|id| {
                        !sessions.contains(id) && !unreachable_gateways.contains(&id.gateway)
                    });
                    self.close_sessions(unverified, now);
                }
            }
            _ => {}
        }
    }

    fn get_status(&self, now: Timestamp) -> WriterStatus {
        WriterStatus {
            term: self.won_term,
            commit_lsn: self.get_commit_lsn(),
            is_start_committed: self
                .proposer
                .as_ref()
                .is_some_and(|proposer| proposer.is_start_committed()),
            session_count: self.sessions.table.len() as u32,
            is_stopped: self.phase == Phase::Stopped,
            handoff: self.get_handoff_progress(now),
            handoff_phases: self
                .handoff
                .as_ref()
                .map(|handoff| handoff.timeline.measure_phases(now)),
            long_statements: Vec::new(),
        }
    }

    /// Returns whether the writer serves, without a session or a handoff. Its engine may then commit.
    pub fn is_unused(&self) -> bool {
        self.is_serving_without_handoff() && self.sessions.table.is_empty()
    }

    pub fn is_serving_without_handoff(&self) -> bool {
        self.phase == Phase::Serving && self.handoff.is_none()
    }

    /// Deciding to stop and granting a lease both happen here, so they cannot race.
    fn stop(&mut self, are_gateways_polled: bool, now: Timestamp) -> ComputeResponse {
        // A stop needs only the log, and the startup image of a damaged database never arrives.
        let is_awaiting_image =
            self.phase == Phase::Starting && self.won_term.is_some() && !self.is_log_end_unverified;
        if self.phase == Phase::Serving || is_awaiting_image {
            if !self.sessions.table.is_empty() {
                return ComputeResponse::HasLeases;
            } else if self.handoff.is_some() {
                return ComputeResponse::Busy;
            } else if !self.sessions.are_complete && !are_gateways_polled {
                return ComputeResponse::LeasesUnknown;
            }
            self.phase = Phase::Stopped;
            if is_awaiting_image {
                // If the controller has abandoned this stop, it replaces only a writer with a route.
                self.sessions.start_idle_timer(now);
                self.announce_term(None);
            } else {
                self.broadcast_state();
            }
            self.actions.push_back(Action::CloseEngine);
        }
        if self.phase == Phase::Stopped && self.is_log_drained() {
            ComputeResponse::Stopped {
                final_lsn: self.get_commit_lsn(),
            }
        } else {
            ComputeResponse::Busy
        }
    }
}

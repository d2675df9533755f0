//! Wake, term renewal, failover, stop and suspension.

use tenure_protocol::messages::gateway_control::Revocation;
use tenure_protocol::messages::handoff::PhaseDurations;
use tenure_protocol::{ClusterVersion, Lsn, Revision, Term, WriterId};

use super::editor::{EditResult, Editor};
use super::{
    Assignment, CatalogError, Cleanup, ComputeShard, Database, Effect, Lifecycle, Outcome, Stop,
};

impl Database {
    pub(super) fn cancel_wake_request(&mut self) {
        if let Lifecycle::Awake(assignment) = &mut self.lifecycle
            && let Some(stop) = &mut assignment.stop
        {
            stop.is_wake_requested = false;
        }
    }
}

impl Editor<'_> {
    pub(super) fn set_suspended(&mut self, is_suspended: bool) {
        self.database.is_suspended = is_suspended;
        if is_suspended {
            self.database.cancel_wake_request();
            // The planner closes the sessions of a database that is not stopping.
            if (self.database.get_assignment()).is_none_or(|it| it.stop.is_some()) {
                self.revoke_sessions(Revocation::Suspension);
            }
        }
    }

    pub(super) fn wake_database(&mut self) -> EditResult {
        if self.database.is_suspended {
            return Err(CatalogError::Suspended);
        }
        if self.database.is_in_replacement() {
            return Err(CatalogError::ReplacementInProgress);
        }
        if let Lifecycle::Awake(assignment) = &mut self.database.lifecycle {
            if let Some(stop) = &mut assignment.stop {
                stop.is_wake_requested = true;
            }
            return Ok(());
        }
        // Every grant carries the seal, so acceptors need it from nowhere else.
        self.database
            .cleanups
            .retain(|cleanup| !matches!(cleanup, Cleanup::AdoptSeal { .. }));
        self.assign_writer()?;
        self.database.uploader = None;
        self.repair_storage()
    }

    /// Makes a new instance the writer, under a new term, and removes the previous instances.
    pub(super) fn assign_writer(&mut self) -> EditResult<&mut Assignment> {
        let previous = self.database.get_assignment().cloned();
        let writer = self
            .chooser
            .choose_writer(self.nodes, &self.database)?
            .ok_or(CatalogError::NoComputeNode)?
            .build_instance(self.nodes, self.get_new_writer_id());
        if let Some(previous) = previous {
            self.remove_instance(previous.writer, false);
            if let Some(candidate) = previous.candidate {
                self.remove_candidate(candidate.instance);
            }
        }
        let membership = self.nodes.resolve_membership(&self.database);
        let grant = self.issue_term(membership);
        self.database.lifecycle = Lifecycle::Awake(Box::new(Assignment {
            writer,
            grant,
            serving_term: None,
            lost_writer: None,
            failed_start_count: 0,
            candidate: None,
            stop: None,
            standby: None,
        }));
        self.get_assignment_mut()
    }

    pub(super) fn record_serving(
        &mut self,
        sender: WriterId,
        term: Term,
        phases: Option<PhaseDurations>,
    ) -> EditResult {
        let assignment = self.get_assignment_mut()?;
        assignment
            .build_route(sender, term)
            .ok_or(CatalogError::Stale)?;
        if assignment.writer.location.id != sender {
            self.promote_candidate()?;
        }
        let assignment = self.get_assignment_mut()?;
        assignment.serving_term = assignment.serving_term.max(Some(term));
        assignment.failed_start_count = 0;
        if let Some(phases) = phases {
            self.record_phases(sender, phases);
        }
        self.release_leaving_acceptors();
        Ok(())
    }

    pub(super) fn renew_term(
        &mut self,
        held_term: Term,
        is_final_lsn_outstanding: bool,
    ) -> Outcome {
        let nodes = self.nodes;
        let assignment = self.get_assignment_mut()?;
        if assignment.grant.term > held_term {
            return Ok(Effect::Granted(assignment.grant.clone()));
        }
        if let Some(candidate) = &mut assignment.candidate
            && candidate.grant.is_some()
        {
            if !is_final_lsn_outstanding {
                candidate.grant = None;
                candidate.is_contested = false;
            } else if nodes.is_lost(&candidate.instance) {
                let id = candidate.instance.location.id;
                assignment.lost_writer = Some(id);
                self.drop_candidate(id, true, "the candidate did not take over".into())?;
            } else {
                // The candidate may be serving, and a newer term would depose it.
                candidate.is_contested = true;
                return Ok(Effect::CandidateContested);
            }
        }
        let grant = self.issue_term(nodes.resolve_membership(&self.database));
        self.get_assignment_mut()?.grant = grant.clone();
        Ok(Effect::Granted(grant))
    }

    pub(super) fn mark_lost(&mut self, id: WriterId) -> EditResult {
        let assignment = self.get_assignment_mut()?;
        let candidate = assignment.candidate.as_mut();
        std::iter::once(&mut assignment.writer)
            .chain(candidate.map(|candidate| &mut candidate.instance))
            .find(|instance| instance.location.id == id)
            .ok_or(CatalogError::Stale)?
            .is_marked_lost = true;
        Ok(())
    }

    pub(super) fn fail_over(&mut self, writer: WriterId) -> EditResult {
        let old = self.get_assignment_mut()?.clone();
        let electable_candidate = old
            .candidate
            .filter(|candidate| candidate.grant.is_some())
            .map(|candidate| candidate.instance);
        if old.writer.location.id != writer
            || !self.nodes.is_lost(&old.writer)
            || electable_candidate
                .as_ref()
                .is_some_and(|candidate| !self.nodes.is_lost(candidate))
        {
            return Err(CatalogError::Stale);
        }
        // A route names one lost writer: the one that gateways may still be waiting on. A writer
        // whose node is up has told them itself that it is gone or has moved.
        let lost_writer = match (electable_candidate, old.serving_term, old.lost_writer) {
            (Some(candidate), ..) if !self.nodes.is_host_lost(&old.writer) => candidate.location.id,
            (_, None, Some(predecessor)) => predecessor,
            _ => writer,
        };
        let id = self.revision;
        let stop = old.stop.filter(|_| self.database.is_seal_deferred());
        let assignment = self.assign_writer()?;
        assignment.stop = stop.map(|stop| Stop { id, ..stop });
        assignment.lost_writer = Some(lost_writer);
        if old.serving_term.is_none() {
            assignment.failed_start_count = old.failed_start_count.saturating_add(1);
        }
        self.end_handoff_if_cancelling();
        Ok(())
    }

    pub(super) fn set_standby(
        &mut self,
        writer: WriterId,
        shard: Option<ComputeShard>,
    ) -> EditResult {
        let assignment = self.get_assignment_mut()?;
        if assignment.writer.location.id != writer {
            return Err(CatalogError::Stale);
        }
        assignment.standby = shard;
        Ok(())
    }

    pub(super) fn begin_stop(&mut self, writer: WriterId) -> EditResult {
        let has_handoff = self.database.get_active_handoff().is_some();
        let id = self.revision;
        let requires_serving = self.version < ClusterVersion(4);
        let assignment = self.get_assignment_mut()?;
        if has_handoff
            || assignment.writer.location.id != writer
            || (requires_serving && assignment.serving_term.is_none())
        {
            return Err(CatalogError::Stale);
        }
        assignment.stop.get_or_insert(Stop {
            id,
            is_wake_requested: false,
            is_seal_deferred: false,
        });
        Ok(())
    }

    pub(super) fn take_stop(&mut self, id: Revision) -> EditResult<Stop> {
        let stop = &mut self.get_assignment_mut()?.stop;
        stop.take_if(|stop| stop.id == id)
            .ok_or(CatalogError::Stale)
    }

    pub(super) fn seal_log(&mut self, stop: Revision, newest_term: Term, lsn: Lsn) -> EditResult {
        let stop = self.take_stop(stop)?;
        if self.database.newest_term != newest_term {
            return Err(CatalogError::Stale);
        }
        let writer = self.get_assignment_mut()?.writer.clone();
        self.remove_instance(writer, false);
        if self.version >= ClusterVersion(4) && lsn > self.database.get_last_sealed_lsn() {
            self.database.history.advanced_at = Some(self.revision);
        }
        self.database.lifecycle = Lifecycle::Stopped { lsn };
        self.database.history.changed_at = Some(self.revision);
        self.release_storage();
        if stop.is_wake_requested {
            // Without a compute node the database stays sealed, and the gateway asks again.
            let sealed = self.database.clone();
            match self.wake_database() {
                Err(error @ CatalogError::PlacementOutdated) => return Err(error),
                Err(_) => self.database = sealed,
                Ok(()) => {}
            }
        }
        Ok(())
    }

    pub(super) fn defer_seal(&mut self, stop: Revision) -> EditResult {
        let stop = self.take_stop(stop)?;
        self.get_assignment_mut()?
            .stop
            .insert(stop)
            .is_seal_deferred = true;
        Ok(())
    }

    pub(super) fn wake_unsealed(&mut self, stop: Revision) -> EditResult {
        self.take_stop(stop)?;
        self.assign_writer().map(drop)
    }
}

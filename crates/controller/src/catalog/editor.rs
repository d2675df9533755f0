//! Applies one command to a copy of a database's entry, which an error discards.

use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::usage::DataSize;
use tenure_protocol::{
    ClusterVersion, ConsumedSeal, Membership, Revision, Term, TermGrant, WriterId,
};

use super::placement::NodeChooser;
use super::{
    Assignment, CatalogError, Cleanup, Database, DatabaseCommand, Effect, Instance, Lifecycle,
    Nodes, Outcome, SettingsPatch,
};

pub(super) type EditResult<T = ()> = Result<T, CatalogError>;

pub(super) struct Editor<'a> {
    pub nodes: &'a Nodes,
    pub chooser: NodeChooser<'a>,
    pub revision: Revision,
    pub writer_id_offset: u64,
    pub version: ClusterVersion,
    pub time_us: u64,
    pub database: Database,
}

impl Editor<'_> {
    pub fn apply_command(&mut self, command: DatabaseCommand) -> Outcome {
        if command == DatabaseCommand::Delete && self.database.is_in_grace_period() {
            return self.end_grace_period();
        }
        let is_cleanup = matches!(command, DatabaseCommand::FinishCleanups(_));
        if self.database.lifecycle == Lifecycle::Deleted && !is_cleanup {
            return Err(
                match self.database.has_successor()
                    && !matches!(command, DatabaseCommand::Writer(..))
                {
                    true => CatalogError::ReplacementInProgress,
                    false => CatalogError::UnknownDatabase,
                },
            );
        }
        match command {
            DatabaseCommand::Writer(writer, request) => {
                return self.apply_writer_request(writer, request);
            }
            DatabaseCommand::UpdateSettings(patch) => self.update_settings(&patch),
            DatabaseCommand::SetVerifier(verifier) => self.database.verifier = verifier,
            DatabaseCommand::CreateLogin {
                name,
                verifier,
                access,
            } => self.create_login(name, verifier, access)?,
            DatabaseCommand::DeleteLogin(name) => self.delete_login(name)?,
            DatabaseCommand::MarkDeleted(writer) => self.mark_deleted(writer)?,
            DatabaseCommand::Delete => self.delete_database()?,
            DatabaseCommand::SetSuspended(is_suspended) => self.set_suspended(is_suspended),
            DatabaseCommand::SetInitialPageCount(page_count) => {
                let (term, size) = (Term::ZERO, &mut self.database.usage.reported.data_size);
                size.get_or_insert(DataSize { term, page_count });
            }
            DatabaseCommand::Wake => self.wake_database()?,
            DatabaseCommand::MarkLost(writer) => self.mark_lost(writer)?,
            DatabaseCommand::FailOver(writer) => self.fail_over(writer)?,
            DatabaseCommand::SetStandby(writer, shard) => self.set_standby(writer, shard)?,
            DatabaseCommand::BeginStop(writer) => self.begin_stop(writer)?,
            DatabaseCommand::AbandonStop { stop } => self.take_stop(stop).map(drop)?,
            DatabaseCommand::Seal {
                stop,
                newest_term,
                lsn,
            } => self.seal_log(stop, newest_term, lsn)?,
            DatabaseCommand::DeferSeal { stop } => self.defer_seal(stop)?,
            DatabaseCommand::WakeUnsealed { stop } => self.wake_unsealed(stop)?,
            DatabaseCommand::RequestHandoff(request) => self.request_handoff(request)?,
            DatabaseCommand::AdvanceHandoff => self.advance_handoff()?,
            DatabaseCommand::CancelHandoff(id) => self.cancel_handoff(id)?,
            DatabaseCommand::DropCandidate {
                candidate,
                is_confirmed,
                reason,
            } => self.drop_candidate(candidate, is_confirmed, reason)?,
            DatabaseCommand::RepairStorage | DatabaseCommand::SpreadStorage => {
                self.repair_storage()?
            }
            DatabaseCommand::LocalizePageServers => self.localize_page_servers()?,
            DatabaseCommand::RepairUploader => self.repair_uploader(),
            DatabaseCommand::SwapSealedAcceptors(seal) => self.swap_sealed_acceptors(seal)?,
            DatabaseCommand::FinishCleanups(finished) => self
                .database
                .cleanups
                .retain(|cleanup| !finished.contains(cleanup)),
        }
        Ok(Effect::Done)
    }

    fn apply_writer_request(&mut self, sender: WriterId, request: WriterRequest) -> Outcome {
        let assignment = self
            .database
            .get_assignment()
            .filter(|assignment| {
                let mut instances = assignment.iter_instances();
                instances.any(|instance| instance.location.id == sender)
            })
            .ok_or(CatalogError::Deposed)?;
        let is_candidate = assignment.writer.location.id != sender;
        match request {
            WriterRequest::ReportLost { .. } => self.mark_lost(sender)?,
            WriterRequest::ReportServing { term, phases } => {
                self.record_serving(sender, term, phases)?;
            }
            WriterRequest::ListSessions => {}
            _ if is_candidate => return Err(CatalogError::CandidateNotServing),
            WriterRequest::RenewTerm {
                held_term,
                is_final_lsn_outstanding,
            } => return self.renew_term(held_term, is_final_lsn_outstanding),
            WriterRequest::IssueHandoffTerm {
                held_term,
                candidate,
            } => return self.issue_handoff_term(held_term, candidate),
            WriterRequest::ReportMembersCaughtUp { term } => self.leave_joint_membership(term)?,
            WriterRequest::ReportIdle => ignore_stale(self.begin_stop(sender))?,
            WriterRequest::ReportHandoffFailed {
                candidate,
                reason,
                phases,
            } => {
                self.record_undone_freezes(candidate, phases.unwrap_or_default());
                ignore_stale(self.drop_candidate(candidate, true, reason))?;
            }
        }
        Ok(Effect::Done)
    }

    fn update_settings(&mut self, patch: &SettingsPatch) {
        let database = &mut self.database;
        let settings = &mut database.settings;
        settings.idle_timeout_ms = patch.idle_timeout_ms.unwrap_or(settings.idle_timeout_ms);
        settings.session_state = patch.session_state.unwrap_or(settings.session_state);
        settings.max_sessions = patch.max_sessions.unwrap_or(settings.max_sessions);
        settings.concurrency_control = patch
            .concurrency_control
            .unwrap_or(settings.concurrency_control);
        settings.default_isolation =
            (patch.default_isolation).unwrap_or(settings.default_isolation);
        (patch.limits).apply(&mut settings.idle_lease_timeout, &mut settings.limits);
        database.inherits_session_state = patch.resets_session_state
            || (database.inherits_session_state && patch.session_state.is_none());
        database.is_autoscaled = patch.is_autoscaled.unwrap_or(database.is_autoscaled);
        database.rebalancing = patch.rebalancing.unwrap_or(database.rebalancing);
        database.standby_policy = patch.standby_policy.unwrap_or(database.standby_policy);
        database.history.retention_ms = patch.retention_ms.unwrap_or(database.history.retention_ms);
        database.config_revision = self.revision;
    }

    pub fn get_assignment_mut(&mut self) -> EditResult<&mut Assignment> {
        match &mut self.database.lifecycle {
            Lifecycle::Awake(assignment) => Ok(assignment),
            Lifecycle::Stopped { .. } | Lifecycle::Deleted => Err(CatalogError::Stale),
        }
    }

    pub fn get_new_writer_id(&self) -> WriterId {
        WriterId(self.revision.0 + self.writer_id_offset)
    }

    /// The only source of grants. The caller records the grant with exactly one instance.
    pub fn issue_term(&mut self, membership: Membership) -> TermGrant {
        let consumed_at = self.revision;
        let consumed_seal = match self.database.get_assignment() {
            Some(assignment) => assignment.grant.consumed_seal,
            None => (self.database.get_seal()).map(|seal| ConsumedSeal { seal, consumed_at }),
        };
        self.database.newest_term = self.database.newest_term.next();
        let acceptors = membership
            .iter_peers()
            .filter(|_| self.version >= ClusterVersion(4));
        let incarnations =
            acceptors.map(|peer| (peer.id.clone(), self.nodes[&peer.id].incarnation));
        TermGrant {
            acceptor_incarnations: incarnations.collect(),
            term: self.database.newest_term,
            issued_at: self.revision,
            membership,
            consumed_seal,
        }
    }

    /// Schedules the removal of `candidate`, even from a node that is down. A delayed `Start` may
    /// create it after that node's sweep, and a candidate never asks whether it is still needed.
    pub fn remove_candidate(&mut self, candidate: Instance) {
        if !self.nodes.has_restarted(&candidate) {
            self.database.cleanups.push(Cleanup::RemoveWriter {
                writer: candidate,
                is_retiring: false,
            });
        }
    }

    /// Schedules the removal of `writer`. A lost node is swept when it returns instead, so that
    /// entries do not accumulate cleanups for nodes that never do.
    pub fn remove_instance(&mut self, writer: Instance, is_retiring: bool) {
        if !self.nodes.is_host_lost(&writer) {
            self.database.cleanups.push(Cleanup::RemoveWriter {
                writer,
                is_retiring,
            });
        }
    }
}

/// A writer's report about a state that has passed needs no action, and is answered as done.
fn ignore_stale(result: EditResult) -> EditResult {
    match result {
        Err(CatalogError::Stale) => Ok(()),
        result => result,
    }
}

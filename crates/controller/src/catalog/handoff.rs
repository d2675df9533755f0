//! The catalog's side of a handoff: its request, its candidates and its term.
//!
//! The old writer drives the handoff, and the catalog hears of the candidate's election late. So
//! from the moment a candidate has a term, it is forgotten only on evidence that it cannot serve.

use tenure_protocol::messages::handoff::PhaseDurations;
use tenure_protocol::{ClusterVersion, HandoffId, NodeId, Size, Term, WriterId, WriterLocation};

use super::editor::{EditResult, Editor};
use super::{
    Candidate, CatalogError, Cleanup, Connectivity, Database, Effect, Handoff, HandoffRequest,
    HandoffRequester, HandoffState, NodeEntry, Nodes, Outcome,
};

const MAX_HISTORY_LENGTH: usize = 16;
const MAX_CANDIDATE_COUNT: usize = 3;

impl HandoffRequest {
    /// Requests any other node of the database's size.
    pub fn new(requester: HandoffRequester) -> Self {
        Self {
            requester,
            size: None,
            node: None,
            shard: None,
            policy: None,
            reason: None,
        }
    }

    /// Returns whether the request only moves the writer to the size that `database` has already.
    fn restores_size(&self, database: &Database) -> bool {
        self.size == Some(database.size) && self.node.is_none()
    }
}

impl Handoff {
    /// Returns the handoff that `request` starts, without its id and time.
    pub fn from_request(
        request: HandoffRequest,
        nodes: &Nodes,
        database: &Database,
    ) -> Result<Self, CatalogError> {
        let assignment = database.get_assignment();
        Ok(Self {
            id: HandoffId(0),
            writer_id_offset: 0,
            size: resolve_size(&request, nodes, database)?,
            request,
            state: HandoffState::InProgress,
            from_node: assignment.map(|assignment| assignment.writer.location.node.id.clone()),
            to_nodes: Vec::new(),
            failure: None,
            requested_at_us: 0,
            ended_at_us: None,
            phases: None,
            abandoned_phases: None,
        })
    }

    /// Returns whether a writer on `node` fulfils the request. A writer that must leave accepts any size.
    pub fn accepts_node(&self, node: &NodeEntry) -> bool {
        let id = node.get_id();
        self.from_node.as_ref() != Some(id)
            && self.request.node.as_ref().is_none_or(|target| target == id)
            && (matches!(
                self.request.requester,
                HandoffRequester::Drain | HandoffRequester::LinkFault
            ) || node.registration.size == Some(self.size))
    }

    /// Returns whether the request names another thread of the node that hosts `writer`.
    pub fn changes_thread_of(&self, writer: &WriterLocation) -> bool {
        self.request.node.as_ref() == Some(&writer.node.id)
            && (self.request.shard).is_some_and(|shard| shard != writer.shard)
    }

    /// Returns whether the writer may move from a node with `current` to one with `candidate`.
    pub fn accepts_connectivity(&self, candidate: Connectivity, current: Connectivity) -> bool {
        match self.request.requester {
            HandoffRequester::LinkFault => candidate.is_better_than(current),
            _ => candidate.rank() <= current.rank(),
        }
    }
}

fn resolve_size(request: &HandoffRequest, nodes: &Nodes, database: &Database) -> EditResult<Size> {
    let Some(id) = &request.node else {
        return Ok(request.size.unwrap_or(database.size));
    };
    let unknown_node = || CatalogError::UnknownNode(id.clone());
    let registration = &nodes.get(id).ok_or_else(unknown_node)?.registration;
    match (registration.size, request.size) {
        (None, _) => Err(CatalogError::WrongRole {
            node: id.clone(),
            role: registration.role,
            restriction: "cannot host a writer",
        }),
        (Some(actual), Some(requested)) if actual != requested => Err(CatalogError::SizeMismatch {
            node: id.clone(),
            actual,
            requested,
        }),
        (Some(size), _) => Ok(size),
    }
}

impl Editor<'_> {
    pub(super) fn request_handoff(&mut self, request: HandoffRequest) -> EditResult {
        if let Some(active) = self.database.get_active_handoff() {
            return Err(CatalogError::HandoffInProgress(active.id));
        }
        let assignment = self.database.get_assignment();
        let keeps_size =
            resolve_size(&request, self.nodes, &self.database) == Ok(self.database.size);
        let may_autoscale = self.database.is_autoscaled
            || (self.version >= ClusterVersion(7) && keeps_size)
            || (self.version >= ClusterVersion(6) && request.restores_size(&self.database));
        if assignment.is_some_and(|assignment| assignment.stop.is_some())
            || (request.requester == HandoffRequester::Autoscaler && !may_autoscale)
        {
            return Err(CatalogError::Stale);
        }
        let mut handoff = Handoff {
            id: HandoffId(self.revision.0),
            writer_id_offset: self.writer_id_offset,
            requested_at_us: self.time_us,
            ..Handoff::from_request(request, self.nodes, &self.database)?
        };
        let needs_move = match handoff.from_node.clone() {
            Some(from_node) => self.check_move(&mut handoff, from_node)?,
            None => false,
        };
        let handoffs = &mut self.database.handoffs;
        if handoffs.len() == MAX_HISTORY_LENGTH {
            handoffs.remove(0);
        }
        handoffs.push(handoff);
        if needs_move {
            return self.advance_handoff();
        }
        self.end_handoff(HandoffState::Completed);
        Ok(())
    }

    /// Returns whether the writer can move, or `false` if it need not: `from_node` is the only node
    /// that fulfils an explicit request.
    fn check_move(&self, handoff: &mut Handoff, from_node: NodeId) -> EditResult<bool> {
        if (self
            .chooser
            .choose_candidate(self.nodes, &self.database, handoff, self.revision)?)
        .is_some()
        {
            return Ok(true);
        }
        let is_fulfilled = match &handoff.request.node {
            Some(node) => *node == from_node && handoff.request.shard.is_none(),
            None => handoff.request.size == self.nodes[&from_node].registration.size,
        };
        if !is_fulfilled {
            return Err(CatalogError::NoHandoffTarget(describe_no_target(handoff)));
        }
        handoff.to_nodes.push(from_node);
        Ok(false)
    }

    pub(super) fn advance_handoff(&mut self) -> EditResult {
        let (Some(assignment), Some(handoff)) = (
            self.database.get_assignment(),
            self.database.get_active_handoff(),
        ) else {
            return Err(CatalogError::Stale);
        };
        if assignment.candidate.is_some() || assignment.serving_term.is_none() {
            return Ok(());
        }
        let writer_node = &self.nodes[&assignment.writer.location.node.id];
        let has_attempt_left = match handoff.request.node {
            Some(_) => handoff.failure.is_none(),
            None => handoff.to_nodes.len() < MAX_CANDIDATE_COUNT,
        };
        let target =
            self.chooser
                .choose_candidate(self.nodes, &self.database, handoff, self.revision)?;
        if handoff.accepts_node(writer_node) {
            // A failover has already moved the writer.
            let handoff = self.get_active_handoff_mut()?;
            handoff.to_nodes.push(writer_node.get_id().clone());
            self.end_handoff(HandoffState::Completed);
            if let Some(handoff) = self.database.handoffs.last_mut() {
                handoff.failure =
                    Some("the writer was lost, and a failover moved the database".to_owned());
            }
        } else if let Some(shard) = target.filter(|_| has_attempt_left) {
            let instance = shard.build_instance(self.nodes, self.get_new_writer_id());
            let handoff = self.get_active_handoff_mut()?;
            handoff.to_nodes.push(shard.node);
            self.get_assignment_mut()?.candidate = Some(Candidate {
                instance,
                grant: None,
                is_contested: false,
            });
        } else {
            let handoff = self.get_active_handoff_mut()?;
            let reason = describe_no_target(handoff);
            handoff.failure.get_or_insert(reason);
            self.end_handoff(HandoffState::Failed);
        }
        Ok(())
    }

    pub(super) fn issue_handoff_term(&mut self, held_term: Term, id: WriterId) -> Outcome {
        let assignment = self.get_assignment_mut()?;
        let candidate = assignment
            .candidate
            .as_ref()
            .filter(|candidate| candidate.instance.location.id == id)
            .filter(|_| held_term == assignment.grant.term)
            .ok_or(CatalogError::Stale)?;
        if let Some(grant) = &candidate.grant {
            return Ok(Effect::Granted(grant.clone()));
        }
        // A pending membership change waits for a renewal, which keeps it out of the freeze.
        let membership = assignment.grant.membership.clone();
        let grant = self.issue_term(membership);
        if let Some(candidate) = &mut self.get_assignment_mut()?.candidate {
            candidate.grant = Some(grant.clone());
        }
        Ok(Effect::Granted(grant))
    }

    pub(super) fn promote_candidate(&mut self) -> EditResult {
        let assignment = self.get_assignment_mut()?;
        let candidate = assignment.candidate.take().ok_or(CatalogError::Stale)?;
        assignment.grant = candidate.grant.ok_or(CatalogError::Stale)?;
        assignment.lost_writer = None;
        let predecessor = std::mem::replace(&mut assignment.writer, candidate.instance);
        self.remove_instance(predecessor, true);
        self.end_handoff(HandoffState::Completed);
        Ok(())
    }

    /// The controller may have completed the handoff before the new writer's own report arrived.
    pub(super) fn record_phases(&mut self, writer: WriterId, phases: PhaseDurations) {
        if let Some(handoff) = self.find_handoff_to(writer) {
            handoff.phases.get_or_insert(phases);
        }
    }

    /// Each report includes the freezes of the earlier ones, and may arrive after the handoff's end.
    pub(super) fn record_undone_freezes(&mut self, candidate: WriterId, phases: PhaseDurations) {
        if let Some(handoff) = self.find_handoff_to(candidate)
            && phases.thaw_count > handoff.abandoned_phases.map_or(0, |it| it.thaw_count)
        {
            handoff.abandoned_phases = Some(phases);
        }
    }

    fn find_handoff_to(&mut self, candidate: WriterId) -> Option<&mut Handoff> {
        let mut handoffs = self.database.handoffs.iter_mut().rev();
        handoffs.find(|handoff| handoff.id.0 + handoff.writer_id_offset <= candidate.0)
    }

    pub(super) fn cancel_handoff(&mut self, id: HandoffId) -> EditResult {
        let handoff = self.database.find_handoff(id);
        if handoff.ok_or(CatalogError::UnknownHandoff(id))?.state != HandoffState::InProgress {
            return Ok(());
        }
        self.get_active_handoff_mut()?.state = HandoffState::Cancelling;
        match &self.get_assignment_mut()?.candidate {
            None => self.end_handoff_if_cancelling(),
            Some(candidate) if candidate.grant.is_none() => {
                let candidate = candidate.instance.location.id;
                self.drop_candidate(candidate, false, String::new())?;
            }
            Some(_) => {}
        }
        Ok(())
    }

    /// A dropped candidate's term is void, but the old writer keeps its own: it asks for a newer one
    /// only if an acceptor refuses it.
    pub(super) fn drop_candidate(
        &mut self,
        id: WriterId,
        is_confirmed: bool,
        reason: String,
    ) -> EditResult {
        let assignment = self.get_assignment_mut()?;
        let candidate = assignment
            .candidate
            .take_if(|candidate| {
                candidate.instance.location.id == id && (is_confirmed || candidate.grant.is_none())
            })
            .ok_or(CatalogError::Stale)?;
        if !is_confirmed {
            let writer = assignment.writer.clone();
            self.database.cleanups.push(Cleanup::CancelHandoff {
                writer,
                candidate: id,
            });
        }
        self.remove_candidate(candidate.instance);
        self.end_handoff_if_cancelling();
        if let Ok(handoff) = self.get_active_handoff_mut() {
            handoff.failure = Some(reason);
        }
        Ok(())
    }

    pub(super) fn end_handoff_if_cancelling(&mut self) {
        let handoff = self.database.get_active_handoff();
        if handoff.is_some_and(|handoff| handoff.state == HandoffState::Cancelling) {
            self.end_handoff(HandoffState::Cancelled);
        }
    }

    fn end_handoff(&mut self, state: HandoffState) {
        let time_us = self.time_us;
        let Ok(handoff) = self.get_active_handoff_mut() else {
            return;
        };
        handoff.state = state;
        handoff.ended_at_us = Some(time_us.max(handoff.requested_at_us));
        if handoff.state == HandoffState::Completed {
            handoff.failure = None;
            self.database.size = handoff.size;
        }
    }

    fn get_active_handoff_mut(&mut self) -> EditResult<&mut Handoff> {
        let last = self.database.handoffs.last_mut();
        last.filter(|handoff| handoff.is_active())
            .ok_or(CatalogError::Stale)
    }
}

fn describe_no_target(handoff: &Handoff) -> String {
    match &handoff.request.node {
        Some(node) => format!("node {node} is down, is draining or has faulty links"),
        None => format!(
            "no other compute node of size {} is up and not draining, with links as good as the writer's",
            handoff.size
        ),
    }
}

//! One database's entry in the catalog.

use serde::{Deserialize, Serialize};
use tenure_protocol::messages::acceptor_control::CatalogLog;
use tenure_protocol::messages::controller::ScramVerifier;
use tenure_protocol::messages::gateway_control::Revocation;
use tenure_protocol::messages::handoff::PhaseDurations;
use tenure_protocol::{
    DatabaseId, DatabaseSettings, HandoffId, IsolationLevel, Login, Lsn, NodeId, Revision, Route,
    Seal, SessionStatePolicy, Size, Term, TermGrant, WriterId, WriterLocation,
};
use thin_vec::ThinVec;

use super::{ComputeShard, History, Lineage, Usage};

/// The lists that are usually empty take one word each, so that an entry fits an allocation of 512 bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Database {
    pub id: DatabaseId,
    pub name: String,
    /// For the database's own login, which has its name.
    pub verifier: ScramVerifier,
    pub logins: ThinVec<Login>,
    /// The requested size. The writer runs on another while no node of this size is up.
    pub size: Size,
    pub settings: DatabaseSettings,
    /// Whether `settings.session_state` follows the cluster's default.
    pub inherits_session_state: bool,
    pub is_autoscaled: bool,
    pub rebalancing: Rebalancing,
    pub standby_policy: StandbyPolicy,
    pub is_suspended: bool,
    /// The last revision that changed what a writer is configured with.
    pub config_revision: Revision,
    /// The highest term issued. It may be void, and then exceeds the writer's.
    pub newest_term: Term,
    /// With `next_acceptors`, the membership of the writer's next term.
    pub acceptors: Vec<NodeId>,
    /// Set while the membership is joint.
    pub next_acceptors: Option<Vec<NodeId>>,
    /// Former members that keep the log until a term without them has been won.
    pub leaving_acceptors: ThinVec<NodeId>,
    pub page_servers: Vec<NodeId>,
    /// `None` until one of `page_servers` has been up since the last wake.
    pub uploader: Option<Uploader>,
    pub lifecycle: Lifecycle,
    pub history: History,
    /// `None` stands for the default.
    pub lineage: Option<Box<Lineage>>,
    /// The most recent handoffs, oldest first. Only the last can be in progress.
    pub handoffs: ThinVec<Handoff>,
    pub cleanups: ThinVec<Cleanup>,
    /// As of the entry's last change. [`super::Catalog::get_usage`] returns the current value.
    pub usage: Usage,
}

/// Whether the autoscaler may move the writer between the nodes and threads of its size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rebalancing {
    #[default]
    FollowAutoscale,
    On,
    Off,
}

impl From<Option<bool>> for Rebalancing {
    fn from(setting: Option<bool>) -> Self {
        match setting {
            None => Self::FollowAutoscale,
            Some(true) => Self::On,
            Some(false) => Self::Off,
        }
    }
}

impl Rebalancing {
    pub fn get_setting(self) -> Option<bool> {
        (self != Self::FollowAutoscale).then_some(self == Self::On)
    }
}

/// When the database has a [standby](Assignment::standby) while it is awake.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StandbyPolicy {
    /// While it is busy.
    #[default]
    Auto,
    On,
    Off,
}

/// The page server process that may upload the database's layers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uploader {
    pub node: NodeId,
    pub node_incarnation: Revision,
    pub generation: Revision,
}

/// A database has a valid seal or a writer, never neither: one of the two is what a restarted
/// acceptor recovers from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lifecycle {
    /// The log is sealed at `lsn` and the newest term.
    Stopped {
        lsn: Lsn,
    },
    Awake(Box<Assignment>),
    Deleted,
}

/// A writer or candidate, and the compute process that hosts it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instance {
    pub location: WriterLocation,
    pub node_incarnation: Revision,
    /// The instance is gone although its node may be up. See also [`super::Nodes::is_lost`].
    pub is_marked_lost: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    pub writer: Instance,
    /// The newest term granted to `writer`.
    pub grant: TermGrant,
    /// The newest term that `writer` has reported winning.
    pub serving_term: Option<Term>,
    /// Goes into the route.
    pub lost_writer: Option<WriterId>,
    /// The number of consecutive predecessors that were lost before they served.
    pub failed_start_count: u32,
    pub candidate: Option<Candidate>,
    pub stop: Option<Stop>,
    /// The thread that keeps a copy of the writer's cache, and is preferred in a failover. It is only a
    /// hint, so its node may be down or removed.
    pub standby: Option<ComputeShard>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidate {
    pub instance: Instance,
    /// While this is set the candidate may be serving, and the old writer gets no newer term.
    pub grant: Option<TermGrant>,
    /// The old writer has sent its final LSN and has asked for a newer term.
    pub is_contested: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stop {
    pub id: Revision,
    pub is_wake_requested: bool,
    /// The writer has stopped, and the seal waits for the repair of a damaged index. Until then the
    /// database keeps a stopped writer, from which acceptors recover.
    pub is_seal_deferred: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HandoffRequester {
    Operator,
    Drain,
    Autoscaler,
    /// Another node has better links than the writer's.
    LinkFault,
}

/// Why the autoscaler requested a handoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HandoffReason {
    HighCpu,
    /// Requests queue for a thread that the writer saturates by itself.
    Burst,
    CacheMisses,
    Quiet,
    /// The database has stopped, and will wake at the size that it needed.
    PeakSize,
    /// An outage or a drain has displaced the writer from its fixed size.
    FixedSize,
    OverloadedThread,
    SlowHost,
    WriterCount,
    ClientZone,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HandoffRequest {
    pub requester: HandoffRequester,
    pub size: Option<Size>,
    pub node: Option<NodeId>,
    /// A thread of `node`, which may then be the writer's own node.
    pub shard: Option<u16>,
    pub policy: Option<SessionStatePolicy>,
    pub reason: Option<HandoffReason>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HandoffState {
    InProgress,
    /// In progress, but it ends as cancelled unless its candidate has been elected.
    Cancelling,
    Completed,
    Cancelled,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handoff {
    pub id: HandoffId,
    /// As of the request. The id of each candidate is at least `id` plus this.
    pub writer_id_offset: u64,
    pub request: HandoffRequest,
    /// The database's size once the handoff completes.
    pub size: Size,
    pub state: HandoffState,
    pub from_node: Option<NodeId>,
    /// The nodes of its candidates, in the order tried.
    pub to_nodes: Vec<NodeId>,
    /// Why the last candidate was dropped.
    pub failure: Option<String>,
    /// Unix times, by the clocks of the leaders that proposed the request and the end.
    pub requested_at_us: u64,
    pub ended_at_us: Option<u64>,
    /// What the candidate reported once it served.
    pub phases: Option<PhaseDurations>,
    /// What the old writer reported when it last abandoned a candidate after a freeze.
    pub abandoned_phases: Option<PhaseDurations>,
}

impl Handoff {
    pub fn is_active(&self) -> bool {
        matches!(
            self.state,
            HandoffState::InProgress | HandoffState::Cancelling
        )
    }
}

/// A call that an earlier change made necessary. It stays here until its node has answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cleanup {
    /// A writer that handed off `is_retiring`: it first answers the requests still on their way.
    RemoveWriter {
        writer: Instance,
        is_retiring: bool,
    },
    CancelHandoff {
        writer: Instance,
        candidate: WriterId,
    },
    AdoptSeal {
        acceptor: NodeId,
        revision: Revision,
    },
    RemoveLog {
        acceptor: NodeId,
        term: Term,
    },
    Detach {
        page_server: NodeId,
        revision: Revision,
    },
    /// Each release of pins repeats it, with a new `revision`.
    DeleteLayers {
        page_server: NodeId,
        revision: Revision,
    },
    /// The first page server to answer finishes it for all.
    RecordAccess {
        page_server: NodeId,
        revision: Revision,
    },
    RevokeSessions {
        gateway: NodeId,
        incarnation: Revision,
        revocation: Revocation,
    },
}

impl Cleanup {
    pub fn get_node(&self) -> &NodeId {
        match self {
            Self::RemoveWriter { writer, .. } | Self::CancelHandoff { writer, .. } => {
                &writer.location.node.id
            }
            Self::AdoptSeal { acceptor, .. } | Self::RemoveLog { acceptor, .. } => acceptor,
            Self::Detach { page_server, .. }
            | Self::DeleteLayers { page_server, .. }
            | Self::RecordAccess { page_server, .. } => page_server,
            Self::RevokeSessions { gateway, .. } => gateway,
        }
    }
}

impl Assignment {
    /// Iterates over the writer, then its candidate.
    pub fn iter_instances(&self) -> impl Iterator<Item = &Instance> {
        let candidate = self.candidate.as_ref().map(|candidate| &candidate.instance);
        std::iter::once(&self.writer).chain(candidate)
    }

    /// Returns the route that results from `writer` winning `term`, or `None` if it holds no such
    /// grant.
    pub fn build_route(&self, writer: WriterId, term: Term) -> Option<Route> {
        let (instance, lost_writer) = match &self.candidate {
            Some(Candidate {
                instance,
                grant: Some(grant),
                ..
            }) if grant.term == term => (instance, None),
            _ if term <= self.grant.term => (&self.writer, self.lost_writer),
            _ => return None,
        };
        (instance.location.id == writer).then(|| Route {
            writer: instance.location.clone(),
            term,
            lost_writer,
        })
    }

    pub fn get_route(&self) -> Option<Route> {
        self.build_route(self.writer.location.id, self.serving_term?)
    }
}

impl Database {
    pub(super) fn inherit_session_state(
        &mut self,
        default: SessionStatePolicy,
        revision: Revision,
    ) {
        if self.inherits_session_state && self.settings.session_state != default {
            (self.settings.session_state, self.config_revision) = (default, revision);
        }
    }

    pub(super) fn inherit_isolation(&mut self, default: IsolationLevel, revision: Revision) {
        let isolation = &mut self.settings.default_isolation;
        if !isolation.is_explicit && isolation.level != default {
            (isolation.level, self.config_revision) = (default, revision);
        }
    }

    pub(super) fn inherit_idle_lease_timeout(&mut self, default_ms: u32, revision: Revision) {
        let timeout = &mut self.settings.idle_lease_timeout;
        if !timeout.is_explicit && timeout.timeout_ms != default_ms {
            (timeout.timeout_ms, self.config_revision) = (default_ms, revision);
        }
    }

    pub fn is_rebalanced(&self) -> bool {
        (self.rebalancing.get_setting()).unwrap_or(self.is_autoscaled)
    }

    pub fn get_assignment(&self) -> Option<&Assignment> {
        match &self.lifecycle {
            Lifecycle::Awake(assignment) => Some(assignment),
            Lifecycle::Stopped { .. } | Lifecycle::Deleted => None,
        }
    }

    /// Returns whether it is awake, or has a membership change or a cleanup in progress.
    pub fn is_active(&self) -> bool {
        self.get_assignment().is_some()
            || self.next_acceptors.is_some()
            || !self.cleanups.is_empty()
    }

    pub fn is_seal_deferred(&self) -> bool {
        let stop = self.get_assignment().and_then(|assignment| assignment.stop);
        stop.is_some_and(|stop| stop.is_seal_deferred && !stop.is_wake_requested)
    }

    pub fn get_seal(&self) -> Option<Seal> {
        match self.lifecycle {
            Lifecycle::Stopped { lsn } => Some(Seal {
                term: self.newest_term,
                lsn,
            }),
            Lifecycle::Awake(_) | Lifecycle::Deleted => None,
        }
    }

    /// Returns the LSN of the seal that the log has or was woken from, which is in the object store.
    pub fn get_last_sealed_lsn(&self) -> Lsn {
        self.get_last_seal().map_or(Lsn::ZERO, |seal| seal.lsn)
    }

    pub fn get_last_seal(&self) -> Option<Seal> {
        let consumed_seal = || Some(self.get_assignment()?.grant.consumed_seal?.seal);
        self.get_seal().or_else(consumed_seal)
    }

    pub fn get_active_handoff(&self) -> Option<&Handoff> {
        self.handoffs.last().filter(|handoff| handoff.is_active())
    }

    pub fn find_handoff(&self, id: HandoffId) -> Option<&Handoff> {
        self.handoffs.iter().find(|handoff| handoff.id == id)
    }

    /// Returns the acceptors that the log has once the membership change in progress, if any, ends.
    pub fn get_target_acceptors(&self) -> &[NodeId] {
        self.next_acceptors.as_ref().unwrap_or(&self.acceptors)
    }

    /// Iterates once over each acceptor that stores the log or is about to.
    pub fn iter_acceptors(&self) -> impl Iterator<Item = &NodeId> {
        let joining = self.next_acceptors.iter().flatten();
        self.acceptors
            .iter()
            .chain(joining.filter(|id| !self.acceptors.contains(id)))
            .chain(&self.leaving_acceptors)
    }

    /// Returns whether `writer` is the writer, the candidate, or about to be removed by a cleanup.
    pub fn has_writer(&self, writer: WriterId) -> bool {
        let removed = self.cleanups.iter().filter_map(|cleanup| match cleanup {
            Cleanup::RemoveWriter { writer, .. } => Some(writer),
            _ => None,
        });
        self.get_assignment()
            .into_iter()
            .flat_map(Assignment::iter_instances)
            .chain(removed)
            .any(|instance| instance.location.id == writer)
    }

    /// `revision` must be one at which this entry was current.
    pub fn describe_log(&self, revision: Revision) -> CatalogLog {
        CatalogLog {
            database: self.id,
            revision,
            newest_term: self.newest_term,
            seal: self.get_seal(),
        }
    }
}

//! The rules by which a controller rejoins Raft without trusting its own disk. No I/O.
//!
//! A rolled-back disk may have forgotten a vote or an acknowledged entry. Each of those is also
//! known to the peer that asked for it, so after every start a controller:
//!
//! 1. learns the vote and last log id of *each* peer, before it takes part in Raft;
//! 2. adopts the highest vote, after which it accepts replication;
//! 3. treats the highest last log id as a *floor*: until its own log reaches it, it does not
//!    campaign, and votes only for a candidate at or above it.
//!
//! Only member 0 initializes Raft, and only when no member has a log.
//!
//! These rules hold for one process of each member, and one log. So the peers must also agree on
//! each other's processes, and a log of another [origin](LogOrigin) than the majority's counts as empty.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use super::members::ProcessId;
pub use super::origin::LogOrigin;
pub use super::types::{LogId, Vote};

/// What a member holds, including writes that it has not synced yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberState {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

/// Which group a member is in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberView {
    pub origin: LogOrigin,
    /// The process that it accepts as each member, including itself.
    pub processes: Vec<Option<ProcessId>>,
    /// See [`StateMachine::is_restored`](super::StateMachine::is_restored).
    pub is_restored: bool,
    /// Whether it has started Raft.
    pub is_running: bool,
    /// Whether it had not accepted the probe's sender before.
    pub is_new_sender: bool,
}

/// What to do before Raft starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StartPlan {
    /// A peer's vote that is higher than the local one, to be made durable first.
    pub adopted_vote: Option<Vote>,
    pub should_initialize: bool,
}

#[derive(Clone, Debug)]
pub struct Restart {
    member_index: usize,
    is_disk_trusted: bool,
    /// Set once the start has been planned.
    pub is_running: bool,
    /// The latest probe response of each member. The slot at `member_index` stays empty.
    peer_states: Vec<Option<MemberState>>,
    peer_views: Vec<Option<MemberView>>,
    /// `None` if the local log started empty.
    local_origin: Option<LogOrigin>,
    /// The number of responses that had [`MemberView::is_new_sender`].
    acceptance_count: usize,
    /// The peers whose latest probe failed.
    unreachable_peers: BTreeSet<usize>,
}

impl Restart {
    pub fn new(member_index: usize, member_count: usize) -> Self {
        Self {
            member_index,
            is_disk_trusted: false,
            is_running: false,
            peer_states: vec![None; member_count],
            peer_views: vec![None; member_count],
            local_origin: None,
            acceptance_count: 0,
            unreachable_peers: BTreeSet::new(),
        }
    }

    /// The operator asserts that the local disk is current, so unreachable peers are disregarded.
    /// An empty disk is never trusted: it knows no membership, and its vote could elect a candidate
    /// that lacks a committed entry.
    pub fn trust_disk(&mut self, local: MemberState) {
        self.is_disk_trusted = local.last_log_id.is_some();
    }

    pub fn record_failed_probe(&mut self, peer_index: usize) {
        self.unreachable_peers.insert(peer_index);
    }

    pub fn get_unreachable_peers(&self) -> &BTreeSet<usize> {
        &self.unreachable_peers
    }

    pub fn set_local_origin(&mut self, origin: Option<LogOrigin>) {
        self.local_origin = origin;
    }

    /// The operator's trust was for the discarded log, and not for the empty one.
    pub fn record_discarded_log(&mut self) {
        (self.local_origin, self.is_disk_trusted) = (None, false);
    }

    /// Read it before sending a probe, and pass it to [`Self::record_probe`].
    pub fn get_acceptance_count(&self) -> usize {
        self.acceptance_count
    }

    /// A predecessor can use a peer until that accepts this process. So before Raft starts, each
    /// acceptance voids the other peers' earlier responses.
    pub fn record_probe(
        &mut self,
        peer_index: usize,
        (state, view): (MemberState, MemberView),
        acceptance_count: usize,
    ) {
        let is_current = acceptance_count == self.acceptance_count;
        if !self.is_running && view.is_new_sender {
            self.acceptance_count += 1;
            self.peer_states.fill(None);
        }
        self.unreachable_peers.remove(&peer_index);
        if is_current {
            self.record_peer_state(peer_index, state);
            self.peer_views[peer_index] = Some(view);
        }
    }

    /// Returns the process to accept as member `index`. Another peer's word outranks its own.
    pub fn find_process(&self, index: usize) -> Option<ProcessId> {
        let witnesses = (0..self.peer_views.len()).filter(|witness| *witness != index);
        (witnesses.chain([index])).find_map(|witness| self.get_process(witness, index))
    }

    fn get_process(&self, witness: usize, index: usize) -> Option<ProcessId> {
        *self.peer_views[witness].as_ref()?.processes.get(index)?
    }

    /// Iterates over the peers at whose address another process runs Raft than the other peers know.
    pub fn iter_disputed_peers(&self) -> impl Iterator<Item = usize> {
        let indexes = || 0..self.peer_views.len();
        indexes().filter(move |&index| {
            let mut processes = indexes().filter_map(|witness| self.get_process(witness, index));
            self.peer_views[index]
                .as_ref()
                .is_some_and(|view| view.is_running)
                && (self.get_process(index, index)).is_some_and(|own| processes.any(|it| it != own))
        })
    }

    fn get_origin(&self, index: usize) -> Option<LogOrigin> {
        if index == self.member_index {
            return self.local_origin;
        }
        self.peer_states[index]?.last_log_id?;
        Some(self.peer_views[index].as_ref()?.origin)
    }

    fn iter_origins(&self) -> impl Iterator<Item = LogOrigin> {
        (0..self.peer_states.len()).filter_map(|index| self.get_origin(index))
    }

    /// Returns the origin of a majority's logs, or else that of a trusted disk.
    fn find_group_origin(&self) -> Option<LogOrigin> {
        let has_majority = |origin: &LogOrigin| {
            2 * self.iter_origins().filter(|it| it == origin).count() > self.peer_states.len()
        };
        let trusted_origin = self.local_origin.filter(|_| self.is_disk_trusted);
        self.iter_origins().find(has_majority).or(trusted_origin)
    }

    fn has_foreign_log(&self, index: usize) -> bool {
        let origins = self.get_origin(index).zip(self.find_group_origin());
        origins.is_some_and(|(actual, expected)| actual != expected)
    }

    /// Returns whether the logs' origins keep this member from starting.
    pub fn has_origin_conflict(&self) -> bool {
        let first = self.iter_origins().next();
        let is_mixed = self.iter_origins().any(|origin| Some(origin) != first);
        self.has_foreign_log(self.member_index) || (is_mixed && self.find_group_origin().is_none())
    }

    /// Returns whether a restore has replaced the local log. Peers that merely started over, as on
    /// the wrong mount points, must not displace it.
    pub fn must_discard_log(&self) -> bool {
        let is_restored = |index: usize| {
            let view = self.peer_views[index].as_ref();
            view.is_some_and(|view| view.is_restored) && !self.has_foreign_log(index)
        };
        self.has_foreign_log(self.member_index) && (0..self.peer_views.len()).any(is_restored)
    }

    /// Records a probe response. A later one replaces an earlier one even if it is lower: any
    /// response since the restart is a valid bound, and a floor taken from an entry that its only
    /// holder has since lost could otherwise never be reached.
    pub fn record_peer_state(&mut self, peer_index: usize, state: MemberState) {
        assert_ne!(
            peer_index, self.member_index,
            "a member does not probe itself"
        );
        self.peer_states[peer_index] = Some(state);
        self.unreachable_peers.remove(&peer_index);
    }

    /// Returns how to start Raft, or `None` while it must not start.
    pub fn plan_start(&self, local: MemberState) -> Option<StartPlan> {
        if self.iter_required_peers().any(|state| state.is_none())
            || self.has_origin_conflict()
            || (!self.is_disk_trusted && self.iter_disputed_peers().next().is_some())
        {
            return None;
        }
        let peers = || (0..self.peer_states.len()).filter_map(|index| self.get_peer_state(index));
        let highest_vote = peers()
            .map(|peer| peer.vote)
            .fold(
                local.vote,
                |highest, vote| if vote > highest { vote } else { highest },
            );
        // A vote without any log is left by a first leader that lost its disk before replicating.
        let is_cluster_empty = peers()
            .chain([local])
            .all(|state| state.last_log_id.is_none());
        Some(StartPlan {
            adopted_vote: highest_vote.filter(|_| highest_vote != local.vote),
            should_initialize: self.member_index == 0 && is_cluster_empty,
        })
    }

    /// Returns whether a log that ends at `last_log_id` may lead: the local log for a campaign, or
    /// a candidate's for a vote.
    pub fn reaches_floor(&self, last_log_id: Option<LogId>) -> bool {
        self.iter_required_peers()
            .flatten()
            .all(|peer| last_log_id >= peer.last_log_id)
    }

    fn iter_required_peers(&self) -> impl Iterator<Item = Option<MemberState>> {
        let is_exempt = |index| self.is_disk_trusted && self.unreachable_peers.contains(&index);
        (0..self.peer_states.len())
            .filter(move |&index| index != self.member_index && !is_exempt(index))
            .map(|index| self.get_peer_state(index))
    }

    fn get_peer_state(&self, index: usize) -> Option<MemberState> {
        match self.has_foreign_log(index) {
            true => Some(MemberState::default()),
            false => self.peer_states[index],
        }
    }
}

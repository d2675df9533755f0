//! One database's writers, acceptors and catalog as a single value that [`Action`]s change.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tenure_consensus::log::{Proposer, ProposerEvent, ProposerLimits, Round};
use tenure_protocol::messages::append::{ProposerMessage, TermHistory};
use tenure_protocol::{Lsn, NodeId, Term};

use crate::acceptor_node::{AcceptorNode, DiskState};
use crate::controller::Catalog;
use crate::network::{Connection, Delayed};

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const D: usize = 3;
pub const ACCEPTOR_NAMES: [&str; 5] = ["A", "B", "C", "D", "E"];

/// Two indexes are a writer and an acceptor. Writers are numbered in the order they start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// A wake or a failover.
    StartWriter,
    /// Starts a candidate with this writer's final LSN. A later `Append` is a thaw record.
    HandOff(usize),
    Reelect(usize),
    /// Stops the writer and records the seal.
    Stop(usize),
    /// Ends the writer and loses its messages in flight.
    Crash(usize),
    /// Issues a term that the writer does not receive.
    IssueUnusedTerm,
    /// Ends a candidate that has not won. Its messages stay in flight, and the other writers learn of it.
    AbortCandidate(usize),
    BeginReplacement {
        writer: usize,
        old: usize,
        new: usize,
    },
    FinishReplacement(usize),
    AbortReplacement(usize),
    ReplaceWhileStopped {
        old: usize,
        new: usize,
    },

    Append(usize),
    RequestRound(usize),
    Tick(usize),

    /// `DeliverRequests`, then `DeliverReplies`.
    Exchange(usize, usize),
    /// Delivers every request in flight and syncs the acceptor.
    DeliverRequests(usize, usize),
    DeliverReplies(usize, usize),
    /// Delivers one request, without a sync.
    DeliverRequest(usize, usize),
    DeliverReply(usize, usize),
    DropRequest(usize, usize),
    /// Closes the connection. Its messages become delayed, and can then arrive in any order.
    Disconnect(usize, usize),
    /// `Disconnect`, then opens a new connection.
    Reconnect(usize, usize),
    DeliverDelayed(usize),
    DuplicateDelayed(usize),
    DropDelayed(usize),

    SyncEntry(usize),
    SaveBackup(usize),
    Restart(usize, DiskState),
    ReadCatalog(usize),
    /// Reads the catalog for an acceptor, or decides on its removal, and delays the message.
    DelayControlMessage(usize),
    /// Uploads what acceptors know to be committed, and lets this one trim it.
    Trim(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Writer {
    pub proposer: Proposer,
    pub connections: Vec<Connection>,
    /// The whole log as this writer's engine sees it, once it is elected.
    pub log: Option<Vec<Bytes>>,
    pub won_terms: Vec<Term>,
    pub events: Vec<ProposerEvent>,
    /// Unconfirmed rounds, each with the newest term that any writer had won when it was requested.
    pub rounds: VecDeque<(Round, Term)>,
    pub is_handoff_candidate: bool,
    pub is_stopped: bool,
    pub is_aborted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub limits: ProposerLimits,
    pub catalog: Catalog,
    pub writers: Vec<Arc<Writer>>,
    pub acceptors: Vec<Arc<AcceptorNode>>,
    pub delayed: Vec<Delayed>,
    /// Every record that a writer has reported committed, with the term in which it first did.
    pub committed: Vec<(Bytes, Term)>,
    pub uploaded_lsn: Lsn,
    pub violation: Option<String>,
}

impl Cluster {
    /// Returns a new, stopped database on A, B and C. Any further acceptors are spares.
    pub fn new(acceptor_count: usize, limits: ProposerLimits) -> Self {
        Self {
            limits,
            catalog: Catalog::new(),
            writers: Vec::new(),
            acceptors: std::iter::repeat_n(Arc::new(AcceptorNode::new()), acceptor_count).collect(),
            delayed: Vec::new(),
            committed: Vec::new(),
            uploaded_lsn: Lsn::ZERO,
            violation: None,
        }
    }

    /// Returns a cluster with spare D, in which writer 0 has won term 1 on A, B and C.
    pub fn start() -> Self {
        let mut cluster = Self::new(4, ProposerLimits::default());
        cluster.run_actions([Action::StartWriter]);
        cluster.run_until_idle(0, [A, B, C]);
        cluster
    }

    /// Returns `None`, with nothing changed, if `action` is not possible in this state.
    pub fn apply_action(&mut self, action: Action) -> Option<()> {
        use Action::*;
        match action {
            StartWriter => self.start_writer(None),
            HandOff(writer) => self.hand_off(writer)?,
            Reelect(writer) => self.reelect_writer(writer, |_| Some(()))?,
            Stop(writer) => self.stop_writer(writer)?,
            Crash(writer) => self.crash_writer(writer)?,
            AbortCandidate(writer) => self.abort_candidate(writer)?,
            IssueUnusedTerm => drop(self.catalog.issue_grant()),
            BeginReplacement { writer, old, new } => {
                self.reelect_writer(writer, |catalog| catalog.begin_replacement(old, new))?;
            }
            FinishReplacement(writer) => {
                self.reelect_writer(writer, Catalog::finish_replacement)?
            }
            AbortReplacement(writer) => self.reelect_writer(writer, Catalog::abort_replacement)?,
            ReplaceWhileStopped { old, new } => self.replace_while_stopped(old, new)?,
            Append(writer) => self.append_record(writer)?,
            RequestRound(writer) => self.request_round(writer)?,
            Tick(writer) => {
                require_condition(self.writers.get(writer)?.proposer.needs_tick())?;
                self.update_writer(writer, |writer| writer.proposer.handle_tick());
            }
            Exchange(writer, acceptor) => self.exchange_messages(writer, acceptor)?,
            DeliverRequests(writer, acceptor) => self.deliver_requests(writer, acceptor)?,
            DeliverReplies(writer, acceptor) => self.deliver_replies(writer, acceptor)?,
            DeliverRequest(writer, acceptor) => self.deliver_request(writer, acceptor)?,
            DeliverReply(writer, acceptor) => self.deliver_reply(writer, acceptor)?,
            DropRequest(writer, acceptor) => self.drop_request(writer, acceptor)?,
            Disconnect(writer, acceptor) => self.disconnect_link(writer, acceptor)?,
            Reconnect(writer, acceptor) => {
                self.disconnect_link(writer, acceptor)?;
                self.connect_link(writer, acceptor);
            }
            DeliverDelayed(index) => self.deliver_delayed(index)?,
            DuplicateDelayed(index) => self.delayed.push(self.delayed.get(index)?.clone()),
            DropDelayed(index) => drop(self.take_delayed(index)?),
            SyncEntry(acceptor) => self.sync_acceptor(acceptor, 1),
            SaveBackup(acceptor) => {
                let node = self.get_acceptor_mut(acceptor);
                node.backup = Some(node.disk.clone());
            }
            Restart(acceptor, state) => self.restart_acceptor(acceptor, state)?,
            ReadCatalog(acceptor) => {
                self.deliver_message(self.catalog.build_control_message(acceptor)?)
            }
            DelayControlMessage(acceptor) => {
                let message = self.catalog.build_control_message(acceptor)?;
                self.delayed.push(message);
            }
            Trim(acceptor) => self.trim_log(acceptor),
        }
        self.check_invariants();
        Some(())
    }

    /// Applies a script, in which every action must be possible and keep the invariants.
    #[track_caller]
    pub fn run_actions(&mut self, actions: impl IntoIterator<Item = Action>) {
        for action in actions {
            assert!(
                self.apply_action(action).is_some(),
                "{action:?} is not possible"
            );
            assert_eq!(self.violation, None, "after {action:?}");
        }
    }

    /// Exchanges messages between `writer` and `acceptors` until none is left.
    #[track_caller]
    pub fn run_until_idle(&mut self, writer: usize, acceptors: impl AsRef<[usize]>) {
        for _ in 0..1000 {
            let exchanges = acceptors.as_ref().iter();
            let exchanges = exchanges
                .filter_map(|acceptor| self.apply_action(Action::Exchange(writer, *acceptor)));
            let exchange_count = exchanges.count();
            assert_eq!(self.violation, None);
            if exchange_count == 0 {
                return;
            }
        }
        panic!("writer {writer} still sends after 1000 round trips");
    }

    /// Appends `record_count` records and replicates them to `acceptors`.
    #[track_caller]
    pub fn replicate_records(&mut self, writer: usize, record_count: usize, acceptors: &[usize]) {
        self.run_actions(vec![Action::Append(writer); record_count]);
        self.run_until_idle(writer, acceptors);
    }

    /// Lets up to `tick_count` ticks pass, settling after each.
    #[track_caller]
    pub fn advance_ticks(&mut self, writer: usize, tick_count: u32, acceptors: &[usize]) {
        for _ in 0..tick_count {
            self.apply_action(Action::Tick(writer));
            self.run_until_idle(writer, acceptors);
        }
    }

    pub fn get_proposer(&self, writer: usize) -> &Proposer {
        &self.writers[writer].proposer
    }

    pub fn get_last_event(&self, writer: usize) -> Option<ProposerEvent> {
        self.writers[writer].events.last().copied()
    }

    pub fn get_writer_mut(&mut self, writer: usize) -> &mut Writer {
        Arc::make_mut(&mut self.writers[writer])
    }

    pub fn get_acceptor_mut(&mut self, acceptor: usize) -> &mut AcceptorNode {
        Arc::make_mut(&mut self.acceptors[acceptor])
    }

    /// Runs one turn of a writer's event loop.
    pub fn update_writer(&mut self, index: usize, update: impl FnOnce(&mut Writer)) {
        let writer = self.get_writer_mut(index);
        update(writer);
        let mut announced_history = None;
        writer.proposer.flush(|acceptor, message| {
            if let ProposerMessage::Announce(announcement) = &message {
                announced_history = Some(announcement.history.clone());
            }
            let connection = &mut writer.connections[find_acceptor_index(acceptor)];
            assert!(connection.is_open, "{message:?} on a closed connection");
            connection.requests.push_back(message);
        });
        while let Some(event) = self.get_writer_mut(index).proposer.poll_event() {
            self.get_writer_mut(index).events.push(event);
            match event {
                ProposerEvent::Elected { term, start_lsn } => {
                    let history = announced_history.as_ref().expect("an announcement");
                    let log = self.resolve_records(history, start_lsn);
                    let writer = self.get_writer_mut(index);
                    writer.won_terms.push(term);
                    writer.log.get_or_insert(log);
                }
                ProposerEvent::MembersCaughtUp { term } => self.catalog.handle_caught_up(term),
                ProposerEvent::Refused { .. } | ProposerEvent::Diverged => {}
            }
        }
        self.record_progress(index);
    }

    /// Returns the records through `end_lsn` that page servers would supply for `history`.
    fn resolve_records(&self, history: &TermHistory, end_lsn: Lsn) -> Vec<Bytes> {
        let resolve_record = |index: usize| match history.find_record_term(Lsn(index as u64 + 1)) {
            Some(term) => {
                let mut writers = self.writers.iter();
                let author = writers.find(|writer| writer.won_terms.contains(&term))?;
                author.log.as_ref()?.get(index).cloned()
            }
            None => Some(self.committed.get(index)?.0.clone()),
        };
        (0..end_lsn.0 as usize)
            .map(|index| resolve_record(index).expect("a record that some writer appended"))
            .collect()
    }

    fn append_record(&mut self, index: usize) -> Option<()> {
        let writer = self.writers.get(index)?;
        require_condition(!writer.is_stopped)?;
        let lsn = Lsn(writer.log.as_ref()?.len() as u64 + 1);
        let record = Bytes::from(format!("{index}:{lsn}"));
        self.update_writer(index, |writer| {
            assert_eq!(writer.proposer.append_record(record.clone()), lsn);
            writer.log.get_or_insert_default().push(record);
        });
        Some(())
    }

    fn request_round(&mut self, index: usize) -> Option<()> {
        let writer = self.writers.get(index)?;
        // Nothing fences a stopped writer once its acceptors are replaced. It serves no request.
        require_condition(writer.log.is_some() && !writer.is_stopped)?;
        let won_terms = self.writers.iter().flat_map(|writer| &writer.won_terms);
        let newest_term = *won_terms.max()?;
        self.update_writer(index, |writer| {
            let round = writer.proposer.request_round();
            writer.rounds.push_back((round, newest_term));
        });
        Some(())
    }

    /// The fault model allows one damaged disk at a time in each set of the membership.
    fn restart_acceptor(&mut self, acceptor: usize, state: DiskState) -> Option<()> {
        let sets = self
            .catalog
            .iter_sets()
            .filter(|set| set.contains(&acceptor));
        let mut others = sets.flatten().filter(|other| *other != acceptor);
        let is_other_damaged = others.any(|other| self.acceptors[other].has_lost_data);
        require_condition(state == DiskState::Current || !is_other_damaged)?;
        let incarnation = self.catalog.advance_revision();
        self.get_acceptor_mut(acceptor).restart(incarnation, state);
        for writer in 0..self.writers.len() {
            let connection = &mut self.get_writer_mut(writer).connections[acceptor];
            connection.is_broken = connection.is_open;
        }
        Some(())
    }

    fn trim_log(&mut self, acceptor: usize) {
        let synced = self.acceptors.iter().filter(|node| node.is_synced());
        let commit_lsns = synced.map(|node| node.log.get_commit_lsn());
        let uploaded_lsn = commit_lsns.fold(self.uploaded_lsn, Lsn::max);
        self.uploaded_lsn = uploaded_lsn;
        let node = self.get_acceptor_mut(acceptor);
        let entry = node.log.trim(uploaded_lsn);
        node.write_entry(entry);
        self.sync_acceptor(acceptor, usize::MAX);
    }
}

pub fn require_condition(condition: bool) -> Option<()> {
    condition.then_some(())
}

pub fn build_acceptor_id(index: usize) -> NodeId {
    ACCEPTOR_NAMES[index].into()
}

pub fn find_acceptor_index(id: &NodeId) -> usize {
    let mut names = ACCEPTOR_NAMES.iter();
    names
        .position(|name| *name == id.as_str())
        .expect("an id from ACCEPTOR_NAMES")
}

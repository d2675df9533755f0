//! A stand-in for compute nodes: it performs writers' actions and records what leaves them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tenure_consensus::log::{AcceptorLog, JournalEntry, LogMetadata, Reply as AcceptorReply};
use tenure_consensus::writer::{Action, Execution, LinkId, Timestamp, Writer};
use tenure_protocol::messages::append::{AcceptorMessage, ProposerMessage};
use tenure_protocol::messages::compute_control::*;
use tenure_protocol::messages::controller::{ControllerResponse, WriterRequest};
use tenure_protocol::messages::handoff::FinalState;
use tenure_protocol::messages::session::*;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::statement::{
    PragmaSet, Reply, Request, SessionState, SnapshotId, StateId, Timeouts,
};
use tenure_protocol::*;

pub const OLD: usize = 0;
pub const NEW: usize = 1;
pub const LINK: LinkId = LinkId(1);
pub const HOLDER: LeaseHolder = LeaseHolder {
    gateway: Revision(1),
    shard: 0,
};
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(30);

pub const TRANSACTION_IMAGE: Bytes = Bytes::from_static(b"image");

/// Returns the transaction of session `sequence` after `step_count` updates.
pub fn build_transaction(sequence: u64, step_count: u32) -> Option<TransactionVersion> {
    Some(TransactionVersion {
        id: StateId {
            writer: WriterId(1),
            sequence,
        },
        step_count,
    })
}

pub fn build_attached_session(
    sequence: u64,
    transaction: Option<TransactionVersion>,
) -> AttachedSession {
    AttachedSession {
        id: build_session(sequence),
        pins: Pins::default(),
        transaction,
        is_awaiting_reply: false,
    }
}

pub fn build_session(sequence: u64) -> SessionId {
    SessionId {
        gateway: HOLDER.gateway,
        sequence,
    }
}

pub fn build_location(index: usize) -> WriterLocation {
    WriterLocation {
        id: WriterId(index as u64 + 1),
        node: build_peer("compute"),
        shard: 0,
    }
}

fn build_peer(name: &str) -> Peer {
    Peer {
        id: name.into(),
        address: name.into(),
    }
}

fn build_membership() -> Membership {
    Membership {
        members: ["a", "b", "c"].map(build_peer).into(),
        new_members: None,
    }
}

/// What a request does in the stand-in engine.
#[derive(Clone, Copy, PartialEq)]
pub enum Work {
    Read,
    /// A read that depends on no record.
    ReadOldData,
    /// The first and a later read of a transaction whose snapshot has no record.
    BeginRead,
    ReadSnapshot,
    Write,
    BeginWrite,
    /// A statement of the open transaction.
    Update,
    /// Like `Update`, with rows that must pass the output gate.
    UpdateReturning,
    /// Runs until a freeze suspends it before its second step.
    WaitForLock,
    /// Runs in the open transaction until [`Cluster::finish_long_read`].
    LongRead,
    Commit,
    CreateTempTable,
    SetPragma,
    TakeAdvisoryLock,
}

pub struct Host {
    pub writer: Writer,
    pub head_lsn: Lsn,
    pub gateway_messages: Vec<WriterMessage>,
    pub controller_calls: Vec<WriterRequest>,
    pub aborted_sessions: Vec<SessionId>,
    pub unlocked_sessions: Vec<SessionId>,
    pub final_state: Option<FinalState>,
    pub has_exited: bool,
    pub is_engine_closed: bool,
    pub blockers: Vec<Blocker>,
    pub installed_sessions: Vec<SessionId>,
    running_requests: Vec<(SessionId, Work, SessionState)>,
    /// While set, messages to acceptors wait in `delayed`.
    pub is_partitioned: bool,
    delayed: Vec<Action>,
    work: Work,
}

impl Host {
    pub fn take_responses(&mut self) -> Vec<SessionResponse> {
        let is_response =
            |message: &mut WriterMessage| matches!(message, WriterMessage::Response(..));
        let responses = self.gateway_messages.extract_if(.., is_response);
        responses
            .filter_map(|message| match message {
                WriterMessage::Response(_, _, response) => Some(response),
                _ => None,
            })
            .collect()
    }

    pub fn count_notices(&self, notice: &Notice) -> usize {
        let expected = WriterMessage::Notice(notice.clone());
        self.gateway_messages
            .iter()
            .filter(|message| **message == expected)
            .count()
    }

    pub fn append_record(&mut self, origin: RecordOrigin) {
        self.head_lsn = self.head_lsn.next();
        self.writer
            .append_record(Bytes::from_static(b"record"), &origin);
    }

    fn execute_request(&mut self, session: SessionId, mut state: SessionState, now: Timestamp) {
        let id = StateId {
            writer: WriterId(1),
            sequence: session.sequence,
        };
        match self.work {
            Work::Read | Work::ReadOldData | Work::ReadSnapshot | Work::WaitForLock => {}
            Work::Write | Work::Commit => {
                state.transaction = None;
                self.append_record(RecordOrigin::Commit(vec![session]));
            }
            Work::BeginWrite | Work::BeginRead | Work::LongRead => state.transaction = Some(id),
            Work::Update | Work::UpdateReturning => state.step_count += 1,
            Work::CreateTempTable => state.temp_objects = Some(id),
            Work::TakeAdvisoryLock => state.advisory_locks = Some(id),
            Work::SetPragma => state.pragmas = PragmaSet(1),
        }
        match self.work {
            Work::WaitForLock | Work::LongRead => {
                self.running_requests.push((session, self.work, state))
            }
            work => self.complete_request(session, work, state, now),
        }
    }

    fn freeze_engine(&mut self, now: Timestamp) {
        if !self.blockers.is_empty() {
            return self
                .writer
                .handle_freeze_result(Err(self.blockers.clone()), now);
        }
        let waiters = Vec::from_iter(
            self.running_requests
                .extract_if(.., |it| it.1 == Work::WaitForLock),
        );
        let late_readers = self.running_requests.iter().map(|it| it.0).collect();
        self.writer.handle_freeze_result(Ok(late_readers), now);
        for (session, work, state) in waiters {
            self.complete_request(session, work, state, now);
        }
    }

    fn complete_request(
        &mut self,
        session: SessionId,
        work: Work,
        state: SessionState,
        now: Timestamp,
    ) {
        let skips_gate = matches!(work, Work::BeginWrite | Work::Update);
        let is_writing = skips_gate || work == Work::UpdateReturning;
        let is_snapshot_read = matches!(work, Work::BeginRead | Work::ReadSnapshot);
        let lsn = match is_snapshot_read || work == Work::ReadOldData {
            true => Lsn::ZERO,
            false => self.head_lsn,
        };
        let gate_lsn = (!skips_gate).then_some(lsn);
        let snapshot = (state.transaction.filter(|_| is_snapshot_read))
            .map(|transaction| SnapshotId { transaction, lsn });
        let reply = Reply {
            outputs: Vec::new(),
            error: None,
            state,
        };
        self.writer.handle_completion(
            Execution {
                session,
                gate_lsn,
                snapshot,
                is_writing,
            },
            reply,
            (work == Work::WaitForLock).then_some(1),
            || Some(TRANSACTION_IMAGE),
            now,
        );
    }
}

pub struct Cluster {
    pub lock_timeout: Duration,
    pub hosts: Vec<Host>,
    pub acceptors: Vec<(NodeId, AcceptorLog)>,
    records: BTreeMap<(NodeId, Lsn), Bytes>,
    pub down_acceptor: Option<NodeId>,
    /// The messages to acceptors for which this returns true are lost.
    pub is_message_lost: fn(&str, &ProposerMessage) -> bool,
    pub version: ClusterVersion,
    /// While this is set, acceptors only confirm rounds, and their acknowledgements collect here.
    pub unsynced_replies: Option<Vec<(NodeId, AcceptorMessage)>>,
    pub now: Timestamp,
    /// What the next request states about its transaction.
    pub step_count: u32,
    pub transaction_image: Option<Bytes>,
    newest_term: Term,
}

impl Cluster {
    /// Wakes a writer, and opens sessions 1 and 2 on it.
    pub fn start() -> Self {
        Self::start_with_version(ClusterVersion::NEWEST)
    }

    pub fn start_with_version(version: ClusterVersion) -> Self {
        let create_log = |peer: Peer| {
            (
                peer.id,
                AcceptorLog::new(Revision::ZERO, LogMetadata::default()),
            )
        };
        let acceptors = build_membership()
            .members
            .into_iter()
            .map(create_log)
            .collect();
        let mut cluster = Self {
            lock_timeout: LOCK_TIMEOUT,
            hosts: Vec::new(),
            acceptors,
            records: BTreeMap::new(),
            down_acceptor: None,
            is_message_lost: |_, _| false,
            version,
            unsynced_replies: None,
            now: Timestamp::ZERO,
            step_count: 0,
            transaction_image: None,
            newest_term: Term::ZERO,
        };
        let grant = TermGrant {
            consumed_seal: Some(ConsumedSeal {
                seal: Seal::default(),
                consumed_at: Revision(1),
            }),
            ..cluster.issue_grant()
        };
        cluster.start_writer(WriterStart::Elect {
            grant,
            lost_writer: None,
        });
        cluster.send_message(
            OLD,
            GatewayMessage::Attach {
                holder: HOLDER,
                sessions: Vec::new(),
            },
        );
        for sequence in [1, 2] {
            cluster.send_command(OLD, sequence, SessionCommand::Open(RequestId(0)));
        }
        assert_eq!(
            cluster.hosts[OLD].take_responses(),
            [SessionResponse::Opened, SessionResponse::Opened]
        );
        cluster
    }

    pub fn issue_grant(&mut self) -> TermGrant {
        self.newest_term = self.newest_term.next();
        let (term, issued_at) = (self.newest_term, Revision(self.newest_term.0));
        TermGrant {
            term,
            issued_at,
            acceptor_incarnations: Default::default(),
            membership: build_membership(),
            consumed_seal: None,
        }
    }

    pub fn start_writer(&mut self, start: WriterStart) {
        let settings = DatabaseSettings {
            idle_timeout_ms: IDLE_TIMEOUT.as_millis() as u64,
            session_state: SessionStatePolicy::Pin,
            max_sessions: 3,
            concurrency_control: Default::default(),
            default_isolation: Default::default(),
            idle_lease_timeout: Default::default(),
            limits: Default::default(),
        };
        let spec = WriterSpec {
            database: DatabaseId(1),
            database_name: String::new(),
            location: build_location(self.hosts.len()),
            node_incarnation: Revision::ZERO,
            config: WriterConfig {
                is_autoscaled: false,
                revision: Revision::ZERO,
                settings,
                page_servers: Vec::new(),
            },
            start,
        };
        let mut writer = Writer::new(spec);
        writer.set_cluster_version(self.version);
        self.hosts.push(Host {
            writer,
            head_lsn: Lsn::ZERO,
            gateway_messages: Vec::new(),
            controller_calls: Vec::new(),
            aborted_sessions: Vec::new(),
            unlocked_sessions: Vec::new(),
            final_state: None,
            has_exited: false,
            is_engine_closed: false,
            blockers: Vec::new(),
            installed_sessions: Vec::new(),
            running_requests: Vec::new(),
            is_partitioned: false,
            delayed: Vec::new(),
            work: Work::Read,
        });
        self.run_until_idle();
    }

    pub fn fail_over(&mut self) {
        let grant = self.issue_grant();
        self.start_writer(WriterStart::Elect {
            grant,
            lost_writer: Some(build_location(OLD).id),
        });
    }

    /// Starts a candidate and reports it ready.
    pub fn begin_handoff(&mut self, policy: Option<SessionStatePolicy>) {
        self.start_candidate(policy);
        self.report_candidate_ready();
    }

    pub fn start_candidate(&mut self, policy: Option<SessionStatePolicy>) {
        self.start_writer(WriterStart::Follow {
            predecessor: build_location(OLD).id,
            membership: build_membership(),
        });
        let command = WriterCommand::BeginHandoff {
            id: HandoffId(1),
            candidate: build_location(NEW),
            policy,
        };
        assert_eq!(self.run_command(OLD, command), ComputeResponse::Done);
    }

    pub fn report_candidate_ready(&mut self) {
        self.hosts[OLD]
            .writer
            .handle_candidate_progress(build_location(NEW).id, true);
        self.run_until_idle();
    }

    pub fn deliver_final_state(&mut self) {
        let state = self.hosts[OLD]
            .final_state
            .take()
            .expect("the old writer sent its final state");
        self.hosts[NEW].head_lsn = state.lsn;
        self.hosts[NEW].writer.handle_final_state(state, self.now);
        self.run_until_idle();
    }

    /// Answers the host's last controller call, which asks for a term.
    pub fn grant_term(&mut self, host: usize) {
        let request = self.hosts[host]
            .controller_calls
            .pop()
            .expect("a controller call");
        assert!(
            matches!(
                request,
                WriterRequest::RenewTerm { .. } | WriterRequest::IssueHandoffTerm { .. }
            ),
            "{request:?}"
        );
        let response = Ok(ControllerResponse::Granted(self.issue_grant()));
        self.hosts[host]
            .writer
            .handle_controller_response(&request, response, self.now);
        self.run_until_idle();
    }

    pub fn run_command(&mut self, host: usize, command: WriterCommand) -> ComputeResponse {
        let response = self.hosts[host].writer.handle_command(command, self.now);
        self.run_until_idle();
        response
    }

    pub fn get_status(&mut self, host: usize) -> WriterStatus {
        match self.run_command(host, WriterCommand::GetStatus) {
            ComputeResponse::Status(status) => status,
            response => panic!("unexpected {response:?}"),
        }
    }

    pub fn send_message(&mut self, host: usize, message: GatewayMessage) {
        self.hosts[host]
            .writer
            .handle_gateway_message(LINK, message, self.now);
        self.run_until_idle();
    }

    pub fn attach_sessions(&mut self, host: usize, sessions: &[AttachedSession]) {
        let (holder, sessions) = (HOLDER, sessions.to_vec());
        self.send_message(host, GatewayMessage::Attach { holder, sessions });
    }

    pub fn send_command(&mut self, host: usize, sequence: u64, command: SessionCommand) {
        self.send_message(
            host,
            GatewayMessage::Session(build_session(sequence), command),
        );
    }

    /// Sends a request, and returns the response if there is one yet.
    pub fn execute_request(
        &mut self,
        host: usize,
        sequence: u64,
        work: Work,
    ) -> Option<SessionResponse> {
        let transaction = matches!(
            work,
            Work::Update
                | Work::UpdateReturning
                | Work::LongRead
                | Work::ReadSnapshot
                | Work::Commit
        )
        .then_some(StateId {
            writer: WriterId(1),
            sequence,
        });
        let request = Request {
            state: SessionState {
                transaction,
                step_count: self.step_count,
                ..SessionState::default()
            },
            timeouts: Timeouts {
                statement_ms: 0,
                lock_ms: 0,
                idle_in_transaction_ms: self.lock_timeout.as_millis() as u32,
            },
            steps: Vec::new(),
        };
        self.hosts[host].work = work;
        let transaction_image = self.transaction_image.take();
        self.send_command(
            host,
            sequence,
            SessionCommand::Execute {
                id: RequestId(1),
                has_prepared_statement: false,
                request,
                transaction_image,
            },
        );
        self.hosts[host].take_responses().pop()
    }

    pub fn finish_syncs(&mut self, host: usize) {
        for (id, reply) in self.unsynced_replies.take().unwrap() {
            self.hosts[host].writer.handle_acceptor_message(&id, reply);
        }
        self.run_until_idle();
    }

    pub fn finish_long_read(&mut self, host: usize) -> Option<SessionResponse> {
        let (session, work, state) = self.hosts[host].running_requests.remove(0);
        self.hosts[host].complete_request(session, work, state, self.now);
        self.run_until_idle();
        self.hosts[host].take_responses().pop()
    }

    pub fn is_served(&mut self, host: usize, sequence: u64, work: Work) -> bool {
        matches!(
            self.execute_request(host, sequence, work),
            Some(SessionResponse::Reply(Reply { error: None, .. }))
        )
    }

    /// Ends the partition and delivers what it delayed, without giving the writer a turn.
    pub fn deliver_delayed(&mut self, host: usize) {
        self.hosts[host].is_partitioned = false;
        for action in std::mem::take(&mut self.hosts[host].delayed) {
            self.perform_action(host, action);
        }
    }

    pub fn heal_partition(&mut self, host: usize) {
        self.deliver_delayed(host);
        self.run_until_idle();
    }

    /// Lets `duration` pass, running each writer at exactly the deadlines that it asks for.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(deadline) = self
            .hosts
            .iter()
            .filter_map(|host| host.writer.get_deadline())
            .min()
            && deadline <= end
        {
            assert!(deadline > self.now, "an expired deadline was not cleared");
            self.now = deadline;
            self.run_until_idle();
        }
        self.now = end;
    }

    pub fn run_until_idle(&mut self) {
        let mut is_active = true;
        while std::mem::take(&mut is_active) {
            for index in 0..self.hosts.len() {
                self.hosts[index].writer.flush(self.now);
                while let Some(action) = self.hosts[index].writer.poll_action() {
                    is_active = true;
                    self.perform_action(index, action);
                }
            }
        }
    }

    fn perform_action(&mut self, index: usize, action: Action) {
        let host = &mut self.hosts[index];
        match action {
            Action::ConnectAcceptors(membership) => {
                membership
                    .iter_peers()
                    .for_each(|peer| host.writer.handle_acceptor_connected(&peer.id));
            }
            Action::SendToAcceptor(..) if host.is_partitioned => host.delayed.push(action),
            Action::SendToAcceptor(id, _) if self.down_acceptor.as_ref() == Some(&id) => {}
            Action::SendToAcceptor(id, message)
                if (self.is_message_lost)(id.as_str(), &message) => {}
            Action::SendToAcceptor(id, message) => {
                let (_, log) = self
                    .acceptors
                    .iter_mut()
                    .find(|(acceptor, _)| *acceptor == id)
                    .unwrap();
                let output = log.handle_message(message).unwrap();
                if let Some(JournalEntry::Append {
                    after_lsn, records, ..
                }) = output.entry
                {
                    let keys = (after_lsn.0 + 1..).map(|lsn| (id.clone(), Lsn(lsn)));
                    self.records.extend(keys.zip(records));
                }
                let reply = output.reply.map(|reply| match reply {
                    AcceptorReply::Message(message) => message,
                    AcceptorReply::Records {
                        term, after_lsn, ..
                    } => AcceptorMessage::Records {
                        term,
                        after_lsn,
                        records: vec![self.records[&(id.clone(), after_lsn.next())].clone()],
                    },
                });
                if let Some(reply) = reply {
                    let reply = match (&mut self.unsynced_replies, reply) {
                        (Some(replies), reply @ AcceptorMessage::Acknowledge(it)) => {
                            replies.push((id.clone(), reply));
                            AcceptorMessage::Confirm(it.to_confirmation().unwrap())
                        }
                        (_, reply) => reply,
                    };
                    host.writer.handle_acceptor_message(&id, reply);
                }
            }
            Action::SendToGateway(_, message) => host.gateway_messages.push(message),
            Action::CallController(request) => host.controller_calls.push(request),
            Action::OpenEngine(lsn) => {
                host.head_lsn = lsn;
                host.writer.handle_log_end_verified();
                host.writer.handle_engine_opened(self.now);
            }
            Action::Execute(session, request) => {
                host.execute_request(session, request.state, self.now)
            }
            Action::AbortTransaction(session) | Action::CloseSession(session) => {
                host.aborted_sessions.push(session)
            }
            Action::ReleaseAdvisoryLocks(session) => host.unlocked_sessions.push(session),
            Action::ListBlockers => host.writer.handle_blockers(host.blockers.clone(), self.now),
            Action::FreezeEngine => host.freeze_engine(self.now),
            Action::InstallTransaction(session, _) => host.installed_sessions.push(session),
            Action::CloseEngine => host.is_engine_closed = true,
            Action::AppendThawRecord | Action::DiscardStagedRecords => {
                host.append_record(RecordOrigin::Internal)
            }
            Action::SendFinalState(state) => host.final_state = Some(*state),
            Action::ReleasePredecessor(route) => {
                self.hosts[OLD].writer.handle_candidate_serving(route)
            }
            Action::Exit => host.has_exited = true,
            _ => {}
        }
    }
}

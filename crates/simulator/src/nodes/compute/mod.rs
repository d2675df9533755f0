//! A compute node with one shard: its writers, and the connections that they share.

mod engine;
mod execution;
mod freeze;
mod handoff;
mod hosted_writer;
mod staging;
mod transfer;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tenure_consensus::writer::{LinkId, Tombstones, answer_for_unknown_writer};
use tenure_protocol::messages::append::ProposerMessage;
use tenure_protocol::messages::compute_control::{
    ComputeRequest, ComputeResponse, HandoffProgress, WriterCommand, WriterSpec, WriterStatus,
};
use tenure_protocol::messages::session::{GatewayMessage, WriterMessage};
use tenure_protocol::{DatabaseId, Lsn, Peer, Role, SessionId, WriterId};

use super::acceptor::OpenAppendStream;
use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::network::{
    Backoff, CONNECT_TIMEOUT, Call, Sender, Stream, call_node, create_stream, find_peer,
};
use crate::runtime::{NodeIndex, get_current_node, get_local_time, spawn};
use hosted_writer::HostedWriter;

type AppendSender = Sender<(DatabaseId, ProposerMessage)>;

#[derive(Default)]
pub struct Compute {
    writers: RefCell<BTreeMap<WriterId, Rc<HostedWriter>>>,
    tombstones: RefCell<Tombstones>,
    /// `None` while connecting.
    acceptor_links: RefCell<BTreeMap<Peer, Option<AppendSender>>>,
    gateway_links: RefCell<BTreeMap<LinkId, Sender<(WriterId, WriterMessage)>>>,
    gateway_link_count: Cell<u64>,
}

pub async fn run_compute() {
    super::register_node(Role::Compute).await;
    get_current_node().set_server(Rc::new(Compute::default()));
}

impl Compute {
    pub fn list_writer_ids(&self) -> Vec<WriterId> {
        self.writers.borrow().keys().copied().collect()
    }

    /// Returns the sessions that are between two statements of a transaction on writer `id`.
    pub fn list_idle_transactions(&self, id: WriterId) -> Vec<SessionId> {
        let writer = self.get_writer(id);
        writer.map_or(Vec::new(), |it| {
            it.engine
                .borrow()
                .iter_idle_transactions()
                .map(|(id, _)| id)
                .collect()
        })
    }

    fn list_writers(&self) -> Vec<Rc<HostedWriter>> {
        self.writers.borrow().values().cloned().collect()
    }

    fn get_writer(&self, id: WriterId) -> Option<Rc<HostedWriter>> {
        self.writers.borrow().get(&id).cloned()
    }

    fn ensure_writer(self: &Rc<Self>, spec: WriterSpec) -> Option<Rc<HostedWriter>> {
        let (id, node) = (spec.location.id, get_current_node());
        if self.get_writer(id).is_none()
            && spec.node_incarnation == get_cluster().incarnations.borrow()[&node]
            && !self.tombstones.borrow().contains(id)
        {
            let writer = HostedWriter::create(self, spec);
            self.writers.borrow_mut().insert(id, writer);
        }
        self.get_writer(id)
    }

    fn remove_writer(&self, id: WriterId) {
        self.tombstones.borrow_mut().insert(id);
        self.writers.borrow_mut().remove(&id);
    }

    /// Keeps a connection to `acceptor` while a writer uses it. Returns whether it is open now.
    fn connect_acceptor(self: &Rc<Self>, acceptor: &Peer) -> bool {
        let mut links = self.acceptor_links.borrow_mut();
        let link = links.entry(acceptor.clone()).or_insert_with(|| {
            spawn(self.clone().maintain_acceptor_link(acceptor.clone()));
            None
        });
        link.is_some()
    }

    async fn maintain_acceptor_link(self: Rc<Self>, acceptor: Peer) {
        let list_users = || {
            let mut writers = self.list_writers();
            writers.retain(|it| it.acceptors.borrow().contains(&acceptor));
            writers
        };
        let set_sender =
            |sender| (self.acceptor_links.borrow_mut()).insert(acceptor.clone(), sender);
        let mut backoff = Backoff::default();
        while !list_users().is_empty() {
            if let Some(node) = find_peer(&acceptor)
                && let Some(Stream(sender, mut receiver)) =
                    call_node(node, OpenAppendStream, CONNECT_TIMEOUT).await
            {
                set_sender(Some(sender));
                for writer in list_users() {
                    writer.update(|machine, _| machine.handle_acceptor_connected(&acceptor.id));
                }
                let mut is_current = true;
                while is_current && let Some((database, message)) = receiver.receive().await {
                    backoff = Backoff::default();
                    for writer in self.writers.borrow().values() {
                        if writer.database == database {
                            let message = message.clone();
                            is_current &= writer
                                .update(|it, _| it.handle_acceptor_message(&acceptor.id, message));
                        }
                    }
                }
                set_sender(None);
                for writer in list_users() {
                    writer.update(|machine, _| {
                        machine.handle_acceptor_disconnected(&acceptor.id, false)
                    });
                }
            }
            backoff.wait().await;
        }
        self.acceptor_links.borrow_mut().remove(&acceptor);
    }
}

impl HostedWriter {
    fn update_oldest_snapshot(&self) -> Option<Lsn> {
        // An acknowledgement may have arrived since the writer's last turn.
        self.check_commits();
        let engine_lsn = self.engine.borrow().get_oldest_snapshot_lsn();
        (self.machine.borrow_mut()).update_oldest_snapshot(Some(engine_lsn), get_local_time())
    }

    fn read_status(&self) -> Option<WriterStatus> {
        let mut machine = self.machine.borrow_mut();
        match machine.handle_command(WriterCommand::GetStatus, get_local_time()) {
            ComputeResponse::Status(status) => Some(status),
            _ => None,
        }
    }

    fn handle_command(&self, command: WriterCommand) -> ComputeResponse {
        let previous_status = self.read_status();
        let response = self.update(|machine, now| machine.handle_command(command.clone(), now));
        match (command, &response) {
            (WriterCommand::AbortCandidate, ComputeResponse::Done) => {
                record_event(Event::CandidateAborted);
            }
            (WriterCommand::AbortCandidate, ComputeResponse::TooLate) => {
                record_event(Event::CandidateFoundServing);
            }
            (WriterCommand::CancelHandoff { .. }, ComputeResponse::TooLate) => {
                record_event(Event::CancelTooLate);
            }
            _ => {}
        }
        if let Some((previous, status)) = previous_status.zip(self.read_status()) {
            if status.is_stopped && !previous.is_stopped {
                (get_cluster().oracle).check_writer_stop(self.database, self.id);
            }
            if let Some((_, HandoffProgress::Postponed(_))) = status.handoff.or(previous.handoff) {
                record_event(Event::HandoffPostponed);
            }
        }
        response
    }
}

impl Call for ComputeRequest {
    type Server = Compute;
    type Response = ComputeResponse;

    async fn handle(self, compute: Rc<Compute>, _: NodeIndex) -> ComputeResponse {
        match self {
            Self::Start(spec) => match compute.ensure_writer(*spec) {
                Some(writer) => writer.update(|_, _| ComputeResponse::Done),
                None => ComputeResponse::Unknown,
            },
            Self::CreateWriters(specs) => {
                for spec in specs {
                    compute.ensure_writer(spec);
                }
                ComputeResponse::Done
            }
            Self::GetOldestSnapshot(id) => (compute.get_writer(id))
                .and_then(|writer| writer.update_oldest_snapshot())
                .map_or(ComputeResponse::Busy, ComputeResponse::OldestSnapshot),
            Self::TakeLoad
            | Self::TakeThreadLoad(_)
            | Self::SetStandbys(_)
            | Self::ListCachedPages(_)
            | Self::GetUsage { .. }
            | Self::CountLateReaders => {
                unreachable!("the simulated controller never sends {self:?}")
            }
            Self::ListWriters => {
                let writers = compute.list_writers().into_iter();
                ComputeResponse::Writers(writers.map(|it| (it.database, it.id)).collect())
            }
            Self::Writer(id, command) => match compute.get_writer(id) {
                Some(writer) => writer.handle_command(command),
                None => {
                    if let WriterCommand::Remove | WriterCommand::AbortCandidate = command {
                        compute.remove_writer(id);
                    }
                    ComputeResponse::Unknown
                }
            },
        }
    }
}

#[derive(Clone, Debug)]
pub struct OpenSessionStream {
    pub relay: Option<NodeIndex>,
}

impl Call for OpenSessionStream {
    type Server = Compute;
    type Response = Stream<(WriterId, GatewayMessage), (WriterId, WriterMessage)>;

    async fn handle(self, compute: Rc<Compute>, caller: NodeIndex) -> Self::Response {
        let (Stream(sender, mut receiver), remote) = create_stream(caller, false);
        sender.set_relay(self.relay);
        compute.gateway_link_count.update(|count| count + 1);
        let link = LinkId(compute.gateway_link_count.get());
        (compute.gateway_links.borrow_mut()).insert(link, sender.clone());
        spawn(async move {
            while let Some((id, message)) = receiver.receive().await {
                if let Some(writer) = compute.get_writer(id) {
                    if writer.acceptors.borrow().is_empty() && message == GatewayMessage::Watch {
                        record_event(Event::PendingWriterWatched);
                    }
                    writer.update(|it, now| it.handle_gateway_message(link, message, now));
                } else if let Some(answer) = answer_for_unknown_writer(&message) {
                    sender.send((id, answer));
                }
            }
            compute.gateway_links.borrow_mut().remove(&link);
            for writer in compute.list_writers() {
                if writer.machine.borrow().has_link(link) {
                    writer.update(|machine, now| machine.handle_link_closed(link, now));
                }
            }
        });
        remote
    }
}

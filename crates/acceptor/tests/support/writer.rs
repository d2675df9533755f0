//! Drives the production [`Proposer`] over sockets.

use std::time::Duration;

use bytes::Bytes;
use tenure_consensus::log::{ElectionMode, Proposer, ProposerEvent, ProposerLimits};
use tenure_protocol::messages::append::{AcceptorMessage, AppendService, ProposerMessage};
use tenure_protocol::{DatabaseId, Lsn, NodeId};
use tenure_rpc::Sender;
use tokio::sync::mpsc;

use super::{TIMEOUT, TestCluster, build_record};

const TICK_INTERVAL: Duration = Duration::from_millis(10);

type Connection = (NodeId, Sender<(DatabaseId, ProposerMessage)>);

pub struct Writer {
    pub proposer: Proposer,
    pub events: Vec<ProposerEvent>,
    database: DatabaseId,
    connections: Vec<Connection>,
    reply_sender: mpsc::UnboundedSender<(NodeId, AcceptorMessage)>,
    replies: mpsc::UnboundedReceiver<(NodeId, AcceptorMessage)>,
}

impl Writer {
    /// Obtains a term and connects to the acceptors at `indexes`.
    pub async fn start_election(
        cluster: &TestCluster,
        database: DatabaseId,
        indexes: &[usize],
    ) -> Self {
        // Retaining nothing makes a lagging acceptor catch up through reads from its peers.
        let limits = ProposerLimits {
            max_retained_bytes: 0,
            ..ProposerLimits::default()
        };
        let grant = cluster.issue_term(database);
        let (reply_sender, replies) = mpsc::unbounded_channel();
        let mut writer = Self {
            proposer: Proposer::with_limits(grant, ElectionMode::Recover, limits),
            events: Vec::new(),
            database,
            connections: Vec::new(),
            reply_sender,
            replies,
        };
        for &index in indexes {
            writer.connect_to_acceptor(cluster, index).await;
        }
        writer
    }

    pub async fn win_election(
        cluster: &TestCluster,
        database: DatabaseId,
        indexes: &[usize],
    ) -> Self {
        let mut writer = Self::start_election(cluster, database, indexes).await;
        writer
            .run_until(|writer| writer.proposer.is_start_committed())
            .await;
        writer
    }

    pub async fn connect_to_acceptor(&mut self, cluster: &TestCluster, index: usize) {
        let id = cluster.find_peer(index).unwrap().id;
        let (sender, mut receiver) = cluster.connect_to_acceptor::<AppendService>(index).await;
        self.connections.retain(|(other, _)| *other != id);
        self.connections.push((id.clone(), sender));
        self.proposer.handle_connected(&id);
        let replies = self.reply_sender.clone();
        tokio::spawn(async move {
            while let Ok((_, reply)) = receiver.receive().await
                && replies.send((id.clone(), reply)).is_ok()
            {}
        });
    }

    pub fn is_disconnected(&self) -> bool {
        self.connections.is_empty()
    }

    /// Commits the records one at a time, and returns them.
    pub async fn commit_records(&mut self, record_count: usize, size: usize) -> Vec<Bytes> {
        let mut records = Vec::new();
        for _ in 0..record_count {
            let record = build_record(self.database, self.proposer.get_end_lsn().0 + 1, size);
            let lsn = self.proposer.append_record(record.clone());
            self.run_until(|writer| writer.proposer.get_commit_lsn() >= lsn)
                .await;
            records.push(record);
        }
        records
    }

    /// Runs until the acceptor at `index` counts and knows that the whole log is committed.
    pub async fn wait_for_acceptor(&mut self, cluster: &TestCluster, index: usize) {
        let (database, end_lsn): (_, Lsn) = (self.database, self.proposer.get_end_lsn());
        let is_current = async || {
            let status = cluster.get_status(index, database).await;
            status.is_some_and(|status| status.commit_lsn == end_lsn && !status.is_recovering)
        };
        tokio::select! {
            () = super::wait_until("the acceptor has caught up", is_current) => {}
            () = self.run_until(|_| false) => {}
        }
    }

    pub async fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = tokio::time::Instant::now() + TIMEOUT;
        let mut ticks = tokio::time::interval_at(deadline - TIMEOUT + TICK_INTERVAL, TICK_INTERVAL);
        while !is_done(self) {
            self.connections.retain(|(id, sender)| {
                let is_closed = sender.is_closed();
                if is_closed {
                    self.proposer.handle_disconnected(id);
                }
                !is_closed
            });
            self.proposer.flush(|target, message| {
                let connection = self.connections.iter().find(|(id, _)| id == target);
                connection.unwrap().1.send(&(self.database, message));
            });
            tokio::select! {
                Some((id, reply)) = self.replies.recv() => self.proposer.handle_message(&id, reply).unwrap(),
                now = ticks.tick() => {
                    assert!(now < deadline, "the writer is stuck: {:?}", self.proposer);
                    self.proposer.handle_tick();
                }
            }
            self.events
                .extend(std::iter::from_fn(|| self.proposer.poll_event()));
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.connections
            .iter()
            .for_each(|(_, sender)| sender.close());
    }
}

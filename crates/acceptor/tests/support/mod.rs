//! Acceptors on threads of their own, a mock controller, and clients that reach them by socket.

#![allow(dead_code, reason = "each test binary uses a subset")]

mod controller;
mod writer;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use tenure_acceptor::{Error, Options};
use tenure_node::NodeOptions;
use tenure_protocol::messages::acceptor_control::{
    AcceptorControlService, AcceptorRequest, AcceptorResponse, LogStatus,
};
use tenure_protocol::messages::log_feed::{FeedMessage, FeedRequest, LogFeedService};
use tenure_protocol::messages::probe::{
    Probe, ProbeResponse, ProbeService, TrustDiskResponse, TrustDiskService,
};
use tenure_protocol::{DatabaseId, Epoch, Lsn, Membership, Peer, Service, TermGrant};
use tenure_rpc::{Client, ClusterSecret, Endpoint, Receiver, Sender};
use tokio::sync::oneshot;

pub use self::controller::MockController;
#[allow(unused_imports, reason = "each test binary uses a subset")]
pub use self::writer::Writer;

const SECRET: &str = "the secret of the acceptor tests";
/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub fn get_secret() -> ClusterSecret {
    ClusterSecret::new(SECRET)
}

pub async fn wait_until(description: &str, mut is_done: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !is_done().await {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    let result = tokio::time::timeout(TIMEOUT, poll).await;
    assert!(result.is_ok(), "timed out waiting until {description}");
}

/// Returns a record whose bytes depend on where it belongs.
pub fn build_record(database: DatabaseId, lsn: u64, size: usize) -> Bytes {
    let label = format!("{database}:{lsn};");
    label.bytes().cycle().take(size).collect()
}

struct RunningAcceptor {
    stop: oneshot::Sender<()>,
    thread: JoinHandle<Option<Error>>,
}

pub struct TestCluster {
    pub controller: MockController,
    acceptors: Vec<Option<RunningAcceptor>>,
    segment_size_kib: u32,
    /// Applies from an acceptor's next start.
    pub trim_delay_ms: u32,
    directory: TempDir,
}

impl TestCluster {
    pub async fn start(acceptor_count: usize, segment_size_kib: u32) -> Self {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("secret"), SECRET).unwrap();
        let mut cluster = Self {
            controller: MockController::start().await,
            acceptors: (0..acceptor_count).map(|_| None).collect(),
            segment_size_kib,
            trim_delay_ms: 0,
            directory,
        };
        for index in 0..acceptor_count {
            cluster.start_acceptor(index).await;
            cluster.wait_until_up(index).await;
        }
        cluster
    }

    pub fn get_data_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("acceptor-{index}"))
    }

    pub fn get_options(&self, index: usize) -> Options {
        Options {
            node: NodeOptions {
                node_id: format!("acceptor-{index}"),
                listen: "127.0.0.1:0".into(),
                advertise: None,
                controllers: vec![self.controller.get_address()],
                secret_file: self.directory.path().join("secret"),
                node_tls: Default::default(),
                monitoring_listen: None,
                failure_domain: None,
            },
            data_dir: self.get_data_path(index),
            segment_size_kib: self.segment_size_kib,
            trim_delay_ms: self.trim_delay_ms,
        }
    }

    /// Returns once the acceptor has its incarnation.
    pub async fn start_acceptor(&mut self, index: usize) {
        let options = self.get_options(index);
        let (stop, stopped) = oneshot::channel();
        let thread = std::thread::spawn(move || {
            tenure_node::build_runtime().unwrap().block_on(async {
                tokio::select! {
                    Err(error) = tenure_acceptor::serve_acceptor(options) => Some(error),
                    _ = stopped => None,
                }
            })
        });
        self.acceptors[index] = Some(RunningAcceptor { stop, thread });
        wait_until("the acceptor registers", async || {
            self.probe_acceptor(index).await.is_some()
        })
        .await;
    }

    /// Stops the acceptor without warning. Returns the error with which it had already stopped.
    pub async fn crash_acceptor(&mut self, index: usize) -> Option<Error> {
        let RunningAcceptor { stop, thread } = self.acceptors[index].take().unwrap();
        self.controller.remove_node(&format!("acceptor-{index}"));
        drop(stop);
        let error = thread.join().unwrap();
        let directory = File::open(self.get_data_path(index)).unwrap();
        wait_until("the journal is unlocked", async || {
            directory.try_lock().is_ok()
        })
        .await;
        error
    }

    pub fn find_peer(&self, index: usize) -> Option<Peer> {
        self.controller.find_node(&format!("acceptor-{index}"))
    }

    fn get_endpoint(&self, index: usize) -> Endpoint {
        Endpoint::new(self.find_peer(index).unwrap().address, 0)
    }

    pub async fn send_probe(&self, index: usize) -> Option<ProbeResponse> {
        let endpoint = Endpoint::new(self.find_peer(index)?.address, 0);
        let client = Client::<ProbeService>::new(endpoint, get_secret());
        client.call(&Probe::default(), TIMEOUT).await.ok()
    }

    /// Returns whether the acceptor is recovering, or `None` unless it runs and has registered.
    pub async fn probe_acceptor(&self, index: usize) -> Option<bool> {
        let response = self.send_probe(index).await?;
        response.incarnation.map(|_| response.is_recovering)
    }

    pub async fn wait_until_up(&self, index: usize) {
        wait_until("the acceptor is up", async || {
            self.probe_acceptor(index).await == Some(false)
        })
        .await;
    }

    pub async fn trust_disk(&self, index: usize) -> TrustDiskResponse {
        let client = Client::<TrustDiskService>::new(self.get_endpoint(index), get_secret());
        let id = self.find_peer(index).unwrap().id;
        client.call(&id, TIMEOUT).await.unwrap()
    }

    pub async fn call_acceptor(&self, index: usize, request: AcceptorRequest) -> AcceptorResponse {
        let client = Client::<AcceptorControlService>::new(self.get_endpoint(index), get_secret());
        client.call(&request, TIMEOUT).await.unwrap()
    }

    pub async fn get_status(&self, index: usize, database: DatabaseId) -> Option<LogStatus> {
        match self
            .call_acceptor(index, AcceptorRequest::GetLogStatus(database))
            .await
        {
            AcceptorResponse::LogStatus(status) => status,
            response => panic!("unexpected {response:?}"),
        }
    }

    pub async fn connect_to_acceptor<S: Service>(
        &self,
        index: usize,
    ) -> (Sender<S::Request>, Receiver<S::Response>) {
        tenure_rpc::connect::<S>(&self.get_endpoint(index), &get_secret())
            .await
            .unwrap()
    }

    pub async fn open_feed(&self, index: usize) -> Feed {
        let (sender, receiver) = self.connect_to_acceptor::<LogFeedService>(index).await;
        Feed { sender, receiver }
    }

    pub fn issue_term(&self, database: DatabaseId) -> TermGrant {
        let create_peer = |index| Peer {
            id: format!("acceptor-{index}").as_str().into(),
            address: Default::default(),
        };
        let membership = Membership {
            members: (0..self.acceptors.len()).map(create_peer).collect(),
            new_members: None,
        };
        self.controller.issue_term(database, membership)
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for RunningAcceptor { stop, thread } in self.acceptors.drain(..).flatten() {
            drop(stop);
            if let Ok(Some(error)) = thread.join() {
                eprintln!("an acceptor had stopped: {error}");
            }
        }
    }
}

pub struct Feed {
    sender: Sender<(DatabaseId, FeedRequest)>,
    pub receiver: Receiver<(DatabaseId, FeedMessage)>,
}

impl Feed {
    pub fn send(&self, database: DatabaseId, request: FeedRequest) {
        self.sender.send(&(database, request));
    }

    pub async fn receive(&mut self) -> (DatabaseId, FeedMessage) {
        let received = tokio::time::timeout(TIMEOUT, self.receiver.receive()).await;
        received.expect("the feed is silent").unwrap()
    }

    /// Subscribes, and returns at least `record_count` records after checking their positions.
    pub async fn read_records(
        &mut self,
        database: DatabaseId,
        after_lsn: u64,
        record_count: usize,
    ) -> Vec<Bytes> {
        self.send(
            database,
            FeedRequest::Subscribe {
                epoch: Epoch::ZERO,
                after_lsn: Lsn(after_lsn),
            },
        );
        let mut received = Vec::new();
        while received.len() < record_count {
            let expected = (database, Lsn(after_lsn + received.len() as u64));
            match self.receive().await {
                (database, FeedMessage::Records { after_lsn, records }) => {
                    assert_eq!((database, after_lsn), expected);
                    received.extend(records);
                }
                message => panic!("unexpected {message:?}"),
            }
        }
        received
    }
}

pub fn list_segments(directory: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths
        .filter(|path| path.extension().unwrap() == "segment")
        .collect();
    paths.sort();
    paths
}

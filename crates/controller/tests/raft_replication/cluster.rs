//! In-process replicas on loopback sockets and real directories.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use tenure_controller::raft::{OpenError, Payload, Replica, ReplicaConfig, StateMachine};
use tenure_protocol::Revision;
use tenure_rpc::{ClusterSecret, Listener};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// Several election timeouts.
const NO_LEADER_PERIOD: Duration = Duration::from_secs(3);

/// Every applied command, with its revision.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommandList(pub Vec<(Revision, String)>);

impl Payload for CommandList {
    fn encode(&self) -> Vec<u8> {
        postcard::to_vec(&self.0).unwrap()
    }

    fn decode(bytes: &[u8]) -> std::io::Result<Self> {
        Ok(Self(postcard::from_bytes_exact(bytes).unwrap()))
    }
}

pub struct Text(pub String);

impl Payload for Text {
    fn encode(&self) -> Vec<u8> {
        self.0.clone().into()
    }

    fn decode(bytes: &[u8]) -> std::io::Result<Self> {
        std::io::read_to_string(bytes).map(Self)
    }
}

impl StateMachine for CommandList {
    type Command = Text;
    /// The command's index in the list.
    type Outcome = usize;

    fn apply(&mut self, revision: Revision, Text(command): Text) -> usize {
        self.0.push((revision, command));
        self.0.len() - 1
    }

    fn is_restored(&self) -> bool {
        self.0.iter().any(|(_, command)| command == "restore")
    }
}

pub type TestReplica = Replica<CommandList>;

pub struct Cluster {
    directory: TempDir,
    pub addresses: Vec<String>,
    replicas: Vec<Option<TestReplica>>,
    /// The replica to which each listener passes connections. Changing it closes the open ones.
    routes: Vec<Arc<watch::Sender<Option<TestReplica>>>>,
    acknowledged: Vec<(Revision, String)>,
}

fn create_secret() -> ClusterSecret {
    ClusterSecret::new(b"the cluster secret of the raft tests")
}

pub async fn wait_until<T>(description: &str, mut condition: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        if let Some(value) = condition() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timed out waiting for {description}"
        );
        sleep(Duration::from_millis(5)).await;
    }
}

/// Replaces `destination` with a copy of `source`, which holds only files.
pub fn copy_directory(source: &Path, destination: &Path) {
    let _ = fs::remove_dir_all(destination);
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

impl Cluster {
    /// Binds the listeners and starts no replica.
    pub async fn bind(member_count: usize) -> Self {
        let (mut addresses, mut routes) = (Vec::new(), Vec::new());
        for _ in 0..member_count {
            let mut listener = Listener::bind("127.0.0.1:0", create_secret())
                .await
                .unwrap();
            addresses.push(listener.get_local_address().unwrap().to_string());
            let route = Arc::new(watch::Sender::new(None::<TestReplica>));
            routes.push(route.clone());
            tokio::spawn(async move {
                loop {
                    let incoming = listener.accept().await;
                    let mut route = route.subscribe();
                    let Some(replica) = route.borrow_and_update().clone() else {
                        continue;
                    };
                    tokio::spawn(async move {
                        tokio::select! {
                            () = replica.serve_peer(incoming) => {}
                            _ = route.changed() => {}
                        }
                    });
                }
            });
        }
        let (directory, replicas) = (TempDir::new().unwrap(), vec![None; member_count]);
        Self {
            directory,
            addresses,
            replicas,
            routes,
            acknowledged: Vec::new(),
        }
    }

    /// Starts every replica and waits until all have applied a few commands.
    pub async fn start(member_count: usize) -> Self {
        let mut cluster = Self::bind(member_count).await;
        cluster.start_all().await;
        cluster.commit_commands(10).await;
        cluster.assert_convergence().await;
        cluster
    }

    pub fn create_config(&self, member_index: usize) -> ReplicaConfig {
        ReplicaConfig {
            data_dir: self.directory.path().join(member_index.to_string()),
            members: self.addresses.clone(),
            member_index,
            secret: create_secret(),
        }
    }

    pub fn get_raft_directory(&self, index: usize) -> PathBuf {
        self.create_config(index).data_dir.join("raft")
    }

    /// Starts a replica that can call its peers but accepts no connection yet.
    pub async fn open_replica(&mut self, config: ReplicaConfig) -> Result<(), OpenError> {
        let index = config.member_index;
        self.replicas[index] = Some(Replica::open(config).await?);
        Ok(())
    }

    pub fn set_reachable(&self, index: usize, is_reachable: bool) {
        self.routes[index].send_replace(self.replicas[index].clone().filter(|_| is_reachable));
    }

    pub async fn start_replica(&mut self, index: usize) {
        self.open_replica(self.create_config(index)).await.unwrap();
        self.set_reachable(index, true);
    }

    /// Takes member `index` out of the cluster without stopping it. It can still call its peers.
    pub fn detach_replica(&mut self, index: usize) -> TestReplica {
        self.set_reachable(index, false);
        self.replicas[index].take().unwrap()
    }

    pub async fn start_all(&mut self) {
        for index in 0..self.replicas.len() {
            if self.replicas[index].is_none() {
                self.start_replica(index).await;
            }
        }
    }

    pub async fn stop_replica(&mut self, index: usize) {
        self.set_reachable(index, false);
        if let Some(replica) = self.replicas[index].take() {
            replica.shut_down().await;
        }
    }

    pub async fn stop_all(&mut self) {
        for index in 0..self.replicas.len() {
            self.stop_replica(index).await;
        }
    }

    pub fn get_replica(&self, index: usize) -> &TestReplica {
        self.replicas[index].as_ref().unwrap()
    }

    fn find_leader(&self) -> Option<usize> {
        let get_term = |replica: &TestReplica| replica.watch_leadership().borrow().local_term;
        let leaders = self.replicas.iter().enumerate();
        let leaders =
            leaders.filter_map(|(index, replica)| Some((get_term(replica.as_ref()?)?, index)));
        leaders.max().map(|(_, index)| index)
    }

    /// Returns the indexes of the leader and of the next two members.
    pub async fn wait_for_leader(&self) -> [usize; 3] {
        let leader = wait_until("a leader", || self.find_leader()).await;
        [0, 1, 2].map(|offset| (leader + offset) % self.replicas.len())
    }

    pub async fn assert_no_election(&self) {
        sleep(NO_LEADER_PERIOD).await;
        assert_eq!(self.find_leader(), None);
    }

    /// Proposes concurrently until `command_count` more commands are acknowledged.
    pub async fn commit_commands(&mut self, command_count: usize) {
        let expected_count = self.acknowledged.len() + command_count;
        for attempt in 0..10 {
            let leader = self.get_replica(self.wait_for_leader().await[0]).clone();
            let proposals = (self.acknowledged.len()..expected_count).map(|number| {
                let leader = leader.clone();
                tokio::spawn(async move {
                    let command = format!("{attempt}-{number:064}");
                    let (revision, index) = leader.propose(Text(command.clone())).await.ok()?;
                    let entry = (revision, command);
                    assert_eq!(leader.read(|list| list.0[index].clone()).1, entry);
                    Some(entry)
                })
            });
            let results = futures::future::try_join_all(proposals).await.unwrap();
            self.acknowledged.extend(results.into_iter().flatten());
            if self.acknowledged.len() == expected_count {
                return;
            }
        }
        panic!(
            "only {} of {expected_count} commands committed",
            self.acknowledged.len()
        );
    }

    /// Checks that the running replicas reach one state, with every acknowledged command.
    pub async fn assert_convergence(&mut self) {
        self.commit_commands(1).await;
        let last_revision = self.acknowledged.iter().map(|entry| entry.0).max().unwrap();
        let mut lists = Vec::new();
        for replica in self.replicas.iter().flatten() {
            let revision = replica.watch_revision();
            wait_until("the last revision", || {
                (*revision.borrow() >= last_revision).then_some(())
            })
            .await;
            lists.push(replica.read(|list| list.0.clone()).1);
        }
        assert!(
            lists.iter().all(|list| *list == lists[0]),
            "the replicas differ"
        );
        assert!(lists[0][0].0 > Revision::ZERO);
        assert!(lists[0].is_sorted_by(|first, second| first.0 < second.0));
        for entry in &self.acknowledged {
            assert!(lists[0].binary_search(entry).is_ok(), "lost {entry:?}");
        }
    }
}

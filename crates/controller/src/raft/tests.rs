//! Runs `openraft`'s own test suite of its storage contract on the log and state stores, sends
//! the probes that only a delayed connection can, and checks what precedes a sync.

use std::sync::Arc;

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;
use tenure_protocol::Revision;
use tenure_rpc::{ClusterSecret, Listener};

use super::file_format::MemberIdentity;
use super::log_store::LogStore;
use super::members::{Members, ProcessId};
use super::network::{Claim, Network};
use super::restart::{Restart, StartPlan};
use super::state_store::StateStore;
use super::storage::open_storage;
use super::supervisor::enable_campaigns;
use super::types::Types;
use super::{Payload, Replica, ReplicaConfig, StateMachine};

#[derive(Clone, Default)]
struct EmptyState;

impl Payload for EmptyState {
    fn encode(&self) -> Vec<u8> {
        Vec::new()
    }

    fn decode(_: &[u8]) -> std::io::Result<Self> {
        Ok(Self)
    }
}

impl StateMachine for EmptyState {
    type Command = Self;
    type Outcome = ();

    fn apply(&mut self, _: Revision, _: Self) {}
}

struct DirectoryStoreBuilder;

impl StoreBuilder<Types, LogStore, StateStore<EmptyState>, TempDir> for DirectoryStoreBuilder {
    async fn build(
        &self,
    ) -> Result<(TempDir, LogStore, StateStore<EmptyState>), StorageError<Types>> {
        let directory = TempDir::new().unwrap();
        let identity = MemberIdentity { index: 0, count: 1 };
        let storage = open_storage(directory.path(), identity).unwrap();
        let state_store = StateStore::new(Arc::default(), storage.snapshot_file);
        Ok((directory, storage.log_store, state_store))
    }
}

#[tokio::test]
async fn stores_meet_the_contract_of_openraft() {
    Suite::test_all(DirectoryStoreBuilder).await.unwrap();
}

#[tokio::test]
async fn late_probe_of_a_dead_process_does_not_replace_its_successor() {
    let (directory, secret) = (TempDir::new().unwrap(), ClusterSecret::new("a secret"));
    let mut listener = Listener::bind("127.0.0.1:0", secret.clone()).await.unwrap();
    let members = vec![listener.get_local_address().unwrap().to_string(); 2];
    let config = ReplicaConfig {
        data_dir: directory.path().into(),
        members: members.clone(),
        member_index: 0,
        secret,
    };
    let replica = Replica::<EmptyState>::open(config).await.unwrap();
    let server = replica.clone();
    tokio::spawn(async move {
        loop {
            let (incoming, server) = (listener.accept().await, server.clone());
            tokio::spawn(async move { server.serve_peer(incoming).await });
        }
    });
    let [dead, live] = [(); 2].map(|()| Network {
        members: Arc::new(Members::new(members.clone(), 1)),
        identity: MemberIdentity { index: 1, count: 2 },
        ..replica.0.network.clone()
    });
    let send_claim = async |network: &Network, replaced: Option<ProcessId>| {
        let recipient = Some(replica.0.network.members.local_process);
        let mut client = network.create_client(0);
        (client.is_starting, client.claim) = (
            true,
            Some(Claim {
                recipient,
                replaced,
            }),
        );
        client.probe_peer().await.unwrap().1.processes[1]
    };
    let [dead_id, live_id] = [&dead, &live].map(|it| Some(it.members.local_process));
    assert_eq!(send_claim(&dead, None).await, dead_id);
    assert_eq!(send_claim(&live, dead_id).await, live_id);
    assert_eq!(send_claim(&dead, None).await, live_id);
    replica.shut_down().await;
}

#[tokio::test]
async fn restart_ends_only_after_the_recovered_log_is_synced() {
    let directory = TempDir::new().unwrap();
    let config = ReplicaConfig {
        data_dir: directory.path().into(),
        members: vec![String::new()],
        member_index: 0,
        secret: ClusterSecret::new("a secret"),
    };
    let replica = Replica::<EmptyState>::open(config).await.unwrap();
    replica.wait_until_rejoined().await;
    // The last step of the restart runs again, on a disk that syncs only when the test says so.
    let shared = &replica.0;
    shared.restart.send_replace(Some(Restart::new(0, 1)));
    let (writer, mut writes) = tokio::sync::mpsc::channel(1);
    let log_store = LogStore::new(Default::default(), writer);
    let plan = StartPlan {
        adopted_vote: None,
        should_initialize: false,
    };
    let finish_sync = async {
        let (_, callback) = writes.recv().await.expect("the log is never synced");
        assert!(shared.restart.borrow().is_some());
        callback.io_completed(Ok(()));
    };
    let raft = shared.raft.get().unwrap();
    let (result, ()) = tokio::join!(enable_campaigns(shared, raft, plan, log_store), finish_sync);
    result.unwrap();
    assert!(shared.restart.borrow().is_none());
    replica.shut_down().await;
}

//! The handle through which a controller uses the replicated state.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, LinearizableReadError, RaftError};
use openraft::raft::linearizable_read::LinearizerOption;
use openraft::{Instant as _, ReadPolicy};
use tenure_node::SyncTimer;
use tenure_protocol::Revision;
use tenure_rpc::{ClusterSecret, Incoming};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::file_format::MemberIdentity;
use super::log_store::LogReader;
use super::members::Members;
use super::network::{Network, RaftService};
use super::restart::{LogOrigin, Restart};
use super::restore_epoch::RestoreEpoch;
use super::state_store::{self, AppliedState, StateStore};
use super::storage::{self, OpenError, Storage};
use super::timeouts::QuorumLatency;
use super::types::{EncodedCommand, Types};
use super::{Payload, StateMachine, clock, service, supervisor};
use crate::batcher::Batcher;

const QUORUM_TIMEOUT: Duration = Duration::from_secs(5);
const SLOW_COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
const BARRIER_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_COMMAND_BYTES: usize = 8 << 20;

pub(super) type Raft<S> = openraft::Raft<Types, StateStore<S>>;

pub struct ReplicaConfig {
    pub data_dir: PathBuf,
    /// The address of every controller, in the same order on all of them.
    pub members: Vec<String>,
    pub member_index: usize,
    pub secret: ClusterSecret,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leadership {
    pub leader_address: Option<String>,
    /// The Raft term, while this replica leads and has applied everything before that term. A
    /// cut-off leader keeps it until it hears of a successor.
    pub local_term: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplicaError {
    /// Nothing was appended.
    #[error("the controllers have no leader, or have just elected another")]
    NotLeader { leader_address: Option<String> },
    /// A proposed command may still commit.
    #[error("a majority of controllers did not respond")]
    Unavailable,
    #[error("the command has {byte_count} bytes, and the limit is {MAX_COMMAND_BYTES}")]
    CommandTooLarge { byte_count: usize },
}

pub(super) struct Shared<S: StateMachine> {
    pub identity: MemberIdentity,
    pub network: Network,
    pub log_reader: LogReader,
    pub restore_epoch: RestoreEpoch,
    /// `None` once the local log has reached the floor.
    pub restart: watch::Sender<Option<Restart>>,
    /// Set once the restart rules let Raft start.
    pub raft: OnceLock<Raft<S>>,
    pub leadership: watch::Sender<Leadership>,
    pub quorum_latency: parking_lot::Mutex<QuorumLatency>,
    /// Unlike a heartbeat, a commit waits for the disks.
    commit_latency: parking_lot::Mutex<QuorumLatency>,
    pub directory: PathBuf,
    sync_timer: SyncTimer,
    pub applied: Arc<AppliedState<S>>,
    confirmations: Arc<Batcher<(), Result<(), ReplicaError>>>,
    shutdown_request: Notify,
    /// Why the replica stopped, set after its directory is unlocked.
    stop_reason: watch::Sender<Option<String>>,
}

impl<S: StateMachine> Shared<S> {
    pub fn resolve_origin(&self) -> LogOrigin {
        let stored_origin = self.network.origin_file.get_origin();
        (self.restore_epoch).resolve_origin(stored_origin, &self.log_reader, &self.applied)
    }
}

/// One member of the replicated state machine. It runs until [`Replica::shut_down`].
pub struct Replica<S: StateMachine>(pub(super) Arc<Shared<S>>);

impl<S: StateMachine> Clone for Replica<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: StateMachine> Replica<S> {
    /// Reads the data directory and joins the other members in the background. They can respond
    /// only if every member passes its Raft connections to [`Replica::serve_peer`] from the start.
    pub async fn open(config: ReplicaConfig) -> Result<Self, OpenError> {
        let (index, count) = (config.member_index, config.members.len());
        if index >= count {
            return Err(OpenError::NotMember { index, count });
        }
        let identity = MemberIdentity { index, count };
        let Storage {
            directory,
            origin_file,
            sync_timer,
            log_store,
            snapshot_file,
            writer_thread,
        } = tokio::task::spawn_blocking(move || storage::open_storage(&config.data_dir, identity))
            .await
            .expect("opening the storage does not panic")?;
        let restore_epoch =
            RestoreEpoch::read_snapshot::<S>(origin_file.get_origin(), &snapshot_file);
        let shared = Arc::new(Shared {
            restore_epoch: restore_epoch.map_err(|source| OpenError::Io {
                path: directory.clone(),
                source,
            })?,
            directory,
            sync_timer,
            identity,
            network: Network {
                identity,
                members: Arc::new(Members::new(config.members, index)),
                origin_file: Arc::new(origin_file),
                secret: config.secret,
            },
            log_reader: log_store.reader.clone(),
            restart: watch::Sender::default(),
            raft: OnceLock::new(),
            leadership: watch::Sender::default(),
            quorum_latency: Default::default(),
            commit_latency: Default::default(),
            applied: Arc::default(),
            confirmations: Arc::default(),
            shutdown_request: Notify::new(),
            stop_reason: watch::Sender::default(),
        });
        let mut restart = Restart::new(index, count);
        let last_log_id = shared.log_reader.get_member_state().last_log_id;
        restart.set_local_origin(last_log_id.map(|_| shared.resolve_origin()));
        shared.restart.send_replace(Some(restart));
        let replica = Self(shared.clone());
        tokio::spawn(async move {
            let reason = tokio::select! {
                Err(failure) = supervisor::supervise_replica(&shared, log_store, snapshot_file) => {
                    format!("catalog replication failed: {failure}")
                }
                () = shared.shutdown_request.notified() => "the replica was shut down".to_owned(),
            };
            shared.leadership.send_replace(Leadership::default());
            if let Some(raft) = shared.raft.get() {
                let _ = raft.shutdown().await;
            }
            let _ = tokio::task::spawn_blocking(|| writer_thread.join()).await;
            shared.stop_reason.send_replace(Some(reason));
        });
        Ok(replica)
    }

    /// Serves one connection from another controller until it closes.
    pub async fn serve_peer(&self, incoming: Incoming) {
        let partial_snapshot = Mutex::default();
        let handler = |envelope| service::handle_call(&self.0, &partial_snapshot, envelope);
        tokio::select! {
            () = incoming.serve_calls::<RaftService, _>(handler) => {}
            _ = self.wait_for_failure() => {}
        }
    }

    /// Commits `command` and applies it locally. Concurrent proposals share one sync.
    pub async fn propose(
        &self,
        command: S::Command,
    ) -> Result<(Revision, S::Outcome), ReplicaError> {
        let encoded = command.encode();
        if encoded.len() > MAX_COMMAND_BYTES {
            return Err(ReplicaError::CommandTooLarge {
                byte_count: encoded.len(),
            });
        }
        let write = self
            .get_raft()?
            .client_write(EncodedCommand(encoded.into()));
        let max_duration = if S::is_slow(&command) {
            SLOW_COMMAND_TIMEOUT
        } else {
            QUORUM_TIMEOUT
        };
        let proposed_at = Instant::now();
        match timeout(max_duration, write).await {
            Ok(Ok(response)) => {
                (self.0.commit_latency.lock()).record_round_trip(proposed_at.elapsed());
                let outcome = response
                    .data
                    .value
                    .and_then(|outcome| outcome.downcast().ok());
                let outcome = outcome.expect("applying a command yields an S::Outcome");
                Ok((state_store::get_revision(Some(response.log_id)), *outcome))
            }
            Ok(Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_)))) => {
                Err(self.create_not_leader_error())
            }
            Ok(Err(_)) | Err(_) => Err(ReplicaError::Unavailable),
        }
    }

    /// Reads the local state and returns its revision. It may be stale unless
    /// [`Replica::confirm_leadership`] came first. Apply waits while `reader` runs.
    pub fn read<T>(&self, reader: impl FnOnce(&S) -> T) -> (Revision, T) {
        self.0.applied.read(reader)
    }

    /// Returns the command at `index` of the local log, unless it is purged.
    pub fn find_command(&self, index: u64) -> Option<S::Command> {
        S::Command::decode(&self.0.log_reader.find_command(index)?.0).ok()
    }

    /// The linearizable read barrier: on success, the local state holds every command that was
    /// committed before this call.
    pub async fn confirm_leadership(&self) -> Result<(), ReplicaError> {
        let replica = self.clone();
        let confirm = |_| async move { replica.run_read_barrier().await };
        let result = timeout(
            QUORUM_TIMEOUT,
            self.0.confirmations.submit_item((), confirm),
        )
        .await;
        result.ok().flatten().ok_or(ReplicaError::Unavailable)?
    }

    async fn run_read_barrier(&self) -> Result<(), ReplicaError> {
        let raft = self.get_raft()?;
        let confirm = async {
            loop {
                // By default it gives up after one lease, and a retry needs another round trip.
                let option =
                    LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(QUORUM_TIMEOUT);
                match raft.ensure_linearizable(option).await {
                    Ok(_) => return Ok(()),
                    Err(RaftError::APIError(LinearizableReadError::QuorumNotEnough(_))) => {
                        sleep(BARRIER_RETRY_INTERVAL).await;
                    }
                    Err(RaftError::APIError(_)) => return Err(self.create_not_leader_error()),
                    Err(RaftError::Fatal(_)) => return Err(ReplicaError::Unavailable),
                }
            }
        };
        timeout(QUORUM_TIMEOUT, confirm)
            .await
            .unwrap_or(Err(ReplicaError::Unavailable))
    }

    /// Asks the member at `address` to take over, if this replica leads. It does not wait for that.
    pub async fn transfer_leadership(&self, address: &str) {
        let index = self.list_addresses().iter().position(|it| it == address);
        if let (Ok(raft), Some(index)) = (self.get_raft(), index) {
            // `wait_for_failure` reports a Raft that has stopped.
            let _ = raft.trigger().transfer_leader(index as u64).await;
        }
    }

    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        self.0.leadership.subscribe()
    }

    pub fn watch_revision(&self) -> watch::Receiver<Revision> {
        self.0.applied.watch_revision()
    }

    /// On the leader, returns when it sent the newest message that a majority has acknowledged.
    pub fn get_quorum_confirmation_time(&self) -> Option<Instant> {
        let metrics = self.0.raft.get()?.metrics();
        let metrics = metrics.borrow_watched();
        if self.0.identity.count == 1 {
            return metrics.state.is_leader().then(Instant::now);
        }
        metrics
            .last_quorum_acked
            .and_then(|time| Instant::now().checked_sub(clock::convert_to_real(time.elapsed())))
    }

    /// Returns how long a barrier or commit may take with the current links and disks.
    pub fn get_quorum_timeout(&self) -> Duration {
        let timeout = self.0.quorum_latency.lock().get_timeout();
        timeout.max(self.0.commit_latency.lock().get_timeout())
    }

    /// Returns whether this replica leads, and a majority has answered as recently as its links and disks permit.
    pub fn has_quorum(&self) -> bool {
        let timeout = self.get_quorum_timeout();
        (self.get_quorum_confirmation_time()).is_some_and(|time| time.elapsed() < timeout)
    }

    /// Returns the current address of each member.
    pub fn list_addresses(&self) -> Vec<String> {
        self.0.network.members.list_addresses()
    }

    /// Returns the addresses of the peers that the restart rules are waiting for.
    pub fn list_unreachable_peers(&self) -> Vec<String> {
        let restart = self.0.restart.borrow();
        let indexes = restart
            .iter()
            .flat_map(Restart::get_unreachable_peers)
            .copied();
        let disputed = restart.iter().flat_map(Restart::iter_disputed_peers);
        let indexes = BTreeSet::from_iter(indexes.chain(disputed));
        let get_address = |index: &usize| self.0.network.members.get_member(*index).address;
        indexes.iter().map(get_address).collect()
    }

    /// Returns whether this replica waits because the members' logs were initialized separately.
    pub fn has_origin_conflict(&self) -> bool {
        self.0
            .restart
            .borrow()
            .iter()
            .any(Restart::has_origin_conflict)
    }

    pub fn get_sync_timer(&self) -> &SyncTimer {
        &self.0.sync_timer
    }

    pub fn has_log(&self) -> bool {
        self.0.log_reader.get_member_state().last_log_id.is_some()
    }

    /// Returns whether the log may lack acknowledged entries, since it was torn or empty at a start.
    pub fn has_torn_tail(&self) -> bool {
        storage::has_torn_tail(&self.0.directory)
    }

    /// Returns whether the operator may be offered [`Self::trust_disk`]. That ends if a restore has replaced the log.
    pub fn can_trust_disk(&self) -> bool {
        self.has_log() && !self.has_torn_tail()
    }

    /// Waits until [`Self::can_trust_disk`] is false.
    pub async fn wait_until_disk_is_incomplete(&self) {
        let mut changes = self.0.restart.subscribe();
        while self.can_trust_disk() && changes.changed().await.is_ok() {}
    }

    /// Rejoins without the unreachable peers. Committed commands can be lost if the disk is in fact
    /// outdated. See `journal/decisions/control-plane/catalog-replication.md`.
    pub fn trust_disk(&self) {
        let local = self.0.log_reader.get_member_state();
        self.0.restart.send_modify(|restart| {
            if let Some(restart) = restart {
                restart.trust_disk(local);
            }
        });
    }

    /// Waits until the restart rules let Raft start.
    pub async fn wait_until_running(&self) {
        let is_running = |restart: &Option<Restart>| restart.iter().all(|it| it.is_running);
        // The wait fails only without a sender, which `self` holds.
        let _ = self.0.restart.subscribe().wait_for(is_running).await;
    }

    /// Waits until the restart rules no longer restrict this replica.
    pub async fn wait_until_rejoined(&self) {
        // The wait fails only without a sender, which `self` holds.
        let _ = self.0.restart.subscribe().wait_for(Option::is_none).await;
    }

    /// Waits until the replica stops, such as after a failed sync, and returns the reason.
    pub async fn wait_for_failure(&self) -> String {
        let mut receiver = self.0.stop_reason.subscribe();
        let reason = receiver.wait_for(Option::is_some).await;
        reason
            .ok()
            .and_then(|reason| reason.clone())
            .unwrap_or_default()
    }

    /// Stops the replica and unlocks its directory.
    pub async fn shut_down(&self) {
        self.0.shutdown_request.notify_one();
        self.wait_for_failure().await;
    }

    fn get_raft(&self) -> Result<&Raft<S>, ReplicaError> {
        self.0
            .raft
            .get()
            .ok_or_else(|| self.create_not_leader_error())
    }

    fn create_not_leader_error(&self) -> ReplicaError {
        ReplicaError::NotLeader {
            leader_address: self.0.leadership.borrow().leader_address.clone(),
        }
    }
}

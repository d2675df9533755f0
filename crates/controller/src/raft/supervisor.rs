//! The background task of a replica: it carries out the [restart rules](super::restart), starts
//! Raft, and publishes changes of leadership.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::storage::RaftLogStorage;
use openraft::{Config, Instant as _, RaftMetrics, SnapshotPolicy};
use parking_lot::Mutex;
use tenure_protocol::messages::links::PingService;
use tenure_rpc::{ClientPool, Endpoint, RpcError};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::compaction::compact_log;
use super::log_store::LogStore;
use super::members::Members;
use super::network::{CallError, Claim};
use super::replica::{Leadership, Raft, Shared};
use super::restart::{LogOrigin, Restart, StartPlan};
use super::snapshot::SnapshotFile;
use super::state_store::StateStore;
use super::storage::{clear_torn_tail, replace_directory};
use super::timeouts::{QuorumLatency, VoteWrite, compute_slowdown};
use super::types::Types;
use super::{StateMachine, clock};

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PING_INTERVAL: Duration = Duration::from_millis(250);
const PING_TIMEOUT: Duration = Duration::from_secs(5);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A follower campaigns after `election_timeout_max` plus a random timeout without a heartbeat:
/// 700 to 900 ms of its [`clock`]. Pre-vote keeps one slow follower from deposing a leader that the other hears.
fn create_raft_config() -> Config {
    Config {
        cluster_name: "tenure".into(),
        heartbeat_interval: 100,
        election_timeout_min: 250,
        election_timeout_max: 450,
        enable_pre_vote: Some(true),
        backoff: Some("20ms ...200ms".into()),
        max_payload_entries: 4096,
        // See `compact_log`.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 5_000,
        // The restart rules: no campaign below the floor, and a follower's log may shrink.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        ..Config::default()
    }
}

/// Runs until Raft fails.
pub async fn supervise_replica<S: StateMachine>(
    shared: &Shared<S>,
    mut log_store: LogStore,
    snapshot_file: SnapshotFile,
) -> Result<Infallible, Failure> {
    let peers = (0..shared.identity.count).filter(|&index| index != shared.identity.index);
    let probes = futures::future::join_all(peers.map(|index| probe_peer(shared, index)));
    let run_raft = async {
        let plan = loop {
            match wait_for_start_plan(shared).await? {
                Some(plan) => break plan,
                None => discard_log(shared, &mut log_store, &snapshot_file).await?,
            }
        };
        let state_store = StateStore::new(shared.applied.clone(), snapshot_file);
        let raft = start_raft(shared, plan, log_store.clone(), state_store).await?;
        let control_campaigns = async {
            let vote_writes = log_store.last_vote_write.subscribe();
            enable_campaigns(shared, raft, plan, log_store).await?;
            pace_campaigns(raft, vote_writes).await
        };
        let (_, _, failure) = tokio::try_join!(
            async { Ok(compact_log(shared, raft).await?) },
            control_campaigns,
            publish_leadership(shared, raft)
        )?;
        Ok(failure)
    };
    let run_background = async { Ok(tokio::join!(probes, adapt_clock(shared))) };
    tokio::try_join!(run_background, run_raft).map(|(_, failure)| failure)
}

/// Scales Raft's clock to the round trips of the links. A ping waits for no disk.
async fn adapt_clock<S: StateMachine>(shared: &Shared<S>) {
    let (network, identity) = (&shared.network, shared.identity);
    let clients = ClientPool::<PingService>::new(&network.secret);
    let latencies = Mutex::new(vec![QuorumLatency::default(); identity.count - 1]);
    let measure_link = async |(latency_index, peer_index): (usize, usize)| loop {
        let endpoint = Endpoint::new(network.members.get_member(peer_index).address, 0);
        let sent_at = Instant::now();
        let result = clients.call(endpoint, None, &(), PING_TIMEOUT).await;
        {
            let mut latencies = latencies.lock();
            match result {
                Ok(_) => latencies[latency_index].record_round_trip(sent_at.elapsed()),
                Err(_) => latencies[latency_index] = QuorumLatency::default(),
            }
            clock::set_slowdown(compute_slowdown(&latencies));
        }
        sleep_until(sent_at + PING_INTERVAL).await;
    };
    let peers = (0..identity.count).filter(|&index| index != identity.index);
    futures::future::join_all(peers.enumerate().map(measure_link)).await;
}

/// Keeps the state of one peer current until the local log has reached the floor, and until that
/// peer has accepted this process.
async fn probe_peer<S: StateMachine>(shared: &Shared<S>, peer_index: usize) {
    let mut client = shared.network.create_client(peer_index);
    let mut warning_time = Instant::now();
    let mut is_accepted = false;
    while shared.restart.borrow().is_some() || !is_accepted {
        let restart = shared.restart.borrow().clone();
        let acceptance_count = restart.as_ref().map_or(0, Restart::get_acceptance_count);
        client.is_starting = !is_accepted || restart.is_some_and(|restart| !restart.is_running);
        let mut result = client.probe_peer().await;
        if let Ok((_, view)) = &mut result
            && client.is_starting
        {
            let get_process = |index: usize| view.processes.get(index).copied().flatten();
            let (recipient, replaced) =
                (get_process(peer_index), get_process(shared.identity.index));
            if replaced != Some(shared.network.members.local_process) {
                client.claim = Some(Claim {
                    recipient,
                    replaced,
                });
                continue;
            }
            // The response to the probe that was accepted may have been lost.
            view.is_new_sender |= client.claim.take().is_some();
        }
        is_accepted |= result.is_ok();
        if let Err(
            refusal @ (CallError::Refused(_)
            | CallError::Transport(RpcError::NoCommonVersion { .. })),
        ) = &result
            && Instant::now() >= warning_time
        {
            warning_time = Instant::now() + WARNING_INTERVAL;
            let address = shared.network.members.get_member(peer_index).address;
            tracing::warn!(address, %refusal, "another controller refused this one");
        }
        shared
            .restart
            .send_modify(|restart| match (restart, result) {
                (Some(restart), Ok(response)) => {
                    restart.record_probe(peer_index, response, acceptance_count)
                }
                (Some(restart), Err(_)) => restart.record_failed_probe(peer_index),
                (None, _) => {}
            });
        sleep(PROBE_INTERVAL).await;
    }
}

async fn start_raft<S: StateMachine>(
    shared: &Shared<S>,
    plan: StartPlan,
    mut log_store: LogStore,
    state_store: StateStore<S>,
) -> Result<&Raft<S>, Failure> {
    if plan.should_initialize {
        let origin = LogOrigin(rand::random());
        shared.network.origin_file.save_origin(origin).await?;
        log_store.initialize(shared.identity.count).await?;
    }
    if let Some(vote) = plan.adopted_vote {
        log_store.save_vote(&vote).await?;
    }
    let (id, config) = (shared.identity.index as u64, Arc::new(create_raft_config()));
    let raft = Raft::new(id, config, shared.network.clone(), log_store, state_store).await?;
    Ok(shared.raft.get_or_init(|| raft))
}

/// Returns `None` if the local log must be discarded first.
async fn wait_for_start_plan<S: StateMachine>(
    shared: &Shared<S>,
) -> Result<Option<StartPlan>, Failure> {
    let local = shared.log_reader.get_member_state();
    let is_decided = |it: &Restart| it.must_discard_log() || it.plan_start(local).is_some();
    let mut changes = shared.restart.subscribe();
    changes
        .wait_for(|restart| restart.as_ref().is_some_and(is_decided))
        .await?;
    // The probes run in this task, so none has been recorded since.
    let mut plan = None;
    shared.restart.send_modify(|restart| {
        let restart = restart
            .as_mut()
            .expect("a restart ends after Raft has started");
        plan = restart.plan_start(local);
        restart.is_running = plan.is_some();
        if restart.is_running {
            for (index, process) in shared
                .network
                .members
                .processes
                .lock()
                .iter_mut()
                .enumerate()
            {
                *process = process.or(restart.find_process(index));
            }
        }
    });
    Ok(plan)
}

async fn discard_log<S: StateMachine>(
    shared: &Shared<S>,
    log_store: &mut LogStore,
    snapshot_file: &SnapshotFile,
) -> Result<(), Failure> {
    let directory = shared.directory.clone();
    let path = tokio::task::spawn_blocking(move || replace_directory(&directory)).await??;
    tracing::error!(path = %path.display(), "moved a catalog from before a restore; starting empty");
    snapshot_file.clear();
    let origin_file = Arc::clone(&shared.network.origin_file);
    tokio::task::spawn_blocking(move || origin_file.ensure_file()).await??;
    log_store.clear().await?;
    shared.restore_epoch.clear();
    (shared.restart).send_modify(|it| it.iter_mut().for_each(Restart::record_discarded_log));
    Ok(())
}

/// Waits for the local log to reach the floor durably, and then ends the restart.
pub(super) async fn enable_campaigns<S: StateMachine>(
    shared: &Shared<S>,
    raft: &Raft<S>,
    plan: StartPlan,
    mut log_store: LogStore,
) -> Result<(), Failure> {
    loop {
        let last_log_id = shared.log_reader.get_member_state().last_log_id;
        if shared
            .restart
            .borrow()
            .iter()
            .all(|restart| restart.reaches_floor(last_log_id))
        {
            break;
        }
        sleep(PROBE_INTERVAL).await;
    }
    // From here on this disk counts as healthy, and another may fail.
    log_store.sync_log().await?;
    let directory = shared.directory.clone();
    let _ = tokio::task::spawn_blocking(move || clear_torn_tail(&directory)).await;
    shared.restart.send_replace(None);
    raft.runtime_config().elect(true);
    if shared.identity.count == 1 || plan.should_initialize {
        raft.trigger().elect(false).await?;
    }
    Ok(())
}

/// Starts no campaign while the election of this member's last vote may still succeed.
async fn pace_campaigns<S: StateMachine>(
    raft: &Raft<S>,
    mut vote_writes: watch::Receiver<VoteWrite>,
) -> Result<(), Failure> {
    // The channel closes when Raft stops, which `publish_leadership` reports.
    while vote_writes.changed().await.is_ok() {
        raft.runtime_config().elect(false);
        let Some(delay) = vote_writes.borrow_and_update().get_campaign_delay() else {
            continue;
        };
        let delay = delay.mul_f64(rand::random_range(1.0..1.5));
        match timeout(delay, vote_writes.changed()).await {
            Ok(_) => vote_writes.mark_changed(),
            Err(_) => raft.runtime_config().elect(true),
        }
        if vote_writes.has_changed().is_err() {
            break;
        }
    }
    Ok(())
}

async fn publish_leadership<S: StateMachine>(
    shared: &Shared<S>,
    raft: &Raft<S>,
) -> Result<Infallible, Failure> {
    let (mut metrics, mut last_confirmation) = (raft.metrics(), None);
    loop {
        let confirmation = metrics.borrow_watched().last_quorum_acked.map(|time| *time);
        if std::mem::replace(&mut last_confirmation, confirmation) != confirmation
            && let Some(sent_at) = confirmation
        {
            (shared.quorum_latency.lock())
                .record_round_trip(clock::convert_to_real(sent_at.elapsed()));
        }
        let leadership = get_leadership(&metrics.borrow_watched(), &shared.network.members)?;
        if *shared.leadership.borrow() != leadership {
            tracing::info!(?leadership, "controller leadership changed");
            if leadership.local_term.is_some() {
                tenure_node::wait_at_failpoint("before-leader-term").await;
            }
            shared.leadership.send_replace(leadership);
        }
        metrics.changed().await?;
    }
}

fn get_leadership(metrics: &RaftMetrics<Types>, members: &Members) -> Result<Leadership, Failure> {
    metrics.running_state.clone()?;
    let has_applied_own_term = metrics
        .last_applied
        .is_some_and(|log_id| log_id.leader_id == metrics.vote.leader_id);
    let is_leader = metrics.state.is_leader();
    // A restarted leader still finds its own id in its vote.
    let leader = metrics
        .current_leader
        .filter(|&leader| is_leader || leader != metrics.id);
    Ok(Leadership {
        leader_address: leader.map(|leader| members.get_member(leader as usize).address),
        local_term: (is_leader && has_applied_own_term).then_some(metrics.current_term),
    })
}

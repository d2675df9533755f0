//! Seeded random schedules, far deeper than the model checker reaches.
//!
//! Each ends by stopping the faults, after which the log must commit again and become idle. Set
//! `LOG_SEEDS` to a range such as `0..100000` to run other seeds.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tenure_consensus::log::{ProposerEvent, ProposerLimits};

use crate::acceptor_node::DiskState;
use crate::cluster::Action::{self, *};
use crate::cluster::Cluster;

const STEP_COUNT: usize = 1500;
const ACCEPTOR_COUNT: usize = 5;
const ACTION_KIND_COUNT: usize = 31;

type Generator = Xoshiro256PlusPlus;

#[test]
fn random_schedules_are_safe_and_recover() {
    check_schedules(false);
}

#[test]
fn random_schedules_with_aborted_candidates_are_safe_and_recover() {
    check_schedules(true);
}

fn check_schedules(has_aborts: bool) {
    let seeds = std::env::var("LOG_SEEDS").unwrap_or("0..4000".into());
    let (first, end) = seeds.split_once("..").expect("LOG_SEEDS is FIRST..END");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let (mut commit_count, mut election_count) = (0, 0);
    for seed in seeds.clone() {
        let cluster = run_schedule(seed, has_aborts);
        commit_count += cluster.committed.len();
        let writers = cluster.writers.iter();
        election_count += writers.map(|writer| writer.won_terms.len()).sum::<usize>();
        if std::panic::catch_unwind(move || check_liveness(cluster)).is_err() {
            panic!("seed {seed} does not recover after the faults stop");
        }
    }
    println!("{commit_count} commits and {election_count} elections under faults");
    assert!(commit_count.min(election_count) >= seeds.count());
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run_schedule(7, true), run_schedule(7, true));
    assert_ne!(run_schedule(7, true), run_schedule(8, true));
}

fn run_schedule(seed: u64, has_aborts: bool) -> Cluster {
    let generator = &mut Generator::seed_from_u64(seed);
    let limits = ProposerLimits {
        max_batch_bytes: generator.random_range(1..20),
        max_in_flight_bytes: generator.random_range(1..40),
        max_in_flight_appends: generator.random_range(1..8),
        max_retained_bytes: generator.random_range(0..20),
        poll_interval_ticks: 2,
        read_timeout_ticks: 2,
        stall_timeout_ticks: 5,
    };
    // Each seed disables or amplifies some actions, which reaches states that an even mix does not.
    let scales = [(); ACTION_KIND_COUNT].map(|()| *[0, 0, 1, 1, 3, 8].choose(generator).unwrap());
    let mut cluster = Cluster::new(ACCEPTOR_COUNT, limits);
    cluster.run_actions([StartWriter]);
    let mut partition_index = 0;
    let mut schedule = Vec::new();
    for _ in 0..STEP_COUNT {
        if generator.random_ratio(1, 100) {
            partition_index = generator.random_range(0..3);
        }
        let actions = list_actions(&cluster, partition_index, generator);
        let choices: [_; ACTION_KIND_COUNT] = std::array::from_fn(|index| {
            let (weight, action) = actions[index];
            let is_delivery = index < 2;
            (weight * scales[index].max(is_delivery.into()), action)
        });
        let (_, mut action) = *choices.choose_weighted(generator, |pair| pair.0).unwrap();
        if has_aborts && generator.random_ratio(1, 30) {
            action = AbortCandidate(cluster.writers.len() - 1);
        }
        schedule.extend(cluster.apply_action(action).map(|()| action));
        assert_eq!(cluster.violation, None, "seed {seed}: {schedule:?}");
    }
    cluster
}

/// Returns one action of each kind with its weight. The newest writers are the most active.
fn list_actions(
    cluster: &Cluster,
    partition_index: usize,
    generator: &mut Generator,
) -> [(u32, Action); ACTION_KIND_COUNT] {
    let age = *[0, 0, 0, 0, 1, 1, 2, 3].choose(generator).unwrap();
    let writer = (cluster.writers.len() - 1).saturating_sub(age);
    let [old, new, mut acceptor] = [(); 3].map(|()| generator.random_range(0..ACCEPTOR_COUNT));
    // Successive writers have different slow acceptors, as on the two sides of a partition.
    let slow_acceptor = cluster.catalog.members[(partition_index + writer) % 3];
    if acceptor == slow_acceptor || !cluster.catalog.is_member(acceptor) {
        let members = cluster.catalog.members.into_iter();
        let others: Vec<_> = members.filter(|other| *other != slow_acceptor).collect();
        if generator.random_ratio(29, 30) {
            acceptor = *others.choose(generator).unwrap();
        }
    }
    let index = generator.random_range(0..cluster.delayed.len().max(1));
    [
        (200, Exchange(writer, acceptor)),
        (30, SyncEntry(acceptor)),
        (100, DeliverRequest(writer, acceptor)),
        (100, DeliverReply(writer, acceptor)),
        (20, DeliverRequests(writer, acceptor)),
        (3, DropRequest(writer, acceptor)),
        (2, Disconnect(writer, acceptor)),
        (10, Reconnect(writer, acceptor)),
        (15, DeliverDelayed(index)),
        (5, DuplicateDelayed(index)),
        (2, DropDelayed(index)),
        (30, Append(writer)),
        (10, RequestRound(writer)),
        (20, Tick(writer)),
        (3, StartWriter),
        (5, HandOff(writer)),
        (4, Reelect(writer)),
        (5, Stop(writer)),
        (1, IssueUnusedTerm),
        (5, BeginReplacement { writer, old, new }),
        (20, FinishReplacement(writer)),
        (1, AbortReplacement(writer)),
        (5, ReplaceWhileStopped { old, new }),
        (5, SaveBackup(old)),
        (2, Restart(old, DiskState::Current)),
        (3, Restart(old, DiskState::Backup)),
        (1, Restart(old, DiskState::Empty)),
        (1, Restart(old, DiskState::Corrupt)),
        (20, ReadCatalog(old)),
        (5, DelayControlMessage(old)),
        (8, Trim(acceptor)),
    ]
}

/// Acts as a controller that issues a term only to replace a lost writer or when a writer asks.
fn check_liveness(mut cluster: Cluster) {
    let acceptors: Vec<_> = (0..ACCEPTOR_COUNT).collect();
    let mut writer = cluster.writers.len() - 1;
    for acceptor in 0..ACCEPTOR_COUNT {
        cluster.sync_acceptor(acceptor, usize::MAX);
        cluster.apply_action(ReadCatalog(acceptor));
        if !cluster.writers[writer].connections[acceptor].is_open {
            cluster.connect_link(writer, acceptor);
        }
    }
    let mut target_lsn = None;
    for _ in 0..20 {
        cluster.advance_ticks(writer, 10, &acceptors);
        let state = &cluster.writers[writer];
        let term = state.proposer.get_term();
        if cluster.catalog.seal.is_some()
            || state.is_stopped
            || state.events.contains(&ProposerEvent::Diverged)
        {
            cluster.run_actions([StartWriter]);
            (writer, target_lsn) = (writer + 1, None);
        } else if state.events.contains(&ProposerEvent::Refused { term })
            || state.proposer.get_grant().membership != cluster.catalog.build_membership()
        {
            if state.log.is_some() {
                cluster.run_actions([Reelect(writer)]);
            } else {
                cluster.run_actions([StartWriter]);
                writer += 1;
            }
        } else if let Some(lsn) = target_lsn {
            let proposer = cluster.get_proposer(writer);
            assert!(!proposer.needs_tick() && state.rounds.is_empty());
            assert_eq!(proposer.get_uncommitted_bytes(), 0);
            for member in cluster.catalog.iter_sets().flatten() {
                let status = cluster.acceptors[member].log.get_status();
                assert_eq!((status.commit_lsn, status.is_recovering), (lsn, false));
            }
            return;
        } else {
            cluster.run_actions([Append(writer), RequestRound(writer)]);
            target_lsn = Some(cluster.get_proposer(writer).get_end_lsn());
        }
    }
    panic!("no writer settles within 20 terms");
}

//! Exhaustive checks of the production state machines with `stateright`.
//!
//! A scenario is a script that sets up the cluster, and budgets that say how often each kind of
//! action may then occur. The checker tries every order of those actions and of the exchanges
//! between each writer and acceptor. An exchange that never happens is a partition or a dead node.
//! `Reconnect` turns messages in flight into delayed ones, which arrive in any order or never, and
//! makes the proposer send duplicates.
//!
//! `LOG_MODEL_SIZE=large` selects larger budgets, which take minutes and a release build.

use stateright::{Checker, HasDiscoveries, Model, Property};
use tenure_consensus::log::{ProposerEvent, ProposerLimits};
use tenure_protocol::{Lsn, Term};

use crate::acceptor_node::DiskState::{Backup, Corrupt, Current, Empty};
use crate::cluster::Action::{self, *};
use crate::cluster::{A, B, C, Cluster, D};
use crate::membership::build_replacement;
use crate::recovery::wake_without_c;

/// One record in each append, so that an acceptor can stop at any LSN.
const LIMITS: ProposerLimits = ProposerLimits {
    max_batch_bytes: 1,
    max_in_flight_bytes: 1,
    max_in_flight_appends: 2,
    max_retained_bytes: 0,
    poll_interval_ticks: 1,
    read_timeout_ticks: 1,
    stall_timeout_ticks: 1,
};

struct Scenario {
    initial: Cluster,
    budgets: Vec<(u8, Vec<Action>)>,
    /// Must hold in some state, which shows that the budgets reach what the scenario is about.
    is_goal: fn(&Cluster) -> bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    cluster: Cluster,
    remaining_counts: Vec<u8>,
}

impl Scenario {
    /// Starts with writer 0 elected on A, B and C.
    fn new(is_goal: fn(&Cluster) -> bool) -> Self {
        let mut initial = Cluster::new(4, LIMITS);
        initial.run_actions([StartWriter]);
        initial.run_until_idle(0, [A, B, C]);
        Self {
            initial,
            budgets: Vec::new(),
            is_goal,
        }
    }

    fn run_setup(mut self, script: impl FnOnce(&mut Cluster)) -> Self {
        script(&mut self.initial);
        self
    }

    /// Allows any of `actions`, in total as often as the small or the large entry of `counts`.
    fn allow_actions(mut self, counts: [u8; 2], actions: impl IntoIterator<Item = Action>) -> Self {
        let is_large = std::env::var("LOG_MODEL_SIZE").is_ok_and(|size| size == "large");
        let actions = actions.into_iter().collect();
        self.budgets.push((counts[usize::from(is_large)], actions));
        self
    }

    fn check_invariants(self) {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let checker = self
            .checker()
            .threads(thread_count.min(8))
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_dfs()
            .join();
        println!("{} states", checker.unique_state_count());
        if let Some(path) = checker.discovery("invariants") {
            let violation = path.last_state().cluster.violation.clone();
            let actions = path.into_actions().into_iter().map(|(action, _)| action);
            panic!("{violation:?} after {:?}", actions.collect::<Vec<_>>());
        }
        assert!(checker.discovery("goal").is_some(), "goal is unreachable");
    }
}

impl Model for Scenario {
    type State = State;
    /// An action and the index of the budget that it uses.
    type Action = (Action, Option<usize>);

    fn init_states(&self) -> Vec<State> {
        vec![State {
            cluster: self.initial.clone(),
            remaining_counts: self.budgets.iter().map(|(count, _)| *count).collect(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, writer) in state.cluster.writers.iter().enumerate() {
            for (acceptor, connection) in writer.connections.iter().enumerate() {
                if !connection.is_idle() {
                    actions.push((Exchange(index, acceptor), None));
                }
            }
        }
        let delayed_indexes = 0..state.cluster.delayed.len();
        actions.extend(delayed_indexes.map(|index| (DeliverDelayed(index), None)));
        for (index, (_, allowed)) in self.budgets.iter().enumerate() {
            if state.remaining_counts[index] > 0 {
                actions.extend(allowed.iter().map(|action| (*action, Some(index))));
            }
        }
    }

    fn next_state(&self, state: &State, (action, budget): Self::Action) -> Option<State> {
        let mut state = state.clone();
        state.cluster.apply_action(action)?;
        if let Some(index) = budget {
            state.remaining_counts[index] -= 1;
        }
        // The order of past events affects nothing, and would multiply the states.
        for writer in &mut state.cluster.writers {
            if writer
                .events
                .iter()
                .any(|event| *event != ProposerEvent::Diverged)
            {
                let events = &mut std::sync::Arc::make_mut(writer).events;
                events.retain(|event| *event == ProposerEvent::Diverged);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("invariants", |_, state: &State| {
                state.cluster.violation.is_none()
            }),
            Property::sometimes("goal", |scenario: &Self, state: &State| {
                (scenario.is_goal)(&state.cluster)
            }),
        ]
    }
}

fn has_commit_in_term(cluster: &Cluster, term: u64) -> bool {
    let mut commits = cluster.committed.iter();
    commits.any(|(_, commit_term)| *commit_term == Term(term))
}

#[test]
fn failover_and_confirmation() {
    Scenario::new(|cluster| has_commit_in_term(cluster, 2))
        .allow_actions([1, 1], [StartWriter])
        .allow_actions([1, 1], [Append(0)])
        .allow_actions([0, 1], [Append(1)])
        .allow_actions([2, 2], [RequestRound(0)])
        .check_invariants();
}

#[test]
fn failover_with_divergent_tails() {
    Scenario::new(|cluster| has_commit_in_term(cluster, 3))
        .run_setup(|cluster| {
            cluster.replicate_records(0, 2, &[A]);
            cluster.run_actions([Crash(0), StartWriter]);
        })
        .allow_actions([1, 1], [StartWriter])
        .allow_actions([0, 1], [Append(1)])
        .check_invariants();
}

#[test]
fn delayed_and_duplicate_messages() {
    Scenario::new(|cluster| cluster.committed.len() >= 2)
        .run_setup(|cluster| {
            cluster.replicate_records(0, 1, &[A]);
            cluster.run_actions([Crash(0), StartWriter]);
        })
        .allow_actions([1, 2], [Append(1)])
        .allow_actions([1, 1], [Reconnect(1, A), Reconnect(1, B)])
        .allow_actions([0, 1], [DeliverRequests(1, A), DeliverRequests(1, B)])
        .check_invariants();
}

#[test]
fn reelection_in_place() {
    Scenario::new(|cluster| {
        cluster.get_proposer(0).get_commit_lsn() == Lsn(1) && has_commit_in_term(cluster, 3)
    })
    .run_setup(|cluster| cluster.run_actions([StartWriter]))
    .allow_actions([1, 1], [Reelect(0)])
    .allow_actions([1, 2], [Append(0)])
    .allow_actions([1, 1], [Append(1)])
    .check_invariants();
}

#[test]
fn reelection_with_a_recovering_voter() {
    Scenario::new(|cluster| has_commit_in_term(cluster, 3))
        .run_setup(|cluster| {
            cluster.replicate_records(0, 1, &[A, B]);
            cluster.replicate_records(0, 1, &[C]);
            cluster.run_actions([Restart(A, Empty), Reelect(0), StartWriter]);
        })
        .check_invariants();
}

#[test]
fn handoff_and_thaw() {
    Scenario::new(|cluster| has_commit_in_term(cluster, 2))
        .run_setup(|cluster| {
            cluster.replicate_records(0, 1, &[A, B]);
            cluster.run_actions([HandOff(0)]);
        })
        .allow_actions([1, 1], [Append(0)])
        .allow_actions([1, 1], [Append(1)])
        .allow_actions([1, 0], [RequestRound(0)])
        .allow_actions([0, 1], [Reelect(0)])
        .check_invariants();
}

#[test]
fn restart_on_a_damaged_disk() {
    Scenario::new(|cluster| has_commit_in_term(cluster, 2) && !cluster.acceptors[A].has_lost_data)
        .run_setup(|cluster| cluster.run_actions([SaveBackup(A), Append(0)]))
        .allow_actions(
            [1, 1],
            [Restart(A, Backup), Restart(A, Empty), Restart(A, Corrupt)],
        )
        .allow_actions([1, 1], [ReadCatalog(A)])
        .allow_actions([1, 1], [StartWriter])
        .allow_actions([0, 1], [Restart(B, Current)])
        .check_invariants();
}

#[test]
fn recovery_with_messages_from_before_the_restart() {
    Scenario::new(|cluster| has_commit_in_term(cluster, 1) && !cluster.acceptors[A].has_lost_data)
        .allow_actions([1, 2], [Append(0)])
        .allow_actions([2, 2], [Reconnect(0, A)])
        .allow_actions([1, 1], [Restart(A, Empty)])
        .allow_actions([1, 1], [ReadCatalog(A), DelayControlMessage(A)])
        .check_invariants();
}

#[test]
fn recovery_with_a_deposed_writer() {
    Scenario::new(|cluster| has_commit_in_term(cluster, 2) && cluster.acceptors[A].has_lost_data)
        .run_setup(|cluster| {
            cluster.run_actions([SaveBackup(A), StartWriter]);
            cluster.run_until_idle(1, [A, B]);
        })
        .allow_actions([1, 1], [Append(1)])
        .allow_actions([0, 1], [Append(0), RequestRound(0)])
        .allow_actions([1, 1], [Restart(A, Backup), Restart(A, Empty)])
        .allow_actions([1, 1], [ReadCatalog(A), DelayControlMessage(A)])
        .check_invariants();
}

#[test]
fn successive_disk_losses() {
    Scenario::new(|cluster| {
        let has_recovered = |index: usize| !cluster.acceptors[index].has_lost_data;
        cluster.get_proposer(2).is_start_committed() && has_recovered(A) && !has_recovered(B)
    })
    .run_setup(|cluster| {
        cluster.replicate_records(0, 1, &[A, B]);
        cluster.run_actions([Crash(0), StartWriter, Restart(A, Empty), StartWriter]);
    })
    .allow_actions([1, 1], [Restart(B, Empty)])
    .allow_actions([0, 1], [ReadCatalog(B)])
    .check_invariants();
}

#[test]
fn renewal_past_an_aborted_candidate() {
    Scenario::new(|cluster| {
        cluster.writers[1].is_aborted
            && cluster.get_proposer(0).get_term() == Term(3)
            && cluster.get_proposer(0).is_start_committed()
    })
    .run_setup(|cluster| {
        cluster.replicate_records(0, 1, &[A, B, C]);
        cluster.run_actions([
            HandOff(0),
            Disconnect(0, C),
            DropRequest(1, B),
            Disconnect(1, B),
        ]);
    })
    .allow_actions([1, 1], [Append(1)])
    .allow_actions([1, 1], [Restart(A, Empty)])
    .allow_actions([1, 1], [AbortCandidate(1)])
    .allow_actions([1, 1], [Reelect(0)])
    .check_invariants();
}

#[test]
fn power_loss_with_unsynced_entries() {
    Scenario::new(|cluster| has_commit_in_term(cluster, 2))
        .run_setup(|cluster| {
            cluster.run_actions([Disconnect(0, C), Append(0)]);
            cluster.run_actions([DeliverRequest(0, A), DeliverRequest(0, B)]);
        })
        .allow_actions([2, 2], [SyncEntry(A), SyncEntry(B)])
        .allow_actions([1, 1], [Restart(A, Current)])
        .allow_actions([1, 1], [Restart(B, Current)])
        .allow_actions([0, 1], [Restart(C, Current)])
        .allow_actions([1, 1], [StartWriter])
        .check_invariants();
}

#[test]
fn seals() {
    Scenario::new(|cluster| has_commit_in_term(cluster, 2))
        .run_setup(|cluster| {
            cluster.replicate_records(0, 1, &[A, B]);
            cluster.run_actions([Stop(0), Crash(0), DelayControlMessage(A)]);
        })
        .allow_actions([1, 2], [StartWriter])
        .allow_actions([1, 1], [Append(1)])
        .allow_actions([1, 1], [Restart(A, Empty)])
        .allow_actions([1, 0], [Reconnect(1, A)])
        .check_invariants();
}

/// The first writer may have committed on A and C before A restarts, and a second one may follow it.
#[test]
fn wake_with_a_member_that_restarts_after_it() {
    Scenario::new(|cluster| {
        has_commit_in_term(cluster, 3)
            && cluster.acceptors[C].disk.metadata.promised_term == Term(1)
    })
    .run_setup(|cluster| {
        cluster.replicate_records(0, 1, &[A, B, C]);
        cluster.run_actions([Stop(0), Crash(0), SaveBackup(A), StartWriter]);
    })
    .allow_actions([1, 1], [Restart(A, Backup), Restart(A, Empty)])
    .allow_actions([1, 2], [Reelect(1), StartWriter])
    .allow_actions([1, 1], [Append(1)])
    .check_invariants();
}

/// Only the renewal of the first writer can win, since C is away and A has restarted after the wake.
#[test]
fn renewal_before_the_first_election_of_a_wake() {
    Scenario::new(|cluster| {
        cluster.writers.len() == 2 && cluster.get_proposer(1).get_commit_lsn() == Lsn(2)
    })
    .run_setup(|cluster| {
        cluster.replicate_records(0, 1, &[A, B, C]);
        cluster.run_actions([
            Stop(0),
            Crash(0),
            StartWriter,
            DropRequest(1, C),
            Disconnect(1, C),
        ]);
        cluster.run_actions([DropRequest(1, A), Restart(A, Empty)]);
    })
    .allow_actions([1, 2], [Reelect(1)])
    .allow_actions([1, 1], [StartWriter])
    .allow_actions([1, 1], [Append(1)])
    .check_invariants();
}

#[test]
fn member_that_missed_the_wake() {
    Scenario::new(|cluster| {
        let promised_term = cluster.acceptors[B].disk.metadata.promised_term;
        has_commit_in_term(cluster, 3) && promised_term == Term(2)
    })
    .run_setup(|cluster| {
        cluster.run_actions([SaveBackup(A)]);
        wake_without_c(cluster);
    })
    .allow_actions([1, 1], [StartWriter])
    .allow_actions([1, 1], [Append(2)])
    .allow_actions(
        [1, 2],
        [Restart(A, Backup), Restart(C, Empty), Restart(C, Current)],
    )
    .allow_actions([0, 1], [Reconnect(2, C)])
    .check_invariants();
}

#[test]
fn trimming() {
    Scenario::new(|cluster| {
        has_commit_in_term(cluster, 2) && cluster.acceptors[C].disk.metadata.log.trim_lsn == Lsn(2)
    })
    .run_setup(|cluster| {
        cluster.replicate_records(0, 1, &[C]);
        cluster.run_actions([Crash(0), StartWriter]);
        cluster.run_until_idle(1, [A, B]);
        cluster.replicate_records(1, 2, &[A, B]);
    })
    .allow_actions([1, 1], [Tick(1)])
    .allow_actions([1, 1], [Trim(A), Trim(B), Trim(C)])
    .allow_actions([1, 1], [StartWriter])
    .allow_actions([0, 1], [Restart(A, Empty)])
    .check_invariants();
}

#[test]
fn membership_change() {
    Scenario::new(|cluster| {
        cluster.get_proposer(0).get_term() == Term(3) && has_commit_in_term(cluster, 3)
    })
    .run_setup(|cluster| cluster.run_actions([SaveBackup(A), build_replacement(0)]))
    .allow_actions([1, 1], [Append(0)])
    .allow_actions([1, 1], [FinishReplacement(0), AbortReplacement(0)])
    .allow_actions([1, 2], [Restart(A, Backup), Restart(D, Empty)])
    .allow_actions([0, 1], [Reconnect(0, D)])
    .check_invariants();
}

#[test]
fn membership_change_with_a_deposed_writer() {
    Scenario::new(|cluster| has_commit_in_term(cluster, 3))
        .run_setup(|cluster| {
            cluster.run_actions([SaveBackup(C), Append(0), StartWriter, build_replacement(1)]);
        })
        .allow_actions([1, 1], [Restart(C, Backup)])
        .allow_actions([0, 1], [ReadCatalog(C)])
        .allow_actions([0, 1], [FinishReplacement(1)])
        .check_invariants();
}

/// The leaving and the joining acceptor share no set, so both may have lost their disks.
#[test]
fn joint_election_with_damaged_disks() {
    Scenario::new(|cluster| {
        let has_lost_data = |index: usize| cluster.acceptors[index].has_lost_data;
        let is_elected = (cluster.writers.get(1)).is_some_and(|it| it.proposer.is_elected());
        is_elected && has_lost_data(C) && has_lost_data(D)
    })
    .run_setup(|cluster| {
        cluster.run_actions([build_replacement(0)]);
        cluster.run_until_idle(0, [A, B, C, D]);
        cluster.replicate_records(0, 1, &[A, C, D]);
        cluster.run_actions([Crash(0)]);
    })
    .allow_actions([1, 1], [StartWriter])
    .allow_actions(
        [2, 3],
        [Restart(A, Empty), Restart(C, Empty), Restart(D, Empty)],
    )
    .check_invariants();
}

#[test]
fn joint_candidate_races_the_final_term() {
    Scenario::new(|cluster| has_commit_in_term(cluster, 4))
        .run_setup(|cluster| {
            cluster.run_actions([build_replacement(0)]);
            cluster.run_until_idle(0, [A, B, C, D]);
            cluster.run_actions([
                StartWriter,
                FinishReplacement(0),
                Disconnect(0, B),
                DropDelayed(0),
            ]);
        })
        .allow_actions([1, 1], [Append(0)])
        .allow_actions([1, 1], [Append(1)])
        .allow_actions([1, 2], [Restart(A, Empty), Restart(D, Empty)])
        .check_invariants();
}

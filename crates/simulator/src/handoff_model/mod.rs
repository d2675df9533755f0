//! An exhaustive check of the end of a handoff with `stateright`, over the production [`Writer`],
//! `AcceptorLog` and `Catalog`.
//!
//! It starts when the old writer has sent its final LSN, and tries every order of the candidate's
//! election, the thaw, the renewal and the controller's verdict on the candidate, while clients
//! send requests to both writers. A message that is never delivered is a partition or a dead node.
//!
//! [`Writer`]: tenure_consensus::writer::Writer

mod hashed;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};

use state::{CANDIDATE, OLD, State, Step};

struct HandoffModel {
    /// The steps that may each occur once, besides deliveries and controller calls.
    optional_steps: Vec<Step>,
    /// Messages to the other acceptors are never delivered, for each of the two writers.
    reachable_acceptors: [&'static [usize]; 2],
    /// Each must hold in some state, which shows that the model reaches it.
    goals: Vec<Property<Self>>,
}

impl Model for HandoffModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::create_drained(self.optional_steps.clone())]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::DeliverFinalState, Step::AbortCandidate]);
        steps.extend(&state.optional_steps);
        for writer in [OLD, CANDIDATE] {
            steps.push(Step::CallController(writer));
            let acceptors = self.reachable_acceptors[writer].iter();
            steps.extend(acceptors.flat_map(|&acceptor| {
                [Step::DeliverRequests, Step::DeliverReplies].map(|step| step(writer, acceptor))
            }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        state.apply_step(step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safety = Property::always("safety", |_, state: &State| state.violation.is_none());
        self.goals.iter().cloned().chain([safety]).collect()
    }
}

impl HandoffModel {
    fn check(self) {
        let goals: Vec<_> = self.goals.iter().map(|goal| goal.name).collect();
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let checker = self.checker().threads(thread_count.min(4));
        let checker = checker
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_bfs()
            .join();
        println!("{} states", checker.unique_state_count());
        if let Some(path) = checker.discovery("safety") {
            let violation = path.last_state().violation;
            panic!("{violation:?} after {:?}", path.into_actions());
        }
        for goal in goals {
            assert!(checker.discovery(goal).is_some(), "unreachable: {goal}");
        }
    }
}

#[test]
fn thaw_races_the_election() {
    HandoffModel {
        optional_steps: vec![Step::ExpireElection, Step::Write(OLD), Step::DeliverServing],
        reachable_acceptors: [&[0, 1], &[1, 2]],
        goals: vec![
            Property::sometimes("the candidate takes over", |_, it: &State| it.is_promoted()),
            Property::sometimes("the old writer thaws", |_, it: &State| it.has_reply(OLD, 1)),
            Property::sometimes("the old writer renews", |_, it: &State| {
                it.has_reply(OLD, 3)
            }),
        ],
    }
    .check();
}

#[test]
fn renewal_races_a_candidate_that_is_wrongly_declared_lost() {
    HandoffModel {
        optional_steps: vec![
            Step::ExpireElection,
            Step::DeclareCandidateLost,
            Step::Write(CANDIDATE),
            Step::Read(OLD),
        ],
        reachable_acceptors: [&[0, 1], &[1, 2]],
        goals: vec![
            Property::sometimes("the candidate commits", |_, it: &State| {
                it.has_reply(CANDIDATE, 2)
            }),
            Property::sometimes("the old writer renews", |_, it: &State| {
                it.has_reply(OLD, 3)
            }),
        ],
    }
    .check();
}

#[test]
fn transaction_commits_only_on_the_copy_that_has_all_of_its_steps() {
    HandoffModel {
        optional_steps: vec![
            Step::ExpireElection,
            Step::DeclareCandidateLost,
            Step::UpdateInTransaction(CANDIDATE),
            Step::CommitTransaction(OLD),
            Step::CommitTransaction(CANDIDATE),
        ],
        reachable_acceptors: [&[0, 1], &[1, 2]],
        goals: vec![
            Property::sometimes("the moved copy commits", |_, it: &State| {
                it.has_reply(CANDIDATE, 2) && it.step_count == 1
            }),
            Property::sometimes("the old copy commits", |_, it: &State| it.has_reply(OLD, 3)),
            Property::sometimes("the old copy is refused", |_, it: &State| {
                it.is_transaction_refused
            }),
        ],
    }
    .check();
}

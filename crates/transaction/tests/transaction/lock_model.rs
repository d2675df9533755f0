//! Random sessions against a list of the locks that each has been granted.

use proptest::prelude::*;
use tenure_transaction::{
    AdvisoryKey, LockExporter, LockKind, LockMode, LockPosition, LockRequest, LockTable,
    LockTarget, WaitOutcome,
};

use crate::lock_schedules::{ROW_MODES, create_row_request, create_session};

const SESSION_COUNT: usize = 5;

#[derive(Clone, Debug)]
enum Action {
    Acquire(LockRequest),
    Preempt(LockRequest),
    Savepoint,
    RollbackToSavepoint,
    Cancel,
    Commit,
    SendAhead,
    Handoff,
}

#[derive(Default)]
struct ModelSession {
    /// Only the required locks.
    held_locks: Vec<LockRequest>,
    savepoints: Vec<(LockPosition, usize)>,
    awaited_lock: Option<LockRequest>,
}

#[derive(Default)]
struct Model {
    table: LockTable,
    exporter: LockExporter,
    staged_table: LockTable,
    sessions: [ModelSession; SESSION_COUNT],
}

fn generate_request() -> impl Strategy<Value = LockRequest> {
    let kind = prop::sample::select(vec![LockKind::Optional, LockKind::Predicted]);
    let generate_mode = || prop::sample::select(vec![LockMode::Share, LockMode::Exclusive]);
    prop_oneof![
        4 => (0..3i64, prop::sample::select(&ROW_MODES[..])).prop_map(|(rowid, mode)| create_row_request(rowid, mode)),
        1 => (0..3i64, generate_mode(), kind).prop_map(|(rowid, mode, kind)| {
            LockRequest { kind, ..create_row_request(rowid, mode) }
        }),
        2 => any::<bool>().prop_map(LockRequest::for_database),
        1 => generate_mode().prop_map(|mode| {
            let key = AdvisoryKey { number: 1, is_pair: false };
            LockRequest::new(LockTarget::Advisory(key), mode, LockKind::Transaction)
        }),
    ]
}

fn generate_action() -> impl Strategy<Value = Action> {
    prop_oneof![
        12 => generate_request().prop_map(Action::Acquire),
        1 => generate_request().prop_map(Action::Preempt),
        2 => Just(Action::SendAhead),
        5 => prop::sample::select(vec![
            Action::Savepoint, Action::RollbackToSavepoint, Action::Cancel, Action::Commit, Action::Handoff,
        ]),
    ]
}

fn copy_encoded<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes_exact(&postcard::to_vec(value).unwrap()).unwrap()
}

impl Model {
    fn apply_action(&mut self, index: usize, action: Action) {
        let (id, session, table) = (
            create_session(index),
            &mut self.sessions[index],
            &mut self.table,
        );
        match action {
            Action::SendAhead => {
                let delta = self.exporter.export_delta(table, 1, &mut (500 * index));
                self.staged_table
                    .import_delta(copy_encoded(&delta))
                    .unwrap();
            }
            Action::Handoff => {
                let (image, size) = (
                    std::mem::take(&mut self.exporter).export_image(table),
                    table.get_size(),
                );
                *table = std::mem::take(&mut self.staged_table);
                table.import_image(copy_encoded(&image)).unwrap();
                assert_eq!(table.get_size(), size);
            }
            Action::Commit => {
                table.release_transaction_locks(id);
                *session = ModelSession::default();
            }
            Action::Cancel => {
                table.cancel_wait(id);
                session.awaited_lock = None;
            }
            _ if session.awaited_lock.is_some() => {}
            Action::Acquire(request) => {
                table.start_wait(id, session.awaited_lock.insert(request), false)
            }
            Action::Preempt(request) => {
                if table.try_preempt(id, &request) {
                    self.record_grant(index, request);
                }
            }
            Action::Savepoint => session
                .savepoints
                .push((table.get_position(id), session.held_locks.len())),
            Action::RollbackToSavepoint => {
                let (position, lock_count) = session.savepoints.pop().unwrap_or_default();
                table.release_all_after(id, position);
                session.held_locks.truncate(lock_count);
            }
        }
        for id in self.table.take_woken_sessions().into_iter().chain([id]) {
            self.take_outcome(id.sequence as usize);
        }
    }

    fn take_outcome(&mut self, index: usize) {
        let Some(outcome) = self.table.take_outcome(create_session(index)) else {
            return;
        };
        let is_in_cycle = self.is_waiting_for(index, index, SESSION_COUNT);
        let request = self.sessions[index].awaited_lock.take().unwrap();
        match outcome {
            WaitOutcome::Granted => self.record_grant(index, request),
            WaitOutcome::Abandoned => assert!(!request.kind.is_required()),
            WaitOutcome::Deadlock => {
                assert!(is_in_cycle, "a deadlock has no cycle of required locks")
            }
        }
    }

    fn record_grant(&mut self, index: usize, request: LockRequest) {
        if request.kind.is_required() {
            // The exclusive lock on the database can overtake those who share it.
            let can_overtake = request == LockRequest::for_database(true);
            for holder in self.list_conflicting_holders(index, &request) {
                assert!(
                    can_overtake && !self.sessions[holder].held_locks.contains(&request)
                        || self.is_regranted(index, &request),
                    "{request:?}"
                );
            }
            self.sessions[index].held_locks.push(request);
        }
    }

    /// Returns whether the exclusive holder of the database asks for it again.
    fn is_regranted(&self, index: usize, request: &LockRequest) -> bool {
        request.target == LockTarget::Database
            && self.sessions[index]
                .held_locks
                .contains(&LockRequest::for_database(true))
    }

    fn list_conflicting_holders(&self, index: usize, request: &LockRequest) -> Vec<usize> {
        let conflicts = |held: &LockRequest| {
            held.target == request.target && held.mode.conflicts_with(request.mode)
        };
        (0..SESSION_COUNT)
            .filter(|it| *it != index && self.sessions[*it].held_locks.iter().any(conflicts))
            .collect()
    }

    fn is_waiting_for(&self, waiter: usize, holder: usize, max_depth: usize) -> bool {
        let request = self.sessions[waiter]
            .awaited_lock
            .iter()
            .filter(|it| it.kind.is_required());
        max_depth > 0
            && (request.flat_map(|request| self.list_conflicting_holders(waiter, request)))
                .any(|next| next == holder || self.is_waiting_for(next, holder, max_depth - 1))
    }

    fn check_held_locks(&self) {
        self.table.check_consistency().unwrap();
        for (index, session) in self.sessions.iter().enumerate() {
            let actual = Vec::from_iter(self.table.iter_transaction_locks(create_session(index)));
            let expected =
                Vec::from_iter(session.held_locks.iter().map(|it| (&it.target, it.mode)));
            assert!(
                actual.iter().all(|it| expected.contains(it))
                    && expected.iter().all(|it| actual.contains(it))
            );
            assert_eq!(
                self.table.is_waiting(create_session(index)),
                session.awaited_lock.is_some()
            );
        }
    }

    /// Every wait must end if each session commits as soon as it does not wait.
    fn check_progress(&self) {
        let mut table = self.table.clone();
        for id in (0..SESSION_COUNT)
            .cycle()
            .take(SESSION_COUNT.pow(2))
            .map(create_session)
        {
            if !table.is_waiting(id) {
                table.release_transaction_locks(id);
            }
        }
        assert!(table.is_empty(), "a deadlock has not been detected");
        assert_eq!(table.get_size(), 0);
        table.check_consistency().unwrap();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn locks_exclude_each_other_and_only_real_deadlocks_fail(
        actions in prop::collection::vec((0..SESSION_COUNT, generate_action()), 0..80),
    ) {
        let mut model = Model::default();
        for (index, action) in actions {
            model.apply_action(index, action);
            model.check_held_locks();
            model.check_progress();
        }
    }
}

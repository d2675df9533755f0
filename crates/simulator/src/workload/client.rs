//! A client opens sessions, runs random transactions in them and records what it sees.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_checker::{Key, Operation, Outcome, Transaction, Value};
use tenure_protocol::statement::{Step, TransactionMode};
use tenure_protocol::{DatabaseId, SqlState, WriterId};

use super::session::{Session, is_commit_confirmed};
use crate::cluster::{Phase, get_cluster};
use crate::coverage::{Event, record_event};
use crate::faults::FaultKind;
use crate::nodes::gateway::Gateway;
use crate::runtime::random::{choose, draw_bool, draw_duration, draw_integer};
use crate::runtime::{check, get_time, run_with_timeout, sleep, trace};
use crate::statement::{Row, Statement};

const KEY_COUNT: Key = 3;
const READ_VALUE_COUNT: usize = 3;

pub async fn run_client(gateway: Rc<Gateway>) {
    let cluster = get_cluster();
    gateway.running_client_count.update(|count| count + 1);
    cluster.wait_for_phase(Phase::Active).await;
    while cluster.is_active() {
        sleep(draw_duration(10_000, 4_000_000)).await;
        let database = choose(&cluster.databases.borrow());
        if let Some(session) = Session::open(&gateway, database).await {
            run_session(session).await;
        }
    }
    gateway.running_client_count.update(|count| count - 1);
}

async fn run_session(mut session: Session) {
    let cluster = get_cluster();
    let scenario = &cluster.scenario;
    let max_time_us = scenario.max_session_time_us;
    let end_time = get_time() + draw_duration(max_time_us / 16, max_time_us);
    let is_stateful = draw_bool(scenario.stateful_session_percent);
    let mut temp_list = Vec::new();
    while !session.is_closed && get_time() < end_time && cluster.is_active() {
        if is_stateful && draw_bool(20) {
            use_session_state(&mut session, &mut temp_list).await;
        } else if draw_bool(10) {
            run_script(&mut session).await;
        } else {
            run_transaction(&mut session).await;
        }
        let think_time = draw_duration(200, scenario.max_think_time_us);
        run_with_timeout(think_time, cluster.wait_for_phase(Phase::Healed)).await;
    }
}

/// Creates, checks or releases state that pins the session. `temp_list` is what it must contain.
async fn use_session_state(session: &mut Session, temp_list: &mut Vec<Value>) {
    let (oracle, id) = (&get_cluster().oracle, session.handle.id);
    let statement = match draw_integer(0..=9) {
        0 => Statement::SetPragma,
        1 | 2 if session.has_prepared_statement => {
            session.has_prepared_statement = false;
            oracle.set_pin(id, None, false);
            return (session.handle).update_router(|it, _| it.update_prepared_pin(id, false));
        }
        1 | 2 => {
            session.has_prepared_statement = true;
            Statement::ReadTemp
        }
        3..=6 => Statement::AppendTemp(oracle.create_value()),
        _ => Statement::ReadTemp,
    };
    let is_in_block = matches!(statement, Statement::AppendTemp(_)) && draw_bool(30);
    let begin = is_in_block.then_some(Step::Begin(TransactionMode::Deferred));
    let steps = begin.into_iter().chain([statement.into()]);
    let Ok(rows) = session.run_request(steps.collect(), false).await else {
        return;
    };
    if is_in_block {
        sleep(draw_transaction_think_time(true)).await;
        let commit = session.run_request(vec![Statement::ReadTemp.into(), Step::Commit], false);
        let Ok(later_rows) = commit.await else {
            return;
        };
        check!(
            later_rows[0].writer == rows[0].writer,
            "pin: session {id} moved with uncommitted temp writes"
        );
    }
    if let Statement::AppendTemp(value) = statement {
        temp_list.push(value);
    }
    let is_pragma = matches!(statement, Statement::SetPragma);
    check!(
        is_pragma || rows[0].values == *temp_list,
        "session state: session {id} has temp list {:?}, expected {temp_list:?}",
        rows[0].values
    );
    if is_pragma || session.has_prepared_statement || !temp_list.is_empty() {
        oracle.set_pin(
            id,
            Some(rows[0].writer),
            is_pragma || session.has_prepared_statement,
        );
    }
}

/// Sends a whole transaction and a read in one request, which a freeze may stop at any step.
async fn run_script(session: &mut Session) {
    let (key, value) = (
        draw_integer(1..=KEY_COUNT),
        get_cluster().oracle.create_value(),
    );
    let (append, read) = (Statement::Append(key, value), draw_read(key, false));
    let recorder = Recorder::start(session.handle.database);
    recorder.update(|transaction| {
        transaction.outcome = Outcome::Unknown;
        transaction.operations.push(Operation::Append {
            key,
            value,
            position: None,
        });
    });
    let steps = vec![
        Step::Begin(TransactionMode::Deferred),
        append.into(),
        Step::Commit,
        read.into(),
        Statement::Read(key, usize::MAX).into(),
    ];
    let outcome = match session.run_request(steps, true).await {
        Ok(rows) => {
            check!(
                rows.len() == 3 && rows[2].values.contains(&value),
                "script: the request that appends {value} returned {rows:?}"
            );
            Outcome::Committed
        }
        Err(error) => match error.state {
            SqlState::SERIALIZATION_FAILURE | SqlState::CANNOT_CONNECT_NOW => Outcome::Aborted,
            _ if is_commit_confirmed(&error) => Outcome::Committed,
            _ => Outcome::Unknown,
        },
    };
    recorder.update(|transaction| transaction.outcome = outcome);
}

/// A slow read outside a write may outlast every timeout that follows a handoff.
fn draw_read(key: Key, is_in_write: bool) -> Statement {
    let max_run_time_us = if is_in_write { 200_000 } else { 8_000_000 };
    match draw_bool(10) {
        true => Statement::SlowRead(
            key,
            READ_VALUE_COUNT,
            draw_duration(20_000, max_run_time_us),
        ),
        false => Statement::Read(key, READ_VALUE_COUNT),
    }
}

/// Runs an autocommit statement, or a transaction of several round trips.
async fn run_transaction(session: &mut Session) {
    let oracle = &get_cluster().oracle;
    let is_write = draw_bool(60);
    let draw_statement = || match draw_integer(1..=KEY_COUNT) {
        key if is_write && draw_bool(70) => Statement::Append(key, oracle.create_value()),
        key => draw_read(key, is_write),
    };
    let mut recorder = Recorder::start(session.handle.database);
    if draw_bool(60) {
        recorder
            .run_request(session, None, &[draw_statement()], true)
            .await;
        return;
    }
    let mut first_step = Some(Step::Begin(match is_write {
        true if draw_bool(30) => TransactionMode::Immediate,
        true => TransactionMode::Deferred,
        false => TransactionMode::ReadOnly,
    }));
    for _ in 0..draw_integer(1..=3) {
        let statements = [draw_statement()];
        if !(recorder.run_request(session, first_step.take(), &statements, false)).await {
            return;
        }
        sleep(draw_transaction_think_time(is_write)).await;
        // Only a transaction that is idle while its new writer is lost meets its copy on the old one.
        let faults = &get_cluster().scenario.faults;
        if recorder.writers.len() > 1 && faults.contains(&FaultKind::LoseServingCandidate) {
            sleep(draw_duration(500_000, 4_000_000)).await;
        }
    }
    match draw_bool(90) {
        true => {
            recorder
                .run_request(session, Some(Step::Commit), &[], true)
                .await
        }
        false => {
            recorder
                .run_request(session, Some(Step::Rollback), &[], false)
                .await
        }
    };
}

/// Writers hold the lock too briefly for their queue to explain a wait of 10 s.
fn draw_transaction_think_time(is_write: bool) -> Duration {
    match (draw_bool(5), is_write) {
        (false, _) => draw_duration(50, 10_000),
        (true, true) => draw_duration(10_000, 200_000),
        (true, false) => draw_duration(10_000, 2_000_000),
    }
}

/// Reads every list whole, as the history's final read. Returns whether that succeeded.
pub async fn read_all_keys(session: &mut Session) -> bool {
    let database = session.handle.database;
    let statements: Vec<_> = (1..=KEY_COUNT)
        .map(|key| Statement::Read(key, usize::MAX))
        .collect();
    let steps = std::iter::once(Step::Begin(TransactionMode::ReadOnly))
        .chain(statements.iter().copied().map(Step::from))
        .chain([Step::Commit]);
    let mut transaction = create_transaction();
    let Ok(rows) = session.run_request(steps.collect(), false).await else {
        return false;
    };
    transaction.outcome = Outcome::Committed;
    transaction.complete_ns = get_time().as_nanos() as u64;
    transaction.operations = list_reads(&statements, rows).collect();
    (get_cluster().oracle).update_history(database, |it| it.final_read = Some(transaction));
    true
}

fn create_transaction() -> Transaction {
    let now_ns = get_time().as_nanos() as u64;
    Transaction {
        session: 0,
        invoke_ns: now_ns,
        complete_ns: now_ns,
        outcome: Outcome::Aborted,
        operations: Vec::new(),
    }
}

fn list_reads(statements: &[Statement], rows: Vec<Row>) -> impl Iterator<Item = Operation> {
    (statements.iter().zip(rows)).filter_map(|(statement, row)| match *statement {
        Statement::Read(key, _) => Some(Operation::Read {
            key,
            length: row.length,
            suffix: row.values,
        }),
        _ => None,
    })
}

/// Keeps a transaction's entry in the history true at every await, since its gateway may die there.
struct Recorder {
    database: DatabaseId,
    index: usize,
    writers: BTreeSet<WriterId>,
}

impl Recorder {
    fn start(database: DatabaseId) -> Self {
        let index = get_cluster().oracle.update_history(database, |history| {
            history.transactions.push(create_transaction());
            history.transactions.len() - 1
        });
        Self {
            database,
            index,
            writers: BTreeSet::new(),
        }
    }

    fn update<T>(&self, update: impl FnOnce(&mut Transaction) -> T) -> T {
        get_cluster()
            .oracle
            .update_history(self.database, |history| {
                let transaction = &mut history.transactions[self.index];
                transaction.complete_ns = get_time().as_nanos() as u64;
                update(transaction)
            })
    }

    /// Returns whether the request succeeded. `is_commit` says that it ends the transaction.
    async fn run_request(
        &mut self,
        session: &mut Session,
        first_step: Option<Step>,
        statements: &[Statement],
        is_commit: bool,
    ) -> bool {
        let (number, id) = (self.index + 1, session.handle.id);
        trace!("T{number} of session {id}: {first_step:?} {statements:?}");
        let may_commit = self.update(|transaction| {
            for statement in statements {
                if let Statement::Append(key, value) = *statement {
                    let position = None;
                    (transaction.operations).push(Operation::Append {
                        key,
                        value,
                        position,
                    });
                }
            }
            let is_append = |operation: &Operation| matches!(operation, Operation::Append { .. });
            let may_commit = is_commit && transaction.operations.iter().any(is_append);
            if may_commit {
                transaction.outcome = Outcome::Unknown;
            }
            may_commit
        });
        let steps = (first_step.into_iter()).chain(statements.iter().copied().map(Step::from));
        let result = session.run_request(steps.collect(), may_commit).await;
        let is_successful = result.is_ok();
        (self.writers).extend(result.iter().flatten().map(|row| row.writer));
        self.update(|transaction| match result {
            Ok(rows) => {
                transaction.operations.extend(list_reads(statements, rows));
                if is_commit {
                    transaction.outcome = Outcome::Committed;
                    record_event(Event::TransactionCommitted);
                }
            }
            Err(error) if is_commit_confirmed(&error) => transaction.outcome = Outcome::Committed,
            Err(error) if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN => {}
            Err(_) => transaction.outcome = Outcome::Aborted,
        });
        is_successful
    }
}

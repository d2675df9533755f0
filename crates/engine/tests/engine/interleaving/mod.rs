//! Seeded interleavings of interactive transactions, checked for three things. The outcome equals a
//! serial execution on plain SQLite. Only a conflict on a row or a deadlock aborts a transaction that
//! starts with a write. Each deadlock, skipped row and refused lock has a cause in a model of the locks.
//! The database moves to another writer, and loses its connections, at random
//! points. Set `TENURE_FIRST_SEED` and `TENURE_SEED_COUNT` for other runs.

mod lock_model;
mod workload;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_engine::DatabaseConfig;
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::statement::{CursorId, Execution, RowLimit, Step};
use tenure_protocol::{ConcurrencyControl, Lsn, SessionId, SqlState};

use self::lock_model::{Footprint, LockModel};
use self::workload::{Action, Generator, ORDER_TABLES, SCHEMA, SESSION_COUNT, Transaction};
use crate::differential::oracle::{
    Outcome, RecordedTransaction, dump_database, replay_history, run_query,
};
use crate::differential::{list_seeds, watch_commit};
use crate::support::*;

const TRANSACTIONS_PER_SESSION: usize = 40;

#[derive(Debug)]
struct Attempt {
    transaction: Transaction,
    /// Those that plain SQLite must repeat.
    outcomes: Vec<(Action, Outcome)>,
    /// Its statements are filled in after the run.
    record: RecordedTransaction,
    is_aborted: bool,
    /// The error says so.
    is_deadlocked: bool,
    /// The error says that `SKIP LOCKED` has missed a row.
    has_missed_row: bool,
    /// Its queries with `SKIP LOCKED` that have returned no row.
    empty_skipping_queries: Vec<String>,
    /// The model says so.
    was_in_cycle: bool,
    footprint: Footprint,
}

type CreateTransaction = fn(&mut Generator<'_>) -> Transaction;

struct Run {
    mode: ConcurrencyControl,
    create_transaction: CreateTransaction,
    fixture: Fixture,
    router: Rc<Router>,
    restart_count: Cell<u64>,
    handoff_mutex: tokio::sync::Mutex<()>,
    random: RefCell<SmallRng>,
    attempts: RefCell<Vec<Attempt>>,
    absent_row_reads: RefCell<Vec<RecordedTransaction>>,
    lock_model: RefCell<LockModel>,
    /// Each statement that got `40P01` or `55P03`, or may have skipped a row, with whether the model
    /// has a cause for that.
    lock_failures: RefCell<Vec<(String, bool)>>,
}

impl Run {
    async fn run_workload(
        seed: u64,
        concurrency_control: ConcurrencyControl,
        create_transaction: CreateTransaction,
    ) -> Self {
        let config = DatabaseConfig {
            concurrency_control,
            // A small cache makes sessions interleave inside statements too.
            cache_size_bytes: [8, 1000][seed as usize % 2] * PAGE_SIZE,
            time_slice: Duration::MAX,
            ..DatabaseConfig::default()
        };
        let fixture = Fixture::open(Default::default(), config);
        let run = Self {
            mode: concurrency_control,
            create_transaction,
            router: Rc::new(Router::new(fixture.database.clone())),
            fixture,
            restart_count: Cell::new(0),
            handoff_mutex: Default::default(),
            random: RefCell::new(SmallRng::seed_from_u64(seed)),
            attempts: RefCell::default(),
            absent_row_reads: RefCell::default(),
            lock_model: RefCell::default(),
            lock_failures: RefCell::default(),
        };
        for sql in SCHEMA {
            let mut transaction = Transaction::default();
            transaction.actions.push(Action::Execute(sql.into()));
            run.run_transaction(&mut Client::new(&run.fixture.database, 0), transaction)
                .await;
        }
        let sessions =
            join_all((0..SESSION_COUNT).map(|index| run.run_session(index, seed, config)));
        // Time is paused, and advances only if every session waits.
        let result = tokio::time::timeout(Duration::from_secs(60), sessions).await;
        result.unwrap_or_else(|_| panic!("seed {seed}: deadlock"));
        run
    }

    async fn hand_off(&self, config: DatabaseConfig) {
        let Ok(_only_handoff) = self.handoff_mutex.try_lock() else {
            return;
        };
        let (writer, storage) = (self.router.get_writer(), &self.fixture.storage);
        let candidate = Fixture::open(storage.clone(), config).database;
        let mut exporter = writer.create_exporter();
        (candidate.install_pages(writer.copy_cached_pages(&writer.list_hot_pages(20)))).unwrap();
        send_ahead(&mut exporter, &candidate, usize::MAX);
        self.yield_randomly().await;
        if self.router.try_freeze().await {
            storage.apply_new_records(&candidate);
            self.router.switch_to(candidate, &mut exporter);
            (self.restart_count).update(|count| count + writer.get_statistics().restart_count);
        }
    }

    async fn yield_randomly(&self) {
        let yield_count = self.random.borrow_mut().random_range(0..12);
        for _ in 0..yield_count {
            tokio::task::yield_now().await;
        }
    }

    async fn run_session(&self, session: u32, seed: u64, config: DatabaseConfig) {
        let mut client = Client::with_router(&self.router, session.into());
        if session == 0 && seed.is_multiple_of(3) {
            client.query("CREATE TEMP TABLE scratch(x)").await;
        }
        for index in 0..TRANSACTIONS_PER_SESSION {
            let transaction = (self.create_transaction)(&mut Generator {
                random: &mut self.random.borrow_mut(),
                session,
                name: format!("t{session}_{index}"),
            });
            self.run_transaction(&mut client, transaction).await;
            let event = self.random.borrow_mut().random_range(0..16);
            match event {
                0 | 1 => self.hand_off(config).await,
                2 => drop(self.router.get_writer().release_memory()),
                _ => {}
            }
        }
    }

    async fn run_transaction(&self, client: &mut Client, transaction: Transaction) {
        let storage = &self.fixture.storage;
        let (first_lsn, id) = (storage.get_serial_position(), client.id);
        let (mut outcomes, mut commit_lsn, mut is_aborted) = (Vec::new(), None, false);
        let (mut open_cursor, mut is_deadlocked, mut was_in_cycle) = (None, false, false);
        let (mut has_missed_row, mut empty_skipping_queries) = (false, Vec::new());
        let SessionId {
            gateway,
            sequence: session,
        } = client.id;
        let writes_exclusively =
            client.state.temp_objects.is_some() || self.mode == ConcurrencyControl::Lock;
        let model = &self.lock_model;
        if let Some(begin) = transaction.begin {
            model
                .borrow_mut()
                .start_statement(session, begin, writes_exclusively);
            client.query(begin).await;
            model.borrow_mut().finish_statement(session, true);
        }
        for action in &transaction.actions {
            if matches!(action, Action::FetchRemainingRows) && open_cursor.is_none() {
                continue;
            }
            self.yield_randomly().await;
            model
                .borrow_mut()
                .start_statement(session, action.get_sql(), writes_exclusively);
            let statement_lsn = storage.get_serial_position();
            let mut request = pin!(client.send_steps(create_steps(action)));
            let request = poll_fn(|context| {
                let writer = self.router.get_writer();
                let is_blocked =
                    |sequence| writer.is_waiting_for_lock(SessionId { gateway, sequence });
                if !is_blocked(session) {
                    model.borrow_mut().record_cycles(session, is_blocked);
                }
                request.as_mut().poll(context)
            });
            let mut record_lsn = None;
            let reply = watch_commit(storage, id, &mut record_lsn, request)
                .await
                .reply;
            if reply.error.is_none()
                && (transaction.begin.is_none() || action.get_sql() == "COMMIT")
            {
                commit_lsn = record_lsn;
            }
            let findings = model
                .borrow_mut()
                .finish_statement(session, reply.error.is_none());
            was_in_cycle |= findings.was_in_cycle;
            let record_lock_failure = |result: &str, has_cause| {
                (self.lock_failures.borrow_mut()).push((format!("{result}: {action:?}"), has_cause))
            };
            let rows = decode_rows(&reply.outputs);
            let has_failed = reply.error.is_some();
            match (action, reply.error) {
                (_, Some(error)) if error.state == SqlState::SERIALIZATION_FAILURE => {
                    is_aborted = true;
                    is_deadlocked = error.message.contains("deadlock");
                    has_missed_row = error.message.contains("SKIP LOCKED has missed");
                }
                // These depend on other sessions' locks, which plain SQLite does not have.
                (_, Some(error)) if error.state == SqlState::DEADLOCK_DETECTED => {
                    record_lock_failure("40P01", findings.was_in_required_cycle)
                }
                (_, Some(error)) if error.state == SqlState::LOCK_NOT_AVAILABLE => {
                    let is_nowait = action.get_sql().ends_with("NOWAIT");
                    record_lock_failure("55P03", is_nowait && findings.has_met_locked_row)
                }
                (Action::Execute(sql), error) if sql == "COMMIT" || sql == "ROLLBACK" => {
                    assert_eq!(error, None)
                }
                (Action::Execute(sql), None) if sql.ends_with("SKIP LOCKED") && rows.is_empty() => {
                    empty_skipping_queries.push(sql.clone());
                    match findings.has_met_locked_row {
                        true => record_lock_failure("skipped", true),
                        false => self.record_absent_row(sql, &outcomes, statement_lsn),
                    }
                }
                (Action::OpenCursor(_), None) => open_cursor = Some((outcomes.len(), action, rows)),
                (Action::FetchRemainingRows, None) => {
                    let (index, action, first_rows) = open_cursor.take().unwrap();
                    outcomes.insert(index, (action.clone(), Some([first_rows, rows].concat())));
                }
                (_, error) => outcomes.push((action.clone(), error.is_none().then_some(rows))),
            }
            if reply.state.transaction.is_none() {
                break;
            } else if has_failed {
                // An error rolls back to the savepoint at once.
                open_cursor = None;
                outcomes.push((Action::Execute("ROLLBACK TO a".into()), Some(Vec::new())));
            }
        }
        self.attempts.borrow_mut().push(Attempt {
            transaction,
            outcomes,
            record: RecordedTransaction {
                statements: Vec::new(),
                head_lsns: first_lsn..=storage.get_serial_position(),
                commit_lsn,
            },
            is_aborted,
            is_deadlocked,
            has_missed_row,
            empty_skipping_queries,
            was_in_cycle,
            footprint: model.borrow_mut().end_transaction(session),
        });
    }

    /// `SKIP LOCKED` returned nothing and met no lock. Unless its transaction has deleted the row, that
    /// must have been absent during the statement. It need not stay so until the commit.
    fn record_absent_row(&self, sql: &str, outcomes: &[(Action, Outcome)], first_lsn: Lsn) {
        let source = &sql[sql.find("FROM").unwrap()..sql.find(" ORDER").unwrap()];
        let deletion = format!("DELETE {source}");
        if !outcomes
            .iter()
            .any(|(action, _)| action.get_sql() == deletion)
        {
            self.absent_row_reads
                .borrow_mut()
                .push(RecordedTransaction {
                    statements: vec![(remove_locking_clause(sql), Some(Vec::new()))],
                    head_lsns: first_lsn..=self.fixture.storage.get_serial_position(),
                    commit_lsn: None,
                });
        }
    }

    /// Panics unless a serial order explains every result, the final contents and the order of ids.
    fn check_serializability(&self, seed: u64) {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, self.fixture.storage.build_file()).unwrap();
        let actual = rusqlite::Connection::open(&file).unwrap();
        tenure_engine::register_dialect_functions(&actual).unwrap();
        let attempts = self.attempts.borrow();
        let select_orders =
            |table| run_query(&actual, &format!("SELECT tag, id, token FROM {table}"));
        let stored_rows: Vec<_> = ORDER_TABLES
            .into_iter()
            .chain(["label"])
            .flat_map(select_orders)
            .flatten()
            .collect();
        let outcomes = attempts.iter().flat_map(|attempt| &attempt.outcomes);
        let shown_rows = outcomes.flat_map(|(_, outcome)| outcome.iter().flatten());
        // What a client saw takes precedence, so a stored row that differs from it is found.
        let orders: Orders<'_> = stored_rows
            .iter()
            .chain(shown_rows)
            .filter_map(parse_order)
            .collect();
        // Any other record only stores the counters of sequences, as the comparison of the contents shows.
        let counter_records = ((1..=self.fixture.storage.get_serial_position().0).map(Lsn))
            .filter(|lsn| attempts.iter().all(|it| it.record.commit_lsn != Some(*lsn)))
            .map(|lsn| RecordedTransaction {
                statements: Vec::new(),
                head_lsns: lsn..=lsn,
                commit_lsn: Some(lsn),
            });
        let history: Vec<_> = attempts
            .iter()
            .map(|attempt| attempt.create_record(&orders))
            .chain(self.absent_row_reads.take())
            .chain(counter_records)
            .collect();
        let expected = replay_history(&history)
            .unwrap_or_else(|record| panic!("seed {seed}: no serial order explains {record:#?}"));
        let dumps = [&actual, &expected].map(dump_database);
        let [actual_rows, expected_rows] =
            dumps.map(|dump| BTreeSet::from_iter(dump.into_iter().flatten().flatten()));
        let difference: Vec<_> = actual_rows.symmetric_difference(&expected_rows).collect();
        assert!(
            dump_database(&actual) == dump_database(&expected),
            "seed {seed}: the log differs in {difference:?}"
        );
        for table in ORDER_TABLES {
            let list_ids = |attempt: &Attempt| attempt.list_committed_ids(table, &orders);
            let mut commits: Vec<_> = attempts
                .iter()
                .map(|attempt| (&attempt.record, list_ids(attempt)))
                .collect();
            commits.retain(|(_, ids)| !ids.is_empty());
            for (record, ids) in &commits {
                let mut earlier = commits
                    .iter()
                    .filter(|(other, _)| other.commit_lsn <= Some(*record.head_lsns.start()));
                assert!(
                    ids.is_sorted() && earlier.all(|(_, other_ids)| other_ids.last() < ids.first()),
                    "seed {seed}: ids {ids:?} of {table} are out of order"
                );
            }
        }
    }

    fn check_lock_failures(&self, seed: u64) {
        for (failure, has_cause) in self.lock_failures.borrow().iter() {
            assert!(has_cause, "seed {seed}: no lock explains {failure}");
        }
    }

    /// Returns a description of each abort that neither a conflict on a row nor a deadlock explains.
    fn list_unjustified_aborts(&self) -> Vec<String> {
        let attempts = self.attempts.borrow();
        let is_justified = |aborted: &Attempt| {
            let (transaction, lsns) = (&aborted.transaction, &aborted.record.head_lsns);
            let is_concurrent = |other: &&Attempt| {
                (other.record.commit_lsn)
                    .is_some_and(|lsn| lsn > *lsns.start() && lsn <= *lsns.end())
            };
            (aborted.was_in_cycle || !aborted.is_deadlocked)
                && attempts.iter().filter(is_concurrent).any(|other| {
                    transaction.starts_with_read
                        || aborted.was_in_cycle && other.footprint.changes_schema()
                        || aborted.is_deadlocked
                            && aborted.footprint.is_changed_by(&other.footprint)
                        || transaction
                            .keys
                            .iter()
                            .any(|key| other.transaction.keys.contains(key))
                })
        };
        (attempts.iter())
            .filter(|attempt| attempt.is_aborted && !is_justified(attempt))
            .filter(|attempt| !attempt.has_conflict_after_missed_row(&attempts))
            .map(|attempt| format!("{attempt:#?}"))
            .collect()
    }
}

/// The id and the token of each order, by tag.
type Orders<'a> = BTreeMap<&'a str, (i64, &'a str)>;

#[expect(clippy::ptr_arg, reason = "it maps over strings")]
fn parse_order(row: &String) -> Option<(&str, (i64, &str))> {
    match *row.split('|').collect::<Vec<_>>() {
        [tag, id, token] if tag.starts_with('t') => Some((tag, (id.parse().unwrap(), token))),
        _ => None,
    }
}

impl Attempt {
    /// Returns whether one of its queries with `SKIP LOCKED` has missed a commit, which it then could not precede in
    /// the serial order. See "Job queues" in `docs/transactions.md`.
    fn has_conflict_after_missed_row(&self, attempts: &[Self]) -> bool {
        let (first_lsn, last_lsn) = self.record.head_lsns.clone().into_inner();
        let has_conflict = |footprint: &Footprint, missed_lsn: Lsn, other: &Self| {
            let is_later_commit =
                (other.record.commit_lsn).is_some_and(|it| (missed_lsn..=last_lsn).contains(&it));
            let lsns = &other.record.head_lsns;
            is_later_commit
                && (footprint.is_changed_by(&other.footprint) || other.footprint.is_exclusive())
                || *lsns.end() >= missed_lsn
                    && *lsns.start() <= last_lsn
                    && other.footprint.is_changed_by(footprint)
        };
        let others = attempts.iter().filter(|it| !std::ptr::eq(*it, self));
        self.has_missed_row
            && self.empty_skipping_queries.iter().any(|query| {
                let [query, remainder] = self.footprint.split_query(query);
                (others
                    .clone()
                    .filter(|it| query.is_changed_by(&it.footprint)))
                .filter_map(|it| it.record.commit_lsn)
                .filter(|lsn| *lsn > first_lsn && *lsn <= last_lsn)
                .any(|lsn| {
                    remainder.is_exclusive()
                        || others.clone().any(|it| has_conflict(&remainder, lsn, it))
                })
            })
    }

    fn create_record(&self, orders: &Orders<'_>) -> RecordedTransaction {
        let create_statement = |(index, (action, outcome)): (usize, &(Action, Outcome))| {
            let sql = match action {
                Action::Execute(sql) | Action::OpenCursor(sql) => remove_locking_clause(sql),
                Action::InsertOrder {
                    table, tag, suffix, ..
                } => {
                    // Nobody has seen the id of a row that was rolled back without being shown.
                    let (id, token) = orders
                        .get(&**tag)
                        .copied()
                        .unwrap_or((-1 - index as i64, ""));
                    // Another transaction can reuse the id of a plain order that was rolled back.
                    let command = if *table != "serial_order" && self.is_rolled_back(index) {
                        "REPLACE"
                    } else {
                        "INSERT"
                    };
                    format!("{command} INTO {table} VALUES ({id}, '{tag}', '{token}'){suffix}")
                }
                Action::FetchRemainingRows => panic!("a fetch failed in {self:#?}"),
            };
            (sql, outcome.clone())
        };
        RecordedTransaction {
            statements: self
                .outcomes
                .iter()
                .enumerate()
                .map(create_statement)
                .collect(),
            ..self.record.clone()
        }
    }

    /// Returns whether a rollback to the savepoint has undone the outcome at `index`.
    fn is_rolled_back(&self, index: usize) -> bool {
        let contains = |outcomes: &[(Action, Outcome)], sql| {
            outcomes.iter().any(|(it, _)| it.get_sql() == sql)
        };
        contains(&self.outcomes[..index], "SAVEPOINT a")
            && contains(&self.outcomes[index..], "ROLLBACK TO a")
    }

    /// Returns the ids of the orders that it inserted before any rollback to a savepoint.
    fn list_committed_ids(&self, order_table: &str, orders: &Orders<'_>) -> Vec<i64> {
        let mut ids = Vec::new();
        let mut savepoint_count = 0;
        for (action, _) in self
            .outcomes
            .iter()
            .filter(|_| self.record.commit_lsn.is_some())
        {
            match action {
                Action::InsertOrder { table, tag, .. } if *table == order_table => {
                    ids.push(orders.get(&**tag).map(|order| order.0))
                }
                Action::Execute(sql) if sql == "SAVEPOINT a" => savepoint_count = ids.len(),
                Action::Execute(sql) if sql == "ROLLBACK TO a" => ids.truncate(savepoint_count),
                _ => {}
            }
        }
        ids.into_iter().map(Option::unwrap).collect()
    }
}

fn remove_locking_clause(sql: &str) -> String {
    sql.split(" FOR ").next().unwrap().to_owned()
}

fn create_steps(action: &Action) -> Vec<Step> {
    let create_limit = |row_count| RowLimit {
        cursor: CursorId(1),
        row_count,
    };
    match action {
        Action::Execute(sql) | Action::InsertOrder { sql, .. } => parse_steps(sql),
        Action::OpenCursor(sql) => vec![Step::Execute(Execution {
            row_limit: Some(create_limit(1)),
            ..create_execution(sql)
        })],
        Action::FetchRemainingRows => vec![Step::Fetch(create_limit(RowLimit::UNLIMITED))],
    }
}

/// Checks serializability, and returns the unjustified aborts.
async fn run_seeds(mode: ConcurrencyControl) -> Vec<String> {
    let (mut commit_count, mut abort_count, mut restart_count) = (0, 0, 0);
    let (mut handoff_count, mut deadlock_count) = (0, 0);
    let mut unjustified_aborts = Vec::new();
    for seed in list_seeds(30) {
        let run = Run::run_workload(seed, mode, |it| it.create_transaction()).await;
        run.check_serializability(seed);
        run.check_lock_failures(seed);
        let aborts = run.list_unjustified_aborts().into_iter();
        unjustified_aborts.extend(aborts.map(|abort| format!("seed {seed}: {abort}")));
        commit_count += run.fixture.storage.records.borrow().len();
        abort_count += run
            .attempts
            .borrow()
            .iter()
            .filter(|attempt| attempt.is_aborted)
            .count();
        restart_count += run.restart_count.get();
        handoff_count += run.router.handoff_count.get();
        deadlock_count += (run.attempts.borrow().iter())
            .filter(|attempt| attempt.is_deadlocked)
            .count();
    }
    let unjustified_count = unjustified_aborts.len();
    println!(
        "{mode:?}: {commit_count} commits, {restart_count} restarts, {handoff_count} handoffs, {abort_count} aborts, {deadlock_count} after a deadlock, {unjustified_count} without a conflict"
    );
    assert!(commit_count > 3000 && abort_count > 20);
    assert!(handoff_count > 300);
    assert_eq!(deadlock_count > 0, mode != ConcurrencyControl::Lock);
    assert!(deadlock_count <= commit_count / 36);
    assert!(restart_count > 2000);
    unjustified_aborts
}

#[tokio::test(start_paused = true)]
async fn lock_is_serializable_and_follows_the_abort_rule() {
    if let Some(abort) = run_seeds(ConcurrencyControl::Lock).await.first() {
        panic!("{abort}");
    }
}

#[tokio::test(start_paused = true)]
async fn default_is_serializable_and_follows_the_abort_rule() {
    if let Some(abort) = run_seeds(ConcurrencyControl::default()).await.first() {
        panic!("{abort}");
    }
}

/// With these seeds, a transaction that has written rolls back to a savepoint before its schema change.
#[tokio::test(start_paused = true)]
async fn reads_stay_locked_after_a_rollback_ends_the_exclusive_lock() {
    for seed in [49, 99, 120] {
        let mode = ConcurrencyControl::Hybrid;
        let run = Run::run_workload(seed, mode, |it| it.create_transaction()).await;
        run.check_serializability(seed);
        let aborts = run.list_unjustified_aborts();
        assert!(aborts.is_empty(), "seed {seed}: {}", aborts[0]);
    }
}

/// With this seed, an earlier transaction of the counting session was in a deadlock with the insert's.
#[tokio::test(start_paused = true)]
async fn count_after_a_write_delays_a_concurrent_insert() {
    let run = Run::run_workload(68, ConcurrencyControl::Hybrid, |it| it.create_transaction()).await;
    run.check_serializability(68);
    let aborts = run.list_unjustified_aborts();
    assert!(aborts.is_empty(), "an abort is unjustified: {}", aborts[0]);
}

/// With these seeds, a schema change that needs a locked table or row first gets only a parent of that lock.
#[tokio::test(start_paused = true)]
async fn concurrent_schema_changes_do_not_restart_for_ever() {
    for seed in [95, 431, 507, 514, 580] {
        let mode = ConcurrencyControl::Hybrid;
        let run = Run::run_workload(seed, mode, |it| it.create_transaction()).await;
        run.check_serializability(seed);
    }
}

#[tokio::test(start_paused = true)]
async fn locking_clauses_fail_or_skip_only_for_a_lock() {
    let mut failures = Vec::new();
    for seed in list_seeds(8) {
        let mode = ConcurrencyControl::Hybrid;
        let run = Run::run_workload(seed, mode, |it| it.create_locking_transaction()).await;
        run.check_serializability(seed);
        run.check_lock_failures(seed);
        if let Some(abort) = run.list_unjustified_aborts().first() {
            panic!("seed {seed}: {abort}");
        }
        failures.extend(run.lock_failures.take());
    }
    for result in ["40P01", "55P03", "skipped"] {
        let count = failures
            .iter()
            .filter(|it| it.0.starts_with(result))
            .count();
        assert!(count > 50, "only {count} times {result}");
    }
}

/// This also shows that the check of the rule can fail.
#[tokio::test(start_paused = true)]
async fn optimistic_is_serializable_but_breaks_the_abort_rule() {
    assert!(run_seeds(ConcurrencyControl::Optimistic).await.len() > 20);
}

#[tokio::test(start_paused = true)]
async fn default_with_executors_is_serializable_and_follows_the_abort_rule() {
    enable_executors();
    if let Some(abort) = run_seeds(ConcurrencyControl::default()).await.first() {
        panic!("{abort}");
    }
}

#[tokio::test(start_paused = true)]
async fn optimistic_with_executors_is_serializable() {
    enable_executors();
    assert!(run_seeds(ConcurrencyControl::Optimistic).await.len() > 20);
}

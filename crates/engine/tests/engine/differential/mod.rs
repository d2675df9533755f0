//! Seeded concurrent workloads, compared with plain SQLite.
//!
//! Sessions interleave at every miss and between statements, on caches small enough to evict
//! constantly. Requests are canceled and aborted, and fetches fail, at random. The database
//! moves to a candidate at random points, with its open transactions, and between rounds to a writer that
//! starts from the log alone. Set `TENURE_FIRST_SEED` and `TENURE_SEED_COUNT` for other runs.

pub mod oracle;
mod workload;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_engine::{Database, DatabaseConfig};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::record::Record;
use tenure_protocol::{ConcurrencyControl, Lsn, SessionId, SqlState};

use self::oracle::{RecordedTransaction, dump_database, replay_history};
use crate::support::*;

const SESSION_COUNT: usize = 6;
const INTERRUPT_STATES: [SqlState; 3] = [
    SqlState::SERIALIZATION_FAILURE,
    SqlState::QUERY_CANCELED,
    SqlState::IO_ERROR,
];
const ROUND_COUNT: usize = 4;
const TRANSACTIONS_PER_SESSION: usize = 25;

struct Run {
    mode: ConcurrencyControl,
    restart_count: Cell<u64>,
    random: RefCell<SmallRng>,
    storage: Rc<MemoryStorage>,
    history: RefCell<Vec<RecordedTransaction>>,
    conflict_count: Cell<u32>,
    interrupt_count: Cell<u32>,
    suspension_count: Cell<u32>,
}

impl Run {
    fn draw_number(&self, limit: usize) -> usize {
        self.random.borrow_mut().random_range(0..limit)
    }

    async fn yield_randomly(&self, limit: usize) {
        for _ in 0..self.draw_number(limit) {
            tokio::task::yield_now().await;
        }
    }

    fn open_database(&self) -> Database {
        let cache_size_bytes = [8, 40, 200, 5000][self.draw_number(4)] * PAGE_SIZE;
        // Either slice keeps the schedule independent of the clock.
        let time_slice = [Duration::from_nanos(1), Duration::MAX][self.draw_number(2)];
        // On every fourth writer, a freeze treats each running step as long.
        let max_repeated_cpu_time = match self.storage.writer_count.get() % 4 {
            0 => Duration::ZERO,
            _ => Duration::MAX,
        };
        Fixture::open(
            self.storage.clone(),
            DatabaseConfig {
                cache_size_bytes,
                time_slice,
                max_repeated_cpu_time,
                concurrency_control: self.mode,
                ..Default::default()
            },
        )
        .database
    }

    async fn run_transaction(&self, client: &mut Client, statements: Vec<String>) {
        let (first_lsn, session) = (self.storage.get_serial_position(), client.id);
        let (mut outcomes, mut commit_lsn) = (Vec::new(), None);
        let mut is_failed = false;
        for mut sql in statements {
            // Like a gateway, accept only a rollback after a failure.
            match is_failed {
                true if sql == "COMMIT" => sql = "ROLLBACK".into(),
                true if !sql.starts_with("ROLLBACK") => continue,
                _ => {}
            }
            self.yield_randomly(4).await;
            let request = client.send_sql(&sql);
            let reply = watch_commit(&self.storage, session, &mut commit_lsn, request)
                .await
                .reply;
            assert!(
                reply.error.is_none() || commit_lsn.is_none(),
                "{sql} committed and failed: {:?}",
                reply.error
            );
            is_failed = reply.error.is_some();
            match &reply.error {
                Some(error)
                    if error.message.starts_with("could not serialize")
                        || error.state == SqlState::DEADLOCK_DETECTED =>
                {
                    self.conflict_count.update(|count| count + 1)
                }
                Some(error) if INTERRUPT_STATES.contains(&error.state) => {
                    self.interrupt_count.update(|count| count + 1);
                }
                Some(error) if error.state.as_str().starts_with("XX") => panic!("{sql}: {error}"),
                Some(error) if sql.starts_with("SELECT") => panic!("{sql}: {error}"),
                _ if sql.starts_with("BEGIN") || sql == "COMMIT" || sql == "ROLLBACK" => {
                    assert_eq!(reply.error, None)
                }
                error => outcomes.push((
                    sql.clone(),
                    error.is_none().then(|| decode_rows(&reply.outputs)),
                )),
            }
            if reply.state.transaction.is_none() {
                break;
            }
        }
        let head_lsns = first_lsn..=self.storage.get_serial_position();
        self.history.borrow_mut().push(RecordedTransaction {
            statements: outcomes,
            head_lsns,
            commit_lsn,
        });
    }

    async fn run_session(&self, router: &Rc<Router>, index: usize) {
        let mut client = Client::with_router(router, index as u64);
        for _ in 0..TRANSACTIONS_PER_SESSION {
            let statements = workload::create_transaction(&mut self.random.borrow_mut());
            self.run_transaction(&mut client, statements).await;
            self.storage.do_fetches_fail.set(self.draw_number(30) == 0);
            let database = router.get_writer();
            let other_id = Client::new(&database, self.draw_number(SESSION_COUNT) as u64).id;
            match self.draw_number(30) {
                0 | 1 => database.cancel(other_id),
                2 => database.abort_transaction(other_id),
                3 => drop(database.release_memory()),
                _ => {}
            }
        }
    }

    /// Brings `candidate` to the head, by a random mix of the ways that a candidate has.
    async fn follow_log(&self, candidate: &Database, writer: &Database) {
        while candidate.get_head_lsn() < self.storage.get_head_lsn() {
            let records = self.storage.records.borrow();
            let records = &records[candidate.get_head_lsn().0 as usize..];
            if self.draw_number(5) > 0 {
                candidate.apply_record(&records[0]).unwrap();
                continue;
            }
            let skipped: Vec<_> = records
                .iter()
                .take(3)
                .map(|record| Record::decode(record).unwrap())
                .collect();
            let changed_pages: Vec<_> = skipped
                .iter()
                .flat_map(Record::iter_deltas)
                .map(|delta| delta.unwrap().page_number)
                .collect();
            let lsn = Lsn(candidate.get_head_lsn().0 + skipped.len() as u64);
            candidate
                .skip_to(lsn, skipped.last().unwrap().page_count, &changed_pages)
                .unwrap();
        }
        candidate
            .install_pages(writer.copy_cached_pages(&writer.list_hot_pages(self.draw_number(100))))
            .unwrap();
        candidate
            .prepare_statements(writer.list_hot_statements(5), 2)
            .await;
    }

    async fn hand_off_repeatedly(&self, router: &Router) {
        loop {
            let (writer, candidate) = (router.get_writer(), self.open_database());
            let mut exporter = writer.create_exporter();
            loop {
                self.yield_randomly(100).await;
                self.follow_log(&candidate, &writer).await;
                send_ahead(&mut exporter, &candidate, self.draw_number(4));
                match self.draw_number(8) {
                    0 if router.try_freeze().await => router.thaw(),
                    1 | 2 if router.try_freeze().await => break,
                    _ => {}
                }
            }
            self.follow_log(&candidate, &writer).await;
            router.switch_to(candidate, &mut exporter);
            (self.restart_count).update(|count| count + writer.get_statistics().restart_count);
        }
    }

    async fn run_workload(seed: u64, mode: ConcurrencyControl) -> Self {
        let run = Self {
            mode,
            restart_count: Cell::new(0),
            random: RefCell::new(SmallRng::seed_from_u64(seed)),
            storage: Rc::default(),
            history: RefCell::default(),
            conflict_count: Cell::new(0),
            interrupt_count: Cell::new(0),
            suspension_count: Cell::new(0),
        };
        let writer = run.open_database();
        for statement in workload::create_schema() {
            run.run_transaction(&mut Client::new(&writer, 0), vec![statement])
                .await;
        }
        for _ in 0..ROUND_COUNT {
            let router = Rc::new(Router::new(run.open_database()));
            tokio::select! {
                biased;
                _ = join_all((0..SESSION_COUNT).map(|index| run.run_session(&router, index))) => {}
                () = run.hand_off_repeatedly(&router) => {}
            }
            let writer = router.get_writer();
            (run.restart_count).update(|count| count + writer.get_statistics().restart_count);
            (run.suspension_count).update(|count| count + router.suspension_count.get());
            writer.close();
        }
        run
    }
}

/// Awaits `request` of `session`, and sets `commit_lsn` to its serial position if it appends a record or commits
/// in the queue.
pub async fn watch_commit<T>(
    storage: &MemoryStorage,
    session: SessionId,
    commit_lsn: &mut Option<Lsn>,
    request: impl Future<Output = T>,
) -> T {
    let (mut request, start) = (std::pin::pin!(request), storage.get_serial_position());
    let find_entry = |after: Lsn, entry| {
        let order = storage.serial_order.borrow();
        let index = order[after.0 as usize..]
            .iter()
            .rposition(|it| *it == entry)?;
        Some(Lsn(after.0 + 1 + index as u64))
    };
    // Only this request and the queue run during its poll, so any other record appended then is its own.
    std::future::poll_fn(|context| {
        let previous = storage.get_serial_position();
        let poll = request.as_mut().poll(context);
        *commit_lsn =
            (find_entry(start, Some(session)).or(*commit_lsn)).or(find_entry(previous, None));
        poll
    })
    .await
}

pub fn list_seeds(default_count: u64) -> std::ops::Range<u64> {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let first_seed = read_variable("TENURE_FIRST_SEED", 0);
    first_seed..first_seed + read_variable("TENURE_SEED_COUNT", default_count)
}

#[tokio::test]
async fn lock_histories_match_plain_sqlite() {
    check_histories(ConcurrencyControl::Lock).await;
}

#[tokio::test]
async fn hybrid_histories_match_plain_sqlite() {
    check_histories(ConcurrencyControl::Hybrid).await;
}

#[tokio::test]
async fn optimistic_histories_match_plain_sqlite() {
    check_histories(ConcurrencyControl::Optimistic).await;
}

async fn check_histories(mode: ConcurrencyControl) {
    let (mut restart_count, mut suspension_count) = (0, 0);
    let (mut commit_count, mut conflict_count, mut interrupt_count, mut fetch_count) = (0, 0, 0, 0);
    // A seed gives only about 6 conflicts under `Lock`, and that count varies between runs.
    let seed_count = if mode == ConcurrencyControl::Lock {
        16
    } else {
        12
    };
    for seed in list_seeds(seed_count) {
        let run = Run::run_workload(seed, mode).await;
        let history = run.history.borrow();
        let expected = replay_history(&history).unwrap_or_else(|transaction| {
            panic!("seed {seed}: {:.3000}", format!("{transaction:?}"))
        });
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, run.storage.build_file()).unwrap();
        let actual = rusqlite::Connection::open(&file).unwrap();
        tenure_engine::register_dialect_functions(&actual).unwrap();
        assert!(
            dump_database(&actual) == dump_database(&expected),
            "seed {seed}: the log has other contents"
        );
        commit_count += run.storage.records.borrow().len();
        restart_count += run.restart_count.get();
        suspension_count += run.suspension_count.get();
        conflict_count += run.conflict_count.get();
        interrupt_count += run.interrupt_count.get();
        fetch_count += run.storage.fetches.borrow().len();
    }
    println!(
        "{mode:?}: {commit_count} commits, {restart_count} restarts, {conflict_count} conflicts, {interrupt_count} interrupts, {fetch_count} fetches, {suspension_count} suspensions"
    );
    assert!(
        commit_count > 1000 && conflict_count > 50 && interrupt_count > 50 && fetch_count > 1000
    );
    assert!(restart_count > 500 && suspension_count > 100);
}

#[test]
fn oracle_rejects_a_stale_read_and_a_lost_update() {
    let record =
        |sql: &str, rows: &[&str], first_lsn, commit_lsn: Option<u64>| RecordedTransaction {
            statements: vec![(
                sql.into(),
                Some(rows.iter().map(|row| row.to_string()).collect()),
            )],
            head_lsns: Lsn(first_lsn)..=Lsn(3),
            commit_lsn: commit_lsn.map(Lsn),
        };
    let increment = "UPDATE t SET x = x + 1 RETURNING x";
    let check_history = |last_transaction| {
        let create = record("CREATE TABLE t AS SELECT 0 AS x", &[], 0, Some(1));
        replay_history(&[
            create,
            record(increment, &["1"], 1, Some(2)),
            last_transaction,
        ])
        .is_ok()
    };
    assert!(check_history(record("SELECT x FROM t", &["0"], 1, None)));
    assert!(!check_history(record("SELECT x FROM t", &["0"], 2, None)));
    assert!(check_history(record(increment, &["2"], 1, Some(3))));
    assert!(!check_history(record(increment, &["1"], 1, Some(3))));
}

#[tokio::test]
async fn histories_with_executors_match_plain_sqlite() {
    enable_executors();
    check_histories(ConcurrencyControl::Hybrid).await;
}

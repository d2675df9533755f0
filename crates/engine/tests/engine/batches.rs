//! Statements that share a SQLite transaction end as they would by themselves.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tenure_engine::{Completion, DatabaseConfig};
use tenure_protocol::SessionId;
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::statement::{CursorId, Execution, Request, RowLimit, Step, TimeZoneId};
use tenure_sql::oid;

use crate::differential::list_seeds;
use crate::differential::oracle::dump_database;
use crate::support::*;

const SESSION_COUNT: usize = 7;
const ROUND_COUNT: usize = 500;
const SCHEMA: &str = "\
    CREATE TABLE item(id INTEGER PRIMARY KEY, value INTEGER CHECK (value < 1000), padding TEXT);;\
    CREATE TABLE event(id INTEGER PRIMARY KEY, value INTEGER);;\
    CREATE TABLE deletion(item INTEGER);;\
    CREATE TABLE parent(id INTEGER PRIMARY KEY);;\
    CREATE TABLE child(parent INTEGER REFERENCES parent DEFERRABLE INITIALLY DEFERRED);;\
    CREATE VIRTUAL TABLE document USING fts5(body);;\
    CREATE VIEW item_view AS SELECT id, value FROM item;;\
    CREATE TRIGGER edit_item INSTEAD OF UPDATE ON item_view BEGIN UPDATE item SET value = new.value WHERE id = old.id; END;;\
    CREATE TRIGGER log_delete AFTER DELETE ON item BEGIN INSERT INTO deletion VALUES (old.id); END;;\
    INSERT INTO item SELECT i, 0, hex(zeroblob(450)) FROM generate_series(0, 60) AS s(i)";
const READ: &str = "SELECT value FROM item WHERE id = $1";
const WRITE: &str = "UPDATE item SET value = (value * 3 + 1) % 1000 WHERE id = $1 RETURNING value";
const INSERT: &str = "INSERT INTO event(value) VALUES ($1)";
/// The statements of a group affect each other, and run in the same rounds.
const STATEMENT_GROUPS: [&[&str]; 16] = [
    &[
        "INSERT INTO item(id, value) VALUES ($1, 0) ON CONFLICT (id) DO UPDATE SET value = 6",
        "REPLACE INTO item(id, value) VALUES ($1, 7)",
        "UPDATE item_view SET value = 5 WHERE id = $1",
    ],
    &[
        "DELETE FROM document WHERE rowid = $1",
        "INSERT INTO document(document) VALUES ('optimize')",
    ],
    &[
        "TRUNCATE deletion",
        "ANALYZE",
        "REINDEX",
        "PRAGMA user_version = 1",
        "SET CONSTRAINTS ALL DEFERRED",
        "SELECT pg_try_advisory_xact_lock($1)",
    ],
    &["UPDATE child SET parent = nullif(parent, -2) - 2 WHERE parent < 0"],
    &[
        "INSERT INTO event(value) VALUES (last_insert_rowid() + changes() + $1) RETURNING id, value",
        "SELECT last_insert_rowid(), changes(), total_changes(), $1",
    ],
    &[
        "INSERT INTO child SELECT count(*) + 0 * $1 FROM parent",
        "INSERT INTO parent SELECT count(*) + 0 * $1 FROM parent",
    ],
    &[
        "INSERT INTO document VALUES ('word' || $1)",
        "SELECT count(*) FROM document WHERE body MATCH 'word' || $1",
    ],
    &[
        "DELETE FROM item WHERE id = $1",
        "INSERT INTO item(id, value) VALUES ($1, 1)",
        "INSERT OR ROLLBACK INTO item(id, value) VALUES ($1, 2)",
    ],
    &["INSERT OR FAIL INTO item(id, value) VALUES (NULL, 3), ($1, 4)"],
    &["UPDATE item SET value = value + 600 WHERE id = $1"],
    &["SELECT 6 / (value % 2) FROM item WHERE id = $1"],
    &["SELECT value FROM item WHERE id = $1 FOR UPDATE"],
    &["SELECT padding FROM item WHERE id < 8 * $1"],
    &["SELECT CAST(to_timestamp($1) AS text)"],
    &["DELETE FROM event", "SELECT count(*) FROM event"],
    &[
        "CREATE INDEX item_value ON item(value)",
        "DROP INDEX item_value",
        "PRAGMA recursive_triggers = ON",
        "PRAGMA recursive_triggers = OFF",
    ],
];
/// Another session keeps one of these open during some rounds.
const OPEN_TRANSACTIONS: [&str; 7] = [
    "BEGIN IMMEDIATE;;UPDATE item SET value = 7 WHERE id = 1",
    "BEGIN;;CREATE TABLE IF NOT EXISTS other(x);;UPDATE item SET value = 9 WHERE id = 1",
    "BEGIN;;UPDATE item SET value = 8 WHERE id = 2",
    "BEGIN;;SELECT id FROM item WHERE value >= 0 FOR UPDATE",
    "BEGIN;;SELECT id FROM event FOR UPDATE",
    "BEGIN;;INSERT INTO event(value) VALUES (0) RETURNING id",
    "BEGIN;;INSERT INTO event SELECT max(id) + 100, 0 FROM event;;INSERT INTO event(value) VALUES (0) RETURNING id",
];

fn bind_key(sql: &str, key: u32) -> Execution {
    let count = usize::from(sql.contains("$1"));
    Execution {
        parameter_types: vec![oid::INT8; count],
        parameters: vec![Some(key.to_string().into()); count],
        ..create_execution(sql)
    }
}

fn create_requests(clients: &[Client], executions: &[Execution]) -> Vec<(SessionId, Request)> {
    let create_request = |(client, execution): (&Client, &Execution)| {
        let request = Request {
            state: client.state,
            timeouts: client.timeouts,
            steps: vec![Step::Execute(execution.clone())],
        };
        (client.id, request)
    };
    clients.iter().zip(executions).map(create_request).collect()
}

struct Replica {
    fixture: Fixture,
    clients: Vec<Client>,
    lock_holder: Client,
}

impl Replica {
    async fn create(seed: u64) -> Self {
        let config = DatabaseConfig {
            cache_size_bytes: [12, 1000, 1000][seed as usize % 3] * PAGE_SIZE,
            time_slice: Duration::MAX,
            ..DatabaseConfig::default()
        };
        let fixture = Fixture::create_with_config(config, SCHEMA).await;
        let [mut lock_holder, mut clients @ ..] = fixture.connect::<{ SESSION_COUNT + 1 }>();
        (clients.iter_mut()).for_each(|client| client.timeouts.lock_ms = 1);
        let temp_table = "CREATE TEMP TABLE event(id INTEGER PRIMARY KEY, value INTEGER)";
        clients[0].query(temp_table).await;
        if seed % 4 == 1 {
            let orphan = "PRAGMA foreign_keys = OFF;;INSERT INTO child VALUES (-1), (-2);;PRAGMA foreign_keys = ON";
            lock_holder.query(orphan).await;
        }
        Self {
            fixture,
            clients: clients.into(),
            lock_holder,
        }
    }

    async fn execute_alone(&mut self, index: usize, execution: &Execution) -> Completion {
        let steps = vec![Step::Execute(execution.clone())];
        self.clients[index].send_steps(steps).await
    }

    fn dump_log(&self) -> impl PartialEq + use<> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, self.fixture.storage.build_file()).unwrap();
        let connection = rusqlite::Connection::open(&file).unwrap();
        tenure_engine::register_dialect_functions(&connection).unwrap();
        dump_database(&connection)
    }
}

/// `comment` gives the statement a new plan, which no earlier failure keeps out of batches.
fn generate_execution(random: &mut SmallRng, group: &[&str], comment: usize) -> Execution {
    let sql = *[group, &[READ, WRITE, INSERT]]
        .concat()
        .choose(random)
        .unwrap();
    let mut execution = bind_key(&format!("{sql} /* {comment} */"), random.random_range(0..8));
    match random.random_range(0..40) {
        0 => execution.result_types = Some(vec![oid::BOOL]),
        1 => execution.parameters.push(None),
        2 => execution.parameters.fill(Some("text".into())),
        3 => {
            let (cursor, row_count) = (CursorId(1), 0);
            execution.row_limit = Some(RowLimit { cursor, row_count });
        }
        _ => {}
    }
    execution
}

/// Returns the numbers of reads and of writes that ran in batches.
async fn compare_with_single_statements(seed: u64) -> [usize; 2] {
    let (mut actual, mut expected) = (Replica::create(seed).await, Replica::create(seed).await);
    let (mut random, mut batched_counts) = (SmallRng::seed_from_u64(seed), [0; 2]);
    let (mut group, mut comment) = (STATEMENT_GROUPS[0], 0);
    for round in 0..ROUND_COUNT {
        if random.random_bool(0.25) {
            (group, comment) = (STATEMENT_GROUPS.choose(&mut random).unwrap(), round);
        }
        if random.random_bool(0.4) {
            let sql = match actual.lock_holder.state.transaction {
                Some(_) => "COMMIT",
                None => OPEN_TRANSACTIONS.choose(&mut random).unwrap(),
            };
            assert_eq!(
                actual.lock_holder.try_query(sql).await,
                expected.lock_holder.try_query(sql).await,
                "seed {seed}, round {round}: {sql}"
            );
        }
        let time_zone = TimeZoneId::OffsetSeconds(3600 * random.random_range(0..3));
        for replica in [&mut actual, &mut expected] {
            replica.clients[round % SESSION_COUNT].state.time_zone = time_zone;
        }
        let executions =
            [(); SESSION_COUNT].map(|()| generate_execution(&mut random, group, comment));
        let database = actual.fixture.database.clone();
        let previous_lsn = database.get_head_lsn();
        let completions = database.execute_batch(&create_requests(&actual.clients, &executions));
        let gate_lsns = [previous_lsn, database.get_head_lsn()];
        let is_write = |index: usize| !executions[index].sql.starts_with(b"SELECT");
        let mut serial_order = Vec::from_iter(completions.into_iter().enumerate());
        serial_order.sort_by_key(|(index, completion)| (completion.is_none(), is_write(*index)));
        for (index, completion) in serial_order {
            let execution = &executions[index];
            let reply = match completion {
                Some(completion) => {
                    let kind = usize::from(is_write(index));
                    assert_eq!(completion.gate_lsn, Some(gate_lsns[kind]));
                    batched_counts[kind] += 1;
                    actual.clients[index].state = completion.reply.state;
                    completion.reply
                }
                None => actual.execute_alone(index, execution).await.reply,
            };
            let expected_reply = expected.execute_alone(index, execution).await.reply;
            // Each statement outside a batch takes a state id for its transaction.
            let [reply, expected_reply] = [reply, expected_reply]
                .map(|mut reply| (reply.state.temp_objects.take().is_some(), reply));
            assert_eq!(reply, expected_reply, "seed {seed}: {execution:?}");
        }
    }
    assert!(actual.dump_log() == expected.dump_log(), "seed {seed}");
    batched_counts
}

#[tokio::test(start_paused = true)]
async fn random_batches_equal_single_statements() {
    let mut batched_counts = Vec::new();
    for seed in list_seeds(8) {
        batched_counts.push(compare_with_single_statements(seed).await);
    }
    let has_batches = |counts: &[usize; 2]| counts.iter().all(|count| *count > 0);
    assert!(batched_counts.iter().any(has_batches), "{batched_counts:?}");
}

/// Compiles `statements`. Returns which of them then ran in one batch, and the number of its records.
async fn list_batched<const COUNT: usize>(
    statements: [&str; COUNT],
    prepare: impl FnOnce(&Fixture),
) -> (Vec<bool>, u64) {
    let fixture = Fixture::create(SCHEMA).await;
    let mut clients = fixture.connect::<COUNT>();
    for sql in statements {
        let steps = vec![Step::Execute(bind_key(sql, 0))];
        assert_eq!(clients[0].send_steps(steps).await.reply.error, None);
    }
    prepare(&fixture);
    let previous_lsn = fixture.storage.get_head_lsn();
    let requests = create_requests(&clients, &statements.map(|sql| bind_key(sql, 1)));
    let completions = fixture.database.execute_batch(&requests);
    (
        completions.iter().map(Option::is_some).collect(),
        fixture.storage.get_head_lsn().0 - previous_lsn.0,
    )
}

/// A statement also leaves its batch if the kernel preempts it, so this makes several attempts.
async fn assert_batched<const COUNT: usize>(
    statements: [&str; COUNT],
    prepare: impl Fn(&Fixture),
    expected: ([bool; COUNT], u64),
) {
    for _ in 0..100 {
        let (are_batched, record_count) = list_batched(statements, &prepare).await;
        let mut pairs = are_batched.iter().zip(expected.0);
        assert!(pairs.all(|(actual, expected)| expected || !actual));
        if are_batched == expected.0 {
            return assert_eq!(record_count, expected.1);
        }
    }
    panic!("{statements:?} never ran as {expected:?}");
}

#[tokio::test]
async fn writes_of_a_batch_share_one_record() {
    assert_batched([WRITE, READ, WRITE, WRITE], |_| (), ([true; 4], 1)).await;
}

#[tokio::test]
async fn full_log_admits_only_reads() {
    let fill_log = |fixture: &Fixture| fixture.storage.is_log_full.set(true);
    assert_batched([WRITE, READ], fill_log, ([false, true], 0)).await;
}

#[tokio::test]
async fn frozen_or_closed_database_runs_no_batch() {
    let freeze = |fixture: &Fixture| drop(fixture.database.try_freeze().unwrap());
    assert_batched([WRITE, READ], freeze, ([false; 2], 0)).await;
    let close = |fixture: &Fixture| drop(fixture.database.close());
    assert_batched([WRITE, READ], close, ([false; 2], 0)).await;
}

#[tokio::test]
async fn long_statement_leaves_its_batch() {
    let endless_query = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i FROM s WHERE $1 > 0) SELECT count(*) FROM s";
    // It has no jump, at which SQLite would check for an interrupt.
    let large_value_query = "SELECT length(hex(hex(zeroblob($1 * 1000000))))";
    for query in [endless_query, large_value_query] {
        assert_batched([query, READ, WRITE], |_| (), ([false, true, true], 1)).await;
    }
}

#[tokio::test]
async fn page_miss_of_a_read_leaves_its_plan_in_the_batch() {
    let original = Fixture::create(SCHEMA).await;
    // As in `assert_batched`, a preempted statement needs another attempt.
    for _ in 0..100 {
        let fixture = original.reopen(100);
        let mut clients = fixture.connect::<2>();
        let steps = vec![Step::Execute(bind_key(READ, 60))];
        assert_eq!(clients[0].send_steps(steps).await.reply.error, None);
        let requests = create_requests(&clients, &[30, 60].map(|key| bind_key(READ, key)));
        let completions = fixture.database.execute_batch(&requests);
        assert!(completions[0].is_none());
        if let Some(completion) = &completions[1] {
            return assert_eq!(decode_rows(&completion.reply.outputs), ["0"]);
        }
    }
    panic!("the read of a cached page never ran in the batch");
}

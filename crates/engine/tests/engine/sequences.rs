//! A sequence gives no value twice, whatever is rolled back, moved or lost.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet};
use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_engine::DatabaseConfig;
use tenure_protocol::{ConcurrencyControl, IsolationLevel, SqlState};

use crate::moves::hand_off;
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE t(id serial PRIMARY KEY, tag text)";
const INSERT: &str = "INSERT INTO t DEFAULT VALUES RETURNING id";
const NEXT_VALUE: &str = "SELECT nextval('t_id_seq')";
const CREATE_TRIGGER: &str = "CREATE TABLE u(x int);; \
    CREATE TRIGGER g AFTER INSERT ON u BEGIN INSERT INTO t(tag) VALUES ('u'); END";
const CREATE_COPY: &str = "CREATE TABLE audit(item int);; \
    CREATE TRIGGER copy_id AFTER INSERT ON t BEGIN INSERT INTO audit VALUES (new.id); END";
const BEGIN_LOWERING: &str =
    "SELECT setval('t_id_seq', 100);; BEGIN;; SAVEPOINT s;; SELECT setval('t_id_seq', 5)";
const MODES: [ConcurrencyControl; 3] = [
    ConcurrencyControl::Hybrid,
    ConcurrencyControl::Optimistic,
    ConcurrencyControl::Lock,
];

/// Each is a script, in which `NEXT` is [`INSERT`], and all its rows.
const CASES: &[(&str, &str)] = &[
    (
        "SELECT setval('t_id_seq', 100); BEGIN; SELECT setval('t_id_seq', 5); ROLLBACK; NEXT",
        "100 5 6",
    ),
    (
        "SELECT setval('t_id_seq', 100); BEGIN; SELECT setval('t_id_seq', 1, false); ROLLBACK; NEXT",
        "100 1 1",
    ),
    (
        "SELECT setval('t_id_seq', 100); BEGIN; SAVEPOINT s; SELECT setval('t_id_seq', 5); NEXT; ROLLBACK TO s; NEXT; COMMIT; NEXT",
        "100 5 6 7 8",
    ),
    (
        "SELECT setval('t_id_seq', 100); BEGIN; SELECT setval('t_id_seq', 5); ALTER SEQUENCE t_id_seq RESTART WITH 50; SELECT setval('t_id_seq', 20); ROLLBACK; NEXT",
        "100 5 20 6",
    ),
    (
        "BEGIN; ALTER SEQUENCE t_id_seq RESTART WITH 50; NEXT; ROLLBACK; NEXT",
        "50 1",
    ),
    (
        "BEGIN; NEXT; SAVEPOINT s; ALTER SEQUENCE t_id_seq RESTART WITH 50; NEXT; CREATE TABLE u(x int); NEXT; ROLLBACK TO s; NEXT",
        "1 50 51 2",
    ),
    (
        "CREATE TABLE u(id bigserial PRIMARY KEY); ALTER SEQUENCE u_id_seq RESTART WITH 3000000001; BEGIN; ALTER TABLE t RENAME TO v; ALTER TABLE u RENAME TO t; NEXT; ROLLBACK; NEXT",
        "3000000001 1",
    ),
    (
        "BEGIN; CREATE INDEX i ON t(tag); NEXT; ROLLBACK; NEXT",
        "1 2",
    ),
    (
        "BEGIN; NEXT; INSERT INTO t VALUES (2147483646); INSERT INTO t DEFAULT VALUES; ROLLBACK; NEXT",
        "1 3",
    ),
    (
        "BEGIN; INSERT INTO t DEFAULT VALUES;;SELECT seq FROM sqlite_sequence;;ROLLBACK; NEXT",
        "1 2",
    ),
    ("BEGIN; NEXT; ROLLBACK; NEXT", "1 2"),
    (
        "BEGIN; TRUNCATE t RESTART IDENTITY; NEXT; ROLLBACK; NEXT",
        "1 1",
    ),
    ("BEGIN; INSERT INTO t VALUES (50); ROLLBACK; NEXT", "1"),
    (
        "BEGIN; SELECT nextval('t_id_seq'); ROLLBACK; SELECT currval('t_id_seq'); NEXT; SELECT lastval()",
        "1 1 2 2",
    ),
    (
        "NEXT; BEGIN; UPDATE t SET id = 0; SAVEPOINT s; NEXT; ROLLBACK TO s; NEXT; NEXT",
        "1 2 3 4",
    ),
    (
        "CREATE TABLE u(x int); INSERT INTO u VALUES (1); BEGIN; NEXT; ROLLBACK; BEGIN; TRUNCATE u; CREATE INDEX i ON u(x); COMMIT; NEXT",
        "1 2",
    ),
    (
        "NEXT; BEGIN; ALTER TABLE t ALTER id TYPE bigint; NEXT; ROLLBACK; NEXT",
        "1 2 3",
    ),
    (
        "BEGIN; ALTER TABLE t RENAME TO u; INSERT INTO u DEFAULT VALUES RETURNING id; ROLLBACK; NEXT",
        "1 2",
    ),
    (
        "NEXT; BEGIN; SAVEPOINT s; ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO v; INSERT INTO v DEFAULT VALUES RETURNING id; DROP TABLE v; ROLLBACK TO s; NEXT",
        "1 2 3",
    ),
    (
        "BEGIN; ALTER TABLE t ADD x bigint; NEXT; ROLLBACK; NEXT",
        "1 2",
    ),
    (
        "BEGIN; ALTER TABLE t ALTER tag TYPE varchar(9); NEXT; ROLLBACK; NEXT",
        "1 2",
    ),
    (
        "BEGIN; NEXT; ROLLBACK; BEGIN; NEXT; NEXT; COMMIT; SELECT id FROM t",
        "1 2 3 2 3",
    ),
    (
        "BEGIN; SAVEPOINT s; NEXT; ROLLBACK TO s; NEXT; ROLLBACK TO s; COMMIT; NEXT",
        "1 2 3",
    ),
    (
        "BEGIN; SELECT setval('t_id_seq', 50, false); ROLLBACK; NEXT",
        "50 50",
    ),
    (
        "BEGIN; NEXT; SELECT setval('t_id_seq', 50); NEXT; ROLLBACK; NEXT",
        "1 50 51 52",
    ),
    (
        "BEGIN; SELECT setval('t_id_seq', 50); ROLLBACK; SELECT setval('t_id_seq', 5); NEXT",
        "50 5 6",
    ),
    (
        "BEGIN; NEXT; DELETE FROM t; SELECT setval('t_id_seq', 1, false); SELECT 0; NEXT; COMMIT",
        "1 1 0 1",
    ),
    (
        "BEGIN; NEXT; ROLLBACK; SELECT setval('t_id_seq', max(id)) FROM t; NEXT",
        "1 NULL 2",
    ),
    (
        "BEGIN; NEXT; ROLLBACK; ALTER SEQUENCE t_id_seq RESTART; NEXT",
        "1 1",
    ),
    (
        "BEGIN; NEXT; ROLLBACK; DELETE FROM sqlite_sequence; NEXT",
        "1 1",
    ),
    ("BEGIN; NEXT; ROLLBACK; TRUNCATE t; NEXT", "1 2"),
    (
        "BEGIN; NEXT; TRUNCATE t RESTART IDENTITY; SELECT 0; NEXT; COMMIT; NEXT",
        "1 0 1 2",
    ),
    (
        "BEGIN; NEXT; TRUNCATE t RESTART IDENTITY; ROLLBACK; NEXT",
        "1 2",
    ),
    (
        "BEGIN; ALTER SEQUENCE t_id_seq RESTART WITH 50; ROLLBACK; NEXT",
        "1",
    ),
    (
        "BEGIN; SAVEPOINT s; NEXT; CREATE TABLE u(x int); ROLLBACK TO s; NEXT; COMMIT",
        "1 2",
    ),
    (
        "BEGIN; NEXT; SAVEPOINT s; TRUNCATE t RESTART IDENTITY; RELEASE s; SAVEPOINT s; ROLLBACK TO s; NEXT",
        "1 1",
    ),
    (
        "BEGIN; NEXT; ROLLBACK; DROP TABLE t; CREATE TABLE t(id serial PRIMARY KEY); NEXT",
        "1 1",
    ),
    (
        "DROP TABLE t; BEGIN; CREATE TABLE t(id serial PRIMARY KEY); NEXT; ROLLBACK; CREATE TABLE t(id serial PRIMARY KEY); NEXT",
        "1 1",
    ),
    (
        "BEGIN; NEXT; ROLLBACK; ALTER TABLE t RENAME TO u; INSERT INTO u DEFAULT VALUES RETURNING id",
        "1 2",
    ),
    (
        "BEGIN; NEXT; ROLLBACK; ALTER TABLE t ALTER id TYPE bigint; NEXT",
        "1 2",
    ),
    (
        "BEGIN; NEXT; ROLLBACK; VACUUM; ANALYZE; CREATE INDEX i ON t(tag); NEXT",
        "1 2",
    ),
    (
        "BEGIN; NEXT; ROLLBACK; CREATE TEMP TABLE t(id serial PRIMARY KEY); NEXT; DROP TABLE t; NEXT",
        "1 1 2",
    ),
];

#[tokio::test]
async fn sequences_give_the_values_of_postgresql_through_handoffs() {
    for (script, expected) in CASES {
        for (mode, has_handoffs) in MODES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let fixture = Fixture::create(SCHEMA).await;
            let ([mut client], mut rows) = (fixture.connect(), Vec::new());
            for sql in script.replace("NEXT", INSERT).split("; ") {
                client.database.set_concurrency_control(mode);
                rows.extend(client.query(sql).await);
                if has_handoffs {
                    hand_off(&fixture, [&mut client]);
                }
            }
            assert_eq!(
                rows.join(" "),
                *expected,
                "{mode:?}, {has_handoffs}: {script}"
            );
        }
    }
}

/// Returns a database that has given the ids through 200, and logged a mark above them.
async fn create_used_fixture() -> Fixture {
    let fixture = Fixture::create(&format!(
        "{SCHEMA};; SELECT nextval('t_id_seq') FROM generate_series(1, 200)"
    ))
    .await;
    assert_eq!(find_id_after_crash(&fixture).await, 233);
    fixture
}

async fn find_id_after_crash(fixture: &Fixture) -> i64 {
    let [mut client] = fixture.reopen(100).connect();
    let rows = client
        .query(&format!("{INSERT};; PRAGMA integrity_check"))
        .await;
    assert_eq!(rows[1], "ok");
    rows[0].parse().unwrap()
}

#[tokio::test]
async fn stop_keeps_the_exact_counter() {
    let fixture = create_used_fixture().await;
    assert!(fixture.database.has_inexact_marks());
    drop(fixture.database.release_memory());
    fixture.database.log_exact_marks().await.unwrap();
    assert!(!fixture.database.has_inexact_marks());
    assert_eq!(find_id_after_crash(&fixture).await, 201);
}

#[tokio::test]
async fn resumed_writer_repeats_no_value_of_its_dead_candidate() {
    let fixture = create_used_fixture().await;
    let [mut client] = fixture.connect();
    assert_eq!(client.query(NEXT_VALUE).await, ["201"]);
    hand_off(&fixture, [&mut client]);
    assert_eq!(client.query(NEXT_VALUE).await, ["202"]);
    assert_eq!(
        fixture.storage.get_head_lsn(),
        fixture.database.get_head_lsn()
    );
    fixture.database.thaw();
    client.database = fixture.database.clone();
    client
        .expect_error(
            "SELECT lastval()",
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
        )
        .await;
    assert_eq!(client.query(NEXT_VALUE).await, ["233"]);
}

/// The long names make the marks split pages of `sqlite_sequence`, which the open transaction also allocates.
#[tokio::test]
async fn marks_are_logged_beside_an_open_schema_change() {
    let names = Vec::from_iter((0..150).map(|index| format!("t{index:050}")));
    let format_steps = |template: &str| {
        Vec::from_iter(names.iter().map(|it| template.replace('#', it))).join(";;")
    };
    let take_values = format_steps("SELECT nextval('#_id_seq')");
    for (end, row_count) in [
        ("COMMIT", 0),
        ("COMMIT", 100),
        ("ROLLBACK TO s;; COMMIT", 100),
        ("ROLLBACK", 100),
    ] {
        let fixture = Fixture::create(&format_steps("CREATE TABLE #(id serial PRIMARY KEY)")).await;
        let [mut client, mut other] = fixture.connect();
        client
            .query("BEGIN;; CREATE TABLE w(x bytea);; SAVEPOINT s")
            .await;
        assert_eq!(other.query(&take_values).await, ["1"; 150]);
        hand_off(&fixture, [&mut client, &mut other]);
        client
            .query(&format!(
                "INSERT INTO w SELECT zeroblob(900) FROM generate_series(1, {row_count})"
            ))
            .await;
        assert_eq!(client.query(&take_values).await, ["2"; 150]);
        for sql in ["", end] {
            client.query(sql).await;
            let [mut survivor] = fixture.reopen(1000).connect();
            assert_eq!(survivor.query(&take_values).await, ["3"; 150], "{sql}");
            assert_eq!(survivor.query("PRAGMA integrity_check").await, ["ok"]);
        }
        assert_eq!(other.query("PRAGMA integrity_check").await, ["ok"]);
    }
}

/// The sessions interleave at each page miss and lock wait. The log as of each reply must cover its values.
#[tokio::test(start_paused = true)]
async fn concurrent_sessions_get_distinct_values_that_outlast_a_crash() {
    const BEGINS: [&str; 5] = [
        "",
        "",
        "BEGIN",
        "BEGIN IMMEDIATE",
        "BEGIN;; CREATE TABLE IF NOT EXISTS w(x int);; DROP TABLE w",
    ];
    for seed in 0..12 {
        let fixture = Fixture::create(SCHEMA).await.reopen([1, 100][seed % 2]);
        let shown_ids = RefCell::new(HashSet::new());
        let run_session = async |mut client: Client| {
            let mut random = SmallRng::seed_from_u64(10 * seed as u64 + client.id.sequence);
            client.state.isolation.transaction = Some(IsolationLevel::ReadCommitted.into());
            for _ in 0..20 {
                client
                    .query(BEGINS[random.random_range(0..BEGINS.len())])
                    .await;
                for _ in 0..2 {
                    let rows = client
                        .query([INSERT, NEXT_VALUE][random.random_range(0..2)])
                        .await;
                    let id: i64 = rows[0].parse().unwrap();
                    assert!(
                        shown_ids.borrow_mut().insert(id),
                        "seed {seed}: {id} was reissued"
                    );
                    assert!(
                        find_id_after_crash(&fixture).await > id,
                        "seed {seed}: {id} is not logged"
                    );
                }
                client
                    .query(["COMMIT", "ROLLBACK"][random.random_range(0..2)])
                    .await;
            }
        };
        join_all(fixture.connect::<5>().map(run_session)).await;
        assert_eq!(shown_ids.take(), HashSet::from_iter(1..=200), "seed {seed}");
    }
}

#[tokio::test]
async fn statement_that_waits_keeps_its_id() {
    let [mut client, mut holder] = Fixture::create(&SCHEMA.replace("text", "text UNIQUE"))
        .await
        .connect();
    let insert = "BEGIN;; INSERT INTO t(tag) VALUES ('a') RETURNING id";
    assert_eq!(holder.query(insert).await, ["1"]);
    let mut ids = pin!(client.query(insert));
    assert_blocked(ids.as_mut()).await;
    assert_eq!(holder.query(&format!("{INSERT};; ROLLBACK")).await, ["3"]);
    assert_eq!(ids.await, ["2"]);
    assert_eq!(holder.query(INSERT).await, ["4"]);
}

#[tokio::test]
async fn old_snapshot_neither_undoes_a_restart_nor_copies_a_renamed_sequence() {
    let fixture = Fixture::create(&format!(
        "{SCHEMA};; INSERT INTO t VALUES (50);; CREATE TABLE w(x int)"
    ))
    .await;
    let [mut client, mut other] = fixture.connect();
    client.state.isolation.transaction = Some(IsolationLevel::RepeatableRead.into());
    client.query("BEGIN;; SELECT * FROM w").await;
    other.query("TRUNCATE t RESTART IDENTITY").await;
    client
        .expect_error(INSERT, SqlState::SERIALIZATION_FAILURE)
        .await;
    let sql = format!("{INSERT};; BEGIN;; SELECT * FROM w");
    assert_eq!(client.query(&sql).await, ["2"]);
    let sql = format!("ALTER TABLE t RENAME TO u;; {NEXT_VALUE}");
    assert_eq!(other.query(&sql).await, ["3"]);
    client
        .expect_error(NEXT_VALUE, SqlState::SERIALIZATION_FAILURE)
        .await;
    assert_eq!(client.query(NEXT_VALUE).await, ["4"]);
}

#[tokio::test]
async fn committed_explicit_id_is_not_generated_after_its_delete() {
    for begin in ["", "BEGIN"] {
        let table = "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, tag text)";
        let fixture = Fixture::create(table).await;
        let [mut client] = fixture.connect();
        client
            .query(&format!(
                "{begin};; INSERT INTO t VALUES (1), (50);; DELETE FROM t WHERE id = 50;; COMMIT"
            ))
            .await;
        assert_eq!(find_id_after_crash(&fixture).await, 51);
    }
}

#[tokio::test]
async fn inexact_marks_postpone_a_stop_until_their_commit_has_ended() {
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        ..DatabaseConfig::default()
    };
    let fixture = create_used_fixture().await;
    // The successor's cache is empty, so its commit waits for pages.
    let successor = Fixture::open(fixture.storage.clone(), config).database;
    fixture.database.try_freeze().unwrap();
    let part = fixture.database.create_exporter().export_final();
    successor.install_transactions(&part).unwrap();
    fixture
        .storage
        .fetch_delay
        .set(Some(Duration::from_millis(1)));
    let (lsn, mut commit) = (successor.get_head_lsn(), pin!(successor.log_exact_marks()));
    while futures::poll!(&mut commit).is_pending() {
        assert!(successor.has_inexact_marks() || successor.get_head_lsn() > lsn);
        tokio::task::yield_now().await;
    }
    assert!(!successor.has_inexact_marks());
    assert_eq!(find_id_after_crash(&fixture).await, 201);
}

/// One session runs at a time, so each lock wait times out, and only a read can cause `40001`. A schema change
/// reads the schema.
#[tokio::test(start_paused = true)]
async fn random_transactions_never_see_one_id_on_two_rows() {
    for seed in 0..48 {
        let config = DatabaseConfig {
            concurrency_control: MODES[seed % 3],
            ..DatabaseConfig::default()
        };
        let mut fixture = Fixture::create_with_config(config, SCHEMA).await;
        let mut clients = fixture.connect::<3>();
        if seed % 2 == 1 {
            clients[0].query(CREATE_TRIGGER).await;
        }
        let (mut random, mut tags) = (SmallRng::seed_from_u64(seed as u64), BTreeMap::new());
        let (mut readers, mut view_creators) = (HashSet::new(), HashSet::new());
        for index in 0..300 {
            let client = &mut clients[random.random_range(0..3)];
            client.timeouts.lock_ms = 1;
            let insert = format!("INSERT INTO t(tag) VALUES ('{index}')");
            let sql = match (client.state.transaction, random.random_range(0..12)) {
                (_, 0..3) => insert,
                (_, 3..5) => format!("{insert} RETURNING id, tag"),
                (_, 5) => "SELECT id, tag FROM t".into(),
                (None, 6) => "BEGIN IMMEDIATE;; SAVEPOINT s".into(),
                (None, _) => "BEGIN;; SAVEPOINT s".into(),
                (_, 6) => "ROLLBACK TO s".into(),
                (_, 7) => format!("CREATE VIEW v{index} AS SELECT 1"),
                (_, 8 | 9) => "ROLLBACK".into(),
                _ => "COMMIT".into(),
            };
            if sql.starts_with("CREATE VIEW") {
                view_creators.insert(client.state.transaction);
            }
            // An undone schema change is only a read of the schema.
            if sql.starts_with("SELECT")
                || sql == "ROLLBACK TO s" && view_creators.contains(&client.state.transaction)
            {
                readers.insert(client.state.transaction);
            }
            let has_read =
                client.state.transaction.is_some() && readers.contains(&client.state.transaction);
            match client.try_query(&sql).await {
                Err(error) if has_read && error.state == SqlState::SERIALIZATION_FAILURE => {}
                Ok(rows) => {
                    for row in rows {
                        let (id, tag) = row.split_once('|').unwrap();
                        let first_tag = tags.entry(id.to_owned()).or_insert(tag.to_owned());
                        assert_eq!(
                            first_tag, tag,
                            "seed {seed}, step {index}: id {id} was reissued"
                        );
                    }
                }
                Err(error) => assert_eq!(
                    error.state,
                    SqlState::LOCK_NOT_AVAILABLE,
                    "seed {seed}, step {index}: {sql}"
                ),
            }
            if random.random_bool(0.1) {
                let successor = Fixture::open(fixture.storage.clone(), config);
                fixture.database.try_freeze().unwrap();
                let part = fixture.database.create_exporter().export_final();
                successor.database.install_transactions(&part).unwrap();
                clients
                    .iter_mut()
                    .for_each(|it| it.database = successor.database.clone());
                fixture = successor;
            }
        }
    }
}

/// The model is a counter. Another session's commits generate no id.
#[tokio::test(start_paused = true)]
async fn random_statements_of_one_session_store_the_ids_of_a_counter() {
    for seed in 0..150 {
        let fixture = Fixture::create(&format!(
            "{SCHEMA};; CREATE TABLE w(x int);; CREATE TABLE staging(x int)"
        ))
        .await;
        let [mut client, mut other] = fixture.connect();
        other.timeouts.lock_ms = 1;
        if seed % 2 == 1 {
            client.query(CREATE_TRIGGER).await;
        }
        let (mut random, mut last_id) = (SmallRng::seed_from_u64(seed as u64), 0);
        let (mut expected, mut script) = (Vec::new(), Vec::new());
        for index in 0..40 {
            client.database.set_concurrency_control(MODES[seed % 3]);
            let insert = format!("INSERT INTO t(tag) VALUES ('{}')", last_id + 1);
            let (sql, increment, is_stored) = match (
                client.state.transaction,
                random.random_range(0..16),
            ) {
                (None, 1..) => ("BEGIN".into(), 0, false),
                (_, 0..4) => (insert, 1, true),
                (_, 4) => (format!("{insert} RETURNING id"), 1, true),
                (_, 5) => (format!("SAVEPOINT s;; {INSERT};; ROLLBACK TO s"), 1, false),
                (_, 6 | 7) => (
                    format!("SELECT setval('t_id_seq', {})", last_id + 5),
                    5,
                    false,
                ),
                (_, 8) => (
                    format!(
                        "INSERT INTO t VALUES ({0}, '{0}');; SELECT setval('t_id_seq', max(id)) FROM t",
                        last_id + 3
                    ),
                    3,
                    true,
                ),
                (_, 9) => ("SELECT id FROM t".into(), 0, false),
                (_, 10) => (
                    "TRUNCATE staging;; INSERT INTO w VALUES (2)".into(),
                    0,
                    false,
                ),
                (_, 11) => (format!("CREATE VIEW v{index} AS SELECT 1"), 0, false),
                _ => ("COMMIT".into(), 0, false),
            };
            last_id += increment;
            expected.extend(is_stored.then(|| format!("{last_id}|{last_id}")));
            let result = client.try_query(&sql).await;
            script.retain(|_| sql != "BEGIN");
            script.push(sql);
            assert_eq!(result.err(), None, "seed {seed}: {script:?}");
            match random.random_range(0..8) {
                0 => drop(hand_off(&fixture, [&mut client, &mut other])),
                1 | 2 => drop(other.try_query("INSERT INTO w VALUES (1)").await),
                _ => {}
            }
        }
        let rows = client.query("BEGIN;; COMMIT;; SELECT id, tag FROM t").await;
        assert_eq!(rows, expected, "seed {seed}: {script:?}");
    }
}

#[tokio::test]
async fn open_setval_frees_no_id_that_another_session_gets_meanwhile() {
    for other_end in ["DELETE FROM t;; COMMIT", "ROLLBACK"] {
        for end in [
            "COMMIT",
            "CREATE TABLE u(x int);; COMMIT",
            "CREATE TABLE u(x int);; ROLLBACK",
        ] {
            let [mut client, mut other] = Fixture::create(SCHEMA).await.connect();
            client
                .query("BEGIN;; SELECT setval('t_id_seq', 1000)")
                .await;
            assert_eq!(
                other
                    .query(&format!("BEGIN;; {INSERT};; {other_end}"))
                    .await,
                ["1001"]
            );
            client.query(end).await;
            assert_eq!(other.query(INSERT).await, ["1002"], "{other_end}, {end}");
        }
    }
}

#[tokio::test]
async fn id_in_a_triggers_copy_is_not_reissued() {
    for mode in MODES {
        for (has_handoff, end) in [(false, "ROLLBACK TO s"), (true, "ROLLBACK")] {
            let fixture = Fixture::create(&format!("{SCHEMA};; {CREATE_COPY}")).await;
            fixture.database.set_concurrency_control(mode);
            let [mut client] = fixture.connect();
            let sql = "BEGIN;; SAVEPOINT s;; INSERT INTO t DEFAULT VALUES;; SELECT item FROM audit";
            assert_eq!(client.query(sql).await, ["1"]);
            if has_handoff {
                hand_off(&fixture, [&mut client]);
            }
            let ids = client.query(&format!("{end};; {INSERT}")).await;
            assert_eq!(ids, ["2"], "{mode:?}: {end}");
        }
    }
}

#[tokio::test]
async fn running_insert_commits_no_id_that_another_session_shows_meanwhile() {
    let fixture = Fixture::create(&format!("{SCHEMA};; {CREATE_TRIGGER}")).await;
    let [mut client, mut other] = fixture.connect();
    let (session, sql) = (
        other.id,
        "INSERT INTO t(tag) SELECT 'a' FROM generate_series(0, 2000000) i WHERE i + 0 = 0;; SELECT id FROM t",
    );
    let show_id = async {
        while !fixture.database.holds_write_lock(session)
            && fixture.database.count_running_requests() > 0
        {
            tokio::task::yield_now().await;
        }
        client.query(&format!("BEGIN;; {INSERT};; ROLLBACK")).await
    };
    let (committed_ids, shown_ids) = futures::join!(other.query(sql), show_id);
    assert_ne!(committed_ids, shown_ids);
}

#[tokio::test]
async fn rolled_back_migration_does_not_exhaust_the_old_sequence() {
    const SETVAL: &str = "SELECT setval(pg_get_serial_sequence('t', 'id'), 3000000000)";
    const CREATE: &str = "CREATE TABLE t(id bigserial PRIMARY KEY)";
    const JUMP: &str = "INSERT INTO t VALUES (2147483646)";
    let migrations = [
        format!("DROP TABLE t;; {CREATE};; {SETVAL}"),
        format!("DROP TABLE t;; {SCHEMA};; {INSERT};; {INSERT}"),
        format!("ALTER TABLE t RENAME TO u;; {CREATE};; {SETVAL}"),
        format!("ALTER TABLE t ALTER id TYPE bigint;; {SETVAL}"),
        format!("INSERT INTO t VALUES (-1);; UPDATE t SET id = 2147483646 WHERE id < 0;; {INSERT}"),
        format!("{JUMP};; CREATE TABLE u(x int);; {INSERT}"),
        format!("CREATE TABLE u(x int);; {JUMP};; SAVEPOINT r;; ROLLBACK TO r;; {INSERT}"),
    ];
    let mut failures = Vec::new();
    for (migration, mode) in migrations
        .iter()
        .flat_map(|it| MODES.map(|mode| (it, mode)))
    {
        for (row_count, end) in [(0, "ROLLBACK"), (1, "ROLLBACK"), (1, "ROLLBACK TO s")] {
            let [mut client] = Fixture::create(SCHEMA).await.connect();
            client.database.set_concurrency_control(mode);
            if row_count == 1 {
                client.query(INSERT).await;
            }
            client
                .query(&format!("BEGIN;; SAVEPOINT s;; {migration};; {end}"))
                .await;
            let ids = client.try_query(INSERT).await.ok();
            // As in PostgreSQL, the id after an explicit one comes from the sequence.
            let used_count = row_count + i32::from(migration.contains("2147483646"));
            if ids != Some(vec![(used_count + 1).to_string()]) {
                failures.push(format!(
                    "{mode:?}, {row_count} rows: {migration};; {end}: {ids:?}"
                ));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test]
async fn ids_of_other_transactions_restart_no_statement() {
    const AUDIT: &str = "CREATE TABLE audit(id serial PRIMARY KEY, tag text);; \
        CREATE TRIGGER record AFTER INSERT ON t BEGIN INSERT INTO audit(tag) VALUES (new.tag); END";
    let fixture = Fixture::create(&format!("{SCHEMA};; {AUDIT};; {INSERT}")).await;
    let [mut client, mut other] = fixture.connect();
    client
        .query(&format!(
            "BEGIN;; {INSERT};; UPDATE t SET id = 0 WHERE id = 1"
        ))
        .await;
    for sql in [
        "INSERT INTO t DEFAULT VALUES",
        "INSERT INTO audit DEFAULT VALUES RETURNING id",
    ] {
        other.query(&format!("BEGIN;; {sql};; ROLLBACK")).await;
        let restart_count = fixture.database.get_statistics().restart_count;
        client
            .query(&format!("{INSERT};; INSERT INTO t DEFAULT VALUES"))
            .await;
        assert_eq!(
            fixture.database.get_statistics().restart_count,
            restart_count,
            "{sql}"
        );
    }
    assert_eq!(
        client
            .query("COMMIT;; SELECT min(id) FROM audit WHERE id > 1")
            .await,
        ["2"]
    );
}

#[tokio::test]
async fn rollback_keeps_a_setval_that_lowers_a_sequence() {
    for has_crash in [false, true] {
        let fixture = Fixture::create(SCHEMA).await;
        let [mut client] = fixture.connect();
        client.query(&format!("{BEGIN_LOWERING};; ROLLBACK")).await;
        if has_crash {
            [client] = fixture.reopen(100).connect();
        }
        assert_eq!(client.query(INSERT).await, ["6"]);
    }
}

#[tokio::test]
async fn rolled_back_setval_frees_no_id_that_another_session_gets_meanwhile() {
    for other_sql in [
        "NEXT;; DELETE FROM t",
        "BEGIN;; NEXT;; DELETE FROM t;; COMMIT",
        "BEGIN;; NEXT;; ROLLBACK",
    ] {
        for (first_end, end) in [
            ("", "ROLLBACK"),
            ("", "ROLLBACK TO s;; COMMIT"),
            ("ROLLBACK TO s", "COMMIT"),
        ] {
            let [mut client, mut other] = Fixture::create(SCHEMA).await.connect();
            client
                .query(&format!("{BEGIN_LOWERING};; {first_end}"))
                .await;
            let ids = other.query(&other_sql.replace("NEXT", INSERT)).await;
            let expected = ids[0].parse::<i64>().unwrap() + 1;
            client.query(end).await;
            assert_eq!(
                other.query(INSERT).await,
                [expected.to_string()],
                "{other_sql}, {first_end}, {end}"
            );
        }
    }
}

#[tokio::test]
async fn concurrent_insert_follows_a_setval_that_lowers_a_sequence() {
    let [mut client, mut other] = Fixture::create(SCHEMA).await.connect();
    client.query(BEGIN_LOWERING).await;
    assert_eq!(
        other.query(INSERT).await,
        ["6"],
        "the insert ignored setval"
    );
}

#[tokio::test]
async fn id_of_a_temp_table_is_not_reissued_after_a_rollback() {
    let cases = CASES.iter().filter(|(script, _)| !script.contains("TEMP"));
    for ((script, expected), mode) in cases.flat_map(|it| MODES.map(|mode| (it, mode))) {
        let fixture = Fixture::create("SELECT 1").await;
        let ([mut client], mut rows) = (fixture.connect(), Vec::new());
        let script = format!("{SCHEMA}; {script}").replace("CREATE TABLE", "CREATE TEMP TABLE");
        for sql in script.replace("NEXT", INSERT).split("; ") {
            client.database.set_concurrency_control(mode);
            rows.extend(client.query(sql).await);
            if client.database.list_blockers().is_empty() {
                hand_off(&fixture, [&mut client]);
            }
        }
        assert_eq!(rows.join(" "), *expected, "{mode:?}: {script}");
    }
}

/// The model is PostgreSQL's: `RESTART` creates another counter, and a rollback undoes nothing else.
#[tokio::test(start_paused = true)]
async fn random_rollbacks_undo_only_the_restart_of_a_sequence() {
    for seed in 0..120 {
        let fixture = Fixture::create(&format!("{SCHEMA};; CREATE TABLE w(x int)")).await;
        let [mut client, mut other] = fixture.connect();
        other.timeouts.lock_ms = 1;
        let temp_schema = SCHEMA.replace("TABLE", "TEMP TABLE");
        client
            .query(["", CREATE_TRIGGER, &temp_schema][seed / 3 % 3])
            .await;
        let (mut random, mut script) = (SmallRng::seed_from_u64(seed as u64), Vec::new());
        // The index of the counter at `BEGIN` and at each savepoint.
        let (mut counters, mut saved_indexes) = (vec![0], Vec::<usize>::new());
        for index in 0..80 {
            client.database.set_concurrency_control(MODES[seed % 3]);
            let (counter_index, mut expected) = (counters.len() - 1, Vec::new());
            let sql = match (saved_indexes.len(), random.random_range(0..16)) {
                (_, 0..4) => {
                    counters[counter_index] += 1;
                    expected.push(counters[counter_index].to_string());
                    format!("{INSERT};; DELETE FROM t")
                }
                (_, 4..7) => {
                    counters[counter_index] = random.random_range(1..20);
                    expected.push(counters[counter_index].to_string());
                    format!("SELECT setval('t_id_seq', {})", expected[0])
                }
                (_, 7) if random.random_bool(0.5) => format!("CREATE VIEW v{index} AS SELECT 1"),
                (_, 7) => {
                    counters.push(1000 * index + 999);
                    format!(
                        "ALTER SEQUENCE t_id_seq RESTART WITH {}",
                        1000 * index + 1000
                    )
                }
                (depth @ 0, _) | (depth, 8..11) => {
                    saved_indexes.push(counter_index);
                    if depth == 0 { "BEGIN" } else { "SAVEPOINT s" }.into()
                }
                (depth @ 2.., 11 | 12) => {
                    counters.truncate(saved_indexes[depth - 1] + 1);
                    "ROLLBACK TO s".into()
                }
                (2.., 13) => {
                    saved_indexes.pop();
                    "RELEASE s".into()
                }
                (_, 14) => {
                    saved_indexes.clear();
                    "COMMIT".into()
                }
                _ => {
                    counters.truncate(std::mem::take(&mut saved_indexes)[0] + 1);
                    "ROLLBACK".into()
                }
            };
            let result = client.try_query(&sql).await;
            script.push(sql);
            assert_eq!(result, Ok(expected), "seed {seed}: {script:?}");
            match random.random_range(0..8) {
                0 if client.database.list_blockers().is_empty() => {
                    hand_off(&fixture, [&mut client, &mut other]);
                    script.push("handoff".into());
                }
                1 | 2 => drop(other.try_query("INSERT INTO w VALUES (1)").await),
                _ => {}
            }
        }
    }
}

#[tokio::test]
async fn id_in_a_nested_triggers_copy_is_not_reissued() {
    let fixture = Fixture::create(&format!("{SCHEMA};; {CREATE_TRIGGER};; {CREATE_COPY}")).await;
    let [mut client] = fixture.connect();
    let ids = client.query("BEGIN;; SAVEPOINT s;; INSERT INTO u VALUES (1);; SELECT item FROM audit;; ROLLBACK TO s").await;
    assert_ne!(client.query(INSERT).await, ids, "the id was issued again");
}

#[tokio::test]
async fn last_insert_rowid_after_a_rollback_is_not_reissued() {
    let fixture = Fixture::create(&format!("{SCHEMA};; CREATE TABLE w(x int)")).await;
    let [mut client, mut other] = fixture.connect();
    other.query("BEGIN;; INSERT INTO w VALUES (1)").await;
    client
        .query("BEGIN;; INSERT INTO t DEFAULT VALUES;; ROLLBACK")
        .await;
    let ids = client.query("SELECT last_insert_rowid()").await;
    assert_ne!(client.query(INSERT).await, ids, "the id was issued again");
}

#[tokio::test(start_paused = true)]
async fn trigger_with_two_inserts_delays_no_other_insert() {
    const AUDIT: &str = "CREATE TABLE audit(id serial PRIMARY KEY, item int);; CREATE TABLE outbox(item int);; \
        CREATE TRIGGER record AFTER INSERT ON t BEGIN \
        INSERT INTO audit(item) VALUES (new.id); INSERT INTO outbox VALUES (new.id); END";
    let [mut client, mut other] = Fixture::create(&format!("{SCHEMA};; {AUDIT}"))
        .await
        .connect();
    client.query(&format!("BEGIN;; {INSERT};; {INSERT}")).await;
    other.timeouts.lock_ms = 1000;
    assert_eq!(other.query(INSERT).await, ["3"]);
}

#[tokio::test]
async fn nextval_conflicts_with_no_change_of_another_table() {
    let schema = "CREATE SEQUENCE ticket;; CREATE TABLE event(id bigserial PRIMARY KEY, n int)";
    let [mut client, mut other] = Fixture::create(schema).await.connect();
    for change in ["CREATE TABLE other(n int)", "DROP TABLE other"].repeat(3) {
        client.query("BEGIN;; SELECT nextval('ticket')").await;
        other.query(change).await;
        client
            .query("INSERT INTO event(n) VALUES (1);; COMMIT")
            .await;
    }
}

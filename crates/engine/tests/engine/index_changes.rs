//! `CREATE INDEX` and `DROP INDEX` beside other commits.

use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use rand::prelude::*;
use rand::rngs::StdRng;
use tenure_engine::{BlockReason, DatabaseConfig, Limits, Storage};
use tenure_protocol::SqlState;
use tenure_protocol::messages::compute_control::{IndexPhase, IndexProgress};
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::PAGE_SIZE;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::legacy_scans::{edit_file, open_file};
use crate::support::*;

const ROW_COUNT: u64 = 8000;
const COLUMNS: &str = "id INTEGER PRIMARY KEY, value INT, label TEXT, other INT";
pub const CREATE_INDEX: &str = "CREATE UNIQUE INDEX CONCURRENTLY t_label ON t(label)";
const COUNT_INDEXES: &str = "SELECT count(*) FROM sqlite_schema WHERE name = 't_label'";

/// A table of over 16 KiB is large.
fn create_config(cache_page_count: usize) -> DatabaseConfig {
    DatabaseConfig {
        cache_size_bytes: cache_page_count * PAGE_SIZE,
        time_slice: Duration::from_micros(100),
        limits: Limits {
            spill_threshold_bytes: 1 << 20,
            ..Limits::default()
        },
        ..DatabaseConfig::default()
    }
}

async fn create_table(definition: &str) -> Fixture {
    let sql = format!(
        "CREATE TABLE t{definition};; CREATE TABLE log(line TEXT);;\
         INSERT INTO t(id, value, label, other) SELECT i, i % 97, repeat(md5(i::text), 3), 0 FROM {}",
        format_series(ROW_COUNT)
    );
    Fixture::create_with_config(create_config(200), &sql).await
}

pub async fn create_fixture() -> Fixture {
    create_table(&format!("({COLUMNS})")).await
}

fn get_progress(fixture: &Fixture) -> Option<IndexProgress> {
    (fixture.database.list_long_statements().iter()).find_map(|it| it.index)
}

/// Polls `request` until it is in `phase`. The log becomes durable one commit at a time.
pub async fn run_until_phase(
    fixture: &Fixture,
    mut request: Pin<&mut impl Future>,
    phase: IndexPhase,
) {
    while get_progress(fixture).is_none_or(|it| it.phase != phase) {
        fixture
            .storage
            .durable_lsn
            .set(Some(fixture.storage.get_head_lsn()));
        assert!(
            futures::poll!(&mut request).is_pending(),
            "it ended before {phase:?}"
        );
        yield_now().await;
    }
    fixture.storage.durable_lsn.set(None);
}

/// Runs `sql` once `request` has loaded some of its entries, while it waits for the log.
pub async fn write_during_load(fixture: &Fixture, mut request: Pin<&mut impl Future>, sql: &str) {
    let mut client = Client::new(&fixture.database, 50);
    run_until_phase(fixture, request.as_mut(), IndexPhase::Loading).await;
    fixture.storage.durable_lsn.set(Some(Default::default()));
    tokio::select! {
        _ = request => panic!("it ended before {sql}"),
        _ = client.query(sql) => fixture.storage.durable_lsn.set(None),
    }
}

/// Checks the writer, and a new one on its log.
pub async fn assert_index_count(fixture: &Fixture, expected: &str) {
    for [mut client] in [fixture.connect(), fixture.reopen(1000).connect()] {
        client.id.sequence = 100;
        let rows = client
            .query(&format!("{COUNT_INDEXES};; PRAGMA integrity_check"))
            .await;
        assert_eq!(rows, [expected, "ok"]);
    }
}

fn generate_write(rng: &mut StdRng, can_write_pages: bool) -> String {
    let (id, tag) = (rng.random_range(1..ROW_COUNT), rng.random::<u32>());
    let rows = format!("id BETWEEN {id} AND {}", id + rng.random_range(0..40));
    let label = format!(
        "id || '-{tag}' || repeat('x', {})",
        [0, 80, 80, 5000].choose(rng).unwrap()
    );
    match rng.random_range(0..if can_write_pages { 10 } else { 9 }) {
        0 => format!("DELETE FROM t WHERE {rows}"),
        1 => format!(
            "DELETE FROM t WHERE label LIKE '{:02x}%' AND id < 500",
            tag % 256
        ),
        2 => format!("UPDATE t SET other = other + 1 WHERE {rows}"),
        3 => format!("UPDATE t SET id = -{tag}::bigint % 1000000000 WHERE id = {id}"),
        4 => format!(
            "INSERT INTO t(id, value) VALUES ({id}, 1) ON CONFLICT (id) DO UPDATE SET label = NULL"
        ),
        5 => "INSERT INTO log VALUES (repeat('y', 20000))".into(),
        6 => "DELETE FROM log WHERE rowid % 2 = 0".into(),
        7 => format!("UPDATE t SET value = value + 1 WHERE {rows}"),
        8 => format!("UPDATE t SET label = {label} WHERE {rows}"),
        _ => format!(
            "BEGIN;; UPDATE t SET value = 3 WHERE id = {id};; CREATE TABLE x{tag}(a INT);;\
             UPDATE t SET label = {label} WHERE {rows};; DELETE FROM t WHERE id = {id} + 50;; DROP TABLE x{tag};; {}",
            ["COMMIT", "ROLLBACK"].choose(rng).unwrap()
        ),
    }
}

/// Returns how many writes have committed during `request`.
async fn write_during(
    fixture: &Fixture,
    request: impl Future,
    seed: u64,
    can_write_pages: bool,
) -> usize {
    let (mut rng, mut client) = (
        StdRng::seed_from_u64(seed),
        Client::new(&fixture.database, 50),
    );
    let (is_finished, mut write_count) = (std::cell::Cell::new(false), 0);
    let write_rows = async {
        while !is_finished.get() {
            client
                .query(&generate_write(&mut rng, can_write_pages))
                .await;
            write_count += 1;
            yield_now().await;
        }
    };
    tokio::join!(write_rows, async {
        request.await;
        is_finished.set(true);
    });
    write_count
}

fn format_function(body: &str) -> String {
    format!("CREATE OR REPLACE FUNCTION fold(s text) RETURNS text IMMUTABLE LANGUAGE {body}")
}

#[tokio::test]
async fn index_that_calls_a_function_is_built_beside_writes() {
    for (body, keys) in [
        ("sql AS 'SELECT upper(s)'", "(fold(label))"),
        (
            "plpgsql AS 'BEGIN RETURN upper(s); END'",
            "(label) WHERE fold(label) > '4'",
        ),
    ] {
        let fixture = create_fixture().await;
        let ([mut client], sql) = (
            fixture.connect(),
            format!("CREATE INDEX t_label ON t{keys}"),
        );
        client.query(&format_function(body)).await;
        assert!(write_during(&fixture, client.query(&sql), 0, false).await > 2);
        assert_index_count(&fixture, "1").await;
    }
}

#[tokio::test]
async fn replaced_function_restarts_the_build() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    client
        .query(&format_function("sql AS 'SELECT upper(s)'"))
        .await;
    let mut request = pin!(client.query("CREATE INDEX t_label ON t(fold(label))"));
    write_during_load(
        &fixture,
        request.as_mut(),
        &format_function("sql AS 'SELECT reverse(s)'"),
    )
    .await;
    request.await;
    assert_index_count(&fixture, "1").await;
}

#[tokio::test]
async fn replaced_function_of_a_virtual_column_restarts_the_build() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    client
        .query(&format_function("sql AS 'SELECT upper(s)'"))
        .await;
    client
        .query("ALTER TABLE t ADD folded text AS (fold(label))")
        .await;
    let mut request = pin!(client.query("CREATE INDEX t_label ON t(folded)"));
    write_during_load(
        &fixture,
        request.as_mut(),
        &format_function("sql AS 'SELECT reverse(s)'"),
    )
    .await;
    request.await;
    assert_index_count(&fixture, "1").await;
}

#[tokio::test]
async fn every_kind_of_index_is_built_and_dropped_beside_writes() {
    let rowid_table = format!("({COLUMNS}, doubled INT GENERATED ALWAYS AS (value * 2) VIRTUAL)");
    let keyed_table =
        "(value INT, label TEXT, other INT, id INT, PRIMARY KEY (id DESC)) WITHOUT ROWID";
    for (seed, (table, index)) in (0..).zip([
        (
            &*rowid_table,
            "UNIQUE INDEX CONCURRENTLY t_label ON t(label)",
        ),
        (
            &rowid_table,
            "INDEX t_label ON t(doubled DESC, label COLLATE NOCASE)",
        ),
        (
            &rowid_table,
            "INDEX t_label ON t(upper(label)) WHERE value % 2 = 0",
        ),
        (keyed_table, "UNIQUE INDEX t_label ON t(label, value)"),
        (keyed_table, "INDEX t_label ON t(value)"),
    ]) {
        let fixture = create_table(table).await;
        let ([mut client], sql) = (fixture.connect(), format!("CREATE {index}"));
        let mut last_progress = None;
        let create_index = async {
            let mut request = pin!(client.query(&sql));
            while futures::poll!(&mut request).is_pending() {
                last_progress = get_progress(&fixture);
                yield_now().await;
            }
        };
        let write_count = write_during(&fixture, create_index, seed, table != keyed_table).await;
        assert!(
            write_count > 2 && last_progress.unwrap().loaded_entry_count > 3000,
            "{sql}"
        );
        assert!(
            fixture
                .storage
                .records
                .borrow()
                .iter()
                .rev()
                .take(3)
                .all(|it| it.len() < 200 << 10)
        );
        assert_index_count(&fixture, "1").await;
        write_during(
            &fixture,
            client.query("DROP INDEX CONCURRENTLY t_label"),
            seed + 100,
            true,
        )
        .await;
        assert_index_count(&fixture, "0").await;
    }
}

#[tokio::test]
async fn several_builds_share_the_free_list() {
    let fixture = create_fixture().await;
    let [mut first, mut second, mut third] = fixture.connect();
    first
        .query("INSERT INTO log VALUES (repeat('z', 600000));; DELETE FROM log")
        .await;
    let builds = async {
        tokio::join!(
            first.query(CREATE_INDEX),
            second.query("CREATE INDEX ON t(value, label)"),
            third.expect_error(
                "CREATE UNIQUE INDEX ON t(least(label, 'f'))",
                SqlState::UNIQUE_VIOLATION
            ),
        )
    };
    write_during(&fixture, builds, 0, true).await;
    assert_index_count(&fixture, "1").await;
}

#[tokio::test]
async fn publishing_commit_adopts_the_built_pages() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    client.query(CREATE_INDEX).await;
    let record = fixture.storage.records.borrow().last().unwrap().clone();
    assert!(record.len() < 2 * PAGE_SIZE, "{}", record.len());
    assert_eq!(client.query("PRAGMA freelist_count").await, ["1"]);
}

#[tokio::test]
async fn every_state_of_a_build_is_valid_and_its_pages_are_reused() {
    let fixture = create_fixture().await;
    let ([mut builder], first_index) = (fixture.connect(), fixture.storage.records.borrow().len());
    let mut request = pin!(builder.query(CREATE_INDEX));
    write_during_load(
        &fixture,
        request.as_mut(),
        "UPDATE t SET label = 'z' || label WHERE label < '1'",
    )
    .await;
    request.await;
    let records = fixture.storage.records.borrow().clone();
    assert!(records.len() > first_index + 10);
    let storage = MemoryStorage::default();
    for (index, record) in records[..records.len() - 1].iter().enumerate() {
        storage.append_record(record.clone(), RecordOrigin::Internal);
        if index >= first_index {
            let [mut client] = Fixture::open(storage.replay(), create_config(1000)).connect();
            let sql = format!(
                "{COUNT_INDEXES};; PRAGMA integrity_check;; {CREATE_INDEX};; PRAGMA integrity_check"
            );
            assert_eq!(client.query(&sql).await, ["0", "ok", "ok"]);
            let free_count: u32 = client.query("PRAGMA freelist_count").await[0]
                .parse()
                .unwrap();
            assert!(
                free_count < 30,
                "{free_count} free pages after record {index}"
            );
        }
    }
}

#[tokio::test]
async fn only_a_committed_duplicate_fails_the_build() {
    const COPY_LABEL: &str = "UPDATE t SET label = repeat(md5('2'), 3) WHERE id = 1";
    for (sql, is_duplicate) in [
        (COPY_LABEL.to_owned(), true),
        (
            "INSERT INTO t(id, label) VALUES (-1, 'a'), (-2, 'a')".into(),
            true,
        ),
        ("INSERT INTO t(id) VALUES (-1), (-2)".into(), false),
        (
            format!("BEGIN;; CREATE TABLE x(a INT);; {COPY_LABEL};; ROLLBACK"),
            false,
        ),
        (
            format!("{COPY_LABEL};; UPDATE t SET label = repeat(md5('1'), 3) WHERE id = 2"),
            false,
        ),
    ] {
        let fixture = create_fixture().await;
        let [mut builder, mut writer] = fixture.connect();
        let mut request = pin!(builder.try_query(CREATE_INDEX));
        write_during_load(&fixture, request.as_mut(), &sql).await;
        let result = request.await;
        assert_index_count(&fixture, if is_duplicate { "0" } else { "1" }).await;
        if is_duplicate {
            for sql in [CREATE_INDEX.to_owned(), format!("BEGIN;; {CREATE_INDEX}")] {
                assert_eq!(
                    result,
                    Err(writer.expect_error(&sql, SqlState::UNIQUE_VIOLATION).await)
                );
            }
        }
    }
}

#[tokio::test]
async fn build_follows_changes_of_its_table_and_name() {
    for (sql, expected_error, expected_count) in [
        ("VACUUM", None, "1"),
        (
            "DELETE FROM t WHERE id > 3000;; VACUUM;; INSERT INTO log VALUES (repeat('z', 2000000))",
            None,
            "1",
        ),
        (
            "TRUNCATE t;; INSERT INTO t(id, label) VALUES (1, 'a')",
            None,
            "1",
        ),
        (
            "BEGIN;; CREATE TABLE x(a INT);; DELETE FROM t;; COMMIT",
            None,
            "1",
        ),
        ("UPDATE t SET label = label || repeat('x', 1100)", None, "1"),
        (
            "CREATE TABLE x(id INTEGER PRIMARY KEY, value INT, label TEXT, other INT);; INSERT INTO x VALUES (-1, 1, 'a', 1);;\
          BEGIN;; CREATE TABLE y(a INT);; INSERT INTO t SELECT * FROM x;; COMMIT",
            None,
            "1",
        ),
        ("ALTER TABLE t DROP COLUMN value", None, "1"),
        ("ALTER TABLE t ALTER label TYPE INT USING id", None, "1"),
        (
            "ALTER TABLE t RENAME TO x;; CREATE TABLE t(label TEXT)",
            None,
            "1",
        ),
        (
            "ALTER TABLE t DROP COLUMN label",
            Some(SqlState::UNDEFINED_COLUMN),
            "0",
        ),
        ("DROP TABLE t", Some(SqlState::UNDEFINED_TABLE), "0"),
        (
            "BEGIN;; CREATE INDEX t_label ON t(value);; COMMIT",
            Some(SqlState::DUPLICATE_TABLE),
            "1",
        ),
    ] {
        let fixture = create_fixture().await;
        let [mut builder] = fixture.connect();
        let mut request = pin!(builder.try_query(CREATE_INDEX));
        write_during_load(&fixture, request.as_mut(), sql).await;
        assert_eq!(
            request.await.err().map(|it| it.state),
            expected_error,
            "{sql}"
        );
        assert_index_count(&fixture, expected_count).await;
    }
}

#[tokio::test]
async fn build_postpones_a_handoff_until_it_is_canceled() {
    let fixture = create_fixture().await;
    let [mut builder, mut writer] = fixture.connect();
    let session = builder.id;
    for phase in [
        IndexPhase::Sorting,
        IndexPhase::Loading,
        IndexPhase::CatchingUp,
    ] {
        let mut request = pin!(builder.expect_error(CREATE_INDEX, SqlState::QUERY_CANCELED));
        if phase == IndexPhase::CatchingUp {
            let sql = "UPDATE t SET label = label || 'x' WHERE id < 1000";
            write_during_load(&fixture, request.as_mut(), sql).await;
        }
        run_until_phase(&fixture, request.as_mut(), phase).await;
        let blockers = fixture.database.try_freeze().unwrap_err();
        assert_eq!(
            (blockers[0].session, blockers[0].reason),
            (session, BlockReason::LongStatement)
        );
        fixture.database.cancel(session);
        request.await;
        assert_eq!(fixture.database.get_statistics().spill_size_bytes, 0);
        assert_eq!(
            (get_progress(&fixture), fixture.database.list_blockers()),
            (None, vec![])
        );
        assert_index_count(&fixture, "0").await;
    }
    let page_count = writer.query("PRAGMA page_count").await;
    let sql = "INSERT INTO log VALUES (repeat('z', 700000));; PRAGMA page_count";
    assert_eq!(writer.query(sql).await, page_count);
}

#[tokio::test(start_paused = true)]
async fn open_transaction_delays_the_statement_but_no_other_writer() {
    let fixture = Fixture::create(&format!("CREATE TABLE t({COLUMNS})")).await;
    let [mut builder, mut holder, mut writer] = fixture.connect();
    for (sql, expected_count) in [
        (CREATE_INDEX, "1"),
        ("DROP INDEX CONCURRENTLY t_label", "0"),
    ] {
        holder
            .query("BEGIN;; INSERT INTO t(label) VALUES (random()::text)")
            .await;
        builder.timeouts.lock_ms = 3000;
        builder
            .expect_error(sql, SqlState::LOCK_NOT_AVAILABLE)
            .await;
        builder.timeouts.lock_ms = 0;
        let write_rows = async {
            for _ in 0..500 {
                sleep(Duration::from_millis(10)).await;
                let started_at = Instant::now();
                writer
                    .query("INSERT INTO t(label) VALUES (random()::text)")
                    .await;
                assert!(started_at.elapsed() < Duration::from_millis(30));
            }
            holder
                .query("INSERT INTO t(value) VALUES (1);; COMMIT")
                .await;
        };
        tokio::join!(builder.query(sql), write_rows);
        assert_index_count(&fixture, expected_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn overlapping_long_transactions_neither_starve_the_build_nor_fail() {
    let fixture = Fixture::create(&format!("CREATE TABLE t({COLUMNS})")).await;
    let [mut builder, first, second] = fixture.connect();
    let run_transactions = async |mut client: Client, delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        for _ in 0..30 {
            client
                .query("BEGIN;; INSERT INTO t(label) VALUES (random()::text)")
                .await;
            sleep(Duration::from_secs(1)).await;
            client.query("COMMIT").await;
        }
        assert_eq!(client.query(COUNT_INDEXES).await, ["1"]);
    };
    tokio::join!(
        run_transactions(first, 0),
        run_transactions(second, 500),
        async {
            sleep(Duration::from_millis(600)).await;
            builder.query(CREATE_INDEX).await;
        }
    );
    assert_index_count(&fixture, "1").await;
}

#[tokio::test(start_paused = true)]
async fn writer_that_waits_for_the_builder_is_a_deadlock() {
    let fixture = Fixture::create(&format!("CREATE TABLE t({COLUMNS})")).await;
    let [mut builder, mut writer] = fixture.connect();
    builder.query("SELECT pg_advisory_lock(1)").await;
    writer
        .query("BEGIN;; INSERT INTO t(value) VALUES (1)")
        .await;
    let results = tokio::join!(writer.try_query("SELECT pg_advisory_xact_lock(1)"), async {
        let result = builder.try_query(CREATE_INDEX).await;
        builder.query("SELECT pg_advisory_unlock(1)").await;
        result
    });
    assert_eq!(
        results.0.and(results.1).unwrap_err().state,
        SqlState::DEADLOCK_DETECTED
    );
}

#[tokio::test]
async fn drop_reads_no_leaf_while_it_excludes_commits() {
    let fixture = create_fixture().await;
    fixture.connect::<1>()[0].query(CREATE_INDEX).await;
    let fixture = Fixture::open(fixture.storage.replay(), create_config(40));
    let [mut client, mut writer] = fixture.connect();
    writer.query("BEGIN IMMEDIATE").await;
    let count_fetched_pages = || {
        (fixture.storage.fetches.take().iter())
            .map(|it| it.0)
            .sum::<usize>()
    };
    let (mut request, mut fetched_count) = (pin!(client.query("DROP INDEX t_label")), 0);
    while fetched_count < 200 {
        assert_eq!(futures::poll!(&mut request), Poll::Pending);
        fetched_count += count_fetched_pages();
        yield_now().await;
    }
    assert_blocked(request.as_mut()).await;
    writer
        .query("UPDATE t SET label = label || repeat('x', 9000) WHERE id = 7;; COMMIT")
        .await;
    count_fetched_pages();
    request.await;
    assert!(count_fetched_pages() < 40);
    assert_index_count(&fixture, "0").await;
}

#[tokio::test]
async fn sort_has_the_order_of_sqlite_in_bounded_memory() {
    let mut config = create_config(200);
    config.limits.max_memory_bytes = 8 << 20;
    let sql = format!(
        "CREATE TABLE t(label, amount NUMERIC, span INTERVAL, name TEXT COLLATE NOCASE, long TEXT);;\
         INSERT INTO t(label, amount, span, name, long) SELECT NULL, (i * 7919 % 1000 - 500)::numeric / 7, \
           (i * 31 % 900) * interval '1 hour', CASE i % 2 WHEN 0 THEN upper(md5(i::text)) ELSE md5(i::text) END, \
           CASE WHEN i % 20 = 0 THEN repeat(md5(i::text), 3000) END FROM {};;\
         UPDATE t SET label = (rowid - 1500) * rowid * rowid * rowid WHERE rowid % 5 = 0;;\
         UPDATE t SET label = (rowid - 1500) / 3.0 WHERE rowid % 5 = 1;;\
         UPDATE t SET label = name WHERE rowid % 5 = 2;;\
         UPDATE t SET label = randomblob(rowid % 4) WHERE rowid % 5 = 3",
        format_series(3000)
    );
    let fixture = Fixture::create_with_config(config, &sql).await;
    let [mut client] = fixture.connect();
    for columns in [
        "label",
        "label DESC, amount",
        "amount DESC, span",
        "span, name DESC",
        "long",
    ] {
        client
            .query(&format!(
                "DROP INDEX IF EXISTS t_label;; CREATE INDEX t_label ON t({columns})"
            ))
            .await;
        assert_eq!(
            client.query("PRAGMA integrity_check").await,
            ["ok"],
            "{columns}"
        );
    }
}

#[tokio::test]
async fn drop_frees_the_overflow_pages_of_a_file_with_reserved_bytes() {
    for reserved_size in [12, u8::MAX] {
        // The header has the reserved size at offset 20, and the first page's content starts at its usable size.
        let mut file = edit_file(&[], "PRAGMA user_version = 1");
        file[20] = reserved_size;
        file[105..107].copy_from_slice(&(4096 - u16::from(reserved_size)).to_be_bytes());
        let script = format!(
            "CREATE TABLE t (v blob); CREATE INDEX by_value ON t (v);
            INSERT INTO t SELECT zeroblob(920 + i / 10) FROM {}",
            format_series(900)
        );
        let storage = open_file(&edit_file(&file, &script)).storage.replay();
        let [mut client] = Fixture::open(storage, create_config(200)).connect();
        client.query("DROP INDEX by_value").await;
        assert_eq!(client.query("PRAGMA integrity_check").await, ["ok"]);
    }
}

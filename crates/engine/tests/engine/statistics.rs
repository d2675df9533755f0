//! Statistics follow the rows without `ANALYZE`, and choose among plans without changing a result.

use std::collections::BTreeSet;

use bytes::Bytes;
use tenure_engine::{Database, DatabaseConfig};
use tenure_protocol::page::StartupImage;
use tenure_protocol::statement::{Execution, Step};
use tenure_protocol::{ClusterVersion, IsolationLevel, SqlState};

use crate::cursor_snapshots::{create_opening, run_steps};
use crate::locking_cursors::{fetch_rows, run_step};
use crate::moves::hand_off;
use crate::support::*;

pub const SCHEMA: &str = "CREATE TABLE orders(id int PRIMARY KEY, customer int, status text, total numeric, day date, note text, address text);;
    CREATE INDEX by_customer ON orders(customer, address);; CREATE INDEX by_day ON orders(day DESC);;
    CREATE INDEX by_total ON orders(total);; CREATE INDEX by_status ON orders(status)";
/// Customer 0 has a third of the rows, and one order in 1,000 is pending.
pub const ROWS: &str = "INSERT INTO orders SELECT i, CASE WHEN i % 3 = 0 THEN 0 ELSE i * 7 % 2000 END,
    CASE WHEN i % 1000 = 0 THEN 'pending' ELSE 'shipped' END, i * 13 % 10000 / 10.0, date '2020-01-01' + (20000 - i) / 20,
    CASE WHEN i % 10 = 0 THEN 'gift' END FROM generate_series(1, 20000) AS i";
/// Without statistics, SQLite takes the narrowest index.
const LOOKUP: &str = "SELECT id FROM orders WHERE customer = 7 AND status = 'shipped'";

async fn create_fixture() -> Fixture {
    Fixture::create(&format!("{SCHEMA};; {ROWS}")).await
}

pub fn create_bound_step(sql: &str, parameters: &[Option<&str>]) -> Step {
    let convert = |it: &Option<&str>| it.map(|text| Bytes::copy_from_slice(text.as_bytes()));
    Step::Execute(Execution {
        parameters: parameters.iter().map(convert).collect(),
        ..create_execution(sql)
    })
}

/// Returns the index of the first loop of `sql`, or else that line of its plan.
pub async fn find_index(client: &mut Client, sql: &str, parameters: &[Option<&str>]) -> String {
    let step = create_bound_step(&format!("EXPLAIN QUERY PLAN {sql}"), parameters);
    let rows = run_steps(client, vec![step]).await.unwrap();
    let line = rows[0].rsplit('|').next().unwrap();
    let name = line
        .split_once("INDEX ")
        .map(|it| it.1.split(' ').next().unwrap());
    name.unwrap_or(line).to_owned()
}

#[tokio::test(start_paused = true)]
async fn bulk_load_leads_to_statistics_without_a_commit() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    assert_eq!(fixture.storage.statistics_request_count.get(), 1);
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_status");
    let lsn = fixture.database.get_head_lsn();
    fixture.database.refresh_statistics().await;
    assert_eq!(fixture.database.get_head_lsn(), lsn);
    for (condition, expected) in [
        ("customer = 7 AND status = 'shipped'", "by_customer"),
        ("customer = 0 AND status = 'pending'", "by_status"),
        ("status = 'shipped' AND day = '2020-03-01'", "by_day"),
        (
            "status = 'shipped' AND day BETWEEN '2020-03-01' AND '2020-03-05'",
            "by_day",
        ),
        ("day > '2020-03-01' AND total < 5.5", "by_total"),
        ("day > date '2022-09-01' + 20 AND total < 500", "by_day"),
        ("day < current_date AND total > 990", "by_total"),
        ("customer IN (0, 7) AND total BETWEEN 1 AND 20", "by_total"),
        (
            "customer IN (8, 7) AND total BETWEEN 1 AND 200",
            "by_customer",
        ),
        ("status IS NULL AND customer = 7", "by_status"),
    ] {
        let sql = format!("SELECT note FROM orders WHERE {condition}");
        assert_eq!(
            find_index(&mut client, &sql, &[]).await,
            expected,
            "{condition}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn statistics_follow_growth_from_empty_and_a_change_of_values() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client] = fixture.connect();
    assert_eq!(fixture.storage.statistics_request_count.get(), 0);
    for start in (0..3000).step_by(20) {
        let end = start + 19;
        let sql = format!(
            "INSERT INTO orders(id, customer, status) SELECT i, i, 'shipped' FROM generate_series({start}, {end}) AS i"
        );
        client.query(&sql).await;
        fixture.database.refresh_statistics().await;
    }
    assert!(fixture.storage.statistics_request_count.get() < 15);
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_customer");
    client
        .query("UPDATE orders SET customer = 7, status = id")
        .await;
    fixture.database.refresh_statistics().await;
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_status");
}

#[tokio::test(start_paused = true)]
async fn small_table_keeps_its_lookups() {
    let fixture = Fixture::create(&format!(
        "{SCHEMA};; INSERT INTO orders(id, customer) SELECT generate_series(1, 20), 7;; ANALYZE"
    ))
    .await;
    let [mut client] = fixture.connect();
    for condition in ["customer = 7", "customer IN (7, 8, 9, 10, 11, 12, 13, 14)"] {
        let sql = format!("SELECT note FROM orders WHERE {condition}");
        assert_eq!(find_index(&mut client, &sql, &[]).await, "by_customer");
    }
}

#[tokio::test(start_paused = true)]
async fn each_execution_gets_the_plan_for_its_values() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    fixture.database.refresh_statistics().await;
    let sql = "SELECT note FROM orders WHERE customer = $1 AND status = $2 AND day >= $3";
    for _ in 0..2 {
        for (values, expected) in [
            (["7", "shipped", "2020-01-01"], "by_customer"),
            (["0", "pending", "2020-01-01"], "by_status"),
            (["0", "shipped", "2022-09-20"], "by_day"),
        ] {
            assert_eq!(
                find_index(&mut client, sql, &values.map(Some)).await,
                expected
            );
        }
    }
}

#[tokio::test]
async fn workers_and_literals_get_the_plan_for_their_values() {
    let setup =
        "CREATE TABLE item(id int PRIMARY KEY, rank int, note text);; CREATE INDEX ON item(rank);;
        INSERT INTO item SELECT i, -i FROM generate_series(1, 5000) AS i;; ANALYZE";
    for workers in [None, Some(start_workers(1))] {
        let config = DatabaseConfig {
            workers,
            ..DatabaseConfig::default()
        };
        let [mut client] = Fixture::create_with_config(config, setup).await.connect();
        // The first row shows which index the query has used.
        for (max_id, min_rank, expected) in
            [(20, -4000, "1|NULL"), (4000, -20, "20|NULL")].repeat(2)
        {
            let sql =
                format!("SELECT id, note FROM item WHERE id <= {max_id} AND rank >= {min_rank}");
            assert_eq!(client.query(&sql).await[0], expected, "{sql}");
            let values = [max_id, min_rank].map(|it| it.to_string());
            let sql = "SELECT id, note FROM item WHERE id <= $1 AND rank >= $2";
            let step = create_bound_step(sql, &[Some(&values[0]), Some(&values[1])]);
            assert_eq!(
                run_steps(&mut client, vec![step]).await.unwrap()[0],
                expected
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn sample_outdates_only_the_plans_of_its_table() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    client
        .query("CREATE TABLE other(id int PRIMARY KEY, n int);; INSERT INTO other VALUES (1, 1)")
        .await;
    fixture.database.refresh_statistics().await;
    let statements = [
        "SELECT id FROM other WHERE n = 1",
        "SELECT note FROM orders WHERE id = 1",
        LOOKUP,
    ];
    for sql in statements {
        client.query(sql).await;
    }
    // Only a statement whose plan is cached can join a batch.
    let list_cached = |client: &Client| {
        statements.map(|sql| {
            let request = tenure_protocol::statement::Request {
                state: client.state,
                timeouts: client.timeouts,
                steps: parse_steps(sql),
            };
            client.database.execute_batch(&[(client.id, request)])[0].is_some()
        })
    };
    client.query("UPDATE orders SET note = 'gift' WHERE id % 10 = 0;; UPDATE orders SET total = total + 1 WHERE id % 5 = 0").await;
    let request_count = fixture.storage.statistics_request_count.get();
    fixture.database.refresh_statistics().await;
    assert_eq!(list_cached(&client), [true; 3]);
    client.query("DELETE FROM orders WHERE id > 10000").await;
    assert_eq!(
        fixture.storage.statistics_request_count.get(),
        request_count + 1
    );
    fixture.database.refresh_statistics().await;
    assert_eq!(list_cached(&client), [true, true, false]);
}

#[tokio::test(start_paused = true)]
async fn sample_of_a_cold_table_fetches_few_pages() {
    let fixture = create_fixture().await.reopen(10_000);
    let [mut client] = fixture.connect();
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_status");
    fixture.storage.fetches.take();
    fixture.database.refresh_statistics().await;
    let page_count: usize = fixture.storage.fetches.take().iter().map(|it| it.0).sum();
    assert!(
        page_count < fixture.database.get_page_count() as usize / 8,
        "{page_count}"
    );
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_customer");
}

#[tokio::test(start_paused = true)]
async fn sample_that_waits_for_a_page_delays_no_session_or_freeze() {
    let fixture = create_fixture().await.reopen(10_000);
    let [mut client] = fixture.connect();
    client.query("CREATE TABLE other(n int)").await;
    find_index(&mut client, LOOKUP, &[]).await;
    fixture.storage.are_fetches_paused.send_replace(true);
    let mut refresh = std::pin::pin!(fixture.database.refresh_statistics());
    let timeout = std::time::Duration::from_secs(1);
    assert!(
        tokio::time::timeout(timeout, refresh.as_mut())
            .await
            .is_err()
    );
    client
        .query("INSERT INTO other VALUES (1);; ALTER TABLE other ADD m int")
        .await;
    assert_eq!(fixture.database.try_freeze(), Ok(Vec::new()));
    fixture.storage.do_fetches_fail.set(true);
    fixture.storage.are_fetches_paused.send_replace(false);
    refresh.await;
}

#[tokio::test(start_paused = true)]
async fn hints_and_handoffs_carry_statistics() {
    let fixture = create_fixture().await;
    fixture.database.refresh_statistics().await;
    let writer_hints = fixture.database.take_new_hints().unwrap();
    assert_eq!(fixture.database.take_new_hints(), None);
    let open = |writer_hints: &[u8]| {
        let storage = fixture.storage.replay();
        let image = StartupImage {
            writer_hints: Bytes::copy_from_slice(writer_hints),
            ..storage.get_empty_image()
        };
        let database = Database::open(DatabaseConfig::default(), image, storage.clone()).unwrap();
        Fixture { storage, database }
    };
    let (woken, candidate, mut generation) = (open(&writer_hints), open(&[]), None);
    (candidate.database)
        .install_statistics(&fixture.database.export_statistics(&mut generation).unwrap());
    assert_eq!(fixture.database.export_statistics(&mut generation), None);
    for successor in [&woken, &candidate] {
        let [mut client] = successor.connect();
        assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_customer");
        assert_eq!(successor.storage.statistics_request_count.get(), 0);
    }
    assert_eq!(woken.database.take_new_hints(), None);

    for index in (0..writer_hints.len()).step_by(101) {
        let mut hints = writer_hints.to_vec();
        hints[index] ^= 0xA5;
        let [mut client] = open(&hints).connect();
        let sql = "SELECT count(*) FROM orders WHERE customer = 7 AND day > '2020-01-01' AND total < 1000 AND note IS NULL";
        assert_eq!(client.query(sql).await, ["7"]);
    }

    // These hints are older than the log.
    let [mut client] = fixture.connect();
    client.query("INSERT INTO orders(id, customer, status) SELECT i, 7, i FROM generate_series(30000, 200000) AS i").await;
    let woken = open(&writer_hints);
    let [mut client] = woken.connect();
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_customer");
    woken.database.refresh_statistics().await;
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_status");
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sampled_before_cluster_version_7() {
    let fixture = Fixture::open(Default::default(), DatabaseConfig::default());
    fixture.storage.cluster_version.set(Some(ClusterVersion(6)));
    let [mut client] = fixture.connect();
    client.query(&format!("{SCHEMA};; {ROWS}")).await;
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_status");
    assert_eq!(fixture.storage.statistics_request_count.get(), 0);
    client.query("ANALYZE").await;
    assert_eq!(
        client.query("SELECT count(*) FROM sqlite_stat1").await,
        ["4"]
    );
    assert_eq!(fixture.database.take_new_hints(), None);
    assert_eq!(fixture.database.export_statistics(&mut None), None);

    fixture.storage.cluster_version.set(None);
    client
        .query("UPDATE orders SET customer = 7, status = id")
        .await;
    fixture.database.refresh_statistics().await;
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_status");
}

#[tokio::test(start_paused = true)]
async fn analyze_sees_its_transaction_and_is_corrected_after_a_rollback() {
    let fixture = create_fixture().await;
    let [mut client, mut other] = fixture.connect();
    other
        .query("BEGIN;; UPDATE orders SET note = '' WHERE id = 1")
        .await;
    client
        .query("BEGIN;; ANALYZE orders (customer, status);; COMMIT;; VACUUM ANALYZE orders")
        .await;
    other.query("COMMIT").await;
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_customer");
    client
        .expect_error("ANALYZE orders (missing)", SqlState::UNDEFINED_COLUMN)
        .await;
    client
        .query("BEGIN;; UPDATE orders SET customer = 7, status = id;; ANALYZE")
        .await;
    let mut refresh = std::pin::pin!(fixture.database.refresh_statistics());
    let timeout = std::time::Duration::from_secs(1);
    assert!(
        tokio::time::timeout(timeout, refresh.as_mut())
            .await
            .is_err()
    );
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_status");
    client.query("ROLLBACK").await;
    refresh.await;
    assert_eq!(find_index(&mut client, LOOKUP, &[]).await, "by_customer");
}

#[tokio::test(start_paused = true)]
async fn statistics_follow_schema_changes() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    for (change, table) in [
        (
            "DROP INDEX by_status;; CREATE INDEX by_status ON orders(status)",
            "orders",
        ),
        ("ALTER TABLE orders ALTER customer TYPE numeric", "orders"),
        ("VACUUM", "orders"),
        ("ALTER TABLE orders DROP note", "orders"),
        ("ALTER TABLE orders RENAME TO renamed", "renamed"),
    ] {
        fixture.database.refresh_statistics().await;
        client.query(change).await;
        let sql = LOOKUP.replace("orders", table);
        assert_eq!(client.query(&sql).await.len(), 7, "{change}");
        fixture.database.refresh_statistics().await;
        assert_eq!(
            find_index(&mut client, &sql, &[]).await,
            "by_customer",
            "{change}"
        );
    }
    client.query("DROP TABLE renamed").await;
    fixture.database.refresh_statistics().await;
    assert_eq!(fixture.database.export_statistics(&mut None), None);
}

#[tokio::test(start_paused = true)]
async fn cursor_keeps_its_plan_whatever_statistics_its_writer_has() {
    // One index returns ascending ids, and the other descending ones.
    let setup = "CREATE TABLE item(id int PRIMARY KEY, a int, b int, rank int, note text);;
        CREATE INDEX by_a ON item(a, rank);; CREATE INDEX by_b ON item(b);;
        INSERT INTO item SELECT i, i % 30, 1, -i FROM generate_series(1, 3000) AS i;;
        CREATE FUNCTION list_ids() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM item WHERE a = 2 AND b = 1 AND note IS NULL'";
    for sql in [
        "SELECT id FROM item WHERE a = 2 AND b = 1 AND note IS NULL",
        "SELECT * FROM list_ids()",
    ] {
        for (has_first, is_moved) in [(false, false), (false, true), (true, true)] {
            let fixture = Fixture::create(setup).await;
            let [mut client, mut other] = fixture.connect();
            client.state.isolation.database = IsolationLevel::RepeatableRead;
            client
                .query(if has_first {
                    "ANALYZE;; BEGIN"
                } else {
                    "BEGIN"
                })
                .await;
            let first_rows = run_step(&mut client, create_opening(1, sql, 10)).await;
            if is_moved {
                hand_off(&fixture, [&mut client, &mut other]);
            }
            if !has_first {
                other.query("ANALYZE").await;
            }
            let new_rows = other.query(sql).await;
            assert_ne!(new_rows[..10].join(" "), first_rows, "{sql}");
            let rows = format!("{first_rows} {}", fetch_rows(&mut client, 200).await);
            assert_eq!(BTreeSet::from_iter(rows.split(' ')).len(), 100, "{sql}");
            assert_eq!(other.query(sql).await, new_rows, "{sql}");
        }
    }
}

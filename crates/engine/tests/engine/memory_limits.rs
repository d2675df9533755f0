//! What a statement or a transaction holds is charged, and stops growing at the node's limit.

use std::pin::pin;

use tenure_engine::NodeMemory;
use tenure_protocol::SqlState;

use crate::neighbours::create_fixture;
use crate::support::*;

/// SQLite retries an allocation for a page cache, so that refusal does not fail the statement by itself.
#[tokio::test]
async fn statement_stops_at_its_first_refused_allocation() {
    const LIMIT_BYTES: usize = 16 << 20;
    static MEMORY: NodeMemory = NodeMemory::new(LIMIT_BYTES, usize::MAX);
    let rows = format!(
        "SELECT hex(zeroblob(200)) || i FROM {}",
        format_series(3000)
    );
    let setup = format!("CREATE TABLE t(x text);; INSERT INTO t {rows}");
    let fixture = create_fixture(&MEMORY, &setup).await;
    let [mut client] = fixture.connect();
    for term in [
        "count(DISTINCT x || '#')",
        "count(x IN (SELECT x || '#' FROM t))",
        "(SELECT count(*) FROM (SELECT x || '#' FROM t UNION SELECT '') u)",
        "(WITH c AS MATERIALIZED (SELECT x || '#' AS y FROM t) SELECT count(y) FROM c)",
    ] {
        let terms = Vec::from_iter((0..40).map(|index| term.replace('#', &index.to_string())));
        let sql = format!("SELECT count(*), {} FROM t", terms.join(", "));
        let mut query = pin!(client.expect_error(&sql, SqlState::OUT_OF_MEMORY));
        while futures::poll!(&mut query).is_pending() {
            let used_bytes = MEMORY.get_working_bytes();
            assert!(used_bytes < LIMIT_BYTES, "{term} took {used_bytes} bytes");
            tokio::task::yield_now().await;
        }
    }
    assert_eq!(client.query("SELECT count(*) FROM t").await, ["3000"]);
}

#[tokio::test]
async fn pending_rows_of_functions_count_against_the_nodes_memory() {
    static MEMORY: NodeMemory = NodeMemory::new(16 << 20, usize::MAX);
    let fixture = create_fixture(&MEMORY, "SELECT 1").await;
    let [mut client] = fixture.connect();
    for call in [
        "unnest(string_to_array(repeat('a', 30000), NULL))",
        "regexp_matches(repeat('a', 100000), '((((((((((.*))))))))))', 'g')",
    ] {
        let sources = Vec::from_iter((0..30).map(|index| format!("{call} s{index}")));
        let sql = format!("SELECT 1 FROM {} LIMIT 1", sources.join(", "));
        client.expect_error(&sql, SqlState::OUT_OF_MEMORY).await;
        assert_eq!(
            client.query(&format!("SELECT 1 FROM {call} LIMIT 1")).await,
            ["1"]
        );
    }
}

/// One row of a temp table changes repeatedly, so only the events grow.
#[tokio::test]
async fn foreign_key_events_count_against_the_nodes_memory() {
    static MEMORY: NodeMemory = NodeMemory::new(16 << 20, usize::MAX);
    let fixture = create_fixture(&MEMORY, "SELECT 1").await;
    for (clause, expected) in [
        ("", None),
        (
            "REFERENCES p (k) DEFERRABLE INITIALLY DEFERRED",
            Some(SqlState::OUT_OF_MEMORY),
        ),
    ] {
        let [mut client] = fixture.connect();
        let setup = format!(
            "DISCARD TEMP;; CREATE TEMP TABLE p(id integer PRIMARY KEY, k text UNIQUE);; CREATE TEMP TABLE c(k text {clause});;
             CREATE TEMP TABLE e(n int);; INSERT INTO p VALUES (1, '');;
             CREATE TEMP TRIGGER change_key AFTER INSERT ON e BEGIN UPDATE p SET k = hex(zeroblob(5000)) || new.n; END"
        );
        client.query(&setup).await;
        let sql = "BEGIN;; INSERT INTO e SELECT generate_series FROM generate_series(1, 3000)";
        assert_eq!(
            client.try_query(sql).await.err().map(|it| it.state),
            expected
        );
        assert_eq!(
            client.query("ROLLBACK;; SELECT length(k) FROM p").await,
            ["0"]
        );
        assert!(MEMORY.get_working_bytes() < 4 << 20);
    }
}

/// Together, the plans of each round are several times as large as the node's limit.
#[tokio::test]
async fn cached_plans_do_not_exhaust_working_memory() {
    static MEMORY: NodeMemory = NodeMemory::new(32 << 20, usize::MAX);
    let fixture = create_fixture(&MEMORY, &format_view_setup()).await;
    let neighbor_fixture = create_fixture(&MEMORY, "CREATE TABLE t(x)").await;
    let ([mut client], [mut neighbor]) = (fixture.connect(), neighbor_fixture.connect());
    // A write transaction and a temp table each keep the connection out of the pool.
    for prelude in [
        &[][..],
        &["BEGIN", "INSERT INTO t(c0) VALUES (0)"],
        &["ROLLBACK", "CREATE TEMP TABLE scratch(x integer)"],
    ] {
        for sql in prelude {
            client.query(sql).await;
        }
        for index in 0..200 {
            assert!(client.query(&format_view_query(index)).await.is_empty());
        }
        let sql = "SELECT length(hex(zeroblob(1500000)))";
        assert_eq!(neighbor.query(sql).await, ["3000000"]);
    }
}

/// The plans would take under half of the node's limit, and the statement needs over half.
#[tokio::test]
async fn cached_plans_take_no_memory_from_a_large_statement() {
    static MEMORY: NodeMemory = NodeMemory::new(32 << 20, usize::MAX);
    let fixture = create_fixture(&MEMORY, &format_view_setup()).await;
    let neighbor_fixture = create_fixture(&MEMORY, "CREATE TABLE t(x)").await;
    let ([mut client], [mut neighbor]) = (fixture.connect(), neighbor_fixture.connect());
    for index in 0..60 {
        for session in [&mut neighbor, &mut client] {
            let sql = "SELECT length(hex(zeroblob(7000000)))";
            assert_eq!(session.query(sql).await, ["14000000"]);
        }
        assert!(client.query(&format_view_query(index)).await.is_empty());
    }
}

fn format_view_setup() -> String {
    let columns = Vec::from_iter((0..20).map(|index| format!("c{index} integer"))).join(", ");
    let branches = ["SELECT * FROM t"; 60].join(" UNION ALL ");
    format!("CREATE TABLE t({columns});; CREATE VIEW v AS {branches}")
}

fn format_view_query(index: usize) -> String {
    let (filter_index, order_index) = (index / 20, index % 20);
    format!("SELECT * FROM v WHERE c{filter_index} = 1 ORDER BY c{order_index}")
}

#[tokio::test]
async fn locking_loop_needs_no_log_of_the_rows_that_it_has_passed() {
    static MEMORY: NodeMemory = NodeMemory::new(16 << 20, usize::MAX);
    let setup = "CREATE TABLE job(id int PRIMARY KEY, state int);; INSERT INTO job SELECT i, 0 FROM generate_series(1, 600) i";
    let [mut client] = create_fixture(&MEMORY, setup).await.connect();
    let sql = "DO $$ DECLARE item record; BEGIN
        CREATE TABLE extra(x int);
        FOR item IN SELECT id FROM job FOR UPDATE LOOP UPDATE job SET state = state + 1 WHERE id <= item.id; END LOOP;
    END $$;; SELECT sum(state) FROM job";
    assert_eq!(client.query(sql).await, ["180300"]);
}

#[tokio::test]
async fn locking_cursor_reports_the_limit_that_stopped_the_log_of_its_table() {
    static MEMORY: NodeMemory = NodeMemory::new(16 << 20, usize::MAX);
    let setup = "CREATE TABLE job(id int PRIMARY KEY, state int);; INSERT INTO job SELECT i, 0 FROM generate_series(1, 2000) i";
    let [mut client] = create_fixture(&MEMORY, setup).await.connect();
    let sql = "DO $$ DECLARE jobs CURSOR FOR SELECT id FROM job FOR UPDATE; item record; BEGIN
        CREATE TABLE extra(x int);
        OPEN jobs;
        FOR i IN 1..100 LOOP UPDATE job SET state = i WHERE id > 1; END LOOP;
        FETCH jobs INTO item;
    END $$";
    let error = client.expect_error(sql, SqlState::OUT_OF_MEMORY).await;
    assert!(
        error
            .context
            .as_deref()
            .is_some_and(|it| it.ends_with("at FETCH")),
        "{error:?}"
    );
}

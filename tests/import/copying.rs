//! What the source does while its tables are copied.

use crate::command::{Fixture, RunningImport};
use crate::support::{PostgresVersion, wait_until};
use crate::{connect_to, query_lines};

const GATEWAYS: [&str; 2] = ["gateway-1", "gateway-2"];

/// Returns when each session of the copy has locked one of `t0` to `t3`, and waits for a paused gateway. `last` is unread.
async fn start_paused_copy() -> (Fixture, RunningImport) {
    let create_table = |(name, row_count)| {
        format!(
            "CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} SELECT generate_series(1, {row_count});"
        )
    };
    let tables = [
        ("t0", 20_000),
        ("t1", 20_000),
        ("t2", 20_000),
        ("t3", 20_000),
        ("last", 30_000),
    ];
    let fixture = Fixture::start(PostgresVersion::V18, &tables.map(create_table).concat()).await;
    // The slot's creation waits for this transaction.
    let other = connect_to(&fixture.source_uri).await;
    other
        .batch_execute("BEGIN; UPDATE last SET n = 1 WHERE id = 1")
        .await
        .unwrap();
    let mut import = fixture.start_import(&["--follow"]);
    import.wait_for_text("Creating the replication slot").await;
    GATEWAYS
        .iter()
        .for_each(|id| fixture.cluster.pause_node(id));
    other.batch_execute("COMMIT").await.unwrap();
    let query =
        "SELECT count(DISTINCT relation) FROM pg_locks WHERE relation::regclass::text ~ '^t.$'";
    wait_until("four tables are locked", async || {
        query_lines(&fixture.source, query).await == ["4"]
    })
    .await;
    (fixture, import)
}

#[tokio::test]
async fn a_copy_releases_its_lock_for_a_waiting_statement() {
    let (fixture, import) = start_paused_copy().await;
    fixture
        .source
        .batch_execute("SET lock_timeout = '60s'; ALTER TABLE t0 ADD m int")
        .await
        .unwrap();
    GATEWAYS
        .iter()
        .for_each(|id| fixture.cluster.resume_node(id));
    import.expect_error(&["Nothing was imported"]).await;
    fixture.assert_nothing_remains().await;
}

#[tokio::test]
async fn a_table_that_is_truncated_before_its_copy_ends_equal() {
    let (fixture, mut import) = start_paused_copy().await;
    for change in [
        "UPDATE last SET n = 2 WHERE id = 2",
        "TRUNCATE last",
        "INSERT INTO last VALUES (2, 3)",
    ] {
        fixture.source.batch_execute(change).await.unwrap();
    }
    GATEWAYS
        .iter()
        .for_each(|id| fixture.cluster.resume_node(id));
    import.wait_for_text("following").await;
    import.interrupt().expect_success().await;
    fixture.assert_equal().await;
}

#[tokio::test]
async fn a_value_beyond_the_limit_on_statements_is_copied_and_followed() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1, repeat('a', 20000000))";
    let fixture = Fixture::start(PostgresVersion::V18, schema).await;
    let import = fixture.start_following().await;
    let changes = "INSERT INTO t SELECT 2, body || 'b' FROM t; UPDATE t SET id = 3 WHERE id = 1";
    fixture.source.batch_execute(changes).await.unwrap();
    import.interrupt().expect_success().await;
    fixture.assert_equal().await;
}

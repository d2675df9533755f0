//! psql's scripts, `\copy` and descriptions.

use tokio::process::Command;

use crate::start_shop;
use crate::support::{TENURE, TestCluster, TestDatabase, run_client};

/// Runs `script` in the cluster's directory, and returns its output without trailing spaces.
async fn run_script(cluster: &TestCluster, database: &TestDatabase, script: &str) -> String {
    std::fs::write(cluster.get_data_path().join("script.sql"), script).unwrap();
    let mut command = Command::new("psql");
    command
        .args([
            "-Xq",
            "-v",
            "ON_ERROR_STOP=1",
            "-f",
            "script.sql",
            &database.uri,
        ])
        .current_dir(cluster.get_data_path())
        .env("TENURE", TENURE)
        .env("TENURE_DATA_DIR", cluster.get_data_path());
    let output = run_client(&mut command).await;
    let lines: Vec<_> = output.trim_end().lines().map(str::trim_end).collect();
    lines.join("\n")
}

#[tokio::test]
async fn script_keeps_its_session_through_a_handoff() {
    let (cluster, database) = start_shop().await;
    let node = cluster.get_writer_node("shop").await;
    let input = "n\r\n10\r\n20\r\n";
    std::fs::write(cluster.get_data_path().join("input.csv"), input).unwrap();
    let script = r#"
        \pset tuples_only on
        \pset format unaligned
        \copy items (n) FROM input.csv CSV HEADER
        CREATE TEMP TABLE scratch AS SELECT sum(n) AS total FROM items;
        PREPARE add (int) AS SELECT total + $1 FROM scratch;
        \! "$TENURE" db move shop >&2
        EXECUTE add (3);
        \set FETCH_COUNT 1
        SELECT n FROM items ORDER BY n DESC;
        \unset FETCH_COUNT
        \set ON_ERROR_STOP off
        \set ON_ERROR_ROLLBACK on
        BEGIN;
        INSERT INTO items (n) VALUES (10);
        \echo :SQLSTATE
        INSERT INTO items (n) VALUES (NULL) RETURNING id \gset
        COMMIT;
        \echo :id
    "#;
    // The failed insert has used id 3, as in PostgreSQL.
    assert_eq!(
        run_script(&cluster, &database, script).await,
        "33\n20\n10\n23505\n4"
    );
    assert_ne!(cluster.get_writer_node("shop").await, node);

    cluster.stop_writer("shop").await;
    let output = run_script(&cluster, &database, r"\copy items TO STDOUT").await;
    assert_eq!(output, "1\t10\n2\t20\n4\t\\N");
}

#[tokio::test]
async fn tables_are_listed_and_described() {
    let (cluster, database) = start_shop().await;
    let script = r"
        CREATE TABLE orders (
          id uuid PRIMARY KEY,
          item_id bigint NOT NULL REFERENCES items (id),
          created_at timestamptz DEFAULT now(),
          amount integer CHECK (amount > 0)
        );
        CREATE INDEX orders_by_item ON orders (item_id, amount);
        \dt
        \d orders
    ";
    let output = run_script(&cluster, &database, script).await;
    assert_eq!(output, include_str!("psql_descriptions.txt").trim_end());
}

#[tokio::test]
async fn oids_and_comments_survive_changes_a_wake_and_a_branch() {
    let (cluster, database) = start_shop().await;
    let query = r"\t on
        SELECT oid, obj_description(oid) FROM pg_class WHERE relnamespace = 2200 AND relname <> 'other' ORDER BY 1";
    let schema = "CREATE TABLE other (n int); CREATE TABLE last (n int UNIQUE); COMMENT ON TABLE last IS 'text'";
    run_script(&cluster, &database, schema).await;
    let expected = run_script(&cluster, &database, query).await;

    let changes = "DROP TABLE other; ALTER TABLE items ALTER n TYPE text; ALTER TABLE last RENAME TO renamed; VACUUM";
    run_script(&cluster, &database, changes).await;
    cluster.stop_writer("shop").await;
    assert_eq!(run_script(&cluster, &database, query).await, expected);
    let branch = cluster
        .create_database(
            "branch",
            serde_json::json!({ "ancestor": { "name": "shop" } }),
        )
        .await;
    assert_eq!(run_script(&cluster, &branch, query).await, expected);
}

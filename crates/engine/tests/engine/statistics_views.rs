//! The counters of `pg_stat_user_tables`, `pg_stat_user_indexes` and `pg_stat_statements`.

use tenure_engine::DatabaseConfig;

use crate::moves::hand_off;
use crate::support::*;

const SETUP: &str = "CREATE TABLE item(id int PRIMARY KEY, code text UNIQUE, kind int, note text);; CREATE INDEX by_kind ON item(kind);;
    CREATE TABLE pair(a text, b text, n int, PRIMARY KEY (a, b));;
    INSERT INTO item SELECT i, i, i % 100 FROM generate_series(1, 3000) AS i;; INSERT INTO pair VALUES ('a', 'b', 1), ('a', 'c', 2)";
const TABLES: &str = "SELECT relname, seq_scan, seq_tup_read, idx_scan, idx_tup_fetch, n_tup_ins, n_tup_upd, n_tup_del FROM pg_stat_user_tables ORDER BY 1";

#[tokio::test]
async fn counters_include_all_threads_and_earlier_writers() {
    for workers in [None, Some(start_workers(2))] {
        let config = DatabaseConfig {
            workers,
            ..DatabaseConfig::default()
        };
        let fixture = Fixture::create_with_config(config, SETUP).await;
        let [mut client] = fixture.connect();
        let work = "SELECT count(note) FROM item;; SELECT note FROM item WHERE id = 1;; SELECT note FROM item WHERE kind = 5;;
            UPDATE item SET note = 'x' WHERE code = '7';; UPDATE pair SET n = 0 WHERE a = 'a' AND b = 'b';; DELETE FROM pair WHERE a = 'a' AND b = 'c'";
        client.query(work).await;
        // One scan is that of CREATE INDEX.
        assert_eq!(
            client.query(TABLES).await,
            ["item|2|3000|3|32|3000|1|0", "pair|0|0|2|2|2|1|1"]
        );
        let successor = hand_off(&fixture, [&mut client]);
        client.query("SELECT note FROM item WHERE kind = 6").await;
        successor.add_counters(&fixture.database.export_counters().unwrap());
        let sql =
            "SELECT indexrelname, idx_scan, idx_tup_read FROM pg_stat_user_indexes ORDER BY 1";
        assert_eq!(
            client.query(sql).await,
            [
                "by_kind|2|60",
                "item_code_key|1|1",
                "item_pkey|1|1",
                "pair_pkey|2|2"
            ]
        );
        client
            .query("DROP TABLE pair;; CREATE TABLE other(n int PRIMARY KEY)")
            .await;
        assert_eq!(client.query(TABLES).await[1], "other|0|0|0|0|0|0|0");
        client.query("SELECT pg_stat_reset()").await;
        assert_eq!(client.query(TABLES).await[0], "item|0|0|0|0|0|0|0");
    }
}

#[tokio::test]
async fn search_of_an_inverted_index_is_an_index_scan() {
    let setup = "CREATE TABLE post(id int PRIMARY KEY, tags int[]);; CREATE INDEX by_tags ON post USING gin (tags);;
        INSERT INTO post SELECT i, ARRAY[i % 100, 500] FROM generate_series(1, 3000) AS i";
    let [mut client] = Fixture::create(setup).await.connect();
    let sql = "EXPLAIN ANALYZE SELECT id FROM post WHERE tags @> ARRAY[7]";
    let plan = client.query(sql).await;
    assert!(
        plan[0].starts_with("Index Scan using by_tags on post "),
        "{plan:?}"
    );
    let sql = "SELECT idx_scan, idx_tup_read >= 30 FROM pg_stat_user_indexes WHERE indexrelname = 'by_tags'";
    assert_eq!(client.query(sql).await, ["1|t"]);
}

#[tokio::test(start_paused = true)]
async fn sizes_follow_samples_and_commits() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client] = fixture.connect();
    let sql = "SELECT reltuples, n_live_tup, n_mod_since_analyze, analyze_count, autoanalyze_count, last_autoanalyze > now() - interval '1 hour'
        FROM pg_class JOIN pg_stat_user_tables ON relid = oid WHERE oid = 'item'::regclass";
    assert_eq!(client.query(sql).await, ["-1|3000|3000|0|0|NULL"]);
    fixture.database.refresh_statistics().await;
    client.query("DELETE FROM item WHERE id <= 10").await;
    assert_eq!(client.query(sql).await, ["3000|2990|10|0|1|t"]);
    client.query("ANALYZE item").await;
    assert_eq!(client.query(sql).await, ["2990|2990|0|1|1|t"]);
}

#[tokio::test]
async fn statements_are_counted_without_their_literals() {
    let [mut client] = Fixture::create(SETUP).await.connect();
    client
        .query("CREATE EXTENSION pg_stat_statements;; SELECT pg_stat_statements_reset()")
        .await;
    client.query("SELECT id FROM item WHERE id < 10;; select id  from item /* a */ where id < 21;; UPDATE item SET note = 'secret' WHERE kind = 5").await;
    assert!(
        client
            .try_query("SELECT 1 / (id - 5) FROM item")
            .await
            .is_err()
    );
    let sql = "SELECT query, calls, rows, min_exec_time <= mean_exec_time AND mean_exec_time <= max_exec_time AND total_exec_time > 0
        FROM pg_stat_statements WHERE query LIKE '%item%' ORDER BY 1";
    assert_eq!(
        client.query(sql).await,
        [
            "SELECT id FROM item WHERE id < $1|2|29|t",
            "UPDATE item SET note = $1 WHERE kind = $2|1|30|t"
        ]
    );
    for index in 0..1500 {
        client.query(&format!("SELECT 1 AS column{index}")).await;
    }
    assert_eq!(
        client
            .query("SELECT count(*) <= 1000, max(calls) FROM pg_stat_statements")
            .await,
        ["t|2"]
    );
}

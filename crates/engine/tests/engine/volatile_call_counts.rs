//! How often, and in which order, a statement calls a volatile function.

use crate::cursor_snapshots::{create_opening, run_steps};
use crate::support::*;

#[tokio::test]
async fn cross_joined_common_table_stops_at_the_limit() {
    let setup = "CREATE TABLE task (id int PRIMARY KEY);; INSERT INTO task VALUES (1), (2), (3);;
        CREATE TABLE owner (id int PRIMARY KEY);; INSERT INTO owner VALUES (1);; CREATE SEQUENCE calls";
    let queries = ["owner.id = 1", "owner.id = 9", "n > 3"].map(|condition| {
        format!(
            "WITH numbered AS (SELECT nextval('calls') AS n FROM task)
            SELECT n FROM owner, numbered WHERE {condition} LIMIT 1"
        )
    });
    let cases = [
        (&*queries[0], "1"),
        (&queries[1], "ok"),
        ("SELECT currval('calls')", "1"),
        (&queries[2], "4"),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn query_with_a_row_limit_calls_a_function_only_for_fetched_rows() {
    let setup = "CREATE TABLE log (n int);;
        CREATE FUNCTION log_call(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES (n) RETURNING n'";
    let mut call_counts = Vec::new();
    for row_count in [1, 0] {
        let [mut client] = Fixture::create(setup).await.connect();
        client.query("BEGIN").await;
        let opening = create_opening(
            1,
            "SELECT log_call(i) FROM generate_series(1, 4) i",
            row_count,
        );
        let rows = run_steps(&mut client, vec![opening]).await.unwrap();
        assert_eq!(rows.len(), row_count as usize);
        call_counts.push(
            client
                .query_outcome("COMMIT;; SELECT count(*) FROM log")
                .await,
        );
    }
    assert_outcomes_equal(&call_counts, &["1", "0"]);
}

const COUNTED_TABLE: &str = "CREATE TABLE t (n bigint);;
    CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'";

#[tokio::test]
async fn filter_under_a_limit_sees_the_earlier_rows_of_its_insert() {
    let sql = "INSERT INTO t SELECT count_rows() FROM generate_series(1, 4) s WHERE count_rows() + 0 * s < 2 LIMIT 9 RETURNING n";
    assert_outcomes(COUNTED_TABLE, &[(sql, "0,1")]).await;
}

#[tokio::test]
async fn filter_of_an_insert_from_a_view_sees_its_earlier_rows() {
    let sql = "CREATE VIEW numbers AS SELECT generate_series AS s FROM generate_series(1, 5);;
        INSERT INTO t SELECT count_rows() FROM numbers WHERE count_rows() + 0 * s < 2 RETURNING n";
    assert_outcomes(COUNTED_TABLE, &[(sql, "0,1")]).await;
}

#[tokio::test]
async fn lag_makes_a_conditional_call_only_for_an_existing_row() {
    let sql = "SELECT lag(coalesce(nextval('s'), 0)) OVER (ORDER BY n) FROM generate_series(1, 3) n;; SELECT nextval('s')";
    assert_outcomes("CREATE SEQUENCE s", &[(sql, "NULL,1,2,3")]).await;
}

#[tokio::test]
async fn locking_clause_locks_no_row_that_a_volatile_condition_rejects() {
    let setup = "CREATE TABLE job (id int PRIMARY KEY);; INSERT INTO job VALUES (1), (2);;
        CREATE FUNCTION get_id(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN id; END'";
    let fixture = Fixture::create(setup).await;
    let [mut client, mut other] = fixture.connect();
    let sql = "BEGIN;; SELECT get_id(id) FROM job WHERE get_id(id) = 1 FOR UPDATE";
    assert_eq!(client.query(sql).await, ["1"]);
    assert_eq!(
        other
            .query("SELECT id FROM job FOR UPDATE SKIP LOCKED")
            .await,
        ["2"]
    );
}

/// PostgreSQL's order of the rows is that of the subquery under a hash join, and that of the ids under a merge join.
#[tokio::test]
async fn update_from_a_sorted_subquery_makes_one_call_for_each_row() {
    let setup = "CREATE TABLE task (id int PRIMARY KEY, position int);; INSERT INTO task VALUES (1), (2), (3);; CREATE SEQUENCE positions;;
        UPDATE task SET position = nextval('positions') FROM (SELECT id FROM task ORDER BY -id) sorted WHERE sorted.id = task.id";
    let cases = [
        ("SELECT position FROM task ORDER BY id", "1,2,3"),
        ("SELECT nextval('positions')", "4"),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn volatile_call_follows_the_end_of_a_set() {
    let sql = "SELECT nextval('s'), generate_series(1, 2);; SELECT nextval('s')";
    assert_outcomes("CREATE SEQUENCE s", &[(sql, "1|1,2|2,4")]).await;
}

#[tokio::test]
async fn guarded_subquery_precedes_the_schema_change_of_a_call() {
    let setup = "CREATE TABLE task AS SELECT generate_series(1, 3) AS id;; CREATE TABLE wide (id int);;
        CREATE FUNCTION add_column(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'ALTER TABLE wide ADD c' || id || ' int'; RETURN id; END $$";
    let sql = "SELECT CASE WHEN id > 1 THEN add_column(id) + (SELECT max(id) FROM task other WHERE other.id >= task.id) END FROM task";
    assert_outcomes(setup, &[(sql, "NULL,5,6")]).await;
}

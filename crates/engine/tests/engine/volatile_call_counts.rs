//! How often, and in which order, a statement calls a volatile function.

use crate::cursor_snapshots::{create_opening, run_steps};
use crate::support::*;

#[tokio::test]
#[should_panic(expected = "got <3; 1,2,3>")]
async fn known_issue_joined_common_table_and_sorted_update_call_like_postgres() {
    let setup = "CREATE TABLE task (id int PRIMARY KEY, position int);; INSERT INTO task VALUES (1), (2), (3);;
        CREATE TABLE owner (id int PRIMARY KEY);; INSERT INTO owner VALUES (1);; CREATE SEQUENCE calls;; CREATE SEQUENCE positions;;
        WITH numbered AS (SELECT nextval('calls') AS n FROM task) SELECT n FROM owner, numbered WHERE owner.id = 1 LIMIT 1;;
        UPDATE task SET position = nextval('positions') FROM (SELECT id FROM task ORDER BY -id) sorted WHERE sorted.id = task.id";
    let cases = [
        ("SELECT nextval('calls') - 1", "1"),
        ("SELECT position FROM task ORDER BY id", "3,2,1"),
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

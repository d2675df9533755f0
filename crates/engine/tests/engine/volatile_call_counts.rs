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

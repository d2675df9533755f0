//! A database above `max_size_bytes` must be able to shrink.

use crate::support::*;

#[tokio::test]
#[should_panic(expected = "got <ok; 53100>")]
async fn known_issue_delete_that_sets_a_key_to_null_works_above_the_size_limit() {
    let mut outcomes = Vec::new();
    for action in ["CASCADE", "SET NULL"] {
        let fixture = Fixture::create(&format!(
            "CREATE TABLE parent (id int PRIMARY KEY);; INSERT INTO parent VALUES (1), (2);;
            CREATE TABLE child (id int REFERENCES parent ON DELETE {action});;
            INSERT INTO child SELECT 1 + (i % 10 = 0)::int FROM generate_series(1, 1500) i;; CREATE INDEX ON child (id)"
        ))
        .await;
        fixture.database.set_max_size_bytes(Some(1));
        let [mut client] = fixture.connect();
        outcomes.push(
            client
                .query_outcome("DELETE FROM parent WHERE id = 2")
                .await,
        );
    }
    assert_outcomes_equal(&outcomes, &["ok"; 2]);
}

//! A cursor that has been declared, and has not returned a row yet.

use tenure_protocol::IsolationLevel;
use tenure_protocol::statement::{CursorId, RowLimit, Step};

use crate::cursor_snapshots::{create_opening, run_steps};
use crate::support::*;

#[tokio::test]
async fn session_with_a_temp_table_writes_beside_a_locking_cursor() {
    let setup =
        "CREATE TABLE task (id int);; INSERT INTO task VALUES (7);; CREATE TABLE log (n int)";
    let [mut client, mut other] = Fixture::create(setup).await.connect();
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    client
        .query("CREATE TEMP TABLE scratch (n int);; BEGIN")
        .await;
    let opening = create_opening(1, "SELECT id FROM task FOR UPDATE", 0);
    run_steps(&mut client, vec![opening]).await.unwrap();
    other.query("INSERT INTO log VALUES (1)").await;
    client.query("INSERT INTO log VALUES (2)").await;
    let fetch = Step::Fetch(RowLimit {
        cursor: CursorId(1),
        row_count: 1,
    });
    assert_eq!(run_steps(&mut client, vec![fetch]).await.unwrap(), ["7"]);
}

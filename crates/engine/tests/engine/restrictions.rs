//! What exempts a write from the check of `RESTRICT` keys.

use tenure_protocol::SqlState;

use crate::support::Fixture;

#[tokio::test]
async fn deferral_or_a_trigger_lets_a_cascade_remove_the_child() {
    for options in ["", "WITHOUT ROWID"] {
        let fixture = Fixture::create(&format!("CREATE TABLE p (id int PRIMARY KEY) {options};;
            CREATE TABLE q (id int PRIMARY KEY REFERENCES p ON DELETE CASCADE);;
            CREATE TABLE c (a int REFERENCES p ON DELETE RESTRICT, b int REFERENCES q ON DELETE CASCADE, PRIMARY KEY (a, b)) {options};;
            INSERT INTO p VALUES (1);; INSERT INTO q VALUES (1);; INSERT INTO c VALUES (1, 1)")).await;
        let [mut client] = fixture.connect();
        for exemption in [
            "PRAGMA defer_foreign_keys = ON",
            "CREATE TRIGGER g BEFORE DELETE ON p BEGIN DELETE FROM c; END",
        ] {
            for sql in ["BEGIN", exemption, "DELETE FROM p", "ROLLBACK"] {
                client.query(sql).await;
            }
            client
                .expect_error("DELETE FROM p", SqlState::FOREIGN_KEY_VIOLATION)
                .await;
        }
        client.query("PRAGMA foreign_keys = OFF").await;
        client.query("DELETE FROM p").await;
    }
}

#[tokio::test]
async fn checked_deletions_of_different_rows_do_not_wait() {
    let tables = String::from_iter((1..300).map(|index| format!(
        "CREATE TABLE t{index} (id int PRIMARY KEY REFERENCES t{} ON DELETE CASCADE, root int UNIQUE REFERENCES t0 ON DELETE RESTRICT);;", index / 2)));
    let fixture = Fixture::create(&format!(
        "CREATE TABLE t0 (id int PRIMARY KEY);; {tables}
        INSERT INTO t0 VALUES (1), (2);; INSERT INTO t1 VALUES (1), (2)"
    ))
    .await;
    let mut clients = fixture.connect::<2>();
    for (client, id) in clients.iter_mut().zip(1..) {
        client.timeouts.lock_ms = 1;
        client.query("BEGIN").await;
        client
            .query(&format!("DELETE FROM t0 WHERE id = {id}"))
            .await;
    }
    for client in &mut clients {
        client.query("COMMIT").await;
    }
}

//! What exempts a write from the early check of `RESTRICT` and `NO ACTION` keys.

use tenure_protocol::SqlState;

use crate::support::Fixture;

#[tokio::test]
async fn deferral_or_a_trigger_lets_a_cascade_remove_the_child() {
    for (action, options) in [("RESTRICT", ""), ("NO ACTION", "WITHOUT ROWID")] {
        let fixture = Fixture::create(&format!("CREATE TABLE p (id int PRIMARY KEY) {options};;
            CREATE TABLE c (a int REFERENCES p ON DELETE {action}, b int REFERENCES p ON DELETE CASCADE, PRIMARY KEY (a, b)) {options};;
            INSERT INTO p VALUES (1);; INSERT INTO c VALUES (1, 1)")).await;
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

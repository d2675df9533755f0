//! A temp trigger cannot follow another session's schema change, so its session gets an error.

use tenure_protocol::SqlState;

use crate::support::*;

#[tokio::test]
async fn a_write_fails_until_an_outdated_temp_trigger_is_dropped() {
    for (change, table, is_outdated) in [
        ("ALTER TABLE t RENAME TO u", "u", true),
        (
            "ALTER TABLE t RENAME TO u;; CREATE TABLE t (x int)",
            "t",
            true,
        ),
        ("ALTER TABLE log ALTER x SET DEFAULT 2", "t", true),
        (
            "ALTER TABLE t ADD y uuid DEFAULT gen_random_uuid();; CREATE TABLE u (x int)",
            "t",
            false,
        ),
        ("DROP TABLE first;; VACUUM", "t", false),
    ] {
        let fixture = Fixture::create("CREATE TABLE first (x int);; CREATE TABLE t (x int);; CREATE TABLE log (x int DEFAULT 1)").await;
        let [mut owner, mut other] = fixture.connect();
        owner.query("CREATE TEMP TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log VALUES (DEFAULT); END").await;
        other.query(change).await;
        let insert = format!("INSERT INTO {table} (x) VALUES (1)");
        if is_outdated {
            owner
                .expect_error(&insert, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE)
                .await;
            owner.query("DROP TRIGGER g").await;
            assert_eq!(owner.state.temp_objects, None, "{change}");
        }
        owner.query(&insert).await;
    }
}

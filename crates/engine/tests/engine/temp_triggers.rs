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

#[tokio::test]
async fn a_write_fails_if_an_action_or_a_trigger_reaches_the_table_of_an_outdated_trigger() {
    for change in [
        "ALTER TABLE t RENAME TO u",
        "ALTER TABLE log ALTER x SET DEFAULT 2",
    ] {
        let fixture = Fixture::create(
            "CREATE TABLE parent (id int PRIMARY KEY);; CREATE TABLE t (id int REFERENCES parent ON DELETE CASCADE);;
            CREATE TABLE log (x int DEFAULT 1);; CREATE TABLE source (x int);; CREATE TABLE unrelated (x int);;
            CREATE TRIGGER clear AFTER DELETE ON source BEGIN DELETE FROM parent; END",
        )
        .await;
        let [mut owner, mut other] = fixture.connect();
        owner.query("CREATE TEMP TRIGGER g AFTER DELETE ON t BEGIN INSERT INTO log VALUES (DEFAULT); END").await;
        other.query(change).await;
        for sql in ["DELETE FROM parent", "DELETE FROM source"] {
            owner
                .expect_error(sql, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE)
                .await;
        }
        owner.query("DELETE FROM unrelated").await;
    }
}

//! A trigger in SQLite's syntax, or another session's temp object, keeps its meaning through schema changes or fails.

use tenure_protocol::SqlState;

use crate::support::*;

#[tokio::test]
async fn trigger_keeps_its_labels_and_functions_when_it_is_translated_again() {
    let [mut client] = Fixture::create(
        "CREATE TYPE tier AS ENUM ('gold', 'iron');; CREATE TABLE t (n int);; CREATE TABLE log (tier tier, n int);;
        CREATE FUNCTION get_code(bigint) RETURNS int LANGUAGE sql AS 'SELECT 1';;
        CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log VALUES ('gold', get_code(new.n)); END;;
        ALTER TYPE tier RENAME VALUE 'gold' TO 'best';; ALTER TYPE tier RENAME VALUE 'iron' TO 'gold';;
        CREATE FUNCTION get_code(int) RETURNS int LANGUAGE sql AS 'SELECT 2';;
        ALTER TABLE t ADD note text;; ALTER TABLE log ADD note text DEFAULT 'new'",
    )
    .await
    .connect();
    let rows = client
        .query("INSERT INTO t VALUES (0);; SELECT concat(tier, n, note) FROM log")
        .await;
    assert_eq!(rows, ["best1new"]);
    let rename = "ALTER FUNCTION get_code(bigint) RENAME TO get_old_code";
    client
        .expect_error(rename, SqlState::FEATURE_NOT_SUPPORTED)
        .await;
}

const TEMP_OBJECTS: &str = "CREATE TABLE t (a int, b int, c int);; INSERT INTO t VALUES (1, 2, 3);; CREATE SEQUENCE s;;
    CREATE TEMP VIEW v AS SELECT b FROM t;; CREATE TEMP TABLE u (n bigint DEFAULT nextval('s') + 1)";
const READ: &str = "TABLE v";
const WRITE: &str = "INSERT INTO u DEFAULT VALUES RETURNING n";

#[tokio::test]
async fn temp_object_keeps_its_result_or_fails_after_another_sessions_change() {
    for (statement, change, is_outdated) in [
        (READ, "ALTER TABLE t ALTER b TYPE numeric", true),
        (
            READ,
            "ALTER TABLE t RENAME b TO old;; ALTER TABLE t RENAME a TO b",
            true,
        ),
        (
            READ,
            "ALTER TABLE t RENAME b TO old;; ALTER TABLE t RENAME c TO b",
            true,
        ),
        (READ, "ALTER TABLE t DROP b, ADD b int", true),
        (
            READ,
            "ALTER TABLE t RENAME TO old;; CREATE TABLE t (a int, b int, c int)",
            true,
        ),
        (READ, "ALTER TABLE t DROP a", false),
        (
            READ,
            "ALTER TABLE t ADD d int, ALTER c TYPE text;; ALTER TABLE t RENAME a TO z;; VACUUM",
            false,
        ),
        (WRITE, "ALTER SEQUENCE s INCREMENT 5", true),
        (
            WRITE,
            "DROP SEQUENCE s;; CREATE SEQUENCE other START 70",
            true,
        ),
        (WRITE, "ALTER SEQUENCE s RESTART", false),
    ] {
        let fixture = Fixture::create("").await;
        let [mut client, mut other] = fixture.connect();
        client.query(TEMP_OBJECTS).await;
        assert_eq!(client.query(statement).await, ["2"]);
        for sql in change.split(";;") {
            other.query(sql).await;
        }
        let expected = match is_outdated {
            true => Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE),
            false => Ok(vec!["2".to_owned()]),
        };
        assert_eq!(
            client.try_query(statement).await.map_err(|it| it.state),
            expected,
            "{change}"
        );
    }
}

#[tokio::test]
async fn temp_objects_follow_their_own_sessions_changes() {
    let [mut client] = Fixture::create("").await.connect();
    client.query(TEMP_OBJECTS).await;
    client.query("ALTER TABLE t RENAME b TO old;; ALTER TABLE t RENAME a TO b;; ALTER SEQUENCE s INCREMENT 5").await;
    assert_eq!(client.query(&format!("{READ};; {WRITE}")).await, ["2", "2"]);
}

#[tokio::test]
async fn cascade_drops_no_trigger_for_the_function_of_a_default() {
    let [mut client] = Fixture::create(
        "CREATE FUNCTION get_code() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';;
        CREATE TABLE t (n int);; CREATE TABLE log (n int, code int DEFAULT get_code());;
        CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log VALUES (new.n, DEFAULT); END",
    )
    .await
    .connect();
    let drop = "DROP FUNCTION get_code CASCADE";
    client
        .expect_error(drop, SqlState::FEATURE_NOT_SUPPORTED)
        .await;
    client
        .query(&format!("ALTER TABLE log ALTER code DROP DEFAULT;; {drop}"))
        .await;
    assert_eq!(
        client
            .query("INSERT INTO t VALUES (5);; SELECT n FROM log")
            .await,
        ["5"]
    );
}

#[tokio::test]
async fn dumped_atomic_body_keeps_its_parameter_after_a_new_column() {
    let [mut client] = Fixture::create(
        "CREATE TABLE t (n int);; INSERT INTO t VALUES (1), (2);;
        CREATE FUNCTION count_rows(key int) RETURNS bigint RETURN (SELECT count(*) FROM t WHERE n = key);;
        DO $$ BEGIN EXECUTE pg_get_functiondef('count_rows'::regproc); END $$",
    )
    .await
    .connect();
    if client
        .try_query("ALTER TABLE t ADD key int;; UPDATE t SET key = n")
        .await
        .is_ok()
    {
        let count = client.query("SELECT count_rows(1)").await.remove(0);
        assert_eq!(count, "1", "the copy counts {count} rows");
    }
}

#[tokio::test]
async fn temp_view_is_still_checked_after_its_own_sessions_renames() {
    let [mut client, mut other] = Fixture::create("").await.connect();
    client.query(TEMP_OBJECTS).await;
    client
        .query(
            "ALTER TABLE t RENAME b TO x;; ALTER TABLE t RENAME TO w;; ALTER TABLE w RENAME x TO y",
        )
        .await;
    assert_eq!(client.query(READ).await, ["2"]);
    other.query("ALTER TABLE w ALTER y TYPE numeric").await;
    client
        .expect_error(READ, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE)
        .await;
}

#[tokio::test]
async fn temp_view_notices_that_the_last_column_was_dropped_and_added() {
    let [mut client, mut other] = Fixture::create("CREATE TABLE t AS SELECT 1 AS a, 2 AS b")
        .await
        .connect();
    client.query("CREATE TEMP VIEW v AS SELECT b FROM t").await;
    if other
        .try_query("ALTER TABLE t DROP b, ADD b int DEFAULT 9")
        .await
        .is_ok()
    {
        assert!(
            client.try_query(READ).await.is_err(),
            "the view reads the new column"
        );
    }
}

#[tokio::test]
async fn cascade_drops_the_check_of_a_domain_with_its_function() {
    let [mut client] = Fixture::create(
        "CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT true';;
        CREATE DOMAIN code AS int CHECK (is_valid(VALUE));; DROP FUNCTION is_valid CASCADE",
    )
    .await
    .connect();
    assert_eq!(client.query("SELECT 1::code").await, ["1"]);
}

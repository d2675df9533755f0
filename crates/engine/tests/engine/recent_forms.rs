//! The forms that cluster version 7 has added, where PostgreSQL 15 is no reference.

use tenure_protocol::ClusterVersion;

use crate::moves::hand_off;
use crate::support::*;

const TABLES: &str =
    "CREATE TABLE parent (id varchar(3) PRIMARY KEY);; CREATE TABLE t (a int, b text)";

#[tokio::test]
async fn definitions_that_an_earlier_node_would_misread_need_version_7() {
    let calls = Vec::from_iter((0..13).map(|it| format!("unnest(ARRAY[a]) AS a{it}"))).join(", ");
    let fixture = Fixture::create(TABLES).await;
    for sql in [
        "CREATE TABLE u (flags bit(4))",
        "CREATE TABLE u (command cid)",
        "CREATE DOMAIN mask AS varbit",
        "CREATE FUNCTION f(bit) RETURNS int RETURN 1",
        "CREATE VIEW v AS SELECT B'1'",
        "CREATE TABLE u (id uuid DEFAULT uuidv7())",
        "CREATE DOMAIN word AS text CHECK (VALUE IS NORMALIZED)",
        "CREATE INDEX ON t (soundex(b))",
        "CREATE UNIQUE INDEX ON t (a) NULLS NOT DISTINCT",
        "CREATE TABLE u (id char(3) REFERENCES parent)",
        "CREATE STATISTICS s ON a, b FROM t",
        &format!("CREATE VIEW v AS SELECT {calls} FROM t"),
    ] {
        for (version, expected) in [(6, "0A000"), (7, "ok")] {
            let [mut client] = fixture.connect();
            fixture
                .storage
                .cluster_version
                .set(Some(ClusterVersion(version)));
            let outcome = client.query_outcome(&format!("BEGIN;; {sql}")).await;
            assert_eq!(outcome, expected, "version {version}: {sql}");
            client.query("ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn uuidv7_follows_the_clock_in_the_order_of_its_calls() {
    let setup = "CREATE TABLE t (n int, id uuid DEFAULT uuidv7());; INSERT INTO t (n) SELECT generate_series(1, 20000)";
    let known = "'019535d9-3df7-79fb-b466-fa907fa17f9e'";
    assert_outcomes(
        setup,
        &[
            ("SELECT count(*) FROM (SELECT n, rank() OVER (ORDER BY id) AS position FROM t) r WHERE n = position", "20000"),
            ("SELECT DISTINCT uuid_extract_version(id), uuid_extract_timestamp(id) > now() - interval '1 hour' FROM t", "7|t"),
            ("SELECT uuid_extract_timestamp(uuidv7('-2 days')) < now() - interval '1 day', uuid_extract_version(uuidv4())", "t|4"),
            (&format!("SELECT uuid_extract_timestamp({known})"), "2025-02-24 02:46:24.503+00"),
            ("SELECT uuid_extract_timestamp('C232AB00-9414-11EC-B3C8-9F6BDECED846')", "2022-02-22 19:22:22+00"),
            (&format!("CREATE FUNCTION uuidv7() RETURNS uuid RETURN {known}::uuid;; SELECT uuidv7() = {known}"), "t"),
        ],
    )
    .await;
}

#[tokio::test]
async fn crypt_has_the_results_of_the_sha_specification() {
    assert_outcomes(
        TABLES,
        &[
            ("SELECT crypt('Hello world!', '$5$saltstring')", "$5$saltstring$5B8vYYiY.CVt1RlTTf8KbXBH3hsxY/GNooZaBBGWEc5"),
            ("SELECT crypt('Hello world!', '$6$rounds=1000$saltstring')", "$6$rounds=1000$saltstring$Zu2Vknok2/f53APfN687ADnzeNBLcsEgTwvcBHMD2./07rZQAt8vsuKVufD15dyZh.LOLB/uZKf6I3GyON4bp/"),
            ("SELECT crypt('a', hash) = hash FROM crypt('a', gen_salt('sha512crypt')) hash", "t"),
            ("SELECT crypt('a', gen_salt('bf', 31))", "54000"),
            ("SELECT crypt('a', 'ab')", "0A000"),
        ],
    )
    .await;
}

#[tokio::test]
async fn equal_nulls_conflict_between_transactions_after_a_handoff() {
    let setup = "CREATE TABLE t (a int, flags bit(2), UNIQUE NULLS NOT DISTINCT (a, flags))";
    let insert = "INSERT INTO t VALUES (NULL, B'01')";
    let fixture = Fixture::create(setup).await;
    let [mut first, mut second] = fixture.connect();
    first.query(&format!("BEGIN;; {insert}")).await;
    hand_off(&fixture, [&mut first, &mut second]);
    let (outcome, _) = tokio::join!(second.query_outcome(insert), first.query("COMMIT"));
    assert_eq!(outcome, "23505");
}

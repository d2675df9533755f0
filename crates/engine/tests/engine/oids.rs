//! Drivers keep the fields of a type under its OID, so no other type may get that OID.

use std::collections::BTreeSet;

use crate::moves::hand_off;
use crate::support::*;

const CREATIONS: [&str; 9] = [
    "CREATE TYPE pair AS (a int, b int)",
    "CREATE DOMAIN pair AS int",
    "CREATE TABLE pair (a serial, b text UNIQUE)",
    "CREATE TABLE pair AS SELECT 1 AS a",
    "CREATE VIEW pair AS SELECT 1 AS a",
    "DO 'BEGIN CREATE TABLE pair (a int); END'",
    "CREATE TEMP TABLE pair (a serial, b text UNIQUE)",
    "CREATE TEMP VIEW pair AS SELECT 1 AS a",
    "DO 'BEGIN CREATE TEMP TABLE pair AS SELECT 1 AS a; END'",
];
const OID_QUERY: &str = "SELECT 'pair'::regtype::oid";

#[tokio::test]
async fn no_creation_gets_the_oid_of_one_that_was_rolled_back() {
    for first_creation in CREATIONS {
        let [mut client] = Fixture::create("CREATE TABLE kept (a int)").await.connect();
        let kept_query = "SELECT 'kept'::regtype::oid";
        let kept_oid = client.query_outcome(kept_query).await;
        let mut oids = BTreeSet::from([kept_oid.clone()]);
        for creation in CREATIONS.into_iter().flat_map(|it| [first_creation, it]) {
            for sql in ["BEGIN", creation] {
                assert_eq!(client.query_outcome(sql).await, "ok", "{sql}");
            }
            let oid = client.query_outcome(OID_QUERY).await;
            assert!(oid.parse::<i32>().is_ok_and(|it| it >= 16384), "{oid}");
            assert!(oids.insert(oid), "{creation} reuses an OID");
            assert_eq!(client.query_outcome(kept_query).await, kept_oid);
            assert_eq!(client.query_outcome("ROLLBACK").await, "ok");
        }
    }
}

#[tokio::test]
async fn table_skips_an_oid_of_another_session_and_keeps_its_own() {
    let [mut client, mut other] = Fixture::create("CREATE TABLE kept (a int)").await.connect();
    let sql = "BEGIN;; SAVEPOINT start;; CREATE TABLE pair (a int)";
    assert_eq!(client.query_outcome(sql).await, "ok");
    let old_oid = client.query_outcome(OID_QUERY).await;
    let sql = "ROLLBACK TO start;; COMMIT";
    assert_eq!(client.query_outcome(sql).await, "ok");
    assert_eq!(other.query_outcome("CREATE TABLE pair (b int)").await, "ok");
    let oid = client.query_outcome(OID_QUERY).await;
    assert_ne!(oid, old_oid);
    for sql in ["VACUUM", "DROP TABLE kept", "ALTER TABLE pair ADD c int"] {
        assert_eq!(other.query_outcome(sql).await, "ok");
        assert_eq!(client.query_outcome(OID_QUERY).await, oid, "{sql}");
    }
}

#[tokio::test]
async fn temp_table_keeps_its_oid() {
    let [mut client] = Fixture::create("CREATE TABLE kept (a int)").await.connect();
    let sql = "CREATE TEMP TABLE earlier (a int);; CREATE TEMP TABLE pair (a int, b text UNIQUE);;
        CREATE TEMP TABLE later (a int)";
    assert_eq!(client.query_outcome(sql).await, "ok");
    let oid = client.query_outcome(OID_QUERY).await;
    for sql in [
        "DROP TABLE earlier",
        "CREATE INDEX ON pair (a)",
        "ALTER TABLE pair ADD PRIMARY KEY (a)",
        "ALTER TABLE pair ALTER a TYPE text",
        "ALTER TABLE pair RENAME TO renamed;; ALTER TABLE renamed RENAME TO pair",
        "BEGIN;; DROP TABLE pair;; CREATE TEMP TABLE pair (c int);; ROLLBACK",
    ] {
        assert_eq!(client.query_outcome(sql).await, "ok", "{sql}");
        assert_eq!(client.query_outcome(OID_QUERY).await, oid, "{sql}");
        let catalog_query = "SELECT reltype FROM pg_class WHERE relname = 'pair'";
        assert_eq!(client.query_outcome(catalog_query).await, oid, "{sql}");
    }
}

#[tokio::test]
async fn no_later_writer_reuses_an_uncommitted_oid() {
    let ends = [
        None,
        Some("ROLLBACK"),
        Some("ROLLBACK TO start;; COMMIT"),
        Some("ROLLBACK TO start;; CREATE INDEX ON kept (a);; COMMIT;; VACUUM"),
    ];
    for setup in ["SELECT 1", "CREATE TABLE kept (a int)"] {
        for end in ends.iter().take(if setup.contains("kept") { 4 } else { 3 }) {
            let (mut fixture, mut oids) = (Fixture::create(setup).await, BTreeSet::new());
            for creation in CREATIONS.iter().filter(|it| !it.contains("TEMP")) {
                let [mut client] = fixture.connect();
                let sql = format!("BEGIN;; SAVEPOINT start;; {creation};; {OID_QUERY}");
                assert!(
                    oids.insert(client.query(&sql).await),
                    "{setup}; {creation}; {end:?}"
                );
                if let Some(sql) = end {
                    client.query(sql).await;
                }
                fixture = fixture.reopen(100);
            }
            let [mut client] = fixture.connect();
            assert_eq!(client.query("PRAGMA integrity_check").await, ["ok"]);
        }
    }
}

#[tokio::test]
async fn moved_transaction_keeps_its_oids_and_skips_those_that_it_has_rolled_back() {
    for (setup, moves_early) in [
        ("SELECT 1", false),
        ("CREATE TABLE kept (a int)", false),
        ("SELECT 1", true),
    ] {
        let fixture = Fixture::create(setup).await;
        let [mut client] = fixture.connect();
        let first_query = "SELECT 'first'::regtype::oid";
        client.query("BEGIN;; CREATE TABLE first (a int)").await;
        let first_oid = client.query(first_query).await;
        client
            .query("SAVEPOINT start;; CREATE TABLE pair (a int)")
            .await;
        if moves_early {
            hand_off(&fixture, [&mut client]);
        }
        let old_oid = client.query(OID_QUERY).await;
        hand_off(&fixture, [&mut client]);
        let sql = "ROLLBACK TO start;; CREATE TABLE pair (b int);; COMMIT";
        client.query(sql).await;
        assert_ne!(client.query(OID_QUERY).await, old_oid);
        assert_eq!(client.query(first_query).await, first_oid);
    }
}

#[tokio::test]
async fn committed_transaction_leaves_no_floor() {
    let fixture = Fixture::create("CREATE TABLE kept (a int)").await;
    let [mut client] = fixture.connect();
    let lsn = fixture.storage.get_head_lsn();
    client
        .query("BEGIN;; CREATE TABLE pair (a int);; TABLE pair")
        .await;
    assert_eq!(fixture.storage.get_head_lsn(), lsn);
    client.query(OID_QUERY).await;
    client.query("COMMIT").await;
    assert!(fixture.storage.build_file()[24] < 0x80);
}

#[tokio::test]
async fn query_opens_a_table_after_its_function_has_skipped_unused_oids() {
    let setup = "CREATE TABLE tenant AS SELECT 1 AS id;;
        CREATE FUNCTION create_pair() RETURNS int LANGUAGE plpgsql AS 'BEGIN CREATE TABLE pair (n int); RETURN 1; END'";
    for query in [
        "DO 'BEGIN PERFORM create_pair(), (SELECT id FROM tenant); END'",
        "SELECT create_pair() UNION ALL SELECT id FROM tenant",
        "SELECT create_pair(), (SELECT id FROM tenant FOR UPDATE)",
    ] {
        for (start, rollback) in [
            ("BEGIN", "ROLLBACK"),
            ("BEGIN", "ROLLBACK;; BEGIN"),
            (
                "BEGIN;; CREATE INDEX ON tenant (id);; SAVEPOINT s",
                "ROLLBACK TO s",
            ),
        ] {
            let [mut client] = Fixture::create(setup).await.connect();
            let creation = format!("{start};; CREATE TABLE pair (a int);; {OID_QUERY}");
            let old_oid = client.query(&creation).await;
            client.query(&format!("{rollback};; {query}")).await;
            assert_ne!(
                client.query(OID_QUERY).await,
                old_oid,
                "{rollback}: {query}"
            );
        }
    }
}

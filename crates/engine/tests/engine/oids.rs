//! Drivers keep the fields of a type under its OID, so no other type may get that OID.

use std::collections::BTreeSet;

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

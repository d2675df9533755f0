//! The definitions of earlier releases that a migration corrects before their first use.

use tenure_protocol::ClusterVersion;

use crate::legacy_scans::{edit_file, open_file};
use crate::support::*;

/// 48f26e56 has stored a sequence that is no column's default in this way.
const SEQUENCE: &str = r#"CREATE TABLE log (n int);
    CREATE VIEW "tickets" /*tenure {"placeholder":{"sequence":{"name":"tickets","start":7}}}*/ AS SELECT NULL WHERE NULL"#;
const TABLES: &str = r#"CREATE TABLE t (id int, word text);; CREATE TABLE log (entry text);;
    CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NEW.id); RETURN NULL; END'"#;

/// Returns a database whose `definitions` ignore that `t.word` has the `"C"` collation, as those of fdb380dc do.
async fn create_earlier_definitions(definitions: &str) -> Fixture {
    let fixture = Fixture::create(&format!("{TABLES};; {definitions}")).await;
    let edit = r#"PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(replace(sql,
        '"word" /*tenure {', '"word" /*tenure {"has_ascii_collation":true,'), '"revision":2', '"revision":1')"#;
    let file = edit_file(&fixture.storage.build_file(), edit);
    open_file(&file)
}

#[tokio::test]
async fn earlier_sequence_without_an_owner_has_a_next_value() {
    for sql in [
        "SELECT nextval('tickets')",
        "INSERT INTO log VALUES (nextval('tickets')) RETURNING n",
        "BEGIN;; SELECT nextval('tick' || 'ets')",
        "DO $$ BEGIN PERFORM nextval('tickets'); END $$;; SELECT currval('tickets')",
    ] {
        let fixture = open_file(&edit_file(&[], SEQUENCE));
        let [mut client] = fixture.connect();
        let query = "SELECT 'tickets'::regclass::oid, is_called FROM tickets";
        let state = client.query_outcome(query).await;
        assert_eq!(client.query_outcome(sql).await, "7", "{sql}");
        client.query_outcome("ROLLBACK").await;
        assert_eq!(client.query("SELECT nextval('tickets')").await, ["8"]);
        assert_eq!(client.query_outcome(query).await, state.replace('f', "t"));
        // The background task finds nothing to do.
        for migration in fixture.storage.migrations.take() {
            fixture.database.migrate(migration, || true).await.unwrap();
        }
        assert_eq!(client.query("SELECT nextval('tickets')").await, ["9"]);
    }
}

#[tokio::test]
async fn migration_of_a_sequence_disturbs_no_open_transaction() {
    let fixture = open_file(&edit_file(&[], SEQUENCE));
    let [mut client, mut other] = fixture.connect();
    other
        .query("BEGIN;; TABLE log;; INSERT INTO log VALUES (1)")
        .await;
    assert_eq!(
        client.query_outcome("SELECT nextval('tickets')").await,
        "0A000"
    );
    other.query("COMMIT").await;
    for migration in fixture.storage.migrations.take() {
        fixture.database.migrate(migration, || true).await.unwrap();
    }
    assert_eq!(client.query("SELECT nextval('tickets')").await, ["7"]);
    assert_eq!(client.query("SELECT nextval('tickets')").await, ["8"]);
}

#[tokio::test]
async fn earlier_view_follows_the_c_collation() {
    let definitions = "CREATE VIEW v AS SELECT *, initcap(word) AS value, regexp_replace(word, '\\w', '-') AS masked FROM t;;
        CREATE VIEW outer_view AS SELECT value, masked FROM v;; COMMENT ON VIEW v IS 'kept';;
        ALTER TABLE t ADD later int;; INSERT INTO t VALUES (1, 'öl')";
    let fixture = create_earlier_definitions(definitions).await;
    let [mut client] = fixture.connect();
    fixture.storage.cluster_version.set(Some(ClusterVersion(5)));
    assert_eq!(client.query("TABLE outer_view").await, ["Öl|-l"]);
    fixture.storage.cluster_version.set(Some(ClusterVersion(6)));
    assert_eq!(client.query("TABLE outer_view").await, ["öL|ö-"]);
    assert_eq!(
        client
            .query("SELECT *, obj_description('v'::regclass) FROM v")
            .await,
        ["1|öl|öL|ö-|kept"]
    );
}

#[tokio::test]
async fn earlier_trigger_follows_the_c_collation() {
    for (definition, expected) in [
        (
            "BEGIN INSERT INTO log VALUES (initcap(NEW.word)); END",
            "öL",
        ),
        (
            "FOR EACH ROW WHEN (initcap(NEW.word) = 'öL') EXECUTE FUNCTION log_row()",
            "1",
        ),
    ] {
        let fixture =
            create_earlier_definitions(&format!("CREATE TRIGGER g AFTER INSERT ON t {definition}"))
                .await;
        let [mut client] = fixture.connect();
        let sql = "INSERT INTO t VALUES (1, 'öl');; TABLE log";
        assert_eq!(client.query_outcome(sql).await, expected);
        assert_eq!(fixture.storage.migrations.take().len(), 1, "{definition}");
    }
}

#[tokio::test]
async fn earlier_table_follows_the_c_collation() {
    let insert = "INSERT INTO t (id, word) VALUES (1, 'öl')";
    for (definition, sql, expected) in [
        (
            "ALTER TABLE t ADD title text GENERATED ALWAYS AS (initcap(word)) STORED",
            format!("{insert};; SELECT title FROM t"),
            "öA,öL",
        ),
        (
            "ALTER TABLE t ADD CHECK (initcap(word) <> 'öL')",
            insert.to_owned(),
            "23514",
        ),
        (
            "CREATE UNIQUE INDEX ON t (initcap(word))",
            "INSERT INTO t VALUES (1, 'Öa')".to_owned(),
            "ok",
        ),
    ] {
        let definitions = format!("INSERT INTO t VALUES (0, 'öa');; {definition}");
        let [mut client] = create_earlier_definitions(&definitions).await.connect();
        assert_eq!(client.query_outcome(&sql).await, expected, "{definition}");
    }
}

#[tokio::test]
async fn replacement_adds_the_domain_that_an_earlier_view_lacks() {
    let query = "AS SELECT 1::amount AS n";
    let fixture = create_earlier_definitions(&format!(
        "CREATE DOMAIN amount AS int;; CREATE VIEW earlier {query}"
    ))
    .await;
    let edit = r#"PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'domain', 'ignored') WHERE name = 'earlier'"#;
    let [mut client] = open_file(&edit_file(&fixture.storage.build_file(), edit)).connect();
    let select_type = "SELECT pg_typeof(n) FROM earlier";
    assert_eq!(client.query(select_type).await, ["integer"]);
    client.query("CREATE VIEW later AS TABLE earlier").await;
    let sql = format!("CREATE OR REPLACE VIEW later {query}");
    assert_eq!(client.query_outcome(&sql).await, "0A000");
    for sql in [
        format!("earlier {query}"),
        "later AS TABLE earlier".to_owned(),
    ] {
        assert_eq!(
            client
                .query_outcome(&format!("CREATE OR REPLACE VIEW {sql}"))
                .await,
            "ok"
        );
    }
    assert_eq!(client.query(select_type).await, ["amount"]);
}

#[tokio::test]
async fn view_is_refused_once_its_call_beside_a_set_can_write() {
    let setup = "CREATE TABLE log (n int);; CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1';;
        CREATE VIEW numbers AS SELECT get_one(), generate_series(1, 2)";
    let change = "CREATE OR REPLACE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES (1); SELECT 1'";
    let [mut client] = Fixture::create(setup).await.connect();
    assert_eq!(client.query_outcome("TABLE numbers").await, "1|1,1|2");
    client.query(change).await;
    let error = client.try_query("TABLE numbers").await.unwrap_err();
    assert!(error.message.contains("set-returning"), "{error}");
}

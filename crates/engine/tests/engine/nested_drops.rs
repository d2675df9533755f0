//! A function drops a table, or changes the schema otherwise, while the query that calls it is running.

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE names AS SELECT 'stale_' || i AS name FROM generate_series(1, 3) AS i;;
    CREATE FUNCTION drop_table(name text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE 'DROP TABLE ' || name;
        EXECUTE format('CREATE TABLE IF NOT EXISTS new_%s AS SELECT generate_series(1, 2000) AS id', name);
        RETURN 1;
    END $$;;
    CREATE FUNCTION count_rows(text) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM stale_1); END'";

async fn connect_client(kind: &str) -> Client {
    let [mut client] = Fixture::create(SCHEMA).await.connect();
    for number in 1..=3 {
        client
            .query(&format!(
                "CREATE {kind} TABLE stale_{number}(id serial PRIMARY KEY, code text UNIQUE);;
            INSERT INTO stale_{number}(code) SELECT generate_series(1, 2000)"
            ))
            .await;
    }
    client
}

#[tokio::test]
async fn function_drops_a_table_for_each_row_of_a_query() {
    for kind in ["", "TEMP"] {
        for sql in [
            "SELECT drop_table(name) FROM names",
            "SELECT 1 FROM names WHERE drop_table(name) = 1",
            "SELECT drop_table(tablename) FROM pg_tables WHERE tablename LIKE 'stale%'",
        ] {
            let mut client = connect_client(kind).await;
            assert_eq!(client.query(sql).await, ["1"; 3], "{kind}: {sql}");
            let sql = "SELECT count(*) FROM pg_tables WHERE tablename LIKE 'stale%'";
            assert_eq!(client.query(sql).await, ["0"]);
            assert_eq!(client.query("PRAGMA integrity_check").await, ["ok"]);
        }
    }
}

#[tokio::test]
async fn function_cannot_drop_a_table_of_its_query() {
    for kind in ["", "TEMP"] {
        for sql in [
            "SELECT drop_table('stale_1') FROM stale_1",
            "SELECT drop_table(name), count_rows(name) FROM names",
            "SELECT name FROM names WHERE drop_table(name) = 1 UNION ALL SELECT code FROM stale_2",
        ] {
            let mut client = connect_client(kind).await;
            assert_eq!(client.query_outcome(sql).await, "55006", "{kind}: {sql}");
            assert_eq!(client.query("SELECT count(*) FROM stale_1").await, ["2000"]);
        }
    }
}

/// Each query reads `other` for the first time after a call that changes the schema and the rows of `other`.
#[tokio::test]
async fn subquery_under_a_volatile_guard_follows_a_schema_change() {
    const SUBQUERY: &str = "(SELECT sum(id) FROM other WHERE other.id > -task.id)";
    let queries = [
        format!("SELECT CASE WHEN change_schema() THEN {SUBQUERY} END FROM task"),
        format!("SELECT coalesce(nullif(change_schema(), true)::int, {SUBQUERY}) FROM task"),
        format!("SELECT 3 * (change_schema() AND {SUBQUERY} = 3)::int FROM task"),
        format!("SELECT {SUBQUERY} FROM task WHERE change_schema()"),
        format!(
            "SELECT total FROM (SELECT id FROM task WHERE NOT change_schema()) s(total) UNION ALL SELECT {SUBQUERY} FROM task"
        ),
    ];
    let changes = [
        "ALTER TABLE wide ADD column_%s int",
        "ALTER TABLE wide ALTER id SET DEFAULT %s",
        "ALTER TABLE wide ALTER id TYPE numeric(%s)",
        "ALTER TABLE wide DROP id, ADD id int DEFAULT %s",
        "CREATE TABLE table_%s (id int)",
        "CREATE TEMP TABLE table_%s (id int)",
        "CREATE VIEW view_%s AS TABLE other",
        "DO ''BEGIN CREATE TABLE table_%s (id int); RAISE division_by_zero; EXCEPTION WHEN OTHERS THEN END''",
    ];
    for (kind, change) in ["", "TEMP"]
        .into_iter()
        .flat_map(|kind| changes.map(|it| (kind, it)))
    {
        for query in &queries {
            let setup = format!(
                "CREATE TABLE task AS SELECT generate_series(1, 2) AS id;; CREATE TABLE wide (id int);; CREATE SEQUENCE numbers;;
                CREATE FUNCTION change_schema() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
                    EXECUTE format('{change}', nextval('numbers'));
                    INSERT INTO other SELECT max(id) + 1 FROM other;
                    RETURN true;
                END $$"
            );
            let [mut client] = Fixture::create(&setup).await.connect();
            let sql = format!(
                "CREATE {kind} TABLE other (id int UNIQUE);; INSERT INTO other VALUES (1), (2)"
            );
            client.query(&sql).await;
            let outcome = client.query_outcome(query).await;
            assert_eq!(outcome, "3,3", "{kind}: {change}: {query}");
            assert_eq!(client.query("SELECT count(*) FROM other").await, ["4"]);
        }
    }
}

#[tokio::test]
async fn function_cannot_rewrite_a_table_of_its_query() {
    for change in [
        "ALTER TABLE stale_2 DROP code",
        "ALTER TABLE stale_2 ALTER id TYPE int2",
    ] {
        for kind in ["", "TEMP"] {
            let mut client = connect_client(kind).await;
            let sql = format!(
                "CREATE FUNCTION change_table() RETURNS bool LANGUAGE plpgsql AS 'BEGIN ALTER TABLE stale_1 ADD n int; {change}; RETURN true; END'"
            );
            client.query(&sql).await;
            let sql = "SELECT CASE WHEN change_table() THEN (SELECT max(code || id) FROM stale_2) END FROM names LIMIT 1";
            assert_eq!(client.query_outcome(sql).await, "55006", "{kind}: {change}");
            assert_eq!(
                client.query("SELECT count(code) FROM stale_2").await,
                ["2000"]
            );
        }
    }
}

#[tokio::test]
#[should_panic(expected = "55006")]
async fn known_issue_function_drops_a_table_beside_a_stable_function_that_does_not_read_it() {
    let mut client = connect_client("").await;
    client.query("CREATE FUNCTION count_names() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM names); END'").await;
    let sql = "SELECT drop_table(name), count_names() FROM names";
    assert_eq!(client.query(sql).await, ["1|3"; 3]);
}

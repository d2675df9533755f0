//! A function drops a table while the query that calls it is running.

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

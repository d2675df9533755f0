//! `pg_dump` from Tenure into PostgreSQL.

use tokio::process::Command;

use crate::support::{PostgresServer, TestCluster, run_client};

const SCHEMA: &str = r#"
    CREATE SCHEMA s;
    CREATE TABLE a (id int PRIMARY KEY, "N" varchar(5) NOT NULL UNIQUE DEFAULT 'x', p numeric(9, 2) CHECK (p > 0), j jsonb,
        z timestamp DEFAULT now(), g int GENERATED ALWAYS AS (id * 2) STORED, b bytea, c text COLLATE "C");
    CREATE TABLE s.a (key uuid DEFAULT gen_random_uuid(), id int REFERENCES a ON DELETE CASCADE DEFERRABLE, x int, y int);
    ALTER TABLE s.a DROP x;
    CREATE INDEX ON a (lower("N") DESC) WHERE p > 1;
    CREATE INDEX ON a USING gin (j);
    COMMENT ON COLUMN s.a.y IS 'it''s';
    INSERT INTO a (id, p, j, z, b) VALUES (1, 2, '{"a": 1}', '2020-01-01', '\x00');
    INSERT INTO s.a VALUES (NULL, 1, 2);
    CREATE TABLE used (id serial PRIMARY KEY);
    CREATE TABLE s.unused (id bigint GENERATED ALWAYS AS IDENTITY (START WITH 5) PRIMARY KEY);
    INSERT INTO used VALUES (DEFAULT), (DEFAULT);
    DELETE FROM used WHERE id = 2;
    CREATE VIEW z AS SELECT id, extract(year FROM z) AS year FROM a WHERE now() IS DISTINCT FROM z ORDER BY id, z;
    CREATE VIEW v AS WITH a AS (SELECT 1 AS n) SELECT n, y FROM a, (z JOIN s.a AS other USING (id));
    CREATE FUNCTION double_value(n int DEFAULT 2) RETURNS int LANGUAGE sql IMMUTABLE STRICT AS 'SELECT n * 2';
    CREATE FUNCTION s.list_rows(VARIADIC ids int[]) RETURNS SETOF a LANGUAGE sql SET search_path = public AS 'TABLE a';
    CREATE PROCEDURE do_nothing(INOUT n int) LANGUAGE plpgsql AS 'BEGIN END';
    CREATE FUNCTION increment_value() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n = NEW.n + 1; RETURN NEW; END';
    CREATE TABLE counted (n int DEFAULT double_value(3));
    CREATE TRIGGER first BEFORE INSERT OR UPDATE OF n ON counted FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION increment_value('x');
    CREATE CONSTRAINT TRIGGER second AFTER DELETE ON counted INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION increment_value();
    ALTER TABLE counted DISABLE TRIGGER second;
    COMMENT ON FUNCTION double_value IS 'doubles';
    INSERT INTO counted DEFAULT VALUES;
    SET search_path = s, public;
    CREATE VIEW w AS SELECT y, p FROM a, public.a AS other WHERE y > (SELECT max(n) FROM v)"#;
/// PostgreSQL shows this view differently after a restore.
const RENAMING_VIEW: &str = "CREATE VIEW renaming (first) AS SELECT * FROM z";

async fn run_program(program: &str, arguments: &[&str]) -> String {
    let output =
        run_client(Command::new(PostgresServer::find_program(program)).args(arguments)).await;
    // The commands for psql have a random key.
    Vec::from_iter(output.lines().filter(|line| !line.contains("restrict "))).join("\n")
}

#[tokio::test]
async fn dump_restores_the_same_schema_and_rows_in_postgresql() {
    let (cluster, server) = tokio::join!(TestCluster::start(&[]), PostgresServer::start());
    let source = cluster
        .create_database("source", serde_json::json!({}))
        .await
        .uri;
    let reference = server.create_database("reference").await.1.uri;
    let restored = server.create_database("restored").await.1.uri;
    let path = cluster.get_data_path().join("dump").display().to_string();
    run_program("psql", &["-Xc", SCHEMA, &reference]).await;
    run_program(
        "psql",
        &["-Xc", &format!("{SCHEMA}; {RENAMING_VIEW}"), &source],
    )
    .await;

    // A stop returns the ids that the sequences have reserved.
    cluster.stop_writer("source").await;
    run_program("pg_dump", &["-Fc", "-f", &path, &source]).await;
    run_program("pg_restore", &["--no-owner", "-d", &restored, &path]).await;

    let rows = run_program(
        "psql",
        &["-XAqc", "TABLE s.renaming; DROP VIEW s.renaming", &restored],
    )
    .await;
    assert_eq!(rows, "first|year\n1|2020\n(1 row)");
    assert_eq!(
        run_program("pg_dump", &["-O", &restored]).await,
        run_program("pg_dump", &["-O", &reference]).await
    );
}

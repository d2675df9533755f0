//! What this build stores before `cluster upgrade` works on the last release, to which the operator can still return.

use serde_json::json;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::support::{LAST_RELEASE_TENURE, TENURE, TestCluster, get_sqlstate};
use crate::upgrades::replace_process;

/// Files of `tests/postgres/cases`. Each of their queries becomes a view, so the last release must be able to answer it.
const CASE_FILES: [&str; 5] = ["arrays", "ascii_collation", "json", "library", "text"];

const SETUP: &str = "
    CREATE TABLE words (word text COLLATE \"C\", plain text);
    INSERT INTO words VALUES ('é b', 'é b');
    CREATE TABLE orders (id int);
    CREATE TABLE lines (id serial PRIMARY KEY);
    CREATE FUNCTION fill_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := 7; RETURN NEW; END';
    CREATE TRIGGER fill_id BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION fill_id()";

/// A definition, a statement that uses it, and whether it must be accepted.
#[rustfmt::skip]
const DEFINITIONS: [(&str, &str, bool); 9] = [
    (r#"CREATE TABLE checked (word text COLLATE "C" CHECK (word ~ '^\S+$'))"#, "INSERT INTO checked VALUES ('é')", true),
    (r"ALTER TABLE words ADD CHECK (word ~ '\S')", "INSERT INTO words VALUES ('é')", true),
    (r"CREATE INDEX ON words (regexp_replace(word, '\w', ''))", "DELETE FROM words", true),
    ("CREATE INDEX ON words (initcap(word))", "PRAGMA integrity_check", true),
    (r#"CREATE DOMAIN token AS text CHECK (VALUE COLLATE "C" ~ '\S'); CREATE TYPE entry AS (token token)"#, "SELECT '(é)'::entry", false),
    ("CREATE TRIGGER add_line AFTER INSERT ON orders BEGIN INSERT INTO lines VALUES (NEW.id); END", "INSERT INTO orders VALUES (NULL)", true),
    (r"CREATE INDEX ON words (initcap(plain), regexp_replace(plain, '\w', ''))", "PRAGMA integrity_check", true),
    ("CREATE VIEW bytes AS SELECT coalesce(plain::bytea, ''::bytea) FROM words", "TABLE bytes", true),
    ("CREATE INDEX ON words (upper(word), regexp_replace(word, '[a-z]', ''))", "PRAGMA integrity_check", true),
];

/// A statement that succeeds on this build, and its rows.
struct Probe {
    sql: String,
    definition: String,
    rows: Vec<Vec<Option<String>>>,
}

/// Returns the sorted rows of `sql`, and undoes its effects.
async fn try_query(
    session: &Client,
    sql: &str,
) -> Result<Vec<Vec<Option<String>>>, tokio_postgres::Error> {
    let result = session.simple_query(&format!("BEGIN; {sql}")).await;
    session.batch_execute("ROLLBACK").await.unwrap();
    let mut rows = Vec::new();
    for message in result? {
        if let SimpleQueryMessage::Row(row) = message {
            rows.push(Vec::from_iter(
                (0..row.len()).map(|index| row.get(index).map(str::to_owned)),
            ));
        }
    }
    rows.sort();
    Ok(rows)
}

/// Runs `script`, and returns the definition and a query of each view that it makes of a query.
async fn create_views(session: &Client, script: &str) -> Vec<(String, String)> {
    let mut views = Vec::new();
    let lines = Vec::from_iter(script.lines().filter(|it| !it.starts_with("--")));
    for (index, sql) in lines.join("\n").split(";\n").enumerate() {
        if sql.starts_with("SELECT") {
            let column_count = session
                .prepare(sql)
                .await
                .map_or(1, |it| it.columns().len());
            let names =
                Vec::from_iter((0..column_count).map(|it| format!("column_{it}"))).join(", ");
            let definition = format!("CREATE VIEW view_{index} ({names}) AS {sql}");
            if session.batch_execute(&definition).await.is_ok() {
                views.push((definition, format!("TABLE view_{index}")));
            }
        } else if ["CREATE", "ALTER", "INSERT"]
            .iter()
            .any(|it| sql.starts_with(it))
        {
            // Some cases expect an error.
            let _ = session.batch_execute(sql).await;
        }
    }
    views
}

async fn replace_writers(cluster: &mut TestCluster, executable: &str) {
    cluster.install_executable(executable);
    for id in cluster.list_node_ids("compute") {
        replace_process(cluster, &id, None).await;
    }
}

#[tokio::test]
async fn definition_is_refused_or_works_on_the_last_release() {
    let mut cluster = TestCluster::new(&["--no-restart", "--compute", "small=2"], &[]);
    cluster.install_executable(LAST_RELEASE_TENURE);
    cluster.start_again().await;
    replace_writers(&mut cluster, TENURE).await;
    let mut scripts = vec![SETUP.to_owned()];
    for name in CASE_FILES {
        let path = format!(
            "{}/tests/postgres/cases/{name}.sql",
            env!("CARGO_MANIFEST_DIR")
        );
        scripts.extend(
            std::fs::read_to_string(path)
                .unwrap()
                .split("\n\n")
                .map(str::to_owned),
        );
    }
    let mut databases = Vec::new();
    for (index, script) in scripts.iter().enumerate() {
        let database = cluster
            .create_database(&format!("case{index}"), json!({}))
            .await;
        let session = cluster.connect(&database).await;
        let mut uses = Vec::new();
        if index == 0 {
            session.batch_execute(script).await.unwrap();
            for (definition, sql, is_required) in DEFINITIONS {
                match get_sqlstate(&session.batch_execute(definition).await) {
                    None => uses.push((definition.to_owned(), sql.to_owned())),
                    Some(state) => {
                        assert_eq!((state, is_required), ("0A000", false), "{definition}")
                    }
                }
            }
        } else {
            uses = create_views(&session, script).await;
        }
        let mut probes = Vec::new();
        for (definition, sql) in uses {
            if let Ok(rows) = try_query(&session, &sql).await
                // The clock and random numbers change a result.
                && try_query(&session, &sql).await.is_ok_and(|it| it == rows)
            {
                probes.push(Probe {
                    sql,
                    definition,
                    rows,
                });
            }
        }
        databases.push((database, probes));
    }
    assert!(databases.iter().map(|it| it.1.len()).sum::<usize>() > 100);

    replace_writers(&mut cluster, LAST_RELEASE_TENURE).await;
    let mut differences = Vec::new();
    for (database, probes) in databases {
        let session = cluster.connect(&database).await;
        for Probe {
            sql,
            definition,
            rows,
        } in probes
        {
            match try_query(&session, &sql).await {
                Ok(actual) if actual == rows => {}
                actual => differences.push(format!(
                    "{definition}\n  expected {rows:?}\n  got {actual:?}"
                )),
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn writer_skips_an_oid_that_the_last_release_has_rolled_back() {
    let mut cluster = TestCluster::new(&["--no-restart", "--compute", "small=2"], &[]);
    cluster.install_executable(LAST_RELEASE_TENURE);
    cluster.start_again().await;
    let database = cluster.create_database("shop", json!({})).await;
    let sql = "CREATE TYPE pair AS (a int, b int); SELECT 'pair'::regtype::oid";
    let old_oid = try_query(&cluster.connect(&database).await, sql)
        .await
        .unwrap();
    replace_writers(&mut cluster, TENURE).await;
    let new_oid = try_query(&cluster.connect(&database).await, sql)
        .await
        .unwrap();
    assert_ne!(old_oid, new_oid, "the OID is reused");
}

//! A transaction with an older snapshot writes nothing by a definition that has been replaced.

use tenure_protocol::statement::Output;
use tenure_protocol::{IsolationLevel, SqlState};
use tenure_sql::oid;

use crate::support::*;

const SETUP: &str = "CREATE TABLE unrelated (n int);; CREATE TABLE log (n int);;
    CREATE TABLE first AS SELECT 1 AS n;; CREATE TABLE second AS SELECT 2 AS n;;
    CREATE VIEW inner_view AS TABLE first;; CREATE VIEW outer_view AS TABLE inner_view;;
    CREATE FUNCTION get_inner() RETURNS int LANGUAGE sql AS 'SELECT 1';;
    CREATE FUNCTION get_outer() RETURNS int LANGUAGE sql AS 'SELECT get_inner()';;
    CREATE TABLE checked (n int CHECK (n = get_outer()));;
    CREATE TYPE size AS ENUM ('a', 'b');; CREATE TABLE sizes AS SELECT 'a'::size AS s, 1 AS n";

/// A query whose result is 1, and a change that makes it another.
const CASES: [(&str, &str); 4] = [
    (
        "SELECT n FROM outer_view",
        "CREATE OR REPLACE VIEW inner_view AS TABLE second",
    ),
    (
        "SELECT get_outer()",
        "CREATE OR REPLACE FUNCTION get_inner() RETURNS int LANGUAGE sql AS 'SELECT 2'",
    ),
    (
        "SELECT n FROM first",
        "ALTER TABLE first RENAME TO third;; ALTER TABLE second RENAME TO first",
    ),
    (
        "SELECT n FROM sizes WHERE s = 'a'",
        "ALTER TYPE size RENAME VALUE 'a' TO 'c';; ALTER TYPE size RENAME VALUE 'b' TO 'a'",
    ),
];

async fn run_after_change(change: &str, statements: &str) -> Result<Vec<String>, String> {
    let fixture = Fixture::create(SETUP).await;
    let [mut client, mut other] = fixture.connect();
    client.state.isolation.database = tenure_protocol::IsolationLevel::RepeatableRead;
    client.query("BEGIN;; TABLE unrelated").await;
    other.query(change).await;
    let result = client.try_query(&format!("{statements};; COMMIT")).await;
    result.map_err(|error| error.state.to_string())
}

#[tokio::test]
async fn repeatable_read_reads_by_an_old_definition_but_does_not_write() {
    let (conflict, one) = (Err("40001".to_owned()), Ok(vec!["1".to_owned()]));
    for (query, change) in CASES {
        let write = format!("INSERT INTO log {query} RETURNING n");
        assert_eq!(run_after_change(change, &write).await, conflict, "{write}");
        let later_write = format!("{query};; INSERT INTO log VALUES (1)");
        assert_eq!(
            run_after_change(change, &later_write).await,
            conflict,
            "{later_write}"
        );
        if !query.contains("get_outer") {
            assert_eq!(
                run_after_change("CREATE TABLE other (n int)", &write).await,
                one,
                "{write}"
            );
            assert_eq!(run_after_change(change, query).await, one, "{query}");
        }
        let unrelated_write = "INSERT INTO log VALUES (1) RETURNING n";
        assert_eq!(
            run_after_change(change, unrelated_write).await,
            one,
            "{change}"
        );
    }
}

#[tokio::test]
async fn repeatable_read_stores_no_row_by_the_old_function_of_a_check() {
    let change = "CREATE OR REPLACE FUNCTION get_inner() RETURNS int LANGUAGE sql AS 'SELECT 2'";
    let result = run_after_change(change, "INSERT INTO checked VALUES (1)").await;
    assert_eq!(result, Err("40001".to_owned()));
}

#[tokio::test]
async fn routine_does_not_conflict_with_an_added_definition_that_it_cannot_use() {
    for change in [
        "ANALYZE",
        "CREATE TABLE invoices (id serial PRIMARY KEY)",
        "CREATE SEQUENCE invoice_numbers",
        "CREATE VIEW invoices AS TABLE first",
        "CREATE FUNCTION get_total() RETURNS int LANGUAGE sql AS 'SELECT 2'",
    ] {
        for sql in [
            "SELECT get_outer()",
            "INSERT INTO log SELECT get_outer() RETURNING n",
        ] {
            let result = run_after_change(change, sql).await;
            assert_eq!(result, Ok(vec!["1".to_owned()]), "{change}: {sql}");
        }
    }
}

#[tokio::test]
async fn routine_conflicts_with_an_added_definition_that_it_may_use() {
    for change in [
        "CREATE SCHEMA app;; CREATE TABLE app.log (n int)",
        "CREATE FUNCTION get_inner(n int) RETURNS int LANGUAGE sql AS 'SELECT 2'",
        "CREATE TRIGGER reject_row BEFORE INSERT ON log BEGIN SELECT RAISE(ABORT, 'rejected'); END",
    ] {
        let sql = "DO $$ BEGIN EXECUTE 'INSERT INTO l' || 'og SELECT get_outer()'; END $$";
        let result = run_after_change(change, sql).await;
        assert_eq!(result, Err("40001".to_owned()), "{change}");
    }
}

#[tokio::test]
async fn routine_does_not_conflict_with_a_change_of_an_unused_definition() {
    for change in [
        "ALTER TABLE second ADD COLUMN note text",
        "DROP TABLE second",
        "CREATE OR REPLACE VIEW inner_view AS TABLE second",
    ] {
        for sql in [
            "SELECT get_outer()",
            "INSERT INTO checked SELECT get_outer() RETURNING n",
        ] {
            let result = run_after_change(change, sql).await;
            assert_eq!(result, Ok(vec!["1".to_owned()]), "{change}: {sql}");
        }
    }
}

#[tokio::test]
async fn routine_conflicts_with_a_change_that_it_reaches_indirectly() {
    let function = |name, result, body| {
        format!(
            "CREATE FUNCTION {name}() RETURNS {result} LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NULL; END $$"
        )
    };
    let write = "INSERT INTO log SELECT n FROM\nouter_view";
    let (writer, trigger_writer) = (
        function("write_log", "int", write),
        function("write_log", "trigger", write),
    );
    for (setup, statement) in [
        (writer.clone(), "PERFORM write_log()"),
        (format!("{writer};; CREATE TABLE other (n int DEFAULT write_log())"), "INSERT INTO other DEFAULT VALUES"),
        (function("write_log", "int", "EXECUTE 'INSERT INTO log TABLE outer' || '_view'"), "PERFORM write_log()"),
        (function("pg_temp.write_log", "int", write), "PERFORM pg_temp.write_log()"),
        (
            format!(
                "{trigger_writer};; CREATE TABLE parent (id int PRIMARY KEY);; INSERT INTO parent VALUES (1);;
                CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE);; INSERT INTO child VALUES (1);;
                CREATE TRIGGER log_row AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION write_log()"
            ),
            "DELETE FROM parent",
        ),
    ] {
        let [mut client, mut other] = Fixture::create(SETUP).await.connect();
        client.state.isolation.database = tenure_protocol::IsolationLevel::RepeatableRead;
        client.query(&format!("{setup};; BEGIN;; TABLE unrelated")).await;
        other.query(CASES[0].1).await;
        let outcome = client.query_outcome(&format!("DO $$ BEGIN {statement}; END $$")).await;
        assert_eq!(outcome, "40001", "{setup}");
    }
}

/// A driver keeps these types after the transaction, and rounds its values to them.
#[tokio::test]
async fn write_is_described_with_no_replaced_parameter_type() {
    use IsolationLevel::{ReadCommitted, RepeatableRead, Serializable};
    let (old, new, conflict) = (
        Ok(oid::FLOAT4),
        Ok(oid::NUMERIC),
        Err(SqlState::SERIALIZATION_FAILURE),
    );
    let refusal = Err(SqlState::FEATURE_NOT_SUPPORTED);
    let (insert, query) = ("INSERT INTO t VALUES ($1)", "SELECT 1 FROM t WHERE x = $1");
    let (retype, other_change) = (
        "ALTER TABLE t ALTER x TYPE numeric",
        "ALTER TABLE t ADD y int",
    );
    let retype_and_write = &*format!("{retype};; INSERT INTO log VALUES (1)");
    let nested_write = "WITH w AS (INSERT INTO t VALUES ($1) RETURNING 1) SELECT * FROM w";
    let cases = [
        (ReadCommitted, retype_and_write, insert, new),
        (Serializable, retype, insert, new),
        (Serializable, retype, query, new),
        (Serializable, retype_and_write, insert, conflict),
        (Serializable, retype_and_write, query, refusal),
        (RepeatableRead, retype, insert, conflict),
        (RepeatableRead, retype, query, refusal),
        (RepeatableRead, retype, nested_write, conflict),
        (RepeatableRead, other_change, insert, old),
        (RepeatableRead, "DROP TABLE t", insert, old),
    ];
    let starts = [
        "BEGIN",
        "CREATE TEMP TABLE kept AS SELECT 1 AS n;; BEGIN",
        "BEGIN;; CREATE TEMP TABLE kept AS SELECT 1 AS n",
    ];
    for ((level, change, sql, expected), start) in cases
        .into_iter()
        .flat_map(|case| starts.map(|it| (case, it)))
    {
        // Its definition has read the schema, so the transaction cannot move to the head.
        let expected = match (level, start.starts_with("BEGIN;;")) {
            (Serializable, true) if sql == insert => conflict,
            (Serializable, true) => refusal,
            _ => expected,
        };
        let fixture = Fixture::create("CREATE TABLE t (x real);; CREATE TABLE log (n int)").await;
        let [mut client, mut other] = fixture.connect();
        client.state.isolation.database = level;
        client.query(&format!("{start};; SELECT * FROM log")).await;
        other.query(change).await;
        let reply = client
            .send_steps(vec![create_describe_step(sql)])
            .await
            .reply;
        let actual = match (reply.error, reply.outputs.first()) {
            (Some(error), _) => Err(error.state),
            (None, Some(Output::Description(description))) => Ok(description.parameter_types[0]),
            (None, output) => panic!("{output:?}"),
        };
        assert_eq!(actual, expected, "{level:?}, {start}: {change}; {sql}");
        if actual.is_ok() && start.contains("kept") {
            assert_eq!(client.query("TABLE kept").await, ["1"]);
        }
    }
}

/// The driver would keep the old type beyond the transaction. With the new one, the query would miss rows of its snapshot.
#[tokio::test]
async fn query_at_an_old_snapshot_needs_a_cast_for_a_parameter_whose_type_has_changed() {
    let fixture = Fixture::create("CREATE TABLE t AS SELECT 1 AS x").await;
    let [mut client, mut other] = fixture.connect();
    client.state.isolation.database = IsolationLevel::RepeatableRead;
    let sql =
        "CREATE TEMP TABLE kept AS SELECT generate_series(1, 3) AS n;; BEGIN READ ONLY;; TABLE t";
    client.query(sql).await;
    other
        .query("ALTER TABLE t ALTER x TYPE numeric USING x + 0.5")
        .await;
    let step = create_describe_step("SELECT n FROM t, kept WHERE x = $1::numeric");
    let reply = client.send_steps(vec![step]).await.reply;
    let Some(Output::Description(description)) = reply.outputs.first() else {
        panic!("{reply:?}");
    };
    assert_eq!(description.parameter_types, [oid::NUMERIC]);
    assert_eq!(
        client
            .query("SELECT x, count(*) FROM t, kept GROUP BY x")
            .await,
        ["1|3"]
    );
    let step = create_describe_step("SELECT n FROM t, kept WHERE x = $1");
    let error = client.send_steps(vec![step]).await.reply.error;
    assert_eq!(
        error.map(|it| it.state),
        Some(SqlState::FEATURE_NOT_SUPPORTED)
    );
}

#[tokio::test]
async fn dynamic_sql_conflicts_with_an_added_table_whose_name_it_computes() {
    let sql = "DO $$ BEGIN EXECUTE 'INSERT INTO part_' || 7 || ' VALUES (1)'; EXCEPTION WHEN undefined_table THEN INSERT INTO log VALUES (1); END $$";
    let result = run_after_change("CREATE TABLE part_7 (n int)", sql).await;
    assert_eq!(result, Err("40001".to_owned()));
}

#[tokio::test]
async fn computed_name_and_temp_routine_conflict_with_an_added_table() {
    let insert = "INSERT INTO part_7 VALUES (1); EXCEPTION WHEN undefined_table THEN INSERT INTO log VALUES (1)";
    let lookup = "IF to_regclass('part_' || 7) IS NULL THEN INSERT INTO log VALUES (1); END IF";
    for (name, body, expected) in [
        ("pg_temp.f", insert, "40001"),
        ("f", lookup, "40001"),
        (
            "f",
            "IF\nto_regclass('part_' || 7) IS NULL THEN INSERT INTO log VALUES (1); END IF",
            "40001",
        ),
        (
            "f",
            "INSERT INTO log SELECT 1 WHERE 'log'::regclass IS NOT NULL",
            "",
        ),
    ] {
        let [mut client, mut other] = Fixture::create(SETUP).await.connect();
        client.state.isolation.database = IsolationLevel::RepeatableRead;
        let function = format!(
            "CREATE FUNCTION {name}() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {body}; END $$"
        );
        client
            .query(&format!("{function};; BEGIN;; TABLE unrelated"))
            .await;
        other.query("CREATE TABLE part_7 (n int)").await;
        let outcome = client
            .query_outcome(&format!("SELECT {name}();; COMMIT"))
            .await;
        assert_eq!(outcome, expected, "{body}");
    }
    let sql = "INSERT INTO log SELECT 1 WHERE to_regclass('part_' || 7) IS NULL";
    assert_eq!(
        run_after_change("CREATE TABLE part_7 (n int)", sql).await,
        Err("40001".to_owned())
    );
}

#[tokio::test]
async fn name_of_a_triggers_table_does_not_conflict_with_an_added_table() {
    let [mut client, mut other] = Fixture::create(SETUP).await.connect();
    client.state.isolation.database = IsolationLevel::RepeatableRead;
    let sql = "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (length(TG_RELID::regclass::text)); RETURN NEW; END';;
        CREATE TRIGGER audit AFTER INSERT ON unrelated FOR EACH ROW EXECUTE FUNCTION audit();; BEGIN;; TABLE unrelated";
    client.query(sql).await;
    other.query("CREATE TABLE part_7 (n int)").await;
    client
        .query("INSERT INTO unrelated VALUES (7);; COMMIT")
        .await;
    assert_eq!(client.query("TABLE log").await, ["9"]);
}

#[tokio::test]
async fn deferred_trigger_does_not_run_a_replaced_function() {
    let create_function = |value| {
        format!(
            "CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES ({value}); RETURN NEW; END'"
        )
    };
    let trigger = "CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON unrelated INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()";
    for end in ["COMMIT", "SET CONSTRAINTS ALL IMMEDIATE;; COMMIT"] {
        for (change, expected) in [
            (&*create_function(2), "40001"),
            ("CREATE TABLE extra (n int)", "ok"),
        ] {
            let fixture =
                Fixture::create(&format!("{SETUP};; {};; {trigger}", create_function(1))).await;
            let [mut client, mut other] = fixture.connect();
            client.state.isolation.database = IsolationLevel::RepeatableRead;
            client
                .query("BEGIN;; INSERT INTO unrelated VALUES (1)")
                .await;
            other.query(change).await;
            assert_eq!(client.query_outcome(end).await, expected, "{change}; {end}");
        }
    }
}

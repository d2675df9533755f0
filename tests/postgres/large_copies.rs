//! A `COPY` that the gateway sends in several batches.

use crate::run_jobs;
use crate::statement::{Protocol, Statement, parse_script};
use crate::verdict::Verdict;

#[tokio::test]
async fn large_copy_has_one_statement_time() {
    let statements = [
        Statement::new(
            "CREATE TEMP TABLE loads (body text, loaded_at timestamptz DEFAULT statement_timestamp())",
        ),
        Statement {
            copy_data: ("x".repeat(999) + "\n").repeat(1000).into(),
            ..Statement::new("COPY loads (body) FROM STDIN")
        },
        Statement::new("SELECT count(DISTINCT loaded_at) FROM loads"),
        Statement::new("DROP TABLE loads"),
    ];
    let script = statements.map(|it| (it, Protocol::Simple));
    let report = run_jobs([script].into_iter(), |script, sessions, report| {
        report.run_script(sessions, "large-copy", &script);
    })
    .await;
    assert!(report.mismatches.is_empty(), "{report}");
}

const SNAPSHOT_SCHEMA: &str = "CREATE TABLE log (event text, row_count bigint);
CREATE FUNCTION count_rows() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM loads); END';
CREATE FUNCTION set_count() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN NEW.seen := (SELECT count(*) FROM loads); RETURN NEW; END';
CREATE FUNCTION check_count() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN ASSERT (SELECT count(*) FROM loads) = 1; RETURN NULL; END';
CREATE FUNCTION log_count() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE n bigint := count_rows(); BEGIN INSERT INTO log VALUES (TG_LEVEL, n), (TG_WHEN, count_rows()); RETURN NULL; END';
CREATE FUNCTION add_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO loads (id) VALUES (0); RETURN NULL; END';
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';";

/// The ways in which a `COPY` calls a `STABLE` function.
const STABLE_CALLS: [&str; 6] = [
    "ALTER TABLE loads ALTER seen SET DEFAULT count_rows();
CREATE TRIGGER skip_row BEFORE INSERT ON loads FOR EACH ROW WHEN (NEW.id % 7 = 0) EXECUTE FUNCTION skip_row();",
    "ALTER TABLE loads ADD CHECK (count_rows() = 1);",
    "CREATE TRIGGER set_count BEFORE INSERT ON loads FOR EACH ROW EXECUTE FUNCTION set_count();",
    "CREATE TRIGGER check_row AFTER INSERT ON loads FOR EACH ROW WHEN (NEW.id < 3) EXECUTE FUNCTION check_count();
CREATE TRIGGER log_row AFTER INSERT ON loads FOR EACH ROW WHEN (NEW.id < 3) EXECUTE FUNCTION log_count();",
    "CREATE TRIGGER check_all AFTER INSERT ON loads EXECUTE FUNCTION check_count();
CREATE TRIGGER log_all AFTER INSERT ON loads EXECUTE FUNCTION log_count();",
    "ALTER TABLE loads ALTER seen SET DEFAULT count_rows();
CREATE TRIGGER add_row BEFORE INSERT ON loads WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION add_row();",
];

#[tokio::test]
async fn stable_function_has_one_snapshot_in_each_kind_of_copy() {
    // The table's kind, the start of the transaction, and the number of rows of 10 kB.
    let modes = [
        ("", "BEGIN;", 2),
        ("", "BEGIN;", 1000),
        ("", "BEGIN;\nCREATE TABLE other (id int);", 300),
        ("TEMP", "BEGIN;", 60),
    ];
    let jobs = modes
        .iter()
        .flat_map(|mode| STABLE_CALLS.map(|it| (mode, it)));
    let report = run_jobs(
        jobs,
        |((kind, begin_sql, row_count), call_sql), sessions, report| {
            let mut statements = parse_script(&format!(
                "CREATE {kind} TABLE loads (id int, body text, seen bigint);
INSERT INTO loads (id) VALUES (-1);\n{SNAPSHOT_SCHEMA}\n{call_sql}\n{begin_sql}"
            ));
            let rows = (1..=*row_count).map(|id| format!("{id}\t{}\n", "x".repeat(10_000)));
            statements.push(Statement {
                copy_data: String::from_iter(rows).into(),
                ..Statement::new("COPY loads (id, body) FROM STDIN")
            });
            statements.extend(parse_script(
            "SELECT seen, count(*), sum(id), sum(length(body)) FROM loads WHERE id > 0 GROUP BY 1;
TABLE log;\nROLLBACK;\nDROP TABLE loads;",
        ));
            let script = Vec::from_iter(statements.into_iter().map(|it| (it, Protocol::Simple)));
            report.run_script(sessions, "stable-copy", &script);
        },
    )
    .await;
    assert!(report.mismatches.is_empty(), "{report}");
    assert_eq!(report.get_fraction(Verdict::SameAnswer), 1.0, "{report}");
}

//! Compares the order of a query's volatile calls, and the rows that each sees of the statement's own writes.

use crate::run_jobs;
use crate::statement::{Protocol, Statement, parse_script};
use crate::verdict::Verdict;

const QUERIES: &str = include_str!("call_order.txt");
const SCHEMA: &str = "CREATE TABLE calls (position serial, name text, argument int, row_count bigint);
CREATE TABLE results (value bigint);
CREATE SEQUENCE numbers;
CREATE TABLE t (id int PRIMARY KEY, x int, word text);
INSERT INTO t VALUES (1, 0, 'a'), (2, 5, '2'), (3, NULL, '3'), (4, 2, 'b');
CREATE TABLE u (id int PRIMARY KEY, y int);
INSERT INTO u VALUES (1, 1), (2, 2), (3, 3);
CREATE VIEW v AS SELECT id, x + 1 AS x, word::int AS parsed FROM t;
CREATE FUNCTION f(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO calls VALUES (DEFAULT, 'f', $1, (SELECT count(*) FROM results)); RETURN $1; END $$;
CREATE FUNCTION g(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO calls VALUES (DEFAULT, 'g', $1, (SELECT count(*) FROM results)); RETURN $1; END $$;
CREATE FUNCTION change_tables(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t SELECT max(id) + 1, 1, '1' FROM t; UPDATE u SET y = y + 1; UPDATE t SET x = x + 1; RETURN $1; END $$;
CREATE FUNCTION count_calls() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM calls';";
const EFFECT_QUERIES: &str = "SELECT name, argument, row_count FROM calls ORDER BY position;
TABLE results;
SELECT nextval('numbers'), setval('numbers', 1, false);
ROLLBACK;";

/// Runs each query alone and in an `INSERT`, with a write buffer and with page writes.
#[tokio::test]
async fn each_query_makes_its_calls_in_the_order_of_postgresql() {
    let jobs = ["BEGIN", "BEGIN; CREATE TABLE marker (id int)"]
        .into_iter()
        .flat_map(|begin_sql| ["", "INSERT INTO results "].map(|prefix| (begin_sql, prefix)));
    let report = run_jobs(jobs, |(begin_sql, prefix), sessions, report| {
        let mut statements = parse_script(SCHEMA);
        for query in QUERIES.lines().filter(|it| it.starts_with(['S', 'W'])) {
            statements.extend([begin_sql, &format!("{prefix}{query}")].map(Statement::new));
            statements.extend(parse_script(EFFECT_QUERIES));
        }
        let script = Vec::from_iter(statements.into_iter().map(|it| (it, Protocol::Simple)));
        report.run_script(sessions, "call-order", &script);
    })
    .await;
    assert!(report.mismatches.is_empty(), "{report}");
    assert_eq!(report.get_fraction(Verdict::SameAnswer), 1.0, "{report}");
}

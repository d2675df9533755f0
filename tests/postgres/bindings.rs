//! Crosses each kind of stored definition with each later change that could give one of its names another object.
//! The definition must keep its results, or the change must fail.

use crate::run_jobs;
use crate::statement::{Expectation, Protocol, Statement};
use crate::verdict::Verdict;

/// The definitions are created under a path whose first schema is empty, and which has `lib` before `public`.
const SETUP: &str = "CREATE SCHEMA first; CREATE SCHEMA lib; CREATE SCHEMA other;
    CREATE FUNCTION public.f(numeric) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
    CREATE FUNCTION lib.f(numeric) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 5';
    CREATE FUNCTION other.f(numeric) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 9';
    CREATE TYPE lib.level AS ENUM ('low', 'high'); CREATE SEQUENCE lib.n START 50;
    CREATE TABLE lib.source (unused int, id int); INSERT INTO lib.source VALUES (0, 1), (0, 2);
    CREATE TABLE lib.sink (a int, b int, c int DEFAULT 0); CREATE TABLE t (id int, v int);
    SET TimeZone = 'Asia/Tokyo'; SET search_path = first, lib, public";

const INSERTS: &str =
    "INSERT INTO public.t (id, v) VALUES (1, 3); INSERT INTO public.t (id, v) VALUES (1, 3);
    INSERT INTO public.t (id, v) VALUES (2, 7); INSERT INTO public.t (id, v) VALUES (2, 7)";
const NEW_COLUMN: &str =
    "ALTER TABLE public.t ADD w public.d; INSERT INTO public.t (id) VALUES (1) RETURNING w";
const CALL: &str = "SELECT public.g(); DROP FUNCTION public.g";
const CALL_WITH_ARGUMENT: &str = "SELECT public.g(1); TABLE lib.sink; DROP FUNCTION public.g";

/// Each has the statements that show its meaning.
#[rustfmt::skip]
const DEFINITIONS: [(&str, &str); 18] = [
    ("ALTER TABLE t ALTER v SET DEFAULT f(1)", "INSERT INTO public.t (id) VALUES (1)"),
    ("ALTER TABLE t ADD CHECK (v > f(1))", INSERTS),
    ("CREATE UNIQUE INDEX ON t (id) WHERE v > f(1)", INSERTS),
    ("CREATE UNIQUE INDEX ON t ((v / f(1)))", INSERTS),
    ("ALTER TABLE t DROP v, ADD v int GENERATED ALWAYS AS (f(id)) STORED", "INSERT INTO public.t (id) VALUES (1)"),
    ("CREATE DOMAIN public.d AS int DEFAULT f(1)", NEW_COLUMN),
    ("CREATE DOMAIN public.d AS timestamptz DEFAULT '2030-01-02 03:00'", NEW_COLUMN),
    ("CREATE DOMAIN public.d AS level DEFAULT 'high'", NEW_COLUMN),
    ("CREATE DOMAIN public.d AS int CHECK (VALUE > f(1))", "SELECT 3::public.d; SELECT 7::public.d"),
    ("CREATE FUNCTION public.g() RETURNS int RETURN f(1)", CALL),
    ("CREATE FUNCTION public.g() RETURNS bigint RETURN nextval('n')", CALL),
    ("CREATE FUNCTION public.g() RETURNS text RETURN 'high'::level", CALL),
    ("CREATE FUNCTION public.g(x int DEFAULT f(1)) RETURNS int LANGUAGE sql AS 'SELECT x'", CALL),
    ("CREATE FUNCTION public.g(x level DEFAULT 'high') RETURNS text LANGUAGE sql AS 'SELECT x::text'", CALL),
    ("CREATE FUNCTION public.g(x int) RETURNS bigint RETURN (SELECT count(*) AS source FROM source WHERE id > x)", CALL_WITH_ARGUMENT),
    ("CREATE FUNCTION public.g(int) RETURNS void BEGIN ATOMIC INSERT INTO sink SELECT * FROM source; END", CALL_WITH_ARGUMENT),
    ("CREATE FUNCTION public.g(int) RETURNS void BEGIN ATOMIC INSERT INTO sink VALUES (7, 8); END", CALL_WITH_ARGUMENT),
    ("CREATE FUNCTION public.g(int) RETURNS bigint RETURN (WITH source AS (SELECT id FROM source LIMIT 1) SELECT count(*) FROM source)", CALL_WITH_ARGUMENT),
];

const CHANGES: [&str; 13] = [
    "SELECT 1",
    "RESET search_path",
    "SET search_path = other",
    "SET TimeZone = 'UTC'",
    "CREATE FUNCTION lib.f(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2'",
    "CREATE FUNCTION first.f(numeric) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2'",
    "ALTER FUNCTION lib.f RENAME TO old_f; ALTER FUNCTION other.f SET SCHEMA first",
    "ALTER TABLE source ADD x int DEFAULT 0",
    "ALTER TABLE source DROP unused",
    "CREATE TABLE first.source (id int); CREATE TABLE first.sink (a int, b int); CREATE SEQUENCE first.n",
    "CREATE TYPE first.level AS ENUM ('other')",
    "ALTER TYPE level RENAME VALUE 'high' TO 'top'; ALTER TYPE level ADD VALUE IF NOT EXISTS 'high'",
    "ALTER SEQUENCE n RENAME TO old_n; CREATE SEQUENCE IF NOT EXISTS lib.n",
];

fn split_script(script: &str, expectation: Expectation) -> impl Iterator<Item = Statement> {
    script.split(';').map(move |sql| Statement {
        expectation,
        ..Statement::new(sql.trim())
    })
}

#[tokio::test]
async fn definitions_keep_their_objects_through_later_changes() {
    let pairs = DEFINITIONS
        .into_iter()
        .flat_map(|it| CHANGES.map(|change| (it, change)));
    let report = run_jobs(
        pairs.enumerate(),
        |(index, ((definition, probes), change)), sessions, report| {
            let statements = split_script(SETUP, Expectation::Same)
                .chain([Statement::new(definition)])
                .chain(split_script(change, Expectation::AnyError))
                .chain(split_script(
                    "ALTER TABLE public.t ALTER v TYPE bigint",
                    Expectation::SameOrRefused,
                ))
                .chain(split_script(probes, Expectation::Same))
                .chain(split_script(
                    "TABLE public.t; DROP TABLE public.t; RESET search_path",
                    Expectation::Same,
                ));
            let script = Vec::from_iter(statements.map(|it| (it, Protocol::Simple)));
            report.run_script(sessions, &format!("bindings-{index}"), &script);
        },
    )
    .await;
    println!("{report}");
    assert_eq!(report.mismatches.len(), 0);
    // A script has about 22 statements, so at most one in six has a refusal.
    assert!(report.get_fraction(Verdict::Refusal) < 1.0 / 22.0 / 6.0);
}

//! An exception handler runs only for an error that PostgreSQL raises too.

use crate::run_jobs;
use crate::statement::{Protocol, Statement};

const SETUP: &str = "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent);
    CREATE FUNCTION return_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE FUNCTION recurse(depth int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN CASE depth WHEN 0 THEN 0 ELSE recurse(depth - 1) END; END'";

/// PostgreSQL runs these, and Tenure may refuse them.
const VALID_STATEMENTS: &[&str] = &[
    "SELECT set_config('app.name', 'value', true)",
    "SET LOCAL lock_timeout = '5s'",
    "SELECT pg_advisory_unlock(1)",
    "SELECT to_char(1.5, 'FM999.00')",
    "SELECT ts_lexize('simple', 'text')",
    "SELECT width_bucket(1, 0, 10, 5)",
    "SELECT '1.2.3.4'::inet + 1",
    "SELECT '1/1'::pg_lsn",
    "SELECT 'NaN'::float8",
    "SELECT 1e3000::numeric",
    "SELECT date '9999-12-31' + 1",
    "SELECT now() AT TIME ZONE 'PST'",
    "SELECT current_setting('wal_segment_size')",
    "SELECT count(*) FROM pg_stat_wal",
    "SELECT 'a' ~ '(a{1,100}){1,20}'",
    "SELECT repeat('a', 2000000) ~ 'b'",
    "SELECT length(repeat('a', 40000000))",
    "SELECT recurse(500)",
    "SELECT id FROM parent TABLESAMPLE SYSTEM (1)",
    "SELECT id FROM parent ORDER BY id USING <",
    "ALTER TABLE child ADD UNIQUE (id) DEFERRABLE",
    "SELECT extract(decade FROM now())",
    "SELECT date_part('msec', now())",
    "SELECT extract(timezone_hour FROM now())",
    "SELECT to_date('2011  12 18', 'YYYY MM DD')",
    "SELECT to_date('2011 12 18', 'YYYYMMDD')",
    "SELECT tableoid FROM parent",
    "SELECT parent.xmin FROM parent",
    "CREATE VIEW addresses AS SELECT ctid::text AS address FROM parent",
    "SELECT percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY id) FROM parent",
    "SELECT grouping(id) FROM parent GROUP BY id",
    "SELECT regtype('int4')",
    "SELECT jsonb_insert('[]', '{0}', '1')",
    "SELECT '192.168.1'::cidr",
    "SELECT '192.168.001.001'::inet",
    "CREATE TABLE words (word text COLLATE \"en-x-icu\")",
    "INSERT INTO parent VALUES (1); ALTER TABLE parent ADD CHECK (id < 0) NOT VALID",
    "DO 'BEGIN CREATE VIEW ids AS TABLE parent; ALTER TABLE ids RENAME id TO number; END'",
];

/// Both servers reject these, and each has a condition that must catch the error.
const INVALID_STATEMENTS: &[(&str, &str)] = &[
    ("OTHERS", "SELECT 1 / 0"),
    ("OTHERS", "SELECT 'x'::int"),
    ("OTHERS", "SELECT 1e200000::numeric"),
    ("OTHERS", "SELECT make_date(2023, 2, 29)"),
    ("OTHERS", "SELECT now() AT TIME ZONE 'Europe/Nowhere'"),
    ("OTHERS", "SELECT 'a' ~ '('"),
    ("OTHERS", "SELECT date_part('fortnight', now())"),
    ("OTHERS", "SELECT to_date('n/a', 'YYYY-MM-DD')"),
    ("OTHERS", "SELECT to_date('2011-xx-18', 'YYYY-MM-DD')"),
    ("OTHERS", "SELECT '192.168.1'::inet"),
    ("OTHERS", "SELECT '300.1.1.1'::cidr"),
    ("undefined_column", "SELECT xmin"),
    ("OTHERS", "SELECT current_setting('app.missing')"),
    ("OTHERS", "SELECT missing_function(1)"),
    ("OTHERS", "SELECT recurse(1, 2)"),
    ("OTHERS", "SELECT NULL::missing_type"),
    ("OTHERS", "SELECT missing_column FROM parent"),
    ("OTHERS", "SELECT * FROM missing_table"),
    ("OTHERS", "SELECT return_row()"),
    ("OTHERS", "INSERT INTO child VALUES (1)"),
    ("OTHERS", "INSERT INTO parent VALUES (1), (1)"),
    ("OTHERS", "INSERT INTO parent VALUES (1, 2)"),
    ("OTHERS", "CREATE TABLE parent (id int)"),
    ("OTHERS", "CREATE INDEX child ON parent (id)"),
    ("OTHERS", "ALTER TABLE parent ADD id int"),
    ("OTHERS", "TRUNCATE parent"),
    ("OTHERS", "DO 'BEGIN RAISE feature_not_supported; END'"),
    ("OTHERS", "DO 'BEGIN RAISE serialization_failure; END'"),
    ("OTHERS", "DO 'BEGIN RAISE deadlock_detected; END'"),
    ("OTHERS", "DO 'BEGIN RAISE out_of_memory; END'"),
    (
        "OTHERS",
        "DO 'BEGIN RAISE internal_error; EXCEPTION WHEN OTHERS THEN RAISE; END'",
    ),
    ("query_canceled", "DO 'BEGIN RAISE query_canceled; END'"),
    ("syntax_error", "SELECT 1 +"),
    ("undefined_function", "SELECT true + 1"),
    ("statement_too_complex", "SELECT recurse(-1)"),
];

/// Each is cast to every type of date and time. PostgreSQL accepts some of them.
#[rustfmt::skip]
const TIME_TEXTS: &[&str] = &[
    "January 8, 1999", "1999/01/08", "1/8/1999", "01-02-03", "1999-Jan-08", "8 Jan 99", "Jan-08-1999", "990108", "1999.008", "J2451187",
    "January 8, 99 BC", "0099-01-08 BC", "12000-01-01", "1999-01-08 04:05 PM", "1999-01-08 04:05:06 PST", "1999-01-08 04:05:06 EST5EDT",
    "Fri Jan 08 04:05:06 1999 PST", "Friday, 08-Jan-99 04:05:06 GMT", "04:05 1999-01-08", "19990108T040506", "1999.01.08", "99-01-08",
    "1999-01-08 04:05:06 +530", "1999-01-08 04:05:06 Japan", "1/8/1999 04:05:06 America/New_York", "today 04:05", "tomorrow allballs",
    "04:05 PM", "04:05:06 PST", "allballs", "040506 CET", "05:06.5", "y1999m01d08", "2/29/2000", "1999-01-08T04:05:06.5 +01:00 AD",
    "P0001-02-03T04:05:06", "1hour 30min", "1 day ago 2 hours", "@ 1 minute", "1.day", "1:2 3:4", "P1Y2M3DT4H5M6S", "PT1e1S",
];

/// PostgreSQL accepts none of these as a date or a timestamp.
#[rustfmt::skip]
const INVALID_DATES: &[&str] = &[
    "", " ", "n/a", "unknown", "not a date", "garbage", "1", "12345", "2024", "2024-01", "2023-02-29", "2024-13-01", "2024-00-10",
    "0000-00-00", "2024-01-32", "31/12/2024", "99/99/9999", "20241301", "2024-01-01 25:00", "2024-01-01 10:61:00", "2024-01-01 nonsense",
    "January", "03:04", "2024年1月1日",
];

fn format_block(condition: &str, sql: &str) -> String {
    format!(
        "CREATE FUNCTION run_statement() RETURNS text LANGUAGE plpgsql AS $body$ BEGIN
            EXECUTE $sql${sql}$sql$; RETURN 'ok';
        EXCEPTION WHEN {condition} THEN RETURN SQLSTATE; END $body$"
    )
}

/// Each case is a condition, a statement, and whether Tenure may fail.
async fn compare_handlers(cases: Vec<(&str, String, bool)>) {
    let differences = std::sync::Mutex::new(Vec::new());
    run_jobs(cases.chunks(20), |cases, sessions, _| {
        let mut run_sql =
            |sql: &str| sessions.run_statement(&Statement::new(sql), Protocol::Simple);
        for (condition, sql, may_fail) in cases {
            for step in ["BEGIN", SETUP, &format_block(condition, sql)] {
                assert!(matches!(run_sql(step), (Ok(_), Ok(_))), "{step}");
            }
            match run_sql("SELECT run_statement()") {
                (Ok(_), Err(_)) if *may_fail => {}
                (Ok(expected), Ok(actual)) if *may_fail && expected.rows == actual.rows => {}
                (Ok(expected), Ok(actual))
                    if [&expected, &actual]
                        .iter()
                        .all(|it| it.rows[0][0] != Some("ok".into())) => {}
                outcomes => differences
                    .lock()
                    .unwrap()
                    .push(format!("{sql}: {outcomes:?}")),
            }
            assert!(matches!(run_sql("ROLLBACK"), (Ok(_), Ok(_))));
        }
    })
    .await;
    let differences = differences.into_inner().unwrap();
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn no_handler_runs_for_what_postgres_accepts() {
    let types = ["date", "time", "timestamp", "timestamptz", "interval"];
    let casts =
        (TIME_TEXTS.iter()).flat_map(|text| types.map(|name| format!("SELECT '{text}'::{name}")));
    let statements = VALID_STATEMENTS.iter().map(|it| it.to_string());
    compare_handlers(
        statements
            .chain(casts)
            .map(|sql| ("OTHERS", sql, true))
            .collect(),
    )
    .await;
}

#[tokio::test]
async fn no_handler_runs_for_a_date_in_the_order_of_the_session() {
    let cases = [("DMY", "31/12/2024"), ("YMD", "24-12-31")];
    run_jobs(cases.into_iter(), |(order, text), sessions, _| {
        let mut run_sql =
            |sql: &str| sessions.run_statement(&Statement::new(sql), Protocol::Simple);
        let function = format_block("OTHERS", &format!("SELECT '{text}'::date"));
        for step in [
            "BEGIN",
            &format!("SET LOCAL DateStyle = 'ISO, {order}'"),
            &function,
        ] {
            assert!(matches!(run_sql(step), (Ok(_), Ok(_))), "{step}");
        }
        let outcomes = run_sql("SELECT run_statement()");
        assert!(matches!(outcomes, (Ok(_), Err(_))), "{text}: {outcomes:?}");
        assert!(matches!(run_sql("ROLLBACK"), (Ok(_), Ok(_))));
    })
    .await;
}

#[tokio::test]
async fn handler_catches_the_errors_that_postgres_raises() {
    let dates = (INVALID_DATES.iter())
        .flat_map(|text| ["date", "timestamptz"].map(|name| format!("SELECT '{text}'::{name}")));
    let others = [
        "'25:00'::time",
        "'noon'::time",
        "'soon'::interval",
        "'3 apples'::interval",
    ]
    .map(|it| format!("SELECT {it}"));
    let casts = dates.chain(others).map(|sql| ("OTHERS", sql, false));
    let statements =
        (INVALID_STATEMENTS.iter()).map(|(condition, sql)| (*condition, sql.to_string(), false));
    compare_handlers(statements.chain(casts).collect()).await;
}

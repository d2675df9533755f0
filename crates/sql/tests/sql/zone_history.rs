//! The expected results are those of Debian's PostgreSQL 15.

use crate::database::{Database, check_cases};
use crate::definitions::{check_steps, get_outcome};

#[test]
fn a_linked_zone_has_its_own_history() {
    for (zone, local, expected) in [
        (
            "Europe/Oslo",
            "1962-07-01 00:00",
            "1962-06-30 22:00:00+00|1962-07-01 00:00:00",
        ),
        (
            "europe/stockholm",
            "1948-07-01 00:00",
            "1948-06-30 23:00:00+00|1948-07-01 00:00:00",
        ),
        (
            "Europe/Berlin",
            "1962-07-01 00:00",
            "1962-06-30 23:00:00+00|1962-07-01 00:00:00",
        ),
        // A skipped and a repeated time.
        (
            "Europe/Oslo",
            "1962-03-18 02:30",
            "1962-03-18 01:30:00+00|1962-03-18 03:30:00",
        ),
        (
            "Europe/Oslo",
            "1962-09-16 02:30",
            "1962-09-16 01:30:00+00|1962-09-16 02:30:00",
        ),
        (
            "Europe/Oslo",
            "1800-01-01 12:00",
            "1800-01-01 11:17:00+00|1800-01-01 12:00:00",
        ),
        (
            "Europe/Oslo",
            "1982-07-01 00:00",
            "1982-06-30 22:00:00+00|1982-07-01 00:00:00",
        ),
    ] {
        let instant = format!("(timestamp '{local}' AT TIME ZONE '{zone}')");
        let sql = format!("SELECT {instant}, {instant} AT TIME ZONE '{zone}'");
        check_steps("", &[(&sql, expected)]);
    }
}

/// Runs `sql` as the last release would, which computed Berlin's time for Oslo and marked no call.
fn create_earlier_database(sql: &str) -> Database {
    let database = Database::new(&sql.replace("Oslo", "Berlin"));
    let sql = "PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(replace(sql, 'Berlin', 'Oslo'), 'PG_AT_TIME_ZONE', 'pg_at_time_zone');
        PRAGMA writable_schema = RESET";
    database.connection.execute_batch(sql).unwrap();
    database
}

#[test]
fn an_earlier_releases_index_finds_a_time_in_a_linked_zone() {
    for zone in ["'Europe/Oslo'", "('Europe/' || 'Oslo')"] {
        let local = format!("(at AT TIME ZONE {zone})");
        let database = create_earlier_database(&format!(
            "CREATE TABLE t (at timestamptz, day date GENERATED ALWAYS AS ({local}::date) VIRTUAL); INSERT INTO t VALUES ('1962-06-30 22:00Z');
            CREATE UNIQUE INDEX ON t ({local}); CREATE INDEX ON t (day); CREATE INDEX ON t (at) WHERE {local} >= '1962-07-01';
            CREATE VIEW v AS SELECT {local} AS local FROM t"
        ));
        let upsert = format!(
            "INSERT INTO t VALUES ('1962-06-30 22:00Z') ON CONFLICT ({local}) DO NOTHING RETURNING 1"
        );
        let cases = [
            (
                &*format!("SELECT count(*) FROM t WHERE {local} = '1962-07-01'"),
                "1",
            ),
            (
                &format!("SELECT count(*) FROM t WHERE {local} >= '1962-07-01'"),
                "1",
            ),
            ("SELECT count(*) FROM v WHERE local = '1962-07-01'", "1"),
            (&upsert, ""),
            ("PRAGMA integrity_check", "ok"),
            (
                "DELETE FROM t WHERE at < '1970-01-01'; PRAGMA integrity_check",
                "ok",
            ),
        ];
        check_cases(&cases, |sql| get_outcome(&database, sql));
    }
}

#[test]
fn an_index_with_current_offsets_serves_queries() {
    let constructors: [fn(&str) -> Database; 2] = [Database::new, create_earlier_database];
    for (create_database, zone) in constructors
        .into_iter()
        .zip(["Europe/Oslo", "Europe/Helsinki"])
    {
        let local = format!("(at AT TIME ZONE '{zone}')");
        let database = create_database(&format!(
            "CREATE TABLE t (at timestamptz); INSERT INTO t VALUES ('1962-06-30 22:00Z'); CREATE UNIQUE INDEX i ON t ({local})"
        ));
        let query = format!("SELECT count(*) FROM t WHERE {local} = '1962-07-01'");
        let plan = get_outcome(&database, &format!("EXPLAIN QUERY PLAN {query}"));
        assert!(plan.contains("INDEX i ("), "{zone}: {plan}");
        let upsert = format!(
            "INSERT INTO t VALUES ('1962-06-30 22:00Z') ON CONFLICT (timezone('{zone}', at)) DO NOTHING"
        );
        assert_eq!(get_outcome(&database, &format!("{upsert}; {query}")), "1");
    }
}

//! The expected results are those of Debian's PostgreSQL 15.

use crate::definitions::check_steps;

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

#[test]
#[should_panic(expected = "the index misses the row")]
fn known_issue_an_earlier_releases_index_finds_a_time_in_a_linked_zone() {
    let database = crate::database::Database::new(
        "CREATE TABLE t (at timestamptz); INSERT INTO t VALUES ('1962-06-30 22:00Z');
        CREATE INDEX i ON t ((at AT TIME ZONE 'Europe/Berlin'))",
    );
    // The last release computed Berlin's time for Oslo.
    let sql = "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'Berlin', 'Oslo'); PRAGMA writable_schema = RESET";
    database.connection.execute_batch(sql).unwrap();
    let query = "SELECT count(*) FROM t WHERE at AT TIME ZONE 'Europe/Oslo' = '1962-07-01'";
    let rows = database.run_script(query).unwrap().rows;
    assert_eq!(
        database
            .run_script(&format!("REINDEX i; {query}"))
            .unwrap()
            .rows,
        "1"
    );
    assert_eq!(rows, "1", "the index misses the row");
}

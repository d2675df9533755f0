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

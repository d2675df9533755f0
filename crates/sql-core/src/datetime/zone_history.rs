//! The early offsets of the zones that the compiled zone database links to another.
//!
//! IANA merges zones that agree since 1970, and keeps their own histories in its public domain file `backzone`,
//! which Debian's PostgreSQL uses. `scripts/update-zone-history.py` writes them to `zone_history.txt`. A line has a
//! name, [`ZoneHistory::end_seconds`], the first offset, and each transition's time and offset.
//!
//! Earlier releases lacked the histories, and the entries of their indexes must stay valid. So in an index, a generated
//! column and a conflict target, a patch to SQLite replaces `pg_at_time_zone` with `pg_at_link_zone`, which ignores them,
//! unless the call is marked or its zone has no history. Such an expression then matches none in a query.

use std::collections::HashMap;
use std::sync::LazyLock;

use jiff::tz::TimeZone;

use crate::lexer::Lexer;
use crate::quoting::unquote_text;

const UNMARKED_NAME: &str = "pg_at_time_zone";
/// No history ends later than 1997.
const MAX_END_SECONDS: i64 = 852_076_800;

static HISTORIES: LazyLock<HashMap<&str, ZoneHistory>> = LazyLock::new(|| {
    let parse = |line| parse_line(line).expect("zone_history.txt is valid");
    include_str!("zone_history.txt")
        .lines()
        .map(parse)
        .collect()
});

/// Times are Unix seconds, and offsets are seconds east of UTC.
pub(super) struct ZoneHistory {
    /// The compiled zone applies from this time on.
    end_seconds: i64,
    first_offset: i64,
    /// Pairs of a time and the offset that it starts, in ascending order.
    transitions: Vec<[i64; 2]>,
}

impl ZoneHistory {
    pub fn get_offset(&self, seconds: i64) -> i64 {
        self.find_last_offset(|[start, _]| *start <= seconds)
    }

    /// Chooses the later instant where a transition skips or repeats `local_seconds`.
    pub fn get_local_offset(&self, local_seconds: i64) -> i64 {
        self.find_last_offset(|[start, offset]| start + offset <= local_seconds)
    }

    fn find_last_offset(&self, has_started: impl FnMut(&[i64; 2]) -> bool) -> i64 {
        let started = &self.transitions[..self.transitions.partition_point(has_started)];
        started
            .last()
            .map_or(self.first_offset, |[_, offset]| *offset)
    }
}

/// Returns the history that replaces `zone` at `seconds`.
pub(super) fn find_history(zone: &TimeZone, seconds: i64) -> Option<&'static ZoneHistory> {
    if seconds >= MAX_END_SECONDS {
        return None;
    }
    HISTORIES
        .get(zone.iana_name()?)
        .filter(|it| seconds < it.end_seconds)
}

/// Marks each call of `pg_at_time_zone` in the generated text `sql` as using the histories. The mark is a name in upper
/// case, which SQLite still matches with a query's call, and which the last release can evaluate. This is a stored format.
pub fn mark_zone_calls(sql: &str) -> String {
    rename_zone_calls(sql, "PG_AT_TIME_ZONE")
}

/// Makes the generated condition `sql` also hold where it does if its unmarked calls ignore the histories.
pub fn accept_earlier_offsets(sql: &str) -> String {
    match has_unmarked_zone_call(sql) {
        true => format!(
            "({}) OR ({})",
            mark_zone_calls(sql),
            rename_zone_calls(sql, "pg_at_link_zone")
        ),
        false => sql.to_owned(),
    }
}

/// Returns whether a history can change the result of an unmarked call in the generated text `sql`.
pub fn has_unmarked_zone_call(sql: &str) -> bool {
    sql.contains(UNMARKED_NAME)
        && Vec::from_iter(Lexer::for_stored(sql))
            .array_windows()
            .any(|[name, _, zone, next]| {
                let is_literal = zone.is_string() && next.text == ",";
                name.text == UNMARKED_NAME
                    && (!is_literal || super::has_zone_history(&unquote_text(zone.text)))
            })
}

/// `new_name` must be as long as [`UNMARKED_NAME`].
fn rename_zone_calls(sql: &str, new_name: &str) -> String {
    let mut renamed = sql.to_owned();
    for token in Lexer::for_stored(sql).filter(|it| it.text == UNMARKED_NAME) {
        renamed.replace_range(token.start..token.get_end_offset(), new_name);
    }
    renamed
}

fn parse_line(line: &str) -> Option<(&str, ZoneHistory)> {
    let (name, fields) = line.split_once(' ')?;
    let numbers: Vec<i64> = Option::from_iter(fields.split(' ').map(|it| it.parse().ok()))?;
    let (&[end_seconds, first_offset], transitions) = numbers.as_chunks().0.split_first()?;
    Some((
        name,
        ZoneHistory {
            end_seconds,
            first_offset,
            transitions: transitions.to_vec(),
        },
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_history_ends_with_the_offset_of_its_compiled_zone() {
        for (name, history) in HISTORIES.iter() {
            let (zone, end) = (TimeZone::get(name).unwrap(), history.end_seconds);
            assert!(find_history(&zone, end - 1).is_some(), "{name}");
            let offset = zone.to_offset(jiff::Timestamp::from_second(end).unwrap());
            assert_eq!(
                history.get_offset(end),
                i64::from(offset.seconds()),
                "{name}"
            );
        }
    }
}

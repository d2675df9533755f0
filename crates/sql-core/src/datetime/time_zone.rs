//! Time zones. The zone database is compiled in, so that every node converts alike.

use std::collections::HashMap;
use std::sync::LazyLock;

use jiff::Timestamp;
use jiff::tz::{self, AmbiguousOffset, Offset, TimeZone};
use tenure_protocol::statement::TimeZoneId;
use tenure_protocol::{SqlError, SqlState};

use super::zone_history::find_history;
use super::{EPOCH_UNIX_MICROS, MICROS_PER_SECOND, convert_to_civil, is_finite};
use crate::errors::abbreviate_text;

static ZONE_NAMES: LazyLock<HashMap<TimeZoneId, String>> = LazyLock::new(|| {
    let names = tz::db().available().map(|name| name.to_string());
    names.map(|name| (identify_zone(&name), name)).collect()
});

fn identify_zone(name: &str) -> TimeZoneId {
    TimeZoneId::NameChecksum(crc32fast::hash(name.as_bytes()))
}

/// Parses a value of the `TimeZone` parameter. Returns the zone, and the value that `SHOW` reports.
pub fn parse_time_zone(value: &str) -> Result<(TimeZoneId, String), SqlError> {
    if let Some(name) = TimeZone::get(value)
        .ok()
        .as_ref()
        .and_then(TimeZone::iana_name)
    {
        let zone = if name == "UTC" {
            TimeZoneId::default()
        } else {
            identify_zone(name)
        };
        return Ok((zone, name.to_owned()));
    }
    let parsed = match value.parse::<f64>() {
        Ok(hours) => ((hours * 60.0).fract() == 0.0).then(|| {
            let seconds = ((hours * 60.0) as i32).saturating_mul(60);
            let (hours, minutes) = (
                seconds.unsigned_abs() / 3600,
                seconds.unsigned_abs() / 60 % 60,
            );
            let offset = format!("{hours:02}:{minutes:02}").replace(":00", "");
            let (sign, opposite_sign) = if seconds < 0 { ('-', '+') } else { ('+', '-') };
            (seconds, format!("<{sign}{offset}>{opposite_sign}{offset}"))
        }),
        Err(_) => parse_posix_offset(value).map(|seconds| (seconds, value.to_ascii_uppercase())),
    };
    match parsed.filter(|(seconds, _)| Offset::from_seconds(*seconds).is_ok()) {
        Some((seconds, name)) => Ok((TimeZoneId::OffsetSeconds(seconds), name)),
        None => Err(SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            format!(
                "invalid value for parameter \"TimeZone\": \"{}\"",
                abbreviate_text(value)
            ),
        )
        .with_hint("Use a name such as Europe/Paris, or a number of hours east of UTC.")),
    }
}

/// Parses a zone such as `GMT-03:00` or `<+03>-3`, whose offset is positive to the west.
fn parse_posix_offset(value: &str) -> Option<i32> {
    let offset = match value.strip_prefix('<') {
        Some(quoted) => quoted.split_once('>')?.1,
        None => value.trim_start_matches(|character: char| character.is_ascii_alphabetic()),
    };
    let zone = TimeZone::posix(&format!("UTC{offset}")).ok();
    let zone = zone.filter(|_| !offset.contains(','))?;
    Some(zone.to_offset(Timestamp::UNIX_EPOCH).seconds())
}

pub fn load_time_zone(zone: TimeZoneId) -> TimeZone {
    let loaded = match zone {
        TimeZoneId::OffsetSeconds(seconds) => {
            Offset::from_seconds(seconds).ok().map(TimeZone::fixed)
        }
        TimeZoneId::NameChecksum(_) => ZONE_NAMES
            .get(&zone)
            .and_then(|name| TimeZone::get(name).ok()),
    };
    loaded.unwrap_or(TimeZone::UTC)
}

/// Finds a zone that a value names. PostgreSQL reads a name such as `CET` there as a fixed offset,
/// unlike the zone database, so abbreviations are not accepted.
pub(crate) fn find_named_zone(name: &str) -> Option<TimeZone> {
    match ["Z", "UTC", "GMT"]
        .iter()
        .any(|utc| utc.eq_ignore_ascii_case(name))
    {
        true => Some(TimeZone::UTC),
        false => TimeZone::get(name)
            .ok()
            .filter(|zone| name.contains('/') && !zone.is_unknown()),
    }
}

/// Returns whether the zone `name` has early offsets that differ from those of the compiled zone database.
pub fn has_zone_history(name: &str) -> bool {
    find_named_zone(name).is_some_and(|zone| find_history(&zone, i64::MIN).is_some())
}

pub(crate) fn convert_to_local(micros: i64, zone: &TimeZone) -> i64 {
    add_zone_offset(micros, zone, true)
}

pub(crate) fn convert_to_utc(local_micros: i64, zone: &TimeZone) -> i64 {
    subtract_zone_offset(local_micros, zone, true)
}

pub(crate) fn add_zone_offset(micros: i64, zone: &TimeZone, uses_history: bool) -> i64 {
    if !is_finite(micros) {
        return micros;
    }
    let unix_seconds = (micros + EPOCH_UNIX_MICROS).div_euclid(MICROS_PER_SECOND);
    if uses_history && let Some(history) = find_history(zone, unix_seconds) {
        return micros + history.get_offset(unix_seconds) * MICROS_PER_SECOND;
    }
    let offset = zone.to_offset(Timestamp::from_second(unix_seconds).unwrap_or(Timestamp::MAX));
    micros + i64::from(offset.seconds()) * MICROS_PER_SECOND
}

/// Like PostgreSQL, this takes the later instant where a transition skips or repeats `local_micros`.
pub(crate) fn subtract_zone_offset(local_micros: i64, zone: &TimeZone, uses_history: bool) -> i64 {
    let whole_seconds = local_micros.saturating_sub(local_micros.rem_euclid(MICROS_PER_SECOND));
    let Some(datetime) = convert_to_civil(whole_seconds) else {
        return local_micros;
    };
    let local_seconds = (whole_seconds + EPOCH_UNIX_MICROS) / MICROS_PER_SECOND;
    if uses_history && let Some(history) = find_history(zone, local_seconds) {
        return local_micros - history.get_local_offset(local_seconds) * MICROS_PER_SECOND;
    }
    let (AmbiguousOffset::Unambiguous { offset }
    | AmbiguousOffset::Gap { before: offset, .. }
    | AmbiguousOffset::Fold { after: offset, .. }) = zone.to_ambiguous_timestamp(datetime).offset();
    local_micros - i64::from(offset.seconds()) * MICROS_PER_SECOND
}

#[cfg(test)]
mod tests {
    #[test]
    fn zone_names_have_distinct_checksums() {
        assert_eq!(super::ZONE_NAMES.len(), jiff::tz::db().available().count());
    }
}

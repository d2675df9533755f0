//! The date parser of `tenure_cast`, and the fields of the legacy `extract`.

use jiff::civil::Time;
use jiff::fmt::temporal::Pieces;
use tenure_protocol::statement::TypeOid;

use crate::datetime::{EPOCH, EPOCH_UNIX_MICROS, FINITE_RANGE, convert_to_civil};
use crate::types::oid;

/// As in PostgreSQL, only `timestamptz` applies a UTC offset; the other types ignore it.
pub fn parse_text(type_oid: TypeOid, text: &str) -> Option<i64> {
    let text = text.trim_ascii();
    if type_oid == oid::TIME {
        let time = text
            .strip_suffix('Z')
            .unwrap_or(text)
            .parse::<Time>()
            .ok()?;
        return i64::try_from(time.duration_since(Time::midnight()).as_micros()).ok();
    }
    match text {
        "infinity" => return Some(i64::MAX),
        "-infinity" => return Some(i64::MIN),
        _ => {}
    }
    let (text, offset_seconds) = split_offset(text)?;
    let pieces = Pieces::parse(text).ok()?;
    if pieces.time_zone_annotation().is_some() {
        return None;
    }
    let time = pieces
        .time()
        .filter(|_| type_oid != oid::DATE)
        .unwrap_or_default();
    let nanos = pieces
        .date()
        .to_datetime(time)
        .duration_since(EPOCH)
        .as_nanos();
    let mut micros = i64::try_from((nanos + 500).div_euclid(1000)).ok()?;
    if type_oid == oid::TIMESTAMPTZ {
        let attached_seconds = pieces.to_numeric_offset().map(|offset| offset.seconds());
        micros -= i64::from(attached_seconds.unwrap_or(offset_seconds)) * 1_000_000;
    }
    FINITE_RANGE.contains(&micros).then_some(micros)
}

/// Removes a UTC offset that follows a space, as in pgJDBC's `2024-05-06 +02`, which ISO 8601 lacks.
fn split_offset(text: &str) -> Option<(&str, i32)> {
    match text.rsplit_once(' ') {
        Some((rest, "UTC" | "GMT" | "Z")) => Some((rest, 0)),
        Some((rest, offset)) if offset.starts_with(['+', '-']) => {
            let timestamp = format!("2000-01-01T00:00{offset}");
            Some((
                rest,
                Pieces::parse(&timestamp)
                    .ok()?
                    .to_numeric_offset()?
                    .seconds(),
            ))
        }
        _ => Some((text, 0)),
    }
}

/// Returns a field of a finite timestamp, as PostgreSQL's `EXTRACT` defines it.
pub(super) fn extract_field(field: &str, micros: i64) -> Option<f64> {
    let datetime = convert_to_civil(micros)?;
    Some(match field {
        "epoch" => (micros + EPOCH_UNIX_MICROS) as f64 / 1e6,
        "year" => datetime.year().into(),
        "quarter" => ((datetime.month() + 2) / 3).into(),
        "month" => datetime.month().into(),
        "week" => datetime.iso_week_date().week().into(),
        "day" => datetime.day().into(),
        "dow" => datetime.weekday().to_sunday_zero_offset().into(),
        "doy" => datetime.day_of_year().into(),
        "hour" => datetime.hour().into(),
        "minute" => datetime.minute().into(),
        "second" => micros.rem_euclid(60_000_000) as f64 / 1e6,
        _ => return None,
    })
}

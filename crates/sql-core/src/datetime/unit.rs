//! The units that an interval's text, `extract` and `date_trunc` name.

use super::MICROS_PER_SECOND;

pub(crate) const MICROS_PER_MINUTE: i64 = 60 * MICROS_PER_SECOND;
pub(crate) const MICROS_PER_HOUR: i64 = 60 * MICROS_PER_MINUTE;

/// A multiple of one of an interval's three parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unit {
    Micros(i64),
    Days(i64),
    Months(i64),
}

/// Each unit with PostgreSQL's spellings.
#[rustfmt::skip]
const UNITS: [(Unit, &[&str]); 13] = [
    (Unit::DAY, &["days", "day", "d"]),
    (Unit::MONTH, &["mons", "mon", "months", "month"]),
    (Unit::YEAR, &["years", "year", "yrs", "yr", "y"]),
    (Unit::HOUR, &["hours", "hour", "hrs", "hr", "h"]),
    (Unit::MINUTE, &["minutes", "minute", "mins", "min", "m"]),
    (Unit::SECOND, &["seconds", "second", "secs", "sec", "s"]),
    (Unit::MILLISECOND, &["milliseconds", "millisecond", "mseconds", "msecond", "msecs", "msec", "ms"]),
    (Unit::MICROSECOND, &["microseconds", "microsecond", "useconds", "usecond", "usecs", "usec", "us"]),
    (Unit::WEEK, &["weeks", "week", "w"]),
    (Unit::QUARTER, &["quarter", "qtr"]),
    (Unit::DECADE, &["decades", "decade", "decs", "dec"]),
    (Unit::Months(1200), &["centuries", "century", "cent", "c"]),
    (Unit::Months(12_000), &["millennia", "millennium", "mils", "mil"]),
];

impl Unit {
    pub const MICROSECOND: Self = Self::Micros(1);
    pub const MILLISECOND: Self = Self::Micros(1000);
    pub const SECOND: Self = Self::Micros(MICROS_PER_SECOND);
    pub const MINUTE: Self = Self::Micros(MICROS_PER_MINUTE);
    pub const HOUR: Self = Self::Micros(MICROS_PER_HOUR);
    pub const DAY: Self = Self::Days(1);
    pub const WEEK: Self = Self::Days(7);
    pub const MONTH: Self = Self::Months(1);
    pub const QUARTER: Self = Self::Months(3);
    pub const YEAR: Self = Self::Months(12);
    pub const DECADE: Self = Self::Months(120);

    pub fn from_name(name: &str) -> Option<Self> {
        let has_name = |names: &[&str]| names.iter().any(|it| it.eq_ignore_ascii_case(name));
        Some(UNITS.iter().find(|(_, names)| has_name(names))?.0)
    }

    /// Returns this unit's bit in a set of units.
    pub(super) fn get_bit(self) -> u16 {
        let index = UNITS.iter().position(|(unit, _)| *unit == self);
        index.map_or(0, |index| 1 << index)
    }
}

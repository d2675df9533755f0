//! Literals such as `'now'` and `'today'`, which PostgreSQL evaluates when it prepares a statement.

use super::{EPOCH_UNIX_MICROS, MICROS_PER_DAY, MICROS_PER_SECOND, convert_to_local};
use crate::environment::Environment;

/// A later variant changes whenever an earlier one does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClockLiteral {
    Day,
    Instant,
}

impl ClockLiteral {
    /// `text` is a literal of a date or time type, or of an array of one.
    pub fn find_in(text: &str) -> Option<Self> {
        let text = text.to_ascii_lowercase();
        let words = text.split(|character: char| !character.is_ascii_alphabetic());
        let literals = words.filter_map(|word| match word {
            "now" => Some(Self::Instant),
            "yesterday" | "today" | "tomorrow" => Some(Self::Day),
            _ => None,
        });
        literals.max()
    }

    /// Compares the value in the current transaction with that in an earlier one, at `unix_time_s`.
    pub fn has_changed_since(self, unix_time_s: u32, environment: &dyn Environment) -> bool {
        let get_day = |unix_micros: i64| {
            convert_to_local(
                unix_micros - EPOCH_UNIX_MICROS,
                &environment.get_time_zone(),
            )
            .div_euclid(MICROS_PER_DAY)
        };
        self == Self::Instant
            || get_day(i64::from(unix_time_s) * MICROS_PER_SECOND)
                != get_day(environment.get_transaction_time_micros())
    }
}

#[cfg(test)]
mod tests {
    use jiff::tz::{TimeZone, offset};

    use super::*;

    const LOCAL_MIDNIGHT_S: u32 = 20_000 * 86_400 - 9 * 3_600;

    struct LocalNoon;

    impl Environment for LocalNoon {
        fn get_unix_time_micros(&self) -> i64 {
            i64::from(LOCAL_MIDNIGHT_S + 12 * 3_600) * MICROS_PER_SECOND
        }

        fn get_time_zone(&self) -> TimeZone {
            TimeZone::fixed(offset(9))
        }

        fn fill_random(&self, _: &mut [u8]) {}
    }

    #[test]
    fn a_day_changes_at_local_midnight() {
        assert!(ClockLiteral::Day.has_changed_since(LOCAL_MIDNIGHT_S - 1, &LocalNoon));
        assert!(!ClockLiteral::Day.has_changed_since(LOCAL_MIDNIGHT_S, &LocalNoon));
    }
}

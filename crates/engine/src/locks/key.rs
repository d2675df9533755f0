//! A fixed-size summary of a column's value, by which locks and writes are compared.

use std::hash::Hasher;
use std::ops::RangeInclusive;

use rustc_hash::FxHasher;
use serde::{Deserialize, Serialize};
use tenure_sql::Value;

const PREFIX_SIZE: usize = 24;
const MAX_HASHED_SIZE: usize = 128;

/// In SQLite's sort order.
#[derive(Clone, Copy)]
enum StorageClass {
    Null,
    Number,
    Text,
    Blob,
}

/// Equal values have equal keys. Different values rarely do, which costs only a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// Sorts like the value, except that close values have the same one.
    prefix: [u8; PREFIX_SIZE],
    hash: u64,
}

impl Key {
    pub const MIN: Self = Self {
        prefix: [0; PREFIX_SIZE],
        hash: 0,
    };
    pub const MAX: Self = Self {
        prefix: [u8::MAX; PREFIX_SIZE],
        hash: u64::MAX,
    };

    pub fn from_value(value: &Value<'_>) -> Self {
        match value {
            Value::Null => Self::new(StorageClass::Null, &[], 0),
            Value::Integer(integer) => Self::from_number(*integer as f64, *integer),
            Value::Real(real) => Self::from_number(*real, *real as i64),
            Value::Text(text) => Self::from_text(text.as_bytes()),
            Value::Blob(blob) => Self::from_bytes(StorageClass::Blob, blob),
        }
    }

    pub fn from_text(text: &[u8]) -> Self {
        Self::from_bytes(StorageClass::Text, text)
    }

    /// Also true for some values slightly above `other`.
    pub fn is_at_most(&self, other: &Self) -> bool {
        self.prefix <= other.prefix
    }

    /// Returns the keys that [`Self::is_at_most`] puts between `self` and `end`.
    pub(super) fn create_range_to(self, end: Self) -> RangeInclusive<Self> {
        Self { hash: 0, ..self }..=Self {
            hash: u64::MAX,
            ..end
        }
    }

    /// Returns the greatest length at which [`Self::truncate_to`] makes both keys equal.
    pub(super) fn measure_common_prefix(&self, other: &Self) -> usize {
        let differences = self
            .prefix
            .iter()
            .zip(&other.prefix)
            .map(|(left, right)| left ^ right);
        match differences.enumerate().find(|(_, bits)| *bits != 0) {
            Some((index, bits)) => 8 * index + bits.leading_zeros() as usize,
            None => 8 * PREFIX_SIZE + usize::from(self.hash == other.hash),
        }
    }

    /// Keeps `length` bits. The hash counts as one more after the prefix.
    pub(super) fn truncate_to(mut self, length: usize) -> Self {
        for (index, byte) in self.prefix.iter_mut().enumerate() {
            *byte &= (0xFF00_u16 >> length.saturating_sub(8 * index).min(8)) as u8;
        }
        self.hash *= u64::from(length > 8 * PREFIX_SIZE);
        self
    }

    fn from_number(real: f64, integer: i64) -> Self {
        // The addition turns a negative zero into a positive one.
        let bits = (real + 0.0).to_bits();
        let ordered_bits = if bits >> 63 == 1 {
            !bits
        } else {
            bits | 1 << 63
        };
        Self::new(
            StorageClass::Number,
            &ordered_bits.to_be_bytes(),
            integer as u64,
        )
    }

    fn from_bytes(class: StorageClass, bytes: &[u8]) -> Self {
        let mut hasher = FxHasher::default();
        hasher.write(&bytes[bytes.len().saturating_sub(MAX_HASHED_SIZE)..]);
        Self::new(class, bytes, hasher.finish())
    }

    fn new(class: StorageClass, bytes: &[u8], hash: u64) -> Self {
        let (mut prefix, size) = ([0; PREFIX_SIZE], bytes.len().min(PREFIX_SIZE - 1));
        prefix[0] = class as u8;
        prefix[1..=size].copy_from_slice(&bytes[..size]);
        Self { prefix, hash }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_compare_like_sqlite_values() {
        let values = [
            Value::Null,
            Value::Integer(i64::MIN),
            Value::Real(-1.5),
            Value::Integer(-1),
            Value::Integer(0),
            Value::Real(0.5),
            Value::Integer(1 << 40),
            Value::Text("".into()),
            Value::Text("a".into()),
            Value::Text("ab".into()),
            Value::Blob(vec![0].into()),
        ];
        for pair in values.windows(2) {
            let [low, high] = [0, 1].map(|index| Key::from_value(&pair[index]));
            assert!(low.is_at_most(&high) && !high.is_at_most(&low), "{pair:?}");
        }
        let [integer, real] = [Value::Integer(0), Value::Real(-0.0)].map(|it| Key::from_value(&it));
        assert_eq!(integer, real);
    }

    #[test]
    fn values_with_one_prefix_have_different_keys() {
        let create_text = |number| Value::Text(format!("{number:0>500}").into());
        for pair in [
            [1, 2].map(create_text),
            [i64::MAX - 1, i64::MAX].map(Value::Integer),
        ] {
            let [low, high] = pair.map(|value| Key::from_value(&value));
            assert!(low != high && low.is_at_most(&high));
        }
    }
}

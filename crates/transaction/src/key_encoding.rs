//! Encodes the fields of an index entry so that the bytes compare as SQLite compares the values.
//!
//! Values that SQLite finds equal, such as `1` and `1.0`, have the same encoding. No field's encoding is
//! a prefix of another's, and none starts with 0x00 or 0xFF.

use crate::key::ROWID_TAG;
use crate::{KeyValue, RecordFields};

const NULL_TAG: u8 = 0x01;
/// A real number below every integer.
const LOW_REAL_TAG: u8 = 0x02;
/// A negative integer subtracts its size from this.
const NEGATIVE_TAG: u8 = 0x0F;
/// Any other integer adds its size to this.
const NON_NEGATIVE_TAG: u8 = 0x10;
/// A real number above every integer.
const HIGH_REAL_TAG: u8 = 0x20;
const TEXT_TAG: u8 = 0x21;
const BLOB_TAG: u8 = 0x22;

/// The order of text values.
#[derive(Clone, Copy, Debug, Default)]
pub enum Collation {
    #[default]
    Binary,
    NoCase,
    RTrim,
    /// The function returns bytes that compare as the collation compares the text.
    Custom(fn(&str) -> Vec<u8>),
}

impl Collation {
    /// Finds one of SQLite's own collations.
    pub fn find_built_in(name: &str) -> Option<Self> {
        [
            ("BINARY", Self::Binary),
            ("NOCASE", Self::NoCase),
            ("RTRIM", Self::RTrim),
        ]
        .into_iter()
        .find_map(|(known, collation)| known.eq_ignore_ascii_case(name).then_some(collation))
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FieldFormat {
    pub collation: Collation,
    pub is_descending: bool,
}

/// Describes the fields that [`encode_record`] has encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EncodedRecord {
    pub has_null: bool,
}

/// Appends the first `formats.len()` fields of `record`. Returns `None` if it has fewer.
pub fn encode_record(
    output: &mut Vec<u8>,
    record: &[u8],
    formats: &[FieldFormat],
) -> Option<EncodedRecord> {
    let (mut fields, mut has_null) = (RecordFields::new(record), false);
    for format in formats {
        let value = fields.next()?;
        has_null |= value == KeyValue::Null;
        encode_field(output, value, *format);
    }
    Some(EncodedRecord { has_null })
}

pub fn encode_field(output: &mut Vec<u8>, value: KeyValue<'_>, format: FieldFormat) {
    let start = output.len();
    match value {
        KeyValue::Null => output.push(NULL_TAG),
        KeyValue::Integer(integer) => encode_floor(output, integer, false),
        KeyValue::Real(real) => encode_real(output, real),
        KeyValue::Text(text) => encode_text(output, text, format.collation),
        KeyValue::Blob(blob) => encode_bytes(output, BLOB_TAG, blob),
    }
    if format.is_descending {
        output[start..].iter_mut().for_each(|byte| *byte = !*byte);
    }
}

fn encode_floor(output: &mut Vec<u8>, floor: i64, has_fraction: bool) {
    let size = 8 - (floor.max(!floor).leading_zeros() / 8) as u8;
    output.push(match floor < 0 {
        true => NEGATIVE_TAG - size,
        false => NON_NEGATIVE_TAG + size,
    });
    output.extend_from_slice(&floor.to_be_bytes()[usize::from(8 - size)..]);
    output.push(has_fraction.into());
}

fn encode_real(output: &mut Vec<u8>, real: f64) {
    const MIN_INTEGER: f64 = i64::MIN as f64;
    if real.is_nan() {
        return output.push(NULL_TAG);
    } else if real < MIN_INTEGER {
        output.push(LOW_REAL_TAG);
    } else if real >= -MIN_INTEGER {
        output.push(HIGH_REAL_TAG);
    } else if real == real.floor() {
        return encode_floor(output, real as i64, false);
    } else {
        encode_floor(output, real.floor() as i64, true);
    }
    let ordered_bits = if real < 0.0 {
        !real.to_bits()
    } else {
        real.to_bits()
    };
    output.extend_from_slice(&ordered_bits.to_be_bytes());
}

fn encode_text(output: &mut Vec<u8>, text: &[u8], collation: Collation) {
    match collation {
        Collation::Binary => encode_bytes(output, TEXT_TAG, text),
        Collation::NoCase => {
            let mut folded = text.to_ascii_lowercase();
            // After a common NUL character, SQLite compares only the lengths.
            if let Some(index) = text.iter().position(|byte| *byte == 0) {
                folded.truncate(index + 1);
                folded.extend_from_slice(&(text.len() as u64).to_be_bytes());
            }
            encode_bytes(output, TEXT_TAG, &folded);
        }
        Collation::RTrim => {
            let last_index = text.iter().rposition(|byte| *byte != b' ');
            encode_bytes(output, TEXT_TAG, &text[..last_index.map_or(0, |it| it + 1)]);
        }
        Collation::Custom(create_sort_key) => {
            encode_bytes(
                output,
                TEXT_TAG,
                &create_sort_key(&String::from_utf8_lossy(text)),
            );
        }
    }
}

/// The terminator is 0, so the bytes 0 and 1 become 1 1 and 1 2.
fn encode_bytes(output: &mut Vec<u8>, tag: u8, mut bytes: &[u8]) {
    output.push(tag);
    while let Some(index) = bytes.iter().position(|byte| *byte <= 1) {
        output.extend_from_slice(&bytes[..index]);
        output.extend_from_slice(&[1, bytes[index] + 1]);
        bytes = &bytes[index + 1..];
    }
    output.extend_from_slice(bytes);
    output.push(0);
}

/// Yields each prefix of `bytes` that consists of whole fields or a rowid, starting with the empty one.
pub(crate) fn iter_prefixes(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let add_field = |size: &usize| Some(size + measure_field(&bytes[*size..])?);
    std::iter::successors(Some(0), add_field).map(|size| &bytes[..size])
}

/// Returns `None` unless `bytes` start with a whole field. The result depends on no byte after that.
fn measure_field(bytes: &[u8]) -> Option<usize> {
    let inversion = if *bytes.first()? > BLOB_TAG {
        u8::MAX
    } else {
        0
    };
    let measure_number = |floor_size: u8| {
        let has_fraction = *bytes.get(1 + usize::from(floor_size))? != inversion;
        Some(2 + usize::from(floor_size) + usize::from(has_fraction) * size_of::<f64>())
    };
    let size = match bytes[0] ^ inversion {
        NULL_TAG => 1,
        ROWID_TAG | LOW_REAL_TAG | HIGH_REAL_TAG => 1 + size_of::<u64>(),
        TEXT_TAG | BLOB_TAG => 1 + bytes.iter().position(|byte| *byte == inversion)?,
        tag @ ..=NEGATIVE_TAG => measure_number(NEGATIVE_TAG - tag)?,
        tag => measure_number(tag - NON_NEGATIVE_TAG)?,
    };
    (size <= bytes.len()).then_some(size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefixes_end_exactly_at_the_fields() {
        let integers = [0, -1, 255, 256, -257, i64::MIN, i64::MAX].map(KeyValue::Integer);
        let reals = [0.5, -300.25, 1e300, -1e300].map(KeyValue::Real);
        let others = [
            KeyValue::Null,
            KeyValue::Text(b""),
            KeyValue::Text(b"a\0b"),
            KeyValue::Blob(&[0, 1, 255]),
        ];
        let (mut key, mut sizes) = (Vec::new(), vec![0]);
        for value in integers.into_iter().chain(reals).chain(others) {
            for (collation, is_descending) in
                [(Collation::NoCase, false), (Collation::Binary, true)]
            {
                encode_field(
                    &mut key,
                    value,
                    FieldFormat {
                        collation,
                        is_descending,
                    },
                );
                sizes.push(key.len());
            }
        }
        for length in 0..=key.len() {
            let expected = sizes.iter().copied().filter(|size| *size <= length);
            assert!(iter_prefixes(&key[..length]).map(<[u8]>::len).eq(expected));
        }
    }
}

//! Reads SQLite's [record format](https://www.sqlite.org/fileformat2.html#record_format).

/// One field of a record. Text is not necessarily valid UTF-8.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KeyValue<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

/// Iterates over the fields of a record. It ends early if the record is truncated or malformed.
#[derive(Clone, Default)]
pub struct RecordFields<'a> {
    serial_types: &'a [u8],
    body: &'a [u8],
}

impl<'a> RecordFields<'a> {
    pub fn new(record: &'a [u8]) -> Self {
        Self::parse_header(record).unwrap_or_default()
    }

    fn parse_header(record: &'a [u8]) -> Option<Self> {
        let header_size = take_varint(&mut &*record)?;
        let (mut serial_types, body) = record.split_at_checked(header_size.try_into().ok()?)?;
        take_varint(&mut serial_types)?;
        Some(Self { serial_types, body })
    }

    /// Returns the next field's serial type and content.
    pub(crate) fn take_raw_field(&mut self) -> Option<(u64, &'a [u8])> {
        let mut serial_types = self.serial_types;
        let serial_type = take_varint(&mut serial_types)?;
        let size = match serial_type {
            0..=4 => serial_type,
            5 => 6,
            6 | 7 => 8,
            8..=11 => 0,
            _ => (serial_type - 12) / 2,
        };
        let content = self.body.split_off(..usize::try_from(size).ok()?)?;
        self.serial_types = serial_types;
        Some((serial_type, content))
    }
}

impl<'a> Iterator for RecordFields<'a> {
    type Item = KeyValue<'a>;

    fn next(&mut self) -> Option<KeyValue<'a>> {
        let (serial_type, content) = self.take_raw_field()?;
        Some(match serial_type {
            0 | 10 | 11 => KeyValue::Null,
            1..=6 => KeyValue::Integer(decode_integer(content)),
            7 => KeyValue::Real(f64::from_bits(decode_integer(content).cast_unsigned())),
            8 | 9 => KeyValue::Integer(i64::from(serial_type == 9)),
            _ if serial_type % 2 == 0 => KeyValue::Blob(content),
            _ => KeyValue::Text(content),
        })
    }
}

/// `bytes` is a non-empty big-endian two's complement number.
fn decode_integer(bytes: &[u8]) -> i64 {
    let sign_extension = i64::from(bytes[0].cast_signed()) >> 8;
    (bytes.iter()).fold(sign_extension, |value, byte| value << 8 | i64::from(*byte))
}

pub fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *input.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7F);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*input.split_off_first()?))
}

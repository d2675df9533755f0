//! The stored form of the catalog and its commands: Raft log entries, snapshots and backups.
//!
//! It is independent of the wire encoding. [`layout`] lists the fields and variant tags of every
//! stored type, and does not compile until it covers a change to one of them. Each encoded value
//! starts with its format version, so a log may mix versions, and decoding migrates it.
//!
//! | Change | In `layout.rs` |
//! | --- | --- |
//! | A variant | Give it the next unused tag |
//! | A field | Write `name since VERSION`. Older values get `Default`, or the `= expression` that follows |
//! | Any other | Implement [`Stored`] by hand, and branch on [`Decoder::version`] |
//!
//! Then add a value to `samples.rs`, and run `UPDATE_GOLDEN=1 cargo test --lib catalog::stored`.
//! The first change after a release raises [`FORMAT_VERSION`].
//!
//! A restart applies the log again, so a released command must keep its effect, including the
//! nodes that it chooses. A different effect needs a new variant, or a new field that selects it.

mod codec;
mod layout;
#[cfg(test)]
mod samples;
#[cfg(test)]
mod tests;

pub use codec::{DecodeError, Decoder, Stored};

/// The version that this build writes. It reads every earlier one.
pub const FORMAT_VERSION: u16 = 2;

/// Precedes the version. A value of version 1 has neither and starts with a varint, which is never
/// this overlong encoding of zero.
const VERSION_PREFIX: &[u8] = &[0x80, 0x00];

pub fn encode_value(value: &impl Stored) -> Vec<u8> {
    let mut output = VERSION_PREFIX.to_vec();
    FORMAT_VERSION.encode(&mut output);
    value.encode(&mut output);
    output
}

pub fn decode_value<T: Stored>(bytes: &[u8]) -> Result<T, DecodeError> {
    let (version, input) = match bytes.strip_prefix(VERSION_PREFIX) {
        Some(rest) => postcard::take_from_bytes(rest)?,
        None => (1, bytes),
    };
    if !(1..=FORMAT_VERSION).contains(&version) {
        return Err(DecodeError::UnknownVersion(version));
    }
    let mut decoder = Decoder { version, input };
    let value = T::decode(&mut decoder)?;
    match decoder.input.len() {
        0 => Ok(value),
        byte_count => Err(DecodeError::TrailingBytes(byte_count)),
    }
}

//! The stored form of the catalog and its commands: Raft log entries, snapshots and backups.
//!
//! It is independent of the wire encoding. [`layout`] lists the fields and variant tags of every
//! stored type, and does not compile until it covers a change to one of them. Each encoded value
//! starts with its format version, so a log may mix versions, and decoding migrates it. The format
//! version is the cluster version, so a new build writes what the previous one reads until that rises.
//!
//! | Change | In `layout.rs` |
//! | --- | --- |
//! | A variant | Write `TAG since VERSION`, with the next unused tag |
//! | A field | Write `name since VERSION`. Older versions omit it, and read `Default`, or the `= expression` that follows |
//! | Any other | Implement [`Stored`] by hand, and branch on [`Decoder::version`] |
//!
//! Then add a value to `samples.rs`, and follow "Changing a message or the catalog" in `CONTRIBUTING.md`.
//!
//! A restart applies the log again, so a released command must keep its effect, including the
//! nodes that it chooses. A different effect must depend on the cluster version.

mod codec;
mod layout;
#[cfg(test)]
mod samples;
#[cfg(test)]
mod tests;

use std::io::{self, Write};

use tenure_protocol::ClusterVersion;

use codec::Sink;
pub use codec::{DecodeError, Decoder, Encoder, Stored};
#[cfg(test)]
pub(crate) use {layout::VARIANTS, tests::list_variants};

/// Precedes the version. A value of version 1 has neither and starts with a varint, which is never
/// this overlong encoding of zero.
const VERSION_PREFIX: &[u8] = &[0x80, 0x00];

/// Omits the fields that `version` lacks. The result decodes only if `version` is at least the
/// [required one](get_required_version).
pub fn encode_value(value: &impl Stored, version: ClusterVersion) -> Vec<u8> {
    run_encoder(value, version, None).output
}

/// Writes what [`encode_value`] returns, without holding all of it in memory.
pub fn write_value(
    value: &impl Stored,
    version: ClusterVersion,
    writer: &mut dyn Write,
) -> io::Result<()> {
    let mut result = Ok(());
    let mut write_chunk = |chunk: &[u8]| {
        if result.is_ok() {
            result = writer.write_all(chunk);
        }
    };
    let last_chunk = run_encoder(value, version, Some(&mut write_chunk)).output;
    write_chunk(&last_chunk);
    result
}

/// Returns the oldest version that has every variant in `value`.
pub fn get_required_version(value: &impl Stored) -> ClusterVersion {
    ClusterVersion(run_encoder(value, ClusterVersion::NEWEST, None).required_version)
}

fn run_encoder<'a>(
    value: &impl Stored,
    version: ClusterVersion,
    sink: Option<Sink<'a>>,
) -> Encoder<'a> {
    let mut encoder = Encoder {
        version: version.0,
        required_version: 1,
        output: VERSION_PREFIX.to_vec(),
        sink,
    };
    version.encode(&mut encoder);
    value.encode(&mut encoder);
    encoder
}

/// Decodes a value of any version up to `newest`.
pub fn decode_value<T: Stored>(bytes: &[u8], newest: ClusterVersion) -> Result<T, DecodeError> {
    let (version, input) = match bytes.strip_prefix(VERSION_PREFIX) {
        Some(rest) => postcard::take_from_bytes(rest)?,
        None => (1, bytes),
    };
    if !(1..=newest.0).contains(&version) {
        return Err(DecodeError::UnknownVersion {
            actual: version,
            newest,
        });
    }
    let mut decoder = Decoder { version, input };
    let value = T::decode(&mut decoder)?;
    match decoder.input.len() {
        0 => Ok(value),
        byte_count => Err(DecodeError::TrailingBytes(byte_count)),
    }
}

//! A batch of encoded frames, which refers to large payloads instead of copying them.
//!
//! Copying a log record of hundreds of megabytes for each acceptor would keep the thread from every
//! other database for seconds, most of it in page faults.

use std::convert::Infallible;

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::Serialize;

use crate::known_versions::CommittedVersion;

pub const LENGTH_SIZE: usize = size_of::<u32>();
/// Set in a length that is instead the version of the following frames.
pub const VERSION_FLAG: u32 = 1 << 31;
const MIN_SHARED_SIZE: usize = 1 << 20;

#[derive(Debug, Default)]
pub struct Frames {
    buffer: Vec<u8>,
    /// Each payload, after the offset in `buffer` at which it belongs.
    shared_payloads: Vec<(usize, Bytes)>,
    shared_size: usize,
}

impl Frames {
    pub fn get_size(&self) -> usize {
        self.buffer.len() + self.shared_size
    }

    pub fn push_version(&mut self, committed: CommittedVersion) {
        let marker = VERSION_FLAG | u32::from(committed.version.0);
        self.buffer.extend_from_slice(&marker.to_le_bytes());
        self.buffer
            .extend_from_slice(&committed.cluster_id.to_le_bytes());
    }

    /// Appends a frame and returns its length, or leaves a partial frame if `message` has no encoding.
    /// `message` may contain any of `payloads`.
    pub fn push_message(&mut self, message: &impl Serialize, payloads: &[Bytes]) -> Option<usize> {
        let offset = self.buffer.len();
        self.buffer.extend_from_slice(&[0; LENGTH_SIZE]);
        let previous_size = self.get_size();
        let encoder = Encoder {
            frames: self,
            payloads,
        };
        postcard::serialize_with_flavor(message, encoder).ok()?;
        let length = self.get_size() - previous_size;
        self.buffer[offset..][..LENGTH_SIZE].copy_from_slice(&(length as u32).to_le_bytes());
        Some(length)
    }

    /// Returns the bytes to send, in order. No part is empty.
    pub fn iter_parts(&self) -> impl Iterator<Item = &[u8]> {
        let payloads = self.shared_payloads.iter();
        let parts = payloads.map(|(offset, payload)| (*offset, &payload[..]));
        let mut start = 0;
        (parts.chain([(self.buffer.len(), &[][..])]))
            .flat_map(move |(end, payload)| {
                [
                    &self.buffer[std::mem::replace(&mut start, end)..end],
                    payload,
                ]
            })
            .filter(|part| !part.is_empty())
    }

    pub fn is_contiguous(&self) -> bool {
        self.shared_payloads.is_empty()
    }

    /// Removes as many bytes of a contiguous batch as `write` returns. Returns whether that was all.
    pub fn write_prefix(&mut self, write: impl FnOnce(&[u8]) -> usize) -> bool {
        assert!(self.is_contiguous());
        self.buffer.drain(..write(&self.buffer));
        self.buffer.is_empty()
    }

    /// Inserts the contiguous batch `earlier` at the start.
    pub fn prepend(&mut self, mut earlier: Self) {
        assert!(earlier.is_contiguous());
        for (offset, _) in &mut self.shared_payloads {
            *offset += earlier.buffer.len();
        }
        earlier.buffer.append(&mut self.buffer);
        self.buffer = earlier.buffer;
    }

    pub fn clear(&mut self, max_retained_capacity: usize) {
        self.buffer.clear();
        self.buffer.shrink_to(max_retained_capacity);
        self.shared_payloads.clear();
        self.shared_size = 0;
    }
}

struct Encoder<'a> {
    frames: &'a mut Frames,
    payloads: &'a [Bytes],
}

impl Flavor for Encoder<'_> {
    type Output = ();
    type PushError = Infallible;
    type FinalizeError = Infallible;

    #[inline]
    fn try_extend(&mut self, data: &[u8]) -> Result<(), Infallible> {
        let frames = &mut *self.frames;
        if data.len() >= MIN_SHARED_SIZE
            && let Some(payload) = self.payloads.iter().find(|it| std::ptr::eq(&it[..], data))
        {
            (frames.shared_payloads).push((frames.buffer.len(), payload.clone()));
            frames.shared_size += payload.len();
        } else {
            frames.buffer.extend_from_slice(data);
        }
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> Result<(), Infallible> {
        self.frames.buffer.push(byte);
        Ok(())
    }

    fn finalize(self) -> Result<(), Infallible> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_payloads_encode_like_copied_ones() {
        let sizes = [MIN_SHARED_SIZE, 3, 2 * MIN_SHARED_SIZE];
        let payloads = sizes.map(|size| Bytes::from_iter((0..size).map(|index| index as u8)));
        let [shared, copied] = [&payloads[..], &[]].map(|shared_payloads| {
            let mut frames = Frames::default();
            frames.push_message(&(7_u8, &payloads[..]), shared_payloads);
            frames.push_message(&(), shared_payloads);
            frames.push_message(&payloads[0], shared_payloads);
            frames
        });
        assert!(shared.buffer.len() < 100);
        assert_eq!(shared.get_size(), copied.buffer.len());
        assert!(Vec::from_iter(shared.iter_parts()).concat() == copied.buffer);
    }
}

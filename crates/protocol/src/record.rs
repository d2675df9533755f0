//! The log record: the byte ranges that one commit changed in each page.
//!
//! ```text
//! record    = requests? version:u8 timestamp_us:u64 page_count:u32 staging? delta*
//! requests  = 3:u8 has_session_state:u8 count:varint (gateway:varint session:varint request:varint){count}
//! staging   = is_commit:u8 preceding_count:u32 length:u32 bitmap:byte{length}
//! delta     = page_number:u32 base:u8 checksum:u32 length:u16 operation*
//! operation = offset:u16 length:u16 byte{length}
//!           | offset:u16 (0x8000 + length):u16 source_offset:u16
//! ```
//!
//! Integers are little-endian. `page_count` is the size of the database after the commit, and
//! `checksum` is the CRC-32 of the resulting page. The second form of an operation copies bytes of
//! the delta's base. A delta depends on at most the previous version of its own page. A commit that
//! grows the database has a [`Base::Zero`] delta for every new page, so a reader needs no rule for
//! truncation.
//!
//! Only the records of a [staged commit](crate::staging) have `staging`, and version 2. A staged record
//! has the `page_count` before its transaction. The commit record's `bitmap` lists the staged pages.
//!
//! `requests` makes it version 3, and lists those whose transactions the record commits, to
//! [resolve their outcomes](crate::outcome). A varint is unsigned LEB128. Layers do not keep the list.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::de::DeserializeOwned;

use crate::diff::diff_pages;
use crate::outcome::{CommittedRequests, RequestKey};
use crate::page::{PAGE_SIZE, Page, PageNumber, ZERO_PAGE, compute_checksum};
use crate::staging::{PageBitmap, RecordKind};

const COMPLETE_VERSION: u8 = 1;
const STAGING_VERSION: u8 = 2;
const ATTRIBUTED_VERSION: u8 = 3;
/// In the length of an operation.
const COPY_FLAG: u16 = 0x8000;

pub const MAX_RECORD_SIZE: usize = 256 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error(
        "log record has format version {0}; this build reads versions up to {ATTRIBUTED_VERSION}"
    )]
    UnknownVersion(u8),
    #[error("log record is truncated or malformed")]
    Malformed,
    #[error("page {0} does not match its checksum after applying a delta")]
    ChecksumMismatch(PageNumber),
}

impl From<bytes::TryGetError> for RecordError {
    fn from(_: bytes::TryGetError) -> Self {
        Self::Malformed
    }
}

/// The page contents that a delta's operations apply to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Base {
    Zero = 0,
    Previous = 1,
}

/// A part of a delta. Its ranges are within the page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    Write {
        offset: usize,
        bytes: &'a [u8],
    },
    /// `source` is in the delta's base, so no other operation of the delta affects it.
    Copy {
        offset: usize,
        source: Range<usize>,
    },
}

impl<'a> Operation<'a> {
    pub fn get_target(&self) -> Range<usize> {
        match self {
            Self::Write { offset, bytes } => *offset..offset + bytes.len(),
            Self::Copy { offset, source } => *offset..offset + source.len(),
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.put_u16_le(self.get_target().start as u16);
        match self {
            Self::Write { bytes, .. } => {
                output.put_u16_le(bytes.len() as u16);
                output.put_slice(bytes);
            }
            Self::Copy { source, .. } => {
                output.put_u16_le(COPY_FLAG | source.len() as u16);
                output.put_u16_le(source.start as u16);
            }
        }
    }

    fn decode(input: &mut &'a [u8]) -> Result<Self, RecordError> {
        let (offset, field) = (input.try_get_u16_le()?.into(), input.try_get_u16_le()?);
        let length = usize::from(field & !COPY_FLAG);
        let check_range = |start: usize| match start + length <= PAGE_SIZE {
            true => Ok(start..start + length),
            false => Err(RecordError::Malformed),
        };
        check_range(offset)?;
        Ok(if field & COPY_FLAG == 0 {
            let bytes = input.split_off(..length).ok_or(RecordError::Malformed)?;
            Self::Write { offset, bytes }
        } else {
            let source = check_range(input.try_get_u16_le()?.into())?;
            Self::Copy { offset, source }
        })
    }
}

/// Encodes one record.
#[derive(Debug)]
pub struct RecordBuilder {
    buffer: Vec<u8>,
}

impl RecordBuilder {
    /// `timestamp_us` is the commit's Unix time. It only serves to look up a position by time.
    pub fn new(timestamp_us: u64, page_count: u32) -> Self {
        let mut buffer = Vec::with_capacity(256);
        buffer.put_u8(COMPLETE_VERSION);
        buffer.put_u64_le(timestamp_us);
        buffer.put_u32_le(page_count);
        Self { buffer }
    }

    /// `staged_pages` is empty unless `kind` is [`RecordKind::Commit`].
    pub fn with_kind(
        timestamp_us: u64,
        page_count: u32,
        kind: RecordKind,
        staged_pages: PageBitmap<&[u8]>,
    ) -> Self {
        let Self { mut buffer } = Self::new(timestamp_us, page_count);
        if let RecordKind::Staged { preceding_count } | RecordKind::Commit { preceding_count } =
            kind
        {
            buffer[0] = STAGING_VERSION;
            buffer.put_u8((!kind.is_staged()).into());
            buffer.put_u32_le(preceding_count);
            buffer.put_u32_le(staged_pages.0.len() as u32);
            buffer.put_slice(staged_pages.0);
        }
        Self { buffer }
    }

    /// Adds the delta that turns `previous` into `current`, or one that needs no previous version
    /// if `previous` is `None`. Returns false, and adds nothing, if the page is unchanged.
    pub fn add_page(
        &mut self,
        number: PageNumber,
        previous: Option<&Page>,
        current: &Page,
    ) -> bool {
        let delta_start = self.buffer.len();
        let base = previous.map_or(Base::Zero, |_| Base::Previous);
        self.buffer.put_u32_le(number);
        self.buffer.put_u8(base as u8);
        let checksum_start = self.buffer.len();
        self.buffer
            .put_bytes(0, size_of::<u32>() + size_of::<u16>());
        let operations_start = self.buffer.len();
        diff_pages(previous.unwrap_or(&ZERO_PAGE), current, |operation| {
            operation.encode(&mut self.buffer)
        });
        let length = self.buffer.len() - operations_start;
        if length == 0 && previous.is_some() {
            self.buffer.truncate(delta_start);
            return false;
        }
        let mut fields = &mut self.buffer[checksum_start..];
        fields.put_u32_le(compute_checksum(current));
        fields.put_u16_le(length as u16);
        true
    }

    /// Makes room for `page_count` whole pages, so that a large record is not copied as it grows.
    pub fn reserve_pages(&mut self, page_count: usize) {
        self.buffer.reserve(page_count * (PAGE_SIZE + 64));
    }

    pub fn get_size(&self) -> usize {
        self.buffer.len()
    }

    pub fn finish(mut self) -> Bytes {
        if self.buffer.capacity() > PAGE_SIZE + 2 * self.buffer.len() {
            self.buffer.shrink_to_fit();
        }
        self.buffer.into()
    }
}

/// Returns `record`, which [`RecordBuilder`] has encoded, with the list of the `requests` that it commits.
pub fn attribute_record(record: &[u8], requests: &CommittedRequests) -> Bytes {
    let header = (ATTRIBUTED_VERSION, requests);
    let header_size = postcard::serialized_size(&header).expect("integers have an encoding");
    let mut buffer = Vec::with_capacity(header_size + record.len());
    postcard::to_extend(&header, &mut buffer).expect("integers have an encoding");
    buffer.put_slice(record);
    buffer.into()
}

/// Returns the requests that `record` commits, if it states them, and the record without that list.
pub fn split_record_requests(
    mut record: &[u8],
) -> Result<(Option<CommittedRequests>, &[u8]), RecordError> {
    let mut keys = Vec::new();
    let has_session_state = take_requests(&mut record, |key| keys.push(key))?;
    let requests = has_session_state.map(|has_session_state| CommittedRequests {
        has_session_state,
        keys,
    });
    Ok((requests, record))
}

/// Removes the list of requests from the start of `bytes`. Returns its `has_session_state`, if there is one.
fn take_requests(
    bytes: &mut &[u8],
    mut visit: impl FnMut(RequestKey),
) -> Result<Option<bool>, RecordError> {
    fn take_value<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, RecordError> {
        let (value, rest) = postcard::take_from_bytes(bytes).or(Err(RecordError::Malformed))?;
        *bytes = rest;
        Ok(value)
    }
    let Some(list) = bytes.strip_prefix(&[ATTRIBUTED_VERSION]) else {
        return Ok(None);
    };
    *bytes = list;
    let has_session_state = take_value(bytes)?;
    for _ in 0..take_value::<u32>(bytes)? {
        visit(take_value(bytes)?);
    }
    Ok(Some(has_session_state))
}

/// A decoded record that borrows its bytes.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    pub timestamp_us: u64,
    pub page_count: u32,
    pub kind: RecordKind,
    /// The pages of the staged records that this one commits.
    pub staged_pages: PageBitmap<&'a [u8]>,
    deltas: &'a [u8],
}

impl<'a> Record<'a> {
    pub fn decode(mut bytes: &'a [u8]) -> Result<Self, RecordError> {
        take_requests(&mut bytes, drop)?;
        let version = match bytes.try_get_u8()? {
            version @ (COMPLETE_VERSION | STAGING_VERSION) => version,
            ATTRIBUTED_VERSION => return Err(RecordError::Malformed),
            version => return Err(RecordError::UnknownVersion(version)),
        };
        let (timestamp_us, page_count) = (bytes.try_get_u64_le()?, bytes.try_get_u32_le()?);
        let (mut kind, mut bitmap) = (RecordKind::Complete, &[][..]);
        if version == STAGING_VERSION {
            kind = match (bytes.try_get_u8()?, bytes.try_get_u32_le()?) {
                (0, preceding_count) => RecordKind::Staged { preceding_count },
                (1, preceding_count) => RecordKind::Commit { preceding_count },
                _ => return Err(RecordError::Malformed),
            };
            let length = bytes.try_get_u32_le()? as usize;
            bitmap = bytes.split_off(..length).ok_or(RecordError::Malformed)?;
        }
        Ok(Self {
            timestamp_us,
            page_count,
            kind,
            staged_pages: PageBitmap(bitmap),
            deltas: bytes,
        })
    }

    /// Returns the deltas, at most one for each page. An error is the last item.
    pub fn iter_deltas(
        &self,
    ) -> impl Iterator<Item = Result<PageDelta<'a>, RecordError>> + use<'a> {
        let mut remaining = self.deltas;
        std::iter::from_fn(move || {
            (!remaining.is_empty()).then(|| {
                let bytes = std::mem::take(&mut remaining);
                let delta = PageDelta::decode(bytes)?;
                remaining = &bytes[delta.encoded.len()..];
                Ok(delta)
            })
        })
    }
}

/// The change to one page.
#[derive(Clone, Copy, Debug)]
pub struct PageDelta<'a> {
    pub page_number: PageNumber,
    pub base: Base,
    pub checksum: u32,
    /// The whole delta, which [`PageDelta::decode`] reads again.
    pub encoded: &'a [u8],
    operations: &'a [u8],
}

impl<'a> PageDelta<'a> {
    /// Decodes the delta at the start of `bytes`.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, RecordError> {
        let mut remaining = bytes;
        let page_number = remaining.try_get_u32_le()?;
        let base = match remaining.try_get_u8()? {
            0 => Base::Zero,
            1 => Base::Previous,
            _ => return Err(RecordError::Malformed),
        };
        let checksum = remaining.try_get_u32_le()?;
        let length = remaining.try_get_u16_le()?.into();
        let operations = remaining
            .split_off(..length)
            .ok_or(RecordError::Malformed)?;
        let encoded = &bytes[..bytes.len() - remaining.len()];
        Ok(Self {
            page_number,
            base,
            checksum,
            encoded,
            operations,
        })
    }

    /// An error is the last item.
    pub fn iter_operations(
        &self,
    ) -> impl Iterator<Item = Result<Operation<'a>, RecordError>> + use<'a> {
        let mut remaining = self.operations;
        std::iter::from_fn(move || {
            (!remaining.is_empty())
                .then(|| Operation::decode(&mut remaining).inspect_err(|_| remaining = &[]))
        })
    }

    pub fn has_copy(&self) -> bool {
        (self.iter_operations()).any(|operation| matches!(operation, Ok(Operation::Copy { .. })))
    }

    /// Applies the delta without verifying the result. The last delta of a chain verifies it all.
    pub fn apply(&self, page: &mut Page) -> Result<(), RecordError> {
        if self.base == Base::Zero {
            page.fill(0);
        }
        let base = if self.has_copy() {
            &{ *page }
        } else {
            &ZERO_PAGE
        };
        for operation in self.iter_operations() {
            let operation = operation?;
            page[operation.get_target()].copy_from_slice(match operation {
                Operation::Write { bytes, .. } => bytes,
                Operation::Copy { source, .. } => &base[source],
            });
        }
        Ok(())
    }

    /// Checks that `page` is the result that the writer produced.
    pub fn verify(&self, page: &Page) -> Result<(), RecordError> {
        if compute_checksum(page) == self.checksum {
            Ok(())
        } else {
            Err(RecordError::ChecksumMismatch(self.page_number))
        }
    }
}

// A delta's length field holds the worst case: a copy of 6 bytes for each byte of the page.
const _: () = assert!(6 * PAGE_SIZE <= u16::MAX as usize && PAGE_SIZE < COPY_FLAG as usize);

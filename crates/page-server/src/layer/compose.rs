//! Composes consecutive deltas of one page into a single delta.
//!
//! A delta overwrites byte ranges, so the net effect of several is their union, under the checksum of
//! the last one. Each byte of it is either known, or a copy of one byte of the first delta's base. The
//! page itself is not needed.

use std::ops::Range;

use bytes::BufMut;
use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber, ZERO_PAGE, compute_checksum};
use tenure_protocol::record::{Base, Operation, PageDelta, Record, RecordBuilder, RecordError};

/// The source of a byte whose value is in `contents`.
const KNOWN: u16 = u16::MAX;
const WORD_BITS: usize = u64::BITS as usize;

#[derive(Clone, Debug)]
pub struct Composer {
    page_number: PageNumber,
    checksum: u32,
    contents: Page,
    /// Whether one of the deltas was an image. The next two fields are then unused.
    has_image: bool,
    /// [`KNOWN`] or an offset in the base. Meaningful only where `written_mask` is set.
    sources: [u16; PAGE_SIZE],
    /// One bit for each byte of the page.
    written_mask: [u64; PAGE_SIZE / WORD_BITS],
}

impl Default for Composer {
    fn default() -> Self {
        Self {
            page_number: 0,
            checksum: 0,
            contents: ZERO_PAGE,
            has_image: false,
            sources: [KNOWN; _],
            written_mask: [0; _],
        }
    }
}

impl Composer {
    pub fn clear(&mut self) {
        self.has_image = false;
        self.written_mask.fill(0);
    }

    pub fn add_delta(&mut self, delta: &PageDelta<'_>) -> Result<(), RecordError> {
        delta.apply(&mut self.contents)?;
        self.page_number = delta.page_number;
        self.checksum = delta.checksum;
        self.has_image |= delta.base == Base::Zero;
        if self.has_image {
            return Ok(());
        }
        let previous = delta.has_copy().then(|| Box::new(self.clone()));
        for operation in delta.iter_operations() {
            let operation = operation?;
            self.mark_written(operation.get_target());
            let sources = &mut self.sources[operation.get_target()];
            match (operation, &previous) {
                (Operation::Copy { source, .. }, Some(previous)) => {
                    for (target, offset) in sources.iter_mut().zip(source) {
                        *target = previous.get_source(offset);
                    }
                }
                _ => sources.fill(KNOWN),
            }
        }
        Ok(())
    }

    /// Appends the net delta. It is a page image once every byte of the page is known.
    pub fn encode(&self, output: &mut Vec<u8>) -> Result<(), RecordError> {
        if self.has_image
            || (self.find_bit(0, false).is_none() && self.sources == [KNOWN; PAGE_SIZE])
        {
            return self.encode_image(output);
        }
        output.put_u32_le(self.page_number);
        output.put_u8(Base::Previous as u8);
        output.put_u32_le(self.checksum);
        output.put_u16_le(0);
        let operations_start = output.len();
        let mut end = 0;
        while let Some(start) = self.find_bit(end, true) {
            end = self.find_bit(start, false).unwrap_or(PAGE_SIZE);
            self.encode_range(start..end, output);
        }
        let length = (output.len() - operations_start) as u16;
        output[operations_start - 2..operations_start].copy_from_slice(&length.to_le_bytes());
        Ok(())
    }

    fn encode_range(&self, range: Range<usize>, output: &mut Vec<u8>) {
        let is_same_operation = |left: &u16, right: &u16| *right == left.saturating_add(1);
        let mut offset = range.start;
        for sources in self.sources[range].chunk_by(is_same_operation) {
            let operation = match sources[0] {
                KNOWN => Operation::Write {
                    offset,
                    bytes: &self.contents[offset..offset + sources.len()],
                },
                start => Operation::Copy {
                    offset,
                    source: start.into()..usize::from(start) + sources.len(),
                },
            };
            operation.encode(output);
            offset += sources.len();
        }
    }

    fn encode_image(&self, output: &mut Vec<u8>) -> Result<(), RecordError> {
        // The builder computes a new checksum, which must not legitimize wrong contents.
        if compute_checksum(&self.contents) != self.checksum {
            return Err(RecordError::ChecksumMismatch(self.page_number));
        }
        let mut builder = RecordBuilder::new(0, 0);
        builder.add_page(self.page_number, None, &self.contents);
        for delta in Record::decode(&builder.finish())?.iter_deltas() {
            output.put_slice(delta?.encoded);
        }
        Ok(())
    }

    fn get_source(&self, offset: usize) -> u16 {
        match self.written_mask[offset / WORD_BITS] >> (offset % WORD_BITS) & 1 {
            0 => offset as u16,
            _ => self.sources[offset],
        }
    }

    fn mark_written(&mut self, Range { mut start, end }: Range<usize>) {
        while start < end {
            let shift = start % WORD_BITS;
            let bit_count = (WORD_BITS - shift).min(end - start);
            self.written_mask[start / WORD_BITS] |= u64::MAX >> (WORD_BITS - bit_count) << shift;
            start += bit_count;
        }
    }

    /// Returns the first byte at or after `offset` whose bit equals `is_written`.
    fn find_bit(&self, mut offset: usize, is_written: bool) -> Option<usize> {
        loop {
            let word = *self.written_mask.get(offset / WORD_BITS)?;
            let matches = if is_written { word } else { !word } >> (offset % WORD_BITS);
            if matches != 0 {
                return Some(offset + matches.trailing_zeros() as usize);
            }
            offset = (offset + 1).next_multiple_of(WORD_BITS);
        }
    }
}

//! The records that are ingested but not yet in a layer.
//!
//! Ingest only checks a record's framing and copies it to the end of a segment. Most pages are
//! never read from here, because their writer caches them, so a segment's page index is built by
//! the first read that needs it. Readers and uploads share segments instead of holding a lock.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use bytes::{Buf, BufMut};
use tenure_protocol::Lsn;
use tenure_protocol::page::PageNumber;
use tenure_protocol::record::{PageDelta, Record, RecordError};
use tenure_protocol::staging::StagedRuns;

use crate::layer::Commit;

const SEGMENT_SIZE: usize = 64 << 10;
const LENGTH_SIZE: usize = size_of::<u32>();

#[derive(Clone, Copy, Debug)]
struct DeltaLocation {
    page_number: PageNumber,
    record_index: u32,
    offset: u32,
}

#[derive(Clone, Debug)]
pub struct Segment {
    start_lsn: Lsn,
    end_lsn: Lsn,
    created_at: Instant,
    /// Each record after its length.
    records: Vec<u8>,
    /// The size in bytes of the records and of their page index, built or not.
    size: usize,
    /// Set once no record will be appended.
    is_sealed: bool,
    /// Sorted by page, then by LSN.
    page_index: OnceLock<Vec<DeltaLocation>>,
}

/// Returns the records of `encoded`, in which each follows its length.
pub fn iter_encoded_records(mut encoded: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = encoded.try_get_u32_le().ok()?;
        encoded.split_off(..length as usize)
    })
}

fn encode_record(record: &[u8], output: &mut Vec<u8>) {
    output.put_u32_le(record.len() as u32);
    output.put_slice(record);
}

impl Segment {
    fn iter_records(&self) -> impl Iterator<Item = (Lsn, &[u8])> {
        (self.start_lsn.0 + 1..)
            .map(Lsn)
            .zip(iter_encoded_records(&self.records))
    }

    /// Returns every delta in log order. Ingest has checked that they all decode.
    fn iter_deltas(&self) -> impl Iterator<Item = (Lsn, PageDelta<'_>)> {
        self.iter_records().flat_map(|(lsn, record)| {
            let deltas = Record::decode(record)
                .into_iter()
                .flat_map(|record| record.iter_deltas());
            deltas.flatten().map(move |delta| (lsn, delta))
        })
    }

    fn build_page_index(&self) -> Vec<DeltaLocation> {
        let locations = self.iter_deltas().map(|(lsn, delta)| DeltaLocation {
            page_number: delta.page_number,
            record_index: (lsn.0 - self.start_lsn.0 - 1) as u32,
            offset: (delta.encoded.as_ptr().addr() - self.records.as_ptr().addr()) as u32,
        });
        let mut locations: Vec<_> = locations.collect();
        locations.sort_by_key(|location| location.page_number);
        locations.shrink_to_fit();
        locations
    }

    /// Calls `visit` with the index in `page_numbers`, the LSN and the delta of each change to
    /// those pages, in log order for each page.
    fn visit_deltas<'a>(
        &'a self,
        page_numbers: &[PageNumber],
        mut visit: impl FnMut(usize, Lsn, PageDelta<'a>),
    ) -> Result<(), RecordError> {
        if !self.is_sealed {
            for (lsn, delta) in self.iter_deltas() {
                if let Ok(index) = page_numbers.binary_search(&delta.page_number) {
                    visit(index, lsn, delta);
                }
            }
            return Ok(());
        }
        let mut locations = &self.page_index.get_or_init(|| self.build_page_index())[..];
        for (index, &page_number) in page_numbers.iter().enumerate() {
            locations = &locations
                [locations.partition_point(|location| location.page_number < page_number)..];
            for location in locations
                .iter()
                .take_while(|location| location.page_number == page_number)
            {
                let lsn = Lsn(self.start_lsn.0 + 1 + u64::from(location.record_index));
                visit(
                    index,
                    lsn,
                    PageDelta::decode(&self.records[location.offset as usize..])?,
                );
            }
        }
        Ok(())
    }
}

/// The records after `start_lsn` through `end_lsn`. A clone shares them and does not change.
#[derive(Clone, Debug, Default)]
pub struct MemoryLayer {
    start_lsn: Lsn,
    end_lsn: Lsn,
    /// The first may also hold records before `start_lsn`.
    segments: VecDeque<Arc<Segment>>,
    staged_runs: StagedRuns,
    size: usize,
}

impl MemoryLayer {
    pub fn get_start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn get_staged_runs(&self) -> &StagedRuns {
        &self.staged_runs
    }

    /// Returns when the oldest segment was created, or `None` without records.
    pub fn get_oldest_time(&self) -> Option<Instant> {
        self.segments.front().map(|segment| segment.created_at)
    }

    /// Returns the timestamp of each record. Ingest has checked that they all decode.
    pub fn list_timestamps_us(&self) -> Vec<u64> {
        let records = self.iter_records().flat_map(Record::decode);
        records.map(|record| record.timestamp_us).collect()
    }

    pub fn append(&mut self, record: &[u8], now: Instant) -> Result<(), RecordError> {
        let mut size = LENGTH_SIZE + record.len();
        let decoded = Record::decode(record)?;
        for delta in decoded.iter_deltas() {
            delta?;
            size += size_of::<DeltaLocation>();
        }
        let has_room = |segment: &Arc<Segment>| {
            !segment.is_sealed && segment.records.len() + LENGTH_SIZE + record.len() <= SEGMENT_SIZE
        };
        if !self.segments.back().is_some_and(has_room) {
            self.start_segment(now);
        }
        let last_index = self.segments.len() - 1;
        // This copies the segment only while a read holds it.
        let segment = Arc::make_mut(&mut self.segments[last_index]);
        encode_record(record, &mut segment.records);
        segment.size += size;
        segment.is_sealed = segment.records.len() >= SEGMENT_SIZE;
        self.size += size;
        self.end_lsn = self.end_lsn.next();
        segment.end_lsn = self.end_lsn;
        self.staged_runs.add_record(self.end_lsn, decoded.kind);
        Ok(())
    }

    /// Moves the start to `lsn`, in either direction, and drops the records that do not follow it.
    pub fn set_start_lsn(&mut self, lsn: Lsn) {
        if !(self.start_lsn..self.end_lsn).contains(&lsn) {
            *self = Self {
                end_lsn: lsn,
                ..Self::default()
            };
        }
        self.start_lsn = lsn;
        self.staged_runs.remove_through(lsn);
        while let Some(segment) = self.segments.pop_front_if(|segment| segment.end_lsn <= lsn) {
            self.size -= segment.size;
        }
    }

    /// Returns the oldest records, up to the first segment that reaches `max_size` bytes in total.
    /// A discarded run needs no space in the store, so the result ends with the record that discards it.
    pub fn seal_prefix(&mut self, max_size: usize) -> Self {
        self.seal_last_segment();
        let prefix = self.clone_prefix(|prefix| prefix.size >= max_size);
        match self.staged_runs.find_uncommitted_end(prefix.end_lsn) {
            Some(end_lsn) if end_lsn <= self.end_lsn => Self {
                end_lsn,
                ..self.clone_prefix(|prefix| prefix.end_lsn >= end_lsn)
            },
            _ => prefix,
        }
    }

    fn clone_prefix(&self, is_complete: impl Fn(&Self) -> bool) -> Self {
        let mut prefix = Self {
            start_lsn: self.start_lsn,
            end_lsn: self.start_lsn,
            staged_runs: self.staged_runs.clone(),
            ..Self::default()
        };
        for segment in &self.segments {
            prefix.segments.push_back(Arc::clone(segment));
            prefix.end_lsn = segment.end_lsn;
            prefix.size += segment.size;
            if is_complete(&prefix) {
                break;
            }
        }
        prefix
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &[u8]> {
        let records = self
            .segments
            .iter()
            .flat_map(|segment| segment.iter_records());
        records
            .filter(|(lsn, _)| *lsn > self.start_lsn && *lsn <= self.end_lsn)
            .map(|(_, record)| record)
    }

    /// Returns the input of [`iter_encoded_records`].
    pub fn encode_records(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(self.size);
        self.iter_records()
            .for_each(|record| encode_record(record, &mut output));
        output
    }

    /// Returns the page of each delta, from the newest segment to the oldest.
    pub fn iter_recent_pages(&self) -> impl Iterator<Item = PageNumber> {
        let deltas = (self.segments.iter().rev()).flat_map(|segment| segment.iter_deltas());
        deltas.map(|(_, delta)| delta.page_number)
    }

    /// Returns the deltas through `lsn` of each of the ascending, distinct `page_numbers`. It omits
    /// those of the staged records for whose LSN `is_committed` is false.
    pub fn find_chains(
        &self,
        page_numbers: &[PageNumber],
        lsn: Lsn,
        is_committed: impl Fn(Lsn) -> bool,
    ) -> Result<Vec<Vec<PageDelta<'_>>>, RecordError> {
        let mut chains = vec![Vec::new(); page_numbers.len()];
        for segment in self
            .segments
            .iter()
            .take_while(|segment| segment.start_lsn < lsn)
        {
            segment.visit_deltas(page_numbers, |index, delta_lsn, delta| {
                if self.start_lsn < delta_lsn
                    && delta_lsn <= lsn
                    && (!self.staged_runs.is_staged(delta_lsn) || is_committed(delta_lsn))
                {
                    chains[index].push(delta);
                }
            })?;
        }
        Ok(chains)
    }

    pub fn find_commit(&self, lsn: Lsn) -> Option<Commit> {
        self.find_record(lsn).as_ref().map(Commit::from)
    }

    pub fn find_record(&self, lsn: Lsn) -> Option<Record<'_>> {
        let index = self
            .segments
            .partition_point(|segment| segment.end_lsn < lsn);
        let mut records = self.segments.get(index)?.iter_records();
        let (_, record) = records.find(|(record_lsn, _)| *record_lsn == lsn)?;
        Record::decode(record).ok()
    }

    fn start_segment(&mut self, now: Instant) {
        // A quiet database grows its first segment on demand.
        let capacity = if self.size >= SEGMENT_SIZE {
            SEGMENT_SIZE
        } else {
            0
        };
        self.seal_last_segment();
        self.segments.push_back(Arc::new(Segment {
            start_lsn: self.end_lsn,
            end_lsn: self.end_lsn,
            created_at: now,
            records: Vec::with_capacity(capacity),
            size: 0,
            is_sealed: false,
            page_index: OnceLock::new(),
        }));
    }

    fn seal_last_segment(&mut self) {
        if let Some(segment) = self
            .segments
            .back_mut()
            .filter(|segment| !segment.is_sealed)
        {
            let segment = Arc::make_mut(segment);
            segment.is_sealed = true;
            segment.records.shrink_to_fit();
        }
    }
}

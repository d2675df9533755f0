//! Generates a random log, and keeps every page at every LSN as the expected result.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rand::prelude::*;
use rand::rngs::StdRng;
use tenure_protocol::Lsn;
use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber, ZERO_PAGE};
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::staging::{PageBitmap, RecordKind};

const MAX_PAGE_COUNT: usize = 48;

pub struct Reference {
    rng: StdRng,
    /// The timestamp and the pages, by LSN.
    states: Vec<(u64, Vec<Arc<Page>>)>,
    /// How far in the past new records are dated.
    pub record_age: Duration,
    /// The share of transactions that are staged. About half of those are discarded.
    pub staged_percent: u32,
    run: Option<StagedRun>,
}

struct StagedRun {
    pages: Vec<Arc<Page>>,
    remaining_indexes: VecDeque<usize>,
    record_count: u32,
}

impl Reference {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            states: vec![(0, Vec::new())],
            record_age: Duration::ZERO,
            staged_percent: 0,
            run: None,
        }
    }

    /// Returns a reference with the same states through `lsn`, and other records after it.
    pub fn create_branch(&mut self, lsn: Lsn) -> Self {
        Self {
            rng: StdRng::seed_from_u64(self.rng.random()),
            states: self.states[..=lsn.0 as usize].to_vec(),
            record_age: self.record_age,
            staged_percent: self.staged_percent,
            run: None,
        }
    }

    pub fn get_end_lsn(&self) -> Lsn {
        Lsn(self.states.len() as u64 - 1)
    }

    pub fn get_timestamp_us(&self, lsn: Lsn) -> u64 {
        self.states[lsn.0 as usize].0
    }

    pub fn get_pages(&self, lsn: Lsn) -> &[Arc<Page>] {
        &self.states[lsn.0 as usize].1
    }

    pub fn generate_records(&mut self, count: usize) -> Vec<Bytes> {
        (0..count).map(|_| self.generate_record()).collect()
    }

    fn generate_record(&mut self) -> Bytes {
        let previous_pages = self.get_pages(self.get_end_lsn()).to_vec();
        if let Some(run) = self.choose_run(&previous_pages) {
            return self.continue_run(run, previous_pages);
        }
        let previous_count = previous_pages.len();
        let page_count = match self.rng.random_range(0..100) {
            0 => self.rng.random_range(previous_count / 2..=previous_count),
            1..10 => previous_count + self.rng.random_range(1..8),
            _ => previous_count,
        };
        let mut pages = previous_pages.clone();
        pages.resize(page_count.clamp(1, MAX_PAGE_COUNT), Arc::new(ZERO_PAGE));
        for _ in 0..self.rng.random_range(0..4) {
            // Low pages change most often, so their chains span several leaves.
            let bound = self.rng.random_range(1..=pages.len());
            let index = self.rng.random_range(0..bound) * self.rng.random_range(0..2);
            self.modify_page(Arc::make_mut(&mut pages[index]));
        }
        let timestamp_us = self.create_timestamp_us();
        let mut builder = RecordBuilder::new(timestamp_us, pages.len() as u32);
        for (index, page) in pages.iter().enumerate() {
            let previous = previous_pages
                .get(index)
                .filter(|_| self.rng.random_ratio(1999, 2000));
            builder.add_page(index as PageNumber + 1, previous.map(|page| &**page), page);
        }
        self.states.push((timestamp_us, pages));
        builder.finish()
    }

    fn create_timestamp_us(&self) -> u64 {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap() - self.record_age;
        (now.as_micros() as u64).max(self.get_timestamp_us(self.get_end_lsn()) + 1)
    }

    fn choose_run(&mut self, previous_pages: &[Arc<Page>]) -> Option<StagedRun> {
        let run = self.run.take().filter(|_| self.rng.random_ratio(24, 25));
        if run.is_some()
            || self.staged_percent == 0
            || !self.rng.random_ratio(self.staged_percent, 100)
        {
            return run;
        }
        let mut pages = previous_pages.to_vec();
        pages.resize(
            self.rng.random_range(1..=MAX_PAGE_COUNT),
            Arc::new(ZERO_PAGE),
        );
        let is_changed =
            |index: &usize| *index >= previous_pages.len() || self.rng.random_ratio(2, 3);
        let remaining_indexes = VecDeque::from_iter((0..pages.len()).filter(is_changed));
        for &index in &remaining_indexes {
            self.modify_page(Arc::make_mut(&mut pages[index]));
        }
        Some(StagedRun {
            pages,
            remaining_indexes,
            record_count: 0,
        })
    }

    /// Stages one page, or commits. Page servers do not read the commit record's bitmap.
    fn continue_run(&mut self, mut run: StagedRun, previous_pages: Vec<Arc<Page>>) -> Bytes {
        let (timestamp_us, preceding_count) = (self.create_timestamp_us(), run.record_count);
        let index = run.remaining_indexes.pop_front();
        let (kind, pages) = match index {
            Some(_) => (RecordKind::Staged { preceding_count }, previous_pages),
            None => (RecordKind::Commit { preceding_count }, run.pages.clone()),
        };
        let mut builder = RecordBuilder::with_kind(
            timestamp_us,
            pages.len() as u32,
            kind,
            PageBitmap::default(),
        );
        if let Some(index) = index {
            builder.add_page(
                index as PageNumber + 1,
                pages.get(index).map(|page| &**page),
                &run.pages[index],
            );
            run.record_count += 1;
            self.run = Some(run);
        }
        self.states.push((timestamp_us, pages));
        builder.finish()
    }

    fn modify_page(&mut self, page: &mut Page) {
        for _ in 0..self.rng.random_range(1..4) {
            let max_length = if self.rng.random_ratio(1, 30) {
                PAGE_SIZE
            } else {
                100
            };
            let length = self.rng.random_range(1..=max_length);
            let offset = self.rng.random_range(0..=PAGE_SIZE - length);
            self.rng.fill_bytes(&mut page[offset..offset + length]);
        }
        // Moved bytes are logged as a copy.
        if self.rng.random_ratio(1, 4) {
            let [source, target] = [(); 2].map(|()| self.rng.random_range(0..PAGE_SIZE - 500));
            page.copy_within(source..source + 500, target);
        }
    }
}

//! The commits that a candidate has not been sent yet.

use std::collections::BTreeSet;

use bytes::Bytes;
use tenure_protocol::Lsn;
use tenure_protocol::messages::handoff::PredecessorMessage;
use tenure_protocol::page::PageNumber;
use tenure_protocol::record::{Record, RecordBuilder};
use tenure_protocol::staging::RecordKind;

const MAX_RECORDS_SIZE: usize = 1 << 20;

/// Holds records up to a limit, and past it only the numbers of the pages that they changed. Its
/// size is then bounded by the database and not by the write rate, so a slow candidate converges.
#[derive(Debug, Default)]
pub struct Backlog {
    records: Vec<Bytes>,
    records_size: usize,
    changed_pages: Option<BTreeSet<PageNumber>>,
}

impl Backlog {
    pub fn push(&mut self, record: &Bytes) {
        let (record, size) = match Record::decode(record) {
            // A candidate only drops the staged pages, which the commit record lists.
            Ok(it) if it.kind.is_staged() => {
                let header = RecordBuilder::with_kind(
                    it.timestamp_us,
                    it.page_count,
                    it.kind,
                    it.staged_pages,
                );
                let size = header.get_size();
                (header.finish(), size)
            }
            // Its page numbers would take more space than its bitmap.
            Ok(it) if it.kind != RecordKind::Complete => {
                (record.clone(), record.len().min(MAX_RECORDS_SIZE / 4))
            }
            _ => (record.clone(), record.len()),
        };
        self.records.push(record);
        self.records_size += size;
        if self.records_size > MAX_RECORDS_SIZE {
            let changed_pages = self.changed_pages.get_or_insert_default();
            for record in self.records.drain(..) {
                if let Ok(record) = Record::decode(&record) {
                    let deltas = record.iter_deltas().flatten();
                    changed_pages.extend(deltas.map(|delta| delta.page_number));
                    changed_pages.extend(record.staged_pages.iter_pages());
                }
            }
        }
    }

    /// Returns whether the records should be sent now, so that they need not be dropped.
    pub fn is_filling(&self) -> bool {
        self.records_size >= MAX_RECORDS_SIZE / 4
    }

    pub fn is_empty(&self) -> bool {
        self.records_size == 0
    }

    /// Returns the message that brings the candidate to the head at `lsn`, unless it is there.
    pub fn take_message(&mut self, lsn: Lsn, page_count: u32) -> Option<PredecessorMessage> {
        match std::mem::take(self) {
            Self {
                changed_pages: Some(pages),
                ..
            } => Some(PredecessorMessage::Skip {
                lsn,
                page_count,
                changed_pages: pages.into_iter().collect(),
            }),
            Self { records, .. } => {
                (!records.is_empty()).then_some(PredecessorMessage::Records(records))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tenure_protocol::page::PAGE_SIZE;
    use tenure_protocol::staging::PageBitmap;

    use super::*;

    fn build_record(page_number: PageNumber) -> Bytes {
        let mut builder = RecordBuilder::new(0, 9);
        builder.add_page(page_number, None, &[1; PAGE_SIZE]);
        builder.finish()
    }

    #[test]
    fn staged_pages_count_as_changed_only_from_their_commit_record() {
        let push_staged_records = |backlog: &mut Backlog| {
            for preceding_count in 0..1000 {
                let kind = RecordKind::Staged { preceding_count };
                let mut builder = RecordBuilder::with_kind(0, 9, kind, PageBitmap::default());
                builder.add_page(5, None, &[1; PAGE_SIZE]);
                backlog.push(&builder.finish());
            }
        };
        let mut backlog = Backlog::default();
        push_staged_records(&mut backlog);
        assert!(!backlog.is_filling());
        let (kind, pages) = (
            RecordKind::Commit {
                preceding_count: 1000,
            },
            PageBitmap::from_iter([4, 8]),
        );
        backlog.push(&RecordBuilder::with_kind(0, 9, kind, pages.as_borrowed()).finish());
        (0..MAX_RECORDS_SIZE / PAGE_SIZE).for_each(|_| backlog.push(&build_record(2)));
        assert_eq!(backlog.changed_pages, Some([2, 4, 8].into()));
    }

    #[test]
    fn overflow_replaces_all_records_with_page_numbers() {
        let mut backlog = Backlog::default();
        backlog.push(&build_record(1));
        (0..MAX_RECORDS_SIZE / PAGE_SIZE).for_each(|_| backlog.push(&build_record(2)));
        backlog.push(&build_record(3));
        let expected = PredecessorMessage::Skip {
            lsn: Lsn(7),
            page_count: 9,
            changed_pages: vec![1, 2, 3],
        };
        assert_eq!(backlog.take_message(Lsn(7), 9), Some(expected));

        assert_eq!(backlog.take_message(Lsn(7), 9), None);
        backlog.push(&build_record(4));
        assert_eq!(
            backlog.take_message(Lsn(8), 9),
            Some(PredecessorMessage::Records(vec![build_record(4)]))
        );
    }
}

//! The commits that a candidate has not been sent yet.

use std::collections::BTreeSet;

use bytes::Bytes;
use tenure_protocol::Lsn;
use tenure_protocol::messages::handoff::PredecessorMessage;
use tenure_protocol::page::PageNumber;
use tenure_protocol::record::Record;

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
        self.records.push(record.clone());
        self.records_size += record.len();
        if self.records_size > MAX_RECORDS_SIZE {
            let changed_pages = self.changed_pages.get_or_insert_default();
            for record in self.records.drain(..) {
                let deltas = Record::decode(&record)
                    .into_iter()
                    .flat_map(|record| record.iter_deltas());
                changed_pages.extend(deltas.flatten().map(|delta| delta.page_number));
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
    use tenure_protocol::record::RecordBuilder;

    use super::*;

    fn build_record(page_number: PageNumber) -> Bytes {
        let mut builder = RecordBuilder::new(0, 9);
        builder.add_page(page_number, None, &[1; PAGE_SIZE]);
        builder.finish()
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

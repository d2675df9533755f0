//! Rebuilds pages from an index and the records that follow it.

use std::cmp::Ordering;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tenure_protocol::Lsn;
use tenure_protocol::page::{Page, PageNumber, ZERO_PAGE};
use tenure_protocol::record::{Base, PageDelta};

use crate::StorageError;
use crate::index::{Index, split_pending_layers};
use crate::layer::{Commit, iter_deltas};
use crate::log_tail::LogTail;
use crate::memory::MemoryLayer;
use crate::storage::Storage;

/// An unchanging view of a database, readable at every LSN from `index.oldest_lsn` through the end
/// of `tail`, or else of `memory`. The index ends where `memory` starts.
#[derive(Debug)]
pub struct Snapshot {
    pub index: Arc<Index>,
    pub memory: MemoryLayer,
    pub tail: Option<Arc<LogTail>>,
}

impl Snapshot {
    pub fn new(index: Arc<Index>, memory: MemoryLayer) -> Self {
        Self {
            index,
            memory,
            tail: None,
        }
    }

    /// Returns `tail` if a read at `lsn` needs it.
    fn get_tail(&self, lsn: Lsn) -> Option<&LogTail> {
        self.tail
            .as_deref()
            .filter(|_| lsn > self.memory.get_end_lsn())
    }

    /// Returns whether a commit record after the index and through `read_lsn` covers `staged_lsn`.
    fn is_committed(&self, staged_lsn: Lsn, read_lsn: Lsn) -> bool {
        let tail_runs = self.get_tail(read_lsn).map(LogTail::get_staged_runs);
        (tail_runs.into_iter().chain([self.memory.get_staged_runs()]))
            .any(|runs| runs.is_committed(staged_lsn, read_lsn))
    }

    /// Returns whether the record at `lsn` is staged. Before the end of the index, it is always false.
    pub fn is_staged(&self, lsn: Lsn) -> bool {
        match (lsn.cmp(&self.index.get_end_lsn()), self.get_tail(lsn)) {
            (Ordering::Less, _) => false,
            (Ordering::Equal, _) => !self.index.get_pending_layers().is_empty(),
            (Ordering::Greater, None) => self.memory.get_staged_runs().is_staged(lsn),
            (Ordering::Greater, Some(tail)) => tail.get_staged_runs().is_staged(lsn),
        }
    }

    pub async fn read_commit(&self, storage: &Storage, lsn: Lsn) -> Result<Commit, StorageError> {
        if let Some(tail) = self.get_tail(lsn) {
            return tail.read_commit(lsn).await;
        }
        if let Some(commit) = self.memory.find_commit(lsn) {
            return Ok(commit);
        }
        match self.index.load_stack(storage, lsn).await?.last() {
            Some(layer) => layer.read_commit(storage, lsn).await,
            None => Ok(Commit::default()),
        }
    }

    /// Returns verified pages in the order of `page_numbers`, which must all exist at `lsn`.
    pub async fn read_pages(
        &self,
        storage: &Storage,
        page_numbers: &[PageNumber],
        lsn: Lsn,
    ) -> Result<Vec<Bytes>, StorageError> {
        let mut distinct_numbers = page_numbers.to_vec();
        distinct_numbers.sort_unstable();
        distinct_numbers.dedup();
        let is_committed = |staged_lsn| self.is_committed(staged_lsn, lsn);
        let stack_lsn = lsn.min(self.index.get_end_lsn());
        let mut stack = self.index.load_stack(storage, stack_lsn).await?;
        if !is_committed(stack_lsn) {
            stack.truncate(split_pending_layers(&stack).0.len());
        }
        let has_startup_pages =
            lsn >= self.index.get_end_lsn() && self.index.get_pending_layers().is_empty();
        let get_startup_page = |number: &_| {
            self.index
                .startup_pages
                .get(number)
                .filter(|_| has_startup_pages)
        };
        let mut layer_numbers = distinct_numbers.clone();
        layer_numbers.retain(|number| get_startup_page(number).is_none());
        stack.retain(|layer| !layer_numbers.is_empty() && layer.may_have_pages(&layer_numbers));
        // Reading all layers at once costs the latency of one, at the price of some unused blocks.
        let reads = stack
            .iter()
            .map(|layer| layer.read_chains(storage, &layer_numbers, lsn));
        let layer_chains = try_join_all(reads).await?;
        let memory_chains = self
            .memory
            .find_chains(&distinct_numbers, lsn, is_committed)?;

        let (tail, tail_lsns) = (self.get_tail(lsn), self.memory.get_end_lsn().next()..=lsn);
        let mut pages = Vec::with_capacity(distinct_numbers.len());
        let mut chain = Vec::new();
        for (index, &page_number) in distinct_numbers.iter().enumerate() {
            chain.clear();
            if let Ok(layer_index) = layer_numbers.binary_search(&page_number) {
                for delta in layer_chains
                    .iter()
                    .flat_map(|chains| iter_deltas(&chains[layer_index]))
                {
                    chain.push(delta?);
                }
            }
            let base = get_startup_page(&page_number);
            chain.extend(&memory_chains[index]);
            let is_new = chain.is_empty()
                && base.is_none()
                && tail.is_some_and(|it| it.may_change_page(page_number, &tail_lsns));
            pages.push(match is_new {
                true => Box::new(ZERO_PAGE),
                false => rebuild_page(page_number, base, &chain)?,
            });
        }
        if let Some(tail) = tail {
            tail.apply_records(tail_lsns, &distinct_numbers, &mut pages)
                .await?;
        }
        let pages = Vec::from_iter(pages.into_iter().map(|page| Bytes::from(page as Box<[u8]>)));
        let get_page =
            |number: &_| pages[distinct_numbers.partition_point(|other| other < number)].clone();
        Ok(page_numbers.iter().map(get_page).collect())
    }
}

/// `chain` applies to `base`. Without that, it must have an image.
fn rebuild_page(
    page_number: PageNumber,
    base: Option<&Bytes>,
    chain: &[PageDelta<'_>],
) -> Result<Box<Page>, StorageError> {
    let image_index = chain.iter().rposition(|delta| delta.base == Base::Zero);
    let (mut page, chain) = match (
        image_index,
        base.and_then(|it| <&Page>::try_from(&**it).ok()),
    ) {
        (Some(index), _) => (Box::new(ZERO_PAGE), &chain[index..]),
        (None, Some(base)) => (Box::new(*base), chain),
        (None, None) => {
            return Err(StorageError::Corrupt(format!(
                "the delta chain of page {page_number}"
            )));
        }
    };
    chain.iter().try_for_each(|delta| delta.apply(&mut page))?;
    chain.last().map(|delta| delta.verify(&page)).transpose()?;
    Ok(page)
}

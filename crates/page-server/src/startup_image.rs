//! Chooses the pages of a startup image: SQLite's schema, the root page of each table and index,
//! and the most often written pages. It also lists other recently written pages, for a prefetch.
//!
//! The choice is only a hint, so a page that does not parse as SQLite's format contributes nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use tenure_protocol::Lsn;
use tenure_protocol::page::{PageImage, PageNumber, StartupImage};
use tenure_protocol::schema_pages::SchemaReferences;

use crate::StorageError;
use crate::index::{Index, collect_hot_pages};
use crate::snapshot::Snapshot;
use crate::storage::Storage;

const MAX_SCHEMA_PAGE_COUNT: usize = 64;
const MAX_ROOT_PAGE_COUNT: usize = 32;
const MAX_INTERIOR_PAGE_COUNT: usize = 16;
const MAX_INCLUDED_HOT_PAGE_COUNT: usize = 16;
/// Bounds the search for hot pages in the records that are not uploaded yet.
const MAX_SCANNED_DELTA_COUNT: usize = 16_384;

type Pages = BTreeMap<PageNumber, Bytes>;

pub async fn build_startup_image(
    snapshot: &Snapshot,
    storage: &Storage,
    lsn: Lsn,
) -> Result<StartupImage, StorageError> {
    let mut builder = ImageBuilder::start(snapshot, storage, lsn).await?;
    if lsn >= snapshot.index.get_end_lsn() {
        let stored_numbers = snapshot.index.startup_pages.keys().copied();
        builder.add_pages(stored_numbers.collect()).await?;
    }
    builder.add_schema_and_hot_pages(&snapshot.index).await?;
    let ImageBuilder {
        page_count, pages, ..
    } = builder;
    let recent_pages = snapshot.memory.iter_recent_pages();
    let hot_page_numbers = collect_hot_pages(
        (recent_pages.take(MAX_SCANNED_DELTA_COUNT))
            .chain(snapshot.index.hot_pages.iter().copied())
            .filter(|number| *number <= page_count && !pages.contains_key(number)),
    );
    let pages = pages
        .into_iter()
        .map(|(number, data)| PageImage { number, data })
        .collect();
    Ok(StartupImage {
        lsn,
        page_count,
        pages,
        hot_page_numbers,
        writer_hints: snapshot.index.writer_hints.clone(),
        is_lsn_staged: snapshot.is_staged(lsn),
    })
}

/// Returns the pages to store in `index`, whose end `snapshot` must reach. No client waits, so there is
/// time for interior pages.
pub async fn read_startup_pages(
    snapshot: &Snapshot,
    storage: &Storage,
    index: &Index,
) -> Result<Pages, StorageError> {
    let mut builder = ImageBuilder::start(snapshot, storage, index.get_end_lsn()).await?;
    let root_pages = builder.add_schema_and_hot_pages(index).await?;
    builder.add_interior_pages(&root_pages).await?;
    Ok(builder.pages)
}

struct ImageBuilder<'a> {
    snapshot: &'a Snapshot,
    storage: &'a Storage,
    lsn: Lsn,
    page_count: u32,
    pages: Pages,
}

impl<'a> ImageBuilder<'a> {
    async fn start(
        snapshot: &'a Snapshot,
        storage: &'a Storage,
        lsn: Lsn,
    ) -> Result<Self, StorageError> {
        let page_count = snapshot.read_commit(storage, lsn).await?.page_count;
        Ok(Self {
            snapshot,
            storage,
            lsn,
            page_count,
            pages: Pages::new(),
        })
    }

    async fn add_pages(&mut self, mut page_numbers: Vec<PageNumber>) -> Result<(), StorageError> {
        page_numbers.retain(|number| {
            (1..=self.page_count).contains(number) && !self.pages.contains_key(number)
        });
        if !page_numbers.is_empty() {
            let contents = self
                .snapshot
                .read_pages(self.storage, &page_numbers, self.lsn)
                .await?;
            self.pages.extend(page_numbers.into_iter().zip(contents));
        }
        Ok(())
    }

    /// Returns the root pages that it added.
    async fn add_schema_and_hot_pages(
        &mut self,
        index: &Index,
    ) -> Result<Vec<PageNumber>, StorageError> {
        let hot_pages = index.hot_pages.iter().copied();
        let hot_pages = Vec::from_iter(hot_pages.take(MAX_INCLUDED_HOT_PAGE_COUNT));
        let (mut schema_pages, mut root_pages) = (vec![1], Vec::new());
        let mut schema_budget = MAX_SCHEMA_PAGE_COUNT - 1;
        // Each round reads one level of the schema's B-tree.
        loop {
            self.add_pages([&schema_pages[..], &root_pages, &hot_pages].concat())
                .await?;
            if schema_pages.is_empty() {
                return Ok(root_pages);
            }
            let references = self.collect_references(&schema_pages);
            schema_pages = references.child_pages;
            root_pages.extend(references.root_pages);
            schema_pages.truncate(schema_budget);
            schema_budget -= schema_pages.len();
            root_pages.truncate(MAX_ROOT_PAGE_COUNT);
        }
    }

    /// Adds the second level of the B-trees that have a third, which saves each lookup a miss.
    async fn add_interior_pages(&mut self, root_pages: &[PageNumber]) -> Result<(), StorageError> {
        let mut levels = Vec::from_iter(root_pages.iter().map(|root| self.list_children(*root)));
        levels.retain(|level| (1..=MAX_INTERIOR_PAGE_COUNT).contains(&level.len()));
        // If the last child is a leaf, it is still the one that appends use.
        self.add_pages(levels.iter().map(|level| level[level.len() - 1]).collect())
            .await?;
        levels.retain(|level| !self.list_children(level[level.len() - 1]).is_empty());
        let page_numbers = levels
            .into_iter()
            .flatten()
            .take(MAX_INTERIOR_PAGE_COUNT)
            .collect();
        self.add_pages(page_numbers).await
    }

    fn list_children(&self, page_number: PageNumber) -> Vec<PageNumber> {
        self.collect_references(&[page_number]).child_pages
    }

    fn collect_references(&self, page_numbers: &[PageNumber]) -> SchemaReferences {
        let mut references = SchemaReferences::default();
        for (number, page) in page_numbers
            .iter()
            .filter_map(|it| self.pages.get_key_value(it))
        {
            references.add_page(*number, page);
        }
        references
    }
}

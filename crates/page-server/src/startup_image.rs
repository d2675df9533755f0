//! Chooses the pages of a startup image: SQLite's schema, the root page of each table and index,
//! and the most often written pages. It also lists other recently written pages, for a prefetch.
//!
//! The choice is only a hint, so a page that does not parse as SQLite's format contributes nothing.

use std::collections::BTreeMap;

use tenure_protocol::Lsn;
use tenure_protocol::page::{PageImage, StartupImage};
use tenure_protocol::schema_pages::SchemaReferences;

use crate::StorageError;
use crate::index::collect_hot_pages;
use crate::snapshot::Snapshot;
use crate::storage::Storage;

const MAX_SCHEMA_PAGE_COUNT: usize = 64;
const MAX_ROOT_PAGE_COUNT: usize = 32;
const MAX_INCLUDED_HOT_PAGE_COUNT: usize = 16;
/// Bounds the search for hot pages in the records that are not uploaded yet.
const MAX_SCANNED_DELTA_COUNT: usize = 16_384;

pub async fn build_startup_image(
    snapshot: &Snapshot,
    storage: &Storage,
    lsn: Lsn,
) -> Result<StartupImage, StorageError> {
    let page_count = snapshot.read_commit(storage, lsn).await?.page_count;
    let mut pages = BTreeMap::new();
    let mut schema_pages = vec![1];
    let uploaded_hot_pages = snapshot.index.hot_pages.iter().copied();
    let mut other_pages =
        Vec::from_iter(uploaded_hot_pages.clone().take(MAX_INCLUDED_HOT_PAGE_COUNT));
    let (mut schema_budget, mut root_budget) = (MAX_SCHEMA_PAGE_COUNT - 1, MAX_ROOT_PAGE_COUNT);
    // Each round reads one level of the schema's B-tree.
    while !schema_pages.is_empty() || !other_pages.is_empty() {
        let mut page_numbers = [&schema_pages[..], &other_pages].concat();
        page_numbers
            .retain(|number| (1..=page_count).contains(number) && !pages.contains_key(number));
        if !page_numbers.is_empty() {
            let contents = snapshot.read_pages(storage, &page_numbers, lsn).await?;
            pages.extend(page_numbers.into_iter().zip(contents));
        }
        let mut references = SchemaReferences::default();
        for page_number in &schema_pages {
            if let Some(page) = pages.get(page_number) {
                references.add_page(*page_number, page);
            }
        }
        (schema_pages, other_pages) = (references.child_pages, references.root_pages);
        schema_pages.truncate(schema_budget);
        other_pages.truncate(root_budget);
        schema_budget -= schema_pages.len();
        root_budget -= other_pages.len();
    }
    let hot_page_numbers = collect_hot_pages(
        (snapshot
            .memory
            .iter_recent_pages()
            .take(MAX_SCANNED_DELTA_COUNT))
        .chain(uploaded_hot_pages)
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
    })
}

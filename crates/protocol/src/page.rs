//! Database pages, the unit that writers cache and page servers rebuild.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Lsn;

pub const PAGE_SIZE: usize = 4096;

/// SQLite's page number. The first page is 1.
pub type PageNumber = u32;

pub type Page = [u8; PAGE_SIZE];

pub const ZERO_PAGE: Page = [0; PAGE_SIZE];

pub fn compute_checksum(page: &Page) -> u32 {
    crc32fast::hash(page)
}

/// A page in a message. A receiver checks that `data` is [`PAGE_SIZE`] bytes long.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageImage {
    pub number: PageNumber,
    pub data: Bytes,
}

/// A page server of cluster version 6 takes only 4 KiB.
pub const MAX_WRITER_HINTS_SIZE: usize = 128 << 10;

/// All that a writer needs to start at `lsn`: the database's size, and the pages that its first
/// queries are likely to read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartupImage {
    pub lsn: Lsn,
    pub page_count: u32,
    pub pages: Vec<PageImage>,
    /// Further pages that were written lately, in descending order of priority for a prefetch.
    pub hot_page_numbers: Vec<PageNumber>,
    /// What an earlier writer has learned about the workload. Only writers decode it.
    pub writer_hints: Bytes,
    /// Whether the record at `lsn` is staged, as after the loss of a writer in a large commit.
    pub is_lsn_staged: bool,
}

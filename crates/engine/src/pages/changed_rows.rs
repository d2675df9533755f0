//! Finds the rows of a table that may have changed since an LSN, from the interior pages of its B-tree.

use std::ops::RangeInclusive;

use tenure_protocol::page::{PAGE_SIZE, PageNumber};
use tenure_protocol::{Lsn, SqlError, SqlState};

use super::PageView;

const INTERIOR_INDEX_TYPE: u8 = 2;
const INTERIOR_TABLE_TYPE: u8 = 5;
const INTERIOR_HEADER_SIZE: usize = 12;
/// SQLite's limit.
const MAX_TREE_DEPTH: usize = 20;
const ALL_ROWIDS: RangeInclusive<i64> = i64::MIN..=i64::MAX;

/// A page, and the rowids that can be in it or below it.
type Subtree = (PageNumber, RangeInclusive<i64>);

/// Excludes a write that changes only overflow pages.
#[derive(Default)]
pub struct ChangedRows {
    pub page_count: usize,
    pub changed_page_count: usize,
    /// Those of the changed leaves. They have no meaning for a `WITHOUT ROWID` table.
    pub rowid_ranges: Vec<RangeInclusive<i64>>,
}

impl PageView {
    /// Runs on a coroutine.
    pub fn list_changed_rows(
        &self,
        root_page: PageNumber,
        lsn: Lsn,
    ) -> Result<ChangedRows, SqlError> {
        let (mut height, mut number) = (0, root_page);
        while height < MAX_TREE_DEPTH
            && let Some((child, _)) = self.list_children((number, ALL_ROWIDS))?.pop()
        {
            (height, number) = (height + 1, child);
        }
        let (mut rows, mut pending) = (
            ChangedRows::default(),
            vec![((root_page, ALL_ROWIDS), height)],
        );
        while let Some(((number, rowids), height)) = pending.pop() {
            let is_changed = self.is_written_after(number, lsn);
            rows.page_count += 1;
            rows.changed_page_count += usize::from(is_changed);
            if rows.page_count > self.get_version().page_count as usize {
                return Err(create_tree_error(root_page));
            } else if height > 0 {
                let children = self.list_children((number, rowids))?.into_iter().rev();
                pending.extend(children.map(|child| (child, height - 1)));
            } else if is_changed {
                let is_adjacent = |it: &mut RangeInclusive<i64>| it.end() >= rowids.start();
                let first = rows
                    .rowid_ranges
                    .pop_if(is_adjacent)
                    .unwrap_or(rowids.clone());
                rows.rowid_ranges.push(*first.start()..=*rowids.end());
            }
        }
        Ok(rows)
    }

    /// The ranges of adjacent children share a rowid.
    fn list_children(&self, (number, rowids): Subtree) -> Result<Vec<Subtree>, SqlError> {
        let mut page = vec![0; PAGE_SIZE];
        self.read_page(number, 0, &mut page, &Default::default())?;
        parse_children(&page, rowids).ok_or_else(|| create_tree_error(number))
    }
}

fn parse_children(page: &[u8], rowids: RangeInclusive<i64>) -> Option<Vec<Subtree>> {
    let read_u16 = |offset: usize| {
        Some(usize::from(u16::from_be_bytes(
            *page.get(offset..)?.first_chunk()?,
        )))
    };
    let read_u32 = |offset: usize| Some(u32::from_be_bytes(*page.get(offset..)?.first_chunk()?));
    let (mut children, mut first_rowid) = (Vec::new(), *rowids.start());
    if ![INTERIOR_INDEX_TYPE, INTERIOR_TABLE_TYPE].contains(&page[0]) {
        return Some(children);
    }
    for index in 0..read_u16(3)? {
        let offset = read_u16(INTERIOR_HEADER_SIZE + 2 * index)?;
        let last_rowid = parse_varint(page.get(offset + 4..)?)?;
        children.push((read_u32(offset)?, first_rowid..=last_rowid));
        first_rowid = last_rowid;
    }
    children.push((read_u32(8)?, first_rowid..=*rowids.end()));
    Some(children)
}

fn parse_varint(bytes: &[u8]) -> Option<i64> {
    let mut value = 0;
    for &byte in bytes.iter().take(8) {
        value = value << 7 | i64::from(byte & 0x7F);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | i64::from(*bytes.get(8)?))
}

fn create_tree_error(number: PageNumber) -> SqlError {
    SqlError::new(
        SqlState::DATA_CORRUPTED,
        format!("the B-tree at page {number} is malformed"),
    )
}

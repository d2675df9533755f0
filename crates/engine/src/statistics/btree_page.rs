//! Reads a [B-tree page](https://www.sqlite.org/fileformat2.html#b_tree_pages). Each method returns `None` if it is malformed.

use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber};
use tenure_transaction::take_varint;

const INDEX_INTERIOR_TYPE: u8 = 0x02;
const TABLE_INTERIOR_TYPE: u8 = 0x05;
const INDEX_LEAF_TYPE: u8 = 0x0A;
const TABLE_LEAF_TYPE: u8 = 0x0D;
/// A payload that overflows has at least this many bytes on its page, even if an imported file reserves 255 bytes of each.
const MIN_LOCAL_SIZE: usize = (PAGE_SIZE - 255 - 12) * 32 / 255 - 23;
const MAX_INDEX_LOCAL_SIZE: usize = (PAGE_SIZE - 255 - 12) * 64 / 255 - 23;
const MAX_TABLE_LOCAL_SIZE: usize = PAGE_SIZE - 255 - 35;

pub struct BtreePage<'a> {
    data: &'a Page,
    pub is_leaf: bool,
    pub has_rowid_keys: bool,
    pub cell_count: usize,
}

pub struct Cell<'a> {
    /// Zero in an index.
    pub rowid: i64,
    /// Only a prefix if the payload may overflow.
    pub record: &'a [u8],
}

impl<'a> BtreePage<'a> {
    pub fn parse(data: &'a Page) -> Option<Self> {
        let (is_leaf, has_rowid_keys) = match data[0] {
            INDEX_INTERIOR_TYPE => (false, false),
            TABLE_INTERIOR_TYPE => (false, true),
            INDEX_LEAF_TYPE => (true, false),
            TABLE_LEAF_TYPE => (true, true),
            _ => return None,
        };
        Some(Self {
            data,
            is_leaf,
            has_rowid_keys,
            cell_count: u16::from_be_bytes([data[3], data[4]]).into(),
        })
    }

    /// Returns the page from the start of the cell at `index`.
    fn locate_cell(&self, index: usize) -> Option<&'a [u8]> {
        let header_size = if self.is_leaf { 8 } else { 12 };
        let pointer = self.data.get(header_size + 2 * index..)?.first_chunk()?;
        self.data.get(u16::from_be_bytes(*pointer).into()..)
    }

    /// The last child has the index `cell_count`.
    pub fn get_child(&self, index: usize) -> Option<PageNumber> {
        let bytes = match index < self.cell_count {
            true => self.locate_cell(index)?,
            false => &self.data[8..],
        };
        Some(PageNumber::from_be_bytes(*bytes.first_chunk()?))
    }

    pub fn get_cell(&self, index: usize) -> Option<Cell<'a>> {
        let child_size = if self.is_leaf { 0 } else { 4 };
        let mut bytes = self.locate_cell(index)?.get(child_size..)?;
        let size = match self.has_rowid_keys && !self.is_leaf {
            true => 0,
            false => usize::try_from(take_varint(&mut bytes)?).ok()?,
        };
        let (rowid, max_size) = match self.has_rowid_keys {
            true => (take_varint(&mut bytes)?.cast_signed(), MAX_TABLE_LOCAL_SIZE),
            false => (0, MAX_INDEX_LOCAL_SIZE),
        };
        let local_size = if size <= max_size {
            size
        } else {
            MIN_LOCAL_SIZE
        };
        Some(Cell {
            rowid,
            record: bytes.get(..local_size)?,
        })
    }
}

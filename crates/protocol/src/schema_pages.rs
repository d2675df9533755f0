//! Walks the B-tree of `sqlite_schema` without SQLite, so that a new writer gets its pages together.

use crate::page::PageNumber;

/// The size of the database header, which precedes the B-tree header on page 1.
const DATABASE_HEADER_SIZE: usize = 100;
const INTERIOR_INDEX_PAGE: u8 = 2;
const INTERIOR_TABLE_PAGE: u8 = 5;
const LEAF_TABLE_PAGE: u8 = 13;

/// The pages that pages of `sqlite_schema` refer to.
#[derive(Debug, Default)]
pub struct SchemaReferences {
    pub child_pages: Vec<PageNumber>,
    pub root_pages: Vec<PageNumber>,
}

impl SchemaReferences {
    /// Returns `None` if `page` does not parse as SQLite's format.
    pub fn add_page(&mut self, page_number: PageNumber, page: &[u8]) -> Option<()> {
        let header = page.get(
            if page_number == 1 {
                DATABASE_HEADER_SIZE
            } else {
                0
            }..,
        )?;
        let cell_count = read_integer(header.get(3..)?, 2)? as usize;
        let iter_cells = |header_size: usize| {
            let pointers = header
                .get(header_size..)
                .unwrap_or_default()
                .chunks(2)
                .take(cell_count);
            pointers.filter_map(|pointer| page.get(read_integer(pointer, 2)? as usize..))
        };
        match *header.first()? {
            INTERIOR_INDEX_PAGE | INTERIOR_TABLE_PAGE => {
                let cells = iter_cells(12).chain(header.get(8..));
                self.child_pages
                    .extend(cells.filter_map(|cell| read_integer(cell, 4)));
            }
            LEAF_TABLE_PAGE => self
                .root_pages
                .extend(iter_cells(8).filter_map(read_root_page)),
            _ => {}
        }
        Some(())
    }
}

/// Returns the `rootpage` column, which follows three text columns in a row of `sqlite_schema`.
fn read_root_page(mut cell: &[u8]) -> Option<PageNumber> {
    let _payload_size = take_varint(&mut cell)?;
    let _row_id = take_varint(&mut cell)?;
    let mut header = cell;
    let mut offset = take_varint(&mut header)?;
    for _ in 0..3 {
        offset += take_varint(&mut header)?.checked_sub(13)? / 2;
    }
    // The serial types 1 to 4 are integers of that many bytes.
    let size = take_varint(&mut header).filter(|size| (1..=4).contains(size))?;
    read_integer(cell.get(offset..)?, size)
}

fn read_integer(bytes: &[u8], size: usize) -> Option<u32> {
    Some(
        bytes
            .get(..size)?
            .iter()
            .fold(0, |value, &byte| value << 8 | u32::from(byte)),
    )
}

/// Decodes a big-endian varint of at most four bytes, which is enough for any schema.
fn take_varint(bytes: &mut &[u8]) -> Option<usize> {
    let size = bytes.iter().take(4).position(|byte| byte & 0x80 == 0)? + 1;
    let encoded = bytes.split_off(..size)?;
    Some(
        encoded
            .iter()
            .fold(0, |value, &byte| value << 7 | usize::from(byte & 0x7f)),
    )
}

//! The OIDs of temp tables and views, which the rowids of their rows in `temp.sqlite_schema` hold.
//!
//! So an OID follows its relation through a rename, a rollback and a change of writers. From its highest bits, such a
//! rowid has a number that keeps the order of the rows, the OID's block, and zeros. SQLite gives the next row the
//! next rowid, which therefore holds no OID. A relation without one, as of an earlier release, has a provisional OID.

use std::cell::Cell;
use std::ops::Range;

use tenure_protocol::SqlError;

use super::Entry;
use super::members::EntryKey;
use super::oids::{BLOCK_SIZE, FIRST_TEMP_OID};
use crate::schema::{Schema, get_text};

const BLOCK_SHIFT: u32 = 16;
const ORDER_SHIFT: u32 = 40;
/// Counted from [`FIRST_TEMP_OID`]. Provisional OIDs have the earlier blocks, and temp routines the later ones.
const BLOCKS: Range<u32> = 100_000..11_100_000;
/// The number of [`BLOCKS`] divided by the golden ratio, whose multiples are spread most evenly.
const WRITER_STRIDE: u64 = 6_798_373;

pub struct TempRelation {
    rowid: i64,
    name: String,
}

impl TempRelation {
    fn find_block(&self) -> Option<u32> {
        let block = ((self.rowid % (1 << ORDER_SHIFT)) >> BLOCK_SHIFT) as u32;
        (self.rowid % (1 << BLOCK_SHIFT) == 0 && BLOCKS.contains(&block)).then_some(block)
    }
}

impl Schema<'_> {
    /// Returns them in the order of their rowids.
    pub fn list_temp_relations(&self) -> Result<Vec<TempRelation>, SqlError> {
        const SQL: &str = "SELECT rowid, name FROM temp.sqlite_schema \
            WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' ORDER BY rowid";
        if !self.source.has_temp_database() {
            return Ok(Vec::new());
        }
        let rows = self.query_rows(SQL, &[])?;
        Ok(Vec::from_iter(rows.iter().filter_map(|row| {
            Some(TempRelation {
                rowid: row[0].to_exact_integer()?,
                name: get_text(&row[1]).to_owned(),
            })
        })))
    }

    pub(crate) fn list_temp_entries(&self) -> Result<Vec<Entry>, SqlError> {
        let relations = self.list_temp_relations()?;
        Ok(Vec::from_iter(relations.iter().filter_map(|relation| {
            Some(Entry {
                key: EntryKey::for_relation(&relation.name),
                oid: FIRST_TEMP_OID + BLOCK_SIZE * relation.find_block()?,
                checksum: None,
                comment: None,
                definition: None,
            })
        })))
    }
}

/// Gives the temp relations of all sessions of a writer consecutive blocks. No rollback resets it.
pub struct TempOidCounter(Cell<u32>);

impl TempOidCounter {
    /// A session remembers the OIDs of its earlier writers, so each `writer_number` starts far from the recent ones.
    pub fn new(writer_number: u64) -> Self {
        let block_count = u64::from(BLOCKS.end - BLOCKS.start);
        let index = writer_number % block_count * WRITER_STRIDE % block_count;
        Self(Cell::new(index as u32))
    }

    /// Follows a definition that started with `old_relations`. Returns the schema edits that give the new ones OIDs.
    pub fn render_assignments(
        &self,
        schema: Schema<'_>,
        old_relations: &[TempRelation],
    ) -> Result<Vec<String>, SqlError> {
        let relations = schema.list_temp_relations()?;
        let rows = schema.query_rows("SELECT max(rowid) FROM temp.sqlite_schema", &[])?;
        let max_rowid = rows.concat().first().and_then(|it| it.to_exact_integer());
        let (mut edits, mut total_offset) = (Vec::new(), 0);
        for relation in relations.iter().filter(|it| it.find_block().is_none()) {
            // A rebuilt table has a new row.
            let block = match old_relations.iter().find(|it| it.name == relation.name) {
                Some(old_relation) => old_relation.find_block(),
                None => Some(self.allocate_block(&relations)),
            };
            let order = ((max_rowid.unwrap_or(0) + total_offset) >> ORDER_SHIFT) + 1;
            // The highest bit stays free for the rows that follow.
            let Some(block) = block.filter(|_| order < 1 << (62 - ORDER_SHIFT)) else {
                continue;
            };
            let rowid = relation.rowid + total_offset;
            let offset = (order << ORDER_SHIFT) + (i64::from(block) << BLOCK_SHIFT) - rowid;
            edits.push(format!(
                "UPDATE temp.sqlite_schema SET rowid = rowid + {offset} WHERE rowid >= {rowid}"
            ));
            total_offset += offset;
        }
        Ok(edits)
    }

    fn allocate_block(&self, relations: &[TempRelation]) -> u32 {
        loop {
            let index = self.0.get() % (BLOCKS.end - BLOCKS.start);
            self.0.set(index + 1);
            let block = BLOCKS.start + index;
            if relations.iter().all(|it| it.find_block() != Some(block)) {
                return block;
            }
        }
    }
}

//! Skips the OIDs of the types and relations whose creation a writer has rolled back.
//!
//! A rollback resets the counter and `sqlite_schema`, but drivers keep the fields of a type under its OID.

use std::cell::Cell;

use tenure_protocol::SqlError;
use tenure_sql_core::types::FIRST_USER_OID;

use super::TABLE_NAME;
use super::members::{EntryKey, EntryKind};
use super::oids::{BLOCK_SIZE, MAX_STORED_OID};
use crate::ddl::render_catalog_update;
use crate::schema::Schema;

#[derive(Default)]
pub struct OidHighWaterMark {
    /// For views and for tables, the first block of OIDs that no transaction has used.
    blocks: Cell<[u32; 2]>,
    /// Neither a commit nor a logged floor shows the next writer `blocks`.
    pub is_unlogged: Cell<bool>,
}

impl OidHighWaterMark {
    /// Returns 0 before the writer's first definition.
    pub fn get_first_oid(&self) -> u32 {
        let [view_block, table_block] = self.blocks.get();
        view_block.max(table_block)
    }

    /// `first_oid` is the floor that an earlier writer has logged.
    pub fn raise_to(&self, first_oid: u32) {
        self.blocks
            .update(|blocks| blocks.map(|it| it.max(first_oid)));
    }

    /// Precedes a definition in the main database. Returns the schema edits that raise the counter, if it is too low.
    pub fn render_skip(&self, schema: Schema<'_>) -> Result<Vec<String>, SqlError> {
        let (floors, floor) = (self.blocks.get(), self.get_first_oid());
        if floor == 0 || floor > MAX_STORED_OID {
            return Ok(Vec::new());
        }
        let next_blocks = find_next_blocks(schema)?;
        if next_blocks[0] >= floors[0] && next_blocks[1] >= floors[1] {
            return Ok(Vec::new());
        }
        let condition = EntryKey::for_counter().render_condition();
        Ok(vec![
            render_catalog_update(),
            format!(
                "UPDATE main.{TABLE_NAME} SET oid = {floor} WHERE {condition} AND oid < {floor}"
            ),
        ])
    }

    /// Follows that definition.
    pub fn record_used_oids(&self, schema: Schema<'_>) -> Result<(), SqlError> {
        self.is_unlogged.set(true);
        find_next_blocks(schema).map(|blocks| self.blocks.set(blocks))
    }
}

/// Returns the blocks of the next view and the next table. Each relation without an entry has one above the counter.
fn find_next_blocks(schema: Schema<'_>) -> Result<[u32; 2], SqlError> {
    let counter = schema.find_entry(&EntryKey::for_counter())?;
    let mut sql =
        "SELECT count(*) FILTER (WHERE rootpage = 0), count(*) FILTER (WHERE rootpage > 0) \
        FROM main.sqlite_schema WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*'"
            .to_owned();
    if counter.is_some() {
        sql += &format!(
            " AND name COLLATE NOCASE NOT IN (SELECT relation FROM main.{TABLE_NAME} \
             WHERE kind = '{}' AND relation IS NOT NULL)",
            EntryKind::Relation.get_name()
        );
    }
    let counts = schema.query_rows(&sql, &[])?.concat();
    let first_oid = counter.map_or(FIRST_USER_OID, |entry| entry.oid);
    Ok([0, 1].map(|index| {
        let count = counts.get(index).and_then(|it| it.to_exact_integer());
        first_oid + BLOCK_SIZE * count.unwrap_or(0) as u32
    }))
}

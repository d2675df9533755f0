//! Assigns provisional OIDs.

use std::collections::HashMap;

use tenure_sql_core::types::FIRST_USER_OID;

use super::Entry;
use super::members::{EntryKey, EntryKind, ParsedObject};
use crate::schema::{Namespace, StoredObject};

/// Beyond this, all objects are numbered again. Some drivers read an OID as a signed integer.
pub(super) const MAX_STORED_OID: u32 = 1_900_000_000;
pub(super) const FIRST_TEMP_OID: u32 = FIRST_USER_OID + BLOCK_SIZE * 222_222_222;
/// A block has the next OID of each [`Series`].
pub(super) const BLOCK_SIZE: u32 = 9;

/// `VACUUM` sorts `sqlite_schema` into tables, indexes and the rest, so each of those is numbered by itself. So
/// are relations, whose OIDs then need no definition parsed. The value is the offset in a block.
#[derive(Clone, Copy)]
pub(super) enum Series {
    Table = 0,
    View = 3,
    TableMember = 6,
    Index = 7,
    Other = 8,
}

pub(crate) struct OidAllocator {
    first_oid: u32,
    /// By the offset of a [`Series`].
    counts: [u32; BLOCK_SIZE as usize],
    pub entries: HashMap<EntryKey, Entry>,
}

impl OidAllocator {
    /// `entries` has the counter if one is stored, and the stored rows of the objects that will be added.
    pub fn new(namespace: Namespace, entries: Vec<Entry>) -> Self {
        let counter = entries
            .iter()
            .find(|entry| entry.key.kind == EntryKind::Counter);
        Self {
            first_oid: match namespace {
                Namespace::Main => counter.map_or(FIRST_USER_OID, |entry| entry.oid),
                Namespace::Temp => FIRST_TEMP_OID,
            },
            counts: Default::default(),
            entries: entries
                .into_iter()
                .map(|entry| (entry.key.clone(), entry))
                .collect(),
        }
    }

    pub(super) fn get_next_oid(&self) -> u32 {
        self.first_oid + BLOCK_SIZE * self.counts.into_iter().max().unwrap_or(0)
    }

    /// Gives the members of `object` entries. The objects must be added in the order of `sqlite_schema`.
    pub fn add_object(&mut self, object: &StoredObject, parsed: &ParsedObject) {
        for (key, series) in parsed.list_keys(object) {
            self.add_key(key, series);
        }
    }

    pub(super) fn add_key(&mut self, key: EntryKey, series: Series) -> &mut Entry {
        let create_entry = |key: &EntryKey| Entry {
            key: key.clone(),
            oid: 0,
            checksum: None,
            comment: None,
            definition: None,
        };
        let entry = self.entries.entry(key).or_insert_with_key(create_entry);
        if entry.oid == 0 {
            let count = &mut self.counts[series as usize];
            entry.oid = self.first_oid + BLOCK_SIZE * *count + series as u32;
            *count += 1;
        }
        entry
    }
}

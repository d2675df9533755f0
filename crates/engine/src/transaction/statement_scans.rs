//! Collects what the clauses with `SKIP LOCKED` of one serializable statement have scanned, skipped and claimed.

use std::collections::BTreeMap;

use tenure_protocol::Lsn;
use tenure_transaction::{Key, KeyRange, Read, ReadSet, Scans, SkippedRows, SortBound, TreeId};

use crate::row_state::clause_state::ClaimId;

/// Each further read of a query covers its whole tree. From twice as many on, it also has no filter.
const MAX_READ_COUNT: usize = 128;
/// The scans of a routine's further queries get no bound.
const MAX_CLAIM_COUNT: usize = 256;
/// The change of a further skipped row can count as a missed one.
const MAX_SKIPPED_ROW_COUNT: usize = 16_384;

#[derive(Default)]
pub struct StatementScans {
    /// `None` has the reads of all clauses that cannot get a bound.
    claims: BTreeMap<Option<ClaimId>, (ReadSet, Option<SortBound>)>,
    skipped_rows: SkippedRows,
    pub first_claimed_row: Option<(TreeId, Key)>,
}

impl StatementScans {
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    fn has_capacity_for(&self, id: ClaimId) -> bool {
        self.claims.len() < MAX_CLAIM_COUNT || self.claims.contains_key(&Some(id))
    }

    pub fn add_read(&mut self, id: Option<ClaimId>, mut read: Read) {
        let id = id.filter(|id| self.has_capacity_for(*id));
        let (reads, _) = self.claims.entry(id).or_default();
        match reads.len() / MAX_READ_COUNT {
            0 => {}
            1 => read.range = KeyRange::all(),
            _ => read = Read::new(read.tree, KeyRange::all()),
        }
        reads.add_read(read);
    }

    pub fn set_bound(&mut self, id: ClaimId, bound: SortBound) {
        if self.has_capacity_for(id) {
            self.claims.entry(Some(id)).or_default().1 = Some(bound);
        }
    }

    /// Follows [`Self::set_bound`], if the query of `table` runs again. It may then reuse the rows of its first run.
    pub fn remove_bound(&mut self, id: ClaimId, table: TreeId) {
        match self.claims.get_mut(&Some(id)) {
            Some((_, bound @ Some(_))) => *bound = None,
            // An earlier fetch has that bound.
            _ => self.add_read(None, Read::new(table, KeyRange::all())),
        }
    }

    pub fn add_skipped_row(&mut self, table: TreeId, key: &Key) {
        if self.skipped_rows.len() < MAX_SKIPPED_ROW_COUNT {
            self.skipped_rows.insert((table, key.clone()));
        }
    }

    /// `snapshot_lsn` is that of the scans.
    pub fn into_scans(self, snapshot_lsn: Lsn) -> impl Iterator<Item = Scans> {
        (self.claims.into_values()).map(move |(reads, bound)| Scans {
            reads,
            bound,
            skipped_rows: self.skipped_rows.clone(),
            valid_lsn: snapshot_lsn,
            has_claimed_row: self.first_claimed_row.is_some(),
        })
    }
}

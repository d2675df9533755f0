//! Builds the filter of a cursor's reads from what `patches/scan_filters.h` reports.

use std::sync::Arc;

use tenure_transaction::{FieldCondition, Key, KeyRange, Read, RowFilter, TreeId};

use super::TreeAccess;
use crate::row_state::clause_state::ClaimId;

/// A condition with more values accepts every row. The C side has the same constant.
const MAX_FILTER_VALUE_COUNT: usize = 1024;

/// Mirrors the C enum.
#[repr(C)]
#[derive(Clone, Copy)]
#[expect(dead_code, reason = "SQLite constructs the variants")]
pub enum FilterHint {
    Start,
    Equal,
    Less,
    AtMost,
    Greater,
    AtLeast,
}

/// Mirrors the C enum.
#[repr(C)]
#[derive(Clone, Copy, Default)]
#[expect(dead_code, reason = "SQLite constructs the variants")]
pub enum ScanPurpose {
    #[default]
    Ordinary,
    /// Its result is incomplete on purpose.
    SkipLocked,
    /// It searches the children of a removed parent, whose lock excludes new ones.
    ChildSearch,
}

#[derive(Default)]
pub struct CursorFilter {
    pub rows: RowFilter,
    pub purpose: ScanPurpose,
    pub claim: Option<ClaimId>,
}

impl CursorFilter {
    pub fn record_read(&self, access: &dyn TreeAccess, tree: TreeId, range: KeyRange) {
        let read = Read {
            tree,
            range,
            filter: self.rows.clone(),
        };
        match self.purpose {
            ScanPurpose::Ordinary => access.record_read(read),
            ScanPurpose::SkipLocked => access.record_skipping_scan(self.claim, read),
            ScanPurpose::ChildSearch => access.record_check_read(read),
        }
    }

    /// `field_index` is `None` for the rowid.
    pub fn start_condition(&mut self, field_index: Option<usize>) {
        let conditions = Arc::make_mut(self.rows.conditions.get_or_insert_default());
        conditions.push(FieldCondition {
            field_index,
            ranges: Vec::new(),
        });
    }

    /// Lets the last condition also accept the values that compare with `value` as `hint` says.
    pub fn add_bound(&mut self, hint: FilterHint, value: Key) {
        let (start, end) = match hint {
            FilterHint::Start | FilterHint::Equal => (value.clone(), Some(value.to_prefix_end())),
            FilterHint::Less => (Key::default(), Some(value)),
            FilterHint::AtMost => (Key::default(), Some(value.to_prefix_end())),
            FilterHint::Greater => (value.to_prefix_end(), None),
            FilterHint::AtLeast => (value, None),
        };
        let conditions = self.rows.conditions.as_mut().map(Arc::make_mut);
        if let Some(FieldCondition { ranges, .. }) = conditions.and_then(|it| it.last_mut()) {
            match ranges.len() < MAX_FILTER_VALUE_COUNT {
                true => ranges.push(KeyRange { start, end }),
                false => ranges[0] = KeyRange::all(),
            }
        }
    }
}

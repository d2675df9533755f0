//! The form in which a savepoint moves to another writer.

use serde::{Deserialize, Serialize};
use tenure_pages::UndoPosition;
use tenure_transaction::LockPosition;

use crate::foreign_keys::DeferredPosition;
use crate::sequences::SequencePosition;

/// A handoff empties the transaction's log of page rows, and is postponed while it has unfetched writes.
#[derive(Serialize, Deserialize)]
pub struct Savepoint {
    pub name: String,
    pub buffer_length: usize,
    pub channel_action_count: usize,
    pub lock_position: LockPosition,
    pub deferred_position: DeferredPosition,
    pub sequence_position: SequencePosition,
    pub page_position: Option<UndoPosition>,
    pub page_removal_count: usize,
    pub check_read_count: usize,
    pub has_later_write: bool,
}

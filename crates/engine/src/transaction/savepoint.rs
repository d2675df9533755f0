//! A client's savepoint.

mod image;

use serde::{Deserialize, Serialize};
use tenure_pages::UndoPosition;
use tenure_transaction::LockPosition;

use self::image::Savepoint as SavepointImage;
use super::{Checkpoint, UnfetchedWrites};
use crate::sqlite::PageLogPosition;

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "SavepointImage", into = "SavepointImage")]
pub struct Savepoint {
    pub name: String,
    pub checkpoint: Checkpoint,
    pub lock_position: LockPosition,
    /// Present if the transaction was writing pages.
    pub page_position: Option<UndoPosition>,
    /// The length of [`Transaction::check_reads`](super::Transaction::check_reads).
    pub check_read_count: usize,
    /// A statement has written between this savepoint and the next.
    pub has_later_write: bool,
}

impl From<Savepoint> for SavepointImage {
    fn from(savepoint: Savepoint) -> Self {
        let Checkpoint {
            buffer_length,
            channel_action_count,
            deferred_position,
            sequence_position,
            page_log_position,
            unfetched_writes: _,
        } = savepoint.checkpoint;
        Self {
            name: savepoint.name,
            buffer_length,
            channel_action_count,
            lock_position: savepoint.lock_position,
            deferred_position,
            sequence_position,
            page_position: savepoint.page_position,
            page_removal_count: page_log_position.removal_count,
            check_read_count: savepoint.check_read_count,
            has_later_write: savepoint.has_later_write,
        }
    }
}

impl From<SavepointImage> for Savepoint {
    fn from(image: SavepointImage) -> Self {
        Self {
            name: image.name,
            checkpoint: Checkpoint {
                buffer_length: image.buffer_length,
                channel_action_count: image.channel_action_count,
                deferred_position: image.deferred_position,
                sequence_position: image.sequence_position,
                page_log_position: PageLogPosition {
                    removal_count: image.page_removal_count,
                    row_count: 0,
                },
                unfetched_writes: UnfetchedWrites::default(),
            },
            lock_position: image.lock_position,
            page_position: image.page_position,
            check_read_count: image.check_read_count,
            has_later_write: image.has_later_write,
        }
    }
}

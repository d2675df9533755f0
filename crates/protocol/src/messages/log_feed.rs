//! A page server follows committed logs, and lets acceptors trim what is in the object store.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::service::define_service;
use crate::{DatabaseId, Epoch, Lsn};

define_service! {
    /// A stream from a page server to an acceptor. Subscriptions end with the connection.
    LogFeedService: LogFeed, (DatabaseId, FeedRequest) => (DatabaseId, FeedMessage)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedRequest {
    /// Asks for every committed record after `after_lsn`, now and as they commit. It replaces any
    /// earlier subscription. An acceptor that lacks the log or the records sends them once it has.
    Subscribe {
        after_lsn: Lsn,
        /// A log that was last written before this epoch may have records that a restore discarded.
        epoch: Epoch,
    },
    Unsubscribe,
    /// Everything through this position is in the object store, under a generation that the
    /// controller validated after the upload.
    Trim(Lsn),
    /// A request waits for records, so the acceptor batches them for less time.
    Expedite,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedMessage {
    /// Consecutive committed records, the first of which is at `after_lsn + 1`.
    Records { after_lsn: Lsn, records: Vec<Bytes> },
    /// The subscription ended because the acceptor has trimmed through this position.
    Trimmed(Lsn),
}

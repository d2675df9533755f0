//! A standby is a copy of a writer's page cache on another node, which the next failover's writer takes over.
//!
//! It has no term and no session, and holds only committed pages.

use serde::{Deserialize, Serialize};

use super::page_server::LogSource;
use crate::page::PageNumber;
use crate::{Epoch, Lsn, Peer, WriterLocation};

/// The most page numbers in the range of one `ListCachedPages`. Looking them up takes about 0.2 ms.
pub const MAX_LISTED_PAGE_COUNT: u32 = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbySpec {
    pub source: LogSource,
    /// The epoch of the writer's term. A restore can discard committed records of an earlier one.
    pub epoch: Epoch,
    pub writer: WriterLocation,
    /// The index in `source` of the acceptor to follow first.
    pub acceptor_index: usize,
    /// In order of preference.
    pub page_servers: Vec<Peer>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CachedPages {
    pub commit_lsn: Lsn,
    /// Of the whole database.
    pub page_count: u32,
    /// In ascending order.
    pub page_numbers: Vec<PageNumber>,
}

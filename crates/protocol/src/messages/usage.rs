//! What a compute shard reports for the databases' cumulative usage.
//!
//! A shard repeats a report until the controller names it as recorded, and the catalog ignores a
//! report that it has recorded. So each counts once, whichever replies or leaders are lost.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, Revision, Term};

/// Increases with each report of a shard.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct UsageReportId {
    pub node_incarnation: Revision,
    pub sequence: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UsageReport {
    pub id: UsageReportId,
    /// Omits the databases that used no CPU and kept their size.
    pub changes: Vec<(DatabaseId, UsageChange)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UsageChange {
    /// Since the previous report.
    pub cpu_time: Duration,
    pub data_size: Option<DataSize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataSize {
    /// The term of the writer that measured it.
    pub term: Term,
    pub page_count: u32,
}

impl UsageChange {
    /// Adds a change that was reported later. A former writer's size does not replace its successor's.
    pub fn add_change(&mut self, change: Self) {
        self.cpu_time = self.cpu_time.saturating_add(change.cpu_time);
        let sizes = self.data_size.into_iter().chain(change.data_size);
        // Of equal keys, `max_by_key` returns the last.
        self.data_size = sizes.max_by_key(|size| size.term);
    }
}

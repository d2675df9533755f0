//! Each database's cumulative usage.
//!
//! CPU time and size come from the compute shards' reports. Awake time and storage are integrals
//! over one replicated clock, so an entry changes only with its state or size, and an idle database
//! adds nothing to a command.

use std::time::Duration;

use tenure_protocol::NodeId;
use tenure_protocol::messages::usage::{UsageChange, UsageReport};

use super::{Catalog, Database};

/// The leader proposes a command every few seconds. A larger step between the Unix times of two is
/// an outage or a change of the system clock, and does not count.
pub(super) const MAX_CLOCK_STEP_US: u64 = 30_000_000;

/// The time for which the cluster has had a leader. It never goes backwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UsageClock {
    pub elapsed: Duration,
    pub unix_time_us: u64,
}

impl UsageClock {
    pub(super) fn advance_to(&mut self, unix_time_us: u64) {
        if unix_time_us.abs_diff(self.unix_time_us) > MAX_CLOCK_STEP_US {
            self.unix_time_us = unix_time_us;
        } else if unix_time_us > self.unix_time_us {
            self.elapsed += Duration::from_micros(unix_time_us - self.unix_time_us);
            self.unix_time_us = unix_time_us;
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The sum of all reports.
    pub reported: UsageChange,
    pub awake_time: Duration,
    /// The page count, integrated over time.
    pub page_time: Duration,
    /// The [`UsageClock::elapsed`] at which `awake_time` and `page_time` were current.
    pub updated_at: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardUsage {
    pub node: NodeId,
    pub shard: u16,
    pub report: UsageReport,
}

impl Database {
    pub(super) fn compute_usage(&self, now: Duration) -> Usage {
        let mut usage = self.usage;
        let interval = now.saturating_sub(usage.updated_at);
        if (self.get_assignment()).is_some_and(|assignment| assignment.serving_term.is_some())
            && !self.is_seal_deferred()
        {
            usage.awake_time += interval;
        }
        let page_count = usage.reported.data_size.map_or(0, |size| size.page_count);
        usage.page_time = (usage.page_time).saturating_add(interval.saturating_mul(page_count));
        usage.updated_at = now;
        usage
    }
}

impl Catalog {
    /// Returns the usage as of the last command.
    pub fn get_usage(&self, database: &Database) -> Usage {
        database.compute_usage(self.get_usage_time())
    }

    /// Returns a lower bound on the time that `database` has spent in its grace period, if it is in it.
    /// It counts from the entry's last cleanup, and no step of a leader's clock adds to it.
    pub fn get_deletion_age(&self, database: &Database) -> Option<Duration> {
        let age = (self.get_usage_time()).saturating_sub(database.usage.updated_at);
        database.is_in_grace_period().then_some(age)
    }

    fn get_usage_time(&self) -> Duration {
        (self.usage_clock).map_or(Duration::ZERO, |clock| clock.elapsed)
    }

    /// Charges `edited` for the time that the stored entry has spent in its present state.
    pub(super) fn update_usage(&self, edited: &mut Database) {
        if let Some(stored) = self.get_entry(edited.id) {
            edited.usage = Usage {
                reported: edited.usage.reported,
                ..self.get_usage(stored)
            };
        }
        edited.usage.updated_at = self.get_usage_time();
    }

    pub(super) fn record_usage(&mut self, reports: Vec<ShardUsage>) {
        self.usage_clock.get_or_insert(UsageClock {
            elapsed: Duration::ZERO,
            unix_time_us: self.time_us,
        });
        let now = self.get_usage_time();
        for ShardUsage {
            node,
            shard,
            report,
        } in reports
        {
            let Ok(node) = self.nodes.get_mut(&node) else {
                continue;
            };
            let recorded_id = node.usage_report_ids.entry(shard).or_default();
            if report.id <= *recorded_id || report.id.node_incarnation != node.incarnation {
                continue;
            }
            *recorded_id = report.id;
            for (mut id, mut change) in report.changes {
                // A writer's last report can follow the restore that has stopped it.
                if let Some(successor) = self
                    .get_entry(id)
                    .and_then(|it| self.find_last_successor(it))
                {
                    (id, change.data_size) = (successor.id, None);
                }
                self.databases.update_entry(id, |database| {
                    database.usage = database.compute_usage(now);
                    database.usage.reported.add_change(change);
                });
            }
        }
    }
}

//! Keeps a shard's usage until the catalog has recorded it, also after the writers have exited.

use rustc_hash::FxHashMap;
use tenure_protocol::messages::usage::{UsageChange, UsageReport, UsageReportId};
use tenure_protocol::{DatabaseId, Revision};

#[derive(Default)]
pub struct UsageBuffer {
    unreported_changes: FxHashMap<DatabaseId, UsageChange>,
    last_report: UsageReport,
}

impl UsageBuffer {
    pub fn add_change(&mut self, database: DatabaseId, change: UsageChange) {
        let total = self.unreported_changes.entry(database).or_default();
        total.add_change(change);
    }

    /// Repeats the last report unless it is recorded. One of an earlier incarnation is dropped: the
    /// catalog may have recorded it and then removed the node.
    pub fn prepare_report(
        &mut self,
        recorded_id: UsageReportId,
        node_incarnation: Revision,
    ) -> UsageReport {
        let report = &mut self.last_report;
        if report.changes.is_empty()
            || report.id <= recorded_id
            || report.id.node_incarnation != node_incarnation
        {
            report.id = UsageReportId {
                node_incarnation,
                sequence: report.id.sequence + 1,
            };
            report.changes = self.unreported_changes.drain().collect();
        }
        report.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_report_is_repeated_unchanged_until_it_is_recorded() {
        let (database, incarnation) = (DatabaseId(1), Revision(2));
        let build_change = |seconds| UsageChange {
            cpu_time: Duration::from_secs(seconds),
            data_size: None,
        };
        let mut buffer = UsageBuffer::default();
        buffer.add_change(database, build_change(1));
        let first = buffer.prepare_report(UsageReportId::default(), incarnation);
        assert_eq!(first.changes, [(database, build_change(1))]);
        buffer.add_change(database, build_change(2));
        buffer.add_change(database, build_change(4));
        let repeated = buffer.prepare_report(UsageReportId::default(), incarnation);
        assert_eq!(repeated, first);

        let second = buffer.prepare_report(first.id, incarnation);
        assert_eq!(second.changes, [(database, build_change(6))]);
        assert_eq!(buffer.prepare_report(first.id, incarnation), second);
        let third = buffer.prepare_report(first.id, incarnation.next());
        assert_eq!(third.changes, []);
    }
}

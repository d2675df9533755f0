//! Times a handoff's phases for the operator. No decision reads these times.

use std::time::Duration;

use tenure_protocol::messages::handoff::PhaseDurations;

use super::Timestamp;

#[derive(Clone, Debug, Default)]
pub(super) struct Timeline {
    begun_at: Timestamp,
    ready_at: Option<Timestamp>,
    frozen_at: Option<Timestamp>,
    drained_at: Option<Timestamp>,
    thaw_count: u32,
    undone_freeze: Duration,
}

impl Timeline {
    /// `earlier` is the timeline of the same handoff's previous candidate.
    pub fn new(begun_at: Timestamp, earlier: PhaseDurations) -> Self {
        Self {
            begun_at,
            thaw_count: earlier.thaw_count,
            undone_freeze: earlier.undone_freeze,
            ..Self::default()
        }
    }

    /// Only the first call counts: a candidate that falls behind later lengthens the wait.
    pub fn record_readiness(&mut self, now: Timestamp) {
        self.ready_at.get_or_insert(now);
    }

    pub fn record_freeze(&mut self, now: Timestamp) {
        self.frozen_at = Some(now);
    }

    pub fn record_thaw(&mut self, now: Timestamp) {
        let frozen_at = self.frozen_at.take().expect("a thaw follows a freeze");
        self.drained_at = None;
        self.undone_freeze += now.saturating_sub(frozen_at);
        self.thaw_count = self.thaw_count.saturating_add(1);
    }

    pub fn record_drain(&mut self, now: Timestamp) {
        self.drained_at = Some(now);
    }

    pub fn measure_phases(&self, now: Timestamp) -> PhaseDurations {
        let measure = |start, end: Option<Timestamp>| end.unwrap_or(now).saturating_sub(start);
        PhaseDurations {
            prepare: measure(self.begun_at, self.ready_at),
            wait: self.ready_at.map(|start| measure(start, self.frozen_at)),
            drain: self.frozen_at.map(|start| measure(start, self.drained_at)),
            elect: self.drained_at.map(|start| measure(start, None)),
            thaw_count: self.thaw_count,
            undone_freeze: self.undone_freeze,
        }
    }
}

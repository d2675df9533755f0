//! Turns a retry that keeps failing into a notice for the operator.
//!
//! An outage fails the same action for thousands of databases, so each action has one notice, and
//! each retry loop logs ever more rarely.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A failover or a race ends sooner than this, and is not reported.
const NOTICE_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(crate) struct FailureList(Mutex<Failures>);

#[derive(Debug, Default)]
struct Failures {
    /// The failures of each action by id, which puts the oldest first.
    by_action: BTreeMap<&'static str, BTreeMap<u64, Failure>>,
    last_id: u64,
}

#[derive(Debug)]
struct Failure {
    started_at: Instant,
    attempt_count: u64,
    reason: String,
}

impl FailureList {
    pub fn list_notices(&self) -> Vec<String> {
        let describe_action = |(action, failures): (_, &BTreeMap<_, Failure>)| {
            let is_persistent = |failure: &&Failure| failure.started_at.elapsed() >= NOTICE_DELAY;
            let mut failures = failures.values().take_while(is_persistent);
            let reason = &failures.next()?.reason;
            Some(match failures.count() {
                0 => format!("cannot {action}: {reason}"),
                other_count => format!("cannot {action}: {reason} (and {other_count} more)"),
            })
        };
        let by_action = &self.0.lock().by_action;
        by_action.iter().filter_map(describe_action).collect()
    }
}

/// The consecutive failures of one retry loop. A success or a drop withdraws its notice.
#[derive(Debug)]
pub struct FailureTracker {
    list: Arc<FailureList>,
    action: &'static str,
    failure_id: Option<u64>,
}

impl FailureTracker {
    pub(crate) fn new(list: &Arc<FailureList>, action: &'static str) -> Self {
        Self {
            list: Arc::clone(list),
            action,
            failure_id: None,
        }
    }

    /// Returns a tracker for another retry loop of the same action.
    pub fn create_sibling(&self) -> Self {
        Self::new(&self.list, self.action)
    }

    pub fn record_failure(&mut self, reason: String) {
        let attempt_count = {
            let Failures { by_action, last_id } = &mut *self.list.0.lock();
            *last_id += 1;
            let id = *self.failure_id.get_or_insert(*last_id);
            let failures = by_action.entry(self.action).or_default();
            let failure = failures.entry(id).or_insert(Failure {
                started_at: Instant::now(),
                attempt_count: 0,
                reason: String::new(),
            });
            failure.reason.clone_from(&reason);
            failure.attempt_count += 1;
            failure.attempt_count
        };
        if attempt_count.is_power_of_two() {
            tracing::warn!(attempt_count, "cannot {}: {reason}", self.action);
        }
    }

    pub fn record_success(&mut self) {
        if let Some(id) = self.failure_id.take()
            && let Some(failures) = self.list.0.lock().by_action.get_mut(self.action)
        {
            failures.remove(&id);
        }
    }
}

impl Drop for FailureTracker {
    fn drop(&mut self) {
        self.record_success();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OperatorChannel;

    #[tokio::test(start_paused = true)]
    async fn persistent_failures_of_an_action_share_one_notice_until_they_end() {
        let channel = OperatorChannel::default();
        let [mut first, mut second] = [(); 2].map(|()| channel.track_failures("upload"));
        first.record_failure("timeout".into());
        second.record_failure("disk full".into());
        assert_eq!(channel.list_notices(), [""; 0]);
        tokio::time::advance(NOTICE_DELAY).await;
        first.record_failure("refused".into());
        assert_eq!(
            channel.list_notices(),
            ["cannot upload: refused (and 1 more)"]
        );
        first.record_success();
        first.record_failure("timeout".into());
        assert_eq!(channel.list_notices(), ["cannot upload: disk full"]);
        drop(second);
        assert_eq!(channel.list_notices(), [""; 0]);
    }
}

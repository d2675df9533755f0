//! Admits wakes no faster than their page servers can serve them.
//!
//! Each page server has a FIFO queue of stopped databases that clients wait for, and a window of
//! wakes in progress. The window is the spare capacity that the page server last reported, so an
//! overload waits here, where it costs nothing, and not in a queue where it would time out and be
//! repeated. The rate at which the queue has been moving tells which wakes would miss their
//! deadline, and those are refused at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tenure_protocol::{DatabaseId, NodeId};

/// Leaves the rest of the promised 15 s for authentication, the wake and the first statement.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(8);
/// Without a minimum, a page server that is busy with misses would never be tried.
const MIN_WINDOW: usize = 2;
/// Also bounds the burst that the catalog, the compute nodes and the acceptors see.
const MAX_WINDOW: usize = 128;
/// A wake that takes longer is waiting for something else, and leaves the window.
const WAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// A gateway asks at least every two seconds while a client waits.
const ABANDON_AFTER: Duration = Duration::from_secs(3);
/// How long a refusal stands, so that every gateway that waited hears it.
const REFUSAL_TIME: Duration = Duration::from_secs(1);
/// The span over which a queue's rate is measured. A younger queue refuses nothing.
const RATE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionResult {
    Admitted,
    Queued,
    Refused,
}

#[derive(Clone, Debug, Default)]
pub struct Admission {
    queues: BTreeMap<NodeId, Queue>,
    wakes: BTreeMap<DatabaseId, Wake>,
    decisions: VecDeque<(DatabaseId, AdmissionResult)>,
}

#[derive(Clone, Debug)]
struct Wake {
    page_server: NodeId,
    verdict: AdmissionResult,
    /// When it got `verdict`.
    since: Duration,
    last_request_at: Duration,
}

#[derive(Clone, Debug, Default)]
struct Queue {
    waiting: VecDeque<DatabaseId>,
    /// When `waiting` last ceased to be empty.
    backlog_since: Duration,
    running_count: usize,
    spare_read_count: usize,
    /// When each recent wake left the window.
    finish_times: VecDeque<Duration>,
}

impl Queue {
    fn has_room(&self) -> bool {
        self.running_count < self.spare_read_count.clamp(MIN_WINDOW, MAX_WINDOW)
    }
}

impl Admission {
    /// A client waits for stopped database `id`, whose startup image comes from `page_server`. After
    /// [`AdmissionResult::Queued`], the outcome comes from [`Self::poll_decision`] and from later requests.
    pub fn request_wake(
        &mut self,
        id: DatabaseId,
        page_server: &NodeId,
        now: Duration,
    ) -> AdmissionResult {
        let wake = self.wakes.entry(id).or_insert_with(|| {
            let queue = self.queues.entry(page_server.clone()).or_default();
            let verdict = if queue.waiting.is_empty() && queue.has_room() {
                queue.running_count += 1;
                AdmissionResult::Admitted
            } else {
                if queue.waiting.is_empty() {
                    queue.backlog_since = now;
                }
                queue.waiting.push_back(id);
                AdmissionResult::Queued
            };
            Wake {
                page_server: page_server.clone(),
                verdict,
                since: now,
                last_request_at: now,
            }
        });
        wake.last_request_at = now;
        wake.verdict
    }

    /// The writer of `id` serves, or its wake has failed. Any other database is ignored.
    pub fn finish_wake(&mut self, id: DatabaseId, now: Duration) {
        if self.wakes.get(&id).map(|wake| wake.verdict) == Some(AdmissionResult::Admitted)
            && let Some(wake) = self.wakes.remove(&id)
            && let Some(queue) = self.queues.get_mut(&wake.page_server)
        {
            queue.running_count -= 1;
            queue.finish_times.push_back(now);
            self.admit_waiting(&wake.page_server, now);
        }
    }

    pub fn record_spare_capacity(&mut self, node: &NodeId, spare_read_count: u32, now: Duration) {
        self.queues
            .entry(node.clone())
            .or_default()
            .spare_read_count = spare_read_count as usize;
        self.admit_waiting(node, now);
    }

    /// Expires and refuses wakes. Call it several times a second.
    pub fn handle_tick(&mut self, now: Duration) {
        let mut timed_out = Vec::new();
        self.wakes.retain(|id, wake| {
            if wake.verdict == AdmissionResult::Admitted && now >= wake.since + WAKE_TIMEOUT {
                timed_out.push(*id);
            }
            wake.verdict != AdmissionResult::Refused || now < wake.since + REFUSAL_TIME
        });
        for id in timed_out {
            self.finish_wake(id, now);
        }
        for queue in self.queues.values_mut() {
            let is_old = |time: &mut Duration| *time + RATE_INTERVAL <= now;
            while queue.finish_times.pop_front_if(is_old).is_some() {}
            // A stall, such as an election, may end at any time. So the estimate is never below
            // the rate at which a full window would time out.
            let finish_count = queue.finish_times.len().max(queue.running_count / 2).max(1);
            let time_per_wake = match now >= queue.backlog_since + RATE_INTERVAL {
                true => RATE_INTERVAL / finish_count as u32,
                false => Duration::ZERO,
            };
            let mut expected_start = now;
            queue.waiting.retain(|id| {
                let wake = self
                    .wakes
                    .get_mut(id)
                    .expect("a queued database has a wake");
                if now >= wake.last_request_at + ABANDON_AFTER {
                    self.wakes.remove(id);
                    return false;
                }
                if expected_start > wake.since + MAX_QUEUE_TIME {
                    (wake.verdict, wake.since) = (AdmissionResult::Refused, now);
                    self.decisions.push_back((*id, AdmissionResult::Refused));
                    return false;
                }
                expected_start += time_per_wake;
                true
            });
        }
    }

    /// Returns the next queued wake that has been admitted or refused.
    pub fn poll_decision(&mut self) -> Option<(DatabaseId, AdmissionResult)> {
        self.decisions.pop_front()
    }

    fn admit_waiting(&mut self, page_server: &NodeId, now: Duration) {
        let Some(queue) = self.queues.get_mut(page_server) else {
            return;
        };
        while queue.has_room()
            && let Some(id) = queue.waiting.pop_front()
        {
            let wake = self
                .wakes
                .get_mut(&id)
                .expect("a queued database has a wake");
            (wake.verdict, wake.since) = (AdmissionResult::Admitted, now);
            queue.running_count += 1;
            self.decisions.push_back((id, AdmissionResult::Admitted));
        }
    }
}

//! A page server that completes wakes at a fixed rate, under a burst that exceeds it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tenure_controller::planner::{Admission, AdmissionResult};
use tenure_protocol::{DatabaseId, NodeId};

const WINDOW: u32 = 20;
const WAKE_INTERVAL_MS: u64 = 10;

/// Returns each database's verdict and the time at which it got it.
fn run_burst(
    wake_count: u64,
    is_waiting: impl Fn(u64) -> bool,
) -> BTreeMap<u64, (AdmissionResult, u64)> {
    let (mut admission, node) = (Admission::default(), NodeId::from("pages-1"));
    admission.record_spare_capacity(&node, WINDOW, Duration::ZERO);
    let (mut outcomes, mut running) = (BTreeMap::new(), VecDeque::new());
    for time_ms in (0..15_000).step_by(WAKE_INTERVAL_MS as usize) {
        let now = Duration::from_millis(time_ms);
        let mut decisions = Vec::new();
        if time_ms % 1000 == 0 {
            let waiting = (0..wake_count).filter(|id| time_ms == 0 || is_waiting(*id));
            for id in waiting
                .filter(|id| !outcomes.contains_key(id))
                .map(DatabaseId)
            {
                decisions.push((id, admission.request_wake(id, &node, now)));
            }
        }
        if let Some(id) = running.pop_front() {
            admission.finish_wake(id, now);
        }
        if time_ms % 100 == 0 {
            admission.handle_tick(now);
        }
        decisions.extend(std::iter::from_fn(|| admission.poll_decision()));
        for (id, verdict) in decisions
            .into_iter()
            .filter(|it| it.1 != AdmissionResult::Queued)
        {
            assert_eq!(outcomes.insert(id.0, (verdict, time_ms)), None);
            running.extend((verdict == AdmissionResult::Admitted).then_some(id));
        }
        assert!(running.len() <= WINDOW as usize);
    }
    outcomes
}

fn list_times(
    outcomes: &BTreeMap<u64, (AdmissionResult, u64)>,
    expected: AdmissionResult,
) -> Vec<u64> {
    let matching = outcomes
        .values()
        .filter(|(verdict, _)| *verdict == expected);
    matching.map(|(_, time_ms)| *time_ms).collect()
}

#[test]
fn burst_that_fits_the_deadline_is_admitted_in_order() {
    let times = list_times(&run_burst(700, |_| true), AdmissionResult::Admitted);
    assert_eq!(times.len(), 700);
    assert!(times.is_sorted());
}

#[test]
fn excess_is_refused_early_and_the_rest_runs_at_full_rate() {
    let outcomes = run_burst(5000, |_| true);
    assert_eq!(outcomes.len(), 5000);
    let admitted = list_times(&outcomes, AdmissionResult::Admitted);
    assert!(admitted.len() >= 800, "{}", admitted.len());
    assert!(admitted.iter().all(|time_ms| *time_ms <= 8100));
    let refused = list_times(&outcomes, AdmissionResult::Refused);
    assert!(refused.iter().all(|time_ms| *time_ms <= 1100));
}

#[test]
fn wake_whose_clients_have_left_is_dropped() {
    let outcomes = run_burst(700, |id| id != 600);
    assert!(!outcomes.contains_key(&600));
    assert_eq!(list_times(&outcomes, AdmissionResult::Admitted).len(), 699);
}

#[test]
fn stuck_wakes_leave_the_window_and_delay_no_other_page_server() {
    let mut admission = Admission::default();
    let mut request =
        |id, node: &str| admission.request_wake(DatabaseId(id), &node.into(), Duration::ZERO);
    let verdicts = [1, 2, 3].map(|id| request(id, "pages-1"));
    assert_eq!(
        verdicts,
        [
            AdmissionResult::Admitted,
            AdmissionResult::Admitted,
            AdmissionResult::Queued
        ]
    );
    assert_eq!(request(4, "pages-2"), AdmissionResult::Admitted);
    admission.handle_tick(Duration::from_secs(2));
    assert_eq!(
        admission.poll_decision(),
        Some((DatabaseId(3), AdmissionResult::Admitted))
    );
}

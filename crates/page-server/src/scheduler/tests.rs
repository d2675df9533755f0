use ReadClass::{Miss, Prefetch, Wake};

use super::*;

/// Queues `reads` behind a running one, and returns the order in which they then run.
fn run_reads(reads: &[(u64, ReadClass)]) -> Vec<(u64, ReadClass)> {
    let scheduler = Scheduler::new(1, 1, 64);
    let running = scheduler.request_permit(DatabaseId(0), Miss, 1);
    let request = |&(id, class)| {
        (
            (id, class),
            scheduler.request_permit(DatabaseId(id), class, 1).unwrap(),
        )
    };
    let mut waiting: Vec<_> = reads.iter().map(request).collect();
    drop(running);
    let mut order = Vec::new();
    while let Some(index) = waiting.iter().position(|(_, permit)| !permit.is_empty()) {
        order.push(waiting.remove(index).0);
    }
    order
}

#[test]
fn misses_precede_wakes_and_wakes_precede_prefetch() {
    let order = run_reads(&[(1, Prefetch), (2, Wake), (3, Miss), (1, Wake)]);
    assert_eq!(order, [(3, Miss), (2, Wake), (1, Wake), (1, Prefetch)]);
}

#[test]
fn neither_misses_nor_wakes_starve_prefetch() {
    for class in [Miss, Wake] {
        let classes = [[class; 7].as_slice(), &[Prefetch; 2]].concat();
        let order = run_reads(&Vec::from_iter((1..).zip(classes)));
        assert_eq!(
            Vec::from_iter(order.iter().map(|it| it.0)),
            [1, 2, 3, 8, 4, 5, 6, 9, 7]
        );
    }
}

#[test]
fn databases_take_turns_within_a_class() {
    let order = run_reads(&[1, 1, 1, 2, 2, 3].map(|id| (id, Miss)));
    assert_eq!(order, [1, 2, 3, 1, 2, 1].map(|id| (id, Miss)));
}

#[test]
fn one_database_leaves_running_slots_for_others() {
    let scheduler = Scheduler::new(16, 2, 64);
    let permits = [1, 1, 1, 2].map(|id| scheduler.request_permit(DatabaseId(id), Miss, 1).unwrap());
    assert_eq!(
        permits.each_ref().map(|permit| !permit.is_empty()),
        [true, true, false, true]
    );
}

#[test]
fn a_full_queue_refuses_only_its_own_database_or_class() {
    let scheduler = Scheduler::new(1, 1, 16);
    let mut permits = vec![scheduler.request_permit(DatabaseId(0), Miss, 1).unwrap()];
    for id in (1..=8).map(DatabaseId) {
        permits.extend([(); 2].map(|()| scheduler.request_permit(id, Wake, 1).unwrap()));
        assert_eq!(
            scheduler.request_permit(id, Wake, 1).err(),
            Some(PageServerError::Overloaded)
        );
    }
    assert_eq!(
        scheduler.request_permit(DatabaseId(9), Wake, 1).err(),
        Some(PageServerError::Overloaded)
    );
    assert!(scheduler.request_permit(DatabaseId(9), Miss, 1).is_ok());
}

#[test]
fn a_withdrawn_read_passes_its_turn_on() {
    let scheduler = Scheduler::new(1, 1, 64);
    let [running, withdrawn, last] =
        [1, 2, 3].map(|id| scheduler.request_permit(DatabaseId(id), Miss, 1).unwrap());
    drop((withdrawn, running));
    assert!(!last.is_empty());
}

#[test]
fn the_end_of_a_large_request_starts_several_small_ones() {
    let scheduler = Scheduler::new(3, 3, 64);
    let large = scheduler.request_permit(DatabaseId(1), Miss, 8).unwrap();
    let small = [2; 4].map(|id| scheduler.request_permit(DatabaseId(id), Miss, 1).unwrap());
    let count_started = || small.iter().filter(|permit| !permit.is_empty()).count();
    assert_eq!(count_started(), 0);
    drop(large);
    assert_eq!(count_started(), 3);
}

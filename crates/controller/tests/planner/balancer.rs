//! What the autoscaler does about overloaded threads, slow hosts and bursts, in the [`Model`].

use std::collections::BTreeSet;

use tenure_controller::catalog::HandoffReason::{
    Burst, OverloadedThread, PeakSize, Quiet, SlowHost, WriterCount,
};
use tenure_controller::catalog::{Rebalancing, SettingsPatch};
use tenure_protocol::Size::{Large, Medium, Small};

use crate::load_model::Model;
use crate::script::build_handoff_command;

fn count_threads(model: &Model) -> usize {
    BTreeSet::from_iter(model.list_threads()).len()
}

fn build_patch(is_autoscaled: bool, rebalancing: Rebalancing) -> SettingsPatch {
    SettingsPatch {
        is_autoscaled: Some(is_autoscaled),
        rebalancing: Some(rebalancing),
        ..SettingsPatch::default()
    }
}

#[test]
fn hot_writers_of_one_thread_spread_within_a_second_and_then_stay() {
    for count in 2..=4 {
        let mut model = Model::create_crowded(Large, &vec![0.6; count]);
        model.add_node("large-1", 4, None);
        assert_eq!(model.run_seconds(1), vec![OverloadedThread; count - 1]);
        assert_eq!(count_threads(&model), count);
        assert_eq!(model.run_seconds(3600), []);
        assert!(!model.tenants.iter().any(|it| it.is_slow()));
    }
}

#[test]
fn writer_moves_to_another_thread_of_its_own_node() {
    let mut model = Model::new();
    model.add_node("large-0", 2, None);
    (0..3).for_each(|_| model.add_tenant(Large, 0.0));
    assert_eq!(
        model.list_threads(),
        ["large-0/0", "large-0/1", "large-0/0"]
    );
    (model.tenants[0].demand, model.tenants[2].demand) = (0.65, 0.5);
    assert_eq!(model.run_seconds(60), [OverloadedThread]);
    assert_ne!(model.get_location(0).shard, model.get_location(2).shard);
}

#[test]
fn steady_load_spikes_a_lone_writer_and_a_hot_row_move_nothing() {
    for demands in [&[0.085; 8][..], &[1.5], &[0.9, 0.004, 0.004]] {
        let mut model = Model::create_crowded(Large, demands);
        model.add_node("large-1", 4, None);
        assert_eq!(model.run_seconds(3600), [], "{demands:?}");
    }
    let mut model = Model::create_crowded(Small, &[0.3, 0.1]);
    model.add_node("small-1", 4, None);
    model.add_node("large-1", 4, None);
    (model.tenants[0].has_hot_row, model.noise) = (true, 0.0);
    for (demand, seconds) in [(0.55, 1), (0.1, 2)].repeat(100) {
        model.tenants[1].demand = demand;
        assert_eq!(model.run_seconds(seconds), []);
    }
}

#[test]
fn many_small_writers_are_spread_until_the_overload_ends() {
    let mut model = Model::create_crowded(Small, &[0.005; 300]);
    model.add_node("small-1", 2, None);
    let move_count = model.run_seconds(20).len();
    assert!((130..=220).contains(&move_count), "{move_count}");
    assert_eq!(model.run_seconds(600), []);
    assert!(model.utilizations.values().all(|it| *it < 0.85));
}

#[test]
fn writers_that_overload_a_thread_with_their_starts_stay() {
    let mut model = Model::create_crowded(Small, &[0.0; 400]);
    model.add_node("small-1", 2, None);
    model.noise = 0.0;
    for step in 0..20 {
        for (index, tenant) in model.tenants.iter_mut().enumerate() {
            tenant.demand = if index / 20 == step { 0.047 } else { 0.0 };
        }
        model.run_step();
        assert!(model.utilizations.values().any(|it| *it >= 0.9));
    }
    assert_eq!(model.requests, []);
}

#[test]
fn host_that_has_just_come_up_does_not_count_as_faster() {
    let mut model = Model::create_crowded(Large, &[0.15]);
    model.speeds = [("large-0".into(), 0.5)].into();
    model.run_seconds(10);
    model.add_node("large-1", 4, None);
    assert_eq!(model.run_seconds(7), []);
    assert_eq!(model.run_seconds(2), [SlowHost]);
}

#[test]
fn simultaneous_overloads_do_not_herd_on_an_empty_node() {
    let mut model = Model::new();
    model.add_node("large-0", 50, None);
    (0..250).for_each(|_| model.add_tenant(Large, 0.18));
    model.add_node("large-1", 4, None);
    for _ in 0..30 {
        model.run_seconds(1);
        let mut utilizations = model.utilizations.iter();
        assert!(utilizations.all(|((node, _), it)| node.as_str() == "large-0" || *it < 0.9));
    }
    let writer_count = model.catalog.get_nodes()[&"large-1".into()].database_count;
    assert!((12..=16).contains(&writer_count), "{writer_count}");
    // A source that has given two writers takes one from another.
    assert!(model.requests.len() <= 2 * writer_count as usize);
    assert_eq!(
        model.autoscaler.list_obstacles().crowded_nodes,
        ["large-0".into()]
    );
}

#[test]
fn burst_goes_straight_to_the_size_that_its_queue_needs() {
    for (session_count, expected) in [(20, Large), (4, Medium)] {
        let mut model = Model::create_crowded(Small, &[0.0, 0.02]);
        model.add_node("medium-1", 2, None);
        model.add_node("large-1", 4, None);
        model.run_seconds(5);
        (model.tenants[0].demand, model.tenants[0].session_count) = (2.0, session_count);
        assert_eq!(model.run_seconds(1), [Burst]);
        assert_eq!(model.get_database(0).size, expected);
        assert_eq!(model.get_location(1).node.id.as_str(), "small-0");
    }
}

#[test]
fn size_follows_a_burst_down_to_the_load_that_remains() {
    let mut model = Model::create_crowded(Small, &[2.0]);
    model.add_node("medium-1", 2, None);
    model.add_node("large-1", 4, None);
    assert_eq!(model.run_seconds(30), [Burst]);
    model.tenants[0].demand = 0.4;
    assert_eq!(model.run_seconds(3600), [Quiet]);
    assert_eq!(model.get_database(0).size, Medium);
}

#[test]
fn writer_takes_a_larger_size_only_if_its_own_has_no_room() {
    let mut model = Model::create_crowded(Small, &[0.45; 3]);
    model.add_node("small-1", 1, None);
    model.add_node("medium-1", 2, None);
    model.add_node("large-1", 4, None);
    assert_eq!(model.run_seconds(3600), [OverloadedThread; 2]);
    let threads = BTreeSet::from_iter(model.list_threads());
    assert_eq!(
        Vec::from_iter(threads),
        ["medium-1/0", "small-0/0", "small-1/0"]
    );
}

#[test]
fn hot_writers_leave_a_slow_host_unless_every_host_is_slow() {
    for (other_speed, expected_count) in [(1.0, 2), (0.5, 0)] {
        let mut model = Model::create_crowded(Large, &[0.15, 0.15, 0.01]);
        model.add_node("large-1", 4, None);
        model.run_seconds(10);
        model.speeds = [("large-0".into(), 0.5), ("large-1".into(), other_speed)].into();
        assert_eq!(model.run_seconds(4), vec![SlowHost; expected_count]);
        assert_eq!(model.run_seconds(600), []);
        assert_eq!(model.get_location(2).node.id.as_str(), "large-0");
        assert!((model.autoscaler.list_obstacles().slow_nodes).contains(&"large-0".into()));
    }
}

#[test]
fn slowdown_that_follows_a_writer_causes_a_logarithmic_number_of_moves() {
    let mut model = Model::create_crowded(Large, &[0.3]);
    model.add_node("large-1", 1, None);
    for _ in 0..240 {
        model.speeds = [(model.get_location(0).node.id.clone(), 0.4)].into();
        model.run_seconds(5);
    }
    assert!(
        (2..=10).contains(&model.requests.len()),
        "{:?}",
        model.requests
    );
}

#[test]
fn pinned_fixed_and_placed_writers_stay_and_their_neighbours_move() {
    let mut model = Model::create_crowded(Large, &[0.5, 0.3, 0.2, 0.2, 0.1, 0.1]);
    model.tenants[0].is_pinned = true;
    model.update_settings(1, build_patch(false, Rebalancing::FollowAutoscale));
    model.update_settings(2, build_patch(true, Rebalancing::Off));
    let command = build_handoff_command(None, Some("large-0"));
    model.edit_database(model.tenants[3].id, command).unwrap();
    model.update_settings(4, build_patch(false, Rebalancing::On));
    model.add_node("large-1", 1, None);
    assert_eq!(model.run_seconds(500), [OverloadedThread; 2]);
    assert_eq!(model.list_threads()[4..], ["large-1/0"; 2]);
    assert_eq!(
        model.autoscaler.list_obstacles().pinned_ids,
        [model.tenants[0].id]
    );
}

#[test]
fn fixed_size_is_kept_by_a_burst_and_by_an_overload() {
    let mut model = Model::create_crowded(Small, &[2.0, 0.3]);
    (0..2).for_each(|index| model.update_settings(index, build_patch(false, Rebalancing::On)));
    model.add_node("large-1", 4, None);
    assert_eq!(model.run_seconds(600), []);
}

#[test]
fn pinned_database_wakes_at_the_size_that_it_needed() {
    let mut model = Model::create_crowded(Small, &[2.0]);
    model.add_node("large-1", 4, None);
    model.tenants[0].is_pinned = true;
    model.run_seconds(30);
    assert_eq!(model.list_threads(), ["small-0/0"]);
    model.tenants[0].demand = 0.0;
    model.run_seconds(300);
    assert_eq!(model.autoscaler.list_obstacles().pinned_ids, []);
    assert!(model.stop_database(0));
    assert_eq!(model.run_seconds(5), [PeakSize]);
    model.wake_database(0);
    assert_eq!(model.list_threads(), ["large-1/0"]);
}

#[test]
fn wakes_avoid_busy_threads_and_a_storm_of_them_is_spread() {
    let mut model = Model::new();
    model.add_node("small-0", 3, None);
    [0.3, 0.6, 0.0]
        .into_iter()
        .for_each(|demand| model.add_tenant(Small, demand));
    model.run_seconds(5);
    let mut count_writers_after = |wake_count| {
        (0..wake_count).for_each(|_| model.add_tenant(Small, 0.0));
        let node = &model.catalog.get_nodes()[&"small-0".into()];
        [0, 1, 2].map(|shard| node.get_shard_load(shard))
    };
    assert_eq!(count_writers_after(10), [1, 1, 11]);
    let counts = count_writers_after(2000);
    assert!(
        counts.iter().all(|it| (450..=900).contains(it)),
        "{counts:?}"
    );
}

#[test]
fn batch_of_failovers_spreads_its_busy_writers_and_fills_no_thread_first() {
    let mut model = Model::create_crowded(Small, &[&[0.3; 2][..], &[0.0; 3000]].concat());
    model.add_node("small-1", 3, None);
    model.add_tenant(Small, 0.3);
    model.run_seconds(5);
    let ids = Vec::from_iter(model.tenants[..3002].iter().map(|it| it.id));
    let batch = model.placer.place_failovers(&model.catalog, &ids);
    let (mut counts, mut busy_shards) = ([0; 3], BTreeSet::from([model.get_location(3002).shard]));
    for group in batch.groups {
        counts[usize::from(group.target.shard)] += group.lost_writers.len();
        if ids[..2].contains(&group.lost_writers[0].0) {
            busy_shards.insert(group.target.shard);
        }
    }
    assert!(
        counts.iter().all(|it| (850..=1150).contains(it)),
        "{counts:?}"
    );
    assert_eq!(busy_shards.len(), 3);
}

#[test]
fn overcommitted_node_sheds_its_excess_of_idle_writers() {
    let mut model = Model::new();
    model.add_node("large-1", 2, Some(10));
    (0..50).for_each(|_| model.add_tenant(Large, 0.0));
    model.add_node("large-2", 2, None);
    assert_eq!(model.run_seconds(4), [WriterCount; 32]);
    assert_eq!(model.run_seconds(3600), [WriterCount; 8]);
    assert_eq!(
        model.catalog.get_nodes()[&"large-2".into()].database_count,
        40
    );
}

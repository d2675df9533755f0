//! The leader's history of each database's load and events.

use std::time::Duration;

use tenure_controller::catalog::{DatabaseCommand, Health};
use tenure_controller::load_history::{Cause, EventKind, FailoverCause, LoadHistory};
use tenure_controller::planner::LoadReports;
use tenure_protocol::Size;
use tenure_protocol::messages::compute_control::{ShardLoad, WaitTimes, WriterLoad};

use crate::load_model::Model;
use crate::script::Script;

const SECOND_US: u64 = 1_000_000;
const ORIGIN_S: u64 = 1_800_000_000;

/// Each database of `model` gets ten requests, which wait for the log for `wait_ms` each.
fn build_reports(model: &Model, wait_ms: u64) -> LoadReports {
    let writers = model.tenants.iter().map(|tenant| WriterLoad {
        database: tenant.id,
        started_request_count: 10,
        waits: WaitTimes {
            log: Duration::from_millis(10 * wait_ms),
            ..WaitTimes::default()
        },
        ..WriterLoad::default()
    });
    let load = ShardLoad {
        writers: writers.collect(),
        ..ShardLoad::default()
    };
    [(("small-0".into(), 0), load)].into()
}

#[test]
fn slow_period_keeps_its_detail_within_the_memory_for_50000_databases() {
    let model = Model::create_crowded(Size::Small, &vec![0.0; 50_000]);
    let (mut history, reports) = (
        LoadHistory::new(&model.catalog),
        [2, 900].map(|it| build_reports(&model, it)),
    );
    for time_s in (0..4200).step_by(30) {
        let reports = &reports[usize::from(time_s == 1500)];
        history.record_round(
            &model.catalog,
            [].into_iter(),
            reports,
            (ORIGIN_S + time_s) * SECOND_US,
        );
    }
    assert!(
        history.measure_size() < 80 << 20,
        "{}",
        history.measure_size()
    );
    let (database, samples) = (
        model.get_database(7),
        history.list_samples(model.get_database(7)),
    );
    let slow_sample = samples
        .iter()
        .find(|it| u64::from(it.start_s) == ORIGIN_S + 1500)
        .unwrap();
    assert_eq!((slow_sample.duration_s, slow_sample.times_s[4]), (10, 9.0));
    assert!(samples.iter().map(|it| it.request_count).sum::<u32>() >= 1200);
    let end_us = (ORIGIN_S + 1500) * SECOND_US;
    let kinds = Vec::from_iter(history.iter_events(database).map(|it| it.kind.clone()));
    assert_eq!(
        kinds,
        [EventKind::Stall {
            cause: Cause::Log,
            end_us
        }]
    );
}

#[test]
fn stopped_database_is_forgotten_after_an_hour() {
    let mut model = Model::create_crowded(Size::Small, &[0.0]);
    let (mut history, id) = (LoadHistory::new(&model.catalog), model.tenants[0].id);
    assert!(model.stop_database(0));
    let mut count_events_at = |time_s| {
        history.record_round(
            &model.catalog,
            [id].into_iter(),
            &LoadReports::new(),
            (ORIGIN_S + time_s) * SECOND_US,
        );
        history.iter_events(model.get_database(0)).count()
    };
    assert_eq!([0, 3600, 3601].map(&mut count_events_at), [1, 1, 0]);
}

#[test]
fn failover_names_its_node_and_its_cause() {
    let mut script = Script::create_stopped();
    let (mut history, reports) = (LoadHistory::new(&script.catalog), LoadReports::new());
    script.edit_database(DatabaseCommand::Wake).unwrap();
    script.start_writer();
    history.record_round(
        &script.catalog,
        [script.id].into_iter(),
        &reports,
        ORIGIN_S * SECOND_US,
    );
    script.set_health("small-1", Health::Down);
    history.record_round(
        &script.catalog,
        [script.id].into_iter(),
        &reports,
        (ORIGIN_S + 1) * SECOND_US,
    );
    let kinds = Vec::from_iter(
        history
            .iter_events(script.get_entry())
            .map(|it| it.kind.clone()),
    );
    let failover = EventKind::Failover("small-1".into(), FailoverCause::NodeDown);
    assert_eq!(kinds, [EventKind::Wake("small-1".into()), failover]);
}

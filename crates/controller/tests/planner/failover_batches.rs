//! One command that replaces many lost writers.

use std::collections::BTreeSet;
use std::time::Duration;

use tenure_controller::catalog::{
    Assignment, Catalog, Command, DatabaseCommand, FailoverBatch, Health, HealthChange,
};
use tenure_controller::planner::{
    Call, Placer, Plan, ScanQueue, list_lost_databases, plan_announcements,
};
use tenure_protocol::messages::compute_control::ComputeRequest;
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::handoff::PhaseDurations;
use tenure_protocol::{DatabaseId, Size, Term, WriterId};

use crate::script::{
    Script, apply_command, build_create_command, build_handoff_command, build_registration,
    describe_call,
};

fn get_assignment(catalog: &Catalog, id: DatabaseId) -> &Assignment {
    catalog.get_database(id).unwrap().get_assignment().unwrap()
}

fn get_writer(catalog: &Catalog, id: DatabaseId) -> WriterId {
    get_assignment(catalog, id).writer.location.id
}

fn edit_database(catalog: &mut Catalog, id: DatabaseId, command: DatabaseCommand) {
    apply_command(catalog, Command::Database(id, command)).unwrap();
}

fn report_serving(catalog: &mut Catalog, id: DatabaseId) {
    let (term, phases) = (get_assignment(catalog, id).grant.term, None);
    let report = WriterRequest::ReportServing { term, phases };
    edit_database(
        catalog,
        id,
        DatabaseCommand::Writer(get_writer(catalog, id), report),
    );
}

fn set_down(catalog: &mut Catalog, name: &str) {
    let change = HealthChange {
        node: name.into(),
        incarnation: catalog.get_nodes()[&name.into()].incarnation,
        health: Health::Down,
    };
    apply_command(catalog, Command::SetHealth(vec![change])).unwrap();
}

fn register_node(catalog: &mut Catalog, name: &str) {
    let registration = build_registration(name, catalog.get_revision().0);
    apply_command(catalog, Command::Register(registration)).unwrap();
}

/// Returns `count` databases whose writers were on `small-1`. Only `small-2` and `small-3` are up, of its size.
fn create_lost_databases(count: usize) -> (Catalog, Vec<DatabaseId>) {
    let mut catalog = Script::create_stopped().catalog;
    set_down(&mut catalog, "small-2");
    let ids = Vec::from_iter((0..count).map(|index| {
        apply_command(&mut catalog, build_create_command(&index.to_string())).unwrap();
        let id = DatabaseId(catalog.get_revision().0);
        edit_database(&mut catalog, id, DatabaseCommand::Wake);
        report_serving(&mut catalog, id);
        id
    }));
    register_node(&mut catalog, "small-2");
    register_node(&mut catalog, "small-3");
    set_down(&mut catalog, "small-1");
    (catalog, ids)
}

fn place_batch(catalog: &Catalog) -> FailoverBatch {
    Placer::default().place_failovers(catalog, &list_lost_databases(catalog, |_| false))
}

fn apply_batch(catalog: &mut Catalog, batch: FailoverBatch) {
    apply_command(catalog, Command::FailOverWriters(batch)).unwrap();
}

fn fail_over_writers(catalog: &mut Catalog) {
    apply_batch(catalog, place_batch(catalog));
}

#[test]
fn one_command_and_one_call_for_each_shard_and_gateway_replace_a_nodes_writers() {
    let (mut catalog, ids) = create_lost_databases(2000);
    let before = catalog.clone();
    assert_eq!(
        list_lost_databases(&catalog, |id| id == ids[7])[..2],
        [ids[7], ids[0]]
    );
    fail_over_writers(&mut catalog);
    assert_eq!(list_lost_databases(&catalog, |_| false), []);
    for &id in &ids {
        let assignment = get_assignment(&catalog, id);
        assert_eq!(assignment.grant.term, Term(2));
        assert_eq!(assignment.lost_writer, Some(get_writer(&before, id)));
    }
    let calls = plan_announcements(&catalog, catalog.iter_active_entries());
    let expected =
        ["small-2", "small-2", "small-3", "small-3"].map(|it| format!("{it} CreateWriters"));
    let announcements = ["gateway-1", "gateway-2"].map(|it| format!("{it} AnnouncePendingWriters"));
    assert!(
        calls
            .iter()
            .map(describe_call)
            .eq(expected.into_iter().chain(announcements))
    );
    for call in calls {
        if let Call::Compute(_, _, ComputeRequest::CreateWriters(specs)) = call {
            assert!(
                (480..=520).contains(&specs.len()),
                "{} writers",
                specs.len()
            );
        }
    }
}

#[test]
fn writer_ids_stay_unique_and_increasing() {
    let (mut catalog, ids) = create_lost_databases(50);
    let before = catalog.clone();
    fail_over_writers(&mut catalog);
    let writers = BTreeSet::from_iter(ids.iter().map(|id| get_writer(&catalog, *id)));
    assert_eq!(writers.len(), ids.len());
    for &id in &ids {
        let (lost_writer, writer) = (get_writer(&before, id), get_writer(&catalog, id));
        assert!(catalog.has_dropped_writer(id, lost_writer));
        assert!(!before.has_dropped_writer(id, writer));
        // Its id exceeds the revision.
        assert!(catalog.has_dropped_writer(DatabaseId::ZERO, writer));
    }
    let stopped_id = catalog.find_database("main").unwrap().id;
    edit_database(&mut catalog, stopped_id, DatabaseCommand::Wake);
    assert!(Some(&get_writer(&catalog, stopped_id)) > writers.last());
}

#[test]
fn repeated_batch_issues_no_further_term() {
    let (mut catalog, ids) = create_lost_databases(3);
    let batch = place_batch(&catalog);
    apply_batch(&mut catalog, batch.clone());
    let expected = get_assignment(&catalog, ids[0]).clone();
    apply_batch(&mut catalog, batch);
    assert_eq!(*get_assignment(&catalog, ids[0]), expected);
}

#[test]
fn batch_skips_a_target_that_has_restarted() {
    let (mut catalog, _) = create_lost_databases(8);
    let batch = place_batch(&catalog);
    register_node(&mut catalog, "small-2");
    apply_batch(&mut catalog, batch);
    assert_eq!(list_lost_databases(&catalog, |_| false).len(), 4);
}

#[test]
fn route_names_the_first_lost_writer_if_its_pending_successor_is_lost_too() {
    let (mut catalog, ids) = create_lost_databases(1);
    let first_writer = get_writer(&catalog, ids[0]);
    fail_over_writers(&mut catalog);
    let target = get_assignment(&catalog, ids[0])
        .writer
        .location
        .node
        .id
        .clone();
    set_down(&mut catalog, target.as_str());
    fail_over_writers(&mut catalog);
    report_serving(&mut catalog, ids[0]);
    let route = get_assignment(&catalog, ids[0]).get_route().unwrap();
    assert_eq!(
        (route.term, route.lost_writer),
        (Term(3), Some(first_writer))
    );
}

#[test]
fn batch_skips_a_database_whose_candidate_has_a_term() {
    let mut script = Script::create_running();
    (script.edit_database(build_handoff_command(Some(Size::Large), None))).unwrap();
    let (held_term, candidate) = (Term(1), script.get_candidate().unwrap());
    let request = WriterRequest::IssueHandoffTerm {
        held_term,
        candidate,
    };
    script
        .send_writer_request(script.get_writer(), request)
        .unwrap();
    let (expected, mut catalog) = (script.get_assignment().clone(), script.catalog);
    set_down(&mut catalog, "small-1");
    assert_eq!(list_lost_databases(&catalog, |_| false), []);
    let batch = Placer::default().place_failovers(&catalog, &[script.id]);
    assert_eq!(batch.groups.len(), 1);
    apply_batch(&mut catalog, batch);
    assert_eq!(*get_assignment(&catalog, script.id), expected);
}

#[test]
fn late_phases_reach_their_handoff_after_a_batch() {
    let (mut catalog, ids) = create_lost_databases(50);
    fail_over_writers(&mut catalog);
    let id = ids[0];
    report_serving(&mut catalog, id);
    edit_database(
        &mut catalog,
        id,
        build_handoff_command(Some(Size::Large), None),
    );
    let candidate = get_assignment(&catalog, id).candidate.as_ref().unwrap();
    let report = WriterRequest::ReportHandoffFailed {
        candidate: candidate.instance.location.id,
        reason: String::new(),
        phases: Some(PhaseDurations {
            thaw_count: 1,
            ..PhaseDurations::default()
        }),
    };
    let handoff = catalog.get_database(id).unwrap().handoffs[0].id;
    let report = DatabaseCommand::Writer(get_writer(&catalog, id), report);
    edit_database(&mut catalog, id, DatabaseCommand::CancelHandoff(handoff));
    edit_database(
        &mut catalog,
        id,
        build_handoff_command(Some(Size::Large), None),
    );
    edit_database(&mut catalog, id, report);
    let handoffs = catalog.get_database(id).unwrap().handoffs.iter();
    assert!(
        handoffs
            .map(|it| it.abandoned_phases.is_some())
            .eq([true, false])
    );
}

#[test]
fn pending_writers_without_a_client_start_after_the_backlog_and_more_at_once_while_quick() {
    let (mut catalog, ids) = create_lost_databases(2000);
    fail_over_writers(&mut catalog);
    let mut queue = ScanQueue::default();
    queue.yield_to_clients(ids.len(), Duration::ZERO);
    assert_eq!(queue.scan_catalog(&catalog, |id| id == ids[7]), [ids[7]]);
    assert_eq!(queue.poll_database(true, Duration::ZERO), None);
    let mut now = queue.get_deadline(Duration::ZERO).unwrap();
    for (expected_count, duration_ms) in [(16, 100), (32, 100), (64, 1000), (16, 1000), (16, 0)] {
        let started_ids = Vec::from_iter(std::iter::from_fn(|| queue.poll_database(true, now)));
        assert_eq!(started_ids.len(), expected_count);
        now += Duration::from_millis(duration_ms);
        for id in started_ids {
            report_serving(&mut catalog, id);
            queue.record_pass(&catalog, id, &Plan::default(), now);
        }
    }
}

#[test]
fn batches_that_are_placed_together_do_not_all_fill_the_emptier_node() {
    let (mut catalog, ids) = create_lost_databases(6000);
    let mut batch = Placer::default().place_failovers(&catalog, &ids[..1800]);
    batch
        .groups
        .iter_mut()
        .for_each(|it| it.target.node = "small-2".into());
    apply_batch(&mut catalog, batch);
    let batches = Vec::from_iter(Placer::default().iter_failover_batches(&catalog, &ids[1800..]));
    assert_eq!(batches.len(), 3);
    batches
        .into_iter()
        .for_each(|batch| apply_batch(&mut catalog, batch));
    let writer_count = catalog.get_nodes()[&"small-3".into()].database_count;
    assert!(
        (2900..=3100).contains(&writer_count),
        "{writer_count} writers"
    );
}

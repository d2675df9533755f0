//! Registration, create, wake, failover, stop and delete.

use tenure_controller::catalog::{CatalogError, Command, DatabaseCommand, Effect, Health};
use tenure_controller::planner::{Call, Reply, iter_unsettled_databases};
use tenure_protocol::messages::compute_control::{
    ComputeRequest, ComputeResponse, WriterCommand, WriterStatus,
};
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::gateway_control::GatewayResponse;
use tenure_protocol::messages::page_server::PageServerRequest;
use tenure_protocol::{Lsn, Role, Seal, Term};

use crate::script::{Script, build_create_command, build_registration, unwrap_grant};

fn build_count_reply(session_count: u32) -> Option<Reply> {
    Some(Reply::Gateway(GatewayResponse::SessionCount(session_count)))
}

/// Returns a script whose writer has answered a stop with `LeasesUnknown`.
fn create_polling_script() -> Script {
    let mut script = Script::create_running();
    script
        .edit_database(DatabaseCommand::BeginStop(script.get_writer()))
        .unwrap();
    script.answer_compute("small-1 Stop", ComputeResponse::LeasesUnknown);
    script
}

#[test]
fn repeated_registration_returns_the_same_incarnation() {
    let mut script = Script::create_running();
    let registration = build_registration("gateway-1", u64::MAX);
    let old_incarnation = script.catalog.list_live_gateways().incarnations[0];
    let first = script.apply_command(Command::Register(registration.clone()));
    assert!(matches!(first, Ok(Effect::Registered(new) ) if new > old_incarnation));
    assert_eq!(
        script.apply_command(Command::Register(registration.clone())),
        first
    );
    assert!(
        script
            .catalog
            .list_live_gateways()
            .is_revoked(old_incarnation)
    );

    let mut other_role = registration;
    other_role.role = Role::Acceptor;
    let outcome = script.apply_command(Command::Register(other_role));
    assert!(matches!(outcome, Err(CatalogError::WrongRole { .. })));
}

#[test]
fn revocation_of_a_gateway_is_final() {
    let mut script = Script::create_stopped();
    script.set_health("gateway-1", Health::Expired);
    script.set_health("gateway-1", Health::Up);
    assert_eq!(script.catalog.list_live_gateways().incarnations.len(), 1);
}

#[test]
fn stopped_database_costs_no_call_and_no_timer() {
    let mut script = Script::create_stopped();
    assert_eq!(script.get_entry().get_seal(), Some(Seal::default()));
    assert!(script.planner.is_idle());

    script.edit_database(DatabaseCommand::Wake).unwrap();
    script.start_writer();
    script.stop_writer(Lsn(7));
    script.acknowledge_all();
    assert!(script.planner.is_idle());
    assert_eq!(script.deadline, None);
    assert_eq!(iter_unsettled_databases(&script.catalog).count(), 0);
}

#[test]
fn wake_starts_the_writer_and_attaches_at_once() {
    let mut script = Script::create_stopped();
    script.edit_database(DatabaseCommand::Wake).unwrap();
    script.edit_database(DatabaseCommand::Wake).unwrap();
    assert_eq!(script.list_calls(), ["pages-1 Attach", "small-1 Start"]);
    let grant = &script.get_assignment().grant;
    assert_eq!(
        (grant.term, grant.get_wake_seal()),
        (Term(1), Some(Seal::default()))
    );
    assert_eq!(script.get_assignment().get_route(), None);

    script.change_leader();
    script.answer_call("small-1 Start", None);
    assert!(!script.has_call("small-1 Start"));
    script.advance_time(5);
    script.acknowledge_call("small-1 Start");
    script.start_writer();
    assert_eq!(script.get_assignment().get_route().unwrap().term, Term(1));
}

#[test]
fn wakes_spread_over_nodes_and_shards() {
    let mut script = Script::create_stopped();
    let mut locations = Vec::new();
    for name in ["a", "b", "c", "d"] {
        script.apply_command(build_create_command(name)).unwrap();
        let id = script.catalog.find_database(name).unwrap().id;
        script
            .apply_command(Command::Database(id, DatabaseCommand::Wake))
            .unwrap();
        let entry = script.catalog.get_entry(id).unwrap();
        let location = &entry.get_assignment().unwrap().writer.location;
        let uploader = &entry.uploader.as_ref().unwrap().node;
        locations.push(format!(
            "{}/{} {uploader}",
            location.node.id, location.shard
        ));
    }
    let expected = [
        "small-1/0 pages-2",
        "small-2/0 pages-1",
        "small-1/1 pages-2",
        "small-2/1 pages-1",
    ];
    assert_eq!(locations, expected);
}

#[test]
fn wake_falls_back_to_another_size() {
    let mut script = Script::create_stopped();
    for name in ["small-1", "small-2", "large-1", "large-2"] {
        script.set_health(name, Health::Down);
    }
    assert_eq!(
        script.edit_database(DatabaseCommand::Wake),
        Err(CatalogError::NoComputeNode)
    );
    assert_eq!(script.get_entry().get_seal(), Some(Seal::default()));
    script.set_health("large-2", Health::Up);
    script.edit_database(DatabaseCommand::Wake).unwrap();
    assert_eq!(script.get_writer_node(), "large-2");
}

#[test]
fn failover_deposes_the_writer_and_tells_the_gateways() {
    let mut script = Script::create_running();
    let old_writer = script.get_writer();
    script.set_health("small-1", Health::Down);
    let grant = script.get_assignment().grant.clone();
    assert_eq!((grant.term, grant.get_wake_seal()), (Term(2), None));
    script.acknowledge_call("small-2 Start");
    script.report_serving(script.get_writer(), Term(2)).unwrap();
    let Call::AnnounceRoute(gateways, _, route) = script.acknowledge_call("gateway-1 UpdateRoutes")
    else {
        unreachable!()
    };
    assert_eq!((gateways.len(), route.lost_writer), (2, Some(old_writer)));

    script.set_health("small-1", Health::Up);
    let request = WriterRequest::RenewTerm {
        held_term: Term(1),
        is_final_lsn_outstanding: false,
    };
    assert_eq!(
        script.send_writer_request(old_writer, request),
        Err(CatalogError::Deposed)
    );
}

#[test]
fn healthy_writer_cannot_be_failed_over() {
    let mut script = Script::create_running();
    let command = DatabaseCommand::FailOver(script.get_writer());
    assert_eq!(script.edit_database(command), Err(CatalogError::Stale));
}

#[test]
fn writer_without_a_successor_stays_assigned() {
    let mut script = Script::create_running();
    let writer = script.get_writer();
    for name in ["small-2", "large-1", "large-2", "small-1"] {
        script.set_health(name, Health::Down);
    }
    script.set_health("small-1", Health::Up);
    assert_eq!(script.get_writer(), writer);
    script.register_node("small-1");
    assert_ne!(script.get_writer(), writer);
}

#[test]
fn every_later_grant_carries_the_seal_with_the_revision_of_its_wake() {
    let mut script = Script::create_stopped();
    script.edit_database(DatabaseCommand::Wake).unwrap();
    let expected = Some(tenure_protocol::ConsumedSeal {
        seal: Seal::default(),
        consumed_at: script.get_assignment().grant.issued_at,
    });
    script.answer_compute("small-1 Start", ComputeResponse::Unknown);
    let failover = script.get_assignment().grant.clone();
    script.start_writer();
    let renewal = unwrap_grant(script.renew_term(failover.term, false));
    for (grant, term) in [(failover, Term(2)), (renewal, Term(3))] {
        assert_eq!((grant.term, grant.consumed_seal), (term, expected));
        assert_eq!(grant.get_wake_seal(), None);
    }
}

#[test]
fn writers_that_keep_failing_are_replaced_with_backoff() {
    let mut script = Script::create_stopped();
    script.edit_database(DatabaseCommand::Wake).unwrap();
    for _ in 0..2 {
        let reason = "no page server".to_owned();
        script
            .send_writer_request(script.get_writer(), WriterRequest::ReportLost { reason })
            .unwrap();
    }
    assert_eq!(script.get_entry().newest_term, Term(2));
    script.advance_time(100);
    assert_eq!(script.get_entry().newest_term, Term(3));
}

#[test]
fn repeated_renewal_returns_the_same_grant() {
    let mut script = Script::create_running();
    let grant = unwrap_grant(script.renew_term(Term(1), false));
    assert_eq!((grant.term, grant.get_wake_seal()), (Term(2), None));
    assert_eq!(unwrap_grant(script.renew_term(Term(1), false)), grant);
}

#[test]
fn stop_seals_only_after_the_flush_and_survives_a_leader_change() {
    let mut script = Script::create_running();
    script.stop_writer(Lsn(7));
    script.answer_call("pages-1 Flush", None);
    assert_eq!(script.get_entry().get_seal(), None);

    script.change_leader();
    script.acknowledge_call("pages-1 Attach");
    script.answer_compute(
        "small-1 Stop",
        ComputeResponse::Stopped { final_lsn: Lsn(7) },
    );
    script.acknowledge_call("pages-1 Flush");
    let seal = Seal {
        term: Term(1),
        lsn: Lsn(7),
    };
    assert_eq!(script.get_entry().get_seal(), Some(seal));

    script.change_leader();
    let expected = [
        "acceptor-1 Adopt",
        "acceptor-2 Adopt",
        "acceptor-3 Adopt",
        "pages-1 Detach",
        "pages-2 Detach",
        "small-1 Remove",
    ];
    assert_eq!(script.list_calls(), expected);
}

#[test]
fn seal_is_refused_after_a_newer_term() {
    let mut script = Script::create_running();
    script.stop_writer(Lsn(7));
    let stop = script.get_assignment().stop.unwrap().id;
    script.renew_term(Term(1), false).unwrap();
    let seal = DatabaseCommand::Seal {
        stop,
        newest_term: Term(1),
        lsn: Lsn(7),
    };
    assert_eq!(script.edit_database(seal), Err(CatalogError::Stale));
    script.acknowledge_call("pages-1 Flush");
    assert_eq!(script.list_calls(), ["small-1 Stop"]);
}

#[test]
fn lease_ends_a_stop_but_a_timeout_does_not() {
    let mut script = Script::create_running();
    script
        .send_writer_request(script.get_writer(), WriterRequest::ReportIdle)
        .unwrap();
    script.answer_call("small-1 Stop", None);
    script.advance_time(5);
    script.answer_compute("small-1 Stop", ComputeResponse::Busy);
    script.advance_time(10);
    assert!(script.get_assignment().stop.is_some());
    script.answer_compute("small-1 Stop", ComputeResponse::HasLeases);
    assert_eq!(script.get_assignment().stop, None);
}

/// Counterexample 7: a successor starts with no leases.
#[test]
fn writer_with_unknown_leases_stops_only_if_every_gateway_counts_zero() {
    let mut script = create_polling_script();
    script.answer_call("gateway-1 CountSessions", build_count_reply(0));
    assert_eq!(script.list_calls(), ["gateway-2 CountSessions"]);
    script.answer_call("gateway-2 CountSessions", build_count_reply(0));
    let call = script.answer_call("small-1 Stop", None);
    let expected = WriterCommand::Stop {
        are_gateways_polled: true,
    };
    assert!(
        matches!(call, Call::Compute(_, _, ComputeRequest::Writer(_, sent)) if sent == expected)
    );

    let mut script = create_polling_script();
    script.answer_call("gateway-2 CountSessions", build_count_reply(1));
    assert_eq!(script.get_assignment().stop, None);
}

#[test]
fn silent_gateway_prevents_a_stop_until_it_is_revoked() {
    let mut script = create_polling_script();
    script.set_health("gateway-2", Health::Down);
    script.answer_call("gateway-1 CountSessions", build_count_reply(0));
    assert!(!script.has_call("small-1 Stop"));
    script.advance_time(1000);
    assert_eq!(script.get_assignment().stop, None);

    let mut script = create_polling_script();
    script.set_health("gateway-2", Health::Expired);
    script.answer_call("gateway-1 CountSessions", build_count_reply(0));
    assert!(script.has_call("small-1 Stop"));
}

#[test]
fn wake_during_a_stop_uses_the_seal_and_stays_attached() {
    let mut script = Script::create_running();
    script.stop_writer(Lsn(7));
    script.edit_database(DatabaseCommand::Wake).unwrap();
    script.acknowledge_call("pages-1 Flush");
    assert_eq!(
        script.get_assignment().grant.get_wake_seal().unwrap().lsn,
        Lsn(7)
    );
    let (
        Call::PageServer(_, PageServerRequest::Attach { generation, .. }),
        Call::PageServer(_, PageServerRequest::Detach { revision, .. }),
    ) = (
        script.acknowledge_call("pages-1 Attach"),
        script.acknowledge_call("pages-1 Detach"),
    )
    else {
        unreachable!()
    };
    assert!(generation > revision);
}

#[test]
fn wake_does_not_wait_for_a_hung_flush() {
    let mut script = Script::create_running();
    script.stop_writer(Lsn(7));
    script.edit_database(DatabaseCommand::Wake).unwrap();
    script.advance_time(200);
    let grant = &script.get_assignment().grant;
    assert_eq!((grant.term, grant.get_wake_seal()), (Term(2), None));
    script.acknowledge_call("pages-1 Flush");
    assert_eq!(script.get_entry().get_seal(), None);
}

#[test]
fn writer_stopped_by_a_delayed_command_is_replaced_once_suspected() {
    let mut script = Script::create_running();
    let writer = script.get_writer();
    for is_stopped in [false, true] {
        assert_eq!(script.get_writer(), writer);
        script.planner.suspect_writer("gateway-1".into());
        script.run_planner();
        let status = WriterStatus {
            is_start_committed: true,
            term: Some(Term(1)),
            commit_lsn: Lsn(7),
            session_count: 0,
            handoff: None,
            handoff_phases: None,
            long_statements: Vec::new(),
            is_stopped,
        };
        script.answer_compute("small-1 GetStatus", ComputeResponse::Status(status));
    }
    assert_ne!(script.get_writer(), writer);
}

#[test]
fn delete_frees_the_name_and_waits_for_a_node_that_is_down() {
    let mut script = Script::create_running();
    assert_eq!(
        script.edit_database(DatabaseCommand::Delete),
        Err(CatalogError::Stale)
    );
    script.stop_writer(Lsn(7));
    script.acknowledge_all();
    script.set_health("acceptor-3", Health::Down);
    script.edit_database(DatabaseCommand::Delete).unwrap();
    assert_eq!(
        script.edit_database(DatabaseCommand::Wake),
        Err(CatalogError::UnknownDatabase)
    );
    script.apply_command(build_create_command("main")).unwrap();

    script.change_leader();
    let expected = [
        "acceptor-1 Remove",
        "acceptor-2 Remove",
        "pages-1 Delete",
        "pages-2 Delete",
    ];
    assert_eq!(script.list_calls(), expected);
    script.acknowledge_all();
    assert!(script.planner.is_idle());
    script.register_node("acceptor-3");
    script.acknowledge_call("acceptor-3 Remove");
    assert_eq!(script.catalog.get_entry(script.id), None);
    assert!(script.catalog.find_database("main").unwrap().id > script.id);
}

#[test]
fn delete_waits_for_a_former_uploader_that_has_expired() {
    let mut script = Script::create_running();
    let uploader = script.get_entry().uploader.clone().unwrap().node;
    script.register_node("pages-3");
    script.set_health(uploader.as_str(), Health::Expired);
    script.acknowledge_all();
    assert!(!script.get_entry().page_servers.contains(&uploader));
    script.stop_writer(Lsn(7));
    script.acknowledge_all();
    script.edit_database(DatabaseCommand::Delete).unwrap();
    script.acknowledge_call("pages-3 Delete");
    script.acknowledge_all();
    assert!(script.planner.is_idle());

    script.register_node(uploader.as_str());
    script.acknowledge_call(&format!("{uploader} Delete"));
    script.acknowledge_all();
    assert_eq!(script.catalog.get_entry(script.id), None);
}

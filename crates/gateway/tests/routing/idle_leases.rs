//! Idle sessions release their leases, and acquire them again.

use tenure_protocol::GatewaySettings;
use tenure_protocol::messages::controller::ControllerError;
use tenure_protocol::messages::session::Notice::{Frozen, Gone, Moved};
use tenure_protocol::messages::session::SessionResponse::{NotExecuted, Opened, TooManySessions};
use tenure_protocol::messages::session::WriterMessage;

use crate::script::{Script, create_route, create_session_id};

fn start_with_timeout(session_count: u64) -> Script {
    let mut script = Script::with_sessions(session_count);
    let settings = GatewaySettings {
        idle_lease_timeout_ms: 100,
        ..Default::default()
    };
    script.receive_message(1, WriterMessage::Settings(settings));
    script
}

/// Session 1 has released its lease, and its write awaits the answer to an `Open`.
fn start_reacquiring() -> Script {
    let mut script = start_with_timeout(1);
    assert_eq!(script.advance_ms(100), "w1 close s1");
    assert_eq!(script.router.iter_sessions().len(), 0);
    assert_eq!(script.submit_write(1), "w1 open s1");
    assert_eq!(script.router.iter_sessions().len(), 1);
    script
}

#[test]
fn only_a_session_without_work_or_state_releases_its_lease() {
    let mut script = start_with_timeout(7);
    script.begin_transaction(1, 2);
    script.create_temp_table(1, 3);
    script.take_advisory_lock(1, 4);
    script.submit_read(5);
    script.router.set_lease_retained(create_session_id(6), true);
    script
        .router
        .update_prepared_pin(create_session_id(7), true);
    assert_eq!(script.advance_ms(99), "w1 updatepins s7");
    assert_eq!(script.advance_ms(500), "w1 close s1");
    script.send_reply(1, 5);
    script.end_transaction(1, 2);
    assert_eq!(script.advance_ms(99), "");
    assert_eq!(script.advance_ms(1), "w1 close s2, w1 close s5");
    script
        .router
        .set_lease_retained(create_session_id(6), false);
    assert_eq!(script.advance_ms(1), "w1 close s6");
    script
        .router
        .update_prepared_pin(create_session_id(7), false);
    assert_eq!(script.advance_ms(1), "w1 updatepins s7, w1 close s7");
}

#[test]
fn request_that_races_a_stop_wakes_the_database_and_runs_once() {
    let mut script = start_reacquiring();
    assert_eq!(script.send_notice(1, Gone), "lookup past 1");
    assert_eq!(script.send_response(1, 1, NotExecuted), "");
    assert_eq!(
        script.answer_lookup(Ok(create_route(2, 2))),
        "w2 attach [], w2 getsettings, w2 open s1"
    );
    script.serve_term(2, 2);
    assert_eq!(script.send_response(2, 1, Opened), "w2 execute s1");
    assert_eq!(script.send_reply(2, 1), "s1 reply");
}

#[test]
fn lease_released_during_a_freeze_ends_at_the_successor() {
    let mut script = start_with_timeout(1);
    script.send_notice(1, Frozen);
    assert_eq!(script.advance_ms(3000), "w1 close s1");
    assert_eq!(
        script.send_notice(1, Moved(create_route(2, 2))),
        "w2 attach [], w2 getsettings"
    );
}

#[test]
fn released_session_causes_no_work_and_reaches_a_running_writer_without_the_controller() {
    let mut script = start_with_timeout(1);
    assert_eq!(script.advance_ms(100_000), "w1 close s1, w1 detach");
    assert_eq!(script.router.get_deadline(), None);
    assert!(!script.router.is_finished());
    assert_eq!(
        script.submit_write(1),
        "lookup, w1 attach [], w1 getsettings, w1 open s1"
    );
    script.serve_term(1, 1);
    assert_eq!(script.send_response(1, 1, Opened), "w1 execute s1");
}

#[test]
fn failed_acquisition_fails_only_the_request_and_never_with_an_unknown_outcome() {
    type Failure = fn(&mut Script) -> String;
    let failures: [(Failure, &str); 4] = [
        (
            |it| it.send_response(1, 1, TooManySessions { max_sessions: 1 }),
            "s1 53300",
        ),
        (
            |it| it.disconnect_writer(1) + &it.advance_ms(14_000),
            "s1 57P03",
        ),
        (
            |it| it.answer_lookup(Err(ControllerError::WakeRefused("full".into()))),
            "s1 57P03",
        ),
        (|it| it.cancel_request(1) + &it.advance_ms(1000), "s1 57014"),
    ];
    for (fail, expected) in failures {
        let mut script = start_reacquiring();
        let actions = fail(&mut script);
        assert!(
            actions.contains(expected) && !actions.contains("execute"),
            "{actions}"
        );
        assert!(script.router.is_lease_released(create_session_id(1)));
        assert_eq!(script.send_response(1, 1, Opened), "");
    }
}

#[test]
fn request_canceled_before_its_lease_arrives_does_not_run() {
    let mut script = start_reacquiring();
    script.cancel_request(1);
    assert_eq!(script.send_response(1, 1, Opened), "s1 57014");
    assert_eq!(script.advance_ms(100), "w1 close s1");
}

#[test]
fn deletion_closes_every_released_session() {
    let mut script = start_with_timeout(2);
    script.advance_ms(100);
    script.send_notice(1, Gone);
    assert_eq!(script.submit_write(1), "lookup");
    assert_eq!(
        script.answer_lookup(Err(ControllerError::UnknownDatabase)),
        "s1 FATAL 3D000, s2 FATAL 3D000"
    );
    assert!(script.router.is_finished());
}

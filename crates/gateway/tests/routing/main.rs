//! Scripts for the routing state machine. Each line is an event and all the actions it causes.

mod advisory_locks;
mod first_answers;
mod idle_leases;
mod outcomes;
mod partial_results;
mod pending_writers;
mod random;
mod reconnection;
mod resumption;
mod script;
mod statement_timeouts;

use script::{Script, create_failover_route, create_location, create_route};
use tenure_protocol::messages::controller::ControllerError;
use tenure_protocol::messages::session::Notice::{Frozen, Gone, Moved, Successor};
use tenure_protocol::messages::session::SessionResponse::{NotExecuted, Opened};

fn create_unavailable_error() -> ControllerError {
    ControllerError::Unavailable("no leader".to_owned())
}

#[test]
fn sessions_of_a_stopped_database_share_one_lookup() {
    let mut script = Script::new();
    assert_eq!(script.open_session(1), "lookup");
    assert_eq!(script.open_session(2), "");
    assert_eq!(script.answer_lookup(Err(create_unavailable_error())), "");
    assert_eq!(script.advance_ms(25), "lookup");
    assert_eq!(
        script.answer_lookup(Ok(create_route(1, 1))),
        "w1 attach [], w1 open s1, w1 open s2"
    );
    assert_eq!(script.serve_term(1, 1), "");
    assert_eq!(script.send_response(1, 1, Opened), "s1 opened");
}

#[test]
fn open_that_loses_the_race_with_a_stop_wakes_the_database() {
    let mut script = Script::with_sessions(1);
    script.close_session(1);
    assert_eq!(script.open_session(2), "w1 open s2");
    assert_eq!(script.send_notice(1, Gone), "lookup past 1");
    assert_eq!(script.send_response(1, 2, NotExecuted), "");
    assert_eq!(
        script.answer_lookup(Ok(create_route(2, 2))),
        "w2 attach [], w2 open s2"
    );
    assert_eq!(script.send_response(2, 2, NotExecuted), "");
    assert_eq!(script.serve_term(2, 2), "w2 open s2");
}

#[test]
fn handoff_releases_held_requests_in_order_at_the_candidates_notice() {
    let mut script = Script::with_sessions(4);
    script.begin_transaction(1, 4);
    assert_eq!(
        script.send_notice(1, Successor(create_location(2))),
        "w2 watch"
    );
    assert_eq!(script.submit_write(3), "w1 execute s3");
    assert_eq!(script.submit_write(4), "w1 execute s4");
    assert_eq!(script.send_notice(1, Frozen), "");
    assert_eq!(script.submit_write(2), "");
    assert_eq!(script.submit_read(1), "");
    assert_eq!(script.send_response(1, 3, NotExecuted), "");

    assert_eq!(
        script.serve_term(2, 2),
        "w2 attach [s1 s2 s3 s4], w2 execute s3, w2 execute s2, w2 execute s1"
    );
    // The old writer's messages trail the successor's.
    assert_eq!(script.send_reply(1, 4), "s4 reply, w2 expecttransaction s4");
    assert_eq!(script.send_notice(1, Moved(create_route(2, 2))), "");
    assert_eq!(script.send_notice(1, Gone), "");
    assert_eq!(script.send_reply(2, 3), "s3 reply");
}

#[test]
fn request_refused_after_the_switch_goes_to_the_successor() {
    let mut script = Script::with_sessions(1);
    script.send_notice(1, Successor(create_location(2)));
    script.submit_write(1);
    assert_eq!(script.serve_term(2, 2), "w2 attach [s1]");
    assert_eq!(script.send_notice(1, Frozen), "");
    assert_eq!(script.send_response(1, 1, NotExecuted), "w2 execute s1");
}

#[test]
fn open_answered_by_the_old_writer_is_repeated_at_the_successor() {
    let mut script = Script::with_sessions(1);
    script.send_notice(1, Successor(create_location(2)));
    assert_eq!(script.open_session(2), "w1 open s2");
    assert_eq!(script.serve_term(2, 2), "w2 attach [s1], w2 open s2");
    assert_eq!(script.send_response(1, 2, Opened), "");
    assert_eq!(script.send_response(2, 2, Opened), "s2 opened");
}

#[test]
fn thaw_releases_held_requests_and_a_failed_candidate_changes_nothing() {
    let mut script = Script::with_sessions(1);
    script.send_notice(1, Successor(create_location(2)));
    script.send_notice(1, Frozen);
    script.submit_write(1);
    assert_eq!(script.send_notice(2, Gone), "");
    assert_eq!(script.disconnect_writer(2), "");
    assert_eq!(script.serve_term(1, 1), "w1 execute s1");
}

#[test]
fn re_election_in_place_keeps_requests_and_transactions() {
    let mut script = Script::with_sessions(2);
    script.begin_transaction(1, 2);
    script.submit_write(1);
    assert_eq!(script.serve_term(1, 3), "w1 attach [s1 s2]");
    assert_eq!(script.submit_write(2), "w1 execute s2");
    assert_eq!(script.advance_ms(60_000), "lookup past 3");
    assert_eq!(script.send_reply(1, 1), "s1 reply");
}

#[test]
fn older_term_never_takes_the_route_back() {
    let mut script = Script::with_sessions(1);
    assert_eq!(script.push_route(create_route(3, 3)), "w3 attach [s1]");
    assert_eq!(script.push_route(create_route(2, 2)), "");
    assert_eq!(script.serve_term(1, 1), "");
    assert_eq!(script.submit_write(1), "");
    assert_eq!(script.serve_term(3, 3), "w3 execute s1");
}

#[test]
fn superseded_writer_has_five_seconds_to_answer() {
    let mut script = Script::with_sessions(2);
    script.submit_write(1);
    script.submit_read(2);
    script.serve_term(2, 2);
    assert_eq!(script.advance_ms(4999), "lookup past 2");
    assert_eq!(
        script.advance_ms(1),
        "w1 expecttransaction s1, s1 08007, w2 expecttransaction s1, \
         w1 expecttransaction s2, s2 40001, w2 expecttransaction s2"
    );
    assert_eq!(script.send_reply(1, 1), "");
}

#[test]
fn lost_writer_fails_requests_at_once_and_none_is_sent_again() {
    let mut script = Script::with_sessions(3);
    script.submit_write(1);
    script.submit_read(2);
    assert_eq!(
        script.push_route(create_failover_route(2, 2, 1)),
        "w1 detach, s1 08007, s2 40001, w2 attach [s1 s2 s3]"
    );
    assert_eq!(script.serve_term(2, 2), "");
}

#[test]
fn unknown_outcome_waits_until_the_request_cannot_commit() {
    let start_script = || {
        let mut script = Script::with_sessions(2);
        script.submit_write(1);
        script.submit_read(2);
        assert_eq!(script.disconnect_writer(1), "s2 40001, lookup past 1");
        assert_eq!(script.advance_ms(10), "w1 attach [s1 s2]");
        script
    };
    assert_eq!(start_script().serve_term(1, 1), "s1 08007");
    assert_eq!(start_script().answer_lookup(Ok(create_route(1, 1))), "");
    assert_eq!(
        start_script().answer_lookup(Ok(create_failover_route(2, 2, 1))),
        "s1 08007, w2 attach [s1 s2]"
    );
    let mut script = start_script();
    assert_eq!(script.advance_ms(9989), "");
    assert_eq!(script.advance_ms(1), "s1 08007");
}

#[test]
fn held_request_is_not_risked_on_a_restarted_node() {
    let mut script = Script::with_sessions(1);
    script.disconnect_writer(1);
    assert_eq!(script.submit_write(1), "lookup past 1");
    assert_eq!(script.advance_ms(10), "w1 attach [s1]");
    assert_eq!(script.send_notice(1, Gone), "");
    script.answer_lookup(Ok(create_failover_route(2, 2, 1)));
    assert_eq!(script.serve_term(2, 2), "w2 execute s1");
}

#[test]
fn idle_session_looks_for_a_lost_writer_only_after_five_seconds() {
    let mut script = Script::with_sessions(1);
    assert_eq!(script.disconnect_writer(1), "");
    assert_eq!(script.advance_ms(4999), "w1 attach [s1]");
    assert_eq!(script.advance_ms(1), "lookup past 1");
}

#[test]
fn reconnection_backs_off_and_needs_no_controller() {
    let mut script = Script::with_sessions(1);
    assert_eq!(script.disconnect_writer(1), "");
    assert_eq!(script.submit_write(1), "lookup past 1");
    for delay_ms in [10, 20, 40, 80, 160, 320, 500, 500] {
        assert_eq!(script.advance_ms(delay_ms - 1), "");
        assert_eq!(script.advance_ms(1), "w1 attach [s1]");
        assert_eq!(script.disconnect_writer(1), "");
    }
    script.advance_ms(500);
    assert_eq!(script.serve_term(1, 1), "w1 execute s1");
}

#[test]
fn held_commands_are_refused_after_fourteen_seconds() {
    let mut script = Script::with_sessions(1);
    script.send_notice(1, Frozen);
    script.submit_write(1);
    script.open_session(2);
    assert_eq!(script.advance_ms(13_999), "lookup past 1");
    assert_eq!(
        script.advance_ms(1),
        "s1 57P03, s2 FATAL 57P03, w1 close s2"
    );
    assert_eq!(script.serve_term(1, 1), "");
}

#[test]
fn time_at_the_writer_does_not_shorten_the_hold() {
    let mut script = Script::with_sessions(1);
    script.submit_write(1);
    assert_eq!(script.advance_ms(999), "");
    assert_eq!(script.advance_ms(1), "lookup past 1");
    assert_eq!(script.answer_lookup(Ok(create_route(1, 1))), "");
    assert_eq!(script.advance_ms(25_000), "lookup past 1");
    script.send_notice(1, Frozen);
    script.send_response(1, 1, NotExecuted);
    assert_eq!(script.advance_ms(10_000), "");
    assert_eq!(script.serve_term(2, 2), "w2 attach [s1], w2 execute s1");
}

#[test]
fn cancelled_request_is_never_sent_afterwards() {
    let mut script = Script::with_sessions(2);
    script.submit_write(1);
    script.send_notice(1, Frozen);
    script.submit_write(2);
    assert_eq!(script.cancel_request(1), "w1 cancel s1");
    assert_eq!(script.cancel_request(2), "s2 57014");
    assert_eq!(script.send_response(1, 1, NotExecuted), "s1 57014");
    assert_eq!(script.serve_term(1, 1), "");
}

#[test]
fn cancel_ends_a_request_whose_writer_does_not_answer() {
    let mut script = Script::with_sessions(2);
    script.submit_read(1);
    script.submit_write(2);
    assert_eq!(script.cancel_request(1), "w1 cancel s1");
    assert_eq!(script.cancel_request(2), "w1 cancel s2");
    let actions = script.advance_ms(1000);
    assert!(
        actions.contains("s1 57014") && !actions.contains("s2"),
        "{actions}"
    );
    assert!(script.advance_ms(9000).contains("s2 08007"));
}

#[test]
fn idle_timeout_spares_a_session_whose_transaction_a_cancel_has_ended() {
    let mut script = Script::with_sessions(2);
    script.begin_transaction(1, 1);
    script.begin_transaction(1, 2);
    script.submit_read(1);
    script.cancel_request(1);
    assert!(script.advance_ms(1000).contains("s1 57014"));
    assert_eq!(script.send_idle_timeout(1, 1), "");
    assert_eq!(
        script.send_idle_timeout(1, 2),
        "s2 FATAL 25P03, w1 close s2"
    );
}

/// The writer rolls back the transactions of a gateway that it lost contact with. Their next
/// statement must not run outside them, although no writer was lost.
#[test]
fn transaction_does_not_continue_after_a_broken_connection() {
    let mut script = Script::with_sessions(2);
    script.begin_transaction(1, 1);
    script.begin_transaction(1, 2);
    script.disconnect_writer(1);
    assert_eq!(script.submit_write(1), "s1 40001");
    script.advance_ms(10);
    script.serve_term(1, 1);
    // This request names its transaction, which the writer no longer has and so refuses.
    assert_eq!(script.submit_write(2), "w1 execute s2");
}

#[test]
fn transaction_is_held_in_a_freeze_and_continues_at_the_successor() {
    let mut script = Script::with_sessions(1);
    script.begin_transaction(1, 1);
    script.send_notice(1, Frozen);
    assert_eq!(script.submit_write(1), "");
    assert_eq!(script.serve_term(2, 2), "w2 attach [s1], w2 execute s1");
}

/// A gateway that was paused hears of the first handoff only after the second one has ended.
#[test]
fn transaction_continues_although_the_first_of_two_successors_has_retired() {
    let mut script = Script::with_sessions(1);
    script.begin_transaction(1, 1);
    script.send_notice(1, Moved(create_route(2, 2)));
    assert_eq!(script.submit_write(1), "");
    assert_eq!(script.send_notice(2, Gone), "lookup past 2");
    script.answer_lookup(Ok(create_route(3, 3)));
    assert_eq!(script.serve_term(3, 3), "w3 execute s1");
}

#[test]
fn temp_objects_close_their_session_only_with_their_writer() {
    let mut script = Script::with_sessions(2);
    script.create_temp_table(1, 1);
    script.disconnect_writer(1);
    assert_eq!(script.advance_ms(10), "w1 attach [s1+temp s2]");
    assert_eq!(script.serve_term(1, 1), "");
    assert_eq!(script.serve_term(2, 2), "w2 attach [s1+temp s2]");
    script.submit_write(1);
    assert_eq!(
        script.push_route(create_failover_route(3, 3, 2)),
        "w2 detach, s1 08007, s1 FATAL 57P02, w3 attach [s2]"
    );
}

#[test]
fn last_lease_is_released_at_the_successor_and_after_a_reconnection() {
    let mut script = Script::with_sessions(1);
    assert_eq!(script.close_session(1), "w1 close s1");
    assert_eq!(
        script.send_notice(1, Moved(create_route(2, 2))),
        "w2 attach []"
    );
    assert_eq!(script.disconnect_writer(2), "");
    assert_eq!(script.advance_ms(5000), "w2 attach []");
    assert!(!script.router.is_finished());
    assert_eq!(script.serve_term(2, 2), "w2 detach");
    assert!(script.router.is_finished());
}

#[test]
fn idle_sessions_cost_no_timer_and_a_stop_is_not_undone() {
    let mut script = Script::with_sessions(1);
    assert_eq!(script.advance_ms(2000), "");
    assert_eq!(script.router.get_deadline(), None);
    script.close_session(1);
    assert_eq!(script.send_notice(1, Gone), "");
    assert!(script.router.is_finished());
}

#[test]
fn deleted_database_closes_its_sessions() {
    let mut script = Script::new();
    script.open_session(1);
    assert_eq!(
        script.answer_lookup(Err(ControllerError::UnknownDatabase)),
        "s1 FATAL 3D000"
    );
    assert!(script.router.is_finished());
}

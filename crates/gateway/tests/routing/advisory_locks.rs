//! Advisory locks whose state the router and a writer may not agree on.

use tenure_protocol::messages::session::WriterMessage;
use tenure_protocol::{SqlError, SqlState};

use crate::script::{Script, create_route, create_session_id};

#[test]
fn lost_reply_closes_a_lock_holder_only_if_its_locks_may_have_changed() {
    for (sql, expected) in [
        ("SELECT PG_ADVISORY_UNLOCK(1)", "s1 FATAL 57P02"),
        ("SELECT pg_try_advisory_lock(2)", "s1 FATAL 57P02"),
        ("SELECT pg_advisory_xact_lock(2)", "s1 40001"),
    ] {
        let mut script = Script::with_sessions(1);
        script.take_advisory_lock(1, 1);
        script.submit_query(1, sql);
        assert_eq!(
            script.disconnect_writer(1).split(", ").next(),
            Some(expected)
        );
    }
}

#[test]
fn writer_learns_that_an_abandoned_call_took_no_lock() {
    let mut script = Script::with_sessions(1);
    script.submit_query(1, "SELECT pg_advisory_lock(1)");
    script.cancel_request(1);
    let actions = script.advance_ms(1000);
    assert!(
        actions.contains("s1 57014, w1 expecttransaction s1, w1 updatepins s1"),
        "{actions}"
    );
}

#[test]
fn current_writer_checks_the_locks_in_an_earlier_writers_reply() {
    let mut script = Script::with_sessions(2);
    script.take_advisory_lock(1, 1);
    script.submit_read(1);
    script.serve_term(3, 3);
    assert_eq!(script.send_reply(1, 1), "s1 reply, w3 updatepins s1");
    let error = SqlError::new(SqlState::CRASH_SHUTDOWN, "the locks were lost");
    let message = WriterMessage::Terminated(create_session_id(1), error);
    assert_eq!(script.receive_message(1, message.clone()), "");
    assert_eq!(
        script.receive_message(3, message),
        "s1 FATAL 57P02, w3 close s1"
    );
}

#[test]
fn session_may_have_a_lock_while_it_awaits_a_reply() {
    let mut script = Script::with_sessions(3);
    script.take_advisory_lock(1, 1);
    script.submit_read(2);
    let actual = [1, 2, 3].map(|it| script.router.has_no_advisory_lock(create_session_id(it)));
    assert_eq!(actual, [false, false, true]);
}

/// The router has missed the route that named writer 1 as lost.
#[test]
fn unattached_gateway_delays_lock_calls_for_a_bounded_time() {
    for is_reachable in [false, true] {
        let mut script = Script::with_sessions(2);
        script.take_advisory_lock(1, 1);
        script.push_route(create_route(3, 3));
        assert!(!script.advance_ms(59_000).contains("FATAL"));
        script.push_route(create_route(4, 4));
        if is_reachable {
            script.serve_term(4, 4);
        }
        let actions = script.advance_ms(2_000);
        assert_eq!(
            actions.contains("s1 FATAL 57P02"),
            !is_reachable,
            "{actions}"
        );
        assert!(script.router.has_session(create_session_id(2)));
    }
}

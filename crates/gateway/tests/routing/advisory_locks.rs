//! Advisory locks whose state the router and a writer may not agree on.

use tenure_protocol::messages::session::WriterMessage;
use tenure_protocol::{SqlError, SqlState};

use crate::script::{Script, create_session_id};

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

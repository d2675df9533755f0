//! A session's first statement gets what its login has left of 15 s.

use std::time::Duration;

use tenure_protocol::messages::session::Notice::Frozen;
use tenure_protocol::messages::session::SessionResponse::Running;
use tenure_protocol::statement::Step;

use crate::script::{Script, create_session_id};

/// The login has taken 12 of its 14 s, and the client has then been idle.
fn create_slow_login() -> Script {
    let mut script = Script::with_sessions(1);
    (script.router).limit_first_answer(create_session_id(1), Duration::from_secs(2));
    script.advance_ms(60_000);
    script
}

#[test]
fn held_statement_is_refused_when_the_logins_time_ends() {
    let mut script = create_slow_login();
    script.send_notice(1, Frozen);
    assert_eq!(script.submit_write(1), "");
    assert_eq!(script.advance_ms(2199), "lookup past 1");
    assert_eq!(script.advance_ms(1), "s1 57P03");
    assert_eq!(script.submit_write(1), "");
    assert_eq!(script.advance_ms(13_999), "");
}

#[test]
fn sent_read_is_refused_unless_its_writer_says_that_it_runs() {
    for (is_running, expected) in [(false, "s1 57P03, w1 expecttransaction s1"), (true, "")] {
        let mut script = create_slow_login();
        assert_eq!(script.submit_query(1, "SELECT 1"), "w1 execute s1");
        assert_eq!(
            script.advance_ms(2699),
            "lookup past 1, w1 checkprogress s1"
        );
        if is_running {
            assert_eq!(script.send_response(1, 1, Running(())), "");
        }
        assert_eq!(script.advance_ms(1), expected);
        assert_eq!(script.advance_ms(60_000), "");
    }
}

#[test]
fn sent_write_is_never_refused() {
    let mut script = create_slow_login();
    assert_eq!(script.submit_write(1), "w1 execute s1");
    assert_eq!(script.advance_ms(60_000), "lookup past 1");
}

#[test]
fn description_uses_up_the_time_and_an_executed_statement_ends_the_limit() {
    let mut script = create_slow_login();
    script.submit_step(1, Step::describe("SELECT 1".into(), Vec::new()), false);
    assert_eq!(script.advance_ms(900), "");
    script.send_reply(1, 1);
    script.submit_query(1, "SELECT 1");
    assert_eq!(script.advance_ms(800), "w1 checkprogress s1");
    assert_eq!(script.send_reply(1, 1), "s1 reply");
    script.submit_query(1, "SELECT 1");
    assert_eq!(script.advance_ms(60_000), "lookup past 1");
}

#[test]
fn description_that_has_used_up_the_time_does_not_end_the_limit() {
    let mut script = create_slow_login();
    script.submit_step(1, Step::describe("SELECT 1".into(), Vec::new()), false);
    assert_eq!(
        script.advance_ms(2500),
        "lookup past 1, w1 checkprogress s1"
    );
    script.send_reply(1, 1);
    script.submit_query(1, "SELECT 1");
    assert_eq!(script.advance_ms(699), "w1 checkprogress s1");
    assert_eq!(script.advance_ms(1), "s1 57P03, w1 expecttransaction s1");
}

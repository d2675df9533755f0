//! A failover that the router follows without the controller.

use tenure_protocol::messages::session::Notice::{Gone, Serving};

use crate::script::{Script, create_failover_route};

#[test]
fn idle_session_starts_the_pending_writer_with_its_next_request_and_gets_no_error() {
    let mut script = Script::with_sessions(1);
    assert_eq!(script.announce_pending_writer(2, 2), "");
    assert_eq!(script.disconnect_writer(1), "");
    assert_eq!(script.advance_ms(10_000), "");
    assert_eq!(script.submit_write(1), "w2 watch");
    assert_eq!(
        script.send_notice(2, Serving(create_failover_route(2, 2, 1))),
        "w2 attach [s1], w2 execute s1"
    );
}

#[test]
fn writer_that_was_wrongly_declared_lost_still_answers_and_gets_no_further_request() {
    let mut script = Script::with_sessions(2);
    assert_eq!(script.submit_write(1), "w1 execute s1");
    assert_eq!(script.announce_pending_writer(2, 2), "w2 watch");
    assert_eq!(script.submit_write(2), "");
    assert_eq!(script.send_reply(1, 1), "s1 reply");
    assert_eq!(script.serve_term(1, 1), "");
}

#[test]
fn session_with_state_learns_of_its_loss_without_a_request() {
    let mut script = Script::with_sessions(1);
    script.take_advisory_lock(1, 1);
    assert_eq!(script.announce_pending_writer(2, 2), "w2 watch");
    let actions = script.send_notice(2, Serving(create_failover_route(2, 2, 1)));
    assert!(actions.contains("s1 FATAL 57P02"), "{actions}");
}

#[test]
fn controller_is_asked_only_about_a_pending_writer_that_is_silent_or_unknown() {
    let create_script = || {
        let mut script = Script::with_sessions(1);
        script.announce_pending_writer(2, 2);
        assert_eq!(script.submit_write(1), "w2 watch");
        script
    };
    let mut script = create_script();
    assert_eq!(script.advance_ms(999), "");
    assert_eq!(script.advance_ms(1), "lookup past 1");
    assert_eq!(script.advance_ms(13_000), "s1 57P03");

    let mut script = create_script();
    assert_eq!(script.send_notice(2, Gone), "lookup past 1");
    assert_eq!(script.advance_ms(10), "w2 watch");
    assert_eq!(
        script.answer_lookup(Ok(create_failover_route(3, 3, 1))),
        "w3 attach [s1]"
    );
    assert_eq!(script.serve_term(3, 3), "w3 execute s1");
}

#[test]
fn only_the_newest_announcement_counts() {
    let mut script = Script::with_sessions(1);
    assert_eq!(script.announce_pending_writer(3, 3), "");
    assert_eq!(script.announce_pending_writer(2, 2), "");
    assert_eq!(script.submit_write(1), "w3 watch");
    assert_eq!(script.announce_pending_writer(3, 3), "");
    assert_eq!(script.announce_pending_writer(4, 4), "w4 watch");
    script.send_notice(4, Serving(create_failover_route(4, 4, 1)));
    assert_eq!(script.send_reply(4, 1), "s1 reply");
    assert_eq!(script.announce_pending_writer(4, 4), "");
    assert_eq!(script.submit_write(1), "w4 execute s1");
}

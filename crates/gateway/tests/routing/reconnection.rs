//! A router leaves a working connection, and its open transactions move to the next one.

use tenure_protocol::messages::session::Notice::{Frozen, Moved};

use crate::script::{Script, create_route};

/// Session 1 has a transaction, whose commit waits for the new connection.
fn start_reconnection() -> Script {
    let mut script = Script::with_sessions(2);
    script.begin_transaction(1, 1);
    let actions = script.reconnect_writer(1).unwrap();
    assert_eq!(actions, "w1 replacelink, w1 attach [s1 s2]");
    assert_eq!(script.submit_write(1), "");
    assert!(script.router.needs_old_link());
    script
}

#[test]
fn transaction_continues_once_the_new_connection_is_answered() {
    let mut script = start_reconnection();
    assert_eq!(script.serve_term(1, 1), "w1 execute s1");
    assert!(!script.router.needs_old_link());
}

#[test]
fn failed_connection_is_repeated_and_ends_no_transaction() {
    let mut script = start_reconnection();
    assert_eq!(script.disconnect_writer(1), "lookup past 1");
    assert_eq!(script.advance_ms(10), "w1 replacelink, w1 attach [s1 s2]");
    assert_eq!(script.serve_term(1, 1), "w1 execute s1");
}

#[test]
fn later_loss_of_the_connection_moves_no_transaction() {
    let mut script = start_reconnection();
    script.serve_term(1, 1);
    script.disconnect_writer(1);
    assert_eq!(script.advance_ms(10), "w1 attach [s1 s2]");
}

#[test]
fn transaction_follows_a_handoff_during_the_reconnection() {
    let mut script = start_reconnection();
    let actions = script.send_notice(1, Moved(create_route(2, 2)));
    assert_eq!(actions, "w2 attach [s1 s2]");
    assert_eq!(script.serve_term(2, 2), "w2 execute s1");
    assert!(!script.router.needs_old_link());
}

#[test]
fn transaction_moves_only_without_a_request_or_freeze() {
    let mut script = Script::with_sessions(2);
    script.begin_transaction(1, 1);
    script.submit_read(2);
    assert_eq!(script.reconnect_writer(1), None);
    script.send_reply(1, 2);
    script.send_notice(1, Frozen);
    assert_eq!(script.reconnect_writer(1), None);
}

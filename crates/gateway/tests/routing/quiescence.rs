//! A candidate that cannot take open transactions asks the router to hold new ones.

use tenure_protocol::messages::session::Notice::{Frozen, Gone, Successor};
use tenure_protocol::statement::{Step, TransactionMode};

use crate::script::{Script, create_location};

const BEGIN: Step = Step::Begin(TransactionMode::Deferred);

/// Session 1 has a transaction, and the `Begin` of session 2 is held.
fn start_quiescing_script() -> Script {
    let mut script = Script::with_sessions(3);
    script.begin_transaction(1, 1);
    assert_eq!(
        script.send_notice(1, Successor(create_location(2))),
        "w2 watch"
    );
    assert_eq!(script.send_notice(2, Frozen), "");
    assert_eq!(script.submit_step(2, BEGIN, false), "");
    script
}

#[test]
fn new_transactions_wait_for_the_successor_and_other_requests_go_on() {
    let mut script = start_quiescing_script();
    assert_eq!(script.submit_write(3), "w1 execute s3");
    assert_eq!(script.end_transaction(1, 1), "s1 reply, w2 watch");
    assert_eq!(script.send_reply(1, 3), "s3 reply");
    assert_eq!(script.serve_term(2, 2), "w2 attach [s1 s2 s3]");
    assert_eq!(script.serve_term(2, 2), "w2 execute s2");
}

#[test]
fn hold_ends_at_its_timeout_and_the_report_still_follows() {
    let mut script = start_quiescing_script();
    assert_eq!(script.advance_ms(3999), "lookup past 1");
    assert_eq!(script.advance_ms(1), "w1 execute s2");
    assert_eq!(script.close_session(1), "w1 close s1, w2 watch");
}

#[test]
fn hold_ends_with_the_candidate() {
    let mut script = start_quiescing_script();
    let actions = script.send_notice(2, Gone) + &script.advance_ms(0);
    assert_eq!(actions, "w1 execute s2");
}

#[test]
fn unanswered_begin_counts_as_a_transaction() {
    let mut script = Script::with_sessions(1);
    script.submit_step(1, BEGIN, true);
    script.send_notice(1, Successor(create_location(2)));
    assert_eq!(script.send_notice(2, Frozen), "");
    assert_eq!(script.send_reply(1, 1), "s1 reply, w2 watch");
}

#[test]
fn router_without_sessions_leaves_the_candidate_too() {
    let mut script = Script::with_sessions(1);
    script.send_notice(1, Successor(create_location(2)));
    script.close_session(1);
    assert_eq!(script.advance_ms(1000), "w1 detach, w2 detach");
}

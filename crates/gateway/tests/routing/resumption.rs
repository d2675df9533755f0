//! Requests that a freeze suspends, and reads that outlast it.

use bytes::Bytes;
use tenure_gateway::routing::Delivery;
use tenure_protocol::messages::session::Notice::{Frozen, Gone, Moved};
use tenure_protocol::messages::session::{
    GatewayMessage, SessionCommand, SessionResponse, Suspension,
};
use tenure_protocol::statement::{
    Execution, Output, Reply, Request, SessionState, StateId, Step, Timeouts,
};
use tenure_protocol::{SqlState, WriterId};

use crate::script::{Script, create_route, create_session_id};

const IMAGE: Bytes = Bytes::from_static(b"image");

fn create_reply(row_count: u64) -> Reply {
    Reply {
        outputs: vec![Output::Done { row_count }],
        error: None,
        state: SessionState {
            last_insert_rowid: 7,
            ..SessionState::default()
        },
    }
}

/// Session 1 has sent `COMMIT; SELECT` to writer 1, which is frozen 400 ms later.
fn start_request(statement_ms: u32) -> Script {
    let mut script = Script::with_sessions(1);
    let request = Request {
        state: SessionState::default(),
        timeouts: Timeouts {
            statement_ms,
            ..Timeouts::default()
        },
        steps: vec![Step::Commit, Step::Execute(Execution::new("SELECT".into()))],
    };
    script
        .router
        .submit_request(create_session_id(1), request, false, true, script.now);
    assert_eq!(script.advance_ms(400), "w1 execute s1");
    script.send_notice(1, Frozen);
    script
}

fn suspend_request(
    script: &mut Script,
    resume_step: Option<usize>,
    transaction_image: Option<Bytes>,
) -> String {
    let mut reply = create_reply(1);
    reply.state.transaction = transaction_image.as_ref().map(|_| StateId {
        writer: WriterId(1),
        sequence: 1,
    });
    let suspension = Suspension {
        reply,
        resume_step,
        transaction_image,
    };
    script.send_response(1, 1, SessionResponse::Suspended(suspension.into()))
}

fn pop_request(script: &mut Script) -> (Request, Option<Bytes>) {
    match script.messages.pop() {
        Some(GatewayMessage::Session(
            _,
            SessionCommand::Execute {
                request,
                transaction_image,
                ..
            },
        )) => (request, transaction_image),
        message => panic!("unexpected {message:?}"),
    }
}

fn pop_reply(script: &mut Script) -> Reply {
    match script.deliveries.pop() {
        Some(Delivery::Reply(reply)) => reply,
        delivery => panic!("unexpected {delivery:?}"),
    }
}

#[test]
fn request_resumes_at_its_step_with_the_rest_of_its_timeout() {
    let mut script = start_request(1000);
    assert_eq!(suspend_request(&mut script, Some(1), None), "");
    assert_eq!(script.serve_term(2, 2), "w2 attach [s1], w2 execute s1");
    let (request, _) = pop_request(&mut script);
    assert!(matches!(request.steps[..], [Step::Execute(_)]));
    assert_eq!(request.state.last_insert_rowid, 7);
    assert_eq!(
        (request.timeouts.statement_ms, request.timeouts.lock_ms),
        (600, 0)
    );

    script.send_response(2, 1, SessionResponse::Reply(create_reply(2)));
    assert_eq!(
        pop_reply(&mut script).outputs,
        [1, 2].map(|row_count| Output::Done { row_count })
    );
}

#[test]
fn partly_committed_request_never_gets_a_retryable_error() {
    let mut script = start_request(0);
    suspend_request(&mut script, Some(1), None);
    script.advance_ms(14_000);
    assert_eq!(
        pop_reply(&mut script).error.unwrap().state,
        SqlState::TRANSACTION_RESOLUTION_UNKNOWN
    );
}

#[test]
fn cancel_keeps_the_results_of_the_steps_that_ran() {
    let mut script = start_request(0);
    assert_eq!(script.cancel_request(1), "w1 cancel s1");
    assert_eq!(suspend_request(&mut script, Some(1), None), "s1 reply");
    let mut reply = pop_reply(&mut script);
    assert_eq!(reply.error.take().unwrap().state, SqlState::QUERY_CANCELED);
    assert_eq!(reply, create_reply(1));
    assert_eq!(script.serve_term(2, 2), "w2 attach [s1]");
}

#[test]
fn cancel_still_delivers_the_transaction_of_a_late_read() {
    let mut script = start_request(0);
    suspend_request(&mut script, Some(1), Some(IMAGE));
    assert_eq!(script.cancel_request(1), "");
    script.serve_term(2, 2);
    let (request, image) = pop_request(&mut script);
    assert_eq!((request.steps, image), (Vec::new(), Some(IMAGE)));
    script.send_reply(2, 1);
    assert_eq!(
        pop_reply(&mut script).error.unwrap().state,
        SqlState::QUERY_CANCELED
    );
}

#[test]
fn late_read_outlasts_two_handoffs_and_its_transaction_goes_to_the_newest_writer() {
    let mut script = start_request(0);
    script.serve_term(2, 2);
    script.send_notice(1, Moved(create_route(2, 2)));
    script.serve_term(3, 3);
    assert_eq!(script.advance_ms(60_000), "lookup past 3");
    assert_eq!(
        suspend_request(&mut script, None, Some(IMAGE)),
        "w3 execute s1"
    );
    let (request, image) = pop_request(&mut script);
    assert_eq!((request.steps, image), (Vec::new(), Some(IMAGE)));
}

#[test]
fn late_read_fails_with_its_writer() {
    let mut script = start_request(0);
    script.send_notice(1, Moved(create_route(2, 2)));
    assert_eq!(
        script.send_notice(1, Gone),
        "s1 08007, w2 expecttransaction s1"
    );
}

/// The old writer would otherwise wait for ever to send the read's next partial result.
#[test]
fn abandoned_late_read_is_aborted_on_the_old_writer() {
    let mut script = Script::with_sessions(1);
    script.submit_read(1);
    script.serve_term(2, 2);
    script.send_notice(1, Moved(create_route(2, 2)));
    assert_eq!(script.cancel_request(1), "w1 cancel s1");
    let actions = script.advance_ms(1000);
    assert!(
        actions.contains("w1 expecttransaction s1, s1 57014"),
        "{actions}"
    );
}

/// The session ignores the error of a rollback, so nothing else would release the locks.
#[test]
fn rollback_that_times_out_in_a_freeze_still_ends_its_transaction() {
    let mut script = Script::with_sessions(1);
    script.begin_transaction(1, 1);
    let request = Request {
        state: pop_reply(&mut script).state,
        timeouts: Timeouts {
            statement_ms: 100,
            ..Timeouts::default()
        },
        steps: vec![Step::Rollback],
    };
    script.send_notice(1, Frozen);
    (script.router).submit_request(create_session_id(1), request, false, false, script.now);
    assert!(script.advance_ms(100).contains("s1 57014"));
    script.serve_term(2, 2);
    let Some(GatewayMessage::Attach { sessions, .. }) = script.messages.pop() else {
        panic!("the router has not attached to the successor");
    };
    assert_eq!(sessions[0].transaction, None);
}

#[test]
fn each_handoff_has_its_own_hold_timeout() {
    let mut script = start_request(0);
    for writer in 1..10 {
        let suspension = Suspension {
            reply: create_reply(0),
            resume_step: Some(0),
            transaction_image: None,
        };
        script.send_response(writer, 1, SessionResponse::Suspended(suspension.into()));
        script.advance_ms(4000);
        let actions = script.serve_term(writer + 1, writer + 1);
        assert!(actions.ends_with("execute s1"), "{actions}");
        script.send_notice(writer + 1, Frozen);
    }
}

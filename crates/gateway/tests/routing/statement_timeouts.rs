//! The router ends a request at its `statement_timeout` only if the writer should have answered by then.

use tenure_gateway::routing::Delivery;
use tenure_protocol::messages::session::{
    GatewayMessage, Notice, SessionCommand, SessionResponse, WriterMessage,
};
use tenure_protocol::statement::{
    Execution, Output, Reply, Request, SessionState, StateId, Step, Timeouts, TransactionMode,
};
use tenure_protocol::{GatewaySettings, ResourceLimits, SqlError, SqlState, WriterId};

use crate::script::{Script, create_session_id};

fn submit_with_timeout(script: &mut Script, sql: &'static str, transaction_writer: Option<u64>) {
    let transaction = transaction_writer.map(|writer| StateId {
        writer: WriterId(writer),
        sequence: 1,
    });
    let request = Request {
        state: SessionState {
            transaction,
            ..SessionState::default()
        },
        timeouts: Timeouts {
            statement_ms: 200,
            ..Timeouts::default()
        },
        steps: vec![Step::Execute(Execution::new(sql.into()))],
    };
    (script.router).submit_request(create_session_id(1), request, false, false, script.now);
}

fn assert_fails_after(script: &mut Script, delay_ms: u64, sqlstate: &str) {
    let actions = script.advance_ms(delay_ms - 1);
    assert!(!actions.contains(sqlstate), "{actions}");
    let actions = script.advance_ms(1);
    assert!(actions.contains(sqlstate), "{actions}");
}

#[test]
fn moved_cursor_has_time_to_reopen() {
    for report_count in [0, 1, 12] {
        let mut script = Script::with_sessions(1);
        script.serve_term(2, 2);
        submit_with_timeout(&mut script, "SELECT 1", Some(1));
        for _ in 0..report_count {
            let actions = script.advance_ms(250);
            assert!(!actions.contains("57014"), "{actions}");
            script.send_response(2, 1, SessionResponse::Partial(Vec::new()));
        }
        assert_fails_after(&mut script, 1200, "57014");
    }
}

#[test]
fn slow_reader_keeps_the_lock_that_a_partial_result_confirmed() {
    let mut script = Script::with_sessions(1);
    submit_with_timeout(&mut script, "SELECT pg_advisory_lock(1)", None);
    script.advance_ms(0);
    script.send_response(
        1,
        1,
        SessionResponse::Partial(vec![Output::Done { row_count: 1 }]),
    );
    let actions = script.advance_ms(30_000);
    assert!(!actions.contains("57P02"), "{actions}");
    script
        .router
        .continue_request(create_session_id(1), script.now);
    assert_fails_after(&mut script, 1000, "57P02");
}

#[test]
fn slow_reader_keeps_its_savepoints() {
    for has_savepoint in [true, false] {
        let mut script = Script::with_sessions(1);
        let step = match has_savepoint {
            true => Step::Savepoint("s".into()),
            false => Step::Begin(TransactionMode::Deferred),
        };
        script.submit_step(1, step, false);
        let reply = Reply {
            outputs: Vec::new(),
            error: None,
            state: SessionState::default(),
        };
        script.send_response(1, 1, SessionResponse::Reply(reply));
        submit_with_timeout(&mut script, "SELECT 1", Some(1));
        script.advance_ms(0);
        let rows = Output::Rows("row".into());
        script.send_response(1, 1, SessionResponse::Partial(vec![rows]));
        let actions = script.advance_ms(30_000);
        assert_eq!(actions.contains("57014"), !has_savepoint, "{actions}");
    }
}

#[test]
fn request_that_the_writer_holds_for_a_handoff_times_out_without_closing_its_session() {
    let mut script = Script::with_sessions(1);
    script.take_advisory_lock(1, 1);
    submit_with_timeout(&mut script, "SELECT pg_advisory_unlock(1)", None);
    assert_eq!(script.advance_ms(700), "w1 execute s1, w1 cancel s1");
    assert_eq!(
        script.send_response(1, 1, SessionResponse::NotExecuted),
        "s1 57014"
    );
}

#[test]
fn forwarded_timeout_is_reported_as_a_timeout() {
    let mut script = Script::with_sessions(1);
    submit_with_timeout(&mut script, "SELECT 1", None);
    script.advance_ms(700);
    let reply = Reply {
        outputs: Vec::new(),
        error: Some(SqlError::new(SqlState::QUERY_CANCELED, "user request")),
        state: SessionState::default(),
    };
    script.send_response(1, 1, SessionResponse::Reply(reply));
    let Some(Delivery::Reply(reply)) = script.deliveries.pop() else {
        panic!("the session has no reply");
    };
    assert!(reply.error.unwrap().message.ends_with("statement timeout"));
}

#[test]
fn canceled_savepoint_step_waits_for_a_frozen_writer_but_not_for_a_silent_one() {
    let mut script = Script::with_sessions(1);
    script.begin_transaction(1, 1);
    script.send_notice(1, Notice::Frozen);
    script.submit_step(1, Step::ReleaseSavepoint("a".into()), false);
    assert_eq!(script.cancel_request(1), "");
    assert!(!script.advance_ms(4000).contains("57014"));
    assert_eq!(script.serve_term(1, 1), "w1 execute s1");
    assert_fails_after(&mut script, 1000, "57014");
}

fn release_lease(limits: ResourceLimits) -> Script {
    let mut script = Script::with_sessions(1);
    let settings = GatewaySettings {
        idle_lease_timeout_ms: 100,
        limits,
        ..Default::default()
    };
    script.receive_message(1, WriterMessage::Settings(settings));
    assert_eq!(script.advance_ms(100), "w1 close s1");
    script
}

#[test]
fn timeout_ends_the_wait_for_a_lease() {
    let mut script = release_lease(ResourceLimits::DEFAULT);
    submit_with_timeout(&mut script, "SELECT 1", None);
    assert_fails_after(&mut script, 1200, "57014");
}

#[test]
fn request_has_the_limit_that_arrived_with_its_lease() {
    let mut script = release_lease(ResourceLimits {
        statement_timeout_ms: 50.try_into().ok(),
        ..ResourceLimits::DEFAULT
    });
    submit_with_timeout(&mut script, "SELECT 1", None);
    let mut settings = GatewaySettings::default();
    settings.limits.statement_timeout_ms = 120.try_into().ok();
    script.receive_message(1, WriterMessage::Settings(settings));
    script.send_response(1, 1, SessionResponse::Opened);
    let Some(GatewayMessage::Session(_, SessionCommand::Execute { request, .. })) =
        script.messages.pop()
    else {
        panic!("the request was not sent");
    };
    assert_eq!(request.timeouts.statement_ms, 120);
}

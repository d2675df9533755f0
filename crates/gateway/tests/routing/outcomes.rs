//! The error for a lost commit says what a writer has found in the log.

use tenure_gateway::routing::Delivery;
use tenure_protocol::messages::session::{
    GatewayMessage, Notice, Pins, RequestId, SessionCommand, SessionResponse, Suspension,
    WriterMessage,
};
use tenure_protocol::outcome::RequestOutcome::{NotCommitted, Unknown};
use tenure_protocol::outcome::{LogEnd, OutcomeQuery, RequestKey, RequestOutcome};
use tenure_protocol::statement::{Execution, Reply, SessionState, Step, TransactionMode};
use tenure_protocol::{Lsn, SqlError, SqlState, Term, WriterId};

use crate::script::{Script, create_failover_route, create_route, create_session_id};

const BEGIN: Step = Step::Begin(TransactionMode::Deferred);
const COMMITTED: RequestOutcome = RequestOutcome::Committed {
    commit_count: 1,
    last_lsn: Lsn(12),
    has_session_state: false,
};
const COMMITTED_WITH_STATE: RequestOutcome = RequestOutcome::Committed {
    commit_count: 1,
    last_lsn: Lsn(12),
    has_session_state: true,
};

fn create_insert() -> Step {
    Step::Execute(Execution::new("INSERT".into()))
}

fn send_log_end(script: &mut Script, writer: u64, lsn: u64, requests: &[RequestKey]) {
    let message = WriterMessage::LogEnd(LogEnd {
        lsn: Lsn(lsn),
        uncommitted_requests: requests.to_vec(),
    });
    assert_eq!(script.receive_message(writer, message), "");
}

/// Session 1 is open at writer 1, whose log ends at LSN 10.
fn start_script() -> Script {
    let mut script = Script::with_sessions(1);
    send_log_end(&mut script, 1, 10, &[]);
    script
}

fn get_request(script: &Script) -> RequestKey {
    let session = create_session_id(1);
    let id = script.router.get_request_id(session);
    RequestKey { session, id }
}

fn send_outcome(script: &mut Script, writer: u64, outcome: RequestOutcome) -> String {
    script.receive_message(
        writer,
        WriterMessage::Outcome((get_request(script), outcome)),
    )
}

fn get_last_query(script: &Script) -> OutcomeQuery {
    let get_query = |message: &GatewayMessage| match message {
        GatewayMessage::Session(_, SessionCommand::ResolveOutcome(query)) => Some(*query),
        _ => None,
    };
    script.messages.iter().rev().find_map(get_query).unwrap()
}

fn get_last_error(script: &Script) -> SqlError {
    match script.deliveries.last().unwrap() {
        Delivery::Failed(error) => error.clone(),
        Delivery::Reply(reply) => reply.error.clone().unwrap(),
        delivery => panic!("unexpected {delivery:?}"),
    }
}

fn fail_over(script: &mut Script) {
    let actions = script.push_route(create_failover_route(2, 2, 1));
    assert!(actions.ends_with("w2 resolveoutcome s1"), "{actions}");
}

#[test]
fn each_answer_has_its_error() {
    for (outcome, expected_actions, expected_detail) in [
        (NotCommitted, "s1 40001", None),
        (COMMITTED, "s1 08007", Some("Committed at LSN 12.")),
        (Unknown, "s1 08007", None),
    ] {
        let mut script = start_script();
        script.submit_write(1);
        fail_over(&mut script);
        let expected_query = OutcomeQuery {
            id: script.request_ids[&(1, 1)],
            writer: WriterId(1),
            term: Term(1),
            after_lsn: Lsn(10),
        };
        assert_eq!(get_last_query(&script), expected_query);
        assert_eq!(script.serve_term(2, 2), "");
        assert_eq!(send_outcome(&mut script, 2, outcome), expected_actions);
        let error = get_last_error(&script);
        assert_eq!(error.diagnostics.detail.as_deref(), expected_detail);
    }
}

#[test]
fn only_a_log_end_that_names_the_request_moves_its_start() {
    let mut script = start_script();
    script.submit_write(1);
    let request = get_request(&script);
    let earlier_request = RequestKey {
        id: RequestId(request.id.0 - 1),
        ..request
    };
    send_log_end(&mut script, 1, 20, &[request]);
    send_log_end(&mut script, 1, 30, &[earlier_request]);
    send_log_end(&mut script, 3, 40, &[request]);
    fail_over(&mut script);
    assert_eq!(get_last_query(&script).after_lsn, Lsn(20));
}

#[test]
fn log_end_of_another_writer_resolves_nothing() {
    let mut script = start_script();
    script.push_route(create_failover_route(2, 2, 1));
    script.serve_term(2, 2);
    script.submit_write(1);
    let actions = script.push_route(create_failover_route(3, 3, 2));
    assert_eq!(actions, "w2 detach, s1 08007, w3 attach [s1]");
}

#[test]
fn query_follows_the_route_until_its_timeout() {
    let mut script = start_script();
    script.submit_write(1);
    script.disconnect_writer(1);
    script.advance_ms(9_900);
    fail_over(&mut script);
    assert!(!script.advance_ms(1_000).contains("08007"));
    let actions = script.push_route(create_failover_route(3, 3, 2));
    assert_eq!(actions, "w3 attach [s1], w3 resolveoutcome s1");
    assert!(script.advance_ms(1_100).contains("s1 08007"));
    assert_eq!(send_outcome(&mut script, 3, NotCommitted), "");
}

#[test]
fn silent_writer_that_no_route_names_as_lost_is_resolved_after_its_timeout() {
    let mut script = start_script();
    script.submit_write(1);
    script.send_notice(2, Notice::Serving(create_route(2, 3)));
    assert_eq!(send_outcome(&mut script, 2, NotCommitted), "");
    assert!(script.advance_ms(5_000).contains("w2 resolveoutcome s1"));
    assert_eq!(send_outcome(&mut script, 2, NotCommitted), "s1 40001");
}

#[test]
fn pipeline_with_one_of_two_commits_is_not_reported_as_committed() {
    let mut script = start_script();
    let steps = vec![BEGIN, create_insert(), Step::Commit, create_insert()];
    script.submit_steps(1, steps, true);
    fail_over(&mut script);
    assert_eq!(send_outcome(&mut script, 2, COMMITTED), "s1 08007");
    assert_eq!(
        get_last_error(&script)
            .diagnostics
            .detail
            .as_deref()
            .unwrap(),
        "Only 1 of 2 transactions committed a change, the last at LSN 12."
    );
}

#[test]
fn resumed_request_is_retryable_only_if_no_earlier_step_can_have_committed() {
    for (resume_step, expected) in [
        (2, SqlState::SERIALIZATION_FAILURE),
        (3, SqlState::TRANSACTION_RESOLUTION_UNKNOWN),
    ] {
        let mut script = start_script();
        let steps = vec![BEGIN, create_insert(), Step::Commit, create_insert()];
        script.submit_steps(1, steps, true);
        let suspension = Suspension {
            reply: Reply {
                outputs: Vec::new(),
                error: None,
                state: SessionState::default(),
            },
            resume_step: Some(resume_step),
            transaction_image: None,
        };
        script.send_response(1, 1, SessionResponse::Suspended(suspension.into()));
        assert!(script.advance_ms(10).contains("w1 execute s1"));
        fail_over(&mut script);
        assert_eq!(get_last_query(&script).id, script.request_ids[&(1, 1)]);
        send_outcome(&mut script, 2, NotCommitted);
        assert_eq!(get_last_error(&script).state, expected);
    }
}

#[test]
fn session_with_lost_temp_objects_learns_the_outcome_before_it_ends() {
    for (outcome, expected) in [
        (NotCommitted, "s1 FATAL 57P02, w2 close s1"),
        (COMMITTED, "s1 08007, s1 FATAL 57P02, w2 close s1"),
    ] {
        let mut script = start_script();
        script.create_temp_table(1, 1);
        script.submit_write(1);
        fail_over(&mut script);
        assert_eq!(send_outcome(&mut script, 2, outcome), expected);
    }
}

#[test]
fn write_to_a_surviving_temp_table_is_not_reported_as_rolled_back() {
    let mut script = start_script();
    script.create_temp_table(1, 1);
    script.submit_write(1);
    script.disconnect_writer(1);
    assert!(script.advance_ms(10).contains("w1 resolveoutcome s1"));
    assert_eq!(send_outcome(&mut script, 1, NotCommitted), "s1 08007");
}

#[test]
fn adopted_session_reuses_no_request_id() {
    let mut script = Script::new();
    (script.router).adopt_session(create_session_id(1), RequestId(7), Pins::default(), None);
    script.push_route(create_route(1, 1));
    script.serve_term(1, 1);
    script.submit_write(1);
    assert_eq!(script.request_ids[&(1, 1)], RequestId(8));
}

fn create_step(sql: &'static str) -> Step {
    Step::Execute(Execution::new(sql.into()))
}

#[test]
fn committed_request_that_changed_session_state_ends_its_session() {
    for (sql, committed) in [
        ("LISTEN jobs", COMMITTED_WITH_STATE),
        ("CREATE TEMP TABLE staging (id int)", COMMITTED_WITH_STATE),
        ("SELECT add_staging_table()", COMMITTED_WITH_STATE),
        ("SELECT pg_advisory_lock(1)", COMMITTED),
        ("PRAGMA foreign_keys = off", COMMITTED),
    ] {
        for (outcome, expected_actions) in [
            (committed, "s1 08007, s1 FATAL 57P02, w2 close s1"),
            (NotCommitted, "s1 40001"),
        ] {
            let mut script = start_script();
            let steps = vec![BEGIN, create_step(sql), create_insert(), Step::Commit];
            script.submit_steps(1, steps, true);
            script.push_route(create_failover_route(2, 2, 1));
            script.serve_term(2, 2);
            let actions = send_outcome(&mut script, 2, outcome);
            assert!(actions.starts_with(expected_actions), "{sql}: {actions}");
        }
    }
}

#[test]
fn statements_of_a_block_that_is_still_open_are_not_reported_as_committed() {
    for (trailing_steps, expected_detail) in [
        (vec![BEGIN], "Committed at LSN 12."),
        (vec![BEGIN, create_insert()], "Only 1 of 2 "),
    ] {
        let mut script = start_script();
        let steps = [vec![BEGIN, create_insert(), Step::Commit], trailing_steps].concat();
        script.submit_steps(1, steps, true);
        fail_over(&mut script);
        script.serve_term(2, 2);
        send_outcome(&mut script, 2, COMMITTED);
        let error = get_last_error(&script);
        let detail = error.diagnostics.detail.as_deref().unwrap();
        assert!(detail.starts_with(expected_detail), "{detail}");
    }
}

#[test]
fn request_that_waited_for_a_pending_writer_is_resolved_after_its_loss() {
    let mut script = start_script();
    script.announce_pending_writer(2, 2);
    script.submit_write(1);
    send_log_end(&mut script, 2, 20, &[]);
    let actions = script.send_notice(2, Notice::Serving(create_failover_route(2, 2, 1)));
    assert!(actions.ends_with("w2 execute s1"), "{actions}");
    let actions = script.push_route(create_failover_route(3, 3, 2));
    assert!(actions.ends_with("w3 resolveoutcome s1"), "{actions}");
    assert_eq!(get_last_query(&script).after_lsn, Lsn(20));
}

#[test]
fn committed_call_of_a_routine_keeps_its_session() {
    let mut script = start_script();
    script.submit_steps(1, vec![create_step("SELECT add_item(1)")], true);
    fail_over(&mut script);
    script.serve_term(2, 2);
    assert_eq!(send_outcome(&mut script, 2, COMMITTED), "s1 08007");
}

#[test]
fn transaction_without_a_record_may_have_created_session_state() {
    let mut script = start_script();
    let steps = vec![create_step("CALL add_staging_table()"), create_insert()];
    script.submit_steps(1, steps, true);
    fail_over(&mut script);
    script.serve_term(2, 2);
    let actions = send_outcome(&mut script, 2, COMMITTED);
    assert!(actions.starts_with("s1 08007, s1 FATAL 57P02"), "{actions}");
}

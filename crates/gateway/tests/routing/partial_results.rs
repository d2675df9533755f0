//! A session ends if a request loses its reply after a partial result that may have confirmed session state.

use tenure_protocol::WriterId;
use tenure_protocol::messages::session::SessionResponse;
use tenure_protocol::statement::{
    Execution, Output, Reply, Request, SessionState, StateId, Step, Timeouts, TransactionMode,
};

use crate::script::{Script, create_failover_route, create_session_id};

#[test]
fn confirmed_listen_is_never_forgotten() {
    let execute = |sql: &'static str| Step::Execute(Execution::new(sql.into()));
    let id = Some(StateId {
        writer: WriterId(1),
        sequence: 1,
    });
    for (step, transaction, listener, is_closed) in [
        (execute("listen jobs"), None, None, true),
        (Step::Commit, id, None, true),
        (execute("LISTEN jobs"), None, id, false),
        (execute("UPDATE a"), None, None, false),
    ] {
        let mut script = Script::with_sessions(1);
        let request = Request {
            state: SessionState {
                transaction,
                listener,
                ..SessionState::default()
            },
            timeouts: Timeouts::default(),
            steps: vec![step.clone(), execute("SELECT 1")],
        };
        (script.router).submit_request(create_session_id(1), request, false, true, script.now);
        script.advance_ms(0);
        let outputs = vec![Output::Done { row_count: 0 }];
        script.send_response(1, 1, SessionResponse::Partial(outputs));
        let actions = script.push_route(create_failover_route(2, 2, 1));
        assert!(actions.contains("s1 08007"), "{step:?}: {actions}");
        assert_eq!(
            actions.contains("FATAL 57P02"),
            is_closed,
            "{step:?}: {actions}"
        );
    }
}

#[test]
fn confirmed_commit_closes_only_a_session_that_may_have_state() {
    let execute = |sql: &'static str| Step::Execute(Execution::new(sql.into()));
    let transaction = Some(StateId {
        writer: WriterId(1),
        sequence: 1,
    });
    let open_state = SessionState {
        transaction,
        ..SessionState::default()
    };
    let begin = Step::Begin(TransactionMode::Deferred);
    for (sql, is_closed) in [
        ("UPDATE a SET n = 1", false),
        ("LISTEN jobs", true),
        ("CREATE TEMP TABLE a (n int)", true),
        ("DO 'BEGIN LISTEN jobs; END'", true),
    ] {
        let mut script = Script::with_sessions(1);
        // The first transaction's `LISTEN` must not count for the second.
        for (state, steps, next_state) in [
            (
                SessionState::default(),
                vec![begin.clone(), execute("LISTEN jobs")],
                Some(open_state),
            ),
            (
                open_state,
                vec![Step::Rollback],
                Some(SessionState::default()),
            ),
            (
                SessionState::default(),
                vec![begin.clone(), execute(sql)],
                Some(open_state),
            ),
            (open_state, vec![execute("SELECT 1")], Some(open_state)),
            (open_state, vec![Step::Commit, execute("SELECT 1")], None),
        ] {
            let request = Request {
                state,
                timeouts: Timeouts::default(),
                steps,
            };
            let may_commit = next_state.is_none();
            (script.router).submit_request(
                create_session_id(1),
                request,
                false,
                may_commit,
                script.now,
            );
            script.advance_ms(0);
            let outputs = vec![Output::Done { row_count: 0 }];
            let response = match next_state {
                Some(state) => SessionResponse::Reply(Reply {
                    outputs,
                    error: None,
                    state,
                }),
                None => SessionResponse::Partial(outputs),
            };
            script.send_response(1, 1, response);
        }
        let actions = script.push_route(create_failover_route(2, 2, 1));
        assert!(actions.contains("s1 08007"), "{sql}: {actions}");
        assert_eq!(
            actions.contains("FATAL 57P02"),
            is_closed,
            "{sql}: {actions}"
        );
    }
}

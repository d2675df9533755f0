//! A scripted writer on its own port. Words in a statement's text select its behaviour:
//!
//! - `SELECT <n>` returns `n` rows, and `SELECT $1` its parameter. A large result is streamed.
//! - `fail` makes it fail with `23505`, and `missing` makes even its description fail.
//!   A rollback to the savepoint `fail` gets `54000`, and the parameter value `invalid` gets `22P02`.
//! - `stale` makes it fail with `0A000`, as after a change of its result type.
//! - `hang` leaves it unanswered until it is cancelled.
//! - `TEMP` gives the session temp objects, and `PRAGMA` a changed PRAGMA.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{BufMut, Bytes};
use tenure_protocol::messages::session::{
    GatewayMessage, Notice, RequestId, SessionCommand, SessionResponse, SessionService,
    WriterMessage,
};
use tenure_protocol::statement::{
    Column, Description, Execution, Output, Reply, Request, RowLimit, SessionState, StateId, Step,
};
use tenure_protocol::{Peer, Route, SessionId, SqlError, SqlState, Term, WriterId, WriterLocation};
use tenure_rpc::{Listener, Sender};
use tenure_sql_core::oid;
use tokio::task::JoinSet;

use crate::cluster::create_secret;

const PARTIAL_ROW_COUNT: usize = 1000;

type Connection = Sender<(WriterId, WriterMessage)>;

pub struct Writer {
    pub location: WriterLocation,
    state: Arc<Mutex<State>>,
    listener: tokio::task::AbortHandle,
}

#[derive(Default)]
pub struct State {
    id: WriterId,
    /// The answer to `Attach`. Requests are executed only while it is `Serving`.
    notice: Option<Notice>,
    pub connections: Vec<Connection>,
    /// The open sessions, and whether each has a named statement.
    pub leases: BTreeMap<SessionId, bool>,
    pub max_sessions: Option<u32>,
    /// Makes it refuse every request that expects a transaction or temp objects.
    pub has_dropped_state: bool,
    pub do_commits_fail: bool,
    pub watch_count: usize,
    /// How often the gateway has given up a transaction.
    pub abort_count: usize,
    pub requests: Vec<Request>,
    /// The responses that wait for a `Continue`.
    pub unsent: VecDeque<SessionResponse>,
    pub hanging: BTreeMap<SessionId, SessionState>,
    has_savepoint: bool,
    remaining_row_count: usize,
}

impl Writer {
    pub async fn start(id: u64) -> Self {
        let node_id = tenure_protocol::NodeId::from("compute");
        let mut listener = Listener::bind(
            "127.0.0.1:0",
            create_secret().with_caller((&node_id).into()),
        )
        .await
        .unwrap();
        let location = WriterLocation {
            id: WriterId(id),
            node: Peer {
                id: node_id,
                address: listener.get_local_address().unwrap().to_string().into(),
            },
            shard: 0,
        };
        let state = Arc::new(Mutex::new(State {
            id: location.id,
            ..State::default()
        }));
        let shared = state.clone();
        let listener = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let stream = listener.accept().await.accept_stream::<SessionService>();
                let (sender, mut receiver) = stream.await.unwrap();
                let state = shared.clone();
                state.lock().unwrap().connections.push(sender.clone());
                connections.spawn(async move {
                    while let Ok((_, message)) = receiver.receive().await {
                        state.lock().unwrap().handle_message(&sender, message);
                    }
                });
            }
        });
        Self {
            location,
            state,
            listener: listener.abort_handle(),
        }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn serve_term(&self, term: u64) -> Route {
        let route = Route {
            writer: self.location.clone(),
            term: Term(term),
            lost_writer: None,
        };
        self.announce_notice(Notice::Serving(route.clone()));
        route
    }

    pub fn announce_notice(&self, notice: Notice) {
        let mut state = self.lock_state();
        for connection in &state.connections {
            connection.send(&(state.id, WriterMessage::Notice(notice.clone())));
        }
        if !matches!(notice, Notice::Successor(_)) {
            state.notice = Some(notice);
        }
    }

    pub fn crash(&self) {
        self.listener.abort();
    }

    /// Returns the steps of the requests since the last call, as in `Begin Execute | Commit`.
    pub fn take_steps(&self) -> String {
        let name_step = |step: &Step| {
            let text = format!("{step:?}");
            text.split(['(', ' ']).next().unwrap().to_owned()
        };
        let name_steps =
            |request: Request| (request.steps.iter().map(name_step).collect::<Vec<_>>()).join(" ");
        let requests = std::mem::take(&mut self.lock_state().requests);
        (requests.into_iter().map(name_steps).collect::<Vec<_>>()).join(" | ")
    }
}

impl State {
    fn handle_message(&mut self, connection: &Connection, message: GatewayMessage) {
        let answer = match message {
            GatewayMessage::Watch => {
                self.watch_count += 1;
                None
            }
            GatewayMessage::Attach { sessions, .. } => {
                let leases = sessions
                    .iter()
                    .map(|session| (session.id, session.pins.has_prepared_statement));
                self.leases.extend(leases);
                self.notice.clone().map(WriterMessage::Notice)
            }
            GatewayMessage::Detach
            | GatewayMessage::GetSettings(())
            | GatewayMessage::ReplaceLink(_) => None,
            GatewayMessage::Session(session, command) => (self.handle_command(session, command))
                .map(|(id, response)| WriterMessage::Response(session, id, response)),
        };
        if let Some(answer) = answer {
            connection.send(&(self.id, answer));
        }
    }

    fn handle_command(
        &mut self,
        session: SessionId,
        command: SessionCommand,
    ) -> Option<(RequestId, SessionResponse)> {
        let is_serving = matches!(self.notice, Some(Notice::Serving(_)));
        match command {
            SessionCommand::ResolveOutcome(_) => unreachable!("this writer states no log end"),
            SessionCommand::ReadNotifications(..) => unreachable!("no session listens"),
            SessionCommand::CheckProgress(id) => Some((id, SessionResponse::Running(()))),
            SessionCommand::Open(id) if !is_serving => Some((id, SessionResponse::NotExecuted)),
            SessionCommand::Open(id) => match self.max_sessions {
                Some(max_sessions) if self.leases.len() >= max_sessions as usize => {
                    Some((id, SessionResponse::TooManySessions { max_sessions }))
                }
                _ => {
                    self.leases.insert(session, false);
                    Some((id, SessionResponse::Opened))
                }
            },
            SessionCommand::Close => {
                self.leases.remove(&session);
                None
            }
            SessionCommand::ExpectTransaction(expected) => {
                self.abort_count += usize::from(expected.is_none());
                None
            }
            SessionCommand::UpdatePins(pins) => {
                self.leases.insert(session, pins.has_prepared_statement);
                None
            }
            SessionCommand::Execute { id, .. } if !is_serving => {
                Some((id, SessionResponse::NotExecuted))
            }
            SessionCommand::Execute {
                id,
                has_prepared_statement,
                request,
                ..
            } => {
                *self.leases.get_mut(&session).expect("no lease") = has_prepared_statement;
                self.requests.push(request.clone());
                Some((id, self.run_request(session, request)?))
            }
            SessionCommand::Continue(id) => Some((id, self.unsent.pop_front()?)),
            SessionCommand::Cancel(id) => {
                let reply = Reply {
                    outputs: Vec::new(),
                    error: Some(SqlError::new(SqlState::QUERY_CANCELED, "cancelled")),
                    state: self.hanging.remove(&session)?,
                };
                Some((id, SessionResponse::Reply(reply)))
            }
        }
    }

    fn run_request(&mut self, session: SessionId, request: Request) -> Option<SessionResponse> {
        let mut reply = Reply {
            outputs: Vec::new(),
            error: None,
            state: request.state,
        };
        let refusal = (request.state.temp_objects.map(|_| SqlState::CRASH_SHUTDOWN)).or(request
            .state
            .transaction
            .map(|_| SqlState::SERIALIZATION_FAILURE));
        if let Some(state) = refusal.filter(|_| self.has_dropped_state) {
            reply.error = Some(SqlError::new(state, "scripted refusal"));
            reply.state = SessionState::default();
            return Some(SessionResponse::Reply(reply));
        }
        for step in request.steps {
            if matches!(&step, Step::Execute(execution) if contains_word(&execution.sql, "hang")) {
                self.hanging.insert(session, request.state);
                return None;
            }
            if let Err(state) = self.run_step(step, &mut reply) {
                reply.error = Some(SqlError::new(state, "scripted failure"));
                reply.state.transaction.take_if(|_| !self.has_savepoint);
                break;
            }
        }
        self.unsent.push_back(SessionResponse::Reply(reply));
        self.unsent.pop_front()
    }

    fn run_step(&mut self, step: Step, reply: &mut Reply) -> Result<(), SqlState> {
        let state_id = Some(StateId {
            writer: self.id,
            sequence: 1,
        });
        match step {
            Step::Begin(_) => {
                assert_eq!(reply.state.transaction, None, "nested Begin");
                reply.state.transaction = state_id;
                self.has_savepoint = false;
            }
            Step::Commit if self.do_commits_fail => return Err(SqlState::FOREIGN_KEY_VIOLATION),
            Step::Commit | Step::Rollback => {
                reply
                    .state
                    .transaction
                    .take()
                    .expect("no transaction to end");
            }
            Step::RollbackToSavepoint(name) if name == "fail" => {
                return Err(SqlState::PROGRAM_LIMIT_EXCEEDED);
            }
            Step::Savepoint(_) => self.has_savepoint = true,
            Step::DiscardTempObjects => reply.state.temp_objects = None,
            Step::Describe { sql, .. } => reply
                .outputs
                .push(Output::Description(describe_statement(&sql)?)),
            Step::Fetch(limit) => {
                self.write_rows(None, Some(limit), reply);
                return Ok(());
            }
            Step::Execute(execution) => {
                if contains_word(&execution.sql, "TEMP") {
                    reply.state.temp_objects = state_id;
                }
                reply.state.pragmas.0 |= u32::from(contains_word(&execution.sql, "PRAGMA"));
                return self.run_execution(execution, reply);
            }
            _ => {}
        }
        reply.outputs.push(Output::Done { row_count: 0 });
        Ok(())
    }

    fn run_execution(&mut self, execution: Execution, reply: &mut Reply) -> Result<(), SqlState> {
        let description = describe_statement(&execution.sql)?;
        let has_rows = !description.columns.is_empty();
        if execution.parameters.contains(&Some("invalid".into())) {
            return Err(SqlState::INVALID_TEXT_REPRESENTATION);
        }
        if contains_word(&execution.sql, "stale") {
            return Err(SqlState::FEATURE_NOT_SUPPORTED);
        }
        if contains_word(&execution.sql, "fail") {
            return Err(SqlState::UNIQUE_VIOLATION);
        }
        if execution.result_types.is_none() {
            reply.outputs.push(Output::Description(description));
        }
        if has_rows {
            let digits = execution.sql.iter().filter(|byte| byte.is_ascii_digit());
            self.remaining_row_count = digits.fold(0, |sum, it| sum * 10 + usize::from(it - b'0'));
            let value = execution.parameters.into_iter().flatten().next();
            self.write_rows(value, execution.row_limit, reply);
        } else {
            reply.outputs.push(Output::Done { row_count: 1 });
        }
        Ok(())
    }

    fn write_rows(&mut self, value: Option<Bytes>, limit: Option<RowLimit>, reply: &mut Reply) {
        let value = value.unwrap_or(Bytes::from_static(b"value"));
        let mut row = vec![b'D'];
        row.put_u32(10 + value.len() as u32);
        row.put_u16(1);
        row.put_u32(value.len() as u32);
        row.put_slice(&value);

        let limit = limit
            .map(|it| it.row_count as usize)
            .filter(|count| *count > 0);
        let row_count = self.remaining_row_count.min(limit.unwrap_or(usize::MAX));
        self.remaining_row_count -= row_count;
        let full_part = Bytes::from(row.repeat(PARTIAL_ROW_COUNT.min(row_count)));
        for _ in 0..row_count / PARTIAL_ROW_COUNT {
            reply.outputs.push(Output::Rows(full_part.clone()));
            let outputs = std::mem::take(&mut reply.outputs);
            self.unsent.push_back(SessionResponse::Partial(outputs));
        }
        (reply.outputs).push(Output::Rows(
            row.repeat(row_count % PARTIAL_ROW_COUNT).into(),
        ));
        reply.outputs.push(match self.remaining_row_count {
            0 => Output::Done {
                row_count: row_count as u64,
            },
            _ => Output::Suspended,
        });
    }
}

fn describe_statement(sql: &[u8]) -> Result<Description, SqlState> {
    if contains_word(sql, "missing") {
        return Err(SqlState::UNDEFINED_TABLE);
    }
    let column = Column::new("value", oid::TEXT);
    let has_parameter = contains_word(sql, "$1") || contains_word(sql, "STDIN");
    Ok(Description {
        parameter_types: Vec::from_iter(has_parameter.then_some(oid::TEXT)),
        columns: Vec::from_iter(contains_word(sql, "SELECT").then_some(column)),
    })
}

fn contains_word(sql: &[u8], word: &str) -> bool {
    sql.windows(word.len())
        .any(|window| window == word.as_bytes())
}

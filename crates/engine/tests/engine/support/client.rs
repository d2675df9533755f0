//! A session as a gateway would drive it.

use std::rc::Rc;

use bytes::{Buf, Bytes};
use tenure_engine::{Completion, Database, OutputSink};
use tenure_protocol::statement::{
    Execution, Output, Request, SessionState, Settings, Step, Timeouts, TransactionMode,
};
use tenure_protocol::{Lsn, Revision, SessionId, SqlError, SqlState};
use tenure_sql::pack_row;
use tokio::sync::watch;

use super::{Router, execute_directly};

pub struct Client {
    pub database: Database,
    /// If present, it chooses the writer instead.
    router: Option<Rc<Router>>,
    pub id: SessionId,
    pub state: SessionState,
    pub timeouts: Timeouts,
}

#[derive(Default)]
pub struct CollectingSink {
    pub partials: Vec<(Vec<Output>, Lsn)>,
}

impl OutputSink for CollectingSink {
    async fn send_partial(&mut self, outputs: Vec<Output>, gate_lsn: Lsn) {
        self.partials.push((outputs, gate_lsn));
        tokio::task::yield_now().await;
    }
}

/// A client that has stopped reading.
pub struct BlockedSink;

impl OutputSink for BlockedSink {
    async fn send_partial(&mut self, _: Vec<Output>, _: Lsn) {
        std::future::pending().await
    }
}

/// A client that reads only once its sender holds `true`.
pub struct GatedSink(watch::Receiver<bool>);

impl GatedSink {
    pub fn create() -> (watch::Sender<bool>, Self) {
        let (sender, receiver) = watch::channel(false);
        (sender, Self(receiver))
    }
}

impl OutputSink for GatedSink {
    async fn send_partial(&mut self, _: Vec<Output>, _: Lsn) {
        self.0.wait_for(|is_reading| *is_reading).await.unwrap();
    }
}

impl Client {
    pub fn new(database: &Database, sequence: u64) -> Self {
        Self {
            database: database.clone(),
            router: None,
            id: SessionId {
                gateway: Revision(1),
                sequence,
            },
            state: SessionState::default(),
            timeouts: Timeouts::default(),
        }
    }

    pub fn with_router(router: &Rc<Router>, sequence: u64) -> Self {
        Self {
            router: Some(router.clone()),
            ..Self::new(&router.get_writer(), sequence)
        }
    }

    pub async fn send_with_sink(
        &mut self,
        steps: Vec<Step>,
        sink: &mut impl OutputSink,
    ) -> Completion {
        let request = Request {
            state: self.state,
            timeouts: self.timeouts,
            steps,
        };
        let completion = match &self.router {
            Some(router) => router.execute(self.id, request, sink).await,
            None => execute_directly(&self.database, self.id, request, sink).await,
        };
        self.state = completion.reply.state;
        completion
    }

    /// Returns a reply that includes the outputs of its partials.
    pub async fn send_steps(&mut self, steps: Vec<Step>) -> Completion {
        let mut sink = CollectingSink::default();
        let mut completion = self.send_with_sink(steps, &mut sink).await;
        completion.reply.outputs.splice(
            ..0,
            sink.partials.into_iter().flat_map(|(outputs, _)| outputs),
        );
        completion
    }

    /// Sends statements that are separated by `;;` as one request.
    pub async fn send_sql(&mut self, sql: &str) -> Completion {
        self.send_steps(parse_steps(sql)).await
    }

    pub async fn try_query(&mut self, sql: &str) -> Result<Vec<String>, SqlError> {
        let reply = self.send_sql(sql).await.reply;
        reply
            .error
            .map_or_else(|| Ok(decode_rows(&reply.outputs)), Err)
    }

    pub async fn query(&mut self, sql: &str) -> Vec<String> {
        self.try_query(sql)
            .await
            .unwrap_or_else(|error| panic!("{sql:.200}: {error}"))
    }

    /// Like [`Self::query`], with `settings` in each statement.
    pub async fn query_with_settings(&mut self, sql: &str, settings: &Settings) -> Vec<String> {
        let mut steps = parse_steps(sql);
        for step in &mut steps {
            if let Step::Execute(execution) = step {
                execution.settings = settings.clone();
            }
        }
        let reply = self.send_steps(steps).await.reply;
        if let Some(error) = reply.error {
            panic!("{sql:.200}: {error}");
        }
        decode_rows(&reply.outputs)
    }

    pub async fn expect_error(&mut self, sql: &str, expected_state: SqlState) -> SqlError {
        match self.try_query(sql).await {
            Ok(rows) => panic!(
                "{sql:.200} returned {} rows instead of {expected_state}",
                rows.len()
            ),
            Err(error) if error.state == expected_state => error,
            Err(error) => panic!("{sql:.200} failed with {error} instead of {expected_state}"),
        }
    }
}

pub fn create_execution(sql: &str) -> Execution {
    Execution::new(Bytes::copy_from_slice(sql.as_bytes()))
}

pub fn create_describe_step(sql: &str) -> Step {
    Step::describe(Bytes::copy_from_slice(sql.as_bytes()), Vec::new())
}

/// Each of `values` is a row with one column.
fn create_copy_step(target: &str, values: &[&str]) -> Step {
    let mut rows = Vec::new();
    for (line_number, value) in (1..).zip(values) {
        pack_row(line_number, &[Some(value.to_string().into())], &mut rows);
    }
    Step::Execute(Execution {
        parameters: vec![Some(rows.into())],
        ..create_execution(&format!("COPY {target} FROM STDIN"))
    })
}

pub fn parse_steps(sql: &str) -> Vec<Step> {
    let parse_step = |sql: &str| match *sql.split_whitespace().collect::<Vec<_>>() {
        ["BEGIN"] => Step::Begin(TransactionMode::Deferred),
        ["BEGIN", "IMMEDIATE"] => Step::Begin(TransactionMode::Immediate),
        ["BEGIN", "READ", "ONLY"] => Step::Begin(TransactionMode::ReadOnly),
        ["COMMIT"] => Step::Commit,
        ["ROLLBACK"] => Step::Rollback,
        ["SAVEPOINT", name] => Step::Savepoint(name.into()),
        ["RELEASE", name] => Step::ReleaseSavepoint(name.into()),
        ["ROLLBACK", "TO", name] => Step::RollbackToSavepoint(name.into()),
        ["DISCARD", "TEMP"] => Step::DiscardTempObjects,
        ["COPY", target, "FROM", "STDIN", ref values @ ..] => create_copy_step(target, values),
        _ => Step::Execute(create_execution(sql)),
    };
    sql.split(";;").map(parse_step).collect()
}

/// Returns each row as its text values joined by `|`.
pub fn decode_rows(outputs: &[Output]) -> Vec<String> {
    let mut rows = Vec::new();
    for output in outputs {
        let Output::Rows(messages) = output else {
            continue;
        };
        let mut messages = messages.clone();
        while messages.has_remaining() {
            assert_eq!(messages.get_u8(), b'D');
            messages.get_u32();
            let values: Vec<_> = (0..messages.get_u16())
                .map(|_| match usize::try_from(messages.get_i32()) {
                    Ok(length) => String::from_utf8(messages.split_to(length).into()).unwrap(),
                    Err(_) => "NULL".into(),
                })
                .collect();
            rows.push(values.join("|"));
        }
    }
    rows
}

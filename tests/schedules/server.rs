//! The sessions of a schedule on one server. A step ends when each session is idle or waits for a lock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tenure_bench::Isolation;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::generator::Step;
use crate::statements::{READ_DUPLICATE_KEYS, READ_ROW_VERSIONS, RESET, SCHEMA};
use crate::support::{TIMEOUT, query_integer};

pub const SESSION_COUNT: usize = 3;
/// Part of the message of a `40001` that follows a statement after which PostgreSQL shows two rows with one key.
pub const KEY_REUSE_FAILURE: &str = "after reusing a key";
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    Waiting,
    /// The sorted rows, and the count of the last command tag.
    Done(Vec<String>, u64),
    /// A SQLSTATE, or [`KEY_REUSE_FAILURE`].
    Failed(String),
}

/// The status of each session whose statement ran or waited during a step.
pub type Outcomes = BTreeMap<usize, Status>;

pub struct Server {
    observer: Client,
    clients: Vec<Arc<Client>>,
    pids: Vec<String>,
    pending: BTreeMap<usize, JoinHandle<Status>>,
    /// A text replacement in every step, which simulates a defect.
    pub mutation: Option<(&'static str, &'static str)>,
}

async fn run_sql(client: &Client, sql: &str) -> Status {
    let messages = match client.simple_query(sql).await {
        Ok(messages) => messages,
        Err(error)
            if error
                .as_db_error()
                .is_some_and(|it| it.message().contains(KEY_REUSE_FAILURE)) =>
        {
            return Status::Failed(KEY_REUSE_FAILURE.into());
        }
        Err(error) => return Status::Failed(error.code().expect(sql).code().into()),
    };
    let (mut rows, mut tag_count) = (Vec::new(), 0);
    for message in messages {
        match message {
            SimpleQueryMessage::Row(row) => {
                let values = (0..row.len()).map(|index| row.get(index).unwrap_or("NULL"));
                rows.push(Vec::from_iter(values).join("|"));
            }
            SimpleQueryMessage::CommandComplete(count) => tag_count = count,
            _ => {}
        }
    }
    rows.sort();
    Status::Done(rows, tag_count)
}

impl Server {
    /// Creates the schema. Each session runs `setup_sql`.
    pub async fn connect(uri: &str, isolation: Isolation, setup_sql: &str) -> Self {
        let open_session = async || {
            let (client, connection) = tokio_postgres::connect(uri, NoTls).await.unwrap();
            tokio::spawn(connection);
            let level = isolation.get_sql_name();
            let sql = format!(
                "SET default_transaction_isolation = '{level}'; SET idle_in_transaction_session_timeout = 0; {setup_sql}"
            );
            client.batch_execute(&sql).await.unwrap();
            client
        };
        let observer = open_session().await;
        observer.batch_execute(SCHEMA).await.unwrap();
        let (mut clients, mut pids) = (Vec::new(), Vec::new());
        for _ in 0..SESSION_COUNT {
            let client = open_session().await;
            pids.push(
                query_integer(&client, "SELECT pg_backend_pid()")
                    .await
                    .unwrap()
                    .to_string(),
            );
            clients.push(Arc::new(client));
        }
        Self {
            observer,
            clients,
            pids,
            pending: BTreeMap::new(),
            mutation: None,
        }
    }

    /// Ends every transaction, and restores the initial rows.
    pub async fn reset_database(&mut self) {
        let rollbacks = self
            .clients
            .iter()
            .map(|client| run_sql(client, "ROLLBACK"));
        let result = timeout(TIMEOUT, futures::future::join_all(rollbacks)).await;
        result.expect("the rollbacks end every wait");
        self.pending.clear();
        self.observer.batch_execute(RESET).await.unwrap();
    }

    /// Identifies the versions of rows that an idle `session` of PostgreSQL sees. Any update changes one.
    pub async fn read_row_versions(&self, session: usize) -> Status {
        run_sql(&self.clients[session], READ_ROW_VERSIONS).await
    }

    pub async fn has_duplicate_key(&self, session: usize) -> bool {
        let status = run_sql(&self.clients[session], READ_DUPLICATE_KEYS).await;
        matches!(status, Status::Done(_, 1..))
    }

    pub async fn run_step(&mut self, step: &Step) -> Outcomes {
        let client = self.clients[step.session].clone();
        let (original, replacement) = self.mutation.unwrap_or_default();
        let sql = step.sql.replace(original, replacement);
        let task = tokio::spawn(async move { run_sql(&client, &sql).await });
        assert!(self.pending.insert(step.session, task).is_none());
        let mut outcomes = Outcomes::new();
        let status = match timeout(TIMEOUT, self.wait_until_quiescent(&mut outcomes)).await {
            Ok(()) => Status::Waiting,
            Err(_) => Status::Failed("it neither ended nor waited for an idle session".into()),
        };
        outcomes.extend(
            self.pending
                .keys()
                .map(|&session| (session, status.clone())),
        );
        outcomes
    }

    pub fn is_waiting(&self, session: usize) -> bool {
        self.pending.contains_key(&session)
    }

    async fn wait_until_quiescent(&mut self, outcomes: &mut Outcomes) {
        // The blockers are not read atomically, so they count once two rounds agree.
        let mut previous_blockers = None;
        while !self.pending.is_empty() {
            let completion = futures::future::select_all(self.pending.values_mut());
            if let Ok((status, index, _)) = timeout(POLL_INTERVAL, completion).await {
                let session = *self.pending.keys().nth(index).unwrap();
                self.pending.remove(&session);
                outcomes.insert(session, status.unwrap());
                continue;
            }
            let blockers = self.fetch_blockers().await;
            let is_blocked =
                |&session: &usize| waits_for_idle_sessions(&blockers, session, SESSION_COUNT);
            if previous_blockers.as_ref() == Some(&blockers) && blockers.keys().all(is_blocked) {
                return;
            }
            previous_blockers = Some(blockers);
        }
    }

    /// Returns the sessions for which each pending statement waits.
    async fn fetch_blockers(&self) -> BTreeMap<usize, Vec<usize>> {
        let mut blockers = BTreeMap::new();
        for &session in self.pending.keys() {
            let sql = format!("SELECT pg_blocking_pids({})", self.pids[session]);
            let status = run_sql(&self.observer, &sql).await;
            let Status::Done(rows, _) = status else {
                panic!("{sql}: {status:?}")
            };
            let find_session = |pid| self.pids.iter().position(|known| known == pid);
            blockers.insert(
                session,
                rows[0]
                    .split(['{', ',', '}'])
                    .filter_map(find_session)
                    .collect(),
            );
        }
        blockers
    }
}

/// False for a statement that runs, or whose waits lead to one or to a deadlock that is yet to be detected.
fn waits_for_idle_sessions(
    blockers: &BTreeMap<usize, Vec<usize>>,
    session: usize,
    max_depth: usize,
) -> bool {
    let Some(sessions) = blockers.get(&session) else {
        return true;
    };
    max_depth > 0
        && !sessions.is_empty()
        && sessions
            .iter()
            .all(|&blocker| waits_for_idle_sessions(blockers, blocker, max_depth - 1))
}

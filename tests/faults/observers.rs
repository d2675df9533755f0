//! The clients that run beside the load: idle sessions, repeated connects and a poll of the state.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use reqwest::Method;
use tenure_bench::{AdminClient, Database};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, Config, Error, NoTls};

use crate::promises::{ConnectAttempt, IdleSession, SessionOutcome};
use crate::support::{TIMEOUT, query_integer};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A session whose FATAL error can be read after it has closed.
pub struct Session {
    pub client: Client,
    connection: JoinHandle<Result<(), Error>>,
}

pub struct Observers {
    /// Each with its gateway's index, and whether it has a temp table.
    idle_sessions: Vec<(usize, bool, Session)>,
    connectors: Vec<JoinHandle<Vec<ConnectAttempt>>>,
    state_poller: JoinHandle<bool>,
    is_stopping: Arc<AtomicBool>,
}

pub struct Observations {
    pub idle_sessions: Vec<IdleSession>,
    pub connect_attempts: Vec<ConnectAttempt>,
    pub was_stopped: bool,
}

pub fn get_error_label(error: &Error) -> String {
    if tenure_bench::is_commit_confirmed(error) {
        return tenure_bench::COMMITTED_LABEL.to_owned();
    }
    let label = error.code().map_or("connection_failed", |code| code.code());
    label.to_owned()
}

impl Session {
    pub async fn open(config: &Config) -> Result<Self, Error> {
        let (client, connection) = config.connect(NoTls).await?;
        let connection = tokio::spawn(connection);
        Ok(Self { client, connection })
    }

    pub async fn attempt_open(
        gateway_index: usize,
        config: &Config,
    ) -> (ConnectAttempt, Option<Self>) {
        let started_at = Instant::now();
        let result = match timeout(TIMEOUT, Self::open(config)).await {
            Ok(result) => result.map_err(|error| get_error_label(&error)),
            Err(_) => Err("timeout".into()),
        };
        let attempt = ConnectAttempt {
            gateway_index,
            started_at,
            duration: started_at.elapsed(),
            error_label: result.as_ref().err().cloned(),
        };
        (attempt, result.ok())
    }

    /// Gives the session one of each kind of state. The temp table shadows a main table, so its
    /// silent loss would show as a wrong row.
    async fn create_state(&self, has_temp_table: bool) -> Result<(), Error> {
        let state = "PRAGMA recursive_triggers = ON; PREPARE marker AS SELECT n FROM scratch";
        if has_temp_table {
            let table = "CREATE TEMP TABLE scratch (n INTEGER); INSERT INTO scratch VALUES (1)";
            self.client.batch_execute(table).await?;
        }
        self.client.batch_execute(state).await
    }

    async fn inspect_state(self, has_temp_table: bool) -> SessionOutcome {
        let read_state = async {
            let pragma = query_integer(&self.client, "PRAGMA recursive_triggers").await?;
            Ok::<_, Error>((pragma, query_integer(&self.client, "EXECUTE marker").await?))
        };
        match timeout(TIMEOUT, read_state).await {
            Err(_) => SessionOutcome::Failed("timeout".into()),
            Ok(Ok(state)) if state == (1, has_temp_table.into()) => SessionOutcome::Intact,
            Ok(Ok(state)) => SessionOutcome::Changed(format!("(pragma, row) is {state:?}")),
            Ok(Err(error)) if error.is_closed() => {
                let cause = self.connection.await.unwrap().err().unwrap_or(error);
                SessionOutcome::Failed(get_error_label(&cause))
            }
            Ok(Err(error)) => SessionOutcome::Failed(get_error_label(&error)),
        }
    }
}

impl Observers {
    pub async fn start(admin: &AdminClient, database: &Database) -> Self {
        let main_table = "CREATE TABLE scratch (n INTEGER); INSERT INTO scratch VALUES (0)";
        let session = Session::open(&database.endpoints[0]).await.unwrap();
        session.client.batch_execute(main_table).await.unwrap();

        let is_stopping = Arc::<AtomicBool>::default();
        let (mut idle_sessions, mut connectors) = (Vec::new(), Vec::new());
        for (gateway_index, config) in database.endpoints.iter().enumerate() {
            for has_temp_table in [false, true] {
                let session = Session::open(config).await.unwrap();
                session.create_state(has_temp_table).await.unwrap();
                idle_sessions.push((gateway_index, has_temp_table, session));
            }
            let connector = repeat_connects(gateway_index, config.clone(), is_stopping.clone());
            connectors.push(tokio::spawn(connector));
        }
        let state_poller = poll_state(admin.clone(), database.name.clone(), is_stopping.clone());
        Self {
            idle_sessions,
            connectors,
            state_poller: tokio::spawn(state_poller),
            is_stopping,
        }
    }

    /// Inspects and closes the idle sessions. Heal the cluster first.
    pub async fn stop(self) -> Observations {
        self.is_stopping.store(true, Relaxed);
        let was_stopped = self.state_poller.await.unwrap();
        let mut connect_attempts = Vec::new();
        for connector in self.connectors {
            connect_attempts.extend(connector.await.unwrap());
        }
        let mut idle_sessions = Vec::new();
        for (gateway_index, has_temp_table, session) in self.idle_sessions {
            idle_sessions.push(IdleSession {
                gateway_index,
                has_temp_table,
                outcome: session.inspect_state(has_temp_table).await,
            });
        }
        Observations {
            idle_sessions,
            connect_attempts,
            was_stopped,
        }
    }
}

async fn repeat_connects(
    gateway_index: usize,
    config: Config,
    is_stopping: Arc<AtomicBool>,
) -> Vec<ConnectAttempt> {
    let mut attempts = Vec::new();
    while !is_stopping.load(Relaxed) {
        attempts.push(Session::attempt_open(gateway_index, &config).await.0);
        sleep(POLL_INTERVAL).await;
    }
    attempts
}

/// Returns whether the database was ever seen stopped.
async fn poll_state(admin: AdminClient, name: String, is_stopping: Arc<AtomicBool>) -> bool {
    let path = format!("/v1/databases/{name}");
    while !is_stopping.load(Relaxed) {
        let response = admin.call_api(Method::GET, &path, None).await;
        if response.is_ok_and(|database| database["state"] == "stopped") {
            return true;
        }
        sleep(POLL_INTERVAL).await;
    }
    false
}

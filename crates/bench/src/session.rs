//! One client: it takes arrivals, runs a transaction for each, and reconnects when it must.
//!
//! It never repeats a transaction, so every error that a user would see is counted.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tenure_checker::{Outcome, Transaction};
use tokio::time::{sleep, timeout};

use crate::application::THINK_TIME;
use crate::connection::{self, Connection, RECONNECT_INTERVAL, REQUEST_TIMEOUT};
use crate::error::Failure;
use crate::load::{DatabaseLoad, Shared};
use crate::tables::Table;
use crate::workload::{Script, Step};
use crate::{Wait, Workload};

/// An error that a session got, from a request, a reconnect or the end of its idle connection.
#[derive(Clone, Debug)]
pub struct ClientError {
    pub time_ns: u64,
    /// As in [`Transaction::session`].
    pub session: u32,
    /// An index into [`Database::endpoints`](crate::Database::endpoints).
    pub endpoint_index: usize,
    /// A key of [`LoadResult::error_counts`](crate::LoadResult::error_counts).
    pub label: String,
    pub message: String,
}

#[derive(Default)]
pub struct Recording {
    pub transactions: Vec<Transaction>,
    pub waits: Vec<Wait>,
    pub probe_waits: Vec<Wait>,
    pub error_counts: BTreeMap<String, u64>,
    pub error_examples: BTreeMap<String, String>,
    pub errors: Vec<ClientError>,
    pub wrong_answers: Vec<String>,
}

impl Recording {
    pub fn merge_recording(&mut self, other: Self) {
        self.transactions.extend(other.transactions);
        self.waits.extend(other.waits);
        self.probe_waits.extend(other.probe_waits);
        self.error_examples.extend(other.error_examples);
        self.errors.extend(other.errors);
        self.wrong_answers.extend(other.wrong_answers);
        for (label, count) in other.error_counts {
            *self.error_counts.entry(label).or_default() += count;
        }
    }

    /// Records an arrival that no session took in time.
    pub fn record_unsent_arrival(
        &mut self,
        database_index: usize,
        scheduled_ns: u64,
        complete_ns: u64,
    ) {
        self.waits.push(Wait {
            scheduled_ns,
            complete_ns,
            is_committed: false,
            database_index: database_index as u32,
        });
        *self.error_counts.entry("not_sent".into()).or_default() += 1;
    }

    fn record_failure(
        &mut self,
        failure: &Failure,
        session: u32,
        endpoint_index: usize,
        time_ns: u64,
    ) {
        let label = failure.get_label();
        self.errors.push(ClientError {
            time_ns,
            session,
            endpoint_index,
            label: label.into(),
            message: failure.to_string(),
        });
        *self.error_counts.entry(label.into()).or_default() += 1;
        self.error_examples
            .entry(label.into())
            .or_insert_with(|| failure.to_string());
        if let Failure::WrongAnswer(explanation) = failure {
            self.wrong_answers.push(explanation.clone());
        }
    }
}

pub struct Session<'a> {
    shared: &'a Shared,
    index: usize,
    database_index: usize,
    endpoint_index: usize,
    random: SmallRng,
    recording: Recording,
}

impl<'a> Session<'a> {
    pub fn new(shared: &'a Shared, index: usize) -> Self {
        let database_count = shared.databases.len();
        Self {
            shared,
            index,
            database_index: index % database_count,
            endpoint_index: index / database_count + index % database_count,
            random: SmallRng::seed_from_u64(
                shared.options.seed.rotate_left(32) ^ (index as u64 + 1),
            ),
            recording: Recording::default(),
        }
    }

    pub fn get_database(&self) -> &'a DatabaseLoad {
        &self.shared.databases[self.database_index]
    }

    pub async fn open_first_connection(&self) -> Result<Connection, Failure> {
        let options = &self.shared.options;
        let open = |config| async move {
            let mut connection = Connection::open(config, options.statements).await?;
            if options.prepares_ahead {
                let statements = Table::from_options(options).list_statements();
                connection.prepare_statements(statements).await?;
            }
            Ok(connection)
        };
        connection::retry_on_endpoints(&self.get_database().database, self.endpoint_index, open)
            .await
    }

    pub async fn run_until_stopped(mut self, mut connection: Connection) -> Recording {
        loop {
            let is_usable = tokio::select! {
                biased;
                failure = connection.wait_for_close() => {
                    failure.inspect(|failure| self.record_failure(failure));
                    false
                }
                arrival = self.wait_for_arrival() => {
                    let Some(scheduled_ns) = arrival else { break };
                    self.run_transaction(&mut connection, scheduled_ns).await
                }
            };
            if !is_usable {
                drop(connection);
                match self.reconnect_session().await {
                    Some(replacement) => connection = replacement,
                    None => return self.recording,
                }
            }
        }
        connection.close_session().await;
        self.recording
    }

    fn is_long_reader(&self) -> bool {
        self.index >= self.shared.options.session_count
    }

    async fn wait_for_arrival(&self) -> Option<u64> {
        match self.is_long_reader() {
            true => self.shared.get_closed_loop_arrival(),
            false => self.shared.wait_for_arrival(self.get_database()).await,
        }
    }

    fn record_failure(&mut self, failure: &Failure) {
        let endpoint_index = self.endpoint_index % self.get_database().database.endpoints.len();
        self.recording.record_failure(
            failure,
            self.index as u32,
            endpoint_index,
            self.shared.get_time_ns(),
        );
    }

    /// Tries the session's gateway and then the others, until the load stops.
    async fn reconnect_session(&mut self) -> Option<Connection> {
        let endpoints = &self.get_database().database.endpoints;
        while !self.shared.is_stopping.load(Relaxed) {
            let config = &endpoints[self.endpoint_index % endpoints.len()];
            match Connection::open(config, self.shared.options.statements).await {
                Ok(connection) => return Some(connection),
                Err(failure) => self.record_failure(&failure),
            }
            self.endpoint_index += 1;
            sleep(RECONNECT_INTERVAL).await;
        }
        None
    }

    /// `due_ns` is `None` if the session has slept instead of sending a statement.
    fn record_wait(
        &mut self,
        script: &Script,
        due_ns: Option<u64>,
        complete_ns: u64,
        is_committed: bool,
    ) {
        let wait = due_ns.map(|scheduled_ns| Wait {
            scheduled_ns,
            complete_ns,
            is_committed,
            database_index: self.database_index as u32,
        });
        self.recording.waits.extend(wait);
        (self.recording.probe_waits).extend(wait.filter(|_| script.is_probe));
    }

    /// If the workload has a think time, ends the last statement's wait and starts the next one's.
    async fn wait_for_next_statement(&mut self, script: &Script, due_ns: &mut Option<u64>) {
        if let Some(think_time) = &self.shared.think_time {
            let (complete_ns, expiry) = (self.shared.get_time_ns(), think_time.wait_for_delay());
            let last_due_ns = due_ns.replace(complete_ns + THINK_TIME.as_nanos() as u64);
            self.record_wait(script, last_due_ns, complete_ns, true);
            expiry.await;
        }
    }

    /// Returns whether `connection` is still usable.
    async fn run_transaction(&mut self, connection: &mut Connection, scheduled_ns: u64) -> bool {
        let generator = &self.get_database().generator;
        let script = match self.is_long_reader() {
            true => generator.generate_reader_script(&mut self.random),
            false => generator.generate_script(&mut self.random, self.index),
        };
        let invoke_ns = self.shared.get_time_ns();
        if u128::from(invoke_ns - scheduled_ns) > REQUEST_TIMEOUT.as_nanos() {
            self.recording
                .record_unsent_arrival(self.database_index, scheduled_ns, invoke_ns);
            return true;
        }
        let mut operations = Vec::with_capacity(script.steps.len());
        let (mut may_commit, mut due_ns) = (script.is_autocommit, Some(scheduled_ns));
        let execute = async {
            if !script.is_autocommit {
                connection.execute_script("BEGIN").await?;
            }
            for &step in &script.steps {
                if self.is_long_reader() && self.shared.is_stopping.load(Relaxed) {
                    break;
                } else if !script.is_autocommit {
                    self.wait_for_next_statement(&script, &mut due_ns).await;
                }
                (generator.execute_step(connection, self.database_index, step, &mut operations))
                    .await?;
                if let Step::Sleep(_) = step {
                    due_ns = None;
                }
            }
            if !script.is_autocommit {
                self.wait_for_next_statement(&script, &mut due_ns).await;
                may_commit = true;
                connection.execute_script("COMMIT").await?;
            }
            Ok(())
        };
        let result = timeout(REQUEST_TIMEOUT, execute)
            .await
            .unwrap_or_else(|elapsed| Err(Failure::from(elapsed)));
        let complete_ns = self.shared.get_time_ns();
        let outcome = match &result {
            Ok(()) => Outcome::Committed,
            Err(failure) if may_commit => failure.get_commit_outcome(),
            Err(_) => Outcome::Aborted,
        };
        let session = self.index as u32;
        self.recording.transactions.push(Transaction {
            session,
            invoke_ns,
            complete_ns,
            outcome,
            operations,
        });
        self.record_wait(&script, due_ns, complete_ns, result.is_ok());

        let Err(failure) = result else {
            let is_counted =
                self.shared.options.workload != Workload::Application || script.has_write();
            self.shared
                .commit_count
                .fetch_add(is_counted.into(), Relaxed);
            return true;
        };
        self.record_failure(&failure);
        if may_commit || !failure.is_session_usable() {
            return failure.is_session_usable();
        }
        let rollback = connection.execute_script("ROLLBACK").await;
        rollback
            .inspect_err(|failure| self.record_failure(failure))
            .is_ok()
    }
}

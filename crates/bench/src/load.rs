//! Starts the threads of a load, stops them, and checks what they recorded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use tenure_checker::{History, Isolation, Outcome, Transaction, Verdict, ViolationKind};
use tokio::sync::{mpsc, watch};

use crate::application::THINK_TIME;
use crate::connection::{self, Connection, REQUEST_TIMEOUT};
use crate::delay::Delay;
use crate::error::Failure;
use crate::session::{ClientError, Recording, Session};
use crate::tables::Table;
use crate::workload::Generator;
use crate::{Database, Error, LoadOptions, Rate, Statements, Target, Waits, Workload, arrivals};

/// Arrivals that may wait for a session, over all databases. Further ones count as `not_sent`.
const MAX_QUEUED_ARRIVALS: usize = 1 << 20;
const MIN_QUEUE_LENGTH: usize = 1024;
/// Databases that are loaded or read back at once.
const SETUP_CONCURRENCY: usize = 8;

pub(crate) struct DatabaseLoad {
    pub database: Database,
    pub generator: Generator,
    pub arrival_sender: async_channel::Sender<u64>,
    pub arrival_receiver: async_channel::Receiver<u64>,
}

pub(crate) struct Shared {
    pub options: LoadOptions,
    pub databases: Vec<DatabaseLoad>,
    pub is_stopping: AtomicBool,
    pub commit_count: AtomicU64,
    /// Present if the client pauses between statements. Each statement is then timed by itself.
    pub think_time: Option<Delay>,
    epoch: Instant,
}

impl Shared {
    /// Creates and loads the databases.
    pub async fn prepare(target: &Target, options: LoadOptions) -> Result<Arc<Self>, Error> {
        options.validate_values()?;
        let run_id: u32 = rand::random();
        let databases = stream::iter(0..options.database_count)
            .map(|index| prepare_database(target, format!("bench_{run_id:08x}_{index}"), &options))
            .buffered(SETUP_CONCURRENCY)
            .try_collect()
            .await?;
        let (is_stopping, commit_count) = Default::default();
        let is_application = options.workload == Workload::Application;
        Ok(Arc::new(Self {
            think_time: is_application
                .then(|| Delay::start(THINK_TIME))
                .transpose()?,
            options,
            databases,
            is_stopping,
            commit_count,
            epoch: Instant::now(),
        }))
    }

    pub fn list_databases(&self) -> Vec<Database> {
        let loads = self.databases.iter();
        loads.map(|load| load.database.clone()).collect()
    }

    pub fn get_time_ns(&self) -> u64 {
        self.epoch.elapsed().as_nanos() as u64
    }

    /// Returns the scheduled time of `database`'s next transaction, or `None` once the load has
    /// stopped.
    pub async fn wait_for_arrival(&self, database: &DatabaseLoad) -> Option<u64> {
        match self.options.rate {
            Rate::Peak => self.get_closed_loop_arrival(),
            Rate::PerSecond(_) => database.arrival_receiver.recv().await.ok(),
        }
    }

    pub fn get_closed_loop_arrival(&self) -> Option<u64> {
        (!self.is_stopping.load(Relaxed)).then(|| self.get_time_ns())
    }

    /// Sessions finish the queued arrivals first, so a backlog still shows in the waits.
    pub fn close_queues(&self) {
        for database in &self.databases {
            database.arrival_sender.close();
        }
    }
}

/// A running load. Dropping it stops it without a check.
pub struct Load {
    shared: Arc<Shared>,
    scheduler: Option<JoinHandle<Recording>>,
    session_threads: Vec<JoinHandle<Recording>>,
}

pub struct LoadResult {
    pub history: History,
    pub verdict: Verdict,
    pub commit_count: u64,
    /// Of each transaction, or under [`Workload::Application`] of each statement.
    pub waits: Waits,
    /// The subset of `waits` whose transaction used only a private row.
    pub probe_waits: Waits,
    /// By SQLSTATE, or `connection_failed`, `timeout`, `not_sent` or `wrong_answer`.
    pub error_counts: BTreeMap<String, u64>,
    /// One message for each key of `error_counts` that has any.
    pub error_examples: BTreeMap<String, String>,
    /// Every error but `not_sent`, in order of time.
    pub errors: Vec<ClientError>,
}

impl LoadResult {
    /// Returns the share of the whole run's writing transactions that got `40001` or `40P01`.
    pub fn compute_abort_fraction(&self) -> f64 {
        let abort_count: u64 = ["40001", "40P01"]
            .iter()
            .filter_map(|state| self.error_counts.get(*state))
            .sum();
        abort_count as f64 / (abort_count + self.commit_count).max(1) as f64
    }
}

impl Load {
    /// Creates and loads the databases, and returns once every session is connected.
    pub async fn start(target: &Target, options: LoadOptions) -> Result<Self, Error> {
        let shared = Shared::prepare(target, options).await?;
        let mut load = Self {
            shared: shared.clone(),
            scheduler: None,
            session_threads: Vec::new(),
        };

        let session_count = shared.options.get_total_session_count();
        let (ready_sender, mut ready_receiver) = mpsc::channel(session_count);
        let (_all_ready_sender, all_ready) = watch::channel(());
        for thread_index in 0..shared.options.thread_count.get() {
            let (shared, ready_sender) = (shared.clone(), ready_sender.clone());
            let all_ready = all_ready.clone();
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?;
            let run = move || {
                runtime.block_on(run_sessions(&shared, thread_index, ready_sender, all_ready))
            };
            load.session_threads
                .push(thread::Builder::new().name("sessions".into()).spawn(run)?);
        }
        for _ in 0..session_count {
            ready_receiver
                .recv()
                .await
                .expect("this function holds a sender")?;
        }
        if let Rate::PerSecond(rate) = shared.options.rate {
            let schedule = move || arrivals::schedule_arrivals(&shared, rate);
            load.scheduler = Some(
                thread::Builder::new()
                    .name("arrivals".into())
                    .spawn(schedule)?,
            );
        }
        Ok(load)
    }

    /// Returns the databases, busiest first. They outlive the load.
    pub fn get_databases(&self) -> Vec<Database> {
        self.shared.list_databases()
    }

    pub(crate) fn get_table(&self) -> Table {
        Table::from_options(&self.shared.options)
    }

    /// Reads the clock of the history and the waits.
    pub fn get_time_ns(&self) -> u64 {
        self.shared.get_time_ns()
    }

    pub fn get_commit_count(&self) -> u64 {
        self.shared.commit_count.load(Relaxed)
    }

    /// Waits up to a minute for `expected` more commits.
    pub async fn wait_for_commits(&self, expected: u64) -> Result<(), Error> {
        let (initial_count, deadline) = (
            self.get_commit_count(),
            Instant::now() + 2 * REQUEST_TIMEOUT,
        );
        loop {
            let actual = self.get_commit_count() - initial_count;
            if actual >= expected {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(Error::NoProgress { expected, actual });
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Stops the load, reads every database back, and checks the history. Heal the cluster first.
    pub async fn stop(self) -> Result<LoadResult, Error> {
        let shared = self.shared.clone();
        let mut recording = run_blocking(|| self.join_threads()).await;
        let final_read = match read_final_state(&shared).await {
            Err(
                error @ Error::Sql {
                    failure: Failure::WrongAnswer(_),
                    ..
                },
            ) => {
                recording.wrong_answers.push(error.to_string());
                None
            }
            result => Some(result?),
        };
        let commit_count = shared.commit_count.load(Relaxed);
        let isolation = shared.options.isolation.unwrap_or_default();
        Ok(
            run_blocking(move || check_recording(recording, final_read, commit_count, isolation))
                .await,
        )
    }

    fn join_threads(mut self) -> Recording {
        let join =
            |thread: JoinHandle<Recording>| thread.join().expect("a load thread does not panic");
        self.shared.is_stopping.store(true, Relaxed);
        let mut recording = self.scheduler.take().map(join).unwrap_or_default();
        self.shared.close_queues();
        for thread in self.session_threads.drain(..) {
            recording.merge_recording(join(thread));
        }
        for (index, database) in self.shared.databases.iter().enumerate() {
            while let Ok(scheduled_ns) = database.arrival_receiver.try_recv() {
                recording.record_unsent_arrival(index, scheduled_ns, self.shared.get_time_ns());
            }
        }
        recording
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Relaxed);
        self.shared.close_queues();
    }
}

async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work)
        .await
        .expect("stopping and checking do not panic")
}

async fn prepare_database(
    target: &Target,
    name: String,
    options: &LoadOptions,
) -> Result<DatabaseLoad, Error> {
    let database = target.create_database(name, options).await?;
    let table = Table::from_options(options);
    let load_table = async {
        let open = |config| Connection::open(config, Statements::Unnamed);
        let connection = connection::retry_on_endpoints(&database, 0, open).await?;
        table
            .create_and_load(&connection, table.get_loaded_row_count(options))
            .await?;
        if options.is_indexed && table == Table::Item {
            let sql = "CREATE INDEX item_payload ON item (payload)";
            connection.execute_script(sql).await?;
        }
        connection.close_session().await;
        Ok(())
    };
    load_table.await.map_err(|failure| Error::Sql {
        action: "load",
        database: database.name.clone(),
        failure,
    })?;
    let queue_length = (MAX_QUEUED_ARRIVALS / options.database_count).max(MIN_QUEUE_LENGTH);
    let (arrival_sender, arrival_receiver) = async_channel::bounded(queue_length);
    Ok(DatabaseLoad {
        database,
        generator: Generator::new(options),
        arrival_sender,
        arrival_receiver,
    })
}

/// Runs one thread's share of the sessions. Each reports to `ready_sender` once it has connected, and `all_ready`
/// closes once all have.
async fn run_sessions(
    shared: &Shared,
    thread_index: usize,
    ready_sender: mpsc::Sender<Result<(), Error>>,
    all_ready: watch::Receiver<()>,
) -> Recording {
    let run_session = async |index| {
        let session = Session::new(shared, index);
        match session.open_first_connection().await {
            Ok(connection) => {
                let _ = ready_sender.send(Ok(())).await;
                if shared.options.prepares_ahead {
                    let _ = all_ready.clone().changed().await;
                }
                session.run_until_stopped(connection).await
            }
            Err(failure) => {
                let database = session.get_database().database.name.clone();
                let _ = ready_sender
                    .send(Err(Error::Sql {
                        action: "connect to",
                        database,
                        failure,
                    }))
                    .await;
                Recording::default()
            }
        }
    };
    // Contiguous shares, because a stride could put all sessions of the busiest database on one thread.
    let session_count = shared.options.get_total_session_count();
    let share_length = session_count.div_ceil(shared.options.thread_count.get());
    let indexes = (thread_index * share_length..session_count).take(share_length);
    let recordings: Vec<_> = indexes
        .map(run_session)
        .collect::<FuturesUnordered<_>>()
        .collect()
        .await;
    let mut merged = Recording::default();
    recordings
        .into_iter()
        .for_each(|recording| merged.merge_recording(recording));
    merged
}

async fn read_final_state(shared: &Shared) -> Result<Transaction, Error> {
    let table = Table::from_options(&shared.options);
    let row_count = table.get_loaded_row_count(&shared.options);
    let read_database = |index: usize| async move {
        let database = &shared.databases[index].database;
        let read = |config| async move {
            table
                .read_all_rows(
                    Connection::open(config, Statements::Unnamed).await?,
                    index,
                    row_count,
                )
                .await
        };
        let result = connection::retry_on_endpoints(database, 0, read).await;
        result.map_err(|failure| Error::Sql {
            action: "read back",
            database: database.name.clone(),
            failure,
        })
    };
    let invoke_ns = shared.get_time_ns();
    let reads = stream::iter(0..shared.databases.len())
        .map(read_database)
        .buffered(SETUP_CONCURRENCY);
    let operations = reads.try_concat().await?;
    let session = shared.options.get_total_session_count() as u32;
    Ok(Transaction {
        session,
        invoke_ns,
        complete_ns: shared.get_time_ns(),
        outcome: Outcome::Committed,
        operations,
    })
}

fn check_recording(
    recording: Recording,
    final_read: Option<Transaction>,
    commit_count: u64,
    isolation: Isolation,
) -> LoadResult {
    let Recording {
        mut transactions,
        waits,
        probe_waits,
        error_counts,
        error_examples,
        mut errors,
        wrong_answers,
    } = recording;
    errors.sort_unstable_by_key(|error| error.time_ns);
    transactions.sort_unstable_by_key(|transaction| transaction.invoke_ns);
    let history = History {
        transactions,
        final_read,
    };
    let mut verdict = tenure_checker::check_isolation(&history, isolation);
    for explanation in wrong_answers {
        verdict.add_violation(ViolationKind::WrongAnswer, || explanation);
    }
    LoadResult {
        history,
        verdict,
        commit_count,
        waits: Waits::new(waits),
        probe_waits: Waits::new(probe_waits),
        error_counts,
        error_examples,
        errors,
    }
}

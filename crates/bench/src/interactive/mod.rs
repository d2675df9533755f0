//! Measures transactions whose client waits one network round trip for each statement.
//!
//! These workloads let the server choose ids and hide most results from the client, so they are
//! checked by invariants over the final tables instead of by the history checker. A transaction that
//! fails with a conflict is counted and not retried. Any other error ends the run.

mod orm;
mod relay;
mod script;

use std::collections::BTreeMap;
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};
use serde::Serialize;
use tenure_checker::Isolation;
use tenure_protocol::Size;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub use self::relay::run_relay;
pub use self::script::Script;
use self::script::{INSERT_EVENT, RemoteSession, get_account_count};
use crate::connection::{Connection, REQUEST_TIMEOUT};
use crate::cpu::measure_cpu_usage;
use crate::delay::Delay;
use crate::error::Failure;
use crate::workload::SCATTER_PRIME;
use crate::{Database, Error, LoadOptions, Percentiles, Process, Rate, Statements, Target};

const CONFLICT_STATES: [&str; 2] = ["40001", "40P01"];
const CONNECT_CONCURRENCY: usize = 16;
const IDLE_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Args)]
#[command(next_help_heading = "Load")]
pub struct InteractiveOptions {
    /// What each transaction does between BEGIN and COMMIT
    #[arg(long, value_enum, default_value = "insert")]
    pub script: Script,
    /// The delay before each statement
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 2600)]
    pub round_trip_us: u32,
    /// Poisson arrivals per second, or `peak` for a closed loop
    #[arg(long, default_value = "peak")]
    pub rate: Rate,
    /// Sessions, spread evenly over gateways
    #[arg(long = "sessions", value_name = "N", default_value = "300")]
    pub session_count: NonZeroUsize,
    /// Branches, each with 10 tellers and 100,000 accounts
    #[arg(long, default_value = "10")]
    pub scale: NonZeroU32,
    /// Zipf exponent of accounts; 0 is uniform, as in pgbench
    #[arg(long = "zipf", value_name = "EXPONENT", default_value_t = 1.0)]
    pub zipf_exponent: f64,
    /// Which statements of the extended protocol to use
    #[arg(long, value_enum, default_value = "named")]
    pub statements: Statements,
    /// Size of Tenure's database
    #[arg(long, default_value = "medium")]
    pub size: Size,
    /// The setting of Tenure's database, if not its default
    #[arg(long, value_name = "MODE", conflicts_with = "url")]
    pub concurrency_control: Option<String>,
    /// serializable, repeatable-read or read-committed: the level of each transaction, and of the check
    #[arg(
        long,
        value_name = "LEVEL",
        default_value_if("serializable", "true", "serializable")
    )]
    pub isolation: Option<Isolation>,
    /// The same as --isolation serializable
    #[arg(long, conflicts_with = "isolation")]
    pub serializable: bool,
}

#[derive(Debug, Serialize)]
pub struct InteractiveReport {
    pub options: InteractiveOptions,
    pub commits_per_second: f64,
    /// From the scheduled arrival, of the transactions that committed in the window.
    pub latency: Option<Percentiles>,
    /// Of the transactions that ended in the window.
    pub abort_fraction: f64,
    pub cpu_us_per_commit_by_role: BTreeMap<String, f64>,
    pub violations: Vec<String>,
}

struct Run {
    options: InteractiveOptions,
    database: Database,
    delay: Delay,
    accounts: Zipf<f64>,
    /// The time of the last arrival that a session took, and the source of the gaps.
    arrivals: Mutex<(Instant, SmallRng)>,
}

struct Attempt {
    scheduled_at: Instant,
    ended_at: Instant,
    is_committed: bool,
}

pub async fn measure_interactive(
    target: &Target,
    options: InteractiveOptions,
    other_processes: &[Process],
    (warmup, duration): (Duration, Duration),
) -> Result<InteractiveReport, Error> {
    let run = Arc::new(Run::prepare_database(target, options).await?);
    let describe_failure = |failure| run.create_error("use", failure);
    let sessions: Vec<_> = stream::iter(0..run.options.session_count.get())
        .map(|index| run.open_session(index))
        .buffered(CONNECT_CONCURRENCY)
        .try_collect()
        .await
        .map_err(describe_failure)?;
    let window = Instant::now() + warmup..Instant::now() + warmup + duration;
    run.arrivals.lock().expect("no holder panics").0 = Instant::now();
    let mut tasks = JoinSet::new();
    for (index, session) in sessions.into_iter().enumerate() {
        tasks.spawn(run.clone().run_session(session, index as u64, window.end));
    }
    if run.options.script == Script::Idle {
        tasks.spawn(run.clone().run_idle_session(window.end));
    }
    sleep_until(window.start).await;
    let ((), usage) = measure_cpu_usage(target, other_processes, sleep_until(window.end)).await;
    let mut attempts = Vec::new();
    for result in tasks.join_all().await {
        attempts.extend(result.map_err(describe_failure)?);
    }

    let commit_count = attempts
        .iter()
        .filter(|attempt| attempt.is_committed)
        .count();
    let violations = run
        .check_invariants(commit_count)
        .await
        .map_err(describe_failure)?;
    if violations.is_empty() {
        target.delete_database(&run.database).await?;
    }
    attempts.retain(|attempt| window.contains(&attempt.ended_at));
    let attempt_count = attempts.len().max(1) as f64;
    let abort_count = attempts
        .extract_if(.., |attempt| !attempt.is_committed)
        .count();
    let get_us_per_commit =
        |time: Duration| time.as_secs_f64() * 1e6 / attempts.len().max(1) as f64;
    Ok(InteractiveReport {
        options: run.options.clone(),
        commits_per_second: attempts.len() as f64 / duration.as_secs_f64(),
        latency: Percentiles::from_samples(
            attempts
                .iter()
                .map(|attempt| attempt.ended_at - attempt.scheduled_at),
        ),
        abort_fraction: abort_count as f64 / attempt_count,
        cpu_us_per_commit_by_role: (usage.into_iter())
            .map(|(role, time)| (role, get_us_per_commit(time)))
            .collect(),
        violations,
    })
}

impl Run {
    async fn prepare_database(target: &Target, options: InteractiveOptions) -> Result<Self, Error> {
        let load_options = LoadOptions {
            statements: options.statements,
            session_count: options.session_count.get(),
            zipf_exponent: options.zipf_exponent,
            size: options.size,
            concurrency_control: options.concurrency_control.clone(),
            isolation: options.isolation,
            ..LoadOptions::default()
        };
        load_options.validate_values()?;
        let name = format!("bench_{:08x}", rand::random::<u32>());
        let database = target.create_database(name, &load_options).await?;
        let account_count = get_account_count(options.scale.get()) as f64;
        let run = Self {
            database,
            delay: Delay::start(Duration::from_micros(options.round_trip_us.into()))?,
            accounts: Zipf::new(account_count, options.zipf_exponent)
                .expect("the options are validated"),
            arrivals: Mutex::new((Instant::now(), SmallRng::seed_from_u64(0))),
            options,
        };
        let create_tables = async {
            let session = run.open_session(0).await?;
            let InteractiveOptions { script, scale, .. } = run.options;
            for sql in script.list_setup_statements(scale.get()) {
                session.execute_script(&sql).await?;
            }
            Ok(())
        };
        create_tables
            .await
            .map_err(|failure| run.create_error("load", failure))?;
        Ok(run)
    }

    fn create_error(&self, action: &'static str, failure: Failure) -> Error {
        Error::Sql {
            action,
            database: self.database.name.clone(),
            failure,
        }
    }

    async fn open_session(&self, index: usize) -> Result<RemoteSession, Failure> {
        let endpoints = &self.database.endpoints;
        let connection =
            Connection::open(&endpoints[index % endpoints.len()], self.options.statements).await?;
        Ok(RemoteSession {
            connection,
            delay: self.delay.clone(),
        })
    }

    fn take_arrival(&self) -> Instant {
        let Rate::PerSecond(rate) = self.options.rate else {
            return Instant::now();
        };
        let (arrival, random) = &mut *self.arrivals.lock().expect("no holder panics");
        *arrival += Duration::from_secs_f64(random.sample::<f64, _>(Exp1) / f64::from(rate));
        *arrival
    }

    async fn run_session(
        self: Arc<Self>,
        mut session: RemoteSession,
        seed: u64,
        end: Instant,
    ) -> Result<Vec<Attempt>, Failure> {
        let (mut random, mut attempts) = (SmallRng::seed_from_u64(seed), Vec::new());
        loop {
            let scheduled_at = self.take_arrival();
            if scheduled_at.max(Instant::now()) >= end {
                session.connection.close_session().await;
                return Ok(attempts);
            } else if scheduled_at > Instant::now() {
                sleep_until(scheduled_at).await;
            }
            let result = timeout(
                REQUEST_TIMEOUT,
                self.run_transaction(&mut session, &mut random),
            )
            .await?;
            attempts.push(Attempt {
                scheduled_at,
                ended_at: Instant::now(),
                is_committed: result.is_ok(),
            });
            match result {
                Err(failure) if CONFLICT_STATES.contains(&failure.get_label()) => {
                    session.execute_script("ROLLBACK").await?
                }
                result => result?,
            }
        }
    }

    async fn run_transaction(
        &self,
        session: &mut RemoteSession,
        random: &mut SmallRng,
    ) -> Result<(), Failure> {
        let scale = self.options.scale.get();
        let rank = random.sample(self.accounts) as u128;
        let account = 1 + rank * u128::from(SCATTER_PRIME) % u128::from(get_account_count(scale));
        session.execute_script("BEGIN").await?;
        (self.options.script)
            .run_statements(session, account as i64, scale, random)
            .await?;
        session.execute_script("COMMIT").await
    }

    /// Its own latency is counted from the end of its idle time.
    async fn run_idle_session(self: Arc<Self>, end: Instant) -> Result<Vec<Attempt>, Failure> {
        let (mut session, mut attempts) = (self.open_session(0).await?, Vec::new());
        while Instant::now() < end {
            session.execute_script("BEGIN").await?;
            session.query_rows(INSERT_EVENT, &[0, 0]).await?;
            sleep(IDLE_TIME).await;
            let scheduled_at = Instant::now();
            session.execute_script("COMMIT").await?;
            attempts.push(Attempt {
                scheduled_at,
                ended_at: Instant::now(),
                is_committed: true,
            });
        }
        Ok(attempts)
    }

    async fn check_invariants(&self, commit_count: usize) -> Result<Vec<String>, Failure> {
        let (mut session, mut violations) = (self.open_session(0).await?, Vec::new());
        for (sql, expected) in self
            .options
            .script
            .list_invariants(commit_count as i64, self.options.isolation)
        {
            let actual = timeout(REQUEST_TIMEOUT, session.query_integer(&sql, &[])).await??;
            if actual != expected {
                violations.push(format!("{sql} returned {actual} instead of {expected}"));
            }
        }
        session.connection.close_session().await;
        Ok(violations)
    }
}

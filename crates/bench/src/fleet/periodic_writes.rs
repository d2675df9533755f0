//! Keeps databases awake, each with one session that writes at a fixed interval.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rand::RngExt;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::population::Population;
use crate::Error;
use crate::connection::Connection;

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const CONNECT_CONCURRENCY: usize = 16;

#[derive(Clone)]
pub struct WriteSchedule {
    pub interval: Duration,
    /// Whether each write is committed only before the next.
    pub is_commit_deferred: bool,
    /// Whether a failed write is repeated at once, and its wait goes on.
    pub is_retried: bool,
    pub end: watch::Receiver<Option<Instant>>,
}

/// One committed write. Its wait counts from `scheduled_at`.
pub struct Commit {
    pub scheduled_at: Instant,
    pub sent_at: Instant,
    pub completed_at: Instant,
}

/// A database's index, its commits and its session.
type Outcome = (usize, Vec<Commit>, Option<Connection>);

/// Returns once the databases with `indexes` are awake.
pub async fn start_writes(
    population: &Arc<Population>,
    indexes: Range<usize>,
    schedule: WriteSchedule,
) -> Result<JoinSet<Outcome>, Error> {
    let mut sessions = JoinSet::new();
    let connections = stream::iter(indexes).map(|index| open_session(population, index));
    let mut connections = connections.buffered(CONNECT_CONCURRENCY);
    while let Some((index, connection)) = connections.try_next().await? {
        let (population, schedule) = (Arc::clone(population), schedule.clone());
        sessions.spawn(write_periodically(population, index, connection, schedule));
    }
    Ok(sessions)
}

pub async fn open_session(
    population: &Population,
    index: usize,
) -> Result<(usize, Connection), Error> {
    match population.connect_to_database(index, index).await {
        Ok(connection) => Ok((index, connection)),
        Err(failure) => Err(population.convert_failure("connect to", index, failure)),
    }
}

/// Writes until one that was sent after `end` has committed. Returns the session too, so that its
/// database does not stop while others recover.
async fn write_periodically(
    population: Arc<Population>,
    index: usize,
    connection: Connection,
    WriteSchedule {
        interval,
        is_commit_deferred,
        is_retried,
        end,
    }: WriteSchedule,
) -> Outcome {
    let (mut commits, mut connection) = (Vec::new(), Some(connection));
    let mut scheduled_at = Instant::now() + interval.mul_f64(rand::rng().random());
    loop {
        sleep_until(scheduled_at).await;
        let (sent_at, end_time) = (Instant::now(), *end.borrow());
        let write = async {
            let connection = match &mut connection {
                Some(connection) => connection,
                absent => absent.insert(population.connect_to_database(index, index).await?),
            };
            if is_commit_deferred {
                connection.execute_script("COMMIT; BEGIN").await?;
            }
            population.write_counter(index, connection).await
        };
        let result = population.record_result(write.await);
        match &result {
            Ok(()) => commits.push(Commit {
                scheduled_at,
                sent_at,
                completed_at: Instant::now(),
            }),
            Err(failure) if failure.is_session_usable() => {}
            Err(_) => connection = None,
        }
        if end_time.is_some_and(|end_time| result.is_ok() || sent_at >= end_time + RECOVERY_TIMEOUT)
        {
            if let Some(connection) = connection.as_ref().filter(|_| is_commit_deferred) {
                let _ = population.record_result(connection.execute_script("COMMIT").await);
            }
            return (index, commits, connection);
        }
        match result {
            Err(_) if is_retried => sleep_until(sent_at + MIN_RETRY_INTERVAL).await,
            _ => scheduled_at += interval,
        }
    }
}

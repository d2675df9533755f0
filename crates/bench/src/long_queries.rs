//! Measures what repeated long queries cost the load on their database, and its neighbours.
//!
//! A round is a *control* window, then an equally long one in which sessions repeat an aggregate over a table of the
//! load's database. Another session keeps incrementing two distant rows of that table at once. So each answer shows
//! whether its query read one snapshot, and whether that had every acknowledged commit.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use serde::Serialize;
use tokio::time::{sleep, timeout};
use tokio_postgres::Config;

use crate::connection::{Connection, REQUEST_TIMEOUT};
use crate::error::Failure;
use crate::{Error, Load, Percentiles, Statements, Waits};

const QUERY: &str = "SELECT count(*), CAST(sum(item.amount) AS BIGINT)
    FROM report_items AS item JOIN report_items AS parent ON parent.id = item.parent_id";
const INCREMENT_INTERVAL: Duration = Duration::from_millis(20);
/// A prime, so that successive increments change different pages.
const INCREMENT_STRIDE: i64 = 7919;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LongQueryOptions {
    /// Pairs of rows that each query joins and aggregates
    #[arg(long = "row-pairs", value_name = "N", default_value = "300000")]
    pub pair_count: NonZeroU32,
    /// Sessions that repeat the query
    #[arg(long = "query-sessions", value_name = "N", default_value = "1")]
    pub query_session_count: NonZeroUsize,
    /// Pairs of windows
    #[arg(long = "rounds", value_name = "N", default_value = "10")]
    pub round_count: NonZeroUsize,
}

struct Window {
    time_ns: Range<u64>,
    commit_count: usize,
}

async fn measure_window<T>(load: &Load, activity: impl Future<Output = T>) -> (Window, T) {
    let (start_ns, initial_count) = (load.get_time_ns(), load.get_commit_count());
    let output = activity.await;
    let window = Window {
        time_ns: start_ns..load.get_time_ns(),
        commit_count: (load.get_commit_count() - initial_count) as usize,
    };
    (window, output)
}

#[derive(Default)]
pub struct Measurement {
    control_windows: Vec<Window>,
    windows: Vec<Window>,
    query_times: Vec<Duration>,
}

#[derive(Debug, Serialize)]
pub struct WindowReport {
    pub commits_per_second: f64,
    pub latency: Option<Percentiles>,
    pub neighbour_latency: Option<Percentiles>,
}

#[derive(Debug, Serialize)]
pub struct LongQueryReport {
    pub queries_per_second: f64,
    pub query_latency: Option<Percentiles>,
    pub with_queries: WindowReport,
    pub control: WindowReport,
}

fn compute_rate(count: usize, windows: &[Window]) -> f64 {
    let duration_ns: u64 = windows
        .iter()
        .map(|it| it.time_ns.end - it.time_ns.start)
        .sum();
    count as f64 / Duration::from_nanos(duration_ns).as_secs_f64()
}

fn summarize_windows(windows: &[Window], waits: &Waits, neighbour_waits: &Waits) -> WindowReport {
    let [waits, neighbour_waits] = [waits, neighbour_waits].map(|waits| {
        windows
            .iter()
            .flat_map(|window| waits.get_scheduled_in(window.time_ns.clone()))
    });
    WindowReport {
        commits_per_second: compute_rate(windows.iter().map(|it| it.commit_count).sum(), windows),
        latency: Percentiles::from_samples(waits.map(|it| it.get_duration())),
        neighbour_latency: Percentiles::from_samples(neighbour_waits.map(|it| it.get_duration())),
    }
}

impl Measurement {
    pub fn create_report(&self, waits: &Waits, neighbour_waits: &Waits) -> LongQueryReport {
        LongQueryReport {
            queries_per_second: compute_rate(self.query_times.len(), &self.windows),
            query_latency: Percentiles::from_samples(self.query_times.iter().copied()),
            with_queries: summarize_windows(&self.windows, waits, neighbour_waits),
            control: summarize_windows(&self.control_windows, waits, neighbour_waits),
        }
    }
}

fn check_answer(
    (row_count, sum): (i64, i64),
    pair_count: i64,
    increment_counts: RangeInclusive<i64>,
) -> Result<(), Failure> {
    if row_count == 2 * pair_count && sum % 2 == 0 && increment_counts.contains(&(sum / 2)) {
        return Ok(());
    }
    Err(Failure::WrongAnswer(format!(
        "the query found {row_count} rows with the sum {sum}, instead of {pair_count} pairs after {increment_counts:?} increments of a pair"
    )))
}

struct ReportTable<'a> {
    config: &'a Config,
    pair_count: i64,
    /// The acknowledged ones. At most one more is in flight.
    increment_count: Cell<i64>,
}

impl ReportTable<'_> {
    async fn increment_pairs(&self, connection: Connection) -> Result<Infallible, Failure> {
        loop {
            let id = self.increment_count.get() * INCREMENT_STRIDE % self.pair_count + 1;
            let other_id = id + self.pair_count;
            let sql = format!(
                "UPDATE report_items SET amount = amount + 1 WHERE id IN ({id}, {other_id})"
            );
            connection.execute_script(&sql).await?;
            self.increment_count.update(|count| count + 1);
            sleep(INCREMENT_INTERVAL).await;
        }
    }

    async fn time_query(&self, connection: &mut Connection) -> Result<Duration, Failure> {
        let (min_count, start) = (self.increment_count.get(), Instant::now());
        let rows = timeout(REQUEST_TIMEOUT, connection.query_rows(QUERY, &[])).await??;
        let [row] = &rows[..] else {
            return Err(Failure::WrongAnswer(format!(
                "the query returned {} rows instead of 1",
                rows.len()
            )));
        };
        check_answer(
            (row.try_get(0)?, row.try_get(1)?),
            self.pair_count,
            min_count..=self.increment_count.get() + 1,
        )?;
        Ok(start.elapsed())
    }

    async fn measure_rounds(
        &self,
        load: &Load,
        options: LongQueryOptions,
        duration: Duration,
    ) -> Result<Measurement, Failure> {
        let open_connection = |_| Connection::open(self.config, Statements::Named);
        let mut connections =
            try_join_all((0..options.query_session_count.get()).map(open_connection)).await?;
        let (mut measurement, query_times) = (Measurement::default(), RefCell::new(Vec::new()));
        // The load first works off the backlog from the creation of the table.
        sleep(duration).await;
        for _ in 0..options.round_count.get() {
            let (control_window, ()) = measure_window(load, sleep(duration)).await;
            let start = Instant::now();
            let repeat_query = async |connection: &mut Connection| {
                while start.elapsed() < duration {
                    let time = self.time_query(connection).await?;
                    query_times.borrow_mut().push(time);
                }
                Ok::<_, Failure>(())
            };
            let queries = try_join_all(connections.iter_mut().map(&repeat_query));
            let (window, result) = measure_window(load, queries).await;
            result?;
            measurement.control_windows.push(control_window);
            measurement.windows.push(window);
        }
        measurement.query_times = query_times.into_inner();
        Ok(measurement)
    }
}

/// `duration` is the length of each window.
pub async fn measure_long_queries(
    load: &Load,
    options: LongQueryOptions,
    duration: Duration,
) -> Result<Measurement, Error> {
    let database = load.get_databases().swap_remove(0);
    let table = ReportTable {
        config: &database.endpoints[0],
        pair_count: options.pair_count.get().into(),
        increment_count: Cell::new(0),
    };
    let measure = async {
        let connection = Connection::open(table.config, Statements::Unnamed).await?;
        let schema =
            "CREATE TABLE report_items (id INTEGER PRIMARY KEY, parent_id INTEGER, amount INTEGER)";
        connection.execute_script(schema).await?;
        let row_count = 2 * table.pair_count;
        let insert = format!(
            "INSERT INTO report_items SELECT i, i % 100 + 1, 0 FROM generate_series(1, {row_count}) AS s(i)"
        );
        connection.execute_script(&insert).await?;
        tokio::select! {
            Err(failure) = table.increment_pairs(connection) => Err(failure),
            result = table.measure_rounds(load, options, duration) => result,
        }
    };
    measure.await.map_err(|failure| Error::Sql {
        action: "run long queries on",
        database: database.name.clone(),
        failure,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_row_torn_snapshot_and_stale_snapshot_are_wrong_answers() {
        let answers = [(10, 6), (9, 6), (10, 7), (10, 4), (10, 10)];
        let verdicts = answers.map(|answer| check_answer(answer, 5, 3..=4).is_ok());
        assert_eq!(verdicts, [true, false, false, false, false]);
    }
}

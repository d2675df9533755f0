//! An application's mix of transactions on Zipf-distributed rows, in simulated time.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_engine::DatabaseConfig;
use tenure_protocol::SqlState;
use tokio::time::{Instant, sleep, sleep_until};

use crate::support::*;

const ROW_COUNT: u64 = 100_000;
const SESSION_COUNT: u64 = 300;
const READER_COUNT: u64 = 20;
const COMMITS_PER_SECOND: f64 = 2500.0;
const DURATION: Duration = Duration::from_secs(4);
const ROUND_TRIP_TIME: Duration = Duration::from_millis(1);
/// The wait of a reply until the log is durable.
const GATE_TIME: Duration = Duration::from_millis(2);

struct Load {
    fixture: Fixture,
    random: RefCell<SmallRng>,
    commits_per_second: f64,
    end: Instant,
    /// Of the transactions that ended before `end`.
    timely_count: Cell<usize>,
    latencies: RefCell<Vec<Duration>>,
    abort_count: Cell<usize>,
}

impl Load {
    fn choose_row(&self) -> u64 {
        let fraction = self.random.borrow_mut().random();
        (0.5 * (2.0 * ROW_COUNT as f64).powf(fraction)).round() as u64
    }

    fn format_select(&self, id: u64) -> String {
        format!("SELECT value FROM item WHERE id = {id}")
    }

    /// Each script increments one row.
    fn create_script(&self) -> Vec<String> {
        let (id, other_id) = (self.choose_row(), self.choose_row());
        let update = format!("UPDATE item SET value = value + 1 WHERE id = {id} RETURNING value");
        let mut random = self.random.borrow_mut();
        let mut script = match random.random_range(0..8) {
            0..4 => return vec![update],
            4 => vec![self.format_select(id), update],
            5 => vec![update, self.format_select(other_id)],
            _ => vec![update],
        };
        for _ in 0..random.random_range(0..4) {
            let index = [0, script.len()][random.random_range(0..2)];
            script.insert(index, "INSERT INTO event(value) VALUES (1)".into());
        }
        script[0].insert_str(0, "BEGIN;;");
        script.push("COMMIT".into());
        script
    }

    async fn send_statement(&self, client: &mut Client, sql: &str) -> Option<SqlState> {
        let completion = client.send_sql(sql).await;
        sleep(ROUND_TRIP_TIME + GATE_TIME * u32::from(completion.gate_lsn.is_some())).await;
        completion.reply.error.map(|error| error.state)
    }

    async fn run_writing_session(&self, sequence: u64) {
        let (mut client, mut due) = (
            Client::new(&self.fixture.database, sequence),
            Instant::now(),
        );
        while Instant::now() < self.end {
            let interval = -self.random.borrow_mut().random::<f64>().ln();
            due +=
                Duration::from_secs_f64(interval * SESSION_COUNT as f64 / self.commits_per_second);
            sleep_until(due).await;
            for sql in self.create_script() {
                if let Some(state) = self.send_statement(&mut client, &sql).await {
                    assert_eq!(state, SqlState::SERIALIZATION_FAILURE);
                    self.abort_count.update(|count| count + 1);
                    break;
                }
            }
            self.latencies.borrow_mut().push(due.elapsed());
            (self.timely_count).update(|count| count + usize::from(Instant::now() < self.end));
        }
    }

    /// Sends the same text as the transactions that read and then update.
    async fn run_reading_session(&self, sequence: u64) {
        let mut client = Client::new(&self.fixture.database, SESSION_COUNT + sequence);
        while Instant::now() < self.end {
            client.query("BEGIN").await;
            for _ in 0..10 {
                client.query(&self.format_select(self.choose_row())).await;
                sleep(Duration::from_millis(100)).await;
            }
            client.query("COMMIT").await;
        }
    }
}

/// Checks that no increment is lost, and that at most 0.1% of the transactions abort.
async fn run_load(commits_per_second: f64) -> Load {
    let schema = format!(
        "CREATE TABLE item(id INTEGER PRIMARY KEY, value INTEGER);; CREATE TABLE event(value INTEGER);;\
         INSERT INTO item SELECT i, 0 FROM {}",
        format_series(ROW_COUNT)
    );
    let config = DatabaseConfig {
        time_slice: Duration::MAX,
        ..DatabaseConfig::default()
    };
    let load = Load {
        fixture: Fixture::create_with_config(config, &schema).await,
        random: RefCell::new(SmallRng::seed_from_u64(0)),
        commits_per_second,
        end: Instant::now() + DURATION,
        timely_count: Cell::new(0),
        latencies: RefCell::default(),
        abort_count: Cell::new(0),
    };
    tokio::join!(
        join_all((0..SESSION_COUNT).map(|sequence| load.run_writing_session(sequence))),
        join_all((0..READER_COUNT).map(|sequence| load.run_reading_session(sequence))),
    );
    let (count, abort_count) = (load.latencies.borrow().len(), load.abort_count.get());
    let [mut client] = load.fixture.connect();
    let total = client.query("SELECT sum(value) FROM item").await;
    assert_eq!(total, [(count - abort_count).to_string()]);
    assert!(
        abort_count <= count / 1000,
        "{abort_count} of {count} aborted"
    );
    load
}

#[tokio::test(start_paused = true)]
async fn hot_rows_cause_few_aborts_and_no_backlog() {
    let mut latencies = run_load(COMMITS_PER_SECOND).await.latencies.take();
    latencies.sort_unstable();
    assert!(latencies[latencies.len() * 99 / 100] < 100 * ROUND_TRIP_TIME);
}

/// Most sessions then wait for the hottest row, some of them while they hold other hot rows.
#[tokio::test(start_paused = true)]
async fn backlog_causes_few_aborts_and_is_served_faster_than_the_usual_load() {
    let load = run_load(10.0 * COMMITS_PER_SECOND).await;
    let commits_per_second = load.timely_count.get() as f64 / DURATION.as_secs_f64();
    assert!(
        commits_per_second > 1.5 * COMMITS_PER_SECOND,
        "{commits_per_second}"
    );
}

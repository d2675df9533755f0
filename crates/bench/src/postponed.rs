//! Postpones a handoff of the busiest database for a long time, and measures what that costs others.
//!
//! A round is a *control* window, then an equally long one in which a read-only transaction stays
//! open and sessions with temp tables overlap, so that some session always pins. The last of them
//! then closes, and the transaction moves with its snapshot.

use std::ops::Range;
use std::time::Duration;

use reqwest::Method;
use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use crate::connection::{Connection, REQUEST_TIMEOUT};
use crate::error::Failure;
use crate::tables::{Table, get_column};
use crate::{AdminClient, Database, Error, Load, Percentiles, Statements, Waits};

/// How often a pinning session is replaced.
const PIN_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct PostponedOptions {
    pub round_count: usize,
    /// The length of each window.
    pub duration: Duration,
}

pub struct Round {
    control_window_ns: Range<u64>,
    window_ns: Range<u64>,
    completion_time: Duration,
}

#[derive(Debug, Serialize)]
pub struct RoundReport {
    pub latency: Option<Percentiles>,
    pub control_latency: Option<Percentiles>,
    /// From the client ending the last blocker until the admin API showed `completed`.
    pub completion_ms: f64,
}

impl Round {
    pub fn create_report(&self, waits: &Waits) -> RoundReport {
        RoundReport {
            latency: waits.compute_latency(&self.window_ns),
            control_latency: waits.compute_latency(&self.control_window_ns),

            completion_ms: self.completion_time.as_micros() as f64 / 1e3,
        }
    }
}

pub async fn measure_rounds(
    load: &Load,
    admin: &AdminClient,
    options: &PostponedOptions,
) -> Result<Vec<Round>, Error> {
    let mut rounds = Vec::new();
    for _ in 0..options.round_count {
        rounds.push(measure_round(load, admin, options.duration).await?);
    }
    Ok(rounds)
}

async fn measure_round(
    load: &Load,
    admin: &AdminClient,
    duration: Duration,
) -> Result<Round, Error> {
    let database = &load.get_databases()[0];
    let convert_failure = |failure| Error::Sql {
        action: "postpone a handoff of",
        database: database.name.clone(),
        failure,
    };
    let control_start_ns = load.get_time_ns();
    sleep(duration).await;
    let control_window_ns = control_start_ns..load.get_time_ns();

    let blockers = Blockers::open(database, load.get_table()).await;
    let mut blockers = blockers.map_err(convert_failure)?;
    let start_ns = load.get_time_ns();
    let path = format!("/v1/databases/{}/handoffs", database.name);
    let handoff = admin
        .call_api(Method::POST, &path, Some(&json!({})))
        .await?;
    let path = format!("{path}/{}", handoff["id"].to_string().trim_matches('"'));
    blockers
        .rotate_pins(database, duration)
        .await
        .map_err(convert_failure)?;
    let window_ns = start_ns..load.get_time_ns();
    wait_for_state(admin, &path, "postponed").await?;
    let end_time = Instant::now();
    blockers.pinning.close_session().await;
    wait_for_state(admin, &path, "completed").await?;
    let completion_time = end_time.elapsed();
    check_snapshot(&mut blockers.reader, blockers.table, blockers.change_count)
        .await
        .map_err(convert_failure)?;
    // The new writer's first second belongs to the handoff, not to the next control window.
    sleep(duration.min(Duration::from_secs(1))).await;
    Ok(Round {
        control_window_ns,
        window_ns,

        completion_time,
    })
}

async fn wait_for_state(
    admin: &AdminClient,
    path: &str,
    expected: &'static str,
) -> Result<(), Error> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    loop {
        let status = admin.call_api(Method::GET, path, None).await?;
        match status["state"].as_str() {
            Some(state) if state == expected => return Ok(()),
            Some("preparing" | "postponed" | "draining") if Instant::now() < deadline => {}
            _ => return Err(Error::HandoffState { expected, status }),
        }
        sleep(POLL_INTERVAL).await;
    }
}

struct Blockers {
    reader: Connection,
    pinning: Connection,
    table: Table,
    /// What the reader's snapshot held at its start.
    change_count: i64,
}

impl Blockers {
    async fn open(database: &Database, table: Table) -> Result<Self, Failure> {
        let mut reader = open_session(database, "BEGIN READ ONLY").await?;
        Ok(Self {
            change_count: count_changes(&mut reader, table).await?,
            reader,
            pinning: open_pinning_session(database).await?,
            table,
        })
    }

    async fn rotate_pins(
        &mut self,
        database: &Database,
        duration: Duration,
    ) -> Result<(), Failure> {
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            let next = open_pinning_session(database).await?;
            std::mem::replace(&mut self.pinning, next)
                .close_session()
                .await;
            sleep_until(deadline.min(Instant::now() + PIN_INTERVAL)).await;
        }
        Ok(())
    }
}

async fn check_snapshot(
    reader: &mut Connection,
    table: Table,
    expected: i64,
) -> Result<(), Failure> {
    let actual = count_changes(reader, table).await?;
    if actual == expected {
        return Ok(());
    }
    let message = format!("a read-only transaction summed {expected}, and later {actual}");
    Err(Failure::WrongAnswer(message))
}

/// Returns a sum that every write of the load increases.
async fn count_changes(reader: &mut Connection, table: Table) -> Result<i64, Failure> {
    let sql = match table {
        Table::Item => "SELECT coalesce(sum(version + 1), 0)::bigint AS total FROM item",
        Table::Tree { .. } => "SELECT coalesce(sum(version + 1), 0)::bigint AS total FROM item_0",
        Table::List => "SELECT coalesce(sum(length(elements)), 0) AS total FROM list",
    };
    let rows = tokio::time::timeout(REQUEST_TIMEOUT, reader.query_rows(sql, &[])).await??;
    let row = rows
        .first()
        .ok_or_else(|| Failure::WrongAnswer(format!("{sql} returned no row")))?;
    get_column(row, "total")
}

async fn open_pinning_session(database: &Database) -> Result<Connection, Failure> {
    open_session(database, "CREATE TEMP TABLE scratch (n INTEGER)").await
}

async fn open_session(database: &Database, script: &str) -> Result<Connection, Failure> {
    let connection = Connection::open(&database.endpoints[0], Statements::Unnamed).await?;
    connection.execute_script(script).await?;
    Ok(connection)
}

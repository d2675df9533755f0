//! `tenure-bench wake`: compares the wakes, handoffs and cold scans of databases of different sizes.
//!
//! The databases take turns, so that noise affects them alike. Each needs the table
//! `item (id BIGINT PRIMARY KEY, version BIGINT, payload TEXT)` with ids from 1 on, which it updates.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use reqwest::Method;
use serde_json::json;
use tenure_bench::{AdminClient, Error, Percentiles};
use tokio::time::{Instant, sleep};
use tokio_postgres::{Client, Config, NoTls};

use crate::arguments::TargetArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
const ADMIN_TIMEOUT: Duration = Duration::from_secs(60);
/// Reading this many rows fills a small writer's cache, which a handoff then has to move.
const WARMUP_ROW_COUNT: i64 = 100_000;
/// The updates during a handoff go to these rows, which are cached.
const UPDATED_ROW_COUNT: i64 = 1000;

#[derive(clap::Args)]
#[group(skip)]
pub struct WakeArguments {
    /// Connection URL of a database with the table `item`, which is stopped, moved and updated
    #[arg(required = true, value_name = "DATABASE_URL")]
    databases: Vec<Config>,
    /// Wakes and handoffs of each database
    #[arg(long = "rounds", value_name = "N", default_value_t = 20)]
    round_count: u32,
    /// First time one full scan of each database, from a stop
    #[arg(long)]
    scan: bool,
    #[command(flatten)]
    target: TargetArguments,
}

struct Database<'a> {
    admin: &'a AdminClient,
    config: &'a Config,
    name: &'a str,
    samples: BTreeMap<&'static str, Vec<Duration>>,
}

pub async fn run_wake_command(arguments: WakeArguments, json: bool) -> Result<bool> {
    let target = arguments.target.resolve_target()?;
    let mut databases = Vec::new();
    for config in &arguments.databases {
        let mut database = Database {
            admin: target.get_admin()?,
            config,
            name: config.get_dbname().context("a URL has no database name")?,
            samples: BTreeMap::new(),
        };
        if arguments.scan {
            database.measure_scan().await?;
        }
        databases.push(database);
    }
    for _ in 0..arguments.round_count {
        for database in &mut databases {
            let client = database.measure_wake().await?;
            database.measure_handoff(&client).await?;
        }
    }
    for Database { name, samples, .. } in databases {
        for (figure, samples) in samples {
            let percentiles = Percentiles::from_samples(samples).expect("a figure has a sample");
            match json {
                true => println!("{}", json!({"database": name, figure: percentiles})),
                false => println!("{name:12} {figure:20} {percentiles}"),
            }
        }
    }
    Ok(true)
}

impl Database<'_> {
    fn record_sample(&mut self, figure: &'static str, duration: Duration) {
        self.samples.entry(figure).or_default().push(duration);
    }

    /// Returns a new session, and the time at which it began to wake the database.
    async fn stop_and_connect(&self) -> Result<(Client, Instant)> {
        let path = format!("/v1/databases/{}/stop", self.name);
        let deadline = Instant::now() + ADMIN_TIMEOUT;
        while let Err(error) = self.admin.call_api(Method::POST, &path, None).await {
            let is_in_use = matches!(error, Error::AdminRefused { status: 409, .. });
            ensure!(is_in_use && Instant::now() < deadline, error);
        }
        let start_time = Instant::now();
        let (client, connection) = self.config.connect(NoTls).await?;
        tokio::spawn(connection);
        Ok((client, start_time))
    }

    async fn measure_scan(&mut self) -> Result<()> {
        let (client, start_time) = self.stop_and_connect().await?;
        client.batch_execute("SET statement_timeout = 0").await?;
        query_integer(&client, "SELECT CAST(sum(version) AS BIGINT) FROM item").await?;
        self.record_sample("scan", start_time.elapsed());
        Ok(())
    }

    /// A wake ends with the answer to a query of the last row, which needs a path through the table.
    async fn measure_wake(&mut self) -> Result<Client> {
        let (client, start_time) = self.stop_and_connect().await?;
        query_integer(&client, "SELECT max(id) FROM item").await?;
        self.record_sample("wake", start_time.elapsed());
        Ok(client)
    }

    async fn measure_handoff(&mut self, client: &Client) -> Result<()> {
        let sql = format!("SELECT count(version) FROM item WHERE id <= {WARMUP_ROW_COUNT}");
        query_integer(client, &sql).await?;
        let (start_time, mut longest_wait) = (Instant::now(), Duration::ZERO);
        let handoff = self.run_handoff();
        let mut handoff = std::pin::pin!(handoff);
        let mut total_time = None;
        while total_time.is_none() {
            let id = rand::random_range(1..=UPDATED_ROW_COUNT);
            let sql = format!("UPDATE item SET version = version + 1 WHERE id = {id}");
            let send_time = Instant::now();
            let mut update = std::pin::pin!(client.batch_execute(&sql));
            tokio::select! {
                result = &mut update => result?,
                result = &mut handoff => {
                    total_time = Some(result.map(|()| start_time.elapsed())?);
                    update.await?;
                }
            }
            longest_wait = longest_wait.max(send_time.elapsed());
        }
        self.record_sample("handoff", total_time.unwrap_or_default());
        self.record_sample("handoff_longest_wait", longest_wait);
        Ok(())
    }

    fn run_handoff(&self) -> impl Future<Output = Result<()>> + use<> {
        let admin = self.admin.clone();
        let path = format!("/v1/databases/{}/handoffs", self.name);
        async move {
            let deadline = Instant::now() + ADMIN_TIMEOUT;
            let mut handoff = admin.call_api(Method::POST, &path, None).await?;
            let path = format!("{path}/{}", handoff["id"]);
            while handoff["state"] != "completed" {
                if handoff["state"] == "failed" || Instant::now() >= deadline {
                    bail!("the handoff did not complete: {handoff}");
                }
                sleep(POLL_INTERVAL).await;
                handoff = admin.call_api(Method::GET, &path, None).await?;
            }
            Ok(())
        }
    }
}

async fn query_integer(client: &Client, sql: &str) -> Result<i64> {
    let rows = client.query_typed(sql, &[]).await?;
    Ok(rows
        .first()
        .context("the query returned no row")?
        .try_get(0)?)
}

//! Times a transaction of four statements with a delay between the zones: through the gateway that
//! woke the database, through another zone's, and there again once the writer has followed.

use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use reqwest::Method;
use serde::Serialize;
use serde_json::json;

use super::Zones;
use crate::connection::Connection;
use crate::error::Failure;
use crate::{
    Database, Error, Impairment, LoadOptions, LocalNodes, Percentiles, Statements, Target,
};

const SAMPLE_COUNT: usize = 200;
const MOVE_TIMEOUT: Duration = Duration::from_secs(40);
const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS counter (id integer PRIMARY KEY, value bigint); \
    INSERT INTO counter VALUES (1, 0) ON CONFLICT DO NOTHING";

#[derive(Debug, Serialize)]
pub struct ZoneLatencyReport {
    pub first_gateway: Option<Percentiles>,
    pub second_gateway: Option<Percentiles>,
    /// From the change of the gateway. `None` if the writer stayed in its zone.
    pub moved_after_ms: Option<u128>,
    pub second_gateway_after_move: Option<Percentiles>,
}

impl fmt::Display for ZoneLatencyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, latency) in [
            ("the gateway that woke it", self.first_gateway),
            ("another zone's gateway", self.second_gateway),
            ("the same, afterwards", self.second_gateway_after_move),
        ] {
            latency.map_or(Ok(()), |it| writeln!(formatter, "{label:26}{it}"))?;
        }
        match self.moved_after_ms {
            Some(time_ms) => write!(formatter, "the writer changed its zone after {time_ms} ms"),
            None => write!(
                formatter,
                "the writer stayed in its zone for {MOVE_TIMEOUT:?}"
            ),
        }
    }
}

/// Increments a counter, and checks each value that it reads.
struct CounterClient<'a> {
    database: &'a Database,
    expected_value: i64,
}

impl CounterClient<'_> {
    async fn measure_latency(
        &mut self,
        gateway_index: usize,
    ) -> Result<Option<Percentiles>, Error> {
        let database = self.database;
        let measure = async {
            let mut connection =
                Connection::open(&database.endpoints[gateway_index], Statements::Unnamed).await?;
            connection.execute_script(SCHEMA).await?;
            let mut latencies = Vec::new();
            for _ in 0..SAMPLE_COUNT {
                let started_at = Instant::now();
                self.run_transaction(&mut connection).await?;
                latencies.push(started_at.elapsed());
            }
            connection.close_session().await;
            Ok(Percentiles::from_samples(latencies))
        };
        measure.await.map_err(|failure| Error::Sql {
            action: "write to",
            database: database.name.clone(),
            failure,
        })
    }

    async fn run_transaction(&mut self, connection: &mut Connection) -> Result<(), Failure> {
        connection.execute_script("BEGIN").await?;
        for _ in 0..2 {
            let rows = connection
                .query_rows("SELECT value FROM counter WHERE id = 1", &[])
                .await?;
            let actual = rows
                .first()
                .map(|row| row.try_get::<_, i64>(0))
                .transpose()?;
            if actual != Some(self.expected_value) {
                let message = format!("the counter is {actual:?}, not {}", self.expected_value);
                return Err(Failure::WrongAnswer(message));
            }
            connection
                .execute_script("UPDATE counter SET value = value + 1 WHERE id = 1")
                .await?;
            self.expected_value += 1;
        }
        connection.execute_script("COMMIT").await
    }
}

/// Restarts every node of the cluster in `data_dir` behind a proxy. The nodes end with this process.
pub async fn measure_zone_latency(
    data_dir: &Path,
    round_trip: Duration,
) -> Result<ZoneLatencyReport, Error> {
    let target = Target::from_data_dir(data_dir)?;
    let (admin, mut nodes) = (target.get_admin()?, LocalNodes::from_data_dir(data_dir)?);
    let zones = Zones::fetch(admin).await?;
    let proxies = nodes
        .restart_behind_proxies(admin, &nodes.list_ids())
        .await?;
    for (zone, ids) in &zones.0 {
        proxies.impair_links(
            ids,
            &zones.list_nodes_outside(zone),
            Impairment::Delay(round_trip),
        );
    }
    let name = format!("zones_{:08x}", rand::random::<u32>());
    let path = format!("/v1/databases/{name}");
    let database = &target
        .create_database(name, &LoadOptions::default())
        .await?;
    admin
        .call_api(Method::PATCH, &path, Some(&json!({ "autoscale": true })))
        .await?;
    let fetch_zone =
        async || zones.find_zone(&admin.call_api(Method::GET, &path, None).await?["node"]);

    // `tenure up` assigns consecutive gateways to different zones. Placement by load alone would
    // choose the zone of gateway 0.
    let mut client = CounterClient {
        database,
        expected_value: 0,
    };
    let first_gateway = client.measure_latency(1).await?;
    let (first_zone, changed_at) = (fetch_zone().await?, Instant::now());
    let second_gateway = client.measure_latency(2).await?;
    let mut moved_after_ms = None;
    while moved_after_ms.is_none() && changed_at.elapsed() < MOVE_TIMEOUT {
        client.measure_latency(2).await?;
        moved_after_ms =
            (fetch_zone().await? != first_zone).then(|| changed_at.elapsed().as_millis());
    }
    Ok(ZoneLatencyReport {
        first_gateway,
        second_gateway,
        moved_after_ms,
        second_gateway_after_move: client.measure_latency(2).await?,
    })
}

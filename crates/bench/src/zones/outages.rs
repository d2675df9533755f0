//! Kills, pauses or cuts off the leader's zone under a running load, and measures the longest time
//! for which each database commits nothing.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use nix::sys::signal::Signal;
use reqwest::Method;
use serde::Serialize;
use serde_json::Value;
use tenure_checker::{Outcome, Transaction};
use tokio::time::sleep;

use super::Zones;
use crate::local_nodes::wait_for_node_state;
use crate::{AdminClient, Error, Impairment, Load, LoadResult, LocalNodes, Percentiles, Proxies};

const PERIOD_AFTER_RECOVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum ZoneFault {
    Kill,
    Pause,
    /// From the other zones. Every node runs behind a proxy, and ends with the measurement
    CutOff,
}

pub struct ZoneOutages {
    admin: AdminClient,
    nodes: LocalNodes,
    zones: Zones,
    fault: ZoneFault,
    /// Present for [`ZoneFault::CutOff`].
    proxies: Option<Proxies>,
}

pub struct OutageMeasurement {
    zone: String,
    database_count: usize,
    lost_writer_count: usize,
    false_failover_count: usize,
    outage_ns: Range<u64>,
    recovery_ns: Range<u64>,
}

#[derive(Debug, Serialize)]
pub struct OutageReport {
    pub zone: String,
    pub lost_writer_count: usize,
    /// The writers in other zones that were replaced during the outage.
    pub false_failover_count: usize,
    /// Over the databases, of each one's longest time without a commit.
    pub commit_gap: Option<Percentiles>,
    /// The same, from the zone's return until two seconds after all its nodes are up.
    pub recovery_commit_gap: Option<Percentiles>,
}

impl ZoneOutages {
    /// Call it before the load starts, since it may restart every node.
    pub async fn prepare(
        admin: &AdminClient,
        mut nodes: LocalNodes,
        fault: ZoneFault,
    ) -> Result<Self, Error> {
        let (zones, ids) = (Zones::fetch(admin).await?, nodes.list_ids());
        let proxies = match fault {
            ZoneFault::CutOff => Some(nodes.restart_behind_proxies(admin, &ids).await?),
            ZoneFault::Kill | ZoneFault::Pause => None,
        };
        Ok(Self {
            admin: admin.clone(),
            nodes,
            zones,
            fault,
            proxies,
        })
    }

    pub async fn measure_outage(
        &mut self,
        load: &Load,
        duration: Duration,
    ) -> Result<OutageMeasurement, Error> {
        let mut nodes = self.admin.list_nodes().await?.into_iter();
        let leader = nodes.find(|node| node["is_leader"] == true);
        let zone = self
            .zones
            .find_zone(&leader.unwrap_or_default()["id"])?
            .to_owned();
        let ids = self.zones.0[&zone].clone();
        let writers = self.fetch_writer_nodes(load).await?.into_iter();
        let (lost, surviving): (Vec<_>, Vec<_>) =
            writers.partition(|(_, node)| ids.iter().any(|id| node == id));

        let start_ns = load.get_time_ns();
        self.start_outage(&zone)?;
        sleep(duration).await;
        // Otherwise the `up` that follows could be the old state.
        self.wait_for_state(&ids, "down").await?;
        let writers = self.fetch_writer_nodes(load).await?;
        let end_ns = load.get_time_ns();
        self.end_outage(&ids)?;
        self.wait_for_state(&ids, "up").await?;
        sleep(PERIOD_AFTER_RECOVERY).await;
        let is_replaced = |(name, node): &&(String, Value)| writers.get(name) != Some(node);
        Ok(OutageMeasurement {
            zone,
            database_count: load.get_databases().len(),
            lost_writer_count: lost.len(),
            false_failover_count: surviving.iter().filter(is_replaced).count(),
            outage_ns: start_ns..end_ns,
            recovery_ns: end_ns..load.get_time_ns(),
        })
    }

    fn start_outage(&mut self, zone: &str) -> Result<(), Error> {
        let ids = &self.zones.0[zone];
        if let Some(proxies) = &self.proxies {
            let other_ids = self.zones.list_nodes_outside(zone);
            proxies.impair_links(ids, &other_ids, Impairment::Cut);
            proxies.impair_links(&other_ids, ids, Impairment::Cut);
        }
        ids.iter().try_for_each(|id| match self.fault {
            ZoneFault::Kill => self.nodes.send_signal(id, Signal::SIGKILL),
            ZoneFault::Pause => self.nodes.send_signal(id, Signal::SIGSTOP),
            ZoneFault::CutOff => Ok(()),
        })
    }

    fn end_outage(&mut self, ids: &[String]) -> Result<(), Error> {
        self.proxies.iter().for_each(Proxies::heal_links);
        ids.iter().try_for_each(|id| match self.fault {
            ZoneFault::Kill => self.nodes.start_node(id),
            ZoneFault::Pause => self.nodes.send_signal(id, Signal::SIGCONT),
            ZoneFault::CutOff => Ok(()),
        })
    }

    async fn wait_for_state(&self, ids: &[String], state: &str) -> Result<(), Error> {
        for id in ids {
            wait_for_node_state(&self.admin, id, state).await?;
        }
        Ok(())
    }

    /// Returns the node of each database of `load`, by its name.
    async fn fetch_writer_nodes(&self, load: &Load) -> Result<BTreeMap<String, Value>, Error> {
        let mut nodes = BTreeMap::new();
        for database in load.get_databases() {
            let path = format!("/v1/databases/{}", database.name);
            let mut status = self.admin.call_api(Method::GET, &path, None).await?;
            nodes.insert(database.name, status["node"].take());
        }
        Ok(nodes)
    }
}

impl OutageMeasurement {
    pub fn create_report(&self, result: &LoadResult) -> OutageReport {
        let compute_gaps = |window_ns| {
            let transactions = &result.history.transactions;
            Percentiles::from_samples(list_commit_gaps(
                transactions,
                self.database_count,
                window_ns,
            ))
        };
        OutageReport {
            zone: self.zone.clone(),
            lost_writer_count: self.lost_writer_count,
            false_failover_count: self.false_failover_count,
            commit_gap: compute_gaps(&self.outage_ns),
            recovery_commit_gap: compute_gaps(&self.recovery_ns),
        }
    }
}

/// Returns, for each database, the longest part of `window_ns` in which no commit was acknowledged.
fn list_commit_gaps(
    transactions: &[Transaction],
    database_count: usize,
    window_ns: &Range<u64>,
) -> Vec<Duration> {
    let mut times_ns = vec![vec![window_ns.start, window_ns.end]; database_count];
    for transaction in transactions {
        if transaction.outcome == Outcome::Committed && window_ns.contains(&transaction.complete_ns)
        {
            times_ns[transaction.session as usize % database_count].push(transaction.complete_ns);
        }
    }
    let find_longest_gap = |mut times_ns: Vec<u64>| {
        times_ns.sort_unstable();
        let gaps_ns = times_ns.windows(2).map(|pair| pair[1] - pair[0]);
        Duration::from_nanos(gaps_ns.max().unwrap_or(0))
    };
    times_ns.into_iter().map(find_longest_gap).collect()
}

impl fmt::Display for OutageReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let get_max_ms = |gaps: Option<Percentiles>| gaps.map_or(0.0, |it| it.max_ms);
        write!(
            formatter,
            "{} writers lost, {} false failovers; longest time without a commit {:.0} ms, and {:.0} ms on its return",
            self.lost_writer_count,
            self.false_failover_count,
            get_max_ms(self.commit_gap),
            get_max_ms(self.recovery_commit_gap),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_ends_only_with_a_commit_of_the_same_database() {
        let transactions = [
            (0, 20, Outcome::Committed),
            (1, 50, Outcome::Unknown),
            (2, 80, Outcome::Committed),
            (1, 150, Outcome::Committed),
        ];
        let transactions = transactions.map(|(session, complete_ns, outcome)| Transaction {
            session,
            invoke_ns: 0,
            complete_ns,
            outcome,
            operations: Vec::new(),
        });
        let expected = [60, 90].map(Duration::from_nanos);
        assert_eq!(list_commit_gaps(&transactions, 2, &(10..100)), expected);
    }
}

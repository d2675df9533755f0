//! Finds the writers that are in another zone than most of their requests, or than their page server.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use smol_str::SmolStr;
use tenure_protocol::{DatabaseId, Role, WriterId};

use super::LoadReports;
use crate::catalog::{Catalog, Database, DatabaseCommand};
use crate::planner::has_effect;

const ROUNDS_PER_WINDOW: u64 = 10;
/// A zone must dominate this many consecutive windows.
const MIN_WINDOW_COUNT: u32 = 2;
/// In one window. It keeps the random split of a few requests from counting as dominance.
const MIN_REQUEST_COUNT_GAP: u64 = 20;
/// Fewer reads across zones cost less than a page server with a cold cache.
const MIN_FETCHED_PAGE_COUNT: u64 = 64;
const MAX_LOCALIZATIONS_PER_ROUND: usize = 64;

/// It has only the writers with a request in their current or previous window.
#[derive(Clone, Debug, Default)]
pub(super) struct Locality {
    round_count: u64,
    traffic: BTreeMap<DatabaseId, Traffic>,
    /// The databases that have fetched enough pages to deserve a page server in their zone.
    reading_ids: BTreeSet<DatabaseId>,
}

#[derive(Clone, Debug, Default)]
struct Traffic {
    writer: WriterId,
    /// By the gateway's zone, in the current window.
    request_counts: Vec<(SmolStr, u64)>,
    /// The zone with the most requests, and the number of consecutive windows for which it had them.
    dominant_zone: Option<(SmolStr, u32)>,
    fetched_page_count: u64,
}

fn get_writer_zone<'a>(catalog: &'a Catalog, database: &Database) -> Option<&'a str> {
    catalog.get_nodes()[&database.get_assignment()?.writer.location.node.id].get_zone()
}

impl Traffic {
    fn add_requests(&mut self, zone: &str, count: u64) {
        match self.request_counts.iter_mut().find(|(it, _)| it == zone) {
            Some((_, total)) => *total += count,
            None => self.request_counts.push((zone.into(), count)),
        }
    }

    /// The writer's zone dominates, unless another has over one and a half times its requests.
    fn finish_window(&mut self, writer_zone: &str) {
        self.add_requests(writer_zone, 0);
        let top_entry =
            self.request_counts
                .drain(..)
                .max_by_key(|(zone, count)| match zone == writer_zone {
                    true => count + count / 2 + MIN_REQUEST_COUNT_GAP,
                    false => *count,
                });
        let previous = self.dominant_zone.take();
        self.dominant_zone = top_entry.map(|(zone, _)| {
            let previous = previous.filter(|(it, _)| *it == zone);
            (
                zone,
                previous.map_or(1, |(_, count)| count.saturating_add(1)),
            )
        });
    }
}

impl Locality {
    pub fn record_reports(&mut self, catalog: &Catalog, reports: &LoadReports) {
        self.round_count += 1;
        let gateways = catalog.get_nodes().iter_role(Role::Gateway);
        let zones =
            FxHashMap::from_iter(gateways.filter_map(|it| Some((it.incarnation, it.get_zone()?))));
        let loads = reports.values().flat_map(|report| &report.writers);
        for load in loads.filter(|_| !zones.is_empty()) {
            let traffic = self.traffic.entry(load.database).or_default();
            if traffic.writer < load.writer {
                *traffic = Traffic::default();
                traffic.writer = load.writer;
            }
            for (gateway, count) in &load.gateway_request_counts {
                if let Some(zone) = zones.get(gateway) {
                    traffic.add_requests(zone, *count);
                }
            }
            traffic.fetched_page_count += load.fetched_page_count;
        }
        // The windows of different databases end in different rounds, which spreads the work.
        let phase = self.round_count % ROUNDS_PER_WINDOW;
        self.traffic.retain(|id, traffic| {
            if id.0 % ROUNDS_PER_WINDOW != phase {
                return true;
            }
            if traffic.fetched_page_count >= MIN_FETCHED_PAGE_COUNT {
                traffic.fetched_page_count = 0;
                self.reading_ids.insert(*id);
            }
            let zone = (catalog.get_database(*id))
                .filter(|_| !traffic.request_counts.is_empty())
                .and_then(|database| get_writer_zone(catalog, database));
            zone.inspect(|zone| traffic.finish_window(zone)).is_some()
        });
    }

    pub fn has_traffic(&self, id: DatabaseId) -> bool {
        self.traffic.contains_key(&id)
    }

    /// Iterates over the databases whose writer should move, each with its target zone.
    pub fn iter_remote_writers<'a>(
        &'a self,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = (&'a Database, &'a str)> {
        self.traffic.iter().filter_map(|(id, traffic)| {
            let (zone, window_count) = traffic.dominant_zone.as_ref()?;
            let database = catalog.get_database(*id)?;
            (*window_count >= MIN_WINDOW_COUNT && get_writer_zone(catalog, database)? != zone)
                .then_some((database, zone.as_str()))
        })
    }

    /// Returns the databases to propose [`DatabaseCommand::LocalizePageServers`] for.
    pub fn take_remote_readers(&mut self, catalog: &Catalog) -> Vec<DatabaseId> {
        let command = DatabaseCommand::LocalizePageServers;
        let is_remote = |id: &DatabaseId| {
            (catalog.get_database(*id)).is_some_and(|it| has_effect(catalog, it, &command))
        };
        std::iter::from_fn(|| self.reading_ids.pop_first())
            .filter(|id| catalog.requires_placements() && is_remote(id))
            .take(MAX_LOCALIZATIONS_PER_ROUND)
            .collect()
    }
}

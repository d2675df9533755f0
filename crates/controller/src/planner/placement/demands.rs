//! The measured utilization of each compute thread, and the demand of the writers placed there since.

use std::collections::BTreeMap;

use tenure_protocol::{DatabaseId, NodeId};

/// Threads within one such step of utilization count as equal, so that the number of writers decides.
const LEVEL_STEP: f64 = 0.25;
/// About a writer's start, spread over half a second. So a mass failover fills no thread before the others.
const MIN_DEMAND: f64 = 0.002;
/// Each measurement, four a second, leaves this much of the demand of earlier placements.
const RESERVATION_DECAY: f64 = 0.85;

#[derive(Clone, Copy, Debug, Default)]
struct Thread {
    utilization: f64,
    /// How much longer work takes on its host, less 1.
    extra_cost: f64,
    reserved: f64,
}

#[derive(Clone, Debug, Default)]
pub struct ThreadDemands {
    /// Indexed by shard.
    threads: BTreeMap<NodeId, Vec<Thread>>,
    /// In threads. It has only the busy databases.
    databases: BTreeMap<DatabaseId, f64>,
}

impl ThreadDemands {
    pub(super) const fn new() -> Self {
        Self {
            threads: BTreeMap::new(),
            databases: BTreeMap::new(),
        }
    }

    pub fn set_thread(&mut self, node: &NodeId, shard: u16, utilization: f64, slowdown: f64) {
        let thread = self.get_thread_mut(node, shard);
        (thread.utilization, thread.extra_cost) = (utilization, slowdown - 1.0);
    }

    pub fn set_database(&mut self, id: DatabaseId, demand: f64) {
        self.databases.insert(id, demand);
    }

    fn get_thread_mut(&mut self, node: &NodeId, shard: u16) -> &mut Thread {
        let threads = self.threads.entry(node.clone()).or_default();
        threads.resize(threads.len().max(usize::from(shard) + 1), Thread::default());
        &mut threads[usize::from(shard)]
    }

    /// Takes the measurements of `next`. A failover follows its node's last report by a few seconds,
    /// so a database's demand fades like a reservation.
    pub(super) fn update_from(&mut self, next: Self) {
        let previous = std::mem::replace(self, next);
        for (node, threads) in &mut self.threads {
            let previous_threads = previous.threads.get(node).into_iter().flatten();
            for (thread, previous) in threads.iter_mut().zip(previous_threads) {
                thread.reserved = previous.reserved * RESERVATION_DECAY;
            }
        }
        let decay = RESERVATION_DECAY.powf(0.25);
        let databases = previous
            .databases
            .into_iter()
            .map(|(id, it)| (id, it * decay));
        for (id, demand) in databases.filter(|(_, demand)| *demand > 10.0 * MIN_DEMAND) {
            self.databases.entry(id).or_insert(demand);
        }
    }

    pub(super) fn is_busy(&self, id: DatabaseId) -> bool {
        self.databases.contains_key(&id)
    }

    pub(super) fn get_demand(&self, id: DatabaseId) -> f64 {
        (self.databases.get(&id)).map_or(MIN_DEMAND, |demand| demand.max(MIN_DEMAND))
    }

    /// Only a thread that is measured takes a reservation, since only a measurement ends one.
    pub(super) fn reserve_thread(&mut self, node: &NodeId, shard: u16, id: DatabaseId) {
        let demand = self.get_demand(id);
        let threads = self.threads.get_mut(node);
        if let Some(thread) = threads.and_then(|it| it.get_mut(usize::from(shard))) {
            thread.reserved += demand * (1.0 + thread.extra_cost);
        }
    }

    /// Returns the level of each of `node`'s threads, for a writer with `demand`. A lower one is better.
    pub(super) fn iter_levels(
        &self,
        node: &NodeId,
        shard_count: u16,
        demand: f64,
    ) -> impl Iterator<Item = (u16, u32)> {
        let threads = self.threads.get(node).map_or(&[][..], Vec::as_slice);
        (0..shard_count).map(move |shard| {
            let thread = threads.get(usize::from(shard)).copied().unwrap_or_default();
            let cost = thread.utilization + thread.reserved + demand * thread.extra_cost;
            (shard, (cost / LEVEL_STEP) as u32)
        })
    }
}

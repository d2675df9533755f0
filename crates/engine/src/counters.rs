//! What `pg_stat_user_tables`, `pg_stat_statements` and `pg_stat_database` count.
//!
//! Each thread that runs a database's statements has its own shard, which only a reader's thread also locks. A handoff
//! passes the totals on after its switch. They end with a stop or a failover.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_runtime::clock::get_unix_time_us;
use tenure_sql::NormalizedStatement;
use tenure_transaction::TreeId;

/// For each shard. Beyond it, the least called quarter is removed.
const MAX_STATEMENT_COUNT: usize = 1000;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TreeCounts {
    /// The reads from an end of the tree, and their rows.
    pub scan_count: u64,
    pub scanned_row_count: u64,
    pub search_count: u64,
    pub found_row_count: u64,
    pub insert_count: u64,
    pub update_count: u64,
    pub delete_count: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StatementCounts {
    pub text: Arc<str>,
    pub call_count: u64,
    pub row_count: u64,
    pub total_time_ms: f64,
    pub min_time_ms: f64,
    pub max_time_ms: f64,
    pub squared_time_sum: f64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Totals {
    pub trees: FxHashMap<TreeId, TreeCounts>,
    /// By [`NormalizedStatement::id`].
    pub statements: FxHashMap<u64, StatementCounts>,
    pub commit_count: u64,
    pub rollback_count: u64,
    /// The Unix time since which the counts of trees and transactions are complete. Only the first shard has it.
    pub reset_time_us: Option<u64>,
}

/// It fills whole cache lines.
#[derive(Default)]
#[repr(align(128))]
struct Shard(Mutex<Totals>);

/// The shards of one database. The first is that of its writer.
#[derive(Clone, Default)]
pub struct CounterRegistry(Arc<Mutex<Vec<Arc<Shard>>>>);

/// One thread's access to the counters of a database.
pub struct Counters {
    pub registry: CounterRegistry,
    shard: Arc<Shard>,
}

/// One execution of a statement.
pub struct CallMeter {
    shard: Arc<Shard>,
    /// Present while the statement is running, and after its failure.
    resumed_at: Option<Instant>,
    time: Duration,
    row_count: u64,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl TreeCounts {
    pub fn add(&mut self, other: &Self) {
        self.scan_count += other.scan_count;
        self.scanned_row_count += other.scanned_row_count;
        self.search_count += other.search_count;
        self.found_row_count += other.found_row_count;
        self.insert_count += other.insert_count;
        self.update_count += other.update_count;
        self.delete_count += other.delete_count;
    }
}

impl StatementCounts {
    fn new(text: &Arc<str>) -> Self {
        Self {
            text: text.clone(),
            call_count: 0,
            row_count: 0,
            total_time_ms: 0.0,
            min_time_ms: f64::MAX,
            max_time_ms: 0.0,
            squared_time_sum: 0.0,
        }
    }

    fn add_calls(&mut self, call_count: u64, row_count: u64, [total, min, max, squared]: [f64; 4]) {
        (self.call_count, self.row_count) =
            (self.call_count + call_count, self.row_count + row_count);
        (self.min_time_ms, self.max_time_ms) =
            (self.min_time_ms.min(min), self.max_time_ms.max(max));
        self.total_time_ms += total;
        self.squared_time_sum += squared;
    }
}

impl Totals {
    fn get_statement(&mut self, id: u64, text: &Arc<str>) -> &mut StatementCounts {
        if self.statements.len() >= MAX_STATEMENT_COUNT && !self.statements.contains_key(&id) {
            let mut calls =
                Vec::from_iter(self.statements.iter().map(|(id, it)| (it.call_count, *id)));
            let (rare_calls, ..) = calls.select_nth_unstable(MAX_STATEMENT_COUNT / 4);
            rare_calls
                .iter()
                .for_each(|(_, id)| drop(self.statements.remove(id)));
        }
        self.statements
            .entry(id)
            .or_insert_with(|| StatementCounts::new(text))
    }

    fn add(&mut self, other: &Self) {
        (other.trees.iter())
            .for_each(|(tree, counts)| self.trees.entry(*tree).or_default().add(counts));
        for (id, it) in &other.statements {
            let times = [
                it.total_time_ms,
                it.min_time_ms,
                it.max_time_ms,
                it.squared_time_sum,
            ];
            (self.get_statement(*id, &it.text)).add_calls(it.call_count, it.row_count, times);
        }
        self.commit_count += other.commit_count;
        self.rollback_count += other.rollback_count;
        self.reset_time_us = other.reset_time_us.or(self.reset_time_us);
    }
}

impl Counters {
    pub fn new(registry: CounterRegistry) -> Self {
        let (shard, mut shards) = (Arc::<Shard>::default(), lock(&registry.0));
        match shards.first().cloned() {
            Some(first) => (shards.extract_if(1.., |it| Arc::strong_count(it) == 1))
                .for_each(|ended| lock(&first.0).add(&lock(&ended.0))),
            None => lock(&shard.0).reset_time_us = Some(get_unix_time_us()),
        }
        shards.push(shard.clone());
        drop(shards);
        Self { registry, shard }
    }

    /// `counts` has the order of `patches/653-tree-counters.patch`.
    pub fn count_cursor(&self, tree: TreeId, counts: [u64; 6]) {
        let [
            scan_count,
            search_count,
            row_count,
            insert_count,
            update_count,
            delete_count,
        ] = counts;
        let scanned_row_count = if scan_count > 0 { row_count } else { 0 };
        lock(&self.shard.0)
            .trees
            .entry(tree)
            .or_default()
            .add(&TreeCounts {
                scan_count,
                scanned_row_count,
                search_count,
                found_row_count: row_count - scanned_row_count,
                insert_count,
                update_count,
                delete_count,
            });
    }

    pub fn count_transactions(&self, commit_count: u64, rollback_count: u64) {
        let mut totals = lock(&self.shard.0);
        totals.commit_count += commit_count;
        totals.rollback_count += rollback_count;
    }

    pub fn start_call(&self) -> CallMeter {
        CallMeter {
            shard: self.shard.clone(),
            resumed_at: Some(Instant::now()),
            time: Duration::ZERO,
            row_count: 0,
        }
    }

    /// Calls `visit` for each shard.
    pub fn visit_totals(&self, mut visit: impl FnMut(&mut Totals)) {
        lock(&self.registry.0)
            .iter()
            .for_each(|it| visit(&mut lock(&it.0)));
    }

    pub fn sum_totals(&self) -> Totals {
        let mut sum = Totals::default();
        self.visit_totals(|it| sum.add(it));
        sum
    }

    pub fn sum_tree_counts(&self, tree: TreeId) -> TreeCounts {
        let mut sum = TreeCounts::default();
        self.visit_totals(|it| {
            it.trees
                .get(&tree)
                .into_iter()
                .for_each(|counts| sum.add(counts))
        });
        sum
    }

    /// Adds the totals of an earlier writer.
    pub fn add_totals(&self, totals: &Totals) {
        lock(&self.shard.0).add(totals);
    }

    /// Resets all but the counts of statements.
    pub fn reset_database(&self) {
        self.visit_totals(|totals| {
            *totals = Totals {
                statements: std::mem::take(&mut totals.statements),
                reset_time_us: totals.reset_time_us.map(|_| get_unix_time_us()),
                ..Totals::default()
            }
        });
    }
}

impl CallMeter {
    pub fn resume(&mut self) {
        self.resumed_at.get_or_insert_with(Instant::now);
    }

    /// Follows a part of the run that has succeeded.
    pub fn pause(&mut self, row_count: u64) {
        self.time += self
            .resumed_at
            .take()
            .map_or(Duration::ZERO, |it| it.elapsed());
        self.row_count += row_count;
    }

    /// Counts the call, unless its last part has failed.
    pub fn finish(self, statement: &NormalizedStatement) {
        let time = self.time.as_secs_f64() * 1000.0;
        if self.resumed_at.is_none() {
            (lock(&self.shard.0).get_statement(statement.id, &statement.text)).add_calls(
                1,
                self.row_count,
                [time, time, time, time * time],
            );
        }
    }
}

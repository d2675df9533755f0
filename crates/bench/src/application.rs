//! The `application` workload: many tables, and the transactions that an application server runs.
//!
//! Row `id` is in table `(id - 1) % table_count`. Each table holds one contiguous range of the Zipf
//! ranks, so a few tables are busy and all are used. The shared rows are followed by one private row
//! for each session, and those by the inserted rows.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

use crate::LoadOptions;
use crate::workload::{SCATTER_PRIME, Script, Step};

/// The client's time between a reply and the next statement of its transaction.
pub const THINK_TIME: Duration = Duration::from_millis(1);
/// The further sessions that run only long read-only transactions.
pub const READER_SESSION_COUNT: usize = 20;
const READER_DURATION_S: Range<f64> = 1.0..8.0;
const READER_INTERVAL: Duration = Duration::from_millis(100);
const LONG_WRITER_DURATION_S: Range<f64> = 0.1..2.0;
const COMMITS_PER_PROBE: u32 = 6;
const TRANSACTIONS_PER_LONG_WRITER: u32 = 100;
/// Without `BEGIN` and `COMMIT`.
const MAX_STATEMENT_COUNT: usize = 6;

pub struct Application {
    table_count: u64,
    shared_rows_per_table: u64,
    ranks: Zipf<f64>,
    /// The position within its table of the next inserted row.
    next_row_index: AtomicU64,
}

/// Returns the number of shared and private rows.
pub fn count_loaded_rows(options: &LoadOptions) -> u64 {
    let table_count = options.table_count.get().into();
    options.get_key_count().next_multiple_of(table_count) + options.session_count as u64
}

impl Application {
    pub fn new(options: &LoadOptions, ranks: Zipf<f64>) -> Self {
        let table_count = options.table_count.get().into();
        Self {
            table_count,
            shared_rows_per_table: options.get_key_count().div_ceil(table_count),
            ranks,
            next_row_index: count_loaded_rows(options).div_ceil(table_count).into(),
        }
    }

    /// Returns a read or a commit, with equal probability.
    pub fn generate_script(&self, random: &mut SmallRng, session_index: usize) -> Script {
        let shared_id = self.choose_shared_id(random);
        if random.random() {
            return Script::new(vec![Step::Select(shared_id)]);
        }
        let private_id = self.shared_rows_per_table * self.table_count + 1 + session_index as u64;
        let is_probe = random.random_ratio(1, COMMITS_PER_PROBE);
        let id = if is_probe { private_id } else { shared_id };
        let is_autocommit = random.random();
        let steps = if is_autocommit {
            vec![match is_probe || random.random() {
                true => Step::Update(id),
                false => Step::Insert(self.allocate_id(random)),
            }]
        } else if random.random_ratio(1, TRANSACTIONS_PER_LONG_WRITER) {
            let duration = Duration::from_secs_f64(random.random_range(LONG_WRITER_DURATION_S));
            let update = Step::Update(private_id);
            vec![update, Step::Sleep(duration), update]
        } else if is_probe {
            let steps = [Step::Update(id), Step::Select(id)].into_iter().cycle();
            steps
                .take(random.random_range(1..=MAX_STATEMENT_COUNT))
                .collect()
        } else {
            self.generate_shared_steps(random, id)
        };
        Script {
            steps,
            is_autocommit,
            is_probe,
        }
    }

    /// Surrounds one access to the shared row `id` with inserts and reads of the inserted rows.
    fn generate_shared_steps(&self, random: &mut SmallRng, id: u64) -> Vec<Step> {
        let statement_count = random.random_range(1..=MAX_STATEMENT_COUNT);
        let shared_steps = match (statement_count, random.random_range(0..4)) {
            (2.., 0) => vec![Step::Select(id), Step::Update(id)],
            (2.., 1) => vec![
                Step::Update(id),
                Step::Select(self.choose_shared_id(random)),
            ],
            _ => vec![Step::Update(id)],
        };
        let mut steps = Vec::with_capacity(statement_count);
        while steps.len() + shared_steps.len() < statement_count {
            steps.push(match steps.last() {
                Some(Step::Insert(inserted_id)) if random.random() => Step::Select(*inserted_id),
                _ => Step::Insert(self.allocate_id(random)),
            });
        }
        let index = random.random_range(0..=steps.len());
        steps.splice(index..index, shared_steps);
        steps
    }

    pub fn generate_reader_script(&self, random: &mut SmallRng) -> Script {
        let read_count = random.random_range(READER_DURATION_S) / READER_INTERVAL.as_secs_f64();
        let create_steps = |_| {
            [
                Step::Select(self.choose_shared_id(random)),
                Step::Sleep(READER_INTERVAL),
            ]
        };
        Script::new((0..read_count as usize).flat_map(create_steps).collect())
    }

    fn choose_shared_id(&self, random: &mut SmallRng) -> u64 {
        let (rank, row_count) = (
            random.sample(self.ranks) as u64 - 1,
            self.shared_rows_per_table,
        );
        let row_index = rank % row_count * (SCATTER_PRIME % row_count) % row_count;
        1 + row_index * self.table_count + rank / row_count
    }

    /// Returns an unused id, in a table that is chosen like that of a shared row.
    fn allocate_id(&self, random: &mut SmallRng) -> u64 {
        let table_index = (self.choose_shared_id(random) - 1) % self.table_count;
        1 + self.next_row_index.fetch_add(1, Relaxed) * self.table_count + table_index
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn scripts_have_the_documented_mix() {
        let options = LoadOptions::default();
        let application = Application::new(&options, Zipf::new(1e5, 1.0).unwrap());
        let mut random = SmallRng::seed_from_u64(0);
        let scripts: Vec<_> = (0..120_000)
            .map(|_| application.generate_script(&mut random, 7))
            .collect();
        let assert_count = |expected: usize, is_match: fn(&&Script) -> bool| {
            let actual = scripts.iter().filter(is_match).count();
            assert!(
                actual.abs_diff(expected) < expected / 8,
                "{actual} instead of {expected}"
            );
        };
        assert_count(60_000, |script| script.has_write());
        assert_count(30_000, |script| !script.is_autocommit);
        assert_count(10_000, |script| script.is_probe);
        assert_count(300, |script| {
            matches!(script.steps[..], [_, Step::Sleep(_), _])
        });
        let mut probe_steps = scripts
            .iter()
            .filter(|script| script.is_probe)
            .flat_map(|script| &script.steps);
        assert!(probe_steps.all(|step| matches!(
            step,
            Step::Select(100_008) | Step::Update(100_008) | Step::Sleep(_)
        )));
    }
}

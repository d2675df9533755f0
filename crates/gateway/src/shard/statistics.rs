//! The totals of each statement that a shard's sessions have sent. They do not depend on the writer, so no handoff affects them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use hashlink::LruCache;
use rustc_hash::FxBuildHasher;
use tenure_protocol::messages::activity::StatementTotals;
use tenure_protocol::statement::{Output, Request, Step};
use tenure_protocol::{DatabaseId, SqlError};
use tenure_sql::{CommandTag, redact_statement};

/// For one database. When it is reached, the half with the least total time is dropped.
const MAX_STATEMENT_COUNT: usize = 256;
/// For the shard. When it is exceeded, the database that was used least recently is dropped.
const MAX_SIZE: usize = 8 << 20;
/// What a statement takes besides its text.
const ENTRY_SIZE: usize = 160;

/// PostgreSQL's default for `track_activity_query_size`.
pub(super) const MAX_QUERY_SIZE: usize = 1024;

/// Stands for every text that may not be a statement. With a misplaced quote, its values would look like names.
const INVALID_TEXT: &str = "<invalid statement>";
/// The starts of the SQLSTATEs that only a statement gets which has parsed, and whose names exist.
const EXECUTION_STATES: [&str; 8] = ["22", "23", "27", "40P01", "55", "57014", "58", "P0"];

/// Returns the start of the statement that `step` runs.
fn get_step_text(step: &Step) -> Option<&[u8]> {
    match step {
        Step::Execute(execution) => Some(&execution.sql[..execution.sql.len().min(MAX_QUERY_SIZE)]),
        Step::Fetch(_) => Some(b"FETCH"),
        Step::Commit => Some(b"COMMIT"),
        Step::Rollback => Some(b"ROLLBACK"),
        _ => None,
    }
}

/// Returns the text of each step of `request` that counts as a statement. The end of a transaction counts only by itself,
/// since the gateway may have added it.
pub(super) fn iter_statement_texts(request: &Request) -> impl Iterator<Item = Option<&[u8]>> {
    let is_execution = |step: &Step| matches!(step, Step::Execute(_) | Step::Fetch(_));
    let has_execution = request.steps.iter().any(is_execution);
    (request.steps.iter())
        .map(move |step| get_step_text(step).filter(|_| is_execution(step) == has_execution))
}

#[derive(Default)]
struct TextCounter {
    totals: Cell<StatementTotals>,
    /// A statement with this text has been executed, so the operator may see it.
    is_valid: Cell<bool>,
}

type Counter = Rc<TextCounter>;
type Statements = hashlink::LinkedHashMap<Box<[u8]>, Counter>;

fn measure_statements(statements: &Statements) -> usize {
    statements.keys().map(|text| ENTRY_SIZE + text.len()).sum()
}

pub(super) struct StatementStatistics {
    databases: LruCache<DatabaseId, Statements, FxBuildHasher>,
    size: usize,
    redacted_text: String,
}

impl Default for StatementStatistics {
    fn default() -> Self {
        Self {
            databases: LruCache::with_hasher(usize::MAX, FxBuildHasher),
            size: 0,
            redacted_text: String::new(),
        }
    }
}

impl StatementStatistics {
    pub fn list_statements(&self, database: DatabaseId) -> Vec<(String, StatementTotals)> {
        let statements = self.databases.peek(&database).into_iter().flatten();
        let (mut listed, mut invalid_totals) = (Vec::new(), StatementTotals::default());
        for (text, counter) in statements {
            match counter.is_valid.get() {
                true => listed.push((String::from_utf8_lossy(text).into(), counter.totals.get())),
                false => invalid_totals += counter.totals.get(),
            }
        }
        listed.push((INVALID_TEXT.into(), invalid_totals));
        listed.retain(|(_, totals)| totals.call_count > 0);
        listed
    }

    fn get_counter(&mut self, database: DatabaseId, text: &[u8]) -> Counter {
        let statements = self.databases.get(&database);
        // A statement with parameters usually is its own redacted text.
        if let Some(counter) = statements.and_then(|it| it.get(text)) {
            return counter.clone();
        }
        self.redacted_text.clear();
        redact_statement(&String::from_utf8_lossy(text), &mut self.redacted_text);
        match statements.and_then(|it| it.get(self.redacted_text.as_bytes())) {
            Some(counter) => counter.clone(),
            None => self.add_redacted_text(database),
        }
    }

    fn add_redacted_text(&mut self, database: DatabaseId) -> Counter {
        self.size += ENTRY_SIZE + self.redacted_text.len();
        while self.size > MAX_SIZE
            && let Some((_, statements)) = self.databases.remove_lru()
        {
            self.size -= measure_statements(&statements);
        }
        let statements = self
            .databases
            .entry(database)
            .or_insert_with(Statements::new);
        if statements.len() >= MAX_STATEMENT_COUNT {
            let mut entries = Vec::from_iter(statements.drain());
            entries.sort_by_key(|(_, counter)| counter.totals.get().total_time);
            statements.extend(entries.split_off(MAX_STATEMENT_COUNT / 2));
            self.size -= measure_statements(&entries.into_iter().collect());
        }
        let counter = Counter::default();
        statements.insert(self.redacted_text.as_bytes().into(), counter.clone());
        counter
    }
}

/// The statements of a session's current request.
#[derive(Default)]
pub(super) struct RequestCounters {
    /// For each step.
    counters: Vec<Option<Counter>>,
    finished_step_count: usize,
}

impl RequestCounters {
    pub fn start_request(
        &mut self,
        statistics: &mut StatementStatistics,
        database: DatabaseId,
        request: &Request,
    ) {
        self.finished_step_count = 0;
        self.counters.clear();
        self.counters.shrink_to(request.steps.len().max(4));
        (self.counters).extend(
            iter_statement_texts(request).map(|text| Some(statistics.get_counter(database, text?))),
        );
    }

    pub fn record_outputs(&mut self, outputs: &[Output]) {
        for output in outputs {
            let row_count = match output {
                Output::Done {
                    row_count: CommandTag::SKIPPED_ROW_COUNT,
                }
                | Output::Suspended => 0,
                Output::Done { row_count } => *row_count,
                _ => continue,
            };
            if let Some(Some(counter)) = self.counters.get(self.finished_step_count) {
                counter.is_valid.set(true);
                add_totals(
                    counter,
                    StatementTotals {
                        row_count,
                        ..Default::default()
                    },
                );
            }
            self.finished_step_count += 1;
        }
    }

    /// Records that the first unfinished step has failed with `error`.
    pub fn record_error(&mut self, error: &SqlError) {
        if let Some(Some(counter)) = self.counters.get(self.finished_step_count)
            && (EXECUTION_STATES.iter()).any(|it| error.state.as_str().starts_with(it))
        {
            counter.is_valid.set(true);
        }
    }

    /// The statements that have started share `duration` equally.
    pub fn finish_request(&mut self, duration: Duration) {
        self.counters.truncate(self.finished_step_count + 1);
        let statement_count = self.counters.iter().flatten().count() as u32;
        for counter in self.counters.drain(..).flatten() {
            add_totals(
                &counter,
                StatementTotals {
                    call_count: 1,
                    total_time: duration / statement_count,
                    row_count: 0,
                },
            );
        }
    }
}

fn add_totals(counter: &Counter, mut totals: StatementTotals) {
    totals += counter.totals.get();
    counter.totals.set(totals);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bounds_keep_the_slowest_statements_and_the_newest_databases() {
        let mut statistics = StatementStatistics::default();
        let mut run_statement = |database, text: String, seconds| {
            let totals = StatementTotals {
                call_count: 1,
                total_time: Duration::from_secs(seconds),
                row_count: 0,
            };
            let counter = statistics.get_counter(DatabaseId(database), text.as_bytes());
            counter.is_valid.set(true);
            add_totals(&counter, totals);
        };
        (1..20_000).for_each(|database| run_statement(database, "a".repeat(1000), 1));
        run_statement(0, "slow".into(), 2);
        (0..1000).for_each(|index| run_statement(0, format!("fast{index}"), 1));

        let statements = statistics.list_statements(DatabaseId(0));
        assert!(
            statements.len() <= MAX_STATEMENT_COUNT && statements.iter().any(|it| it.0 == "slow")
        );
        assert!(statistics.list_statements(DatabaseId(1)).is_empty());
        let size: usize = statistics
            .databases
            .iter()
            .map(|(_, it)| measure_statements(it))
            .sum();
        assert!(size == statistics.size && size <= MAX_SIZE);
    }
}

//! The totals of each statement that a shard's sessions have sent. They do not depend on the writer, so no handoff affects them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use hashlink::LruCache;
use rustc_hash::FxBuildHasher;
use tenure_protocol::messages::activity::StatementTotals;
use tenure_protocol::statement::{Output, Request, Step};
use tenure_protocol::{DatabaseId, SqlError};
use tenure_sql_core::{CommandTag, CopyRow, redact_names, redact_statement};

/// For one database. When it is reached, the half with the least total time is dropped, the running ones last.
const MAX_STATEMENT_COUNT: usize = 256;
/// For the shard. When it is exceeded, the database that was used least recently is dropped.
const MAX_SIZE: usize = 8 << 20;
/// What a statement takes besides its text.
const ENTRY_SIZE: usize = 160;

/// A request is listed while it runs once it has lasted this long.
const MIN_RUNNING_TIME: Duration = Duration::from_secs(1);

/// PostgreSQL's default for `track_activity_query_size`.
pub(super) const MAX_QUERY_SIZE: usize = 1024;

/// Stands for every text that may not be a statement. With a misplaced quote, its values would look like names.
const INVALID_TEXT: &str = "<invalid statement>";
/// The starts of the SQLSTATEs that do not suggest a mistake in the statement's text.
const EXECUTION_STATES: [&str; 11] = [
    "08007", "22", "23", "27", "40", "53", "55", "57014", "57P02", "58", "P0",
];

pub(super) fn truncate_text(sql: &[u8]) -> &[u8] {
    &sql[..sql.len().min(MAX_QUERY_SIZE)]
}

/// Returns the start of the statement that `step` runs.
fn get_step_text(step: &Step) -> Option<&[u8]> {
    match step {
        Step::Execute(execution) => Some(truncate_text(&execution.sql)),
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
    validity: Cell<Validity>,
}

impl TextCounter {
    fn raise_validity(&self, validity: Validity) {
        self.validity.update(|previous| previous.max(validity));
    }
}

/// The best outcome of the statements with one text, which decides how much of it the operator may see.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Validity {
    #[default]
    Invalid,
    /// It has ended early, perhaps before its names were resolved. Any of those may be a value with wrong quotes.
    Unproven,
    Valid,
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
    pub fn list_statements(
        &self,
        database: DatabaseId,
        running: &[RunningStatement],
    ) -> Vec<(String, StatementTotals)> {
        let statements = self.databases.peek(&database).into_iter().flatten();
        let (mut listed, mut invalid_totals) = (Vec::new(), StatementTotals::default());
        for (text, counter) in statements {
            let (text, mut totals) = (String::from_utf8_lossy(text), counter.totals.get());
            for statement in running.iter().filter(|it| Rc::ptr_eq(&it.counter, counter)) {
                totals.running_count += 1;
                totals.total_time += statement.duration;
            }
            let min_validity = if totals.running_count > 0 {
                Validity::Unproven
            } else {
                Validity::Invalid
            };
            match counter.validity.get().max(min_validity) {
                Validity::Valid => listed.push((text.into(), totals)),
                Validity::Unproven => listed.push((redact_names(&text), totals)),
                Validity::Invalid => invalid_totals += totals,
            }
        }
        listed.push((INVALID_TEXT.into(), invalid_totals));
        listed.retain(|(_, totals)| totals.call_count + totals.running_count > 0);
        listed
    }

    /// Adds the rows of a `COPY FROM`, which its steps do not report.
    pub fn add_rows(&mut self, database: DatabaseId, sql: &[u8], row_count: u64) {
        let totals = StatementTotals {
            row_count,
            ..Default::default()
        };
        add_totals(&self.get_counter(database, truncate_text(sql)), totals);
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
            entries.sort_by_key(|(_, it)| (Rc::strong_count(it) > 1, it.totals.get().total_time));
            statements.extend(entries.split_off(MAX_STATEMENT_COUNT / 2));
            self.size -= measure_statements(&entries.into_iter().collect());
        }
        let counter = Counter::default();
        statements.insert(self.redacted_text.as_bytes().into(), counter.clone());
        counter
    }
}

pub(super) struct RunningStatement {
    counter: Counter,
    duration: Duration,
}

struct StepCounter {
    counter: Counter,
    /// False for a step that another step of the same statement precedes or follows.
    is_call: bool,
    is_copy_part: bool,
    /// The rows that the step has returned if it is suspended.
    row_limit: u32,
}

impl StepCounter {
    fn new(counter: Counter, step: &Step, next_step: Option<&Step>) -> Self {
        let (row_limit, copy_rows) = match step {
            Step::Fetch(limit) => (Some(*limit), None),
            Step::Execute(execution) => (execution.row_limit, CopyRow::find_parameter(execution)),
            _ => (None, None),
        };
        // The query of a portal runs again at its first fetch.
        let is_declaration = row_limit.is_some_and(|it| {
            it.row_count == 0 && next_step == Some(&Step::CloseCursor(it.cursor))
        });
        Self {
            counter,
            is_call: !is_declaration && copy_rows.is_none_or(Option::is_none),
            is_copy_part: copy_rows.is_some(),
            row_limit: row_limit.map_or(0, |it| it.row_count),
        }
    }
}

/// The statements of a session's current request.
#[derive(Default)]
pub(super) struct RequestCounters {
    steps: Vec<Option<StepCounter>>,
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
        self.steps.clear();
        self.steps.shrink_to(request.steps.len().max(4));
        (self.steps).extend(
            iter_statement_texts(request)
                .enumerate()
                .map(|(index, text)| {
                    let counter = statistics.get_counter(database, text?);
                    Some(StepCounter::new(
                        counter,
                        &request.steps[index],
                        request.steps.get(index + 1),
                    ))
                }),
        );
    }

    fn get_unfinished_step(&self) -> Option<&StepCounter> {
        self.steps.get(self.finished_step_count)?.as_ref()
    }

    /// `duration` is the age of the request.
    pub fn find_running_statement(&self, duration: Duration) -> Option<RunningStatement> {
        let mut unfinished_steps = self.steps.iter().skip(self.finished_step_count).flatten();
        let counter = unfinished_steps.next()?.counter.clone();
        (duration >= MIN_RUNNING_TIME).then_some(RunningStatement { counter, duration })
    }

    pub fn record_outputs(&mut self, outputs: &[Output]) {
        for output in outputs {
            if !matches!(output, Output::Done { .. } | Output::Suspended) {
                continue;
            }
            if let Some(step) = self.get_unfinished_step() {
                let row_count = match output {
                    _ if step.is_copy_part => 0,
                    Output::Done {
                        row_count: CommandTag::SKIPPED_ROW_COUNT,
                    } => 0,
                    Output::Done { row_count } => *row_count,
                    _ => step.row_limit.into(),
                };
                step.counter.raise_validity(Validity::Valid);
                add_totals(
                    &step.counter,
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
        if (EXECUTION_STATES.iter()).any(|it| error.state.as_str().starts_with(it)) {
            self.record_interrupt();
        }
    }

    /// Records that the first unfinished step has ended for another reason than its text.
    pub fn record_interrupt(&mut self) {
        if let Some(step) = self.get_unfinished_step() {
            step.counter.raise_validity(Validity::Unproven);
        }
    }

    /// The statements that have started share `duration` equally.
    pub fn finish_request(&mut self, duration: Duration) {
        self.steps.truncate(self.finished_step_count + 1);
        let statement_count = self.steps.iter().flatten().count() as u32;
        for step in self.steps.drain(..).flatten() {
            add_totals(
                &step.counter,
                StatementTotals {
                    call_count: step.is_call.into(),
                    total_time: duration / statement_count,
                    ..Default::default()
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
    fn running_statement_is_listed_and_outlasts_the_finished_ones() {
        let (mut statistics, database) = (StatementStatistics::default(), DatabaseId(1));
        let counter = statistics.get_counter(database, b"SELECT pg_sleep(5), secret");
        let totals = StatementTotals {
            total_time: Duration::from_millis(1),
            ..Default::default()
        };
        for index in 0..1000 {
            add_totals(
                &statistics.get_counter(database, format!("fast{index}").as_bytes()),
                totals,
            );
        }
        let duration = Duration::from_secs(5);
        let statements =
            statistics.list_statements(database, &[RunningStatement { counter, duration }]);
        let actual =
            (statements.iter()).map(|(text, it)| (text.as_str(), it.running_count, it.total_time));
        assert_eq!(
            Vec::from_iter(actual),
            [("SELECT pg_sleep(?), ?", 1, duration)]
        );
    }

    #[test]
    fn the_bounds_keep_the_slowest_statements_and_the_newest_databases() {
        let mut statistics = StatementStatistics::default();
        let mut run_statement = |database, text: String, seconds| {
            let totals = StatementTotals {
                call_count: 1,
                total_time: Duration::from_secs(seconds),
                ..Default::default()
            };
            let counter = statistics.get_counter(DatabaseId(database), text.as_bytes());
            counter.raise_validity(Validity::Valid);
            add_totals(&counter, totals);
        };
        (1..20_000).for_each(|database| run_statement(database, "a".repeat(1000), 1));
        run_statement(0, "slow".into(), 2);
        (0..1000).for_each(|index| run_statement(0, format!("fast{index}"), 1));

        let statements = statistics.list_statements(DatabaseId(0), &[]);
        assert!(
            statements.len() <= MAX_STATEMENT_COUNT && statements.iter().any(|it| it.0 == "slow")
        );
        assert!(statistics.list_statements(DatabaseId(1), &[]).is_empty());
        let size: usize = statistics
            .databases
            .iter()
            .map(|(_, it)| measure_statements(it))
            .sum();
        assert!(size == statistics.size && size <= MAX_SIZE);
    }
}

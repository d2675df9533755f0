//! `EXPLAIN` in PostgreSQL's form.
//!
//! While SQLite compiles the statement, `patches/explain.c` describes its queries, loops and sorts to a [`Recorder`], and
//! adds probes to the program. With `ANALYZE` the program runs, and the probes count rows and charge the time since the
//! last probe to one node. [`tree`] turns those nodes into PostgreSQL's, and [`render`] prints them.

mod render;
mod tree;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tenure_sql::ExplainOptions;

/// `patches/explain.c` has the same numbers. The root is the statement itself.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum NodeKind {
    #[default]
    Root,
    Query,
    Loop,
    Sort,
}

/// What a probe reports. `patches/652-explain.patch` has the same numbers.
#[derive(Clone, Copy)]
pub enum Event {
    Start,
    /// A loop has read a row, before its filter.
    Visit,
    /// A loop's row has passed its filter, a query has computed a row, or a sort returns one.
    Row,
    /// A query's row has passed `DISTINCT` and `OFFSET`.
    Output,
    /// A loop continues with its next row.
    Resume,
    End,
    /// A whole run of a loop that has counted so many rows.
    Count(u64),
}

/// The pages that a connection has found in its own cache, and those that it has read from the database's.
pub type PageCounts = [u32; 2];

#[derive(Clone, Copy, Default)]
struct Usage {
    time: Duration,
    page_counts: [u64; 2],
}

#[derive(Default)]
struct RowCounter {
    row_count: u64,
    /// The runs that had a row, and their total time until the first.
    first_row_count: u32,
    first_row_time: Duration,
    last_run: u64,
}

#[derive(Default)]
struct Node {
    kind: NodeKind,
    parent: usize,
    texts: BTreeMap<String, Vec<String>>,
    numbers: BTreeMap<String, f64>,
    run_count: u64,
    start_time: Duration,
    visited_count: u64,
    rows: RowCounter,
    /// The same rows, timed from the start of the parent.
    parent_rows: RowCounter,
    output_rows: RowCounter,
    /// Without that of its children.
    own_usage: Usage,
    /// The node that was running at its start.
    caller: usize,
}

/// The names that a plan needs from the schema.
#[derive(Default)]
pub struct StatementNames {
    /// `Insert`, `Update` or `Delete`, and the stored name of its table.
    pub change: Option<(&'static str, String)>,
    /// By the stored name of a table and the columns of its key, which are none for the primary key.
    pub keys: BTreeMap<(String, Vec<String>), String>,
}

pub struct Recorder {
    pub options: ExplainOptions,
    pub names: StatementNames,
    pub planning_time: Duration,
    nodes: Vec<Node>,
    /// The node that is charged for the time since `last_time`.
    current: usize,
    started_at: Instant,
    last_time: Duration,
    last_page_counts: PageCounts,
}

impl Usage {
    fn add(&mut self, other: Self) {
        self.time += other.time;
        self.page_counts = [0, 1].map(|it| self.page_counts[it] + other.page_counts[it]);
    }
}

impl RowCounter {
    fn count_rows(&mut self, count: u64, run: u64, time_since_start: Duration) {
        self.row_count += count;
        if std::mem::replace(&mut self.last_run, run) != run {
            self.first_row_count = self.first_row_count.saturating_add(1);
            self.first_row_time += time_since_start;
        }
    }
}

impl Node {
    fn list_texts(&self, key: &str) -> &[String] {
        self.texts.get(key).map_or(&[], Vec::as_slice)
    }

    fn get_text(&self, key: &str) -> &str {
        self.list_texts(key).first().map_or("", String::as_str)
    }

    fn find_number(&self, key: &str) -> Option<f64> {
        self.numbers.get(key).copied()
    }

    fn get_number(&self, key: &str) -> f64 {
        self.find_number(key).unwrap_or(0.0)
    }

    fn has_flag(&self, key: &str) -> bool {
        self.get_number(key) != 0.0
    }

    fn has_note(&self, part: &str) -> bool {
        self.list_texts("Note").iter().any(|it| it.contains(part))
    }
}

impl Recorder {
    pub fn new(options: ExplainOptions) -> Self {
        Self {
            options,
            names: StatementNames::default(),
            planning_time: Duration::ZERO,
            nodes: vec![Node::default()],
            current: 0,
            started_at: Instant::now(),
            last_time: Duration::ZERO,
            last_page_counts: [0; 2],
        }
    }

    /// Precedes each compilation.
    pub fn remove_nodes(&mut self) {
        self.nodes.truncate(1);
        self.nodes[0].texts.clear();
        self.current = 0;
    }

    pub fn add_node(&mut self, parent: usize, kind: NodeKind) -> usize {
        self.nodes.push(Node {
            kind,
            parent,
            ..Node::default()
        });
        self.nodes.len() - 1
    }

    pub fn add_text(&mut self, node: usize, key: &str, text: String) {
        self.nodes[node]
            .texts
            .entry(key.to_owned())
            .or_default()
            .push(text);
    }

    pub fn set_number(&mut self, node: usize, key: &str, number: f64) {
        self.nodes[node].numbers.insert(key.to_owned(), number);
    }

    /// Returns the stored name of each table that a loop reads, and whether it is a temp table.
    pub fn list_tables(&self) -> Vec<(String, bool)> {
        let loops = self.nodes.iter().filter(|it| it.kind == NodeKind::Loop);
        Vec::from_iter(loops.map(|it| (it.get_text("Table").to_owned(), it.has_flag("Is Temp"))))
    }

    /// Precedes the first step of the program.
    pub fn start_run(&mut self, page_counts: PageCounts) {
        for node in &mut self.nodes {
            let Node {
                kind,
                parent,
                texts,
                numbers,
                ..
            } = std::mem::take(node);
            *node = Node {
                kind,
                parent,
                texts,
                numbers,
                ..Node::default()
            };
        }
        (self.started_at, self.last_time, self.last_page_counts) =
            (Instant::now(), Duration::ZERO, page_counts);
        (self.current, self.nodes[0].run_count) = (0, 1);
    }

    pub fn record_event(&mut self, index: usize, event: Event, page_counts: PageCounts) {
        let now = if self.options.has_timing {
            self.started_at.elapsed()
        } else {
            Duration::ZERO
        };
        let usage = Usage {
            time: now - std::mem::replace(&mut self.last_time, now),
            page_counts: [0, 1].map(|it| {
                page_counts[it]
                    .wrapping_sub(self.last_page_counts[it])
                    .into()
            }),
        };
        self.last_page_counts = page_counts;
        // The instruction that counts has run before its probe.
        let charged = if matches!(event, Event::Count(_)) {
            index
        } else {
            self.current
        };
        self.nodes[charged].own_usage.add(usage);
        let parent = &self.nodes[self.nodes[index].parent];
        let (parent_run, parent_time) = (parent.run_count, now.saturating_sub(parent.start_time));
        let node = &mut self.nodes[index];
        let own_time = now.saturating_sub(node.start_time);
        self.current = match event {
            Event::Start => {
                (node.run_count, node.start_time, node.caller) =
                    (node.run_count + 1, now, self.current);
                index
            }
            Event::Visit => {
                node.visited_count += 1;
                index
            }
            Event::Row => {
                node.rows.count_rows(1, node.run_count, own_time);
                node.parent_rows.count_rows(1, parent_run, parent_time);
                if node.kind == NodeKind::Loop {
                    node.parent
                } else {
                    index
                }
            }
            Event::Output => {
                node.output_rows.count_rows(1, node.run_count, own_time);
                index
            }
            Event::Resume => index,
            Event::End => node.caller,
            Event::Count(count) => {
                (node.run_count, node.visited_count) =
                    (node.run_count + 1, node.visited_count + count);
                node.rows.count_rows(count, node.run_count, usage.time);
                node.parent
            }
        };
    }

    /// Returns the rows of the result. With `ANALYZE`, it follows the run, which has returned `row_count` rows.
    pub fn finish(&mut self, row_count: u64, page_counts: PageCounts) -> Vec<String> {
        let execution_time = self.started_at.elapsed();
        self.record_event(0, Event::End, page_counts);
        self.nodes[0].rows.row_count = row_count;
        render::render_plan(&tree::build_plan(self), self, execution_time)
    }
}

//! Chooses the statements of each transaction, runs them, and records what they returned.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Zipf;
use tenure_checker::{Operation, Value};
use tokio_postgres::Row;
use tokio_postgres::types::Type;

use crate::application::Application;
use crate::connection::Connection;
use crate::error::Failure;
use crate::tables::{self, Table};
use crate::{LoadOptions, Workload};

/// A list is replaced by a new one after this many appends, which bounds the size of a read.
const APPENDS_PER_LIST: u64 = 32;
/// A prime above any key count, so that multiplying permutes the ids and hot rows share no page.
pub const SCATTER_PRIME: u64 = 4_294_967_311;

/// A statement has the id of its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Select(u64),
    Update(u64),
    Insert(u64),
    Append(u64),
    Sleep(Duration),
}

/// What one transaction does.
pub struct Script {
    pub steps: Vec<Step>,
    pub is_autocommit: bool,
    /// It uses only its session's private row, so no lock should delay it.
    pub is_probe: bool,
}

impl Script {
    /// One step runs in autocommit, and several in a transaction.
    pub fn new(steps: Vec<Step>) -> Self {
        Self {
            is_autocommit: steps.len() == 1,
            steps,
            is_probe: false,
        }
    }

    pub fn has_write(&self) -> bool {
        (self.steps.iter()).any(|step| !matches!(step, Step::Select(_) | Step::Sleep(_)))
    }
}

/// Generates the transactions of one database.
pub struct Generator {
    workload: Workload,
    table: Table,
    application: Application,
    key_count: u64,
    ranks: Zipf<f64>,
    last_value: AtomicU64,
    last_inserted_id: AtomicU64,
    /// For each active list, the appends to it and to the lists that it replaced.
    append_counts: Vec<AtomicU64>,
}

impl Generator {
    pub fn new(options: &LoadOptions) -> Self {
        let key_count = options.get_key_count();
        let list_count = if options.workload == Workload::ListAppend {
            key_count
        } else {
            0
        };
        let table = Table::from_options(options);
        let ranks =
            Zipf::new(key_count as f64, options.zipf_exponent).expect("the options are validated");
        Self {
            workload: options.workload,
            table,
            application: Application::new(options, ranks),
            key_count,
            ranks,
            // Values start above the ids, which the loaded payloads encode.
            last_value: AtomicU64::new(key_count.max(table.get_loaded_row_count(options))),
            last_inserted_id: AtomicU64::new(key_count),
            append_counts: (0..list_count).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    pub fn generate_script(&self, random: &mut SmallRng, session_index: usize) -> Script {
        let id = 1 + self.choose_slot(random);
        let create_insert = || Step::Insert(self.last_inserted_id.fetch_add(1, Relaxed) + 1);
        Script::new(match self.workload {
            Workload::Application => {
                return self.application.generate_script(random, session_index);
            }
            Workload::Writes if random.random() => vec![Step::Update(id)],
            Workload::Writes => vec![create_insert()],
            Workload::Transactions => vec![Step::Update(id), Step::Select(id), create_insert()],
            Workload::Reads => vec![Step::Select(id)],
            Workload::ListAppend => {
                let step_count = if random.random() {
                    1
                } else {
                    random.random_range(2..=4)
                };
                (0..step_count)
                    .map(|_| self.generate_list_step(random))
                    .collect()
            }
        })
    }

    pub fn generate_reader_script(&self, random: &mut SmallRng) -> Script {
        self.application.generate_reader_script(random)
    }

    fn generate_list_step(&self, random: &mut SmallRng) -> Step {
        let (slot, is_append) = (self.choose_slot(random), random.random::<bool>());
        let append_count = self.append_counts[slot as usize].fetch_add(is_append.into(), Relaxed);
        let id = 1 + slot + self.key_count * (append_count / APPENDS_PER_LIST);
        if is_append {
            Step::Append(id)
        } else {
            Step::Select(id)
        }
    }

    fn choose_slot(&self, random: &mut SmallRng) -> u64 {
        (random.sample(self.ranks) as u64 - 1) * (SCATTER_PRIME % self.key_count) % self.key_count
    }

    /// Runs `step`. An append joins `operations` before it is sent, since it may land despite an error.
    pub async fn execute_step(
        &self,
        connection: &mut Connection,
        database_index: usize,
        step: Step,
        operations: &mut Vec<Operation>,
    ) -> Result<(), Failure> {
        let (sql, id) = match step {
            Step::Sleep(duration) => {
                tokio::time::sleep(duration).await;
                return Ok(());
            }
            Step::Select(id) => {
                operations.push(select_row(connection, database_index, self.table, id).await?);
                return Ok(());
            }
            Step::Update(id) => (self.table.format_update(id), id),
            Step::Insert(id) | Step::Append(id) => (self.table.format_insert(id), id),
        };
        let value: Value = self.last_value.fetch_add(1, Relaxed) + 1;
        let text = match step {
            Step::Append(_) => format!("{value} "),
            _ => tables::encode_payload(value),
        };
        let key = tables::get_key(database_index, id);
        operations.push(Operation::Append {
            key,
            value,
            position: None,
        });
        let rows = connection
            .query_rows(&sql, &[(&text, Type::TEXT), (&(id as i64), Type::INT8)])
            .await?;
        let position = match (step, &rows[..]) {
            (Step::Update(_), [row]) => Some(tables::get_unsigned_column(row, "version")?),
            (Step::Insert(_), []) => Some(1),
            (Step::Append(_), []) => None,
            _ => return Err(create_row_count_failure(&sql, id, &rows)),
        };
        operations.pop();
        operations.push(Operation::Append {
            key,
            value,
            position,
        });
        Ok(())
    }
}

async fn select_row(
    connection: &mut Connection,
    database_index: usize,
    table: Table,
    id: u64,
) -> Result<Operation, Failure> {
    let sql = table.format_select(id);
    let rows = connection
        .query_rows(&sql, &[(&(id as i64), Type::INT8)])
        .await?;
    match (table, &rows[..]) {
        (_, [row]) => table.parse_row(database_index, id, row),
        (Table::List, []) => Ok(Operation::read_list(
            tables::get_key(database_index, id),
            Vec::new(),
        )),
        _ => Err(create_row_count_failure(&sql, id, &rows)),
    }
}

fn create_row_count_failure(sql: &str, id: u64, rows: &[Row]) -> Failure {
    Failure::WrongAnswer(format!("`{sql}` returned {} rows for id {id}", rows.len()))
}

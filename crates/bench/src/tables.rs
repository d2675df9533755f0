//! The tables, and how their rows map to the checker's lists.
//!
//! A `list` row holds its values as text. An `item` row is a list too: `version` is its length and
//! `payload` encodes its last value, so an `UPDATE` that returns the version is an append of known
//! position. A loaded row has version 0, and its payload encodes its id.

use std::fmt::Write;

use tenure_checker::{Key, Operation, Value};
use tokio::time::timeout;
use tokio_postgres::Row;
use tokio_postgres::types::{FromSql, Type};

use crate::connection::{Connection, REQUEST_TIMEOUT};
use crate::error::Failure;
use crate::{LoadOptions, Workload, application};

const LOAD_BATCH_ROWS: usize = 1000;
/// A checker key is the database's index times this, plus the row's id: both show in decimal.
const KEYS_PER_DATABASE: u64 = 1_000_000_000_000;
/// Spreads a counter over all digits, so that an update changes the whole payload.
const PAYLOAD_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// The inverse of the multiplier modulo 2^64.
const PAYLOAD_INVERSE: u64 = 0xf1de_83e1_9937_733d;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Item,
    List,
    /// That many tables like `item`, in a binary tree of foreign keys. Row `id` is in table
    /// `(id - 1) % table_count`.
    Tree {
        table_count: u64,
    },
}

pub fn get_key(database_index: usize, id: u64) -> Key {
    database_index as u64 * KEYS_PER_DATABASE + id
}

/// Returns 90 characters.
pub fn encode_payload(value: Value) -> String {
    format!("{:016x}--", value.wrapping_mul(PAYLOAD_MULTIPLIER)).repeat(5)
}

fn decode_payload(payload: &str) -> Option<Value> {
    let value = u64::from_str_radix(payload.get(..16)?, 16)
        .ok()?
        .wrapping_mul(PAYLOAD_INVERSE);
    (encode_payload(value) == payload).then_some(value)
}

pub fn get_column<'a, T: FromSql<'a>>(row: &'a Row, name: &str) -> Result<T, Failure> {
    row.try_get(name)
        .map_err(|error| Failure::WrongAnswer(format!("{}: {row:?}", Failure::Driver(error))))
}

pub fn get_unsigned_column(row: &Row, name: &str) -> Result<u64, Failure> {
    let number: i64 = get_column(row, name)?;
    u64::try_from(number).map_err(|_| Failure::WrongAnswer(format!("{name} is {number}")))
}

impl Table {
    pub fn from_options(options: &LoadOptions) -> Self {
        match options.workload {
            Workload::Application => Self::Tree {
                table_count: options.table_count.get().into(),
            },
            Workload::ListAppend => Self::List,
            Workload::Writes | Workload::Transactions | Workload::Reads => Self::Item,
        }
    }

    pub fn get_loaded_row_count(self, options: &LoadOptions) -> u64 {
        match self {
            Self::Item => options.get_key_count(),
            Self::List => 0,
            Self::Tree { .. } => application::count_loaded_rows(options),
        }
    }

    fn get_table_count(self) -> u64 {
        match self {
            Self::Item | Self::List => 1,
            Self::Tree { table_count } => table_count,
        }
    }

    /// Returns the name of the table that holds the row `id`.
    pub fn format_name(self, id: u64) -> String {
        match self {
            Self::Item => "item".into(),
            Self::List => "list".into(),
            Self::Tree { table_count } => format!("item_{}", (id - 1) % table_count),
        }
    }

    /// Returns the row that the row `id` refers to: the first one of its table's parent.
    fn get_parent_id(self, id: u64) -> u64 {
        (id - 1) % self.get_table_count() / 2 + 1
    }

    fn get_value_columns(self) -> &'static str {
        match self {
            Self::Item | Self::Tree { .. } => "version, payload",
            Self::List => "elements",
        }
    }

    pub fn format_select(self, id: u64) -> String {
        let (columns, name) = (self.get_value_columns(), self.format_name(id));
        format!("SELECT {columns} FROM {name} WHERE id = $1")
    }

    pub fn format_update(self, id: u64) -> String {
        let name = self.format_name(id);
        format!(
            "UPDATE {name} SET version = version + 1, payload = $1 WHERE id = $2 RETURNING version"
        )
    }

    pub fn format_insert(self, id: u64) -> String {
        match self {
            Self::Item => "INSERT INTO item (payload, id, version) VALUES ($1, $2, 1)".into(),
            Self::List => "INSERT INTO list (elements, id) VALUES ($1, $2) \
                 ON CONFLICT (id) DO UPDATE SET elements = list.elements || excluded.elements"
                .into(),
            Self::Tree { .. } => {
                let (name, parent_id) = (self.format_name(id), self.get_parent_id(id));
                format!(
                    "INSERT INTO {name} (payload, id, version, parent_id) VALUES ($1, $2, 1, {parent_id})"
                )
            }
        }
    }

    /// Returns every statement that a load runs on these tables.
    pub fn list_statements(self) -> Vec<String> {
        let list_for_table = |id| {
            let update = (self != Self::List).then(|| self.format_update(id));
            [self.format_select(id), self.format_insert(id)]
                .into_iter()
                .chain(update)
        };
        (1..=self.get_table_count())
            .flat_map(list_for_table)
            .collect()
    }

    /// Returns the statements that create the table of the row `id`.
    fn format_definition(self, id: u64) -> String {
        const ITEM_COLUMNS: &str = "version BIGINT NOT NULL, payload TEXT NOT NULL";
        let name = self.format_name(id);
        let start = format!("CREATE TABLE {name} (id BIGINT PRIMARY KEY");
        match self {
            Self::Item => format!("{start}, {ITEM_COLUMNS})"),
            Self::List => format!("{start}, elements TEXT NOT NULL)"),
            Self::Tree { .. } => format!(
                "{start}, {ITEM_COLUMNS}, parent_id BIGINT NOT NULL REFERENCES {} (id)); \
                 CREATE INDEX {name}_parent ON {name} (parent_id); \
                 CREATE INDEX {name}_version ON {name} (version)",
                self.format_name(self.get_parent_id(id))
            ),
        }
    }

    pub async fn create_and_load(
        self,
        connection: &Connection,
        row_count: u64,
    ) -> Result<(), Failure> {
        let table_count = self.get_table_count();
        for first_id in 1..=table_count {
            (connection.execute_script(&self.format_definition(first_id))).await?;
            let parent = match self {
                Self::Tree { .. } => format!(", {}", self.get_parent_id(first_id)),
                Self::Item | Self::List => String::new(),
            };
            let mut ids = (first_id..=row_count)
                .step_by(table_count as usize)
                .peekable();
            while ids.peek().is_some() {
                let mut sql = format!("INSERT INTO {} VALUES ", self.format_name(first_id));
                for id in ids.by_ref().take(LOAD_BATCH_ROWS) {
                    write!(sql, "({id}, 0, '{}'{parent}),", encode_payload(id))
                        .expect("a String accepts any text");
                }
                connection.execute_script(sql.trim_end_matches(',')).await?;
            }
        }
        Ok(())
    }

    /// Converts the row with `id` to a read.
    pub fn parse_row(
        self,
        database_index: usize,
        id: u64,
        row: &Row,
    ) -> Result<Operation, Failure> {
        let key = get_key(database_index, id);
        let create_failure =
            |text| Failure::WrongAnswer(format!("key {key} holds {text:?}, which nobody wrote"));
        if self == Self::List {
            let elements: &str = get_column(row, "elements")?;
            let values: Result<_, _> = elements.split_terminator(' ').map(str::parse).collect();
            return Ok(Operation::read_list(
                key,
                values.map_err(|_| create_failure(elements))?,
            ));
        }
        let (length, payload) = (
            get_unsigned_column(row, "version")?,
            get_column(row, "payload")?,
        );
        match decode_payload(payload) {
            Some(value) if length > 0 => Ok(Operation::Read {
                key,
                length,
                suffix: vec![value],
            }),
            Some(value) if value == id => Ok(Operation::read_list(key, Vec::new())),
            _ => Err(create_failure(payload)),
        }
    }

    /// Reads every row in one snapshot, and returns the reads of the lists that are not empty.
    pub async fn read_all_rows(
        self,
        mut connection: Connection,
        database_index: usize,
        loaded_row_count: u64,
    ) -> Result<Vec<Operation>, Failure> {
        connection
            .execute_script("BEGIN ISOLATION LEVEL SERIALIZABLE")
            .await?;
        let mut reads = Vec::new();
        for first_id in 1..=self.get_table_count() {
            reads.extend(
                (self.read_table(&mut connection, database_index, first_id, loaded_row_count))
                    .await?,
            );
        }
        connection.execute_script("COMMIT").await?;
        connection.close_session().await;
        Ok(reads)
    }

    async fn read_table(
        self,
        connection: &mut Connection,
        database_index: usize,
        first_id: u64,
        loaded_row_count: u64,
    ) -> Result<Vec<Operation>, Failure> {
        let (columns, name) = (self.get_value_columns(), self.format_name(first_id));
        let sql =
            &format!("SELECT id, {columns} FROM {name} WHERE id > $1 ORDER BY id LIMIT 10000");
        let (mut reads, mut last_id, mut next_id) = (Vec::new(), 0, first_id);
        loop {
            let parameter = last_id as i64;
            let rows = timeout(
                REQUEST_TIMEOUT,
                connection.query_rows(sql, &[(&parameter, Type::INT8)]),
            )
            .await??;
            if rows.is_empty() && next_id > loaded_row_count {
                return Ok(reads);
            }
            if rows.is_empty() {
                return Err(Failure::WrongAnswer(format!(
                    "the rows end at id {last_id}"
                )));
            }
            for row in &rows {
                let id = get_unsigned_column(row, "id")?;
                if id <= last_id || (next_id <= loaded_row_count && id != next_id) {
                    return Err(Failure::WrongAnswer(format!(
                        "id {id} follows id {last_id}"
                    )));
                }
                (last_id, next_id) = (id, id + self.get_table_count());
                let read = self.parse_row(database_index, id, row)?;
                if !matches!(read, Operation::Read { length: 0, .. }) {
                    reads.push(read);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payload_round_trips_and_any_damage_is_noticed() {
        for value in [0, 1, 123_456_789, u64::MAX] {
            let payload = encode_payload(value);
            assert_eq!((payload.len(), decode_payload(&payload)), (90, Some(value)));
            assert_eq!(decode_payload(&payload[..89]), None);
            assert_eq!(
                decode_payload(&format!("{}{}", &payload[..36], &encode_payload(7)[36..])),
                None
            );
        }
    }
}

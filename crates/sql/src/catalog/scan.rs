//! Lists a catalog table's rows, and indexes a column when a statement first searches it.

use std::hash::{BuildHasher, RandomState};
use std::sync::OnceLock;

use tenure_protocol::SqlError;
use tenure_sql_core::environment::Environment;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::objects::Catalog;
use super::rows::{RowKey, TableReader, find_reader};
use super::tables::SYSTEM_TABLES;

/// In the units of [`Environment::record_work`].
const INDEXING_COST_PER_ROW: usize = 64;

pub(super) struct TableCache {
    tables: Vec<OnceLock<CachedTable>>,
    hasher: RandomState,
}

struct CachedTable {
    reader: TableReader,
    rows: Vec<RowKey>,
    /// For each column, the hash of each row's value with the row's index, sorted.
    indexes: Vec<OnceLock<Vec<(u32, u32)>>>,
}

impl TableCache {
    pub fn new() -> Self {
        Self {
            tables: SYSTEM_TABLES.iter().map(|_| OnceLock::new()).collect(),
            hasher: RandomState::new(),
        }
    }

    fn get_table(&self, catalog: &Catalog, table_index: usize) -> &CachedTable {
        self.tables[table_index].get_or_init(|| {
            let table = &SYSTEM_TABLES[table_index];
            let reader = find_reader(table.name);
            CachedTable {
                rows: (reader.list_rows)(catalog),
                reader,
                indexes: vec![OnceLock::new(); table.columns.len()],
            }
        })
    }

    /// Values that SQLite finds equal have one hash.
    fn hash_value(&self, value: &Value<'_>) -> u32 {
        match value {
            Value::Text(text) => self.hasher.hash_one(text) as u32,
            _ => self.hasher.hash_one(value.to_exact_integer()) as u32,
        }
    }

    pub fn find_rows(
        &self,
        catalog: &Catalog,
        table_index: usize,
        key: Option<(usize, &Value<'_>)>,
        environment: &dyn Environment,
    ) -> Result<Vec<u32>, SqlError> {
        let table = self.get_table(catalog, table_index);
        let row_indexes = 0..table.rows.len() as u32;
        let Some((column_index, value)) = key else {
            return Ok(row_indexes.collect());
        };
        if table.indexes[column_index].get().is_none() {
            environment.record_work(INDEXING_COST_PER_ROW * table.rows.len())?;
        }
        let index = table.indexes[column_index].get_or_init(|| {
            let read_key =
                |row| self.read_value(catalog, table_index, row, column_index, environment);
            let mut index =
                Vec::from_iter(row_indexes.map(|row| (self.hash_value(&read_key(row)), row)));
            index.sort_unstable();
            index
        });
        let hash = self.hash_value(value);
        let matches = index[index.partition_point(|entry| entry.0 < hash)..]
            .iter()
            .take_while(|entry| entry.0 == hash);
        Ok(matches.map(|entry| entry.1).collect())
    }

    pub fn read_value<'a>(
        &self,
        catalog: &'a Catalog,
        table_index: usize,
        row_index: u32,
        column_index: usize,
        environment: &dyn Environment,
    ) -> Value<'a> {
        let (definition, table) = (
            &SYSTEM_TABLES[table_index],
            self.get_table(catalog, table_index),
        );
        let Some(column) = definition.columns.get(column_index) else {
            return Value::Null;
        };
        let value = (table.reader.read_column)(
            catalog,
            table.rows[row_index as usize],
            &column.name,
            environment,
        );
        value.unwrap_or_else(|| match column.data_type {
            _ if column.is_hidden => definition.oid.into(),
            _ if !column.is_not_null => Value::Null,
            Type::Float4 => Value::Real(0.0),
            data_type if data_type.is_string() => "".into(),
            _ => Value::Integer(0),
        })
    }
}

//! Verifies a match between the `ctid` of a row and a `tid` from outside the statement.
//!
//! A `ctid` is the rowid, which an update keeps and an insert can reuse. PostgreSQL's names one version of a row. So a
//! match is known to be right only if the client's statement has read that `ctid` itself, and the row is unchanged.

use std::collections::HashMap;

use tenure_protocol::{SqlError, SqlState};

use super::{Function, FunctionResult, define_deterministic, define_volatile};
use crate::environment::Environment;
use crate::errors::create_unsupported_error;
use crate::routines::MemoryMeter;
use crate::value::{Value, get_text};

/// Takes the checksum of a row's earlier columns, their count, and further columns.
pub const CHECKSUM_FUNCTION: &str = "tenure_row_checksum";
/// Takes the SQLite names of a database and a table, a rowid and the row's checksum. Returns the rowid.
pub const EXPORT_FUNCTION: &str = "tenure_export_address";
/// Takes the arguments of [`EXPORT_FUNCTION`], and fails unless an earlier call of that has had them. Returns true.
pub const VERIFY_FUNCTION: &str = "tenure_verify_address";

/// An upper bound on the memory of one entry of a hash table that has just grown.
const ENTRY_SIZE: usize = 48;

pub(super) static ADDRESS_FUNCTIONS: &[Function] = &[
    define_deterministic(CHECKSUM_FUNCTION, -1, extend_checksum),
    define_volatile(EXPORT_FUNCTION, 4, export_address),
    define_volatile(VERIFY_FUNCTION, 4, verify_address),
];

/// The rows whose `ctid` one attempt of a client's statement has passed to a routine.
#[derive(Default)]
pub struct ExportedAddresses {
    tables: Vec<ExportedTable>,
    memory: MemoryMeter,
}

struct ExportedTable {
    database_name: String,
    name: String,
    /// By rowid. `None` once the row has had another version.
    checksums: HashMap<i64, Option<u32>>,
}

impl ExportedAddresses {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    fn find_table(&self, database_name: &str, name: &str) -> Option<usize> {
        (self.tables.iter()).position(|it| it.name == name && it.database_name == database_name)
    }

    /// Precedes the statement's own insert, update or deletion of a row.
    pub fn record_write(&mut self, database_name: &str, table_name: &str, rowid: i64) {
        if let Some(index) = self.find_table(database_name, table_name)
            && let Some(checksum) = self.tables[index].checksums.get_mut(&rowid)
        {
            *checksum = None;
        }
    }

    fn add_row(
        &mut self,
        row: &RowVersion<'_>,
        environment: &dyn Environment,
    ) -> Result<(), SqlError> {
        let index = self
            .find_table(row.database_name, row.table_name)
            .unwrap_or_else(|| {
                self.tables.push(ExportedTable {
                    database_name: row.database_name.to_owned(),
                    name: row.table_name.to_owned(),
                    checksums: HashMap::new(),
                });
                self.tables.len() - 1
            });
        let checksums = &mut self.tables[index].checksums;
        if let Some(checksum) = checksums.get_mut(&row.rowid) {
            checksum.take_if(|it| *it != row.checksum);
            return Ok(());
        }
        checksums.insert(row.rowid, Some(row.checksum));
        self.memory.add_size(ENTRY_SIZE, environment)
    }

    fn verify_row(&self, row: &RowVersion<'_>) -> Result<(), SqlError> {
        let index = self.find_table(row.database_name, row.table_name);
        match index.and_then(|it| *self.tables[it].checksums.get(&row.rowid)?) {
            Some(checksum) if checksum == row.checksum => Ok(()),
            Some(_) => Err(SqlError::new(
                SqlState::SERIALIZATION_FAILURE,
                "could not serialize access, because the row has changed since its ctid was read",
            )),
            None => Err(create_outdated_address_error()),
        }
    }
}

pub fn create_outdated_address_error() -> SqlError {
    create_unsupported_error(
        "matching a ctid from an earlier statement, or from before a write of its row,",
        "Use the primary key or rowid. To detect a change, compare a version column too.",
    )
}

struct RowVersion<'a> {
    database_name: &'a str,
    table_name: &'a str,
    rowid: i64,
    checksum: u32,
}

impl<'a> RowVersion<'a> {
    fn from_arguments(arguments: &'a [Value<'_>]) -> Result<Self, SqlError> {
        Ok(Self {
            database_name: get_text(&arguments[0]),
            table_name: get_text(&arguments[1]),
            rowid: arguments[2].get_integer()?,
            checksum: arguments[3].get_integer()? as u32,
        })
    }
}

fn export_address(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    // An outer join has found no row.
    if arguments[2] == Value::Null {
        return Ok(Value::Null);
    }
    let row = RowVersion::from_arguments(arguments)?;
    environment.use_exported_addresses(&mut |it| it.add_row(&row, environment))?;
    Ok(row.rowid.into())
}

fn verify_address(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let row = RowVersion::from_arguments(arguments)?;
    environment.use_exported_addresses(&mut |it| it.verify_row(&row))?;
    Ok(true.into())
}

/// NULL adds nothing, so `ADD COLUMN` keeps the checksum.
fn extend_checksum(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let [checksum, first_index, values @ ..] = arguments else {
        return Ok(Value::Null);
    };
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum.get_integer()? as u32);
    for (index, value) in values.iter().enumerate() {
        // SQLite can give a whole number as an integer or as a real.
        let bytes = match value {
            Value::Null => continue,
            Value::Integer(integer) => &integer.to_le_bytes(),
            Value::Real(real) if *real as i64 as f64 == *real => &(*real as i64).to_le_bytes(),
            Value::Real(real) => &real.to_le_bytes(),
            Value::Text(text) => text.as_bytes(),
            Value::Blob(blob) => blob,
        };
        hasher.update(&(first_index.get_integer()?.wrapping_add(index as i64)).to_le_bytes());
        hasher.update(bytes);
    }
    Ok(i64::from(hasher.finalize()).into())
}

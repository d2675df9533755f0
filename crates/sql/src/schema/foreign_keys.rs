//! The creation numbers of foreign keys, which order their actions and checks.

use tenure_protocol::SqlError;

use super::Schema;
use super::definition::MARKER_PREFIX;

impl Schema<'_> {
    /// Returns the largest creation number of any key, or 0.
    pub(crate) fn get_max_creation_number(&self) -> Result<u32, SqlError> {
        if let Some(number) = self.cache.max_creation_number.get() {
            return Ok(*number);
        }
        let prefix = format!("FOREIGN KEY {MARKER_PREFIX}{{\"created\":");
        let tables = self.list_objects("type = 'table' AND instr(sql, ?1)", &[&prefix])?;
        // Parsing every table would slow down each `CREATE TABLE` in a large schema.
        let numbers = (tables.iter())
            .flat_map(|it| it.sql.split(&prefix).skip(1))
            .filter_map(|it| it.split_once('}')?.0.parse().ok());
        Ok(*(self.cache.max_creation_number).get_or_init(|| numbers.max().unwrap_or(0)))
    }
}

//! Tells whether SQLite before 3.46 can parse a definition. One that it cannot makes the whole file unreadable.

use rusqlite::Connection;
use rusqlite::limits::Limit;

use super::schema_edit::{SchemaObject, quote_name};

/// Those versions have a stack of 100 entries, and a slightly different grammar.
const MAX_PARSER_DEPTH: i32 = 95;

pub struct OldParser(Connection);

impl OldParser {
    pub fn new() -> rusqlite::Result<Self> {
        let connection = Connection::open_in_memory()?;
        tenure_engine::register_dialect_functions(&connection)?;
        connection.set_limit(Limit::SQLITE_LIMIT_PARSER_DEPTH, MAX_PARSER_DEPTH)?;
        Ok(Self(connection))
    }

    /// `sql` is a definition of `object`.
    pub fn can_parse(&self, object: &SchemaObject, sql: &str) -> rusqlite::Result<bool> {
        let overflows = || {
            self.0
                .prepare(sql)
                .is_err_and(|error| error.to_string().starts_with("Recursion limit"))
        };
        if object.kind != "trigger" {
            return Ok(!overflows());
        }
        // SQLite reads the body only if the trigger's relation exists and is of the right kind.
        let (name, mut is_too_deep) = (quote_name(&object.table_name), false);
        for kind in ["TABLE", "VIEW"] {
            self.0
                .execute_batch(&format!("CREATE {kind} {name} AS SELECT 1"))?;
            is_too_deep |= overflows();
            self.0.execute_batch(&format!("DROP {kind} {name}"))?;
        }
        Ok(!is_too_deep)
    }
}

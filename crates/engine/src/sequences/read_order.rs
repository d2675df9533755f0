//! Detects a `currval` or `lastval` whose result would depend on the order in which SQLite computes an `INSERT`.
//!
//! PostgreSQL computes and writes one row at a time. SQLite generates a row's id after its other values, and can compute
//! all rows before it writes the first.

use tenure_protocol::SqlError;
use tenure_sql::errors::create_unsupported_error;

#[derive(Default)]
pub struct ReadOrder {
    /// The running statements of routines, the innermost last.
    nested_statements: Vec<StatementReads>,
    client_statement: StatementReads,
}

/// The sequences are identified by the names of their counters.
#[derive(Default)]
struct StatementReads {
    /// The sequences from which it has taken a value.
    used_counters: Vec<String>,
    /// Its reads that returned the value of an earlier statement. `None` stands for `lastval`.
    early_reads: Vec<Option<String>>,
    /// It has taken a value after such a read.
    has_outdated_read: bool,
    /// The sequences whose current values belong to another row than the current one.
    displaced_counters: Vec<String>,
    /// `lastval` would return the value of another row.
    is_last_value_displaced: bool,
}

impl ReadOrder {
    fn get_innermost(&mut self) -> &mut StatementReads {
        (self.nested_statements.last_mut()).unwrap_or(&mut self.client_statement)
    }

    fn iter_statements(&mut self) -> impl Iterator<Item = &mut StatementReads> {
        std::iter::once(&mut self.client_statement).chain(&mut self.nested_statements)
    }

    pub fn enter_nested_statement(&mut self) {
        self.nested_statements.push(StatementReads::default());
    }

    pub fn leave_nested_statement(&mut self) {
        self.nested_statements.pop();
    }

    /// Follows `nextval`, or the generation of an id.
    pub fn record_value(&mut self, counter: &str) {
        for statement in self.iter_statements() {
            statement.is_last_value_displaced = false;
            statement.displaced_counters.retain(|it| it != counter);
        }
        let statement = self.get_innermost();
        statement.has_outdated_read |=
            (statement.early_reads.iter()).any(|read| read.as_ref().is_none_or(|it| it == counter));
        if !statement.used_counters.iter().any(|it| it == counter) {
            statement.used_counters.push(counter.to_owned());
        }
    }

    /// The current row gets its id from `counter` only after its other values.
    pub fn defer_id(&mut self, counter: &str) {
        let statement = self.get_innermost();
        statement.is_last_value_displaced = true;
        if !statement.displaced_counters.iter().any(|it| it == counter) {
            statement.displaced_counters.push(counter.to_owned());
        }
    }

    /// The statement has computed several rows, and has written none.
    pub fn record_buffered_rows(&mut self) {
        let statement = self.get_innermost();
        statement.is_last_value_displaced |= !statement.used_counters.is_empty();
        (statement.displaced_counters).extend(statement.used_counters.iter().cloned());
    }

    /// Precedes `currval` of `counter`, or else `lastval`. `is_early` is set if an earlier statement has taken the value.
    pub fn check_read(&mut self, counter: Option<&str>, is_early: bool) -> Result<(), SqlError> {
        let is_displaced = |statement: &mut StatementReads| match counter {
            Some(counter) => statement.displaced_counters.iter().any(|it| it == counter),
            None => statement.is_last_value_displaced,
        };
        if self.iter_statements().any(is_displaced) {
            return Err(create_unsupported_error(
                "currval or lastval in this INSERT of several rows",
                "Send one row in each statement, or read the id from the row.",
            ));
        }
        let reads = &mut self.get_innermost().early_reads;
        if is_early && !reads.iter().any(|it| it.as_deref() == counter) {
            reads.push(counter.map(str::to_owned));
        }
        Ok(())
    }

    /// Precedes an `AFTER` trigger, which in PostgreSQL too reads the values of the last row.
    pub fn restore_order(&mut self) {
        let statement = self.get_innermost();
        statement.displaced_counters.clear();
        statement.is_last_value_displaced = false;
    }

    /// Follows a write.
    pub fn finish_rows(&mut self) -> Result<(), SqlError> {
        match std::mem::take(self.get_innermost()).has_outdated_read {
            true => Err(create_unsupported_error(
                "currval or lastval in a row that also takes a value from that sequence",
                "Call nextval in an earlier statement, and insert currval as the id.",
            )),
            false => Ok(()),
        }
    }
}

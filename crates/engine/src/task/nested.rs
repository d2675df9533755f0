//! What the routines of one step leave for its output and for its next attempt.

use tenure_protocol::statement::{NoticeLevel, Output};
use tenure_protocol::{Lsn, SqlError, SqlState};
use tenure_sql::AdvisoryCall;
use tenure_sql::functions::ExportedAddresses;
use tenure_sql::routines::create_unsupported_error;
use tenure_transaction::TreeId;

/// No notice leaves before the statement's last attempt.
const MAX_NOTICES_SIZE: usize = 4 << 20;

#[derive(Default)]
pub struct NestedRecord {
    notices: Vec<Output>,
    notices_size: usize,
    /// The advisory locks that earlier attempts have requested: each call, its key and whether it was granted.
    pub advisory_results: Vec<(AdvisoryCall, i64, bool)>,
    /// Counts the statements of routines that have changed a row or the schema, unless an exception block has undone them.
    pub write_count: u64,
    /// The attempts that were repeated only for a newer snapshot.
    pub refresh_count: usize,
    /// A routine's next snapshot must include this, because a write has taken over a lock from that commit.
    pub required_lsn: Lsn,
    /// An earlier attempt has advanced to a snapshot at which it could not go on.
    pub keeps_snapshot: bool,
    /// The client's query is computing a row that no fetch has requested.
    pub is_ahead_of_fetch: bool,
    /// Counts the calls of `nextval`.
    pub next_value_count: u64,
    /// Counts the calls of `setval`.
    pub assignment_count: u64,
    /// How many statements of volatile routines are running.
    pub volatile_depth: usize,
    /// Present while the statements of routines are recorded: the trees of each, or `None` if some are unknown.
    pub routine_trees: Option<Vec<Option<Vec<TreeId>>>>,
    /// A routine changes the schema, after which the query that calls it could open no table.
    pub reads_input_first: bool,
    /// A routine assigns OIDs. Skipping the unused ones expires all running statements, so that precedes the outermost.
    pub skips_oids_first: bool,
    /// The current attempt has called `pg_sleep`, or has waited in a loop on the clock.
    pub has_slept: bool,
    pub exported_addresses: ExportedAddresses,
}

impl NestedRecord {
    pub fn add_notice(&mut self, level: NoticeLevel, notice: SqlError) {
        if self.notices_size > MAX_NOTICES_SIZE {
            return;
        }
        self.notices_size += notice.get_size();
        self.notices.push(Output::Notice((level, notice)));
        if self.notices_size > MAX_NOTICES_SIZE {
            let message = format!(
                "further notices are omitted, because those of this statement exceed {MAX_NOTICES_SIZE} bytes"
            );
            self.notices.push(Output::Notice((
                NoticeLevel::Warning,
                SqlError::new(SqlState::WARNING, message),
            )));
        }
    }

    /// Precedes a call of `setval`, which no rollback undoes.
    pub fn record_assignment(&mut self) -> Result<(), SqlError> {
        if self.is_ahead_of_fetch {
            return Err(create_unsupported_error(
                "calling setval for rows that a cursor computes ahead of their fetch",
                "Fetch all its rows at once, or move the call to the select list.",
            ));
        }
        self.assignment_count += 1;
        Ok(())
    }

    pub fn count_notices(&self) -> usize {
        self.notices.len()
    }

    pub fn truncate_notices(&mut self, count: usize) {
        self.notices.truncate(count);
        self.notices_size = self.notices.iter().map(Output::get_size).sum();
    }

    pub fn take_notices(&mut self) -> Vec<Output> {
        self.notices_size = 0;
        std::mem::take(&mut self.notices)
    }
}

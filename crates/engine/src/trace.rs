//! What one step of an optimistic transaction consumed and touched.
//!
//! Callbacks inside SQLite report to the [`Trace`] of the current task. A replay gives a step the
//! [`Inputs`] of its first execution, so that only the database's contents can change its result.

use std::cell::RefCell;
use std::rc::Rc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tenure_protocol::statement::TimeZoneId;
use tenure_protocol::{SessionId, SqlError, SqlState};

use crate::row_locks::{RowKey, RowLocks, TableKey};

/// Past any of these limits, a step is too large to run twice.
const MAX_PAGE_COUNT: usize = 256;
const MAX_ROW_CHANGE_COUNT: usize = 1000;

/// The values that would differ in a second execution.
#[derive(Clone, Debug, Default)]
pub struct Inputs {
    pub time_us: Option<u64>,
    pub time_zone: Option<TimeZoneId>,
    pub random_seed: Option<[u8; 32]>,
    pub rowids: Vec<i64>,
}

/// What is known of a statement before it runs.
#[derive(Default)]
pub struct StatementTraits {
    pub is_query: bool,
    pub returns_rows: bool,
    pub reads_rowid: bool,
    /// The table whose rowids it takes from a sequence.
    pub reserving_table: Option<TableKey>,
    /// The table in which its new rows get the same values in a replay, or else fail.
    pub stable_table: Option<TableKey>,
}

#[derive(Default)]
pub struct Footprint {
    pub inputs: Inputs,
    generator: Option<Box<StdRng>>,
    rowid_count: usize,
    pub traits: StatementTraits,
    /// Identifies all outputs of the step.
    pub digest: u64,
    /// Updated or deleted rows. SQLite reports no row of a `WITHOUT ROWID` table.
    pub changed_rows: Vec<RowKey>,
    pub inserted_rows: Vec<RowKey>,
    /// The number of written rows that the client is told.
    pub change_count: u64,
    /// The pages that the transaction had not read before.
    pub page_count: usize,
    pub is_too_large: bool,
    /// A changed row that another session has locked.
    pub blocking_row: Option<RowKey>,
}

/// When a traced step is stopped, with [`create_stop_error`].
#[derive(Default)]
pub enum StopCondition {
    #[default]
    Never,
    TooLarge,
    RowLocked(Rc<RowLocks>, SessionId),
}

#[derive(Default)]
pub struct Trace(RefCell<Option<Box<(Footprint, StopCondition)>>>);

impl Trace {
    pub fn start(&self, inputs: Inputs, condition: StopCondition) {
        let footprint = Footprint {
            inputs,
            ..Footprint::default()
        };
        self.0.replace(Some(Box::new((footprint, condition))));
    }

    pub fn finish(&self) -> Footprint {
        self.0.take().map(|trace| trace.0).unwrap_or_default()
    }

    pub fn check_stop(&self) -> Result<(), SqlError> {
        match self.0.borrow().as_deref() {
            Some((footprint, StopCondition::TooLarge)) if footprint.is_too_large => {}
            Some((footprint, _)) if footprint.blocking_row.is_some() => {}
            _ => return Ok(()),
        }
        Err(create_stop_error())
    }

    fn update<T>(&self, function: impl FnOnce(&mut Footprint, &StopCondition) -> T) -> Option<T> {
        let mut trace = self.0.borrow_mut();
        let (footprint, condition) = trace.as_deref_mut()?;
        Some(function(footprint, condition))
    }

    pub fn mark_too_large(&self) {
        self.update(|footprint, _| footprint.is_too_large = true);
    }

    pub fn count_page(&self) {
        self.update(|footprint, _| {
            footprint.page_count += 1;
            footprint.is_too_large |= footprint.page_count > MAX_PAGE_COUNT;
        });
    }

    pub fn record_traits(&self, traits: StatementTraits) {
        self.update(|footprint, _| footprint.traits = traits);
    }

    pub fn record_insert(&self, create_key: impl FnOnce() -> RowKey) {
        self.update(|footprint, _| match footprint.inserted_rows.len() {
            MAX_ROW_CHANGE_COUNT => footprint.is_too_large = true,
            _ => footprint.inserted_rows.push(create_key()),
        });
    }

    pub fn record_change(&self, create_key: impl FnOnce() -> RowKey) {
        self.update(|footprint, condition| {
            let row = create_key();
            if let StopCondition::RowLocked(locks, session) = condition {
                if locks.is_locked_by_other(row, *session) {
                    footprint.blocking_row.get_or_insert(row);
                }
            } else if footprint.changed_rows.len() == MAX_ROW_CHANGE_COUNT {
                footprint.is_too_large = true;
            } else {
                footprint.changed_rows.push(row);
            }
        });
    }

    /// Returns the rowids that an earlier execution of the step generated.
    pub fn list_recorded_rowids(&self) -> Vec<i64> {
        (self.update(|footprint, _| footprint.inputs.rowids.clone())).unwrap_or_default()
    }

    /// Returns the recorded rowid, or else records and returns `next_rowid`.
    pub fn exchange_rowid(&self, next_rowid: i64) -> i64 {
        let recorded_rowid = self.update(|footprint, _| {
            let (rowids, index) = (&mut footprint.inputs.rowids, footprint.rowid_count);
            footprint.rowid_count += 1;
            if index >= MAX_ROW_CHANGE_COUNT {
                footprint.is_too_large = true;
            } else if index == rowids.len() {
                rowids.push(next_rowid);
            }
            rowids.get(index).copied()
        });
        recorded_rowid.flatten().unwrap_or(next_rowid)
    }

    /// Returns the recorded time zone, or else records and returns `session_zone`.
    pub fn exchange_time_zone(&self, session_zone: TimeZoneId) -> TimeZoneId {
        self.update(|footprint, _| *footprint.inputs.time_zone.get_or_insert(session_zone))
            .unwrap_or(session_zone)
    }

    /// Fills `target` from the step's generator, which `fill_fresh` seeds unless a seed is recorded.
    /// Returns false if no step is being traced.
    pub fn fill_random(&self, target: &mut [u8], fill_fresh: fn(&mut [u8])) -> bool {
        let create_seed = || {
            let mut seed = [0; 32];
            fill_fresh(&mut seed);
            seed
        };
        let fill = |footprint: &mut Footprint, _: &StopCondition| {
            let seed = *footprint.inputs.random_seed.get_or_insert_with(create_seed);
            (footprint.generator)
                .get_or_insert_with(|| Box::new(StdRng::from_seed(seed)))
                .fill_bytes(target);
        };
        self.update(fill).is_some()
    }
}

/// The engine handles this error by running the step again, so no client sees it. Its state makes
/// SQLite treat it as an interrupt.
pub fn create_stop_error() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "the statement must run again")
}

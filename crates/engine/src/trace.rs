//! What one step of a transaction consumed and touched.
//!
//! Callbacks inside SQLite report to the [`Trace`] of the current task. A replay gives a step the
//! [`Inputs`] of its first execution, so that only the database's contents can change its result.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::rc::Rc;

use chacha20::ChaCha12Rng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tenure_protocol::statement::{IntervalStyle, TimeZoneId};
use tenure_protocol::version::FieldSince;
use tenure_protocol::{SqlError, SqlState};

use crate::id_floors::{FloorMap, GeneratedIds};
use crate::locks::{RowKey, RowWrite, TableKey};
use crate::sqlite::TableUse;
use crate::transaction::GeneratedRowids;

/// The columns of any further row are not recorded.
const MAX_ROW_IMAGE_COUNT: usize = 1000;
/// A step that writes more rows is too large for private pages.
const MAX_ROW_WRITE_COUNT: usize = 50_000;

/// Secret, so that no client can choose two results with one digest. It moves with a transaction.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DigestKey(pub [u8; 16]);

impl DigestKey {
    pub fn generate() -> Self {
        Self(rand::random())
    }
}

/// The values that would differ in a second execution.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inputs {
    pub time_us: Option<u64>,
    pub time_zone: Option<TimeZoneId>,
    pub interval_style: Option<IntervalStyle>,
    pub random_seed: Option<[u8; 32]>,
    pub rowids: Vec<i64>,
    /// Sorted. `SKIP LOCKED` skips all other rows, except its transaction's inserts.
    pub locked_rows: Option<Vec<RowKey>>,
    /// The insert ran in the form that takes its rowids from a sequence.
    #[serde(with = "FieldSince::<4>")]
    pub uses_sequence: bool,
    /// The floors that raised its ids, or that it wrote to `sqlite_sequence`.
    #[serde(with = "FieldSince::<4>")]
    pub id_floors: FloorMap,
    /// The tables whose unreserved ids it may have shown.
    #[serde(with = "FieldSince::<4>")]
    pub shown_id_tables: Vec<TableKey>,
    /// The size of its request's unsent outputs, which decides how many rows precede an error.
    #[serde(with = "FieldSince::<4>")]
    pub initial_output_size: usize,
    /// The value in `sqlite_sequence` that its `setval` replaced.
    #[serde(with = "FieldSince::<4>")]
    pub replaced_id: Option<i64>,
    /// The sequences that its `ROLLBACK TO` lowered again, each with the old and the new value.
    #[serde(with = "FieldSince::<4>")]
    pub lowered_ids: Vec<(TableKey, i64, i64)>,
    /// `locked_rows` has every row that was available, from which random values choose the locked ones.
    #[serde(with = "FieldSince::<4>")]
    pub has_unlocked_rows: bool,
}

impl Inputs {
    pub fn get_heap_size(&self) -> usize {
        size_of_val(&*self.rowids)
            + size_of_val(&*self.lowered_ids)
            + self.id_floors.len() * size_of::<(TableKey, i64)>()
            + self.locked_rows.as_deref().map_or(0, size_of_val)
    }
}

/// What is known of a statement before it runs.
#[derive(Default)]
pub struct StatementTraits {
    pub reads_rowid: bool,
    /// Present for a write.
    pub table_use: Option<Rc<TableUse>>,
    /// The table of an insert, and what its rowids are like unless they come from a sequence.
    pub insert_target: Option<(TableKey, Option<GeneratedRowids>)>,
}

#[derive(Clone, Copy, Default)]
pub struct TraceOptions {
    pub records_writes: bool,
    /// The step stops if it is too large for private pages, or before it sends any output.
    pub is_discardable: bool,
    /// The step runs again at the same version, and must write the same rows.
    pub is_rebuild: bool,
    /// The step is in its transaction's log.
    pub is_replay: bool,
}

/// For each table, a digest of the rows that `SKIP LOCKED` examined, and of the number of random bytes that
/// were drawn before each. Executions with the same seed and digest gave each row the same values.
pub type SkipDigests = BTreeMap<TableKey, u64>;

#[derive(Default)]
pub struct Footprint {
    pub inputs: Inputs,
    pub traits: StatementTraits,
    /// Identifies all outputs of the step.
    pub digest: u64,
    pub writes: Vec<RowWrite>,
    pub generated_ids: BTreeMap<TableKey, GeneratedIds>,
    /// Present for a `setval`: whether its value is below that in `sqlite_sequence`.
    pub is_setval_lowering: Option<bool>,
    pub is_too_large: bool,
    pub has_large_result: bool,
    /// How many random bytes the step drew.
    pub random_size: usize,
    pub skip_digests: SkipDigests,
    options: TraceOptions,
    /// A named algorithm, which gives the same values in every build.
    generator: Option<Box<ChaCha12Rng>>,
    rowid_count: usize,
}

#[derive(Default)]
pub struct Trace(RefCell<Option<Box<Footprint>>>);

impl Trace {
    pub fn start(&self, inputs: Inputs, options: TraceOptions) {
        self.0.replace(Some(Box::new(Footprint {
            inputs,
            options,
            ..Footprint::default()
        })));
    }

    pub fn finish(&self) -> Box<Footprint> {
        self.0.take().unwrap_or_default()
    }

    pub fn check_stop(&self) -> Result<(), SqlError> {
        match self.0.borrow().as_deref() {
            Some(footprint) if footprint.is_too_large || footprint.has_large_result => {
                Err(create_stop_error())
            }
            _ => Ok(()),
        }
    }

    fn update<T>(&self, function: impl FnOnce(&mut Footprint) -> T) -> Option<T> {
        self.0.borrow_mut().as_deref_mut().map(function)
    }

    pub fn mark_too_large(&self) {
        self.update(|footprint| footprint.is_too_large = footprint.options.is_discardable);
    }

    pub fn mark_large_result(&self) {
        self.update(|footprint| footprint.has_large_result = footprint.options.is_discardable);
    }

    pub fn record_traits(&self, traits: StatementTraits) {
        self.update(|footprint| {
            footprint.inputs.uses_sequence = matches!(traits.insert_target, Some((_, None)));
            footprint.traits = traits;
        });
    }

    /// Returns whether an insert must use a sequence, or `None` if it uses any that its table has.
    pub fn get_required_sequence_use(&self) -> Option<bool> {
        self.update(
            |Footprint {
                 inputs, options, ..
             }| match inputs.rowids.is_empty() {
                true => options.is_rebuild.then_some(inputs.uses_sequence),
                false => Some(true),
            },
        )?
    }

    /// `describe_write` is told whether to read the row's columns, and may then wait for a page.
    pub fn record_write(&self, describe_write: impl FnOnce(bool) -> RowWrite) {
        match self.update(|footprint| (footprint.options.records_writes, footprint.writes.len())) {
            Some((true, MAX_ROW_WRITE_COUNT)) => self.mark_too_large(),
            Some((true, write_count)) => {
                let write = describe_write(write_count < MAX_ROW_IMAGE_COUNT);
                self.update(|footprint| footprint.writes.push(write));
            }
            _ => {}
        }
    }

    /// Returns the rowids that an earlier execution of the step generated.
    pub fn list_recorded_rowids(&self) -> Vec<i64> {
        (self.update(|footprint| footprint.inputs.rowids.clone())).unwrap_or_default()
    }

    /// Returns the recorded rowid, or else records and returns `next_rowid`.
    pub fn exchange_rowid(&self, next_rowid: i64) -> i64 {
        let recorded_rowid = self.update(|footprint| {
            let (rowids, index) = (&mut footprint.inputs.rowids, footprint.rowid_count);
            footprint.rowid_count += 1;
            if index == rowids.len() {
                rowids.push(next_rowid);
            }
            rowids.get(index).copied()
        });
        recorded_rowid.flatten().unwrap_or(next_rowid)
    }

    pub fn is_replay(&self) -> bool {
        self.update(|footprint| footprint.options.is_replay) == Some(true)
    }

    /// Returns the recorded floor of `table`. The first id of a first execution records `current_floor`.
    pub fn exchange_id_floor(&self, table: TableKey, current_floor: Option<i64>) -> Option<i64> {
        let exchange = |footprint: &mut Footprint| {
            let floors = &mut footprint.inputs.id_floors;
            if !footprint.options.is_replay
                && (footprint.generated_ids.get(&table)).is_none_or(|ids| ids.last == 0)
                && !floors.contains_key(&table)
            {
                floors.extend(Some(table).zip(current_floor));
            }
            floors.get(&table).copied()
        };
        self.update(exchange).unwrap_or(current_floor)
    }

    /// Like [`Self::exchange_id_floor`], for all tables.
    pub fn exchange_id_floors(&self, current_floors: &FloorMap) -> FloorMap {
        let exchange = |footprint: &mut Footprint| {
            if !footprint.options.is_replay {
                footprint.inputs.id_floors.clone_from(current_floors);
            }
            footprint.inputs.id_floors.clone()
        };
        self.update(exchange)
            .unwrap_or_else(|| current_floors.clone())
    }

    /// Returns the recorded [`Inputs::replaced_id`], or else records and returns `id`.
    pub fn exchange_replaced_id(&self, id: i64) -> i64 {
        self.update(|footprint| *footprint.inputs.replaced_id.get_or_insert(id))
            .unwrap_or(id)
    }

    /// Returns the recorded [`Inputs::lowered_ids`]. A first execution records `ids`.
    pub fn exchange_lowered_ids(
        &self,
        ids: Vec<(TableKey, i64, i64)>,
    ) -> Vec<(TableKey, i64, i64)> {
        let exchange = |footprint: &mut Footprint| {
            if !footprint.options.is_replay {
                footprint.inputs.lowered_ids = ids;
            }
            footprint.inputs.lowered_ids.clone()
        };
        self.update(exchange).unwrap_or_default()
    }

    pub fn record_setval(&self, id: i64) {
        self.update(|footprint| {
            footprint.is_setval_lowering = Some(Some(id) < footprint.inputs.replaced_id)
        });
    }

    pub fn record_ids(&self, table: TableKey, ids: GeneratedIds) {
        self.update(|footprint| {
            footprint
                .generated_ids
                .entry(table)
                .or_insert(ids)
                .append(ids)
        });
    }

    pub fn clear_ids(&self) {
        self.update(|footprint| footprint.generated_ids.clear());
    }

    /// Returns the recorded time zone, or else records and returns `session_zone`.
    pub fn exchange_time_zone(&self, session_zone: TimeZoneId) -> TimeZoneId {
        self.update(|footprint| *footprint.inputs.time_zone.get_or_insert(session_zone))
            .unwrap_or(session_zone)
    }

    /// Like [`Self::exchange_time_zone`].
    pub fn exchange_interval_style(&self, session_style: IntervalStyle) -> IntervalStyle {
        self.update(|footprint| *footprint.inputs.interval_style.get_or_insert(session_style))
            .unwrap_or(session_style)
    }

    /// Adds `row` to [`Footprint::skip_digests`].
    pub fn record_examined_row(&self, row: RowKey) {
        self.update(|footprint| {
            let digest = footprint.skip_digests.entry(row.table).or_default();
            *digest = FxBuildHasher.hash_one((*digest, row.rowid, footprint.random_size));
        });
    }

    /// Fills `target` from the step's generator, which `fill_fresh` seeds unless a seed is recorded.
    /// Returns false if no step is being traced.
    pub fn fill_random(&self, target: &mut [u8], fill_fresh: fn(&mut [u8])) -> bool {
        let create_seed = || {
            let mut seed = [0; 32];
            fill_fresh(&mut seed);
            seed
        };
        let fill = |footprint: &mut Footprint| {
            let seed = *footprint.inputs.random_seed.get_or_insert_with(create_seed);
            footprint.random_size += target.len();
            (footprint.generator)
                .get_or_insert_with(|| Box::new(ChaCha12Rng::from_seed(seed)))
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

pub fn is_stop_error(error: &SqlError) -> bool {
    *error == create_stop_error()
}

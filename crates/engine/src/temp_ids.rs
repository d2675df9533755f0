//! The values of temp tables' sequences that a rollback must not undo.
//!
//! Only one session uses such a sequence. So its floor does not affect the generation of ids, and is
//! written to `temp.sqlite_sequence` after each rollback instead.

use serde::{Deserialize, Serialize};

use crate::id_floors::{FloorMap, IdFloors, MAX_JUMP_SIZE};

/// The ids that one statement has generated for temp tables.
#[derive(Default)]
pub struct TempSequenceUse {
    pub last_ids: FloorMap,
    pub generated_count: i64,
}

/// The same for a transaction, including the steps that it has rolled back.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TempIds {
    pub floors: IdFloors,
    /// For all tables together.
    pub generated_count: i64,
}

impl TempIds {
    /// Returns the floors that are above `stored_values`. A floor that an explicit id has raised by more
    /// than [`MAX_JUMP_SIZE`] could exhaust its sequence, which then advances only by `generated_count`.
    pub fn list_raised_values(&self, stored_values: &FloorMap) -> FloorMap {
        let floors = self.floors.get_active_floors().iter();
        FloorMap::from_iter(floors.filter_map(|(&table, &floor)| {
            let stored_id = stored_values.get(&table).copied().unwrap_or(0);
            let counted_id = stored_id.saturating_add(self.generated_count);
            let has_jump = floor > counted_id.saturating_add(MAX_JUMP_SIZE);
            (floor > stored_id).then_some((table, if has_jump { counted_id } else { floor }))
        }))
    }
}

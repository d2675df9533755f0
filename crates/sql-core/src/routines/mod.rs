//! What the gateway, the SQL functions and the codecs need of stored routines, without a schema.

pub mod calls;
mod detection;
pub mod row_set;

pub use self::calls::RoutineRunner;
pub use self::detection::may_call_stored_routine;
pub use self::row_set::{MemoryMeter, MemoryReservation, RowSet};

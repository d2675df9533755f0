//! What SQLite's hooks record about the rows that statements select and change.

pub mod changed_rows;
pub mod clause_state;
pub mod row_tracker;

//! Tests of the SQL front end. Those that run statements do so on a real SQLite connection.

mod catalog;
mod classify;
mod codec;
mod copy;
mod database;
mod definitions;
mod dialect;
mod errors;
mod inference;
mod key_actions;
mod legacy_assumptions;
mod legacy_forms;
mod legacy_numbers;
mod legacy_oracle;
mod legacy_scans;
mod plans;
mod portable;
mod renames;
mod results;
mod robustness;
mod routines;
mod schema_cache;
mod schema_changes;
mod stored_values;
mod triggers;
mod zone_history;

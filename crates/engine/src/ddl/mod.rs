//! The parts of a schema change that SQLite does not do.
//!
//! - `index_change` does the long part of `CREATE INDEX` and `DROP INDEX` beside other commits.
//! - `oids` keeps a definition from reusing an OID.
//! - `outdated_definitions` keeps a transaction from writing by a replaced definition.
//! - `migration` converts what earlier releases stored, and `migration_wait` lets a statement wait for that.

pub mod index_change;
pub mod migration;
pub mod migration_wait;
pub mod oids;
pub mod outdated_definitions;

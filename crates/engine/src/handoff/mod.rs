//! Moves a database's cache and sessions to another writer.
//!
//! - `warming` fills the candidate's caches.
//! - `transfer` encodes the open transactions and temp objects, and `pause` lends it those that wait for a lock.
//! - `freeze` stops the database between steps.

pub mod freeze;
pub mod pause;
pub mod transfer;
mod warming;

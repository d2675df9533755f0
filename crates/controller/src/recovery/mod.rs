//! Restores a lost catalog from its [`Backup`], the acceptors and the object store.
//!
//! | Step of `restore` | Module |
//! | --- | --- |
//! | Take the object store from the lost catalog | `store_takeover`, `restore_tests` |
//! | Fence the acceptors, and check that each has its own disk | `fencing`, `acceptor_disks` |
//! | Complete the [`Inventory`] | `store_inventory`, `store_queries`, `log_histories` |
//! | Decide each database's entry, without I/O | `plan` |
//! | Commit the entries | [`RestoreStep`](crate::catalog::RestoreStep) |
//!
//! The driver writes the records in the object store that these steps read.

mod acceptor_disks;
mod backup;
mod error;
mod fencing;
mod log_histories;
mod plan;
mod restore;
mod restore_tests;
mod store_inventory;
mod store_queries;
mod store_takeover;

pub use backup::Backup;
pub(crate) use error::RestoreError;
pub use plan::{Damage, DamagedDatabase, Inventory, Restoration, plan_restoration};
pub(crate) use restore::{RestoreReport, RestoreRequest, restore_catalog};

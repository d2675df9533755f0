//! The controller role: the replicated catalog and the admin API.
//!
//! The [`catalog`] is the state that [`raft`] replicates, changed only by deterministic commands.
//! The [`planner`] decides from that state which node to call and which command to propose, and
//! [`requests`] answers the other nodes. These three do no I/O, and are exported for the simulator.
//! The driver runs them on the leader. [`recovery`] restores a lost catalog.

mod admin;
mod batcher;
pub mod catalog;
mod checksum_writer;
mod driver;
#[cfg(test)]
mod golden;
pub mod load_history;
mod operator_key;
mod options;
pub mod planner;
pub mod raft;
pub mod recovery;
mod rejoin;
pub mod requests;
mod server;

pub use options::{Error, Options};
pub use recovery::Backup;
pub use server::{run, serve_controller};

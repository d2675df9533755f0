//! The controller role: the replicated catalog and the admin API.
//!
//! The [`catalog`] is the state that [`raft`] replicates, changed only by deterministic commands.
//! The [`planner`] decides from that state which node to call and which command to propose, and
//! [`requests`] answers the other nodes. These three do no I/O, and are exported for the simulator.
//! The driver runs them on the leader.

mod admin;
mod batcher;
pub mod catalog;
mod checksum_writer;
mod driver;
#[cfg(test)]
mod golden;
mod options;
pub mod planner;
pub mod raft;
mod rejoin;
pub mod requests;
mod server;

pub use admin::Backup;
pub use options::{Error, Options};
pub use server::{run, serve_controller};

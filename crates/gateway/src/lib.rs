//! The gateway role: PostgreSQL sessions that outlive their writer.
//!
//! A gateway owns each client's socket and everything about its session that a writer does not
//! need to own, and sends that state along with every request. A writer can therefore change
//! between two transactions without the client noticing.
//!
//! Each connection belongs to one shard, a thread that shares nothing with the others. There it
//! passes through `startup` and then runs as a `session`, which turns protocol messages into
//! requests. The shard's [`routing::Router`] for the database decides where and when they go.
//! A `replacement` moves all of it to a new process. An `http` request is a session with one transaction.

mod cancel;
mod drain;
#[doc(hidden)]
pub mod fuzz;
mod http;
mod limits;
mod listeners;
mod options;
mod process;
mod replacement;
pub mod routing;
mod server;
mod session;
mod shard;
mod shards;
mod startup;
mod tls;
mod wire;

pub use options::{DrainOptions, Error, Options};
pub use replacement::ReplacementError;
pub use server::{Gateway, run};

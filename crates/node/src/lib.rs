//! What every role process shares: options, registration and shard threads.
//!
//! A role calls [`Node::bind`], obtains its incarnation through [`Node::maintain_registration`], and
//! serves the connections that [`NodeListener::accept`] yields. Probes, pings and relays are
//! handled for it.

mod build;
mod clock;
mod controller_client;
mod durable_file;
mod failpoint;
mod failures;
mod http_server;
pub mod links;
mod memory;
mod monitoring;
mod node;
mod operator;
mod options;
mod scram;
mod shard;
mod sockets;
mod text_file;
mod tls;

pub use build::get_build;
pub use clock::get_unix_time_us;
pub use controller_client::{ATTEMPT_TIMEOUT, ControllerClient};
pub use durable_file::{remove_file_durably, replace_file, sync_parent_directory};
pub use failpoint::{delay_at_failpoint, wait_at_failpoint};
pub use failures::FailureTracker;
pub use http_server::{get_max_http_connection_count, serve_http};
pub use memory::MemoryOptions;
pub use node::{LoadSource, Node, NodeListener, NodeState, SyncTimer};
pub use operator::{Notice, OperatorChannel};
pub use options::{NodeError, NodeOptions, NodeTls, SUPERVISOR_PID_VARIABLE};
pub use scram::{SCRAM_ITERATION_COUNT, derive_verifier};
pub use shard::{build_runtime, defer_next_poll, spawn_shard, spawn_shard_without_io};
pub use sockets::{NodeSockets, register_listener};
pub use text_file::{SecretFileError, read_secret_file, read_text_file};
pub use tls::{TlsError, TlsOptions};

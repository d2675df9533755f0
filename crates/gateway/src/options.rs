//! The gateway's command line, and the errors that end its process.

use std::io;

use tenure_node::{MemoryOptions, NodeError, NodeOptions, TlsError, TlsOptions};

use crate::ReplacementError;
use crate::shards::{MAX_SHARD_COUNT, compute_default_shard_count};

pub(crate) const SQL_LISTEN_FLAG: &str = "--sql-listen";
pub(crate) const HTTP_LISTEN_FLAG: &str = "--http-listen";

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub node: NodeOptions,
    /// The address to listen on for PostgreSQL clients
    #[arg(long, value_name = "HOST:PORT")]
    pub sql_listen: String,
    /// The address that clients use, for connection URIs [default: the listening address]
    #[arg(long, value_name = "HOST:PORT")]
    pub sql_advertise: Option<String>,
    /// The address to listen on for `POST /sql` [default: none]
    #[arg(long, value_name = "HOST:PORT")]
    pub http_listen: Option<String>,
    /// The most threads that serve sessions. The default is one for each core, at least 2 and at most 16
    #[arg(long, env = "TENURE_GATEWAY_THREADS", default_value_t = compute_default_shard_count())]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_SHARD_COUNT)))]
    pub threads: u16,
    /// The most client connections. The limit on open files can lower it
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    pub max_connections: u32,
    #[command(flatten)]
    pub memory: MemoryOptions,
    #[command(flatten)]
    pub tls: TlsOptions,
    #[command(flatten)]
    pub drain: DrainOptions,
    /// Inherit the listeners and sessions of the gateway process on standard input
    #[arg(long = "successor", hide = true)]
    pub is_successor: bool,
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct DrainOptions {
    /// How long a draining gateway fails /ready before it refuses new sessions
    #[arg(
        long,
        value_name = "SECONDS",
        env = "TENURE_DRAIN_DELAY_SECONDS",
        default_value_t = 10
    )]
    pub drain_delay_seconds: u32,
    /// How long it then lets sessions end by themselves, before it closes them between transactions
    #[arg(
        long,
        value_name = "SECONDS",
        env = "TENURE_DRAIN_TIMEOUT_SECONDS",
        default_value_t = 30
    )]
    pub drain_timeout_seconds: u32,
    /// How long transactions may go on after that, or after SIGTERM
    #[arg(
        long,
        value_name = "SECONDS",
        env = "TENURE_SHUTDOWN_TIMEOUT_SECONDS",
        default_value_t = 20
    )]
    pub shutdown_timeout_seconds: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error("cannot listen for clients on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error("a shard thread has ended")]
    ShardEnded,
    #[error("cannot replace the gateway's process: {0}")]
    Replacement(#[from] ReplacementError),
    #[error("the process that replaced this one has exited")]
    SuccessorEnded,
    #[error("the gateway's main process has exited")]
    MainProcessEnded,
    #[error("cannot set up the process: {0}")]
    Io(#[from] io::Error),
}

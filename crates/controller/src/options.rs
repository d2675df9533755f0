//! The controller's command line.

use std::io;
use std::path::PathBuf;

use tenure_node::{NodeError, NodeOptions, SecretFileError, TlsError, TlsOptions};

use crate::raft::OpenError;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub node: NodeOptions,
    /// The directory for this controller's copy of the catalog
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The address to listen on for the Admin API
    #[arg(long, value_name = "HOST:PORT")]
    pub admin_listen: String,
    /// A file that holds the Admin API's bearer token
    #[arg(long, value_name = "FILE")]
    pub admin_token_file: PathBuf,
    #[command(flatten)]
    pub tls: TlsOptions,
    /// The number of acceptors that store each new database's log
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=7))]
    pub acceptors_per_database: u8,
    /// How long an acceptor or page server may be down before a spare node replaces it
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 10_000)]
    pub replace_after_ms: u64,
    /// How long an autoscaled database must be quiet before it moves to a smaller size
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub scale_down_after_seconds: u32,
    /// How long the objects of a deleted database stay in the object store
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400)]
    pub deletion_grace_seconds: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error(transparent)]
    OpenCatalog(#[from] OpenError),
    #[error(transparent)]
    Version(#[from] tenure_protocol::UnsupportedVersion),
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error("this controller's address {0} is not listed in --controllers")]
    NotMember(String),
    #[error("--admin-token-file: {0}")]
    Token(#[from] SecretFileError),
    #[error("cannot serve the Admin API on {address}: {source}")]
    ServeAdmin { address: String, source: io::Error },
    #[error("the catalog's storage failed: {0}")]
    Storage(String),
}

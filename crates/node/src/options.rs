//! The command-line options that every role takes.

use std::io;
use std::path::PathBuf;

use tenure_protocol::NodeId;
use tenure_rpc::{CallerId, ClusterSecret, TlsPolicy};

use crate::{SecretFileError, get_build, read_secret_file};

/// Holds the pid of the `tenure up` or test that started this process. It is not a flag, because a
/// node's argv must also work when a user runs it.
pub const SUPERVISOR_PID_VARIABLE: &str = "TENURE_SUPERVISOR_PID";

#[derive(Clone, Debug, clap::Args)]
pub struct NodeOptions {
    /// This node's name, unique in the cluster and the same at every start
    #[arg(long, value_name = "NAME")]
    pub node_id: String,
    /// The address to listen on for other nodes
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: String,
    /// The address at which other nodes reach this one [default: the listening address]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The advertised addresses of all controllers, in the same order on every node
    #[arg(
        long,
        value_name = "HOST:PORT,...",
        value_delimiter = ',',
        required = true
    )]
    pub controllers: Vec<String>,
    /// A file that holds the cluster secret, with which nodes authenticate each other
    #[arg(long, value_name = "FILE")]
    pub secret_file: PathBuf,
    /// Which connections with other nodes must use TLS. It needs no certificate
    #[arg(
        long,
        value_name = "WHEN",
        env = "TENURE_NODE_TLS",
        default_value = "auto"
    )]
    pub node_tls: NodeTls,
    /// A rack or machine name. Replicas are spread over distinct values
    #[arg(long, value_name = "NAME")]
    pub failure_domain: Option<String>,
    /// The address on which to serve /metrics, /health and /ready over HTTP
    #[arg(long, value_name = "HOST:PORT")]
    pub monitoring_listen: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
pub enum NodeTls {
    /// All but those on loopback
    #[default]
    Auto,
    /// All
    Always,
    /// None: allow plaintext beyond loopback, unless the other node requires TLS
    Never,
}

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("--secret-file: {0}")]
    Secret(#[from] SecretFileError),
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("cannot use a listening socket: {0}")]
    Socket(io::Error),
    #[error("other nodes cannot connect to the wildcard address {0}; pass --advertise")]
    MissingAdvertise(String),
    #[error("the controller refused the registration: {0}")]
    RegistrationRefused(String),
    #[error("the thread {0} is stuck; exiting so that the databases of this node fail over")]
    StalledThread(String),
    #[error("cannot record metrics: {0}")]
    Metrics(#[from] metrics_exporter_prometheus::BuildError),
    #[error("cannot start a thread or runtime: {0}")]
    Runtime(io::Error),
}

impl NodeOptions {
    pub fn read_secret(&self) -> Result<ClusterSecret, NodeError> {
        let tls_policy = match self.node_tls {
            NodeTls::Auto => TlsPolicy::BeyondLoopback,
            NodeTls::Always => TlsPolicy::Always,
            NodeTls::Never => TlsPolicy::Never,
        };
        let caller = CallerId::from(&NodeId::from(self.node_id.as_str()));
        let secret = ClusterSecret::new(read_secret_file(&self.secret_file)?);
        let secret = secret.with_versions(get_build().versions);
        Ok(secret.with_tls_policy(tls_policy).with_caller(caller))
    }
}

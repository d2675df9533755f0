use std::io;

use tenure_protocol::VersionRange;

#[derive(Debug, thiserror::Error)]
pub enum RpcError {
    /// No process listens at the address, so the node is certainly not running there.
    #[error("connection refused")]
    Refused,
    #[error("timed out")]
    Timeout,
    #[error("connection closed")]
    Closed,
    #[error("the peer is not a Tenure node")]
    UnknownProtocol,
    #[error(
        "this build is too {} for the peer: it supports cluster {local}, and the peer supports {peer}",
        if local.newest < peer.oldest { "old" } else { "new" }
    )]
    NoCommonVersion {
        local: VersionRange,
        peer: VersionRange,
    },
    #[error("the peer has a different cluster secret")]
    Unauthenticated,
    #[error("another node listens at its address")]
    OtherNode,
    #[error("its address leads to a process that has been superseded")]
    SupersededProcess,
    #[error("its build does not support the cluster's version {0}; upgrade it")]
    OutdatedBuild(tenure_protocol::ClusterVersion),
    #[error("malformed message: {0}")]
    Malformed(String),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for RpcError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::ConnectionRefused => Self::Refused,
            io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

impl From<tokio::time::error::Elapsed> for RpcError {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::Timeout
    }
}

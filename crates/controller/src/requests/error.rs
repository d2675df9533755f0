//! Why the leader did not carry out a request.

use tenure_protocol::messages::controller::ControllerError;

use crate::catalog::CatalogError;
use crate::planner::StoreMismatch;
use crate::raft::ReplicaError;

#[derive(Clone, Debug, thiserror::Error)]
pub enum RequestError {
    #[error(transparent)]
    Replica(#[from] ReplicaError),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    StoreMismatch(#[from] StoreMismatch),
    #[error("timed out waiting for {0}")]
    Timeout(&'static str),
    #[error("too many databases are starting; this one cannot start in time")]
    WakeQueueFull,
    #[error("the gateway's incarnation has been revoked")]
    GatewayRevoked,
}

impl From<RequestError> for ControllerError {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Replica(ReplicaError::NotLeader { leader_address }) => Self::NotLeader {
                leader_address: leader_address.map(Into::into),
            },
            RequestError::Catalog(CatalogError::UnknownDatabase) => Self::UnknownDatabase,
            RequestError::Catalog(CatalogError::Deposed) => Self::Deposed,
            RequestError::GatewayRevoked => Self::GatewayRevoked,
            RequestError::WakeQueueFull
            | RequestError::Catalog(
                CatalogError::Suspended | CatalogError::ReplacementInProgress,
            ) => Self::WakeRefused(error.to_string()),
            RequestError::Replica(ReplicaError::Unavailable)
            | RequestError::Timeout(_)
            | RequestError::Catalog(
                CatalogError::Restoring
                | CatalogError::OtherCatalog
                | CatalogError::OtherObjectStore
                | CatalogError::NoComputeNode
                | CatalogError::PlacementOutdated
                | CatalogError::CandidateNotServing,
            ) => Self::Unavailable(error.to_string()),
            RequestError::Catalog(_)
            | RequestError::StoreMismatch(_)
            | RequestError::Replica(_) => Self::Conflict(error.to_string()),
        }
    }
}

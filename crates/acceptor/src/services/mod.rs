//! One task for each connection: appends from writers, feeds to page servers, and the controller's
//! calls.

mod append;
mod control;
mod feed;

use std::rc::Rc;

use tenure_protocol::ServiceKind;
use tenure_rpc::{Incoming, RpcError};

pub use self::control::adopt_logs;
pub use self::feed::ChangeSet;
use crate::acceptor::Acceptor;
use crate::disk_record::WriterAccess;
use crate::journal::JournalError;

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
enum ServiceError {
    #[error(transparent)]
    Connection(#[from] RpcError),
    #[error(transparent)]
    Journal(#[from] JournalError),
    #[error("the disk is full")]
    DiskFull,
    #[error("the object store has not recorded this disk yet")]
    DiskUnrecorded,
}

impl From<tokio::task::JoinError> for ServiceError {
    fn from(_: tokio::task::JoinError) -> Self {
        JournalError::ThreadStopped.into()
    }
}

/// An error means that the journal cannot be read. That stops the node, and its restart recovers
/// the logs from the cluster.
pub async fn serve_connection(
    acceptor: Rc<Acceptor>,
    incoming: Incoming,
) -> Result<(), JournalError> {
    let service = incoming.get_service();
    let Err(error) = match service {
        ServiceKind::Append if !acceptor.wait_for_access(WriterAccess::MetadataOnly).await => {
            return Ok(());
        }
        ServiceKind::Append => append::serve_appends(&acceptor, incoming).await,
        ServiceKind::LogFeed => feed::serve_feed(&acceptor, incoming).await,
        ServiceKind::AcceptorControl => {
            control::serve_control(&acceptor, incoming).await;
            return Ok(());
        }
        _ => Err(RpcError::UnknownProtocol.into()),
    };
    match error {
        ServiceError::Journal(error) => return Err(error),
        ServiceError::Connection(RpcError::Closed) => {}
        error => tracing::warn!(?service, %error, "closed a connection"),
    }
    Ok(())
}

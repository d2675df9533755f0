//! A node's listening sockets, apart from any runtime, so that another process can inherit them.

use std::net::TcpListener;

use crate::{NodeError, NodeOptions};

#[derive(Debug)]
pub struct NodeSockets {
    pub node: TcpListener,
    pub monitoring: Option<TcpListener>,
}

impl NodeSockets {
    pub async fn bind(options: &NodeOptions) -> Result<Self, NodeError> {
        let node = bind_socket(&options.listen).await?;
        let monitoring = match &options.monitoring_listen {
            Some(address) => Some(bind_socket(address).await?),
            None => None,
        };
        Ok(Self { node, monitoring })
    }
}

async fn bind_socket(address: &str) -> Result<TcpListener, NodeError> {
    let socket = tokio::net::TcpListener::bind(address).await;
    (socket.and_then(|socket| socket.into_std())).map_err(|source| NodeError::Listen {
        address: address.into(),
        source,
    })
}

/// Registers a duplicate of the nonblocking `socket` with the current runtime.
pub fn register_listener(socket: &TcpListener) -> Result<tokio::net::TcpListener, NodeError> {
    let duplicate = socket.try_clone();
    (duplicate.and_then(tokio::net::TcpListener::from_std)).map_err(NodeError::Socket)
}

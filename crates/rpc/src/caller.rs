//! Tells a node which other node a connection is from.

use sha2::{Digest, Sha256};
use tenure_protocol::NodeId;

/// A digest of a node's id, which the handshake sends before any encryption. It
/// grants nothing: every holder of the cluster secret is trusted alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallerId(pub(crate) [u8; 8]);

impl From<&NodeId> for CallerId {
    fn from(id: &NodeId) -> Self {
        let digest = Sha256::digest(id.as_str());
        Self(std::array::from_fn(|index| digest[index]))
    }
}

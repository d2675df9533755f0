//! Reports a page server's link to the object store like a link to a node, so that uploads avoid it.

use std::time::{Duration, Instant};

use tenure_protocol::NodeId;
use tenure_protocol::messages::links::{LinkStatus, OBJECT_STORE_PEER};

use super::Node;

/// Several times the interval at which a page server polls the store.
const TOLERATED_SILENCE: Duration = Duration::from_secs(3);

impl Node {
    pub fn record_store_answer(&self) {
        *self.shared.store_answered_at.lock() = Some(Instant::now());
    }

    pub(super) fn list_abnormal_links(&self) -> Vec<(NodeId, LinkStatus)> {
        let mut links = self.get_links().list_abnormal_links();
        if let Some(answered_at) = *self.shared.store_answered_at.lock()
            && let Some(silence) = answered_at.elapsed().checked_sub(TOLERATED_SILENCE)
        {
            let status = LinkStatus {
                silence,
                ..LinkStatus::default()
            };
            links.push((OBJECT_STORE_PEER.into(), status));
        }
        links
    }
}

//! Records which nodes this process sends its databases' traffic to, so that it can monitor those links.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_protocol::{NodeId, ServiceKind};

use crate::Endpoint;

/// The connections to one node share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct UseFlag(Arc<AtomicBool>);

impl UseFlag {
    pub fn record_use(&self) {
        // Reading first keeps the cache line shared between the threads of busy connections.
        if !self.0.load(Ordering::Relaxed) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct UsedPeers(Mutex<FxHashMap<NodeId, UseFlag>>);

impl UsedPeers {
    /// An attempt to connect counts as a use, since it may never succeed.
    pub fn record_attempt(&self, endpoint: &Endpoint, service: ServiceKind) -> Option<UseFlag> {
        use ServiceKind::{Append, Handoff, LogFeed, PageServer, Session};
        let is_data_service = matches!(service, Append | Handoff | LogFeed | PageServer | Session);
        let node = endpoint.node.clone().filter(|_| is_data_service)?;
        let flag = self.0.lock().entry(node).or_default().clone();
        flag.record_use();
        Some(flag)
    }

    pub fn take_used(&self) -> Vec<NodeId> {
        let mut used = Vec::new();
        self.0.lock().retain(|node, UseFlag(is_used)| {
            let has_connection = Arc::strong_count(is_used) > 1;
            used.extend(is_used.swap(false, Ordering::Relaxed).then(|| node.clone()));
            has_connection
        });
        used
    }
}

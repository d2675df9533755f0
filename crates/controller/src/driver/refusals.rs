//! The running nodes that do not join this catalog. They are only in the leader's memory, for the
//! operator to see and for a restore to find.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tenure_protocol::messages::controller::{ControllerRequest, Refusal};
use tenure_protocol::{Peer, Role};

/// A node repeats its report much more often than this.
pub(crate) const REPORT_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Refusals(Mutex<BTreeMap<Peer, (Instant, Refusal)>>);

impl Refusals {
    pub fn record_refusal(&self, refusal: Refusal) {
        (self.0.lock()).insert(refusal.peer.clone(), (Instant::now(), refusal));
    }

    /// `request` is from a node of another catalog. A restore must find it if it is an acceptor
    /// or a page server.
    pub fn record_other_catalog(&self, request: &ControllerRequest) {
        let ControllerRequest::CheckIncarnation(check) = request else {
            return;
        };
        let subject = match check.role {
            Role::Acceptor => "its logs belong",
            Role::PageServer => "its object store belongs",
            _ => return,
        };
        self.record_refusal(Refusal {
            peer: check.peer.clone(),
            role: check.role,
            reason: format!("{subject} to another catalog; waiting for `tenure catalog restore`"),
        });
    }

    pub fn remove_refusals(&self, is_match: impl Fn(&Peer) -> bool) {
        self.0.lock().retain(|peer, _| !is_match(peer));
    }

    pub fn list_peers(&self, role: Role) -> Vec<Peer> {
        let refusals = self.list_refusals().into_iter();
        Vec::from_iter(refusals.filter(|it| it.role == role).map(|it| it.peer))
    }

    pub fn list_refusals(&self) -> Vec<Refusal> {
        let mut reports = self.0.lock();
        reports.retain(|_, (reported_at, _)| reported_at.elapsed() < REPORT_LIFETIME);
        Vec::from_iter(reports.values().map(|(_, refusal)| refusal.clone()))
    }
}

//! The leader's paths to one node: the direct one, and while that is abnormal, one through each
//! other controller.

use std::collections::BTreeMap;

use smol_str::SmolStr;
use tenure_node::links::{LinkEstimate, choose_relay};
use tenure_protocol::messages::links::LinkStatus;

use super::ProbeResult;

#[derive(Clone, Debug, Default)]
pub(super) struct Paths {
    direct: Path,
    /// By the relay's address.
    relayed: BTreeMap<SmolStr, Path>,
}

#[derive(Clone, Debug, Default)]
struct Path {
    estimate: LinkEstimate,
    is_refused: bool,
    /// Whether the probe of this round has been sent.
    is_probed: bool,
}

impl Path {
    fn start_probe(&mut self) -> bool {
        !std::mem::replace(&mut self.is_probed, true) && self.estimate.start_ping()
    }
}

impl Paths {
    pub fn begin_round(&mut self) {
        self.direct.estimate.begin_round();
        self.relayed
            .values_mut()
            .for_each(|path| path.estimate.begin_round());
    }

    pub fn request_probes(&mut self, includes_relayed: bool) {
        self.direct.is_probed = false;
        self.relayed
            .values_mut()
            .for_each(|path| path.is_probed &= !includes_relayed);
    }

    /// Returns the relay of each path to probe now, and `None` for the direct path.
    pub fn start_probes(
        &mut self,
        list_relays: impl FnOnce() -> Vec<SmolStr>,
    ) -> Vec<Option<SmolStr>> {
        // The first round thus connects through the relays, which would be slow once packets are lost.
        let is_direct_normal =
            self.direct.estimate.is_healthy() && self.direct.estimate.is_answering();
        let relays = if is_direct_normal {
            Vec::new()
        } else {
            list_relays()
        };
        self.relayed.retain(|relay, _| relays.contains(relay));
        let mut due = Vec::from_iter(self.direct.start_probe().then_some(None));
        for relay in relays {
            if self.relayed.entry(relay.clone()).or_default().start_probe() {
                due.push(Some(relay));
            }
        }
        due
    }

    pub fn record_probe(&mut self, relay: Option<&SmolStr>, result: &ProbeResult) {
        let path = match relay {
            Some(relay) => self.relayed.get_mut(relay),
            None => Some(&mut self.direct),
        };
        let round_trip = match result {
            ProbeResult::Answered(_, round_trip) => Some(*round_trip),
            ProbeResult::Refused | ProbeResult::Failed => None,
        };
        if let Some(path) = path {
            path.is_refused = *result == ProbeResult::Refused;
            path.estimate.finish_ping(round_trip);
        }
    }

    /// Returns whether no process listens at the address. A firewall can refuse one controller.
    pub fn is_refused(&self) -> bool {
        let paths = || self.relayed.values().chain([&self.direct]);
        let refusal_count = paths().filter(|path| path.is_refused).count();
        refusal_count >= paths().count().min(2) && !paths().any(|it| it.estimate.is_answering())
    }

    pub fn get_direct_status(&self) -> LinkStatus {
        self.direct.estimate.get_status()
    }

    pub fn choose_relay(&self) -> Option<&SmolStr> {
        let relays = self
            .relayed
            .iter()
            .map(|(relay, path)| (relay, &path.estimate));
        choose_relay(&self.direct.estimate, relays)
    }
}

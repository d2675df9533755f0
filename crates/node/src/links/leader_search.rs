//! Chooses the path for each attempt of one call to the controllers' leader.
//!
//! The configured addresses only have to lead to one live controller. It names the leader, which
//! may be a replacement at an address that this node was never given. If that address does not
//! answer, the controller that named it relays the call.

use smol_str::SmolStr;
use tenure_protocol::messages::links::NetworkPath;

#[derive(Clone, Debug)]
pub struct LeaderSearch<'a> {
    addresses: &'a [SmolStr],
    /// Redirects leave it unchanged, so every address gets its turn.
    address_index: usize,
    path: NetworkPath,
    advised_path: Option<NetworkPath>,
    unreachable_addresses: Vec<SmolStr>,
    /// Since `unreachable_addresses` was last cleared.
    relay_failure_count: usize,
}

impl<'a> LeaderSearch<'a> {
    /// `addresses` must not be empty. `path` is where the previous search got to.
    pub fn new(addresses: &'a [SmolStr], path: Option<NetworkPath>) -> Self {
        let path = path.unwrap_or_else(|| addresses[0].clone().into());
        let first_hop = path.relay.as_ref().unwrap_or(&path.address);
        Self {
            addresses,
            address_index: addresses.iter().position(|it| it == first_hop).unwrap_or(0),
            path,
            advised_path: None,
            unreachable_addresses: Vec::new(),
            relay_failure_count: 0,
        }
    }

    /// `advised_path` comes from [`super::LinkMonitor::get_leader_path`], and is followed once.
    pub fn choose_path(&mut self, advised_path: Option<NetworkPath>) -> NetworkPath {
        if let Some(path) = advised_path.filter(|path| self.advised_path.as_ref() != Some(path)) {
            self.path = self.advised_path.insert(path).clone();
        }
        self.path.clone()
    }

    /// The attempt got no answer.
    pub fn record_failure(&mut self) {
        if self.path.relay.is_some() {
            self.relay_failure_count += 1;
            // No relay works either, and the direct path may have failed only once.
            if self.relay_failure_count + 1 >= self.addresses.len() {
                self.relay_failure_count = 0;
                self.unreachable_addresses.clear();
            }
        } else if !self.unreachable_addresses.contains(&self.path.address) {
            self.unreachable_addresses.push(self.path.address.clone());
        }
        self.choose_next_address();
    }

    /// The attempt reached a controller that does not lead.
    pub fn record_redirect(&mut self, leader_address: Option<SmolStr>) {
        let Some(address) = leader_address else {
            return self.choose_next_address();
        };
        let needs_relay = self.unreachable_addresses.contains(&address);
        let relay = needs_relay.then(|| self.path.address.clone());
        self.path = NetworkPath { address, relay };
    }

    fn choose_next_address(&mut self) {
        let get_address = |index: usize| &self.addresses[index % self.addresses.len()];
        self.address_index += 1;
        self.address_index += usize::from(*get_address(self.address_index) == self.path.address);
        self.path = get_address(self.address_index).clone().into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn direct_path_is_tried_again_after_every_relay_has_failed() {
        let addresses = ["a", "b", "c"].map(SmolStr::from);
        let mut search = LeaderSearch::new(&addresses, None);
        search.record_failure();
        let is_found = (0..7).any(|_| {
            let NetworkPath { address, relay } = search.choose_path(None);
            match relay {
                Some(_) => search.record_failure(),
                None => search.record_redirect(Some("a".into())),
            }
            relay.is_none() && address == "a"
        });
        assert!(is_found);
    }

    /// Every controller names `a` as the leader. A link is two letters, and the caller is `x`.
    #[test]
    fn search_ends_whenever_a_path_exists() {
        let addresses = ["a", "b", "c"].map(SmolStr::from);
        for cut_links in ["", "xa", "xa ba", "xa ca", "xa xb", "xa xc", "xb xc"] {
            for start in &addresses {
                let is_open = |from: &str, to: &str| !cut_links.contains(&format!("{from}{to}"));
                let mut search = LeaderSearch::new(&addresses, Some(start.clone().into()));
                let is_found = (0..7).any(|_| {
                    let NetworkPath { address, relay } = search.choose_path(None);
                    let is_answered = match &relay {
                        Some(relay) => is_open("x", relay) && is_open(relay, &address),
                        None => is_open("x", &address),
                    };
                    match is_answered {
                        true => search.record_redirect(Some("a".into())),
                        false => search.record_failure(),
                    }
                    is_answered && address == "a"
                });
                assert!(is_found, "from {start} without {cut_links:?}");
            }
        }
    }
}

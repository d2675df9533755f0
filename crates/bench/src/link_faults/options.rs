//! Which links a run impairs, and how.

use std::time::Duration;

use clap::ValueEnum;
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};
use tenure_protocol::Role;

use crate::Impairment;

/// Well below every timeout that a cut makes an operation wait for.
const CUT_TOLERANCE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LinkFaultOptions {
    /// The role of the node: a writer's compute node, the leading controller, or else the first
    #[arg(long, value_name = "ROLE", value_parser = parse_role)]
    pub node: Role,
    /// Impair the node's links with all other nodes of this role
    #[arg(long, value_name = "ROLE", value_parser = parse_role)]
    pub peers: Role,
    /// Add this much to each round trip [default: cut the links]
    #[arg(long, value_name = "MILLISECONDS")]
    pub delay_ms: Option<u64>,
    /// Which connections to impair
    #[arg(long, default_value = "both")]
    pub direction: Direction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Direction {
    Both,
    /// Those that the node opens
    Outbound,
    /// Those that its peers open
    Inbound,
}

impl LinkFaultOptions {
    pub(super) fn get_impairment(&self) -> Impairment {
        let delay = self.delay_ms.map(Duration::from_millis);
        delay.map_or(Impairment::Cut, Impairment::Delay)
    }

    /// Returns how much longer than usual an operation takes at least if it uses an impaired link.
    pub(super) fn get_tolerance(&self) -> Duration {
        match self.get_impairment() {
            Impairment::Cut => CUT_TOLERANCE,
            Impairment::Delay(round_trip) => round_trip * 3 / 4,
        }
    }
}

fn parse_role(text: &str) -> Result<Role, Error> {
    Role::deserialize(StrDeserializer::new(text))
}

//! Facts that the controller records in the catalog and passes to other nodes.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{
    DefaultIsolation, GatewaySettings, IdleLeaseTimeout, Lsn, NodeId, ResourceLimits, Revision,
    Term, WriterId,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Gateway,
    Controller,
    Compute,
    Acceptor,
    PageServer,
}

impl Role {
    /// Returns whether nodes of this role open connections to nodes of role `callee`.
    pub fn calls(self, callee: Self) -> bool {
        matches!(
            (self, callee),
            (Self::Controller, _)
                | (_, Self::Controller)
                | (Self::Gateway, Self::Compute)
                | (
                    Self::Compute,
                    Self::Compute | Self::Acceptor | Self::PageServer
                )
                | (Self::PageServer, Self::Acceptor)
        )
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The class of a compute node. It sets the cache budget and CPU share of each writer on the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Size {
    Small,
    Medium,
    Large,
}

impl Size {
    pub const ALL: [Self; 3] = [Self::Small, Self::Medium, Self::Large];

    /// Returns how many of its node's threads one database may use, besides its writer's.
    pub fn get_core_count(self) -> u16 {
        match self {
            Self::Small => 1,
            Self::Medium => 2,
            Self::Large => 4,
        }
    }

    /// Returns the limit on each writer's page cache.
    pub fn get_cache_size_bytes(self) -> u64 {
        match self {
            Self::Small => 32 << 20,
            Self::Medium => 256 << 20,
            Self::Large => 2 << 30,
        }
    }
}

impl fmt::Display for Size {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for Size {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

/// What a handoff does about a session's prepared statements, PRAGMAs and temp objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SessionStatePolicy {
    /// The state postpones the handoff.
    #[default]
    Pin,
    /// The state moves to the new writer.
    Migrate,
}

/// What a transaction locks once it has written. Each choice is strictly serializable.
/// `journal/decisions/transactions/interactive-transactions.md` and `journal/decisions/transactions/row-locks.md` compare them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ConcurrencyControl {
    /// The database. Transactions then commit one round trip apart, so choose it only for an
    /// application that cannot retry `40001` even after a conflict on a row.
    Lock,
    /// The rows and key ranges that it reads.
    #[default]
    Hybrid,
    /// Only the rows that it has both written and shown. Transactions then wait less but fail more
    /// often, so choose it for an application that retries.
    Optimistic,
}

/// The settings of a database that its writer and the gateways enforce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatabaseSettings {
    pub idle_timeout_ms: u64,
    pub session_state: SessionStatePolicy,
    pub max_sessions: u32,
    pub concurrency_control: ConcurrencyControl,
    pub default_isolation: DefaultIsolation,
    pub idle_lease_timeout: IdleLeaseTimeout,
    pub limits: ResourceLimits,
}

impl DatabaseSettings {
    pub fn to_gateway_settings(self) -> GatewaySettings {
        let idle_lease_timeout_ms = self.idle_lease_timeout.timeout_ms;
        GatewaySettings {
            idle_lease_timeout_ms,
            releases_movable_state: idle_lease_timeout_ms > 0
                && self.session_state == SessionStatePolicy::Migrate,
            limits: self.limits,
        }
    }
}

/// A node and the `host:port` at which other nodes reach it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub id: NodeId,
    pub address: SmolStr,
}

/// The acceptors that store a log.
///
/// A term has exactly one membership, so the term also orders membership changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    pub members: Vec<Peer>,
    /// Set during a change. Elections and commits then need a majority of both sets.
    pub new_members: Option<Vec<Peer>>,
}

impl Membership {
    /// Returns the one or two sets that must each supply a majority.
    pub fn iter_sets(&self) -> impl Iterator<Item = &[Peer]> {
        std::iter::once(self.members.as_slice()).chain(self.new_members.as_deref())
    }

    /// Returns whether a majority of each set matches `predicate`.
    pub fn has_majority(&self, predicate: impl Fn(&NodeId) -> bool) -> bool {
        let count_matches = |set: &[Peer]| set.iter().filter(|peer| predicate(&peer.id)).count();
        self.iter_sets()
            .all(|set| 2 * count_matches(set) > set.len())
    }

    /// Returns each acceptor of either set once.
    pub fn iter_peers(&self) -> impl Iterator<Item = &Peer> {
        let added = self
            .new_members
            .iter()
            .flatten()
            .filter(|peer| !self.members.contains(peer));
        self.members.iter().chain(added)
    }
}

/// The end of a cleanly stopped log. It is valid only while `term` is the newest term.
///
/// Everything through `lsn` is in the object store, so an acceptor catches up to a seal without
/// receiving a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seal {
    pub term: Term,
    pub lsn: Lsn,
}

/// The seal that a database was last woken from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConsumedSeal {
    pub seal: Seal,
    /// The revision of the wake. An acceptor whose incarnation is lower has run through every term
    /// after the seal, so it has forgotten none of their promises or records.
    pub consumed_at: Revision,
}

/// Permission for one writer to campaign for one term. It is in the catalog before anyone sees it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TermGrant {
    pub term: Term,
    /// The revision that recorded the grant. To an acceptor whose incarnation is lower, the grant
    /// is a linearizable read of the catalog made after its restart.
    pub issued_at: Revision,
    pub membership: Membership,
    /// `None` only for a log that a restored catalog found open.
    pub consumed_seal: Option<ConsumedSeal>,
    /// Each acceptor's incarnation at `issued_at`. Its earlier processes do not count in this term,
    /// since the current one may have recovered without it.
    pub acceptor_incarnations: BTreeMap<NodeId, Revision>,
}

impl TermGrant {
    /// Returns the seal that was valid until this grant, if the database was stopped.
    pub fn get_wake_seal(&self) -> Option<Seal> {
        let consumed = self.consumed_seal?;
        (consumed.consumed_at == self.issued_at).then_some(consumed.seal)
    }
}

/// Where a writer runs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterLocation {
    pub id: WriterId,
    pub node: Peer,
    /// The thread of `node` that hosts the writer.
    pub shard: u16,
}

/// A writer that won `term`. Of two routes for a database, the one with the higher term is newer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Route {
    pub writer: WriterLocation,
    pub term: Term,
    /// A predecessor that the controller declared lost. It will not answer requests in flight,
    /// whereas one that handed off answers them all.
    pub lost_writer: Option<WriterId>,
}

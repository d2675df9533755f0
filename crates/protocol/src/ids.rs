//! Identifiers and counters, each with its own type so that one cannot pass for another.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

macro_rules! define_counter {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub u64);

        impl $name {
            pub const ZERO: Self = Self(0);

            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_counter! {
    /// A log position. Records are numbered from 1, and `Lsn(n)` is also the state of the database
    /// after record `n`.
    Lsn
}

define_counter! {
    /// A writer's right to extend one database's log. The controller issues each term once.
    Term
}

define_counter! {
    /// A position in the catalog's history, unique across the cluster.
    ///
    /// A process's *incarnation* is the revision at which it registered. Comparing it with
    /// [`TermGrant::issued_at`](crate::TermGrant::issued_at) tells, without a clock, whether a term
    /// was issued after that process started.
    Revision
}

define_counter! {
    /// Identifies a database. Never reused, even after a deletion.
    DatabaseId
}

define_counter! {
    /// Identifies one in-memory instance of a database on a compute node. Unique across the cluster
    /// and increasing. A writer keeps its id when it re-elects at a newer term.
    WriterId
}

define_counter! {
    /// Identifies a handoff request. Unique across the cluster.
    HandoffId
}

define_counter! {
    /// Raised by each restore of the catalog. It is the high part of every later revision, and of
    /// every later term of the databases that existed by then.
    Epoch
}

/// Leaves 8,192 epochs below 2^53, the limit of exact integers for many JSON readers.
const EPOCH_SHIFT: u32 = 40;

impl Epoch {
    pub const fn build_revision(self, index: u64) -> Revision {
        Revision(self.0 << EPOCH_SHIFT | index)
    }

    pub const fn get_first_term(self) -> Term {
        Term(self.0 << EPOCH_SHIFT)
    }
}

impl Revision {
    pub const fn get_epoch(self) -> Epoch {
        Epoch(self.0 >> EPOCH_SHIFT)
    }

    /// Returns the position in the Raft log.
    pub const fn get_index(self) -> u64 {
        self.0 % (1 << EPOCH_SHIFT)
    }
}

impl DatabaseId {
    /// Returns the epoch in which this database was created.
    pub const fn get_epoch(self) -> Epoch {
        Revision(self.0).get_epoch()
    }

    /// Returns the epoch in which this database was given `term`.
    pub fn get_term_epoch(self, term: Term) -> Epoch {
        Epoch(self.0.max(term.0) >> EPOCH_SHIFT)
    }
}

/// Tells a catalog from one that started over, and from its own restorations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogId {
    pub cluster_id: u64,
    pub epoch: Epoch,
}

impl fmt::Display for CatalogId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cluster_id, epoch } = self;
        write!(formatter, "cluster {cluster_id:016x} in epoch {epoch}")
    }
}

/// The name that the operator gave a node, such as `acceptor-1`. It outlives restarts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(SmolStr);

impl NodeId {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for NodeId {
    fn from(name: &str) -> Self {
        Self(name.into())
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Identifies a client session across the cluster. Its text form is `<gateway>-<sequence>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId {
    /// The incarnation of the gateway that owns the client's socket.
    pub gateway: Revision,
    pub sequence: u64,
}

impl SessionId {
    /// Returns what the client sees as its backend's process id. Two gateways rarely use the same one.
    pub fn get_process_id(self) -> i32 {
        const GATEWAY_STRIDE: u64 = 0x9E37_79B9;
        self.gateway
            .0
            .wrapping_mul(GATEWAY_STRIDE)
            .wrapping_add(self.sequence) as i32
            & i32::MAX
    }
}

impl fmt::Display for SessionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.gateway, self.sequence)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("session id {0:?} is not two integers joined by a hyphen")]
pub struct ParseSessionIdError(String);

impl FromStr for SessionId {
    type Err = ParseSessionIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_parts = || {
            let (gateway, sequence) = text.split_once('-')?;
            Some(Self {
                gateway: Revision(gateway.parse().ok()?),
                sequence: sequence.parse().ok()?,
            })
        };
        parse_parts().ok_or_else(|| ParseSessionIdError(text.to_owned()))
    }
}

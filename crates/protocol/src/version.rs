//! Cluster versions, which let different builds run in one cluster.
//!
//! One number covers the messages, the catalog's stored form and the effect of its commands. A build
//! supports a range of versions, and uses the one that the catalog has committed. `CONTRIBUTING.md`
//! says how to add one.
//!
//! | Version | Adds |
//! | --- | --- |
//! | 1 | Release 0.1.0, which connects to no other version |
//! | 2 | Version ranges, and transactions that move in a handoff |
//! | 3 | Suspended databases |
//! | 4 | Connections and calls that name the process which they are for |
//! | 5 | Staged records. Peer directories in probes. Placements that the leader proposes. Page servers' last writes in the catalog. The stored SQL catalog, settings in statements, error diagnostics and column origins. Logins and restores in place |
//! | 6 | The tables that a moved transaction has read. Revoked privileges, and domains in routines' signatures. Returns to a fixed size. Uploaders that reach a controller. The start of a moved `COPY`. The scans of `SKIP LOCKED` in a handoff. Startup images that end in a staged record. The list of the acceptors that the store records, with their zones and removals. Damaged journals in a restore. Transactions that move to a gateway's next connection |
//! | 7 | Not released. The changelog has its features |

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use smol_str::SmolStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// The first version whose handshake and catalog have version ranges.
    pub const FIRST_NEGOTIATED: Self = Self(2);
    /// Earlier versions remain only in stored catalogs, which the leader upgrades.
    pub const OLDEST_SUPPORTED: Self = Self(6);
    pub const NEWEST: Self = Self(7);
    /// The golden files of this version and earlier ones never change.
    pub const LAST_RELEASED: Self = Self(6);
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

impl VersionRange {
    pub const SUPPORTED: Self =
        Self::new(ClusterVersion::OLDEST_SUPPORTED.0, ClusterVersion::NEWEST.0);

    pub const fn new(oldest: u16, newest: u16) -> Self {
        Self {
            oldest: ClusterVersion(oldest),
            newest: ClusterVersion(newest),
        }
    }

    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    pub fn intersect(self, other: Self) -> Option<Self> {
        let (oldest, newest) = (self.oldest.max(other.oldest), self.newest.min(other.newest));
        (oldest <= newest).then_some(Self { oldest, newest })
    }

    pub fn iter(self) -> impl Iterator<Item = ClusterVersion> {
        (self.oldest.0..=self.newest.0).map(ClusterVersion)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(formatter, "version {}", self.oldest),
            false => write!(formatter, "versions {} to {}", self.oldest, self.newest),
        }
    }
}

/// The program that a node runs. The default is this one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// For the operator only.
    pub name: SmolStr,
    pub versions: VersionRange,
}

impl Build {
    /// The package's version. `scripts/build-release` adds the commit.
    pub const NAME: &str = match option_env!("TENURE_BUILD_NAME") {
        Some(name) => name,
        None => env!("CARGO_PKG_VERSION"),
    };

    /// Stands for the build of a node that has not registered in a cluster of `version` yet.
    pub fn create_unknown(version: ClusterVersion) -> Self {
        Self {
            name: "unknown".into(),
            versions: VersionRange::new(version.0, version.0),
        }
    }
}

impl Default for Build {
    fn default() -> Self {
        Self {
            name: SmolStr::new_static(Self::NAME),
            versions: VersionRange::SUPPORTED,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsupportedVersion {
    #[error(
        "this build is too old: it supports cluster {0}, and the cluster has version {1}. Install \
         a newer build"
    )]
    BuildTooOld(VersionRange, ClusterVersion),
    #[error(
        "this build is too new: it supports cluster {0}, and the cluster has version {1}. Install \
         a build that supports both on every node, and run `tenure cluster upgrade` first"
    )]
    BuildTooNew(VersionRange, ClusterVersion),
}

impl VersionRange {
    /// Fails unless a build with this range can join a cluster that has `version`.
    pub fn check_version(self, version: ClusterVersion) -> Result<(), UnsupportedVersion> {
        if self.newest < version {
            Err(UnsupportedVersion::BuildTooOld(self, version))
        } else if self.oldest > version {
            Err(UnsupportedVersion::BuildTooNew(self, version))
        } else {
            Ok(())
        }
    }
}

thread_local! {
    /// Serde passes no context to a field, so the version reaches it this way.
    static MESSAGE_VERSION: Cell<u16> = const { Cell::new(ClusterVersion::NEWEST.0) };
}

/// Runs `codec`, which encodes or decodes messages as `version` does.
#[inline]
pub fn with_message_version<T>(version: ClusterVersion, codec: impl FnOnce() -> T) -> T {
    let previous = MESSAGE_VERSION.replace(version.0);
    let result = codec();
    MESSAGE_VERSION.set(previous);
    result
}

/// `#[serde(with = "FieldSince::<7>")]` marks a field that version 7 added. Earlier versions do not
/// encode it, and decode it as its default.
pub struct FieldSince<const VERSION: u16>;

impl<const VERSION: u16> FieldSince<VERSION> {
    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        match MESSAGE_VERSION.get() >= VERSION {
            true => value.serialize(serializer),
            false => serializer.serialize_unit(),
        }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match MESSAGE_VERSION.get() >= VERSION {
            true => T::deserialize(deserializer),
            false => Ok(T::default()),
        }
    }
}

/// `#[serde(with = "VariantSince::<7>")]` marks a variant with one field that version 7 added.
/// Earlier versions can neither encode nor decode it.
pub struct VariantSince<const VERSION: u16>;

impl<const VERSION: u16> VariantSince<VERSION> {
    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        Self::check_version().map_err(ser::Error::custom)?;
        value.serialize(serializer)
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        Self::check_version().map_err(de::Error::custom)?;
        T::deserialize(deserializer)
    }

    fn check_version() -> Result<(), String> {
        match MESSAGE_VERSION.get() >= VERSION {
            true => Ok(()),
            false => Err(format!("the variant needs cluster version {VERSION}")),
        }
    }
}

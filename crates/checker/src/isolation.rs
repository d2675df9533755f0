//! The isolation levels. At each, a transaction sees every commit that completed before its invocation.

use std::str::FromStr;

use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Isolation {
    /// A transaction takes effect at one instant.
    #[default]
    Serializable,
    /// A transaction reads one snapshot, and appends only to lists that have not changed since.
    RepeatableRead,
    /// Each operation has its own snapshot, and an append excludes others until its transaction ends.
    ReadCommitted,
}

impl Isolation {
    pub const ALL: [Self; 3] = [
        Self::Serializable,
        Self::RepeatableRead,
        Self::ReadCommitted,
    ];

    pub fn get_sql_name(self) -> &'static str {
        match self {
            Self::Serializable => "serializable",
            Self::RepeatableRead => "repeatable read",
            Self::ReadCommitted => "read committed",
        }
    }
}

impl FromStr for Isolation {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let name = text.replace(['-', '_'], " ");
        (Self::ALL.into_iter())
            .find(|level| level.get_sql_name().eq_ignore_ascii_case(&name))
            .ok_or("expected serializable, repeatable-read or read-committed")
    }
}

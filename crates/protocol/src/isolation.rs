//! Isolation levels, and how a transaction's level is chosen.
//!
//! The gateway knows what a session has asked for, and the writer knows the database's default. Each
//! fills in its part of a request's [`SessionIsolation`].

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IsolationLevel {
    #[default]
    Serializable,
    RepeatableRead,
    ReadCommitted,
}

/// A level as SQL names it. As in PostgreSQL, `SHOW` keeps the two names of one level apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IsolationName {
    Serializable,
    RepeatableRead,
    ReadCommitted,
    ReadUncommitted,
}

impl IsolationName {
    pub const ALL: [Self; 4] = [
        Self::Serializable,
        Self::RepeatableRead,
        Self::ReadCommitted,
        Self::ReadUncommitted,
    ];

    pub fn parse(text: &str) -> Option<Self> {
        (Self::ALL.into_iter()).find(|name| name.as_str().eq_ignore_ascii_case(text))
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Serializable => "serializable",
            Self::RepeatableRead => "repeatable read",
            Self::ReadCommitted => "read committed",
            Self::ReadUncommitted => "read uncommitted",
        }
    }

    pub fn to_level(self) -> IsolationLevel {
        match self {
            Self::Serializable => IsolationLevel::Serializable,
            Self::RepeatableRead => IsolationLevel::RepeatableRead,
            Self::ReadCommitted | Self::ReadUncommitted => IsolationLevel::ReadCommitted,
        }
    }
}

impl From<IsolationLevel> for IsolationName {
    fn from(level: IsolationLevel) -> Self {
        match level {
            IsolationLevel::Serializable => Self::Serializable,
            IsolationLevel::RepeatableRead => Self::RepeatableRead,
            IsolationLevel::ReadCommitted => Self::ReadCommitted,
        }
    }
}

/// The setting `default_isolation` of a database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DefaultIsolation {
    pub level: IsolationLevel,
    /// Otherwise the catalog keeps `level` equal to the cluster's default.
    pub is_explicit: bool,
}

/// The levels that apply to one request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionIsolation {
    /// What every transaction of the request has asked for, itself or through its session.
    pub transaction: Option<IsolationName>,
    /// `default_transaction_isolation`, if the session has set it.
    pub session: Option<IsolationName>,
    /// The database's default. The writer sets it, unless the request continues a transaction.
    pub database: IsolationLevel,
}

impl SessionIsolation {
    pub const TRANSACTION_PARAMETER: &str = "transaction_isolation";
    pub const DEFAULT_PARAMETER: &str = "default_transaction_isolation";

    pub fn get_level(self) -> IsolationLevel {
        self.get_transaction_name().to_level()
    }

    pub fn get_transaction_name(self) -> IsolationName {
        self.transaction.unwrap_or(self.database.into())
    }

    /// Returns `None` unless `name` is one of the two parameters, in any letter case.
    pub fn get_parameter(self, name: &str) -> Option<&'static str> {
        if name.eq_ignore_ascii_case(Self::TRANSACTION_PARAMETER) {
            Some(self.get_transaction_name().as_str())
        } else if name.eq_ignore_ascii_case(Self::DEFAULT_PARAMETER) {
            Some(self.session.unwrap_or(self.database.into()).as_str())
        } else {
            None
        }
    }
}

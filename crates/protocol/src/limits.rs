//! The settings that bound a database's size, and how long its sessions hold resources.

use std::num::{NonZeroU32, NonZeroU64};

use serde::{Deserialize, Serialize};

use crate::statement::Timeouts;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResourceLimits {
    pub max_size_bytes: Option<NonZeroU64>,
    /// The upper limit of a session's `statement_timeout`.
    pub statement_timeout_ms: Option<NonZeroU32>,
    /// A session's initial `idle_in_transaction_session_timeout`. 0 turns it off.
    pub idle_in_transaction_timeout_ms: u32,
}

impl ResourceLimits {
    pub const DEFAULT: Self = Self {
        max_size_bytes: None,
        statement_timeout_ms: None,
        idle_in_transaction_timeout_ms: 30_000,
    };

    pub fn limit_timeouts(&self, timeouts: &mut Timeouts) {
        if let Some(limit) = self.statement_timeout_ms {
            let own_timeout = NonZeroU32::new(timeouts.statement_ms);
            timeouts.statement_ms = own_timeout.map_or(limit, |it| it.min(limit)).get();
        }
    }
}

impl Default for ResourceLimits {
    fn default() -> Self {
        Self::DEFAULT
    }
}

/// The setting `idle_lease_timeout_ms` of a database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdleLeaseTimeout {
    /// 0 means that idle sessions keep their leases.
    pub timeout_ms: u32,
    /// Otherwise the catalog keeps `timeout_ms` equal to the cluster's default.
    pub is_explicit: bool,
}

/// What a gateway needs of a database's settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewaySettings {
    /// 0 means that idle sessions keep their leases.
    pub idle_lease_timeout_ms: u32,
    /// Whether that timeout also applies to a session with prepared statements or changed PRAGMAs.
    pub releases_movable_state: bool,
    pub limits: ResourceLimits,
}

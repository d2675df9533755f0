//! What a gateway reports of the statements of a database's sessions.

use std::net::SocketAddr;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::gateway_control::CancelTarget;
use crate::SessionId;
use crate::version::FieldSince;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ActivityState {
    Active,
    Idle,
    IdleInTransaction,
    IdleInFailedTransaction,
}

/// A row of `pg_stat_activity`. Times are Unix times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionActivity {
    pub id: SessionId,
    pub cancel_target: CancelTarget,
    pub user: String,
    pub application_name: String,
    pub client_address: SocketAddr,
    pub state: ActivityState,
    /// The start of the last statement that was sent to the writer.
    pub query: String,
    pub session_start_us: u64,
    pub transaction_start_us: Option<u64>,
    pub query_start_us: Option<u64>,
    pub state_change_us: u64,
}

/// The totals of the statements that differ only in their values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementTotals {
    pub call_count: u64,
    pub total_time: Duration,
    /// Those returned or changed.
    pub row_count: u64,
    /// The calls that have run for a second and have not ended. `total_time` includes them.
    #[serde(with = "FieldSince::<7>")]
    pub running_count: u64,
}

impl AddAssign for StatementTotals {
    fn add_assign(&mut self, other: Self) {
        self.call_count += other.call_count;
        self.total_time += other.total_time;
        self.row_count += other.row_count;
        self.running_count += other.running_count;
    }
}

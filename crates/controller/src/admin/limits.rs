//! Validates the size limit and the session timeouts in a request's body.

use std::num::{NonZeroU32, NonZeroU64};

use serde::{Deserialize, Deserializer};
use tenure_protocol::{IdleLeaseTimeout, ResourceLimits};

use super::ApiResult;
use super::databases::check_range;
use crate::catalog::{Command, LimitsPatch};
use crate::driver::Controller;

/// PostgreSQL's limit for a timeout, about 24 days.
const MAX_TIMEOUT_MS: u64 = i32::MAX as u64;
/// The largest integer that every JSON parser reads exactly.
const MAX_SIZE_BYTES: u64 = (1 << 53) - 1;

/// A field that is absent (`None`), null (`Some(None)`) or a number.
pub(super) type NullableField = Option<Option<u64>>;

pub(super) fn deserialize_nullable<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<Option<T>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}

pub(super) struct LimitFields {
    pub idle_lease_timeout_ms: NullableField,
    pub max_size_bytes: NullableField,
    pub statement_timeout_ms: NullableField,
    pub idle_in_transaction_timeout_ms: NullableField,
}

impl LimitFields {
    /// Null stands for the default. Any other value needs a cluster version that can store it.
    pub fn build_patch(self, controller: &Controller) -> ApiResult<LimitsPatch> {
        let convert_field = |name, field: NullableField, min_ms| {
            (field.map(|value| convert_timeout(name, value, min_ms))).transpose()
        };
        let max_size_bytes = self.max_size_bytes;
        check_range(
            "max_size_bytes",
            max_size_bytes.flatten(),
            1..=MAX_SIZE_BYTES,
        )?;
        let lease_timeout = convert_field("idle_lease_timeout_ms", self.idle_lease_timeout_ms, 0)?;
        let statement_timeout =
            convert_field("statement_timeout_ms", self.statement_timeout_ms, 1)?;
        let idle_timeout = convert_field(
            "idle_in_transaction_timeout_ms",
            self.idle_in_transaction_timeout_ms,
            0,
        )?;
        let patch = LimitsPatch {
            idle_lease_timeout: lease_timeout.map(|timeout_ms| IdleLeaseTimeout {
                timeout_ms: timeout_ms.unwrap_or(0),
                is_explicit: timeout_ms.is_some(),
            }),
            max_size_bytes: max_size_bytes.map(|size| size.and_then(NonZeroU64::new)),
            statement_timeout_ms: statement_timeout
                .map(|timeout| timeout.and_then(NonZeroU32::new)),
            idle_in_transaction_timeout_ms: idle_timeout.map(|timeout_ms| {
                timeout_ms.unwrap_or(ResourceLimits::DEFAULT.idle_in_transaction_timeout_ms)
            }),
        };
        let (mut lease_timeout, mut limits) = Default::default();
        patch.apply(&mut lease_timeout, &mut limits);
        if (lease_timeout, limits) != Default::default() {
            let command = Command::SetIdleLeaseTimeout(0);
            controller.read_catalog(|catalog| catalog.check_command_version(&command))?;
        }
        Ok(patch)
    }
}

pub(super) fn convert_timeout(
    field: &str,
    timeout_ms: Option<u64>,
    min_ms: u64,
) -> ApiResult<Option<u32>> {
    check_range(field, timeout_ms, min_ms..=MAX_TIMEOUT_MS)?;
    Ok(timeout_ms.map(|timeout_ms| timeout_ms as u32))
}

//! Decides on which side of a restore in place a time lies, although a clock may have been wrong.
//!
//! The catalog has the restore's time by the leader's clock. The successor's first LSN has it by the clocks of a
//! page server and the store. Between the two, only a writer's commit decides.

use std::sync::Arc;

use tenure_protocol::DatabaseId;
use tenure_protocol::messages::page_server::Predecessor;

use super::snapshots::{Position, fetch_lsn_at_time, resolve_position};
use super::{ApiError, ApiResult};
use crate::driver::Controller;

/// The catalog records a restore at most this long after the page server, if both clocks are right.
const MAX_DELAY_US: u64 = 5_000_000;

/// `successor` has replaced `predecessor`.
pub(super) async fn precedes_restore(
    controller: &Arc<Controller>,
    successor: DatabaseId,
    predecessor: Predecessor,
    time_us: u64,
) -> ApiResult<bool> {
    let (end_lsn, first_lsn) = (predecessor.end_lsn, predecessor.end_lsn.next());
    let is_earlier_for_leader = time_us < predecessor.replaced_at_us;
    // The predecessor's states must not depend on a successor that is damaged, or whose first state has expired.
    let is_earlier_for_store = async |time_us| {
        let result = fetch_lsn_at_time(controller, successor, time_us, first_lsn).await;
        result.map_or(is_earlier_for_leader, |lsn| lsn.is_none())
    };
    if is_earlier_for_store(time_us).await == is_earlier_for_leader
        || is_earlier_for_leader
            && is_earlier_for_store(predecessor.replaced_at_us.saturating_sub(MAX_DELAY_US)).await
    {
        return Ok(is_earlier_for_leader);
    }
    if controller.read_catalog(|it| it.get_history_source(predecessor.id).is_some())
        && fetch_lsn_at_time(controller, predecessor.id, time_us, end_lsn).await? < Some(end_lsn)
    {
        return Ok(true);
    }
    let position = Position {
        lsn: None,
        timestamp_us: Some(time_us),
    };
    match resolve_position(controller, successor, position).await {
        Ok(lsn) if lsn > first_lsn => Ok(false),
        Err(error) if error.is_unavailable() => Err(error),
        _ => Err(ApiError::invalid(format!(
            "the clocks disagree on whether the timestamp precedes a restore; give lsn {end_lsn} for the state \
             before that restore, or {first_lsn} for the state after it"
        ))),
    }
}

//! Decides on which side of a restore in place a time lies, although a clock may have been wrong.
//!
//! The catalog has the restore's time by the leader's clock. The successor's first LSN has it by the store's.
//! Between the two, only a writer's commit decides. Those two times can also be wrong together, on one host or
//! after a restore by an earlier release, so neither counts against a writer's commit.

use std::sync::Arc;

use tenure_protocol::messages::page_server::Predecessor;
use tenure_protocol::{DatabaseId, Lsn};

use super::snapshots::{Position, fetch_end_lsn, fetch_lsn_at_time, resolve_position};
use super::{ApiError, ApiResult};
use crate::driver::Controller;

/// The times of two correct clocks for one restore may differ by this much.
const TOLERANCE_US: u64 = 5_000_000;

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
    let has_later_commit = async |time_us| {
        let result = fetch_lsn_at_time(controller, predecessor.id, time_us, end_lsn).await;
        result.map(|lsn| lsn < Some(end_lsn))
    };
    let min_us = predecessor.replaced_at_us.saturating_sub(TOLERANCE_US);
    let max_us = predecessor.replaced_at_us.saturating_add(TOLERANCE_US);
    let is_confirmed = is_earlier_for_store(time_us).await == is_earlier_for_leader
        || is_earlier_for_leader && is_earlier_for_store(min_us).await;
    if controller.read_catalog(|it| it.get_history_source(predecessor.id).is_none()) {
        if is_confirmed {
            return Ok(is_earlier_for_leader);
        }
    } else if is_confirmed && !is_earlier_for_leader {
        // Such a commit contradicts the leader, which matters only if the store's time is no later.
        if !has_later_commit(max_us).await.unwrap_or(false) || is_earlier_for_store(max_us).await {
            return Ok(false);
        }
    } else if has_later_commit(time_us).await? {
        return Ok(true);
    } else if is_confirmed {
        return match is_earlier_for_store(min_us).await
            && has_earlier_commit(controller, successor, first_lsn, min_us).await
        {
            true => Err(create_ambiguity_error(predecessor)),
            false => Ok(true),
        };
    }
    let position = Position {
        lsn: None,
        timestamp_us: Some(time_us),
    };
    match resolve_position(controller, successor, position).await {
        Ok(lsn) if lsn > first_lsn => Ok(false),
        Err(error) if error.is_unavailable() => Err(error),
        _ => Err(create_ambiguity_error(predecessor)),
    }
}

/// Returns false if that is unknown.
async fn has_earlier_commit(
    controller: &Arc<Controller>,
    successor: DatabaseId,
    first_lsn: Lsn,
    time_us: u64,
) -> bool {
    let Some(end_lsn) = fetch_end_lsn(controller, successor)
        .await
        .filter(|it| *it > first_lsn)
    else {
        return false;
    };
    match fetch_lsn_at_time(controller, successor, time_us, end_lsn).await {
        Ok(lsn) => lsn > Some(first_lsn),
        // The page server refuses a time across which the commits run backwards.
        Err(error) => error.is_invalid(),
    }
}

fn create_ambiguity_error(Predecessor { end_lsn, .. }: Predecessor) -> ApiError {
    ApiError::invalid(format!(
        "the clocks disagree on whether the timestamp precedes a restore; give lsn {end_lsn} for the state \
         before that restore, or {} for the state after it",
        end_lsn.next()
    ))
}

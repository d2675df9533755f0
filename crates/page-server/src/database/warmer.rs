//! Keeps the layers of an awake database in the disk cache, so that no read waits for a remote store.
//!
//! The writer renews a [`WarmLease`] on both page servers. Until it expires, the parts of the current
//! stack are pinned as far as the cache's budget allows, and the missing ones are loaded whole.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustc_hash::FxHashSet;
use tenure_protocol::messages::page_server::KEEP_WARM_INTERVAL;
use tenure_rpc::Backoff;
use tokio::time::{Instant, sleep_until};

use super::Database;
use crate::context::Context;
use crate::index::Index;
use crate::storage::PartId;

/// It outlasts one lost renewal.
const LEASE_DURATION: Duration = KEEP_WARM_INTERVAL.saturating_mul(5).checked_div(2).unwrap();
/// The share of the disk cache up to which databases may pin. The rest is for reads of other blocks.
const MAX_BUSY_PERCENT: u64 = 85;
const MAX_QUIET_PERCENT: u64 = 40;
const MAX_BUSY_LOAD_COUNT: usize = 8;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_mins(5));

#[derive(Clone, Copy, Debug)]
pub struct WarmLease {
    is_busy: bool,
    expires_at: Instant,
}

impl WarmLease {
    pub fn start(is_busy: bool) -> Self {
        Self {
            is_busy,
            expires_at: Instant::now() + LEASE_DURATION,
        }
    }
}

/// It does not return.
pub async fn run_warmer(context: &Context, database: &Database) {
    let wakeup = (database.state).read_value(|state| Arc::clone(&state.warmer_wakeup));
    loop {
        wakeup.notified().await;
        Box::pin(warm_until_expiry(context, database)).await;
    }
}

async fn warm_until_expiry(context: &Context, database: &Database) {
    let wakeup = (database.state).read_value(|state| Arc::clone(&state.warmer_wakeup));
    let (mut pins, mut backoff) = (context.storage.create_pins(), RETRY_BACKOFF);
    let (mut loads, mut loading_parts) = (FuturesUnordered::new(), FxHashSet::default());
    let mut quiet_permit = None;
    while let (Some(lease), Some(index)) =
        (database.state).read_value(|state| (state.warm_lease, state.index.clone()))
        && Instant::now() < lease.expires_at
    {
        let (max_percent, max_load_count) = match lease.is_busy {
            true => (MAX_BUSY_PERCENT, MAX_BUSY_LOAD_COUNT),
            false => (MAX_QUIET_PERCENT, usize::from(quiet_permit.is_some())),
        };
        pins.replace_parts(list_stack_parts(&index), max_percent);
        drop(index);
        let mut missing_parts = pins.list_incomplete_parts();
        missing_parts.retain(|(part, _)| !loading_parts.contains(part));
        for &(part, size) in missing_parts
            .iter()
            .take(max_load_count.saturating_sub(loads.len()))
        {
            let (storage, permit) = (Arc::clone(&context.storage), quiet_permit.take());
            let load = tokio::spawn(async move { storage.load_part(part, size).await });
            loading_parts.insert(part);
            loads.push(async move {
                let _permit = permit;
                (part, load.await)
            });
        }
        quiet_permit = None;
        let needs_permit = loads.is_empty() && !missing_parts.is_empty();
        tokio::select! {
            () = wakeup.notified() => {}
            () = sleep_until(lease.expires_at) => {}
            permit = context.permits.quiet_loads.acquire(), if needs_permit => quiet_permit = Some(permit),
            Some((part, result)) = loads.next() => {
                loading_parts.remove(&part);
                match result {
                    Ok(Err(error)) => {
                        tracing::debug!(database = %database.id, %error, "cannot load a part of a layer");
                        // Failures at the same time count as one.
                        while loads.next().await.is_some() {}
                        loading_parts.clear();
                        let _ = tokio::time::timeout_at(lease.expires_at, backoff.wait()).await;
                    }
                    _ => backoff.reset(),
                }
            }
        }
    }
}

/// Lists the newest layer first, since every read needs all layers and the newer ones are smaller.
fn list_stack_parts(index: &Index) -> Vec<(PartId, u64)> {
    let stack = index.get_stack().unwrap_or_default();
    Vec::from_iter(stack.iter().rev().flat_map(|layer| layer.iter_parts()))
}

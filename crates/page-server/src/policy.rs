//! Decides which layers to merge and which to drop. See `journal/decisions/storage/page-layers.md`.

use tenure_protocol::Lsn;

use crate::index::{LayerSet, find_stack, split_pending_layers};
use crate::layer::Layer;

const MIN_MERGE_COUNT: usize = 4;
/// Smaller layers count as this size, since their cost is in requests and not in bytes.
const MIN_LAYER_WEIGHT: u64 = 256 << 10;
/// A layer is merged once the layers above it weigh this many times as much.
const SIZE_RATIO: u64 = 3;
/// From this depth on, the ratio is 1, so the total weight doubles with each further layer.
const DEEP_STACK_DEPTH: usize = 16;

/// Returns the newest layers of `stack` that should be merged, if any. Layers that start before
/// `min_start_lsn` are left alone, because a merge in progress covers them.
///
/// The staged layers of a run count as one with the layer that commits them, since only one of them has any page.
pub fn plan_compaction(stack: &[Layer], min_start_lsn: Lsn) -> Option<&[Layer]> {
    let (stack, _) = split_pending_layers(stack);
    let levels = Vec::from_iter(stack.chunk_by(|lower, _| lower.is_staged()));
    let get_weight =
        |level: &&[Layer]| MIN_LAYER_WEIGHT.max(level.iter().map(|it| it.net_size).sum());
    let is_deep = levels.len() >= DEEP_STACK_DEPTH;
    let mut candidates = (0..levels.len()).map(|index| &levels[index..]);
    let inputs = candidates.find(|inputs| {
        // The bottom layer is the size of the database, and a low ratio for it bounds the space.
        let start_lsn = inputs[0][0].start_lsn;
        let ratio = if start_lsn == Lsn::ZERO || is_deep {
            1
        } else {
            SIZE_RATIO
        };
        inputs.len() >= MIN_MERGE_COUNT
            && start_lsn >= min_start_lsn
            && get_weight(&inputs[0]) * ratio <= inputs[1..].iter().map(get_weight).sum()
    })?;
    Some(&stack[stack.partition_point(|layer| layer.start_lsn < inputs[0][0].start_lsn)..])
}

/// The oldest state that must stay readable is the one at `time_us`, or at `pinned_lsn` if that is older.
#[derive(Clone, Copy, Debug)]
pub struct Cutoff {
    pub time_us: u64,
    pub pinned_lsn: Option<Lsn>,
}

#[derive(Debug)]
pub struct Collection {
    pub retained: LayerSet,
    pub garbage: Vec<Layer>,
}

/// Returns the last layer boundary from `oldest_lsn` on that is not after `cutoff`. `fetch_time_us`
/// returns a time by which a layer's last record was committed.
pub async fn find_oldest_lsn<E, F: Future<Output = Result<u64, E>>>(
    layers: &LayerSet,
    oldest_lsn: Lsn,
    cutoff: Cutoff,
    fetch_time_us: impl Fn(Layer) -> F,
) -> Result<Lsn, E> {
    let mut expired_lsn = oldest_lsn;
    for layer in layers.as_slice() {
        // Stopping at the first recent layer keeps a writer with a slow clock from expiring history.
        if layer.end_lsn > expired_lsn && !layer.is_staged() {
            let is_pinned = cutoff.pinned_lsn.is_some_and(|lsn| layer.end_lsn > lsn);
            if is_pinned || fetch_time_us(*layer).await? > cutoff.time_us {
                break;
            }
            expired_lsn = layer.end_lsn;
        }
    }
    Ok(expired_lsn)
}

/// Splits `layers` so that the state at `oldest_lsn` and every later state stay readable. Returns
/// `None` if `layers` have no stack at that state.
pub fn plan_collection(layers: &LayerSet, oldest_lsn: Lsn) -> Option<Collection> {
    // Ranges are nested, so a later layer that starts before `oldest_lsn` starts on this stack.
    let stack = find_stack(&[layers], oldest_lsn)?;
    let is_retained = |layer: &Layer| layer.end_lsn > oldest_lsn || stack.contains(layer);
    let (retained, garbage): (Vec<_>, _) = layers.as_slice().iter().copied().partition(is_retained);
    Some(Collection {
        retained: retained.into_iter().collect(),
        garbage,
    })
}

#[cfg(test)]
mod tests;

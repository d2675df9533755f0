//! Decides which layers to merge and which to drop. See `journal/decisions/storage/page-layers.md`.

use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::{DatabaseId, Lsn};

use crate::index::{LayerSet, find_stack, split_pending_layers};
use crate::layer::{Layer, LayerKind};

const MIN_MERGE_COUNT: usize = 4;
/// Smaller layers count as this size, since their cost is in requests and not in bytes.
const MIN_LAYER_WEIGHT: u64 = 256 << 10;
/// A layer is merged once the layers above it weigh this many times as much.
const SIZE_RATIO: u64 = 3;
/// From this depth on, the ratio is 1, so the total weight doubles with each further layer.
const DEEP_STACK_DEPTH: usize = 16;
/// Merging new pages frees no space, so large layers of those have this ratio and depth instead.
const GROWTH_SIZE_RATIO: u64 = 7;
const DEEP_GROWTH_DEPTH: usize = 24;
const MIN_GROWTH_LAYER_WEIGHT: u64 = 32 << 20;
/// The expired layers are merged once they take more than this share of their database's size.
const MAX_EXPIRED_SIZE_PERCENT: u64 = 140;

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
        let (weight, upper_weight) = (
            get_weight(&inputs[0]),
            inputs[1..].iter().map(get_weight).sum(),
        );
        let growth = get_database_size(stack).saturating_sub(get_database_size(inputs[0]));
        let is_growth = weight >= MIN_GROWTH_LAYER_WEIGHT && growth >= upper_weight / 10 * 9;
        let ratio = if is_growth && levels.len() < DEEP_GROWTH_DEPTH {
            GROWTH_SIZE_RATIO
        } else if start_lsn == Lsn::ZERO || is_deep {
            1
        } else {
            SIZE_RATIO
        };
        inputs.len() >= MIN_MERGE_COUNT
            && start_lsn >= min_start_lsn
            && weight * ratio <= upper_weight
    })?;
    Some(&stack[stack.partition_point(|layer| layer.start_lsn < inputs[0][0].start_lsn)..])
}

/// Returns the layers of `stack` through `oldest_lsn`, if their summary would be much smaller. Only the last
/// of their states is retained, so the next collection can drop those that `database` owns.
pub fn plan_expired_compaction(
    stack: &[Layer],
    oldest_lsn: Lsn,
    database: DatabaseId,
) -> Option<&[Layer]> {
    let expired_count = stack.partition_point(|layer| layer.end_lsn <= oldest_lsn);
    let (inputs, _) = split_pending_layers(&stack[..expired_count]);
    let max_size = get_database_size(inputs) * MAX_EXPIRED_SIZE_PERCENT / 100 + MIN_LAYER_WEIGHT;
    let own_layers = inputs.iter().filter(|layer| layer.object.owner == database);
    let is_merged = matches!(inputs, [layer] if layer.kind == LayerKind::Summary);
    (!is_merged && own_layers.map(Layer::estimate_object_size).sum::<u64>() > max_size)
        .then_some(inputs)
}

/// Returns the size in bytes after the last of `layers`.
fn get_database_size(layers: &[Layer]) -> u64 {
    (layers.last()).map_or(0, |layer| {
        u64::from(layer.end_commit.page_count) * PAGE_SIZE as u64
    })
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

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
/// A layer of at least this weight is *appended* if nearly all of its pages are new.
const MIN_APPENDED_LAYER_WEIGHT: u64 = 32 << 20;
/// Merging appended layers frees no space, so it waits until they weigh this many times as much as the largest.
const APPENDED_SIZE_RATIO: u64 = 15;
/// From this depth on, appended layers are merged like any others.
const MAX_APPENDED_DEPTH: usize = 48;
/// The expired layers are merged once they take more than this share of their database's size.
const MAX_EXPIRED_SIZE_PERCENT: u64 = 140;

/// Returns the newest layers of `stack` that should be merged, if any. Layers that start before
/// `min_start_lsn` are left alone, because a merge in progress covers them.
///
/// The staged layers of a run count as one with the layer that commits them, since only one of them has any page.
/// An appended layer likewise forms one *group* with the layer below it.
pub fn plan_compaction(stack: &[Layer], min_start_lsn: Lsn) -> Option<&[Layer]> {
    let (stack, _) = split_pending_layers(stack);
    let levels = list_levels(stack);
    let can_group = levels.len() < MAX_APPENDED_DEPTH;
    let groups = Vec::from_iter(levels.chunk_by(|_, upper| can_group && upper.is_appended));
    let get_weight = |levels: &[Level]| levels.iter().map(|it| it.weight).sum::<u64>();
    let is_deep = groups.len() >= DEEP_STACK_DEPTH;
    let overwritten_levels = iter_merge_inputs(&groups).filter_map(|inputs| {
        // The bottom layer is the size of the database, and a low ratio for it bounds the space.
        let ratio = match inputs[0][0].start_lsn == Lsn::ZERO || is_deep {
            true => 1,
            false => SIZE_RATIO,
        };
        let upper_weight = inputs[1..].iter().copied().map(get_weight).sum();
        (get_weight(inputs[0]) * ratio <= upper_weight).then_some(&inputs[0][0])
    });
    let appended_levels = iter_merge_inputs(groups.last()?).filter_map(|inputs| {
        let max_weight = inputs.iter().map(|it| it.weight).max()?;
        (max_weight * APPENDED_SIZE_RATIO <= get_weight(inputs)).then_some(&inputs[0])
    });
    let first_level = (overwritten_levels.chain(appended_levels))
        .find(|level| level.start_lsn >= min_start_lsn)?;
    Some(&stack[stack.partition_point(|layer| layer.start_lsn < first_level.start_lsn)..])
}

/// A layer, with the staged layers that it commits.
struct Level {
    start_lsn: Lsn,
    weight: u64,
    is_appended: bool,
}

fn list_levels(stack: &[Layer]) -> Vec<Level> {
    let mut database_size = 0;
    let describe_level = |layers: &[Layer]| {
        let previous_size = std::mem::replace(&mut database_size, get_database_size(layers));
        let growth = database_size.saturating_sub(previous_size);
        let weight = MIN_LAYER_WEIGHT.max(layers.iter().map(|it| it.net_size).sum());
        Level {
            start_lsn: layers[0].start_lsn,
            weight,
            is_appended: weight >= MIN_APPENDED_LAYER_WEIGHT && growth >= weight / 10 * 9,
        }
    };
    Vec::from_iter((stack.chunk_by(|lower, _| lower.is_staged())).map(describe_level))
}

/// Returns the suffixes that are long enough for a merge, the longest first.
fn iter_merge_inputs<T>(items: &[T]) -> impl Iterator<Item = &[T]> {
    ((MIN_MERGE_COUNT..=items.len()).rev()).map(|count| &items[items.len() - count..])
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

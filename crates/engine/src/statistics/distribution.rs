//! How the keys of an index, or the values of a column, are distributed.
//!
//! Keys have the encoding of [`encode_field`], so they compare as bytes, and an outdated one can only mislead.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tenure_transaction::{FieldFormat, Key, KeyValue, encode_field};

/// A smaller table has no histogram, since no plan of it is slow.
pub const MIN_HISTOGRAM_ROW_COUNT: f32 = 1000.0;
const BUCKET_COUNT: usize = 32;
const MAX_COMMON_KEY_COUNT: usize = 24;
/// With at most this many distinct keys, each counts as common.
const MAX_ENUMERATED_KEY_COUNT: f64 = 12.0;
const MAX_COMMON_KEY_SIZE: usize = 80;
/// The bounds of buckets are truncated to this size.
const MAX_BOUND_SIZE: usize = 23;
/// A longer value counts as distinct from all others.
pub const MAX_VALUE_SIZE: usize = 256;
/// A range has at least this share of the rows, since later rows often extend the histogram.
const MIN_RANGE_SHARE: f32 = 1.0 / 10_000.0;

/// The leading fields of an entry, as far as they are short and on its page.
pub struct SampledKey {
    bytes: Vec<u8>,
    field_ends: SmallVec<[u32; 4]>,
    starts_with_null: bool,
}

/// A key of a sample, with the positions in the whole table or index of the rows that it stands for.
pub struct RankedKey<'a> {
    pub key: &'a SampledKey,
    pub ranks: Range<f64>,
}

#[derive(Debug, Serialize, Deserialize)]
struct PrefixStatistics {
    /// The rows for each distinct prefix that does not start with NULL.
    average_row_count: f32,
    /// The same for the prefixes that are not common.
    rare_row_count: f32,
    /// The rows of the most common prefix that does not start with NULL.
    max_row_count: f32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Distribution {
    pub row_count: f32,
    null_count: f32,
    /// Of the entries of an index, those whose row is near that of the entry before.
    pub clustering_percent: Option<u8>,
    /// For each length from 1.
    prefixes: Vec<PrefixStatistics>,
    /// Ascending keys, each with the number of rows before it. A common prefix is there with its [`Key::to_prefix_end`].
    points: Vec<(Key, f32)>,
}

impl SampledKey {
    pub fn new<'a>(
        values: impl IntoIterator<Item = KeyValue<'a>>,
        formats: &[FieldFormat],
    ) -> Self {
        let (mut bytes, mut field_ends, mut starts_with_null) =
            (Vec::new(), SmallVec::new(), false);
        for (value, format) in values.into_iter().zip(formats) {
            if matches!(value, KeyValue::Text(it) | KeyValue::Blob(it) if it.len() > MAX_VALUE_SIZE)
            {
                break;
            }
            starts_with_null |= bytes.is_empty() && value == KeyValue::Null;
            encode_field(&mut bytes, value, *format);
            field_ends.push(bytes.len() as u32);
        }
        Self {
            bytes,
            field_ends,
            starts_with_null,
        }
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn get_field_count(&self) -> usize {
        self.field_ends.len()
    }

    fn get_prefix(&self, field_count: usize) -> Option<&[u8]> {
        Some(&self.bytes[..*self.field_ends.get(field_count - 1)? as usize])
    }

    pub fn count_shared_fields(&self, other: &Self) -> usize {
        let is_shared = |count: &usize| self.get_prefix(*count) == other.get_prefix(*count);
        (1..=self.get_field_count()).take_while(is_shared).count()
    }
}

/// Returns the prefixes of `field_count` fields that at least `min_count` of `keys` have, and any NULL, with the ranks of their rows.
fn list_runs<'a>(
    keys: &[RankedKey<'a>],
    field_count: usize,
    min_count: usize,
) -> Vec<RankedKey<'a>> {
    let (mut runs, mut start) = (Vec::new(), 0);
    for run in keys.chunk_by(|left, right| left.key.count_shared_fields(right.key) >= field_count) {
        let (key, end) = (run[0].key, start + run.len());
        if key.get_field_count() >= field_count && run.len() >= min_count
            || field_count == 1 && key.starts_with_null
        {
            // The run extends into the unread rows on each side.
            let Range {
                start: first,
                end: last,
            } = run[0].ranks.start..run[run.len() - 1].ranks.end;
            let limit_gap = |gap: f64| (gap / 2.0).min(last - first);
            let before = start
                .checked_sub(1)
                .map_or(0.0, |it| first - keys[it].ranks.end);
            let after = keys.get(end).map_or(0.0, |it| it.ranks.start - last);
            let ranks = first - limit_gap(before)..last + limit_gap(after);
            runs.push(RankedKey { key, ranks });
        }
        start = end;
    }
    runs
}

impl RankedKey<'_> {
    fn get_row_count(&self) -> f64 {
        self.ranks.end - self.ranks.start
    }
}

impl Distribution {
    /// `keys` ascend. `distinct_counts` has one number for each length of a prefix. A prefix can be common if at
    /// least `min_common_count` of `keys` have it.
    pub fn new(
        keys: &[RankedKey<'_>],
        row_count: f64,
        distinct_counts: &[f64],
        min_common_count: usize,
    ) -> Self {
        let mut distribution = Self {
            row_count: row_count.round() as f32,
            null_count: 0.0,
            clustering_percent: None,
            prefixes: Vec::new(),
            points: Vec::new(),
        };
        for (field_count, distinct_count) in (1..).zip(distinct_counts) {
            let runs = list_runs(keys, field_count, min_common_count);
            distribution.add_prefix_length(field_count, distinct_count.min(row_count), runs);
        }
        if distribution.row_count < MIN_HISTOGRAM_ROW_COUNT {
            distribution.points = Vec::new();
        } else {
            distribution.add_buckets(keys);
        }
        distribution
    }

    fn add_prefix_length(
        &mut self,
        field_count: usize,
        distinct_count: f64,
        mut runs: Vec<RankedKey<'_>>,
    ) {
        let row_count = f64::from(self.row_count);
        let null_run = runs
            .iter()
            .find(|it| field_count == 1 && it.key.starts_with_null);
        let null_count = null_run.map_or(0.0, RankedKey::get_row_count);
        let mut average =
            (row_count - null_count) / (distinct_count - f64::from(null_run.is_some())).max(1.0);
        average =
            (self.prefixes.last()).map_or(average, |it| average.min(it.average_row_count.into()));
        self.null_count += null_count as f32;
        let is_null = |run: &RankedKey<'_>| field_count == 1 && run.key.starts_with_null;
        runs.retain(|run| {
            let is_common = distinct_count <= MAX_ENUMERATED_KEY_COUNT
                || run.get_row_count() >= (3.0 * average).max(row_count / 2000.0);
            is_null(run)
                || is_common
                    && run
                        .key
                        .get_prefix(field_count)
                        .is_some_and(|it| it.len() <= MAX_COMMON_KEY_SIZE)
        });
        let get_priority = |run: &RankedKey<'_>| {
            if is_null(run) {
                f64::MAX
            } else {
                run.get_row_count()
            }
        };
        runs.sort_by(|left, right| get_priority(right).total_cmp(&get_priority(left)));
        runs.truncate(MAX_COMMON_KEY_COUNT / field_count);
        let rare_row_count = row_count - runs.iter().map(RankedKey::get_row_count).sum::<f64>();
        let largest_run = runs.iter().find(|it| !it.key.starts_with_null);
        self.prefixes.push(PrefixStatistics {
            average_row_count: average as f32,
            rare_row_count: (rare_row_count / (distinct_count - runs.len() as f64).max(1.0))
                .min(average) as f32,
            max_row_count: largest_run.map_or(average, RankedKey::get_row_count) as f32,
        });
        for run in runs {
            let key = Key::from(run.key.get_prefix(field_count).unwrap_or_default());
            self.points
                .push((key.to_prefix_end(), run.ranks.end as f32));
            self.points.push((key, run.ranks.start as f32));
        }
    }

    fn add_buckets(&mut self, keys: &[RankedKey<'_>]) {
        let keys = Vec::from_iter(keys.iter().filter(|it| it.key.get_field_count() > 0));
        let mut bounds = Vec::new();
        for bucket in 0..=BUCKET_COUNT {
            let rank = f64::from(self.row_count) * bucket as f64 / BUCKET_COUNT as f64;
            let index = keys.partition_point(|it| it.ranks.start < rank);
            // The first key after the NULLs is the minimum.
            let index = if bucket == 0 {
                keys.iter()
                    .position(|it| !it.key.starts_with_null)
                    .unwrap_or(0)
            } else {
                index
            };
            if let Some(RankedKey { key, ranks }) = keys.get(index).or(keys.last()) {
                let bytes = key.get_prefix(1).unwrap_or_default();
                // A common value has better points.
                if self.points.iter().all(|(point, _)| **point != *bytes) {
                    bounds.push((
                        Key::from(&bytes[..bytes.len().min(MAX_BOUND_SIZE)]),
                        ranks.start as f32,
                    ));
                }
            }
        }
        self.points.append(&mut bounds);
        self.points.sort_by(|left, right| left.0.cmp(&right.0));
        self.points.dedup_by(|right, left| left.0 == right.0);
        self.points.shrink_to_fit();
    }

    /// Returns the average number of rows that share a prefix of `field_count` fields.
    pub fn estimate_average(&self, field_count: usize) -> Option<f32> {
        match field_count.checked_sub(1) {
            Some(index) => Some(self.prefixes.get(index)?.average_row_count),
            None => Some(self.row_count),
        }
    }

    /// Returns whether [`Self::estimate_equal`] differs among prefixes of `field_count` fields by more than `factor`.
    pub fn is_skewed(&self, field_count: usize, factor: f32) -> bool {
        let prefix = field_count
            .checked_sub(1)
            .and_then(|it| self.prefixes.get(it));
        !self.points.is_empty()
            && prefix.is_some_and(|it| it.max_row_count > factor * it.rare_row_count.max(1.0))
    }

    fn find_point(&self, key: &[u8]) -> Result<usize, usize> {
        self.points
            .binary_search_by(|(point, _)| (**point).cmp(key))
    }

    fn find_common_count(&self, prefix: &[u8]) -> Option<f32> {
        let start = self.find_point(prefix).ok()?;
        let end = self.find_point(&Key::from(prefix).to_prefix_end()).ok()?;
        Some(self.points[end].1 - self.points[start].1)
    }

    /// Returns the number of rows that start with `prefix`.
    pub fn estimate_equal(&self, prefix: &SampledKey) -> Option<f32> {
        let statistics = self
            .prefixes
            .get(prefix.get_field_count().checked_sub(1)?)?;
        Some(
            if prefix.starts_with_null && prefix.get_field_count() == 1 {
                self.null_count
            } else if self.points.is_empty() {
                statistics.average_row_count
            } else {
                (self.find_common_count(&prefix.bytes)).unwrap_or(statistics.rare_row_count)
            },
        )
    }

    /// Returns the number of rows from `start` to `end`, exclusive.
    pub fn estimate_range(&self, start: &[u8], end: &[u8]) -> Option<f32> {
        let row_count = self.estimate_rank(end)? - self.estimate_rank(start)?;
        let min_row_count =
            (self.prefixes.first()?.rare_row_count).max(self.row_count * MIN_RANGE_SHARE);
        Some(row_count.max(min_row_count))
    }

    fn estimate_rank(&self, key: &[u8]) -> Option<f32> {
        self.points.first()?;
        Some(match self.find_point(key) {
            Ok(index) => self.points[index].1,
            Err(0) => 0.0,
            Err(index) => match &self.points[index - 1..] {
                [(lower, start), (upper, end), ..] => {
                    start + (end - start) * interpolate(lower, key, upper)
                }
                _ => self.row_count,
            },
        })
    }

    /// Returns whether the planner might choose differently with `other`.
    pub fn differs_from(&self, other: &Self) -> bool {
        let is_small = self.row_count.max(other.row_count) < MIN_HISTOGRAM_ROW_COUNT;
        let differ = |left: f32, right: f32, factor: f32, floor: f32| {
            left.max(right) > factor * left.min(right).max(floor)
        };
        let has_other_share = |left: &Self, right: &Self| {
            left.points.iter().any(|(key, rank)| {
                let other_rank = right.estimate_rank(key).unwrap_or(*rank);
                let other_count = right.find_common_count(key).unwrap_or(0.0);
                (rank / left.row_count - other_rank / right.row_count).abs() > 0.15
                    || (left.find_common_count(key))
                        .is_some_and(|it| differ(it, other_count, 3.0, left.row_count / 100.0))
            })
        };
        (self.row_count == 0.0) != (other.row_count == 0.0)
            || differ(
                self.row_count,
                other.row_count,
                if is_small { 2.0 } else { 1.3 },
                5.0,
            )
            || self.prefixes.len() != other.prefixes.len()
            || (self.prefixes.iter().zip(&other.prefixes)).any(|(left, right)| {
                differ(left.average_row_count, right.average_row_count, 4.0, 5.0)
            })
            || has_other_share(self, other)
            || has_other_share(other, self)
    }
}

/// Returns the position from 0 to 1 of `key` between `lower` and `upper`. Where both have a digit, it assumes digits, as in a date.
fn interpolate(lower: &[u8], key: &[u8], upper: &[u8]) -> f32 {
    const SIGNIFICANT_BYTE_COUNT: usize = 12;
    let shared_count = lower
        .iter()
        .zip(upper)
        .take_while(|(left, right)| left == right)
        .count();
    let (mut positions, mut unit) = ([0.0_f64; 3], 1.0);
    for index in shared_count..shared_count + SIGNIFICANT_BYTE_COUNT {
        let bytes = [lower, key, upper].map(|it| it.get(index).copied().unwrap_or(0));
        let (first, last) = match [bytes[0], bytes[2]] {
            [b'0'..=b'9', b'0'..=b'9'] if index > 0 && lower[0] == upper[0] && is_text(lower) => {
                (b'0', b'9')
            }
            [left, right]
                if left == right
                    && left.is_ascii_punctuation() | (left == b' ')
                    && is_text(lower) =>
            {
                continue;
            }
            _ => (0, u8::MAX),
        };
        unit /= f64::from(last - first) + 1.0;
        for (position, byte) in positions.iter_mut().zip(bytes) {
            *position += f64::from(byte.clamp(first, last) - first) * unit;
        }
    }
    let [lower, key, upper] = positions;
    match upper > lower {
        true => ((key - lower) / (upper - lower)).clamp(0.0, 1.0) as f32,
        false => 0.5,
    }
}

/// The tags of NULL and of numbers are control characters or a space.
fn is_text(key: &[u8]) -> bool {
    key.first().is_some_and(u8::is_ascii_graphic)
}

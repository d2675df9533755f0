//! Samples one B-tree, level by level from its root.
//!
//! The keys of interior pages divide a tree into parts of about equal size, so a few pages give a histogram of
//! thousands of keys. A subtree that is not read gets the average size of those that are. Its number of distinct keys
//! is the average of the subtrees whose bounds differ in the same field: one between two equal keys has no other.

use std::ops::Range;

use smallvec::{SmallVec, smallvec};
use tenure_pages::{File, PageView, Retention};
use tenure_protocol::SqlError;
use tenure_protocol::page::{PAGE_SIZE, PageNumber, ZERO_PAGE};
use tenure_runtime::coroutine::record_work;
use tenure_transaction::{FieldFormat, KeyValue, RecordFields, TreeId};

use super::btree_page::BtreePage;
use super::distribution::{Distribution, RankedKey, SampledKey};

/// SQLite's own limit.
const MAX_DEPTH: usize = 20;
/// The work of encoding one key, in the unit of [`record_work`].
pub const KEY_COST: usize = 256;
/// Of the pages of one level, at most one in this many is fetched, or else the minimum.
const FETCH_DIVISOR: usize = 16;
const MIN_FETCH_COUNT: usize = 3;
/// Two rows whose rowids differ by less are probably on the same page, or on adjacent ones.
const MAX_NEAR_DISTANCE: u64 = 100;
/// For each leaf of an index.
const CLUSTERING_PAIR_COUNT: usize = 16;

/// How much of a tree is read.
#[derive(Clone, Copy)]
pub struct SampleSize {
    /// For each level of an index.
    pub index_page_count: usize,
    /// For each level of a tree with rowid keys, whose pages cost less to read.
    pub table_page_count: usize,
    /// The limit on the pages of each level that are not cached. `None` permits all.
    pub max_fetch_count: Option<usize>,
    pub record_count: usize,
}

impl SampleSize {
    pub const BACKGROUND: Self = Self {
        index_page_count: 24,
        table_page_count: 200,
        max_fetch_count: Some(16),
        record_count: 800,
    };
    pub const ANALYZE: Self = Self {
        index_page_count: 100,
        table_page_count: 1000,
        max_fetch_count: None,
        record_count: 3000,
    };
}

pub struct TreeSample {
    pub distribution: Distribution,
    pub page_count: u32,
    pub records: Vec<Vec<u8>>,
}

/// The totals of a subtree.
#[derive(Clone)]
struct Counts {
    row_count: f64,
    page_count: f64,
    /// For each length of a prefix, how many adjacent keys differ in it. The subtree's bounds count among its keys.
    change_counts: SmallVec<[f64; 2]>,
}

struct Subtree {
    root: PageNumber,
    /// The indexes of the keys before and after it.
    bounds: [Option<usize>; 2],
    /// How many leading fields those keys share. `None` at an end of the tree, whose subtrees are not typical.
    shared_field_count: Option<usize>,
    /// Its root's keys and its children in the next level, if it has been read.
    content: Option<(Range<usize>, Range<usize>)>,
    counts: Counts,
}

struct Sampler<'a> {
    view: &'a PageView,
    /// Empty for rowid keys.
    formats: &'a [FieldFormat],
    size: SampleSize,
    /// Each with the number of rows from it to the next key or child of its page.
    keys: Vec<(SampledKey, f64)>,
    levels: Vec<Vec<Subtree>>,
    records: Vec<Vec<u8>>,
    /// For some pairs of adjacent entries, whether their rows are near each other.
    near_pairs: Vec<bool>,
}

/// Returns `None` if the pages are no such tree, as they may be in the middle of a write. Runs on a coroutine.
pub fn sample_tree(
    view: &PageView,
    root: TreeId,
    formats: &[FieldFormat],
    size: SampleSize,
) -> Result<Option<TreeSample>, SqlError> {
    let mut sampler = Sampler {
        view,
        formats,
        size,
        keys: Vec::new(),
        levels: Vec::new(),
        records: Vec::new(),
        near_pairs: Vec::new(),
    };
    let mut level = vec![sampler.create_subtree(root.0, [None; 2])];
    while !level.is_empty() {
        match sampler.read_level(&mut level)? {
            Some(next_level) if sampler.levels.len() < MAX_DEPTH => {
                (sampler.levels).push(std::mem::replace(&mut level, next_level))
            }
            _ => return Ok(None),
        }
    }
    record_work(sampler.keys.len() * KEY_COST)?;
    Ok(Some(sampler.finish()))
}

/// Returns up to `count` of `0..length`, one from each of as many equal parts. Its offset varies, since data can be periodic.
fn spread_indexes(length: usize, count: usize, seed: usize) -> impl Iterator<Item = usize> {
    let count = count.min(length);
    (0..count).map(move |part| {
        let (start, end) = (part * length / count, (part + 1) * length / count);
        let hash = ((seed * 31 + part + 1) as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40;
        start + hash as usize % (end - start)
    })
}

impl Counts {
    fn add(&mut self, other: &Self, factor: f64) {
        self.row_count += other.row_count * factor;
        self.page_count += other.page_count * factor;
        (self.change_counts.iter_mut().zip(&other.change_counts))
            .for_each(|(sum, count)| *sum += count * factor);
    }
}

impl Sampler<'_> {
    fn get_field_count(&self) -> usize {
        self.formats.len().max(1)
    }

    fn create_counts(&self) -> Counts {
        Counts {
            row_count: 0.0,
            page_count: 0.0,
            change_counts: smallvec![0.0; self.get_field_count()],
        }
    }

    fn count_shared_fields(&self, [lower, upper]: [Option<usize>; 2]) -> Option<usize> {
        Some((self.keys[lower?].0).count_shared_fields(&self.keys[upper?].0))
    }

    fn create_subtree(&self, root: PageNumber, bounds: [Option<usize>; 2]) -> Subtree {
        Subtree {
            root,
            bounds,
            shared_field_count: self.count_shared_fields(bounds),
            content: None,
            counts: self.create_counts(),
        }
    }

    /// Returns the indexes in `level` of the subtrees to read: both ends, and some of each `shared_field_count`.
    fn choose_subtrees(&self, level: &[Subtree]) -> Vec<usize> {
        let page_count = match self.formats {
            [] => self.size.table_page_count,
            _ => self.size.index_page_count,
        };
        let mut groups = vec![Vec::new(); self.get_field_count() + 2];
        for (index, subtree) in level.iter().enumerate() {
            groups[subtree.shared_field_count.map_or(0, |it| it + 1)].push(index);
        }
        groups.retain(|it| !it.is_empty());
        let fetch_count = (self.size.max_fetch_count)
            .map(|max_count| (level.len() / FETCH_DIVISOR).clamp(MIN_FETCH_COUNT, max_count));
        let mut indexes = Vec::new();
        for group in &groups {
            // A small group can have most of the distinct keys.
            let get_share = |count: usize| (count * group.len()).div_ceil(level.len());
            let count = get_share(page_count).max(page_count / 4);
            let (cached, missing): (Vec<_>, Vec<_>) = spread_indexes(group.len(), count, 0)
                .map(|it| group[it])
                .partition(|it| self.view.has_page(level[*it].root));
            let fetch_count = match level[group[0]].shared_field_count {
                Some(_) => fetch_count.map_or(missing.len(), get_share),
                None => missing.len(),
            };
            indexes.extend(spread_indexes(missing.len(), fetch_count, 0).map(|it| missing[it]));
            indexes.extend(cached);
        }
        indexes
    }

    /// Returns the children of the subtrees that it has read.
    fn read_level(&mut self, level: &mut [Subtree]) -> Result<Option<Vec<Subtree>>, SqlError> {
        let indexes = self.choose_subtrees(level);
        let page_numbers = 2..=(self.view.get_size() / PAGE_SIZE as u64) as PageNumber;
        if !(indexes.iter()).all(|it| page_numbers.contains(&level[*it].root)) {
            return Ok(None);
        }
        let record_count = self.size.record_count.div_ceil(indexes.len());
        let (mut children, mut data) = (Vec::new(), ZERO_PAGE);
        for batch in indexes.chunks(self.view.get_max_lookahead_count().max(1)) {
            let numbers = Vec::from_iter(batch.iter().map(|it| level[*it].root));
            self.view.load_pages(numbers, Retention::Scan)?;
            for &index in batch {
                let (subtree, key_count) = (&mut level[index], self.keys.len());
                (self.view).read(u64::from(subtree.root - 1) * PAGE_SIZE as u64, &mut data)?;
                let read_page = |page| self.read_page(&page, subtree, &mut children, record_count);
                if BtreePage::parse(&data).and_then(read_page).is_none() {
                    return Ok(None);
                }
                record_work(PAGE_SIZE + (self.keys.len() - key_count) * KEY_COST)?;
            }
        }
        Ok(Some(children))
    }

    fn read_page(
        &mut self,
        page: &BtreePage<'_>,
        subtree: &mut Subtree,
        children: &mut Vec<Subtree>,
        record_count: usize,
    ) -> Option<()> {
        (page.has_rowid_keys == self.formats.is_empty()).then_some(())?;
        let (first_key, first_child) = (self.keys.len(), children.len());
        // The first and the last rowid describe a leaf well enough.
        let step = match page.has_rowid_keys && page.is_leaf {
            true => page.cell_count.saturating_sub(1).max(1),
            false => 1,
        };
        for index in (0..page.cell_count).step_by(step) {
            let cell = page.get_cell(index)?;
            self.keys.push(match page.has_rowid_keys {
                true => (
                    SampledKey::new([KeyValue::Integer(cell.rowid)], &[FieldFormat::default()]),
                    (usize::from(page.is_leaf) * step.min(page.cell_count - index)) as f64,
                ),
                false => (
                    SampledKey::new(RecordFields::new(cell.record), self.formats),
                    1.0,
                ),
            });
        }
        if page.is_leaf {
            for index in spread_indexes(page.cell_count, record_count, subtree.root as usize) {
                self.records.push(page.get_cell(index)?.record.to_vec());
            }
            if !page.has_rowid_keys {
                self.compare_rowids(page);
            }
        } else {
            for (index, bounds) in
                list_bounds(subtree.bounds, first_key..self.keys.len()).enumerate()
            {
                children.push(self.create_subtree(page.get_child(index)?, bounds));
            }
        }
        subtree.content = Some((first_key..self.keys.len(), first_child..children.len()));
        Some(())
    }

    fn compare_rowids(&mut self, leaf: &BtreePage<'_>) {
        let find_rowid = |index| match RecordFields::new(leaf.get_cell(index)?.record).last()? {
            KeyValue::Integer(rowid) => Some(rowid),
            _ => None,
        };
        let is_near =
            |index| Some(find_rowid(index)?.abs_diff(find_rowid(index + 1)?) < MAX_NEAR_DISTANCE);
        let indexes = spread_indexes(leaf.cell_count.saturating_sub(1), CLUSTERING_PAIR_COUNT, 0);
        self.near_pairs.extend(indexes.filter_map(is_near));
    }

    /// `children` is the level below that of `subtree`, with its counts.
    fn count_read_subtree(&self, subtree: &Subtree, children: &[Subtree]) -> Counts {
        let mut counts = self.create_counts();
        let Some((keys, child_indexes)) = subtree.content.clone() else {
            return counts;
        };
        counts.row_count = self.keys[keys.clone()].iter().map(|it| it.1).sum();
        counts.page_count = 1.0;
        if child_indexes.is_empty() {
            let pairs = list_bounds(subtree.bounds, keys);
            for shared_count in pairs.filter_map(|it| self.count_shared_fields(it)) {
                (counts.change_counts[shared_count..].iter_mut()).for_each(|it| *it += 1.0);
            }
        }
        (children[child_indexes].iter()).for_each(|child| counts.add(&child.counts, 1.0));
        counts
    }

    /// Gives each subtree of `level` its counts.
    fn count_level(&self, level: &mut [Subtree], children: &[Subtree]) {
        let mut sums = vec![(self.create_counts(), 0.0); self.get_field_count() + 1];
        for subtree in level.iter_mut().filter(|it| it.content.is_some()) {
            subtree.counts = self.count_read_subtree(subtree, children);
            if let Some((sum, count)) = subtree.shared_field_count.map(|it| &mut sums[it]) {
                sum.add(&subtree.counts, 1.0);
                *count += 1.0;
            }
        }
        for subtree in level.iter_mut().filter(|it| it.content.is_none()) {
            if let Some((sum, count)) = subtree.shared_field_count.map(|it| &sums[it]) {
                subtree.counts.add(sum, 1.0 / f64::max(*count, 1.0));
            }
        }
    }

    /// Appends the keys of `subtree` in their order. `rank` is the number of rows before the next key.
    fn rank_keys<'k>(
        &'k self,
        subtree: &Subtree,
        lower_levels: &[Vec<Subtree>],
        rank: &mut f64,
        output: &mut Vec<RankedKey<'k>>,
    ) {
        let Some((keys, child_indexes)) = subtree.content.clone() else {
            return *rank += subtree.counts.row_count;
        };
        let (mut keys, mut child_indexes) = (keys.map(|it| &self.keys[it]), child_indexes);
        loop {
            if let Some(index) = child_indexes.next() {
                self.rank_keys(&lower_levels[0][index], &lower_levels[1..], rank, output);
            }
            let Some((key, row_count)) = keys.next() else {
                return;
            };
            let ranks = *rank..*rank + row_count;
            *rank = ranks.end;
            output.push(RankedKey { key, ranks });
        }
    }

    fn finish(mut self) -> TreeSample {
        let mut levels = std::mem::take(&mut self.levels);
        for index in (0..levels.len()).rev() {
            let (upper_levels, lower_levels) = levels.split_at_mut(index + 1);
            self.count_level(
                &mut upper_levels[index],
                lower_levels.first().map_or(&[], |it| it),
            );
        }
        let (root, mut keys) = (&levels[0][0], Vec::with_capacity(self.keys.len()));
        self.rank_keys(root, &levels[1..], &mut 0.0, &mut keys);
        let counts = &root.counts;
        let distinct_counts = match self.formats {
            [] => vec![counts.row_count],
            _ => Vec::from_iter(counts.change_counts.iter().map(|it| it + 1.0)),
        };
        let min_common_count = if self.formats.is_empty() {
            usize::MAX
        } else {
            2
        };
        let mut distribution =
            Distribution::new(&keys, counts.row_count, &distinct_counts, min_common_count);
        let near_count = self.near_pairs.iter().filter(|it| **it).count();
        distribution.clustering_percent = (100 * near_count)
            .checked_div(self.near_pairs.len())
            .map(|it| it as u8);
        TreeSample {
            distribution,
            page_count: counts.page_count as u32,
            records: std::mem::take(&mut self.records),
        }
    }
}

/// Returns each pair of neighbors among the first of `bounds`, `keys`, and the second of `bounds`.
fn list_bounds(
    bounds: [Option<usize>; 2],
    keys: Range<usize>,
) -> impl Iterator<Item = [Option<usize>; 2]> {
    let lower_keys = [bounds[0]].into_iter().chain(keys.clone().map(Some));
    lower_keys
        .zip(keys.map(Some).chain([bounds[1]]))
        .map(Into::into)
}

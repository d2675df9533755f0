//! The statistics of one table, its indexes and its columns.

use std::hash::BuildHasher;
use std::rc::Rc;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tenure_pages::{File, PageView};
use tenure_protocol::SqlError;
use tenure_protocol::page::PAGE_SIZE;
use tenure_runtime::coroutine::record_work;
use tenure_transaction::{FieldFormat, RecordFields, TreeId};

use super::distribution::{Distribution, RankedKey, SampledKey};
use super::sampling::{KEY_COST, SampleSize, sample_tree};

/// Further columns have no statistics, unless an index starts with them.
const MAX_COLUMN_COUNT: usize = 48;
/// A value of a column can be common if the sample has it this often.
const MIN_COMMON_COUNT: usize = 4;

/// What sampling needs of a table's definition.
pub struct TableLayout {
    pub name: String,
    pub root: TreeId,
    /// A table without a rowid is one of them.
    pub indexes: Vec<IndexLayout>,
    pub columns: Vec<ColumnLayout>,
}

pub struct IndexLayout {
    pub name: String,
    pub root: TreeId,
    pub formats: Vec<FieldFormat>,
    /// The index in [`TableLayout::columns`] of the column whose order and distribution it has, if any.
    pub leading_column: Option<usize>,
}

pub struct ColumnLayout {
    pub name: String,
    /// The index of its field in a record. `None` if it has none.
    pub field_index: Option<usize>,
    pub format: FieldFormat,
}

/// What a [`Distribution`] describes. A name has the form of [`hash_name`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Subject {
    /// Its rowid or its primary key.
    Table,
    Index(u32),
    Column(u32),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TableStatistics {
    pub root: TreeId,
    pub index_roots: Vec<TreeId>,
    pub page_count: u32,
    /// The size of the database when it was sampled.
    pub database_page_count: u32,
    /// The first is that of [`Subject::Table`].
    distributions: Vec<Rc<Distribution>>,
    /// Each with an index in `distributions`.
    subjects: Vec<(Subject, usize)>,
}

pub fn hash_name(name: &[u8]) -> u32 {
    (FxBuildHasher.hash_one(name) >> 16) as u32
}

impl TableStatistics {
    /// Returns `None` if `view` lacks a tree of `layout`. Runs on a coroutine.
    pub fn sample(
        view: &PageView,
        layout: &TableLayout,
        size: SampleSize,
    ) -> Result<Option<Self>, SqlError> {
        let primary_key = layout.indexes.iter().find(|it| it.root == layout.root);
        let formats = primary_key.map_or(&[][..], |it| &it.formats);
        let Some(table) = sample_tree(view, layout.root, formats, size)? else {
            return Ok(None);
        };
        let mut statistics = Self {
            root: layout.root,
            index_roots: Vec::new(),
            page_count: table.page_count,
            database_page_count: (view.get_size() / PAGE_SIZE as u64) as u32,
            distributions: vec![table.distribution.into()],
            subjects: vec![(Subject::Table, 0)],
        };
        let get_subject =
            |column: &ColumnLayout| Subject::Column(hash_name(column.name.as_bytes()));
        for index in &layout.indexes {
            let mut position = 0;
            if index.root != layout.root {
                let size = SampleSize {
                    record_count: 0,
                    ..size
                };
                let Some(sample) = sample_tree(view, index.root, &index.formats, size)? else {
                    return Ok(None);
                };
                position = statistics.distributions.len();
                statistics.distributions.push(sample.distribution.into());
                statistics.index_roots.push(index.root);
            }
            let column = index
                .leading_column
                .map(|it| get_subject(&layout.columns[it]));
            let subjects = [Subject::Index(hash_name(index.name.as_bytes()))]
                .into_iter()
                .chain(column);
            statistics
                .subjects
                .extend(subjects.map(|it| (it, position)));
        }
        for column in layout.columns.iter().take(MAX_COLUMN_COUNT) {
            if statistics.find_distribution(get_subject(column)).is_none()
                && let Some(distribution) =
                    sample_column(column, &table.records, statistics.get_row_count())?
            {
                (statistics.subjects).push((get_subject(column), statistics.distributions.len()));
                statistics.distributions.push(distribution.into());
            }
        }
        Ok(Some(statistics))
    }

    pub fn get_row_count(&self) -> f32 {
        self.distributions.first().map_or(0.0, |it| it.row_count)
    }

    pub fn find_distribution(&self, subject: Subject) -> Option<&Rc<Distribution>> {
        let (_, index) = self.subjects.iter().find(|it| it.0 == subject)?;
        self.distributions.get(*index)
    }

    /// Returns whether the planner might choose differently with `other`.
    pub fn differs_from(&self, other: &Self) -> bool {
        self.subjects != other.subjects
            || (self.distributions.iter().zip(&other.distributions))
                .any(|(left, right)| left.differs_from(right))
    }
}

/// Returns `None` if few of `records` have the column's field, since it is new or follows a large value.
fn sample_column(
    column: &ColumnLayout,
    records: &[Vec<u8>],
    row_count: f32,
) -> Result<Option<Distribution>, SqlError> {
    record_work(2 * records.len() * KEY_COST)?;
    let values = records
        .iter()
        .filter_map(|it| RecordFields::new(it).nth(column.field_index?));
    let mut keys = Vec::from_iter(values.map(|it| SampledKey::new([it], &[column.format])));
    if keys.len() <= records.len() / 2 {
        return Ok(None);
    }
    keys.sort_unstable_by(|left, right| left.get_bytes().cmp(right.get_bytes()));
    let (row_count, key_count) = (f64::from(row_count), keys.len() as f64);
    let runs = keys.chunk_by(|left, right| left.count_shared_fields(right) == 1);
    let (run_count, single_count) = (
        runs.clone().count() as f64,
        runs.filter(|it| it.len() == 1).count() as f64,
    );
    // The estimator Duj1 of Haas and Stokes (1998).
    let distinct_count = key_count * run_count
        / (key_count - single_count + single_count * key_count / row_count.max(key_count));
    let weight = row_count / key_count;
    let ranked_keys = Vec::from_iter(keys.iter().enumerate().map(|(index, key)| RankedKey {
        key,
        ranks: index as f64 * weight..(index + 1) as f64 * weight,
    }));
    Ok(Some(Distribution::new(
        &ranked_keys,
        row_count,
        &[distinct_count],
        MIN_COMMON_COUNT,
    )))
}

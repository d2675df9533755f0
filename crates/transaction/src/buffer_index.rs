//! Finds the last write of each key in the log of a [`WriteBuffer`](crate::WriteBuffer), in the order of trees and keys.
//!
//! Most transactions have a few writes. Their index is a sorted array, which allocates nothing and copies no key.

use std::collections::BTreeMap;
use std::ops::Bound;

use smallvec::SmallVec;

use crate::{Key, RowWrite, TreeId};

const MAX_INLINE_LENGTH: usize = 32;

/// Its values are indexes of the log. At most one of its fields has any.
#[derive(Default)]
pub(crate) struct BufferIndex {
    inline_indexes: SmallVec<[u8; MAX_INLINE_LENGTH]>,
    /// Used from the time that the log exceeds [`MAX_INLINE_LENGTH`] until it is empty.
    trees: BTreeMap<TreeId, BTreeMap<Key, usize>>,
}

/// The part of a [`BufferIndex`] for one tree. It is not empty.
#[derive(Clone, Copy)]
pub(crate) enum TreeKeys<'a> {
    Inline(&'a [u8], &'a [RowWrite]),
    Map(&'a BTreeMap<Key, usize>),
}

impl BufferIndex {
    fn search_inline(&self, log: &[RowWrite], write: &RowWrite) -> Result<usize, usize> {
        let get_key = |index: &u8| {
            let other = &log[usize::from(*index)];
            (other.tree, &other.key)
        };
        (self.inline_indexes).binary_search_by_key(&(write.tree, &write.key), get_key)
    }

    /// Returns the index of the previous write of that key.
    pub fn add_last_write(&mut self, log: &[RowWrite]) -> Option<usize> {
        let (index, write) = (log.len() - 1, &log[log.len() - 1]);
        if index < MAX_INLINE_LENGTH && self.trees.is_empty() {
            return match self.search_inline(log, write) {
                Ok(position) => {
                    Some(std::mem::replace(&mut self.inline_indexes[position], index as u8).into())
                }
                Err(position) => {
                    self.inline_indexes.insert(position, index as u8);
                    None
                }
            };
        }
        let mut insert = |index: usize| {
            let RowWrite { tree, key, .. } = &log[index];
            self.trees
                .entry(*tree)
                .or_default()
                .insert(key.clone(), index)
        };
        (self.inline_indexes.drain(..)).for_each(|index| _ = insert(index.into()));
        insert(index)
    }

    /// `previous_index` is what [`Self::add_last_write`] has returned for that write.
    pub fn remove_last_write(&mut self, log: &[RowWrite], previous_index: Option<usize>) {
        let write = &log[log.len() - 1];
        if let Ok(position) = self.search_inline(log, write) {
            match previous_index {
                Some(index) => self.inline_indexes[position] = index as u8,
                None => drop(self.inline_indexes.remove(position)),
            }
        } else if let Some(keys) = self.trees.get_mut(&write.tree) {
            match previous_index {
                Some(index) => keys.insert(write.key.clone(), index),
                None => keys.remove(&write.key),
            };
            if keys.is_empty() {
                self.trees.remove(&write.tree);
            }
        }
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = usize> {
        (self.inline_indexes.iter().map(|index| usize::from(*index)))
            .chain(self.trees.values().flat_map(BTreeMap::values).copied())
    }

    pub fn find_tree<'a>(&'a self, log: &'a [RowWrite], tree: TreeId) -> Option<TreeKeys<'a>> {
        let get_tree = |index: &u8| log[usize::from(*index)].tree;
        let indexes = &self.inline_indexes[..];
        let indexes = &indexes[indexes.partition_point(|it| get_tree(it) < tree)..];
        match &indexes[..indexes.partition_point(|it| get_tree(it) == tree)] {
            [] => self.trees.get(&tree).map(TreeKeys::Map),
            indexes => Some(TreeKeys::Inline(indexes, log)),
        }
    }
}

impl<'a> TreeKeys<'a> {
    pub fn find_index(self, key: &Key) -> Option<usize> {
        match self {
            Self::Inline(indexes, log) => {
                (indexes.iter().map(|it| usize::from(*it))).find(|index| log[*index].key == *key)
            }
            Self::Map(keys) => keys.get(key).copied(),
        }
    }

    /// At most one end of `range` has a bound.
    pub fn iter_range(
        self,
        range: (Bound<&Key>, Bound<&Key>),
    ) -> impl DoubleEndedIterator<Item = usize> + use<'a> {
        let (indexes, entries) = match self {
            Self::Inline(indexes, log) => {
                let count_below = |key: &Key, includes_key: bool| {
                    let compare = |index: &u8| log[usize::from(*index)].key.cmp(key);
                    indexes.partition_point(|it| {
                        compare(it).is_lt() || includes_key && compare(it).is_eq()
                    })
                };
                let start = match range.0 {
                    Bound::Included(key) => count_below(key, false),
                    Bound::Excluded(key) => count_below(key, true),
                    Bound::Unbounded => 0,
                };
                let end = match range.1 {
                    Bound::Included(key) => count_below(key, true),
                    Bound::Excluded(key) => count_below(key, false),
                    Bound::Unbounded => indexes.len(),
                };
                (&indexes[start..end], Default::default())
            }
            Self::Map(keys) => (&[][..], keys.range::<Key, _>(range)),
        };
        (indexes.iter().map(|index| usize::from(*index))).chain(entries.map(|(_, index)| *index))
    }
}

//! The index: the immutable list of a database's layers at one moment.
//!
//! The *stack* at an LSN is the shortest sequence of consecutive layers that leads there from LSN
//! 0. Compaction shortens it by adding a summary. The summary's inputs stay, superseded, to serve
//! older LSNs until the retention period passes them. An index lists the newest stack and a bounded
//! number of superseded layers. The others are in its [`Archive`], which only historical reads and
//! garbage collection load, so the index stays small whatever the database's size and age.
//!
//! Staged layers at the top of a stack are *pending*: they are not part of the state at its LSN.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tenure_protocol::messages::page_server::BorrowedObject;
use tenure_protocol::page::PageNumber;
use tenure_protocol::{DatabaseId, Lsn, Revision};
use tokio::sync::OnceCell;

use crate::StorageError;
use crate::layer::{Layer, LayerKind};
use crate::storage::{BlockPointer, ObjectId, ObjectWriter, Storage};

const MAX_HOT_PAGE_COUNT: usize = 2048;

/// Names an index. The highest version of a database is the current one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct IndexVersion {
    pub generation: Revision,
    pub sequence: u64,
}

/// The default is the index of a database that has never been uploaded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Index {
    pub version: IndexVersion,
    /// Every LSN from this one through the end is readable.
    pub oldest_lsn: Lsn,
    /// The pages that recent layers changed more than once: newest layer first, then by frequency.
    pub hot_pages: Vec<PageNumber>,
    pub layers: LayerSet,
    pub archive: Option<Archive>,
    /// The pages of the startup image at the end LSN, or none. They follow the other fields from
    /// version 2 on, so that a wake or a failover reads no layer.
    #[serde(skip)]
    pub startup_pages: BTreeMap<PageNumber, Bytes>,
    /// Opaque bytes that one writer leaves for the next. They follow `startup_pages`.
    #[serde(skip)]
    pub writer_hints: Bytes,
}

/// An object with one block, which encodes a [`LayerSet`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archive {
    pub object: ObjectId,
    pub pointer: BlockPointer,
    #[serde(skip)]
    pub cached_layers: Arc<OnceCell<LayerSet>>,
}

impl Archive {
    /// Blocks until the archive is durable.
    pub fn write(mut writer: ObjectWriter, layers: &LayerSet) -> Result<Self, StorageError> {
        let block = postcard::to_vec(layers).expect("a layer set has a postcard encoding");
        let pointer = writer.write_block(&block)?;
        Ok(Self {
            object: writer.finish()?,
            pointer,
            cached_layers: Arc::default(),
        })
    }

    async fn fetch_layers(&self, storage: &Storage) -> Result<LayerSet, StorageError> {
        let blocks = storage.fetch_blocks(self.object, &[self.pointer]).await?;
        postcard::from_bytes_exact(&blocks[0])
            .map_err(|_| StorageError::Corrupt(self.object.to_string()))
    }
}

impl Index {
    pub fn get_end_lsn(&self) -> Lsn {
        self.layers
            .0
            .last()
            .map_or(Lsn::ZERO, |layer| layer.end_lsn)
    }

    pub fn get_pending_layers(&self) -> &[Layer] {
        split_pending_layers(&self.layers.0).1
    }

    /// Returns the end LSN without the pending layers.
    pub fn get_visible_lsn(&self) -> Lsn {
        (self.get_pending_layers().first()).map_or(self.get_end_lsn(), |layer| layer.start_lsn)
    }

    /// Returns the stack at the end LSN.
    pub fn get_stack(&self) -> Result<Vec<Layer>, StorageError> {
        self.require_stack(find_stack(&[&self.layers], self.get_end_lsn()))
    }

    /// Returns the stack at a retained `lsn`, loading the archive if the stack needs it.
    pub async fn load_stack(
        &self,
        storage: &Storage,
        lsn: Lsn,
    ) -> Result<Vec<Layer>, StorageError> {
        let mut stack = find_stack(&[&self.layers], lsn);
        if let (None, Some(archive)) = (&stack, &self.archive) {
            // The cell would make this read wait for another's request.
            if !archive.cached_layers.initialized() {
                storage.check_store_access()?;
            }
            let archived = archive
                .cached_layers
                .get_or_try_init(|| archive.fetch_layers(storage));
            stack = find_stack(&[&self.layers, archived.await?], lsn);
        }
        self.require_stack(stack)
    }

    /// Returns the listed and the archived layers.
    pub async fn load_all_layers(&self, storage: &Storage) -> Result<LayerSet, StorageError> {
        let mut layers = self.layers.0.clone();
        if let Some(archive) = &self.archive {
            layers.extend(archive.fetch_layers(storage).await?.0);
        }
        Ok(layers.into_iter().collect())
    }

    /// Extends the index by `layer`, whose `hot_pages` go ahead of the previous ones.
    pub fn add_history_layer(&mut self, layer: Layer, hot_pages: Vec<PageNumber>) {
        self.layers.insert(layer);
        self.startup_pages.clear();
        self.hot_pages = collect_hot_pages(hot_pages.iter().chain(&self.hot_pages).copied());
    }

    fn require_stack(&self, stack: Option<Vec<Layer>>) -> Result<Vec<Layer>, StorageError> {
        stack.ok_or_else(|| {
            StorageError::Corrupt(format!("the layer list of index {}", self.version))
        })
    }
}

/// Returns the first distinct `page_numbers`, up to the length limit of a hot-page list.
pub fn collect_hot_pages(page_numbers: impl Iterator<Item = PageNumber>) -> Vec<PageNumber> {
    let mut seen = FxHashSet::default();
    let distinct_numbers = page_numbers.filter(|number| seen.insert(*number));
    distinct_numbers.take(MAX_HOT_PAGE_COUNT).collect()
}

/// Layers ordered by end LSN, then by start LSN, and a summary before its only input. The ranges of any two are disjoint or nested.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LayerSet(Vec<Layer>);

impl FromIterator<Layer> for LayerSet {
    fn from_iter<I: IntoIterator<Item = Layer>>(layers: I) -> Self {
        let mut layers = Vec::from_iter(layers);
        layers.sort_by_key(|layer| {
            (
                layer.end_lsn,
                layer.start_lsn,
                layer.kind != LayerKind::Summary,
            )
        });
        Self(layers)
    }
}

impl LayerSet {
    pub fn as_slice(&self) -> &[Layer] {
        &self.0
    }

    /// Returns the objects of other databases than `database`, which are its ancestors.
    pub fn list_borrowed_objects(&self, database: DatabaseId) -> Vec<BorrowedObject> {
        let objects = self.0.iter().map(|layer| layer.object);
        objects
            .filter(|object| object.owner != database)
            .map(|ObjectId { owner, nonce, .. }| BorrowedObject { owner, nonce })
            .collect()
    }

    pub fn insert(&mut self, layer: Layer) {
        *self = self.0.drain(..).chain([layer]).collect();
    }

    /// Returns the widest layer that can be read at `lsn`.
    fn find_layer(&self, lsn: Lsn) -> Option<&Layer> {
        let later = &self.0[self.0.partition_point(|layer| layer.end_lsn < lsn)..];
        let layer = later
            .iter()
            .find(|layer| layer.end_lsn == lsn || layer.kind != LayerKind::Summary);
        layer.filter(|layer| layer.start_lsn < lsn)
    }
}

/// Returns the stack at `lsn`, oldest layer first, or `None` if `sets` leave a gap.
pub fn find_stack(sets: &[&LayerSet], mut lsn: Lsn) -> Option<Vec<Layer>> {
    let mut stack = Vec::new();
    while lsn > Lsn::ZERO {
        let candidates = sets.iter().filter_map(|set| set.find_layer(lsn));
        let layer = candidates.min_by_key(|layer| layer.start_lsn)?;
        stack.push(*layer);
        lsn = layer.start_lsn;
    }
    stack.reverse();
    Some(stack)
}

/// Splits `stack` before its pending layers.
pub fn split_pending_layers(stack: &[Layer]) -> (&[Layer], &[Layer]) {
    let last_visible_index = stack.iter().rposition(|layer| !layer.is_staged());
    stack.split_at(last_visible_index.map_or(0, |index| index + 1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layer::Commit;
    use crate::layer::tree::TreeRoot;

    /// The fields are numbered in the order that version 1 stores them.
    #[test]
    fn an_index_has_its_golden_bytes() {
        let build_version = |first| IndexVersion {
            generation: Revision(first),
            sequence: first + 1,
        };
        let build_object = |first| ObjectId {
            owner: DatabaseId(first),
            version: build_version(first + 1),
            nonce: first + 3,
        };
        let build_pointer = |first: u32| BlockPointer {
            offset: first.into(),
            length: first + 1,
            checksum: first + 2,
        };
        let build_tree = |first: u8| TreeRoot {
            pointer: build_pointer(first.into()),
            height: first + 3,
        };
        let layer = Layer {
            object: build_object(14),
            start_lsn: Lsn(18),
            end_lsn: Lsn(19),
            end_commit: Commit {
                timestamp_us: 20,
                page_count: 21,
            },
            net_size: 22,
            page_tree: Some(build_tree(23)),
            kind: LayerKind::History {
                commit_tree: build_tree(27),
            },
        };
        let index = Index {
            version: build_version(10),
            oldest_lsn: Lsn(12),
            hot_pages: vec![13],
            layers: LayerSet(vec![layer]),
            archive: Some(Archive {
                object: build_object(31),
                pointer: build_pointer(35),
                cached_layers: Arc::default(),
            }),
            ..Index::default()
        };
        let expected = [
            10, 11, 12, 1, 13, 1, 14, 15, 16, 17, 18, 19, 20, 21, 22, 1, 23, 24, 25, 26, 1, 27, 28,
            29, 30, 1, 31, 32, 33, 34, 35, 36, 37,
        ];
        assert_eq!(postcard::to_vec(&index).unwrap(), expected);
    }
}

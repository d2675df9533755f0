//! Merges consecutive layers into a summary layer, as a stream in page order.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Buf, BufMut, Bytes};
use tenure_protocol::page::PageNumber;
use tenure_protocol::record::PageDelta;
use tokio::runtime::Handle;

use super::compose::Composer;
use super::tree::{Key, TreeBuilder, TreeRoot, iter_children};
use super::{LEAF_SIZE, Layer, LayerKind, iter_deltas, take_entry};
use crate::StorageError;
use crate::storage::{ObjectWriter, Storage};

/// Writes the summary of `inputs`, which are consecutive, oldest first and not empty. Blocks until
/// the layer is durable or `is_cancelled` is set.
pub fn write_summary_layer(
    storage: &Storage,
    mut writer: ObjectWriter,
    inputs: &[Layer],
    is_cancelled: &AtomicBool,
) -> Result<Layer, StorageError> {
    let newest = &inputs[inputs.len() - 1];
    let runs = inputs.chunk_by(|lower, upper| lower.is_staged() && upper.is_staged());
    let cursors = runs.map(|layers| Cursor::open(storage, layers));
    let mut cursors = cursors.collect::<Result<Vec<_>, _>>()?;
    let mut tree = TreeBuilder::default();
    let mut composer = Composer::default();
    let mut chains = Vec::new();
    // A truncated page can be left out, since it starts with an image if it ever returns.
    while let Some(page_number) = cursors.iter().filter_map(|cursor| cursor.page_number).min()
        && page_number <= newest.end_commit.page_count
    {
        if is_cancelled.load(Ordering::Relaxed) {
            return Err(StorageError::Cancelled);
        }
        chains.clear();
        for cursor in &mut cursors {
            chains.extend(cursor.take_chain(page_number)?);
        }
        let mut deltas = chains
            .iter()
            .flat_map(|chain| iter_deltas(chain))
            .peekable();
        let Some(first_delta) = deltas.next().transpose()? else {
            continue;
        };
        let leaf = tree.start_entry(Key {
            page_number,
            lsn_offset: 0,
        });
        leaf.put_u32_le(0);
        if deltas.peek().is_none() {
            leaf.put_slice(first_delta.encoded);
        } else {
            composer.clear();
            composer.add_delta(&first_delta)?;
            deltas.try_for_each(|delta| composer.add_delta(&delta?))?;
            composer.encode(leaf)?;
        }
        if tree.get_leaf_size() >= LEAF_SIZE {
            tree.close_leaf(&mut writer)?;
        }
    }
    let page_tree = tree.finish(&mut writer)?;
    Ok(Layer {
        net_size: writer.get_size(),
        object: writer.finish()?,
        start_lsn: inputs[0].start_lsn,
        page_tree,
        kind: LayerKind::Summary,
        ..*newest
    })
}

/// Scans a layer, or the staged layers of one run, in key order.
/// It adds nothing to the caches, and fetches sibling leaves in one request.
struct Cursor<'a> {
    storage: &'a Storage,
    layer: &'a Layer,
    later_layers: &'a [Layer],
    /// The subtrees that are not fetched yet, the next one last.
    pending_subtrees: Vec<TreeRoot>,
    /// The unread entries.
    leaves: VecDeque<Bytes>,
    /// The page of the next entry, or `None` at the end.
    page_number: Option<PageNumber>,
}

impl<'a> Cursor<'a> {
    fn open(storage: &'a Storage, layers: &'a [Layer]) -> Result<Self, StorageError> {
        let mut cursor = Self {
            storage,
            layer: &layers[0],
            later_layers: layers,
            pending_subtrees: Vec::new(),
            leaves: VecDeque::new(),
            page_number: None,
        };
        cursor.find_next_page()?;
        Ok(cursor)
    }

    /// Advances past `page_number`, and returns its visible entries in the last leaf that has any.
    fn take_chain(&mut self, page_number: PageNumber) -> Result<Option<Bytes>, StorageError> {
        let max_lsn_offset = self.layer.get_lsn_offset(self.layer.end_lsn);
        let mut chain = None;
        while self.page_number == Some(page_number) {
            let leaf = &mut self.leaves[0];
            let mut remaining = &leaf[..];
            let (mut visible_size, mut total_size) = (0, 0);
            while !remaining.is_empty() {
                let (key, _) = take_entry(&mut remaining)?;
                if key.page_number != page_number {
                    break;
                }
                total_size = leaf.len() - remaining.len();
                if key.lsn_offset <= max_lsn_offset {
                    visible_size = total_size;
                }
            }
            if visible_size > 0 {
                chain = Some(leaf.slice(..visible_size));
            }
            leaf.advance(total_size);
            self.find_next_page()?;
        }
        Ok(chain)
    }

    fn find_next_page(&mut self) -> Result<(), StorageError> {
        self.leaves.pop_front_if(|leaf| leaf.is_empty());
        while self.leaves.is_empty() {
            if let Some(subtree) = self.pending_subtrees.pop() {
                self.fetch_subtree(subtree)?;
            } else if let Some(layer) = self.later_layers.split_off_first() {
                self.layer = layer;
                self.pending_subtrees.extend(layer.page_tree);
            } else {
                break;
            }
        }
        let entry = self
            .leaves
            .front()
            .map(|leaf| take_entry(&mut &leaf[..]))
            .transpose()?;
        self.page_number = entry.map(|(_, PageDelta { page_number, .. })| page_number);
        Ok(())
    }

    fn fetch_subtree(
        &mut self,
        TreeRoot { pointer, height }: TreeRoot,
    ) -> Result<(), StorageError> {
        let (storage, object) = (self.storage, self.layer.object);
        let fetch_blocks =
            |pointers: &[_]| Handle::current().block_on(storage.read_blocks_once(object, pointers));
        let blocks = fetch_blocks(&[pointer])?;
        let children = iter_children(&blocks[0]).map(|child| child.pointer);
        match height {
            0 => self.leaves.push_back(blocks[0].clone()),
            1 => self
                .leaves
                .extend(fetch_blocks(&children.collect::<Vec<_>>())?),
            _ => {
                let subtrees = children.rev().map(|pointer| TreeRoot {
                    pointer,
                    height: height - 1,
                });
                self.pending_subtrees.extend(subtrees);
            }
        }
        Ok(())
    }
}

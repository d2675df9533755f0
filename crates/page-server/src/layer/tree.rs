//! A B-tree that is written once, in key order, with each parent after its children.
//!
//! Every pointer carries the checksum of its block, and the index holds the root's. So a reader
//! verifies exactly the blocks that it reads, and opens a layer of any size without any I/O.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use tenure_protocol::page::PageNumber;

use crate::StorageError;
use crate::storage::{BlockPointer, ObjectId, ObjectWriter, Storage};

const CHILD_SIZE: usize = 24;
const MAX_CHILD_COUNT: usize = 256;
/// Enough for a layer of about 64 MiB. Each takes a request.
const MAX_PRELOADED_CHILD_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub page_number: PageNumber,
    /// The LSN minus the layer's `start_lsn`.
    pub lsn_offset: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeRoot {
    pub pointer: BlockPointer,
    /// The number of interior levels. At 0, the root is the only leaf.
    pub height: u8,
}

/// An entry of an interior block.
#[derive(Clone, Copy, Debug)]
pub struct Child {
    first_key: Key,
    pub pointer: BlockPointer,
}

impl Child {
    fn encode(&self, output: &mut Vec<u8>) {
        output.put_u32_le(self.first_key.page_number);
        output.put_u32_le(self.first_key.lsn_offset);
        output.put_u64_le(self.pointer.offset);
        output.put_u32_le(self.pointer.length);
        output.put_u32_le(self.pointer.checksum);
    }

    fn decode(bytes: &[u8; CHILD_SIZE]) -> Self {
        let mut bytes = &bytes[..];
        Self {
            first_key: Key {
                page_number: bytes.get_u32_le(),
                lsn_offset: bytes.get_u32_le(),
            },
            pointer: BlockPointer {
                offset: bytes.get_u64_le(),
                length: bytes.get_u32_le(),
                checksum: bytes.get_u32_le(),
            },
        }
    }
}

pub fn iter_children(interior: &[u8]) -> impl DoubleEndedIterator<Item = Child> {
    interior.as_chunks().0.iter().map(Child::decode)
}

#[derive(Debug, Default)]
pub struct TreeBuilder {
    leaf: Vec<u8>,
    leaf_first_key: Key,
    /// For each height, the blocks that have no parent yet.
    levels: Vec<Vec<Child>>,
}

impl TreeBuilder {
    pub fn get_leaf_size(&self) -> usize {
        self.leaf.len()
    }

    /// Returns the buffer to append the entry for `key` to. Keys must ascend.
    pub fn start_entry(&mut self, key: Key) -> &mut Vec<u8> {
        if self.leaf.is_empty() {
            self.leaf_first_key = key;
        }
        &mut self.leaf
    }

    pub fn close_leaf(&mut self, writer: &mut ObjectWriter) -> Result<(), StorageError> {
        if self.leaf.is_empty() {
            return Ok(());
        }
        let pointer = writer.write_block(&self.leaf)?;
        self.leaf.clear();
        self.add_child(
            0,
            Child {
                first_key: self.leaf_first_key,
                pointer,
            },
            writer,
        )
    }

    /// Returns the root, or `None` for a tree without entries.
    pub fn finish(mut self, writer: &mut ObjectWriter) -> Result<Option<TreeRoot>, StorageError> {
        self.close_leaf(writer)?;
        let mut height = 0;
        while let Some(level) = self.levels.get(height) {
            match level[..] {
                [Child { pointer, .. }] if height + 1 == self.levels.len() => {
                    return Ok(Some(TreeRoot {
                        pointer,
                        height: height as u8,
                    }));
                }
                [] => {}
                _ => self.close_interior(height, writer)?,
            }
            height += 1;
        }
        Ok(None)
    }

    fn add_child(
        &mut self,
        height: usize,
        child: Child,
        writer: &mut ObjectWriter,
    ) -> Result<(), StorageError> {
        if height == self.levels.len() {
            self.levels.push(Vec::new());
        }
        self.levels[height].push(child);
        if self.levels[height].len() == MAX_CHILD_COUNT {
            self.close_interior(height, writer)?;
        }
        Ok(())
    }

    fn close_interior(
        &mut self,
        height: usize,
        writer: &mut ObjectWriter,
    ) -> Result<(), StorageError> {
        let children = std::mem::take(&mut self.levels[height]);
        let mut block = Vec::with_capacity(children.len() * CHILD_SIZE);
        children.iter().for_each(|child| child.encode(&mut block));
        let parent = Child {
            first_key: children[0].first_key,
            pointer: writer.write_block(&block)?,
        };
        self.add_child(height + 1, parent, writer)
    }
}

/// Caches the root, and the other interior blocks if there are few.
pub async fn preload_tree(
    storage: &Storage,
    object: ObjectId,
    root: TreeRoot,
) -> Result<(), StorageError> {
    let blocks = storage.read_blocks(object, &[root.pointer]).await?;
    if root.height > 1 && blocks[0].len() <= MAX_PRELOADED_CHILD_COUNT * CHILD_SIZE {
        let pointers = Vec::from_iter(iter_children(&blocks[0]).map(|child| child.pointer));
        storage.read_blocks(object, &pointers).await?;
    }
    Ok(())
}

/// Finds, for each of the ascending `keys`, the last leaf that does not start after it. Returns
/// each such leaf once, with its range of `keys`. Each level takes one batch of reads.
pub async fn find_leaves(
    storage: &Storage,
    object: ObjectId,
    root: TreeRoot,
    keys: &[Key],
) -> Result<Vec<(Bytes, Range<usize>)>, StorageError> {
    let mut blocks = storage.read_blocks(object, &[root.pointer]).await?;
    let mut key_ranges = Vec::from([Range {
        start: 0,
        end: keys.len(),
    }]);
    for _ in 0..root.height {
        let mut pointers = Vec::new();
        for (block, key_range) in blocks.iter().zip(std::mem::take(&mut key_ranges)) {
            let (children, _) = block.as_chunks();
            for key_index in key_range {
                let is_before = |child: &_| Child::decode(child).first_key <= keys[key_index];
                let Some(child) = children[..children.partition_point(is_before)].last() else {
                    continue;
                };
                let pointer = Child::decode(child).pointer;
                match key_ranges.last_mut() {
                    Some(range) if pointers.last() == Some(&pointer) => range.end = key_index + 1,
                    _ => {
                        pointers.push(pointer);
                        key_ranges.push(key_index..key_index + 1);
                    }
                }
            }
        }
        blocks = storage.read_blocks(object, &pointers).await?;
    }
    Ok(blocks.into_iter().zip(key_ranges).collect())
}

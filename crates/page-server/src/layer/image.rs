//! Writes the pages of an imported file as a summary layer that starts at LSN 0.

use bytes::BufMut;
use tenure_protocol::Lsn;
use tenure_protocol::page::Page;
use tenure_protocol::record::{Record, RecordBuilder};

use super::tree::{Key, TreeBuilder};
use super::{Commit, LEAF_SIZE, Layer, LayerKind};
use crate::StorageError;
use crate::storage::ObjectWriter;

/// Its methods block on the object store.
#[derive(Debug)]
pub struct ImageLayerWriter {
    writer: ObjectWriter,
    tree: TreeBuilder,
    page_count: u32,
}

impl ImageLayerWriter {
    pub fn new(writer: ObjectWriter) -> Self {
        Self {
            writer,
            tree: TreeBuilder::default(),
            page_count: 0,
        }
    }

    pub fn append_page(&mut self, page: &Page) -> Result<(), StorageError> {
        self.page_count += 1;
        let mut builder = RecordBuilder::new(0, 0);
        builder.add_page(self.page_count, None, page);
        let leaf = self.tree.start_entry(Key {
            page_number: self.page_count,
            lsn_offset: 0,
        });
        leaf.put_u32_le(0);
        for delta in Record::decode(&builder.finish())?.iter_deltas() {
            leaf.put_slice(delta?.encoded);
        }
        if self.tree.get_leaf_size() >= LEAF_SIZE {
            self.tree.close_leaf(&mut self.writer)?;
        }
        Ok(())
    }

    /// Returns once the layer is durable.
    pub fn finish(mut self, end_lsn: Lsn, timestamp_us: u64) -> Result<Layer, StorageError> {
        let page_tree = self.tree.finish(&mut self.writer)?;
        Ok(Layer {
            net_size: self.writer.get_size(),
            object: self.writer.finish()?,
            start_lsn: Lsn::ZERO,
            end_lsn,
            end_commit: Commit {
                timestamp_us,
                page_count: self.page_count,
            },
            page_tree,
            kind: LayerKind::Summary,
        })
    }
}

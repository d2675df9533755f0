//! Extends an index by the records that follow it.
//!
//! The records of a staged run get layers of their own, so that they can be uploaded and trimmed before
//! their outcome is known. A commit leaves those layers as they are, and any other record drops them.

use tenure_protocol::Lsn;
use tenure_protocol::record::Record;

use crate::StorageError;
use crate::index::Index;
use crate::layer::Layer;
use crate::layer::history::write_history_layer;
use crate::storage::{ObjectId, ObjectWriter};

/// Blocks until the new layers are durable. Returns the objects that `index` no longer refers to.
pub fn add_records<'a>(
    index: &mut Index,
    records: impl Iterator<Item = &'a [u8]>,
    create_writer: impl Fn() -> ObjectWriter,
) -> Result<Vec<ObjectId>, StorageError> {
    let mut records = (index.get_end_lsn().next().0..)
        .map(Lsn)
        .zip(records)
        .peekable();
    let mut garbage = Vec::new();
    while let Some(&(lsn, record)) = records.peek() {
        let first_lsn = Record::decode(record)?.kind.get_first_lsn(lsn);
        if first_lsn == lsn {
            garbage.extend(discard_pending_layers(index, &create_writer)?);
        } else if first_lsn != index.get_visible_lsn().next() {
            return Err(create_run_error(lsn));
        }
        let run_lsn = find_run_lsn(lsn, record);
        let is_in_layer = |(lsn, record): &(Lsn, &[u8])| find_run_lsn(*lsn, record) == run_lsn;
        let layer_records = std::iter::from_fn(|| Some(records.next_if(is_in_layer)?.1));
        let (layer, hot_pages) =
            write_history_layer(create_writer(), index.get_end_lsn(), layer_records)?;
        let get_pages = |layer: &Layer| layer.page_tree.and(layer.get_staged_pages());
        let previous_pages = index.get_pending_layers().iter().rev().find_map(get_pages);
        let ranges = previous_pages.zip(get_pages(&layer));
        if ranges.is_some_and(|(previous, next)| previous.end() >= next.start()) {
            return Err(create_run_error(lsn));
        }
        index.add_history_layer(layer, hot_pages);
    }
    Ok(garbage)
}

/// Returns the first LSN of the run of `record`, if that is staged.
fn find_run_lsn(lsn: Lsn, record: &[u8]) -> Option<Lsn> {
    let kind = Record::decode(record).ok()?.kind;
    kind.is_staged().then(|| kind.get_first_lsn(lsn))
}

fn discard_pending_layers(
    index: &mut Index,
    create_writer: impl Fn() -> ObjectWriter,
) -> Result<Vec<ObjectId>, StorageError> {
    let pending_layers @ [.., last_layer] = index.get_pending_layers() else {
        return Ok(Vec::new());
    };
    let garbage = pending_layers.iter().map(|layer| layer.object).collect();
    let replacement = Layer {
        object: create_writer().finish()?,
        ..last_layer.to_discarded(index.get_visible_lsn())
    };
    let layers = index.layers.as_slice().iter().copied();
    let visible_layers = layers.filter(|layer| layer.end_lsn <= replacement.start_lsn);
    index.layers = visible_layers.chain([replacement]).collect();
    Ok(garbage)
}

fn create_run_error(lsn: Lsn) -> StorageError {
    StorageError::Corrupt(format!("the run of staged records at LSN {lsn}"))
}

//! Extends an index by the records that follow it.
//!
//! The records of a staged run get layers of their own, so that they can be uploaded and trimmed before
//! their outcome is known. A commit leaves those layers as they are, and any other record drops them.
//! Records that are already known to be discarded are not written.

use tenure_protocol::Lsn;
use tenure_protocol::record::Record;

use crate::StorageError;
use crate::index::Index;
use crate::layer::history::write_history_layer;
use crate::layer::{Commit, Layer, LayerKind};
use crate::storage::{ObjectId, ObjectWriter};

/// Blocks until the new layers are durable. Returns the objects that `index` no longer refers to.
/// After an error, `index` is valid and has the layers that were written.
pub fn add_records<'a>(
    index: &mut Index,
    records: impl Iterator<Item = &'a [u8]>,
    create_writer: impl Fn() -> ObjectWriter,
) -> Result<Vec<ObjectId>, StorageError> {
    let records = Vec::from_iter((index.get_end_lsn().next().0..).map(Lsn).zip(records));
    let mut groups = (records
        .chunk_by(|left, right| find_run_lsn(left.0, left.1) == find_run_lsn(right.0, right.1)))
    .peekable();
    let mut garbage = Vec::new();
    while let Some(group) = groups.next() {
        let ((lsn, record), (end_lsn, last_record)) = (group[0], group[group.len() - 1]);
        let kind = Record::decode(record)?.kind;
        let first_lsn = kind.get_first_lsn(lsn);
        if first_lsn == lsn {
            if let Some(last_layer) = index.get_pending_layers().last() {
                let end = (last_layer.end_lsn, last_layer.end_commit);
                garbage.extend(discard_run(index, end, create_writer())?);
            }
        } else if first_lsn != index.get_visible_lsn().next() {
            return Err(create_run_error(lsn));
        }
        if let Some(&&[(next_lsn, next_record), ..]) = groups.peek()
            && kind.is_staged()
            && Record::decode(next_record)?.kind.get_first_lsn(next_lsn) == next_lsn
        {
            let end = (end_lsn, Commit::from(&Record::decode(last_record)?));
            garbage.extend(discard_run(index, end, create_writer())?);
            continue;
        }
        let layer_records = group.iter().map(|(_, record)| *record);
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

/// Replaces the pending layers by one without pages, which ends with the run's last record.
pub fn discard_run(
    index: &mut Index,
    (end_lsn, end_commit): (Lsn, Commit),
    writer: ObjectWriter,
) -> Result<Vec<ObjectId>, StorageError> {
    let garbage = index
        .get_pending_layers()
        .iter()
        .map(|layer| layer.object)
        .collect();
    let replacement = Layer {
        object: writer.finish()?,
        start_lsn: index.get_visible_lsn(),
        end_lsn,
        end_commit,
        net_size: 0,
        page_tree: None,
        kind: LayerKind::Discarded,
    };
    let layers = index.layers.as_slice().iter().copied();
    let visible_layers = layers.filter(|layer| layer.end_lsn <= replacement.start_lsn);
    index.layers = visible_layers.chain([replacement]).collect();
    index.startup_pages.clear();
    Ok(garbage)
}

fn create_run_error(lsn: Lsn) -> StorageError {
    StorageError::Corrupt(format!("the run of staged records at LSN {lsn}"))
}

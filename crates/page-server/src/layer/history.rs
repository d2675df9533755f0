//! Writes consecutive log records as a history layer, or as a staged one if they are staged.

use std::cmp::Reverse;

use bytes::BufMut;
use tenure_protocol::Lsn;
use tenure_protocol::page::{PAGE_SIZE, PageNumber};
use tenure_protocol::record::{PageDelta, Record};

use super::compose::Composer;
use super::tree::{Key, TreeBuilder};
use super::{COMMITS_PER_LEAF, Commit, LEAF_SIZE, Layer, LayerKind};
use crate::StorageError;
use crate::storage::ObjectWriter;

/// Writes `records`, which follow `start_lsn`, and blocks until the layer is durable. Also returns
/// the pages that changed more than once, the most often changed first. Either none of the records is
/// staged, or all are in one run.
pub fn write_history_layer<'a>(
    mut writer: ObjectWriter,
    start_lsn: Lsn,
    records: impl Iterator<Item = &'a [u8]>,
) -> Result<(Layer, Vec<PageNumber>), StorageError> {
    let mut entries = Vec::new();
    let mut commit_tree = TreeBuilder::default();
    let mut end_commit = Commit::default();
    let mut lsn_offset = 0;
    for record in records {
        let record = Record::decode(record)?;
        lsn_offset += 1;
        for delta in record.iter_deltas() {
            let PageDelta {
                page_number,
                encoded,
                ..
            } = delta?;
            entries.push((
                Key {
                    page_number,
                    lsn_offset,
                },
                encoded,
            ));
        }
        end_commit = Commit::from(&record);
        if record.kind.is_staged() {
            continue;
        }
        let leaf = commit_tree.start_entry(Key {
            page_number: 0,
            lsn_offset,
        });
        leaf.put_u64_le(end_commit.timestamp_us);
        leaf.put_u32_le(end_commit.page_count);
        if (lsn_offset as usize).is_multiple_of(COMMITS_PER_LEAF) {
            commit_tree.close_leaf(&mut writer)?;
        }
    }
    let commit_tree = commit_tree.finish(&mut writer)?;

    // The sort is stable, so each page's deltas stay in log order.
    entries.sort_by_key(|(key, _)| key.page_number);
    let get_page_number = |entry: Option<&(Key, _)>| entry.map_or(0, |(key, _)| key.page_number);
    let kind = match commit_tree {
        Some(commit_tree) => LayerKind::History { commit_tree },
        None => LayerKind::Staged {
            first_page: get_page_number(entries.first()),
            last_page: get_page_number(entries.last()),
        },
    };
    let mut page_tree = TreeBuilder::default();
    let mut composer = Composer::default();
    let mut net_size = 0;
    let mut hot_pages = Vec::new();
    for chain in entries.chunk_by(|(left, _), (right, _)| left.page_number == right.page_number) {
        write_chain(chain, &mut page_tree, &mut composer, &mut writer)?;
        net_size += chain
            .iter()
            .map(|(_, delta)| delta.len())
            .sum::<usize>()
            .min(PAGE_SIZE) as u64;
        if chain.len() > 1 {
            hot_pages.push((Reverse(chain.len()), chain[0].0.page_number));
        }
    }
    let page_tree = page_tree.finish(&mut writer)?;
    hot_pages.sort_unstable();
    let layer = Layer {
        object: writer.finish()?,
        start_lsn,
        end_lsn: Lsn(start_lsn.0 + u64::from(lsn_offset)),
        end_commit,
        net_size,
        page_tree,
        kind,
    };
    Ok((
        layer,
        hot_pages
            .into_iter()
            .map(|(_, page_number)| page_number)
            .collect(),
    ))
}

/// Writes the deltas of one page. In each further leaf, the first becomes a net delta.
fn write_chain(
    chain: &[(Key, &[u8])],
    tree: &mut TreeBuilder,
    composer: &mut Composer,
    writer: &mut ObjectWriter,
) -> Result<(), StorageError> {
    let mut composed_count = 0;
    for (index, &(key, delta)) in chain.iter().enumerate() {
        let is_leaf_full = tree.get_leaf_size() >= LEAF_SIZE;
        if is_leaf_full {
            tree.close_leaf(writer)?;
        }
        let leaf = tree.start_entry(key);
        leaf.put_u32_le(key.lsn_offset);
        if !is_leaf_full || index == 0 {
            leaf.put_slice(delta);
            continue;
        }
        if composed_count == 0 {
            composer.clear();
        }
        for (_, delta) in &chain[composed_count..=index] {
            composer.add_delta(&PageDelta::decode(delta)?)?;
        }
        composed_count = index + 1;
        composer.encode(leaf)?;
    }
    Ok(())
}

impl From<&Record<'_>> for Commit {
    fn from(record: &Record<'_>) -> Self {
        Self {
            timestamp_us: record.timestamp_us,
            page_count: record.page_count,
        }
    }
}

//! Point lookups in one layer.

use bytes::{Buf, Bytes};
use tenure_protocol::Lsn;
use tenure_protocol::page::PageNumber;

use super::tree::{Key, find_leaves};
use super::{COMMITS_PER_LEAF, Commit, Layer, take_entry};
use crate::StorageError;
use crate::storage::Storage;

impl Layer {
    /// Returns the entries through `lsn` for each of the ascending, distinct `page_numbers`, to be
    /// applied to the page as of `start_lsn`. They are empty for a page that did not change.
    pub async fn read_chains(
        &self,
        storage: &Storage,
        page_numbers: &[PageNumber],
        lsn: Lsn,
    ) -> Result<Vec<Bytes>, StorageError> {
        let mut chains = vec![Bytes::new(); page_numbers.len()];
        let Some(root) = self.page_tree else {
            return Ok(chains);
        };
        let lsn_offset = self.get_lsn_offset(lsn);
        let keys: Vec<_> = page_numbers
            .iter()
            .map(|&page_number| Key {
                page_number,
                lsn_offset,
            })
            .collect();
        for (leaf, key_range) in find_leaves(storage, self.object, root, &keys).await? {
            let mut remaining = &leaf[..];
            for key_index in key_range {
                let mut chain = remaining;
                while !remaining.is_empty() {
                    let mut following = remaining;
                    let (key, _) = take_entry(&mut following)?;
                    if key > keys[key_index] {
                        break;
                    }
                    remaining = following;
                    if key.page_number < page_numbers[key_index] {
                        chain = remaining;
                    }
                }
                chains[key_index] = leaf.slice_ref(&chain[..chain.len() - remaining.len()]);
            }
        }
        Ok(chains)
    }

    /// Returns the commit at `lsn`, at which this layer must be readable.
    pub async fn read_commit(&self, storage: &Storage, lsn: Lsn) -> Result<Commit, StorageError> {
        let Some(root) = self.get_commit_tree().filter(|_| lsn < self.end_lsn) else {
            return Ok(self.end_commit);
        };
        let key = Key {
            page_number: 0,
            lsn_offset: self.get_lsn_offset(lsn),
        };
        let leaves = find_leaves(storage, self.object, root, &[key]).await?;
        let offset = (key.lsn_offset as usize - 1) % COMMITS_PER_LEAF * Commit::ENCODED_SIZE;
        let encoded = leaves.first().and_then(|(leaf, _)| leaf.get(offset..));
        decode_commit(encoded.unwrap_or_default())
    }

    /// Returns the timestamp of each commit of a history layer.
    pub async fn read_timestamps_us(&self, storage: &Storage) -> Result<Vec<u64>, StorageError> {
        let mut timestamps_us = Vec::new();
        if let Some(root) = self.get_commit_tree() {
            let commit_count = self.get_lsn_offset(self.end_lsn);
            let offsets = (1..=commit_count).step_by(COMMITS_PER_LEAF);
            let keys = Vec::from_iter(offsets.map(|lsn_offset| Key {
                page_number: 0,
                lsn_offset,
            }));
            for (leaf, _) in find_leaves(storage, self.object, root, &keys).await? {
                for encoded in leaf.chunks(Commit::ENCODED_SIZE) {
                    timestamps_us.push(decode_commit(encoded)?.timestamp_us);
                }
            }
            timestamps_us.truncate(commit_count as usize);
        }
        Ok(timestamps_us)
    }
}

fn decode_commit(mut encoded: &[u8]) -> Result<Commit, StorageError> {
    Ok(Commit {
        timestamp_us: encoded.try_get_u64_le()?,
        page_count: encoded.try_get_u32_le()?,
    })
}

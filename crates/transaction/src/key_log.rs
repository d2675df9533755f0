//! The keys of the commits whose records the [`CommitIndex`](crate::CommitIndex) has evicted.
//!
//! A key takes a third of the memory of its write. It still shows which rows and ranges have changed, but not
//! which of their fields.

use std::collections::VecDeque;

use bytes::Bytes;
use tenure_protocol::Lsn;

use crate::{Key, LockMode, RowWrite, TreeId};

/// A commit with a longer key is not logged.
pub(crate) const MAX_KEY_SIZE: usize = 4096;
const KEYS_PER_CHUNK: usize = 1024;
/// Estimates the entries that one key has in the [`PrefixIndex`](crate::prefix_index::PrefixIndex).
const PREFIX_INDEX_SIZE_PER_KEY: usize = 48;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyOperation {
    Insert,
    Update,
    Delete,
    /// The transaction held the key in [`LockMode::KeyShare`].
    ShareLock,
    /// The transaction's update of the row counts as a change of its keys.
    DeleteLock,
}

#[derive(Clone, Copy)]
pub(crate) struct LoggedKey<'a> {
    pub lsn: Lsn,
    pub tree: TreeId,
    pub key: &'a [u8],
    pub operation: KeyOperation,
}

struct KeyHeader {
    lsn: Lsn,
    tree: TreeId,
    key_size: u16,
    operation: KeyOperation,
}

/// It has at least one key.
struct Chunk {
    headers: Vec<KeyHeader>,
    /// The concatenated keys of `headers`.
    keys: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct KeyLog {
    /// In ascending order of LSN. All but the last are full.
    chunks: VecDeque<Chunk>,
    size: usize,
}

impl KeyOperation {
    pub fn from_write(write: &RowWrite) -> Self {
        match (&write.old_record, &write.new_record) {
            (_, None) => Self::Delete,
            (None, _) => Self::Insert,
            _ => Self::Update,
        }
    }

    pub fn from_lock(mode: LockMode) -> Self {
        match mode {
            LockMode::KeyShare => Self::ShareLock,
            _ => Self::DeleteLock,
        }
    }
}

impl LoggedKey<'_> {
    /// Returns its write with empty records, in which a filter takes every field as changed and matching.
    pub fn to_write(self) -> Option<RowWrite> {
        let (has_old_record, has_new_record) = match self.operation {
            KeyOperation::Insert => (false, true),
            KeyOperation::Update => (true, true),
            KeyOperation::Delete => (true, false),
            KeyOperation::ShareLock | KeyOperation::DeleteLock => return None,
        };
        Some(RowWrite {
            tree: self.tree,
            key: self.key.into(),
            old_record: has_old_record.then(Bytes::new),
            new_record: has_new_record.then(Bytes::new),
            removal: None,
        })
    }

    pub fn to_lock(self) -> Option<(TreeId, Key, LockMode)> {
        let mode = match self.operation {
            KeyOperation::ShareLock => LockMode::KeyShare,
            KeyOperation::DeleteLock => LockMode::Delete,
            KeyOperation::Insert | KeyOperation::Update | KeyOperation::Delete => return None,
        };
        Some((self.tree, self.key.into(), mode))
    }

    /// Estimates the bytes that it takes in the commit index.
    pub fn get_size(self) -> usize {
        size_of::<KeyHeader>() + self.key.len() + PREFIX_INDEX_SIZE_PER_KEY
    }
}

impl Chunk {
    fn iter_keys(&self) -> impl Iterator<Item = LoggedKey<'_>> {
        self.headers.iter().scan(&self.keys[..], |keys, header| {
            Some(LoggedKey {
                lsn: header.lsn,
                tree: header.tree,
                key: keys.split_off(..usize::from(header.key_size))?,
                operation: header.operation,
            })
        })
    }

    fn get_last_lsn(&self) -> Lsn {
        self.headers[self.headers.len() - 1].lsn
    }
}

impl KeyLog {
    /// `key.lsn` is at least that of every earlier call, and `key.key` has at most [`MAX_KEY_SIZE`] bytes.
    pub fn push_key(&mut self, key: LoggedKey<'_>) {
        if (self.chunks.back()).is_none_or(|chunk| chunk.headers.len() == KEYS_PER_CHUNK) {
            let keys_size = self.chunks.back_mut().map_or(0, |chunk| {
                chunk.keys.shrink_to_fit();
                chunk.keys.len()
            });
            self.chunks.push_back(Chunk {
                headers: Vec::with_capacity(KEYS_PER_CHUNK),
                keys: Vec::with_capacity(keys_size + keys_size / 8),
            });
        }
        let chunk = self.chunks.back_mut().expect("the last chunk has room");
        chunk.keys.extend_from_slice(key.key);
        chunk.headers.push(KeyHeader {
            lsn: key.lsn,
            tree: key.tree,
            key_size: (key.key.len().try_into()).expect("the key has at most MAX_KEY_SIZE bytes"),
            operation: key.operation,
        });
        self.size += key.get_size();
    }

    /// Passes each key of the oldest chunk to `visit`, and removes that chunk.
    pub fn remove_oldest_chunk(&mut self, mut visit: impl FnMut(LoggedKey<'_>)) {
        for key in self.chunks.pop_front().iter().flat_map(Chunk::iter_keys) {
            self.size -= key.get_size();
            visit(key);
        }
    }

    /// Returns whether its oldest chunk has no key after `lsn`.
    pub fn has_chunk_through(&self, lsn: Lsn) -> bool {
        (self.chunks.front()).is_some_and(|chunk| chunk.get_last_lsn() <= lsn)
    }

    fn find_first_chunk(&self, since: Lsn) -> usize {
        // Most snapshots are recent, and the chunks are not in the processor's cache.
        match self.get_last_lsn() <= since {
            true => self.chunks.len(),
            false => (self.chunks).partition_point(|chunk| chunk.get_last_lsn() <= since),
        }
    }

    pub fn iter_keys_since(&self, since: Lsn) -> impl Iterator<Item = LoggedKey<'_>> {
        (self.chunks.range(self.find_first_chunk(since)..))
            .flat_map(Chunk::iter_keys)
            .skip_while(move |key| key.lsn <= since)
    }

    pub fn count_keys_since(&self, since: Lsn) -> u64 {
        let mut chunks = self.chunks.range(self.find_first_chunk(since)..);
        let (Some(first), Some(last)) = (chunks.next(), self.chunks.back()) else {
            return 0;
        };
        let older_count = first.headers.partition_point(|it| it.lsn <= since);
        (chunks.len() * KEYS_PER_CHUNK + last.headers.len() - older_count) as u64
    }

    pub fn get_first_lsn(&self) -> Option<Lsn> {
        self.chunks.front().map(|chunk| chunk.headers[0].lsn)
    }

    pub fn get_last_lsn(&self) -> Lsn {
        self.chunks.back().map_or(Lsn::ZERO, Chunk::get_last_lsn)
    }

    pub fn get_size(&self) -> usize {
        self.size
    }
}

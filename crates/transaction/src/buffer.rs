//! The uncommitted writes of one transaction.
//!
//! The buffer is a log of writes with an ordered index. Each write links to the previous one of its key,
//! so the log is also the undo log, and every prefix of it can be read as an earlier state.

use std::ops::Bound;

use bytes::Bytes;

use crate::buffer_index::{BufferIndex, TreeKeys};
use crate::{Direction, Key, RemovedRow, RowWrite, TreeId};

struct LogEntry {
    /// The index of the previous write of the same key.
    previous_index: Option<usize>,
    /// The buffer's `push_count` before this write.
    sequence_number: u64,
}

#[derive(Default)]
pub struct WriteBuffer {
    writes: Vec<RowWrite>,
    /// One for each of `writes`.
    entries: Vec<LogEntry>,
    index: BufferIndex,
    push_count: u64,
    size: usize,
}

/// A moment in the history of one buffer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BufferMark(u64);

impl WriteBuffer {
    pub fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// Returns the approximate number of bytes that the buffer has allocated.
    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn get_writes(&self) -> &[RowWrite] {
        &self.writes
    }

    pub fn push(&mut self, write: RowWrite) {
        self.size += measure_write(&write);
        self.writes.push(write);
        self.entries.push(LogEntry {
            previous_index: self.index.add_last_write(&self.writes),
            sequence_number: self.push_count,
        });
        self.push_count += 1;
    }

    /// Undoes all but the first `length` writes.
    pub fn truncate(&mut self, length: usize) {
        while self.len() > length
            && let Some(entry) = self.entries.pop()
        {
            (self.index).remove_last_write(&self.writes, entry.previous_index);
            self.size -= self.writes.pop().as_ref().map_or(0, measure_write);
        }
    }

    pub fn get_mark(&self) -> BufferMark {
        BufferMark(self.push_count)
    }

    /// Returns how many of the writes that the buffer had at `mark` it still has.
    pub fn count_unchanged(&self, mark: BufferMark) -> usize {
        (self.entries).partition_point(|entry| entry.sequence_number < mark.0)
    }

    /// Yields the net change of each key, ordered by tree and key. It omits a key that the buffer has
    /// inserted and deleted again.
    pub fn iter_changes(&self) -> impl Iterator<Item = RowWrite> {
        let writes = TreeWrites {
            buffer: self,
            keys: None,
            length: self.len(),
        };
        (self.index.iter_indexes()).filter_map(move |index| writes.find_change(index))
    }

    /// Yields the rows that the buffer has deleted or moved, from the first to the last.
    pub fn iter_removed_rows(&self) -> impl Iterator<Item = RemovedRow> {
        self.writes.iter().filter_map(|write| {
            Some(RemovedRow {
                removal: write.removal.clone()?,
                tree: write.tree,
                key: write.key.clone(),
            })
        })
    }

    /// Returns the writes to `tree` among the first `length`.
    pub fn view_tree(&self, tree: TreeId, length: usize) -> TreeWrites<'_> {
        TreeWrites {
            buffer: self,
            keys: (length > 0)
                .then(|| self.index.find_tree(&self.writes, tree))
                .flatten(),
            length,
        }
    }
}

/// Returns the approximate number of bytes that `write` adds to a buffer.
pub fn measure_write(write: &RowWrite) -> usize {
    let records = [&write.old_record, &write.new_record].into_iter().flatten();
    size_of::<(RowWrite, LogEntry, Key, usize)>()
        + 2 * write.key.get_heap_size()
        + records.map(Bytes::len).sum::<usize>()
}

/// The writes to one tree in a prefix of a buffer.
#[derive(Clone, Copy)]
pub struct TreeWrites<'a> {
    buffer: &'a WriteBuffer,
    keys: Option<TreeKeys<'a>>,
    length: usize,
}

impl<'a> TreeWrites<'a> {
    /// Can be false although all writes to the tree follow the prefix.
    pub fn is_empty(self) -> bool {
        self.keys.is_none()
    }

    /// Returns the last write of `key`.
    pub fn find_write(self, key: &Key) -> Option<&'a RowWrite> {
        self.iter_versions(self.keys?.find_index(key)?).next()
    }

    /// Returns whether a key that starts with `prefix` has a write.
    pub fn has_prefix(self, prefix: &Key) -> bool {
        (self.find_next_write(Bound::Included(prefix), Direction::Forward))
            .is_some_and(|write| write.key.starts_with(prefix))
    }

    /// Returns the last write of the first key from `start` on in `direction`.
    pub fn find_next_write(self, start: Bound<&Key>, direction: Direction) -> Option<&'a RowWrite> {
        let find_version = |index| self.iter_versions(index).next();
        match direction {
            Direction::Forward => {
                (self.keys?.iter_range((start, Bound::Unbounded))).find_map(find_version)
            }
            Direction::Backward => {
                (self.keys?.iter_range((Bound::Unbounded, start)).rev()).find_map(find_version)
            }
        }
    }

    /// Returns the number of inserted keys minus that of deleted ones.
    pub fn count_added_keys(self) -> i64 {
        let count_record = |record: Option<Bytes>| i64::from(record.is_some());
        let indexes = (self.keys.into_iter())
            .flat_map(|it| it.iter_range((Bound::Unbounded, Bound::Unbounded)));
        (indexes.filter_map(|index| self.find_change(index)))
            .map(|change| count_record(change.new_record) - count_record(change.old_record))
            .sum()
    }

    /// Returns the net change of the key whose last write is at `last_index`.
    fn find_change(self, last_index: usize) -> Option<RowWrite> {
        let mut versions = self.iter_versions(last_index);
        let last = versions.next()?;
        let old_record = versions.last().unwrap_or(last).old_record.clone();
        (old_record.is_some() || last.new_record.is_some()).then(|| RowWrite {
            tree: last.tree,
            key: last.key.clone(),
            old_record,
            new_record: last.new_record.clone(),
            removal: None,
        })
    }

    /// Yields the writes of the key whose last one is at `last_index`, from the newest to the oldest.
    fn iter_versions(self, last_index: usize) -> impl Iterator<Item = &'a RowWrite> {
        (self.iter_version_indexes(last_index)).map(|index| &self.buffer.writes[index])
    }

    fn iter_version_indexes(self, last_index: usize) -> impl Iterator<Item = usize> + use<'a> {
        let get_previous = |index: &usize| self.buffer.entries[*index].previous_index;
        std::iter::successors(Some(last_index), get_previous)
            .skip_while(move |index| *index >= self.length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_write(rowid: i64, old_record: &'static str, new_record: &'static str) -> RowWrite {
        let [old_record, new_record] =
            [old_record, new_record].map(|text| (!text.is_empty()).then(|| text.into()));
        RowWrite {
            tree: TreeId(2),
            key: Key::from_rowid(rowid),
            old_record,
            new_record,
            removal: None,
        }
    }

    #[test]
    fn changes_join_the_first_and_last_write_of_each_key() {
        let mut buffer = WriteBuffer::default();
        for (rowid, old, new) in [
            (3, "a", "b"),
            (2, "", "x"),
            (1, "c", ""),
            (3, "b", "d"),
            (2, "x", ""),
        ] {
            buffer.push(create_write(rowid, old, new));
        }
        let expected = [create_write(1, "c", ""), create_write(3, "a", "d")];
        assert_eq!(Vec::from_iter(buffer.iter_changes()), expected);
        buffer.truncate(0);
        assert_eq!((buffer.get_size(), buffer.iter_changes().count()), (0, 0));
    }

    /// The buffer grows past the size of its inline index, and shrinks again.
    #[test]
    fn lookups_agree_with_a_scan_of_the_log() {
        let mut buffer = WriteBuffer::default();
        for step in 0..600_usize {
            let hash = step.wrapping_mul(0x9E37_79B9) >> 9;
            buffer.push(RowWrite {
                tree: TreeId(2 + hash as u32 % 3),
                ..create_write((hash / 3 % 20) as i64, "a", ["b", "c", ""][step % 3])
            });
            match step % 100 {
                99 => buffer.truncate(0),
                9 | 19 | 79 => buffer.truncate(buffer.len() / 2),
                _ => {}
            }
            let mut last_writes = std::collections::BTreeMap::new();
            last_writes
                .extend((buffer.get_writes().iter()).map(|it| ((it.tree, it.key.clone()), it)));
            assert!(
                buffer
                    .iter_changes()
                    .eq(last_writes.values().copied().cloned())
            );
            for (tree, rowid) in (1..6).flat_map(|tree| (0..21).map(move |it| (TreeId(tree), it))) {
                let (writes, key) = (buffer.view_tree(tree, usize::MAX), Key::from_rowid(rowid));
                let expected = || last_writes.values().copied().filter(|it| it.tree == tree);
                assert_eq!(writes.is_empty(), expected().next().is_none());
                assert_eq!(writes.find_write(&key), expected().find(|it| it.key == key));
                let find = |start, direction| writes.find_next_write(start, direction);
                let (included, excluded) = (Bound::Included(&key), Bound::Excluded(&key));
                assert_eq!(
                    find(included, Direction::Forward),
                    expected().find(|it| it.key >= key)
                );
                assert_eq!(
                    find(excluded, Direction::Forward),
                    expected().find(|it| it.key > key)
                );
                assert_eq!(
                    find(included, Direction::Backward),
                    expected().rfind(|it| it.key <= key)
                );
                assert_eq!(
                    find(excluded, Direction::Backward),
                    expected().rfind(|it| it.key < key)
                );
            }
        }
    }

    #[test]
    fn writes_that_replace_undone_ones_do_not_count_as_unchanged() {
        let mut buffer = WriteBuffer::default();
        (0..4).for_each(|rowid| buffer.push(create_write(rowid, "", "a")));
        let mark = buffer.get_mark();
        buffer.truncate(1);
        (1..6).for_each(|rowid| buffer.push(create_write(rowid, "", "b")));
        assert_eq!(buffer.count_unchanged(mark), 1);
        assert_eq!(buffer.count_unchanged(buffer.get_mark()), 6);
    }
}

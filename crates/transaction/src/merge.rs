//! A cursor over the union of a committed B-tree and a transaction's writes to it.
//!
//! It holds no reference to either. Its position is a key, so it stays valid when the buffer grows or is
//! truncated. The committed tree must not change while the cursor is positioned.

use std::cmp::Ordering;
use std::ops::Bound;

use bytes::Bytes;

use crate::{Key, TreeWrites};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

impl Direction {
    /// Returns how an entry that a cursor has yet to visit compares with its position.
    fn get_order_ahead(self) -> Ordering {
        match self {
            Self::Forward => Ordering::Greater,
            Self::Backward => Ordering::Less,
        }
    }
}

/// A cursor over a committed B-tree. Each movement returns whether it has found an entry.
pub trait StoredCursor {
    type Error;

    /// Moves to the entry at which a scan in `direction` starts.
    fn rewind(&mut self, direction: Direction) -> Result<bool, Self::Error>;
    fn step(&mut self, direction: Direction) -> Result<bool, Self::Error>;
    fn read_key(&mut self) -> Result<Key, Self::Error>;
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Position {
    /// Before the first movement, or past an end of the tree.
    #[default]
    Unset,
    /// Between the keys that are less than this one and the others.
    Before(Key),
    /// At a key that has no entry.
    Absent(Key),
    /// At the entry of the stored cursor.
    Stored,
    Buffered(Key, Bytes),
}

/// Where the stored cursor is. No stored entry lies between it and the position.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StoredPosition {
    /// At an entry that compares with the position in this way.
    Entry(Ordering),
    /// No stored entry is at the position, or beyond it in this direction.
    Exhausted(Direction),
}

pub struct MergingCursor {
    position: Position,
    stored_position: StoredPosition,
}

impl Default for MergingCursor {
    fn default() -> Self {
        Self {
            position: Position::Unset,
            stored_position: StoredPosition::Exhausted(Direction::Forward),
        }
    }
}

impl MergingCursor {
    pub fn get_position(&self) -> &Position {
        &self.position
    }

    pub fn has_entry(&self) -> bool {
        matches!(self.position, Position::Stored | Position::Buffered(..))
    }

    pub fn read_key<S: StoredCursor>(&self, stored: &mut S) -> Result<Option<Key>, S::Error> {
        Ok(match &self.position {
            Position::Unset => None,
            Position::Stored => Some(stored.read_key()?),
            Position::Before(key) | Position::Absent(key) | Position::Buffered(key, _) => {
                Some(key.clone())
            }
        })
    }

    pub fn clear(&mut self) {
        self.position = Position::Unset;
    }

    /// Follows a seek of the stored cursor for the complete key `key`. `stored_order` compares the entry
    /// that it found with `key`, and is `None` if the stored tree is empty.
    pub fn seek_key(&mut self, key: Key, stored_order: Option<Ordering>, writes: TreeWrites<'_>) {
        self.set_stored_order(stored_order);
        self.load_entry(key, writes);
    }

    /// Like [`Self::seek_key`], for the position just before `bound`.
    pub fn seek_before(&mut self, bound: Key, stored_order: Option<Ordering>) {
        self.set_stored_order(stored_order.map(|order| order.then(Ordering::Greater)));
        self.position = Position::Before(bound);
    }

    fn set_stored_order(&mut self, order: Option<Ordering>) {
        self.stored_position = order.map_or(
            StoredPosition::Exhausted(Direction::Forward),
            StoredPosition::Entry,
        );
    }

    /// Must follow any change of `writes` before the current entry is read.
    pub fn refresh_entry<S: StoredCursor>(
        &mut self,
        stored: &mut S,
        writes: TreeWrites<'_>,
    ) -> Result<(), S::Error> {
        if !matches!(self.position, Position::Before(_))
            && let Some(key) = self.read_key(stored)?
        {
            self.load_entry(key, writes);
        }
        Ok(())
    }

    /// Follows a write of `record` to the current key, which is `key`.
    pub fn replace_entry(&mut self, key: Key, record: Option<Bytes>) {
        self.position = match record {
            Some(record) => Position::Buffered(key, record),
            None => Position::Absent(key),
        };
    }

    fn load_entry(&mut self, key: Key, writes: TreeWrites<'_>) {
        match (writes.find_write(&key), self.stored_position) {
            (Some(write), _) => self.replace_entry(key, write.new_record.clone()),
            (None, StoredPosition::Entry(Ordering::Equal)) => self.position = Position::Stored,
            (None, _) => self.position = Position::Absent(key),
        }
    }

    /// Moves to the entry at which a scan in `direction` starts.
    pub fn rewind<S: StoredCursor>(
        &mut self,
        direction: Direction,
        stored: &mut S,
        writes: TreeWrites<'_>,
    ) -> Result<(), S::Error> {
        self.clear();
        let has_stored_entry = stored.rewind(direction)?;
        let scan = (Bound::Unbounded, direction, &[][..]);
        self.choose_entry(scan, has_stored_entry, stored, writes)
    }

    /// Moves to the next entry in `direction`. It may stop without an entry instead of leaving the keys
    /// that start with `prefix`, so that a short scan does not pass every deleted key of the tree.
    pub fn step<S: StoredCursor>(
        &mut self,
        direction: Direction,
        prefix: &[u8],
        stored: &mut S,
        writes: TreeWrites<'_>,
    ) -> Result<(), S::Error> {
        let start = match std::mem::take(&mut self.position) {
            Position::Unset => return Ok(()),
            _ if writes.is_empty() => Bound::Unbounded,
            Position::Stored => Bound::Excluded(stored.read_key()?),
            Position::Before(key) if direction == Direction::Forward => Bound::Included(key),
            Position::Before(key) | Position::Absent(key) | Position::Buffered(key, _) => {
                Bound::Excluded(key)
            }
        };
        let has_stored_entry = match self.stored_position {
            StoredPosition::Entry(order) if order == direction.get_order_ahead() => true,
            StoredPosition::Entry(_) => stored.step(direction)?,
            StoredPosition::Exhausted(end) if end == direction => false,
            StoredPosition::Exhausted(_) => stored.rewind(direction)?,
        };
        let scan = (start.as_ref(), direction, prefix);
        self.choose_entry(scan, has_stored_entry, stored, writes)
    }

    /// Moves to the stored cursor's entry or to the first write from `start` on, whichever comes first.
    fn choose_entry<'a, S: StoredCursor>(
        &mut self,
        (mut start, direction, prefix): (Bound<&'a Key>, Direction, &[u8]),
        mut has_stored_entry: bool,
        stored: &mut S,
        writes: TreeWrites<'a>,
    ) -> Result<(), S::Error> {
        while let Some(write) = writes.find_next_write(start, direction) {
            self.stored_position = match has_stored_entry {
                true => StoredPosition::Entry(stored.read_key()?.cmp(&write.key)),
                false => StoredPosition::Exhausted(direction),
            };
            match (self.stored_position, &write.new_record) {
                (StoredPosition::Entry(order), _)
                    if order == direction.get_order_ahead().reverse() =>
                {
                    break;
                }
                _ if !write.key.starts_with(prefix) => return Ok(()),
                (_, Some(record)) => {
                    self.position = Position::Buffered(write.key.clone(), record.clone());
                    return Ok(());
                }
                (StoredPosition::Entry(Ordering::Equal), None) => {
                    has_stored_entry = stored.step(direction)?;
                }
                (_, None) => {}
            }
            start = Bound::Excluded(&write.key);
        }
        if has_stored_entry {
            self.position = Position::Stored;
            self.stored_position = StoredPosition::Entry(Ordering::Equal);
        }
        Ok(())
    }
}

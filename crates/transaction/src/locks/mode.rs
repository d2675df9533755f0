//! Lock modes, and which of them conflict.

use std::ops::BitOr;

use serde::{Deserialize, Serialize};

/// An advisory key and the database are locked in `Share` or `Exclusive` mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockMode {
    /// `FOR KEY SHARE`, or the lookup of a foreign key's parent.
    KeyShare,
    /// `FOR SHARE`.
    Share,
    /// `FOR NO KEY UPDATE`.
    NoKeyExclusive,
    /// `FOR UPDATE`.
    Exclusive,
    /// Like `Write`, for a key that was absent. A statement that restarts after a wait for it does not
    /// keep the lock, since it may then find a duplicate.
    Insert,
    /// Like `NoKeyExclusive`, by a transaction that has overwritten the entry.
    Write,
    /// Like `Exclusive`, by a transaction that has deleted the entry.
    Delete,
    /// A uniqueness check has found the key, and waits for any uncommitted change of it. It is never held.
    DuplicateCheck,
    Table(TableMode),
}

/// The modes of `LOCK TABLE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableMode {
    AccessShare,
    RowShare,
    RowExclusive,
    ShareUpdateExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
    AccessExclusive,
}

/// For each mode in the order of [`LockMode::get_index`], those that it conflicts with. The first mode
/// is the lowest bit.
const CONFLICTS: [u16; 16] = [
    0b0100_1000,
    0b0111_1100,
    0b0111_1110,
    0b0111_1111,
    0b1111_1110,
    0b1111_1110,
    0b1111_1111,
    0b0111_0000,
    0b1000_0000 << 8,
    0b1100_0000 << 8,
    0b1111_0000 << 8,
    0b1111_1000 << 8,
    0b1110_1100 << 8,
    0b1111_1100 << 8,
    0b1111_1110 << 8,
    0b1111_1111 << 8,
];

impl LockMode {
    fn get_index(self) -> usize {
        match self {
            Self::KeyShare => 0,
            Self::Share => 1,
            Self::NoKeyExclusive => 2,
            Self::Exclusive => 3,
            Self::Insert => 4,
            Self::Write => 5,
            Self::Delete => 6,
            Self::DuplicateCheck => 7,
            Self::Table(mode) => 8 + mode as usize,
        }
    }

    pub fn conflicts_with(self, other: Self) -> bool {
        ModeSet::from(self).conflicts_with(other)
    }

    /// Returns the mode in which a lock on a row also locks its table.
    pub(super) fn get_table_mode(self) -> Self {
        Self::Table(match self {
            Self::Insert | Self::Write | Self::Delete | Self::DuplicateCheck => {
                TableMode::RowExclusive
            }
            _ => TableMode::RowShare,
        })
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ModeSet(u16);

impl ModeSet {
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, mode: LockMode) -> bool {
        self.0 & Self::from(mode).0 != 0
    }

    pub fn remove(&mut self, mode: LockMode) {
        self.0 &= !Self::from(mode).0;
    }

    pub fn conflicts_with(self, mode: LockMode) -> bool {
        self.0 & CONFLICTS[mode.get_index()] != 0
    }
}

impl From<LockMode> for ModeSet {
    fn from(mode: LockMode) -> Self {
        Self(1 << mode.get_index())
    }
}

impl BitOr for ModeSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

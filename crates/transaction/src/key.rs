//! Keys whose byte order is the order of their B-tree, and ranges of them.

use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// Starts a rowid's key. No field of an index key starts with it.
pub(crate) const ROWID_TAG: u8 = 0;
/// Greater than the first byte of every field.
const PREFIX_END: u8 = 0xFF;
const SIGN_BIT: u64 = 1 << 63;

/// The root page of a table's or an index's B-tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TreeId(pub u32);

/// A rowid, or a sequence of fields from [`encode_field`](crate::encode_field).
#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(SmallVec<[u8; 23]>);

impl Key {
    pub fn from_rowid(rowid: i64) -> Self {
        let mut bytes = [ROWID_TAG; 9];
        bytes[1..].copy_from_slice(&(rowid.cast_unsigned() ^ SIGN_BIT).to_be_bytes());
        Self::from(&bytes[..])
    }

    /// Returns `None` for the key of an index.
    pub fn to_rowid(&self) -> Option<i64> {
        let bytes = self.strip_prefix(&[ROWID_TAG])?.try_into().ok()?;
        Some((u64::from_be_bytes(bytes) ^ SIGN_BIT).cast_signed())
    }

    /// Returns a bound that is greater than this key with any further fields, and less than every
    /// other greater key.
    pub fn to_prefix_end(&self) -> Self {
        let mut end = self.clone();
        end.0.push(PREFIX_END);
        end
    }

    /// Returns the number of bytes that the key has allocated.
    pub fn get_heap_size(&self) -> usize {
        if self.0.spilled() {
            self.0.capacity()
        } else {
            0
        }
    }
}

impl Clone for Key {
    fn clone(&self) -> Self {
        // The derived implementation copies byte by byte.
        Self::from(&**self)
    }
}

impl From<&[u8]> for Key {
    fn from(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }
}

impl Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Borrow<[u8]> for Key {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.to_rowid() {
            Some(rowid) => write!(formatter, "Key(rowid {rowid})"),
            None => write!(formatter, "Key({})", self.escape_ascii()),
        }
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from)
    }
}

/// The keys from `start`, inclusive, to `end`, exclusive.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Key,
    /// `None` is the end of the tree.
    pub end: Option<Key>,
}

impl KeyRange {
    pub fn all() -> Self {
        Self {
            start: Key::default(),
            end: None,
        }
    }

    /// `prefix` is a rowid's key, or consists of whole fields.
    pub fn with_prefix(prefix: &[u8]) -> Self {
        let start = Key::from(prefix);
        let end = Some(start.to_prefix_end());
        Self { start, end }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.end.as_deref().is_none_or(|end| key < end)
    }

    /// Returns the bytes with which every key in the range starts.
    pub fn get_common_prefix(&self) -> &[u8] {
        let pairs = self
            .start
            .iter()
            .zip(self.end.as_deref().unwrap_or_default());
        &self.start[..pairs.take_while(|(start, end)| start == end).count()]
    }

    pub(crate) fn get_heap_size(&self) -> usize {
        self.start.get_heap_size() + self.end.as_ref().map_or(0, Key::get_heap_size)
    }

    /// Returns the argument of [`Self::with_prefix`] that gives this range, if there is one.
    pub fn get_prefix(&self) -> Option<&Key> {
        let prefix = self.end.as_ref()?.strip_suffix(&[PREFIX_END])?;
        (*prefix == *self.start).then_some(&self.start)
    }
}

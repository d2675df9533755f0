//! The change of one entry of a B-tree.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Key, Removal, TreeId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowWrite {
    pub tree: TreeId,
    pub key: Key,
    /// `None` for an insert. In a rowid table it can be only a prefix of the record.
    pub old_record: Option<Bytes>,
    /// `None` for a delete.
    pub new_record: Option<Bytes>,
    /// Present for a delete from a table's own tree. A net change has none.
    pub removal: Option<Removal>,
}

impl RowWrite {
    /// Returns the new record, or else the old one.
    pub fn get_record(&self) -> &[u8] {
        (self.new_record.as_deref().or(self.old_record.as_deref())).unwrap_or_default()
    }
}

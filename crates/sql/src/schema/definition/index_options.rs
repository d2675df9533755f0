//! The parts of an index's definition that change no result. SQLite ignores them, and the catalog shows them.

use serde::{Deserialize, Serialize};

const DEFAULT_METHOD: &str = "btree";

/// A stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct IndexOptions {
    /// `None` for a B-tree.
    method: Option<String>,
    /// Empty if every key has the defaults.
    keys: Vec<KeyOptions>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct KeyOptions {
    /// `NULLS FIRST` for an ascending key, or `NULLS LAST` for a descending one. SQLite can read either from one index.
    pub has_reversed_nulls: bool,
    pub has_ascii_collation: bool,
    pub operator_class: Option<String>,
}

impl IndexOptions {
    pub fn new(method: Option<&str>, mut keys: Vec<KeyOptions>) -> Self {
        if keys.iter().all(|key| *key == KeyOptions::default()) {
            keys.clear();
        }
        Self {
            method: method.filter(|it| *it != DEFAULT_METHOD).map(str::to_owned),
            keys,
        }
    }

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub fn get_method(&self) -> &str {
        self.method.as_deref().unwrap_or(DEFAULT_METHOD)
    }

    pub fn get_key(&self, position: usize) -> KeyOptions {
        self.keys.get(position).cloned().unwrap_or_default()
    }

    /// A B-tree would serve none of the searches that the other methods are for, so such an index stays empty.
    pub fn has_entries(&self) -> bool {
        matches!(self.get_method(), DEFAULT_METHOD | "hash" | "brin")
    }
}

//! The parts of an index's definition that SQLite's syntax lacks. The catalog shows them.

use serde::{Deserialize, Serialize};

use super::NullSubstitute;

const DEFAULT_METHOD: &str = "btree";
/// That of an index without entries, which stands for a statistics object.
const STATISTICS_METHOD: &str = "statistics";

/// A stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct IndexOptions {
    /// `None` for a B-tree.
    method: Option<String>,
    /// Empty if every key has the defaults.
    keys: Vec<KeyOptions>,
    /// Empty without `NULLS NOT DISTINCT`. Otherwise it has an entry for each key, which is `None` for a `NOT NULL` column.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub null_substitutes: Vec<Option<NullSubstitute>>,
    /// Those that a statistics object lists.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub statistics_kinds: Vec<String>,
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
            ..Self::default()
        }
    }

    pub fn for_statistics(statistics_kinds: Vec<String>) -> Self {
        Self {
            statistics_kinds,
            ..Self::new(Some(STATISTICS_METHOD), Vec::new())
        }
    }

    pub fn is_statistics_object(&self) -> bool {
        self.get_method() == STATISTICS_METHOD
    }

    /// Adds `NULLS NOT DISTINCT` to an index with `key_count` keys, if `has_equal_nulls`.
    pub fn with_equal_nulls(mut self, has_equal_nulls: bool, key_count: usize) -> Self {
        self.null_substitutes = vec![None; usize::from(has_equal_nulls) * key_count];
        self
    }

    pub fn has_equal_nulls(&self) -> bool {
        !self.null_substitutes.is_empty()
    }

    pub fn find_null_substitute(&self, position: usize) -> Option<&NullSubstitute> {
        self.null_substitutes.get(position)?.as_ref()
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

    /// Returns whether each row has an entry with its keys, which would serve none of the other methods' searches.
    pub fn has_entries(&self) -> bool {
        matches!(self.get_method(), DEFAULT_METHOD | "hash" | "brin")
    }
}

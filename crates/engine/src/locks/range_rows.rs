//! The rows of an unlisted range that its statement has selected.

use std::rc::Rc;

use serde::{Deserialize, Serialize};

/// Sorted and distinct rowids. `None` stands for every row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Option<Vec<i64>>", into = "Option<Vec<i64>>")]
pub struct RangeRows(Option<Rc<[i64]>>);

impl From<Option<Vec<i64>>> for RangeRows {
    fn from(rowids: Option<Vec<i64>>) -> Self {
        Self(rowids.map(|mut rowids| {
            rowids.sort();
            rowids.dedup();
            rowids.into()
        }))
    }
}

impl From<RangeRows> for Option<Vec<i64>> {
    fn from(rows: RangeRows) -> Self {
        rows.0.map(|rowids| rowids.to_vec())
    }
}

impl RangeRows {
    pub fn count_stored_rowids(&self) -> usize {
        self.0.as_ref().map_or(0, |rowids| rowids.len())
    }

    pub fn contains_rowid(&self, rowid: i64) -> bool {
        (self.0.as_ref()).is_none_or(|rowids| rowids.binary_search(&rowid).is_ok())
    }

    pub fn contains_all(&self, other: &Self) -> bool {
        match &other.0 {
            Some(rowids) => rowids.iter().all(|rowid| self.contains_rowid(*rowid)),
            None => self.0.is_none(),
        }
    }

    pub fn intersects(&self, other: &Self) -> bool {
        (other.0.as_ref()).is_none_or(|rowids| rowids.iter().any(|it| self.contains_rowid(*it)))
    }

    pub fn add_rows(&mut self, other: &Self) {
        let lists = self.0.as_deref().zip(other.0.as_deref());
        *self = lists.map(|(own, added)| [own, added].concat()).into();
    }
}

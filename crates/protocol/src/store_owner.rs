//! Which catalog an object store belongs to.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{CatalogId, Epoch};

/// The contents of a store's object [`StoreOwner::OBJECT_NAME`]. Its text form is the stored one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreOwner {
    pub catalog: CatalogId,
    /// Random. It tells apart two stores that the page servers of a new cluster claim at once.
    pub store_id: u64,
}

impl StoreOwner {
    pub const OBJECT_NAME: &str = "owner";

    /// Accepts the text as an editor may save it.
    pub fn parse(text: &str) -> Option<Self> {
        let fields = text.trim_start_matches('\u{feff}').trim();
        let fields = fields.strip_prefix("version=1 cluster=")?;
        let (cluster_id, fields) = fields.split_once(" epoch=")?;
        let (epoch, store_id) = fields.split_once(" store=")?;
        Some(Self {
            catalog: CatalogId {
                cluster_id: u64::from_str_radix(cluster_id, 16).ok()?,
                epoch: Epoch(epoch.parse().ok()?),
            },
            store_id: u64::from_str_radix(store_id, 16).ok()?,
        })
    }
}

impl fmt::Display for StoreOwner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (CatalogId { cluster_id, epoch }, store_id) = (self.catalog, self.store_id);
        write!(
            formatter,
            "version=1 cluster={cluster_id:016x} epoch={epoch} store={store_id:016x}"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_form_is_stable_and_another_version_is_refused() {
        let text = "version=1 cluster=00000000000000ab epoch=12 store=ffffffffffffffff";
        let owner = StoreOwner::parse(text).unwrap();
        let CatalogId { cluster_id, epoch } = owner.catalog;
        assert_eq!(
            (cluster_id, epoch, owner.store_id),
            (0xab, Epoch(12), u64::MAX)
        );
        assert_eq!(owner.to_string(), text);
        assert_eq!(
            StoreOwner::parse(&text.replace("version=1", "version=2")),
            None
        );
    }
}

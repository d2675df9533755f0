//! Lets a node leave a catalog that the controllers no longer have, as when they first started on
//! empty directories. Only a node that knows no database may, since each catalog has its own ids.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};

use super::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl Node {
    /// Records that this process has state of one of its catalog's databases.
    pub fn bind_to_cluster(&self) {
        (self.shared.has_served_database).store(true, Ordering::SeqCst);
    }

    pub fn is_bound_to_cluster(&self) -> bool {
        self.shared.has_served_database.load(Ordering::SeqCst)
    }

    /// Returns once the controllers have another cluster's catalog, unless `knows_database`.
    pub async fn wait_for_other_cluster(&self, knows_database: impl Fn() -> bool) {
        let client = self.create_controller_client();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if !(self.shared.is_probed_by_own_cluster).swap(false, Ordering::Relaxed)
                && !knows_database()
                && let Ok(ControllerResponse::CatalogId(catalog)) =
                    client.call(&ControllerRequest::GetCatalogId).await
                && (self.get_catalog_id()).is_some_and(|own| own.cluster_id != catalog.cluster_id)
                && !knows_database()
            {
                return tracing::warn!("the controllers have another catalog; joining it");
            }
        }
    }
}

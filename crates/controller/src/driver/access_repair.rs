//! Writes the access records again if the page servers have moved to a copy of the store that lacks some.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tenure_protocol::messages::page_server::PageServerRequest;
use tenure_rpc::Backoff;

use super::{Controller, StoreError};

const CHECK_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(4));

pub(super) async fn repair_access_records(controller: Arc<Controller>) -> Infallible {
    let (mut checked_incarnation, mut backoff) = (None, CHECK_BACKOFF);
    loop {
        backoff.wait().await;
        let incarnation = controller.find_newest_page_server_incarnation();
        if incarnation == checked_incarnation || controller.ensure_access_records().await.is_ok() {
            checked_incarnation = incarnation;
            backoff.reset();
        }
    }
}

impl Controller {
    /// A copy with the last record has the earlier ones too, so that one is checked, and is written last.
    async fn ensure_access_records(&self) -> Result<(), StoreError> {
        let Some(last) = self.read_catalog(|catalog| {
            (catalog.get_last_recorded_access())
                .filter(|it| catalog.get_database(it.database).is_some())
        }) else {
            return Ok(());
        };
        let store = &(self.choose_store_endpoint()).ok_or(StoreError::NoPageServer)?;
        if let Ok(Some(record)) = self.read_access_record(store, last.database).await?
            && record.revision >= last.revision
        {
            return Ok(());
        }
        tracing::warn!("the object store lacks an access record; writing those of all databases");
        for is_last in [false, true] {
            let requests = self.scan_catalog(|catalog| {
                let databases = catalog
                    .iter_by_name(None, |_| true)
                    .filter(|it| (it.id == last.database) == is_last);
                let records =
                    databases.map(|it| catalog.build_access_record(it, catalog.get_revision()));
                Vec::from_iter(records.map(PageServerRequest::WriteAccessRecord))
            });
            self.write_to_store(store, requests).await?;
        }
        Ok(())
    }
}

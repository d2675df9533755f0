//! Spreads a restore's requests for single databases over the page servers.
//!
//! A page server answers a catalog only once it has verified that it shares that catalog's store.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tenure_protocol::Role;
use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse};
use tokio::time::timeout;

use crate::driver::{Controller, MAX_CONCURRENT_CALL_COUNT, StoreEndpoint, StoreError};

const MAX_SECONDARY_COUNT: usize = 31;
const SECONDARY_TIMEOUT: Duration = Duration::from_secs(10);

impl Controller {
    /// Sends a request for each of `keys`, and returns the results in any order. The requests must be
    /// idempotent: `store` repeats one that fails on another page server, which then gets no more.
    pub(super) async fn query_databases<K: Copy, T, C: FromIterator<(K, T)>>(
        &self,
        store: &StoreEndpoint,
        keys: Vec<K>,
        build_request: impl Fn(K) -> PageServerRequest,
        extract_result: fn(PageServerResponse) -> Option<T>,
    ) -> Result<C, StoreError> {
        let mut secondaries = self.list_secondary_endpoints(store);
        secondaries.truncate(MAX_SECONDARY_COUNT.min(keys.len() / MAX_CONCURRENT_CALL_COUNT));
        let (pending_keys, results) = (Mutex::new(keys), Mutex::new(Vec::new()));
        let take_key = || pending_keys.lock().pop();
        let send_query = async |endpoint: &StoreEndpoint, key: K| {
            let result = (self.query_store(endpoint, build_request(key), extract_result)).await?;
            results.lock().push((key, result));
            Ok::<_, StoreError>(())
        };
        let run_primary_worker = async || {
            while let Some(key) = take_key() {
                send_query(store, key).await?;
            }
            Ok::<_, StoreError>(())
        };
        let failure_flags = Vec::from_iter(secondaries.iter().map(|_| AtomicBool::new(false)));
        let run_secondary_worker = async |index: usize| {
            while !failure_flags[index].load(Ordering::Relaxed)
                && let Some(key) = take_key()
            {
                let query = timeout(SECONDARY_TIMEOUT, send_query(&secondaries[index], key));
                if !matches!(query.await, Ok(Ok(()))) {
                    failure_flags[index].store(true, Ordering::Relaxed);
                    send_query(store, key).await?;
                }
            }
            Ok(())
        };
        let (mut primary_workers, mut secondary_workers) = (Vec::new(), Vec::new());
        for _ in 0..MAX_CONCURRENT_CALL_COUNT {
            primary_workers.push(run_primary_worker());
            for index in 0..secondaries.len() {
                secondary_workers.push(run_secondary_worker(index));
            }
        }
        tokio::try_join!(
            try_join_all(primary_workers),
            try_join_all(secondary_workers)
        )?;
        Ok(results.into_inner().into_iter().collect())
    }

    fn list_secondary_endpoints(&self, store: &StoreEndpoint) -> Vec<StoreEndpoint> {
        self.read_catalog(|catalog| {
            (catalog.get_nodes().iter_role(Role::PageServer))
                .filter(|node| node.is_up() && catalog.has_registered_in_epoch(node.get_id()))
                .filter(|node| *node.get_id() != store.page_server.id)
                .map(|node| StoreEndpoint {
                    page_server: node.get_peer(),
                    catalog: store.catalog,
                })
                .collect()
        })
    }
}

//! Replaces this page server's bundles once in each upload interval.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_protocol::{DatabaseId, Lsn};
use tenure_rpc::Backoff;
use tokio::time::MissedTickBehavior;

use crate::StorageError;
use crate::context::Context;
use crate::storage::{BundleEntry, BundleId, LogRange, PART_SIZE};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(4));

#[derive(Debug, Default)]
pub struct BundleWriter {
    /// Each bundle of this process, with the end of each log for which it is still needed.
    end_lsns: Mutex<FxHashMap<BundleId, FxHashMap<DatabaseId, Lsn>>>,
    /// Held from collecting records until they are in a bundle.
    pub(super) write_lock: tokio::sync::Mutex<()>,
}

impl BundleWriter {
    /// Records that another object has the records of `database` through `lsn`.
    pub fn release_records(&self, database: DatabaseId, lsn: Lsn) {
        for end_lsns in self.end_lsns.lock().values_mut() {
            if end_lsns
                .get(&database)
                .is_some_and(|end_lsn| *end_lsn <= lsn)
            {
                end_lsns.remove(&database);
            }
        }
    }

    fn has_records(&self, database: DatabaseId, lsn: Lsn) -> bool {
        (self.end_lsns.lock().values()).any(|end_lsns| end_lsns.get(&database) >= Some(&lsn))
    }

    /// An unchanged log is written again too, so that it keeps no earlier bundle in the store.
    async fn write_bundles(&self, context: &Context) -> Result<(), StorageError> {
        let _guard = self.write_lock.lock().await;
        let databases = context.registry.list_databases().into_iter();
        let logs = Vec::from_iter(
            databases.filter_map(|database| Some((database.id, database.get_records_to_bundle()?))),
        );
        if (logs.iter()).all(|(id, records)| self.has_records(*id, records.get_end_lsn())) {
            return Ok(());
        }
        let (mut entries, mut size) = (Vec::new(), 0);
        for (database, records) in logs {
            size += records.get_size();
            if size > PART_SIZE {
                self.write_bundle(context, std::mem::take(&mut entries))
                    .await?;
                size = records.get_size();
            }
            let (start_lsn, end_lsn) = (records.get_start_lsn(), records.get_end_lsn());
            entries.push(BundleEntry {
                range: LogRange {
                    database,
                    start_lsn,
                    end_lsn,
                },
                records: records.encode_records().into(),
            });
        }
        self.write_bundle(context, entries).await
    }

    async fn write_bundle(
        &self,
        context: &Context,
        entries: Vec<BundleEntry>,
    ) -> Result<(), StorageError> {
        let id = context
            .storage
            .write_bundle(context.owner.catalog.epoch, &entries)
            .await?;
        let end_lsns = entries
            .iter()
            .map(|entry| (entry.range.database, entry.range.end_lsn));
        for (database, lsn) in end_lsns.clone() {
            self.release_records(database, lsn);
        }
        self.end_lsns.lock().insert(id, end_lsns.collect());
        Ok(())
    }

    async fn delete_released_bundles(&self, context: &Context) {
        let ids = Vec::from_iter(
            (self
                .end_lsns
                .lock()
                .extract_if(|_, end_lsns| end_lsns.is_empty()))
            .map(|(id, _)| id),
        );
        if let Err(error) = context.storage.delete_bundles(&ids).await {
            tracing::debug!(%error, "leaving released bundles to the next sweep");
        }
    }
}

pub(super) async fn run_writes(context: &Context) {
    let operator = context.node.get_operator_channel();
    let mut failures = operator.track_failures("upload to the object store");
    let mut interval = tokio::time::interval(context.config.upload_interval);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    interval.reset();
    loop {
        interval.tick().await;
        let mut backoff = RETRY_BACKOFF;
        while let Err(error) = context.bundle_writer.write_bundles(context).await {
            metrics::counter!("tenure_page_server_maintenance_failures_total").increment(1);
            failures.record_failure(format!("a bundle: {error}"));
            backoff.wait().await;
        }
        failures.record_success();
        context.bundle_writer.delete_released_bundles(context).await;
    }
}

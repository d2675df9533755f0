//! Entry points for `tenure-fuzz`, which write and read layers in an object store in memory.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use bytes::Bytes;
use object_store::memory::InMemory;
use tenure_protocol::{DatabaseId, Lsn};

use crate::index::{Index, IndexVersion};
use crate::index_extension::add_records;
use crate::layer::merge::write_summary_layer;
use crate::memory::MemoryLayer;
use crate::snapshot::Snapshot;
use crate::storage::Storage;
use crate::{Config, StorageError};

pub struct LayerStore(Arc<Storage>);

impl LayerStore {
    pub fn open(cache_directory: &Path) -> Self {
        let storage = Storage::open(
            Arc::new(InMemory::new()),
            cache_directory,
            &Config::default(),
        );
        Self(storage.expect("the cache directory is writable"))
    }

    /// Ingests, uploads, compacts and reads `records`. Returns the encoded index if they are valid.
    pub async fn write_layers(&self, records: Vec<Bytes>) -> Option<Vec<u8>> {
        records.first()?;
        let mut memory = MemoryLayer::default();
        for record in &records {
            memory.append(record, Instant::now()).ok()?;
        }
        let index = Arc::default();
        let is_readable = self.read_versions(Snapshot::new(index, memory)).await;
        let storage = Arc::clone(&self.0);
        let write_layers = move || {
            let create_writer = || storage.create_writer(DatabaseId(1), IndexVersion::default());
            let mut index = Index::default();
            add_records(
                &mut index,
                records.iter().map(|record| &record[..]),
                create_writer,
            )?;
            let mut layers = index.layers.as_slice().to_vec();
            let is_cancelled = AtomicBool::new(false);
            layers.push(write_summary_layer(
                &storage,
                create_writer(),
                &layers,
                &is_cancelled,
            )?);
            Ok::<_, StorageError>(layers)
        };
        let layers = tokio::task::spawn_blocking(write_layers).await;
        let index = Index {
            layers: layers
                .expect("writing does not panic")
                .ok()?
                .into_iter()
                .collect(),
            ..Index::default()
        };
        let encoded = postcard::to_vec(&index).expect("an index has a postcard encoding");
        (self.read_index(&encoded).await && is_readable).then_some(encoded)
    }

    /// Returns whether the index is readable. Its own checksum is assumed to match.
    pub async fn read_index(&self, encoded: &[u8]) -> bool {
        let Ok(index) = postcard::from_bytes_exact(encoded) else {
            return false;
        };
        let (index, memory) = (Arc::new(index), MemoryLayer::default());
        self.read_versions(Snapshot::new(index, memory)).await
    }

    async fn read_versions(&self, snapshot: Snapshot) -> bool {
        let end_lsn = snapshot
            .index
            .get_end_lsn()
            .max(snapshot.memory.get_end_lsn());
        let mut is_readable = true;
        for lsn in (1..end_lsn.0.min(8)).map(Lsn).chain([end_lsn]) {
            is_readable &= snapshot.read_commit(&self.0, lsn).await.is_ok();
            is_readable &= snapshot.read_pages(&self.0, &[2, 1], lsn).await.is_ok();
        }
        is_readable
    }
}

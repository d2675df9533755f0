//! One page server's view of the object store. It counts requests, and can fail or suspend writes.

use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use tokio::sync::watch;

/// Applies to the writes whose path contains the text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WriteFault {
    #[default]
    None,
    /// The write is neither durable nor acknowledged until the fault ends.
    Suspend(&'static str),
    Fail(&'static str),
    /// The write takes effect, but its caller gets an error.
    LoseResponse(&'static str),
    FailDeletions,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub read_count: u64,
    pub read_size: u64,
    pub write_count: u64,
    pub write_size: u64,
    pub list_count: u64,
    pub delete_count: u64,
    pub fault_count: u64,
}

#[derive(Debug)]
pub struct FaultyStore {
    inner: Arc<dyn ObjectStore>,
    write_fault: watch::Sender<WriteFault>,
    counters: Mutex<Counters>,
    /// A directory, and the size that writes may not take it past.
    capacity: Mutex<Option<(PathBuf, u64)>>,
    object_age: Duration,
    /// The next listing omits it.
    pub unlisted_path: Mutex<Option<Path>>,
    /// The reads under it never return.
    pub hung_prefix: Mutex<Option<Path>>,
    pub list_delay: Mutex<Option<Duration>>,
    /// The time that each eighth of a ranged read takes.
    pub chunk_delay: Mutex<Option<Duration>>,
}

impl FaultyStore {
    pub fn new(inner: Arc<dyn ObjectStore>, object_age: Duration) -> Arc<Self> {
        Arc::new(Self {
            inner,
            write_fault: watch::Sender::default(),
            counters: Mutex::default(),
            capacity: Mutex::default(),
            object_age,
            unlisted_path: Mutex::default(),
            hung_prefix: Mutex::default(),
            list_delay: Mutex::default(),
            chunk_delay: Mutex::default(),
        })
    }

    pub fn set_write_fault(&self, fault: WriteFault) {
        self.write_fault.send_replace(fault);
    }

    pub fn get_write_fault(&self) -> WriteFault {
        *self.write_fault.borrow()
    }

    /// From now on, the store in `root` has only the space that is freed.
    pub fn fill_directory(&self, root: PathBuf) {
        let size = measure_path(&root);
        *self.capacity.lock() = Some((root, size));
    }

    pub fn remove_capacity_limit(&self) {
        self.capacity.lock().take();
    }

    pub fn get_counters(&self) -> Counters {
        *self.counters.lock()
    }

    /// Waits until a fault has affected a write.
    pub async fn wait_for_fault(&self) {
        super::wait_until("a write meets the fault", async || {
            self.get_counters().fault_count > 0
        })
        .await;
    }

    fn count_read(&self, size: u64) {
        let mut counters = self.counters.lock();
        counters.read_count += 1;
        counters.read_size += size;
    }

    fn inject_error(&self) -> object_store::Error {
        self.counters.lock().fault_count += 1;
        object_store::Error::Generic {
            store: "test",
            source: "injected failure".into(),
        }
    }
}

fn measure_path(path: &std::path::Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries
            .flatten()
            .map(|entry| measure_path(&entry.path()))
            .sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        if let Some((root, capacity)) = &*self.capacity.lock()
            && measure_path(root) + payload.content_length() as u64 > *capacity
        {
            return Err(self.inject_error());
        }
        let fault = self.get_write_fault();
        let is_affected = |text| path.as_ref().contains(text);
        match fault {
            WriteFault::Suspend(text) if is_affected(text) => {
                self.counters.lock().fault_count += 1;
                let _ = self
                    .write_fault
                    .subscribe()
                    .wait_for(|current| *current != fault)
                    .await;
            }
            WriteFault::Fail(text) if is_affected(text) => return Err(self.inject_error()),
            _ => {}
        }
        {
            let mut counters = self.counters.lock();
            counters.write_count += 1;
            counters.write_size += payload.content_length() as u64;
        }
        let result = self.inner.put_opts(path, payload, options).await;
        match fault {
            WriteFault::LoseResponse(text) if is_affected(text) => Err(self.inject_error()),
            _ => result,
        }
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.inner.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if (self.hung_prefix.lock().as_ref()).is_some_and(|prefix| path.prefix_matches(prefix)) {
            return std::future::pending().await;
        }
        let chunk_delay = self.chunk_delay.lock().filter(|_| options.range.is_some());
        let mut result = self.inner.get_opts(path, options).await?;
        result.meta.last_modified -= self.object_age;
        if let Some(delay) = chunk_delay {
            let bytes = self.inner.get_range(path, result.range.clone()).await?;
            let chunks = bytes
                .chunks(bytes.len().div_ceil(8))
                .map(|it| bytes.slice_ref(it));
            let chunks =
                futures::stream::iter(Vec::from_iter(chunks)).then(move |chunk| async move {
                    tokio::time::sleep(delay).await;
                    Ok(chunk)
                });
            result.payload = GetResultPayload::Stream(chunks.boxed());
        }
        self.count_read(result.range.end - result.range.start);
        Ok(result)
    }

    async fn get_ranges(&self, path: &Path, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        self.count_read(ranges.iter().map(|range| range.end - range.start).sum());
        self.inner.get_ranges(path, ranges).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.counters.lock().delete_count += 1;
        if self.get_write_fault() == WriteFault::FailDeletions {
            return Box::pin(futures::stream::iter([Err(self.inject_error())]));
        }
        self.inner.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.counters.lock().list_count += 1;
        let unlisted_path = self.unlisted_path.lock().take();
        let is_listed =
            move |it: &ObjectMeta| std::future::ready(Some(&it.location) != unlisted_path.as_ref());
        let objects = self.inner.list(prefix).try_filter(is_listed);
        let delay = *self.list_delay.lock();
        let wait_for_objects = async move {
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
            }
            objects
        };
        futures::stream::once(wait_for_objects).flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.inner.copy_opts(from, to, options).await
    }
}

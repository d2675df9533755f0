//! An import streams a file's pages into one layer, without passing through the log.
//!
//! A request is answered once the previous batch is written, so the next one is on its way while a
//! thread encodes this one. An import lives only in memory, and a restart fails it.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_node::get_unix_time_us;
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::page_server::{IMPORT_LSN, PageServerError};
use tenure_protocol::page::{PAGE_SIZE, PageNumber};
use tokio::task::{JoinHandle, spawn_blocking};

use super::FIRST_INDEX_VERSION;
use crate::StorageError;
use crate::context::Context;
use crate::index::Index;
use crate::layer::image::ImageLayerWriter;

/// Each holds up to four parts of its object in memory.
const MAX_IMPORT_COUNT: usize = 16;

/// The imports in progress. A request takes its import out, and puts it back if it succeeds.
#[derive(Debug, Default)]
pub struct Imports {
    receiving: Mutex<FxHashMap<DatabaseId, Option<Import>>>,
    finishing: Mutex<FxHashMap<DatabaseId, Completion>>,
}

type Completion = Shared<BoxFuture<'static, Result<(), PageServerError>>>;

#[derive(Debug)]
struct Import {
    expected_page_count: u32,
    page_count: u32,
    /// Yields the writer once it has taken `page_count` pages.
    writer: JoinHandle<Result<ImageLayerWriter, StorageError>>,
}

impl Imports {
    pub fn abort_import(&self, database: DatabaseId) {
        self.finishing.lock().remove(&database);
        self.receiving.lock().remove(&database);
    }

    fn take_import(&self, database: DatabaseId) -> Result<Import, PageServerError> {
        let import = self
            .receiving
            .lock()
            .get_mut(&database)
            .and_then(Option::take);
        import.ok_or_else(|| {
            let message = "the import has failed, is busy, or was lost in a restart";
            PageServerError::Storage(message.into())
        })
    }
}

pub async fn import_pages(
    context: &Arc<Context>,
    database: DatabaseId,
    first_page_number: PageNumber,
    pages: Bytes,
) -> Result<(), PageServerError> {
    if pages.is_empty() || !pages.len().is_multiple_of(PAGE_SIZE) {
        return Err(PageServerError::InvalidRequest(format!(
            "the size {} is not a positive multiple of {PAGE_SIZE} bytes",
            pages.len()
        )));
    }
    if first_page_number == 1 {
        begin_import(context, database, read_page_count(&pages)?)?;
    }
    let mut import = context.imports.take_import(database)?;
    let remaining_count = (import.expected_page_count - import.page_count) as usize;
    if first_page_number.checked_sub(1) != Some(import.page_count)
        || pages.len() / PAGE_SIZE > remaining_count
    {
        return Err(PageServerError::InvalidRequest(format!(
            "expected at most {remaining_count} pages after page {}, but got {} from page \
             {first_page_number} on",
            import.page_count,
            pages.len() / PAGE_SIZE
        )));
    }
    import.page_count += (pages.len() / PAGE_SIZE) as u32;
    let mut writer = import.writer.await.map_err(StorageError::from)??;
    import.writer = spawn_blocking(move || {
        let mut pages = pages.as_chunks().0.iter();
        pages.try_for_each(|page| writer.append_page(page))?;
        Ok(writer)
    });
    if let Some(entry) = context.imports.receiving.lock().get_mut(&database) {
        *entry = Some(import);
    }
    Ok(())
}

/// Returns the size that SQLite's header states, if the engine can use such a file.
fn read_page_count(first_page: &[u8]) -> Result<u32, PageServerError> {
    let read_field = |offset: usize| (&first_page[offset..]).get_u32();
    let requirements = [
        (
            first_page.starts_with(b"SQLite format 3\0"),
            "start with SQLite's header",
        ),
        (
            usize::from((&first_page[16..]).get_u16()) == PAGE_SIZE,
            "have a page size of 4096",
        ),
        (first_page[18..20] == [1, 1], "not be in WAL mode"),
        (read_field(52) == 0, "not use auto_vacuum"),
        (read_field(56) <= 1, "be encoded in UTF-8"),
        (
            read_field(28) > 0 && read_field(24) == read_field(92),
            "state its size in its header",
        ),
    ];
    match requirements.iter().find(|(is_met, _)| !is_met) {
        Some((_, requirement)) => Err(PageServerError::InvalidRequest(format!(
            "the file must {requirement}"
        ))),
        None => Ok(read_field(28)),
    }
}

fn begin_import(
    context: &Context,
    database: DatabaseId,
    expected_page_count: u32,
) -> Result<(), PageServerError> {
    let mut imports = context.imports.receiving.lock();
    context.storage.write_barrier.check_not_deleted(database)?;
    if imports.len() >= MAX_IMPORT_COUNT {
        return Err(PageServerError::Overloaded);
    }
    imports.entry(database).or_insert_with(|| {
        let writer = context.storage.create_writer(database, FIRST_INDEX_VERSION);
        Some(Import {
            expected_page_count,
            page_count: 0,
            writer: tokio::spawn(async { Ok(ImageLayerWriter::new(writer)) }),
        })
    });
    Ok(())
}

/// Returns false if the import is not durable after `timeout`.
pub async fn finish_import(
    context: &Arc<Context>,
    database: DatabaseId,
    timeout: Duration,
) -> Result<bool, PageServerError> {
    let completion = match context.imports.finishing.lock().entry(database) {
        Entry::Occupied(entry) => entry.get().clone(),
        Entry::Vacant(entry) => {
            let import = context.imports.take_import(database)?;
            context.imports.receiving.lock().remove(&database);
            let task = tokio::spawn(write_import(Arc::clone(context), database, import));
            let completion = task.map(|result| result.map_err(StorageError::from)?);
            entry.insert(completion.boxed().shared()).clone()
        }
    };
    let Ok(result) = tokio::time::timeout(timeout, completion).await else {
        return Ok(false);
    };
    context.imports.finishing.lock().remove(&database);
    result.map(|()| true)
}

async fn write_import(
    context: Arc<Context>,
    database: DatabaseId,
    import: Import,
) -> Result<(), PageServerError> {
    if import.page_count != import.expected_page_count {
        return Err(PageServerError::InvalidRequest(format!(
            "the file's header states {} pages, but {} were received",
            import.expected_page_count, import.page_count
        )));
    }
    let writer = import.writer.await.map_err(StorageError::from)??;
    let layer = spawn_blocking(move || writer.finish(IMPORT_LSN, get_unix_time_us()));
    let layer = layer.await.map_err(StorageError::from)??;
    let index = Index {
        version: FIRST_INDEX_VERSION,
        oldest_lsn: IMPORT_LSN,
        layers: [layer].into_iter().collect(),
        ..Index::default()
    };
    Ok(context.storage.ensure_index(database, &index).await?)
}

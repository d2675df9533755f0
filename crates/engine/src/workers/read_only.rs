//! The storage and the tree access of a worker, which refuse every write.

use std::cell::RefCell;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tenure_pages::Storage;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::PageNumber;
use tenure_protocol::{Lsn, SqlError, SqlState};
use tenure_transaction::{Key, Read, ReadSet, RowWrite, TreeId, TreeSchema, WriteBuffer};

use crate::sqlite::{KeyLookup, TreeAccess};

fn create_access_error(operation: &str) -> SqlError {
    let message = format!("a query on a worker thread attempted {operation}");
    SqlError::new(SqlState::INTERNAL_ERROR, message)
}

/// A worker's pages come from the [`RemotePages`](tenure_pages::RemotePages) of each task.
pub struct NoStorage;

impl Storage for NoStorage {
    fn fetch_pages(
        &self,
        _: Vec<PageNumber>,
        _: Lsn,
        _: Lsn,
    ) -> LocalBoxFuture<'static, Result<Vec<Bytes>, SqlError>> {
        Box::pin(async { Err(create_access_error("a fetch")) })
    }

    fn append_record(&self, _: Bytes, _: RecordOrigin) {
        unreachable!("a worker opens no view for writing");
    }

    fn poll_write_capacity(&self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Pending
    }
}

/// For a query in a transaction that has written nothing.
#[derive(Default)]
pub struct QueryAccess {
    pub records_reads: bool,
    pub reads: RefCell<ReadSet>,
    pub empty_buffer: RefCell<WriteBuffer>,
}

impl TreeAccess for QueryAccess {
    fn is_buffered(&self) -> bool {
        true
    }

    fn get_buffer(&self) -> &RefCell<WriteBuffer> {
        &self.empty_buffer
    }

    fn get_visible_length(&self) -> usize {
        usize::MAX
    }

    fn must_merge_tree(&self, _: TreeId) -> bool {
        self.records_reads
    }

    fn records_reads(&self) -> bool {
        self.records_reads
    }

    fn record_read(&self, read: Read) {
        if self.records_reads {
            self.reads.borrow_mut().add_read(read);
        }
    }

    fn lock_found_key(&self, _: &TreeSchema, _: Key, _: KeyLookup) -> Result<(), SqlError> {
        Err(create_access_error("a lock"))
    }

    fn write_entry(&self, _: &TreeSchema, _: RowWrite) -> Result<(), SqlError> {
        Err(create_access_error("a write"))
    }

    fn prepare_page_write(&self, _: TreeId, _: bool) -> Result<(), SqlError> {
        Err(create_access_error("a write"))
    }
}

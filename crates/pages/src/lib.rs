//! Pages between SQLite and storage.
//!
//! Each connection has a [`PageView`] of the database's one [`PageStore`], which wraps the
//! [`PageCache`]. A transaction owns a [`Snapshot`], which any view can open. A miss is fetched from
//! [`Storage`], on behalf of a [`PageTask`].

mod base_pages;
mod block_delta;
mod cache;
mod directory;
mod fetch;
mod file;
mod free_list;
mod header;
mod history;
mod index_pages;
mod last_written;
mod leaf_scan;
mod private_pages;
mod probation;
mod published;
mod read_ahead;
mod remote;
mod remote_commit;
mod snapshot;
mod spilled_pages;
mod staging;
mod stamped_page;
mod storage;
mod store;
mod task;
mod version_chain;
mod view;

pub use cache::{PageCache, Version};
pub use fetch::PageMiss;
pub use file::{BufferStamp, File};
pub use header::{HEADER_PAGE, STORED_FORMS_FIELD, write_form_record};
pub use history::PageVersion;
pub use last_written::LastWrittenLsns;
pub use leaf_scan::LeafScan;
pub use private_pages::{PrivatePages, UndoPosition};
pub use published::{ExpiredPages, SharedPages};
pub use remote::{PageProvider, RemotePages, Retention};
pub use remote_commit::{CommitPart, PartAllocations, RemoteCommit, SharedFreeList};
pub use snapshot::Snapshot;
pub use stamped_page::{PageStamp, StampedPage};
pub use storage::Storage;
pub use store::PageStore;
pub use task::{PageTask, TaskAccessor};
pub use view::PageView;

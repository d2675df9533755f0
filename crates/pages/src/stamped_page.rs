//! An immutable page with an identity, which shows whether a copy of it is still current.

use std::num::NonZeroU64;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tenure_protocol::page::Page;
use tenure_runtime::locality::prefetch_for_write;

/// Unique in the process. It ascends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageStamp(NonZeroU64);

/// It keeps its stamp as it moves from an overlay to the private pages, the head and the history.
/// Clones share the data.
#[derive(Clone)]
pub struct StampedPage {
    stamp: PageStamp,
    /// With the reference counts in the same block, a page would take the allocator's next size, 5 KiB.
    #[expect(clippy::redundant_allocation)]
    data: Arc<Box<Page>>,
}

static STAMP_COUNT: AtomicU64 = AtomicU64::new(0);

impl StampedPage {
    pub fn new(data: Box<Page>) -> Self {
        let earlier_count = STAMP_COUNT.fetch_add(1, Ordering::Relaxed);
        Self {
            stamp: PageStamp(NonZeroU64::MIN.saturating_add(earlier_count)),
            data: Arc::new(data),
        }
    }

    pub fn copy_from(page: &Page) -> Self {
        Self::new(copy_page(page))
    }

    pub fn into_data(self) -> Box<Page> {
        Arc::unwrap_or_clone(self.data)
    }

    /// Precedes a clone on another thread than the one that has created it.
    pub(crate) fn prefetch_count(&self) {
        prefetch_for_write(&*self.data);
    }

    pub fn get_stamp(&self) -> PageStamp {
        self.stamp
    }
}

impl From<PageStamp> for u64 {
    fn from(stamp: PageStamp) -> Self {
        stamp.0.get()
    }
}

impl Deref for StampedPage {
    type Target = Page;

    fn deref(&self) -> &Page {
        &self.data
    }
}

impl AsRef<[u8]> for StampedPage {
    fn as_ref(&self) -> &[u8] {
        &self.data[..]
    }
}

/// Unlike `Box::new(*page)`, this never copies through the stack.
pub fn copy_page(page: &Page) -> Box<Page> {
    (Box::<[u8]>::from(&page[..]).try_into()).expect("the slice is a page")
}

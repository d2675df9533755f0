//! An immutable page with an identity, which shows whether a copy of it is still current.

use std::cell::Cell;
use std::num::NonZeroU64;
use std::ops::Deref;

use tenure_protocol::page::Page;

/// Unique among the pages of one thread, and so of one database. It ascends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageStamp(NonZeroU64);

/// It keeps its stamp as it moves from an overlay to the private pages, the head and the history.
pub struct StampedPage {
    stamp: PageStamp,
    data: Box<Page>,
}

thread_local! {
    static NEXT_STAMP: Cell<NonZeroU64> = const { Cell::new(NonZeroU64::MIN) };
}

impl StampedPage {
    pub fn new(data: Box<Page>) -> Self {
        let stamp = PageStamp(NEXT_STAMP.replace(NEXT_STAMP.get().saturating_add(1)));
        Self { stamp, data }
    }

    pub fn copy_from(page: &Page) -> Self {
        Self::new(copy_page(page))
    }

    pub fn into_data(self) -> Box<Page> {
        self.data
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

/// Unlike `Box::new(*page)`, this never copies through the stack.
pub fn copy_page(page: &Page) -> Box<Page> {
    (Box::<[u8]>::from(&page[..]).try_into()).expect("the slice is a page")
}

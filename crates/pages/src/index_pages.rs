//! What the statements that prepare an index change need from the commits of others.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use tenure_protocol::page::PageNumber;
use tenure_protocol::staging::PageBitmap;

/// Each registration lasts until its result is dropped.
#[derive(Default)]
pub struct IndexPages {
    reserved_trunks: RefCell<Vec<Weak<PageNumber>>>,
    written_page_sets: RefCell<Vec<Weak<RefCell<PageBitmap>>>>,
}

impl IndexPages {
    /// Keeps SQLite from using the free list from its trunk page `number` on.
    pub fn reserve_trunk(&self, number: PageNumber) -> Rc<PageNumber> {
        register_value(&self.reserved_trunks, number)
    }

    pub(crate) fn is_trunk_reserved(&self, number: PageNumber) -> bool {
        let trunks = self.reserved_trunks.borrow();
        (trunks.iter().filter_map(Weak::upgrade)).any(|trunk| *trunk == number)
    }

    pub fn has_reserved_trunk(&self) -> bool {
        (self.reserved_trunks.borrow().iter()).any(|trunk| trunk.strong_count() > 0)
    }

    /// Returns a set to which each later commit adds the pages that it changes.
    pub fn track_writes(&self) -> Rc<RefCell<PageBitmap>> {
        register_value(&self.written_page_sets, RefCell::default())
    }

    pub(crate) fn record_writes<I: Iterator<Item = PageNumber>>(&self, iter_pages: impl Fn() -> I) {
        self.written_page_sets.borrow_mut().retain(|pages| {
            let add_pages = |pages: Rc<RefCell<PageBitmap>>| {
                iter_pages().for_each(|number| pages.borrow_mut().insert(number))
            };
            pages.upgrade().map(add_pages).is_some()
        });
    }
}

fn register_value<T>(registrations: &RefCell<Vec<Weak<T>>>, value: T) -> Rc<T> {
    let (mut registrations, value) = (registrations.borrow_mut(), Rc::new(value));
    registrations.retain(|it| it.strong_count() > 0);
    registrations.push(Rc::downgrade(&value));
    value
}

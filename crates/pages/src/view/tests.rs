//! The checks of a transaction's base, which no correct use of a view reaches.

use std::task::{Context, Poll};
use tenure_protocol::outcome::RecordOrigin;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tenure_runtime::memory::NodeMemory;

use super::*;
use crate::{PageCache, Storage};

struct NullStorage;

impl Storage for NullStorage {
    fn fetch_pages(
        &self,
        _: Vec<PageNumber>,
        _: Lsn,
        _: Lsn,
    ) -> LocalBoxFuture<'static, Result<Vec<Bytes>, SqlError>> {
        Box::pin(std::future::pending())
    }

    fn append_record(&self, _: Bytes, _: RecordOrigin) {}

    fn poll_write_capacity(&self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Ready(())
    }
}

pub(crate) fn create_store() -> Rc<PageStore> {
    static NODE_MEMORY: NodeMemory = NodeMemory::new(usize::MAX, usize::MAX);
    let cache = PageCache::new(Lsn::ZERO, 0, 64 << 20, &NODE_MEMORY);
    let store = Rc::new(PageStore::new(
        cache,
        Rc::new(NullStorage),
        &Limits::default(),
        |_| {},
    ));
    commit_page(&store, Lsn::ZERO, 1).unwrap();
    store
}

fn commit_page(store: &PageStore, base_lsn: Lsn, byte: u8) -> Result<(), SqlError> {
    let pages = BTreeMap::from([(2, StampedPage::copy_from(&[byte; PAGE_SIZE]))]);
    store.publish_commit(
        store.prepare_commit(base_lsn, pages.iter(), 2)?,
        pages,
        RecordOrigin::default,
    )
}

#[test]
fn commit_on_a_replaced_version_is_not_published() {
    let store = create_store();
    store.append_empty_record(RecordOrigin::Internal);
    commit_page(&store, Lsn(1), 2).unwrap();
    let error = commit_page(&store, Lsn(2), 3).unwrap_err();
    assert_eq!(error.state, SqlState::INTERNAL_ERROR);
    assert_eq!(store.get_head().lsn, Lsn(3));
}

#[test]
fn view_that_moves_under_a_shared_lock_refuses_reads_and_writes() {
    for move_view in [PageView::open_snapshot, PageView::allow_writes] {
        let store = create_store();
        let view = PageView::new(store.clone(), Limits::default());
        let (offset, mut page) = (PAGE_SIZE as u64, [0; PAGE_SIZE]);
        view.open_snapshot();
        view.begin_read();
        view.read(offset, &mut page).unwrap();
        commit_page(&store, Lsn(1), 2).unwrap();
        move_view(&view);
        assert!(view.read(offset, &mut page).is_err() && view.write(offset, &page).is_err());
        view.end_read();
        view.begin_read();
        view.read(offset, &mut page).unwrap();
        assert_eq!(page[0], 2);
    }
}

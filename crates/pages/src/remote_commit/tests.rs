//! The checks of a join, which no parts of different B-trees reach.

use super::*;
use crate::view::tests::create_store;

/// Each part writes the first of its lists and frees the second. Page 2 is the last.
fn join_parts(parts: &[(&[PageNumber], &[PageNumber])]) -> Result<RemoteCommit, SqlError> {
    let store = create_store();
    let base = store.get_head();
    let base_pages = RemotePages::from_shared(store.share_pages().unwrap(), base.lsn);
    let create_part = |(written_numbers, freed_numbers): &(&[_], &[_])| {
        let pages =
            (written_numbers.iter()).map(|it| (*it, StampedPage::copy_from(&[9; PAGE_SIZE])));
        CommitPart {
            freed_numbers: freed_numbers.to_vec(),
            ..CommitPart::compare_pages(pages, (base, &base_pages), (2, usize::MAX)).unwrap()
        }
    };
    let parts = Vec::from_iter(parts.iter().map(create_part));
    SharedFreeList::new(base).join_parts(parts, (&store, &base_pages), None)
}

#[test]
fn parts_that_touch_one_page_are_not_joined() {
    assert_eq!(
        join_parts(&[(&[2], &[]), (&[], &[])]).unwrap().part_count,
        1
    );
    let cases: [(&[(&[_], &[_])], _); 4] = [
        (&[(&[2], &[]), (&[2], &[])], "is in two parts"),
        (&[(&[2], &[]), (&[], &[2])], "is freed and written"),
        (&[(&[], &[2]), (&[], &[2])], "is freed twice"),
        (&[(&[4], &[])], "follows a missing one"),
    ];
    for (parts, expected) in cases {
        let error = join_parts(parts).err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

//! The history of deleted and moved rows, at its bounds and through a transfer.

use bytes::Bytes;
use tenure_protocol::Lsn;
use tenure_transaction::{
    CommitIndex, Key, Removal, RemovedRow, RowLocation, RowWrite, TreeId, TreeSchema,
};

const TABLE: TreeSchema = TreeSchema {
    id: TreeId(2),
    table: TreeId(2),
    key_fields: Vec::new(),
    unique_field_count: 0,
};
const LAST_ROWID: u8 = 100;

fn encode_rowid(rowid: u8) -> Bytes {
    vec![2, 1, rowid].into()
}

/// The commit at LSN `n` moves a large row from rowid `n - 1` to `n`.
fn create_index() -> CommitIndex {
    let mut index = CommitIndex::default();
    for rowid in 1..=LAST_ROWID {
        let (tree, key, lsn) = (
            TABLE.id,
            Key::from_rowid(i64::from(rowid) - 1),
            Lsn(rowid.into()),
        );
        let write = RowWrite {
            tree,
            key: key.clone(),
            old_record: Some(vec![0; 2000].into()),
            new_record: None,
            removal: None,
        };
        let removal = Removal::Moved(encode_rowid(rowid).into());
        (index.removals).record_removals(lsn, vec![RemovedRow { tree, key, removal }]);
        index.record_commit(lsn, [&write], []);
    }
    index
}

fn locate_first_row(index: &CommitIndex) -> RowLocation {
    index.locate_row(&TABLE, &Key::from_rowid(0), Lsn::ZERO)
}

#[test]
fn removals_outlast_their_commits_and_move_in_parts() {
    let expected = RowLocation::Moved {
        key: Key::from_rowid(LAST_ROWID.into()),
        key_record: encode_rowid(LAST_ROWID),
    };
    for part_count in [0, 1, 10, 30, 200] {
        let (mut index, mut copy, mut lsn) = (create_index(), CommitIndex::default(), Lsn::ZERO);
        index.shrink_to(50_000);
        assert!(index.has_tree_changed(TABLE.id, Lsn(50)));
        for mut size in std::iter::repeat_n(1000, part_count).chain([usize::MAX]) {
            copy.import(index.export_since(&mut lsn, &mut size))
                .unwrap();
        }
        assert_eq!(locate_first_row(&copy), expected);
        assert_eq!(copy.get_size(), index.get_size());
        copy.remove_before(lsn);
        assert_eq!(copy.get_size(), 0);
    }
}

#[test]
fn evicted_removal_makes_the_location_unknown() {
    let mut index = create_index();
    index.shrink_to(1000);
    assert_eq!(locate_first_row(&index), RowLocation::Unknown);
}

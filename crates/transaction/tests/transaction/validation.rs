//! Read sets and the commit index against a list of all commits.

use bytes::Bytes;
use proptest::prelude::*;
use tenure_protocol::Lsn;
use tenure_transaction::{
    CommitIndex, FieldCondition, FieldFormat, FieldSet, Key, KeyRange, KeyValue, LockMode, Read,
    ReadSet, RowFilter, RowWrite, TreeId, encode_field,
};

type Row = [u8; 2];

#[derive(Clone, Debug)]
struct ModelWrite {
    tree: u32,
    rowid: i64,
    old_row: Option<Row>,
    new_row: Option<Row>,
}

/// Selects the first field, or both, of the rows whose first field has any or one value.
#[derive(Clone, Debug)]
struct ModelRead {
    tree: u32,
    rowids: std::ops::RangeInclusive<i64>,
    first_value: Option<u8>,
    reads_second_field: bool,
}

impl ModelWrite {
    fn to_write(&self) -> RowWrite {
        let encode_row = |[first, second]: Row| Bytes::from(vec![3, 1, 1, first, second]);
        RowWrite {
            tree: TreeId(self.tree),
            key: Key::from_rowid(self.rowid),
            old_record: self.old_row.map(encode_row),
            new_record: self.new_row.map(encode_row),
            removal: None,
        }
    }
}

impl ModelRead {
    fn to_read(&self) -> Read {
        let create_condition = |value: u8| {
            let mut key = Vec::new();
            encode_field(
                &mut key,
                KeyValue::Integer(value.into()),
                FieldFormat::default(),
            );
            vec![FieldCondition {
                field_index: Some(0),
                ranges: vec![KeyRange::with_prefix(&key)],
            }]
            .into()
        };
        Read {
            tree: TreeId(self.tree),
            range: KeyRange {
                start: Key::from_rowid(*self.rowids.start()),
                end: Some(Key::from_rowid(*self.rowids.end()).to_prefix_end()),
            },
            filter: RowFilter {
                fields: FieldSet(if self.reads_second_field { 0b11 } else { 0b01 }),
                conditions: self.first_value.map(create_condition),
            },
        }
    }

    fn is_changed_by(&self, write: &ModelWrite) -> bool {
        let select = |row: Option<Row>| {
            let row = row.filter(|row| self.first_value.is_none_or(|value| value == row[0]));
            row.map(|row| (row[0], self.reads_second_field.then_some(row[1])))
        };
        self.tree == write.tree
            && self.rowids.contains(&write.rowid)
            && select(write.old_row) != select(write.new_row)
    }
}

fn generate_write() -> impl Strategy<Value = ModelWrite> {
    let generate_row = || prop::option::weighted(0.8, prop::array::uniform2(0..3u8));
    (0..2u32, -300..300i64, generate_row(), generate_row())
        .prop_map(|(tree, rowid, old_row, new_row)| ModelWrite {
            tree,
            rowid,
            old_row,
            new_row,
        })
        .prop_filter("a write has a row", |it| {
            it.old_row.or(it.new_row).is_some()
        })
}

fn generate_read() -> impl Strategy<Value = ModelRead> {
    let length = prop_oneof![9 => Just(0), 1 => 0..20i64];
    (
        0..2u32,
        -300..300i64,
        length,
        prop::option::of(0..3u8),
        any::<bool>(),
    )
        .prop_map(
            |(tree, start, length, first_value, reads_second_field)| ModelRead {
                tree,
                rowids: start..=start + length,
                first_value,
                reads_second_field,
            },
        )
}

fn create_read_set(reads: &[ModelRead]) -> ReadSet {
    let mut read_set = ReadSet::default();
    for statement in reads.chunks(20) {
        let mut statement_reads = ReadSet::default();
        statement
            .iter()
            .for_each(|read| statement_reads.add_read(read.to_read()));
        read_set.append(statement_reads);
    }
    postcard::from_bytes_exact(&postcard::to_vec(&read_set).unwrap()).unwrap()
}

proptest! {
    /// Each commit has its writes, and shares the key of the previous commit's first write.
    #[test]
    fn commit_index_agrees_with_the_list_of_commits(
        commits in prop::collection::vec(prop::collection::vec(generate_write(), 1..12), 2..60),
        reads in prop::collection::vec(generate_read(), 1..40),
        oldest_snapshot in 0..20usize,
    ) {
        let (mut index, mut moved_index) = (CommitIndex::default(), CommitIndex::default());
        let get_shared = |number: usize| &commits[number.saturating_sub(1)][0];
        for (number, writes) in commits.iter().enumerate() {
            let (writes, shared) = (Vec::from_iter(writes.iter().map(ModelWrite::to_write)), get_shared(number).to_write());
            index.record_commit(Lsn(number as u64 + 1), &writes, [(shared.tree, shared.key, LockMode::KeyShare)]);
            index.remove_before(Lsn(oldest_snapshot.min(number / 2) as u64));
            let delta = postcard::to_vec(&index.export_since(&mut Lsn(number as u64), &mut 1)).unwrap();
            moved_index.import(postcard::from_bytes_exact(&delta).unwrap()).unwrap();
        }
        prop_assert!(CommitIndex::default().import(index.export_since(&mut Lsn(0), &mut 1_000_000)).is_ok());
        // One index has only the keys of its older commits, and has moved to another writer in that state.
        let (mut key_index, mut moved_key_index) = (CommitIndex::default(), CommitIndex::default());
        key_index.import(index.export_since(&mut Lsn(0), &mut 1_000_000)).unwrap();
        key_index.evict_commits(index.get_size() / 2, usize::MAX);
        let mut exported_lsn = Lsn(0);
        while key_index.count_keys_since(exported_lsn) > 0 {
            moved_key_index.import(key_index.export_since(&mut exported_lsn, &mut 1)).unwrap();
        }
        let max_size = index.get_size() / 2;
        index.shrink_to(max_size);
        prop_assert!(index.get_size() <= max_size);
        let read_set = create_read_set(&reads);
        for snapshot in 0..=commits.len() {
            let check_answer = |expected: bool, expected_by_key: bool, ask: &dyn Fn(&CommitIndex, Lsn) -> bool| {
                let [exact, coarse] = [&moved_index, &index].map(|it| ask(it, Lsn(snapshot as u64)));
                assert!(exact == expected || exact && snapshot < oldest_snapshot);
                assert!(coarse || !expected);
                let by_key = ask(&key_index, Lsn(snapshot as u64));
                assert_eq!(by_key, ask(&moved_key_index, Lsn(snapshot as u64)));
                assert!(by_key || !expected);
                assert!(!by_key || expected_by_key || snapshot < oldest_snapshot);
            };
            let iter_new_writes = || commits[snapshot..].iter().flatten();
            let is_changed = iter_new_writes().any(|write| reads.iter().any(|it| it.is_changed_by(write)));
            let has_written_key = iter_new_writes()
                .any(|write| reads.iter().any(|it| it.tree == write.tree && it.rowids.contains(&write.rowid)));
            check_answer(is_changed, has_written_key, &|index, since| index.has_changed(&read_set, since));
            for probe in commits.iter().map(|writes| &writes[0]) {
                let has_key = |write: &&ModelWrite| (write.tree, write.rowid) == (probe.tree, probe.rowid);
                let is_written = iter_new_writes().any(|it| has_key(&it));
                let is_shared = (snapshot..commits.len()).any(|it| has_key(&get_shared(it)));
                for (mode, expected) in [
                    (LockMode::KeyShare, iter_new_writes().filter(has_key).any(|it| it.new_row.is_none())),
                    (LockMode::Exclusive, is_written),
                    (LockMode::Delete, is_written || is_shared),
                ] {
                    let key = Key::from_rowid(probe.rowid);
                    check_answer(expected, expected, &|index, since| index.is_stale(TreeId(probe.tree), &key, mode, since));
                }
            }
        }
    }

    #[test]
    fn coarsened_read_set_misses_no_write(
        reads in prop::collection::vec(generate_read(), 20..200),
        writes in prop::collection::vec(generate_write(), 100),
        divisor in 2..8usize,
    ) {
        let exact_set = create_read_set(&reads);
        let mut coarse_set = exact_set.clone();
        coarse_set.shrink_to(exact_set.get_size() / divisor);
        prop_assert!(coarse_set.get_size() <= exact_set.get_size() / divisor);
        for write in writes {
            let expected = reads.iter().any(|read| read.is_changed_by(&write));
            prop_assert_eq!(exact_set.is_affected_by(&write.to_write()), expected);
            prop_assert!(coarse_set.is_affected_by(&write.to_write()) || !expected);
        }
    }
}

#[test]
fn read_set_and_commit_index_bound_their_sizes() {
    let (mut read_set, mut index) = (ReadSet::default(), CommitIndex::default());
    for rowid in 1..=3_000_000 {
        let write = ModelWrite {
            tree: 2,
            rowid,
            old_row: None,
            new_row: Some([0, 0]),
        }
        .to_write();
        if rowid % 10 == 0 {
            read_set.add_range(write.tree, KeyRange::with_prefix(&write.key));
        }
        index.record_commit(Lsn(rowid as u64), [&write], []);
    }
    assert!(read_set.get_size() <= 16 << 20 && index.get_size() <= 192 << 20);
    assert!(index.is_stale(TreeId(2), &Key::from_rowid(1), LockMode::Write, Lsn::ZERO));
    assert!(!index.is_stale(TreeId(3), &Key::from_rowid(1), LockMode::Write, Lsn::ZERO));
    assert!(index.has_changed(&read_set, Lsn(2_999_999)));
    assert!(!index.has_changed(&read_set, Lsn(3_000_000)));
}

#[test]
fn snapshot_before_280_000_commits_has_no_false_conflict() {
    const KEYS_PER_COMMIT: i64 = 6;
    let (mut index, record) = (CommitIndex::default(), Bytes::from(vec![0; 100]));
    let create_write = |number: i64| RowWrite {
        tree: TreeId(2),
        key: Key::from_rowid(2 * number),
        old_record: Some(record.clone()),
        new_record: Some(record.clone()),
        removal: None,
    };
    for commit in 0..280_000 {
        let numbers = commit * KEYS_PER_COMMIT..(commit + 1) * KEYS_PER_COMMIT;
        let writes = Vec::from_iter(numbers.map(create_write));
        index.record_commit(Lsn(1 + commit as u64 / 10), &writes, []);
    }
    for (rowid, is_written) in [(0, true), (1, false), (1_000_000, true), (1_000_001, false)] {
        let key = Key::from_rowid(rowid);
        let mut reads = ReadSet::default();
        reads.add_range(TreeId(2), KeyRange::with_prefix(&key));
        assert_eq!(index.has_changed(&reads, Lsn::ZERO), is_written);
        let is_stale = index.is_stale(TreeId(2), &key, LockMode::Write, Lsn::ZERO);
        assert_eq!(is_stale, is_written);
    }
    for (end, is_written) in [(0, false), (1, true)] {
        let mut reads = ReadSet::default();
        let (start, end) = (Key::from_rowid(-5), Some(Key::from_rowid(end)));
        reads.add_range(TreeId(2), KeyRange { start, end });
        assert_eq!(index.has_changed(&reads, Lsn::ZERO), is_written);
    }
    index.remove_before(Lsn(28_000));
    assert_eq!(index.get_size(), 0);
}

#[test]
fn large_commit_index_finds_each_write_and_is_trimmed_gradually() {
    let mut index = CommitIndex::default();
    for rowid in 1..=2000 {
        let write = ModelWrite {
            tree: 2,
            rowid,
            old_row: None,
            new_row: Some([0, 0]),
        };
        index.record_commit(Lsn(rowid as u64), [&write.to_write()], []);
    }
    for rowid in 1..=2000 {
        let point = KeyRange::with_prefix(&Key::from_rowid(rowid));
        let range = KeyRange {
            start: Key::default(),
            ..point.clone()
        };
        for range in [point, range] {
            let mut reads = ReadSet::default();
            reads.add_range(TreeId(2), range);
            assert!(index.has_changed(&reads, Lsn(rowid as u64 - 1)));
            assert!(!index.has_changed(&reads, Lsn(rowid as u64)));
        }
    }
    let initial_size = index.get_size();
    index.remove_before(Lsn(1999));
    assert!((initial_size / 2..initial_size).contains(&index.get_size()));
    index.remove_before(Lsn(2000));
    assert_eq!(index.get_size(), 0);
}

#[test]
fn filter_takes_a_missing_field_as_changed_and_matching() {
    let read = ModelRead {
        tree: 2,
        rowids: 1..=1,
        first_value: Some(7),
        reads_second_field: false,
    };
    let mut write = ModelWrite {
        tree: 2,
        rowid: 1,
        old_row: Some([0, 0]),
        new_row: Some([0, 1]),
    }
    .to_write();
    assert!(!read.to_read().is_affected_by(&write));
    write.old_record.as_mut().unwrap().truncate(3);
    assert!(read.to_read().is_affected_by(&write));
}

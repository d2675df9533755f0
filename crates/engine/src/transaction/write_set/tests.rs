//! Compares both indexes with a comparison of every write with every lock, and counts their work.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_protocol::Revision;
use tenure_sql::Value;

use super::*;
use crate::locks::{COMPARISON_COUNT, ColumnFilter, Key, KeyFilter, LockRequest};

const TABLE: &[u8] = b"line";
const MAX_LOCKED_ROW_COUNT: usize = 64;
const HOLDER: SessionId = SessionId {
    gateway: Revision(1),
    sequence: 1,
};
const OTHER: SessionId = SessionId {
    sequence: 2,
    ..HOLDER
};

fn create_key(value: i64) -> Key {
    Key::from_value(&Value::Integer(value))
}

fn create_write(rowid: i64, is_insert: bool, images: [&[i64]; 2]) -> RowWrite {
    let table = TableKey::new(TABLE);
    RowWrite {
        row: RowKey { table, rowid },
        is_insert,
        images: images.map(|image| image.iter().copied().map(create_key).collect()),
    }
}

fn create_range(filters: impl IntoIterator<Item = (Option<usize>, KeyFilter)>) -> LockTarget {
    let create_filter = |(column_index, keys)| ColumnFilter { column_index, keys };
    LockTarget::Range(
        TableKey::new(TABLE),
        filters.into_iter().map(create_filter).collect(),
    )
}

fn append_writes(write_set: &mut WriteSet, rows: Vec<RowWrite>) {
    let summary = WriteSummary {
        tables: vec![TableKey::new(TABLE)],
        ..WriteSummary::default()
    };
    write_set.append(WriteSet::from_parts(rows, summary));
}

#[test]
fn indexes_find_what_comparing_all_pairs_finds() {
    for seed in 0..20 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut draw_number = |limit: i64| random.random_range(0..limit);
        let (locks, mut write_set, mut targets) = <(LockTable, WriteSet, Vec<_>)>::default();
        for _ in 0..200 {
            let (column, start) = (
                [None, Some(0), Some(1)][draw_number(3) as usize],
                draw_number(600),
            );
            let [low, high] = [start, start + draw_number(8)].map(create_key);
            let mut filters = match draw_number(8) {
                0 => vec![(column, KeyFilter::AtLeast(low))],
                1..4 => vec![
                    (column, KeyFilter::AtLeast(low)),
                    (column, KeyFilter::AtMost(high)),
                ],
                _ => vec![(column, KeyFilter::OneOf(vec![low, high]))],
            };
            if draw_number(2) == 0 {
                filters.push((Some(2), KeyFilter::OneOf(vec![create_key(draw_number(2))])));
            }
            let target = create_range(filters);
            let [old, new] = [(); 2].map(|()| [600, 600, 2].map(&mut draw_number));
            let write = match draw_number(200) {
                0 => create_write(1 + draw_number(600), true, [&[], &[]]),
                1..100 => create_write(1 + draw_number(600), true, [&[], &new]),
                _ => create_write(1 + draw_number(600), false, [&old, &new]),
            };
            append_writes(&mut write_set, vec![write.clone()]);
            assert!(locks.try_acquire(HOLDER, &LockRequest::for_own_write(target.clone())));
            targets.push(target.clone());

            let covered =
                Vec::from_iter(write_set.rows.iter().filter(|it| target.covers_write(it)));
            assert_eq!(write_set.has_write_in(&target), !covered.is_empty());
            let rows =
                BTreeSet::from_iter(covered.iter().filter(|it| !it.is_insert).map(|it| it.row));
            let expected = (rows.len() <= MAX_LOCKED_ROW_COUNT).then(|| Vec::from_iter(rows));
            assert_eq!(
                write_set.list_changed_rows(&target, MAX_LOCKED_ROW_COUNT),
                expected
            );
            let mut single_write = WriteSet::default();
            append_writes(&mut single_write, vec![write]);
            assert_blocking_targets(&single_write, &locks, &targets);
        }
        assert_blocking_targets(&write_set, &locks, &targets);
        locks.release_all_locks(HOLDER);
        assert!(!locks.has_multi_row_lock(TableKey::new(TABLE)));
    }
}

fn assert_blocking_targets(write_set: &WriteSet, locks: &LockTable, targets: &[LockTarget]) {
    let covers_any = |target: &&LockTarget| write_set.rows.iter().any(|it| target.covers_write(it));
    let expected = FxHashSet::from_iter(targets.iter().filter(covers_any));
    let actual = write_set.list_blocking_targets(locks, OTHER);
    assert_eq!(actual.len(), expected.len());
    assert_eq!(FxHashSet::from_iter(&actual), expected);
}

#[test]
fn comparisons_grow_with_the_sum_of_locks_and_writes() {
    const ORDER_COUNT: i64 = 5000;
    let (locks, mut write_set) = <(LockTable, WriteSet)>::default();
    let tenant = (Some(0), KeyFilter::OneOf(vec![create_key(7)]));
    for order in 1..=ORDER_COUNT {
        let [low, high] = [4 * order, 4 * order + 1].map(create_key);
        let target = create_range(match order % 2 {
            0 => vec![tenant.clone(), (Some(1), KeyFilter::OneOf(vec![low]))],
            _ => vec![
                tenant.clone(),
                (Some(1), KeyFilter::AtLeast(low)),
                (Some(1), KeyFilter::AtMost(high)),
            ],
        });
        assert!(!write_set.has_write_in(&target));
        assert!(locks.try_acquire(HOLDER, &LockRequest::for_own_write(target)));
        let write = create_write(order, true, [&[], &[7, 4 * order + 2]]);
        assert!(!write_set.has_insert_in(&LockTarget::Row(write.row)));
        assert_eq!(locks.find_blocking_target(OTHER, &write, |_| true), None);
        append_writes(&mut write_set, vec![write]);
    }
    assert_eq!(write_set.list_blocking_targets(&locks, OTHER), []);
    append_writes(
        &mut write_set,
        vec![create_write(0, true, [&[], &[]]); 1000],
    );
    assert_eq!(write_set.list_blocking_targets(&locks, HOLDER), []);
    assert_eq!(
        write_set.list_blocking_targets(&locks, OTHER).len() as i64,
        ORDER_COUNT
    );
    assert!(COMPARISON_COUNT.get() < 100 * ORDER_COUNT);
}

//! Conflicts, the order of grants, and the ways in which a deadlock ends.

use bytes::Bytes;
use tenure_protocol::{Revision, SessionId};
use tenure_transaction::LockMode::*;
use tenure_transaction::WaitOutcome::{Abandoned, Deadlock, Granted};
use tenure_transaction::{
    Key, KeyRange, LockKind, LockMode, LockRequest, LockTable, LockTarget, Read, ReadSet, RowWrite,
    TableMode, TreeId, WaitOutcome,
};

const TREE: TreeId = TreeId(2);
pub const ROW_MODES: [LockMode; 7] = [
    KeyShare,
    Share,
    NoKeyExclusive,
    Exclusive,
    Insert,
    Write,
    Delete,
];

pub fn create_session(index: usize) -> SessionId {
    SessionId {
        gateway: Revision(1),
        sequence: index as u64,
    }
}

pub fn create_row_request(rowid: i64, mode: LockMode) -> LockRequest {
    LockRequest::new(
        LockTarget::Key(TREE, Key::from_rowid(rowid)),
        mode,
        LockKind::Transaction,
    )
}

/// Returns `None` if the session waits.
fn acquire(table: &mut LockTable, index: usize, request: &LockRequest) -> Option<WaitOutcome> {
    table.start_wait(create_session(index), request, false);
    table.take_outcome(create_session(index))
}

/// Returns the sessions that get a lock.
fn commit(table: &mut LockTable, index: usize) -> Vec<u64> {
    table.take_woken_sessions();
    table.release_transaction_locks(create_session(index));
    table
        .take_woken_sessions()
        .iter()
        .map(|id| id.sequence)
        .collect()
}

/// Has a row for each requested mode, with an `X` for each held mode that it waits for.
fn format_conflicts(requests: &[LockRequest]) -> Vec<String> {
    let format_conflict = |held, requested| {
        let mut table = LockTable::default();
        acquire(&mut table, 0, held);
        acquire(&mut table, 1, requested).map_or('X', |_| '.')
    };
    (requests.iter())
        .map(|requested| {
            requests
                .iter()
                .map(|held| format_conflict(held, requested))
                .collect()
        })
        .collect()
}

#[test]
fn modes_conflict_as_in_postgres() {
    use TableMode as Table;
    let row_modes = ROW_MODES.into_iter().chain([DuplicateCheck]);
    assert_eq!(
        format_conflicts(&Vec::from_iter(
            row_modes.map(|mode| create_row_request(1, mode))
        )),
        [
            "...X..X.", "..XXXXX.", ".XXXXXX.", "XXXXXXX.", ".XXXXXX.", ".XXXXXX.", "XXXXXXX.",
            "....XXX."
        ]
    );
    let table_modes = [
        Table::AccessShare,
        Table::RowShare,
        Table::RowExclusive,
        Table::ShareUpdateExclusive,
        Table::Share,
        Table::ShareRowExclusive,
        Table::Exclusive,
        Table::AccessExclusive,
    ];
    assert_eq!(
        format_conflicts(&table_modes.map(|mode| LockRequest::for_table(TREE, mode))),
        [
            ".......X", "......XX", "....XXXX", "...XXXXX", "..XX.XXX", "..XXXXXX", ".XXXXXXX",
            "XXXXXXXX"
        ]
    );
}

#[test]
fn row_lock_also_locks_its_table_and_the_database() {
    let mut table = LockTable::default();
    acquire(
        &mut table,
        0,
        &LockRequest::for_key(TREE, TreeId(3), Key::default(), Write),
    );
    assert_eq!(
        acquire(
            &mut table,
            1,
            &LockRequest::for_table(TREE, TableMode::Share)
        ),
        None
    );
    assert_eq!(
        acquire(&mut table, 2, &LockRequest::for_database(true)),
        None
    );
    assert_eq!(commit(&mut table, 0), [1]);
    assert_eq!(commit(&mut table, 1), [2]);
}

#[test]
fn sharers_pass_a_waiter_only_until_its_first_holders_finish() {
    let mut table = LockTable::default();
    let [shared, exclusive] = [Share, Exclusive].map(|mode| create_row_request(1, mode));
    acquire(&mut table, 0, &shared);
    assert_eq!(acquire(&mut table, 1, &exclusive), None);
    assert_eq!(acquire(&mut table, 2, &shared), Some(Granted));
    assert!(commit(&mut table, 0).is_empty());
    // The repeated request keeps its position.
    for (index, request) in [(3, &shared), (4, &exclusive), (5, &shared), (1, &exclusive)] {
        assert_eq!(acquire(&mut table, index, request), None);
    }
    let grants = [2, 1, 3, 5].map(|index| commit(&mut table, index));
    assert_eq!(grants, [&[1][..], &[3, 5], &[], &[4]]);
}

#[test]
fn undone_statement_gives_up_its_locks_in_a_deadlock() {
    for (is_earlier_statement, expected) in [(false, Granted), (true, Deadlock)] {
        let mut table = LockTable::default();
        let [first, second] = [1, 2].map(|rowid| create_row_request(rowid, Write));
        acquire(&mut table, 0, &first);
        acquire(&mut table, 1, &second);
        if is_earlier_statement {
            table.finish_statement(create_session(0));
        }
        table.start_wait(create_session(0), &second, true);
        assert_eq!(acquire(&mut table, 1, &first), Some(expected));
        assert_eq!(commit(&mut table, 1), [0]);
    }
}

#[test]
fn transaction_that_becomes_exclusive_overtakes_one_that_waits_for_it() {
    let mut table = LockTable::default();
    let row = LockRequest::for_key(TREE, TREE, Key::from_rowid(1), Write);
    acquire(&mut table, 0, &row);
    assert_eq!(acquire(&mut table, 1, &row), None);
    assert_eq!(
        acquire(&mut table, 0, &LockRequest::for_database(true)),
        Some(Granted)
    );
    assert!(table.is_waiting(create_session(1)) && table.is_overtaken(create_session(1)));
    assert_eq!(commit(&mut table, 0), [1]);
}

#[test]
fn read_locks_delay_writes_until_a_deadlock() {
    let (mut table, mut reads) = (LockTable::default(), ReadSet::default());
    let [first, second, late] = [0, 1, 2].map(create_session);
    let write = RowWrite {
        tree: TREE,
        key: Key::from_rowid(1),
        old_record: None,
        new_record: Some(Bytes::new()),
        removal: None,
    };
    reads.add_range(TREE, KeyRange::all());
    for session in [first, second] {
        table.lock_read(
            session,
            &Read::new(TREE, KeyRange::all()),
            LockKind::Optional,
        );
    }
    let request = table.delay_write(first, &write).unwrap();
    assert_eq!(acquire(&mut table, 0, &request), None);
    let request = table
        .find_delayed_write(late, &reads, LockKind::Optional)
        .unwrap();
    assert_eq!(acquire(&mut table, 2, &request), None);
    let request = table.delay_write(second, &write).unwrap();
    assert_eq!(acquire(&mut table, 1, &request), Some(Abandoned));
    assert_eq!(table.delay_write(second, &write), None);
    assert_eq!(commit(&mut table, 1), [0]);
    assert_eq!(table.delay_write(first, &write), None);
    assert_eq!(commit(&mut table, 0), [2]);
}

#[test]
fn resumed_waiter_keeps_its_new_locks_and_finds_the_deadlock_that_they_cause() {
    let [first, second] = [1, 2].map(|rowid| create_row_request(rowid, Write));
    let (mut table, shared) = (LockTable::default(), create_row_request(2, Share));
    acquire(&mut table, 1, &first);
    table.start_wait(create_session(0), &first, true);
    table.resume_statement(create_session(0));
    let mut copy = table.clone();
    assert!(copy.try_acquire(create_session(0), &second));
    assert_eq!(acquire(&mut copy, 1, &second), Some(Deadlock));

    acquire(&mut table, 2, &shared);
    assert_eq!(acquire(&mut table, 1, &second), None);
    assert!(table.try_acquire(create_session(0), &shared));
    assert_eq!(acquire(&mut table, 0, &first), Some(Deadlock));
}

#[test]
fn waiter_that_bypasses_the_queue_is_blocked_only_by_holders() {
    let mut table = LockTable::default();
    for (index, mode) in [
        (0, Write),
        (1, KeyShare),
        (2, Delete),
        (1, Write),
        (3, Write),
    ] {
        acquire(&mut table, index, &create_row_request(1, mode));
    }
    assert_eq!(
        table.list_blocking_sessions(create_session(1)),
        [create_session(0)]
    );
    assert_eq!(
        table.list_blocking_sessions(create_session(3)),
        [0, 1, 2].map(create_session)
    );
}

#[test]
fn exemption_from_a_read_lock_ends_with_the_transaction_of_the_writer() {
    let (mut table, [reader, writer]) = (LockTable::default(), [0, 1].map(create_session));
    let write = RowWrite {
        tree: TREE,
        key: Key::from_rowid(1),
        old_record: None,
        new_record: Some(Bytes::new()),
        removal: None,
    };
    table.lock_read(
        reader,
        &Read::new(TREE, KeyRange::all()),
        LockKind::Optional,
    );
    let request = table.delay_write(writer, &write).unwrap();
    assert_eq!(acquire(&mut table, 1, &request), None);
    table.abandon_wait(writer);
    assert_eq!(table.find_reader(writer, &write), None);
    commit(&mut table, 1);
    assert_eq!(table.find_reader(writer, &write), Some(reader));
    assert!(table.was_deadlocked(reader));
}

//! Each violation in its smallest history, beside the nearest valid history.

use tenure_checker::Outcome::{Aborted, Committed, Unknown};
use tenure_checker::ViolationKind::{self, *};
use tenure_checker::{
    History, Isolation, Key, Operation, Outcome, Transaction, Value, check_history, check_isolation,
};

/// Invoke time, complete time, outcome and operations.
type Row = (u64, u64, Outcome, Vec<Operation>);

fn build_append(key: Key, value: Value) -> Operation {
    Operation::Append {
        key,
        value,
        position: None,
    }
}

fn append_at(key: Key, value: Value, position: u64) -> Operation {
    Operation::Append {
        key,
        value,
        position: Some(position),
    }
}

fn build_read(key: Key, values: &[Value]) -> Operation {
    Operation::read_list(key, values.to_vec())
}

fn read_last(key: Key, length: u64, value: Value) -> Operation {
    Operation::Read {
        key,
        length,
        suffix: vec![value],
    }
}

fn create_history(rows: &[Row], final_read: Option<Vec<Operation>>) -> History {
    let create_transaction = |(invoke_ns, complete_ns, outcome, operations): Row| Transaction {
        session: 0,
        invoke_ns,
        complete_ns,
        outcome,
        operations,
    };
    History {
        transactions: rows.iter().cloned().map(create_transaction).collect(),
        final_read: final_read
            .map(|operations| create_transaction((100, 101, Committed, operations))),
    }
}

/// Asserts exactly the `expected` kinds, and returns the verdict's text.
#[track_caller]
fn assert_kinds(
    rows: &[Row],
    final_read: Option<Vec<Operation>>,
    expected: &[ViolationKind],
) -> String {
    let verdict = check_history(&create_history(rows, final_read));
    assert!(
        verdict.violation_counts.keys().eq(expected),
        "expected {expected:?}, got {verdict}"
    );
    verdict.to_string()
}

#[test]
fn lost_write() {
    for operation in [build_append(1, 7), append_at(1, 7, 1)] {
        let create_rows = |outcome| [(0, 1, outcome, vec![operation.clone()])];
        let text = assert_kinds(&create_rows(Committed), Some(vec![]), &[LostWrite]);
        assert!(
            text.contains("lacks the append of 7 to key 1 by T1"),
            "{text}"
        );
        assert_kinds(
            &create_rows(Committed),
            Some(vec![build_read(1, &[])]),
            &[LostWrite],
        );
        assert_kinds(
            &create_rows(Committed),
            Some(vec![build_read(1, &[7])]),
            &[],
        );
        assert_kinds(&create_rows(Unknown), Some(vec![]), &[]);
        assert_kinds(&create_rows(Unknown), Some(vec![build_read(1, &[7])]), &[]);
    }
}

#[test]
fn unknown_transaction_is_atomic_and_durable_once_seen() {
    let writer = (0, 1, Unknown, vec![build_append(1, 7), build_append(2, 8)]);
    assert_kinds(
        std::slice::from_ref(&writer),
        Some(vec![build_read(1, &[7])]),
        &[LostWrite],
    );
    let reader = (2, 3, Committed, vec![build_read(1, &[7])]);
    assert_kinds(&[writer, reader], Some(vec![]), &[LostWrite]);
}

#[test]
fn duplicated_write() {
    let rows = [
        (0, 1, Unknown, vec![build_append(1, 7)]),
        (0, 1, Unknown, vec![build_append(1, 8)]),
    ];
    assert_kinds(
        &rows,
        Some(vec![build_read(1, &[7, 7])]),
        &[DuplicatedWrite],
    );
    assert_kinds(&rows, Some(vec![read_last(1, 3, 7)]), &[DuplicatedWrite]);
    assert_kinds(
        &rows,
        Some(vec![read_last(1, u64::MAX, 7)]),
        &[DuplicatedWrite],
    );
    assert_kinds(&rows, Some(vec![read_last(1, 2, 7)]), &[]);
}

#[test]
fn skipped_version_needs_a_transaction_of_unknown_outcome() {
    for (outcome, expected) in [(Unknown, &[][..]), (Aborted, &[DuplicatedWrite])] {
        let rows = [
            (0, 1, outcome, vec![build_append(1, 7)]),
            (2, 3, Committed, vec![append_at(1, 8, 2)]),
        ];
        assert_kinds(&rows, Some(vec![read_last(1, 2, 8)]), expected);
    }
}

#[test]
fn stale_read() {
    for operation in [build_append(1, 7), append_at(1, 7, 1)] {
        for (outcome, invoke_ns, expected) in [
            (Committed, 6, &[StaleRead][..]),
            (Committed, 5, &[]),
            (Unknown, 6, &[]),
        ] {
            let rows = [
                (0, 5, outcome, vec![operation.clone()]),
                (invoke_ns, 9, Committed, vec![build_read(1, &[])]),
            ];
            assert_kinds(&rows, None, expected);
            assert_kinds(&rows, Some(vec![build_read(1, &[7])]), expected);
        }
    }
}

#[test]
fn transaction_that_rolls_back_may_miss_only_later_commits() {
    let append = (2, 3, Committed, vec![append_at(1, 7, 1)]);
    let create_reader = |invoke_ns| {
        (
            invoke_ns,
            9,
            Aborted,
            vec![build_read(2, &[]), build_read(1, &[])],
        )
    };
    assert_kinds(&[append.clone(), create_reader(1)], None, &[]);
    assert_kinds(&[append, create_reader(4)], None, &[StaleRead]);
}

#[test]
fn transaction_that_rolls_back_reads_one_durable_snapshot() {
    let append = (0, 9, Unknown, vec![build_append(1, 7)]);
    let reader = (1, 2, Aborted, vec![build_append(2, 8), build_read(1, &[7])]);
    assert_kinds(&[append.clone(), reader], Some(Vec::new()), &[LostWrite]);
    let reader = (1, 2, Aborted, vec![build_read(1, &[]), build_read(1, &[7])]);
    assert_kinds(&[append, reader], None, &[InternalInconsistency]);
}

#[test]
fn aborted_read() {
    let rows = [
        (0, 5, Aborted, vec![build_append(1, 7)]),
        (1, 2, Committed, vec![build_read(1, &[7])]),
    ];
    assert!(
        assert_kinds(&rows, None, &[DuplicatedWrite, AbortedRead])
            .contains("T1, which appended it, aborted")
    );
}

#[test]
fn intermediate_read() {
    let writer = (
        0,
        5,
        Committed,
        vec![build_append(1, 7), build_append(1, 8)],
    );
    assert_kinds(
        &[writer.clone(), (1, 2, Committed, vec![build_read(1, &[7])])],
        None,
        &[IntermediateRead],
    );
    assert_kinds(
        &[writer, (1, 2, Committed, vec![build_read(1, &[7, 8])])],
        None,
        &[],
    );
}

#[test]
fn two_writers_at_one_position() {
    let rows = [
        (0, 5, Committed, vec![append_at(1, 7, 1)]),
        (0, 5, Committed, vec![append_at(1, 8, 1)]),
    ];
    assert_kinds(&rows, None, &[ConflictingOrder]);
    assert_kinds(
        &rows,
        Some(vec![read_last(1, 1, 7)]),
        &[LostWrite, ConflictingOrder],
    );
}

#[test]
fn transaction_contradicts_itself() {
    let other = (0, 9, Committed, vec![append_at(1, 5, 1)]);
    for operations in [
        vec![build_append(1, 7), build_read(1, &[])],
        vec![build_append(1, 7), build_read(1, &[5])],
        vec![build_read(1, &[]), build_read(1, &[5])],
        vec![build_read(1, &[]), append_at(1, 7, 2)],
        vec![append_at(1, 7, 0)],
    ] {
        assert_kinds(
            &[other.clone(), (0, 9, Committed, operations)],
            None,
            &[InternalInconsistency],
        );
    }
    let future_read = [(
        0,
        9,
        Committed,
        vec![build_read(1, &[7]), build_append(1, 7)],
    )];
    assert_kinds(
        &future_read,
        None,
        &[DuplicatedWrite, InternalInconsistency],
    );
}

#[test]
fn dependency_cycles() {
    let write_cycle = [
        vec![append_at(1, 7, 1), append_at(2, 7, 2)],
        vec![append_at(1, 8, 2), append_at(2, 8, 1)],
    ];
    let circular_reads = [
        vec![build_append(1, 7), build_read(2, &[8])],
        vec![build_append(2, 8), build_read(1, &[7])],
    ];
    let read_skew = [
        vec![append_at(1, 7, 1), build_append(2, 8)],
        vec![build_read(1, &[]), build_read(2, &[8])],
    ];
    let write_skew = [
        vec![build_read(1, &[]), append_at(2, 7, 1)],
        vec![build_read(2, &[]), append_at(1, 8, 1)],
    ];
    for pair in [write_cycle, circular_reads, read_skew, write_skew] {
        assert_kinds(
            &pair.map(|operations| (0, 9, Committed, operations)),
            None,
            &[Cycle],
        );
    }
}

#[test]
fn serializable_history_that_contradicts_real_time() {
    let create_rows = |invoke_ns| {
        [
            (0, 20, Committed, vec![build_append(1, 7)]),
            (1, 5, Committed, vec![build_read(1, &[7])]),
            (invoke_ns, 9, Committed, vec![build_read(1, &[])]),
        ]
    };
    assert_kinds(&create_rows(4), None, &[]);
    let text = assert_kinds(&create_rows(6), None, &[Cycle]);
    for step in [
        "T1's append to key 1 was seen by T2",
        "T2 completed before T3 was invoked",
        "T3 read key 1 before T1's append",
    ] {
        assert!(text.contains(step), "{text}");
    }
    let future_read = [
        (0, 1, Committed, vec![build_read(1, &[7])]),
        (2, 3, Unknown, vec![build_append(1, 7)]),
    ];
    assert_kinds(&future_read, None, &[Cycle]);
}

#[test]
fn unwritten_value_and_malformed_history() {
    let writer = (0, 9, Committed, vec![build_append(1, 7)]);
    assert_kinds(
        &[writer.clone(), (0, 9, Committed, vec![build_read(1, &[8])])],
        None,
        &[WrongAnswer],
    );
    assert_kinds(&[writer.clone(), writer], None, &[MalformedHistory]);
    assert_kinds(
        &[(0, 9, Committed, vec![read_last(1, 0, 7)])],
        None,
        &[MalformedHistory],
    );
    assert_kinds(
        &[(9, 0, Committed, vec![])],
        None,
        &[Cycle, MalformedHistory],
    );
}

#[test]
fn json_lines_round_trip_and_errors_name_the_line() {
    let rows = [(
        0,
        1,
        Unknown,
        vec![build_append(1, u64::MAX), append_at(2, 8, 1)],
    )];
    let history = create_history(&rows, Some(vec![build_read(2, &[8])]));
    let mut bytes = Vec::new();
    history.write_json_lines(&mut bytes).unwrap();
    let text = String::from_utf8(bytes).unwrap();
    let parse =
        |text: &str| History::read_json_lines(text.as_bytes()).map_err(|error| error.to_string());
    assert_eq!(
        parse(&format!("\u{feff}{}", text.replace('\n', "\r\n\r\n"))),
        Ok(history)
    );
    assert_eq!(
        parse(&text.repeat(2)),
        Err("line 3 follows the final read".into())
    );
    assert!(
        parse("\n{}")
            .unwrap_err()
            .starts_with("line 2 is not a transaction")
    );
}

#[test]
fn each_isolation_level_rejects_exactly_its_anomalies() {
    let writer = || vec![append_at(1, 7, 1), append_at(2, 8, 1)];
    // The number of levels that reject the transactions, counted from the strictest.
    let cases = [
        (
            "write skew",
            1,
            vec![
                vec![build_read(2, &[]), append_at(1, 7, 1)],
                vec![build_read(1, &[]), append_at(2, 8, 1)],
            ],
        ),
        (
            "lost update",
            2,
            vec![
                vec![append_at(1, 7, 1)],
                vec![build_read(1, &[]), append_at(1, 8, 2)],
            ],
        ),
        (
            "write after the snapshot",
            2,
            vec![writer(), vec![build_read(1, &[]), append_at(2, 9, 2)]],
        ),
        (
            "nonrepeatable read",
            2,
            vec![writer(), vec![build_read(1, &[]), build_read(1, &[7])]],
        ),
        (
            "read skew",
            2,
            vec![writer(), vec![build_read(1, &[]), build_read(2, &[8])]],
        ),
        (
            "read of an older state",
            3,
            vec![writer(), vec![build_read(1, &[7]), build_read(1, &[])]],
        ),
        (
            "observed transaction vanishes",
            3,
            vec![writer(), vec![build_read(1, &[7]), build_read(2, &[])]],
        ),
        (
            "dirty write",
            3,
            vec![
                vec![append_at(1, 7, 1), append_at(2, 7, 2)],
                vec![append_at(1, 8, 2), append_at(2, 8, 1)],
            ],
        ),
        (
            "unlocked write",
            3,
            vec![
                vec![append_at(1, 7, 1), append_at(1, 9, 3)],
                vec![append_at(1, 8, 2)],
            ],
        ),
        (
            "intermediate read",
            3,
            vec![
                vec![append_at(1, 7, 1), append_at(1, 8, 2)],
                vec![build_read(1, &[7])],
            ],
        ),
        (
            "circular flow",
            3,
            vec![
                vec![append_at(1, 7, 1), build_read(2, &[8])],
                vec![append_at(2, 8, 1), build_read(1, &[7])],
            ],
        ),
        (
            "long fork",
            3,
            vec![
                vec![append_at(1, 7, 1)],
                vec![append_at(2, 8, 1)],
                vec![build_read(1, &[7]), build_read(2, &[])],
                vec![build_read(2, &[8]), build_read(1, &[])],
            ],
        ),
    ];
    for (name, level_count, transactions) in cases {
        let rows = transactions
            .into_iter()
            .map(|operations| (0, 9, Committed, operations));
        let history = create_history(&Vec::from_iter(rows), None);
        for (rank, isolation) in Isolation::ALL.into_iter().enumerate() {
            let verdict = check_isolation(&history, isolation);
            assert_eq!(
                verdict.is_valid(),
                rank >= level_count,
                "{name}, {isolation:?}: {verdict}"
            );
        }
    }
}

#[test]
fn each_isolation_level_respects_real_time() {
    let rows = [
        (0, 9, Committed, vec![append_at(1, 7, 1)]),
        (1, 2, Committed, vec![build_read(1, &[7])]),
        (
            3,
            4,
            Committed,
            vec![build_read(2, &[]), build_read(1, &[])],
        ),
    ];
    for isolation in Isolation::ALL {
        let text = check_isolation(&create_history(&rows, None), isolation).to_string();
        assert!(
            text.contains("T2 completed before T3 was invoked"),
            "{isolation:?}: {text}"
        );
    }
}

//! Runs the counters against a log of one row, through crashes, stops and handoffs.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_protocol::{Lsn, Revision, SessionId};
use tenure_sql::schema::Namespace;

use super::{SequenceHighWaterMarks, SequenceRow, Sequences, StatementSequences};

const SESSION: SessionId = SessionId {
    gateway: Revision(1),
    sequence: 1,
};

/// A rule that a run leaves out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    ReplyBeforeLog,
    ExactCounterAfterExport,
}

#[derive(Default)]
struct Writer {
    sequences: Sequences,
    stored_value: i64,
    /// Each with the values of its last attempt.
    statements: Vec<(StatementSequences, Vec<i64>)>,
    /// The high-water marks of a commit that waits for a page.
    pending_marks: Option<SequenceHighWaterMarks>,
    record_count: usize,
}

impl Writer {
    fn get_row(&self) -> SequenceRow<'static> {
        SequenceRow {
            namespace: Namespace::Main,
            table: "t",
            stored_value: self.stored_value,
        }
    }

    fn run_attempt(&mut self, mut statement: StatementSequences, value_count: usize) {
        let row = self.get_row();
        let take_value = |_| {
            statement
                .take_value(&mut self.sequences, row, (0, i64::MAX), |_| false)
                .unwrap()
        };
        let values = (0..value_count).map(take_value).collect();
        self.statements.push((statement, values));
    }

    fn finish_commit(&mut self) {
        if let Some(marks) = self.pending_marks.take() {
            self.stored_value = marks
                .values
                .get("t")
                .map_or(self.stored_value, |it| it.value);
            self.record_count += marks.values.len();
            self.sequences.confirm_commit(&[], marks, Lsn::ZERO);
        }
    }

    fn start_commit(&mut self) {
        self.finish_commit();
        self.pending_marks = Some(self.sequences.list_commit_marks(&[]));
    }

    fn log_marks(&mut self) {
        self.start_commit();
        self.finish_commit();
    }

    fn show_values(&mut self, index: usize, defect: Option<Defect>) -> Vec<i64> {
        let (statement, values) = self.statements.remove(index);
        if statement.has_unlogged_value
            && self.sequences.counters.has_unlogged_value()
            && defect != Some(Defect::ReplyBeforeLog)
        {
            self.log_marks();
        }
        values
    }

    fn show_next_value(&mut self) -> i64 {
        self.run_attempt(StatementSequences::new(SESSION), 1);
        self.show_values(0, None)[0]
    }

    fn create_successor(&self, sequences: Sequences) -> Self {
        Self {
            sequences,
            stored_value: self.stored_value,
            ..Self::default()
        }
    }
}

/// Returns the first value that is shown twice.
fn find_repeated_value(seed: u64, defect: Option<Defect>) -> Option<i64> {
    let (mut random, mut writer, mut shown_values) = (
        SmallRng::seed_from_u64(seed),
        Writer::default(),
        BTreeSet::new(),
    );
    for _ in 0..2000 {
        let index = (!writer.statements.is_empty())
            .then(|| random.random_range(0..writer.statements.len()));
        let (value_count, mut values) = (random.random_range(0..4), Vec::new());
        match (random.random_range(0..100), index) {
            (0..30, Some(index)) => values = writer.show_values(index, defect),
            (30..45, Some(index)) => {
                let mut statement = writer.statements.remove(index).0;
                statement.undo_attempt();
                writer.run_attempt(statement, value_count);
            }
            (45..50, Some(index)) => drop(
                writer
                    .statements
                    .remove(index)
                    .0
                    .release_values(&mut writer.sequences),
            ),
            (50..55, _) => writer.start_commit(),
            (55..60, _) => writer.finish_commit(),
            (60, _) => writer = writer.create_successor(Sequences::default()),
            (61, _) => {
                writer.finish_commit();
                writer.sequences.counters.discard_inexact_marks();
                writer.start_commit();
            }
            (62..65, _) => {
                let state = writer.sequences.export_state();
                let mut candidate = writer.create_successor(state.clone());
                values.push(candidate.show_next_value());
                // The old writer can resume only if the candidate has logged nothing.
                writer = match (candidate.record_count == 0 && random.random(), defect) {
                    (false, _) => candidate,
                    (true, Some(Defect::ExactCounterAfterExport)) => writer.create_successor(state),
                    (true, _) => writer.create_successor(writer.sequences.clone()),
                };
            }
            _ => writer.run_attempt(StatementSequences::new(SESSION), value_count),
        }
        if let Some(value) = values
            .into_iter()
            .find(|value| !shown_values.insert(*value))
        {
            return Some(value);
        }
    }
    None
}

#[test]
fn no_value_is_shown_twice() {
    for seed in 0..500 {
        assert_eq!(find_repeated_value(seed, None), None, "seed {seed}");
    }
}

#[test]
fn a_value_is_shown_twice_without_either_rule() {
    for defect in [Defect::ReplyBeforeLog, Defect::ExactCounterAfterExport] {
        assert!(
            (0..20).any(|seed| find_repeated_value(seed, Some(defect)).is_some()),
            "{defect:?}"
        );
    }
}

#[test]
fn marks_are_logged_in_blocks_that_bound_the_gap_after_a_crash() {
    let mut writer = Writer::default();
    for expected in 1..=3300 {
        assert_eq!(writer.show_next_value(), expected);
        let gap = writer
            .create_successor(Sequences::default())
            .show_next_value()
            - expected
            - 1;
        assert!(
            (0..=(expected / 4).min(32)).contains(&gap),
            "{gap} after {expected}"
        );
    }
    assert!(writer.record_count < 120, "{} records", writer.record_count);
}

#[test]
fn next_attempt_repeats_no_setval() {
    let mut writer = Writer::default();
    let (row, mut statement) = (writer.get_row(), StatementSequences::new(SESSION));
    for expected in [12, 13] {
        statement.assign_value(&mut writer.sequences, row, 10, true);
        assert_eq!(
            statement.take_value(&mut writer.sequences, row, (0, 99), |_| false),
            Some(11)
        );
        statement.undo_attempt();
        assert_eq!(writer.show_next_value(), expected);
    }
}

#[test]
fn explicit_ids_count_unless_a_savepoint_undoes_them() {
    for seed in 0..200 {
        let (mut random, mut writer) = (SmallRng::seed_from_u64(seed), Writer::default());
        let (row, sequences) = (writer.get_row(), &mut writer.sequences);
        let (mut savepoints, mut largest_id) = (vec![Default::default()], 0);
        for id in 1..200 {
            let (last_position, saved_id) = savepoints[savepoints.len() - 1];
            let position = sequences.save_position(SESSION, last_position);
            match random.random_range(0..20) {
                0 => savepoints.push((position, largest_id)),
                1 if savepoints.len() > 1 => drop(savepoints.pop()),
                2 => {
                    sequences.roll_back_to(SESSION, last_position);
                    largest_id = saved_id;
                }
                _ => {
                    StatementSequences::new(SESSION).record_id(sequences, row, id);
                    match random.random_bool(0.3) {
                        true => sequences.roll_back_to(SESSION, position),
                        false => largest_id = id,
                    }
                }
            }
        }
        let marks = sequences.list_commit_marks(&[SESSION]);
        assert_eq!(
            marks.values.get("t").map_or(0, |it| it.value),
            largest_id,
            "seed {seed}"
        );
    }
}

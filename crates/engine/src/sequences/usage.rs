//! Lets the next attempt of a statement reuse the values of the undone one, so that it leaves no gap and
//! repeats no `setval`.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// A statement with more operations on one counter takes new values in its next attempt.
const MAX_OPERATION_COUNT: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Operation {
    Take { first: i64, last: i64 },
    Assign { value: i64, previous: i64 },
}

/// One statement's operations on one counter.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The version of the counter after the last of them.
    pub counter_version: u64,
    /// The values that the sequence omits between two consecutive ones.
    pub skipped_count: i64,
    completed: VecDeque<Operation>,
    /// The operations of earlier attempts that this one has not repeated.
    undone: VecDeque<Operation>,
}

impl Usage {
    pub fn undo_attempt(&mut self) {
        self.completed.append(&mut self.undone);
        std::mem::swap(&mut self.completed, &mut self.undone);
    }

    /// Forgets everything if another session has assigned or replaced the counter.
    pub fn check_version(&mut self, counter_version: u64) {
        if self.counter_version != counter_version {
            *self = Self {
                counter_version,
                ..Self::default()
            };
        }
    }

    /// Forgets the undone values if another statement has taken a later one.
    pub fn discard_overtaken_values(&mut self, counter_value: i64) {
        if matches!(self.undone.back(), Some(Operation::Take { last, .. }) if *last != counter_value)
            && !(self.undone.iter()).any(|it| matches!(it, Operation::Assign { .. }))
        {
            self.undone.clear();
        }
    }

    pub fn reuse_value(&mut self) -> Option<i64> {
        let Operation::Take { first, last } = self.undone.pop_front()? else {
            self.undone.clear();
            return None;
        };
        if first < last {
            self.undone.push_front(Operation::Take {
                first: first + 1,
                last,
            });
        }
        Some(first)
    }

    pub fn record_value(&mut self, value: i64) {
        match self.completed.back_mut() {
            Some(Operation::Take { last, .. }) if *last == value - 1 => *last = value,
            _ => self.push_operation(Operation::Take {
                first: value,
                last: value,
            }),
        }
    }

    /// Returns whether the counter keeps `counter_value`: an earlier attempt has made this assignment, or another one
    /// after which the counter has given values above `value`.
    pub fn record_assignment(&mut self, value: i64, counter_value: i64) -> bool {
        let (earlier_value, previous) = match self.undone.pop_front() {
            Some(Operation::Assign { value, previous }) => (Some(value), previous),
            _ => (None, counter_value),
        };
        if earlier_value != Some(value) {
            self.undone.clear();
        }
        self.push_operation(Operation::Assign { value, previous });
        earlier_value.is_some_and(|it| it == value || counter_value > it.max(value))
    }

    /// Returns the counter's value before the assignment that this attempt is about to repeat.
    pub fn find_replaced_value(&self) -> Option<i64> {
        match self.undone.front()? {
            Operation::Assign { previous, .. } => Some(*previous),
            Operation::Take { .. } => None,
        }
    }

    /// Returns the value before the statement's last consecutive ones, if those end at `counter_value`.
    pub fn find_previous_value(&self, counter_value: i64) -> Option<i64> {
        match self.undone.back().or(self.completed.back())? {
            &Operation::Take { first, last } if last == counter_value => {
                Some((first - 1 - self.skipped_count).max(0))
            }
            _ => None,
        }
    }

    /// Follows an undone attempt whose last consecutive values have returned to the counter.
    pub fn discard_last_values(&mut self) {
        self.undone.pop_back();
    }

    /// Returns whether its undone attempt has taken values and assigned none.
    pub fn has_only_undone_values(&self) -> bool {
        !self.undone.is_empty()
            && (self.undone.iter()).all(|it| matches!(it, Operation::Take { .. }))
    }

    fn push_operation(&mut self, operation: Operation) {
        if self.completed.len() >= MAX_OPERATION_COUNT {
            self.completed.clear();
        }
        self.completed.push_back(operation);
    }
}

//! Checks the observations of one list against its order, and derives dependencies from them.
//!
//! A position whose value nobody saw is a *gap*. Dependencies skip gaps, which keeps them sound.

use crate::graph::DependencyGraph;
use crate::verdict::Name;
use crate::versions::{Append, List, Observation};
use crate::{Key, Outcome, Transaction, Verdict, ViolationKind};

pub struct ListChecker<'a> {
    key: Key,
    list: &'a List,
    transactions: &'a [&'a Transaction],
    /// The appends of known position, in list order.
    placed: Vec<&'a Append>,
    /// The committed appends of unknown position.
    unplaced: Vec<&'a Append>,
}

impl<'a> ListChecker<'a> {
    pub fn new(
        key: Key,
        list: &'a List,
        transactions: &'a [&'a Transaction],
        is_committed: &[bool],
    ) -> Self {
        let placed = list
            .order
            .iter()
            .flatten()
            .map(|&index| &list.appends[index])
            .collect();
        let is_unplaced =
            |append: &&Append| append.position.is_none() && is_committed[append.id.transaction];
        let unplaced = list.appends.iter().filter(is_unplaced).collect();
        Self {
            key,
            list,
            transactions,
            placed,
            unplaced,
        }
    }

    pub fn check_list(
        &self,
        final_index: Option<usize>,
        graph: &mut DependencyGraph,
        verdict: &mut Verdict,
    ) {
        self.check_gaps(verdict);
        if let Some(final_index) = final_index {
            self.check_final_read(final_index, verdict);
        }
        for pair in self.placed.windows(2) {
            graph.add_write_write(self.key, pair[0].id, pair[1].id);
        }
        let earliest_completions = self.find_earliest_completions();
        for &Observation { id, length } in &self.list.observations {
            let reader = id.transaction;
            let seen_count = self.count_placed_through(length);
            if let Some(last_seen) = self.placed[..seen_count].last() {
                self.check_last_value(reader, length, last_seen, verdict);
                graph.add_write_read(self.key, last_seen.id, id);
            }
            // A missed append is reported here or as a lost write, so it gets no edge to form a cycle.
            if Some(reader) == final_index {
                continue;
            }
            match earliest_completions[seen_count] {
                Some((complete_ns, missed))
                    if complete_ns < self.transactions[reader].invoke_ns =>
                {
                    verdict.add_violation(ViolationKind::StaleRead, || {
                        let age_ns = self.transactions[reader].invoke_ns - complete_ns;
                        let missed = self.describe_append(missed);
                        format!("{} saw {length} values and missed {missed}, committed {age_ns} ns earlier", Name(reader))
                    });
                }
                // An aborted transaction need not fit into the serial order.
                _ if self.transactions[reader].outcome == Outcome::Aborted => {}
                _ => {
                    if let Some(next) = self.placed.get(seen_count) {
                        graph.add_read_write(self.key, id, next.id);
                    }
                }
            }
        }
    }

    fn count_placed_through(&self, length: usize) -> usize {
        self.placed
            .partition_point(|append| append.position <= Some(length))
    }

    fn count_gaps(&self) -> usize {
        self.list.order.len() - self.placed.len()
    }

    fn describe_append(&self, append: &Append) -> String {
        format!(
            "the append of {} to key {} by {}",
            append.value,
            self.key,
            Name(append.id.transaction)
        )
    }

    /// Each gap needs an append of unknown position that did not abort.
    fn check_gaps(&self, verdict: &mut Verdict) {
        let may_fill_gap = |append: &&Append| {
            append.position.is_none()
                && self.transactions[append.id.transaction].outcome != Outcome::Aborted
        };
        let (gap_count, candidate_count) = (
            self.count_gaps(),
            self.list.appends.iter().filter(may_fill_gap).count(),
        );
        if gap_count > candidate_count {
            verdict.add_violation(ViolationKind::DuplicatedWrite, || {
                format!(
                    "key {} has {gap_count} positions of unseen values and {candidate_count} appends that \
                     could fill them, so an append was applied twice or despite its abort",
                    self.key
                )
            });
        }
    }

    fn check_final_read(&self, final_index: usize, verdict: &mut Verdict) {
        let observation = self
            .list
            .observations
            .iter()
            .find(|seen| seen.id.transaction == final_index);
        let length = observation.map_or(0, |observation| observation.length);
        let seen_count = self.count_placed_through(length);
        // Which unplaced appends are in the gaps is unknown, but not how many fit.
        let excess = self.unplaced.iter().skip(length - seen_count);
        for append in self.placed[seen_count..].iter().chain(excess) {
            verdict.add_violation(ViolationKind::LostWrite, || {
                format!(
                    "the final read has {length} values and lacks {}",
                    self.describe_append(append)
                )
            });
        }
    }

    fn check_last_value(
        &self,
        reader: usize,
        length: usize,
        last_seen: &Append,
        verdict: &mut Verdict,
    ) {
        if last_seen.id.transaction == reader {
            verdict.add_violation(ViolationKind::InternalInconsistency, || {
                format!(
                    "{} was read by that transaction before it ran",
                    self.describe_append(last_seen)
                )
            });
        } else if last_seen.position == Some(length) && !last_seen.is_last {
            verdict.add_violation(ViolationKind::IntermediateRead, || {
                let append = self.describe_append(last_seen);
                format!(
                    "{} saw {append}, but not that transaction's next append",
                    Name(reader)
                )
            });
        }
    }

    /// For each count of placed appends that a read saw, finds the missed append that was
    /// acknowledged first. In a list without gaps, every read missed the unplaced appends.
    fn find_earliest_completions(&self) -> Vec<Option<(u64, &'a Append)>> {
        let take_earlier = |earliest: Option<(u64, &'a Append)>, append: &&'a Append| {
            let writer = self.transactions[append.id.transaction];
            let completion =
                (writer.outcome == Outcome::Committed).then_some((writer.complete_ns, *append));
            earliest
                .into_iter()
                .chain(completion)
                .min_by_key(|(complete_ns, _)| *complete_ns)
        };
        let always_missed = if self.count_gaps() == 0 {
            &self.unplaced[..]
        } else {
            &[]
        };
        let mut completions =
            vec![always_missed.iter().fold(None, take_earlier); self.placed.len() + 1];
        for (index, append) in self.placed.iter().enumerate().rev() {
            completions[index] = take_earlier(completions[index + 1], append);
        }
        completions
    }
}

//! Chooses a rowid that no concurrent transaction has.
//!
//! A statement sees only its snapshot and its own rows. The others' rowids are locked or in the index of recent
//! commits, which move with a handoff, so a table without a sequence needs no state of its own.

/// Returns `first` unless it is taken, and else a free rowid that directly follows a taken one. The number of
/// probes is logarithmic in the length of a run of taken rowids. Returns `first` if all that it probes are taken.
pub fn find_free_rowid(first: i64, is_taken: impl Fn(i64) -> bool) -> i64 {
    let (mut taken, mut candidate, mut step) = (first, first, 1_i64);
    while is_taken(candidate) {
        let (Some(next), Some(next_step)) = (candidate.checked_add(step), step.checked_mul(2))
        else {
            return first;
        };
        (taken, candidate, step) = (candidate, next, next_step);
    }
    while candidate - taken > 1 {
        match taken.midpoint(candidate) {
            middle if is_taken(middle) => taken = middle,
            middle => candidate = middle,
        }
    }
    candidate
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn end_of_a_run_is_found_with_few_probes() {
        for (first, length) in [(1, 0), (1, 1), (-5, 9), (7, 1_000_000), (1, 1 << 40)] {
            let probe_count = Cell::new(0);
            let is_taken = |rowid| {
                probe_count.update(|count| count + 1);
                (first..first + length).contains(&rowid)
            };
            assert_eq!(find_free_rowid(first, is_taken), first + length);
            assert!(
                probe_count.get() <= 2 * (length + 1).ilog2() + 2,
                "{length}: {probe_count:?}"
            );
        }
    }

    #[test]
    fn search_ends_if_every_rowid_is_taken() {
        for first in [i64::MIN, 1, i64::MAX] {
            assert_eq!(find_free_rowid(first, |_| true), first);
        }
    }
}

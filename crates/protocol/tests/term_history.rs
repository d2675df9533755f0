//! When an announced history contradicts a log's commits.

use tenure_protocol::messages::append::{LogExtent, LogPosition, TermHistory};
use tenure_protocol::{Lsn, Term};

fn build_history(starts: &[(u64, u64)]) -> TermHistory {
    let convert_start = |&(term, lsn)| LogPosition {
        term: Term(term),
        lsn: Lsn(lsn),
    };
    Vec::from_iter(starts.iter().map(convert_start))
        .try_into()
        .unwrap()
}

#[test]
fn conflict_of_an_earlier_term_remains_once_the_log_has_grown_past_the_commits() {
    let log = LogExtent {
        history: build_history(&[(1, 0)]),
        trim_lsn: Lsn(0),
        commit_lsn: Lsn(10),
        flush_lsn: Lsn(10),
    };
    assert!(log.has_commit_conflict(&build_history(&[(1, 0), (2, 4)])));
    assert!(log.has_commit_conflict(&build_history(&[(1, 0), (2, 4), (3, 20)])));
    assert!(!log.has_commit_conflict(&build_history(&[(1, 0), (2, 10), (3, 20)])));
}

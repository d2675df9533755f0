//! Refuses the messages that no correct peer sends, before a state machine sees them.
//!
//! The state machines assert their invariants in every build. Whatever passes these checks keeps
//! them, so a failed assertion is a bug in the local process and never a peer's.

use bytes::Bytes;
use tenure_protocol::messages::append::{LogExtent, LogPosition, ProposerMessage};
use tenure_protocol::{Lsn, Revision, Seal, Term};

/// No log gets this far, and adding a record count to it cannot overflow.
const MAX_LSN: Lsn = Lsn(1 << 62);

/// Why a message was refused. It has changed no log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    /// More disks were lost than the fault model allows, or an outdated one was trusted. The
    /// acceptor keeps its records and stays out of the term.
    #[error("term {} starts at LSN {}, but this log is committed through LSN {commit_lsn}", start.term, start.lsn)]
    CommitConflict { start: LogPosition, commit_lsn: Lsn },
    #[error("a message of term {term} has an impossible `{field}`")]
    InvalidField { term: Term, field: &'static str },
    /// The host must close the connection, so that the next one can reach the newer process.
    #[error("incarnation {actual} of the acceptor voted, and {expected} has superseded it")]
    SupersededAcceptor {
        actual: Revision,
        expected: Revision,
    },
}

pub(super) fn validate_request(message: &ProposerMessage) -> Result<(), MessageError> {
    let term = message.get_term();
    let (field, is_valid) = match message {
        ProposerMessage::RequestVote(request) => (
            "consumed_seal",
            (request.consumed_seal).is_none_or(|consumed| is_valid_seal(consumed.seal, term)),
        ),
        ProposerMessage::Announce(announcement) => {
            ("history", announcement.history.get_newest().lsn <= MAX_LSN)
        }
        ProposerMessage::Append(append) => (
            "after_lsn",
            find_last_lsn(append.after_lsn, &append.records).is_some(),
        ),
        ProposerMessage::Skip { trim_lsn, .. } => ("trim_lsn", *trim_lsn <= MAX_LSN),
        ProposerMessage::Read { .. } => return Ok(()),
    };
    (is_valid.then_some(())).ok_or(MessageError::InvalidField { term, field })
}

pub(super) fn is_valid_seal(seal: Seal, newest_term: Term) -> bool {
    seal.term <= newest_term && seal.lsn <= MAX_LSN
}

pub(super) fn is_valid_extent(log: &LogExtent, promised_term: Term) -> bool {
    let base_lsn = log.history.get_base_lsn();
    let lsns = [base_lsn, log.trim_lsn, log.commit_lsn, log.flush_lsn];
    lsns.is_sorted() && log.flush_lsn <= MAX_LSN && log.history.get_newest().term <= promised_term
}

/// Returns the LSN of the last of `records`, or `None` if it is out of range.
pub(super) fn find_last_lsn(after_lsn: Lsn, records: &[Bytes]) -> Option<Lsn> {
    Some(Lsn(after_lsn.0.checked_add(records.len() as u64)?)).filter(|lsn| *lsn <= MAX_LSN)
}

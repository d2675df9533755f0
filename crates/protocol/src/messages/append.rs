//! A writer elects itself on a majority of acceptors and appends to their logs.
//!
//! ```text
//! proposer                acceptor
//! RequestVote     ───>                 first on every connection
//!                 <───    Vote
//! Announce        ───>                 once elected
//! Append          ───>                 without waiting, any number of times
//!                 <───    Confirm      at once, if a new round's acknowledgement awaits a sync
//!                 <───    Acknowledge
//! ```
//!
//! Safety holds under any loss, duplication or reordering. Progress needs each connection to be
//! ordered, and to lose messages only by closing.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::service::define_service;
use crate::{ConsumedSeal, DatabaseId, Lsn, Revision, Seal, Term};

define_service! {
    /// A stream from a compute shard to an acceptor.
    AppendService: Append, (DatabaseId, ProposerMessage) => (DatabaseId, AcceptorMessage)
}

/// Numbers one writer's term confirmations, across all of its terms.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Round(pub u64);

/// A position in the log of `term`'s writer. Of two logs, the one with the greater position holds
/// every committed record of the other.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    pub term: Term,
    pub lsn: Lsn,
}

impl From<Seal> for LogPosition {
    fn from(Seal { term, lsn }: Seal) -> Self {
        Self { term, lsn }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ProposerMessage {
    RequestVote(VoteRequest),
    Announce(Announcement),
    Append(Append),
    /// Everything through `trim_lsn` is in the object store. An acceptor whose log ends earlier
    /// continues from there.
    Skip {
        term: Term,
        trim_lsn: Lsn,
    },
    /// Asks for the records after `after_lsn`, which another acceptor lacks.
    Read {
        term: Term,
        after_lsn: Lsn,
    },
}

impl ProposerMessage {
    pub fn get_term(&self) -> Term {
        match self {
            Self::RequestVote(request) => request.term,
            Self::Announce(announcement) => announcement.history.get_newest().term,
            Self::Append(append) => append.term,
            Self::Skip { term, .. } | Self::Read { term, .. } => *term,
        }
    }
}

/// `term`, `issued_at` and `consumed_seal` are those of the [`TermGrant`](crate::TermGrant).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoteRequest {
    pub term: Term,
    pub issued_at: Revision,
    pub consumed_seal: Option<ConsumedSeal>,
    /// In a handoff, the end of the predecessor's log. An acceptor whose log goes past it declines.
    pub final_position: Option<LogPosition>,
}

/// The result of an election. The acceptor truncates its log where it diverges from `history`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announcement {
    /// Its newest entry is the announced term.
    pub history: TermHistory,
    /// The incarnation in the acceptor's vote. It proves that `end_lsn` was read after the restart.
    pub incarnation: Revision,
    /// The end of the writer's log, which a recovering acceptor must reach before it counts.
    pub end_lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Append {
    pub term: Term,
    /// The first of `records`, if there is any, is at `after_lsn + 1`.
    pub after_lsn: Lsn,
    pub records: Vec<Bytes>,
    pub commit_lsn: Lsn,
    pub round: Round,
}

/// Every `term` is that of the message being answered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AcceptorMessage {
    Vote(Vote),
    Acknowledge(Acknowledgement),
    /// Answers [`ProposerMessage::Read`] with at least one record.
    Records {
        term: Term,
        after_lsn: Lsn,
        records: Vec<Bytes>,
    },
    /// Answers [`ProposerMessage::Read`] for a record that has been trimmed.
    Trimmed {
        term: Term,
        trim_lsn: Lsn,
    },
    /// The acceptor has promised a newer term.
    StaleTerm {
        term: Term,
        promised_term: Term,
    },
    /// The log goes past [`VoteRequest::final_position`]. The acceptor has promised nothing.
    PastFinalPosition {
        term: Term,
    },
    /// The acceptor missed the announcement or an append. The proposer requests its vote again.
    OutOfSequence {
        term: Term,
    },
    Confirm(Confirmation),
}

impl AcceptorMessage {
    pub fn get_term(&self) -> Term {
        match self {
            Self::Vote(Vote { term, .. })
            | Self::Acknowledge(Acknowledgement { term, .. })
            | Self::Confirm(Confirmation { term, .. })
            | Self::Records { term, .. }
            | Self::Trimmed { term, .. }
            | Self::StaleTerm { term, .. }
            | Self::PastFinalPosition { term }
            | Self::OutOfSequence { term } => *term,
        }
    }
}

/// A durable promise to refuse every term below `term`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub term: Term,
    pub incarnation: Revision,
    /// Set if `log` may lack records that the acceptor acknowledged before it restarted.
    pub is_recovering: bool,
    pub log: LogExtent,
    /// The bytes that the records of `log` occupy. The acceptor's host fills it in.
    pub stored_size: u64,
    /// The process's newest registration, which its host fills in. `incarnation` is the log's own,
    /// and differs from it after a restore, or once the process has forgotten a removed log.
    pub node_incarnation: Revision,
    /// Whether the disk started empty and has not caught up since. The host fills it in.
    pub is_disk_new: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub term: Term,
    pub incarnation: Revision,
    /// If set, this counts toward neither a commit nor a confirmation.
    pub is_recovering: bool,
    pub flush_lsn: Lsn,
    pub round: Round,
}

impl Acknowledgement {
    /// Returns the part that needs no sync, since a promise is in memory before it is on the disk.
    pub fn to_confirmation(self) -> Option<Confirmation> {
        (!self.is_recovering).then_some(Confirmation {
            term: self.term,
            incarnation: self.incarnation,
            round: self.round,
        })
    }
}

/// The acceptor had promised no term above `term` when it received `round`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirmation {
    pub term: Term,
    pub incarnation: Revision,
    pub round: Round,
}

/// Describes an acceptor's log. It stores the records in `trim_lsn + 1..=flush_lsn`, and
/// `history.get_base_lsn() <= trim_lsn <= commit_lsn <= flush_lsn`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogExtent {
    /// As last announced, so it may continue past `flush_lsn`.
    pub history: TermHistory,
    pub trim_lsn: Lsn,
    pub commit_lsn: Lsn,
    pub flush_lsn: Lsn,
}

impl LogExtent {
    /// Returns the end of the log. A log enters a term on reaching its start, without a record.
    pub fn get_position(&self) -> LogPosition {
        let mut starts = self.history.0.iter();
        let start = starts.rfind(|start| start.lsn <= self.flush_lsn);
        LogPosition {
            term: start.map_or(Term::ZERO, |start| start.term),
            lsn: self.flush_lsn,
        }
    }

    /// Returns whether `history` starts any new term below this log's commit position. That takes a
    /// failure outside the fault model.
    pub fn has_commit_conflict(&self, history: &TermHistory) -> bool {
        let announced_term = self.history.get_newest().term;
        (history.0.iter()).any(|start| start.term > announced_term && start.lsn < self.commit_lsn)
    }

    /// Returns where this log continues once `history` is announced to it.
    ///
    /// Its committed records are in every later history, even where trimming has removed the
    /// entries that would show it. The records below the base of `history` need not be sent.
    pub fn find_resume_lsn(&self, history: &TermHistory) -> Lsn {
        self.history
            .find_common_lsn(self.flush_lsn, history)
            .max(self.commit_lsn)
            .max(history.get_base_lsn())
    }
}

/// The positions at which terms start. A record belongs to the last term that starts below it.
///
/// Two logs whose records at one LSN belong to the same term are identical up to that LSN. The list
/// is never empty and both fields strictly increase, so only the newest term can be without a
/// record. Everything through the first start is in the object store. Together these bound the
/// length by the number of terms that have an untrimmed record, plus two.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<LogPosition>")]
pub struct TermHistory(Vec<LogPosition>);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("term history {0:?} is empty or not strictly increasing")]
pub struct InvalidHistoryError(Vec<LogPosition>);

impl TryFrom<Vec<LogPosition>> for TermHistory {
    type Error = InvalidHistoryError;

    fn try_from(starts: Vec<LogPosition>) -> Result<Self, Self::Error> {
        let is_increasing = starts
            .is_sorted_by(|earlier, later| earlier.term < later.term && earlier.lsn < later.lsn);
        if is_increasing && !starts.is_empty() {
            Ok(Self(starts))
        } else {
            Err(InvalidHistoryError(starts))
        }
    }
}

impl From<Seal> for TermHistory {
    fn from(seal: Seal) -> Self {
        Self(vec![seal.into()])
    }
}

impl Default for TermHistory {
    fn default() -> Self {
        Seal::default().into()
    }
}

impl TermHistory {
    pub fn as_slice(&self) -> &[LogPosition] {
        &self.0
    }

    pub fn get_base_lsn(&self) -> Lsn {
        self.0[0].lsn
    }

    /// Returns the start of the newest term.
    pub fn get_newest(&self) -> LogPosition {
        self.0[self.0.len() - 1]
    }

    /// Returns the term of the record at `lsn`, or `None` if that is at or below the base.
    pub fn find_record_term(&self, lsn: Lsn) -> Option<Term> {
        let start = self.0.iter().rfind(|start| start.lsn < lsn)?;
        Some(start.term)
    }

    /// Returns the highest LSN up to `end_lsn` whose record has the same term in both histories,
    /// or zero if there is none.
    pub fn find_common_lsn(&self, end_lsn: Lsn, other: &Self) -> Lsn {
        let term_ends = self.0.iter().chain(&other.0).map(|start| start.lsn);
        term_ends
            .filter(|lsn| *lsn < end_lsn)
            .chain([end_lsn])
            .filter(|lsn| {
                let term = self.find_record_term(*lsn);
                term.is_some() && term == other.find_record_term(*lsn)
            })
            .max()
            .unwrap_or_default()
    }

    /// Ends the history at `start.lsn` and continues it with `start.term`, which must be newer.
    pub fn start_term(&mut self, start: LogPosition) {
        self.0.retain(|earlier| earlier.lsn < start.lsn);
        self.0.push(start);
    }

    /// Forgets the terms before that of the record at `trim_lsn`.
    pub fn trim(&mut self, trim_lsn: Lsn) {
        let earlier_count = self.0.partition_point(|start| start.lsn < trim_lsn);
        self.0.drain(..earlier_count.saturating_sub(1));
    }
}

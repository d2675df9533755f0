//! What an acceptor stores about one log, and the journal entries that change it.
//!
//! Every change other than an append rewrites the whole metadata, which is a few dozen bytes. A
//! truncation and its new history are therefore atomic, and any such entry is a checkpoint.

use bytes::Bytes;
use tenure_protocol::messages::append::LogExtent;
use tenure_protocol::{Lsn, Term};

use super::validation::{find_last_lsn, is_valid_extent};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JournalEntry {
    /// Replaces the metadata and discards every record outside `trim_lsn + 1..=flush_lsn`.
    Metadata(LogMetadata),
    /// Adds at least one record at the end of the log, which is `after_lsn`.
    Append {
        term: Term,
        after_lsn: Lsn,
        records: Vec<Bytes>,
        commit_lsn: Lsn,
    },
}

impl JournalEntry {
    /// Returns whether an acceptor can have written the entry. Only such entries may be replayed.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Metadata(metadata) => metadata.is_valid(),
            Self::Append {
                after_lsn,
                records,
                commit_lsn,
                ..
            } => find_last_lsn(*after_lsn, records) >= Some(*commit_lsn),
        }
    }
}

/// The durable state of a log, apart from its records. The default is that of an unknown log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LogMetadata {
    pub promised_term: Term,
    pub log: LogExtent,
}

impl LogMetadata {
    /// Applies the next entry of the journal.
    ///
    /// An append that does not continue the log is ignored: the entries before it were deleted, so
    /// a later checkpoint covers it.
    pub fn replay(&mut self, entry: &JournalEntry) {
        match entry {
            JournalEntry::Metadata(metadata) => self.clone_from(metadata),
            JournalEntry::Append {
                term,
                after_lsn,
                records,
                commit_lsn,
            } => {
                if *term == self.get_announced_term() && *after_lsn == self.log.flush_lsn {
                    self.log.flush_lsn.0 += records.len() as u64;
                    self.log.commit_lsn = self.log.commit_lsn.max(*commit_lsn);
                }
            }
        }
    }

    /// Ends the log at `lsn`, because replay found the record after it missing or corrupt. The
    /// result is the state of an outdated disk, which recovery repairs.
    pub fn discard_records_after(&mut self, lsn: Lsn) {
        let log = &mut self.log;
        log.flush_lsn = log.flush_lsn.min(lsn).max(log.trim_lsn);
        log.commit_lsn = log.commit_lsn.min(log.flush_lsn);
    }

    pub(super) fn is_valid(&self) -> bool {
        is_valid_extent(&self.log, self.promised_term)
    }

    pub fn get_announced_term(&self) -> Term {
        self.log.history.get_newest().term
    }

    /// Advances the trim point, and with it the end of a log that is shorter.
    pub(super) fn trim(&mut self, trim_lsn: Lsn) {
        let log = &mut self.log;
        log.trim_lsn = log.trim_lsn.max(trim_lsn);
        log.commit_lsn = log.commit_lsn.max(trim_lsn);
        log.flush_lsn = log.flush_lsn.max(trim_lsn);
        log.history.trim(log.trim_lsn);
    }
}

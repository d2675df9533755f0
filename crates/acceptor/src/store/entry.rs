//! The payload of a journal entry, and its stored form.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_consensus::log::{JournalEntry, LogMetadata};
use tenure_protocol::messages::append::{LogExtent, LogPosition};
use tenure_protocol::{DatabaseId, Lsn, Term};

use crate::journal::{JournalError, Position};

/// Bounds the encoding of an entry apart from its records and term history.
const MAX_HEADER_SIZE: usize = 96;
const MAX_INTEGER_SIZE: usize = 10;

#[derive(Debug, PartialEq)]
pub struct Entry {
    pub database: DatabaseId,
    /// The log's previous entry with records, if this one continues its chain.
    pub previous_offset: Option<u32>,
    pub body: Body,
}

#[derive(Debug, PartialEq)]
pub enum Body {
    /// A change that the state machine made.
    Change(JournalEntry),
    /// A copy of records from a segment that is about to be released.
    Relocation { after_lsn: Lsn, records: Vec<Bytes> },
}

/// The fields of an [`Entry`], in postcard encoding.
type StoredEntry<'a> = (DatabaseId, Option<u32>, StoredBody<'a>);

/// Stored types contain no message's type. Existing variants never change; a new one goes last.
#[derive(Serialize, Deserialize)]
enum StoredBody<'a> {
    Change(StoredChange<'a>),
    Relocation {
        after_lsn: Lsn,
        records: Cow<'a, [Bytes]>,
    },
}

#[derive(Serialize, Deserialize)]
enum StoredChange<'a> {
    Metadata {
        promised_term: Term,
        term_starts: Vec<(Term, Lsn)>,
        trim_lsn: Lsn,
        commit_lsn: Lsn,
        flush_lsn: Lsn,
    },
    Append {
        term: Term,
        after_lsn: Lsn,
        records: Cow<'a, [Bytes]>,
        commit_lsn: Lsn,
    },
}

impl<'a> StoredBody<'a> {
    fn from_body(body: &'a Body) -> Self {
        match *body {
            Body::Change(ref change) => Self::Change(StoredChange::from_change(change)),
            Body::Relocation {
                after_lsn,
                ref records,
            } => Self::Relocation {
                after_lsn,
                records: records.into(),
            },
        }
    }

    /// Returns `None` for a body that no acceptor writes.
    fn into_body(self) -> Option<Body> {
        match self {
            Self::Change(change) => change
                .into_change()
                .filter(JournalEntry::is_valid)
                .map(Body::Change),
            Self::Relocation { after_lsn, records } => {
                let records = records.into_owned();
                after_lsn.0.checked_add(records.len() as u64)?;
                Some(Body::Relocation { after_lsn, records })
            }
        }
    }
}

impl<'a> StoredChange<'a> {
    fn from_change(change: &'a JournalEntry) -> Self {
        match *change {
            JournalEntry::Metadata(ref metadata) => {
                let starts = metadata.log.history.as_slice().iter();
                Self::Metadata {
                    promised_term: metadata.promised_term,
                    term_starts: starts.map(|start| (start.term, start.lsn)).collect(),
                    trim_lsn: metadata.log.trim_lsn,
                    commit_lsn: metadata.log.commit_lsn,
                    flush_lsn: metadata.log.flush_lsn,
                }
            }
            JournalEntry::Append {
                term,
                after_lsn,
                ref records,
                commit_lsn,
            } => Self::Append {
                term,
                after_lsn,
                records: records.into(),
                commit_lsn,
            },
        }
    }

    fn into_change(self) -> Option<JournalEntry> {
        Some(match self {
            Self::Metadata {
                promised_term,
                term_starts,
                trim_lsn,
                commit_lsn,
                flush_lsn,
            } => {
                let starts = term_starts.into_iter();
                let starts = Vec::from_iter(starts.map(|(term, lsn)| LogPosition { term, lsn }));
                let log = LogExtent {
                    history: starts.try_into().ok()?,
                    trim_lsn,
                    commit_lsn,
                    flush_lsn,
                };
                JournalEntry::Metadata(LogMetadata { promised_term, log })
            }
            Self::Append {
                term,
                after_lsn,
                records,
                commit_lsn,
            } => JournalEntry::Append {
                term,
                after_lsn,
                records: records.into_owned(),
                commit_lsn,
            },
        })
    }
}

impl Entry {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        let body = StoredBody::from_body(&self.body);
        let stored: StoredEntry = (self.database, self.previous_offset, body);
        postcard::to_extend(&stored, buffer).expect("every entry has a postcard encoding");
    }

    pub fn decode(position: Position, payload: &[u8]) -> Result<Self, JournalError> {
        match Self::decode_prefix(payload) {
            Some((entry, [])) => Ok(entry),
            _ => Err(JournalError::Corrupt(position)),
        }
    }

    /// Returns the valid entry at the start of `bytes`, and the bytes after it.
    pub fn decode_prefix(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (stored, rest) = postcard::take_from_bytes(bytes).ok()?;
        let (database, previous_offset, body): StoredEntry = stored;
        let entry = Self {
            database,
            previous_offset,
            body: body.into_body()?,
        };
        Some((entry, rest))
    }

    /// Returns an upper bound of the encoded size.
    pub fn get_max_size(&self) -> usize {
        let variable_size = match &self.body {
            Body::Change(JournalEntry::Metadata(metadata)) => {
                metadata.log.history.as_slice().len() * 2 * MAX_INTEGER_SIZE
            }
            Body::Change(JournalEntry::Append { records, .. })
            | Body::Relocation { records, .. } => records
                .iter()
                .map(|record| MAX_INTEGER_SIZE + record.len())
                .sum(),
        };
        MAX_HEADER_SIZE + variable_size
    }

    /// Returns the records and the LSN before the first, unless this is a metadata entry.
    pub fn into_records(self) -> Option<(Lsn, Vec<Bytes>)> {
        match self.body {
            Body::Change(JournalEntry::Metadata(_)) => None,
            Body::Change(JournalEntry::Append {
                after_lsn, records, ..
            })
            | Body::Relocation { after_lsn, records } => Some((after_lsn, records)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The released build encoded these bytes. Never change them.
    #[test]
    fn each_body_has_its_golden_bytes() {
        let starts = [(3, 4), (5, 9)].map(|(term, lsn)| LogPosition {
            term: Term(term),
            lsn: Lsn(lsn),
        });
        let metadata = JournalEntry::Metadata(LogMetadata {
            promised_term: Term(10),
            log: LogExtent {
                history: starts.to_vec().try_into().unwrap(),
                trim_lsn: Lsn(6),
                commit_lsn: Lsn(7),
                flush_lsn: Lsn(8),
            },
        });
        let (after_lsn, records) = (Lsn(8), vec!["ab".into(), "c".into()]);
        let append = JournalEntry::Append {
            term: Term(5),
            after_lsn,
            records: records.clone(),
            commit_lsn: Lsn(7),
        };
        let cases: [(_, &[u8]); 3] = [
            (
                Body::Change(metadata),
                b"\0\0\x0a\x02\x03\x04\x05\x09\x06\x07\x08",
            ),
            (Body::Change(append), b"\0\x01\x05\x08\x02\x02ab\x01c\x07"),
            (
                Body::Relocation { after_lsn, records },
                b"\x01\x08\x02\x02ab\x01c",
            ),
        ];
        for (body, golden_body) in cases {
            let entry = Entry {
                database: DatabaseId(300),
                previous_offset: Some(44),
                body,
            };
            let expected = [b"\xac\x02\x01\x2c", golden_body].concat();
            let mut actual = Vec::new();
            entry.encode(&mut actual);
            assert_eq!(actual, expected);
            assert_eq!(
                Entry::decode(Position::default(), &expected).unwrap(),
                entry
            );
        }
    }
}

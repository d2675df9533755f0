//! Rowids that uncommitted inserts have reserved.
//!
//! SQLite gives a new row the largest rowid plus one, so transactions on the same snapshot would all
//! choose the same one. A transaction that is about to show a rowid to its client therefore starts a
//! sequence for the table, and from then on every insert into that table goes through the sequence.
//! Nothing is stored: once no transaction is writing, the tables themselves have the largest rowids.
//! Only [`crate::id_floors`] remembers those of transactions that were rolled back.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::version::FieldSince;
use tenure_protocol::{Lsn, SessionId, SqlError};

use crate::locks::TableKey;
use crate::request::create_conflict_error;

/// With more ranges of explicit rowids, a sequence moves past the lowest.
const MAX_EXPLICIT_RANGE_COUNT: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RowidSequences(RefCell<FxHashMap<TableKey, Rc<Sequence>>>);

#[derive(Serialize, Deserialize)]
pub struct Sequence {
    /// An older snapshot can lack rowids that the sequence has not seen.
    pub start_lsn: Lsn,
    last_rowid: Cell<i64>,
    /// The session that took `last_rowid`, and the largest rowid that any other session took. A
    /// session skips only the latter, so that without concurrency it gets SQLite's rowids.
    last_session: Cell<Option<SessionId>>,
    last_rowid_of_others: Cell<i64>,
    /// The rowids that clients have supplied: from a range's first rowid and session to its last. Other
    /// sessions skip them, but do not continue above them, since their rows may never be stored.
    #[serde(with = "FieldSince::<4>")]
    explicit_ranges: RefCell<BTreeMap<(i64, SessionId), i64>>,
}

/// One statement's use of a sequence.
pub struct RowidSource {
    pub table: TableKey,
    sequence: Rc<Sequence>,
    session: SessionId,
    last_rowid: i64,
    pub last_generated_rowid: Option<i64>,
}

impl RowidSequences {
    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    pub fn find_sequence(&self, table: TableKey) -> Option<Rc<Sequence>> {
        self.0.borrow().get(&table).cloned()
    }

    /// No session may hold the write lock, so that no insert bypasses the sequence after `head_lsn`.
    pub fn start_sequence(&self, table: TableKey, head_lsn: Lsn) -> Rc<Sequence> {
        let mut sequences = self.0.borrow_mut();
        let entry = sequences.entry(table);
        entry.or_insert_with(|| Sequence::start(head_lsn)).clone()
    }

    pub fn replace_sequences(&self, sequences: Self) {
        self.0.swap(&sequences.0);
    }

    pub fn end_sequences(&self) {
        self.0.borrow_mut().clear();
    }
}

impl Sequence {
    pub fn start(start_lsn: Lsn) -> Rc<Self> {
        Rc::new(Self {
            start_lsn,
            last_rowid: Cell::new(i64::MIN),
            last_session: Cell::new(None),
            last_rowid_of_others: Cell::new(i64::MIN),
            explicit_ranges: RefCell::default(),
        })
    }

    fn advance_to(&self, rowid: i64, session: SessionId) {
        let last_rowid = self.last_rowid.get();
        if self.last_session.get() != Some(session) {
            (self.last_rowid_of_others).update(|other| other.max(rowid.min(last_rowid)));
        }
        if rowid > last_rowid {
            self.last_rowid.set(rowid);
            self.last_session.set(Some(session));
        }
    }
}

impl RowidSource {
    pub fn new(table: TableKey, sequence: Rc<Sequence>, session: SessionId) -> Self {
        Self {
            table,
            last_generated_rowid: None,
            sequence,
            session,
            last_rowid: i64::MIN,
        }
    }

    /// Returns `None` past `i64::MAX`, where SQLite chooses at random.
    pub fn get_next_rowid(&self, largest_rowid: i64) -> Option<i64> {
        let reserved_rowid = match self.sequence.last_session.get() == Some(self.session) {
            true => self.sequence.last_rowid_of_others.get(),
            false => self.sequence.last_rowid.get(),
        };
        let mut rowid = (largest_rowid.max(reserved_rowid).max(self.last_rowid)).checked_add(1)?;
        for (&(first, session), last) in self.sequence.explicit_ranges.borrow().iter() {
            if first > rowid {
                break;
            } else if session != self.session {
                rowid = rowid.max(last.checked_add(1)?);
            }
        }
        Some(rowid)
    }

    /// Fails in a replay whose statement now has a key at or above the recorded `rowid`.
    pub fn reserve_generated_rowid(&mut self, rowid: i64) -> Result<(), SqlError> {
        if rowid <= self.last_rowid {
            return Err(create_conflict_error());
        }
        (self.last_rowid, self.last_generated_rowid) = (rowid, Some(rowid));
        self.sequence.advance_to(rowid, self.session);
        Ok(())
    }

    pub fn reserve_explicit_rowid(&mut self, rowid: i64) {
        self.last_rowid = self.last_rowid.max(rowid);
        let mut ranges = self.sequence.explicit_ranges.borrow_mut();
        match ranges.range_mut(..=(rowid, self.session)).next_back() {
            Some((&(_, session), last))
                if session == self.session && rowid <= last.saturating_add(1) =>
            {
                *last = rowid.max(*last)
            }
            _ => drop(ranges.insert((rowid, self.session), rowid)),
        }
        if ranges.len() > MAX_EXPLICIT_RANGE_COUNT
            && let Some(((_, session), last)) = ranges.pop_first()
        {
            self.sequence.advance_to(last, session);
        }
    }
}

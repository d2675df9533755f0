//! The ids of a statement that runs on an executor, which has neither counters nor locks.
//!
//! The writer's thread takes them in advance, as many as the plan's last run has needed. The run counts only if it
//! needs exactly those, and could have got each of them on that thread.

use tenure_transaction::TreeId;

/// The ids that one run of a statement generates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdDemand {
    pub table: TreeId,
    /// The name of the table's sequence, unless it has plain rowids.
    pub counter: Option<String>,
    pub count: usize,
}

#[derive(Clone)]
pub struct PreparedIds {
    pub table: TreeId,
    /// In ascending order.
    pub ids: Vec<i64>,
    /// A concurrent transaction has the rowid before the first.
    pub follows_taken_rowid: bool,
}

/// Why the ids of a run do not count.
#[derive(Debug)]
pub enum IdRefusal {
    /// It needs other ones than were prepared.
    OtherDemand(Option<IdDemand>),
    /// The writer's thread would have chosen another id, or must record an explicit one.
    InvalidId,
}

/// Gives a running statement its [`PreparedIds`].
pub struct IdSupply {
    prepared: Option<PreparedIds>,
    demand: Option<IdDemand>,
    is_invalid: bool,
}

impl IdSupply {
    pub fn new(prepared: Option<PreparedIds>) -> Self {
        Self {
            prepared,
            demand: None,
            is_invalid: false,
        }
    }

    /// Returns the next prepared id, and whether it may be above the table's largest one plus 1.
    fn take_id(&mut self, table: TreeId, counter: Option<&str>) -> Option<(i64, bool)> {
        let demand = self.demand.get_or_insert_with(|| IdDemand {
            table,
            counter: counter.map(str::to_owned),
            count: 0,
        });
        self.is_invalid |= demand.table != table;
        demand.count += 1;
        let prepared = self.prepared.as_ref().filter(|it| it.table == table)?;
        let may_skip = demand.count > 1 || prepared.follows_taken_rowid;
        Some((*prepared.ids.get(demand.count - 1)?, may_skip))
    }

    /// `next_rowid` is SQLite's choice. The run goes on with that if no id is left, which shows its whole demand.
    pub fn take_rowid(&mut self, table: TreeId, next_rowid: i64) -> i64 {
        match self.take_id(table, None) {
            Some((rowid, may_skip)) if rowid == next_rowid || rowid > next_rowid && may_skip => {
                rowid
            }
            other => {
                self.is_invalid |= other.is_some();
                next_rowid
            }
        }
    }

    /// Like [`Self::take_rowid`], for a table with a sequence. The id must be above `min_id`, if that is present.
    pub fn take_value(&mut self, table: TreeId, counter: &str, min_id: Option<i64>) -> Option<i64> {
        let (id, _) = self.take_id(table, Some(counter))?;
        self.is_invalid |= min_id.is_some_and(|it| id <= it);
        Some(id).filter(|_| !self.is_invalid)
    }

    /// Follows the insert of `id` into a table whose counter advances past explicit ids.
    pub fn check_inserted_id(&mut self, table: TreeId, id: i64) {
        let is_prepared = |it: &PreparedIds| it.table == table && it.ids.contains(&id);
        self.is_invalid |= self.demand.is_none() || !self.prepared.iter().all(is_prepared);
    }

    pub fn finish(self) -> Result<(), IdRefusal> {
        let prepared = self.prepared.map(|it| (it.table, it.ids.len()));
        if prepared != self.demand.as_ref().map(|it| (it.table, it.count)) {
            return Err(IdRefusal::OtherDemand(self.demand));
        }
        (!self.is_invalid).then_some(()).ok_or(IdRefusal::InvalidId)
    }
}

//! How the stand-in engine stages a commit: one write in each record, and then a commit record.

use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::staging::RecordKind;
use tenure_protocol::{Lsn, SessionId};

use super::engine::{Engine, Record, Write};
use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::runtime::check;
use crate::statement::decode_value;

impl Engine {
    /// Stages the next write of the transaction that holds the write lock. Returns false if it has no
    /// more, or was interrupted.
    pub fn stage_write(&mut self, id: SessionId) -> bool {
        let (preceding_count, has_lock) = (self.staged_record_count, self.holds_write_lock(id));
        let session = self.get_session(id);
        let transaction = session.transaction.as_ref();
        let write = transaction.and_then(|it| it.writes.get(preceding_count as usize).copied());
        let Some(write) = write.filter(|_| has_lock && session.interrupt.is_none()) else {
            return false;
        };
        let origin = match get_cluster().scenario.attributes_staged_records {
            true => RecordOrigin::Commit(vec![id]),
            false => RecordOrigin::Internal,
        };
        self.append_record(
            RecordKind::Staged { preceding_count },
            vec![write],
            0,
            origin,
        );
        self.staged_record_count += 1;
        true
    }

    /// `writes` start with those that are staged.
    pub fn commit_writes(&mut self, mut writes: Vec<Write>, origin: RecordOrigin) {
        let (preceding_count, write_count) =
            (std::mem::take(&mut self.staged_record_count), writes.len());
        writes.drain(..preceding_count as usize);
        let kind = match preceding_count {
            0 => RecordKind::Complete,
            _ => RecordKind::Commit { preceding_count },
        };
        self.append_record(kind, writes, write_count, origin);
    }

    pub(super) fn discard_staged_records(&mut self) {
        if std::mem::take(&mut self.staged_record_count) > 0 {
            record_event(Event::StagedRunRolledBack);
            self.commit_writes(Vec::new(), RecordOrigin::Internal);
        }
    }

    /// Returns the writes that take effect at `record`, which follows the head.
    pub(super) fn collect_visible_writes(&mut self, record: Record) -> Vec<Write> {
        let lsn = self.get_head_lsn().next();
        self.staged_runs.add_record(lsn, record.kind);
        let earlier_lsns = (1..lsn.0).rev().map(Lsn);
        let mut writes = record.writes;
        for staged_lsn in earlier_lsns.take_while(|it| self.staged_runs.is_staged(*it)) {
            let staged: Record = decode_value(&self.log[staged_lsn.0 as usize - 1]);
            let is_inherited = staged.writer != record.writer;
            if self.staged_runs.is_committed(staged_lsn, lsn)
                || is_inherited && get_cluster().scenario.keeps_inherited_staged_records
            {
                record_event(Event::StagedRecordCommitted);
                writes.splice(..0, staged.writes);
            } else if is_inherited {
                record_event(Event::StagedRecordDiscardedByNewTerm);
            }
        }
        if record.kind.is_staged() {
            writes.pop();
        }
        check!(
            writes.len() == record.committed_write_count,
            "atomicity: {} writes take effect at LSN {lsn}, whose writer committed {}",
            writes.len(),
            record.committed_write_count
        );
        writes
    }
}

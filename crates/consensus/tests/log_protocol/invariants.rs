//! The safety properties, checked after every action against what writers have reported.

use bytes::Bytes;
use tenure_consensus::log::ProposerEvent;
use tenure_protocol::Lsn;

use crate::acceptor_node::{AcceptorNode, Disk};
use crate::cluster::{Cluster, Writer};

type CandidateStatus = Result<(), &'static str>;

fn check_invariant(condition: bool, violation: &'static str) -> CandidateStatus {
    if condition { Ok(()) } else { Err(violation) }
}

impl Cluster {
    /// Records the commits and confirmations that the writer's output gate would now release.
    pub fn record_progress(&mut self, index: usize) {
        let writer = self.get_writer_mut(index);
        let term = writer.proposer.get_term();
        let confirmed_round = writer.proposer.get_confirmed_round();
        let mut is_stale = false;
        while let Some((_, newest_term)) =
            (writer.rounds).pop_front_if(|(round, _)| *round <= confirmed_round)
        {
            is_stale |= term < newest_term;
        }
        if is_stale {
            self.violation = Some("confirmation: a deposed writer confirmed a round".into());
        }
        let writer = &self.writers[index];
        let commit_count = writer.proposer.get_commit_lsn().0 as usize;
        let records = writer.log.iter().flatten().take(commit_count);
        let new_records = records.skip(self.committed.len());
        self.committed
            .extend(new_records.map(|record| (record.clone(), term)));
    }

    pub fn check_invariants(&mut self) {
        let mut writers = self.writers.iter();
        let mut acceptors = self.acceptors.iter();
        let verdict = writers
            .try_for_each(|writer| self.check_writer(writer))
            .and_then(|()| acceptors.try_for_each(|node| self.check_acceptor(node)))
            .and_then(|()| self.check_durability());
        if let Err(violation) = verdict {
            self.violation.get_or_insert(violation.into());
        }
    }

    fn check_writer(&self, writer: &Writer) -> CandidateStatus {
        let (Some(log), Some(won_term)) = (&writer.log, writer.won_terms.last()) else {
            let has_diverged = writer.events.contains(&ProposerEvent::Diverged);
            return check_invariant(
                !(writer.is_handoff_candidate && has_diverged),
                "handoff: a candidate fenced a writer that had committed past its final LSN",
            );
        };
        let commit_count = writer.proposer.get_commit_lsn().0 as usize;
        check_invariant(
            commit_count <= log.len(),
            "agreement: a writer committed past its end",
        )?;
        for (index, (record, term)) in self.committed.iter().enumerate() {
            if log.get(index) != Some(record) {
                check_invariant(
                    index >= commit_count,
                    "agreement: two records were committed at one LSN",
                )?;
                check_invariant(
                    term > won_term,
                    "completeness: an elected writer lacks a record committed in an older term",
                )?;
            }
        }
        Ok(())
    }

    fn check_acceptor(&self, node: &AcceptorNode) -> CandidateStatus {
        if !node.is_synced() {
            return Ok(());
        }
        let mut metadata = node.log.get_metadata().clone();
        check_invariant(
            metadata.log.trim_lsn <= self.uploaded_lsn,
            "trimming: an acceptor trimmed what is not in the object store",
        )?;
        let commit_count = metadata.log.commit_lsn.0 as usize;
        let committed = self.committed.get(..commit_count);
        check_invariant(
            committed.is_some_and(|records| has_records(&node.disk, records)),
            "feed: an acceptor offers page servers a record that is not committed",
        )?;
        let log = &metadata.log;
        check_invariant(
            log.history.get_base_lsn() <= log.trim_lsn
                && log.trim_lsn <= log.commit_lsn
                && log.commit_lsn <= log.flush_lsn
                && node.disk.records.len() as u64 == log.flush_lsn.0 - log.trim_lsn.0,
            "journal: the positions of a log do not match its records",
        )?;
        // Only the commit position is journaled lazily.
        metadata.log.commit_lsn = node.disk.metadata.log.commit_lsn;
        check_invariant(
            metadata == node.disk.metadata,
            "journal: replay does not restore the state",
        )
    }

    /// Checks the outcome of every election that could be held now without a recovering voter.
    fn check_durability(&self) -> CandidateStatus {
        let find_donors = |[first, second, third]: [usize; 3]| {
            let pairs = [[first, second], [first, third], [second, third]].into_iter();
            pairs
                .map(|pair| pair.map(|index| &self.acceptors[index]))
                .filter(|pair| {
                    (pair.iter()).all(|node| !node.log.is_recovering() && node.is_synced())
                })
                .map(|[left, right]| choose_donor(&left.disk, &right.disk))
        };
        let catalog = &self.catalog;
        for donor in find_donors(catalog.members) {
            let is_complete = match catalog.new_members {
                None => has_records(donor, &self.committed),
                Some(new_members) => find_donors(new_members)
                    .all(|other| has_records(choose_donor(donor, other), &self.committed)),
            };
            check_invariant(
                is_complete,
                "durability: a majority could elect a log without a committed record",
            )?;
        }
        Ok(())
    }
}

fn choose_donor<'a>(left: &'a Disk, right: &'a Disk) -> &'a Disk {
    std::cmp::max_by_key(left, right, |disk| disk.metadata.log.get_position())
}

/// Returns whether the log on `disk` begins with `records`. Trimmed ones count.
fn has_records<T>(disk: &Disk, records: &[(Bytes, T)]) -> bool {
    let mut records = (1..).map(Lsn).zip(records);
    records.all(|(lsn, (record, _))| {
        lsn <= disk.metadata.log.trim_lsn || disk.records.get(&lsn) == Some(record)
    })
}

//! Supplies a lagging acceptor with records that the proposer does not have in memory.
//!
//! The proposer reads them from another acceptor, one batch at a time. The source answers only in
//! the term announced to it, so its records are this term's. If it has trimmed them, the lagging
//! acceptor skips them.

use bytes::Bytes;
use tenure_protocol::messages::append::ProposerMessage;
use tenure_protocol::{Lsn, NodeId};

use super::Proposer;
use super::link::{Link, PendingRead, Stream};

impl Proposer {
    pub fn is_connected_to(&self, acceptor: &NodeId) -> bool {
        (self.links.iter()).any(|link| link.id == *acceptor && link.is_connected)
    }

    /// Returns whether `acceptor` is a member that does not count for every commit yet.
    pub fn is_acceptor_behind(&self, acceptor: &NodeId) -> bool {
        let commit_lsn = Some(self.get_commit_lsn());
        (self.links.iter()).any(|link| link.id == *acceptor && link.get_counted_lsn() < commit_lsn)
    }

    /// Returns the acceptors that have stored the record after `after_lsn` in this term, or trimmed it.
    pub fn iter_read_sources(&self, after_lsn: Lsn) -> impl Iterator<Item = &NodeId> {
        let has_record = move |link: &&Link| {
            link.get_stream()
                .is_some_and(|it| it.stored_lsn > after_lsn)
        };
        self.links.iter().filter(has_record).map(|link| &link.id)
    }

    pub(super) fn is_lagging(&self, stream: &Stream) -> bool {
        stream.sent_lsn < self.tail.get_base_lsn() && stream.fetched_records.is_empty()
    }

    /// Starts a read for the acceptor at `index`, unless one is in progress or it needs none.
    pub(super) fn request_missing_records(
        &mut self,
        index: usize,
        send: &mut impl FnMut(&NodeId, ProposerMessage),
    ) {
        let needs_records =
            |stream: &&Stream| self.is_lagging(stream) && stream.has_capacity(&self.limits);
        let Some(stream) = self.links[index].get_stream().filter(needs_records) else {
            return;
        };
        let after_lsn = stream.sent_lsn;
        let streams = self.links.iter().filter_map(Link::get_stream);
        let mut reads = streams.filter_map(|stream| stream.pending_read);
        if reads.any(|read| read.after_lsn == after_lsn && read.remaining_ticks > 0) {
            return;
        }
        let term = self.grant.term;
        for link in &mut self.links {
            if let Some(source) = link.get_stream_mut()
                && source.stored_lsn > after_lsn
                && source.pending_read.is_none()
            {
                source.pending_read = Some(PendingRead {
                    after_lsn,
                    remaining_ticks: self.limits.read_timeout_ticks,
                });
                return send(&link.id, ProposerMessage::Read { term, after_lsn });
            }
        }
    }

    pub(super) fn handle_records(&mut self, index: usize, after_lsn: Lsn, records: &[Bytes]) {
        self.finish_read(index);
        for stream in self.links.iter_mut().filter_map(Link::get_stream_mut) {
            if stream.sent_lsn == after_lsn {
                stream.fetched_records = records.to_vec();
            }
        }
    }

    pub(super) fn handle_trimmed(&mut self, index: usize, trim_lsn: Lsn) {
        self.finish_read(index);
        self.trim_lsn = self.trim_lsn.max(trim_lsn);
    }

    fn finish_read(&mut self, index: usize) {
        self.stalled_ticks = 0;
        if let Some(source) = self.links[index].get_stream_mut() {
            source.pending_read = None;
        }
    }

    pub(super) fn is_catching_up(&self) -> bool {
        let mut streams = self.links.iter().filter_map(Link::get_stream);
        streams.any(|stream| self.is_lagging(stream))
    }

    pub(super) fn advance_catch_up_timeouts(&mut self) {
        let streams = self.links.iter_mut().filter_map(Link::get_stream_mut);
        for read in streams.filter_map(|stream| stream.pending_read.as_mut()) {
            read.remaining_ticks = read.remaining_ticks.saturating_sub(1);
        }
        // The donor may be the only holder of the last records before the term's start. If it has
        // failed, only an election without it can make progress.
        if !self.is_start_committed && self.is_catching_up() {
            let mut streams = self.links.iter().filter_map(Link::get_stream);
            let has_source = streams.any(|stream| stream.stored_lsn >= self.tail.get_base_lsn());
            if has_source && self.stalled_ticks < self.limits.stall_timeout_ticks {
                self.stalled_ticks += 1;
            } else {
                self.report_refusal();
            }
        }
    }
}

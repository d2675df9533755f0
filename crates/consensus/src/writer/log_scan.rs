//! Reads the end of the log from acceptors, and looks for the commits of a set of requests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::messages::append::{AcceptorMessage, ProposerMessage};
use tenure_protocol::outcome::{RequestKey, RequestOutcome};
use tenure_protocol::record::split_record_requests;
use tenure_protocol::{Lsn, NodeId, SessionId};

use super::{LinkId, Timestamp};
use crate::log::Proposer;

/// A read is then repeated on another acceptor. The timeout doubles once all have had one.
const INITIAL_READ_TIMEOUT: Duration = Duration::from_millis(200);
/// Longer than a gateway waits for an outcome.
const SCAN_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug)]
pub(super) struct PendingQuery {
    pub link: LinkId,
    pub request: RequestKey,
    /// The request has no commit through this LSN.
    pub after_lsn: Lsn,
}

#[derive(Clone, Debug)]
pub(super) struct LogScan {
    /// Each query with its outcome as of `scanned_lsn`.
    queries: BTreeMap<SessionId, (PendingQuery, RequestOutcome)>,
    answers: Vec<(PendingQuery, RequestOutcome)>,
    scanned_lsn: Lsn,
    end_lsn: Lsn,
    /// The acceptor that is being read, and when that times out.
    read: Option<(NodeId, Timestamp)>,
    read_timeout: Duration,
    silent_acceptors: BTreeSet<NodeId>,
    trim_lsns: BTreeMap<NodeId, Lsn>,
    deadline: Timestamp,
}

impl LogScan {
    pub fn new(queries: Vec<PendingQuery>, end_lsn: Lsn, now: Timestamp) -> Self {
        let create_entry =
            |query: PendingQuery| (query.request.session, (query, RequestOutcome::NotCommitted));
        let mut scan = Self {
            queries: queries.into_iter().map(create_entry).collect(),
            answers: Vec::new(),
            scanned_lsn: Lsn::ZERO,
            end_lsn,
            read: None,
            read_timeout: INITIAL_READ_TIMEOUT,
            silent_acceptors: BTreeSet::new(),
            trim_lsns: BTreeMap::new(),
            deadline: now + SCAN_TIMEOUT,
        };
        scan.skip_records_through(Lsn::ZERO);
        scan
    }

    pub fn is_finished(&self) -> bool {
        self.queries.is_empty()
    }

    pub fn get_deadline(&self) -> Timestamp {
        (self.read.as_ref()).map_or(self.deadline, |(_, deadline)| self.deadline.min(*deadline))
    }

    pub fn take_answers(&mut self) -> Vec<(PendingQuery, RequestOutcome)> {
        std::mem::take(&mut self.answers)
    }

    pub fn handle_message(&mut self, acceptor: &NodeId, message: &AcceptorMessage) {
        match message {
            AcceptorMessage::Records {
                after_lsn, records, ..
            } if *after_lsn == self.scanned_lsn => {
                self.read = None;
                for (lsn, record) in (after_lsn.0..self.end_lsn.0).map(Lsn).zip(records) {
                    self.scan_record(lsn.next(), record);
                }
            }
            AcceptorMessage::Trimmed { trim_lsn, .. } if *trim_lsn > self.scanned_lsn => {
                self.read.take_if(|(source, _)| source == acceptor);
                self.trim_lsns.insert(acceptor.clone(), *trim_lsn);
            }
            _ => {}
        }
    }

    /// Returns the read that is due. A scan that needs no more has its answers afterwards.
    pub fn poll_read(
        &mut self,
        proposer: &Proposer,
        now: Timestamp,
    ) -> Option<(NodeId, ProposerMessage)> {
        if now >= self.deadline {
            self.skip_records_through(Lsn(u64::MAX));
        }
        let expired_read = self.read.take_if(|(_, deadline)| *deadline <= now);
        (self.silent_acceptors).extend(expired_read.map(|(acceptor, _)| acceptor));
        while self.read.is_none() && self.scanned_lsn < self.end_lsn {
            let after_lsn = self.scanned_lsn;
            let get_trim_lsn = |id| self.trim_lsns.get(id).copied().unwrap_or_default();
            let sources = proposer.iter_read_sources(after_lsn);
            let responsive_sources = sources.filter(|id| !self.silent_acceptors.contains(id));
            match responsive_sources.min_by_key(|id| get_trim_lsn(id).max(after_lsn)) {
                Some(acceptor) if get_trim_lsn(acceptor) > after_lsn => {
                    self.skip_records_through(get_trim_lsn(acceptor))
                }
                Some(acceptor) => {
                    self.read = Some((acceptor.clone(), now + self.read_timeout));
                    let term = proposer.get_term();
                    return Some((acceptor.clone(), ProposerMessage::Read { term, after_lsn }));
                }
                None if self.silent_acceptors.is_empty() => return None,
                None => {
                    self.silent_acceptors.clear();
                    self.read_timeout *= 2;
                }
            }
        }
        if self.scanned_lsn >= self.end_lsn && proposer.get_commit_lsn() >= self.end_lsn {
            (self.answers).extend(std::mem::take(&mut self.queries).into_values());
        }
        None
    }

    fn scan_record(&mut self, lsn: Lsn, record: &Bytes) {
        let Ok((Some(requests), _)) = split_record_requests(record) else {
            return self.skip_records_through(lsn);
        };
        self.scanned_lsn = self.scanned_lsn.max(lsn);
        for request in requests.keys {
            if let Some((query, outcome)) = self.queries.get_mut(&request.session)
                && query.request == request
                && query.after_lsn < lsn
            {
                let (commit_count, has_earlier_state) = match *outcome {
                    RequestOutcome::Committed {
                        commit_count,
                        has_session_state,
                        ..
                    } => (commit_count.saturating_add(1), has_session_state),
                    _ => (1, false),
                };
                *outcome = RequestOutcome::Committed {
                    commit_count,
                    last_lsn: lsn,
                    has_session_state: has_earlier_state || requests.has_session_state,
                };
            }
        }
    }

    /// Gives up the queries whose commit may be at or before `lsn`, and continues where the others start.
    fn skip_records_through(&mut self, lsn: Lsn) {
        let unanswerable = (self.queries).extract_if(.., |_, (query, _)| query.after_lsn < lsn);
        (self.answers).extend(unanswerable.map(|(_, (query, _))| (query, RequestOutcome::Unknown)));
        let start_lsns = self.queries.values().map(|(query, _)| query.after_lsn);
        self.scanned_lsn = start_lsns
            .min()
            .unwrap_or(self.end_lsn)
            .max(self.scanned_lsn);
    }
}

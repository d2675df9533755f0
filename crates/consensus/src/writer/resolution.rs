//! Answers a gateway that has lost the reply to a request, and asks whether that committed.
//!
//! A commit's absence from the log is final only if the writer that received the request can never add it:
//!
//! | That writer | Can add nothing once |
//! | --- | --- |
//! | This one | The request has ended, and its connection can start no other |
//! | This one's predecessor in a handoff | The catalog has completed the handoff, and the next row holds. Until then it may get a newer term |
//! | Any other | The start of a newer term is committed. After a mere election, the next one can still choose a log with more of its records |

use std::collections::BTreeMap;

use tenure_protocol::SessionId;
use tenure_protocol::messages::append::AcceptorMessage;
use tenure_protocol::messages::session::{LeaseHolder, WriterMessage};
use tenure_protocol::outcome::{OutcomeQuery, RequestKey};
use tenure_protocol::{NodeId, Term};

use super::log_scan::{LogScan, PendingQuery};
use super::{Action, LinkId, Phase, Timestamp, Writer};

#[derive(Clone, Debug, Default)]
pub(super) struct Resolution {
    /// The queries that no scan has taken yet.
    queries: BTreeMap<SessionId, (LinkId, OutcomeQuery)>,
    scan: Option<Box<LogScan>>,
    /// The link of each holder's last query about this writer. A late `Attach` cannot revive an older one.
    min_links: BTreeMap<LeaseHolder, LinkId>,
    pub can_predecessor_resume: bool,
}

impl Resolution {
    pub fn is_link_fenced(&self, holder: LeaseHolder, link: LinkId) -> bool {
        self.min_links.get(&holder).is_some_and(|it| link < *it)
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.scan.as_ref().map(|scan| scan.get_deadline())
    }

    /// Only an acceptor to which `term` was announced answers a read in it, so it has this writer's records.
    pub fn handle_acceptor_message(
        &mut self,
        acceptor: &NodeId,
        message: &AcceptorMessage,
        term: Term,
    ) {
        if let Some(scan) = &mut self.scan
            && message.get_term() == term
        {
            scan.handle_message(acceptor, message);
        }
    }
}

impl Writer {
    pub(super) fn handle_outcome_query(
        &mut self,
        link: LinkId,
        holder: LeaseHolder,
        session: SessionId,
        query: OutcomeQuery,
    ) {
        if query.writer == self.location.id {
            self.resolution.min_links.insert(holder, link);
        }
        self.resolution.queries.insert(session, (link, query));
    }

    pub(super) fn advance_resolution(&mut self, now: Timestamp) {
        while self.resolution.scan.is_some() || self.start_scan(now) {
            let (Some(proposer), Some(scan)) = (&self.proposer, &mut self.resolution.scan) else {
                self.resolution.scan = None;
                return;
            };
            if let Some((acceptor, read)) = scan.poll_read(proposer, now) {
                (self.actions).push_back(Action::SendToAcceptor(acceptor, read));
            }
            for (query, outcome) in scan.take_answers() {
                let message = WriterMessage::Outcome((query.request, outcome));
                (self.actions).push_back(Action::SendToGateway(query.link, message));
            }
            if !scan.is_finished() {
                return;
            }
            self.resolution.scan = None;
        }
    }

    /// Starts one scan for all queries whose answer is final. Returns false if there is none.
    fn start_scan(&mut self, now: Timestamp) -> bool {
        if self.resolution.queries.is_empty() || self.phase != Phase::Serving {
            return false;
        }
        let Some(proposer) = (self.proposer.as_ref()).filter(|it| it.is_start_committed()) else {
            return false;
        };
        let is_final = |session, query: &OutcomeQuery| match query.writer == self.location.id {
            true => !self.can_request_commit(session, query.id),
            false => query.term < proposer.get_term() && !self.resolution.can_predecessor_resume,
        };
        let mut final_queries = Vec::new();
        for (&session, &(link, query)) in &self.resolution.queries {
            if is_final(session, &query) {
                let id = query.id;
                final_queries.push(PendingQuery {
                    link,
                    request: RequestKey { session, id },
                    after_lsn: query.after_lsn,
                });
            }
        }
        if final_queries.is_empty() {
            return false;
        }
        for query in &final_queries {
            self.resolution.queries.remove(&query.request.session);
        }
        let scan = LogScan::new(final_queries, proposer.get_end_lsn(), now);
        self.resolution.scan = Some(scan.into());
        true
    }
}

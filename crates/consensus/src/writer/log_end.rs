//! Names the requests in each record, and tells gateways where the log ends.
//!
//! These are the inputs of a later writer's [`resolution`](super::resolution).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::messages::session::{RequestId, WriterMessage};
use tenure_protocol::notification::NotificationBatch;
use tenure_protocol::outcome::{
    CommittedRequests, LogEnd, OUTCOME_VERSION, RecordOrigin, RequestKey,
};
use tenure_protocol::record::attribute_record;
use tenure_protocol::{ClusterVersion, Lsn, SessionId};

use super::{Action, LinkId, Phase, Timestamp, Writer};

/// How long the announced end may trail the log. A resolution reads about this much of it.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(1);
/// Announcements fall on multiples of this interval, so that a shard's writers share one wakeup.
const ANNOUNCEMENT_GRANULARITY_MS: u64 = 50;

#[derive(Clone, Debug, Default)]
pub(super) struct Attribution {
    is_enabled: bool,
    announced_lsn: Option<Lsn>,
    pub announcement_time: Option<Timestamp>,
    /// The requests that the engine still runs although their session has closed.
    pub closed_requests: BTreeMap<SessionId, RequestId>,
    /// Present from a commit without a record until the next record, which stands for it. It has the
    /// notifications that would reveal the commit earlier.
    pub unlogged_notifications: Option<Vec<(SessionId, NotificationBatch)>>,
}

impl Writer {
    /// `version` must never fall.
    pub fn set_cluster_version(&mut self, version: ClusterVersion) {
        self.attribution.is_enabled = version >= OUTCOME_VERSION;
    }

    /// The engine is about to commit notifications without a record, between two staged ones.
    pub fn handle_unlogged_commit(&mut self) {
        self.attribution
            .unlogged_notifications
            .get_or_insert_default();
    }

    /// Returns `record` with the requests that it commits, or unchanged if any of them is unknown.
    pub(super) fn attribute_record(&mut self, record: Bytes, origin: &RecordOrigin) -> Bytes {
        let sessions = match origin {
            RecordOrigin::Commit(sessions) => &sessions[..],
            RecordOrigin::CommitWithSessionState(session) => std::slice::from_ref(session),
            RecordOrigin::Internal => &[],
            RecordOrigin::Unknown | RecordOrigin::FailedStatement => {
                let running = self.sessions.table.values_mut();
                (running.filter_map(|it| it.request.as_mut())).for_each(|it| it.has_commit = true);
                return record;
            }
        };
        let mut requests = CommittedRequests {
            has_session_state: matches!(origin, RecordOrigin::CommitWithSessionState(_)),
            keys: Vec::with_capacity(sessions.len()),
        };
        for &session in sessions {
            let running =
                (self.sessions.table.get_mut(&session)).and_then(|it| it.request.as_mut());
            let id = match (running, self.attribution.closed_requests.get(&session)) {
                (Some(request), None) => {
                    request.has_commit = true;
                    request.id
                }
                (None, Some(id)) => *id,
                _ => return self.attribute_record(record, &RecordOrigin::Unknown),
            };
            requests.keys.push(RequestKey { session, id });
        }
        match self.attribution.is_enabled {
            true => attribute_record(&record, &requests),
            false => record,
        }
    }

    /// Returns whether a later record may stand for a commit of the request `id` of `session`.
    pub(super) fn can_request_commit(&self, session: SessionId, id: RequestId) -> bool {
        let running = self.sessions.table.get(&session).and_then(|it| it.request);
        running.is_some_and(|it| it.id == id)
            || self.attribution.closed_requests.contains_key(&session)
            || self.attribution.unlogged_notifications.is_some()
    }

    fn find_announceable_lsn(&self) -> Option<Lsn> {
        let proposer = self.proposer.as_ref()?;
        (self.attribution.is_enabled && self.phase == Phase::Serving)
            .then(|| proposer.get_end_lsn())
    }

    pub(super) fn advance_announcement(&mut self, now: Timestamp) {
        let end_lsn = self.find_announceable_lsn();
        let attribution = &mut self.attribution;
        match attribution.announcement_time {
            Some(time) if time <= now => self.broadcast_log_end(),
            None if end_lsn.is_some() && end_lsn != attribution.announced_lsn => {
                let time_ms = (now + ANNOUNCEMENT_DELAY).as_millis() as u64;
                let time_ms = time_ms.next_multiple_of(ANNOUNCEMENT_GRANULARITY_MS);
                attribution.announcement_time = Some(Duration::from_millis(time_ms));
            }
            _ => {}
        }
    }

    pub(super) fn broadcast_log_end(&mut self) {
        self.attribution.announced_lsn = self.find_announceable_lsn();
        self.attribution.announcement_time = None;
        let mut requests_by_link = BTreeMap::<LinkId, Vec<_>>::new();
        for (&session, state) in &self.sessions.table {
            if let Some(request) = state.request.filter(|it| !it.has_commit)
                && let Some(link) = request.link
            {
                let id = request.id;
                (requests_by_link.entry(link).or_default()).push(RequestKey { session, id });
            }
        }
        for link in Vec::from_iter(self.sessions.iter_links()) {
            let mut requests = requests_by_link.remove(&link).unwrap_or_default();
            requests.sort_unstable_by_key(|it| it.session);
            self.send_log_end(link, requests);
        }
    }

    pub(super) fn send_log_end(&mut self, link: LinkId, uncommitted_requests: Vec<RequestKey>) {
        if let Some(lsn) = self.find_announceable_lsn() {
            let message = WriterMessage::LogEnd(LogEnd {
                lsn,
                uncommitted_requests,
            });
            self.actions.push_back(Action::SendToGateway(link, message));
        }
    }
}

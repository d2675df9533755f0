//! One database's dealings with its acceptors: following one, and telling all of them to trim.
//!
//! An idle feed looks like a stalled one. So silence counts only while there is *demand*: a request
//! that waits for a record, or a writer that polls for progress.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tenure_protocol::messages::log_feed::FeedRequest;
use tenure_protocol::messages::page_server::LogSource;
use tenure_protocol::{DatabaseId, Lsn, Peer};

use crate::Config;
use crate::context::Context;
use crate::feed::{Link, open_link};

const TRIM_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The stall timeout doubles each time that every acceptor was silent, at most this often.
const MAX_STALL_DOUBLING_COUNT: usize = 3;
/// Multiplies it on a link with a backlog. Leaving it would fetch the records in its queue twice.
const BACKLOG_STALL_FACTOR: u32 = 20;

#[derive(Debug)]
pub struct Subscription {
    database: DatabaseId,
    acceptors: Vec<Peer>,
    /// Selects the acceptor, modulo their count.
    acceptor_index: usize,
    link: Option<Arc<Link>>,
    /// When demand began, if no record has arrived since.
    demanded_at: Option<Instant>,
    /// Whether `Expedite` was sent after the last records arrived.
    is_expedited: bool,
    consecutive_stall_count: usize,
    last_trim: Option<Trim>,
    /// The position in the last `Trimmed` that ended a subscription.
    trimmed_lsn: Lsn,
    /// Set from that message until the index has been reloaded.
    pub is_awaiting_index: bool,
}

#[derive(Debug)]
struct Trim {
    lsn: Lsn,
    sent_at: Instant,
    links: Vec<Arc<Link>>,
}

impl Subscription {
    pub fn new(source: &LogSource) -> Self {
        Self {
            database: source.database,
            acceptors: source.acceptors.clone(),
            acceptor_index: rand::random::<u16>().into(),
            link: None,
            demanded_at: None,
            is_expedited: false,
            consecutive_stall_count: 0,
            last_trim: None,
            trimmed_lsn: Lsn::ZERO,
            is_awaiting_index: false,
        }
    }

    pub fn get_source(&self) -> LogSource {
        LogSource {
            database: self.database,
            acceptors: self.acceptors.clone(),
        }
    }

    pub fn set_acceptors(&mut self, acceptors: &[Peer]) {
        if self.acceptors != acceptors {
            self.acceptors = acceptors.to_vec();
            if self
                .link
                .as_ref()
                .is_some_and(|link| !acceptors.contains(&link.peer))
            {
                self.unsubscribe();
            }
        }
    }

    /// Does nothing if there is a subscription already.
    pub fn subscribe(&mut self, context: &Arc<Context>, after_lsn: Lsn) {
        if self.link.is_none() && !self.acceptors.is_empty() {
            if self.consecutive_stall_count == 0 {
                self.skip_silent_acceptors(context);
            }
            let link = open_link(
                context,
                &self.acceptors[self.acceptor_index % self.acceptors.len()],
            );
            let epoch = context.owner.catalog.epoch;
            link.send_request(self.database, FeedRequest::Subscribe { after_lsn, epoch });
            self.link = Some(link);
        }
    }

    /// Otherwise a third of the failovers after a zone's loss would each wait for the stall timeout.
    fn skip_silent_acceptors(&mut self, context: &Context) {
        let is_responsive = |peer: &Peer| context.node.get_links().is_responsive(&peer.id);
        let acceptor_count = self.acceptors.len();
        let acceptors = self
            .acceptors
            .iter()
            .cycle()
            .skip(self.acceptor_index % acceptor_count);
        self.acceptor_index += acceptors
            .take(acceptor_count)
            .position(is_responsive)
            .unwrap_or(0);
    }

    pub fn unsubscribe(&mut self) {
        if let Some(link) = self.link.take() {
            link.send_request(self.database, FeedRequest::Unsubscribe);
        }
    }

    pub fn switch_acceptor(&mut self) {
        if self.link.is_some() {
            self.unsubscribe();
            self.acceptor_index += 1;
        }
    }

    /// Returns whether `Trimmed` from `sender` ended the current subscription.
    pub fn handle_trimmed(&mut self, sender: &Arc<Link>, lsn: Lsn) -> bool {
        let is_current = self
            .link
            .take_if(|link| Arc::ptr_eq(link, sender))
            .is_some();
        if is_current {
            (self.trimmed_lsn, self.is_awaiting_index) = (lsn, true);
        }
        is_current
    }

    pub fn get_trimmed_lsn(&self) -> Lsn {
        self.trimmed_lsn
    }

    pub fn record_demand(&mut self) {
        self.demanded_at.get_or_insert_with(Instant::now);
    }

    /// Records the demand of a request that waits.
    pub fn expedite_records(&mut self) {
        self.record_demand();
        if let Some(link) = &self.link
            && !std::mem::replace(&mut self.is_expedited, true)
        {
            link.send_request(self.database, FeedRequest::Expedite);
        }
    }

    /// Records that new records arrived, and returns whether there was demand for them.
    pub fn record_progress(&mut self) -> bool {
        (self.consecutive_stall_count, self.is_expedited) = (0, false);
        self.demanded_at.take().is_some()
    }

    /// Leaves an acceptor that is disconnected or stalled. Returns whether it reset the demand.
    pub fn check_health(&mut self, config: &Config, now: Instant) -> bool {
        let round_count = self.consecutive_stall_count / self.acceptors.len().max(1);
        let stall_timeout = config.stall_timeout * (1 << round_count.min(MAX_STALL_DOUBLING_COUNT));
        let is_stalled = self.demanded_at.is_some_and(|time| {
            let silence = now.duration_since(time);
            let has_backlog = || self.link.as_ref().is_some_and(|link| link.has_backlog(now));
            silence >= stall_timeout
                && !self.link.as_ref().is_some_and(|link| link.is_receiving())
                && (silence >= stall_timeout * BACKLOG_STALL_FACTOR || !has_backlog())
        });
        self.consecutive_stall_count += usize::from(is_stalled);
        if !is_stalled && !self.link.as_ref().is_some_and(|link| link.is_closed()) {
            return false;
        }
        self.switch_acceptor();
        self.demanded_at.take().is_some()
    }

    pub fn send_trim(&mut self, context: &Arc<Context>, lsn: Lsn, now: Instant) {
        let links: Vec<_> = self
            .acceptors
            .iter()
            .map(|peer| open_link(context, peer))
            .collect();
        links
            .iter()
            .for_each(|link| link.send_request(self.database, FeedRequest::Trim(lsn)));
        self.last_trim = Some(Trim {
            lsn,
            sent_at: now,
            links,
        });
    }

    /// Returns when [`Self::check_health`] or [`Self::repeat_lost_trim`] next has work, if no link closes.
    pub fn find_deadline(&self, now: Instant) -> Option<Instant> {
        let is_closed = self.link.as_ref().is_some_and(|link| link.is_closed());
        match is_closed || self.demanded_at.is_some() {
            true => Some(now),
            false => (self.find_lost_trim()).map(|trim| trim.sent_at + TRIM_RETRY_INTERVAL),
        }
    }

    fn find_lost_trim(&self) -> Option<&Trim> {
        (self.last_trim.as_ref()).filter(|trim| trim.links.iter().any(|link| link.is_closed()))
    }

    /// Sends the last `Trim` again if one of its connections has closed since.
    pub fn repeat_lost_trim(&mut self, context: &Arc<Context>, now: Instant) {
        if let Some(trim) = self.find_lost_trim()
            && now.duration_since(trim.sent_at) >= TRIM_RETRY_INTERVAL
        {
            self.send_trim(context, trim.lsn, now);
        }
    }
}

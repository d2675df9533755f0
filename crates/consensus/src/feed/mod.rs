//! The stream on which an old writer prepares its candidate.
//!
//! The [`Writer`] decides when to freeze and when to pass the final LSN. The [`Feed`] makes sure
//! that by then the candidate has almost nothing left to receive, and the [`Follower`] applies it.
//!
//! ```text
//! Opening ──> Copying <──> Following ──> AwaitingElection ──> Deferring ──> Ended
//! ```
//!
//! Large state goes ahead in [`StatePart`]s of a bounded size, which a [`FeedSource`] produces.
//! Each unacknowledged part occupies one slot of a window that the host shares between all feeds of
//! a connection, so parts delay neither requests nor another handoff's final state.

mod backlog;
mod follower;
mod readiness;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::messages::handoff::{
    CandidateMessage, FinalState, PredecessorMessage, StatePart,
};
use tenure_protocol::{Lsn, Route, SqlError, WriterId};

use self::backlog::Backlog;
pub use self::follower::{FeedTarget, FollowError, Follower, FollowerEvent};
use self::readiness::{CandidateStatus, MAX_LATE_TIME, Readiness};
use crate::writer::{Timestamp, Writer};

/// The pause between two rounds of records, which is what a postponed handoff costs.
const ROUND_INTERVAL: Duration = Duration::from_millis(4);
/// How often a feed without records checks that the candidate still answers.
const IDLE_ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// A source that has more consecutive parts than this has too much for a freeze.
const MAX_READY_PART_COUNT: u32 = 4;
/// While a candidate works on a part, it is sent at most this many batches of records.
const MAX_UNACKNOWLEDGED_BATCH_COUNT: u32 = 64;
/// Deferred parts are abandoned after this time.
pub const MAX_DEFERRAL_TIME: Duration = Duration::from_secs(3);

/// The old writer's state, as a feed reads it.
pub trait FeedSource {
    /// Returns the LSN of the last local commit, and the number of pages at that LSN.
    fn get_head(&self) -> (Lsn, u32);

    /// Called once, before the first [`Self::take_part`].
    fn start_copy(&mut self, cache_page_capacity: usize, now: Timestamp);

    /// Returns a bounded part of what the candidate lacks, as of the head. The candidate is not
    /// ready before the first `None`. After a `None`, the feed asks again in each round.
    fn take_part(&mut self, now: Timestamp) -> Option<StatePart>;

    /// Returns all that the candidate still needs to serve `state`. Every session waits for it.
    fn take_final_parts(&mut self, state: &FinalState) -> Result<Vec<StatePart>, SqlError>;

    /// Returns a bounded part that only makes the new writer faster.
    fn take_deferred_part(&mut self) -> Option<StatePart>;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    #[error("the connection to the candidate closed")]
    Closed,
    #[error("the candidate gave up")]
    Gone,
    #[error("the candidate gave up")]
    NeverElected,
    #[error("the candidate's messages are out of order")]
    OutOfOrder,
    #[error("the candidate lagged for {MAX_LATE_TIME:?}")]
    TooSlow,
    #[error("cannot export the final state: {0}")]
    Export(SqlError),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FeedAction {
    Send(PredecessorMessage),
    /// Pass this to [`FeedReport::deliver_to`].
    Report(FeedReport),
}

/// What a feed tells its writer about the candidate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FeedReport {
    /// The first copy has been sent, so the candidate may be ready in two round trips.
    Copied,
    Progress {
        is_ready: bool,
    },
    Serving(Route),
    Failed(FeedError),
}

impl FeedReport {
    pub fn deliver_to(self, writer: &mut Writer, candidate: WriterId, now: Timestamp) {
        match self {
            Self::Copied => writer.handle_copy_sent(candidate),
            Self::Progress { is_ready } => writer.handle_candidate_progress(candidate, is_ready),
            Self::Serving(route) => writer.handle_candidate_serving(route),
            Self::Failed(error) => {
                if error == FeedError::NeverElected {
                    writer.handle_candidate_never_elected(candidate);
                }
                writer.handle_candidate_failed(candidate, error.to_string(), now)
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// The candidate has not stated its cache's capacity yet.
    Opening,
    /// The source has more parts than a freeze should wait for.
    Copying,
    /// Rounds of records keep the candidate at the tail, and measure its lag.
    Following(Round),
    AwaitingElection {
        final_lsn: Lsn,
    },
    Deferring {
        final_lsn: Lsn,
        /// `None` once it has passed.
        start_at: Option<Timestamp>,
        deadline: Timestamp,
    },
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Round {
    Sent { sent_at: Timestamp, is_late: bool },
    Acknowledged { acknowledged_at: Timestamp },
}

/// The message that an expected acknowledgement follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Unacknowledged {
    Start,
    Part,
    Round,
}

/// The old writer's end. Its host reports events, calls [`Feed::advance`] after them and at
/// [`Feed::get_deadline`], and performs each [`FeedAction`] in order.
#[derive(Debug)]
pub struct Feed<S> {
    source: S,
    stage: Stage,
    backlog: Backlog,
    readiness: Readiness,
    /// The parts since the source last had none, or `None` if it need not be asked yet.
    consecutive_part_count: Option<u32>,
    is_first_copy_sent: bool,
    unacknowledged: VecDeque<Unacknowledged>,
    unacknowledged_batch_count: u32,
    actions: VecDeque<FeedAction>,
}

impl<S: FeedSource> Feed<S> {
    /// Starts at the source's head. Every later commit must reach [`Self::push_record`].
    pub fn new(source: S) -> Self {
        let (lsn, page_count) = source.get_head();
        let mut feed = Self {
            source,
            stage: Stage::Opening,
            backlog: Backlog::default(),
            readiness: Readiness::default(),
            consecutive_part_count: None,
            is_first_copy_sent: false,
            unacknowledged: VecDeque::new(),
            unacknowledged_batch_count: 0,
            actions: VecDeque::new(),
        };
        feed.send_message(PredecessorMessage::Start { lsn, page_count });
        feed.request_acknowledgement(Unacknowledged::Start);
        feed
    }

    pub fn get_source_mut(&mut self) -> &mut S {
        &mut self.source
    }

    /// Returns whether [`Self::advance`] may have become due.
    pub fn push_record(&mut self, record: &Bytes) -> bool {
        let is_first = self.backlog.is_empty();
        self.backlog.push(record);
        is_first || self.backlog.is_filling()
    }

    pub fn handle_message(&mut self, message: CandidateMessage, now: Timestamp) {
        match (message, self.stage) {
            (_, Stage::Ended) => {}
            (
                CandidateMessage::Acknowledged {
                    cache_page_capacity,
                },
                _,
            ) => self.handle_acknowledgement(cache_page_capacity as usize, now),
            (CandidateMessage::Serving(route), Stage::AwaitingElection { final_lsn }) => {
                self.push_report(FeedReport::Serving(route));
                self.stage = Stage::Deferring {
                    final_lsn,
                    // The requests that the freeze held go first.
                    start_at: Some(now + ROUND_INTERVAL),
                    deadline: now + MAX_DEFERRAL_TIME,
                };
            }
            (CandidateMessage::Serving(_), _) => self.fail(FeedError::OutOfOrder),
            (CandidateMessage::Gone, _) => self.fail(FeedError::Gone),
            (CandidateMessage::NeverElected(()), _) => self.fail(FeedError::NeverElected),
        }
    }

    pub fn handle_connection_closed(&mut self) {
        self.fail(FeedError::Closed);
    }

    /// Returns whether the host should acquire a slot of the window, and call [`Self::send_part`].
    pub fn needs_window_slot(&self) -> bool {
        self.consecutive_part_count.is_some()
    }

    /// Returns the number of slots that the host must keep. It releases the others.
    pub fn count_window_slots(&self) -> usize {
        let is_part = |message: &&Unacknowledged| **message == Unacknowledged::Part;
        self.unacknowledged.iter().filter(is_part).count()
    }

    /// Sends the source's next part, if it has one.
    pub fn send_part(&mut self, now: Timestamp) {
        let Some(part_count) = self.consecutive_part_count.take() else {
            return;
        };
        let part = match self.stage {
            Stage::Copying | Stage::Following(_) => self.source.take_part(now),
            // A thaw record may have moved the head.
            Stage::Deferring { final_lsn, .. } if self.source.get_head().0 == final_lsn => {
                self.source.take_deferred_part()
            }
            _ => None,
        };
        let Some(part) = part else {
            if !std::mem::replace(&mut self.is_first_copy_sent, true) {
                self.push_report(FeedReport::Copied);
            }
            return;
        };
        self.consecutive_part_count = Some(part_count.saturating_add(1));
        self.send_backlog();
        self.send_message(PredecessorMessage::Part(part));
        self.request_acknowledgement(Unacknowledged::Part);
        if matches!(self.stage, Stage::Following(_)) && part_count >= MAX_READY_PART_COUNT {
            self.stage = Stage::Copying;
            self.push_report(FeedReport::Progress { is_ready: false });
        }
    }

    /// The engine has frozen. The candidate can apply its last records while the log commits them.
    pub fn handle_freeze(&mut self) {
        if let Stage::Following(_) = self.stage {
            self.send_backlog();
        }
    }

    /// Performs [`Action::SendFinalState`](crate::writer::Action::SendFinalState).
    pub fn send_final_state(&mut self, state: Box<FinalState>) {
        if self.stage == Stage::Ended {
            return;
        }
        self.stage = Stage::AwaitingElection {
            final_lsn: state.lsn,
        };
        self.consecutive_part_count = None;
        self.send_backlog();
        match self.source.take_final_parts(&state) {
            Ok(parts) => self.send_message(PredecessorMessage::Final { state, parts }),
            Err(error) => self.fail(FeedError::Export(error)),
        }
    }

    /// Performs [`Action::StopFeedingCandidate`](crate::writer::Action::StopFeedingCandidate). A
    /// candidate that serves still gets the deferred parts.
    pub fn stop(&mut self) {
        if !matches!(self.stage, Stage::Deferring { .. }) {
            self.end();
        }
    }

    /// Turns the events since the last call, and the passing of time, into actions.
    pub fn advance(&mut self, now: Timestamp) {
        let is_due = self.get_deadline().is_some_and(|deadline| deadline <= now);
        let is_copied = !self.needs_window_slot() && self.unacknowledged.is_empty();
        match &mut self.stage {
            Stage::Copying if is_copied => self.start_round(now),
            Stage::Copying
                if self.backlog.is_filling()
                    && self.unacknowledged_batch_count < MAX_UNACKNOWLEDGED_BATCH_COUNT =>
            {
                self.unacknowledged_batch_count += 1;
                self.send_backlog();
            }
            Stage::Following(Round::Acknowledged { .. }) if is_due => {
                self.consecutive_part_count.get_or_insert(0);
                self.start_round(now);
            }
            Stage::Following(Round::Sent { is_late, .. }) if is_due => {
                *is_late = true;
                self.push_report(FeedReport::Progress { is_ready: false });
            }
            Stage::Deferring {
                start_at: start_at @ Some(_),
                ..
            } if is_due => (*start_at, self.consecutive_part_count) = (None, Some(0)),
            Stage::Deferring { start_at: None, .. } if is_due || is_copied => self.end(),
            _ => {}
        }
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        match self.stage {
            Stage::Following(Round::Sent { sent_at, is_late }) => {
                (!is_late).then(|| sent_at + self.readiness.get_lag_limit())
            }
            Stage::Following(Round::Acknowledged { acknowledged_at }) => {
                Some(match self.backlog.is_empty() {
                    true => acknowledged_at + IDLE_ROUND_INTERVAL,
                    false => acknowledged_at + ROUND_INTERVAL,
                })
            }
            Stage::Deferring {
                start_at, deadline, ..
            } => start_at.or(Some(deadline)),
            Stage::Opening | Stage::Copying | Stage::AwaitingElection { .. } | Stage::Ended => None,
        }
    }

    pub fn poll_action(&mut self) -> Option<FeedAction> {
        self.actions.pop_front()
    }

    /// Returns whether the feed can be dropped once its actions have been performed.
    pub fn has_ended(&self) -> bool {
        self.stage == Stage::Ended
    }

    fn handle_acknowledgement(&mut self, cache_page_capacity: usize, now: Timestamp) {
        self.unacknowledged_batch_count = 0;
        match (self.unacknowledged.pop_front(), self.stage) {
            (None, _) => self.fail(FeedError::OutOfOrder),
            (Some(Unacknowledged::Start), _) => {
                self.source.start_copy(cache_page_capacity, now);
                (self.stage, self.consecutive_part_count) = (Stage::Copying, Some(0));
            }
            (Some(Unacknowledged::Round), Stage::Following(Round::Sent { sent_at, .. })) => {
                self.finish_round(now - sent_at, now)
            }
            (Some(Unacknowledged::Part | Unacknowledged::Round), _) => {}
        }
    }

    fn start_round(&mut self, now: Timestamp) {
        self.send_backlog();
        self.request_acknowledgement(Unacknowledged::Round);
        self.stage = Stage::Following(Round::Sent {
            sent_at: now,
            is_late: false,
        });
    }

    fn finish_round(&mut self, lag: Duration, now: Timestamp) {
        match self.readiness.evaluate_lag(lag) {
            CandidateStatus::Ready => {
                self.push_report(FeedReport::Progress { is_ready: true });
                self.stage = Stage::Following(Round::Acknowledged {
                    acknowledged_at: now,
                });
            }
            CandidateStatus::Late => {
                self.push_report(FeedReport::Progress { is_ready: false });
                self.start_round(now);
            }
            CandidateStatus::TooSlow => self.fail(FeedError::TooSlow),
        }
    }

    fn send_backlog(&mut self) {
        let (lsn, page_count) = self.source.get_head();
        let message = self.backlog.take_message(lsn, page_count);
        self.actions.extend(message.map(FeedAction::Send));
    }

    fn request_acknowledgement(&mut self, subject: Unacknowledged) {
        self.unacknowledged.push_back(subject);
        self.send_message(PredecessorMessage::Acknowledge);
    }

    fn send_message(&mut self, message: PredecessorMessage) {
        self.actions.push_back(FeedAction::Send(message));
    }

    fn push_report(&mut self, report: FeedReport) {
        self.actions.push_back(FeedAction::Report(report));
    }

    fn fail(&mut self, error: FeedError) {
        if !matches!(self.stage, Stage::Deferring { .. } | Stage::Ended) {
            self.push_report(FeedReport::Failed(error));
        }
        self.end();
    }

    fn end(&mut self) {
        (self.stage, self.consecutive_part_count) = (Stage::Ended, None);
    }
}

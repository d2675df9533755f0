//! The order of a feed's messages, and when it reports its candidate ready.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use tenure_consensus::feed::{Feed, FeedAction, FeedReport, FeedSource};
use tenure_consensus::writer::Timestamp;
use tenure_protocol::messages::handoff::{CandidateMessage, FinalState, StatePart};
use tenure_protocol::{Lsn, SqlError};

/// Has as many parts as the cell says.
struct Source<'a>(&'a Cell<u32>);

impl FeedSource for Source<'_> {
    fn get_head(&self) -> (Lsn, u32) {
        (Lsn::ZERO, 0)
    }

    fn start_copy(&mut self, _cache_page_capacity: usize, _now: Timestamp) {}

    fn take_part(&mut self, _now: Timestamp) -> Option<StatePart> {
        self.0.set(self.0.get().checked_sub(1)?);
        Some(StatePart::StagedTransactions(Bytes::new()))
    }

    fn take_final_parts(&mut self, _state: &FinalState) -> Result<Vec<StatePart>, SqlError> {
        Ok(Vec::new())
    }

    fn take_deferred_part(&mut self) -> Option<StatePart> {
        None
    }
}

/// Runs the feed with a window of one slot, and names its actions.
fn advance_feed(feed: &mut Feed<Source>, now_ms: u64) -> String {
    let now = Duration::from_millis(now_ms);
    feed.advance(now);
    if feed.needs_window_slot() && feed.count_window_slots() == 0 {
        feed.send_part(now);
        feed.advance(now);
    }
    let format_action = |action| match action {
        FeedAction::Send(message) => format!("{message:?}").split(['(', ' ']).take(1).collect(),
        FeedAction::Report(FeedReport::Progress { is_ready }) => format!("is_ready={is_ready}"),
        FeedAction::Report(report) => format!("{report:?}"),
    };
    Vec::from_iter(std::iter::from_fn(|| feed.poll_action()).map(format_action)).join(" ")
}

fn acknowledge_message(feed: &mut Feed<Source>, now_ms: u64) -> String {
    let message = CandidateMessage::Acknowledged {
        cache_page_capacity: 0,
    };
    feed.handle_message(message, Duration::from_millis(now_ms));
    advance_feed(feed, now_ms)
}

fn start_ready_feed(part_count: &Cell<u32>) -> Feed<Source<'_>> {
    part_count.set(1);
    let mut feed = Feed::new(Source(part_count));
    assert_eq!(advance_feed(&mut feed, 0), "Start Acknowledge");
    feed.push_record(&Bytes::from_static(b"record"));
    assert_eq!(
        acknowledge_message(&mut feed, 0),
        "Records Part Acknowledge"
    );
    assert_eq!(acknowledge_message(&mut feed, 0), "Copied Acknowledge");
    assert_eq!(acknowledge_message(&mut feed, 0), "is_ready=true");
    feed
}

#[test]
fn candidate_is_not_ready_while_large_state_is_sent_ahead() {
    let part_count = Cell::default();
    let mut feed = start_ready_feed(&part_count);
    part_count.set(10);
    let mut actions = advance_feed(&mut feed, 100);
    while part_count.get() > 0 {
        actions += &acknowledge_message(&mut feed, 100);
    }
    assert!(
        actions.rfind("is_ready=false") > actions.rfind("is_ready=true"),
        "{actions}"
    );
    assert_eq!(acknowledge_message(&mut feed, 100), "Acknowledge");
    assert_eq!(acknowledge_message(&mut feed, 100), "is_ready=true");
}

#[test]
fn silent_candidate_becomes_unready_and_is_given_up() {
    let part_count = Cell::default();
    let mut feed = start_ready_feed(&part_count);
    assert_eq!(advance_feed(&mut feed, 100), "Acknowledge");
    assert_eq!(advance_feed(&mut feed, 125), "is_ready=false");
    assert_eq!(acknowledge_message(&mut feed, 20_000), "Failed(TooSlow)");
    assert!(feed.has_ended());
}

#[test]
fn freeze_sends_the_last_records_before_their_round() {
    let part_count = Cell::default();
    let mut feed = start_ready_feed(&part_count);
    feed.push_record(&Bytes::from_static(b"record"));
    assert_eq!(advance_feed(&mut feed, 1), "");
    feed.handle_freeze();
    assert_eq!(advance_feed(&mut feed, 1), "Records");
}

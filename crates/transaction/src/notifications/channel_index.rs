//! Finds a listener's notifications without a visit of those of other channels.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, VecDeque};
use std::iter::{from_fn, once_with};

use tenure_protocol::notification::Notification;

/// The positions of each channel's notifications in a queue, in ascending order.
#[derive(Clone, Debug, Default)]
pub(super) struct ChannelIndex {
    positions: HashMap<Box<str>, VecDeque<u64>>,
    /// It lacks the notifications from here on.
    end_position: u64,
}

/// The notifications of a queue, of which the first has `first_position`.
#[derive(Clone, Copy)]
pub(super) struct QueueContent<'a> {
    pub notifications: &'a VecDeque<Notification>,
    pub first_position: u64,
}

impl<'a> QueueContent<'a> {
    fn get_end_position(self) -> u64 {
        self.first_position + self.notifications.len() as u64
    }

    fn get_notification(self, position: u64) -> &'a Notification {
        #[cfg(test)]
        tests::VISIT_COUNT.set(tests::VISIT_COUNT.get() + 1);
        &self.notifications[(position - self.first_position) as usize]
    }
}

impl ChannelIndex {
    pub fn add_new_notifications(&mut self, queue: QueueContent<'_>) {
        for position in self.end_position.max(queue.first_position)..queue.get_end_position() {
            let channel = &*queue.get_notification(position).channel;
            match self.positions.get_mut(channel) {
                Some(positions) => positions.push_back(position),
                None => _ = self.positions.insert(channel.into(), [position].into()),
            }
        }
        self.end_position = queue.get_end_position();
    }

    /// `notification` was the queue's first.
    pub fn remove_notification(&mut self, notification: &Notification) {
        if let Some(positions) = self.positions.get_mut(&*notification.channel) {
            positions.pop_front();
            positions.shrink_to(4 * positions.len());
            if positions.is_empty() {
                self.positions.remove(&*notification.channel);
                self.positions.shrink_to(4 * self.positions.len());
            }
        }
    }

    /// Returns the notifications from `start_position` on that a listener receives, with their positions. `channels` has
    /// the position from which it receives each. The work is in proportion to their number and the consumed items.
    pub fn iter_matches<'a>(
        &'a self,
        queue: QueueContent<'a>,
        channels: &'a BTreeMap<String, u64>,
        start_position: u64,
    ) -> impl Iterator<Item = (&'a Notification, u64)> {
        // A scan of that length costs no more than the search of each channel.
        let scan_end = (start_position + channels.len() as u64).min(queue.get_end_position());
        let scanned = (start_position..scan_end).filter(move |position| {
            let channel = &*queue.get_notification(*position).channel;
            channels.get(channel).is_some_and(|since| since <= position)
        });
        let merged = once_with(move || self.merge_positions(channels, scan_end));
        let rest = merged
            .take((scan_end < queue.get_end_position()).into())
            .flatten();
        (scanned.chain(rest)).map(move |position| (queue.get_notification(position), position))
    }

    fn merge_positions<'a>(
        &'a self,
        channels: &BTreeMap<String, u64>,
        start_position: u64,
    ) -> impl Iterator<Item = u64> + use<'a> {
        let mut lists = Vec::from_iter(channels.iter().filter_map(|(channel, since)| {
            let positions = self.positions.get(&**channel)?;
            Some(
                positions.range(positions.partition_point(|it| *it < start_position.max(*since))..),
            )
        }));
        let mut heads = BinaryHeap::from_iter(
            (lists.iter_mut().enumerate())
                .filter_map(|(index, list)| Some(Reverse((*list.next()?, index)))),
        );
        from_fn(move || {
            let Reverse((position, index)) = heads.pop()?;
            heads.extend(lists[index].next().map(|next| Reverse((*next, index))));
            Some(position)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use proptest::prelude::*;
    use tenure_protocol::statement::StateId;
    use tenure_protocol::{Revision, SessionId, WriterId};

    use super::super::{ChannelAction, ChannelActions, NotificationQueue};
    use super::*;

    thread_local! {
        pub static VISIT_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    fn create_notification(channel: u8, payload: usize) -> Notification {
        Notification {
            process_id: 0,
            channel: channel.to_string().into(),
            payload: payload.to_string().into(),
        }
    }

    #[test]
    fn burst_is_not_scanned_for_each_listener() {
        const NOTIFICATION_COUNT: usize = 10_000;
        let mut queue = NotificationQueue::default();
        let mut commit_actions = |sequence, list: Vec<ChannelAction>| {
            let (gateway, writer) = (Revision(1), WriterId(1));
            let mut actions = ChannelActions::default();
            list.into_iter().for_each(|action| actions.push(action));
            queue.commit_actions(SessionId { gateway, sequence }, actions, None, || StateId {
                writer,
                sequence,
            });
            queue.take_batches();
        };
        for sequence in 1..=100 {
            commit_actions(
                sequence,
                Vec::from_iter((1..=10).map(|it| ChannelAction::Listen(it.to_string()))),
            );
        }
        let burst =
            (0..NOTIFICATION_COUNT).map(|it| ChannelAction::Notify(create_notification(0, it)));
        commit_actions(0, burst.collect());
        let visit_count = VISIT_COUNT.get();
        assert!(
            (NOTIFICATION_COUNT..2 * NOTIFICATION_COUNT).contains(&visit_count),
            "{visit_count}"
        );
    }

    proptest! {
        #[test]
        fn matches_are_those_of_a_scan(
            rounds in prop::collection::vec((prop::collection::vec(0..6_u8, 0..20), 0..15_usize, 0..15_u64), 1..6),
            channels in prop::collection::btree_map((0..6_u8).prop_map(|it| it.to_string()), 0..30_u64, 0..4),
        ) {
            let (mut index, mut notifications, mut first_position) = (ChannelIndex::default(), VecDeque::new(), 3);
            for (added_channels, removed_count, offset) in rounds {
                notifications.extend(added_channels.into_iter().map(|it| create_notification(it, 0)));
                let queue = QueueContent { notifications: &notifications, first_position };
                index.add_new_notifications(queue);
                let start_position = (first_position + offset).min(queue.get_end_position());
                let expected = notifications.iter().zip(first_position..).filter(|(it, position)| {
                    channels.get(&*it.channel).is_some_and(|since| *position >= start_position.max(*since))
                });
                let actual = index.iter_matches(queue, &channels, start_position);
                prop_assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
                for notification in notifications.drain(..removed_count.min(notifications.len())) {
                    index.remove_notification(&notification);
                    first_position += 1;
                }
            }
        }
    }
}

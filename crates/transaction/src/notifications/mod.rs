//! `LISTEN`, `UNLISTEN` and `NOTIFY`: what a transaction has requested, and the queue that its commit extends.

mod channel_index;

use std::collections::{BTreeMap, HashSet, VecDeque};

use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;
use tenure_protocol::notification::{Notification, NotificationBatch, NotificationRead};
use tenure_protocol::statement::StateId;

use self::channel_index::{ChannelIndex, QueueContent};

/// Bounds the [`ChannelActions`] of one transaction.
pub const MAX_CHANNEL_ACTIONS_SIZE: usize = 16 << 20;
/// Beyond this, the queue removes the listeners that are furthest behind.
const MAX_QUEUE_SIZE: usize = 2 * MAX_CHANNEL_ACTIONS_SIZE;
pub const MAX_CHANNEL_COUNT: usize = 10_000;
/// A name of the largest length, with its entry in a half-full node of a listener's map.
const CHANNEL_SIZE: usize = 128;
const MAX_BATCH_SIZE: usize = 64 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChannelAction {
    Listen(String),
    /// `None` stands for all channels.
    Unlisten(Option<String>),
    Notify(Notification),
}

impl ChannelAction {
    fn get_size(&self) -> usize {
        match self {
            Self::Notify(notification) => notification.get_size(),
            Self::Listen(channel) | Self::Unlisten(Some(channel)) => {
                size_of::<Self>() + channel.len()
            }
            Self::Unlisten(None) => size_of::<Self>(),
        }
    }
}

/// The actions of an open transaction, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChannelActions {
    actions: Vec<ChannelAction>,
    size: usize,
}

impl ChannelActions {
    /// Returns whether a decoded list has the size of its actions.
    pub fn is_consistent(&self) -> bool {
        self.size
            == self
                .actions
                .iter()
                .map(ChannelAction::get_size)
                .sum::<usize>()
    }

    pub fn push(&mut self, action: ChannelAction) {
        self.size += action.get_size();
        self.actions.push(action);
    }

    pub fn truncate(&mut self, length: usize) {
        let removed = self.actions.drain(length.min(self.actions.len())..);
        self.size -= removed.map(|action| action.get_size()).sum::<usize>();
    }

    pub fn len(&self) -> usize {
        self.actions.len()
    }

    pub fn is_empty(&self) -> bool {
        self.actions.is_empty()
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn has_listen(&self) -> bool {
        self.estimate_channels_size() > 0
    }

    /// Returns an upper bound on the memory of the channels that its commit adds.
    pub fn estimate_channels_size(&self) -> usize {
        let is_listen = |action: &&ChannelAction| matches!(action, ChannelAction::Listen(_));
        CHANNEL_SIZE * self.actions.iter().filter(is_listen).count()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Listener {
    id: StateId,
    /// The position from which it receives each channel.
    channels: BTreeMap<String, u64>,
    /// It needs no earlier notification.
    position: u64,
    /// The gateway repeats it after a handoff.
    #[serde(skip)]
    waiting_read: Option<NotificationRead>,
}

/// The committed notifications that a listener has not acknowledged, in commit order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NotificationQueue {
    notifications: VecDeque<Notification>,
    first_position: u64,
    size: usize,
    listeners: BTreeMap<SessionId, Listener>,
    #[serde(skip)]
    channel_index: ChannelIndex,
}

impl NotificationQueue {
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Unlike [`Self::get_size`], it includes the listeners' channels.
    pub fn estimate_memory_size(&self) -> usize {
        let channel_counts = self.listeners.values().map(|it| it.channels.len());
        self.size + CHANNEL_SIZE * channel_counts.sum::<usize>()
    }

    /// Returns whether a decoded queue has the invariants on which the other methods rely.
    pub fn is_consistent(&self) -> bool {
        // The bound leaves room for every later position.
        self.first_position <= u64::MAX / 2
            && self.size
                == self
                    .notifications
                    .iter()
                    .map(Notification::get_size)
                    .sum::<usize>()
            && (self.listeners.values())
                .all(|it| (self.first_position..=self.get_end_position()).contains(&it.position))
    }

    /// Returns an upper bound on the channels of `session` after the commit of `actions`.
    pub fn count_channels(&self, session: SessionId, actions: &ChannelActions) -> usize {
        let channels = self.listeners.get(&session).map(|it| &it.channels);
        let new_channels: HashSet<_> = (actions.actions.iter())
            .filter_map(|action| match action {
                ChannelAction::Listen(channel) => Some(channel),
                _ => None,
            })
            .filter(|channel| channels.is_none_or(|it| !it.contains_key(*channel)))
            .collect();
        channels.map_or(0, BTreeMap::len) + new_channels.len()
    }

    /// Applies the `actions` of a commit. `listener_id` is the session's, and the result is its next one.
    ///
    /// Only their net effect counts, so a channel that the session leaves and joins again has no gap.
    pub fn commit_actions(
        &mut self,
        session: SessionId,
        actions: ChannelActions,
        listener_id: Option<StateId>,
        create_id: impl Fn() -> StateId,
    ) -> Option<StateId> {
        let (position, mut sent) = (self.get_end_position(), HashSet::new());
        // Whether the session listens to each named channel afterwards, and to the other ones of before.
        let (mut changes, mut keeps_other_channels) = (BTreeMap::new(), true);
        for action in actions.actions {
            match action {
                ChannelAction::Notify(notification) => {
                    if sent.insert(notification.clone()) {
                        self.size += notification.get_size();
                        self.notifications.push_back(notification);
                    }
                }
                ChannelAction::Listen(channel) => _ = changes.insert(channel, true),
                ChannelAction::Unlisten(Some(channel)) => _ = changes.insert(channel, false),
                ChannelAction::Unlisten(None) => {
                    changes.clear();
                    keeps_other_channels = false;
                }
            }
        }
        if changes.is_empty() && keeps_other_channels {
            return listener_id;
        }
        let has_listen = changes.values().any(|is_listening| *is_listening);
        let id = listener_id.unwrap_or_else(create_id);
        if listener_id.is_none() {
            let listener = Listener {
                id,
                channels: BTreeMap::new(),
                position,
                waiting_read: None,
            };
            self.listeners.insert(session, listener);
        }
        let Some(listener) = self.find_listener(session, Some(id)) else {
            // The listener has missed notifications, which its next read reports.
            return listener_id.filter(|_| has_listen || keeps_other_channels);
        };
        if !keeps_other_channels {
            listener
                .channels
                .retain(|channel, _| changes.contains_key(channel));
        }
        for (channel, is_listening) in changes {
            if is_listening {
                listener.channels.entry(channel).or_insert(position);
            } else {
                listener.channels.remove(&channel);
            }
        }
        if listener.channels.is_empty() {
            self.remove_listener(session);
            return None;
        }
        Some(id)
    }

    /// Returns the answer if the listener is unknown. Otherwise [`Self::take_batches`] yields it.
    pub fn start_read(
        &mut self,
        session: SessionId,
        read: NotificationRead,
    ) -> Option<NotificationBatch> {
        let end_position = self.get_end_position();
        match self.find_listener(session, Some(read.listener)) {
            Some(listener) if read.position <= end_position => {
                listener.position = listener.position.max(read.position);
                listener.waiting_read = Some(read);
                None
            }
            _ => Some(NotificationBatch {
                read,
                notifications: None,
                end_position,
            }),
        }
    }

    pub fn remove_listener(&mut self, session: SessionId) {
        self.listeners.remove(&session);
    }

    /// Answers the waiting reads that can be, and frees what no listener needs. Call it after any change.
    pub fn take_batches(&mut self) -> Vec<(SessionId, NotificationBatch)> {
        let (mut batches, queue_end) = (Vec::new(), self.get_end_position());
        let content = QueueContent {
            notifications: &self.notifications,
            first_position: self.first_position,
        };
        self.channel_index.add_new_notifications(content);
        for (&session, listener) in &mut self.listeners {
            let mut unread = (self.channel_index)
                .iter_matches(content, &listener.channels, listener.position)
                .peekable();
            listener.position = unread.peek().map_or(queue_end, |(_, position)| *position);
            let Some(read) = listener
                .waiting_read
                .take_if(|_| listener.position < queue_end)
            else {
                continue;
            };
            let (mut notifications, mut size) = (Vec::new(), 0);
            while let Some((notification, _)) = unread.next_if(|_| size < MAX_BATCH_SIZE) {
                size += notification.get_size();
                notifications.push(notification.clone());
            }
            let end_position = unread.peek().map_or(queue_end, |(_, position)| *position);
            batches.push((
                session,
                NotificationBatch {
                    read,
                    notifications: Some(notifications),
                    end_position,
                },
            ));
        }
        self.trim_notifications();
        batches
    }

    fn trim_notifications(&mut self) {
        loop {
            let oldest_position = self.listeners.values().map(|it| it.position).min();
            let position = oldest_position.unwrap_or(self.get_end_position());
            let removed = self
                .notifications
                .drain(..(position - self.first_position) as usize);
            for notification in removed {
                self.size -= notification.get_size();
                self.channel_index.remove_notification(&notification);
            }
            self.first_position = position;
            if self.size <= MAX_QUEUE_SIZE {
                return self.notifications.shrink_to(4 * self.notifications.len());
            }
            self.listeners
                .retain(|_, listener| listener.position > position);
        }
    }

    fn find_listener(&mut self, session: SessionId, id: Option<StateId>) -> Option<&mut Listener> {
        self.listeners
            .get_mut(&session)
            .filter(|it| Some(it.id) == id)
    }

    fn get_end_position(&self) -> u64 {
        self.first_position + self.notifications.len() as u64
    }
}

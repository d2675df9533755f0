//! Compares the channels of a listener with a set, for every short transaction.

use std::collections::BTreeSet;

use tenure_protocol::notification::{Notification, NotificationRead};
use tenure_protocol::statement::StateId;
use tenure_protocol::{Revision, SessionId, WriterId};
use tenure_transaction::{ChannelAction, ChannelActions, NotificationQueue};

const SESSION: SessionId = SessionId {
    gateway: Revision(1),
    sequence: 1,
};
const CHANNELS: [&str; 3] = ["a", "b", "c"];
const ACTION_COUNT: usize = 2 * CHANNELS.len() + 1;

fn commit_actions(
    queue: &mut NotificationQueue,
    list: Vec<ChannelAction>,
    listener: Option<StateId>,
    sequence: u64,
) -> Option<StateId> {
    let mut actions = ChannelActions::default();
    list.into_iter().for_each(|action| actions.push(action));
    queue.commit_actions(SESSION, actions, listener, || StateId {
        writer: WriterId(1),
        sequence,
    })
}

fn notify_all_channels(queue: &mut NotificationQueue, payload: &str) {
    let actions = CHANNELS.map(|channel| {
        ChannelAction::Notify(Notification {
            process_id: 0,
            channel: channel.into(),
            payload: payload.into(),
        })
    });
    commit_actions(queue, actions.into(), None, 0);
}

#[test]
fn channel_that_stays_through_a_transaction_has_no_gap() {
    let initial = BTreeSet::from(["a", "b"]);
    for number in 0..ACTION_COUNT.pow(4) {
        let (mut queue, mut channels) = (NotificationQueue::default(), initial.clone());
        let listens = initial
            .iter()
            .map(|it| ChannelAction::Listen(it.to_string()));
        let listener = commit_actions(&mut queue, listens.collect(), None, 1);
        notify_all_channels(&mut queue, "before");
        let actions = Vec::from_iter((0..4).map(|index| {
            let digit = number / ACTION_COUNT.pow(index) % ACTION_COUNT;
            match CHANNELS.get(digit / 2) {
                Some(&channel) if digit.is_multiple_of(2) => {
                    channels.insert(channel);
                    ChannelAction::Listen(channel.into())
                }
                Some(&channel) => {
                    channels.remove(channel);
                    ChannelAction::Unlisten(Some(channel.into()))
                }
                None => {
                    channels.clear();
                    ChannelAction::Unlisten(None)
                }
            }
        }));
        let next_listener = commit_actions(&mut queue, actions.clone(), listener, 2);
        assert_eq!(
            next_listener,
            listener.filter(|_| !channels.is_empty()),
            "{actions:?}"
        );
        let Some(listener) = next_listener else {
            continue;
        };
        notify_all_channels(&mut queue, "after");
        assert!(
            queue
                .start_read(
                    SESSION,
                    NotificationRead {
                        listener,
                        position: 0
                    }
                )
                .is_none()
        );
        let received = queue.take_batches().remove(0).1.notifications.unwrap();
        let earlier = channels.intersection(&initial).map(|it| (*it, "before"));
        assert_eq!(
            Vec::from_iter(received.iter().map(|it| (&*it.channel, &*it.payload))),
            Vec::from_iter(earlier.chain(channels.iter().map(|it| (*it, "after")))),
            "{actions:?}"
        );
    }
}

#[test]
fn renewal_does_not_hide_the_loss_of_a_listener() {
    let lost_listener = Some(StateId {
        writer: WriterId(9),
        sequence: 9,
    });
    let mut queue = NotificationQueue::default();
    let actions = vec![
        ChannelAction::Unlisten(None),
        ChannelAction::Listen("a".into()),
    ];
    let listener = commit_actions(&mut queue, actions, lost_listener, 1).unwrap();
    let batch = queue.start_read(
        SESSION,
        NotificationRead {
            listener,
            position: 0,
        },
    );
    assert_eq!(batch.map(|it| it.notifications), Some(None));
}

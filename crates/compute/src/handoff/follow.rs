//! Runs a [`Follower`] for each candidate that a connection feeds.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_consensus::feed::{FollowError, Follower, FollowerEvent, MAX_DEFERRAL_TIME};
use tenure_node::wait_at_failpoint;
use tenure_protocol::WriterId;
use tenure_protocol::messages::handoff::{CandidateMessage, HandoffService, PredecessorMessage};
use tenure_rpc::{Incoming, Sender};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::timeout;

use super::final_part::PostponedPart;
use super::target::{EngineTarget, TargetError};
use crate::storage::WriterStorage;

const MAX_QUEUED_MESSAGE_COUNT: usize = 64;

type PredecessorSender = Sender<(WriterId, CandidateMessage)>;
/// Bounded by the old writer, which waits for an acknowledgement after each part and round.
type Inbox = mpsc::UnboundedReceiver<PredecessorMessage>;

/// A writer's role as the candidate of a handoff.
pub struct Candidacy {
    storage: Rc<WriterStorage>,
    pub final_part: Rc<PostponedPart>,
    /// Set from the start of the feed until the candidate serves or exits.
    predecessor: RefCell<Option<PredecessorSender>>,
}

impl Candidacy {
    pub fn new(storage: &Rc<WriterStorage>) -> Self {
        Self {
            storage: Rc::clone(storage),
            final_part: Rc::default(),
            predecessor: RefCell::default(),
        }
    }

    pub fn has_predecessor(&self) -> bool {
        self.predecessor.borrow().is_some()
    }

    /// Tells the old writer how the candidacy has ended.
    pub fn report_outcome(&self, outcome: CandidateMessage) {
        if let Some(sender) = self.predecessor.take() {
            sender.send(&(self.storage.writer.id, outcome));
        }
    }

    fn is_awaiting_feed(&self) -> bool {
        self.storage.writer.get_machine().is_following() && !self.has_predecessor()
    }

    async fn follow_writer(self: Rc<Self>, sender: PredecessorSender, inbox: Inbox) {
        let target = EngineTarget::new(&self.storage, self.final_part.clone());
        let mut follower = Follower::new(target);
        let Err(error) = self.apply_messages(&mut follower, &sender, inbox).await;
        if !follower.is_complete() {
            self.storage.writer.fail(error.to_string());
        }
    }

    async fn apply_messages(
        &self,
        follower: &mut Follower<EngineTarget>,
        sender: &PredecessorSender,
        mut inbox: Inbox,
    ) -> Result<Infallible, FollowError<TargetError>> {
        let writer = &self.storage.writer;
        loop {
            let message = match follower.is_complete() {
                true => timeout(MAX_DEFERRAL_TIME, inbox.recv())
                    .await
                    .unwrap_or(None),
                false => inbox.recv().await,
            };
            let message = message.ok_or(FollowError::Closed)?;
            let scheduler = &self.storage.context.scheduler;
            scheduler.coalescing.suspend_coalescing();
            let received_at = scheduler.get_time();
            match message {
                PredecessorMessage::Start { .. } => wait_at_failpoint("before-warm-up").await,
                PredecessorMessage::Final { .. } => wait_at_failpoint("after-final-lsn").await,
                _ => {}
            }
            match follower.apply_message(message).await? {
                Some(FollowerEvent::Send(message)) => sender.send(&(writer.id, message)),
                Some(FollowerEvent::Final(state)) => {
                    writer.update(|machine, _| machine.handle_final_state(*state, received_at))
                }
                None => {}
            }
        }
    }
}

/// Gives each candidate on the connection its own task, so that one's wait delays no other.
pub async fn serve_predecessor(
    incoming: Incoming,
    feed_runtime: &Handle,
    find_candidate: impl Fn(WriterId) -> Option<Rc<Candidacy>>,
) {
    let connection = feed_runtime.spawn(incoming.accept_stream::<HandoffService>());
    let Ok(Ok((sender, mut receiver))) = connection.await else {
        return;
    };
    let (message_sender, mut messages) = mpsc::channel(MAX_QUEUED_MESSAGE_COUNT);
    feed_runtime.spawn(async move {
        while let Ok(message) = receiver.receive().await
            && message_sender.send(message).await.is_ok()
        {}
    });
    let mut inboxes = FxHashMap::<WriterId, mpsc::UnboundedSender<PredecessorMessage>>::default();
    while let Some((id, message)) = messages.recv().await {
        if let PredecessorMessage::Start { .. } = message
            && let Some(candidacy) = find_candidate(id).filter(|it| it.is_awaiting_feed())
        {
            inboxes.retain(|id, inbox| !inbox.is_closed() && find_candidate(*id).is_some());
            let (inbox_sender, inbox) = mpsc::unbounded_channel();
            inboxes.insert(id, inbox_sender);
            candidacy.predecessor.replace(Some(sender.clone()));
            spawn_local(candidacy.follow_writer(sender.clone(), inbox));
        }
        if (inboxes.get(&id)).is_none_or(|inbox| inbox.send(message).is_err()) {
            sender.send(&(id, CandidateMessage::Gone));
        }
    }
}

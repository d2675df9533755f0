//! The connections on which gateways reach this shard's writers.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tenure_consensus::writer::{LinkId, answer_for_unknown_writer};
use tenure_node::links::Links;
use tenure_protocol::WriterId;
use tenure_protocol::messages::session::{
    GatewayMessage, SessionCommand, SessionService, WriterMessage,
};
use tenure_rpc::{Incoming, OffloadReceiver, OffloadSender};

use crate::writer_handle::WriterDirectory;

/// A link yields after this many messages, so that the first appends of a burst are being synced
/// while the rest of it executes.
const MAX_MESSAGES_PER_TURN: u32 = 64;

type LinkSender = OffloadSender<(WriterId, WriterMessage), WriterId>;

#[derive(Default)]
pub struct GatewayLinks {
    senders: RefCell<FxHashMap<LinkId, LinkSender>>,
    link_count: Cell<u64>,
}

impl GatewayLinks {
    pub fn send(&self, link: LinkId, writer: WriterId, message: WriterMessage) {
        if let Some(sender) = self.senders.borrow().get(&link) {
            sender.send(writer, (writer, message));
        }
    }

    pub async fn serve_gateway(
        &self,
        directory: &WriterDirectory,
        links: &Arc<Links>,
        incoming: Incoming,
    ) {
        self.link_count.update(|count| count + 1);
        let link = LinkId(self.link_count.get());
        let caller = incoming.get_caller();
        let Ok((sender, receiver)) = incoming.accept_stream::<SessionService>().await else {
            return;
        };
        let _closer =
            links.close_when_cut_off(sender.clone(), move |peer| caller == (&peer.id).into());
        self.senders
            .borrow_mut()
            .insert(link, OffloadSender::new(sender));

        let mut receiver = OffloadReceiver::new(receiver);
        let mut message_count = 0u32;
        while let Ok((id, message)) = receiver.receive().await {
            if let Some(writer) = directory.get_writer(id) {
                if let GatewayMessage::Session(session, SessionCommand::CheckProgress(_)) = &message
                    && writer.is_delayed_by_start(*session)
                {
                    continue;
                }
                writer.update(|machine, now| {
                    machine.handle_gateway_message(link, message, now);
                });
            } else if let Some(answer) = answer_for_unknown_writer(&message) {
                self.send(link, id, answer);
            }
            message_count = (message_count + 1) % MAX_MESSAGES_PER_TURN;
            if message_count == 0 {
                tokio::task::yield_now().await;
            }
        }
        self.senders.borrow_mut().remove(&link);
        for writer in directory.list_writers() {
            // An event would start a pending writer.
            if writer.get_machine().has_link(link) {
                writer.update(|machine, now| machine.handle_link_closed(link, now));
            }
        }
    }
}

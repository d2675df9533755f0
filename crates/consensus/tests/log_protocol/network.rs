//! Ordered connections, plus delayed messages that arrive in any order, repeatedly or never.

use std::collections::VecDeque;

use tenure_consensus::log::MessageError;
use tenure_protocol::Term;
use tenure_protocol::messages::acceptor_control::CatalogLog;
use tenure_protocol::messages::append::{AcceptorMessage, ProposerMessage};

use crate::cluster::{Cluster, build_acceptor_id, require_condition};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Connection {
    pub is_open: bool,
    /// The acceptor restarted or a message was lost. The writer reconnects at the next exchange,
    /// after the requests in flight have arrived.
    pub is_broken: bool,
    pub requests: VecDeque<ProposerMessage>,
    pub replies: VecDeque<AcceptorMessage>,
}

impl Connection {
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.replies.is_empty() && !self.is_broken
    }
}

/// Two indexes are a writer and an acceptor.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Delayed {
    Request(usize, usize, ProposerMessage),
    Reply(usize, usize, AcceptorMessage),
    Catalog(usize, CatalogLog),
    Remove(usize, Term),
}

impl Cluster {
    pub fn connect_link(&mut self, writer: usize, acceptor: usize) {
        self.update_writer(writer, |writer| {
            let connection = &mut writer.connections[acceptor];
            (connection.is_open, connection.is_broken) = (true, false);
            writer
                .proposer
                .handle_connected(&build_acceptor_id(acceptor));
        });
    }

    pub fn disconnect_link(&mut self, writer: usize, acceptor: usize) -> Option<()> {
        self.writers.get(writer)?;
        let connection = std::mem::take(self.get_connection_mut(writer, acceptor));
        let requests = connection.requests.into_iter();
        self.delayed
            .extend(requests.map(|message| Delayed::Request(writer, acceptor, message)));
        let replies = connection.replies.into_iter();
        self.delayed
            .extend(replies.map(|message| Delayed::Reply(writer, acceptor, message)));
        self.update_writer(writer, |writer| {
            writer
                .proposer
                .handle_disconnected(&build_acceptor_id(acceptor));
        });
        Some(())
    }

    pub fn crash_writer(&mut self, writer: usize) -> Option<()> {
        let delayed_count = self.delayed.len();
        for acceptor in 0..self.acceptors.len() {
            self.disconnect_link(writer, acceptor)?;
        }
        self.delayed.truncate(delayed_count);
        self.get_writer_mut(writer).is_stopped = true;
        Some(())
    }

    pub fn exchange_messages(&mut self, writer: usize, acceptor: usize) -> Option<()> {
        let is_broken = self.get_connection(writer, acceptor)?.is_broken;
        let has_requests = self.deliver_requests(writer, acceptor).is_some();
        let has_replies = self.deliver_replies(writer, acceptor).is_some();
        if is_broken {
            self.connect_link(writer, acceptor);
        }
        require_condition(has_requests || has_replies || is_broken)
    }

    pub fn deliver_requests(&mut self, writer: usize, acceptor: usize) -> Option<()> {
        self.deliver_request(writer, acceptor)?;
        while self.deliver_request(writer, acceptor).is_some() {}
        self.sync_acceptor(acceptor, usize::MAX);
        Some(())
    }

    pub fn deliver_replies(&mut self, writer: usize, acceptor: usize) -> Option<()> {
        self.deliver_reply(writer, acceptor)?;
        while self.deliver_reply(writer, acceptor).is_some() {}
        Some(())
    }

    pub fn deliver_request(&mut self, writer: usize, acceptor: usize) -> Option<()> {
        let message = self.take_request(writer, acceptor)?;
        self.handle_request(writer, acceptor, message);
        self.sync_acceptor(acceptor, 0);
        Some(())
    }

    pub fn deliver_reply(&mut self, writer: usize, acceptor: usize) -> Option<()> {
        self.get_connection(writer, acceptor)?.replies.front()?;
        let connection = self.get_connection_mut(writer, acceptor);
        let message = connection.replies.pop_front()?;
        self.deliver_message(Delayed::Reply(writer, acceptor, message));
        Some(())
    }

    pub fn drop_request(&mut self, writer: usize, acceptor: usize) -> Option<()> {
        self.take_request(writer, acceptor)?;
        self.get_connection_mut(writer, acceptor).is_broken = true;
        Some(())
    }

    pub fn take_delayed(&mut self, index: usize) -> Option<Delayed> {
        (index < self.delayed.len()).then(|| self.delayed.remove(index))
    }

    pub fn deliver_delayed(&mut self, index: usize) -> Option<()> {
        let message = self.take_delayed(index)?;
        self.deliver_message(message);
        Some(())
    }

    pub fn deliver_message(&mut self, message: Delayed) {
        let acceptor = match message {
            Delayed::Reply(writer, acceptor, message) => {
                if self.writers[writer].is_aborted {
                    return;
                }
                let id = build_acceptor_id(acceptor);
                // A vote from before a restart can arrive after one from after it.
                let incarnation = self.acceptors[acceptor].incarnation;
                let is_outdated_vote = matches!(&message, AcceptorMessage::Vote(vote) if vote.node_incarnation < incarnation);
                return self.update_writer(writer, |writer| {
                    match writer.proposer.handle_message(&id, message) {
                        Err(MessageError::SupersededAcceptor { actual, expected })
                            if is_outdated_vote && actual < expected && expected <= incarnation => {
                        }
                        result => result.unwrap(),
                    }
                });
            }
            Delayed::Request(writer, acceptor, message) => {
                self.handle_request(writer, acceptor, message);
                acceptor
            }
            Delayed::Catalog(acceptor, catalog) => {
                let node = self.get_acceptor_mut(acceptor);
                let entry = node.log.handle_catalog(&catalog);
                node.write_entry(entry);
                acceptor
            }
            Delayed::Remove(acceptor, term) => {
                let is_member = self.catalog.is_member(acceptor);
                let node = self.get_acceptor_mut(acceptor);
                let entry = node.log.remove(term);
                node.write_entry(entry);
                node.has_lost_data &= is_member;
                acceptor
            }
        };
        self.sync_acceptor(acceptor, usize::MAX);
    }

    pub fn sync_acceptor(&mut self, acceptor: usize, entry_count: usize) {
        for (writer, reply) in self.get_acceptor_mut(acceptor).sync_entries(entry_count) {
            let connection = self.get_connection_mut(writer, acceptor);
            if connection.is_open {
                connection.replies.push_back(reply);
            } else {
                self.delayed.push(Delayed::Reply(writer, acceptor, reply));
            }
        }
    }

    fn handle_request(&mut self, writer: usize, acceptor: usize, message: ProposerMessage) {
        let node = self.get_acceptor_mut(acceptor);
        if let Err(error) = node.handle_message(writer, message) {
            self.violation = Some(format!("acceptor {acceptor}: {error}"));
        }
    }

    fn take_request(&mut self, writer: usize, acceptor: usize) -> Option<ProposerMessage> {
        self.get_connection(writer, acceptor)?.requests.front()?;
        let connection = self.get_connection_mut(writer, acceptor);
        connection.requests.pop_front()
    }

    fn get_connection(&self, writer: usize, acceptor: usize) -> Option<&Connection> {
        self.writers.get(writer)?.connections.get(acceptor)
    }

    fn get_connection_mut(&mut self, writer: usize, acceptor: usize) -> &mut Connection {
        &mut self.get_writer_mut(writer).connections[acceptor]
    }
}

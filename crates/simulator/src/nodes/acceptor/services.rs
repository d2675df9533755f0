//! What writers, page servers and the controller ask of an acceptor.

use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::select;
use tenure_consensus::log::Reply;
use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse};
use tenure_protocol::messages::append::{AcceptorMessage, ProposerMessage};
use tenure_protocol::{DatabaseId, Lsn};

use super::{Acceptor, Log};
use crate::coverage::{Event, record_event};
use crate::network::{Call, Sender, Stream, create_stream};
use crate::runtime::random::draw_integer;
use crate::runtime::{NodeIndex, report_violation, spawn};

#[derive(Clone, Debug)]
pub struct OpenAppendStream;

impl Call for OpenAppendStream {
    type Server = Acceptor;
    type Response = Stream<(DatabaseId, ProposerMessage), (DatabaseId, AcceptorMessage)>;

    async fn handle(self, acceptor: Rc<Acceptor>, caller: NodeIndex) -> Self::Response {
        let (Stream(sender, mut receiver), remote) = create_stream(caller, true);
        spawn(async move {
            let serve_messages = async {
                while let Some((database, message)) = receiver.receive().await {
                    acceptor.handle_message(&sender, database, message);
                }
            };
            let disconnection = acceptor
                .disconnected
                .wait_until(|| acceptor.is_disconnected.get());
            select(pin!(disconnection), pin!(serve_messages)).await;
        });
        remote
    }
}

impl Acceptor {
    fn handle_message(
        &self,
        sender: &Sender<super::Reply>,
        database: DatabaseId,
        message: ProposerMessage,
    ) {
        let (reply, entry_count) = self.update_log(database, |log| {
            match &message {
                ProposerMessage::RequestVote(request) => {
                    log.has_new_term = request.issued_at > self.incarnation;
                }
                ProposerMessage::Skip { .. } => record_event(Event::TrimmedRecordsSkipped),
                _ => {}
            }
            let output = log.machine.handle_message(message).unwrap_or_else(|error| {
                report_violation(format!("completeness: {error}"));
                Default::default()
            });
            let reply = output.reply.map(|reply| build_message(log, reply));
            (output.entry, reply)
        });
        match reply {
            Some(AcceptorMessage::StaleTerm { .. }) => record_event(Event::StaleTermRefused),
            Some(AcceptorMessage::PastFinalPosition { .. }) => record_event(Event::VoteDeclined),
            Some(AcceptorMessage::Records { .. }) => record_event(Event::RecordsReadFromPeer),
            _ => {}
        }
        if let Some(reply) = reply {
            self.send_reply(entry_count, sender, (database, reply));
        }
    }
}

/// Reads return short batches, so that a fault can interrupt a catch-up.
fn build_message(log: &Log, reply: Reply) -> AcceptorMessage {
    match reply {
        Reply::Message(message) => message,
        Reply::Records {
            term,
            after_lsn,
            through_lsn,
        } => {
            let through_lsn = through_lsn.min(Lsn(after_lsn.0 + draw_integer(1..=8)));
            AcceptorMessage::Records {
                term,
                after_lsn,
                records: log.stored.read_records(after_lsn, through_lsn),
            }
        }
    }
}

impl Call for AcceptorRequest {
    type Server = Acceptor;
    type Response = AcceptorResponse;

    async fn handle(self, acceptor: Rc<Acceptor>, _: NodeIndex) -> AcceptorResponse {
        match self {
            Self::Adopt(catalog) => acceptor.adopt_logs(&catalog).await,
            Self::Remove { database, term } => {
                let ((), entry_count) =
                    acceptor.update_log(database, |log| (log.machine.remove(term), ()));
                acceptor.wait_until_synced(entry_count).await;
            }
            request => unreachable!("the planner never sends {request:?}"),
        }
        AcceptorResponse::Done
    }
}

/// Returns the committed records after `after_lsn`, or none if the first has been trimmed.
#[derive(Clone, Debug)]
pub struct ReadFeed {
    pub database: DatabaseId,
    pub after_lsn: Lsn,
}

impl Call for ReadFeed {
    type Server = Acceptor;
    type Response = Vec<Bytes>;

    async fn handle(self, acceptor: Rc<Acceptor>, _: NodeIndex) -> Vec<Bytes> {
        let read_records = |log: &Log| {
            let status = log.machine.get_status();
            let records = (status.trim_lsn <= self.after_lsn)
                .then(|| log.stored.read_records(self.after_lsn, status.commit_lsn));
            (records.unwrap_or_default(), log.required_entry_count)
        };
        let found = acceptor.logs.borrow().get(&self.database).map(read_records);
        let (records, entry_count) = found.unwrap_or_default();
        acceptor.wait_until_synced(entry_count).await;
        records
    }
}

#[derive(Clone, Debug)]
pub struct TrimLog(pub DatabaseId, pub Lsn);

impl Call for TrimLog {
    type Server = Acceptor;
    type Response = ();

    async fn handle(self, acceptor: Rc<Acceptor>, _: NodeIndex) {
        if acceptor.logs.borrow().contains_key(&self.0) {
            acceptor.update_log(self.0, |log| {
                let entry = log.machine.trim(self.1);
                (entry.inspect(|_| record_event(Event::LogTrimmed)), ())
            });
        }
    }
}

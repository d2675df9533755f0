//! Passes a writer's messages to the logs, and its replies back after their sync.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use tenure_consensus::log::Reply;
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::append::{AcceptorMessage, AppendService, ProposerMessage};
use tenure_rpc::Incoming;
use tokio::task::JoinSet;

use super::ServiceError;
use crate::acceptor::Acceptor;
use crate::disk_record::WriterAccess;
use crate::journal::JournalError;
use crate::sync_gate::ReplySender;

// Past any of these limits the connection is not read, so TCP slows the writer.
const MAX_UNSYNCED_SIZE: usize = 16 << 20;
const MAX_UNSENT_SIZE: usize = 16 << 20;
const MAX_CONCURRENT_READS: usize = 16;
/// Keeps a writer that the full disk refuses from reconnecting in a tight loop.
const DISK_FULL_CLOSE_DELAY: Duration = Duration::from_millis(500);

struct Connection<'a> {
    acceptor: &'a Rc<Acceptor>,
    sender: ReplySender,
    reads: JoinSet<Result<(), JournalError>>,
}

pub async fn serve_appends(
    acceptor: &Rc<Acceptor>,
    incoming: Incoming,
) -> Result<Infallible, ServiceError> {
    let (sender, mut receiver) = incoming.accept_stream::<AppendService>().await?;
    let mut connection = Connection {
        acceptor,
        sender,
        reads: JoinSet::new(),
    };
    let mut has_full_access = *acceptor.writer_access.borrow() == WriterAccess::Full;
    loop {
        let mut received = tokio::select! {
            biased;
            Some(result) = connection.reads.join_next() => result?.map(|()| None)?,
            received = receiver.receive() => Some(received?),
        };
        while let Some((database, message)) = received {
            if !has_full_access
                && matches!(&message, ProposerMessage::Append(append) if !append.records.is_empty())
            {
                acceptor.request_full_access();
                has_full_access = acceptor.wait_for_access(WriterAccess::Full).await;
                if !has_full_access {
                    return Err(ServiceError::DiskUnrecorded);
                }
            }
            if !has_space(acceptor, &message) {
                // A full disk lowers the threshold, and no sync may follow to check it.
                acceptor.compaction_needed.notify_one();
                // The protocol allows a message to be lost only with its connection.
                tokio::time::sleep(DISK_FULL_CLOSE_DELAY).await;
                return Err(ServiceError::DiskFull);
            }
            connection.handle_message(database, message)?;
            if connection.reads.len() >= MAX_CONCURRENT_READS {
                connection
                    .reads
                    .join_next()
                    .await
                    .transpose()?
                    .transpose()?;
            }
            received = receiver.receive_buffered()?;
        }
        acceptor.wait_for_capacity(MAX_UNSYNCED_SIZE).await;
        connection.sender.wait_for_capacity(MAX_UNSENT_SIZE).await;
    }
}

/// A message without records writes only metadata, for which the spare segments are a reserve.
fn has_space(acceptor: &Acceptor, message: &ProposerMessage) -> bool {
    match message {
        ProposerMessage::Append(append) if !append.records.is_empty() => {
            let size = append.records.iter().map(|record| record.len()).sum();
            !acceptor.is_disk_full() && acceptor.state.borrow_mut().store.journal.admit_entry(size)
        }
        _ => true,
    }
}

impl Connection<'_> {
    fn handle_message(
        &mut self,
        database: DatabaseId,
        message: ProposerMessage,
    ) -> Result<(), JournalError> {
        let (reply, entry) =
            self.acceptor
                .update_log(database, |log| match log.handle_message(message) {
                    Ok(output) => (output.entry, output.reply),
                    Err(error) => {
                        tracing::error!(%database, %error, "refused a writer's message");
                        (None, None)
                    }
                });
        match reply {
            None => {}
            Some(Reply::Message(mut message)) => {
                if let AcceptorMessage::Vote(vote) = &mut message {
                    let state = self.acceptor.state.borrow();
                    vote.stored_size = state.logs[&database].stored.get_records_size();
                    vote.node_incarnation = self.acceptor.node_incarnation.get();
                    vote.is_disk_new = self.acceptor.is_disk_new.get();
                }
                self.acceptor
                    .send_reply(entry, &self.sender, (database, message));
            }
            Some(Reply::Records {
                term,
                after_lsn,
                through_lsn,
            }) => {
                let state = self.acceptor.state.borrow();
                let log = &state.logs[&database].stored;
                let read = state
                    .store
                    .read_records(database, log, after_lsn, through_lsn)?;
                let (acceptor, sender) = (self.acceptor.clone(), self.sender.clone());
                self.reads.spawn_local(async move {
                    let records = read.finish().await?;
                    acceptor.wait_until_synced(entry).await;
                    let message = AcceptorMessage::Records {
                        term,
                        after_lsn,
                        records,
                    };
                    sender.send(&(database, message));
                    Ok(())
                });
            }
        }
        Ok(())
    }
}

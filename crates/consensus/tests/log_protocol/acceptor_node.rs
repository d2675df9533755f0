//! An acceptor process around one [`AcceptorLog`], with a disk that syncs only when told to.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tenure_consensus::log::{AcceptorLog, JournalEntry, LogMetadata, MessageError, Reply};
use tenure_protocol::messages::append::{AcceptorMessage, ProposerMessage, Round};
use tenure_protocol::{Lsn, Revision};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DiskState {
    /// Has every synced entry.
    Current,
    /// Is the copy made by the last `SaveBackup`.
    Backup,
    Empty,
    /// Has the current metadata, but the last record fails its checksum.
    Corrupt,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub metadata: LogMetadata,
    pub records: BTreeMap<Lsn, Bytes>,
}

impl Disk {
    fn write_entry(&mut self, entry: &JournalEntry) {
        self.metadata.replay(entry);
        if let JournalEntry::Append {
            after_lsn, records, ..
        } = entry
        {
            let lsns = (after_lsn.0 + 1..).map(Lsn);
            self.records.extend(lsns.zip(records.iter().cloned()));
        }
        self.drop_unused_records();
    }

    fn drop_unused_records(&mut self) {
        let log = &self.metadata.log;
        self.records
            .retain(|lsn, _| log.trim_lsn < *lsn && *lsn <= log.flush_lsn);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Pending {
    Entry(JournalEntry),
    Reply(usize, AcceptorMessage),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct AcceptorNode {
    pub log: AcceptorLog,
    pub incarnation: Revision,
    pub disk: Disk,
    pub backup: Option<Disk>,
    /// Set from a restart on a damaged disk until recovery ends.
    pub has_lost_data: bool,
    pending: VecDeque<Pending>,
}

impl AcceptorNode {
    pub fn new() -> Self {
        Self {
            log: AcceptorLog::new(Revision::ZERO, LogMetadata::default()),
            incarnation: Revision::ZERO,
            disk: Disk::default(),
            backup: None,
            has_lost_data: false,
            pending: VecDeque::new(),
        }
    }

    pub fn is_synced(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn write_entry(&mut self, entry: Option<JournalEntry>) {
        self.pending.extend(entry.map(Pending::Entry));
    }

    pub fn handle_message(
        &mut self,
        writer: usize,
        message: ProposerMessage,
    ) -> Result<(), MessageError> {
        let output = self.log.handle_message(message)?;
        self.write_entry(output.entry);
        let reply = output.reply.map(|reply| match reply {
            Reply::Message(message) => message,
            // One record for each read, so that a schedule can stop a catch-up at any LSN.
            Reply::Records {
                term, after_lsn, ..
            } => AcceptorMessage::Records {
                term,
                after_lsn,
                records: vec![self.read_with_unsynced().records[&after_lsn.next()].clone()],
            },
        });
        if let Some(AcceptorMessage::Acknowledge(acknowledgement)) = reply
            && let Some(confirmation) = acknowledgement.to_confirmation()
            && confirmation.round > Round::default()
            && !self.is_synced()
        {
            let message = AcceptorMessage::Confirm(confirmation);
            self.pending.push_front(Pending::Reply(writer, message));
        }
        self.pending
            .extend(reply.map(|reply| Pending::Reply(writer, reply)));
        Ok(())
    }

    /// Syncs up to `entry_count` entries, and returns the replies that no longer wait for one.
    pub fn sync_entries(&mut self, mut entry_count: usize) -> Vec<(usize, AcceptorMessage)> {
        let mut replies = Vec::new();
        while let Some(pending) = self
            .pending
            .pop_front_if(|pending| entry_count > 0 || matches!(pending, Pending::Reply(..)))
        {
            match pending {
                Pending::Entry(entry) => {
                    self.disk.write_entry(&entry);
                    entry_count -= 1;
                }
                Pending::Reply(writer, reply) => replies.push((writer, reply)),
            }
        }
        self.has_lost_data &= self.log.is_recovering() || !self.is_synced();
        replies
    }

    pub fn restart(&mut self, incarnation: Revision, state: DiskState) {
        match state {
            DiskState::Current => {}
            DiskState::Backup => self.disk = self.backup.take().unwrap_or_default(),
            DiskState::Empty => self.disk = Disk::default(),
            DiskState::Corrupt => {
                let last_lsn = self.disk.metadata.log.flush_lsn.0.saturating_sub(1);
                self.disk.metadata.discard_records_after(Lsn(last_lsn));
                self.disk.drop_unused_records();
            }
        }
        self.has_lost_data |= state != DiskState::Current;
        self.pending.clear();
        self.incarnation = incarnation;
        self.log = AcceptorLog::new(incarnation, self.disk.metadata.clone());
    }

    fn read_with_unsynced(&self) -> Disk {
        let mut disk = self.disk.clone();
        for pending in &self.pending {
            if let Pending::Entry(entry) = pending {
                disk.write_entry(entry);
            }
        }
        disk
    }
}

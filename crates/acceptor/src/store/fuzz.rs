//! Entry points for `tenure-fuzz`, which run one log's state machine and index without a disk.

use tenure_consensus::log::{AcceptorLog, LogMetadata};
use tenure_protocol::messages::append::ProposerMessage;
use tenure_protocol::{DatabaseId, Lsn, Revision};

use super::entry::{Body, Entry};
use super::usage::{StoredLog, Usage};
use crate::journal::Position;
use crate::journal::format::{SegmentHeader, get_entry};

/// Applies an entry as the replay of the journal does.
#[derive(Default)]
struct Replay {
    usage: Usage,
    log: StoredLog,
    metadata: LogMetadata,
    offset: u32,
}

impl Replay {
    fn apply_entry(&mut self, entry: &Entry) {
        self.offset += 1;
        let position = Position {
            segment: 1,
            offset: self.offset,
        };
        self.usage.apply_entry(&mut self.log, entry, position, 1);
        if let Body::Change(change) = &entry.body {
            self.metadata.replay(change);
        }
    }
}

/// Returns the entries that `messages` write, after checking that they hold the whole log.
pub fn handle_messages(messages: Vec<ProposerMessage>) -> Vec<u8> {
    let mut log = AcceptorLog::new(Revision(1), LogMetadata::default());
    let (mut replay, mut entries) = (Replay::default(), Vec::new());
    for message in messages {
        let Some(change) = log
            .handle_message(message)
            .ok()
            .and_then(|output| output.entry)
        else {
            continue;
        };
        let entry = Entry {
            database: DatabaseId(1),
            previous_offset: replay.log.index.find_chain_head(1),
            body: Body::Change(change),
        };
        entry.encode(&mut entries);
        replay.apply_entry(&entry);
        let extent = &log.get_metadata().log;
        let stored_lsn = replay.log.index.find_contiguous_end(extent.trim_lsn);
        assert_eq!(
            [replay.metadata.log.flush_lsn, stored_lsn],
            [extent.flush_lsn; 2]
        );
    }
    entries
}

/// Returns whether `input` consists of whole entries. Their checksums are assumed to match.
pub fn replay_entries(mut input: &[u8]) -> bool {
    let _ = (SegmentHeader::decode(input), get_entry(input, 0));
    let mut replay = Replay::default();
    while let Some((entry, rest)) = Entry::decode_prefix(input) {
        replay.apply_entry(&entry);
        input = rest;
    }
    // A repeated trim only asserts the log's invariants.
    let _ = AcceptorLog::new(Revision(1), replay.metadata).trim(Lsn::ZERO);
    input.is_empty()
}

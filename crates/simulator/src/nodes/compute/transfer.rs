//! How the stand-in engine moves its transactions. As in the real one, writes are sent ahead, and
//! count only together with the final part.

use std::collections::HashMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_protocol::statement::StateId;
use tenure_protocol::{Lsn, SessionId};

use super::engine::{Engine, Transaction, Write};
use crate::coverage::{Event, record_event};
use crate::statement::{decode_value, encode_value};

type AheadPart = Vec<(StateId, Vec<Write>)>;

#[derive(Serialize, Deserialize)]
struct FinalPart {
    /// Each lacks the writes that were sent ahead.
    transactions: Vec<(SessionId, Transaction)>,
    last_row_id: u64,
}

/// Tracks what one candidate has been sent.
#[derive(Default)]
pub(super) struct TransactionExporter {
    sent_write_counts: HashMap<StateId, usize>,
}

impl TransactionExporter {
    pub fn export_ahead(&mut self, engine: &mut Engine) -> Option<Bytes> {
        let mut part = AheadPart::new();
        let sessions = engine.sessions.values_mut().filter(|it| !it.is_running);
        for transaction in sessions.filter_map(|session| session.transaction.as_mut()) {
            let writes = self.take_unsent_writes(transaction);
            if !writes.is_empty() {
                transaction.is_sent_ahead = true;
                part.push((transaction.id, writes));
            }
        }
        (!part.is_empty()).then(|| encode_value(&part))
    }

    pub fn export_final(&mut self, engine: &Engine) -> Bytes {
        let create_image = |(id, transaction): (SessionId, &Transaction)| {
            let mut image = transaction.clone();
            image.writes = self.take_unsent_writes(transaction);
            (id, image)
        };
        encode_value(&FinalPart {
            transactions: engine.iter_idle_transactions().map(create_image).collect(),
            last_row_id: engine.last_row_id,
        })
    }

    fn take_unsent_writes(&mut self, transaction: &Transaction) -> Vec<Write> {
        let sent_count = (self.sent_write_counts).insert(transaction.id, transaction.writes.len());
        transaction.writes[sent_count.unwrap_or(0)..].to_vec()
    }
}

impl Engine {
    pub(super) fn iter_idle_transactions(&self) -> impl Iterator<Item = (SessionId, &Transaction)> {
        let sessions = self.sessions.iter().filter(|(_, it)| !it.is_running);
        sessions.filter_map(|(id, session)| Some((*id, session.transaction.as_ref()?)))
    }

    pub fn export_late_transaction(&self, id: SessionId) -> Option<Bytes> {
        let entry = self.iter_idle_transactions().find(|entry| entry.0 == id)?;
        Some(encode_value(&entry))
    }

    pub fn stage_transactions(&mut self, part: &[u8]) {
        for (id, writes) in decode_value::<AheadPart>(part) {
            record_event(Event::TransactionSentAhead);
            self.staged_writes.entry(id).or_default().extend(writes);
        }
    }

    pub fn install_transactions(&mut self, part: &[u8]) {
        let part: FinalPart = decode_value(part);
        self.last_row_id = part.last_row_id;
        for (id, mut transaction) in part.transactions {
            let staged_writes = self.staged_writes.remove(&transaction.id);
            (transaction.writes).splice(..0, staged_writes.unwrap_or_default());
            self.install_transaction(id, transaction);
        }
        self.staged_writes.clear();
    }

    /// Returns the LSN of its snapshot.
    pub fn install_late_transaction(&mut self, image: &[u8]) -> Lsn {
        let (id, transaction): (_, Transaction) = decode_value(image);
        let snapshot_lsn = transaction.snapshot_lsn;
        self.install_transaction(id, transaction);
        snapshot_lsn
    }

    fn install_transaction(&mut self, id: SessionId, mut transaction: Transaction) {
        transaction.move_count += 1;
        record_event(match transaction.move_count {
            1 => Event::TransactionMoved,
            _ => Event::TransactionMovedAgain,
        });
        if transaction.is_exclusive {
            record_event(Event::WriteLockMoved);
            self.lock_queue.push_front(id);
        }
        self.get_session(id).transaction = Some(transaction);
    }
}

//! Exports transactions from a writer and imports them into its successor.

use bytes::Bytes;
use tenure_protocol::SessionId;

use crate::{Database, EngineError};

/// Tracks what one candidate has been sent.
pub struct TransactionExporter(());

impl TransactionExporter {
    pub fn export_ahead(&mut self, _max_size: usize) -> Option<Bytes> {
        None
    }

    pub fn export_final(&mut self) -> Bytes {
        Bytes::new()
    }
}

impl Database {
    pub fn create_exporter(&self) -> TransactionExporter {
        TransactionExporter(())
    }

    pub fn export_late_transaction(&self, _session: SessionId) -> Option<Bytes> {
        None
    }

    pub fn stage_transactions(&self, _part: &[u8]) -> Result<(), EngineError> {
        Ok(())
    }

    pub fn install_transactions(&self, _part: &[u8]) -> Result<(), EngineError> {
        Ok(())
    }

    pub fn discard_staged_transactions(&self) {}

    pub fn install_late_transaction(&self, _part: &[u8]) -> Result<(), EngineError> {
        Ok(())
    }
}

//! Runs `openraft`'s own test suite of its storage contract on the log and state stores.

use std::sync::Arc;

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;
use tenure_protocol::Revision;

use super::file_format::MemberIdentity;
use super::log_store::LogStore;
use super::state_store::StateStore;
use super::storage::open_storage;
use super::types::Types;
use super::{Payload, StateMachine};

#[derive(Default)]
struct EmptyState;

impl Payload for EmptyState {
    fn encode(&self) -> Vec<u8> {
        Vec::new()
    }

    fn decode(_: &[u8]) -> std::io::Result<Self> {
        Ok(Self)
    }
}

impl StateMachine for EmptyState {
    type Command = Self;
    type Outcome = ();

    fn apply(&mut self, _: Revision, _: Self) {}
}

struct DirectoryStoreBuilder;

impl StoreBuilder<Types, LogStore, StateStore<EmptyState>, TempDir> for DirectoryStoreBuilder {
    async fn build(
        &self,
    ) -> Result<(TempDir, LogStore, StateStore<EmptyState>), StorageError<Types>> {
        let directory = TempDir::new().unwrap();
        let identity = MemberIdentity { index: 0, count: 1 };
        let storage = open_storage(directory.path(), identity).unwrap();
        let state_store = StateStore::new(Arc::default(), storage.snapshot_file);
        Ok((directory, storage.log_store, state_store))
    }
}

#[tokio::test]
async fn stores_meet_the_contract_of_openraft() {
    Suite::test_all(DirectoryStoreBuilder).await.unwrap();
}

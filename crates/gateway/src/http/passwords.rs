//! Checks the password that a request carries against a SCRAM verifier.

use std::sync::Arc;

use hashlink::LruCache;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tenure_node::{SCRAM_ITERATION_COUNT, derive_verifier};
use tenure_protocol::messages::controller::ScramVerifier;
use tokio::sync::Semaphore;

const MAX_CACHED_COUNT: usize = 1 << 16;

pub(super) struct PasswordChecker {
    /// Digests of a verifier together with its password, so no entry outlives a change of either.
    valid_pairs: Mutex<LruCache<[u8; 32], ()>>,
    /// A derivation takes as much CPU as 50 requests, so a few threads of their own run them.
    derivation_permits: Arc<Semaphore>,
}

impl PasswordChecker {
    pub fn new(thread_count: usize) -> Self {
        Self {
            valid_pairs: Mutex::new(LruCache::new(MAX_CACHED_COUNT)),
            derivation_permits: Semaphore::new(thread_count).into(),
        }
    }

    pub fn is_cached(&self, verifier: &ScramVerifier, password: &str) -> bool {
        let key = hash_pair(verifier, password);
        self.valid_pairs.lock().get(&key).is_some()
    }

    /// Takes the same time without a `verifier`, so a client cannot tell which databases exist.
    pub async fn check_password(&self, verifier: Option<&ScramVerifier>, password: String) -> bool {
        let expected_key = verifier.map(|verifier| hash_pair(verifier, &password));
        let (salt, iteration_count) = verifier.map_or(([0; 16], SCRAM_ITERATION_COUNT), |it| {
            (it.salt, it.iteration_count)
        });
        let permit = self.derivation_permits.clone().acquire_owned().await;
        let derivation = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            hash_pair(
                &derive_verifier(&password, salt, iteration_count),
                &password,
            )
        });
        let key = derivation
            .await
            .ok()
            .filter(|key| Some(*key) == expected_key);
        if let Some(key) = key {
            self.valid_pairs.lock().insert(key, ());
        }
        key.is_some()
    }
}

fn hash_pair(verifier: &ScramVerifier, password: &str) -> [u8; 32] {
    Sha256::new_with_prefix(verifier.stored_key)
        .chain_update(password)
        .finalize()
        .into()
}

//! Passwords and connection URIs. A password is shown once; the catalog keeps only its verifier.

use std::sync::LazyLock;

use hmac::{Hmac, KeyInit, Mac};
use rand::distr::{Alphanumeric, SampleString};
use sha2::{Digest, Sha256};
use tenure_protocol::Role;
use tenure_protocol::messages::controller::ScramVerifier;
use tokio::sync::Semaphore;

use super::{ApiError, ApiResult};
use crate::catalog::Catalog;

/// 142 random bits, so the iteration count need not slow a guesser down.
const PASSWORD_LENGTH: usize = 24;
const ITERATION_COUNT: u32 = 4096;

/// Keeps a burst of creations from starting more threads than there are cores.
static DERIVATION_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from)));

pub(super) async fn generate_password() -> ApiResult<(String, ScramVerifier)> {
    let _permit = DERIVATION_PERMITS.acquire().await;
    let task = tokio::task::spawn_blocking(|| {
        let password = Alphanumeric.sample_string(&mut rand::rng(), PASSWORD_LENGTH);
        let verifier = derive_verifier(&password, rand::random(), ITERATION_COUNT);
        (password, verifier)
    });
    task.await.map_err(ApiError::unavailable)
}

pub(super) fn derive_verifier(
    password: &str,
    salt: [u8; 16],
    iteration_count: u32,
) -> ScramVerifier {
    let salted_password =
        pbkdf2::pbkdf2_hmac_array::<Sha256, 32>(password.as_bytes(), &salt, iteration_count);
    let derive_key = |label: &str| {
        let mac = Hmac::<Sha256>::new_from_slice(&salted_password);
        let mac = mac.expect("HMAC takes a key of any length");
        mac.chain_update(label).finalize().into_bytes()
    };
    ScramVerifier {
        salt,
        iteration_count,
        stored_key: Sha256::digest(derive_key("Client Key")).into(),
        server_key: derive_key("Server Key").into(),
    }
}

/// Returns `None` if no gateway has registered. Names and passwords need no escaping.
pub(super) fn build_uri(
    catalog: &Catalog,
    name: &str,
    user: &str,
    password: Option<&str>,
) -> Option<String> {
    let (_, address) = catalog
        .get_nodes()
        .iter_role(Role::Gateway)
        .filter_map(|gateway| Some((gateway, gateway.registration.sql_address.as_ref()?)))
        .min_by_key(|(gateway, _)| (gateway.health, gateway.is_draining))?;
    let password = password.map_or(String::new(), |password| format!(":{password}"));
    Some(format!("postgresql://{user}{password}@{address}/{name}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The password and salt are RFC 7677's example, and the keys come from Python's `hashlib`.
    #[test]
    fn verifier_matches_an_independent_implementation() {
        let format_hex = |key: [u8; 32]| key.map(|byte| format!("{byte:02x}")).concat();
        let verifier = derive_verifier(
            "pencil",
            0x5b6d99689d12358eeca04b141236fa81_u128.to_be_bytes(),
            ITERATION_COUNT,
        );
        assert_eq!(
            format_hex(verifier.stored_key),
            "586e5df283e6dceb5c3e791d8b8528ec191e664045ce971792e2e6b5bb13e2a6"
        );
        assert_eq!(
            format_hex(verifier.server_key),
            "c1f3cbc1c13a9d35a14c0990eed97629ea225863e566a4314ab99f3f00e5d9d5"
        );
    }
}

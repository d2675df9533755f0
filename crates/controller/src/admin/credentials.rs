//! Passwords and connection URIs. A password is shown once; the catalog keeps only its verifier.

use std::sync::LazyLock;

use rand::distr::{Alphanumeric, SampleString};
use tenure_node::{SCRAM_ITERATION_COUNT, derive_verifier};
use tenure_protocol::Role;
use tenure_protocol::messages::controller::ScramVerifier;
use tokio::sync::Semaphore;

use super::{ApiError, ApiResult};
use crate::catalog::Catalog;

/// 142 random bits, so the iteration count need not slow a guesser down.
const PASSWORD_LENGTH: usize = 24;

/// Keeps a burst of creations from starting more threads than there are cores.
static DERIVATION_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from)));

pub(super) async fn generate_password() -> ApiResult<(String, ScramVerifier)> {
    let _permit = DERIVATION_PERMITS.acquire().await;
    let task = tokio::task::spawn_blocking(|| {
        let password = Alphanumeric.sample_string(&mut rand::rng(), PASSWORD_LENGTH);
        let verifier = derive_verifier(&password, rand::random(), SCRAM_ITERATION_COUNT);
        (password, verifier)
    });
    task.await.map_err(ApiError::unavailable)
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

//! Logins that are valid for every database, for a short time.
//!
//! Nothing is stored: the user's name has the expiry time, and the password is derived from that name, the cluster's secret
//! and the admin token.

use std::time::{Duration, SystemTime};

use tenure_node::derive_verifier;
use tenure_protocol::messages::controller::ScramVerifier;
use tenure_rpc::ClusterSecret;

const USER_PREFIX: &str = "operator.";
const LIFETIME: Duration = Duration::from_secs(15 * 60);
/// How far the clock of the controller that has created a login may be ahead of this one's.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(60);
/// A password has 128 secret bits, and every connection derives its verifier.
const ITERATION_COUNT: u32 = 1;

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub(crate) struct OperatorLogin {
    pub user: String,
    pub password: String,
    /// In seconds since the Unix epoch.
    pub expiry_s: u64,
}

/// It changes with the admin token, so the logins of a replaced token end with it.
pub(crate) struct OperatorKey(ClusterSecret, [u8; 32]);

impl OperatorKey {
    pub fn new(secret: &ClusterSecret, admin_token: &str) -> Self {
        let token_key = secret.derive_key("admin token", admin_token.as_bytes());
        Self(secret.clone(), token_key)
    }

    pub fn create_login(&self) -> OperatorLogin {
        let expiry_s = (get_unix_time() + LIFETIME).as_secs();
        let user = format!("{USER_PREFIX}{expiry_s}");
        OperatorLogin {
            password: self.derive_password(&user),
            user,
            expiry_s,
        }
    }

    fn derive_password(&self, user: &str) -> String {
        let Self(secret, token_key) = self;
        let key = secret.derive_key("operator login", &[token_key, user.as_bytes()].concat());
        key[..16].iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// Returns `None` unless `user` is an operator login that has not expired, and whose expiry no wrong clock has postponed.
    pub fn find_verifier(&self, user: &str) -> Option<ScramVerifier> {
        let expiry_s: u64 = user.strip_prefix(USER_PREFIX)?.parse().ok()?;
        let salt = u128::from(expiry_s).to_be_bytes();
        let remaining_time = Duration::from_secs(expiry_s).checked_sub(get_unix_time())?;
        (remaining_time <= LIFETIME + MAX_CLOCK_OFFSET)
            .then(|| derive_verifier(&self.derive_password(user), salt, ITERATION_COUNT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_login_expires_and_belongs_to_one_cluster() {
        let user = format!("operator.{}", (get_unix_time() + LIFETIME).as_secs());
        let find_verifier = |secret, user| {
            OperatorKey::new(&ClusterSecret::new(secret), "token").find_verifier(user)
        };
        assert_eq!(find_verifier("a", "operator.1"), None);
        assert_ne!(
            find_verifier("a", &user).unwrap(),
            find_verifier("b", &user).unwrap()
        );
    }

    #[test]
    fn login_from_a_clock_that_was_ahead_is_refused() {
        let key = OperatorKey::new(&ClusterSecret::new("a"), "token");
        for (offset_s, is_valid) in [
            (0, true),
            (30, true),
            (3600, false),
            (u32::MAX.into(), false),
        ] {
            let user = format!(
                "operator.{}",
                (get_unix_time() + LIFETIME).as_secs() + offset_s
            );
            assert_eq!(key.find_verifier(&user).is_some(), is_valid, "{offset_s}");
        }
    }
}

//! Adds and deletes a database's logins.

use tenure_protocol::messages::controller::ScramVerifier;
use tenure_protocol::messages::gateway_control::Revocation;
use tenure_protocol::{ClusterVersion, Login, LoginAccess, LoginGrant, Role};

use super::editor::{EditResult, Editor};
use super::{CatalogError, Cleanup, Database, Health};

/// Bounds the size of an entry and of its access record.
pub(super) const MAX_LOGIN_COUNT: usize = 100;

impl Database {
    pub fn find_login(&self, name: &str) -> Option<&Login> {
        self.logins.iter().find(|login| login.name == name)
    }

    /// Returns whether a gateway has yet to confirm that it has closed revoked sessions.
    pub fn has_pending_revocation(&self) -> bool {
        (self.cleanups.iter()).any(|cleanup| matches!(cleanup, Cleanup::RevokeSessions { .. }))
    }
}

impl Editor<'_> {
    pub(super) fn create_login(
        &mut self,
        name: String,
        verifier: ScramVerifier,
        access: LoginAccess,
    ) -> EditResult {
        if name == self.database.name || self.database.find_login(&name).is_some() {
            return Err(CatalogError::LoginExists(name));
        }
        if self.database.logins.len() >= MAX_LOGIN_COUNT {
            return Err(CatalogError::TooManyLogins);
        }
        let id = self.revision;
        self.database.logins.push(Login {
            name,
            verifier,
            grant: LoginGrant { id, access },
        });
        Ok(())
    }

    pub(super) fn delete_login(&mut self, name: String) -> EditResult {
        let login = self.database.find_login(&name);
        let id = login.ok_or(CatalogError::UnknownLogin(name))?.grant.id;
        self.database.logins.retain(|login| login.grant.id != id);
        self.revoke_sessions(Revocation::LoginDeletion(id));
        Ok(())
    }

    /// Also reaches the sessions that have released their leases, which even a stopped database has.
    pub(super) fn revoke_sessions(&mut self, revocation: Revocation) {
        if self.version < ClusterVersion(5) {
            return;
        }
        let gateways = self.nodes.iter_role(Role::Gateway);
        let gateways = gateways.filter(|gateway| gateway.health != Health::Expired);
        (self.database.cleanups).extend(gateways.map(|gateway| Cleanup::RevokeSessions {
            gateway: gateway.get_id().clone(),
            incarnation: gateway.incarnation,
            revocation,
        }));
    }
}

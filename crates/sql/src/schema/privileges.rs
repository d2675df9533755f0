//! Whether a read-only login may use the database.

use tenure_protocol::{SqlError, SqlState};

use super::stored_catalog::{EntryKey, EntryKind};
use super::{Schema, SchemaCache};

/// The stored catalog has this entry while `PUBLIC` lacks `CONNECT`. Its name is a stored format.
pub(crate) fn create_connect_key() -> EntryKey {
    EntryKey::new(EntryKind::Builtin, "", "revoked connect")
}

impl SchemaCache {
    /// Returns false until [`Schema::check_connect_privilege`] has succeeded.
    pub fn has_connect_privilege(&self) -> bool {
        self.is_connect_revoked.get() == Some(&false)
    }
}

impl Schema<'_> {
    pub(crate) fn is_connect_revoked(&self) -> Result<bool, SqlError> {
        if let Some(is_revoked) = self.cache.is_connect_revoked.get() {
            return Ok(*is_revoked);
        }
        let is_revoked = self.find_entry(&create_connect_key())?.is_some();
        Ok(*self.cache.is_connect_revoked.get_or_init(|| is_revoked))
    }

    /// Precedes each statement of a read-only login.
    pub fn check_connect_privilege(&self) -> Result<(), SqlError> {
        match self.is_connect_revoked()? {
            false => Ok(()),
            true => Err(SqlError::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                "permission denied for the database",
            )
            .with_hint("A read-only login needs GRANT CONNECT ON DATABASE ... TO PUBLIC.")),
        }
    }
}

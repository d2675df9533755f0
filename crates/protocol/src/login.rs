//! The logins that a database has besides its own, which has the database's name.

use serde::{Deserialize, Serialize};

use crate::Revision;
use crate::messages::controller::ScramVerifier;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoginAccess {
    ReadOnly,
    ReadWrite,
}

/// What a session keeps of its login. Neither field ever changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoginGrant {
    /// The revision that created the login, which tells it from an earlier one with its name.
    pub id: Revision,
    pub access: LoginAccess,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Login {
    pub name: String,
    pub verifier: ScramVerifier,
    pub grant: LoginGrant,
}

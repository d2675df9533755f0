//! Writes the first index of a database that does not start empty: a branch or an import.
//!
//! The controller names the database to nobody until that index is durable, so nothing else reads
//! or writes its objects meanwhile. If the creation is abandoned, the controller deletes them.

mod branch;
mod import;

use tenure_protocol::Revision;

use crate::index::IndexVersion;
pub use branch::{create_branch, create_replacement};
pub use import::{Imports, finish_import, import_pages};

/// It sorts below the index of every uploader.
const FIRST_INDEX_VERSION: IndexVersion = IndexVersion {
    generation: Revision::ZERO,
    sequence: 1,
};

//! Why a database cannot be restored.

use tenure_protocol::{DatabaseId, Epoch, Lsn, Revision};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name} (id {id}): {damage}")]
pub struct DamagedDatabase {
    pub id: DatabaseId,
    pub name: String,
    pub damage: Damage,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("its objects end at LSN {stored_lsn}, but LSN {required_lsn} was uploaded")]
    MissingLayers { stored_lsn: Lsn, required_lsn: Lsn },
    #[error("it has objects but no index")]
    MissingIndex,
    #[error("{0}")]
    UnreadableIndex(String),
    #[error(
        "`access/{0}/{1}` is corrupt, and is newer than the backup. Remove `access/{0}/` to restore \
         the database without that change of its password, logins, suspension or settings"
    )]
    CorruptAccessRecord(DatabaseId, Revision),
    #[error(
        "its tombstone is missing, and the record of its deletion in `access/{0}/` is corrupt. To \
         recover it, remove that record and use a backup from before the deletion"
    )]
    CorruptDeletionRecord(DatabaseId),
    #[error(
        "it has two histories: the acceptors have commits of epoch {log_epoch}, and a cluster that \
         was restored without those wrote its objects in epoch {stored_epoch}. To keep the latter, \
         restore with empty acceptors"
    )]
    DivergedLog {
        log_epoch: Epoch,
        stored_epoch: Epoch,
    },
    #[error(
        "it has two histories: the acceptors' log continues a restore in epoch {log_epoch} that used \
         another copy of the object store. Use that copy. To keep this one's data instead, restore \
         with empty acceptors"
    )]
    OtherStoreCopy { log_epoch: Epoch },
    #[error(
        "it has two histories: its last uploaded commit is not the acceptors'. Use the object store \
         that they ran on. To keep this one's data instead, restore with empty acceptors"
    )]
    ConflictingCommit,
    #[error(
        "it has two histories: a rehearsal on this object store has changed or deleted it. To keep \
         that change, restore with empty acceptors"
    )]
    ChangedByRestoreTest,
}

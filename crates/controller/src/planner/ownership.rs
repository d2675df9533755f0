//! Decides whether an object store belongs to a catalog.
//!
//! A store names its owner, and the catalog names its store. Where neither does, as in a new
//! cluster or one that version 0.1.0 created, the store's contents must agree with the catalog.

use std::collections::{BTreeMap, BTreeSet};

use tenure_protocol::messages::page_server::{
    StoreSample, StoreStatus, StoredDatabase, StoredIndex,
};
use tenure_protocol::{CatalogId, DatabaseId, Lsn, Revision, StoreOwner};

use crate::catalog::{Catalog, Command, Database};

/// At most one in this many databases may disagree, so that a damaged one blocks no upgrade.
const DATABASES_PER_MISMATCH: usize = 10;
/// The tolerated difference between the clocks of a writer and the controllers' leader.
const MAX_CLOCK_SKEW_US: u64 = 100_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreMismatch {
    #[error(
        "the object store belongs to {0}, not to this one. Give this cluster its own \
         --object-store, or if that cluster has lost its catalog, run `tenure catalog restore`"
    )]
    OtherCluster(CatalogId),
    #[error(
        "a restore has given the object store to {0}, so this catalog is outdated. Use the \
         restored controllers, or restore onto empty ones"
    )]
    LaterEpoch(CatalogId),
    #[error(
        "the object store {problem}. Mount the store or correct --object-store. Only if it does \
         hold this cluster's current data, put the line `{expected}` in its object `{}`",
        StoreOwner::OBJECT_NAME
    )]
    OtherStore {
        problem: StoreProblem,
        expected: StoreOwner,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreProblem {
    #[error("is not the one that this cluster uses")]
    NotBound,
    #[error("is a copy from before a restore")]
    EarlierEpoch,
    #[error("lacks database {0}")]
    MissingDatabase(DatabaseId),
    #[error("has a database {0} that this cluster did not write")]
    ForeignDatabase(DatabaseId),
    #[error("records the deletions of another cluster")]
    ForeignTombstones,
}

/// Checks a page server's store against the live `catalog`, whose id is `id`. Acceptors have
/// trimmed the logs of `trimmed_ids`, so those databases must have objects.
pub fn check_store(
    catalog: &Catalog,
    id: CatalogId,
    status: &StoreStatus,
    trimmed_ids: &BTreeSet<DatabaseId>,
) -> Result<(), StoreMismatch> {
    check_status(catalog, id, status, |sample| {
        let uploaded = catalog.iter_entries().filter(|database| {
            database.get_last_sealed_lsn() > Lsn::ZERO || trimmed_ids.contains(&database.id)
        });
        let presence = uploaded.map(|database| (database.id, sample.has_database(database.id)));
        let missing = find_excess_mismatch(presence).map(StoreProblem::MissingDatabase);
        missing.or_else(|| compare_sample(catalog, sample, |_| false))
    })?;
    match status {
        StoreStatus::Owned(owner) if owner.catalog.epoch > id.epoch => {
            Err(StoreMismatch::LaterEpoch(owner.catalog))
        }
        _ => Ok(()),
    }
}

/// Two clusters that ran the same script agree in every id and LSN, but not in their times.
/// `find_command` returns the command at a revision with its Unix time, if the Raft log still has it.
pub fn check_commit_times(
    catalog: &Catalog,
    id: CatalogId,
    status: &StoreStatus,
    find_command: impl Fn(Revision) -> Option<(Command, u64)>,
) -> Result<(), StoreMismatch> {
    let find_command =
        |revision: Revision| find_command(revision).filter(|_| revision.get_epoch() == id.epoch);
    // A snapshot purges a prefix of the log. Any later command's time is an upper bound too.
    let find_command_from = |revision: Revision| {
        let (mut low, mut high) = (revision.0, catalog.get_revision().0);
        while low < high {
            let middle = low.midpoint(high);
            match find_command(Revision(middle)) {
                Some(_) => high = middle,
                None => low = middle + 1,
            }
        }
        find_command(revision).or_else(|| find_command(Revision(high)))
    };
    let compare_time = |(id, stored): &(DatabaseId, StoredDatabase)| {
        let StoredDatabase::Indexed(index) = stored else {
            return None;
        };
        let (database, commit_us) = (catalog.get_database(*id)?, index.end_timestamp_us?);
        // The last commit of a branch may be its ancestor's.
        let is_early = find_command(Revision(id.0)).is_some_and(|(command, created_us)| {
            matches!(command, Command::CreateDatabase(_))
                && created_us.saturating_sub(commit_us) > MAX_CLOCK_SKEW_US
        });
        let sealed_at = database.get_seal().and(database.history.changed_at);
        let is_late = (sealed_at.and_then(find_command_from))
            .is_some_and(|(_, sealed_us)| commit_us.saturating_sub(sealed_us) > MAX_CLOCK_SKEW_US);
        Some((*id, !is_early && !is_late))
    };
    check_status(catalog, id, status, |sample| {
        let results = sample.databases.iter().filter_map(compare_time);
        find_excess_mismatch(results).map(StoreProblem::ForeignDatabase)
    })
}

/// An awake database has no seal to bound its commits, but its log does. `record_times` has the LSN and
/// Unix time of a record at or after the end of each index.
pub fn check_record_times(
    catalog: &Catalog,
    id: CatalogId,
    status: &StoreStatus,
    record_times: &BTreeMap<DatabaseId, (Lsn, u64)>,
) -> Result<(), StoreMismatch> {
    let compare_time = |(id, stored): &(DatabaseId, StoredDatabase)| {
        let StoredDatabase::Indexed(index) = stored else {
            return None;
        };
        let (&(lsn, record_us), commit_us) = (record_times.get(id)?, index.end_timestamp_us?);
        let is_match = match lsn == index.end_lsn {
            true => commit_us == record_us,
            false => commit_us.saturating_sub(record_us) <= MAX_CLOCK_SKEW_US,
        };
        Some((*id, is_match))
    };
    check_status(catalog, id, status, |sample| {
        let results = sample.databases.iter().filter_map(compare_time);
        find_excess_mismatch(results).map(StoreProblem::ForeignDatabase)
    })
}

/// Like [`check_store`], for a store that may have changed in any way since `backup`.
pub fn check_backup_store(
    backup: &Catalog,
    id: CatalogId,
    status: &StoreStatus,
) -> Result<(), StoreMismatch> {
    check_status(backup, id, status, |sample| {
        let mut databases = backup.iter_entries();
        match databases.find(|database| database.get_last_sealed_lsn() > Lsn::ZERO) {
            Some(sealed) if sample.ids.is_empty() => Some(StoreProblem::MissingDatabase(sealed.id)),
            _ => compare_sample(backup, sample, |revision| revision > backup.get_revision()),
        }
    })
}

fn check_status(
    catalog: &Catalog,
    id: CatalogId,
    status: &StoreStatus,
    compare_contents: impl FnOnce(&StoreSample) -> Option<StoreProblem>,
) -> Result<(), StoreMismatch> {
    let problem = match (status, catalog.get_store_id()) {
        (StoreStatus::Owned(owner), _) if owner.catalog.cluster_id != id.cluster_id => {
            return Err(StoreMismatch::OtherCluster(owner.catalog));
        }
        (StoreStatus::Owned(owner), Some(store_id)) if owner.store_id != store_id => {
            Some(StoreProblem::NotBound)
        }
        (StoreStatus::Owned(owner), _) => {
            (owner.catalog.epoch < id.epoch).then_some(StoreProblem::EarlierEpoch)
        }
        (StoreStatus::Unowned(_), Some(_)) => Some(StoreProblem::NotBound),
        (StoreStatus::Unowned(sample), None) if sample.has_tombstones => {
            Some(StoreProblem::ForeignTombstones)
        }
        (StoreStatus::Unowned(sample), None) => compare_contents(sample),
    };
    let expected = StoreOwner {
        catalog: id,
        // A catalog without a store accepts any id.
        store_id: catalog.get_store_id().unwrap_or(id.cluster_id),
    };
    problem.map_or(Ok(()), |problem| {
        Err(StoreMismatch::OtherStore { problem, expected })
    })
}

/// `is_unknowable` tells whether a revision is too new for `catalog` to know.
fn compare_sample(
    catalog: &Catalog,
    sample: &StoreSample,
    is_unknowable: impl Fn(Revision) -> bool,
) -> Option<StoreProblem> {
    let results = sample.databases.iter().filter_map(|(id, stored)| {
        let StoredDatabase::Indexed(index) = stored else {
            return None;
        };
        let is_match = match catalog.get_database(*id) {
            Some(database) if is_unknowable(index.version.0) => {
                index.end_lsn >= database.get_last_sealed_lsn()
            }
            Some(database) => is_own_index(catalog, database, index),
            None => {
                catalog.get_entry(*id).is_some()
                    || catalog.get_creation(*id).is_some()
                    || is_unknowable(Revision(id.0))
            }
        };
        Some((*id, is_match))
    });
    find_excess_mismatch(results).map(StoreProblem::ForeignDatabase)
}

/// Another cluster has the same ids, but hardly the same LSN under the same generation.
fn is_own_index(catalog: &Catalog, database: &Database, index: &StoredIndex) -> bool {
    let (generation, _) = index.version;
    let Some(seal) = database.get_seal() else {
        return generation <= catalog.get_revision()
            && index.end_lsn >= database.get_last_sealed_lsn();
    };
    let is_own_generation = match (&database.uploader, database.history.changed_at) {
        // A generation that was issued for a garbage collection may have written nothing yet.
        (Some(uploader), Some(changed_at)) if uploader.generation > changed_at => {
            generation <= uploader.generation
        }
        (Some(uploader), _) => generation == uploader.generation,
        // It is a branch or an import, or was restored, and has not woken since.
        (None, _) => {
            generation.get_index() == 0
                || generation.get_epoch() < catalog.get_revision().get_epoch()
        }
    };
    is_own_generation && index.end_lsn == seal.lsn
}

/// Takes whether each database matches, and returns one that does not if those are too many.
fn find_excess_mismatch(results: impl Iterator<Item = (DatabaseId, bool)>) -> Option<DatabaseId> {
    let (matches, mismatches): (Vec<_>, Vec<_>) = results.partition(|(_, is_match)| *is_match);
    let is_excessive = mismatches.len() * DATABASES_PER_MISMATCH > matches.len() + mismatches.len();
    is_excessive.then(|| mismatches[0].0)
}

//! Decides what a restored catalog says about each database.
//!
//! The backup supplies names, passwords and settings. Which databases exist, where their logs are
//! and how far they go comes from the acceptors, all fenced first, and from the object store.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tenure_protocol::messages::acceptor_control::FencedLog;
use tenure_protocol::messages::append::LogPosition;
use tenure_protocol::messages::page_server::StoredDatabase;
use tenure_protocol::{DatabaseId, Lsn, NodeId, Term};

use crate::catalog::{Catalog, Database, Lifecycle, NewDatabase, RestoredDatabase, RestoredLog};

#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// What each fenced acceptor has of each log.
    pub logs: BTreeMap<DatabaseId, Vec<(NodeId, FencedLog)>>,
    /// Read after the acceptors were fenced, so it covers everything that they have trimmed.
    pub stored_databases: BTreeMap<DatabaseId, StoredDatabase>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the object store has database {database} through LSN {stored_lsn}, but its log starts after \
     LSN {trim_lsn}; check the page servers' --object-store"
)]
pub struct MissingLayersError {
    database: DatabaseId,
    stored_lsn: Lsn,
    trim_lsn: Lsn,
}

/// A database that `backup` does not know gets the settings of `template`, and its name followed by
/// the id. The deleted databases come last, once the pins on their objects are known.
pub fn plan_restoration(
    backup: &Catalog,
    survey: &Survey,
    template: &NewDatabase,
) -> Result<Vec<RestoredDatabase>, MissingLayersError> {
    let has_records = |id: &&DatabaseId| {
        let mut logs = survey.logs[*id].iter();
        logs.any(|(_, log)| log.position.lsn > Lsn::ZERO)
    };
    let ids: BTreeSet<DatabaseId> = (backup.iter_entries().map(|entry| &entry.id))
        .chain(survey.logs.keys().filter(has_records))
        .chain(survey.stored_databases.keys())
        .copied()
        .collect();
    let restore_database = |id| {
        let entry = backup.get_entry(id);
        let stored = survey.stored_databases.get(&id);
        let mut logs = Vec::from_iter(survey.logs.get(&id).into_iter().flatten());
        logs.sort_by_key(|(_, log)| Reverse(log.position));
        let reports = Vec::from_iter(logs.iter().map(|(_, log)| *log));
        let log = evaluate_log(id, entry, &reports, stored)?;
        logs.retain(|(_, log)| log.position != LogPosition::default());
        Ok(RestoredDatabase {
            id,
            definition: build_definition(id, entry, template),
            log,
            holders: logs.iter().map(|(node, _)| node.clone()).collect(),
            borrowed_objects: stored
                .filter(|_| log != RestoredLog::Deleted)
                .map_or_else(Vec::new, |stored| stored.borrowed_objects.clone()),
        })
    };
    let mut databases: Vec<_> = ids
        .into_iter()
        .map(restore_database)
        .collect::<Result<_, _>>()?;
    databases.sort_by_key(|database| database.log == RestoredLog::Deleted);
    Ok(databases)
}

/// The first of `logs` is the most advanced, and so has every committed record.
fn evaluate_log(
    database: DatabaseId,
    entry: Option<&Database>,
    logs: &[FencedLog],
    stored: Option<&StoredDatabase>,
) -> Result<RestoredLog, MissingLayersError> {
    let (position, trim_lsn) = logs
        .first()
        .map_or_else(Default::default, |log| (log.position, log.trim_lsn));
    let stored_lsn = stored.map_or(Lsn::ZERO, |stored| stored.end_lsn);
    let (sealed_lsn, has_served) = match entry.map(|entry| &entry.lifecycle) {
        Some(Lifecycle::Deleted) => return Ok(RestoredLog::Deleted),
        Some(Lifecycle::Stopped { lsn }) => (*lsn, *lsn > Lsn::ZERO),
        Some(Lifecycle::Awake(assignment)) => (Lsn::ZERO, assignment.serving_term.is_some()),
        None => (Lsn::ZERO, false),
    };
    let is_log_gone = position == LogPosition::default();
    // An acceptor that was down during a deletion still has the log, but the others removed theirs.
    let is_removed =
        |log: &FencedLog| log.position.term == Term::ZERO && log.promised_term > position.term;
    let trim_lsn = trim_lsn.max(sealed_lsn);
    if stored.is_none()
        && ((is_log_gone && has_served) || (trim_lsn > Lsn::ZERO && logs.iter().any(is_removed)))
    {
        Ok(RestoredLog::Deleted)
    } else if stored_lsn < trim_lsn {
        Err(MissingLayersError {
            database,
            stored_lsn,
            trim_lsn,
        })
    } else if stored_lsn >= position.lsn {
        Ok(RestoredLog::Uploaded(stored_lsn))
    } else {
        Ok(RestoredLog::Open)
    }
}

fn build_definition(
    id: DatabaseId,
    entry: Option<&Database>,
    template: &NewDatabase,
) -> NewDatabase {
    match entry {
        Some(entry) => NewDatabase {
            name: entry.name.clone(),
            verifier: entry.verifier.clone(),
            size: entry.size,
            settings: entry.settings,
            inherits_session_state: entry.inherits_session_state,
            is_autoscaled: entry.is_autoscaled,
            retention_ms: entry.history.retention_ms,
            acceptor_count: entry.acceptors.len(),
        },
        None => NewDatabase {
            name: format!("{}-{id}", template.name),
            ..template.clone()
        },
    }
}

//! Runs a script of concurrent sessions at each isolation level.
//!
//! A line is `SESSION: SQL`, optionally followed by `-> OUTCOME`. An outcome is the rows joined by commas,
//! `ok` for none (the default), an SQLSTATE, or `waits`. A line without SQL awaits the session's waiting
//! statement. Three outcomes, separated by `/`, are those of `READ COMMITTED`, `REPEATABLE READ` and
//! `SERIALIZABLE`. The outcome `skip` omits the line.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_protocol::{ConcurrencyControl, IsolationLevel};
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::timeout;

use super::{Client, Fixture};

const ISOLATION_LEVELS: [IsolationLevel; 3] = [
    IsolationLevel::ReadCommitted,
    IsolationLevel::RepeatableRead,
    IsolationLevel::Serializable,
];
/// On a paused clock. It exceeds every timeout of the engine's own.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Needs a paused clock. The database locks no reads but predicted ones.
pub async fn run_schedule(setup: &str, script: &str) {
    for (level_index, level) in ISOLATION_LEVELS.into_iter().enumerate() {
        let fixture = Fixture::create(setup).await;
        (fixture.database).set_concurrency_control(ConcurrencyControl::Optimistic);
        LocalSet::new()
            .run_until(run_lines(&fixture, script, level_index))
            .await;
        let mut client = Client::new(&fixture.database, 0);
        let problems = client
            .query("PRAGMA integrity_check;; PRAGMA foreign_key_check")
            .await;
        assert_eq!(problems, ["ok"], "{level:?}: {script}");
    }
}

async fn run_lines(fixture: &Fixture, script: &str, level_index: usize) {
    let (mut clients, level) = (BTreeMap::new(), ISOLATION_LEVELS[level_index]);
    let mut requests = BTreeMap::<&str, JoinHandle<(Client, String)>>::new();
    for line in script.trim().lines().map(str::trim) {
        let (step, outcomes) = line.split_once("->").unwrap_or((line, "ok"));
        let (name, sql) = step.split_once(':').unwrap();
        let outcomes = Vec::from_iter(outcomes.split('/').map(str::trim));
        let (expected, sql) = (
            *outcomes.get(level_index).unwrap_or(&outcomes[0]),
            sql.trim().to_owned(),
        );
        if expected == "skip" {
            continue;
        }
        assert_eq!(
            sql.is_empty(),
            requests.contains_key(name),
            "{level:?}: {line}"
        );
        let mut request = requests.remove(name).unwrap_or_else(|| {
            let mut client = (clients.remove(name))
                .unwrap_or_else(|| Client::new(&fixture.database, name.as_bytes()[0].into()));
            client.state.isolation.database = level;
            spawn_local(async move {
                let outcome = client.query_outcome(&sql).await;
                (client, outcome)
            })
        });
        let outcome = match timeout(WAIT_TIMEOUT, &mut request).await {
            Ok(result) => {
                let (client, outcome) = result.unwrap();
                clients.insert(name, client);
                outcome
            }
            Err(_) => {
                requests.insert(name, request);
                "waits".to_owned()
            }
        };
        assert_eq!(outcome, expected, "{level:?}: {line}\nin {script}");
    }
}

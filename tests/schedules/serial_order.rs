//! Checks a `SERIALIZABLE` schedule, whose waits and `40001` errors differ from PostgreSQL's by design.
//!
//! PostgreSQL runs the committed transactions one at a time, in commit order, and must give the same
//! results. One that writes nothing may also come earlier, but not before it began.

use crate::generator::{Step, Transcript};
use crate::server::{SESSION_COUNT, Server, Status};

/// Errors that concurrency causes, and that say nothing about the data.
const CONFLICT_STATES: [&str; 3] = ["40001", "40P01", "55P03"];

struct Transaction<'a> {
    /// The number of commits before it began.
    start_position: usize,
    statements: Vec<(&'a str, &'a Status)>,
}

fn list_committed_transactions(transcript: &Transcript) -> Result<Vec<Transaction<'_>>, String> {
    let mut open: [Option<Transaction>; SESSION_COUNT] = Default::default();
    let (mut pending_sql, mut committed) = ([""; SESSION_COUNT], Vec::new());
    for (step, outcomes) in &transcript.0 {
        pending_sql[step.session] = &step.sql;
        open[step.session].get_or_insert(Transaction {
            start_position: committed.len(),
            statements: Vec::new(),
        });
        let mut completions = Vec::from_iter(
            outcomes
                .iter()
                .filter(|(_, status)| **status != Status::Waiting),
        );
        completions.sort_by_key(|(session, _)| **session != step.session);
        for (&session, status) in completions {
            let sql = pending_sql[session];
            if let Status::Failed(state) = status
                && !state.starts_with("23")
                && !CONFLICT_STATES.contains(&&**state)
            {
                return Err(format!("{sql}: {state}"));
            }
            open[session]
                .as_mut()
                .unwrap()
                .statements
                .push((sql, status));
            let has_ended = |transaction: &mut Transaction| {
                matches!(sql, "COMMIT" | "ROLLBACK")
                    || !transaction.statements[0].0.starts_with("BEGIN")
            };
            let is_committed = sql != "ROLLBACK" && matches!(status, Status::Done(..));
            committed.extend(open[session].take_if(has_ended).filter(|_| is_committed));
        }
    }
    Ok(committed)
}

pub async fn check_serial_order(
    reference: &mut Server,
    transcript: &Transcript,
) -> Result<(), String> {
    let mut remaining = Vec::from_iter(
        list_committed_transactions(transcript)?
            .into_iter()
            .map(Some),
    );
    reference.reset_database().await;
    for position in 0..remaining.len() {
        let Some(next) = remaining[position].take() else {
            continue;
        };
        let versions = reference.read_row_versions(0).await;
        for slot in &mut remaining {
            let Some(transaction) = slot.as_ref().filter(|it| it.start_position <= position) else {
                continue;
            };
            if run_statements(reference, transaction).await.is_ok()
                && reference.read_row_versions(0).await == versions
            {
                *slot = None;
            }
            run_statement(reference, "ROLLBACK").await;
        }
        run_statements(reference, &next).await?;
        run_statement(reference, "COMMIT").await;
    }
    Ok(())
}

async fn run_statement(reference: &mut Server, sql: &str) -> Status {
    let step = Step {
        session: 0,
        sql: sql.into(),
    };
    reference.run_step(&step).await.remove(&0).unwrap()
}

/// Leaves the transaction open.
async fn run_statements(
    reference: &mut Server,
    transaction: &Transaction<'_>,
) -> Result<(), String> {
    run_statement(reference, "BEGIN").await;
    for &(sql, actual) in &transaction.statements {
        let is_conflict =
            matches!(actual, Status::Failed(state) if CONFLICT_STATES.contains(&&**state));
        if is_conflict || sql == "COMMIT" {
            continue;
        }
        let expected = run_statement(reference, sql).await;
        if expected != *actual {
            return Err(format!(
                "{sql}:\nexpected {expected:?} in the serial order\n  actual {actual:?}"
            ));
        }
    }
    Ok(())
}

//! Checks a schedule below `SERIALIZABLE`: PostgreSQL must have the same results, waits and errors.
//!
//! A statement that waits has no defined position. Tenure restarts it where PostgreSQL checks one
//! row again, and PostgreSQL wakes its waiters in any order. So a difference is accepted if PostgreSQL
//! agrees once the waiting statements arrive later. The servers can then hold different locks, which
//! ends the comparison. So does a `40001` of a transaction to which PostgreSQL shows two rows with one key.

use std::collections::BTreeSet;

use crate::generator::{Step, Transcript};
use crate::server::{KEY_REUSE_FAILURE, Outcomes, Server, Status};

/// Returns the number of steps that were equal.
pub async fn compare_steps(
    reference: &mut Server,
    transcript: &Transcript,
) -> Result<usize, String> {
    reference.reset_database().await;
    for (index, (step, actual)) in transcript.0.iter().enumerate() {
        let expected = reference.run_step(step).await;
        let (steps, mut actual) = (&transcript.0[..=index], actual.clone());
        let mut reusing_sessions = Vec::new();
        for (&session, status) in &mut actual {
            if *status == Status::Failed(KEY_REUSE_FAILURE.into()) {
                *status = Status::Failed("40001".into());
                reusing_sessions.push(session);
            }
        }
        let actual = &actual;
        if expected == *actual {
            continue;
        }
        // PostgreSQL's victim is the session whose `deadlock_timeout` expires first.
        let has_failure = |outcomes: &Outcomes, label: &str| {
            outcomes
                .values()
                .any(|status| *status == Status::Failed(label.into()))
        };
        if has_failure(&expected, "40P01") && has_failure(actual, "40P01") {
            return Ok(index);
        }
        for session in reusing_sessions {
            if has_reused_key(reference, steps, session).await {
                return Ok(index);
            }
        }
        let pairs = actual
            .keys()
            .map(|&session| BTreeSet::from([step.session, session]));
        let session_sets = [actual.keys().copied().collect()].into_iter().chain(pairs);
        for (prefix, suffix) in session_sets.flat_map(|it| list_delayed_schedules(steps, it)) {
            if run_schedule(reference, &prefix, &suffix).await.as_ref() == Some(actual) {
                return Ok(index);
            }
        }
        return Err(format!(
            "step {index}, {step:?}:\nexpected {expected:?}\n  actual {actual:?}"
        ));
    }
    Ok(transcript.0.len())
}

/// Returns whether PostgreSQL has shown two rows with one key to the last transaction of `session`.
async fn has_reused_key(
    reference: &mut Server,
    steps: &[(Step, Outcomes)],
    session: usize,
) -> bool {
    reference.reset_database().await;
    let mut has_duplicate = false;
    for (step, _) in steps {
        has_duplicate &= step.session != session || !["COMMIT", "ROLLBACK"].contains(&&*step.sql);
        // A statement with a row count has already taken the snapshot.
        if let Some(Status::Done(_, 1..)) = reference.run_step(step).await.get(&session) {
            has_duplicate |= reference.has_duplicate_key(session).await;
        }
    }
    has_duplicate
}

/// Splits off the last statement of each of `sessions`, and returns each order of them.
fn list_delayed_schedules(
    steps: &[(Step, Outcomes)],
    sessions: BTreeSet<usize>,
) -> Vec<(Vec<&Step>, Vec<&Step>)> {
    let mut prefix = Vec::from_iter(steps.iter().map(|(step, _)| step));
    let mut suffixes = vec![Vec::new()];
    for session in sessions {
        let step = prefix.remove(
            prefix
                .iter()
                .rposition(|step| step.session == session)
                .unwrap(),
        );
        let insert_step = |suffix: Vec<_>| {
            (0..=suffix.len())
                .map(move |index| [&suffix[..index], &[step], &suffix[index..]].concat())
        };
        suffixes = suffixes.into_iter().flat_map(insert_step).collect();
    }
    Vec::from_iter(suffixes.into_iter().map(|suffix| (prefix.clone(), suffix)))
}

/// Returns the outcomes of `suffix`, or `None` if a step's session is still waiting.
async fn run_schedule(
    reference: &mut Server,
    prefix: &[&Step],
    suffix: &[&Step],
) -> Option<Outcomes> {
    reference.reset_database().await;
    let mut outcomes = Outcomes::new();
    for steps in [prefix, suffix] {
        outcomes.clear();
        for step in steps {
            if reference.is_waiting(step.session) {
                return None;
            }
            outcomes.extend(reference.run_step(step).await);
        }
    }
    Some(outcomes)
}

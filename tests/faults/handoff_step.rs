//! Starts a handoff and holds it at one of its steps, with a transaction open.

use serde_json::json;

use crate::observers::Session;
use crate::run::Run;
use crate::support::Failpoint;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The candidate exists and has copied nothing.
    Preparing,
    /// The run's idle sessions pin the writer, until [`Run::stop_observers`].
    Postponed,
    /// The catalog has the candidate's term, and the old writer has not received it.
    TermIssued,
    /// The writer is frozen, and waits for the reply to one request, which holds no lock.
    Draining,
    /// The candidate has the final LSN, and has not campaigned.
    FinalLsnSent,
    /// The candidate serves, and has not told the controller.
    Elected,
}

pub const STEPS: [Step; 6] = [
    Step::Preparing,
    Step::Postponed,
    Step::TermIssued,
    Step::Draining,
    Step::FinalLsnSent,
    Step::Elected,
];

pub struct HeldHandoff {
    pub path: String,
    pub old_node: String,
    pub candidate_node: String,
    failpoint: Option<Failpoint>,
    open_transaction: Option<Session>,
}

impl HeldHandoff {
    pub async fn start(run: &Run<'_>, step: Step) -> Self {
        let cluster = run.cluster;
        let old_node = run.get_writer_node().await;
        let failpoint_name = match step {
            Step::Preparing => Some("before-warm-up"),
            Step::TermIssued => Some("after-handoff-term"),
            Step::FinalLsnSent => Some("after-final-lsn"),
            Step::Elected => Some("before-serving-report"),
            Step::Draining => Some("before-error-22012"),
            Step::Postponed => None,
        };
        let session = run.open_session(1).await;
        let begin = session.client.batch_execute("BEGIN; SELECT n FROM scratch");
        begin.await.unwrap();
        let failpoint = failpoint_name.map(|name| cluster.arm_failpoint(name));
        if let (Step::Draining, Some(failpoint)) = (step, &failpoint) {
            let client = run.open_session(1).await.client;
            tokio::spawn(async move { client.batch_execute("SELECT 1 / 0").await });
            failpoint.wait_until_reached().await;
        }

        let mut nodes = cluster.list_node_ids("compute").into_iter();
        let candidate_node = nodes.find(|node| *node != old_node).unwrap();
        let policy = if step == Step::Postponed {
            "pin"
        } else {
            "migrate"
        };
        let request = json!({ "node": candidate_node, "session_state": policy });
        let path = run.request_handoff(request).await;

        if let Some(failpoint) = &failpoint {
            failpoint.wait_until_reached().await;
        } else {
            cluster.wait_for_handoff_state(&path, "postponed").await;
        }
        if step == Step::Draining {
            cluster.wait_for_handoff_state(&path, "draining").await;
        } else if step == Step::Elected {
            run.wait_for_progress().await;
        }
        Self {
            path,
            old_node,
            candidate_node,
            failpoint,
            open_transaction: Some(session),
        }
    }

    /// Lets the handoff go on. Returns the error of the open transaction's `COMMIT`, if any.
    pub async fn release(&mut self) -> Option<tokio_postgres::Error> {
        self.failpoint = None;
        let session = self.open_transaction.take()?;
        session.client.batch_execute("COMMIT").await.err()
    }
}

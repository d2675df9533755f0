//! Why a run could not be carried out, and why one request failed.

use std::collections::BTreeMap;
use std::path::PathBuf;

use tenure_checker::Outcome;
use tenure_protocol::outcome::COMMITTED_DETAIL_PREFIX;
use tokio_postgres::error::Severity;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    InvalidOptions(String),
    #[error("cannot read {path}: {reason}; is `tenure up` running on that directory?")]
    ClusterFile { path: PathBuf, reason: String },
    #[error("the admin API is unreachable")]
    AdminUnreachable(#[from] reqwest::Error),
    #[error("{call} returned {status}: {body}")]
    AdminRefused {
        call: String,
        status: u16,
        body: String,
    },
    #[error("cannot {action} database {database}: {failure}")]
    Sql {
        action: &'static str,
        database: String,
        failure: Failure,
    },
    #[error("expected the handoff to be {expected}: {status}")]
    HandoffState {
        expected: &'static str,
        status: serde_json::Value,
    },
    #[error("only {actual} of {expected} commits arrived in time")]
    NoProgress { expected: u64, actual: u64 },
    #[error(
        "a neighbouring database had the errors {error_counts:?}, and its history is {verdict}"
    )]
    NeighbourFailed {
        error_counts: BTreeMap<String, u64>,
        verdict: String,
    },
    #[error("cannot read the CPU time of {role} process {pid}: {errno}")]
    CpuTime {
        role: String,
        pid: u32,
        errno: nix::Error,
    },
    #[error("node {id}: {reason}")]
    Node { id: String, reason: String },
    #[error("{0}")]
    Scenario(String),
    #[error("cannot start a thread or process")]
    Thread(#[from] std::io::Error),
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{}", describe_driver_error(.0))]
    Driver(#[from] tokio_postgres::Error),
    #[error("timed out")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("{0}")]
    WrongAnswer(String),
}

fn describe_driver_error(error: &tokio_postgres::Error) -> String {
    std::error::Error::source(error)
        .map_or_else(|| error.to_string(), |source| format!("{error}: {source}"))
}

/// Labels an `08007` whose transaction is known to have committed.
pub const COMMITTED_LABEL: &str = "08007_committed";

/// Returns whether `error` states that its transaction committed.
pub fn is_commit_confirmed(error: &tokio_postgres::Error) -> bool {
    error.as_db_error().is_some_and(|error| {
        error.code().code() == "08007"
            && (error.detail()).is_some_and(|detail| detail.starts_with(COMMITTED_DETAIL_PREFIX))
    })
}

impl Failure {
    /// Returns the SQLSTATE, a name for a failure that has none, or [`COMMITTED_LABEL`].
    pub fn get_label(&self) -> &str {
        match self {
            Self::Driver(error) if is_commit_confirmed(error) => COMMITTED_LABEL,
            Self::Driver(error) => error.code().map_or("connection_failed", |code| code.code()),
            Self::Timeout(_) => "timeout",
            Self::WrongAnswer(_) => "wrong_answer",
        }
    }

    /// Returns whether the server reported an error and keeps the session open.
    pub fn is_session_usable(&self) -> bool {
        let Self::Driver(error) = self else {
            return false;
        };
        let severity = error.as_db_error().map(|error| error.parsed_severity());
        matches!(severity, Some(None | Some(Severity::Error)))
    }

    /// Returns what this failure of a `COMMIT` or an autocommit statement says about its effect.
    pub fn get_commit_outcome(&self) -> Outcome {
        let is_connection_exception = self.get_label().starts_with("08");
        if self.get_label() == COMMITTED_LABEL {
            Outcome::Committed
        } else if self.is_session_usable() && !is_connection_exception {
            Outcome::Aborted
        } else {
            Outcome::Unknown
        }
    }
}

//! An old writer prepares its successor and passes it the log.
//!
//! Both directions name the candidate. The messages before [`PredecessorMessage::Final`] keep the
//! candidate's cache at the old writer's head, and each applies to the state that the earlier ones
//! left. If the connection closes first, the candidate is abandoned.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::session::{LeaseHolder, Pins, TransactionVersion};
use crate::page::{PageImage, PageNumber};
use crate::service::define_service;
use crate::statement::{StateId, TypeOid};
use crate::{Lsn, Route, SessionId, Term, TermGrant, WriterId};

define_service! {
    /// A stream from the old writer's compute shard to the candidate's.
    HandoffService: Handoff, (WriterId, PredecessorMessage) => (WriterId, CandidateMessage)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PredecessorMessage {
    /// Opens the candidate's engine, with an empty cache.
    Start {
        lsn: Lsn,
        page_count: u32,
    },
    Records(Vec<Bytes>),
    /// Replaces records for a candidate that has fallen behind, which drops `changed_pages`.
    Skip {
        lsn: Lsn,
        page_count: u32,
        changed_pages: Vec<PageNumber>,
    },
    Part(StatePart),
    /// Asks for [`CandidateMessage::Acknowledged`] once everything before it is applied.
    Acknowledge,
    /// `parts` are what has changed since the parts that were sent ahead.
    Final {
        state: Box<FinalState>,
        parts: Vec<StatePart>,
    },
}

/// A part of the old writer's state besides its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatePart {
    Pages(Vec<PageImage>),
    /// The candidate prepares these while it installs the following parts.
    Statements {
        /// The text and parameter types of each statement to prepare, the hottest first.
        statements: Vec<(Bytes, Vec<TypeOid>)>,
        /// The number of SQLite connections that the load needs.
        connection_count: u32,
    },
    /// Is acknowledged once the candidate has prepared the [`Self::Statements`].
    AwaitStatements,
    /// A part of the copy that the next [`Self::TempObjects`] completes.
    StagedTempObjects(Bytes),
    /// The last or only part of a session's temp database.
    TempObjects {
        session: SessionId,
        id: StateId,
        image: Bytes,
    },
    /// Step logs and old page versions of open transactions. They serve no request by themselves.
    StagedTransactions(Bytes),
    /// The open transactions with their locks, as of the final LSN.
    Transactions(Bytes),
    /// Pages as of the final LSN, for a candidate that has reported [`CandidateMessage::Serving`].
    DeferredPages {
        lsn: Lsn,
        pages: Vec<PageImage>,
    },
    /// For each scanned legacy column: its identity, the first LSN for which the result holds, and the result.
    ScanResults(Vec<(String, Lsn, i64)>),
    /// The planner's statistics. They serve only to choose among correct plans.
    #[serde(with = "crate::version::VariantSince::<7>")]
    Statistics(Bytes),
    /// The counters of the statistics views, for a candidate that has reported [`CandidateMessage::Serving`].
    #[serde(with = "crate::version::VariantSince::<7>")]
    Counters(Bytes),
    /// The load needs executors. Is acknowledged once those have prepared the [`Self::Statements`].
    #[serde(with = "crate::version::VariantSince::<7>")]
    AwaitExecutors(()),
}

/// A session as it passes from one writer to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lease {
    pub session: SessionId,
    pub holder: LeaseHolder,
    pub pins: Pins,
    pub temp_objects: Option<StateId>,
    pub transaction: Option<TransactionVersion>,
    /// What is left of the transaction's idle timeout, if others may be waiting for it.
    pub idle_timeout: Option<Duration>,
    /// What is left of the time for `holder` to attach, if it has not since an earlier handoff.
    pub attach_timeout: Option<Duration>,
}

/// The state of a drained writer, and the candidate's permission to take over from it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FinalState {
    pub grant: TermGrant,
    /// The old writer's term, in which its log is committed through `lsn`.
    pub term: Term,
    pub lsn: Lsn,
    pub leases: Vec<Lease>,
    /// False if a gateway may have sessions that `leases` lacks.
    pub are_leases_complete: bool,
    pub phases: PhaseDurations,
}

/// How long each phase of the handoff to one candidate has lasted, or `None` before it begins. The
/// old writer measures the first three, and the candidate the last, so no two clocks are compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PhaseDurations {
    pub prepare: Duration,
    /// From the candidate's readiness to the last freeze.
    pub wait: Option<Duration>,
    pub drain: Option<Duration>,
    pub elect: Option<Duration>,
    /// The number of freezes that were undone, for this candidate or an earlier one.
    pub thaw_count: u32,
    /// How long those freezes held requests.
    pub undone_freeze: Duration,
}

impl PhaseDurations {
    /// Returns all the time for which a completed handoff held requests.
    pub fn get_freeze(&self) -> Option<Duration> {
        let last_freeze = self.drain?.saturating_add(self.elect?);
        Some(last_freeze.saturating_add(self.undone_freeze))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CandidateMessage {
    Acknowledged {
        cache_page_capacity: u32,
    },
    /// The candidate won its term.
    Serving(Route),
    /// The candidate is unknown or has given up.
    Gone,
    /// The candidate has given up, and no acceptor has had an announcement of its term.
    NeverElected(()),
}

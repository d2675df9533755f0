//! Counts the protocol steps that a run reached. A passing run proves nothing about the others.

use std::collections::BTreeMap;

use crate::cluster::get_cluster;
use crate::runtime::trace;

macro_rules! define_events {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Event {
            $($(#[$documentation])* $name,)*
        }

        impl Event {
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

define_events! {
    TransactionCommitted,
    /// A deferred transaction appended to a list that had grown since its snapshot.
    TransactionReplayed,
    /// A deferred transaction failed its validation.
    TransactionConflicted,
    /// A client got `08007` without a detail.
    OutcomeUnknown,
    /// A client got `08007` with the detail that it committed.
    ResultLost,
    /// A writer answered a query about a request's outcome.
    CommitFound,
    CommitNotFound,
    LogScanIncomplete,
    /// A client got `40001`.
    TransactionLost,
    /// A client got `57P02`.
    SessionStateLost,
    /// A client got `57P03`.
    ConnectionRefused,
    RequestCancelled,
    RequestNotExecuted,
    /// A freeze stopped a request after some of its steps.
    RequestSuspended,
    /// A queued commit waited from before a freeze until after the thaw.
    CommitDelayedAcrossThaw,
    /// A freeze came between the publication of a queued commit and the end of its request.
    CompletionDelayedAcrossFreeze,
    /// A client got `25P03`.
    TransactionTimedOut,
    GatewayRevoked,
    LeasesVerified,
    IdleLeaseReleased,

    Woken,
    WokenUnsealed,
    WriterElected,
    RecordAppended,
    ReelectedInPlace,
    WriterGaveUp,
    FailedOver,
    FailedOverInBatch,
    /// A gateway started a writer that the controller had only created.
    PendingWriterWatched,
    WriterStopped,
    StopAbandoned,
    GatewaysPolled,
    Sealed,
    Deleted,

    HandoffPostponed,
    HandoffTermRequested,
    HandoffTermIssued,
    RestartedInHandoff,
    HandoffTermVoided,
    Frozen,
    /// A drain ended without a final LSN.
    DrainUndone,
    FinalStateSent,
    FinalStateReceived,
    TempObjectsMigrated,
    StagedRecordCommitted,
    StagedRunRolledBack,
    StagedRecordDiscardedByNewTerm,
    TransactionSentAhead,
    /// A transaction committed on the old writer after the candidate had been sent its writes.
    SentTransactionCommitted,
    TransactionMoved,
    TransactionMovedAgain,
    WriteLockMoved,
    /// A long read ended on a writer that had handed off.
    LateReadFinished,
    LateTransactionMoved,
    /// A freeze was refused because a transaction could not move.
    FreezeBlocked,
    ThawRecordAppended,
    /// An acceptor declined a candidate because it had the thaw record.
    VoteDeclined,
    CandidateContested,
    CandidateAborted,
    CandidateFoundServing,
    CandidateDroppedWithoutTerm,
    CandidateDroppedWithTerm,
    /// The old writer got a newer term because its candidate was lost.
    OldWriterResumed,
    CancelTooLate,
    HandoffCompleted,
    HandoffCancelled,
    HandoffFailed,

    StaleTermRefused,
    LogTruncated,
    LogTrimmed,
    HistoryCollected,
    RecordsReadFromPeer,
    TrimmedRecordsSkipped,
    RecoveredFromSeal,
    RecoveredFromLiveWriter,
    RecoveredByElection,
    UnsyncedEntriesLost,
    DiskEmptied,
    DiskRolledBack,
    DiskCorrupted,
    AcceptorDestroyed,
    AcceptorSuperseded,
    AddressesSwapped,
    /// The operator ended a wait for a destroyed acceptor.
    DiskTrusted,
    /// A destroyed acceptor and a damaged disk left a log waiting, so liveness was not checked.
    TwoDisksLost,
    JointMembershipEntered,
    JointMembershipCompleted,
    SealedMembershipSwapped,

    /// Every node of a zone was away for longer than it takes to replace an acceptor.
    ZoneExpired,
    /// A zone lost all its disks.
    ZoneDestroyed,
    /// The same, after the expiry of another zone.
    ZoneDestroyedAfterOutage,
    /// A log that had a majority in one zone no longer has.
    LogSpread,

    LinkCut,
    LinkSlow,
    /// A handoff was requested because of a faulty link.
    WriterEvacuated,

    LeaderChanged,
    LeadershipTransferred,
    /// A command committed although its proposer was told nothing.
    ProposalOutcomeLost,
    /// A command was proposed again, with other nodes.
    PlacementOutdated,
}

pub type Coverage = BTreeMap<Event, u64>;

pub(crate) fn record_event(event: Event) {
    trace!("event {event:?}");
    let cluster = get_cluster();
    *cluster.coverage.borrow_mut().entry(event).or_default() += 1;
    crate::faults::inject_after_event(event);
}

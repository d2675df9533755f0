//! The stored layout of every type. A released tag or field order never changes, and the order of a
//! type's own declaration has no effect on it.

use tenure_protocol::messages::acceptor_control::DiskStatus;
use tenure_protocol::messages::controller::{Registration, ScramVerifier, WriterRequest};
use tenure_protocol::messages::gateway_control::Revocation;
use tenure_protocol::messages::handoff::PhaseDurations;
use tenure_protocol::messages::page_server::{
    AcceptorRecord, BorrowedObject, CollectionReport, Predecessor, StoreWrite,
};
use tenure_protocol::messages::usage::{DataSize, UsageChange, UsageReport, UsageReportId};
use tenure_protocol::{
    Build, CatalogId, ConcurrencyControl, ConsumedSeal, DatabaseSettings, DefaultIsolation,
    IdleLeaseTimeout, IsolationLevel, Login, LoginAccess, LoginGrant, Membership, Peer,
    ResourceLimits, Role, Seal, SessionStatePolicy, Size, StoreOwner, TermGrant, VersionRange,
    WriterLocation,
};

use super::codec::{
    DecodeError, Decoder, Encoder, Stored, decode_field, encode_field, store_enums, store_structs,
};
use crate::catalog::*;

store_enums! {
    Command {
        0 => Register(registration),
        1 => SetHealth(changes),
        2 => SetDraining { node, is_draining, policy since 2 },
        3 => RemoveNode(node),
        4 => Restore(epoch, step),
        5 => CreateDatabase(database),
        6 => Database(id, command),
        7 => BeginCreation { database, ancestor },
        8 => History(id, command),
        9 => BindObjectStore(owner),
        20 => SetDefaultSessionState(policy),
        21 => SetLinkFaults(changes),
        22 => SetBuild { node, incarnation, build },
        23 => RaiseVersion(version),
        24 => RecordUsage(reports),
        25 since 5 => SetDefaultIsolation(level),
        26 since 5 => SetIdleLeaseTimeout(timeout_ms),
        30 since 4 => SetDiskFull { node, is_full },
        31 since 4 => SetSkippedPins { database, borrowed_objects },
        32 since 7 => ReleaseHistory,
        40 since 4 => RequireAcceptors(ids),
        41 since 4 => SetAcceptorDisk { node, incarnation, disk },
        42 since 4 => FinishAcceptorRecord(node, revision),
        43 since 5 => RecordStoreWrite(node, write),
        50 since 7 => FailOverWriters(batch),
        60 since 5 => BeginReplacement { database, replaced, source },
    }
    DatabaseCommand {
        0 => UpdateSettings(patch),
        1 => SetVerifier(verifier),
        2 => Delete,
        3 => Wake,
        4 => Writer(writer, request),
        5 => MarkLost(writer),
        6 => FailOver(writer),
        7 => BeginStop(writer),
        8 => AbandonStop { stop },
        9 => Seal { stop, newest_term, lsn },
        10 => WakeUnsealed { stop },
        11 => RequestHandoff(request),
        12 => AdvanceHandoff,
        13 => CancelHandoff(handoff),
        14 => DropCandidate { candidate, is_confirmed, reason },
        15 => RepairStorage,
        16 => RepairUploader,
        17 => SwapSealedAcceptors(seal),
        18 => FinishCleanups(cleanups),
        19 => MarkDeleted(writer),
        20 since 3 => SetSuspended(is_suspended),
        21 => SetInitialPageCount(page_count),
        30 since 4 => DeferSeal { stop },
        50 since 5 => SpreadStorage,
        51 since 5 => LocalizePageServers,
        60 since 5 => CreateLogin { name, verifier, access },
        61 since 5 => DeleteLogin(name),
        70 since 7 => SetStandby(writer, shard),
    }
    WriterRequest {
        0 => RenewTerm { held_term, is_final_lsn_outstanding },
        1 => IssueHandoffTerm { held_term, candidate },
        2 => ReportServing { term, phases },
        3 => ReportMembersCaughtUp { term },
        4 => ReportIdle,
        5 => ReportHandoffFailed { candidate, reason, phases since 2 },
        6 => ReportLost { reason },
        7 => ListSessions,
    }
    HistoryCommand {
        0 => FinishCreation { verifier, lsn, borrowed_objects },
        1 => AbandonCreation,
        2 => FinishCollection { changed_at, report },
    }
    RestoreStep {
        0 => Begin { cluster_id, store_id since 2 },
        1 => AddNode { registration, is_draining },
        2 => AddDatabases(databases),
        3 => Finish { fenced_acceptors },
        4 since 4 => SetAcceptorRecord(id, record),
    }
    RestoredLog { 0 => Uploaded(lsn), 1 => Open, 2 => Deleted, 3 => MarkedDeleted }

    StoreWrite {
        0 => Layer { database, version, nonce },
        1 => Index { database, version },
        2 => Tombstone(database),
        3 => JoinMarker(nonce),
    }

    Lifecycle { 0 => Stopped { lsn }, 1 => Awake(assignment), 2 => Deleted }
    Cleanup {
        0 => RemoveWriter { writer, is_retiring },
        1 => CancelHandoff { writer, candidate },
        2 => AdoptSeal { acceptor, revision },
        3 => RemoveLog { acceptor, term },
        4 => Detach { page_server, revision },
        5 => DeleteLayers { page_server, revision },
        6 since 4 => RecordAccess { page_server, revision },
        7 since 5 => RevokeSessions { gateway, incarnation, revocation },
    }
    Revocation { 0 => Restore, 1 => Suspension, 2 => Deletion, 3 => LoginDeletion(login) }
    LoginAccess { 0 => ReadOnly, 1 => ReadWrite }

    HandoffRequester { 0 => Operator, 1 => Drain, 2 => Autoscaler, 3 => LinkFault }
    HandoffReason {
        0 since 7 => HighCpu, 1 since 7 => Burst, 2 since 7 => CacheMisses, 3 since 7 => Quiet,
        4 since 7 => PeakSize, 5 since 7 => FixedSize, 6 since 7 => OverloadedThread,
        7 since 7 => SlowHost, 8 since 7 => WriterCount, 9 since 7 => ClientZone,
    }
    Rebalancing { 0 => FollowAutoscale, 1 since 7 => On, 2 since 7 => Off }
    StandbyPolicy { 0 => Auto, 1 since 7 => On, 2 since 7 => Off }
    HandoffState { 0 => InProgress, 1 => Cancelling, 2 => Completed, 3 => Cancelled, 4 => Failed }

    Health { 0 => Up, 1 => Down, 2 => Expired }
    LinkFault { 0 => Recovering, 1 => Slow, 2 => VerySlow, 3 => Cut }
    Role { 0 => Gateway, 1 => Controller, 2 => Compute, 3 => Acceptor, 4 => PageServer }
    Size { 0 => Small, 1 => Medium, 2 => Large }
    SessionStatePolicy { 0 => Pin, 1 => Migrate }
    ConcurrencyControl { 0 => Lock, 1 => Hybrid, 2 => Optimistic }
    IsolationLevel { 0 => Serializable, 1 since 5 => RepeatableRead, 2 since 5 => ReadCommitted }
}

store_structs! {
    Catalog {
        revision, time_us, cluster_id, nodes, databases, ids_by_name, creations, pin_counts,
        restored_databases, default_session_state since 2, store_id since 2, version since 2,
        usage_clock since 2, skipped_pins since 4,
        clock_steps since 4,
        acceptor_records since 4,
        leader_uptime since 4,
        last_recorded_access since 4,
        last_store_writes since 5,
        default_isolation since 5,
        idle_lease_timeout_ms since 5,
        writer_id_offset since 7,
        is_history_held since 7,
    }
    AcceptorRecords { required_ids, by_node, unrecorded_ids }
    AcceptorRecord { revision, addresses, disk_ids, zone since 6, is_removed since 6 }
    AccessChange { database, revision }
    DiskStatus { id, is_new, is_damaged since 6 }
    LogEntry { command, time, placement since 5 }
    Placement { revision, previous_writer, shard, acceptors, page_servers }
    ComputeShard { node, shard }
    FailoverBatch { revision, groups }
    FailoverGroup { target, lost_writers }
    ReplicaChange { previous, next }
    ProposalTime { time_us, uptime since 4 }
    Uptime { process_nonce, elapsed }
    StoreOwner { catalog, store_id }
    CatalogId { cluster_id, epoch }

    NodeEntry {
        registration, incarnation, health, is_draining, is_removed, database_count, shard_loads,
        drain_policy since 2,
        link_faults since 2,
        usage_report_ids since 2,
        is_disk_full since 4,
    }
    Registration {
        peer, role, size, shard_count, max_writer_count, failure_domain, sql_address, nonce,
        replaced_incarnation, build since 2 = VERSION_1_BUILD, store_location since 4,
        previous_store_locations since 4,
    }
    Build { name, versions }
    VersionRange { oldest, newest }
    Peer { id, address }
    HealthChange { node, incarnation, health }

    Database {
        id, name, verifier, size, settings, is_autoscaled, config_revision, newest_term, acceptors,
        next_acceptors, leaving_acceptors, page_servers, uploader, lifecycle, history, handoffs,
        cleanups, inherits_session_state since 2 = has_initial_policy(settings),
        usage since 2, is_suspended since 3, logins since 5, lineage since 5,
        rebalancing since 7, standby_policy since 7,
    }
    Login { name, verifier, grant }
    LoginGrant { id, access }
    NewDatabase {
        name, verifier, size, settings, is_autoscaled, retention_ms, acceptor_count,
        inherits_session_state since 2 = has_initial_policy(settings),
        rebalancing since 7, standby_policy since 7,
    }
    ScramVerifier { salt, iteration_count, stored_key, server_key }
    DatabaseSettings {
        idle_timeout_ms, session_state, max_sessions, concurrency_control, default_isolation since 5,
        idle_lease_timeout since 5, limits since 5,
    }
    DefaultIsolation { level, is_explicit }
    IdleLeaseTimeout { timeout_ms, is_explicit }
    ResourceLimits { max_size_bytes, statement_timeout_ms, idle_in_transaction_timeout_ms }
    LimitsPatch {
        idle_lease_timeout, max_size_bytes, statement_timeout_ms, idle_in_transaction_timeout_ms,
    }
    SettingsPatch {
        idle_timeout_ms, session_state, max_sessions, concurrency_control, is_autoscaled,
        retention_ms,
        // Applying it must yield what `has_initial_policy` reads from a later snapshot.
        resets_session_state since 2 = session_state == Some(SessionStatePolicy::Pin),
        default_isolation since 5,
        limits since 5,
        rebalancing since 7, standby_policy since 7,
    }

    Assignment {
        writer, grant, serving_term, lost_writer, failed_start_count, candidate, stop, standby since 7,
    }
    Instance { location, node_incarnation, is_marked_lost }
    WriterLocation { id, node, shard }
    TermGrant { term, issued_at, membership, consumed_seal, acceptor_incarnations since 4 }
    Membership { members, new_members }
    ConsumedSeal { seal, consumed_at }
    Seal { term, lsn }
    Stop { id, is_wake_requested, is_seal_deferred since 4 }

    Candidate { instance, grant, is_contested }
    HandoffRequest { requester, size, node, policy, shard since 7, reason since 7 }
    Handoff {
        id, request, size, state, from_node, to_nodes, failure, requested_at_us, ended_at_us,
        phases, abandoned_phases since 2, writer_id_offset since 7,
    }
    PhaseDurations { prepare, wait, drain, elect, thaw_count, undone_freeze since 2 }

    Uploader { node, node_incarnation, generation }
    History { retention_ms, borrowed_objects, changed_at, deleted_at_us since 2, advanced_at since 4 }
    BorrowedObject { owner, nonce }
    CollectionReport { borrowed_objects, is_complete }
    Creation { database, ancestor, replaced since 5 }
    Lineage { predecessor, is_record_pending, successor, deleted_lsn }
    Predecessor { id, first_id, end_lsn, replaced_at_us }
    RestoredDatabase {
        id, definition, log, holders, borrowed_objects, usage since 2, is_suspended since 3,
        placement since 5, logins since 5, lineage since 5,
    }

    Usage { reported, awake_time, page_time, updated_at }
    UsageClock { elapsed, unix_time_us }
    ShardUsage { node, shard, report }
    UsageReport { id, changes }
    UsageReportId { node_incarnation, sequence }
    UsageChange { cpu_time, data_size }
    DataSize { term, page_count }
}

pub(super) const VERSION_1_BUILD: Build = Build {
    name: smol_str::SmolStr::new_static("0.1.0"),
    versions: VersionRange::new(1, 1),
};

/// Version 1 does not record whether `pin` was chosen, so such a database follows the default.
fn has_initial_policy(settings: DatabaseSettings) -> bool {
    settings.session_state == SessionStatePolicy::Pin
}

impl Stored for Nodes {
    fn encode(&self, encoder: &mut Encoder) {
        self.0.encode(encoder);
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        Stored::decode(decoder).map(Self)
    }
}

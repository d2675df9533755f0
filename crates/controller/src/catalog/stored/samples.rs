//! The values that the files in `golden/` encode, by name. Together they have every stored variant.
//!
//! In an existing sample, a new field must have the value that older versions decode to.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use tenure_protocol::messages::acceptor_control::DiskStatus;
use tenure_protocol::messages::controller::{Registration, ScramVerifier, WriterRequest};
use tenure_protocol::messages::gateway_control::Revocation;
use tenure_protocol::messages::handoff::PhaseDurations;
use tenure_protocol::messages::page_server::{
    AcceptorRecord, BorrowedObject, CollectionReport, Predecessor, StoreWrite,
};
use tenure_protocol::messages::usage::{DataSize, UsageChange, UsageReport, UsageReportId};
use tenure_protocol::*;
use thin_vec::thin_vec;

use super::layout::VERSION_1_BUILD;
use crate::catalog::*;

#[rustfmt::skip]
pub fn list_commands() -> Vec<(&'static str, Command)> {
    use DatabaseCommand as Edit;
    let edit = |command| Command::Database(DatabaseId(300), command);
    let request = |request| edit(Edit::Writer(WriterId(301), request));
    let request_move = |reason| edit(Edit::RequestHandoff(HandoffRequest { shard: Some(3), reason: Some(reason), ..build_request(HandoffRequester::Autoscaler) }));
    let restore = |step| Command::Restore(Epoch(2), step);
    let edit_history = |command| Command::History(DatabaseId(302), command);
    let (term, candidate, stop) = (Term(303), WriterId(304), Revision(305));
    vec![
        ("register", Command::Register(build_registration(Role::Compute))),
        ("set_health", Command::SetHealth(list_health_changes())),
        ("set_link_faults", Command::SetLinkFaults(vec![("c1".into(), build_link_faults())])),
        ("set_skipped_pins", Command::SetSkippedPins { database: DatabaseId(113), borrowed_objects: vec![BORROWED_OBJECT] }),
        ("release_history", Command::ReleaseHistory),
        ("require_acceptors", Command::RequireAcceptors(vec!["a1".into()])),
        ("restore_acceptor_record", Command::Restore(Epoch(1), RestoreStep::SetAcceptorRecord("a1".into(), build_acceptor_record()))),
        ("restore_removed_acceptor_record", Command::Restore(Epoch(1), RestoreStep::SetAcceptorRecord("a1".into(), AcceptorRecord { zone: Some("z1".into()), is_removed: true, ..build_acceptor_record() }))),
        ("set_acceptor_disk", Command::SetAcceptorDisk { node: "a1".into(), incarnation: Revision(116), disk: DiskStatus { id: 117, is_new: true, is_damaged: false } }),
        ("set_damaged_acceptor_disk", Command::SetAcceptorDisk { node: "a1".into(), incarnation: Revision(116), disk: DiskStatus { id: 117, is_new: true, is_damaged: true } }),
        ("finish_acceptor_record", Command::FinishAcceptorRecord("a1".into(), Revision(118))),
        ("record_layer_write", Command::RecordStoreWrite("p1".into(), StoreWrite::Layer { database: DatabaseId(1), version: (Revision(2), 3), nonce: 4 })),
        ("record_index_write", Command::RecordStoreWrite("p1".into(), StoreWrite::Index { database: DatabaseId(1), version: (Revision(2), 3) })),
        ("record_tombstone_write", Command::RecordStoreWrite("p1".into(), StoreWrite::Tombstone(DatabaseId(1)))),
        ("record_join_marker_write", Command::RecordStoreWrite("p1".into(), StoreWrite::JoinMarker(4))),
        ("fail_over_writers", Command::FailOverWriters(FailoverBatch {
            revision: Revision(701),
            groups: vec![FailoverGroup { target: ComputeShard { node: "c1".into(), shard: 2 }, lost_writers: vec![(DatabaseId(702), WriterId(703))] }],
        })),
        ("set_disk_full", Command::SetDiskFull { node: "a1".into(), is_full: true }),
        ("set_draining", Command::SetDraining { node: "n1".into(), is_draining: true, policy: None }),
        ("set_default_session_state", Command::SetDefaultSessionState(SessionStatePolicy::Migrate)),
        ("set_repeatable_read", Command::SetDefaultIsolation(IsolationLevel::RepeatableRead)),
        ("set_read_committed", Command::SetDefaultIsolation(IsolationLevel::ReadCommitted)),
        ("set_idle_lease_timeout", Command::SetIdleLeaseTimeout(601)),
        ("update_limits", Command::Database(DatabaseId(602), DatabaseCommand::UpdateSettings(SettingsPatch {
            limits: LimitsPatch {
                idle_lease_timeout: Some(IdleLeaseTimeout { timeout_ms: 603, is_explicit: true }),
                max_size_bytes: Some(604.try_into().ok()),
                statement_timeout_ms: Some(None),
                idle_in_transaction_timeout_ms: Some(605),
            },
            ..SettingsPatch::default()
        }))),
        ("turn_standby_on", edit(Edit::UpdateSettings(SettingsPatch { standby_policy: Some(StandbyPolicy::On), ..SettingsPatch::default() }))),
        ("turn_standby_off", edit(Edit::UpdateSettings(SettingsPatch { standby_policy: Some(StandbyPolicy::Off), ..SettingsPatch::default() }))),
        ("set_standby", edit(Edit::SetStandby(WriterId(701), Some(ComputeShard { node: "c2".into(), shard: 702 })))),
        ("turn_rebalancing_on", edit(Edit::UpdateSettings(SettingsPatch { rebalancing: Some(Rebalancing::On), ..SettingsPatch::default() }))),
        ("turn_rebalancing_off", edit(Edit::UpdateSettings(SettingsPatch { rebalancing: Some(Rebalancing::Off), ..SettingsPatch::default() }))),
        ("move_for_high_cpu", request_move(HandoffReason::HighCpu)),
        ("move_for_burst", request_move(HandoffReason::Burst)),
        ("move_for_cache_misses", request_move(HandoffReason::CacheMisses)),
        ("move_for_quiet", request_move(HandoffReason::Quiet)),
        ("move_for_peak_size", request_move(HandoffReason::PeakSize)),
        ("move_for_fixed_size", request_move(HandoffReason::FixedSize)),
        ("move_for_overloaded_thread", request_move(HandoffReason::OverloadedThread)),
        ("move_for_slow_host", request_move(HandoffReason::SlowHost)),
        ("move_for_writer_count", request_move(HandoffReason::WriterCount)),
        ("move_for_client_zone", request_move(HandoffReason::ClientZone)),
        ("set_build", Command::SetBuild {
            node: "g1".into(), incarnation: Revision(306),
            build: Build { name: "0.2.0".into(), versions: VersionRange::new(2, 3) },
        }),
        ("raise_version", Command::RaiseVersion(ClusterVersion(3))),
        ("record_usage", Command::RecordUsage(vec![ShardUsage {
            node: "c1".into(), shard: 307,
            report: UsageReport { id: USAGE_REPORT_ID, changes: vec![(DatabaseId(308), USAGE.reported)] },
        }])),
        ("remove_node", Command::RemoveNode("n2".into())),
        ("create_database", Command::CreateDatabase(build_definition().into())),

        ("restore_begin", restore(RestoreStep::Begin { cluster_id: u64::MAX, store_id: None })),
        ("restore_begin_with_store", restore(RestoreStep::Begin { cluster_id: 1, store_id: Some(2) })),
        ("restore_marked_deleted", restore(RestoreStep::AddDatabases(vec![RestoredDatabase {
            log: RestoredLog::MarkedDeleted, ..list_restored_databases().remove(0)
        }]))),
        ("bind_object_store", Command::BindObjectStore(StoreOwner {
            catalog: CatalogId { cluster_id: 3, epoch: Epoch(4) }, store_id: 5,
        })),
        ("restore_add_node", restore(RestoreStep::AddNode {
            registration: build_registration(Role::Acceptor), is_draining: true,
        })),
        ("restore_add_databases", restore(RestoreStep::AddDatabases(list_restored_databases()))),
        ("restore_finish", restore(RestoreStep::Finish { fenced_acceptors: vec!["a1".into()] })),

        ("begin_creation", Command::BeginCreation {
            database: build_definition().into(), ancestor: Some(DatabaseId(7)),
        }),
        ("finish_creation", edit_history(HistoryCommand::FinishCreation {
            verifier: VERIFIER, lsn: Lsn(8), borrowed_objects: vec![BORROWED_OBJECT],
        })),
        ("abandon_creation", edit_history(HistoryCommand::AbandonCreation)),
        ("finish_collection", edit_history(HistoryCommand::FinishCollection {
            changed_at: Some(Revision(9)),
            report: CollectionReport { borrowed_objects: vec![BORROWED_OBJECT], is_complete: true },
        })),

        ("update_settings", edit(Edit::UpdateSettings(build_settings_patch()))),
        ("set_verifier", edit(Edit::SetVerifier(VERIFIER))),
        ("delete", edit(Edit::Delete)),
        ("mark_deleted", edit(Edit::MarkDeleted(Some(candidate)))),
        ("set_suspended", edit(Edit::SetSuspended(true))),
        ("set_initial_page_count", edit(Edit::SetInitialPageCount(309))),
        ("wake", edit(Edit::Wake)),
        ("mark_lost", edit(Edit::MarkLost(WriterId(10)))),
        ("fail_over", edit(Edit::FailOver(WriterId(11)))),
        ("begin_stop", edit(Edit::BeginStop(WriterId(12)))),
        ("abandon_stop", edit(Edit::AbandonStop { stop })),
        ("defer_seal", edit(Edit::DeferSeal { stop })),
        ("seal", edit(Edit::Seal { stop, newest_term: term, lsn: Lsn(13) })),
        ("wake_unsealed", edit(Edit::WakeUnsealed { stop })),

        ("request_handoff", edit(Edit::RequestHandoff(build_request(HandoffRequester::Operator)))),
        ("leave_link_fault", edit(Edit::RequestHandoff(build_request(HandoffRequester::LinkFault)))),
        ("advance_handoff", edit(Edit::AdvanceHandoff)),
        ("cancel_handoff", edit(Edit::CancelHandoff(HandoffId(14)))),
        ("drop_candidate", edit(Edit::DropCandidate {
            candidate, is_confirmed: true, reason: "timeout".into(),
        })),

        ("repair_storage", edit(Edit::RepairStorage)),
        ("repair_uploader", edit(Edit::RepairUploader)),
        ("swap_sealed_acceptors", edit(Edit::SwapSealedAcceptors(SEAL))),
        ("finish_cleanups", edit(Edit::FinishCleanups(list_cleanups()))),

        ("renew_term", request(WriterRequest::RenewTerm {
            held_term: term, is_final_lsn_outstanding: true,
        })),
        ("issue_handoff_term", request(WriterRequest::IssueHandoffTerm {
            held_term: term, candidate,
        })),
        ("report_serving", request(WriterRequest::ReportServing { term, phases: Some(PHASES) })),
        ("report_members_caught_up", request(WriterRequest::ReportMembersCaughtUp { term })),
        ("report_idle", request(WriterRequest::ReportIdle)),
        ("report_handoff_failed", request(WriterRequest::ReportHandoffFailed {
            candidate, reason: "refused".into(), phases: None,
        })),
        ("report_lost", request(WriterRequest::ReportLost { reason: "deposed".into() })),
        ("list_sessions", request(WriterRequest::ListSessions)),
    ]
}

pub fn list_catalogs() -> Vec<(&'static str, Catalog)> {
    vec![
        ("empty_catalog", Catalog::default()),
        ("catalog", build_catalog()),
        ("suspended_catalog", build_suspended_catalog()),
        (
            "catalog_with_clock_step",
            Catalog {
                clock_steps: vec![UsageClock {
                    elapsed: Duration::from_secs(114),
                    unix_time_us: 115,
                }],
                leader_uptime: Some(Uptime {
                    process_nonce: 116,
                    elapsed: Duration::from_secs(117),
                }),
                ..Catalog::default()
            },
        ),
        (
            "catalog_with_held_history",
            Catalog {
                is_history_held: true,
                ..Catalog::default()
            },
        ),
        (
            "catalog_with_skipped_pins",
            Catalog {
                skipped_pins: [(DatabaseId(113), vec![BORROWED_OBJECT])].into(),
                ..Catalog::default()
            },
        ),
        (
            "catalog_with_acceptor_records",
            Catalog {
                acceptor_records: AcceptorRecords {
                    required_ids: ["a1".into()].into(),
                    by_node: [("a2".into(), build_acceptor_record())].into(),
                    unrecorded_ids: ["a3".into()].into(),
                },
                ..Catalog::default()
            },
        ),
        (
            "catalog_with_recorded_access",
            Catalog {
                last_recorded_access: Some(AccessChange {
                    database: DatabaseId(122),
                    revision: Revision(123),
                }),
                ..Catalog::default()
            },
        ),
        ("catalog_with_replacement", build_catalog_with_replacement()),
        ("catalog_with_usage", build_catalog_with_usage()),
        (
            "catalog_with_access_record",
            build_catalog_with_access_record(),
        ),
    ]
}

fn build_acceptor_record() -> AcceptorRecord {
    AcceptorRecord {
        revision: Revision(119),
        addresses: vec!["host:1".into(), "host:2".into()],
        disk_ids: vec![120, 121],
        ..AcceptorRecord::default()
    }
}

fn build_suspended_catalog() -> Catalog {
    let mut database = build_database(90, Lifecycle::Stopped { lsn: Lsn(91) });
    let mut restored = list_restored_databases().remove(0);
    (database.is_suspended, restored.is_suspended) = (true, true);
    Catalog {
        version: Some(ClusterVersion(3)),
        databases: [(database.id, database)].into_iter().collect(),
        restored_databases: Some(vec![restored].into()),
        ..Catalog::default()
    }
}

fn build_catalog_with_access_record() -> Catalog {
    let mut database = build_database(110, Lifecycle::Stopped { lsn: Lsn(111) });
    database.cleanups = thin_vec![Cleanup::RecordAccess {
        page_server: "p1".into(),
        revision: Revision(112),
    }];
    Catalog {
        databases: [(database.id, database)].into_iter().collect(),
        ..Catalog::default()
    }
}

fn build_catalog_with_replacement() -> Catalog {
    let lineage = Lineage {
        predecessor: Some(Predecessor {
            id: DatabaseId(610),
            first_id: DatabaseId(611),
            end_lsn: Lsn(612),
            replaced_at_us: 613,
        }),
        is_record_pending: true,
        successor: Some(DatabaseId(614)),
        deleted_lsn: Some(Lsn(615)),
    };
    let login = Login {
        name: "analyst".into(),
        verifier: VERIFIER,
        grant: LoginGrant {
            id: Revision(616),
            access: LoginAccess::ReadOnly,
        },
    };
    let build_cleanup = |revocation| Cleanup::RevokeSessions {
        gateway: "g1".into(),
        incarnation: Revision(617),
        revocation,
    };
    let revocations = [
        Revocation::Restore,
        Revocation::Suspension,
        Revocation::Deletion,
        Revocation::LoginDeletion(Revision(618)),
    ];
    let database = Database {
        logins: thin_vec![login.clone()],
        lineage: Some(lineage.into()),
        cleanups: revocations.map(build_cleanup).into(),
        ..build_database(619, Lifecycle::Deleted)
    };
    let creation = Creation {
        database: build_database(614, Lifecycle::Stopped { lsn: Lsn::ZERO }),
        ancestor: Some(DatabaseId(610)),
        replaced: Some(database.id),
    };
    let restored = RestoredDatabase {
        logins: vec![login],
        lineage,
        ..list_restored_databases().remove(0)
    };
    Catalog {
        databases: [(database.id, database)].into_iter().collect(),
        creations: [(creation.database.id, creation)].into(),
        restored_databases: Some(vec![restored].into()),
        ..Catalog::default()
    }
}

fn build_catalog_with_usage() -> Catalog {
    let mut database = build_database(92, Lifecycle::Stopped { lsn: Lsn(93) });
    let mut restored = list_restored_databases().remove(0);
    (database.usage, restored.usage) = (USAGE, USAGE);
    let mut node = build_node(Role::Compute);
    node.usage_report_ids.insert(94, USAGE_REPORT_ID);
    Catalog {
        usage_clock: Some(UsageClock {
            elapsed: Duration::from_secs(95),
            unix_time_us: 96,
        }),
        nodes: Nodes([(node.get_id().clone(), node)].into()),
        databases: [(database.id, database)].into_iter().collect(),
        restored_databases: Some(vec![restored].into()),
        ..Catalog::default()
    }
}

const USAGE_REPORT_ID: UsageReportId = UsageReportId {
    node_incarnation: Revision(97),
    sequence: 98,
};
const USAGE: Usage = Usage {
    reported: UsageChange {
        cpu_time: Duration::from_micros(99),
        data_size: Some(DataSize {
            term: Term(100),
            page_count: 101,
        }),
    },
    awake_time: Duration::from_millis(102),
    page_time: Duration::from_secs(103),
    updated_at: Duration::from_millis(104),
};
const VERIFIER: ScramVerifier = ScramVerifier {
    salt: [1; 16],
    iteration_count: 4096,
    stored_key: [2; 32],
    server_key: [3; 32],
};
const BORROWED_OBJECT: BorrowedObject = BorrowedObject {
    owner: DatabaseId(20),
    nonce: 0x0123_4567_89ab_cdef,
};
const SEAL: Seal = Seal {
    term: Term(21),
    lsn: Lsn(22),
};
const PHASES: PhaseDurations = PhaseDurations {
    prepare: Duration::from_millis(1023),
    wait: Some(Duration::from_millis(24)),
    drain: Some(Duration::from_micros(25)),
    elect: Some(Duration::from_nanos(26)),
    thaw_count: 27,
    undone_freeze: Duration::ZERO,
};

fn build_catalog() -> Catalog {
    let roles = [
        Role::Gateway,
        Role::Controller,
        Role::Compute,
        Role::Acceptor,
        Role::PageServer,
    ];
    let nodes = roles
        .map(build_node)
        .map(|node| (node.get_id().clone(), node));
    let databases = [
        build_database(30, Lifecycle::Stopped { lsn: Lsn(31) }),
        Database {
            handoffs: list_handoffs().into(),
            ..build_database(32, Lifecycle::Awake(build_assignment().into()))
        },
        Database {
            cleanups: list_cleanups().into(),
            ..build_database(33, Lifecycle::Deleted)
        },
    ];
    let creation = Creation {
        database: build_database(34, Lifecycle::Stopped { lsn: Lsn::ZERO }),
        ancestor: Some(DatabaseId(30)),
        replaced: None,
    };
    Catalog {
        revision: Epoch(1).build_revision(35),
        time_us: 1_700_000_000_000_036,
        cluster_id: Some(37),
        default_session_state: SessionStatePolicy::Pin,
        default_isolation: IsolationLevel::Serializable,
        idle_lease_timeout_ms: 0,
        writer_id_offset: 0,
        version: None,
        usage_clock: None,
        clock_steps: Vec::new(),
        leader_uptime: None,
        skipped_pins: BTreeMap::new(),
        is_history_held: false,
        acceptor_records: AcceptorRecords::default(),
        last_recorded_access: None,
        last_store_writes: BTreeMap::new(),
        store_id: None,
        nodes: Nodes(nodes.into()),
        databases: databases
            .map(|database| (database.id, database))
            .into_iter()
            .collect(),
        ids_by_name: vec![("database-30", DatabaseId(30))].into(),
        creations: [(DatabaseId(34), creation)].into(),
        pin_counts: [(DatabaseId(20), BTreeMap::from([(38, 39)]))].into(),
        restored_databases: Some(list_restored_databases().into()),
    }
}

fn build_peer(id: &str) -> Peer {
    Peer {
        id: id.into(),
        address: format!("{id}:6450").into(),
    }
}

fn build_registration(role: Role) -> Registration {
    Registration {
        peer: build_peer(&role.to_string()),
        role,
        size: Some(Size::Medium),
        shard_count: 40,
        max_writer_count: NonZeroU32::new(41),
        failure_domain: Some("rack-1".into()),
        sql_address: Some("sql:6430".into()),
        nonce: 42,
        replaced_incarnation: Revision(43),
        store_location: None,
        previous_store_locations: Vec::new(),
        build: VERSION_1_BUILD,
    }
}

fn build_node(role: Role) -> NodeEntry {
    NodeEntry {
        is_disk_full: false,
        registration: build_registration(role),
        incarnation: Revision(44),
        health: Health::Down,
        link_faults: LinkFaults::new(),
        usage_report_ids: BTreeMap::new(),
        is_draining: role == Role::Compute,
        drain_policy: None,
        is_removed: role == Role::Gateway,
        database_count: 45,
        shard_loads: [(46, 47)].into(),
    }
}

fn build_link_faults() -> LinkFaults {
    use LinkFault::*;
    let faults = [
        ("a1", Recovering),
        ("a2", Slow),
        ("a3", VerySlow),
        ("p1", Cut),
    ];
    faults.map(|(peer, fault)| (peer.into(), fault)).into()
}

fn list_health_changes() -> Vec<HealthChange> {
    let build_change = |health| HealthChange {
        node: "n3".into(),
        incarnation: Revision(48),
        health,
    };
    Vec::from([Health::Up, Health::Down, Health::Expired].map(build_change))
}

fn build_settings(concurrency_control: ConcurrencyControl) -> DatabaseSettings {
    DatabaseSettings {
        idle_timeout_ms: 300_000,
        session_state: SessionStatePolicy::Pin,
        max_sessions: 1000,
        concurrency_control,
        default_isolation: DefaultIsolation::default(),
        idle_lease_timeout: Default::default(),
        limits: Default::default(),
    }
}

fn build_settings_patch() -> SettingsPatch {
    SettingsPatch {
        idle_timeout_ms: Some(50),
        session_state: Some(SessionStatePolicy::Migrate),
        resets_session_state: false,
        max_sessions: Some(51),
        concurrency_control: Some(ConcurrencyControl::Lock),
        default_isolation: None,
        limits: LimitsPatch::default(),
        is_autoscaled: Some(true),
        rebalancing: None,
        standby_policy: None,
        retention_ms: Some(52),
    }
}

fn build_definition() -> NewDatabase {
    NewDatabase {
        name: "shop".into(),
        verifier: VERIFIER,
        size: Size::Small,
        settings: build_settings(ConcurrencyControl::Hybrid),
        inherits_session_state: true,
        is_autoscaled: false,
        rebalancing: Rebalancing::default(),
        standby_policy: StandbyPolicy::default(),
        retention_ms: 53,
        acceptor_count: 3,
    }
}

fn build_database(id: u64, lifecycle: Lifecycle) -> Database {
    Database {
        id: DatabaseId(id),
        name: format!("database-{id}"),
        verifier: VERIFIER,
        size: Size::Large,
        settings: build_settings(ConcurrencyControl::Optimistic),
        inherits_session_state: true,
        is_autoscaled: true,
        rebalancing: Rebalancing::default(),
        standby_policy: StandbyPolicy::default(),
        is_suspended: false,
        logins: thin_vec![],
        lineage: None,
        config_revision: Revision(54),
        newest_term: Term(55),
        acceptors: vec!["a1".into(), "a2".into()],
        next_acceptors: Some(vec!["a3".into()]),
        leaving_acceptors: thin_vec!["a4".into()],
        page_servers: vec!["p1".into()],
        uploader: Some(Uploader {
            node: "p1".into(),
            node_incarnation: Revision(56),
            generation: Revision(57),
        }),
        lifecycle,
        history: History {
            retention_ms: 58,
            borrowed_objects: vec![BORROWED_OBJECT],
            changed_at: Some(Revision(59)),
            advanced_at: None,
            deleted_at_us: None,
        },
        handoffs: thin_vec![],
        cleanups: thin_vec![],
        usage: Usage::default(),
    }
}

fn build_instance(id: u64) -> Instance {
    Instance {
        location: WriterLocation {
            id: WriterId(id),
            node: build_peer("c1"),
            shard: 60,
        },
        node_incarnation: Revision(61),
        is_marked_lost: true,
    }
}

fn build_grant(term: Term) -> TermGrant {
    TermGrant {
        term,
        issued_at: Revision(62),
        acceptor_incarnations: Default::default(),
        membership: Membership {
            members: vec![build_peer("a1")],
            new_members: Some(vec![build_peer("a3")]),
        },
        consumed_seal: Some(ConsumedSeal {
            seal: SEAL,
            consumed_at: Revision(63),
        }),
    }
}

fn build_assignment() -> Assignment {
    Assignment {
        writer: build_instance(64),
        grant: build_grant(Term(65)),
        serving_term: Some(Term(66)),
        lost_writer: Some(WriterId(67)),
        failed_start_count: 68,
        candidate: Some(Candidate {
            instance: build_instance(69),
            grant: Some(build_grant(Term(70))),
            is_contested: true,
        }),
        stop: Some(Stop {
            id: Revision(71),
            is_wake_requested: true,
            is_seal_deferred: false,
        }),
        standby: None,
    }
}

fn build_request(requester: HandoffRequester) -> HandoffRequest {
    HandoffRequest {
        size: Some(Size::Large),
        node: Some("c2".into()),
        policy: Some(SessionStatePolicy::Migrate),
        ..HandoffRequest::new(requester)
    }
}

fn list_handoffs() -> Vec<Handoff> {
    let build_handoff = |requester, state| Handoff {
        id: HandoffId(72),
        writer_id_offset: 0,
        request: build_request(requester),
        size: Size::Medium,
        state,
        from_node: Some("c1".into()),
        to_nodes: vec!["c2".into()],
        failure: Some("timeout".into()),
        requested_at_us: 73,
        ended_at_us: Some(74),
        phases: Some(PHASES),
        abandoned_phases: None,
    };
    vec![
        build_handoff(HandoffRequester::Operator, HandoffState::Completed),
        build_handoff(HandoffRequester::Operator, HandoffState::Cancelled),
        build_handoff(HandoffRequester::Operator, HandoffState::Failed),
        build_handoff(HandoffRequester::Drain, HandoffState::Cancelling),
        build_handoff(HandoffRequester::Autoscaler, HandoffState::InProgress),
    ]
}

#[rustfmt::skip]
fn list_cleanups() -> Vec<Cleanup> {
    vec![
        Cleanup::RemoveWriter { writer: build_instance(80), is_retiring: false },
        Cleanup::CancelHandoff { writer: build_instance(81), candidate: WriterId(82) },
        Cleanup::AdoptSeal { acceptor: "a1".into(), revision: Revision(83) },
        Cleanup::RemoveLog { acceptor: "a4".into(), term: Term(84) },
        Cleanup::Detach { page_server: "p1".into(), revision: Revision(85) },
        Cleanup::DeleteLayers { page_server: "p2".into(), revision: Revision(86) },
    ]
}

#[rustfmt::skip]
pub fn list_placed_commands() -> Vec<(&'static str, Command, Option<Placement>)> {
    let placement = Some(Placement {
        revision: Revision(500),
        previous_writer: Some(WriterId(501)),
        shard: Some(ComputeShard { node: "c1".into(), shard: 502 }),
        acceptors: Some(ReplicaChange { previous: vec!["a1".into()], next: vec!["a2".into()] }),
        page_servers: Some(ReplicaChange { previous: Vec::new(), next: vec!["p1".into()] }),
    });
    let restored = RestoredDatabase { placement: placement.clone(), ..list_restored_databases().remove(0) };
    vec![
        ("begin_replacement", Command::BeginReplacement {
            database: build_definition().into(), replaced: DatabaseId(600), source: DatabaseId(601),
        }, placement.clone()),
        ("create_login", Command::Database(DatabaseId(602), DatabaseCommand::CreateLogin {
            name: "app".into(), verifier: VERIFIER, access: LoginAccess::ReadWrite,
        }), None),
        ("delete_login", Command::Database(DatabaseId(603), DatabaseCommand::DeleteLogin("app".into())), None),
        ("spread_storage", Command::Database(DatabaseId(503), DatabaseCommand::SpreadStorage), placement),
        ("localize_page_servers", Command::Database(DatabaseId(504), DatabaseCommand::LocalizePageServers), None),
        ("restore_placed_database", Command::Restore(Epoch(1), RestoreStep::AddDatabases(vec![restored])), None),
    ]
}

fn list_restored_databases() -> Vec<RestoredDatabase> {
    let build_entry = |log| RestoredDatabase {
        id: DatabaseId(87),
        definition: build_definition(),
        log,
        holders: vec!["a1".into()],
        placement: None,
        is_suspended: false,
        logins: Vec::new(),
        lineage: Lineage::default(),
        usage: Usage::default(),
        borrowed_objects: vec![BORROWED_OBJECT],
    };
    vec![
        build_entry(RestoredLog::Uploaded(Lsn(88))),
        build_entry(RestoredLog::Open),
        build_entry(RestoredLog::Deleted),
    ]
}

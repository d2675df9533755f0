//! What a writer runs for its clients, and what a candidate receives from it.

use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tenure_engine::{Database, DatabaseConfig, Limits, OutputSink, Storage};
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::{PageNumber, StartupImage};
use tenure_protocol::statement::{
    Execution, Output, Request, SessionState, Step, Timeouts, TransactionMode,
};
use tenure_protocol::{Lsn, Revision, SessionId, SqlError, SqlState};
use tenure_sql::{Statement, classify_statement, split_statements};

use crate::storage::{decode_sequence, list_record_sequences};
use crate::{Target, block_on};

const STATEMENT_TIMEOUT_MS: u32 = 1000;
const TRANSFER_SCHEMA: &str = "CREATE TABLE p (id serial PRIMARY KEY, s text UNIQUE);
    CREATE TABLE c (p int REFERENCES p DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO p (s) VALUES ('a'), ('b'), ('c')";
/// For each seed, what its sessions have run at the freeze.
const TRANSFER_SCRIPTS: [&[&str]; 2] = [
    &[
        "BEGIN; SELECT * FROM p WHERE s > 'b'",
        "BEGIN; UPDATE p SET s = 'A' WHERE id = 1; SAVEPOINT a; INSERT INTO c VALUES (9); NOTIFY n, 'x'",
        "LISTEN n; SELECT pg_advisory_lock(1); INSERT INTO p (s) VALUES ('B'); NOTIFY n",
        "BEGIN; SELECT * FROM p WHERE id = 2 FOR SHARE",
    ],
    &["BEGIN; ALTER TABLE p ADD n int; SAVEPOINT a; DELETE FROM p WHERE id = 1"],
];

/// Runs statements on an empty database. That also reaches the parsers of stored definitions, and the interpreter.
pub const SCRIPTS: Target = Target {
    name: "scripts",
    run: |input| {
        let database = open_database(StartupImage::default());
        // The protocol ends a statement's text at a zero byte.
        !input.contains(&0)
            && str::from_utf8(input).is_ok_and(|script| block_on(run_script(&database, 0, script)))
    },
    list_seeds: || {
        include_str!("scripts.sql")
            .split("\n\n")
            .map(Vec::from)
            .collect()
    },
};

/// The input is tried as each kind of part, and as a writer's stored hints.
pub const TRANSFER_PARTS: Target = Target {
    name: "transfer-parts",
    run: |input| {
        let import_part = async |image: &StartupImage| {
            let candidate = open_database(StartupImage {
                writer_hints: Bytes::copy_from_slice(input),
                ..image.clone()
            });
            candidate.stage_transactions(input).is_ok()
                || candidate.install_late_transaction(input).is_ok()
                || candidate.install_transactions(input).is_ok()
        };
        TRANSFERS.with(|it| it.iter().any(|(image, _)| block_on(import_part(image))))
    },
    list_seeds: || TRANSFERS.with(|it| it.iter().map(|(_, part)| part.to_vec()).collect()),
};

pub const FOLLOWED_RECORDS: Target = Target {
    name: "followed-records",
    run: |input| {
        let candidate = open_database(StartupImage::default());
        (decode_sequence::<Bytes>(input).iter()).all(|it| candidate.apply_record(it).is_ok())
    },
    list_seeds: list_record_sequences,
};

thread_local! {
    static TRANSFERS: [(StartupImage, Bytes); 2] = TRANSFER_SCRIPTS.map(|it| block_on(export_sessions(it)));
}

/// Returns the head and the final part of a writer whose sessions have run `scripts`.
async fn export_sessions(scripts: &[&str]) -> (StartupImage, Bytes) {
    let writer = open_database(StartupImage::default());
    for (sequence, script) in (0..).zip([&TRANSFER_SCHEMA].into_iter().chain(scripts)) {
        assert!(run_script(&writer, sequence, script).await, "{script}");
    }
    let mut exporter = writer.create_exporter();
    writer.try_freeze().expect("every session is idle");
    let image = StartupImage {
        lsn: writer.get_head_lsn(),
        page_count: writer.get_page_count(),
        ..StartupImage::default()
    };
    (image, exporter.export_final())
}

fn open_database(image: StartupImage) -> Database {
    let config = DatabaseConfig {
        limits: Limits {
            max_database_size_bytes: 16 << 20,
            max_spill_size_bytes: 64 << 20,
            max_temp_size_bytes: 64 << 20,
            max_memory_bytes: 128 << 20,
            max_value_size_bytes: 1 << 20,
            ..Limits::default()
        },
        ..DatabaseConfig::default()
    };
    Database::open(config, image, Rc::new(NullHost)).expect("the image has no page")
}

/// Returns whether every statement succeeded or timed out. Skips those that only a gateway runs.
async fn run_script(database: &Database, sequence: u64, script: &str) -> bool {
    let session = SessionId {
        gateway: Revision(1),
        sequence,
    };
    let (mut state, mut is_valid) = (SessionState::default(), true);
    for step in split_statements(script).filter_map(create_step) {
        let request = Request {
            state,
            timeouts: Timeouts {
                statement_ms: STATEMENT_TIMEOUT_MS,
                ..Timeouts::default()
            },
            steps: vec![step],
        };
        let reply = database
            .execute(session, request, &mut NullHost)
            .await
            .reply;
        state = reply.state;
        if let Some(error) = reply.error {
            assert!(!error.state.as_str().starts_with("XX"), "{error}");
            is_valid &= error.state == SqlState::QUERY_CANCELED;
        }
    }
    is_valid
}

fn create_step(sql: &str) -> Option<Step> {
    Some(match classify_statement(sql).ok()? {
        Statement::Engine(_) => Step::Execute(Execution::new(sql.to_owned().into())),
        Statement::Begin { .. } => Step::Begin(TransactionMode::Deferred),
        Statement::Commit { .. } => Step::Commit,
        Statement::Rollback { .. } => Step::Rollback,
        Statement::Savepoint(name) => Step::Savepoint(name),
        Statement::ReleaseSavepoint(name) => Step::ReleaseSavepoint(name),
        Statement::RollbackToSavepoint(name) => Step::RollbackToSavepoint(name),
        _ => return None,
    })
}

/// Discards records and results. The whole database fits in the writer's cache.
struct NullHost;

impl Storage for NullHost {
    fn fetch_pages(
        &self,
        _: Vec<PageNumber>,
        _: Lsn,
        _: Lsn,
    ) -> LocalBoxFuture<'static, Result<Vec<Bytes>, SqlError>> {
        Box::pin(async { Err(SqlError::new(SqlState::IO_ERROR, "no page is stored")) })
    }

    fn append_record(&self, _: Bytes, _: RecordOrigin) {}

    fn poll_write_capacity(&self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Ready(())
    }
}

impl OutputSink for NullHost {
    async fn send_partial(&mut self, _: Vec<Output>, _: Lsn) {}
}

//! Copies the tables in parallel from one snapshot, and verifies each against what was read.
//!
//! Each chunk is a short transaction, so a handoff waits for none, and a failover repeats at most one.

use std::cell::RefCell;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{SinkExt, TryStreamExt};
use indicatif::ProgressBar;
use sha2::{Digest, Sha256};
use tenure_sql_core::quoting::{quote_name, quote_string};
use tokio::sync::mpsc;
use tokio_postgres::Client;

use crate::source::{Column, Source, Table};
use crate::target::{Target, format_entry_update};
use crate::{Cluster, Import};

const SESSION_COUNT: usize = 4;
/// Below the size and the row count at which a statement's transaction becomes exclusive.
const CHUNK_SIZE: usize = 1 << 20;
const CHUNK_ROW_COUNT: usize = 5000;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(250);
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Does not depend on the order of the rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Checksum {
    row_count: u64,
    hash_sum: u128,
}

impl Checksum {
    fn add_row(&mut self, line: &[u8]) {
        // Tenure escapes that mark at the start of its output.
        let (mark, rest) = line
            .strip_prefix(br"\357\273\277")
            .map_or((&[][..], line), |rest| (BYTE_ORDER_MARK, rest));
        let hash = Sha256::new_with_prefix(mark).chain_update(rest).finalize()[..16]
            .iter()
            .fold(0, |hash, byte| hash << 8 | u128::from(*byte));
        *self = Self {
            row_count: self.row_count + 1,
            hash_sum: self.hash_sum.wrapping_add(hash),
        };
    }
}

#[derive(Default)]
pub struct CopyResult {
    pub row_count: u64,
    /// The tables whose storage the source had replaced since the snapshot. After a `TRUNCATE`, that shows no rows.
    pub rewritten_oids: Vec<u32>,
}

struct Copier<'a, C> {
    import: &'a Import<'a, C>,
    snapshot_name: &'a str,
    /// Distinguishes the chunks of this run from those of a killed one.
    run_id: u64,
    bar: ProgressBar,
    result: RefCell<CopyResult>,
}

/// Replaces any rows that the tables have.
pub async fn copy_tables<C: Cluster>(
    import: &Import<'_, C>,
    tables: &[Table],
    snapshot_name: &str,
) -> anyhow::Result<CopyResult> {
    let bar = import
        .cluster
        .create_progress_bar(tables.iter().map(|it| it.size).sum())?;
    let copier = Copier {
        import,
        snapshot_name,
        run_id: rand::random(),
        bar,
        result: RefCell::default(),
    };
    let clients =
        try_join_all((0..SESSION_COUNT.min(tables.len())).map(|_| import.source.address.connect()))
            .await?;
    let read_process_id = async |client: &Client| {
        anyhow::Ok(
            client
                .query_typed_one("SELECT pg_backend_pid()", &[])
                .await?
                .get(0),
        )
    };
    let process_ids: Vec<i32> = try_join_all(clients.iter().map(read_process_id)).await?;
    let queue = RefCell::new(tables.iter());
    let take_table = || queue.borrow_mut().next();
    let run_session = async |client: &Client| {
        let mut target = import.open_target();
        while let Some(table) = take_table() {
            let copying = copier.copy_table(client, &mut target, table);
            copying
                .await
                .with_context(|| format!("cannot copy {}", table.name))?;
        }
        anyhow::Ok(())
    };
    let result = tokio::select! {
        result = try_join_all(clients.iter().map(run_session)) => result.map(drop),
        result = watch_locks(&import.source, &process_ids) => result,
    };
    result.map(|()| copier.result.take())
}

/// Fails once a statement waits for the copy's lock on a table, because the source's writes queue behind that statement.
async fn watch_locks(source: &Source, process_ids: &[i32]) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(LOCK_POLL_INTERVAL).await;
        if let Some(name) = source.find_awaited_table(process_ids).await? {
            source.terminate_sessions(process_ids).await?;
            bail!(
                "the copy has stopped, because a schema change or a TRUNCATE at the source was waiting for {name}"
            );
        }
    }
}

fn join_names<'a>(columns: impl IntoIterator<Item = &'a Column>) -> String {
    Vec::from_iter(columns.into_iter().map(|it| quote_name(&it.name))).join(", ")
}

/// Calls `handle_line` for each row, which ends with a line feed. Both servers send one row in each message.
async fn read_lines(
    client: &Client,
    statement: &str,
    mut handle_line: impl AsyncFnMut(&[u8]),
) -> anyhow::Result<Checksum> {
    let (mut lines, mut checksum) = (pin!(client.copy_out(statement).await?), Checksum::default());
    while let Some(line) = lines.try_next().await? {
        checksum.add_row(&line);
        handle_line(&line).await;
    }
    Ok(checksum)
}

impl<C: Cluster> Copier<'_, C> {
    async fn copy_table(
        &self,
        source: &Client,
        target: &mut Target<'_, C>,
        table: &Table,
    ) -> anyhow::Result<()> {
        // Tenure computes the generated columns, which come last. They are only verified.
        let (generated, stored): (Vec<_>, Vec<_>) =
            table.columns.iter().partition(|it| it.is_generated);
        let all_names = join_names(stored.iter().chain(&generated).copied());
        let read_statement = format!("COPY (SELECT {all_names} FROM {}) TO STDOUT", table.name);
        let write_statement = format!("COPY {} ({}) FROM STDIN", table.name, join_names(stored));
        let (sender, receiver) = mpsc::channel(1);
        let reading = self.read_chunks(source, table, (&read_statement, generated.len()), sender);
        let (expected, ()) = tokio::try_join!(
            reading,
            self.write_chunks(target, table, &write_statement, receiver)
        )?;
        let actual = target
            .run_with_retries(async |client| {
                read_lines(client, &read_statement, async |_| {}).await
            })
            .await?;
        ensure!(
            actual == expected,
            "the verification has failed: the {} rows in Tenure differ from the {} rows of the source's snapshot",
            actual.row_count,
            expected.row_count
        );
        self.result.borrow_mut().row_count += actual.row_count;
        Ok(())
    }

    async fn read_chunks(
        &self,
        source: &Client,
        table: &Table,
        (statement, generated_count): (&str, usize),
        chunks: mpsc::Sender<Bytes>,
    ) -> anyhow::Result<Checksum> {
        let (snapshot_name, name) = (quote_string(self.snapshot_name), &table.name);
        let start = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION SNAPSHOT {snapshot_name}; SELECT FROM {name} LIMIT 0"
        );
        source.batch_execute(&start).await?;
        // That query has locked it. The function sees the present, and the table the snapshot.
        let query = format!(
            "SELECT FROM pg_class WHERE oid = {} AND relfilenode = pg_relation_filenode(oid)",
            table.oid
        );
        // A refreshed view shows its new rows.
        if !table.is_materialized && source.query_typed(&query, &[]).await?.is_empty() {
            ensure!(
                self.import.follows,
                "the source has truncated or rewritten it since the snapshot"
            );
            self.result.borrow_mut().rewritten_oids.push(table.oid);
        }
        let (mut chunk, mut row_count, mut shown_size) = (Vec::new(), 0, 0);
        let add_line = async |line: &[u8]| {
            // Tenure skips that mark at the start of its input.
            if chunk.is_empty() && line.starts_with(BYTE_ORDER_MARK) {
                chunk.push(b'\\');
            }
            let separator = generated_count
                .checked_sub(1)
                .and_then(|index| memchr::memrchr_iter(b'\t', line).nth(index));
            chunk.extend(&line[..separator.unwrap_or(line.len().saturating_sub(1))]);
            chunk.push(b'\n');
            row_count += 1;
            if chunk.len() >= CHUNK_SIZE || row_count == CHUNK_ROW_COUNT {
                // The size of the text only approximates that of the pages.
                let size = (chunk.len() as u64).min(table.size - shown_size);
                self.bar.inc(size);
                (row_count, shown_size) = (0, shown_size + size);
                // The receiver ends early only with an error, which also ends this future.
                let _ = chunks.send(std::mem::take(&mut chunk).into()).await;
            }
        };
        let checksum = read_lines(source, statement, add_line)
            .await
            .context("cannot read from the source")?;
        source.batch_execute("COMMIT").await?;
        if !chunk.is_empty() {
            let _ = chunks.send(chunk.into()).await;
        }
        self.bar.inc(table.size - shown_size);
        Ok(checksum)
    }

    async fn write_chunks(
        &self,
        target: &mut Target<'_, C>,
        table: &Table,
        statement: &str,
        mut chunks: mpsc::Receiver<Bytes>,
    ) -> anyhow::Result<()> {
        let (name, format_position) = (table.oid.to_string(), |count: u64| {
            format!("{:x} {count}", self.run_id)
        });
        // After this, no chunk of a killed run can commit.
        target
            .run_script(&format_entry_update(&name, &format_position(0)))
            .await?;
        let any_row = format!("SELECT 1 FROM {} LIMIT 1", table.name);
        if target
            .run_with_retries(async |client| {
                Ok(!client.query_typed(&any_row, &[]).await?.is_empty())
            })
            .await?
        {
            target
                .run_script(&format!("TRUNCATE {}", table.name))
                .await?;
        }
        let mut chunk_count = 0;
        while let Some(chunk) = chunks.recv().await {
            let write_chunk = async |client: &Client| {
                let mut sink = pin!(client.copy_in(statement).await?);
                sink.send(chunk.clone()).await?;
                sink.finish().await?;
                Ok(())
            };
            let (old_position, new_position) = (
                format_position(chunk_count),
                format_position(chunk_count + 1),
            );
            target
                .commit_once(&name, (&old_position, &new_position), write_chunk)
                .await?;
            chunk_count += 1;
        }
        Ok(())
    }
}

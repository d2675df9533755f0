//! Applies the replication stream exactly once, in batches.
//!
//! Each batch commits with its position in the stream, and the slot learns only committed positions. A batch has whole
//! transactions, except that a large one is divided, since it would postpone a handoff.

use std::convert::Infallible;
use std::fmt;
use std::str::FromStr;

use anyhow::Context;
use futures::FutureExt;
use tokio::sync::watch;

use crate::Cluster;
use crate::pgoutput::{Message, decode_message};
use crate::source::Receiver;
use crate::statements::{Statement, Translator, run_statements};
use crate::target::{Target, entry};

/// A batch ends at the first commit after this size.
const BATCH_SIZE: usize = 512 << 10;
/// At this size it ends inside a transaction.
const MAX_BATCH_SIZE: usize = 4 << 20;
/// What a row change takes on the writer, besides its values.
const STATEMENT_OVERHEAD: usize = 256;

/// The transactions whose commit records start before `lsn`, and `change_count` changes of one whose record starts there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Position {
    pub lsn: u64,
    pub change_count: u64,
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.lsn, self.change_count)
    }
}

impl FromStr for Position {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (lsn, change_count) = text
            .split_once(' ')
            .context("the stored position is malformed")?;
        Ok(Self {
            lsn: lsn.parse()?,
            change_count: change_count.parse()?,
        })
    }
}

/// A message that the import has sent through the source's log.
#[derive(Clone)]
pub struct Heartbeat {
    pub content: Vec<u8>,
    /// The changes of this run that precede it.
    pub change_count: u64,
}

/// What has committed in Tenure.
#[derive(Clone)]
pub struct Progress {
    pub position: Position,
    pub change_count: u64,
    /// The last one.
    pub heartbeat: Option<Heartbeat>,
}

pub struct Applier<'a, C> {
    pub target: Target<'a, C>,
    pub translator: Translator<'a>,
    pub heartbeat_prefix: &'a str,
    pub progress: &'a watch::Sender<Progress>,
}

#[derive(Default)]
struct Batch<'a> {
    statements: Vec<Statement<'a>>,
    size: usize,
    heartbeat: Option<Heartbeat>,
}

impl<C: Cluster> Applier<'_, C> {
    /// `receiver` starts at the LSN of the position in `progress`.
    pub async fn apply_stream(mut self, mut receiver: Receiver) -> anyhow::Result<Infallible> {
        let start = self.progress.borrow().position;
        let (mut batch, mut position, mut is_in_transaction, mut change_count) =
            (Batch::default(), start, false, 0);
        loop {
            let has_commits =
                !is_in_transaction && (position.lsn > self.progress.borrow().position.lsn);
            let data = match has_commits {
                true if batch.size >= BATCH_SIZE => None,
                true => receiver.receive_data().now_or_never(),
                false if batch.size >= MAX_BATCH_SIZE => None,
                false => Some(receiver.receive_data().await),
            };
            let Some(data) = data.transpose()? else {
                self.commit_batch(std::mem::take(&mut batch), position, change_count)
                    .await?;
                continue;
            };
            match decode_message(&data)? {
                Message::Begin { commit_lsn } => {
                    (position, is_in_transaction) = (
                        Position {
                            lsn: commit_lsn,
                            change_count: 0,
                        },
                        true,
                    );
                }
                Message::Commit { end_lsn } => {
                    (position, is_in_transaction) = (
                        Position {
                            lsn: end_lsn,
                            change_count: 0,
                        },
                        false,
                    );
                }
                Message::Relation {
                    table_oid,
                    column_names,
                } => self.translator.set_columns(table_oid, &column_names)?,
                Message::Change(change) => {
                    position.change_count += 1;
                    if (position.lsn, position.change_count) > (start.lsn, start.change_count) {
                        let statement = self.translator.translate_change(&change)?;
                        batch.size += statement
                            .as_ref()
                            .map_or(0, |it| it.get_size() + STATEMENT_OVERHEAD);
                        batch.statements.extend(statement);
                        change_count += 1;
                    }
                }
                Message::Custom { prefix, content } if prefix == self.heartbeat_prefix => {
                    batch.heartbeat = Some(Heartbeat {
                        content: content.to_vec(),
                        change_count,
                    });
                }
                Message::Custom { .. } | Message::Other => {}
            }
        }
    }

    async fn commit_batch(
        &mut self,
        batch: Batch<'_>,
        position: Position,
        change_count: u64,
    ) -> anyhow::Result<()> {
        let (old_value, new_value) = (
            self.progress.borrow().position.to_string(),
            position.to_string(),
        );
        let work = async |client: &_| run_statements(client, &batch.statements).await;
        let committing = self
            .target
            .commit_once(entry::POSITION, (&old_value, &new_value), work);
        committing
            .await
            .context("cannot apply the source's changes")?;
        self.progress.send_modify(|progress| {
            (progress.position, progress.change_count) = (position, change_count);
            progress.heartbeat = batch.heartbeat.or(progress.heartbeat.take());
        });
        Ok(())
    }
}

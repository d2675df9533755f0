//! Applies the changes of a batch of commits on an executor.
//!
//! The job is a function of the head's pages and the changes. It knows no locks and publishes nothing, so the
//! writer's thread can abandon it at any time, and apply the changes itself.

use std::rc::Rc;
use std::sync::Arc;

use tenure_pages::{RemoteCommit, RemotePages, Snapshot, Version};
use tenure_protocol::SqlError;
use tenure_protocol::statement::SessionState;
use tenure_transaction::RowWrite;
use tokio::sync::oneshot;

use super::database::WorkerDatabase;
use super::messages::{Job, LoadCounter};
use super::{Dispatcher, receive_reply};
use crate::DatabaseConfig;
use crate::connection::Connection;
use crate::sequences::Values;
use crate::task::{Task, TaskContext};

/// What one commit writes.
pub struct ApplyInput {
    /// The keys of any two differ.
    pub changes: Vec<Arc<Vec<RowWrite>>>,
    pub sequence_values: Values,
    pub max_size_bytes: Option<u64>,
}

pub struct ApplyJob {
    input: ApplyInput,
    version: Version,
    pages: RemotePages,
    reply: oneshot::Sender<RemoteCommit>,
    load: [LoadCounter; 2],
}

impl Dispatcher {
    /// Prepares the commit of `input` on `snapshot`, with the executor at `index`. Returns `None` after any
    /// failure, a page miss or a timeout.
    pub async fn prepare_commit(
        &self,
        config: &DatabaseConfig,
        context: &Rc<TaskContext>,
        index: usize,
        snapshot: Rc<Snapshot>,
        input: ApplyInput,
    ) -> Option<RemoteCommit> {
        let executors = config.executors?;
        let ((mut provider, pages), (reply, mut receiver)) =
            (snapshot.open_remote_pages(), oneshot::channel());
        let job = ApplyJob {
            input,
            version: snapshot.get_version(),
            pages,
            reply,
            load: self.add_load(index),
        };
        self.send_job(config, context, index, Job::Apply(job.into()));
        let commit = receive_reply(
            context,
            &mut provider,
            &mut receiver,
            executors.reply_timeout,
        )
        .await;
        if commit.is_none() {
            self.suspend_batches(executors.backoff_time);
        }
        commit
    }
}

impl WorkerDatabase {
    pub async fn run_apply(self: Rc<Self>, job: Box<ApplyJob>) {
        self.context.max_size_bytes.set(job.input.max_size_bytes);
        let mut task = Task::new(self.context.clone(), SessionState::default());
        let pages = task.remote_pages.insert(Rc::new(job.pages)).clone();
        let result = self
            .apply_input(&task, &pages, job.version, &job.input)
            .await;
        (self.usage).add_usage(task.usage.cpu_time.get(), pages.hit_count.get());
        // The writer's thread then frees the changes that it allocated, and finds this executor idle.
        drop((task, pages, job.input, job.load));
        if let Ok(commit) = result {
            let _ = job.reply.send(commit);
        }
    }

    async fn apply_input(
        &self,
        task: &Task,
        pages: &RemotePages,
        version: Version,
        input: &ApplyInput,
    ) -> Result<RemoteCommit, SqlError> {
        let (mut connection, snapshot) = self.open_connection(task, version).await?;
        connection.view.open_transaction_snapshot(&snapshot, true);
        let prepare_commit = |connection: &mut Connection| {
            connection.commit_changes(&input.changes, &input.sequence_values)?;
            snapshot.prepare_remote_commit(pages)
        };
        let result = connection.run(task, prepare_commit).await;
        self.return_connection(connection);
        result
    }
}

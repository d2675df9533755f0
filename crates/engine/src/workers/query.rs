//! The handle through which a request gets the rows of a query on a worker.

use std::rc::Rc;

use tenure_pages::{PageProvider, Snapshot};
use tenure_protocol::statement::Execution;
use tenure_protocol::{SqlError, SqlState};
use tokio::sync::mpsc;

use super::Dispatcher;
use super::messages::{Event, Job, Part, PartOptions, PartRequest, QueryJob};
use crate::DatabaseConfig;
use crate::connection::Plan;
use crate::task::Task;

/// Dropping it ends the query.
pub struct WorkerQuery {
    worker_index: usize,
    snapshot: Rc<Snapshot>,
    parts: mpsc::UnboundedSender<Box<PartRequest>>,
}

impl Dispatcher {
    /// `plan` must satisfy [`Plan::can_run_on_worker`], and `snapshot` must have no private pages.
    pub fn start_query(
        &self,
        config: &DatabaseConfig,
        task: &Task,
        plan: &Plan,
        execution: &Execution,
        snapshot: Rc<Snapshot>,
    ) -> WorkerQuery {
        let (parts, receiver) = mpsc::unbounded_channel();
        let job = QueryJob {
            translation: plan.share_translation(),
            execution: execution.clone(),
            process_id: task.environment.process_id.get(),
            database_name: task.context.database_name.borrow().clone(),
            version: snapshot.get_version(),
            parts: receiver,
        };
        let worker_index = self.choose_worker().expect("the database has workers");
        self.send_job(config, &task.context, worker_index, Job::Query(job.into()));
        WorkerQuery {
            worker_index,
            snapshot,
            parts,
        }
    }

    /// Returns the next rows of `query`, or `None` if it must run on the writer's thread. An error is an
    /// interrupt or a failed fetch. The query can go on only after a part that has rows and is not its last.
    pub async fn produce_part(
        &self,
        task: &Task,
        query: &WorkerQuery,
        options: PartOptions,
    ) -> Result<Option<Part>, SqlError> {
        let (mut provider, pages) = query.snapshot.open_remote_pages();
        let (sender, events) = mpsc::unbounded_channel();
        // If the worker does not return the inputs, the query starts again with their rewound copy.
        let inputs = task
            .environment
            .inputs
            .replace_with(|inputs| inputs.clone());
        let _ = query.parts.send(Box::new(PartRequest {
            options,
            state: task.environment.state.get(),
            inputs,
            pages,
            events: sender,
            load: self.add_load(query.worker_index),
        }));
        (task.control.wait(receive_part(task, &mut provider, events))).await?
    }
}

async fn receive_part(
    task: &Task,
    provider: &mut PageProvider,
    mut events: mpsc::UnboundedReceiver<Event>,
) -> Result<Option<Part>, SqlError> {
    loop {
        let event = tokio::select! {
            biased;
            event = events.recv() => event,
            Some(request) = provider.requests.recv() => {
                provider.answer_request(task, request).await?;
                continue;
            }
        };
        match event {
            Some(Event::Progress {
                work_time,
                read_page_count,
            }) => {
                task.progress.work_time.update(|time| time + work_time);
                (task.progress.read_page_count).update(|count| count + read_page_count);
            }
            Some(Event::Finished(part, inputs)) => {
                task.environment.inputs.replace(inputs);
                return Ok(Some(*part));
            }
            Some(Event::Refused) => return Ok(None),
            None => {
                let message = "a worker thread ended the query without a result";
                return Err(SqlError::new(SqlState::INTERNAL_ERROR, message));
            }
        }
    }
}

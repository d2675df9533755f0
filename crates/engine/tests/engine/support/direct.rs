//! Runs requests on the direct path, as a compute node does for a writer with a backlog.

use std::cell::RefCell;
use std::rc::Rc;

use tenure_engine::{Completion, Database, DirectBatch, HotStatement, OutputSink, RequestHost};
use tenure_protocol::SessionId;
use tenure_protocol::statement::{Request, Step};

use super::executors::has_manual_executor;

/// Collects the requests that have left the direct path.
#[derive(Clone, Default)]
pub struct CollectingHost {
    pub completions: Rc<RefCell<Vec<(SessionId, Completion)>>>,
    pub returned_requests: Rc<RefCell<Vec<(SessionId, Request)>>>,
}

impl RequestHost for CollectingHost {
    fn complete_requests(&self, completions: Vec<(SessionId, Completion)>) {
        self.completions.borrow_mut().extend(completions);
    }

    fn start_requests(&self, requests: Vec<(SessionId, Request)>) {
        self.returned_requests.borrow_mut().extend(requests);
    }
}

impl CollectingHost {
    pub fn start_batch(
        &self,
        database: &Database,
        requests: &mut Vec<(SessionId, Request)>,
    ) -> Option<DirectBatch> {
        database.try_start_direct_batch(requests, || self.clone())
    }
}

/// Runs `request` on an executor if the database has one that can, and otherwise on the ordinary path.
pub async fn execute_directly(
    database: &Database,
    session: SessionId,
    request: Request,
    sink: &mut impl OutputSink,
) -> Completion {
    if let [Step::Execute(it)] | [Step::Begin(_), Step::Execute(it)] = &request.steps[..]
        && database.has_active_executors()
        && !has_manual_executor()
    {
        // Only a statement with a cached plan leaves the writer's thread, and most tests send each only once.
        database.try_compile_statement(&HotStatement {
            sql: it.sql.clone(),
            parameter_types: it.parameter_types.clone(),
        });
        // The first run of an insert only shows how many ids it needs.
        for _ in 0..2 {
            let host = CollectingHost::default();
            if let Some(batch) = host.start_batch(database, &mut vec![(session, request.clone())]) {
                batch.await;
            }
            if let Some((_, completion)) = host.completions.take().pop() {
                return completion;
            }
        }
    }
    database.execute(session, request, sink).await
}

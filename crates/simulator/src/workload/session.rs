//! A client's session, with the state that the gateway keeps for it. It checks what a client is
//! promised about errors and delays.

use std::rc::Rc;
use std::time::Duration;

use tenure_gateway::routing::Delivery;
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_protocol::statement::{Output, Request, SessionState, Step, Timeouts, TransactionMode};
use tenure_protocol::{DatabaseId, Lsn, SqlError, SqlState};

use super::operator::format_database_name;
use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::faults::FaultKind;
use crate::nodes::controller::call_controller;
use crate::nodes::gateway::{Gateway, SessionHandle};
use crate::runtime::random::{draw_bool, draw_duration};
use crate::runtime::{check, get_current_node, get_time, run_with_timeout, trace};
use crate::statement::{Row, create_conflict_error, decode_value, get_run_time, is_append};

const MAX_HANDOFF_WAIT: Duration = Duration::from_secs(10);
const IDLE_IN_TRANSACTION_TIMEOUT_MS: u32 = 1000;
const MAX_CONNECT_WAIT: Duration = Duration::from_secs(15);

pub struct Session {
    pub handle: SessionHandle,
    pub has_prepared_statement: bool,
    pub is_closed: bool,
    state: SessionState,
    /// The commit position before the open transaction, until that writes or locks.
    reader_start_lsn: Option<Lsn>,
}

impl Session {
    /// Returns `None` if the connection is refused.
    pub async fn open(gateway: &Rc<Gateway>, database: DatabaseId) -> Option<Self> {
        let request = ControllerRequest::GetCredentials {
            user: String::new(),
            database_name: format_database_name(database),
            gateway: None,
        };
        let Ok(ControllerResponse::Credentials(credentials)) = call_controller(request).await
        else {
            return None;
        };
        let (start_time, node) = (get_time(), get_current_node());
        let transition_count = node.get_transition_count();
        let mut handle = gateway.open_session(credentials)?;
        trace!("session {} opens database {database}", handle.id);
        let delivery = handle.wait_for_delivery().await;
        let wait = get_time() - start_time;
        check!(
            wait <= MAX_CONNECT_WAIT || node.get_transition_count() != transition_count,
            "connect wait: session {} waited {wait:?} for an answer",
            handle.id
        );
        if let Delivery::Terminated(error) = &delivery {
            match error.state {
                SqlState::INVALID_CATALOG_NAME if get_cluster().is_deleted(database) => {}
                SqlState::TOO_MANY_CONNECTIONS
                    if get_cluster().scenario.settings.max_sessions == 1 => {}
                _ => check_error(error),
            }
            return None;
        }
        Some(Self {
            handle,
            has_prepared_statement: false,
            is_closed: false,
            state: SessionState::default(),
            reader_start_lsn: None,
        })
    }

    /// Returns one row for each statement. A client that disconnects gets `08007` here. After an
    /// error, the session has no transaction.
    pub async fn run_request(
        &mut self,
        steps: Vec<Step>,
        may_commit: bool,
    ) -> Result<Vec<Row>, SqlError> {
        let (oracle, id) = (&get_cluster().oracle, self.handle.id);
        oracle.set_idle(id, false);
        let result = self.exchange_request(steps, may_commit).await;
        while result.is_err() && self.state.transaction.is_some() && !self.is_closed {
            let _ = self.exchange_request(vec![Step::Rollback], false).await;
        }
        oracle.set_idle(id, self.state.transaction.is_none() && !self.is_closed);
        result
    }

    async fn exchange_request(
        &mut self,
        steps: Vec<Step>,
        may_commit: bool,
    ) -> Result<Vec<Row>, SqlError> {
        let (id, start_time) = (self.handle.id, get_time());
        let (cluster, database) = (get_cluster(), self.handle.database);
        let min_lsn = self.update_min_lsn(&steps, cluster.oracle.get_commit_lsn(database));
        let run_time: Duration = steps.iter().filter_map(get_run_time).sum();
        let request = Request {
            state: self.state,
            timeouts: Timeouts {
                idle_in_transaction_ms: IDLE_IN_TRANSACTION_TIMEOUT_MS,
                ..Timeouts::default()
            },
            steps,
        };
        self.handle.update_router(|router, now| {
            router.submit_request(id, request, self.has_prepared_statement, may_commit, now);
        });

        let faults = &cluster.scenario.faults;
        let mut rows = Vec::new();
        let mut result = None;
        if cluster.is_active() && faults.contains(&FaultKind::InterruptRequest) && draw_bool(5) {
            let timeout = draw_duration(10, 1_000_000);
            result = run_with_timeout(timeout, self.receive_result(&mut rows)).await;
            if result.is_none() && draw_bool(50) {
                self.is_closed = true;
                let state = SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
                return Err(SqlError::new(state, "the client disconnected"));
            } else if result.is_none() {
                (self.handle).update_router(|router, now| router.cancel_request(id, now));
            }
        }
        let result = match result {
            Some(result) => result,
            None => self.receive_result(&mut rows).await,
        };

        for lsn in rows.iter().filter_map(|row| row.observed_lsn) {
            (cluster.oracle).check_observed_lsn(database, min_lsn, lsn);
        }
        for row in &rows {
            cluster
                .oracle
                .check_ended_transactions(row.writer, id, start_time);
        }
        let wait = get_time() - start_time;
        check!(
            wait <= run_time + MAX_HANDOFF_WAIT || !faults.is_empty(),
            "handoff wait: session {id} waited {wait:?} without any fault"
        );
        if let Err(error) = &result {
            // The oracle checks that the session had released its lease.
            if !(error.state == SqlState::INVALID_CATALOG_NAME
                && cluster.is_deleted(database)
                && cluster.scenario.settings.idle_lease_timeout.timeout_ms > 0)
            {
                check_error(error);
            }
            self.is_closed |= error.state.is_fatal();
        }
        result.map(|()| rows)
    }

    /// Returns the oldest state that the reply to `steps` may show, if they are submitted at `commit_lsn`.
    fn update_min_lsn(&mut self, steps: &[Step], commit_lsn: Lsn) -> Lsn {
        if steps
            .iter()
            .any(|it| is_append(it) || *it == Step::Begin(TransactionMode::Immediate))
        {
            self.reader_start_lsn = None;
        } else if self.state.transaction.is_none() {
            self.reader_start_lsn = Some(commit_lsn);
        }
        self.reader_start_lsn.unwrap_or(commit_lsn)
    }

    async fn receive_result(&mut self, rows: &mut Vec<Row>) -> Result<(), SqlError> {
        let mut add_rows = |outputs: Vec<Output>| {
            for output in outputs {
                if let Output::Rows(row) = output {
                    rows.push(decode_value(&row));
                }
            }
        };
        loop {
            match self.handle.wait_for_delivery().await {
                Delivery::Partial(outputs) => {
                    add_rows(outputs);
                    (self.handle).update_router(|it, now| it.continue_request(self.handle.id, now));
                }
                Delivery::Reply(reply) => {
                    self.state = reply.state;
                    add_rows(reply.outputs);
                    return reply.error.map_or(Ok(()), Err);
                }
                Delivery::Failed(error) => {
                    if error.state != SqlState::QUERY_CANCELED {
                        self.state.transaction = None;
                    }
                    return Err(error);
                }
                Delivery::Terminated(error) => {
                    self.is_closed = true;
                    return Err(error);
                }
                Delivery::Opened => panic!("session {} was opened twice", self.handle.id),
            }
        }
    }
}

/// Returns whether `error` states that its request's only writing transaction committed.
pub fn is_commit_confirmed(error: &SqlError) -> bool {
    error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN && error.diagnostics.detail.is_some()
}

fn check_error(error: &SqlError) {
    if *error == create_conflict_error() {
        return record_event(Event::TransactionConflicted);
    }
    check!(
        !get_cluster().scenario.faults.is_empty(),
        "handoff error: a client got {error} without any fault"
    );
    record_event(match error.state {
        _ if is_commit_confirmed(error) => Event::ResultLost,
        SqlState::TRANSACTION_RESOLUTION_UNKNOWN => Event::OutcomeUnknown,
        SqlState::SERIALIZATION_FAILURE => Event::TransactionLost,
        SqlState::CRASH_SHUTDOWN => Event::SessionStateLost,
        SqlState::CANNOT_CONNECT_NOW => Event::ConnectionRefused,
        SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT => Event::TransactionTimedOut,
        SqlState::QUERY_CANCELED => Event::RequestCancelled,
        _ => return check!(false, "unexpected error: a client got {error}"),
    });
}

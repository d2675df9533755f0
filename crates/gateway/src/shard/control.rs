//! What the controller and cancel requests do to a shard's sessions.

use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime};

use tenure_protocol::messages::activity::SessionActivity;
use tenure_protocol::messages::gateway_control::{
    CancelKey, CancelTarget, GatewayRequest, GatewayResponse, Revocation, SessionInfo,
};
use tenure_protocol::{DatabaseId, Revision, SqlError, SqlState};
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::Shard;

const TERMINATION_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Shard {
    pub(super) fn answer_request(self: &Rc<Self>, request: &GatewayRequest) -> GatewayResponse {
        match request {
            GatewayRequest::UpdateRoutes(routes) => {
                for (database, route) in routes {
                    self.update_router(*database, |router, now| {
                        router.handle_route(route.clone(), now);
                    });
                }
                GatewayResponse::Done
            }
            GatewayRequest::AnnouncePendingWriters(groups) => {
                for (database, location, term) in groups.iter().flat_map(|it| it.iter_writers()) {
                    self.update_router(database, |router, now| {
                        router.handle_pending_writer(&location, term, now);
                    });
                }
                GatewayResponse::Done
            }
            GatewayRequest::CountSessions(database) => {
                let state = self.state.borrow();
                let database = state.databases.get(database);
                let count = database.map_or(0, |database| database.router.iter_sessions().len());
                GatewayResponse::SessionCount(count as u32)
            }
            GatewayRequest::ListSessions(database) => {
                GatewayResponse::Sessions(self.list_sessions(*database))
            }
            GatewayRequest::ListSessionsOfDatabases(databases) => {
                let sessions = databases.iter().map(|id| (*id, self.list_sessions(*id)));
                GatewayResponse::SessionsOfDatabases(
                    sessions.filter(|(_, it)| !it.is_empty()).collect(),
                )
            }
            GatewayRequest::TerminateSession(database, session) => {
                let mut response = GatewayResponse::UnknownSession;
                self.update_router(*database, |router, now| {
                    if router.has_session(*session) {
                        let message = "terminating connection due to administrator command";
                        let error = SqlError::new(SqlState::ADMIN_SHUTDOWN, message);
                        router.request_termination(*session, error, now);
                        response = GatewayResponse::Done;
                    }
                });
                response
            }
            GatewayRequest::TerminateAllSessions(database) => {
                self.revoke_sessions(*database, Revocation::Suspension);
                GatewayResponse::Done
            }
            GatewayRequest::RevokeSessions((database, revocation)) => {
                self.revoke_sessions(*database, *revocation);
                GatewayResponse::Done
            }
            GatewayRequest::CancelStatement(key) => {
                let target = self.state.borrow().cancel_keys.get(key).copied();
                let Some((database, session)) = target else {
                    return GatewayResponse::UnknownSession;
                };
                self.state.borrow().sessions[&session].request_cancel();
                self.update_router(database, |router, now| router.cancel_request(session, now));
                GatewayResponse::Done
            }
            GatewayRequest::FindCancelTarget(key) => (self.find_cancel_target(*key)).map_or(
                GatewayResponse::UnknownSession,
                GatewayResponse::CancelTarget,
            ),
            GatewayRequest::CancelTarget(target) => match self.find_cancel_target(target.key) {
                Some(current) if current == *target => {
                    self.answer_request(&GatewayRequest::CancelStatement(target.key))
                }
                _ => GatewayResponse::UnknownSession,
            },
            GatewayRequest::ListActivity((database, process_id)) => {
                GatewayResponse::Activity(self.list_activity(*database, *process_id))
            }
            GatewayRequest::ListStatements(database) => {
                let (state, sessions) = (self.state.borrow(), self.list_sessions(*database));
                let activities = sessions
                    .iter()
                    .map(|it| state.sessions[&it.id].activity.borrow());
                let running =
                    Vec::from_iter(activities.filter_map(|it| it.find_running_statement()));
                GatewayResponse::Statements(
                    self.statistics
                        .borrow()
                        .list_statements(*database, &running),
                )
            }
            GatewayRequest::ReplaceProcess => unreachable!("the main thread answers it"),
        }
    }

    fn revoke_sessions(self: &Rc<Self>, database: DatabaseId, revocation: Revocation) {
        self.revocation_count.update(|count| count + 1);
        let error = revocation.to_error();
        let Revocation::LoginDeletion(login) = revocation else {
            return self.update_router(database, |router, now| {
                router.request_all_terminations(&error, now)
            });
        };
        let ids = Vec::from_iter(
            (self.state.borrow().sessions.iter())
                .filter(|(_, entry)| entry.login.is_some_and(|it| it.id == login))
                .map(|(id, _)| *id),
        );
        self.update_router(database, |router, now| {
            for id in ids {
                router.request_termination(id, error.clone(), now);
            }
        });
    }

    fn find_cancel_target(&self, key: CancelKey) -> Option<CancelTarget> {
        let state = self.state.borrow();
        let (_, session) = state.cancel_keys.get(&key)?;
        let sequence = state.sessions.get(session)?.cancel_sequence.get();
        Some(CancelTarget {
            key,
            shard: self.number,
            sequence,
        })
    }

    pub(super) fn terminate_all_sessions(self: &Rc<Self>, error: &SqlError) {
        let databases: Vec<_> = self.state.borrow().databases.keys().copied().collect();
        for database in databases {
            self.update_router(database, |router, now| {
                router.request_all_terminations(error, now)
            });
        }
    }

    pub(super) fn set_closing(&self, is_closing: bool) {
        self.is_closing.set(is_closing);
        if is_closing {
            self.state
                .borrow()
                .sessions
                .values()
                .for_each(|entry| entry.wake_session());
        }
    }

    /// Closes all sessions and drops the routers, which belong to the previous lease holder.
    pub(super) fn set_incarnation(self: &Rc<Self>, incarnation: Option<Revision>) {
        if self.next_incarnation.replace(incarnation) == incarnation {
            return;
        }
        let error = SqlError::new(
            SqlState::CRASH_SHUTDOWN,
            "the controller revoked this gateway's leases after losing contact with it",
        );
        self.incarnation.send_replace(None);
        self.terminate_all_sessions(&error);
        if !self.try_finish_incarnation_change() {
            let shard = self.clone();
            spawn_local(async move {
                while shard.incarnation.borrow().is_none() && !shard.try_finish_incarnation_change()
                {
                    sleep(TERMINATION_POLL_INTERVAL).await;
                }
            });
        }
    }

    /// Returns false while a session of the previous incarnation waits for the outcome of a commit.
    fn try_finish_incarnation_change(&self) -> bool {
        let mut state = self.state.borrow_mut();
        if state
            .databases
            .values()
            .any(|it| it.router.iter_sessions().len() > 0)
        {
            return false;
        }
        state.databases.clear();
        state.writers.clear();
        state.deadlines.clear();
        for sender in state.links.values().filter_map(|link| link.sender.as_ref()) {
            sender.close();
        }
        self.incarnation.send_replace(self.next_incarnation.get());
        true
    }

    fn list_activity(&self, database: DatabaseId, process_id: Option<i32>) -> Vec<SessionActivity> {
        let (now, unix_time) = (
            Instant::now(),
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        );
        let convert_time = |time| unix_time.saturating_sub(now - time).as_micros() as u64;
        let state = self.state.borrow();
        let describe_session = |session: SessionInfo| {
            let entry = &state.sessions[&session.id];
            let activity = entry.activity.borrow();
            Some(SessionActivity {
                id: session.id,
                cancel_target: self.find_cancel_target(entry.cancel_key)?,
                user: activity.user.to_string(),
                application_name: session.application_name,
                client_address: entry.client_address,
                state: activity.state,
                query: (activity.query.utf8_chunks().map(|it| it.valid())).collect(),
                session_start_us: convert_time(activity.session_start),
                transaction_start_us: activity.transaction_start.map(convert_time),
                query_start_us: activity.query_start.map(convert_time),
                state_change_us: convert_time(activity.state_change),
            })
        };
        (self.list_sessions(database).into_iter())
            .filter(|session| process_id.is_none_or(|it| it == session.id.get_process_id()))
            .filter_map(describe_session)
            .collect()
    }

    fn list_sessions(&self, database: DatabaseId) -> Vec<SessionInfo> {
        let state = self.state.borrow();
        let Some(database) = state.databases.get(&database) else {
            return Vec::new();
        };
        let router = &database.router;
        let sessions = router
            .iter_sessions()
            .chain(router.iter_released_sessions());
        let sessions = sessions.filter_map(|(id, pins)| {
            let entry = state.sessions.get(&id)?;
            Some(SessionInfo {
                id,
                client_address: entry.client_address.to_string(),
                application_name: entry.application_name.borrow().to_string(),
                pins: pins.iter_reasons().collect(),
                has_no_advisory_lock: router.has_no_advisory_lock(id),
                is_lease_released: router.is_lease_released(id),
            })
        });
        sessions.collect()
    }
}

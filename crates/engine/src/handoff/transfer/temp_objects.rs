//! Moves the sessions' temp databases to a candidate, in parts of a bounded size.
//!
//! Each one is sent ahead while the old writer serves, and the freeze sends those again that have
//! changed since. A change restarts a copy, so too many changed pages postpone the freeze. See
//! `journal/decisions/handoff/handoff-temp-objects.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::page::{PAGE_SIZE, PageImage};
use tenure_protocol::statement::{PragmaSet, StateId};
use tenure_protocol::{SessionId, SqlError, SqlState};
use tokio::time::Instant;

use crate::Database;
use crate::connection::Connection;
use crate::sqlite::{PageSet, TempCopy};
use crate::state::{Session, SessionSlot};

const PAGES_PER_PART: u32 = 64;
/// A freeze copies this many pages at most. The limit doubles at each interval, so that a session
/// which keeps writing does not postpone the handoff for ever.
const MIN_FINAL_PAGE_COUNT: u32 = 512;
const MAX_DOUBLING_COUNT: u32 = 6;
/// Also the least time between two copies of one session's temp database.
const DOUBLING_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Contents {
    /// Discards an unfinished copy.
    is_first: bool,
    /// Every session waits for this part.
    is_final: bool,
    pages: Vec<PageImage>,
    /// How many of the received pages to import now. Zero until the last one has been sent.
    import_count: u32,
}

/// A candidate must get the parts in order.
pub struct TempPart {
    /// In the last part of a copy, the OIDs of the user's types that the objects use follow the `Contents`, unless
    /// there are none. No such type exists before cluster version 5.
    pub contents: Bytes,
    /// Set in the last part of a copy.
    pub completed_copy: Option<(SessionId, StateId)>,
}

/// Each `sessions` argument names the temp objects of every session whose state moves.
pub struct TempExporter {
    database: Database,
    sessions: FxHashMap<SessionId, ExportedSession>,
    current_copy: Option<Export>,
    /// When changed pages first postponed the freeze.
    blocked_since: Option<Instant>,
}

#[derive(Default)]
struct ExportedSession {
    sent_id: Option<StateId>,
    /// As of when the session was last idle.
    page_count: Option<u32>,
    last_part_at: Option<Instant>,
}

struct Export {
    session: SessionId,
    id: StateId,
    sent_page_count: Option<u32>,
    /// Present once every page has been sent.
    unimported_page_count: Option<u32>,
    type_oids: BTreeSet<u32>,
}

impl TempExporter {
    pub fn new(database: Database) -> Self {
        Self {
            database,
            sessions: FxHashMap::default(),
            current_copy: None,
            blocked_since: None,
        }
    }

    /// Returns the next part, if any is worth sending while the database serves.
    pub fn export_ahead(&mut self, sessions: &[(SessionId, StateId)]) -> Option<TempPart> {
        let is_current = |copy: &Export| sessions.contains(&(copy.session, copy.id));
        let mut copy =
            (self.current_copy.take().filter(is_current)).or_else(|| self.choose_copy(sessions))?;
        let part = copy.export_part(&self.database, PAGES_PER_PART);
        let session = self.sessions.entry(copy.session).or_default();
        session.last_part_at = Some(Instant::now());
        // The freeze repeats a copy that has failed, and reports its error.
        let part = part.ok()?;
        match part.as_ref().and_then(|part| part.completed_copy) {
            Some((_, id)) => session.sent_id = Some(id),
            None => self.current_copy = Some(copy),
        }
        part
    }

    /// Returns the sessions with unsent temp objects, if those are too large for a freeze.
    pub fn list_blockers(&mut self, sessions: &[(SessionId, StateId)]) -> Vec<SessionId> {
        let (unsent, page_count) = self.list_unsent(sessions);
        let blocked_time = self
            .blocked_since
            .map_or(Duration::ZERO, |since| since.elapsed());
        let doubling_count = blocked_time.div_duration_f64(DOUBLING_INTERVAL) as u32;
        if page_count <= MIN_FINAL_PAGE_COUNT << doubling_count.min(MAX_DOUBLING_COUNT) {
            return Vec::new();
        }
        // The first copy of each is not hurried.
        let is_repeated =
            |(session, _): &(SessionId, StateId)| self.sessions[session].last_part_at.is_some();
        if self.current_copy.is_none() && unsent.iter().all(is_repeated) {
            self.blocked_since.get_or_insert_with(Instant::now);
        }
        unsent.into_iter().map(|(session, _)| session).collect()
    }

    /// Returns whether the limit on a freeze's pages has stopped growing.
    pub fn has_reached_limit(&self) -> bool {
        (self.blocked_since)
            .is_some_and(|it| it.elapsed() >= DOUBLING_INTERVAL * MAX_DOUBLING_COUNT)
    }

    /// Returns all that the candidate lacks. The database must be frozen.
    pub fn export_final(
        &mut self,
        sessions: &[(SessionId, StateId)],
    ) -> Result<Vec<TempPart>, SqlError> {
        self.current_copy = None;
        let (unsent, page_count) = self.list_unsent(sessions);
        if page_count > MIN_FINAL_PAGE_COUNT << MAX_DOUBLING_COUNT {
            let message =
                format!("{page_count} pages of temp objects changed just before the freeze");
            return Err(SqlError::new(SqlState::OBJECT_IN_USE, message));
        }
        let export_whole = |(session, id)| {
            let part = Export::new(session, id).export_part(&self.database, u32::MAX)?;
            self.sessions.entry(session).or_default().sent_id = Some(id);
            part.ok_or_else(|| create_session_in_use_error(session))
        };
        unsent.into_iter().map(export_whole).collect()
    }

    /// Also returns their total number of pages.
    fn list_unsent(
        &mut self,
        sessions: &[(SessionId, StateId)],
    ) -> (Vec<(SessionId, StateId)>, u32) {
        let (mut unsent, mut page_count) = (Vec::new(), 0_u32);
        let temp_space = &self.database.shared.task_context.temp_space;
        for &(session, id) in sessions {
            let entry = self.sessions.entry(session).or_default();
            if entry.sent_id != Some(id) {
                let current_count =
                    (self.database).with_temp_connection(session, id, |it| it.temp.page_count);
                entry.page_count = current_count.or(entry.page_count);
                let estimate = (temp_space.get_used_bytes() / PAGE_SIZE) as u32;
                page_count = page_count.saturating_add(entry.page_count.unwrap_or(estimate));
                unsent.push((session, id));
            }
        }
        (unsent, page_count)
    }

    fn choose_copy(&mut self, sessions: &[(SessionId, StateId)]) -> Option<Export> {
        if self.sessions.len() > 2 * sessions.len() {
            self.sessions
                .retain(|id, _| sessions.iter().any(|(session, _)| session == id));
        }
        let (unsent, page_count) = self.list_unsent(sessions);
        let is_due =
            |at: Instant| page_count > MIN_FINAL_PAGE_COUNT && at.elapsed() >= DOUBLING_INTERVAL;
        let (session, id) = unsent.into_iter().find(|&(session, id)| {
            self.sessions[&session].last_part_at.is_none_or(is_due)
                && self
                    .database
                    .with_temp_connection(session, id, |_| ())
                    .is_some()
        })?;
        Some(Export::new(session, id))
    }
}

impl Export {
    fn new(session: SessionId, id: StateId) -> Self {
        Self {
            session,
            id,
            sent_page_count: None,
            unimported_page_count: None,
            type_oids: BTreeSet::new(),
        }
    }

    /// Returns `None` while the session is using its temp database.
    fn export_part(
        &mut self,
        database: &Database,
        max_page_count: u32,
    ) -> Result<Option<TempPart>, SqlError> {
        let mut contents = Contents {
            is_first: self.sent_page_count.is_none(),
            is_final: max_page_count == u32::MAX,
            ..Contents::default()
        };
        if self.unimported_page_count.is_none() {
            let export = |it: &mut Connection| {
                self.type_oids = it.handle.temp_types.committed.borrow().clone();
                it.export_temp_pages(contents.is_first, max_page_count)
            };
            let Some((pages, is_last)) = database
                .with_temp_connection(self.session, self.id, export)
                .transpose()?
            else {
                return Ok(None);
            };
            *self.sent_page_count.get_or_insert(0) += pages.len() as u32;
            self.unimported_page_count = self.sent_page_count.filter(|_| is_last);
            contents.pages = pages;
        }
        if let Some(count) = &mut self.unimported_page_count {
            *count = count.saturating_sub(max_page_count);
            contents.import_count = if *count == 0 {
                u32::MAX
            } else {
                max_page_count
            };
        }
        let is_last = self.unimported_page_count == Some(0);
        let encoding = match is_last && !self.type_oids.is_empty() {
            true => postcard::to_vec(&(contents, &self.type_oids)),
            false => postcard::to_vec(&contents),
        };
        Ok(Some(TempPart {
            contents: encoding.expect("a part has an encoding").into(),
            completed_copy: is_last.then_some((self.session, self.id)),
        }))
    }
}

/// The candidate's unfinished copy.
#[derive(Default)]
pub struct TempImporter {
    pages: PageSet,
    import: Option<(TempCopy, Box<Connection>)>,
}

impl TempImporter {
    /// The last part of a copy replaces its session's temp objects. An error discards the copy.
    pub async fn import_part(
        &mut self,
        database: &Database,
        part: TempPart,
    ) -> Result<(), SqlError> {
        let create_error = |reason: &str| {
            SqlError::new(
                SqlState::DATA_CORRUPTED,
                format!("a copy of temp objects is {reason}"),
            )
        };
        let (contents, rest): (Contents, _) =
            postcard::take_from_bytes(&part.contents).map_err(|_| create_error("malformed"))?;
        let Self {
            mut pages,
            mut import,
        } = Some(std::mem::take(self))
            .filter(|_| !contents.is_first)
            .unwrap_or_default();
        contents
            .pages
            .into_iter()
            .for_each(|page| pages.insert_page(page));
        // The task charges the copy to this database's temp space.
        let (mut task, mut is_complete) = (database.create_task(), false);
        task.usage.can_yield = !contents.is_final;
        if contents.import_count > 0 {
            if import.is_none() {
                let mut connection = database.shared.pool.open_connection()?;
                let start = |it: &mut Connection| {
                    TempCopy::start_import(&it.handle, std::mem::take(&mut pages))
                };
                import = Some((connection.run(&task, start).await?, connection));
            }
            let (copy, connection) = import.as_mut().expect("the import has started");
            is_complete = connection
                .run(&task, |_| copy.copy_pages(contents.import_count))
                .await?;
        }
        let Some((session, id)) = part.completed_copy else {
            *self = Self { pages, import };
            return Ok(());
        };
        let (copy, mut connection) = import
            .filter(|_| is_complete)
            .ok_or_else(|| create_error("incomplete"))?;
        connection.finish_temp_import(copy);
        if !rest.is_empty() {
            let types = &connection.handle.temp_types;
            types
                .committed
                .replace(postcard::from_bytes(rest).map_err(|_| create_error("malformed"))?);
            task.context.temp_types.register_types(types);
        }
        // The session's first request would otherwise parse the schema. It repeats what fails here.
        if !contents.is_final {
            connection.view.open_snapshot();
            let _ = connection
                .run(&task, |it| it.synchronize(PragmaSet::default()))
                .await;
            connection.release_snapshot()?;
        }
        database.install_temp_connection(session, id, connection)
    }
}

impl Database {
    /// Calls `function` if the session is idle, and the temp objects that `id` names are all it has written.
    fn with_temp_connection<T>(
        &self,
        session: SessionId,
        id: StateId,
        function: impl FnOnce(&mut Connection) -> T,
    ) -> Option<T> {
        match self.shared.sessions.borrow_mut().get_mut(&session)? {
            SessionSlot::Idle(Session {
                connection: Some(connection),
                temp_objects,
                ..
            }) if *temp_objects == Some(id) && !connection.has_uncommitted_temp_writes() => {
                Some(function(connection))
            }
            _ => None,
        }
    }

    fn install_temp_connection(
        &self,
        session: SessionId,
        id: StateId,
        connection: Box<Connection>,
    ) -> Result<(), SqlError> {
        let mut sessions = self.shared.sessions.borrow_mut();
        if !matches!(
            sessions.get(&session),
            None | Some(SessionSlot::Idle(Session {
                transaction: None,
                ..
            }))
        ) {
            return Err(create_session_in_use_error(session));
        }
        let state = Session {
            connection: Some(connection),
            temp_objects: Some(id),
            ..Session::default()
        };
        sessions.insert(session, SessionSlot::Idle(state));
        Ok(())
    }
}

fn create_session_in_use_error(session: SessionId) -> SqlError {
    SqlError::new(
        SqlState::OBJECT_IN_USE,
        format!("session {session} is using its temp objects"),
    )
}

//! A session's state in the form that another process can restore.
//!
//! The functions here name every field, so a new one does not compile until it is transferred too.
//! `replacement::messages` has the rules for changing an image.

use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tenure_protocol::notification::NotificationRead;
use tenure_protocol::statement::{CursorId, Format, IntervalStyle, SessionState, TimeZoneId};
use tenure_protocol::version::FieldSince;
use tenure_protocol::{IsolationName, SqlError};

use super::Session;
use super::batch::Batch;
use super::held_cursors::HeldRows;
use super::parameters::ParametersImage;
use super::portals::{Arguments, Portal, Progress, create_time_settings_error};
use super::prepared::{PreparedImage, PreparedStatements};
use super::savepoints::Savepoints;
use super::transaction::Transaction;
use super::transaction_timeout::TransactionTimer;
use crate::drain::CountedSession;
use crate::replacement::ReplacementError;
use crate::shard::{HandleImage, SessionHandle, Shard};
use crate::wire::Client;

#[derive(Serialize, Deserialize)]
pub(super) struct SessionImage {
    input: Bytes,
    output: Bytes,
    handle: HandleImage,
    parameters: ParametersImage,
    state: SessionState,
    #[serde(default)]
    notification_read: Option<NotificationRead>,
    /// `Failed` for a lost block, so that a build that ignores `lost_block` runs none of its statements.
    transaction: Transaction,
    lost_block: Option<(Transaction, SqlError)>,
    #[serde(default)]
    savepoints: Vec<SmolStr>,
    #[serde(default)]
    has_unreported_commit: bool,
    transaction_number: u32,
    is_transaction_read_only: bool,
    transaction_isolation: Option<IsolationName>,
    has_write: bool,
    /// Also those that only a portal refers to.
    statements: Vec<PreparedImage>,
    statement_indexes: Vec<(SmolStr, usize)>,
    is_unnamed_statement_unchecked: bool,
    portals: Vec<PortalImage>,
    portal_savepoints: Vec<String>,
    open_cursors: Vec<CursorId>,
    cursor_count: u32,
    /// `None` from the last release, like the next field.
    has_implicit_cursor: Option<bool>,
    has_implicit_lock: Option<bool>,
    is_skipping_to_sync: bool,
    is_awaiting_sync: bool,
    /// What remains of the `transaction_timeout`.
    #[serde(default, with = "FieldSince::<7>")]
    remaining_transaction_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct PortalImage {
    name: SmolStr,
    statement_index: usize,
    result_formats: Vec<Format>,
    arguments: Arguments,
    progress: Progress,
    held_rows: Option<Vec<u8>>,
    time_settings: (TimeZoneId, IntervalStyle),
    next_savepoint_index: Option<usize>,
    failure: Option<SqlError>,
    #[serde(default)]
    is_uncommitted: bool,
    #[serde(default)]
    declared_cursor: Option<CursorId>,
}

/// Numbers shared values, so that an image has each once and its restoration shares them again.
pub(super) struct SharedValues<'a, T> {
    indexes: FxHashMap<*const T, usize>,
    pub values: Vec<&'a T>,
}

impl<'a, T> SharedValues<'a, T> {
    pub fn new() -> Self {
        Self {
            indexes: FxHashMap::default(),
            values: Vec::new(),
        }
    }

    pub fn insert(&mut self, value: &'a Rc<T>) -> usize {
        *self.indexes.entry(Rc::as_ptr(value)).or_insert_with(|| {
            self.values.push(value);
            self.values.len() - 1
        })
    }
}

impl Session {
    /// The batch must be empty.
    pub(super) fn create_image(&self) -> SessionImage {
        let Self {
            error_source: _,
            client,
            handle,
            parameters,
            state,
            notification_read,
            has_unlisten: _,
            withheld_channels: _,
            last_reply_at: _,
            batch: _,
            transaction,
            transaction_number,
            is_transaction_read_only,
            transaction_isolation,
            has_write,
            first_write_settings: _,
            savepoints,
            transaction_loss,
            has_unreported_commit,
            statements,
            is_prepared_pin_reported: _,
            is_unnamed_statement_unchecked,
            portals,
            portal_savepoints,
            portal_charge: _,
            parsed_size: _,
            has_implicit_cursor,
            has_implicit_lock,
            pool_reset: _,
            open_cursors,
            cursor_count,
            is_running_script: _,
            is_skipping_to_sync,
            is_awaiting_sync,
            block_started_at: _,
            transaction_timer,
        } = self;
        let mut shared = SharedValues::new();
        let statement_indexes = (statements.iter())
            .map(|(name, statement)| (name.into(), shared.insert(statement)))
            .collect();
        let portals = portals.iter().map(|(name, portal)| {
            let Portal {
                statement,
                result_formats,
                arguments,
                progress,
                held_rows,
                time_settings,
                next_savepoint_index,
                failure,
                is_uncommitted,
                declared_cursor,
                bound_settings: _,
            } = portal;
            PortalImage {
                name: name.clone(),
                statement_index: shared.insert(statement),
                result_formats: result_formats.clone(),
                arguments: arguments.clone(),
                progress: *progress,
                held_rows: held_rows.as_ref().map(|it| it.borrow().copy_rows()),
                time_settings: *time_settings,
                next_savepoint_index: *next_savepoint_index,
                failure: (failure.clone())
                    .or_else(|| {
                        (portal.has_outdated_rows(parameters.get_time_settings()))
                            .then(create_time_settings_error)
                    })
                    .or_else(|| portal.check_transferable(parameters.get_settings()).err()),
                is_uncommitted: *is_uncommitted,
                declared_cursor: *declared_cursor,
            }
        });
        SessionImage {
            input: Bytes::copy_from_slice(&client.input),
            output: client.copy_unwritten_output().into(),
            handle: handle.create_image(),
            parameters: parameters.create_image(),
            state: *state,
            notification_read: *notification_read,
            transaction: (transaction_loss.as_ref()).map_or(*transaction, |_| Transaction::Failed),
            lost_block: transaction_loss.clone().map(|loss| (*transaction, loss)),
            savepoints: savepoints.names.clone(),
            has_unreported_commit: *has_unreported_commit,
            transaction_number: *transaction_number,
            is_transaction_read_only: *is_transaction_read_only,
            transaction_isolation: *transaction_isolation,
            has_write: *has_write,
            portals: portals.collect(),
            statements: shared.values.iter().map(|it| it.create_image()).collect(),
            statement_indexes,
            is_unnamed_statement_unchecked: *is_unnamed_statement_unchecked,
            portal_savepoints: portal_savepoints.clone(),
            open_cursors: open_cursors.clone(),
            cursor_count: *cursor_count,
            has_implicit_cursor: Some(*has_implicit_cursor),
            has_implicit_lock: Some(*has_implicit_lock),
            is_skipping_to_sync: *is_skipping_to_sync,
            is_awaiting_sync: *is_awaiting_sync,
            remaining_transaction_ms: (transaction_timer.as_ref())
                .map(TransactionTimer::get_remaining_ms),
        }
    }
}

impl SessionImage {
    pub fn restore(
        self,
        shard: &Rc<Shard>,
        mut client: Client,
        counted: CountedSession,
    ) -> Result<Session, ReplacementError> {
        let create_index_error = || ReplacementError::Malformed("an index is out of range".into());
        client.slot.assign_database(self.handle.database);
        let limits = client.slot.limits.clone();
        let shared = self.statements.into_iter().map(|it| it.restore(&limits));
        let shared = shared.collect::<Result<Vec<_>, _>>()?;
        let get_statement =
            |index: usize| shared.get(index).cloned().ok_or_else(create_index_error);
        let mut statements = PreparedStatements::new(limits.create_charge());
        for (name, index) in self.statement_indexes {
            statements.replace(name, Some(get_statement(index)?));
        }
        statements.update_charge()?;
        let parameters = self
            .parameters
            .charge_memory(&limits)?
            .restore()
            .ok_or_else(create_index_error)?;
        let mut portals = FxHashMap::default();
        for image in self.portals {
            let time_settings = match image.held_rows {
                // The last release records none for a held cursor. An outdated one has a failure.
                Some(_) => parameters.get_time_settings(),
                None => image.time_settings,
            };
            let portal = Portal {
                statement: get_statement(image.statement_index)?,
                result_formats: image.result_formats,
                arguments: image.arguments,
                progress: image.progress,
                held_rows: (image
                    .held_rows
                    .map(|rows| HeldRows::restore(&rows, limits.create_charge())))
                .transpose()?,
                time_settings,
                next_savepoint_index: image.next_savepoint_index,
                failure: image.failure,
                is_uncommitted: image.is_uncommitted,
                declared_cursor: image.declared_cursor,
                bound_settings: parameters.get_settings().clone(),
            };
            portals.insert(image.name, portal);
        }
        let mut portal_charge = limits.create_charge();
        portal_charge.resize_beyond_allowance(portals.values().map(Portal::get_size).sum())?;
        let mut savepoints = Savepoints::new(self.savepoints, limits.create_charge());
        savepoints.reserve_memory(0)?;
        let (lost_transaction, transaction_loss) = self.lost_block.unzip();
        let is_implicit = self.transaction == Transaction::Implicit;
        client.restore_buffers(&self.input, &self.output);
        // Nothing may fail after this, because dropping the handle would end the lease.
        let handle = SessionHandle::adopt(shard, self.handle, &self.state, counted, &limits)?;
        handle.set_user(parameters.get_user());
        handle.set_transaction_status(self.transaction.get_status());
        handle.set_application_name(parameters.get_application_name());
        Ok(Session {
            transaction_timer: (self.remaining_transaction_ms)
                .map(|ms| TransactionTimer::start(&handle, ms)),
            error_source: Default::default(),
            client,
            handle,
            parameters,
            state: self.state,
            notification_read: self.notification_read,
            has_unlisten: self.state.transaction.is_some(),
            withheld_channels: Default::default(),
            last_reply_at: Instant::now(),
            batch: Batch::default(),
            transaction: lost_transaction.unwrap_or(self.transaction),
            savepoints,
            transaction_loss,
            has_unreported_commit: self.has_unreported_commit,
            transaction_number: self.transaction_number,
            is_transaction_read_only: self.is_transaction_read_only,
            transaction_isolation: self.transaction_isolation,
            has_write: self.has_write,
            first_write_settings: Default::default(),
            is_prepared_pin_reported: statements.has_named(),
            statements,
            is_unnamed_statement_unchecked: self.is_unnamed_statement_unchecked,
            portals,
            portal_savepoints: self.portal_savepoints,
            portal_charge,
            parsed_size: 0,
            has_implicit_cursor: self.has_implicit_cursor.unwrap_or(is_implicit),
            has_implicit_lock: self.has_implicit_lock.unwrap_or(is_implicit),
            pool_reset: Default::default(),
            open_cursors: self.open_cursors,
            cursor_count: self.cursor_count,
            is_running_script: false,
            is_skipping_to_sync: self.is_skipping_to_sync,
            is_awaiting_sync: self.is_awaiting_sync,
            block_started_at: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use tenure_golden::{Schema, assert_golden};

    use super::SessionImage;
    use crate::replacement::{Request, Response};

    #[test]
    fn a_replacement_has_the_golden_messages_of_its_version() {
        assert_golden("replacement", |version| {
            let mut schema = Schema::new(version);
            schema.add_type::<Request>("request");
            schema.add_type::<Response>("response");
            schema.add_type::<SessionImage>("session");
            schema.to_string()
        });
    }
}

//! Passes the foreign key events of `patches/foreign_keys/opcode.c` to [`crate::foreign_keys`].

// SAFETY, for all of this file: a statement's queue is null or a box that `get_queue` created, and only
// `tenure_free_key_queue` drops it. `Attachment` borrows whatever else a connection points to. Records
// and key descriptions outlive each call, and no call enters SQLite.

use std::borrow::Cow;
use std::ffi::{c_char, c_int, c_void};
use std::{ptr, slice};

use rusqlite::{Connection, ffi};
use tenure_protocol::SqlError;
use tenure_runtime::coroutine::report_failure;
use tenure_sql::{Translation, describe_violation};

use super::statement::convert_string;
use super::{Handle, SystemEnvironment};
use crate::foreign_keys::{
    CheckKind, ChildWrite, DeferredChecks, Event, EventQueue, KeyChecker, KeyDescription,
    NextEvent, Violation,
};

unsafe extern "C" {
    fn tenure_enable_key_queue(connection: *mut ffi::sqlite3);
    fn tenure_set_deferred_checks(
        connection: *mut ffi::sqlite3,
        checks: *mut c_void,
        events: *mut c_void,
    );
}

/// Makes a connection that has compiled no write yet enforce foreign keys in PostgreSQL's order. Outside
/// the engine, it checks deferred keys at the end of each statement.
pub fn enable_key_queue(connection: &Connection) {
    unsafe { tenure_enable_key_queue(connection.handle()) };
}

/// A copy of what the connection points to.
pub(super) type KeyPointers = (*mut DeferredChecks, *mut EventQueue);

/// Gives the connection its previous pointers when it is dropped.
struct Attachment<'a>(&'a Handle, KeyPointers);

impl<'a> Attachment<'a> {
    fn new(
        handle: &'a Handle,
        checks: Option<&'a mut DeferredChecks>,
        events: Option<&'a mut EventQueue>,
    ) -> Self {
        let checks = checks.map_or(ptr::null_mut(), ptr::from_mut);
        let events = events.map_or(ptr::null_mut(), ptr::from_mut);
        Self(handle, handle.replace_key_pointers((checks, events)))
    }
}

impl Drop for Attachment<'_> {
    fn drop(&mut self) {
        self.0.replace_key_pointers(self.1);
    }
}

impl Handle {
    /// Runs `write`, and adds the checks that it defers to `checks`. Any other statement checks deferred
    /// keys at its end.
    pub fn collect_deferred_checks<T>(
        &self,
        checks: &mut DeferredChecks,
        write: impl FnOnce() -> T,
    ) -> T {
        let _attachment = Attachment::new(self, Some(checks), None);
        write()
    }

    fn replace_key_pointers(&self, (checks, events): KeyPointers) -> KeyPointers {
        unsafe { tenure_set_deferred_checks(self.get_raw(), checks.cast(), events.cast()) };
        self.key_pointers.replace((checks, events))
    }

    /// Takes the argument of the running [`Self::collect_deferred_checks`] from the connection while `action` runs.
    pub fn use_deferred_checks<T>(
        &self,
        action: impl FnOnce(&mut DeferredChecks) -> T,
    ) -> Option<T> {
        let attachment = Attachment::new(self, None, None);
        unsafe { attachment.1.0.as_mut() }.map(action)
    }

    /// Runs `change`, which has this `translation`, and fails if it would invalidate a deferred check.
    pub fn run_schema_change<T>(
        &self,
        translation: &Translation,
        change: impl FnOnce() -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let check = || {
            self.use_deferred_checks(|checks| {
                checks
                    .check_trigger_tables(&translation.statements)
                    .and_then(|()| checks.check_schema_change(self))
            })
            .transpose()
        };
        check()?;
        let attachment = Attachment::new(self, None, None);
        let output = self.track_row_versions(translation, change)?;
        drop(attachment);
        self.record_unvalidated_key(translation);
        check().map(|_| output)
    }

    /// Checks the foreign keys of all statements of `writes` only after the last.
    pub fn postpone_key_checks<T>(
        &self,
        writes: impl FnOnce() -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let was_postponing = self.use_deferred_checks(|checks| checks.replace_defers_all(true));
        let result = writes();
        if was_postponing == Some(false) {
            self.finish_postponed_checks(result.is_ok())?;
        }
        result
    }

    /// Inside [`Self::postpone_key_checks`], completes the checks so far and postpones none of `function`.
    pub fn resume_key_checks<T>(
        &self,
        function: impl FnOnce() -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        self.finish_postponed_checks(true)?;
        let output = function()?;
        self.use_deferred_checks(|checks| checks.replace_defers_all(true));
        Ok(output)
    }

    fn finish_postponed_checks(&self, runs_checks: bool) -> Result<(), SqlError> {
        let finish = |checks: &mut DeferredChecks| {
            checks.replace_defers_all(false);
            match runs_checks {
                true => checks.check_immediate_keys(self),
                false => Ok(()),
            }
        };
        self.use_deferred_checks(finish).unwrap_or(Ok(()))
    }
}

impl KeyChecker for Handle {
    fn check_key(&self, signature: &str, events: &mut EventQueue) -> Result<(), SqlError> {
        let _attachment = Attachment::new(self, None, Some(events));
        let signature = signature.replace('\'', "''");
        self.execute_cached(&format!("PRAGMA tenure_check_key('{signature}')"))
            .map_err(|error| describe_violation(error, self, &SystemEnvironment))
    }
}

#[repr(C)]
struct RawKey {
    signature: *const c_char,
    table_name: *const c_char,
    name: *const c_char,
    index: u32,
    is_deferrable: bool,
    is_initially_deferred: bool,
}

impl RawKey {
    /// Returns the key's description if `checks` defers its checks of this `kind`.
    fn describe_if_deferred(
        &self,
        checks: &DeferredChecks,
        kind: CheckKind,
    ) -> Option<KeyDescription<'_>> {
        if !self.is_deferrable && !checks.defers_all() {
            return None;
        }
        self.describe_key()
            .filter(|key| checks.is_deferred(key, kind))
    }

    /// Returns the key's description if a `COPY` is inserting its children.
    fn describe_if_copied(&self, checks: &DeferredChecks) -> Option<KeyDescription<'_>> {
        let table = checks.copy_table.as_deref()?;
        self.describe_key().filter(|key| key.table_name == table)
    }

    fn describe_key(&self) -> Option<KeyDescription<'_>> {
        let convert_text = |text| unsafe { convert_string(text) }.map(Cow::Borrowed);
        Some(KeyDescription {
            signature: convert_text(self.signature)?,
            table_name: convert_text(self.table_name)?,
            name: convert_text(self.name),
            index: self.index,
            is_deferrable: self.is_deferrable,
            is_initially_deferred: self.is_initially_deferred,
        })
    }
}

#[repr(C)]
struct RawEvent {
    depth: u32,
    handler: u32,
    record_size: u32,
    record: *const u8,
}

impl RawEvent {
    fn as_event(&self) -> Event<'_> {
        Event {
            depth: self.depth as usize,
            handler: self.handler,
            record: unsafe { slice::from_raw_parts(self.record, self.record_size as usize) },
        }
    }
}

#[repr(C)]
enum Dequeued {
    None,
    Event,
    Violation,
}

fn get_queue(queue: &mut *mut EventQueue) -> &mut EventQueue {
    if queue.is_null() {
        *queue = Box::into_raw(Box::default());
    }
    unsafe { &mut **queue }
}

fn convert_check_kind(code: c_int) -> CheckKind {
    match code {
        0 => CheckKind::Deferrable,
        1 => CheckKind::Immediate,
        _ => CheckKind::Restrict,
    }
}

/// The only failure is a lack of memory.
fn convert_result(result: Result<(), SqlError>) -> c_int {
    (result.map_err(report_failure)).map_or(ffi::SQLITE_NOMEM, |()| ffi::SQLITE_OK)
}

#[unsafe(no_mangle)]
extern "C" fn tenure_enqueue_event(
    queue: &mut *mut EventQueue,
    event: RawEvent,
    is_trigger: bool,
) -> c_int {
    convert_result(match is_trigger {
        true => get_queue(queue).push_trigger(event.as_event()),
        false => get_queue(queue).push_key_event(event.as_event()),
    })
}

#[unsafe(no_mangle)]
extern "C" fn tenure_write_child(
    queue: &mut *mut EventQueue,
    checks: Option<&mut DeferredChecks>,
    key: &RawKey,
    old_row: RawEvent,
    new_row: RawEvent,
    has_new_value: bool,
    is_tracked: bool,
    can_lose_parent: bool,
) -> c_int {
    let write = ChildWrite {
        check: new_row.as_event(),
        old_identity: old_row.as_event().record,
        has_new_value,
        is_tracked,
        can_lose_parent,
    };
    if let Some(checks) = checks {
        if let Some(key) = (key.describe_if_deferred(checks, CheckKind::Deferrable))
            .or_else(|| key.describe_if_copied(checks))
        {
            return convert_result(checks.record_child_write(&key, &write));
        }
        // A rollback to a savepoint can restore the checks of a key that is no longer deferred.
        if !checks.is_empty()
            && let Some(key) = key.describe_key()
            && let Err(error) = checks.record_child_move(&key, &write)
        {
            return convert_result(Err(error));
        }
    }
    convert_result(get_queue(queue).record_child_write(&write))
}

/// Returns whether the transaction may have written the row before.
#[unsafe(no_mangle)]
extern "C" fn tenure_record_child_update(
    checks: Option<&mut DeferredChecks>,
    key: &RawKey,
    old_row: RawEvent,
    new_row: RawEvent,
) -> bool {
    let (old_identity, identity) = (old_row.as_event().record, new_row.as_event().record);
    checks.zip(key.describe_key()).is_some_and(|(checks, key)| {
        (checks.updated_children).record_update(&key.signature, old_identity, identity)
    })
}

/// Never clears `is_found`.
#[unsafe(no_mangle)]
extern "C" fn tenure_find_queued_check(
    queue: &mut EventQueue,
    check: RawEvent,
    is_found: &mut bool,
) -> c_int {
    convert_result((queue.has_check(check.as_event())).map(|has_check| *is_found |= has_check))
}

#[unsafe(no_mangle)]
extern "C" fn tenure_is_check_deferred(
    checks: Option<&DeferredChecks>,
    key: &RawKey,
    kind: c_int,
) -> bool {
    (checks.and_then(|checks| key.describe_if_deferred(checks, convert_check_kind(kind)))).is_some()
}

/// Also receives each deferred check of a removed parent, which has not searched for children.
#[unsafe(no_mangle)]
extern "C" fn tenure_report_violation(
    queue: &mut *mut EventQueue,
    checks: Option<&mut DeferredChecks>,
    key: &RawKey,
    check: RawEvent,
    kind: c_int,
    is_child: bool,
) -> c_int {
    let (check, kind) = (check.as_event(), convert_check_kind(kind));
    let violation = Violation {
        check,
        kind,
        is_child,
        is_deferred: checks.is_none() && key.is_initially_deferred && kind == CheckKind::Deferrable,
    };
    // The insert of one row reports a missing parent early. `tenure_write_child` follows, and records the check.
    if is_child
        && (checks.as_deref()).is_some_and(|checks| key.describe_if_copied(checks).is_some())
    {
        return ffi::SQLITE_OK;
    } else if is_child
        && let Some(error) = (checks.as_deref()).and_then(|it| it.updated_children.find_refusal())
    {
        return convert_result(Err(error));
    } else if let Some(checks) = checks.filter(|_| !is_child)
        && let Some(key) = key.describe_if_deferred(checks, kind)
    {
        return convert_result(checks.record_parent_removal(&key, check.record));
    }
    match get_queue(queue).try_postpone(&violation) {
        Ok(false) => ffi::SQLITE_CONSTRAINT,
        result => convert_result(result.map(drop)),
    }
}

#[unsafe(no_mangle)]
extern "C" fn tenure_start_dispatch(
    queue: &mut EventQueue,
    depth: u32,
    is_statement_end: bool,
    has_triggers: bool,
) -> bool {
    queue.start_dispatch(depth as usize, is_statement_end, has_triggers)
}

/// `output` has the depth. Its record is valid until the next call with `queue`.
#[unsafe(no_mangle)]
extern "C" fn tenure_dequeue_event(queue: &mut EventQueue, output: &mut RawEvent) -> Dequeued {
    match queue.pop_event(output.depth as usize) {
        NextEvent::None => Dequeued::None,
        NextEvent::Run(event) => {
            output.handler = event.handler;
            output.record_size = event.record.len() as u32;
            output.record = event.record.as_ptr();
            Dequeued::Event
        }
        NextEvent::Violation(handler) => {
            output.handler = handler;
            Dequeued::Violation
        }
    }
}

/// Returns whether an event has not run to its end.
#[unsafe(no_mangle)]
extern "C" fn tenure_free_key_queue(queue: Box<EventQueue>) -> bool {
    !queue.is_complete()
}

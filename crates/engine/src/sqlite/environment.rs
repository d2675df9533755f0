//! Gives SQL functions and codecs the clock, time zone, random bytes and limits of the current task.

use std::ffi::c_int;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rusqlite::ffi;
use rusqlite::types::ValueRef;
use tenure_pages::Storage;
use tenure_protocol::messages::activity::SessionActivity;
use tenure_protocol::statement::{IntervalStyle, Settings, TypeOid};
use tenure_protocol::{SessionIsolation, SqlError, SqlState};
use tenure_runtime::clock::get_unix_time_us;
use tenure_runtime::coroutine::{
    check_heap, get_heap_growth, record_uninterruptible_work, record_work, report_failure,
    suspend_until,
};
use tenure_runtime::limits::create_limit_error;
use tenure_runtime::memory::{MIN_RESERVED_SIZE, Reservation};
use tenure_runtime::task::create_stop_error;
use tenure_sql::functions::ExportedAddresses;
use tenure_sql::routines::{MemoryReservation, RoutineRunner};
use tenure_sql::schema::{Namespace, Row, SchemaSource, load_user_type};
use tenure_sql::{
    Environment, LockStatus, NoEnvironment, SessionSignal, SystemCatalog, TimeZone, UserType,
    Value, load_catalog, load_time_zone,
};

use super::{Handle, statistics_views};
use crate::task::{Task, with_current_task};

/// The current task, or the system clock in UTC without limits outside one.
pub struct SystemEnvironment;

fn find_current_handle() -> Option<Rc<Handle>> {
    with_current_task(|task| task.environment.handle.borrow().upgrade())?
}

fn run_catalog_load<T>(load: impl FnOnce() -> T) -> T {
    let set_loading = |is_loading| {
        with_current_task(|task| task.environment.is_loading_catalog.replace(is_loading))
    };
    let was_loading = set_loading(true);
    let result = load();
    set_loading(was_loading == Some(true));
    result
}

fn find_storage() -> Result<Option<Rc<dyn Storage>>, SqlError> {
    require_writer_thread()?;
    Ok(with_current_task(|task| task.context.storage.as_ref()?.upgrade()).flatten())
}

/// Returns the host that can ask the gateways about sessions.
fn get_session_source() -> Result<Rc<dyn Storage>, SqlError> {
    let message = "this connection cannot list or interrupt sessions";
    find_storage()?.ok_or_else(|| SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message))
}

/// An error ends the attempt even if the caller ignores it.
fn require_writer_thread() -> Result<(), SqlError> {
    with_current_task(Task::require_writer_thread).unwrap_or(Ok(()))
}

fn record_session_read() {
    with_current_task(|task| {
        (task.environment.inputs.borrow_mut().external_reads).record_session_read()
    });
}

impl Environment for SystemEnvironment {
    fn get_unix_time_micros(&self) -> i64 {
        with_current_task(|task| task.environment.get_step_time_us())
            .unwrap_or_else(get_unix_time_us) as i64
    }

    fn get_transaction_time_micros(&self) -> i64 {
        let time_us =
            with_current_task(|task| task.environment.state.get().transaction_time_us).flatten();
        time_us.map_or_else(|| self.get_unix_time_micros(), |time_us| time_us as i64)
    }

    fn sleep(&self, duration: Duration) -> Result<(), SqlError> {
        require_writer_thread()?;
        with_current_task(|task| {
            task.environment.nested.borrow_mut().has_slept = true;
            task.progress.record_sleep();
            // Another attempt would sleep again.
            task.set_miss_deferral(false);
        });
        suspend_until(async move { tokio::time::sleep(duration).await })
    }

    fn get_time_zone(&self) -> TimeZone {
        let zone = with_current_task(|task| task.environment.state.get().time_zone);
        load_time_zone(zone.unwrap_or_default())
    }

    fn get_interval_style(&self) -> IntervalStyle {
        with_current_task(|task| task.environment.state.get().interval_style).unwrap_or_default()
    }

    fn get_settings(&self) -> Settings {
        with_current_task(|task| task.environment.settings.borrow().clone()).unwrap_or_default()
    }

    fn use_exported_addresses(
        &self,
        action: &mut dyn FnMut(&mut ExportedAddresses) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        with_current_task(|task| {
            // `action` can suspend the task while it reserves memory.
            let record = &task.environment.nested;
            let mut addresses = std::mem::take(&mut record.borrow_mut().exported_addresses);
            let result = action(&mut addresses);
            record.borrow_mut().exported_addresses = addresses;
            result
        })
        .unwrap_or_else(|| action(&mut ExportedAddresses::default()))
    }

    fn record_setting_read(&self) {
        with_current_task(|task| task.environment.inputs.borrow_mut().has_read_setting = true);
    }

    fn get_catalog(&self) -> Result<Arc<dyn SystemCatalog>, SqlError> {
        require_writer_thread()?;
        let Some(handle) = find_current_handle() else {
            return NoEnvironment.get_catalog();
        };
        let cache = handle.catalog_cache.borrow().clone();
        with_current_task(|task| {
            task.environment.has_used_catalog.set(true);
            task.environment.has_read_catalog.set(true);
        });
        let find_own_catalog = |task: &Task| {
            let own_catalog = task.environment.own_catalog.borrow();
            let (own_cache, catalog) = own_catalog.as_ref()?;
            Arc::ptr_eq(own_cache, &cache).then(|| catalog.clone())
        };
        if let Some(catalog) =
            (cache.system_catalog.get().cloned()).or_else(|| with_current_task(find_own_catalog)?)
        {
            return Ok(catalog);
        }
        with_current_task(|task| task.environment.own_catalog.take());
        let catalog = run_catalog_load(|| load_catalog(&*handle))?;
        if handle.has_shared_catalog.get()
            || with_current_task(|task| task.context.memory_account.can_keep_session_cache())
                != Some(false)
        {
            // Another request may have loaded it while this one was suspended.
            return Ok(cache.system_catalog.get_or_init(|| catalog).clone());
        }
        with_current_task(|task| {
            (task.environment.own_catalog).replace(Some((cache, catalog.clone())))
        });
        Ok(catalog)
    }

    fn get_user_type(&self, type_oid: TypeOid) -> Result<Arc<UserType>, SqlError> {
        let Some(handle) = find_current_handle() else {
            return NoEnvironment.get_user_type(type_oid);
        };
        let cache = handle.catalog_cache.borrow().clone();
        run_catalog_load(|| load_user_type(&*handle, &cache, type_oid))
    }

    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        require_writer_thread()?;
        // It may read sizes or sequences, which no read set covers.
        with_current_task(|task| task.progress.count_access());
        match find_current_handle() {
            Some(handle) => handle.query_rows(sql, parameters),
            None => NoEnvironment.query_rows(sql, parameters),
        }
    }

    fn query_has_row(&self, sql: &str, parameter: &Value<'_>) -> Result<bool, SqlError> {
        let Some(handle) = find_current_handle() else {
            return NoEnvironment.query_has_row(sql, parameter);
        };
        let parameter = match parameter {
            Value::Null => ValueRef::Null,
            Value::Integer(integer) => ValueRef::Integer(*integer),
            Value::Real(real) => ValueRef::Real(*real),
            Value::Text(text) => ValueRef::Text(text.as_bytes()),
            Value::Blob(blob) => ValueRef::Blob(blob),
        };
        handle.query_has_row(sql, parameter)
    }

    fn is_type_used_by_other_session(&self, type_oid: TypeOid) -> bool {
        find_current_handle().and_then(|handle| {
            with_current_task(|task| {
                task.context
                    .temp_types
                    .has_other_user(type_oid, &handle.temp_types)
            })
        }) == Some(true)
    }

    fn use_routine_runner(
        &self,
        action: &mut dyn FnMut(&mut dyn RoutineRunner),
    ) -> Result<(), SqlError> {
        require_writer_thread()?;
        match find_current_handle().and_then(|handle| handle.use_routine_runner(&mut *action)) {
            Some(()) => Ok(()),
            // The statement then runs outside its batch.
            None if with_current_task(|task| task.usage.speculation_limit.is_some())
                == Some(true) =>
            {
                Err(create_stop_error())
            }
            None => NoEnvironment.use_routine_runner(action),
        }
    }

    fn get_heap_growth(&self) -> isize {
        get_heap_growth()
    }

    fn reserve_memory(&self, size: usize) -> Result<MemoryReservation, SqlError> {
        Ok(Box::new(
            with_current_task(|task| Reservation::try_new(&task.context.memory_account, size))
                .transpose()?,
        ))
    }

    fn get_database_name(&self) -> String {
        with_current_task(|task| task.context.database_name.borrow().clone()).unwrap_or_default()
    }

    fn find_sequence_count(&self, is_temp: bool, table: &str) -> Option<i64> {
        record_session_read();
        let _ = require_writer_thread();
        with_current_task(|task| {
            let sequences = &mut *task.context.sequences.borrow_mut();
            // The name may have another counter by now. The snapshot's mark is at least its last value.
            if !is_temp && sequences.has_restarted_after(table, task.environment.view_lsn.get()) {
                return None;
            }
            let namespace = if is_temp {
                Namespace::Temp
            } else {
                Namespace::Main
            };
            (task.environment.sequences.borrow().as_ref())
                .and_then(|it| it.find_replaced_count(sequences, namespace, table))
                .or_else(|| {
                    sequences.find_last_count(task.environment.session.get(), is_temp, table)
                })
        })?
    }

    fn get_process_id(&self) -> i32 {
        with_current_task(|task| task.environment.process_id.get()).unwrap_or_default()
    }

    fn list_blocking_processes(&self, process_id: i64) -> Vec<i32> {
        record_session_read();
        let _ = require_writer_thread();
        with_current_task(|task| task.context.locks.list_blocking_processes(process_id))
            .unwrap_or_default()
    }

    fn read_clock_micros(&self) -> i64 {
        let now_us = get_unix_time_us() as i64;
        with_current_task(|task| {
            (task.environment.inputs.borrow_mut().external_reads).read_clock(now_us)
        })
        .unwrap_or(now_us)
    }

    fn list_locks(&self) -> Vec<LockStatus> {
        record_session_read();
        let _ = require_writer_thread();
        with_current_task(|task| task.context.locks.list_statuses()).unwrap_or_default()
    }

    fn find_relation_statistic(&self, table: &str, index: Option<&str>, name: &str) -> Option<i64> {
        record_session_read();
        let handle = require_writer_thread()
            .ok()
            .and_then(|()| find_current_handle())?;
        with_current_task(|task| {
            statistics_views::find_relation_statistic(&task.context, &handle, table, index, name)
        })?
    }

    fn list_counters(&self, lists_statements: bool) -> Vec<Row> {
        record_session_read();
        with_current_task(|task| statistics_views::list_counters(&task.context, lists_statements))
            .unwrap_or_default()
    }

    fn reset_counters(&self, resets_statements: bool) -> Result<(), SqlError> {
        let is_read_only = self.is_login_read_only();
        with_current_task(|task| {
            statistics_views::reset_counters(&task.context, is_read_only, resets_statements)
        })
        .unwrap_or(Ok(()))
    }

    fn list_sessions(&self) -> Result<Vec<SessionActivity>, SqlError> {
        record_session_read();
        suspend_until(get_session_source()?.list_sessions())
    }

    fn is_login_read_only(&self) -> bool {
        with_current_task(|task| task.environment.state.get().is_login_read_only) == Some(true)
    }

    fn signal_session(&self, process_id: i32, signal: SessionSignal) -> Result<bool, SqlError> {
        if self.is_login_read_only() {
            let message = "a read-only login cannot interrupt a session";
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
        }
        suspend_until(get_session_source()?.signal_session(process_id, signal))
    }

    fn get_isolation(&self) -> SessionIsolation {
        with_current_task(|task| task.environment.state.get().isolation).unwrap_or_default()
    }

    fn record_work(&self, cost: usize) -> Result<(), SqlError> {
        record_work(cost)
    }

    fn check_value_size(&self, size: usize) -> Result<(), SqlError> {
        let check_size = |task: &Task| match task.context.max_value_size_bytes {
            limit if size > limit => Err(create_limit_error(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                "a value",
                limit as u64,
            )),
            _ if size >= MIN_RESERVED_SIZE => {
                check_heap()?;
                task.usage.value_reservation.take();
                let reservation = Reservation::try_new(&task.context.memory_account, size)?;
                task.usage.value_reservation.set(Some(reservation));
                Ok(())
            }
            _ => Ok(()),
        };
        with_current_task(check_size).unwrap_or(Ok(()))
    }

    fn fill_random(&self, target: &mut [u8]) {
        if with_current_task(|task| task.environment.inputs.borrow_mut().fill_random(target))
            .is_none()
        {
            rand::fill(target);
        }
    }
}

/// A collation may yield but cannot fail, and must give the same order during an interrupt.
pub(super) struct CollationEnvironment;

impl Environment for CollationEnvironment {
    fn get_unix_time_micros(&self) -> i64 {
        NoEnvironment.get_unix_time_micros()
    }

    fn fill_random(&self, target: &mut [u8]) {
        NoEnvironment.fill_random(target);
    }

    fn record_work(&self, cost: usize) -> Result<(), SqlError> {
        record_work(cost).or(Ok(()))
    }
}

/// The loops that `patches/1*.patch` change call this.
#[unsafe(no_mangle)]
extern "C" fn tenure_record_work(cost: u64) -> c_int {
    match record_work(cost as usize).map_err(report_failure) {
        Ok(()) => ffi::SQLITE_OK,
        Err(()) => ffi::SQLITE_INTERRUPT,
    }
}

/// Like [`tenure_record_work`], for a loop that cannot fail.
#[unsafe(no_mangle)]
extern "C" fn tenure_record_uninterruptible_work(cost: u64) {
    record_uninterruptible_work(cost as usize);
}

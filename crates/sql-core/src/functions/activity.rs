//! The rows of `pg_stat_activity`, `pg_cursors` and `pg_locks`, and the functions that interrupt another session.

use tenure_protocol::SqlError;
use tenure_protocol::messages::activity::ActivityState;

use super::datetime::create_timestamp;
use super::{FunctionResult, Rows};
use crate::environment::{Environment, LockObject, SessionSignal};
use crate::open_cursors::list_open_cursors;
use crate::search_path::PUBLIC_SCHEMA;
use crate::stored_name::split_stored_name;
use crate::value::Value;

pub(super) fn list_activity(
    _: &[Value<'_>],
    environment: &dyn Environment,
) -> Result<Rows, SqlError> {
    let convert_time =
        |time_us: Option<u64>| time_us.map_or(Ok(Value::Null), |it| create_timestamp(it as i64));
    let mut rows = Vec::new();
    for session in environment.list_sessions()? {
        let state = match session.state {
            ActivityState::Active => "active",
            ActivityState::Idle => "idle",
            ActivityState::IdleInTransaction => "idle in transaction",
            ActivityState::IdleInFailedTransaction => "idle in transaction (aborted)",
        };
        rows.push(vec![
            i64::from(session.id.get_process_id()).into(),
            session.user.into(),
            session.application_name.into(),
            session
                .client_address
                .ip()
                .to_canonical()
                .to_string()
                .into(),
            i64::from(session.client_address.port()).into(),
            convert_time(Some(session.session_start_us))?,
            convert_time(session.transaction_start_us)?,
            convert_time(session.query_start_us)?,
            convert_time(Some(session.state_change_us))?,
            state.into(),
            session.query.into(),
        ]);
    }
    Ok(Box::new(rows.into_iter()))
}

pub(super) fn list_cursors(
    _: &[Value<'_>],
    environment: &dyn Environment,
) -> Result<Rows, SqlError> {
    let cursors = list_open_cursors(&environment.get_settings())?.into_iter();
    Ok(Box::new(
        cursors.map(|it| vec![it.name.into(), it.is_holdable.into()]),
    ))
}

/// Returns the time of the reset.
pub(super) fn reset_statements(_: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    environment.reset_counters(true)?;
    create_timestamp(environment.get_unix_time_micros())
}

pub(super) fn list_locks(_: &[Value<'_>], environment: &dyn Environment) -> Result<Rows, SqlError> {
    const TABLES_QUERY: &str = "SELECT rootpage, name FROM main.sqlite_schema WHERE type = 'table'";
    let locks = environment.list_locks();
    let tables = match locks.is_empty() {
        true => Vec::new(),
        false => environment.query_rows(TABLES_QUERY, &[])?,
    };
    let rows = locks.into_iter().map(move |lock| {
        let (mut names, mut numbers) = ([None, None], [None; 3]);
        let lock_type = match lock.object {
            LockObject::Transaction => "transactionid",
            LockObject::Advisory { number, is_pair } => {
                numbers = [(number >> 32) as u32, number as u32, 1 + u32::from(is_pair)].map(Some);
                "advisory"
            }
            LockObject::Table { root_page } => {
                let table = tables.iter().find(|row| row[0] == root_page.into());
                if let Some([_, Value::Text(stored_name)]) = table.map(Vec::as_slice) {
                    let (schema, name) = split_stored_name(stored_name);
                    names = [schema.unwrap_or(PUBLIC_SCHEMA), name].map(|it| Some(it.to_owned()));
                }
                "relation"
            }
        };
        let mut row = vec![
            lock_type.into(),
            i64::from(lock.process_id).into(),
            lock.mode.into(),
            lock.is_granted.into(),
        ];
        row.extend(names.map(Value::from));
        row.extend(numbers.map(Value::from));
        row
    });
    Ok(Box::new(rows))
}

pub(super) fn cancel_backend(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    Ok(environment
        .signal_session(arguments[0].get_integer()? as i32, SessionSignal::Cancel)?
        .into())
}

pub(super) fn terminate_backend(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    Ok(environment
        .signal_session(arguments[0].get_integer()? as i32, SessionSignal::Terminate)?
        .into())
}

//! Keeps the functions that can be slow, and that cannot report progress, off the databases' thread.
//!
//! Each call's cost is estimated from its arguments. A cheap call runs in place, an expensive one on
//! the process's one background thread, and one that could take minutes is refused.

use std::cell::Cell;
use std::sync::{LazyLock, mpsc};

use rusqlite::types::{Value, ValueRef};
use rusqlite::{Connection, params_from_iter};
use tenure_protocol::{SqlError, SqlState};
use tokio::sync::oneshot;

use super::functions::{convert_result, convert_value};
use super::handle::convert_error;
use crate::coroutine::{record_work, suspend_until, with_current_task};
use crate::memory::Reservation;

/// Costs are in the units of [`record_work`]. These are about 100 µs and 10 s in the worst case.
const MAX_INLINE_COST: usize = 1 << 18;
const MAX_COST: usize = 1 << 35;
/// The most states that a compiled regular expression has, and the cost of one for each byte.
const MAX_REGEXP_STATE_COUNT: usize = 1000;
const REGEXP_STATE_COST: usize = 32;
/// The cost of translating and compiling one byte of a pattern.
const REGEXP_BYTE_COST: usize = 256;

/// The built-in functions to replace, all of two arguments.
pub(super) const SLOW_BUILT_INS: [&str; 3] = ["json_patch", "jsonb_patch", "unhex"];

type Job = Box<dyn FnOnce() + Send>;

/// The queue is bounded by the number of running statements, as each waits for its job.
static BACKGROUND_THREAD: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
    let (sender, jobs) = mpsc::channel::<Job>();
    let builder = std::thread::Builder::new().name("sql-functions".into());
    // If the thread cannot start, the receiver is dropped and every job fails.
    let _ = builder.spawn(move || jobs.into_iter().for_each(|job| job()));
    sender
});

thread_local! {
    /// A connection on which the built-in functions are not replaced.
    static PLAIN_CONNECTION: Cell<Option<Connection>> = const { Cell::new(None) };
}

fn get_bytes(value: ValueRef<'_>) -> &[u8] {
    value.as_bytes().unwrap_or_default()
}

fn copy_value(value: ValueRef<'_>) -> Result<Value, SqlError> {
    convert_value(value).map(convert_result)
}

/// Returns an upper bound, or `None` if `name` takes linear time.
pub(super) fn estimate_cost(name: &str, [first, second]: [ValueRef<'_>; 2]) -> Option<usize> {
    let (first_size, second_size) = (get_bytes(first).len(), get_bytes(second).len());
    match name {
        "regexp" | "pg_regexp" | "pg_iregexp" => {
            let state_count = match get_bytes(first).contains(&b'{') {
                true => MAX_REGEXP_STATE_COUNT,
                false => first_size.min(MAX_REGEXP_STATE_COUNT),
            };
            // The function itself refuses a long text.
            Some(
                (first_size * REGEXP_BYTE_COST + state_count * second_size * REGEXP_STATE_COST)
                    .min(MAX_COST),
            )
        }
        // Each key of the patch is searched for in the result.
        "json_patch" | "jsonb_patch" => {
            let key_count = match second {
                ValueRef::Text(text) => memchr::memchr_iter(b':', text).count(),
                _ => second_size / 2,
            };
            Some(4 * (key_count + 1) * (first_size + second_size))
        }
        "unhex" => Some(4 * first_size * (second_size + 1)),
        _ => None,
    }
}

pub(super) fn run_slow_function(
    name: &str,
    cost: usize,
    arguments: [ValueRef<'_>; 2],
    function: impl FnOnce([ValueRef<'_>; 2]) -> Result<Value, SqlError> + Send + 'static,
) -> Result<Value, SqlError> {
    if cost <= MAX_INLINE_COST {
        record_work(cost)?;
        return function(arguments);
    }
    if cost > MAX_COST {
        let message = format!("the arguments of {name}() are too large to process together");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let size = arguments.iter().map(|value| get_bytes(*value).len()).sum();
    let reservation =
        with_current_task(|task| Reservation::try_new(&task.context.memory_account, size));
    let reservation = reservation.transpose()?;
    let [first, second] = arguments.map(copy_value);
    let copies = [first?, second?];
    let (sender, result) = oneshot::channel();
    let _ = BACKGROUND_THREAD.send(Box::new(move || {
        let _reservation = reservation;
        // The statement may have been canceled during the wait.
        if !sender.is_closed() {
            let _ = sender.send(function(copies.each_ref().map(ValueRef::from)));
        }
    }));
    suspend_until(result)?.unwrap_or_else(|_| {
        let message = "the thread for slow functions is not running";
        Err(SqlError::new(SqlState::INTERNAL_ERROR, message))
    })
}

/// Calls SQLite's own version of the function `name`.
pub(super) fn call_built_in(name: &str, arguments: [ValueRef<'_>; 2]) -> Result<Value, SqlError> {
    // The call can yield, and another then opens a connection of its own.
    let connection = PLAIN_CONNECTION.take();
    let connection = connection.map_or_else(Connection::open_in_memory, Ok);
    let connection = connection.map_err(convert_error)?;
    let parameters = params_from_iter(arguments);
    let result = connection
        .prepare_cached(&format!("SELECT {name}(?, ?)"))
        .and_then(|mut statement| statement.query_row(parameters, |row| row.get(0)));
    PLAIN_CONNECTION.set(Some(connection));
    result.map_err(convert_error)
}

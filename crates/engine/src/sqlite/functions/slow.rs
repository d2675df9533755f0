//! Keeps the functions that can be slow, and that cannot report progress, off the databases' thread.
//!
//! Each call's cost is estimated from its arguments. A cheap call runs in place, an expensive one on
//! a background thread, and one that could take minutes is refused. A database uses one such thread
//! at a time, so the kernel makes databases take turns, and none waits for another's call to end.

use std::cell::Cell;
use std::sync::LazyLock;

use rusqlite::types::{Value, ValueRef};
use rusqlite::{Connection, params_from_iter};
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::coroutine::{record_work, suspend_until};
use tenure_runtime::memory::Reservation;
use tenure_sql::functions::{CRYPT_FUNCTION, estimate_crypt_cost};
use tokio::runtime::{Builder, Runtime};

use super::{convert_result, convert_value};
use crate::sqlite::allocator::load_values;
use crate::sqlite::handle::convert_error;
use crate::task::with_current_task;

/// Costs are in the units of [`record_work`]. These are about 100 µs and 10 s in the worst case.
const MAX_INLINE_COST: usize = 1 << 18;
const MAX_COST: usize = 1 << 35;
/// The most states that a compiled regular expression has, and the cost of one for each byte.
const MAX_REGEXP_STATE_COUNT: usize = 1000;
const REGEXP_STATE_COST: usize = 32;
/// The cost of translating and compiling one byte of a pattern.
const REGEXP_BYTE_COST: usize = 256;

const MAX_THREAD_COUNT: usize = 128;
const THREAD_STACK_SIZE: usize = 1 << 20;
const THREAD_NICE_INCREMENT: i32 = 5;

/// The built-in functions to replace, all of two arguments.
pub const SLOW_BUILT_INS: [&str; 3] = ["json_patch", "jsonb_patch", "unhex"];

/// Only its pool of blocking threads is used. The pool of a shard's runtime also resolves host names.
static BACKGROUND_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .thread_name("sql-functions")
        .max_blocking_threads(MAX_THREAD_COUNT)
        .thread_stack_size(THREAD_STACK_SIZE)
        // On Linux this sets the priority of one thread.
        .on_thread_start(|| _ = rustix::process::nice(THREAD_NICE_INCREMENT))
        .build()
        .expect("a runtime without drivers needs no resource")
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

/// A bound such as `{2,5}` copies what precedes it, and adds a state to each copy.
fn estimate_state_count(pattern: &[u8]) -> usize {
    let mut state_count = pattern.len();
    for index in memchr::memchr_iter(b'{', pattern) {
        if state_count >= MAX_REGEXP_STATE_COUNT {
            break;
        }
        let bound = pattern[index + 1..].split(|byte| *byte == b'}').next();
        let bound = bound.and_then(|it| str::from_utf8(it).ok());
        let copy_count = (bound
            .and_then(|it| it.rsplit_terminator(',').next()?.parse::<u8>().ok()))
        .map_or(MAX_REGEXP_STATE_COUNT, usize::from);
        let is_one_character = (pattern[..index].last())
            .is_some_and(|byte| byte.is_ascii_alphanumeric() || b"].".contains(byte));
        state_count += copy_count * if is_one_character { 2 } else { state_count };
    }
    state_count.min(MAX_REGEXP_STATE_COUNT)
}

/// Returns an upper bound, or `None` if `name` takes linear time.
pub fn estimate_cost(name: &str, [first, second]: [ValueRef<'_>; 2]) -> Option<usize> {
    let (first_size, second_size) = (get_bytes(first).len(), get_bytes(second).len());
    match name {
        "regexp" | "pg_regexp" | "pg_iregexp" => {
            let state_count = estimate_state_count(get_bytes(first));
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
        CRYPT_FUNCTION => Some(estimate_crypt_cost(first_size, get_bytes(second))),
        "unhex" => Some(4 * first_size * (second_size + 1)),
        _ => None,
    }
}

pub fn run_slow_function(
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
    let Some(context) = with_current_task(|task| task.context.clone()) else {
        return function(arguments);
    };
    let permit = suspend_until(context.function_queue.clone().acquire_owned())?;
    let size = arguments.iter().map(|value| get_bytes(*value).len()).sum();
    let reservation = Reservation::try_new(&context.memory_account, size)?;
    let [first, second] = arguments.map(copy_value);
    let copies = [first?, second?];
    let result = BACKGROUND_RUNTIME.spawn_blocking(move || {
        // The call keeps these even if its statement is canceled.
        let _held = (permit, reservation);
        function(copies.each_ref().map(ValueRef::from))
    });
    suspend_until(result)?.unwrap_or_else(|error| {
        let message = format!("the background call of {name}() failed: {error}");
        Err(SqlError::new(SqlState::INTERNAL_ERROR, message))
    })
}

/// Calls SQLite's own version of the function `name`.
pub fn call_built_in(name: &str, arguments: [ValueRef<'_>; 2]) -> Result<Value, SqlError> {
    // The call can yield, and another then opens a connection of its own.
    let connection = PLAIN_CONNECTION.take();
    let connection = connection.map_or_else(Connection::open_in_memory, Ok);
    let connection = connection.map_err(convert_error)?;
    let parameters = params_from_iter(arguments);
    let result = connection
        .prepare_cached(&format!("SELECT {name}(?, ?)"))
        .and_then(|mut statement| {
            statement.query_row(parameters, |row| load_values(|| row.get(0)))
        });
    PLAIN_CONNECTION.set(Some(connection));
    result.map_err(convert_error)
}

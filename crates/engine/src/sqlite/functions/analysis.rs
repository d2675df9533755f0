//! Implements [`ANALYZE_FUNCTION`].

use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use tenure_protocol::SqlError;
use tenure_sql::ANALYZE_FUNCTION;

use super::encode_error;
use crate::sqlite::vfs::get_main_file;
use crate::statistics::{SampleSize, TableStatistics};
use crate::task::{Task, with_current_task};

pub fn register_analyze_function(connection: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY;
    connection.create_scalar_function(ANALYZE_FUNCTION, 1, flags, |context| {
        let name = context.get_raw(0).as_str_or_null()?.unwrap_or_default();
        analyze_table(name).map(|()| 0).map_err(encode_error)
    })
}

/// Samples the rows that the running statement's transaction sees. Runs on a coroutine.
fn analyze_table(name: &str) -> Result<(), SqlError> {
    let prepare = |task: &Task| {
        task.require_writer_thread()?;
        task.check_write_access()?;
        let handle = task.environment.handle.borrow().upgrade();
        Ok::<_, SqlError>(handle.map(|it| (it, task.context.clone())))
    };
    let Some((handle, context)) = with_current_task(prepare).transpose()?.flatten() else {
        return Ok(());
    };
    // A sample reads only pages.
    let buffer_length = handle.find_buffer_length();
    if buffer_length.is_some_and(|it| it > 0) {
        handle.require_page_writes()?;
    }
    // SAFETY: the handle keeps its connection open.
    let file = unsafe { get_main_file(handle.get_raw()) };
    if context.statistics.is_enabled()
        && let Some((view, layout)) = file.as_page_view().zip(handle.find_layout_by_name(name))
        && let Some(statistics) = TableStatistics::sample(view, &layout, SampleSize::ANALYZE)?
    {
        (context.statistics).replace_table(&layout.name, statistics, buffer_length.is_some());
    }
    Ok(())
}

//! Finds the rows that a transaction has written since one of its queries started.

use tenure_protocol::SqlError;
use tenure_sql::routines::create_unsupported_error;
use tenure_transaction::{Key, TreeId, WriteBuffer};

use super::PageRowLog;
use crate::sqlite::WritePosition;

impl WritePosition {
    /// Returns whether a later write has changed the row of `table` with `key`. Fails if that is unknown.
    pub fn has_later_write(
        self,
        (buffer, page_rows): (&WriteBuffer, &PageRowLog),
        table: TreeId,
        key: &Key,
    ) -> Result<bool, SqlError> {
        let find_write =
            |length| (buffer.view_tree(table, length).find_write(key)).map(std::ptr::from_ref);
        if self.buffer_length < buffer.len()
            && find_write(self.buffer_length) != find_write(usize::MAX)
        {
            return Ok(true);
        } else if self.page_row_position >= page_rows.get_position() {
            return Ok(false);
        } else if page_rows.has_write(&(table, None), self.page_row_position) {
            return Err(create_unsupported_error(
                "fetching from a locking cursor after its transaction has emptied, rewritten or changed much of its table",
                "Declare the cursor after that statement.",
            ));
        }
        Ok(page_rows.has_write(&(table, Some(key.clone())), self.page_row_position))
    }
}

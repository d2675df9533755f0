//! Keeps a rebuild from changing the rowids that a full-text index refers to.

use tenure_protocol::SqlError;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::unquote_text;

use super::TableEditor;
use crate::ddl::dependencies::list_dependents;
use crate::schema::{ObjectKind, StoredObject, find_content_table};
use crate::tree::ROWID_NAMES;

impl TableEditor<'_, '_> {
    /// Returns an FTS5 table with this table's content, or a trigger that may have stored its rowids.
    pub(super) fn find_rowid_dependent(&self) -> Result<Option<StoredObject>, SqlError> {
        let schema = self.script.schema;
        let mut tables = schema.list_objects("type = 'table' AND rootpage = 0", &[])?;
        tables.retain(|table| {
            table.namespace == self.get_namespace()
                && find_content_table(&table.sql)
                    .is_some_and(|it| it.eq_ignore_ascii_case(&self.object.name))
        });
        let mut triggers = list_dependents(schema, ObjectKind::Trigger, &self.object)?;
        triggers.retain(|trigger| {
            Lexer::for_stored(&trigger.sql)
                .filter(|it| it.is_name())
                .any(|token| {
                    let name = unquote_text(token.text).to_ascii_lowercase();
                    ROWID_NAMES.contains(&&*name)
                        && self.current.table.find_stored_column(&name).is_none()
                })
        });
        Ok(tables.into_iter().chain(triggers).next())
    }
}

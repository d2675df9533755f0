//! Tells the running statement's transaction what PostgreSQL would learn from the versions of its rows.

use tenure_protocol::SqlError;
use tenure_sql::Translation;
use tenure_sql::schema::Namespace;

use super::{Handle, TableUse};

impl Handle {
    /// Runs `change`, which is the schema change `translation`. As in PostgreSQL, it reads the newest rows.
    pub(super) fn track_row_versions<T>(
        &self,
        translation: &Translation,
        change: impl FnOnce() -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let (hook, effects) = (self.get_tree_hook(), &translation.definition_effects);
        let start = hook.with_access(|it| it.count_newer_tables());
        let result = change();
        if let (Some(start), false) = (start, effects.stores_query_result) {
            let copies = Vec::from_iter(
                (effects.rebuilt_tables.iter()).filter_map(|name| self.find_table_tree(name)),
            );
            hook.with_access(|it| it.allow_newer_tables(start, &copies));
        }
        result
    }

    /// Follows the schema change `translation`. No write before a `NOT VALID` key has been recorded for it.
    pub(super) fn record_unvalidated_key(&self, translation: &Translation) {
        let Some((namespace, name)) = &translation.definition_effects.unvalidated_child else {
            return;
        };
        let has_written = match (namespace, self.find_table_tree(name)) {
            (Namespace::Main, Some(table)) => {
                (self.get_tree_hook()).with_access(|it| it.has_written_table(table)) == Some(true)
            }
            _ => true,
        };
        if has_written {
            self.use_deferred_checks(|it| it.updated_children.mark_incomplete());
        }
    }

    /// Precedes each statement, also a nested one.
    pub fn prepare_row_search(&self, translation: &Translation, table_use: &TableUse) {
        let Some((namespace, name)) = &translation.written_table else {
            return;
        };
        let is_plain_insert = table_use.inserted_tables.iter().any(|it| it.1 == *name)
            && !translation.has_conflict_clause;
        if is_plain_insert {
            return;
        }
        self.use_deferred_checks(|it| it.updated_children.start_statement());
        self.get_tree_hook().with_access(|access| {
            // It searches the table with its write cursors, which report only the rows that they overwrite.
            if access.has_left_snapshot()
                && *namespace == Namespace::Main
                && let Some(table) = self.find_table_tree(name)
            {
                access.record_page_read(table);
            }
        });
    }
}

//! Refuses the changes of a referenced key whose `ON UPDATE` action would differ from PostgreSQL's.

use super::{Resolver, Result, refuse};
use crate::tree::SourceId;
use crate::types::Type;

impl Resolver<'_> {
    /// PostgreSQL runs an `ON UPDATE` action when a key changes from 1 to 1.0, and SQLite does not.
    pub(super) fn refuse_equal_key_change(&self, target: SourceId, index: usize) -> Result<()> {
        const QUERY: &str = "SELECT 1 FROM pragma_table_list t, pragma_foreign_key_list(t.name, ?2) k \
            WHERE t.schema = ?2 AND k.\"table\" = ?1 COLLATE NOCASE AND k.\"to\" = ?3 AND on_update <> 'NO ACTION'";
        let table = &self.sources[target].relation;
        if !(table.unique_keys.iter()).any(|key| key.column_indexes.contains(&index)) {
            return Ok(());
        }
        let column = &table.columns[index];
        let names = [
            &*table.name,
            table.namespace.get_sqlite_name(),
            &column.name,
        ];
        if matches!(column.data_type, Type::Numeric(None) | Type::Jsonb)
            && !column.is_legacy
            && !self.schema.query_rows(QUERY, &names)?.is_empty()
        {
            let feature = format!(
                "changing a {} key that an ON UPDATE action depends on",
                column.data_type
            );
            return refuse(&feature, "Declare the key as numeric(p, s) or text.");
        }
        Ok(())
    }
}

//! Checks `ON DELETE RESTRICT` before another key's action can remove the referencing rows.
//!
//! SQLite runs the actions of a row's keys from the newest key to the oldest, each with all that it causes.

use tenure_protocol::SqlState;

use super::{Resolver, Result};
use crate::ddl::render_error;
use crate::quoting::quote_name;
use crate::schema::get_text;
use crate::tree::SourceId;

/// For each `RESTRICT` key to the table `?1` whose child the actions of a `DELETE` can reach, yields the
/// condition that a child references the row `?3`.
const CONDITIONS_QUERY: &str = r#"WITH RECURSIVE
    keys AS MATERIALIZED (SELECT lower(t.name) AS child, lower(k."table") AS parent, k.*
        FROM {schema}.sqlite_master t, pragma_foreign_key_list(t.name, ?2) k WHERE t.type = 'table'),
    reached (name) AS (SELECT lower(?1) UNION SELECT child FROM reached JOIN keys ON parent = name
        WHERE on_delete NOT IN ('NO ACTION', 'RESTRICT'))
    SELECT format('EXISTS (SELECT 1 FROM %s."%w" AS tenure_child WHERE %s)', ?2, child,
        group_concat(format('%s."%w" = tenure_child."%w"', ?3, p.name, "from"), ' AND '))
    FROM keys, pragma_table_xinfo(?1, ?2) p
    WHERE parent = lower(?1) AND on_delete = 'RESTRICT' AND child <> parent AND child IN reached
        AND ifnull(p.name = "to" COLLATE NOCASE, p.pk = seq + 1)
        AND (SELECT * FROM pragma_foreign_keys)
    GROUP BY child, id"#;

impl Resolver<'_> {
    /// Returns the SQLite expression that fails if such a key restricts a row of `target`, and is else NULL.
    pub(super) fn find_restriction_check(&self, target: SourceId) -> Result<Option<String>> {
        // A stored definition would outlast the key.
        if self.stored_in.is_some() {
            return Ok(None);
        }
        let table = &self.sources[target].relation;
        let schema = table.namespace.get_sqlite_name();
        let filter = format!(
            "SELECT 1 FROM {schema}.sqlite_master WHERE type = 'table' AND instr(lower(sql), 'restrict') LIMIT 1"
        );
        if self.schema.query_rows(&filter, &[])?.is_empty() {
            return Ok(None);
        }
        let query = CONDITIONS_QUERY.replace("{schema}", schema);
        let rows = self
            .schema
            .query_rows(&query, &[&table.name, schema, &quote_name(&table.name)])?;
        let error = render_error(
            SqlState::FOREIGN_KEY_VIOLATION,
            "FOREIGN KEY constraint failed",
        );
        let branches = String::from_iter(
            rows.iter()
                .map(|row| format!(" WHEN {} THEN {error}", get_text(&row[0]))),
        );
        Ok((!rows.is_empty()).then(|| format!("CASE{branches} END")))
    }
}

//! Checks, before a statement ends, that SQLite reads an edited table as the statement intended.
//!
//! SQLite derives a table's storage from its text: the affinity and position of each column, and the
//! columns of each automatic index, whose name selects its root page. An edit of the text that changed
//! any of that would make SQLite misread the stored pages.

use std::collections::HashSet;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::quoting::quote_string;

use super::pending_schema::PendingSchema;
use crate::schema::definition::{Constraint, join_items};
use crate::schema::{Namespace, ObjectKind, Schema, get_text};

/// Yields the kind, the name and the description of each part of the table `?1` in the database `?2`, or `?3` as a name.
const PARTS_QUERY: &str = "\
    SELECT 'column' AS kind, lower(name) AS name, format('%s, hidden %d, key %d', CASE \
      WHEN type LIKE '%int%' THEN 'numeric' \
      WHEN type LIKE '%char%' OR type LIKE '%clob%' OR type LIKE '%text%' THEN 'text' \
      WHEN type LIKE '%blob%' OR type = '' THEN 'blob' \
      WHEN type LIKE '%real%' OR type LIKE '%floa%' OR type LIKE '%doub%' THEN 'real' \
      ELSE 'numeric' END, hidden, pk) AS description FROM builtin.pragma_table_xinfo(?1, ?2) \
    UNION ALL SELECT iif(i.origin = 'c', 'index', 'key'), lower(i.name), \
      format('%s, unique %d, partial %d, %s', i.origin, i.\"unique\", i.partial, \
      (SELECT group_concat(lower(format('%s %s %d', k.name, k.coll, k.\"desc\"))) \
       FROM builtin.pragma_index_xinfo(i.name, ?2) k WHERE k.key)) FROM builtin.pragma_index_list(?1, ?2) i \
    UNION ALL SELECT 'count of', 'columns', count(*) || '' FROM builtin.pragma_table_xinfo(?1, ?2) \
    UNION ALL SELECT 'count of', 'foreign keys', count(DISTINCT id) || '' FROM builtin.pragma_foreign_key_list(?1, ?2) \
    UNION ALL SELECT 'trigger', lower(name), '' FROM ?3.sqlite_master \
      WHERE type = 'trigger' AND tbl_name = ?1 COLLATE NOCASE";

/// A table whose text a statement has replaced.
pub(crate) struct EditedTable {
    namespace: Namespace,
    name: String,
    /// The script has no edit after the last verification.
    pub is_verified: bool,
    /// The added columns minus the dropped ones. They are counted apart from the definition, which this checks.
    pub column_count_change: isize,
    /// Its rows and indexes were written again.
    pub is_rebuilt: bool,
    /// The kind and the lowercase name of each column or index that the statement has dropped.
    pub dropped_parts: HashSet<(&'static str, String)>,
}

impl EditedTable {
    pub fn new(namespace: Namespace, name: &str) -> Self {
        Self {
            namespace,
            name: name.to_owned(),
            is_verified: false,
            column_count_change: 0,
            is_rebuilt: false,
            dropped_parts: HashSet::new(),
        }
    }

    /// Returns a query that fails unless the table has the intended parts. `schema` is from before the edits.
    pub fn render_verification(
        &self,
        schema: Schema<'_>,
        pending: &PendingSchema<'_>,
    ) -> Result<String, SqlError> {
        let table = pending
            .find_edited_table(self.namespace, &self.name)
            .expect("an edit records its definition");
        let query = self.render_parts_query();
        let foreign_keys = table
            .constraints
            .iter()
            .filter_map(Constraint::get_foreign_key);
        let render_part = |part: [&str; 3]| format!("({})", join_items(part.map(quote_string)));
        let mut expected_parts = vec![
            render_part(["count of", "columns", &table.columns.len().to_string()]),
            render_part([
                "count of",
                "foreign keys",
                &foreign_keys.count().to_string(),
            ]),
        ];
        for row in schema.query_rows(&query, &[])? {
            let part @ [kind, name, description] = [0, 1, 2].map(|index| get_text(&row[index]));
            if let ("count of", "columns", Ok(count)) = (kind, name, description.parse::<isize>()) {
                let count = count + self.column_count_change;
                expected_parts.push(render_part([kind, name, &count.to_string()]));
            }
            let is_replaced = kind == "count of" || self.is_rebuilt && kind != "trigger";
            let is_dropped = self.dropped_parts.contains(&(kind, name.to_owned()))
                || (ObjectKind::ALL.into_iter()).any(|it| {
                    it.get_name() == kind && pending.has_dropped(self.namespace, it, name)
                });
            if !is_replaced && !is_dropped {
                expected_parts.push(render_part(part));
            }
        }
        let message = format!(
            "the statement was undone, because it would damage table \"{}\" in its ",
            table.name
        );
        Ok(format!(
            "SELECT pg_raise('{}', {} || column1 || ' ' || column2) FROM (VALUES {} EXCEPT SELECT * FROM ({query}))",
            SqlState::FEATURE_NOT_SUPPORTED,
            quote_string(&message),
            join_items(expected_parts)
        ))
    }

    fn render_parts_query(&self) -> String {
        let namespace = self.namespace.get_sqlite_name();
        let (table, namespace_literal) = (quote_string(&self.name), quote_string(namespace));
        (PARTS_QUERY
            .replace("?3", namespace)
            .replace("?2", &namespace_literal))
        .replace("?1", &table)
    }
}

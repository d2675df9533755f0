//! Checks `ON DELETE RESTRICT` before another key's action can remove the referencing rows.
//!
//! SQLite runs the actions of a deletion depth first, and PostgreSQL breadth first. So in PostgreSQL a child
//! escapes a `RESTRICT` key only through an action that is fewer keys away from the statement's rows.

use std::collections::{HashMap, HashSet};

use tenure_protocol::SqlState;

use super::{Resolver, Result};
use crate::ddl::render_error;
use crate::quoting::quote_name;
use crate::schema::get_text;
use crate::tree::SourceId;

/// Has one row for each column of each key that has a delete action.
const KEYS_QUERY: &str = r#"SELECT lower(t.name), k.id, lower(k."table"), on_delete, lower("from"), p.name
    FROM {schema}.sqlite_master t, pragma_foreign_key_list(t.name, ?1) k, pragma_table_xinfo(k."table", ?1) p
    WHERE t.type = 'table' AND on_delete <> 'NO ACTION' AND (SELECT * FROM pragma_foreign_keys)
        AND ifnull(p.name = "to" COLLATE NOCASE, p.pk = seq + 1)
    ORDER BY 1, 2"#;

/// These bound the text for keys that form cycles or many paths. SQLite's own check covers the rest.
const MAX_PATH_LENGTH: usize = 10;
const MAX_PATH_COUNT: usize = 1000;
const MAX_CHECK_SIZE: usize = 256 << 10;

struct Key<'a> {
    child: &'a str,
    parent: &'a str,
    action: &'a str,
    /// Pairs of the child's and the parent's column.
    columns: Vec<(&'a str, &'a str)>,
}

/// Cascading keys from the statement's table on, and then any key.
type Path<'a> = Vec<&'a Key<'a>>;

impl Key<'_> {
    /// Returns whether the action of this key can end a row's reference through `other`.
    fn removes_reference(&self, other: &Self) -> bool {
        let is_shared = |(name, _): &(&str, &str)| other.columns.iter().any(|it| it.0 == *name);
        self.child == other.child
            && (self.action == "CASCADE"
                || self.action != "RESTRICT" && self.columns.iter().any(is_shared))
    }
}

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
        let rows = self
            .schema
            .query_rows(&KEYS_QUERY.replace("{schema}", schema), &[schema])?;
        let keys = Vec::from_iter(rows.chunk_by(|left, right| left[..2] == right[..2]).map(
            |rows| {
                Key {
                    child: get_text(&rows[0][0]),
                    parent: get_text(&rows[0][2]),
                    action: get_text(&rows[0][3]),
                    columns: rows
                        .iter()
                        .map(|row| (get_text(&row[4]), get_text(&row[5])))
                        .collect(),
                }
            },
        ));
        let root = table.name.to_ascii_lowercase();
        let (paths, mut branches) = (list_paths(&keys, &root), String::new());
        let error = render_error(
            SqlState::FOREIGN_KEY_VIOLATION,
            "FOREIGN KEY constraint failed",
        );
        for path in &paths {
            let key = path[path.len() - 1];
            // The statement itself may delete a child in its own table.
            if key.action != "RESTRICT" || key.child == root || branches.len() > MAX_CHECK_SIZE {
                continue;
            }
            let removals = paths
                .iter()
                .filter(|it| it[it.len() - 1].removes_reference(key));
            let (earlier, later): (Vec<_>, Vec<_>) = removals.partition(|it| it.len() < path.len());
            if !later.is_empty() {
                let child = format!("{schema}.{} AS tenure_child", quote_name(key.child));
                let exclusions =
                    String::from_iter(earlier.iter().map(|it| {
                        format!(" WHEN EXISTS ({}) THEN 0", render_path(it, schema, None))
                    }));
                let query = render_path(path, schema, Some(child));
                branches += &format!(
                    " WHEN EXISTS ({query} AND CASE{exclusions} WHEN 1 THEN 1 END) THEN {error}"
                );
            }
        }
        Ok((!branches.is_empty()).then(|| format!("CASE{branches} END")))
    }
}

/// Returns the paths from the table `root` that can lead to the child of a `RESTRICT` key, shortest first.
fn list_paths<'a>(keys: &'a [Key<'a>], root: &str) -> Vec<Path<'a>> {
    let (mut parents, mut references) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    for key in keys {
        parents.entry(key.child).or_default().push(key.parent);
        references.entry(key.parent).or_default().push(key);
    }
    let mut pending = Vec::from_iter(
        keys.iter()
            .filter(|it| it.action == "RESTRICT")
            .map(|it| it.child),
    );
    let mut ancestors = HashSet::new();
    while let Some(name) = pending.pop() {
        ancestors.insert(name);
        pending.extend(parents.remove(name).into_iter().flatten());
    }
    let list_steps = |name: &str| {
        references
            .get(name)
            .into_iter()
            .flatten()
            .filter(|it| ancestors.contains(it.child))
    };
    let (mut paths, mut index) = (Vec::from_iter(list_steps(root).map(|key| vec![*key])), 0);
    while let Some(path) = paths
        .get(index)
        .filter(|_| paths.len() < MAX_PATH_COUNT)
        .cloned()
    {
        let key = path[path.len() - 1];
        if key.action == "CASCADE" && path.len() < MAX_PATH_LENGTH {
            paths.extend(list_steps(key.child).map(|next| [&path[..], &[*next]].concat()));
        }
        index += 1;
    }
    paths
}

/// Returns a query for the rows that link the statement's row with `tenure_child`, which `child` may define.
fn render_path(path: &[&Key<'_>], schema: &str, child: Option<String>) -> String {
    let (mut tables, mut conditions) = (Vec::new(), Vec::new());
    let mut parent_alias = quote_name(path[0].parent);
    for (index, key) in path.iter().enumerate() {
        let mut alias = "tenure_child".to_owned();
        if index + 1 < path.len() {
            alias = format!("tenure_link{index}");
            tables.push(format!("{schema}.{} AS {alias}", quote_name(key.child)));
        }
        conditions.extend(key.columns.iter().map(|(name, parent_name)| {
            format!(
                "{parent_alias}.{} = {alias}.{}",
                quote_name(parent_name),
                quote_name(name)
            )
        }));
        parent_alias = alias;
    }
    tables.extend(child);
    let keyword = if tables.is_empty() { "" } else { " FROM " };
    format!(
        "SELECT 1{keyword}{} WHERE {}",
        tables.join(" CROSS JOIN "),
        conditions.join(" AND ")
    )
}

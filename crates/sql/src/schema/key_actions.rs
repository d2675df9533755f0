//! The order in which PostgreSQL would run the foreign key actions and checks of a write: breadth first, and for
//! each row from the oldest key to the newest.

use std::collections::{BTreeSet, HashMap};

use tenure_protocol::SqlError;

use super::definition::{MARKER_PREFIX, TableDefinition};
use super::{Namespace, Schema, get_text};

/// Has one row for each column of each key, unless no key has an action.
const KEYS_QUERY: &str = r#"SELECT lower(t.name), k.id, lower(k."table"), on_delete, on_update, lower("from"), lower(p.name)
    FROM {schema}.sqlite_master t, pragma_foreign_key_list(t.name, ?1) k, pragma_table_xinfo(k."table", ?1) p
    WHERE EXISTS (SELECT 1 FROM {schema}.sqlite_master WHERE type = 'table' AND (instr(lower(sql), 'cascade') OR instr(lower(sql), 'restrict') OR lower(sql) GLOB '*[^a-z_]set[^a-z_]*') LIMIT 1)
        AND t.type = 'table' AND lower(k."table") IN (SELECT lower(name) FROM {schema}.sqlite_master WHERE type = 'table')
        AND ifnull(p.name = "to" COLLATE NOCASE, p.pk = seq + 1)
    ORDER BY 1, 2, seq"#;

const NUMBERED_TABLES: &str = "type = 'table' AND instr(sql, ?1)";

/// SQLite fails a deeper cascade, since it counts as nested triggers.
pub(crate) const MAX_EVENT_DEPTH: usize = 100;

pub(crate) struct Key {
    pub child: String,
    /// It is larger for an older key of the same child.
    pub id: i64,
    /// See [`super::definition::ForeignKey::creation_number`].
    pub creation_number: Option<u32>,
    pub parent: String,
    on_delete: String,
    on_update: String,
    /// Pairs of the child's and the parent's column. All names are in lower case.
    pub columns: Vec<(String, String)>,
}

pub(super) type KeysByParent = HashMap<String, Vec<Key>>;

/// A parent of `key` is deleted, or its `updated_column` changes.
pub(crate) struct KeyEvent<'a> {
    pub key: &'a Key,
    pub updated_column: Option<&'a str>,
    /// How many actions can lie between the statement and this event.
    pub min_depth: usize,
    pub max_depth: usize,
    /// The indexes of the events that its action causes.
    pub successors: Vec<usize>,
    pub predecessors: Vec<usize>,
}

impl<'a> KeyEvent<'a> {
    pub fn get_action(&self) -> &'a str {
        self.updated_column
            .map_or(&self.key.on_delete, |_| &self.key.on_update)
    }

    /// Returns the columns of the child that the action updates, or one `None` for a deletion.
    pub fn list_changes(&self) -> Vec<Option<&'a str>> {
        let columns = self.key.columns.iter();
        match (self.get_action(), self.updated_column) {
            ("RESTRICT" | "NO ACTION", _) => Vec::new(),
            ("CASCADE", None) => vec![None],
            ("CASCADE", Some(name)) => columns
                .filter(|it| it.1 == name)
                .map(|it| Some(&*it.0))
                .collect(),
            _ => columns.map(|it| Some(&*it.0)).collect(),
        }
    }

    /// Returns whether the action can end a row's reference through `key`.
    pub fn removes_reference(&self, key: &Key) -> bool {
        let is_in_key = |name: &str| key.columns.iter().any(|it| it.0 == name);
        self.key.child == key.child
            && self
                .list_changes()
                .iter()
                .any(|it| it.is_none_or(is_in_key))
    }
}

impl<'a> Schema<'a> {
    /// Returns the events that follow a deletion from `table`, or an update of its `column`. Both are in lower case.
    pub(crate) fn list_key_events(
        &self,
        namespace: Namespace,
        table: &str,
        column: Option<&'a str>,
    ) -> Result<Vec<KeyEvent<'a>>, SqlError> {
        let (keys, mut events, mut indexes) =
            (self.get_keys(namespace)?, Vec::new(), HashMap::new());
        let mut add_events = |events: &mut Vec<_>, table: &str, updated_column: Option<&'a str>| {
            let is_affected = |key: &&Key| {
                updated_column.is_none_or(|name| key.columns.iter().any(|it| it.1 == name))
            };
            BTreeSet::from_iter(
                keys.get(table)
                    .into_iter()
                    .flatten()
                    .filter(is_affected)
                    .map(|key| {
                        *indexes
                            .entry((&key.child, key.id, updated_column))
                            .or_insert_with(|| {
                                events.push(KeyEvent {
                                    key,
                                    updated_column,
                                    min_depth: usize::MAX,
                                    max_depth: 0,
                                    successors: Vec::new(),
                                    predecessors: Vec::new(),
                                });
                                events.len() - 1
                            })
                    }),
            )
        };
        let (mut level, mut index) = (add_events(&mut events, table, column), 0);
        while let Some(event) = events.get(index) {
            let key = event.key;
            for change in event.list_changes() {
                let successors = add_events(&mut events, &key.child, change);
                successors
                    .iter()
                    .for_each(|it| events[*it].predecessors.push(index));
                events[index].successors.extend(successors);
            }
            index += 1;
        }
        for depth in 0..=MAX_EVENT_DEPTH {
            if level.is_empty() {
                break;
            }
            for index in std::mem::take(&mut level) {
                let event = &mut events[index];
                (event.min_depth, event.max_depth) = (event.min_depth.min(depth), depth);
                level.extend(&event.successors);
            }
        }
        Ok(events)
    }

    /// Returns the largest creation number of any key, or 0.
    pub(crate) fn get_max_creation_number(&self) -> Result<u32, SqlError> {
        if let Some(number) = self.cache.max_creation_number.get() {
            return Ok(*number);
        }
        let prefix = render_number_prefix();
        let tables = self.list_objects(NUMBERED_TABLES, &[&prefix])?;
        // Parsing every table would slow down each `CREATE TABLE` in a large schema.
        let numbers = (tables.iter())
            .flat_map(|it| it.sql.split(&prefix).skip(1))
            .filter_map(|it| it.split_once('}')?.0.parse().ok());
        Ok(*(self.cache.max_creation_number).get_or_init(|| numbers.max().unwrap_or(0)))
    }

    /// Returns the creation numbers by [`Key::child`] and [`Key::id`].
    fn load_creation_numbers(
        &self,
        namespace: Namespace,
    ) -> Result<HashMap<(String, i64), u32>, SqlError> {
        let mut numbers = HashMap::new();
        for object in
            self.list_objects_in(namespace, NUMBERED_TABLES, &[&render_number_prefix()])?
        {
            let Ok(Some(table)) = TableDefinition::parse_stored(&object.sql) else {
                continue;
            };
            let keys = table
                .constraints
                .iter()
                .filter_map(|it| it.get_foreign_key());
            numbers.extend(keys.rev().zip(0..).filter_map(|(key, id)| {
                Some(((object.name.to_ascii_lowercase(), id), key.creation_number?))
            }));
        }
        Ok(numbers)
    }

    fn get_keys(&self, namespace: Namespace) -> Result<&'a KeysByParent, SqlError> {
        let cell = &self.cache.keys[namespace as usize];
        if let Some(keys) = cell.get() {
            return Ok(keys);
        }
        let (schema, mut keys) = (namespace.get_sqlite_name(), KeysByParent::new());
        let rows = self.query_rows(&KEYS_QUERY.replace("{schema}", schema), &[schema])?;
        // Only the check of a `RESTRICT` key needs them.
        let numbers = match rows.iter().any(|row| get_text(&row[3]) == "RESTRICT") {
            true => self.load_creation_numbers(namespace)?,
            false => HashMap::new(),
        };
        for rows in rows.chunk_by(|left, right| left[..2] == right[..2]) {
            let [child, _, parent, on_delete, on_update] =
                std::array::from_fn(|index| get_text(&rows[0][index]).to_owned());
            let columns = rows
                .iter()
                .map(|row| (get_text(&row[5]).to_owned(), get_text(&row[6]).to_owned()))
                .collect();
            let id = rows[0][1].get_integer()?;
            keys.entry(parent.clone()).or_default().push(Key {
                creation_number: numbers.get(&(child.clone(), id)).copied(),
                child,
                id,
                parent,
                on_delete,
                on_update,
                columns,
            });
        }
        // Another request may have loaded them while this one was suspended.
        Ok(cell.get_or_init(|| keys))
    }
}

/// Returns the stored text that precedes a creation number.
fn render_number_prefix() -> String {
    format!("FOREIGN KEY {MARKER_PREFIX}{{\"created\":")
}

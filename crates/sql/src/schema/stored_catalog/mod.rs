//! The stored catalog: a table with each object's OID and comment, and the objects that SQLite has no place for.
//!
//! An object without a row has a provisional OID, which follows from the order of `sqlite_schema`. Neither a
//! `CREATE` nor `VACUUM` changes one, so these need no table, and neither does a database of an earlier release.
//! Every other definition runs between two calls of [`update_stored_catalog`], which stores the provisional OIDs.

mod directory;
mod high_water_mark;
mod members;
mod oids;
mod temp_oids;
mod update;

use tenure_protocol::SqlError;
use tenure_sql_core::quoting::quote_string;
pub(crate) use tenure_sql_core::types::{ARRAY_TYPE_OFFSET, FIRST_USER_OID, ROW_TYPE_OFFSET};
use tenure_sql_core::value::Value;

pub(super) use self::directory::Directory;
pub use self::high_water_mark::OidHighWaterMark;
pub(crate) use self::members::{EntryKey, EntryKind, ParsedObject};
pub(crate) use self::oids::OidAllocator;
pub use self::temp_oids::{TempOidCounter, TempRelation};
pub use self::update::update_stored_catalog;
use super::{Namespace, Schema, get_text};

/// The start of the names that a client cannot use. Earlier releases hide them as SQLite's own.
pub(crate) const INTERNAL_NAME_PREFIX: &str = "sqlite_tenure_";
pub(crate) const TABLE_NAME: &str = "sqlite_tenure_catalog";
/// A stored format. `checksum` covers the definitions of a relation, its indexes and its triggers.
const TABLE_DEFINITION: &str = "(kind TEXT, relation TEXT, name TEXT, oid INTEGER NOT NULL, checksum INTEGER, \
    comment TEXT, definition TEXT, PRIMARY KEY (kind, relation, name)) WITHOUT ROWID";

#[derive(Clone)]
pub(crate) struct Entry {
    pub key: EntryKey,
    pub oid: u32,
    checksum: Option<i64>,
    pub comment: Option<String>,
    /// Of an object that belongs to no relation.
    pub definition: Option<String>,
}

impl Schema<'_> {
    /// Returns the rows that satisfy `condition`, other than those whose kind a later release has added.
    pub(crate) fn list_entries(
        &self,
        condition: &str,
        parameters: &[&str],
    ) -> Result<Vec<Entry>, SqlError> {
        if self
            .query_rows(
                "SELECT 1 FROM builtin.pragma_table_info(?1, 'main') LIMIT 1",
                &[TABLE_NAME],
            )?
            .is_empty()
        {
            return Ok(Vec::new());
        }
        let rows = self.query_rows(
            &format!("SELECT * FROM main.{TABLE_NAME} WHERE {condition}"),
            parameters,
        )?;
        let read_text =
            |value: &Value<'_>| (*value != Value::Null).then(|| get_text(value).to_owned());
        let entries = rows.iter().filter_map(|row| {
            let [kind, relation, name, oid, checksum, comment, definition, ..] = &row[..] else {
                return None;
            };
            Some(Entry {
                key: EntryKey::new(
                    EntryKind::from_name(get_text(kind))?,
                    get_text(relation),
                    get_text(name),
                ),
                oid: oid
                    .to_exact_integer()?
                    .try_into()
                    .ok()
                    .filter(|oid| *oid <= i32::MAX as u32)?,
                checksum: checksum.to_exact_integer(),
                comment: read_text(comment),
                definition: read_text(definition),
            })
        });
        Ok(entries.collect())
    }

    /// Returns whether the definitions in `namespace` have the object `key`, which belongs to a relation.
    pub(crate) fn has_member(
        &self,
        namespace: Namespace,
        key: &EntryKey,
    ) -> Result<bool, SqlError> {
        let objects =
            self.list_objects_in(namespace, "tbl_name = ?1 COLLATE NOCASE", &[&key.relation])?;
        let mut keys = objects
            .iter()
            .filter_map(|object| Some(ParsedObject::parse(object)?.list_keys(object)))
            .flatten();
        Ok(keys.any(|(other, _)| other == *key))
    }

    pub(crate) fn find_entry(&self, key: &EntryKey) -> Result<Option<Entry>, SqlError> {
        let parameters = [key.kind.get_name(), &key.relation, &key.name];
        Ok(self
            .list_entries("(kind, relation, name) = (?1, ?2, ?3)", &parameters)?
            .pop())
    }
}

/// The statements that these methods return must follow [`update_stored_catalog`].
impl EntryKey {
    fn render_values(&self) -> String {
        [self.kind.get_name(), &self.relation, &self.name]
            .map(quote_string)
            .join(", ")
    }

    fn render_condition(&self) -> String {
        format!("(kind, relation, name) = ({})", self.render_values())
    }

    /// Adds an object that belongs to no relation, unless it exists.
    pub fn render_creation(&self, definition: &str) -> [String; 2] {
        let (values, definition) = (self.render_values(), quote_string(definition));
        let counter = Self::for_counter().render_condition();
        [
            format!(
                "INSERT OR IGNORE INTO main.{TABLE_NAME} SELECT {values}, oid, NULL, NULL, {definition} \
                 FROM main.{TABLE_NAME} WHERE {counter}"
            ),
            format!(
                "UPDATE main.{TABLE_NAME} SET oid = oid + {} WHERE {counter}",
                oids::BLOCK_SIZE
            ),
        ]
    }

    pub fn render_definition_change(&self, definition: &str) -> String {
        format!(
            "UPDATE main.{TABLE_NAME} SET definition = {} WHERE {}",
            quote_string(definition),
            self.render_condition()
        )
    }

    pub fn render_deletion(&self) -> String {
        format!(
            "DELETE FROM main.{TABLE_NAME} WHERE {}",
            self.render_condition()
        )
    }

    /// Makes the next update list the members of this key's relation, even if its definition is unchanged.
    pub fn render_checksum_reset(&self) -> String {
        format!(
            "UPDATE main.{TABLE_NAME} SET checksum = -1 WHERE {}",
            Self::for_relation(&self.relation).render_condition()
        )
    }

    pub fn render_rename(&self, new_name: &str) -> String {
        let assignment = match self.kind {
            EntryKind::Relation => {
                let [new_name, name] =
                    [&*new_name.to_ascii_lowercase(), &self.relation].map(quote_string);
                format!(
                    "relation = {new_name} WHERE kind IN ({}) AND relation = {name}",
                    EntryKind::render_all()
                )
            }
            _ => format!(
                "name = {} WHERE {}",
                quote_string(new_name),
                self.render_condition()
            ),
        };
        format!("UPDATE OR REPLACE main.{TABLE_NAME} SET {assignment}")
    }

    pub fn render_comment_change(&self, comment: Option<&str>) -> String {
        let comment = comment.map_or_else(|| "NULL".to_owned(), quote_string);
        format!(
            "UPDATE main.{TABLE_NAME} SET comment = {comment} WHERE {}",
            self.render_condition()
        )
    }
}

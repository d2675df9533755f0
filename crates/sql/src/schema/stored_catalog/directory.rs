//! The OIDs of tables and views, which every result needs. Finding them parses no definition.

use std::cell::OnceCell;
use std::collections::HashMap;

use tenure_protocol::SqlError;
use tenure_sql_core::value::Value;

use super::members::{EntryKey, EntryKind};
use super::oids::{FIRST_TEMP_OID, OidAllocator, Series};
use super::{Entry, ParsedObject, TABLE_NAME};
use crate::routines::lookup::TEMP_ROUTINE_PREFIX;
use crate::schema::{Namespace, Schema, get_text};

/// The OID of each relation and placeholder by its stored name, for each [`Namespace`].
#[derive(Default)]
pub(in crate::schema) struct Directory([OnceCell<HashMap<String, u32>>; 2]);

impl Schema<'_> {
    pub(crate) fn find_relation_oid(
        &self,
        namespace: Namespace,
        stored_name: &str,
    ) -> Result<Option<u32>, SqlError> {
        Ok(self.get_relation_oids(namespace)?.get(stored_name).copied())
    }

    /// The inverse of [`Self::find_relation_oid`].
    pub(crate) fn find_relation_name(
        &self,
        oid: u32,
    ) -> Result<Option<(Namespace, &str)>, SqlError> {
        let namespace = if oid >= FIRST_TEMP_OID && self.source.has_temp_database() {
            Namespace::Temp
        } else {
            Namespace::Main
        };
        let entry = self
            .get_relation_oids(namespace)?
            .iter()
            .find(|entry| *entry.1 == oid);
        Ok(entry.map(|(name, _)| (namespace, &**name)))
    }

    /// Returns the entries of the permanent tables and their members, also those that the next update will store.
    pub(crate) fn allocate_table_entries(&self) -> Result<HashMap<EntryKey, Entry>, SqlError> {
        let mut allocator = OidAllocator::new(Namespace::Main, self.list_entries("true", &[])?);
        for object in self.list_objects_in(Namespace::Main, "type = 'table'", &[])? {
            self.source.record_work(object.sql.len())?;
            ParsedObject::parse(&object).inspect(|it| allocator.add_object(&object, it));
        }
        Ok(allocator.entries)
    }

    fn get_relation_oids(&self, namespace: Namespace) -> Result<&HashMap<String, u32>, SqlError> {
        let oids = &self.cache.directory.0[namespace as usize];
        if let Some(oids) = oids.get() {
            return Ok(oids);
        }
        // Another request may load them while this one is suspended.
        let loaded = self.load_relation_oids(namespace)?;
        Ok(oids.get_or_init(|| loaded))
    }

    fn load_relation_oids(&self, namespace: Namespace) -> Result<HashMap<String, u32>, SqlError> {
        let sql = format!(
            "SELECT name, rootpage > 0 FROM {}.sqlite_schema WHERE type IN ('table', 'view') ORDER BY rowid",
            namespace.get_sqlite_name()
        );
        let rows = self.query_rows(&sql, &[])?;
        let entries = match rows.iter().any(|row| get_text(&row[0]) == TABLE_NAME) {
            _ if namespace == Namespace::Temp => self.list_temp_entries()?,
            true => self.list_entries(
                "kind IN (?1, ?2)",
                &[EntryKind::Counter, EntryKind::Relation].map(EntryKind::get_name),
            )?,
            false => Vec::new(),
        };
        let mut allocator = OidAllocator::new(namespace, entries);
        let relations = rows
            .iter()
            .filter(|row| !get_text(&row[0]).starts_with("sqlite_"))
            .filter(|row| {
                namespace == Namespace::Main || !get_text(&row[0]).starts_with(TEMP_ROUTINE_PREFIX)
            });
        Ok(HashMap::from_iter(relations.map(|row| {
            let name = get_text(&row[0]);
            let series = if row[1] == Value::Integer(1) {
                Series::Table
            } else {
                Series::View
            };
            (
                name.to_owned(),
                allocator.add_key(EntryKey::for_relation(name), series).oid,
            )
        })))
    }
}

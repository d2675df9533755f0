//! Brings the stored catalog up to date with `sqlite_schema`.

use std::collections::{BTreeSet, HashMap};

use tenure_protocol::SqlError;

use super::members::{EntryKey, EntryKind, ParsedObject};
use super::oids::{MAX_STORED_OID, OidAllocator};
use super::{Entry, TABLE_DEFINITION, TABLE_NAME};
use crate::schema::{Namespace, Schema, SchemaCache, SchemaSource, split_stored_name};

/// Adds the rows of new objects, and deletes those of dropped ones. It parses only the relations that have
/// changed. `source` must allow a table with a name that SQLite reserves.
pub fn update_stored_catalog(source: &dyn SchemaSource) -> Result<(), SqlError> {
    let cache = SchemaCache::default();
    let schema = Schema::new(source, &cache);
    create_table(schema)?;
    let objects = schema.list_objects_in(Namespace::Main, "name NOT GLOB 'sqlite_*'", &[])?;
    let mut checksums = HashMap::<_, i64>::new();
    for object in &objects {
        let checksum = crc32fast::hash(object.sql.as_bytes());
        *checksums
            .entry(object.table_name.to_ascii_lowercase())
            .or_default() += i64::from(checksum);
    }

    let mut entries = Vec::from_iter(schema.find_entry(&EntryKey::for_counter())?);
    let renumbers = entries
        .pop_if(|counter| counter.oid > MAX_STORED_OID)
        .is_some();
    let changed_relations = list_changed_relations(schema, &checksums, renumbers)?;
    let condition = format!("kind IN ({}) AND relation = ?1", EntryKind::render_all());
    for relation in &changed_relations {
        entries.extend(schema.list_entries(&condition, &[relation])?);
        schema.query_rows(
            &format!("DELETE FROM main.{TABLE_NAME} WHERE {condition}"),
            &[relation],
        )?;
    }
    if renumbers {
        entries.iter_mut().for_each(|entry| entry.oid = 0);
    }

    let changed_objects = objects
        .iter()
        .filter(|it| changed_relations.contains(&it.table_name.to_ascii_lowercase()));
    let keys = Vec::from_iter(
        changed_objects
            .filter_map(|it| Some(ParsedObject::parse(it)?.list_keys(it)))
            .flatten(),
    );
    follow_sequences(&mut entries, keys.iter().map(|(key, _)| key));
    let mut allocator = OidAllocator::new(Namespace::Main, entries);
    for (key, series) in keys {
        let entry = allocator.add_key(key, series);
        entry.checksum = checksums
            .get(&entry.key.relation)
            .copied()
            .filter(|_| entry.key.kind == EntryKind::Relation);
        write_entry(schema, entry)?;
    }
    let (key, oid) = (EntryKey::for_counter(), allocator.get_next_oid());
    write_entry(
        schema,
        &Entry {
            key,
            oid,
            checksum: None,
            comment: None,
            definition: None,
        },
    )
}

/// Fails if an imported file has another table with the name, since the updates run with the engine's privileges.
fn create_table(schema: Schema<'_>) -> Result<(), SqlError> {
    let sql = format!("CREATE TABLE {TABLE_NAME} {TABLE_DEFINITION}");
    if schema
        .query_rows(
            "SELECT 1 FROM main.sqlite_schema WHERE name = ?1 AND sql = ?2",
            &[TABLE_NAME, &sql],
        )?
        .is_empty()
    {
        schema.query_rows(&sql, &[])?;
    }
    Ok(())
}

/// Returns the relations that are new, dropped or redefined since the last update, or else all of them.
fn list_changed_relations(
    schema: Schema<'_>,
    checksums: &HashMap<String, i64>,
    includes_all: bool,
) -> Result<BTreeSet<String>, SqlError> {
    let entries = schema.list_entries("kind = ?1", &[EntryKind::Relation.get_name()])?;
    let stored_checksums =
        HashMap::<_, _>::from_iter(entries.into_iter().map(|it| (it.key.relation, it.checksum)));
    let is_changed =
        |name: &&String| stored_checksums.get(*name) != Some(&checksums.get(*name).copied());
    let names = checksums.keys().chain(stored_checksums.keys());
    Ok(names
        .filter(|name| includes_all || is_changed(name))
        .cloned()
        .collect())
}

/// A sequence keeps its entry when it gets another owner.
fn follow_sequences<'a>(entries: &mut [Entry], keys: impl Iterator<Item = &'a EntryKey>) {
    let identify = |key: &EntryKey| {
        (key.kind == EntryKind::Sequence).then(|| {
            (
                split_stored_name(&key.relation).0.map(str::to_owned),
                key.name.clone(),
            )
        })
    };
    let sequences = HashMap::<_, _>::from_iter(keys.filter_map(|key| Some((identify(key)?, key))));
    for entry in entries {
        if let Some(key) = identify(&entry.key).and_then(|identity| sequences.get(&identity)) {
            entry.key = EntryKey::clone(key);
        }
    }
}

fn write_entry(schema: Schema<'_>, entry: &Entry) -> Result<(), SqlError> {
    let sql = format!(
        "REPLACE INTO main.{TABLE_NAME} VALUES (?1, ?2, ?3, ?4, nullif(?5, ''), nullif(?6, ''), nullif(?7, ''))"
    );
    let Entry {
        key,
        oid,
        checksum,
        comment,
        definition,
    } = entry;
    let (oid, checksum) = (oid.to_string(), checksum.map(|it| it.to_string()));
    let [checksum, comment, definition] =
        [&checksum, comment, definition].map(|it| it.as_deref().unwrap_or_default());
    let parameters = [
        key.kind.get_name(),
        &key.relation,
        &key.name,
        &oid,
        checksum,
        comment,
        definition,
    ];
    schema.query_rows(&sql, &parameters).map(drop)
}

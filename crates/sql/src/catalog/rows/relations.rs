//! `pg_class`, `pg_attribute`, `pg_attrdef` and `pg_sequence`.

use tenure_sql_core::environment::Environment;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::create_array;
use super::types::{get_collation_oid, read_storage_property};
use crate::catalog::builtins::{
    HEAP_OID, OWNER_OID, TEMP_SCHEMA_OID, find_access_method, find_sqlite_collation,
};
use crate::catalog::definitions::encode_node_tree;
use crate::catalog::objects::{Catalog, ConstraintBody, RelationEntry, SequenceEntry};
use crate::schema::Namespace;
use crate::schema::definition::{Identity, KEY_COLLATION_OPTION, UNTYPED_COLUMN_OPTION};
use crate::schema::materialized_views::Materialization;
use crate::schema::stored_catalog::{FIRST_USER_OID, ROW_TYPE_OFFSET};

pub(super) fn read_class<'a>(
    catalog: &Catalog,
    relation: &'a RelationEntry,
    name: &str,
    environment: &dyn Environment,
) -> Option<Value<'a>> {
    let is_user_relation = relation.oid >= FIRST_USER_OID;
    let find_statistic = |name| match &relation.storage {
        Some((Namespace::Main, table)) if relation.kind != "i" => {
            environment.find_relation_statistic(table, None, name)
        }
        _ => None,
    };
    Some(match name {
        "oid" => relation.oid.into(),
        "relname" => relation.name.as_str().into(),
        "relnamespace" => relation.schema_oid.into(),
        "relkind" => relation.kind.into(),
        "reltype" if is_user_relation && matches!(relation.kind, "r" | "v" | "m" | "c") => {
            (relation.oid + ROW_TYPE_OFFSET).into()
        }
        "relowner" => OWNER_OID.into(),
        "relam" if matches!(relation.kind, "r" | "m") => HEAP_OID.into(),
        "relam" => find_access_method(
            catalog
                .indexes
                .find(relation.oid)?
                .definition
                .options
                .get_method(),
        )?
        .into(),
        "relfilenode" if !matches!(relation.kind, "v" | "c") => relation.oid.into(),
        "reltuples" => Value::Real(find_statistic("reltuples").unwrap_or(-1) as f64),
        // A page has half the size of PostgreSQL's block.
        "relpages" => ((find_statistic("page_count")? + 1) / 2).into(),
        // `pg_dump` builds a key from its columns and these options. Without one that fails the restore, its copy would admit duplicates.
        "reloptions" if has_own_key_collation(catalog, relation.oid) => {
            create_array(1, [format!("{KEY_COLLATION_OPTION}=true")])
        }
        "relhasindex" => (!relation.index_oids.is_empty()).into(),
        "relpersistence" => if relation.schema_oid == TEMP_SCHEMA_OID {
            "t"
        } else if relation.is_unlogged {
            "u"
        } else {
            "p"
        }
        .into(),
        "relnatts" => relation.columns.len().into(),
        "relchecks" if relation.kind == "r" => relation.check_count.into(),
        "relhasrules" => matches!(relation.kind, "v" | "m").into(),
        "relhastriggers" => relation.has_triggers.into(),
        "relispopulated" => (relation.materialization != Some(Materialization::Unpopulated)).into(),
        "relreplident" => if is_user_relation && matches!(relation.kind, "r" | "m") {
            "d"
        } else {
            "n"
        }
        .into(),
        "relfrozenxid" | "relminmxid" => "0".into(),
        _ => return None,
    })
}

/// Returns whether `oid` is the index of a primary or unique key that compares a column by another collation than the column's.
fn has_own_key_collation(catalog: &Catalog, oid: u32) -> bool {
    catalog.indexes.find(oid).is_some_and(|index| {
        let columns = &catalog.relations[index.table_index].columns;
        (index.definition.keys.iter().zip(&index.column_numbers)).any(|(key, number)| {
            (key.collation.as_deref().zip(number.checked_sub(1))).is_some_and(|(name, it)| {
                find_sqlite_collation(name) != columns[it].sqlite_collation_oid
            })
        }) && (catalog.constraints.iter())
            .any(|it| it.index_oid == oid && !matches!(it.body, ConstraintBody::Foreign { .. }))
    })
}

pub(super) fn read_column<'a>(
    relation: &'a RelationEntry,
    index: usize,
    name: &str,
) -> Option<Value<'a>> {
    let column = &relation.columns[index];
    Some(match name {
        "attrelid" | "adrelid" => relation.oid.into(),
        "attname" => column.name.as_str().into(),
        "attnum" | "adnum" => (index + 1).into(),
        "attisdropped" => relation.dropped_numbers.contains(&(index + 1)).into(),
        "atttypid" if relation.dropped_numbers.contains(&(index + 1)) => Value::Integer(0),
        "atttypid" => column
            .domain_oid
            .unwrap_or(column.data_type.get_oid().0)
            .into(),
        "atttypmod" if column.domain_oid.is_some() => Value::Integer(-1),
        "atttypmod" => Value::Integer(column.data_type.get_modifier().into()),
        "attnotnull" => column.is_not_null.into(),
        "atthasdef" => column.default.is_some().into(),
        "attidentity" => match column.identity? {
            Identity::Always => "a".into(),
            Identity::ByDefault | Identity::Rowid => "d".into(),
            Identity::Serial => return None,
        },
        "attgenerated" if column.is_generated => "s".into(),
        "attcollation" if let Some(oid) = column.sqlite_collation_oid => oid.into(),
        "attcollation" => get_collation_oid(column.data_type, column.has_ascii_collation).into(),
        // Clients need a type, so the column is shown as `text`. Without an option that fails the restore, its copy would sort numbers as text.
        "attoptions" if relation.kind == "r" && column.data_type == Type::Any => {
            create_array(1, [format!("{UNTYPED_COLUMN_OPTION}=true")])
        }
        "attndims" => matches!(column.data_type, Type::Array(_)).into(),
        "attstattarget" | "attcacheoff" => Value::Integer(-1),
        "attislocal" => true.into(),
        "oid" => column.oid.into(),
        "adbin" => encode_node_tree(&column.default, Some(column.data_type), column.is_generated),
        _ => {
            return read_storage_property(
                column.data_type.get_storage_oid(),
                name.strip_prefix("att")?,
            );
        }
    })
}

pub(super) fn read_sequence(sequence: &SequenceEntry, name: &str) -> Option<Value<'static>> {
    Some(match name {
        "seqrelid" => sequence.oid.into(),
        "seqtypid" => sequence.data_type.get_oid().0.into(),
        "seqstart" => sequence.start.into(),
        "seqincrement" => sequence.increment.into(),
        "seqmax" => (*sequence.range.end()).into(),
        "seqmin" => (*sequence.range.start()).into(),
        "seqcache" => sequence.cache_size.into(),
        "seqcycle" => sequence.cycles.into(),
        _ => return None,
    })
}

pub(super) fn read_rule(view_oid: u32, name: &str) -> Option<Value<'static>> {
    Some(match name {
        "oid" | "ev_class" => view_oid.into(),
        "rulename" => "_RETURN".into(),
        "ev_type" => "1".into(),
        "ev_enabled" => "O".into(),
        "is_instead" => true.into(),
        _ => return None,
    })
}

//! The sizes of relations, which are those of their SQLite B-trees. Measuring one reads all of its pages.

use tenure_protocol::SqlError;
use tenure_sql_core::value::Value;

use super::Arguments;
use crate::catalog::builtins::DATABASE_OID;
use crate::catalog::names::Names;
use crate::catalog::objects::RelationEntry;
use crate::schema::{Namespace, get_text};

pub(super) fn measure_object(
    names: &Names<'_>,
    function: &str,
    arguments: Arguments<'_>,
) -> Result<Option<i64>, SqlError> {
    let oid = match arguments.0.first() {
        Some(Value::Text(name)) => names.get_database(name)?,
        _ => arguments.get_integer(0) as u32,
    };
    if function == "pg_database_size" {
        let sql = "SELECT page_count * page_size FROM builtin.pragma_page_count(), builtin.pragma_page_size()";
        return (oid == DATABASE_OID)
            .then(|| query_size(names, sql, &[]))
            .transpose();
    }
    let Some(relation) = names.catalog.relations.find(oid) else {
        return Ok(None);
    };
    let indexes = relation
        .index_oids
        .iter()
        .filter_map(|oid| names.catalog.relations.find(*oid));
    let parts: Vec<_> = match function {
        "pg_indexes_size" => indexes.collect(),
        "pg_total_relation_size" => indexes.chain([relation]).collect(),
        _ => vec![relation],
    };
    let mut size = 0;
    for part in parts {
        if let Some((namespace, name)) = find_tree(names, part)? {
            let sql = "SELECT pgsize FROM dbstat(?1, 1) WHERE name = ?2";
            size += query_size(names, sql, &[namespace.get_sqlite_name(), &name])?;
        }
    }
    Ok(Some(size))
}

/// SQLite names the index of a key that a table's definition contains by itself. A rowid has no index.
pub(super) fn find_tree(
    names: &Names<'_>,
    relation: &RelationEntry,
) -> Result<Option<(Namespace, String)>, SqlError> {
    let index = names
        .catalog
        .indexes
        .find(relation.oid)
        .filter(|_| relation.storage.is_none());
    let Some((namespace, table)) =
        index.and_then(|it| names.catalog.relations[it.table_index].storage.as_ref())
    else {
        return Ok(relation.storage.clone());
    };
    const SQL: &str = "SELECT i.name FROM builtin.pragma_index_list(?1, ?2) i WHERE origin <> 'c' \
        AND (SELECT group_concat(c.name ORDER BY seqno) FROM builtin.pragma_index_info(i.name, ?2) c) = ?3";
    let keys = &relation.columns[..index.map_or(0, |it| it.definition.keys.len())];
    let columns = Vec::from_iter(keys.iter().map(|column| &*column.name)).join(",");
    let rows = names
        .environment
        .query_rows(SQL, &[table, namespace.get_sqlite_name(), &columns])?;
    Ok(rows
        .first()
        .map(|row| (*namespace, get_text(&row[0]).to_owned())))
}

fn query_size(names: &Names<'_>, sql: &str, parameters: &[&str]) -> Result<i64, SqlError> {
    let rows = names.environment.query_rows(sql, parameters)?;
    Ok(rows
        .first()
        .and_then(|row| row[0].to_exact_integer())
        .unwrap_or(0))
}

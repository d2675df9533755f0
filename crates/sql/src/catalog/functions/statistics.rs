//! The numbers of `pg_stat_all_tables` and `pg_stat_all_indexes`.

use tenure_protocol::SqlError;

use super::sizes::find_tree;
use crate::catalog::names::Names;
use crate::schema::Namespace;

/// Returns `None` for a temp table, and for a relation that is no table or index.
pub(super) fn find_statistic(
    names: &Names<'_>,
    oid: u32,
    name: &str,
) -> Result<Option<i64>, SqlError> {
    let Some(relation) = names.catalog.relations.find(oid) else {
        return Ok(None);
    };
    let index = names.catalog.indexes.find(oid);
    let table = index.map_or(relation, |it| &names.catalog.relations[it.table_index]);
    let Some((Namespace::Main, table_name)) = &table.storage else {
        return Ok(None);
    };
    let index_name = index.map(|_| find_tree(names, relation)).transpose()?;
    let index_name = index_name
        .as_ref()
        .map(|tree| tree.as_ref().map_or("", |it| it.1.as_str()));
    Ok((names.environment).find_relation_statistic(table_name, index_name, name))
}

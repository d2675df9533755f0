//! `pg_index`, `pg_opclass` and `pg_statistic_ext`.

use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::create_array;
use super::types::get_collation_oid;
use crate::catalog::builtins::{CATALOG_SCHEMA_OID, OWNER_OID, OperatorClass, find_operator_class};
use crate::catalog::definitions::encode_node_tree;
use crate::catalog::objects::{Catalog, IndexEntry, StatisticsEntry};
use crate::schema::definition::{KeyKind, KeyOperand};

pub(super) fn read_index(
    catalog: &Catalog,
    index: &IndexEntry,
    name: &str,
) -> Option<Value<'static>> {
    let (definition, relation, table) = (
        &index.definition,
        &catalog.relations[index.relation_index],
        &catalog.relations[index.table_index],
    );
    let map_keys =
        |read: &dyn Fn(usize) -> u32| create_array(0, (0..definition.keys.len()).map(read));
    Some(match name {
        "indexrelid" => relation.oid.into(),
        "indrelid" => table.oid.into(),
        "indnatts" => index.column_numbers.len().into(),
        "indnkeyatts" => definition.keys.len().into(),
        "indisunique" => definition.is_unique.into(),
        "indnullsnotdistinct" => definition.options.has_equal_nulls().into(),
        "indisprimary" => (definition.constraint == Some(KeyKind::Primary)).into(),
        "indimmediate" | "indisvalid" | "indisready" | "indislive" => true.into(),
        "indkey" => create_array(0, index.column_numbers.iter().copied()),
        "indcollation" => map_keys(&|position| {
            let column = index.column_numbers[position]
                .checked_sub(1)
                .map(|index| &table.columns[index]);
            let is_ascii = definition.options.get_key(position).has_ascii_collation
                || column.is_some_and(|it| it.has_ascii_collation);
            get_collation_oid(relation.columns[position].data_type, is_ascii)
        }),
        "indclass" => map_keys(&|position| {
            let (name, data_type) = (
                definition.options.get_key(position).operator_class,
                relation.columns[position].data_type,
            );
            find_operator_class(definition.options.get_method(), name.as_deref(), data_type)
                .map_or(0, |class| class.oid)
        }),
        // The bits are `DESC` and `NULLS FIRST`.
        "indoption" => map_keys(&|position| {
            let is_descending = definition.keys[position].is_descending;
            u32::from(is_descending)
                | u32::from(
                    is_descending != definition.options.get_key(position).has_reversed_nulls,
                ) << 1
        }),
        "indexprs" => {
            let expressions = definition.keys.iter().filter_map(|key| match &key.operand {
                KeyOperand::Expression(expression) => Some(expression),
                KeyOperand::Column(_) => None,
            });
            encode_node_tree(expressions, None, true)
        }
        "indpred" => encode_node_tree(&definition.predicate, Some(Type::Bool), true),
        _ => return None,
    })
}

pub(super) fn read_operator_class(class: &OperatorClass, name: &str) -> Option<Value<'static>> {
    Some(match name {
        "oid" => class.oid.into(),
        "opcmethod" => class.method_oid.into(),
        "opcname" => class.name.into(),
        "opcnamespace" => CATALOG_SCHEMA_OID.into(),
        "opcowner" => OWNER_OID.into(),
        "opcfamily" => class.family_oid.into(),
        "opcintype" => class.type_oid.into(),
        "opcdefault" => class.is_default.into(),
        _ => return None,
    })
}

pub(super) fn read_statistics_object(
    catalog: &Catalog,
    object: &StatisticsEntry,
    name: &str,
) -> Option<Value<'static>> {
    let (table, definition) = (&catalog.relations[object.table_index], &object.definition);
    Some(match name {
        "oid" => object.oid.into(),
        "stxrelid" => table.oid.into(),
        "stxname" => definition.name.clone().into(),
        "stxnamespace" => table.schema_oid.into(),
        "stxowner" => OWNER_OID.into(),
        "stxstattarget" => Value::Integer(-1),
        "stxkeys" => create_array(0, object.list_column_numbers(catalog)),
        "stxkind" => {
            let kinds = &definition.options.statistics_kinds;
            let has_kind = |name| {
                definition.keys.len() > 1 && (kinds.is_empty() || kinds.iter().any(|it| it == name))
            };
            let codes = [("ndistinct", "d"), ("dependencies", "f"), ("mcv", "m")].into_iter();
            let codes = codes.filter(|it| has_kind(it.0)).map(|it| it.1);
            create_array(
                1,
                codes.chain(object.iter_expressions().next().map(|_| "e")),
            )
        }
        "stxexprs" => encode_node_tree(object.iter_expressions(), None, true),
        _ => return None,
    })
}

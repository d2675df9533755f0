//! `pg_enum`, and the rows that enums and domains have in `pg_type` and `pg_constraint`.

use tenure_sql_core::environment::NoEnvironment;
use tenure_sql_core::types::{Domain, Type, UserType};
use tenure_sql_core::value::Value;

use super::RowKey;
use super::types::{get_collation_oid, read_storage_property, read_type};
use crate::catalog::definitions::encode_node_tree;
use crate::catalog::objects::{Catalog, FIRST_TYPE_MEMBER_OID};
use crate::schema::definition::Expression;

/// `enum_in`, `enum_out`, `enum_recv` and `enum_send`.
const ENUM_FUNCTION_OIDS: [u32; 4] = [3506, 3507, 3532, 3533];
/// `domain_in` and `domain_recv`. A domain has the output functions of its base type.
const DOMAIN_FUNCTION_OIDS: [Option<u32>; 4] = [Some(2597), None, Some(2598), None];

/// `function_index` is present if `name` is one of the input and output functions.
pub(super) fn read_declared_type<'a>(
    catalog: &'a Catalog,
    user_type: &'a UserType,
    name: &str,
    function_index: Option<usize>,
) -> Option<Value<'a>> {
    let Some(domain) = user_type.as_domain() else {
        return Some(match name {
            "typtype" => "e".into(),
            "typcategory" => "E".into(),
            _ if let Some(index) = function_index => ENUM_FUNCTION_OIDS[index].into(),
            _ => {
                return read_storage_property(
                    user_type.get_type().get_storage_oid(),
                    name.strip_prefix("typ")?,
                );
            }
        });
    };
    Some(match name {
        "typtype" => "d".into(),
        "typbasetype" => domain.base_type.get_oid().0.into(),
        "typtypmod" => Value::Integer(domain.base_type.get_modifier().into()),
        "typnotnull" => domain.is_not_null.into(),
        "typndims" => matches!(domain.base_type, Type::Array(_)).into(),
        "typcollation" => get_collation_oid(domain.base_type, false).into(),
        "typdefaultbin" => encode_node_tree(
            &find_shown_default(domain).map(|default| Expression {
                sql: domain.default_sql.clone().unwrap_or_default(),
                ..default
            }),
            Some(domain.base_type),
            false,
        ),
        "typelem" | "typrelid" | "typsubscript" | "typispreferred" => return None,
        _ if let Some(oid) = function_index.and_then(|index| DOMAIN_FUNCTION_OIDS[index]) => {
            oid.into()
        }
        _ => {
            return read_type(
                catalog,
                catalog.types.find(domain.base_type.get_oid().0)?,
                name,
                &NoEnvironment,
            );
        }
    })
}

/// Returns the indexes in [`Catalog::type_members`] of the domains' checks, or else of the enums' labels. Each is paired with 1.
pub(super) fn list_members(catalog: &Catalog, lists_checks: bool) -> Vec<RowKey> {
    let is_listed = |index: &usize| {
        catalog.declared_types[catalog.type_members[*index].0]
            .as_domain()
            .is_some()
            == lists_checks
    };
    (0..catalog.type_members.len())
        .filter(is_listed)
        .map(|index| (index, 1))
        .collect()
}

pub(super) fn read_member<'a>(catalog: &'a Catalog, index: usize, name: &str) -> Option<Value<'a>> {
    let (type_index, member_index) = catalog.type_members[index];
    let user_type = &catalog.declared_types[type_index];
    let (label, check) = (
        user_type.get_labels().get(member_index),
        user_type.as_domain().map(|it| &it.checks[member_index]),
    );
    Some(match name {
        "oid" => (FIRST_TYPE_MEMBER_OID as usize + index).into(),
        "enumtypid" | "contypid" => user_type.oid.0.into(),
        "enumsortorder" => Value::Real(label?.sort_order.into()),
        "enumlabel" => label?.name.as_str().into(),
        "conname" => check?.name.as_str().into(),
        "connamespace" => catalog.types.find(user_type.oid.0)?.schema_oid.into(),
        "contype" => "c".into(),
        "convalidated" | "conislocal" => true.into(),
        "conbin" => encode_node_tree(
            [&Expression {
                sql: String::new(),
                source: Some(check?.source.clone()),
            }],
            Some(Type::Bool),
            false,
        ),
        "confupdtype" | "confdeltype" | "confmatchtype" => " ".into(),
        _ => return None,
    })
}

/// PostgreSQL stores no default of NULL, unless a type modifier adds a conversion to it.
pub(super) fn find_shown_default(domain: &Domain) -> Option<Expression> {
    (domain.default.clone())
        .filter(|it| domain.base_type.get_modifier() >= 0 || !it.eq_ignore_ascii_case("NULL"))
        .map(Expression::from_source)
}

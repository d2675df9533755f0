//! `pg_type` and `pg_proc`.

use tenure_protocol::statement::TypeOid;
use tenure_sql_core::environment::Environment;
use tenure_sql_core::types::{RECORD, Type, find_element_type, find_type_definition};
use tenure_sql_core::value::Value;

use super::create_array;
use super::user_types::read_declared_type;
use crate::catalog::builtins::{
    ASCII_COLLATION_OID, BuiltinFunction, CATALOG_SCHEMA_OID, LANGUAGES, OWNER_OID,
};
use crate::catalog::deparse::deparse_expression;
use crate::catalog::names::Names;
use crate::catalog::objects::{Catalog, TypeEntry, TypeKind};

/// `array_in`, `array_out`, `array_recv` and `array_send`.
const ARRAY_FUNCTION_OIDS: [u32; 4] = [750, 751, 2400, 2401];
/// `array_subscript_handler`.
const ARRAY_SUBSCRIPT_OID: u32 = 6179;

pub(super) fn read_type<'a>(
    catalog: &'a Catalog,
    entry: &'a TypeEntry,
    name: &str,
    environment: &dyn Environment,
) -> Option<Value<'a>> {
    use TypeKind::*;
    let function_index = ["typinput", "typoutput", "typreceive", "typsend"]
        .iter()
        .position(|it| *it == name);
    Some(match (name, entry.kind) {
        ("oid", _) => entry.oid.into(),
        ("typname", _) => entry.name.as_str().into(),
        ("typnamespace", _) => entry.schema_oid.into(),
        ("typowner", _) => OWNER_OID.into(),
        ("typarray", _) => entry.array_oid.into(),
        ("typisdefined", _) => true.into(),
        ("typdelim", Declared { .. }) => ",".into(),
        // A dump uses `typdefaultbin`.
        ("typdefault", Declared { index }) => {
            let domain = catalog.declared_types[index].as_domain()?;
            let (default, target) = (
                super::user_types::find_shown_default(domain)?,
                Some(domain.base_type),
            );
            let text = deparse_expression(&default, &[], target, false, environment).text;
            Names::new(catalog, environment)
                .replace_bound_names(&text)
                .into()
        }
        (_, Declared { index }) => {
            return read_declared_type(
                catalog,
                &catalog.declared_types[index],
                name,
                function_index,
            );
        }
        ("typtypmod", _) => Value::Integer(-1),
        ("typtype", Builtin(definition)) => definition.kind.into(),
        ("typcategory", Builtin(definition)) => definition.category.into(),
        ("typdelim", Builtin(definition)) => definition.delimiter.into(),
        ("typelem", Builtin(definition)) => definition.element_oid.into(),
        ("typispreferred", Builtin(definition)) => definition.is_preferred.into(),
        ("typcollation", Builtin(definition)) => definition.collation_oid.into(),
        (_, Builtin(definition)) if let Some(index) = function_index => {
            definition.function_oids[index].into()
        }
        ("typtype", Array { element_oid }) => {
            if element_oid == RECORD.0 { "p" } else { "b" }.into()
        }
        ("typcategory", Array { element_oid }) => {
            if element_oid == RECORD.0 { "P" } else { "A" }.into()
        }
        ("typelem", Array { element_oid }) => element_oid.into(),
        ("typsubscript", Array { .. }) => ARRAY_SUBSCRIPT_OID.into(),
        ("typcollation", Array { element_oid }) => find_type_definition(TypeOid(element_oid))?
            .collation_oid
            .into(),
        ("typdelim", Array { element_oid })
            if let Some(element) = find_type_definition(TypeOid(element_oid)) =>
        {
            element.delimiter.into()
        }
        (_, Array { .. }) if let Some(index) = function_index => ARRAY_FUNCTION_OIDS[index].into(),
        ("typtype", Row { .. }) => "c".into(),
        ("typcategory", Row { .. }) => "C".into(),
        ("typrelid", Row { relation_oid }) => relation_oid.into(),
        (_, Row { .. }) if let Some(index) = function_index => {
            find_type_definition(RECORD)?.function_oids[index].into()
        }
        ("typdelim", _) => ",".into(),
        _ => return read_storage_property(TypeOid(entry.oid), name.strip_prefix("typ")?),
    })
}

/// Reads one of the columns that `pg_attribute` copies from `pg_type`. `property` is its name without the prefix.
pub(super) fn read_storage_property(type_oid: TypeOid, property: &str) -> Option<Value<'static>> {
    let definition = find_type_definition(type_oid);
    Some(match property {
        "len" => Value::Integer(definition.map_or(-1, |it| it.size.into())),
        "byval" => definition.is_some_and(|it| it.is_passed_by_value).into(),
        "storage" => definition.map_or("x", |it| it.storage).into(),
        "align" if let Some(definition) = definition => definition.alignment.into(),
        "align" => {
            let element = find_element_type(type_oid).and_then(find_type_definition);
            if element.is_some_and(|it| it.alignment != "d") {
                "i"
            } else {
                "d"
            }
            .into()
        }
        _ => return None,
    })
}

pub(super) fn get_collation_oid(data_type: Type, has_ascii_collation: bool) -> u32 {
    match has_ascii_collation {
        true => ASCII_COLLATION_OID,
        false => find_type_definition(data_type.get_element_type().unwrap_or(data_type).get_oid())
            .map_or(0, |it| it.collation_oid),
    }
}

pub(super) fn read_function(function: &BuiltinFunction, name: &str) -> Option<Value<'static>> {
    Some(match name {
        "oid" => function.oid.into(),
        "proname" | "prosrc" => function.name.into(),
        "pronamespace" => CATALOG_SCHEMA_OID.into(),
        "proowner" => OWNER_OID.into(),
        "prolang" => LANGUAGES[0].0.into(),
        "procost" => Value::Real(1.0),
        "prokind" => function.kind.into(),
        "proisstrict" => function.is_strict.into(),
        "proretset" => function.returns_set.into(),
        "provolatile" => function.volatility.into(),
        "proparallel" => "s".into(),
        "pronargs" => function.argument_types.len().into(),
        "prorettype" => function.result_type.into(),
        "proargtypes" => create_array(0, function.argument_types.iter().copied()),
        _ => return None,
    })
}

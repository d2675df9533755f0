//! `pg_constraint`, `pg_trigger` and `pg_depend`.

use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::create_array;
use super::routines::read_function_trigger;
use crate::catalog::definitions::encode_node_tree;
use crate::catalog::objects::{Catalog, ConstraintBody, ConstraintEntry, Dependency, TriggerEntry};
use crate::catalog::tables::get_class_oid;

pub(super) fn read_constraint<'a>(
    catalog: &Catalog,
    constraint: &'a ConstraintEntry,
    name: &str,
) -> Option<Value<'a>> {
    use ConstraintBody::*;
    let table = &catalog.relations[constraint.table_index];
    Some(match (name, &constraint.body) {
        ("oid", _) => constraint.oid.into(),
        ("conname", _) => constraint.name.as_str().into(),
        ("connamespace", _) => table.schema_oid.into(),
        ("conrelid", _) => table.oid.into(),
        ("conindid", _) => constraint.index_oid.into(),
        ("contype", PrimaryKey) => "p".into(),
        ("contype", Unique) => "u".into(),
        ("contype", Check(_)) => "c".into(),
        ("contype", Foreign { .. }) => "f".into(),
        ("convalidated", _) => constraint.is_validated.into(),
        ("conislocal", _) => true.into(),
        ("connoinherit", _) => constraint.is_no_inherit.into(),
        ("conkey", _) if !constraint.column_numbers.is_empty() => {
            create_array(1, constraint.column_numbers.iter().copied())
        }
        ("conbin", Check(condition)) => encode_node_tree([condition], Some(Type::Bool), true),
        ("condeferrable", Foreign { key, .. }) => key.is_deferrable.into(),
        ("condeferred", Foreign { key, .. }) => key.is_deferred.into(),
        ("confrelid", Foreign { parent_oid, .. }) => (*parent_oid).into(),
        ("confkey", Foreign { parent_numbers, .. }) => {
            create_array(1, parent_numbers.iter().copied())
        }
        ("confupdtype", Foreign { key, .. }) => encode_action(key.on_update).into(),
        ("confdeltype", Foreign { key, .. }) => encode_action(key.on_delete).into(),
        ("confmatchtype", Foreign { key, .. }) if key.is_match_full => "f".into(),
        ("confmatchtype", Foreign { .. }) => "s".into(),
        ("confupdtype" | "confdeltype" | "confmatchtype", _) => " ".into(),
        _ => return None,
    })
}

fn encode_action(action: &str) -> &'static str {
    match action {
        "RESTRICT" => "r",
        "CASCADE" => "c",
        "SET NULL" => "n",
        "SET DEFAULT" => "d",
        _ => "a",
    }
}

pub(super) fn read_trigger<'a>(
    catalog: &Catalog,
    trigger: &'a TriggerEntry,
    name: &str,
) -> Option<Value<'a>> {
    Some(match name {
        _ if let Some(stub) = &trigger.stub
            && let Some(value) =
                read_function_trigger(stub, catalog.relations.find(trigger.table_oid)?, name) =>
        {
            value
        }
        "oid" => trigger.oid.into(),
        "tgname" => trigger.name.as_str().into(),
        "tgrelid" => trigger.table_oid.into(),
        "tgenabled" => "O".into(),
        "tgtype" => encode_trigger_type(&trigger.sql).into(),
        "tgattr" => create_array::<i64>(0, []),
        "tgargs" => Value::Blob(Vec::new().into()),
        _ => return None,
    })
}

/// Every trigger runs for each row, and without a timing before the event.
fn encode_trigger_type(sql: &str) -> u32 {
    const FOR_EACH_ROW: u32 = 1;
    const BEFORE: u32 = 2;
    const KEYWORD_BITS: [(&str, u32); 5] = [
        ("AFTER", BEFORE),
        ("INSTEAD", BEFORE | 64),
        ("INSERT", 4),
        ("DELETE", 8),
        ("UPDATE", 16),
    ];
    let tokens = Lexer::for_stored(sql)
        .skip(3)
        .take_while(|token| !token.matches_text("ON"));
    let keywords =
        tokens.filter_map(|token| KEYWORD_BITS.iter().find(|it| token.matches_text(it.0)));
    keywords.fold(FOR_EACH_ROW | BEFORE, |bits, keyword| bits ^ keyword.1)
}

pub(super) fn read_dependency(dependency: &Dependency, name: &str) -> Option<Value<'static>> {
    Some(match name {
        "classid" => get_class_oid(dependency.dependent.0).into(),
        "objid" => dependency.dependent.1.into(),
        "refclassid" => get_class_oid(dependency.referenced.0).into(),
        "refobjid" => dependency.referenced.1.into(),
        "refobjsubid" => dependency.column_number.into(),
        "deptype" => dependency.kind.into(),
        _ => return None,
    })
}

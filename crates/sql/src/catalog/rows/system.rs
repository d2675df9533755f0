//! The small tables: the database, its role, schemas, comments, extensions, collations and access methods.

use tenure_sql_core::environment::Environment;
use tenure_sql_core::text_search::Configuration;
use tenure_sql_core::value::Value;

use super::RowKey;
use crate::catalog::builtins::{PUBLIC_SCHEMA_OID, *};
use crate::catalog::definitions::format_privileges;
use crate::catalog::objects::{Catalog, CommentTarget, ExtensionEntry};

pub(super) fn read_database(
    catalog: &Catalog,
    name: &str,
    environment: &dyn Environment,
) -> Option<Value<'static>> {
    Some(match name {
        "oid" => DATABASE_OID.into(),
        "datname" => environment.get_database_name().into(),
        "datdba" => OWNER_OID.into(),
        "encoding" => UTF8_ENCODING.into(),
        "datlocprovider" => "c".into(),
        "datfrozenxid" | "datminmxid" => "0".into(),
        "dattablespace" => DEFAULT_TABLESPACE_OID.into(),
        "datcollate" | "datctype" => "C.UTF-8".into(),
        "datacl" if catalog.is_connect_revoked => {
            let owner = environment.get_user_name();
            let items = [(false, "T"), (true, "CTc")];
            super::create_array(
                1,
                items.map(|(is_for_owner, it)| format_privileges(&owner, is_for_owner, it)),
            )
        }
        "datallowconn" => true.into(),
        "datconnlimit" => Value::Integer(-1),
        _ => return None,
    })
}

pub(super) fn read_role(name: &str, environment: &dyn Environment) -> Option<Value<'static>> {
    Some(match name {
        "oid" => OWNER_OID.into(),
        "rolname" => environment.get_user_name().into(),
        "rolinherit" | "rolcanlogin" => true.into(),
        "rolconnlimit" => Value::Integer(-1),
        _ => return None,
    })
}

/// For a table of which Tenure fills only the OID, the name and the owner.
pub(super) fn read_named_object<'a>(
    (oid, object_name): (u32, &'a str),
    name: &str,
) -> Option<Value<'a>> {
    Some(match name {
        "oid" => oid.into(),
        _ if name.ends_with("name") => object_name.into(),
        _ if name.ends_with("owner") => OWNER_OID.into(),
        _ => return None,
    })
}

pub(super) fn read_access_method(index: usize, name: &str) -> Option<Value<'static>> {
    let (oid, method_name, handler_oid) = ACCESS_METHODS[index];
    match name {
        "amhandler" => Some(handler_oid.into()),
        "amtype" => Some(if oid == HEAP_OID { "t" } else { "i" }.into()),
        _ => read_named_object((oid, method_name), name),
    }
}

/// The first collation is the database's default.
pub(super) fn read_collation(index: usize, name: &str) -> Option<Value<'static>> {
    Some(match name {
        "collnamespace" => CATALOG_SCHEMA_OID.into(),
        "collprovider" => if index == 0 { "d" } else { "c" }.into(),
        "collisdeterministic" => true.into(),
        "collencoding" => Value::Integer(-1),
        "collcollate" | "collctype" if index > 0 => COLLATIONS[index].1.into(),
        _ => return read_named_object(COLLATIONS[index], name),
    })
}

pub(super) fn read_search_configuration(
    configuration: Configuration,
    name: &str,
) -> Option<Value<'static>> {
    const DEFAULT_PARSER_OID: u32 = 3722;
    match name {
        "cfgnamespace" => Some(CATALOG_SCHEMA_OID.into()),
        "cfgparser" => Some(DEFAULT_PARSER_OID.into()),
        _ => read_named_object((configuration as u32, configuration.get_name()), name),
    }
}

pub(super) fn read_extension<'a>(extension: &'a ExtensionEntry, name: &str) -> Option<Value<'a>> {
    Some(match name {
        "extnamespace" => PUBLIC_SCHEMA_OID.into(),
        "extrelocatable" => true.into(),
        "extversion" => extension.version.as_str().into(),
        _ => return read_named_object((extension.oid, &extension.name), name),
    })
}

/// The database is the only object that PostgreSQL would share between databases.
pub(super) fn list_comments(catalog: &Catalog, is_shared: bool) -> Vec<RowKey> {
    let indexes = (0..catalog.comments.len())
        .filter(|index| (catalog.comments[*index].0.0 == DATABASE_OID) == is_shared);
    indexes.map(|index| (index, 0)).collect()
}

pub(super) fn read_comment<'a>(
    (target, text): &'a (CommentTarget, String),
    name: &str,
) -> Option<Value<'a>> {
    Some(match name {
        "objoid" => target.0.into(),
        "classoid" => target.1.into(),
        "objsubid" => target.2.into(),
        "description" => text.as_str().into(),
        _ => return None,
    })
}

pub(super) fn read_schema<'a>(
    (oid, schema): &'a (u32, String),
    name: &str,
    environment: &dyn Environment,
) -> Option<Value<'a>> {
    match name {
        "nspacl" if *oid == PUBLIC_SCHEMA_OID => {
            let owner = environment.get_user_name();
            Some(super::create_array(
                1,
                [
                    format_privileges(&owner, true, "UC"),
                    format_privileges(&owner, false, "U"),
                ],
            ))
        }
        _ => read_named_object((*oid, schema), name),
    }
}

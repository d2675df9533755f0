//! `COMMENT ON`.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::decode_string;
use tenure_sql_core::search_path::PUBLIC_SCHEMA;
use tenure_sql_core::value::Value;

use super::extension::get_extension_key;
use super::names::{create_missing_error, find_key_table, find_object, get_relation};
use super::script::Script;
use super::statistics_objects::find_statistics;
use super::types::get_type;
use crate::schema::definition::{Parser, QualifiedName};
use crate::schema::stored_catalog::{EntryKey, EntryKind};
use crate::schema::{Namespace, ObjectKind, Schema, join_stored_name, split_stored_name};

const OBJECT_KINDS: &[&str] = &[
    "TYPE",
    "DOMAIN",
    "TABLE",
    "VIEW",
    "MATERIALIZED VIEW",
    "COLUMN",
    "INDEX",
    "CONSTRAINT",
    "TRIGGER",
    "SEQUENCE",
    "SCHEMA",
    "DATABASE",
    "EXTENSION",
    "STATISTICS",
];

pub(super) fn set_comment(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    parser.expect("ON")?;
    if super::is_at_routine(parser) {
        return super::routine::set_routine_comment(parser, script);
    }
    let kind = (parser.take_phrase(OBJECT_KINDS)).map_err(|_| {
        create_unsupported_error("COMMENT on this kind of object", "Remove the statement.")
    })?;
    let mut member = None;
    if matches!(kind, "CONSTRAINT" | "TRIGGER") {
        member = Some(parser.take_new_name()?);
        parser.expect("ON")?;
    }
    let mut path = vec![parser.take_new_name()?];
    while parser.accept(".") {
        path.push(parser.take_new_name()?);
    }
    let member = member
        .or_else(|| path.pop_if(|_| kind == "COLUMN"))
        .unwrap_or_default();
    parser.expect("IS")?;
    let comment = match parser.accept("NULL") {
        true => None,
        false => Some(decode_string(&parser.take_if(|token| token.is_string())?)?),
    };
    parser.expect_end()?;
    let name = match &path[..] {
        [name] => parser.apply_search_path(QualifiedName::new(None, name.clone()))?,
        [schema, name] => QualifiedName::new(Some(schema), name.clone()),
        _ => {
            return Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                "the name has too few or too many qualifiers",
            ));
        }
    };
    let key = match kind {
        "TYPE" | "DOMAIN" => EntryKey::for_type(&*get_type(
            script.session_schema,
            &Vec::from_iter(path.into_iter().map(|it| it.text)),
            kind == "DOMAIN",
        )?),
        "SCHEMA" | "DATABASE" | "EXTENSION" => get_unqualified_key(script.schema, kind, &path[0])?,
        _ => match get_key(script.schema, kind, &name, &member)? {
            (Namespace::Main, key) => key,
            (Namespace::Temp, _) => {
                return Err(create_unsupported_error(
                    "COMMENT on a temp object",
                    "Remove the statement.",
                ));
            }
        },
    };
    if key.kind == EntryKind::Builtin {
        key.render_creation("")
            .into_iter()
            .for_each(|edit| script.edit_catalog(Namespace::Main, edit));
    }
    script.edit_catalog(
        Namespace::Main,
        key.render_comment_change(comment.as_deref().filter(|text| !text.is_empty())),
    );
    Ok(())
}

fn get_unqualified_key(schema: Schema<'_>, kind: &str, name: &str) -> Result<EntryKey, SqlError> {
    match kind {
        "EXTENSION" => get_extension_key(schema, name),
        "SCHEMA" if name == PUBLIC_SCHEMA => {
            Ok(EntryKey::new(EntryKind::Builtin, "", "pg_namespace"))
        }
        "SCHEMA" => schema
            .check_schema_exists(Some(name))
            .map(|()| EntryKey::for_relation(&join_stored_name(Some(name), ""))),
        _ if schema.query_rows("SELECT current_database()", &[])? == [[Value::from(name)]] => {
            Ok(EntryKey::new(EntryKind::Builtin, "", "pg_database"))
        }
        _ => Err(create_missing_error(
            SqlState::INVALID_CATALOG_NAME,
            "database",
            name,
        )),
    }
}

/// `member` is the name of a column, constraint or trigger of the relation `name`.
fn get_key(
    schema: Schema<'_>,
    kind: &str,
    name: &QualifiedName,
    member: &Identifier,
) -> Result<(Namespace, EntryKey), SqlError> {
    let create_error = || create_missing_error(SqlState::UNDEFINED_TABLE, "relation", &name.name);
    let get_object = |kind| find_object(schema, kind, name, true)?.ok_or_else(create_error);
    let (object, entry_kind, entry_name) = match kind {
        "TABLE" | "MATERIALIZED VIEW" => {
            let table = get_object(ObjectKind::Table)?;
            super::materialized_view::check_table_kind(&table, kind != "TABLE")?;
            (table, EntryKind::Relation, String::new())
        }
        "VIEW" => (
            get_object(ObjectKind::View)?,
            EntryKind::Relation,
            String::new(),
        ),
        "SEQUENCE" => schema
            .get_sequence(name)
            .map(|it| (it.object, EntryKind::Sequence, it.sequence.name))?,
        "STATISTICS" => (find_statistics(schema, name, false)?.ok_or_else(create_error))
            .map(|index| (index.clone(), EntryKind::Index, index.name))?,
        "INDEX" => match find_key_table(schema, name.namespace, &name.name)? {
            Some(table) => (table, EntryKind::Index, name.name.text.clone()),
            None => get_object(ObjectKind::Index)
                .map(|index| (index.clone(), EntryKind::Index, index.name))?,
        },
        _ => return get_member_key(schema, kind, name, member),
    };
    Ok((
        object.namespace,
        EntryKey::new(
            entry_kind,
            &object.table_name,
            split_stored_name(&entry_name).1,
        ),
    ))
}

fn get_member_key(
    schema: Schema<'_>,
    kind: &str,
    name: &QualifiedName,
    member: &Identifier,
) -> Result<(Namespace, EntryKey), SqlError> {
    let relation = get_relation(schema, name)?;
    let (entry_kind, state) = match kind {
        "COLUMN" => (EntryKind::Column, SqlState::UNDEFINED_COLUMN),
        "CONSTRAINT" => (EntryKind::Constraint, SqlState::UNDEFINED_OBJECT),
        _ => (EntryKind::Trigger, SqlState::UNDEFINED_OBJECT),
    };
    let column = relation
        .find_column(member)
        .filter(|_| entry_kind == EntryKind::Column);
    let key = EntryKey::new(
        entry_kind,
        &relation.name,
        column.map_or(member, |index| &relation.columns[index].name),
    );
    match schema.has_member(relation.namespace, &key)? {
        true => Ok((relation.namespace, key)),
        false => Err(create_missing_error(
            state,
            &kind.to_ascii_lowercase(),
            member,
        )),
    }
}

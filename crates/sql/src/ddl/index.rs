//! `CREATE INDEX`, `ALTER INDEX` and `DROP INDEX`.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::lexer::Kind;

use super::dependencies::{create_dependency_error, describe_constraint};
use super::drop::find_objects;
use super::names::{NewName, create_missing_error, find_key_table, find_object};
use super::script::Script;
use super::table::TableEditor;
use crate::schema::definition::{IndexDefinition, Parser, QualifiedName};
use crate::schema::stored_catalog::EntryKind;
use crate::schema::{ObjectKind, StoredObject, join_table_schema, split_stored_name};

pub(super) fn create_index(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_unique: bool,
) -> Result<(), SqlError> {
    parser.accept("CONCURRENTLY");
    let new_name = (!parser.is_at("ON")).then(|| NewName::parse_for_table_member(parser, false));
    let mut new_name = new_name.transpose()?;
    parser.expect("ON")?;
    parser.accept("ONLY");
    let mut table_name = parser.take_qualified_name()?;
    // SQLite qualifies the index, and PostgreSQL the table.
    table_name.namespace = table_name
        .namespace
        .or(new_name.as_ref().and_then(|it| it.namespace));
    let (body, schema) = (parser.take_index_body()?, script.schema);
    parser.expect_end()?;
    let mut editor = TableEditor::open_by_name(script, &table_name)?;
    if let Some(new_name) = &mut new_name {
        new_name.namespace = Some(editor.get_namespace());
        new_name.name.text = join_table_schema(&table_name.name, &new_name.name);
        if !new_name.check_available(schema)? {
            return Ok(());
        }
    }
    let name = new_name.map(|new_name| new_name.name).unwrap_or_default();
    editor.add_index(IndexDefinition {
        name: split_stored_name(&name).1.to_owned(),
        ignores_case: name.ignores_case,
        is_unique,
        ..body
    })?;
    editor.finish()
}

pub(super) fn alter_index(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF EXISTS");
    let name = parser.take_qualified_name()?;
    let new_name = (parser.accept("RENAME TO").then(|| parser.take_new_name())).transpose()?;
    // These options affect no result.
    if new_name.is_none() && parser.accept_any(&["ALTER COLUMN", "ALTER"]) {
        parser.take_if(|token| token.kind == Kind::Number)?;
        parser.expect("SET STATISTICS")?;
        parser.take_option_value()?;
    } else if new_name.is_none() {
        parser.skip_storage_clause("SET")?;
        parser.skip_storage_clause("RESET")?;
    }
    parser.expect_end()?;
    let object = match find_key_table(script.schema, name.namespace, &name.name)? {
        None => find_object(script.schema, ObjectKind::Index, &name, is_optional)?,
        table => table,
    };
    let Some((object, new_name)) = object.zip(new_name) else {
        return Ok(());
    };
    let mut editor = TableEditor::open_by_name(script, &get_table_name(&object))?;
    let own_name = Identifier {
        text: split_stored_name(&name.name).1.to_owned(),
        ..name.name
    };
    editor.rename_constraint_or_index(&own_name, new_name, EntryKind::Index)?;
    editor.finish()
}

pub(super) fn drop_indexes(
    script: &mut Script<'_>,
    names: &[QualifiedName],
    is_optional: bool,
    cascades: bool,
) -> Result<(), SqlError> {
    let create_constraint_error = |name: &str, table_name: &str| {
        create_dependency_error(
            &format!("index \"{name}\""),
            &describe_constraint(name, table_name),
        )
        .with_hint("Use ALTER TABLE ... DROP CONSTRAINT.")
    };
    for name in names {
        if let Some(table) = find_key_table(script.schema, name.namespace, &name.name)? {
            return Err(create_constraint_error(&name.name, &table.name));
        }
    }
    let mut objects = find_objects(script.schema, ObjectKind::Index, names, is_optional)?;
    while let Some(table_name) = objects.first().map(get_table_name) {
        let mut editor = TableEditor::open_by_name(script, &table_name)?;
        for object in objects.extract_if(.., |object| get_table_name(object) == table_name) {
            let index = IndexDefinition::parse_stored(&object.sql)?;
            if index.options.is_statistics_object() && is_optional {
                continue;
            } else if index.options.is_statistics_object() {
                return Err(create_missing_error(
                    SqlState::UNDEFINED_OBJECT,
                    "index",
                    &index.name,
                ));
            } else if index.constraint.is_some() && !index.is_legacy {
                return Err(create_constraint_error(&index.name, &index.table_name));
            }
            editor.drop_index(&index.name.into(), cascades)?;
        }
        editor.finish()?;
    }
    Ok(())
}

pub(super) fn get_table_name(object: &StoredObject) -> QualifiedName {
    QualifiedName {
        namespace: Some(object.namespace),
        name: object.table_name.clone().into(),
    }
}

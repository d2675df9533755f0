//! `CREATE`, `ALTER` and `DROP STATISTICS`.
//!
//! Such an object changes no result, and only the catalog shows it. It is stored as an index without entries, so it
//! follows the changes of its table.

use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql_core::errors::{abbreviate_text, create_unsupported_error};
use tenure_sql_core::identifier::Identifier;

use super::index::get_table_name;
use super::names::{NewName, create_missing_error, find_object, skip_owner};
use super::script::Script;
use super::table::TableEditor;
use crate::schema::definition::{IndexDefinition, IndexOptions, Parser, QualifiedName};
use crate::schema::stored_catalog::EntryKind;
use crate::schema::{ObjectKind, Schema, StoredObject, join_table_schema, split_stored_name};

/// In PostgreSQL's order.
const KINDS: [&str; 3] = ["ndistinct", "dependencies", "mcv"];
const MAX_KEY_COUNT: usize = 8;

fn take_kinds(parser: &mut Parser<'_>) -> Result<Vec<String>, SqlError> {
    let names = parser.take_optional_names()?;
    if let Some(name) = names.iter().find(|it| !KINDS.contains(&&*it.text)) {
        let message = format!("unrecognized statistics kind \"{}\"", abbreviate_text(name));
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
    }
    let kinds = KINDS
        .into_iter()
        .filter(|kind| names.iter().any(|it| it.text == *kind));
    let kinds = Vec::from_iter(kinds.map(str::to_owned));
    Ok(if kinds.len() == KINDS.len() {
        Vec::new()
    } else {
        kinds
    })
}

fn check_keys(definition: &IndexDefinition) -> Result<(), SqlError> {
    let keys = &definition.keys;
    let (state, message) = match &keys[..] {
        [key] if key.get_column_name().is_some() => (
            SqlState::INVALID_OBJECT_DEFINITION,
            "extended statistics require at least 2 columns",
        ),
        _ if keys.len() > MAX_KEY_COUNT => (
            SqlState::TOO_MANY_COLUMNS,
            "cannot have more than 8 columns in statistics",
        ),
        _ if (1..keys.len()).any(|index| keys[..index].contains(&keys[index])) => (
            SqlState::DUPLICATE_COLUMN,
            "duplicate column name in statistics definition",
        ),
        _ => return Ok(()),
    };
    Err(SqlError::new(state, message))
}

pub(super) fn create_statistics(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let has_name = !parser.is_at("ON") && !parser.is_at("(");
    let new_name = has_name.then(|| NewName::parse_for_table_member(parser, false));
    let (new_name, options) = (
        new_name.transpose()?,
        IndexOptions::for_statistics(take_kinds(parser)?),
    );
    parser.expect("ON")?;
    let keys = parser.take_list(Parser::take_statistics_key)?;
    parser.expect("FROM")?;
    let (table_name, schema) = (parser.take_qualified_name()?, script.schema);
    parser.expect_end()?;
    schema.require_version(ClusterVersion(7), "CREATE STATISTICS")?;
    let mut definition = IndexDefinition {
        keys,
        options,
        ..IndexDefinition::default()
    };
    let mut editor = TableEditor::open_by_name(script, &table_name)?;
    check_keys(&definition)?;
    if let Some(mut new_name) = new_name {
        definition.name = split_stored_name(&new_name.name).1.to_owned();
        let stored_name = join_table_schema(&editor.object.name, &definition.name);
        if new_name.namespace.is_some() && new_name.name.text != stored_name {
            let feature = "a statistics object in another schema than its table";
            return Err(create_unsupported_error(feature, "Omit the schema."));
        }
        (new_name.namespace, new_name.name.text) = (Some(editor.get_namespace()), stored_name);
        let name = QualifiedName {
            namespace: new_name.namespace,
            name: new_name.name.clone(),
        };
        if find_statistics(schema, &name, true)?.is_some() {
            let message = format!("statistics object \"{}\" already exists", definition.name);
            return (new_name.is_optional.then_some(()))
                .ok_or(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        }
        new_name.is_optional = true;
        if !new_name.check_available(schema)? {
            let feature = "a statistics object with the name of a relation";
            return Err(create_unsupported_error(feature, "Choose another name."));
        }
    }
    editor.add_index(definition)?;
    editor.finish()
}

/// Returns the index that stands for the object `name`. If `is_optional` is false, it must exist.
pub(super) fn find_statistics(
    schema: Schema<'_>,
    name: &QualifiedName,
    is_optional: bool,
) -> Result<Option<StoredObject>, SqlError> {
    match find_object(schema, ObjectKind::Index, name, true) {
        Ok(Some(object)) if is_statistics_object(&object)? => Ok(Some(object)),
        Err(error) if error.state != SqlState::WRONG_OBJECT_TYPE => Err(error),
        _ if is_optional => Ok(None),
        _ => Err(create_missing_error(
            SqlState::UNDEFINED_OBJECT,
            "statistics object",
            &name.name,
        )),
    }
}

fn is_statistics_object(index: &StoredObject) -> Result<bool, SqlError> {
    Ok(IndexDefinition::parse_stored(&index.sql)?
        .options
        .is_statistics_object())
}

fn get_own_name(index: &StoredObject) -> Identifier {
    split_stored_name(&index.name).1.to_owned().into()
}

pub(super) fn alter_statistics(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF EXISTS");
    let name = parser.take_qualified_name()?;
    let new_name = (parser.accept("RENAME TO").then(|| parser.take_new_name())).transpose()?;
    if new_name.is_none() && !skip_owner(parser)? {
        parser.expect("SET STATISTICS")?;
        parser.take_option_value()?;
    }
    parser.expect_end()?;
    let Some((index, new_name)) = find_statistics(script.schema, &name, is_optional)?.zip(new_name)
    else {
        return Ok(());
    };
    let mut editor = TableEditor::open_by_name(script, &get_table_name(&index))?;
    editor.rename_constraint_or_index(&get_own_name(&index), new_name, EntryKind::Index)?;
    editor.finish()
}

pub(super) fn drop_statistics(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF EXISTS");
    let names = parser.take_list(Parser::take_qualified_name)?;
    parser.accept_any(&["CASCADE", "RESTRICT"]);
    parser.expect_end()?;
    for name in names {
        if let Some(index) = find_statistics(script.schema, &name, is_optional)? {
            let mut editor = TableEditor::open_by_name(script, &get_table_name(&index))?;
            editor.drop_index(&get_own_name(&index), false)?;
            editor.finish()?;
        }
    }
    Ok(())
}

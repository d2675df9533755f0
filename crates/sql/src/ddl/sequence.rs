//! `CREATE SEQUENCE`, `ALTER SEQUENCE` and `DROP SEQUENCE`, as far as they describe a serial column.
//!
//! `pg_dump` creates a sequence, gives it to a column, and then makes it that column's default. Until the
//! second step the sequence is a placeholder, and after it a part of the column's definition.

use tenure_protocol::{SqlError, SqlState};

use super::drop::{accept_cascade, drop_object};
use super::names::{NewName, skip_owner};
use super::script::Script;
use super::table::TableEditor;
use super::take_change;
use crate::errors::create_unsupported_error;
use crate::schema::definition::{Parser, Placeholder, QualifiedName, SequenceOptions};
use crate::schema::{Namespace, StoredObject, StoredSequence, split_stored_name};

const OTHER_CHANGE: &str = "this form of ALTER SEQUENCE";

enum SequenceChange {
    Owner,
    Name(String),
    OwnerColumn(QualifiedName, String),
    Options(SequenceOptions),
}

pub(super) fn create_sequence(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_temp: bool,
) -> Result<(), SqlError> {
    let new_name = NewName::parse(parser, is_temp)?;
    let mut sequence = parser.take_sequence_options(false)?.sequence;
    sequence.name = split_stored_name(&new_name.name).1.to_owned();
    let owner = take_owner_column(parser, &new_name.name)?;
    parser.expect_end()?;
    if new_name.get_namespace() == Namespace::Temp {
        return Err(create_sequence_error("a temp sequence"));
    }
    match owner {
        _ if !new_name.check_available(script.schema)? => Ok(()),
        Some((table, column)) => {
            TableEditor::open_by_name(script, &table)?.attach_sequence(&column, sequence)
        }
        None => script.create_placeholder(&new_name.name, Placeholder::Sequence(sequence)),
    }
}

pub(super) fn alter_sequence(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF EXISTS");
    let name = parser.take_qualified_name()?;
    let change = take_change(parser, |parser| take_sequence_change(parser, &name.name))?;
    if is_optional && script.schema.find_sequence(&name)?.is_none() {
        return Ok(());
    }
    let StoredSequence {
        object,
        column,
        sequence,
    } = script.schema.get_sequence(&name)?;
    match (change?, column) {
        (SequenceChange::Owner, _) => Ok(()),
        (SequenceChange::Name(new_name), Some(column)) => {
            rename_sequence(script, &object, &column.name, new_name)
        }
        (SequenceChange::Options(options), Some(column)) => {
            let mut editor = TableEditor::open(script, &object)?;
            editor.change_sequence(editor.get_column_index(&column.name)?, options)?;
            editor.finish()
        }
        (SequenceChange::OwnerColumn(table, column), None) => {
            drop_object(script, &object)?;
            TableEditor::open_by_name(script, &table)?.attach_sequence(&column, sequence)
        }
        _ => Err(create_sequence_error(OTHER_CHANGE)),
    }
}

pub(super) fn rename_sequence(
    script: &mut Script<'_>,
    table: &StoredObject,
    column_name: &str,
    new_name: String,
) -> Result<(), SqlError> {
    let mut editor = TableEditor::open(script, table)?;
    editor.set_sequence_name(editor.get_column_index(column_name)?, new_name)?;
    editor.finish()
}

fn take_sequence_change(
    parser: &mut Parser<'_>,
    sequence_name: &str,
) -> Result<SequenceChange, SqlError> {
    if skip_owner(parser)? {
        return Ok(SequenceChange::Owner);
    } else if parser.accept("RENAME TO") {
        return Ok(SequenceChange::Name(parser.take_new_name()?.text));
    } else if parser.is_at_phrase("OWNED BY NONE") {
        return Err(create_sequence_error(OTHER_CHANGE));
    } else if let Some((table, column)) = take_owner_column(parser, sequence_name)? {
        return Ok(SequenceChange::OwnerColumn(table, column));
    }
    let options = parser.take_sequence_options(true)?;
    match parser.is_at("OWNED") {
        true => Err(create_sequence_error(OTHER_CHANGE)),
        false => Ok(SequenceChange::Options(options)),
    }
}

pub(super) fn drop_sequences(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF EXISTS");
    let names = parser.take_list(Parser::take_qualified_name)?;
    accept_cascade(parser);
    parser.expect_end()?;
    for name in names {
        if !is_optional || script.schema.find_sequence(&name)?.is_some() {
            let stored = script.schema.get_sequence(&name)?;
            if stored.column.is_some() {
                let hint = "Drop the column's default or identity, which also drops the sequence.";
                return Err(create_unsupported_error(
                    "dropping a column's sequence",
                    hint,
                ));
            }
            drop_object(script, &stored.object)?;
        }
    }
    Ok(())
}

/// Consumes `OWNED BY table.column` if it comes next.
fn take_owner_column(
    parser: &mut Parser<'_>,
    sequence_name: &str,
) -> Result<Option<(QualifiedName, String)>, SqlError> {
    if parser.accept("OWNED BY NONE") || !parser.accept("OWNED BY") {
        return Ok(None);
    }
    let first_name = parser.take_name()?;
    parser.expect(".")?;
    let second_name = parser.take_name()?;
    let (table, column) = match parser.accept(".") {
        true => (
            QualifiedName::new(Some(&first_name), second_name),
            parser.take_name()?,
        ),
        false => (
            parser.apply_search_path(QualifiedName::new(None, first_name))?,
            second_name,
        ),
    };
    if split_stored_name(&table.name).0 != split_stored_name(sequence_name).0 {
        let message = "a sequence must be in the schema of the table that owns it";
        return Err(SqlError::new(
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
            message,
        ));
    }
    Ok(Some((table, column.text)))
}

pub(crate) fn create_sequence_error(feature: &str) -> SqlError {
    let hint = "A sequence can only be the default of the primary key that it is OWNED BY.";
    create_unsupported_error(feature, hint)
}

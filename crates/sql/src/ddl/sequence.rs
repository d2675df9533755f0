//! `CREATE SEQUENCE`, `ALTER SEQUENCE` and `DROP SEQUENCE`, as far as they describe a serial column.
//!
//! `pg_dump` creates a sequence, gives it to a column, and then makes it that column's default. Until the
//! second step the sequence is a placeholder, and after it a part of the column's definition.

use tenure_protocol::{SqlError, SqlState};

use super::drop::{accept_cascade, drop_object};
use super::names::{NewName, skip_owner};
use super::script::Script;
use super::table::TableEditor;
use crate::errors::create_unsupported_error;
use crate::schema::definition::{Parser, Placeholder, QualifiedName};
use crate::schema::{Namespace, StoredSequence, split_stored_name};

pub(super) fn create_sequence(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_temp: bool,
) -> Result<(), SqlError> {
    let new_name = NewName::parse(parser, is_temp)?;
    let mut sequence = parser.take_sequence_options(false)?.sequence;
    sequence.name = split_stored_name(&new_name.name).1.to_owned();
    let owner = take_owner_column(parser, &new_name.name)?;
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
    if is_optional && script.schema.find_sequence(&name)?.is_none() {
        return parser.take_until(&[";"]).map(drop);
    }
    let StoredSequence {
        object,
        column,
        sequence,
    } = script.schema.get_sequence(&name)?;
    if skip_owner(parser)? {
        return Ok(());
    }
    if let Some(column) = column {
        let mut editor = TableEditor::open(script, &object)?;
        let index = editor.get_column_index(&column.name)?;
        match parser.accept("RENAME TO") {
            true => editor.set_sequence_name(index, parser.take_new_name()?.text)?,
            false => editor.change_sequence(index, parser.take_sequence_options(true)?)?,
        }
        if !parser.is_at("OWNED") {
            return editor.finish();
        }
    } else if let Some((table, column)) = take_owner_column(parser, &name.name)? {
        drop_object(script, &object)?;
        return TableEditor::open_by_name(script, &table)?.attach_sequence(&column, sequence);
    }
    Err(create_sequence_error("this form of ALTER SEQUENCE"))
}

pub(super) fn drop_sequences(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF EXISTS");
    for name in parser.take_list(Parser::take_qualified_name)? {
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
    accept_cascade(parser);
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
        false => (QualifiedName::new(None, first_name), second_name),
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

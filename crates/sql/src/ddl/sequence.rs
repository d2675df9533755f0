//! `CREATE SEQUENCE`, `ALTER SEQUENCE` and `DROP SEQUENCE`.
//!
//! A sequence is a part of the definition of the column that owns it. One without an owner is a placeholder.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::quoting::quote_string;
use tenure_sql_core::types::Type;

use super::dependencies::create_dependency_error;
use super::drop::{accept_cascade, drop_object};
use super::names::{NewName, skip_owner};
use super::script::Script;
use super::table::TableEditor;
use super::take_change;
use super::types::drop_with_dependents;
use crate::schema::definition::{
    Identity, Parser, Placeholder, QualifiedName, Sequence, SequenceOptions,
};
use crate::schema::stored_catalog::EntryKind;
use crate::schema::{Namespace, StoredSequence, join_table_schema, split_stored_name};

/// A table and its column, or `None` for `OWNED BY NONE`.
type OwnerColumn = Option<(QualifiedName, String)>;

enum SequenceChange {
    Owner,
    Name(String),
    Options(SequenceOptions, Option<OwnerColumn>),
}

pub(super) fn create_sequence(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_temp: bool,
    is_unlogged: bool,
) -> Result<(), SqlError> {
    let new_name = NewName::parse(parser, is_temp)?;
    let (options, owner) = take_options(parser, &new_name.name, false)?;
    parser.expect_end()?;
    if new_name.get_namespace() == Namespace::Temp {
        return Err(create_unsupported_error(
            "a temp sequence",
            "Use a serial column of a temp table.",
        ));
    } else if !new_name.check_available(script.schema)? {
        return Ok(());
    }
    let mut sequence = options.create_sequence(Type::Int8)?;
    sequence.name = split_stored_name(&new_name.name).1.to_owned();
    sequence.data_type.get_or_insert(Type::Int8);
    sequence.is_unlogged = is_unlogged;
    let origin = sequence.choose_origin(Type::Int8, sequence.get_start());
    sequence.counter = Some(script.create_counter(Namespace::Main, origin)?);
    script.restart_target(&sequence.create_target(Type::Int8), sequence.get_start())?;
    store_sequence(script, &new_name.name, sequence, owner.flatten())
}

fn store_sequence(
    script: &mut Script<'_>,
    stored_name: &str,
    sequence: Sequence,
    owner: OwnerColumn,
) -> Result<(), SqlError> {
    let Some((table, column)) = owner else {
        return script.create_placeholder(stored_name, Placeholder::Sequence(sequence));
    };
    let editor = TableEditor::open_by_name(script, &table)?;
    match editor.get_namespace() {
        Namespace::Main => editor.attach_sequence(&column, sequence),
        Namespace::Temp => Err(create_schema_error()),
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
    let stored = script.schema.get_sequence(&name)?;
    let (options, owner) = match change? {
        SequenceChange::Owner => return Ok(()),
        SequenceChange::Name(new_name) => return rename_sequence(script, stored, new_name),
        SequenceChange::Options(options, owner) => (options, owner),
    };
    let StoredSequence {
        object,
        column,
        sequence: old,
    } = stored;
    let stored_name = join_table_schema(&object.name, &old.name);
    let Some(column) = column else {
        let mut sequence = old.clone();
        let mut next_value = sequence.change_options(&options, Type::Int8)?;
        // It is from before cluster version 5, and nothing has used it.
        if sequence.counter.is_none() && !options.is_empty() {
            let start = *next_value.get_or_insert(old.get_start());
            let origin = sequence.choose_origin(Type::Int8, start);
            sequence.counter = Some(script.create_counter(Namespace::Main, origin)?);
        }
        let [old_target, target] = [&old, &sequence].map(|it| it.create_target(Type::Int8));
        if let Some(value) = next_value {
            script.restart_target(&target, value)?;
        } else if target.increment != old_target.increment {
            script.convert_counter(&old_target, &target, 0)?;
        } else {
            script.verify_counter_bounds(&old_target, &target, 0)?;
        }
        drop_object(script, &object)?;
        store_sequence(script, &stored_name, sequence.clone(), owner.flatten())?;
        return script.update_sequence_uses(&old, &sequence, Type::Int8, None);
    };
    let mut editor = TableEditor::open(script, &object)?;
    match owner {
        None => {
            editor.change_sequence(editor.get_column_index(&column.name)?, &options)?;
            editor.finish()
        }
        Some(_) if !options.is_empty() => Err(create_unsupported_error(
            "changing a sequence's owner and its options at once",
            "Use two statements.",
        )),
        Some(Some((table, name))) if object.matches_name(&table.name) && name == column.name => {
            Ok(())
        }
        Some(owner) => {
            let sequence = editor.detach_sequence(&column.name)?;
            store_sequence(script, &stored_name, sequence, owner)
        }
    }
}

pub(super) fn rename_sequence(
    script: &mut Script<'_>,
    stored: StoredSequence,
    new_name: String,
) -> Result<(), SqlError> {
    let StoredSequence {
        object,
        column,
        sequence: old,
    } = stored;
    if let Some(column) = column {
        let mut editor = TableEditor::open(script, &object)?;
        editor.set_sequence_name(editor.get_column_index(&column.name)?, new_name)?;
        return editor.finish();
    }
    let stored_name = join_table_schema(&object.name, &new_name);
    (NewName {
        namespace: Some(object.namespace),
        name: stored_name.clone().into(),
        is_optional: false,
    })
    .check_available(script.schema)?;
    script.rename_member(&object, EntryKind::Sequence, &old.name, &new_name);
    drop_object(script, &object)?;
    let mut sequence = old.clone();
    sequence.name = new_name;
    store_sequence(script, &stored_name, sequence.clone(), None)?;
    script.update_sequence_uses(&old, &sequence, Type::Int8, None)
}

fn take_sequence_change(
    parser: &mut Parser<'_>,
    sequence_name: &str,
) -> Result<SequenceChange, SqlError> {
    if skip_owner(parser)? {
        return Ok(SequenceChange::Owner);
    } else if parser.accept("RENAME TO") {
        return Ok(SequenceChange::Name(parser.take_new_name()?.text));
    } else if parser.is_at("SET") {
        return Err(create_unsupported_error(
            "ALTER SEQUENCE ... SET",
            "Create another sequence.",
        ));
    }
    take_options(parser, sequence_name, true)
        .map(|(options, owner)| SequenceChange::Options(options, owner))
}

fn take_options(
    parser: &mut Parser<'_>,
    sequence_name: &str,
    can_restart: bool,
) -> Result<(SequenceOptions, Option<OwnerColumn>), SqlError> {
    let mut options = SequenceOptions::default();
    parser.take_sequence_options(&mut options, can_restart)?;
    let owner = parser
        .is_at("OWNED")
        .then(|| take_owner_column(parser, sequence_name))
        .transpose()?;
    parser.take_sequence_options(&mut options, can_restart)?;
    Ok((options, owner))
}

pub(super) fn drop_sequences(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF EXISTS");
    let names = parser.take_list(Parser::take_qualified_name)?;
    let cascades = accept_cascade(parser);
    parser.expect_end()?;
    for name in names {
        if is_optional && script.schema.find_sequence(&name)?.is_none() {
            continue;
        }
        let StoredSequence {
            object,
            column,
            sequence,
        } = script.schema.get_sequence(&name)?;
        (script.cascaded_counters).extend(sequence.counter.filter(|_| cascades).map(|it| it.name));
        match column {
            None => drop_object(script, &object)?,
            Some(column)
                if column.uses_sequence()
                    && !(cascades && column.identity == Some(Identity::Serial)) =>
            {
                return Err(create_dependency_error(
                    &format!("sequence \"{}\"", sequence.name),
                    &format!("column \"{}\"", column.name),
                ));
            }
            Some(column) => TableEditor::open(script, &object)?.drop_sequence(&column.name)?,
        }
    }
    Ok(())
}

/// Drops the defaults that use a sequence which `CASCADE` has dropped. As in PostgreSQL, a domain goes with its default.
pub(super) fn drop_cascaded_uses(script: &mut Script<'_>) -> Result<(), SqlError> {
    while let Some(counter_name) = script.cascaded_counters.pop() {
        let domains = script.list_domains_using(&counter_name)?;
        drop_with_dependents(script, domains, true)?;
        let (condition, usage) = (
            "type = 'table' AND instr(sql, ?1)",
            quote_string(&counter_name),
        );
        for table in script.pending.list_objects(condition, &[&usage])? {
            let mut editor = TableEditor::open(script, &table)?;
            editor.drop_parts(|text| text.contains(&usage))?;
            editor.finish()?;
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
        return Err(create_schema_error());
    }
    Ok(Some((table, column.text)))
}

fn create_schema_error() -> SqlError {
    SqlError::new(
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
        "a sequence must be in the schema of the table that owns it",
    )
}

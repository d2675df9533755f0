//! Drops routines, with the objects that call them.

use std::sync::Arc;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::routines::calls::{iter_routine_ids, render_routine_id};
use tenure_sql_core::types::{Domain, UserType};

use super::syntax::RoutineName;
use super::{ROUTINE_KINDS, check_standard_bodies, format_temp_view_name};
use crate::ddl::dependencies::create_dependency_error;
use crate::ddl::drop::{accept_cascade, add_dependent_views, drop_object};
use crate::ddl::script::Script;
use crate::ddl::table::TableEditor;
use crate::ddl::types::remove_domain_calls;
use crate::routines::{RoutineDefinition, StoredRoutine};
use crate::schema::definition::{ConstraintKind, Expression, Parser, TriggerDefinition};
use crate::schema::stored_catalog::ROW_TYPE_OFFSET;
use crate::schema::{Namespace, ObjectKind, Schema, StoredObject};

fn describe_routine(definition: &RoutineDefinition) -> String {
    format!(
        "{} \"{}\"",
        definition.get_noun(),
        definition.get_stored_name()
    )
}

pub(in crate::ddl) fn drop_routines(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let kind = parser.take_phrase(&ROUTINE_KINDS)?;
    let is_optional = parser.accept("IF EXISTS");
    let names = parser.take_list(RoutineName::parse)?;
    let cascades = accept_cascade(parser);
    parser.expect_end()?;
    names
        .iter()
        .try_for_each(|name| match name.get_routine(kind, script.session_schema) {
            Err(error)
                if is_optional
                    && [SqlState::UNDEFINED_FUNCTION, SqlState::UNDEFINED_OBJECT]
                        .contains(&error.state) =>
            {
                Ok(())
            }
            routine => drop_routine(script, &routine?, cascades),
        })
}

/// Drops the routines that satisfy `is_dependent`, because `target` is dropped. Without `cascades`, one is an error.
pub(in crate::ddl) fn drop_routines_where(
    script: &mut Script<'_>,
    target: &str,
    cascades: bool,
    is_dependent: impl Fn(&RoutineDefinition) -> bool,
) -> Result<(), SqlError> {
    let routines = script.schema.list_all_routines()?.into_iter();
    routines
        .filter(|it| is_dependent(&it.definition))
        .try_for_each(|routine| match cascades {
            true => drop_routine(script, &routine, true),
            false => Err(create_dependency_error(
                target,
                &describe_routine(&routine.definition),
            )),
        })
}

/// Drops the routines whose signatures name the row type of one of `relations`.
pub(in crate::ddl) fn drop_routines_of_relations(
    script: &mut Script<'_>,
    relations: &[StoredObject],
    cascades: bool,
) -> Result<(), SqlError> {
    let mut row_types = Vec::new();
    for relation in relations
        .iter()
        .filter(|it| matches!(it.kind, ObjectKind::Table | ObjectKind::View))
    {
        row_types.extend(
            script
                .schema
                .find_relation_oid(relation.namespace, &relation.name)?
                .map(|oid| TypeOid(oid + ROW_TYPE_OFFSET)),
        );
    }
    let Some(first) = relations.first().filter(|_| !row_types.is_empty()) else {
        return Ok(());
    };
    drop_routines_where(script, &first.to_string(), cascades, |it| {
        it.iter_named_types().any(|it| row_types.contains(&it))
    })?;
    relations
        .iter()
        .try_for_each(|it| check_standard_bodies(script, it, None))
}

/// Precedes a change to the fields of a composite type. A stored call reads those of its result by their indexes.
pub(in crate::ddl) fn check_no_stored_result(
    schema: Schema<'_>,
    type_oid: TypeOid,
) -> Result<(), SqlError> {
    let routines = schema.list_all_routines()?.into_iter();
    for routine in routines.filter(|it| it.definition.iter_named_types().any(|it| it == type_oid)) {
        if let Some(caller) = schema
            .list_objects("instr(sql, ?1)", &[&render_routine_id(routine.oid)])?
            .first()
        {
            let feature = format!(
                "changing the row type of {}, which {caller} calls,",
                describe_routine(&routine.definition)
            );
            return Err(create_unsupported_error(
                &feature,
                "Drop the caller, and create it again afterwards.",
            ));
        }
    }
    Ok(())
}

/// Like [`check_no_stored_result`], for the row type of `table`.
pub(in crate::ddl) fn check_no_stored_row(
    schema: Schema<'_>,
    table: &StoredObject,
) -> Result<(), SqlError> {
    let oid = schema.find_relation_oid(table.namespace, &table.name)?;
    oid.map_or(Ok(()), |oid| {
        check_no_stored_result(schema, TypeOid(oid + ROW_TYPE_OFFSET))
    })
}

/// Returns the domains whose default or check calls the routine with `oid`, other than those that `script` drops.
fn list_calling_domains(script: &Script<'_>, oid: u32) -> Result<Vec<Arc<UserType>>, SqlError> {
    let has_call = |domain: &Domain| {
        let mut texts = (domain.checks.iter().map(|it| &it.sql)).chain(&domain.default_sql);
        texts.any(|sql| iter_routine_ids(sql).any(|it| it == oid))
    };
    let mut types = script.schema.list_declared_types()?.to_vec();
    types.retain(|it| {
        it.as_domain().is_some_and(has_call) && !script.dropped_types.contains(&it.oid)
    });
    Ok(types)
}

/// Describes the first of [`list_calling_domains`].
pub(super) fn find_calling_domain(
    script: &Script<'_>,
    oid: u32,
) -> Result<Option<String>, SqlError> {
    Ok((list_calling_domains(script, oid)?.first()).map(|it| format!("domain \"{}\"", it.name)))
}

/// A trigger in SQLite's syntax has a copy of the defaults that it uses, and must not be dropped for those.
fn has_call_only_in_default(caller: &StoredObject, routine: &RoutineDefinition) -> bool {
    caller.kind == ObjectKind::Trigger
        && TriggerDefinition::parse_stored(&caller.sql).is_some_and(|trigger| {
            !Lexer::new(&trigger.source)
                .any(|it| it.is_name() && unquote_text(it.text).eq_ignore_ascii_case(&routine.name))
        })
}

fn drop_routine(
    script: &mut Script<'_>,
    routine: &Arc<StoredRoutine>,
    cascades: bool,
) -> Result<(), SqlError> {
    if !script.dropped_routines.insert(routine.oid) {
        return Ok(());
    }
    let description = describe_routine(&routine.definition);
    if cascades {
        for domain in list_calling_domains(script, routine.oid)? {
            remove_domain_calls(script, domain)?;
        }
    }
    let mut dependents =
        (script.pending).list_objects("instr(sql, ?1)", &[&render_routine_id(routine.oid)])?;
    if let (false, Some(dependent)) = (cascades, dependents.first()) {
        return Err(create_dependency_error(
            &description,
            &dependent.to_string(),
        ));
    }
    if !cascades && let Some(domain) = find_calling_domain(script, routine.oid)? {
        return Err(create_dependency_error(&description, &domain));
    }
    if let Some(trigger) = dependents
        .iter()
        .find(|it| has_call_only_in_default(it, &routine.definition))
    {
        return Err(create_unsupported_error(
            &format!("dropping {description} while {trigger} uses a default that calls it"),
            "Drop that default first.",
        ));
    }
    let tables = Vec::from_iter(dependents.extract_if(.., |it| it.kind == ObjectKind::Table));
    let (mut views, others): (Vec<_>, Vec<_>) = dependents
        .into_iter()
        .partition(|it| it.kind == ObjectKind::View);
    add_dependent_views(script.schema, &mut views, true)?;
    others
        .iter()
        .chain(views.iter().rev())
        .try_for_each(|it| drop_object(script, it))?;
    tables
        .iter()
        .try_for_each(|table| remove_dropped_calls(script, table))?;
    drop_routines_of_relations(script, &views, true)?;
    match routine.get_namespace() {
        Namespace::Temp => {
            script.add_statement(format!("DROP VIEW {}", format_temp_view_name(routine.oid)))?
        }
        Namespace::Main => script.edit_catalog(
            Namespace::Main,
            routine.definition.get_entry_key().render_deletion(),
        ),
    }
    Ok(())
}

/// Removes the defaults and the checks of `object` that call a routine which `script` drops.
fn remove_dropped_calls(script: &mut Script<'_>, object: &StoredObject) -> Result<(), SqlError> {
    let has_call = |it: &Expression| script.has_dropped_call(&it.sql);
    let table = script.pending.load_table(object)?;
    let Some(mut table) = table.filter(|table| {
        !table
            .columns
            .iter()
            .flat_map(|it| &it.generated)
            .any(has_call)
    }) else {
        return Err(create_unsupported_error(
            &format!("dropping a function that a generated column of {object} calls"),
            "Drop that column first.",
        ));
    };
    let mut domain_indexes = Vec::new();
    for (index, column) in table.columns.iter_mut().enumerate() {
        match column.domain {
            Some(_) if column.default.as_ref().is_some_and(has_call) => domain_indexes.push(index),
            _ => _ = column.default.take_if(|it| has_call(it)),
        }
    }
    table
        .constraints
        .retain(|constraint| match &constraint.kind {
            ConstraintKind::Check { condition, .. } => !has_call(condition),
            ConstraintKind::Foreign(_) | ConstraintKind::Key(_) => true,
        });
    script.replace_definitions(object.namespace, [table])?;
    if domain_indexes.is_empty() {
        return Ok(());
    }
    let mut editor = TableEditor::open(script, object)?;
    (domain_indexes.into_iter()).try_for_each(|index| editor.restore_domain_default(index))?;
    editor.finish()
}

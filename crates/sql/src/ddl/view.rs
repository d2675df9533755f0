//! `CREATE VIEW`.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::lexer::Lexer;

use super::dependencies::{list_dependents, list_own_triggers};
use super::drop::drop_object;
use super::expressions::translate_named_query;
use super::names::{NewName, find_object, get_qualifier, get_relation, skip_owner};
use super::routine::check_standard_bodies;
use super::script::Script;
use super::trigger::refresh_triggers;
use super::types::check_row_type_name;
use super::whole_rows::update_whole_rows;
use crate::compile::compile_stored_query;
use crate::schema::definition::{Expression, Parser, QualifiedName, ViewDefinition};
use crate::schema::stored_catalog::EntryKind;
use crate::schema::{
    Column, Namespace, ObjectKind, Relation, RelationKind, Schema, StoredObject, join_table_schema,
};

pub(super) fn create_view(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_temp: bool,
    is_replacement: bool,
) -> Result<(), SqlError> {
    let new_name = NewName::parse(parser, is_temp)?;
    let column_names = parser.take_optional_names()?;
    parser.expect("AS")?;
    define_view(
        script,
        new_name,
        &column_names,
        parser.take_until(&[";"])?,
        is_replacement,
    )
}

pub(super) fn define_view(
    script: &mut Script<'_>,
    mut new_name: NewName,
    column_names: &[Identifier],
    source: &str,
    is_replacement: bool,
) -> Result<(), SqlError> {
    let (schema, source) = (script.schema, &script.session_schema.bind_names(source)?);
    let translate_for = |namespace| {
        translate_named_query(source, column_names, Some(namespace), script.session_schema)
    };
    let mut query = translate_for(new_name.get_namespace())?;
    if query
        .relations
        .iter()
        .any(|relation| relation.namespace == Namespace::Temp)
    {
        new_name.move_to_temp()?;
        query = translate_for(Namespace::Temp)?;
    }
    let namespace = new_name.get_namespace();
    let name = QualifiedName {
        namespace: Some(namespace),
        name: new_name.name.clone(),
    };
    let columns = Column::list_for_view(
        query.columns.iter().cloned(),
        &query.ascii_columns,
        &query.domain_oids,
        &query.element_domain_oids,
    );
    let mut triggers = Vec::new();
    if is_replacement && let Some(old_view) = find_object(schema, ObjectKind::View, &name, true)? {
        // Only views that were translated against a legacy view rely on its types.
        let dependents = list_dependents(schema, ObjectKind::View, &old_view)?;
        if !(old_view.is_legacy() && dependents.iter().all(StoredObject::is_legacy)) {
            check_replacement(schema, &*get_relation(schema, &name)?, source, &columns)?;
        }
        triggers = list_own_triggers(schema, &old_view)?;
        drop_object(script, &old_view)?;
    } else if !new_name.check_available(schema)? {
        return Ok(());
    }
    check_row_type_name(schema, namespace, &new_name.name)?;
    let kind = RelationKind::View {
        query_sql: query.sql.clone(),
        source_sql: Some(source.to_owned()),
    };
    let relation = Relation {
        ignores_case: new_name.name.ignores_case,
        ..Relation::new(namespace, &new_name.name, kind, columns)
    };
    let (column_names, column_types) = query.columns.into_iter().unzip();
    let view = ViewDefinition {
        name: new_name.name,
        column_names,
        column_types: Some(column_types),
        ascii_columns: query.ascii_columns,
        domain_oids: query.domain_oids,
        element_domain_oids: query.element_domain_oids,
        used_columns: schema.list_used_columns(&query.bindings, &query.relations)?,
        revision: ViewDefinition::CURRENT_REVISION,
        query: Expression {
            sql: query.sql,
            source: Some(source.to_owned()),
        },
    };
    script.add_statement(view.render_statement(&get_qualifier(namespace)))?;
    triggers
        .iter()
        .try_for_each(|trigger| script.restore_trigger(trigger))?;
    let object = StoredObject {
        namespace,
        kind: ObjectKind::View,
        name: relation.name.clone(),
        table_name: relation.name.clone(),
        sql: String::new(),
    };
    script.pending.set_dropped(&object, false);
    if is_replacement {
        update_whole_rows(script, &object, &relation)?;
    }
    refresh_triggers(script, &object, None, &relation)
}

pub(super) fn alter_view(parser: &mut Parser<'_>, script: &mut Script<'_>) -> Result<(), SqlError> {
    let (schema, is_optional) = (script.schema, parser.accept("IF EXISTS"));
    let name = parser.take_qualified_name()?;
    let create_error =
        |feature| create_unsupported_error(feature, "Drop the view and create it again.");
    let new_name = match parser.accept("RENAME TO") {
        true => Some(parser.take_new_name()?),
        false if skip_owner(parser)? => None,
        false => return Err(create_error("this form of ALTER VIEW")),
    };
    let (Some(object), Some(mut name)) = (
        find_object(schema, ObjectKind::View, &name, is_optional)?,
        new_name,
    ) else {
        return Ok(());
    };
    let mut view = ViewDefinition::parse_stored(&object.sql)?;
    if view.column_types.is_none()
        || !list_dependents(schema, ObjectKind::View, &object)?.is_empty()
        || !list_dependents(schema, ObjectKind::Trigger, &object)?.is_empty()
    {
        return Err(create_error(
            "renaming a legacy view, or one that a view or trigger uses,",
        ));
    }
    name.text = join_table_schema(&object.name, &name);
    (NewName {
        namespace: Some(object.namespace),
        name: name.clone(),
        is_optional: false,
    })
    .check_available(schema)?;
    check_row_type_name(schema, object.namespace, &name)?;
    check_standard_bodies(script, &object, None)?;
    script.rename_member(&object, EntryKind::Relation, "", &name);
    drop_object(script, &object)?;
    view.name = name;
    script.add_statement(view.render_statement(&get_qualifier(object.namespace)))
}

/// A replacement, whose query is `source`, may only append columns.
fn check_replacement(
    schema: Schema<'_>,
    old_view: &Relation,
    source: &str,
    columns: &[Column],
) -> Result<(), SqlError> {
    for (index, old_column) in old_view.columns.iter().enumerate() {
        let change = match columns.get(index) {
            None => "drop",
            Some(column) if !old_column.matches_name(&column.get_identifier()) => "change name of",
            Some(column) if has_other_type(schema, old_view, index, column, source)? => {
                "change data type of"
            }
            Some(_) => continue,
        };
        let message = format!("cannot {change} view column \"{}\"", old_column.name);
        return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message)
            .with_hint("Drop the view and create it again."));
    }
    Ok(())
}

/// An array, or `lag`, loses a domain beside a literal, as in `array_remove(list, '1')`, and so do its elements.
fn may_lose_domain(source: &str) -> bool {
    Lexer::new(source).any(|token| {
        token.text.starts_with('[') || token.is_any(&["array_agg", "unnest", "lag", "lead"])
    })
}

/// Compares `new`, which is a column of the query `source`, with the column at `index` of `old_view`.
fn has_other_type(
    schema: Schema<'_>,
    old_view: &Relation,
    index: usize,
    new: &Column,
    source: &str,
) -> Result<bool, SqlError> {
    let old = &old_view.columns[index];
    let (old_domain, new_domain) = (old.get_domain_type(), new.get_domain_type());
    if old.data_type != new.data_type || old_domain.is_some() == new_domain.is_some() {
        return Ok(old.data_type != new.data_type || old_domain != new_domain);
    }
    let RelationKind::View {
        source_sql: Some(old_source),
        ..
    } = &old_view.kind
    else {
        return Ok(true);
    };
    // An earlier release may not have recorded the domain that the old query has.
    if old_domain.is_none()
        && let Ok(query) = compile_stored_query(old_source, Some(old_view.namespace), schema)
        && query.domain_oids.get(&index) == new.domain_oid.as_ref()
        && query.element_domain_oids.get(&index) == new.element_domain_oid.as_ref()
    {
        return Ok(false);
    }
    let source_without_domain = if old_domain.is_none() {
        old_source
    } else {
        source
    };
    if may_lose_domain(source_without_domain) || has_earlier_view(schema)? {
        return Err(create_unsupported_error(
            &format!(
                "replacing a view whose column \"{}\" may gain or lose a domain",
                old.name
            ),
            "Cast the column, or drop the view and create it again.",
        ));
    }
    Ok(true)
}

/// An earlier view may lack the domain of a column, and so do the views that read it.
fn has_earlier_view(schema: Schema<'_>) -> Result<bool, SqlError> {
    let is_earlier = |object: &StoredObject| {
        ViewDefinition::parse_stored(&object.sql).is_ok_and(|view| {
            view.column_types.is_some()
                && view.revision < ViewDefinition::FIRST_REVISION_WITH_ALL_DOMAINS
        })
    };
    Ok(schema
        .list_objects("type = 'view'", &[])?
        .iter()
        .any(is_earlier))
}

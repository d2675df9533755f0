//! `CREATE DOMAIN` and `ALTER DOMAIN`. Each column of a domain has a copy of its constraints and its default.

use std::sync::Arc;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::{create_unsupported_error, render_error};
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::types::{
    DOMAIN_VALUE_NAME, Domain, DomainCheck, Type, TypeBody, UserType, format_bound_qualifier,
};

use super::drop::{Dependents, drop_with_dependents, refuse_if_used_by_other_session};
use super::{add_type, store_definition, take_new_name};
use crate::compile::{CompiledExpression, compile_table_expression};
use crate::ddl::counters::format_counter_prefix;
use crate::ddl::drop::accept_cascade;
use crate::ddl::expressions::{SourceKind, translate_default_source};
use crate::ddl::names::create_missing_error;
use crate::ddl::script::Script;
use crate::ddl::table::TableEditor;
use crate::schema::definition::{
    ColumnDomain, Expression, Parser, TriggerDefinition, ViewDefinition, generate_names,
};
use crate::schema::{
    Column, Namespace, ObjectKind, Relation, RelationKind, Schema, StoredObject, split_stored_name,
};

pub(in crate::ddl) fn create_domain(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let name = take_new_name(parser, script)?;
    parser.accept("AS");
    let mut domain = Domain {
        base_type: parser.take_component_type()?,
        is_not_null: false,
        default: None,
        default_sql: None,
        checks: Vec::new(),
    };
    while parser.peek().is_some_and(|token| !token.matches_text(";")) {
        let constraint_name = take_constraint_name(parser)?;
        match parser.take_phrase(&["DEFAULT", "NOT NULL", "NULL", "CHECK"])? {
            "DEFAULT" => set_default(parser, script.session_schema, &mut domain)?,
            "CHECK" => add_check(
                parser,
                script.session_schema,
                split_stored_name(&name).1,
                constraint_name,
                &mut domain,
            )?,
            clause => domain.is_not_null = clause == "NOT NULL",
        }
    }
    add_type(script, &name, &TypeBody::Domain(domain))
}

fn take_constraint_name(parser: &mut Parser<'_>) -> Result<Option<String>, SqlError> {
    parser
        .accept("CONSTRAINT")
        .then(|| Ok(parser.take_new_name()?.text))
        .transpose()
}

fn set_default(
    parser: &mut Parser<'_>,
    schema: Schema<'_>,
    domain: &mut Domain,
) -> Result<(), SqlError> {
    let mut default = parser.take_default()?;
    translate_default_source(&mut default, SourceKind::New, domain.base_type, schema)?;
    if default
        .sql
        .contains(&format_counter_prefix(Namespace::Temp))
    {
        return Err(create_unsupported_error(
            "a domain's default that uses the sequence of a temp table",
            "Set the default on the column.",
        ));
    }
    (domain.default, domain.default_sql) = (default.source, Some(default.sql));
    Ok(())
}

/// Translates a column's copy of its domain's default, whose `sql` is [`Domain::default_sql`] or empty.
pub(crate) fn translate_domain_default(
    default: &mut Expression,
    base_type: Type,
    schema: Schema<'_>,
) -> Result<CompiledExpression, SqlError> {
    let mut original = default.clone();
    if !default.sql.is_empty() {
        // A sequence's options may have changed, but a time literal keeps its value.
        let translation = translate_default_source(default, SourceKind::Stored, base_type, schema)?;
        if translation.has_local_time_literal {
            *default = original;
        }
        return Ok(translation);
    }
    // An earlier release checked the source under the default `search_path`, and recorded no time zone.
    let translation = translate_default_source(
        default,
        SourceKind::New,
        base_type,
        schema.with_default_path(),
    )?;
    let is_ambiguous = translate_default_source(&mut original, SourceKind::New, base_type, schema)
        .is_ok_and(|it| it.sql != translation.sql);
    match is_ambiguous || translation.has_local_time_literal {
        false => Ok(translation),
        true => Err(create_unsupported_error(
            "a domain's default from an earlier release that depends on the search_path, the clock or TimeZone",
            "Set it again with ALTER DOMAIN ... SET DEFAULT.",
        )),
    }
}

/// Returns a table whose one column is the `VALUE` of a domain.
pub(crate) fn create_value_relation(base_type: Type) -> Relation {
    Relation::new(
        Namespace::Main,
        DOMAIN_VALUE_NAME,
        RelationKind::Table,
        vec![Column::new(DOMAIN_VALUE_NAME, base_type)],
    )
}

fn add_check(
    parser: &mut Parser<'_>,
    schema: Schema<'_>,
    domain_name: &str,
    name: Option<String>,
    domain: &mut Domain,
) -> Result<(), SqlError> {
    let source = parser.take_parenthesized_expression()?.sql;
    let sql = compile_table_expression(
        &source,
        Some(&create_value_relation(domain.base_type)),
        Some(Type::Bool),
        schema,
    )?
    .sql;
    let is_unused = |name: &String| domain.checks.iter().all(|check| check.name != *name);
    let name = name
        .or_else(|| generate_names(domain_name, &[] as &[String], "check").find(is_unused))
        .unwrap_or_default();
    insert_check(domain, DomainCheck { name, source, sql })
}

fn insert_check(domain: &mut Domain, check: DomainCheck) -> Result<(), SqlError> {
    let Err(index) = domain
        .checks
        .binary_search_by(|other| other.name.cmp(&check.name))
    else {
        return Err(SqlError::new(
            SqlState::DUPLICATE_OBJECT,
            format!("the domain already has the constraint \"{}\"", check.name),
        ));
    };
    domain.checks.insert(index, check);
    Ok(())
}

/// Consumes the name of a constraint, and removes that from `domain`.
fn remove_check(parser: &mut Parser<'_>, domain: &mut Domain) -> Result<DomainCheck, SqlError> {
    let name = parser.take_new_name()?;
    let check = domain
        .checks
        .extract_if(.., |check| check.name == name.text)
        .next();
    check.ok_or_else(|| create_missing_error(SqlState::UNDEFINED_OBJECT, "constraint", &name))
}

pub(super) fn alter_domain(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    user_type: &UserType,
    domain: &mut Domain,
) -> Result<(), SqlError> {
    const ACTIONS: [&str; 9] = [
        "SET DEFAULT",
        "DROP DEFAULT",
        "SET NOT NULL",
        "DROP NOT NULL",
        "ADD",
        "DROP CONSTRAINT IF EXISTS",
        "DROP CONSTRAINT",
        "RENAME CONSTRAINT",
        "VALIDATE CONSTRAINT",
    ];
    match parser.take_phrase(&ACTIONS)? {
        "SET DEFAULT" => set_default(parser, script.session_schema, domain)?,
        "DROP DEFAULT" => (domain.default, domain.default_sql) = (None, None),
        action @ ("SET NOT NULL" | "DROP NOT NULL") => {
            domain.is_not_null = action == "SET NOT NULL"
        }
        "ADD" => {
            let name = take_constraint_name(parser)?;
            parser.expect("CHECK")?;
            add_check(parser, script.session_schema, &user_type.name, name, domain)?;
            if parser.accept("NOT VALID") {
                return Err(create_unsupported_error(
                    "NOT VALID for a domain's constraint",
                    "Correct the rows first.",
                ));
            }
        }
        action => match (action, remove_check(parser, domain)) {
            ("VALIDATE CONSTRAINT", check) => insert_check(domain, check?)?,
            ("RENAME CONSTRAINT", check) => {
                parser.expect("TO")?;
                insert_check(
                    domain,
                    DomainCheck {
                        name: parser.take_new_name()?.text,
                        ..check?
                    },
                )?;
            }
            (_, Err(error))
                if action == "DROP CONSTRAINT" || error.state != SqlState::UNDEFINED_OBJECT =>
            {
                return Err(error);
            }
            _ => _ = accept_cascade(parser),
        },
    }
    update_dependents(script, user_type, domain)
}

/// Removes the checks that call a routine which `script` drops. As in PostgreSQL, such a default drops the domain.
pub(in crate::ddl) fn remove_domain_calls(
    script: &mut Script<'_>,
    user_type: Arc<UserType>,
) -> Result<(), SqlError> {
    let Some(mut domain) = user_type.as_domain().cloned() else {
        return Ok(());
    };
    if (domain.default_sql.as_ref()).is_some_and(|sql| script.has_dropped_call(sql)) {
        return drop_with_dependents(script, vec![user_type], true);
    }
    domain.checks.retain(|it| !script.has_dropped_call(&it.sql));
    update_dependents(script, &user_type, &domain)?;
    let body = TypeBody::Domain(domain);
    store_definition(
        script,
        &UserType {
            body,
            ..UserType::clone(&user_type)
        },
    );
    Ok(())
}

/// Returns the triggers with a cast to `user_type` in which an earlier release has stored the name without the OID.
fn list_casting_triggers(
    script: &Script<'_>,
    user_type: &UserType,
) -> Result<Vec<StoredObject>, SqlError> {
    let qualifier = format_bound_qualifier(user_type.oid);
    let condition = "type = 'trigger' AND instr(lower(sql), lower(?1))";
    let mut triggers = Vec::new();
    for object in script.schema.list_objects(condition, &[&user_type.name])? {
        if let Some(trigger) = TriggerDefinition::parse_stored(&object.sql)
            && (script.schema.bind_names(&trigger.source)?).contains(&qualifier)
        {
            triggers.push(object);
        }
    }
    Ok(triggers)
}

/// Applies `domain`, the new definition of `user_type`, to the definitions that have a copy of it.
fn update_dependents(
    script: &mut Script<'_>,
    user_type: &UserType,
    domain: &Domain,
) -> Result<(), SqlError> {
    let changes_check = user_type.as_domain().is_some_and(|old| {
        describe_domain(user_type, old).check != describe_domain(user_type, domain).check
    });
    if changes_check
        || user_type.as_domain().is_some_and(|it| {
            (&it.default, &it.default_sql) != (&domain.default, &domain.default_sql)
        })
    {
        refuse_if_used_by_other_session(script, user_type, "changing");
    }
    let mut objects = Dependents::find(script.schema, &[user_type.oid])?.objects;
    objects.extend(list_casting_triggers(script, user_type)?);
    for object in script.pending.remove_dropped(objects) {
        let mut has_cast = true;
        if object.kind == ObjectKind::Table {
            let mut editor = TableEditor::open(script, &object)?;
            let column_count = editor.update_domain_columns(user_type, domain)?;
            has_cast = column_count
                < object
                    .sql
                    .matches(&format_bound_qualifier(user_type.oid))
                    .count();
            editor.finish()?;
        } else if object.kind == ObjectKind::View {
            let source = ViewDefinition::parse_stored(&object.sql)?.query.source;
            has_cast = source.is_none_or(|it| it.contains(&format_bound_qualifier(user_type.oid)));
        }
        if has_cast && changes_check {
            let feature =
                format!("changing the constraints of a domain to which {object} casts a value");
            return Err(create_unsupported_error(&feature, "Remove the cast first."));
        }
    }
    Ok(())
}

/// Returns the condition that the value violates `check`, or without one `NOT NULL`.
pub(in crate::ddl) fn render_violation_test(check: Option<&DomainCheck>) -> String {
    check.map_or_else(
        || format!("{} IS NULL", quote_name(DOMAIN_VALUE_NAME)),
        |it| format!("NOT {}", it.sql),
    )
}

/// Returns what a column without a default copies from `domain`, which is the definition of `user_type`.
pub(in crate::ddl) fn describe_domain(user_type: &UserType, domain: &Domain) -> ColumnDomain {
    let mut branches = String::new();
    for (check, error) in domain.list_violations(&user_type.name) {
        let test = render_violation_test(check);
        branches += &format!(
            "WHEN {test} THEN {} ",
            render_error(error.state, &error.message)
        );
    }
    ColumnDomain {
        qualifier: format_bound_qualifier(user_type.oid),
        check: (!branches.is_empty()).then(|| format!("CASE {branches}END")),
        provides_default: true,
    }
}

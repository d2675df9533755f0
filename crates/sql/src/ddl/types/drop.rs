//! `DROP TYPE` and `DROP DOMAIN`, and the objects that depend on a type.

use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::TypeOid;
use tenure_sql_core::errors::{create_unsupported_error, render_error};
use tenure_sql_core::types::{UserType, iter_used_types};

use super::{find_type, get_type, take_path};
use crate::ddl::dependencies::create_dependency_error;
use crate::ddl::drop::{accept_cascade, add_dependent_views, drop_object};
use crate::ddl::routine::drop_routines_where;
use crate::ddl::script::Script;
use crate::ddl::table::TableEditor;
use crate::ddl::whole_rows::remove_row_headers;
use crate::schema::definition::{Parser, QualifiedName};
use crate::schema::stored_catalog::EntryKey;
use crate::schema::{Namespace, ObjectKind, Schema, StoredObject};

const OTHER_SESSION_OBJECT: &str = "a temp object of another session";

/// The definitions that use any of a set of types.
pub(super) struct Dependents {
    type_oids: Vec<TypeOid>,
    pub objects: Vec<StoredObject>,
    /// Other than those in the set.
    types: Vec<Arc<UserType>>,
}

impl Dependents {
    pub fn find(schema: Schema<'_>, type_oids: &[TypeOid]) -> Result<Self, SqlError> {
        let mut types = schema.list_declared_types()?.to_vec();
        types.retain(|it| !type_oids.contains(&it.oid));
        let dependents = Self {
            type_oids: type_oids.to_vec(),
            objects: Vec::new(),
            types: Vec::new(),
        };
        let oids = serde_json::json!(Vec::from_iter(type_oids.iter().map(|it| it.0))).to_string();
        let mut objects = schema.list_objects(
            "EXISTS (SELECT 1 FROM json_each(?1) AS o WHERE instr(sql, o.value))",
            &[&oids],
        )?;
        objects.retain(|object| dependents.has_type(&object.sql));
        types.retain(|it| dependents.has_type(&serde_json::json!(it.body).to_string()));
        Ok(Self {
            objects,
            types,
            ..dependents
        })
    }

    /// Returns whether the stored `text` uses one of the types.
    fn has_type(&self, text: &str) -> bool {
        iter_used_types(text).any(|it| self.type_oids.contains(&it))
    }

    pub fn describe_first(&self) -> Option<String> {
        (self.objects.first().map(StoredObject::to_string))
            .or_else(|| self.types.first().map(|it| format!("type \"{}\"", it.name)))
    }
}

/// A script can be cached, so only its execution can tell what other sessions have created.
fn fail_if_used_by_other_session(script: &mut Script<'_>, type_oid: TypeOid, error: &SqlError) {
    script.final_statements.push(format!(
        "SELECT {} WHERE tenure_is_type_used_by_other_session({})",
        render_error(error.state, &error.message),
        type_oid.0
    ));
}

/// No session can read or edit the temp objects of another.
pub(super) fn refuse_if_used_by_other_session(
    script: &mut Script<'_>,
    user_type: &UserType,
    action: &str,
) {
    let feature = format!(
        "{action} type \"{}\" while {OTHER_SESSION_OBJECT} uses it",
        user_type.name
    );
    fail_if_used_by_other_session(
        script,
        user_type.oid,
        &create_unsupported_error(&feature, ""),
    );
}

pub(in crate::ddl) fn drop_types(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_domain: bool,
) -> Result<(), SqlError> {
    let is_optional = parser.accept("IF EXISTS");
    let paths = parser.take_list(take_path)?;
    let cascades = accept_cascade(parser);
    parser.expect_end()?;
    let mut types = Vec::new();
    for path in paths {
        types.extend(match is_optional {
            true => find_type(script.session_schema, &path, is_domain)?,
            false => Some(get_type(script.session_schema, &path, is_domain)?),
        });
    }
    drop_with_dependents(script, types, cascades)
}

pub(in crate::ddl) fn drop_with_dependents(
    script: &mut Script<'_>,
    mut types: Vec<Arc<UserType>>,
    cascades: bool,
) -> Result<(), SqlError> {
    let Some(first) = types.first() else {
        return Ok(());
    };
    let mut dependents = Dependents::find(
        script.schema,
        &Vec::from_iter(types.iter().map(|it| it.oid)),
    )?;
    dependents.objects = script.pending.remove_dropped(dependents.objects);
    if let (false, Some(dependent)) = (cascades, dependents.describe_first()) {
        return Err(create_dependency_error(
            &format!("type \"{}\"", first.name),
            &dependent,
        ));
    }
    let is_over_dropped_type = |other: &UserType| {
        other.as_domain().is_some_and(|domain| {
            types
                .iter()
                .any(|it| it.oid == domain.base_type.get_element_oid())
        })
    };
    if let Some(other) = dependents.types.iter().find(|it| !is_over_dropped_type(it)) {
        let feature = format!("dropping a part of type \"{}\" with CASCADE", other.name);
        return Err(create_unsupported_error(
            &feature,
            "Drop or alter that type first.",
        ));
    } else if !dependents.types.is_empty() {
        types.append(&mut dependents.types);
        return drop_with_dependents(script, types, cascades);
    }
    script.dropped_types.extend(types.iter().map(|it| it.oid));
    drop_routines_where(
        script,
        &format!("type \"{}\"", types[0].name),
        cascades,
        |routine| {
            routine
                .iter_named_types()
                .any(|oid| types.iter().any(|it| it.oid == oid))
        },
    )?;
    let (mut queries, mut tables) = (Vec::new(), Vec::new());
    for object in (dependents.objects.iter()).filter(|it| !script.pending.is_dropped(it)) {
        let table = QualifiedName {
            namespace: Some(object.namespace),
            name: object.table_name.clone().into(),
        };
        match object.kind {
            // Its whole rows lose the column when that is dropped.
            ObjectKind::View if !dependents.has_type(&remove_row_headers(&object.sql)) => {}
            ObjectKind::View | ObjectKind::Trigger => queries.push(object.clone()),
            ObjectKind::Table | ObjectKind::Index => {
                tables.extend((!tables.contains(&table)).then_some(table))
            }
        }
    }
    add_dependent_views(script.schema, &mut queries, true)?;
    queries
        .iter()
        .try_for_each(|object| drop_object(script, object))?;
    tables.retain(|table| {
        !(queries.iter()).any(|it| it.is_materialized() && it.name == table.name.text)
    });
    for table in tables {
        let mut editor = TableEditor::open_by_name(script, &table)?;
        editor.drop_parts(|text| dependents.has_type(text))?;
        editor.finish()?;
    }
    for user_type in types {
        if cascades {
            refuse_if_used_by_other_session(script, &user_type, "dropping");
        } else {
            let error = create_dependency_error(
                &format!("type \"{}\"", user_type.name),
                OTHER_SESSION_OBJECT,
            );
            fail_if_used_by_other_session(script, user_type.oid, &error);
        }
        script.edit_catalog(
            Namespace::Main,
            EntryKey::for_type(&user_type).render_deletion(),
        );
    }
    // The other statements may change only the temp database.
    script.change_schema_version()
}

//! Which views and triggers depend on a relation.
//!
//! Dependencies are read from the stored text, so they hold for legacy objects and follow renames.

use tenure_protocol::{SqlError, SqlState};

use super::outline::{ColumnUse, Outline};
use crate::schema::{Namespace, ObjectKind, Schema, StoredObject, split_stored_name};

/// Returns the objects of `kind` whose text may contain `name`.
pub(super) fn list_candidates(
    schema: Schema<'_>,
    kind: ObjectKind,
    name: &str,
) -> Result<Vec<StoredObject>, SqlError> {
    // The text has each quote of the name doubled or not, depending on the quotes around it.
    let mut parts = split_stored_name(name).1.split(['"', '\'', '`']);
    let prefix = parts.next().unwrap_or_default();
    schema.list_objects(
        "type = ?1 AND instr(lower(sql), lower(?2))",
        &[kind.get_name(), prefix],
    )
}

/// Returns the views or the triggers that read or write `relation`, and the triggers on it.
pub(super) fn list_dependents(
    schema: Schema<'_>,
    kind: ObjectKind,
    relation: &StoredObject,
) -> Result<Vec<StoredObject>, SqlError> {
    let first_namespace = find_first_namespace(schema, &relation.name)?;
    let mut objects = list_candidates(schema, kind, &relation.name)?;
    objects.retain(|object| {
        let default_namespace = match object.namespace {
            Namespace::Main => Namespace::Main,
            Namespace::Temp => first_namespace,
        };
        let outline = Outline::parse(object);
        outline.sources.iter().any(|source| {
            source.namespace.unwrap_or(default_namespace) == relation.namespace
                && outline.is_relation(source, &relation.name)
        })
    });
    Ok(objects)
}

/// Returns the relations that `view_name` reads, directly or through other views. The first is the view itself.
pub(crate) fn list_view_sources(
    schema: Schema<'_>,
    namespace: Namespace,
    view_name: &str,
) -> Result<Vec<StoredObject>, SqlError> {
    let condition = "name = ?1 COLLATE NOCASE AND type IN ('table', 'view')";
    let (mut relations, mut index) = (
        schema.list_objects_in(namespace, condition, &[view_name])?,
        0,
    );
    while let Some(relation) = relations.get(index).cloned() {
        index += 1;
        if relation.kind != ObjectKind::View {
            continue;
        }
        let outline = Outline::parse(&relation);
        for source in &outline.sources {
            let name = source.name_index.map(|it| outline.get_name(it));
            let Some(name) = name.filter(|it| outline.is_relation(source, it)) else {
                continue;
            };
            let namespace = match (source.namespace, relation.namespace) {
                (Some(namespace), _) | (None, namespace @ Namespace::Main) => namespace,
                (None, Namespace::Temp) => find_first_namespace(schema, &name)?,
            };
            let found = schema
                .list_objects_in(namespace, condition, &[&name])?
                .pop();
            relations.extend(found.filter(|it| !relations.contains(it)));
        }
    }
    Ok(relations)
}

/// Returns the database in which a temp view or trigger finds the unqualified `name`.
fn find_first_namespace(schema: Schema<'_>, name: &str) -> Result<Namespace, SqlError> {
    let condition = "name = ?1 COLLATE NOCASE AND type IN ('table', 'view')";
    Ok((schema.list_objects(condition, &[name])?.first())
        .map_or(Namespace::Main, |it| it.namespace))
}

/// Returns the database of the relation that `trigger` is on.
pub(super) fn find_trigger_namespace(
    schema: Schema<'_>,
    trigger: &StoredObject,
) -> Result<Namespace, SqlError> {
    if trigger.namespace == Namespace::Main {
        return Ok(Namespace::Main);
    }
    let namespace = Outline::parse(trigger)
        .sources
        .first()
        .and_then(|it| it.namespace);
    namespace.map_or_else(|| find_first_namespace(schema, &trigger.table_name), Ok)
}

/// Returns the triggers that SQLite drops together with `relation`.
pub(super) fn list_own_triggers(
    schema: Schema<'_>,
    relation: &StoredObject,
) -> Result<Vec<StoredObject>, SqlError> {
    let (mut triggers, condition) = (
        Vec::new(),
        "type = 'trigger' AND tbl_name = ?1 COLLATE NOCASE",
    );
    for trigger in schema.list_objects(condition, &[&relation.name])? {
        if find_trigger_namespace(schema, &trigger)? == relation.namespace {
            triggers.push(trigger);
        }
    }
    Ok(triggers)
}

/// Returns whether `dependent`, one of [`list_dependents`], uses a column of that relation.
pub(super) fn find_column_use(
    dependent: &StoredObject,
    table_name: &str,
    column_name: &str,
) -> ColumnUse {
    let outline = Outline::parse(dependent);
    if dependent.kind == ObjectKind::View {
        return outline.find_column_use(table_name, column_name, dependent.is_legacy());
    }
    let sources = outline
        .sources
        .iter()
        .filter(|it| outline.is_relation(it, table_name));
    let mut qualifiers =
        Vec::from_iter(sources.filter_map(|it| Some(outline.get_name(it.alias_index?))));
    qualifiers.extend([table_name.to_ascii_lowercase(), "excluded".to_owned()]);
    if dependent.table_name.eq_ignore_ascii_case(table_name) {
        qualifiers.extend(["new".to_owned(), "old".to_owned()]);
    }
    // A trigger does not qualify the columns that it writes. Its last token is `END`.
    let is_named = (2..outline.tokens.len() - 1).any(|index| {
        outline.tokens[index].is_name()
            && outline.has_name(index, column_name)
            && match outline.is_at(index - 1, &["."]) {
                true => qualifiers.contains(&outline.get_name(index - 2)),
                false => !outline.is_at(index - 1, &["AS"]),
            }
    });
    match is_named {
        true => ColumnUse::Possible,
        false => ColumnUse::None,
    }
}

/// `target` and `dependent` each start with a noun, as in `table "t"`.
pub(super) fn create_dependency_error(target: &str, dependent: &str) -> SqlError {
    let message = format!("cannot drop {target} because {dependent} depends on it");
    SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
}

pub(super) fn describe_constraint(constraint_name: &str, table_name: &str) -> String {
    format!("constraint \"{constraint_name}\" on table \"{table_name}\"")
}

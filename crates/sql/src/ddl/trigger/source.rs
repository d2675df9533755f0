//! Translates the stored source of a trigger so that each name denotes what it did at `CREATE TRIGGER`.

use tenure_protocol::SqlError;
use tenure_sql_core::errors::is_source_error;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{quote_name, unquote_text};

use super::translate_action;
use crate::compile::TriggerSql;
use crate::ddl::dependencies::find_trigger_namespace;
use crate::ddl::names::get_relation;
use crate::resolve::RoutineScope;
use crate::schema::definition::{QualifiedName, Rename, TriggerDefinition};
use crate::schema::{Namespace, Relation, Schema, SchemaCache, StoredObject};

/// Returns the translation of the source of `new`, and its names with the columns that `*` has gained.
/// `old` is what `trigger` has.
pub(in crate::ddl) fn translate_stored_source(
    schema: Schema<'_>,
    trigger: &StoredObject,
    old: &TriggerDefinition,
    new: &TriggerDefinition,
    changed_relations: &[Relation],
) -> Result<Option<(TriggerSql, Vec<Rename>)>, SqlError> {
    match translate_with_renames(schema, trigger, old, new, changed_relations) {
        Err(error) if is_source_error(&error) => Ok(None),
        result => result,
    }
}

/// Returns the error that `trigger`, which has `definition`, would get if its source were `source`.
pub(in crate::ddl) fn find_source_error(
    schema: Schema<'_>,
    trigger: &StoredObject,
    definition: &TriggerDefinition,
    source: &str,
) -> Option<SqlError> {
    let new = TriggerDefinition {
        source: source.to_owned(),
        ..definition.clone()
    };
    translate_with_renames(schema, trigger, definition, &new, &[]).err()
}

fn translate_with_renames(
    schema: Schema<'_>,
    trigger: &StoredObject,
    old: &TriggerDefinition,
    new: &TriggerDefinition,
    changed_relations: &[Relation],
) -> Result<Option<(TriggerSql, Vec<Rename>)>, SqlError> {
    let scope = RoutineScope::from_stored(&old.action);
    let (cache, namespace) = (
        SchemaCache::default(),
        find_trigger_namespace(schema, trigger)?,
    );
    let schema = schema.with_cache(&cache);
    for relation in changed_relations {
        schema.replace_relation(relation.clone())?;
    }
    let (mut relations, mut extended_renames) = (Vec::new(), new.renames.clone());
    for rename in &mut extended_renames {
        let relation = schema.find_relation(Some(rename.get_namespace()), &rename.stored_name)?;
        let Some(relation) = relation.filter(|it| !lacks_named_column(it, rename, old)) else {
            return Ok(None);
        };
        rename.add_new_columns(&relation);
        relations.push(relation);
    }
    let own_rename = old
        .renames
        .iter()
        .find(|it| it.is_of(namespace, &trigger.table_name));
    let name = QualifiedName {
        namespace: Some(namespace),
        name: own_rename
            .map_or(&trigger.table_name, |it| &it.source_name)
            .clone()
            .into(),
    };
    let translate = |renames: Vec<Rename>, error: Option<&SqlError>| {
        for (relation, rename) in relations.iter().zip(&renames) {
            schema.replace_relation(relation.with_source_names(rename))?;
        }
        let table = get_relation(schema, &name)?;
        let action = translate_action(
            &new.source,
            &table,
            trigger.namespace,
            &scope,
            schema,
            error,
        )?;
        let has_shadow_mode = action.relations.iter().any(|relation| {
            relation.namespace == Namespace::Temp
                && !renames
                    .iter()
                    .any(|it| it.is_of(Namespace::Temp, &relation.name))
        });
        Ok((!has_shadow_mode).then_some((action, renames)))
    };
    match translate(extended_renames, None) {
        // As in PostgreSQL and SQLite, the trigger fails until `*` fits again. Its statements stay, with
        // the previous columns, so that later changes still find it among their dependents.
        Err(error) if is_source_error(&error) => {
            let message = format!("{trigger} does not fit an added column: {}", error.message);
            translate(
                new.renames.clone(),
                Some(&SqlError::new(error.state, message)),
            )
        }
        result => result,
    }
}

/// Returns whether `relation` was created again without a column that `definition` may read without a
/// qualifier. That name could bind to another relation's column.
fn lacks_named_column(
    relation: &Relation,
    rename: &Rename,
    definition: &TriggerDefinition,
) -> bool {
    let tokens = Vec::from_iter(Lexer::new(&definition.source));
    rename.columns.iter().any(|(name, stored_name)| {
        !relation
            .columns
            .iter()
            .any(|it| it.name.eq_ignore_ascii_case(stored_name))
            && definition
                .action
                .contains(&format!(".{}", quote_name(stored_name)))
            && tokens.windows(2).any(|it| {
                it[1].matches_text("NATURAL")
                    || !it[0].matches_text(".")
                        && it[1].is_name()
                        && unquote_text(it[1].text).eq_ignore_ascii_case(name)
            })
    })
}

/// Returns whether `source` has a `*` that stands for columns.
pub(super) fn has_star(source: &str) -> bool {
    Vec::from_iter(Lexer::new(source))
        .windows(2)
        .any(|it| it[0].is_any(&["SELECT", "DISTINCT", "ALL", ",", "."]) && it[1].matches_text("*"))
}

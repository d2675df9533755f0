//! What a rename changes in triggers and legacy views, besides the names that SQLite replaces.

use tenure_protocol::SqlError;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::functions::WHOLE_ROW_FUNCTION;
use tenure_sql_core::quoting::quote_name;

use super::refresh::{create_dependency_error, retranslate_trigger};
use super::source::has_star;
use crate::ddl::dependencies::list_dependents;
use crate::ddl::outline::Outline;
use crate::ddl::script::Script;
use crate::schema::definition::TriggerDefinition;
use crate::schema::{ObjectKind, Relation, StoredObject};

/// Renames each alias `new_name` in the definitions that use `table`. SQLite replaces the qualifiers of
/// a renamed table's columns without checking that they still denote it.
pub(in crate::ddl) fn replace_conflicting_aliases(
    script: &mut Script<'_>,
    table: &StoredObject,
    new_name: &str,
) -> Result<(), SqlError> {
    let mut dependents = list_dependents(script.schema, ObjectKind::View, table)?;
    // In a generated view, every table has an alias.
    dependents.retain(StoredObject::is_legacy);
    dependents.extend(list_dependents(script.schema, ObjectKind::Trigger, table)?);
    let folded_name = new_name.to_ascii_lowercase();
    for dependent in dependents {
        let outline = Outline::parse(&dependent);
        if outline
            .common_tables
            .iter()
            .any(|(_, name)| *name == folded_name)
            || dependent.kind == ObjectKind::Trigger
                && ["new", "old", "excluded"].contains(&&*folded_name)
            || outline
                .sources
                .iter()
                .any(|it| outline.is_relation(it, new_name))
        {
            let feature =
                format!("renaming {table} to a name that {dependent} uses for something else");
            return Err(create_unsupported_error(
                &feature,
                "Drop the dependent object first, and create it again afterwards.",
            ));
        }
        let folded_sql = dependent.sql.to_ascii_lowercase();
        let alias = (1..)
            .map(|number| format!("tenure_alias_{number}"))
            .find(|it| !folded_sql.contains(it))
            .unwrap_or_default();
        let mut indexes = Vec::from_iter(outline.sources.iter().filter_map(|it| it.alias_index));
        indexes.retain(|index| outline.has_name(*index, new_name));
        if indexes.is_empty() {
            continue;
        }
        let is_qualifier =
            |index: &usize| outline.has_name(*index, new_name) && outline.is_at(index + 1, &["."]);
        indexes.extend((0..outline.tokens.len()).filter(is_qualifier));
        indexes.sort_unstable();
        let (mut sql, mut copied_end) = (String::new(), 0);
        for token in indexes.into_iter().map(|index| outline.tokens[index]) {
            sql.extend([&dependent.sql[copied_end..token.start], &quote_name(&alias)]);
            copied_end = token.get_end_offset();
        }
        sql.push_str(&dependent.sql[copied_end..]);
        script.edit_definition(dependent.namespace, dependent.kind, &dependent.name, &sql)?;
    }
    Ok(())
}

/// Follows the rename that has turned `table` into `relation`. If that renamed a column, `column_names`
/// has its old and its new name.
pub(in crate::ddl) fn record_rename(
    script: &mut Script<'_>,
    table: &StoredObject,
    relation: &Relation,
    column_names: Option<(&str, &str)>,
) -> Result<(), SqlError> {
    // The script has not run yet, so `sqlite_schema` has the old names.
    let relation = &mut relation.clone();
    for origin in relation
        .columns
        .iter_mut()
        .filter_map(|it| it.origin.as_mut())
    {
        let origin = std::sync::Arc::make_mut(origin);
        origin.relation_name = table.name.to_ascii_lowercase();
        if let Some((name, _)) =
            column_names.filter(|(_, it)| it.eq_ignore_ascii_case(&origin.name))
        {
            origin.name = name.to_ascii_lowercase();
        }
    }
    for trigger in list_dependents(script.schema, ObjectKind::Trigger, table)? {
        let Some(old) = TriggerDefinition::parse_stored(&trigger.sql) else {
            continue;
        };
        let mut new = old.clone();
        for rename in &mut new.renames {
            if rename.is_of(table.namespace, &table.name) {
                rename.stored_name.clone_from(&relation.name);
                if let Some((name, new_name)) = column_names {
                    rename.rename_column(name, new_name);
                }
            }
        }
        // Without a translation the trigger loses its source, and `*` could follow no later change.
        if !retranslate_trigger(script, &trigger, &old, new, relation)?
            && (has_star(&old.source) || trigger.sql.contains(WHOLE_ROW_FUNCTION))
        {
            return Err(create_dependency_error("a name", table, &trigger));
        }
    }
    Ok(())
}

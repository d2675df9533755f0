//! What a rename changes in triggers and legacy views, besides the names that SQLite replaces.

use tenure_protocol::SqlError;

use super::refresh::retranslate_trigger;
use crate::ddl::dependencies::list_dependents;
use crate::ddl::outline::Outline;
use crate::ddl::script::Script;
use crate::errors::create_unsupported_error;
use crate::quoting::quote_name;
use crate::schema::definition::{Rename, TriggerDefinition};
use crate::schema::{Namespace, ObjectKind, Relation, StoredObject};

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
    for trigger in list_dependents(script.schema, ObjectKind::Trigger, table)? {
        let Some(old) = TriggerDefinition::parse_stored(&trigger.sql) else {
            continue;
        };
        let mut new = old.clone();
        let earlier = new
            .renames
            .extract_if(.., |it| it.is_of(table.namespace, &table.name))
            .next();
        let mut rename = earlier.unwrap_or_else(|| Rename {
            is_temp: table.namespace == Namespace::Temp,
            source_name: table.name.clone(),
            stored_name: String::new(),
            columns: Vec::new(),
        });
        rename.stored_name.clone_from(&relation.name);
        if let Some((name, new_name)) = column_names {
            let earlier = rename
                .columns
                .extract_if(.., |(_, it)| it.eq_ignore_ascii_case(name))
                .next();
            // A column that has been dropped since may have had the new name.
            rename
                .columns
                .retain(|(_, it)| !it.eq_ignore_ascii_case(new_name));
            let source_name = match earlier {
                Some((source_name, _)) => Some(source_name),
                None => rename
                    .columns
                    .iter()
                    .all(|(it, _)| !it.eq_ignore_ascii_case(name))
                    .then(|| name.to_owned()),
            };
            rename
                .columns
                .extend(source_name.map(|it| (it, new_name.to_owned())));
        }
        new.renames.push(rename);
        retranslate_trigger(script, &trigger, &old, new, relation)?;
    }
    Ok(())
}

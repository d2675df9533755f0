//! Applies a rename to the source of a definition.

use tenure_protocol::SqlError;
use tenure_sql_core::quoting::format_name;
use tenure_sql_core::search_path::SearchPath;

use super::edits::{Edit, SourceTokens, apply_edits, format_column};
use super::stored_names::get_schema_name;
use super::{BoundSource, Detail, resolve_plainly};
use crate::resolve::{ColumnUse, NameUse};
use crate::schema::{Relation, SchemaCache, split_stored_name};

/// Gives `relation`, or else its column at `column_index`, the name `new_name`.
pub(crate) struct RelationRename<'a> {
    pub relation: &'a Relation,
    pub column_index: Option<usize>,
    /// For a relation, its stored name.
    pub new_name: &'a str,
}

impl RelationRename<'_> {
    fn is_of(&self, relation: &Relation) -> bool {
        (relation.namespace, &relation.name) == (self.relation.namespace, &self.relation.name)
    }

    fn find_old_column_name(&self) -> Option<&String> {
        Some(&self.relation.columns[self.column_index?].name)
    }

    fn renames_column(&self, column: &ColumnUse) -> bool {
        column.relation.as_ref().is_some_and(|it| self.is_of(it))
            && self.find_old_column_name() == Some(&column.name)
    }

    /// Returns the relation that has the new name in a source, and the old one in its translation.
    fn create_relation(&self) -> Relation {
        let mut relation = self.relation.clone();
        match self.column_index.map(|index| &mut relation.columns[index]) {
            Some(column) => {
                column.stored_name = Some(std::mem::replace(
                    &mut column.name,
                    self.new_name.to_owned(),
                ))
            }
            None => relation.source_name = Some(self.new_name.to_owned()),
        }
        relation
    }

    /// An alias keeps the old name for the rest of the query.
    fn create_edit(&self, tokens: &SourceTokens<'_>, name_use: &NameUse) -> Option<Edit> {
        Some(match name_use {
            NameUse::Relation {
                range,
                relation,
                has_alias,
                ..
            } if self.is_of(relation) && self.column_index.is_none() => {
                let path = [
                    get_schema_name(relation),
                    split_stored_name(self.new_name).1,
                ];
                let mut text = path.map(format_name).join(".");
                if !has_alias {
                    text += &format!(" AS {}", format_name(&relation.get_own_name()));
                }
                Edit::replace_range(range.clone(), text)
            }
            NameUse::Column { range, column, .. } if self.renames_column(column) => {
                Edit::replace_range(range.clone(), format_column(column, self.new_name))
            }
            NameUse::Column {
                range,
                part_count: 3,
                column,
            } if column.relation.as_ref().is_some_and(|it| self.is_of(it)) => {
                Edit::replace_range(range.clone(), format_column(column, &column.name))
            }
            NameUse::Field { range, column } if self.renames_column(column) => {
                Edit::replace_range(range.clone(), format_name(self.new_name))
            }
            NameUse::UnnamedItem {
                select_offset,
                index,
                name,
            } if self.find_old_column_name() == Some(name) => {
                tokens.add_alias(*select_offset, *index, name)
            }
            _ => return None,
        })
    }
}

impl BoundSource<'_> {
    /// Returns the query of a view as it must be after `rename`, if it finds one with the same translation.
    pub fn apply_rename(&self, rename: &RelationRename<'_>) -> Result<Option<String>, SqlError> {
        let (path, cache) = (SearchPath::EMPTY, SchemaCache::default());
        let schema = self.schema.with_search_path(&path);
        let renamed_schema = schema.with_cache(&cache);
        renamed_schema.replace_relation(rename.create_relation())?;
        for detail in [Detail::Objects, Detail::Columns, Detail::Joins] {
            let Some((text, resolution)) = self.find_equivalent_text(detail, schema)? else {
                continue;
            };
            let tokens = SourceTokens::new(&text);
            let edits =
                (resolution.log.uses.iter()).filter_map(|it| rename.create_edit(&tokens, it));
            let new_text = apply_edits(&text, &Vec::from_iter(edits));
            if resolve_plainly(self.form, &new_text, renamed_schema)?
                .is_some_and(|it| self.has_same_translation(&it))
            {
                return Ok(Some(new_text));
            }
        }
        Ok(None)
    }

    /// Returns the source after the routine with `oid` has got `qualified_name`.
    pub fn rename_routine(&self, oid: u32, qualified_name: &str) -> String {
        let edits = self.resolution.log.uses.iter().filter_map(|it| match it {
            NameUse::Call { range, routine, .. } if routine.oid == oid => Some(
                Edit::replace_range(range.clone(), qualified_name.to_owned()),
            ),
            _ => None,
        });
        apply_edits(&self.source, &Vec::from_iter(edits))
    }
}

//! Renames an enum's label in the sources of definitions, which the catalog shows and `ALTER TABLE` translates again.

use tenure_protocol::SqlError;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{decode_string, quote_string};
use tenure_sql_core::types::{Type, TypeBody, UserType};

use super::domains::create_value_relation;
use super::store_definition;
use crate::bound_source::BoundSource;
use crate::compile::{compile_in_scope, compile_stored_query, compile_trigger_condition};
use crate::ddl::script::Script;
use crate::ddl::trigger::{edit_condition_source, find_source_error, store_action};
use crate::resolve::RoutineScope;
use crate::schema::definition::TriggerDefinition;
use crate::schema::stored_catalog::ParsedObject;
use crate::schema::{Namespace, ObjectKind, Relation, Schema, StoredObject};

struct LabelRename<'a> {
    schema: Schema<'a>,
    user_type: &'a UserType,
    name: &'a str,
    new_name: &'a str,
}

pub(super) fn rename_literals(
    script: &mut Script<'_>,
    user_type: &UserType,
    name: &str,
    new_name: &str,
) -> Result<(), SqlError> {
    let schema = script.session_schema;
    let rename = LabelRename {
        schema,
        user_type,
        name,
        new_name,
    };
    // A marker may have escaped the other characters.
    let fragment = name
        .split(|it: char| !it.is_alphanumeric())
        .max_by_key(|it| it.len())
        .unwrap_or_default();
    for object in schema.list_objects("instr(sql, ?1)", &[fragment])? {
        if object.kind == ObjectKind::Trigger
            && let Some(old) = TriggerDefinition::parse_stored(&object.sql)
        {
            let mut new = old.clone();
            rename.update_source(Some(&mut new.source), |it| {
                find_source_error(script.schema, &object, &old, it)
            });
            if new.source != old.source {
                store_action(script, &object, &new)?;
            }
        } else if object.kind == ObjectKind::Trigger {
            edit_condition_source(script, &object, |bound, table| {
                let mut source = bound.format_text(schema.with_default_path())?;
                rename.update_source(source.as_mut(), |it| {
                    let scope = RoutineScope::SearchPath;
                    compile_trigger_condition(
                        it,
                        table,
                        table.namespace,
                        &scope,
                        schema.with_default_path(),
                    )
                    .err()
                });
                Ok(source)
            })?;
        } else if let Some(sql) = rename
            .update_object(&object)?
            .filter(|sql| *sql != object.sql)
        {
            script.edit_definition(object.namespace, object.kind, &object.name, &sql)?;
            script.request_reload(Namespace::Main);
        }
    }
    for original in schema.list_declared_types()? {
        let mut altered = UserType::clone(original);
        if let TypeBody::Domain(domain) = &mut altered.body {
            let relation = create_value_relation(domain.base_type);
            let scope = (domain.default_sql.as_deref()).map(RoutineScope::from_stored);
            rename.update_expression(
                domain.default.as_mut(),
                &scope.unwrap_or_default(),
                None,
                Some(domain.base_type),
            );
            for check in &mut domain.checks {
                let scope = RoutineScope::from_stored(&check.sql);
                rename.update_expression(Some(&mut check.source), &scope, Some(&relation), None);
            }
        }
        if altered != **original {
            store_definition(script, &altered);
        }
    }
    Ok(())
}

/// Returns `label` as it is between the quotes of an array's element.
fn escape_label(label: &str) -> String {
    label.replace('\\', "\\\\").replace('"', "\\\"")
}

impl LabelRename<'_> {
    fn update_object(&self, object: &StoredObject) -> Result<Option<String>, SqlError> {
        let find_table = || {
            self.schema
                .find_relation(Some(object.namespace), &object.table_name)
        };
        Ok(match ParsedObject::parse(object) {
            Some(ParsedObject::Table(original)) => {
                let (mut table, relation) = (original.clone(), find_table()?);
                table.iter_expressions_mut().for_each(|it| {
                    self.update_expression(
                        it.source.as_mut(),
                        &RoutineScope::from_stored(&it.sql),
                        relation.as_deref(),
                        None,
                    )
                });
                for column in &mut table.columns {
                    if let Some(default) = &mut column.default {
                        let scope = RoutineScope::from_stored(&default.sql);
                        self.update_expression(
                            default.source.as_mut(),
                            &scope,
                            None,
                            Some(column.data_type),
                        );
                    }
                }
                (table != original).then(|| table.render_statement(""))
            }
            Some(ParsedObject::Index(mut index)) if !index.is_legacy => {
                let relation = find_table()?;
                index.iter_expressions_mut().for_each(|it| {
                    self.update_expression(
                        it.source.as_mut(),
                        &RoutineScope::from_stored(&it.sql),
                        relation.as_deref(),
                        None,
                    )
                });
                Some(index.render_statement(""))
            }
            Some(ParsedObject::View(mut view)) if view.query.source.is_some() => {
                let (schema, source) = (
                    self.schema.with_default_path(),
                    view.query.get_display_text(),
                );
                // The source as it was written may have another meaning by now, or none.
                let mut text = match BoundSource::for_view(object, source, &view.query.sql, schema)?
                {
                    Ok(bound) => bound.format_text(schema)?,
                    Err(_) => None,
                };
                let original = text.get_or_insert_with(|| source.to_owned()).clone();
                self.update_source(text.as_mut(), |it| {
                    compile_stored_query(it, Some(object.namespace), schema).err()
                });
                text.filter(|it| *it != original).map(|text| {
                    view.query.source = Some(text);
                    view.render_statement("")
                })
            }
            _ => None,
        })
    }

    fn update_expression(
        &self,
        source: Option<&mut String>,
        scope: &RoutineScope,
        table: Option<&Relation>,
        target: Option<Type>,
    ) {
        self.update_source(source, |it| {
            compile_in_scope(it, scope.clone(), table, target, self.schema).err()
        });
    }

    /// A string is a value of the enum if `find_error` reports that the enum lacks the new label once the string has it.
    fn update_source(
        &self,
        source: Option<&mut String>,
        find_error: impl Fn(&str) -> Option<SqlError>,
    ) {
        let Some(source) = source else { return };
        let (original, expected) = (
            source.clone(),
            self.user_type
                .parse_label(self.new_name)
                .err()
                .map(|it| it.message.clone()),
        );
        // An array literal may need one of these spellings.
        let escaped_name = escape_label(self.new_name);
        let mut old_spellings = vec![self.name.to_owned(), escape_label(self.name)];
        old_spellings.dedup();
        let quoted_name = format!("\"{escaped_name}\"");
        for token in Vec::from_iter(Lexer::new(&original).filter(|token| token.is_string()))
            .into_iter()
            .rev()
        {
            let Ok(text) = decode_string(&token) else {
                continue;
            };
            let mut renamed = text.to_string();
            let mut matches =
                Vec::from_iter(old_spellings.iter().flat_map(|it| text.match_indices(it)));
            matches.sort_by_key(|(offset, _)| std::cmp::Reverse(*offset));
            for (offset, name) in matches {
                let is_label = |spelling: &&str| {
                    let literal = quote_string(
                        &[&text[..offset], *spelling, &text[offset + name.len()..]].concat(),
                    );
                    let probe = [
                        &original[..token.start],
                        &literal,
                        &original[token.get_end_offset()..],
                    ]
                    .concat();
                    find_error(&probe).map(|error| error.message.clone()) == expected
                };
                if let Some(spelling) = [self.new_name, &escaped_name, &quoted_name]
                    .into_iter()
                    .find(is_label)
                {
                    renamed.replace_range(offset..offset + name.len(), spelling);
                }
            }
            if renamed != text {
                source.replace_range(token.start..token.get_end_offset(), &quote_string(&renamed));
            }
        }
    }
}

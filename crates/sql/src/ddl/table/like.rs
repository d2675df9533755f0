//! Copies the columns, constraints, indexes and comments that `LIKE` in `CREATE TABLE` selects.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::quoting::{quote_name, quote_string};
use tenure_sql_core::search_path::PUBLIC_SCHEMA;
use tenure_sql_core::types::{Type, TypeBody};

use super::TableEditor;
use crate::ddl::expressions::SourceKind;
use crate::ddl::names::get_relation;
use crate::ddl::script::{Script, render_catalog_update};
use crate::schema::definition::{
    ColumnDefinition, Constraint, ConstraintKind, Expression, Identity, IndexDefinition,
    LikeClause, PROVISIONAL_KEY_NAME, Sequence, TableDefinition, TypeName,
};
use crate::schema::stored_catalog::{EntryKey, EntryKind};
use crate::schema::{Column, Namespace, RelationKind, Schema, split_stored_name};

/// The relation or composite type that a [`LikeClause`] names.
struct Template {
    clause: LikeClause,
    namespace: Namespace,
    /// The stored name.
    name: String,
    columns: Vec<Column>,
    table: Option<TableDefinition>,
    /// The included ones, with those of the keys and the statistics objects.
    indexes: Vec<IndexDefinition>,
}

fn check_source(expression: &Expression) -> Result<(), SqlError> {
    expression.source.as_ref().map(drop).ok_or_else(|| {
        create_unsupported_error(
            "LIKE with an expression of a legacy table",
            "Exclude it, and add it afterwards.",
        )
    })
}

fn find_composite_columns(
    schema: Schema<'_>,
    stored_name: &str,
) -> Result<Option<Vec<Column>>, SqlError> {
    let (schema_name, name) = split_stored_name(stored_name);
    let path = Vec::from_iter(schema_name.into_iter().chain([name]).map(str::to_owned));
    let user_type =
        (schema.find_user_type(&path)?).filter(|it| matches!(it.body, TypeBody::Composite(_)));
    Ok(user_type.map(|it| {
        Vec::from_iter(
            it.get_fields()
                .iter()
                .map(|it| Column::new(&it.name, it.data_type)),
        )
    }))
}

impl Template {
    fn load(script: &Script<'_>, clause: LikeClause) -> Result<Self, SqlError> {
        let mut template = Self {
            namespace: Namespace::Main,
            name: clause.source.name.text.clone(),
            columns: Vec::new(),
            table: None,
            indexes: Vec::new(),
            clause,
        };
        let relation = match get_relation(script.schema, &template.clause.source) {
            Ok(relation) => relation,
            Err(error) => {
                let columns = find_composite_columns(script.session_schema, &template.name)?;
                return Ok(Self {
                    columns: columns.ok_or(error)?,
                    ..template
                });
            }
        };
        if script.schema.is_sequence(&relation)? {
            let message = format!(
                "relation {} is invalid in LIKE clause",
                quote_name(&relation.name)
            );
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        (template.namespace, template.name) = (relation.namespace, relation.name.clone());
        (template.columns).extend(relation.columns.iter().filter(|it| !it.is_hidden).cloned());
        if relation.kind != RelationKind::Table {
            return Ok(template);
        }
        let condition = "type = 'table' AND name = ?1";
        for object in
            (script.schema).list_objects_in(relation.namespace, condition, &[&relation.name])?
        {
            template.table = script.pending.load_table(&object)?;
        }
        let keys = template
            .table
            .iter()
            .flat_map(TableDefinition::list_constraint_indexes);
        let indexes = keys.chain(
            script
                .pending
                .load_indexes(relation.namespace, &relation.name)?,
        );
        template.indexes = Vec::from_iter(indexes.filter(|it| {
            let option = if it.options.is_statistics_object() {
                "STATISTICS"
            } else {
                "INDEXES"
            };
            template.clause.includes(option) && it.name != PROVISIONAL_KEY_NAME
        }));
        Ok(template)
    }

    fn find_definition(&self, name: &str) -> Option<&ColumnDefinition> {
        let table = self.table.as_ref()?;
        Some(&table.columns[table.find_stored_column(name)?])
    }

    /// Omits the stored expressions, which [`TableEditor::copy_expressions`] adds.
    fn copy_column(
        &self,
        source: &Column,
        schema: Schema<'_>,
    ) -> Result<ColumnDefinition, SqlError> {
        let definition = self.find_definition(&source.name);
        let identity = definition.and_then(|it| it.identity);
        let mut type_name = match source.declared_numeric.unwrap_or(source.data_type) {
            // As a primary key, the full name would generate its values.
            Type::Int4 if identity != Some(Identity::Rowid) => TypeName::from_word("int"),
            data_type => TypeName::from_type(data_type)?,
        };
        let data_type = type_name.resolve_type()?;
        type_name.adjust_affinity(data_type);
        type_name.domain_oid = source.domain_oid;
        let mut column = ColumnDefinition {
            not_null: (source.is_not_null && definition.is_some()).then(String::new),
            collation: source.collation.clone(),
            has_ascii_collation: source.has_ascii_collation,
            ..ColumnDefinition::new(source.get_identifier(), type_name, data_type)
        };
        match (identity, definition.and_then(|it| it.sequence.as_ref())) {
            (Some(Identity::Always | Identity::ByDefault), sequence)
                if self.clause.includes("IDENTITY") =>
            {
                column.identity = identity;
                column.sequence = sequence.map(Sequence::copy_options);
            }
            (Some(Identity::Serial), Some(sequence)) if self.clause.includes("DEFAULTS") => {
                let source = schema.bind_names(&self.render_next_value(sequence))?;
                column.default = Some(Expression::from_source(source));
            }
            _ => {}
        }
        Ok(column)
    }

    /// As in PostgreSQL, the copy of a serial column shares its `sequence`.
    fn render_next_value(&self, sequence: &Sequence) -> String {
        let schema_name = match self.namespace {
            Namespace::Temp => "pg_temp",
            Namespace::Main => split_stored_name(&self.name).0.unwrap_or(PUBLIC_SCHEMA),
        };
        let name = quote_string(&[schema_name, &sequence.name].map(quote_name).join("."));
        match sequence.counter {
            Some(_) => format!("nextval({name})"),
            // A default can share the sequence of rowids only through a lookup of its name.
            None => format!("nextval({name}::text)"),
        }
    }

    fn iter_checks(&self) -> impl Iterator<Item = &Constraint> {
        let constraints = self.table.iter().flat_map(|it| &it.constraints);
        constraints.filter(|it| {
            matches!(it.kind, ConstraintKind::Check { .. }) && self.clause.includes("CONSTRAINTS")
        })
    }
}

impl TableEditor<'_, '_> {
    /// Gives a new table its own `columns` and `constraints`, and the parts of `clauses`. Ends the statement.
    pub(super) fn finish_with_templates(
        mut self,
        mut columns: Vec<ColumnDefinition>,
        mut constraints: Vec<Constraint>,
        clauses: Vec<LikeClause>,
    ) -> Result<(), SqlError> {
        let templates = clauses
            .into_iter()
            .map(|it| Template::load(self.script, it));
        let templates = templates.collect::<Result<Vec<_>, _>>()?;
        for template in templates.iter().rev() {
            let copies = template
                .columns
                .iter()
                .map(|it| template.copy_column(it, self.script.schema));
            let position = template.clause.position;
            columns.splice(position..position, copies.collect::<Result<Vec<_>, _>>()?);
        }
        self.add_columns(columns)?;
        for template in &templates {
            self.copy_expressions(template)?;
            constraints.extend(template.indexes.iter().filter_map(|index| {
                let kind = ConstraintKind::Key(index.convert_to_key(index.constraint?));
                Some(Constraint {
                    name: String::new(),
                    kind,
                })
            }));
        }
        self.add_constraints(constraints)?;
        self.source_kind = SourceKind::Stored;
        let mut comment_edits = Vec::new();
        for template in &templates {
            self.copy_checks_and_indexes(template)?;
            if template.clause.includes("COMMENTS") && template.namespace == Namespace::Main {
                comment_edits.append(&mut self.copy_comments(template)?);
            }
        }
        if comment_edits.is_empty() || self.get_namespace() == Namespace::Temp {
            return self.finish();
        }
        self.script.keeps_objects = false;
        // The table's entries must exist before the edits.
        self.validations.push(render_catalog_update());
        (comment_edits.into_iter()).for_each(|it| self.script.edit_catalog(Namespace::Main, it));
        self.finish()
    }

    fn copy_expressions(&mut self, template: &Template) -> Result<(), SqlError> {
        for source in template.table.iter().flat_map(|it| &it.columns) {
            let has_own_default = source.domain.as_ref().is_none_or(|it| !it.provides_default);
            let default = (source.default.clone())
                .filter(|_| has_own_default && template.clause.includes("DEFAULTS"));
            let generated =
                (source.generated.clone()).filter(|_| template.clause.includes("GENERATED"));
            let Some(expression) = default.as_ref().or(generated.as_ref()) else {
                continue;
            };
            check_source(expression)?;
            let index = self.get_column_index(&*source.name)?;
            let column = &mut self.current.table.columns[index];
            (column.domain.iter_mut()).for_each(|it| it.provides_default = false);
            (column.default, column.generated, column.is_stored) =
                (default, generated, source.is_stored);
            self.translate_default(index, SourceKind::Stored)?;
            self.translate_generation(index, SourceKind::Stored)?;
        }
        Ok(())
    }

    fn copy_checks_and_indexes(&mut self, template: &Template) -> Result<(), SqlError> {
        for check in template.iter_checks() {
            self.record_definition_visit()?;
            if let ConstraintKind::Check { condition, .. } = &check.kind {
                check_source(condition)?;
            }
            self.add_constraint(check.clone(), true)?;
        }
        for source in template.indexes.iter().filter(|it| it.constraint.is_none()) {
            self.record_definition_visit()?;
            let mut index = IndexDefinition {
                name: String::new(),
                ignores_case: false,
                is_legacy: false,
                ..source.clone()
            };
            index
                .iter_expressions_mut()
                .try_for_each(|it| check_source(it))?;
            self.add_index(index)?;
        }
        Ok(())
    }

    /// Returns the edits of the stored catalog.
    fn copy_comments(&self, template: &Template) -> Result<Vec<String>, SqlError> {
        let columns = template
            .columns
            .iter()
            .map(|it| (EntryKind::Column, &it.name, &it.name));
        let checks = template
            .iter_checks()
            .map(|it| (EntryKind::Constraint, &it.name, &it.name));
        let mut copies = self.current.table.list_constraint_indexes();
        copies.extend(self.current.indexes.iter().cloned());
        let indexes = template.indexes.iter().filter_map(|source| {
            let is_copy = |it: &&IndexDefinition| {
                (
                    &it.keys,
                    &it.predicate,
                    it.constraint,
                    it.is_unique,
                    it.options.get_method(),
                ) == (
                    &source.keys,
                    &source.predicate,
                    source.constraint,
                    source.is_unique,
                    source.options.get_method(),
                )
            };
            Some((
                EntryKind::Index,
                &source.name,
                &copies.iter().find(is_copy)?.name,
            ))
        });
        let mut edits = Vec::new();
        for (kind, name, new_name) in columns.chain(checks).chain(indexes) {
            let entry =
                (self.script.schema).find_entry(&EntryKey::new(kind, &template.name, name))?;
            if let Some(comment) = entry.and_then(|it| it.comment) {
                let key = EntryKey::new(kind, &self.object.name, new_name);
                edits.push(key.render_comment_change(Some(&comment)));
            }
        }
        Ok(edits)
    }
}

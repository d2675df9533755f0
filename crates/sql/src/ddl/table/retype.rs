//! `ALTER COLUMN ... TYPE`.

use std::mem;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::builtins::{CastContext, find_cast, render_conversion};
use tenure_sql_core::errors::{create_unsupported_error, render_error};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::{format_name, quote_name, quote_string};
use tenure_sql_core::types::Type;

use super::TableEditor;
use super::column_operands::replace_operand;
use super::retyped_default::retype_default;
use crate::compile::compile_in_scope;
use crate::ddl::expressions::{SourceKind, translate_source};
use crate::ddl::routine::check_no_stored_row;
use crate::resolve::RoutineScope;
use crate::schema::definition::{ConstraintKind, Expression, Identity, TypeName, has_operand};
use crate::schema::{ObjectKind, Relation, Schema, truncate_name};

pub(crate) struct TypeChange {
    pub column_name: Identifier,
    pub type_name: TypeName,
    pub collation: Option<String>,
    pub has_ascii_collation: bool,
    pub using: Option<Expression>,
}

impl TableEditor<'_, '_> {
    /// Every `USING` expression reads the row as it was before any of `changes`.
    pub(super) fn change_types(&mut self, changes: Vec<TypeChange>) -> Result<(), SqlError> {
        let old_relation = self.build_relation();
        let names = Vec::from_iter(changes.iter().map(|it| it.column_name.clone()));
        for change in &changes {
            let index = self.get_column_index(&change.column_name)?;
            if let Some(origin) = &old_relation.columns[index].origin
                && change
                    .type_name
                    .resolve_type()
                    .is_ok_and(|it| it.without_modifier() == origin.data_type)
                && self.script.schema.find_forms(origin)?
                    != tenure_sql_core::functions::Forms::Stored
            {
                self.convert_linked_forms(index, &names)?;
            }
        }
        let changes = changes.into_iter().map(|change| {
            self.record_definition_visit()?;
            self.change_type(change, &old_relation)
        });
        for index in changes.collect::<Result<Vec<_>, _>>()? {
            self.record_definition_visit()?;
            self.translate_dependents(index, &old_relation)?;
            self.check_foreign_key_types(&self.current.table.columns[index].name.clone())?;
            self.renew_foreign_keys(index)?;
            if self.needs_rebuild {
                self.validate_foreign_keys(index);
            }
        }
        Ok(())
    }

    /// Returns the column's index.
    pub(crate) fn change_type(
        &mut self,
        change: TypeChange,
        old_relation: &Relation,
    ) -> Result<usize, SqlError> {
        let (index, name) = (
            self.get_column_index(&change.column_name)?,
            truncate_name(&change.column_name),
        );
        check_no_stored_row(self.script.schema, &self.object)?;
        for kind in [ObjectKind::View, ObjectKind::Trigger] {
            if let Some(dependent) = self.list_column_dependents(kind, name)?.first() {
                return Err(create_dependent_error(&dependent.to_string()));
            }
        }
        let is_stored = |index: &usize| self.current.table.columns[*index].is_stored;
        if self.list_generated_dependents(index).iter().any(is_stored) {
            return Err(create_dependent_error("a generated column"));
        }
        if change.type_name.find_serial_type().is_some() {
            let message = format!("type \"{}\" does not exist", change.type_name);
            return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
        }
        let column = &mut self.current.table.columns[index];
        // PostgreSQL stores such a default only with the coercion to a type modifier.
        if column.has_redundant_default() && column.data_type.get_modifier() < 0 {
            column.default = None;
        }
        self.set_domain(index, None)?;
        let data_type = change.type_name.resolve_type()?;
        self.retype_sequence(index, data_type)?;
        let column = &mut self.current.table.columns[index];
        if column
            .generated
            .as_ref()
            .is_some_and(|it| it.source.is_none())
        {
            return Err(create_unsupported_error(
                "changing the type of a generated column of Tenure 0.1.0 or of an imported file",
                "Its expression has SQLite's meaning. Drop the column and add it again.",
            ));
        }
        if column.generated.is_some() && change.using.is_some() {
            return Err(create_unsupported_error(
                "USING for a generated column",
                "Remove it, or drop the column and add it again.",
            ));
        }
        self.needs_rebuild |= change.using.is_some()
            || column.is_legacy
            || column.has_ascii_collation != change.has_ascii_collation
            || !is_widening(column.data_type, data_type);
        let keeps_numeric_affinity =
            matches!(column.type_name.get_affinity(), "NUMERIC" | "INTEGER")
                && (column.data_type == Type::Any
                    || column.data_type.is_integer() && change.using.is_none());
        let (sql, source) = (quote_name(name), None);
        let mut value = change.using.unwrap_or(Expression { sql, source });
        translate_source(
            &mut value,
            SourceKind::New,
            Some(old_relation),
            Some(data_type),
            self.script.session_schema,
        )?;
        if column.is_legacy && data_type != Type::Any {
            value.sql = render_conversion(&value.sql, data_type);
        }
        // A legacy column matched in any case, and keeps the one that this statement uses.
        if column.name.eq_ignore_ascii_case(name) {
            name.clone_into(&mut column.name);
        }
        if self
            .column_values
            .insert(column.name.clone(), value.sql)
            .is_some()
        {
            let feature = format!("changing the type of column \"{name}\" twice in one statement");
            return Err(create_unsupported_error(&feature, "Use two statements."));
        }
        column
            .identity
            .take_if(|identity| *identity == Identity::Rowid && !data_type.is_integer());
        if let Some(default) = &mut column.default {
            retype_default(
                default,
                column.data_type,
                data_type,
                self.script.session_schema,
            )?;
        }
        column.is_legacy = false;
        column.data_type = data_type;
        column.collation = change.collation;
        column.has_ascii_collation = change.has_ascii_collation;
        // Outside a `STRICT` table, SQLite's `ANY` would turn the stored digit strings into numbers.
        // Where the old affinity has done so, a comparison must go on converting its operand.
        column.type_name = match data_type {
            Type::Any if !self.current.table.is_strict && !keeps_numeric_affinity => {
                TypeName::default()
            }
            _ => change.type_name,
        };
        column.type_name.adjust_affinity(data_type);
        let domain_oid = column.type_name.domain_oid.take();
        self.set_domain(index, domain_oid)?;
        Ok(index)
    }

    /// Translates again each expression of the table that was typed with the column's old type.
    pub(crate) fn translate_dependents(
        &mut self,
        index: usize,
        old_relation: &Relation,
    ) -> Result<(), SqlError> {
        let old_type = old_relation.columns[index].data_type;
        let (table, relation) = (self.current.table.clone(), self.build_relation());
        let is_dependent = |sql: &str| table.list_referenced_columns(sql).contains(&index);
        let mut indexes = mem::take(&mut self.current.indexes);
        let column = &table.columns[index];
        let operand = format!(
            "({}::{})",
            format_name(&column.name),
            old_type.without_modifier()
        );
        let index_expressions = indexes
            .iter_mut()
            .flat_map(|index| index.iter_expressions_mut());
        for expression in self
            .current
            .table
            .iter_expressions_mut()
            .chain(index_expressions)
        {
            let old_expression = expression.clone();
            match expression.source {
                Some(_) if keeps_old_arithmetic(old_type, column.data_type) => replace_operand(
                    expression,
                    old_relation,
                    index,
                    &operand,
                    self.script.session_schema,
                )?,
                None if has_operand(&expression.sql, &column.name) => {
                    let dependent =
                        "a check, index or generated column of Tenure 0.1.0 or of an imported file";
                    return Err(create_dependent_error(dependent));
                }
                _ => {}
            }
            if is_dependent(&expression.sql) || column.generated.as_ref() == Some(&old_expression) {
                check_literals(
                    (&old_expression, old_relation),
                    (expression, &relation),
                    if is_dependent(&expression.sql) {
                        SourceKind::Retyped
                    } else {
                        SourceKind::Stored
                    },
                    self.script.session_schema,
                )?;
            }
        }
        for dependent in indexes
            .iter_mut()
            .filter(|it| !it.is_legacy && is_dependent(&it.render_target()))
        {
            self.resolve_index(dependent, SourceKind::Retyped)?;
        }
        self.current.indexes = indexes;
        let mut changed_checks = Vec::new();
        for constraint in &mut self.current.table.constraints {
            if let ConstraintKind::Check { condition, .. } = &mut constraint.kind
                && is_dependent(&condition.sql)
            {
                let old_sql = condition.sql.clone();
                translate_source(
                    condition,
                    SourceKind::Retyped,
                    Some(&relation),
                    Some(Type::Bool),
                    self.script.session_schema,
                )?;
                changed_checks.extend((condition.sql != old_sql).then(|| constraint.clone()));
            }
        }
        changed_checks
            .iter()
            .for_each(|it| self.validate_constraint(it));
        if column
            .default
            .as_ref()
            .is_some_and(|it| it.source.is_some())
        {
            self.translate_default(index, SourceKind::Stored)?;
        }
        for generated_index in self
            .list_generated_dependents(index)
            .into_iter()
            .chain([index])
        {
            let kind = if generated_index == index {
                SourceKind::Stored
            } else {
                SourceKind::Retyped
            };
            self.translate_generation(generated_index, kind)?;
            if self.current.table.columns[generated_index].generated
                != table.columns[generated_index].generated
            {
                self.validate_foreign_keys(generated_index);
            }
        }
        Ok(())
    }

    /// A conversion can change the values at either end of a foreign key.
    fn validate_foreign_keys(&mut self, index: usize) {
        let table = &self.current.table;
        let message = format!(
            "the new values of column \"{}\" violate a foreign key",
            table.columns[index].name
        );
        let error = render_error(SqlState::FOREIGN_KEY_VIOLATION, &message);
        let is_referenced = self
            .build_relation()
            .unique_keys
            .iter()
            .any(|key| key.column_indexes.contains(&index));
        let mut pairs = Vec::new();
        for child in self.current.iter_tables() {
            for constraint in &child.constraints {
                let is_affected = is_referenced
                    && constraint.get_reference_to(&table.name).is_some()
                    || child.name == table.name
                        && table
                            .list_constraint_columns(&constraint.kind)
                            .contains(&index);
                let key = (constraint.get_foreign_key())
                    .filter(|key| is_affected && key.is_validated != Some(false));
                pairs.extend(key.map(|key| (&child.name, key)));
            }
        }
        let namespace = self.get_namespace().get_sqlite_name();
        self.validations.extend(pairs.into_iter().map(|(child, key)| {
            let [child, column] = [child, &key.columns[0].text].map(|name| quote_string(name));
            format!(
                "SELECT {error} FROM builtin.pragma_foreign_key_check({child}, '{namespace}') \
                 WHERE parent = {} COLLATE NOCASE AND fkid IN (SELECT id FROM \
                 builtin.pragma_foreign_key_list({child}, '{namespace}') WHERE \"from\" = {column} COLLATE NOCASE)",
                quote_string(&key.parent)
            )
        }));
    }
}

/// Refuses a change after which a string literal would have another type or value. PostgreSQL keeps both.
fn check_literals(
    (old, old_relation): (&Expression, &Relation),
    (new, new_relation): (&Expression, &Relation),
    kind: SourceKind,
    schema: Schema<'_>,
) -> Result<(), SqlError> {
    let Some(old_source) = &old.source else {
        return Ok(());
    };
    let scope = RoutineScope::from_stored(&old.sql);
    let before = compile_in_scope(old_source, scope, Some(old_relation), None, schema)?;
    let after = translate_source(&mut new.clone(), kind, Some(new_relation), None, schema)?;
    let normalize = |data_type: &Type| match data_type {
        Type::Varchar(_) => Type::Text,
        _ if data_type.is_integer() => Type::Int8,
        _ => data_type.without_modifier(),
    };
    // A literal beside an untyped column has been text.
    let old_types = before.literal_types.iter().map(|it| match it {
        Type::Any => Type::Text,
        _ => normalize(it),
    });
    let has_same_types = before.literal_types == after.literal_types
        || old_types.eq(after.literal_types.iter().map(normalize));
    if !has_same_types || before.has_local_time_literal && !old.sql.contains(&before.sql) {
        return Err(create_dependent_error(
            "a check or an index with a string literal",
        ));
    }
    Ok(())
}

/// PostgreSQL keeps the casts that an expression got for a column's old type, so `n / 2` still divides
/// exactly after `n` has changed from `numeric` to `integer`.
fn keeps_old_arithmetic(old_type: Type, new_type: Type) -> bool {
    !(old_type.is_integer() || old_type.is_string() || old_type == Type::Any)
        && old_type.get_oid() != new_type.get_oid()
        && find_cast(new_type, old_type, CastContext::Implicit).is_some()
}

/// Returns whether every stored value of `source` is also the stored form of `target`.
pub(super) fn is_widening(source: Type, target: Type) -> bool {
    match (source, target) {
        (Type::Int2, Type::Int4) | (Type::Int2 | Type::Int4, Type::Int8) => true,
        (Type::Text | Type::Varchar(_), Type::Text | Type::Varchar(None)) => true,
        (Type::Varchar(Some(length)), Type::Varchar(Some(new_length))) => length <= new_length,
        _ => source == target,
    }
}

fn create_dependent_error(dependent: &str) -> SqlError {
    let feature = format!("changing the type of a column that {dependent} uses");
    create_unsupported_error(
        &feature,
        "Drop the dependent object first, and create it again afterwards.",
    )
}
